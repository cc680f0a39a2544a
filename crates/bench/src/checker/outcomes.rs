//! The replayed outcome of every entry, with which the clients' records are compared, and its file format.
//!
//! ```text
//! file  = "MESAOUT1" || chain id || block ...
//! block = slot:u64 || entry count:u32 || entry ...
//! entry = the first 14 bytes of the transaction id || code:u16
//! ```

use std::io::{BufRead, Read, Write};

use anyhow::ensure;
use mesa_types::{ChainId, ReceiptList, Slot, TransactionId};

use super::{CheckReport, ViolationKind, Violations};
use crate::history::HistoryRecord;

const MAGIC: [u8; 8] = *b"MESAOUT1";
/// 112 bits identify a transaction among honestly generated ones.
const ID_PREFIX_LENGTH: usize = 14;

type Entry = [u8; ID_PREFIX_LENGTH + 2];

fn encode_entry(id: TransactionId, code: u16) -> Entry {
    let mut entry: Entry = *id.0.first_chunk().expect("an entry is shorter than an id");
    entry[ID_PREFIX_LENGTH..].copy_from_slice(&code.to_le_bytes());
    entry
}

fn read_array<const LENGTH: usize>(reader: &mut impl Read) -> std::io::Result<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    reader.read_exact(&mut bytes).map(|()| bytes)
}

/// Each block's slot and entries, from height 1 on.
#[derive(Default)]
pub(super) struct Outcomes(Vec<(Slot, Box<[Entry]>)>);

impl Outcomes {
    /// The last of `receipts` is the block's own, and belongs to no entry.
    pub fn append_block(&mut self, slot: Slot, receipts: &ReceiptList) {
        let entry_receipts = receipts.iter().take(receipts.len() - 1);
        let entries = entry_receipts.map(|receipt| encode_entry(receipt.get_id(), receipt.get_code() as u16));
        self.0.push((slot, entries.collect()));
    }

    /// Checks that the chain holds the transaction where and as the client was told.
    pub fn check_record(
        &self,
        record: &HistoryRecord,
        report: &mut CheckReport,
        violations: &mut Violations,
    ) {
        let Some(outcome) = record.outcome else { return };
        let (id, slot, index) = (record.id, outcome.slot, outcome.entry_index);
        report.outcomes += 1;
        let position = self.0.binary_search_by_key(&slot, |(slot, _)| *slot).ok();
        match position.and_then(|position| self.0[position].1.get(index as usize)) {
            Some([prefix @ .., low, high]) if id.0.starts_with(prefix) => {
                let (actual, expected) = (outcome.code, u16::from_le_bytes([*low, *high]));
                if actual != expected {
                    let describe = || format!("transaction {id} was reported with code {actual}, expected {expected}");
                    violations.add_violation(ViolationKind::WrongReceipt, describe);
                }
            }
            _ => violations.add_violation(ViolationKind::MissingTransaction, || {
                format!("transaction {id} was confirmed as entry {index} of slot {slot}, where the chain does not have it")
            }),
        }
    }

    /// Returns a report with only the numbers of blocks and entries.
    pub fn count_contents(&self) -> CheckReport {
        let entries = self.0.iter().map(|(_, entries)| entries.len() as u64).sum();
        CheckReport { blocks: self.0.len() as u64, entries, ..CheckReport::default() }
    }

    pub fn write_header(writer: &mut impl Write, chain_id: ChainId) -> std::io::Result<()> {
        writer.write_all(&[&MAGIC[..], &chain_id.0].concat())
    }

    pub fn write_last_block(&self, writer: &mut impl Write) -> std::io::Result<()> {
        let Some((slot, entries)) = self.0.last() else { return Ok(()) };
        let entry_count = entries.len() as u32;
        writer.write_all(
            &[&slot.0.to_le_bytes()[..], &entry_count.to_le_bytes(), entries.as_flattened()].concat(),
        )
    }

    pub fn read_file(mut reader: impl BufRead) -> anyhow::Result<(ChainId, Self)> {
        let magic: [u8; 8] = read_array(&mut reader)?;
        let (actual, expected) = (magic.escape_ascii(), MAGIC.escape_ascii());
        ensure!(magic == MAGIC, "the file starts with \"{actual}\", expected \"{expected}\"");
        let (chain_id, mut outcomes) = (ChainId(read_array(&mut reader)?), Self::default());
        while !reader.fill_buf()?.is_empty() {
            let slot = Slot(u64::from_le_bytes(read_array(&mut reader)?));
            let expected = u32::from_le_bytes(read_array(&mut reader)?) as usize * size_of::<Entry>();
            let mut bytes = Vec::new();
            let actual = reader.by_ref().take(expected as u64).read_to_end(&mut bytes)?;
            ensure!(actual == expected, "slot {slot} has {actual} bytes of entries, expected {expected}");
            outcomes.0.push((slot, bytes.as_chunks().0.into()));
        }
        Ok((chain_id, outcomes))
    }
}
