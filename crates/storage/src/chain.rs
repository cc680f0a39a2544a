//! The recent confirmed blocks, as an immutable list that readers share without a lock.

use std::sync::{Arc, OnceLock};

use mesa_types::{BlockHeader, BlockId, Confirmation, ExecutedBlock};

use crate::history::block_file::BlockParts;
use crate::history::keys::compute_index_entries;
use crate::history::memory::MemoryIndex;

use crate::{BlockSummary, ChainPosition, ReadLevel};

/// A confirmed block. The first reader that needs its index builds it, so `confirm_block` does not.
pub(crate) struct ChainEntry {
    pub executed: Arc<ExecutedBlock>,
    /// The confirmation of this block.
    pub confirmation: OnceLock<Confirmation>,
    /// A confirmation whose root is this block.
    pub finality: OnceLock<Confirmation>,
    pub index: OnceLock<MemoryIndex>,
}

impl ChainEntry {
    pub fn new(executed: Arc<ExecutedBlock>) -> Self {
        Self { executed, confirmation: OnceLock::new(), finality: OnceLock::new(), index: OnceLock::new() }
    }

    pub fn get_position(&self) -> ChainPosition {
        ChainPosition::new(self.executed.block.get_id(), self.executed.block.get_header())
    }

    pub fn get_summary(&self) -> BlockSummary {
        BlockSummary { header: *self.executed.block.get_header(), result: self.executed.result }
    }

    pub fn get_parts<'a>(&'a self, confirmation: Option<&'a Confirmation>) -> BlockParts<'a> {
        let ExecutedBlock { block, result, receipts, .. } = &*self.executed;
        BlockParts { block, result, receipts, confirmation }
    }

    pub fn get_index(&self) -> &MemoryIndex {
        self.index.get_or_init(|| {
            let entries = compute_index_entries(&self.executed.block, &self.executed.receipts);
            let mut index = MemoryIndex::default();
            index.insert(&entries, 0, entries.len());
            index
        })
    }
}

impl ChainPosition {
    pub(crate) fn new(block_id: BlockId, header: &BlockHeader) -> Self {
        Self { slot: header.slot, height: header.height, block_id, timestamp_ms: header.timestamp_ms }
    }
}

#[derive(Clone)]
pub(crate) struct Chain {
    /// The parent of the first entry. Both the base state and the history have reached it.
    pub anchor: ChainPosition,
    pub entries: Vec<Arc<ChainEntry>>,
    pub finalized_height: u64,
}

impl Chain {
    pub fn get_position(&self, level: ReadLevel) -> ChainPosition {
        let entry = match level {
            ReadLevel::Confirmed => self.entries.last(),
            ReadLevel::Finalized => self.get_entry(self.finalized_height),
        };
        entry.map_or(self.anchor, |entry| entry.get_position())
    }

    pub fn get_entry(&self, height: u64) -> Option<&Arc<ChainEntry>> {
        self.entries.get(height.checked_sub(self.anchor.height + 1)? as usize)
    }

    /// Returns the blocks above `above_height` up to `last_height`. Neither height may be below the anchor.
    pub fn get_entries(&self, above_height: u64, last_height: u64) -> &[Arc<ChainEntry>] {
        &self.entries
            [(above_height - self.anchor.height) as usize..(last_height - self.anchor.height) as usize]
    }

    pub fn find_entry(&self, block_id: &BlockId) -> Option<&Arc<ChainEntry>> {
        self.entries.iter().rev().find(|entry| entry.executed.block.get_id() == *block_id)
    }

    /// Removes the blocks up to `height` and returns them.
    pub fn remove_through(&mut self, height: u64) -> Vec<Arc<ChainEntry>> {
        let removed: Vec<_> =
            self.entries.drain(..height.saturating_sub(self.anchor.height) as usize).collect();
        self.anchor = removed.last().map_or(self.anchor, |entry| entry.get_position());
        removed
    }
}
