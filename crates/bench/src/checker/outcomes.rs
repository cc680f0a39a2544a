//! The replayed outcome of every entry, with which the clients' records are compared, and its file format.
//!
//! ```text
//! file  = "MESAOUT1" || chain id || block ...
//! block = slot:u64 || entry count:u32 || entry ...
//! entry = the first 14 bytes of the transaction id || code:u16
//! ```

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::os::unix::fs::FileExt;

use anyhow::ensure;
use mesa_types::{ChainId, ReceiptList, Slot, TransactionId};

use super::{CheckReport, ViolationKind, Violations};
use crate::history::Outcome;
use crate::recorder::read_array;

const MAGIC: [u8; 8] = *b"MESAOUT1";
/// 112 bits identify a transaction among honestly generated ones.
const ID_PREFIX_LENGTH: usize = 14;
const HEADER_BYTES: u64 = 40;
const BLOCK_HEADER_BYTES: u64 = 12;
const ENTRY_BYTES: u64 = size_of::<Entry>() as u64;

type Entry = [u8; ID_PREFIX_LENGTH + 2];

fn encode_entry(id: TransactionId, code: u16) -> Entry {
    let mut entry: Entry = *id.0.first_chunk().expect("an entry is shorter than an id");
    entry[ID_PREFIX_LENGTH..].copy_from_slice(&code.to_le_bytes());
    entry
}

struct BlockEntries {
    slot: Slot,
    /// The position of the first entry in the file.
    offset: u64,
    count: u32,
}

/// An outcomes file, of which only the index of the blocks is in memory.
pub(super) struct Outcomes {
    file: File,
    length: u64,
    /// From height 1 on.
    blocks: Vec<BlockEntries>,
}

impl Outcomes {
    /// Writes the header to the empty `file`, which must also be readable.
    pub fn create(mut file: File, chain_id: ChainId) -> std::io::Result<Self> {
        file.write_all(&[&MAGIC[..], &chain_id.0].concat())?;
        Ok(Self { file, length: HEADER_BYTES, blocks: Vec::new() })
    }

    pub fn open(file: File) -> anyhow::Result<(ChainId, Self)> {
        let (mut reader, file_length) = (BufReader::new(file.try_clone()?), file.metadata()?.len());
        let magic: [u8; 8] = read_array(&mut reader)?;
        let (actual, expected) = (magic.escape_ascii(), MAGIC.escape_ascii());
        ensure!(magic == MAGIC, "the file starts with \"{actual}\", expected \"{expected}\"");
        let chain_id = ChainId(read_array(&mut reader)?);
        let mut outcomes = Self { file, length: HEADER_BYTES, blocks: Vec::new() };
        while !reader.fill_buf()?.is_empty() {
            let slot = Slot(u64::from_le_bytes(read_array(&mut reader)?));
            let count = u32::from_le_bytes(read_array(&mut reader)?);
            let (actual, expected) =
                (file_length - outcomes.length - BLOCK_HEADER_BYTES, u64::from(count) * ENTRY_BYTES);
            ensure!(actual >= expected, "slot {slot} has {actual} bytes of entries, expected {expected}");
            reader.seek_relative(expected as i64)?;
            outcomes.index_block(slot, count);
        }
        Ok((chain_id, outcomes))
    }

    fn index_block(&mut self, slot: Slot, count: u32) {
        let offset = self.length + BLOCK_HEADER_BYTES;
        self.blocks.push(BlockEntries { slot, offset, count });
        self.length = offset + u64::from(count) * ENTRY_BYTES;
    }

    /// The last of `receipts` is the block's own, and belongs to no entry.
    pub fn append_block(&mut self, slot: Slot, receipts: &ReceiptList) -> std::io::Result<()> {
        let count = receipts.len() as u32 - 1;
        let mut bytes = [&slot.0.to_le_bytes()[..], &count.to_le_bytes()].concat();
        for receipt in receipts.iter().take(count as usize) {
            bytes.extend(encode_entry(receipt.get_id(), receipt.get_code() as u16));
        }
        self.file.write_all_at(&bytes, self.length)?;
        self.index_block(slot, count);
        Ok(())
    }

    fn read_entry(&self, slot: Slot, index: u32) -> std::io::Result<Option<Entry>> {
        let position = self.blocks.binary_search_by_key(&slot, |block| block.slot).ok();
        let block = position.map(|position| &self.blocks[position]).filter(|block| index < block.count);
        let Some(block) = block else { return Ok(None) };
        let mut entry = Entry::default();
        self.file
            .read_exact_at(&mut entry, block.offset + u64::from(index) * ENTRY_BYTES)
            .map(|()| Some(entry))
    }

    /// Checks that the chain holds the transaction `id` where and as the client was told.
    pub fn check_outcome(
        &self,
        id: TransactionId,
        Outcome { slot, entry_index, code }: Outcome,
        report: &mut CheckReport,
        violations: &mut Violations,
    ) {
        report.outcomes += 1;
        match self.read_entry(slot, entry_index) {
            Ok(Some([prefix @ .., low, high])) if id.0.starts_with(&prefix) => {
                let expected = u16::from_le_bytes([low, high]);
                if code != expected {
                    let describe = || format!("transaction {id} was reported with code {code}, expected {expected}");
                    violations.add_violation(ViolationKind::WrongReceipt, describe);
                }
            }
            Ok(_) => violations.add_violation(ViolationKind::MissingTransaction, || {
                format!("transaction {id} was confirmed as entry {entry_index} of slot {slot}, where the chain does not have it")
            }),
            Err(error) => violations
                .add_violation(ViolationKind::IncompleteCheck, || format!("cannot read the outcomes file: {error}")),
        }
    }

    /// Returns a report with only the numbers of blocks and entries.
    pub fn count_contents(&self) -> CheckReport {
        let entries = self.blocks.iter().map(|block| u64::from(block.count)).sum();
        CheckReport { blocks: self.blocks.len() as u64, entries, ..CheckReport::default() }
    }
}
