//! What the payments' check remembers between blocks. It shows a record that the programs' indexes have lost, and
//! that they would therefore create a second time (invariants 6, 12 and 13).

use std::collections::VecDeque;
use std::hash::{BuildHasher, RandomState};

use bytemuck::{Pod, Zeroable};
use rayon::prelude::*;
use siphasher::sip128::{Hash128, SipHasher13};

use crate::acceptance_filter::AcceptanceFilter;
use crate::probe_table::{ProbeTable, ShardedTable, TableEntry};
use crate::records::{PaymentPage, PaymentRecord, ShortHash, is_vacant};
use crate::state::State;

/// The pages per task of a load.
const LOAD_PAGE_COUNT: usize = 1024;

/// Something of which the state may hold only one.
#[derive(Clone, Copy)]
pub enum UniqueKey {
    PaymentLog {
        wallet: u32,
    },
    /// A retained record of an applied or cancelled id.
    FinalPayment {
        wallet: u32,
        payment_id: ShortHash,
    },
    TemporarySequence {
        wallet: u32,
        name: [u8; 16],
    },
}

/// 95 bits of a hash with a random key. Among 2^24 keys, a new one collides with a probability of 2^-71, which would be
/// a false violation on this validator alone. No collision can hide a true one, unless it has first caused a false one.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Fingerprint([u32; 3]);

impl TableEntry for Fingerprint {
    fn get_hash(&self) -> u32 {
        self.0[0]
    }

    fn is_free(&self) -> bool {
        self.0[2] == 0
    }
}

impl UniqueKey {
    #[inline]
    fn compute_fingerprint(self, hasher: &SipHasher13) -> Fingerprint {
        let Hash128 { h1: first, h2: second } = hasher.hash(bytemuck::bytes_of(&self.encode()));
        Fingerprint([first as u32, (first >> 32) as u32, second as u32 | 1])
    }

    fn encode(self) -> [u32; 7] {
        match self {
            Self::PaymentLog { wallet } => [0, wallet, 0, 0, 0, 0, 0],
            Self::FinalPayment { wallet, payment_id } => {
                let words: [u32; 5] = bytemuck::cast(payment_id);
                [1, wallet, words[0], words[1], words[2], words[3], words[4]]
            }
            Self::TemporarySequence { wallet, name } => {
                let words: [u32; 4] = bytemuck::cast(name);
                [2, wallet, words[0], words[1], words[2], words[3], 0]
            }
        }
    }
}

pub struct History {
    hasher: SipHasher13,
    table: ShardedTable<Fingerprint>,
    /// For each block that can be undone, oldest first, the fingerprints that it inserted or removed.
    undo_log: VecDeque<Vec<Fingerprint>>,
    pub acceptance_filter: AcceptanceFilter,
}

impl History {
    /// Runs on the rayon pool.
    pub fn from_state(state: &State) -> Self {
        let (keys, tables) = (RandomState::new(), &state.extensions);
        let hasher = SipHasher13::new_with_keys(keys.hash_one(0), keys.hash_one(1));
        let nonempty_logs = tables.payment_logs.iter().filter(|log| log.first_index < log.length);
        let lengths = foldhash::HashMap::from_iter(nonempty_logs.map(|log| (log.wallet, log.length)));
        let list_final_payments = |(pages, records): (&[PaymentPage], &[PaymentRecord])| {
            let mut fingerprints = Vec::new();
            for (page, records) in pages.iter().zip(records.chunks(PaymentPage::LENGTH as usize)) {
                let (wallet, is_used) = (page.wallet, page.status == PaymentPage::USED);
                let length = lengths.get(&wallet).copied().filter(|_| is_used).unwrap_or(0);
                let records = (page.get_first_index()..length).zip(records).map(|(_, record)| record);
                fingerprints
                    .extend(iter_final_payments(wallet, records).map(|key| key.compute_fingerprint(&hasher)));
            }
            fingerprints
        };
        let records = tables.payment_records.par_chunks(LOAD_PAGE_COUNT * PaymentPage::LENGTH as usize);
        let mut pieces: Vec<_> =
            tables.payment_pages.par_chunks(LOAD_PAGE_COUNT).zip(records).map(list_final_payments).collect();
        let logs = tables.payment_logs.iter().map(|log| UniqueKey::PaymentLog { wallet: log.wallet });
        let sequences = (tables.temporary_sequences.iter().filter(|sequence| !is_vacant(*sequence)))
            .map(|sequence| UniqueKey::TemporarySequence { wallet: sequence.wallet, name: sequence.name });
        pieces.push(logs.chain(sequences).map(|key| key.compute_fingerprint(&hasher)).collect());
        Self {
            hasher,
            table: ShardedTable::from_entries(&pieces, |shard, fingerprint| {
                _ = update_shard(shard, fingerprint, true)
            }),
            undo_log: VecDeque::new(),
            acceptance_filter: state.acceptance_filter.clone(),
        }
    }

