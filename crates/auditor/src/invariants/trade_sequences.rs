//! Invariant 6 for trade nonces: the values that the transactions so far imply for the trade sequences.

use bytemuck::Zeroable;
use foldhash::HashMap;

use super::excerpt::TableExcerpt;
use super::expected_records::ExpectedRecords;
use super::{Verdict, ensure_invariant};
use crate::records::{TRADE_NONCES, TradeSequence};
use crate::table::Changes;

pub struct ExpectedSequences<'a> {
    records: ExpectedRecords<'a, TradeSequence>,
    /// The index of each known sequence that exists so far, by wallet.
    indexes: HashMap<u32, u32>,
}

impl<'a> ExpectedSequences<'a> {
    pub fn new(table: &'a TableExcerpt<TradeSequence>, changes: &'a Changes<TradeSequence>) -> Self {
        let known = table.records.iter().chain(changes.indexes.iter().zip(&changes.before));
        let existing = known.filter(|(index, _)| **index < changes.old_length);
        Self {
            records: ExpectedRecords::new("trade sequence", table, changes),
            indexes: existing.map(|(index, sequence)| (sequence.wallet, *index)).collect(),
        }
    }

    pub fn is_granted(&self, wallet: u32) -> bool {
        let sequence = self.indexes.get(&wallet).and_then(|index| self.records.find_record(*index));
        sequence.is_some_and(|sequence| sequence.is_granted != 0)
    }

    /// Returns the sequence of `wallet`, which the block must have written, and appended if the wallet had none.
    pub fn open_sequence(&mut self, wallet: u32) -> Verdict<&mut TradeSequence> {
        if !self.indexes.contains_key(&wallet) {
            let sequence = TradeSequence { wallet, nonce: TRADE_NONCES.start, ..Zeroable::zeroed() };
            self.indexes.insert(wallet, self.records.append_record(sequence)?);
        }
        self.records.get_written_record(self.indexes[&wallet])
    }

    pub fn end_grant(&mut self, wallet: u32) -> Verdict {
        if self.is_granted(wallet) {
            self.open_sequence(wallet)?.is_granted = 0;
        }
        Ok(())
    }

    /// Ends the block: no sequence changed in another way.
    pub fn compare_records(&self) -> Verdict {
        self.records.compare_records(|_, _| 6)
    }
}

/// The wallets that have a trade sequence, computed from the records alone and not from the programs' index.
#[derive(Default)]
pub struct SequenceOwners {
    /// By table index.
    wallets: Vec<u32>,
    /// The lowest table index of each of `wallets`.
    first_indexes: HashMap<u32, u32>,
}

impl SequenceOwners {
    /// Follows `sequences` after records were appended or removed.
    pub fn update_length(&mut self, sequences: &[TradeSequence]) {
        let kept_count = self.wallets.len().min(sequences.len());
        for wallet in self.wallets.drain(kept_count..) {
            if self.first_indexes.get(&wallet).is_some_and(|index| *index as usize >= kept_count) {
                self.first_indexes.remove(&wallet);
            }
        }
        for sequence in &sequences[kept_count..] {
            self.first_indexes.entry(sequence.wallet).or_insert(self.wallets.len() as u32);
            self.wallets.push(sequence.wallet);
        }
    }

    /// A second sequence of one wallet would let its trades run again.
    pub fn check_distinct(&self) -> Verdict {
        let (sequence_count, owner_count) = (self.wallets.len(), self.first_indexes.len());
        ensure_invariant!(
            6,
            sequence_count == owner_count,
            "{sequence_count} trade sequences belong to {owner_count} wallets"
        );
        Ok(())
    }
}
