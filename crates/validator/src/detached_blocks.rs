//! The blocks above a hole in a damaged log. A replay cannot link them, and no peer may have them.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use mesa_consensus::{Core, Proposal};
use mesa_storage::LogReader;
use mesa_types::{Block, BlockId, ChainId};

/// The limit on the recorded blocks.
const MAX_DETACHED_BLOCKS: usize = 1 << 20;
/// The next block is searched among this many of the lowest, which include the unfinalized forks.
const MAX_SEARCHED_COUNT: usize = 256;

pub(crate) struct DetachedBlocks {
    log: LogReader,
    /// The height, the id and the parent's id of each.
    blocks: BTreeSet<(u64, BlockId, BlockId)>,
    /// The highest recorded height, also after its block is removed.
    last_height: u64,
}

impl DetachedBlocks {
    pub fn new(log: LogReader) -> Self {
        Self { log, blocks: BTreeSet::new(), last_height: 0 }
    }

    /// Notes a logged `block` that `core` is about to replay, if it lacks the parent.
    pub fn record_block(&mut self, core: &Core, block: &Block) {
        let header = block.get_header();
        if !core.has_block(header.parent_id) && self.blocks.len() < MAX_DETACHED_BLOCKS {
            self.blocks.insert((header.height, block.get_id(), header.parent_id));
            self.last_height = self.last_height.max(header.height);
        }
    }

    /// Returns the heights from the lowest remaining block to the highest recorded one.
    pub fn get_heights(&self) -> Option<RangeInclusive<u64>> {
        self.blocks.first().map(|(height, ..)| *height..=self.last_height)
    }

    /// Removes and reads the lowest block that `core` lacks and can link now. A damaged one is left to the peers.
    pub fn take_linkable(&mut self, core: &Core, chain_id: &ChainId) -> Option<Proposal> {
        while self.blocks.first().is_some_and(|(height, ..)| *height <= core.get_finalized_height()) {
            self.blocks.pop_first();
        }
        if self.blocks.is_empty() || !core.can_link_blocks() {
            return None;
        }
        let is_linkable = |(_, id, parent_id): &&(u64, BlockId, BlockId)| {
            core.has_block(*parent_id) && !core.has_block(*id)
        };
        let entry @ (_, block_id, _) = *self.blocks.iter().take(MAX_SEARCHED_COUNT).find(is_linkable)?;
        self.blocks.remove(&entry);
        Proposal::decode(chain_id, self.log.read_proposal(&block_id).ok()??).ok()
    }
}