    /// Starts the undo data of a block, and keeps that of its `unfinalized_count` latest ancestors.
    pub fn start_block(&mut self, unfinalized_count: usize) {
        self.undo_log.drain(..self.undo_log.len().saturating_sub(unfinalized_count));
        self.undo_log.push_back(Vec::new());
    }

    /// Undoes the latest block that has not been undone.
    pub fn revert_block(&mut self) {
        for fingerprint in self.undo_log.pop_back().expect("the block was started") {
            let was_present = self.update_table(fingerprint, false);
            self.update_table(fingerprint, !was_present);
        }
    }

    /// Returns the fingerprint of a key whose presence is about to be set.
    #[inline]
    pub(super) fn prefetch_key(&self, key: UniqueKey) -> Fingerprint {
        let fingerprint = key.compute_fingerprint(&self.hasher);
        self.table.get_shard(fingerprint.get_hash()).prefetch_slot(fingerprint.get_hash());
        fingerprint
    }

    /// Inserts or removes `key`, and returns whether it was present.
    pub(super) fn set_presence(&mut self, key: UniqueKey, is_present: bool) -> bool {
        self.set_fingerprint(self.prefetch_key(key), is_present)
    }

    /// Like `set_presence`, for the result of `prefetch_key`.
    pub(super) fn set_fingerprint(&mut self, fingerprint: Fingerprint, is_present: bool) -> bool {
        let was_present = self.update_table(fingerprint, is_present);
        if let Some(changes) = self.undo_log.back_mut().filter(|_| was_present != is_present) {
            changes.push(fingerprint);
        }
        was_present
    }

    /// Inserts or removes the ids of those `records` of `wallet` that are final.
    pub(super) fn set_final_payments<'a>(
        &mut self,
        wallet: u32,
        records: impl Iterator<Item = &'a PaymentRecord>,
        is_present: bool,
    ) {
        for fingerprint in
            Vec::from_iter(iter_final_payments(wallet, records).map(|key| self.prefetch_key(key)))
        {
            self.set_fingerprint(fingerprint, is_present);
        }
    }

    fn update_table(&mut self, fingerprint: Fingerprint, is_present: bool) -> bool {
        update_shard(self.table.get_shard_mut(fingerprint.get_hash()), fingerprint, is_present)
    }
}

fn iter_final_payments<'a>(
    wallet: u32,
    records: impl Iterator<Item = &'a PaymentRecord>,
) -> impl Iterator<Item = UniqueKey> {
    let final_records = records.filter(|record| record.is_final());
    final_records.map(move |record| UniqueKey::FinalPayment { wallet, payment_id: record.payment_id })
}

/// Inserts or removes `fingerprint`, and returns whether it was present.
#[inline]
fn update_shard(shard: &mut ProbeTable<Fingerprint>, fingerprint: Fingerprint, is_present: bool) -> bool {
    let (hash, is_match) = (fingerprint.get_hash(), |other: &Fingerprint| *other == fingerprint);
    if is_present { !shard.insert_new(fingerprint, is_match) } else { shard.remove(hash, is_match) }
}
