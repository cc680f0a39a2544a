//! Detects blocks that a source has sent without their confirmations, which no hash covers.
//!
//! The proof of a block has every result up to the next stored confirmation. A correct node stores one per 128 heights,
//! but consensus does not bound the distance between them. So a caller first asks its other sources for blocks that
//! exceed the limit, and stores them if none has better ones.

pub use mesa_storage::MAX_CONFIRMATION_GAP;
use mesa_storage::StoredBlock;

/// The last stored blocks that have no confirmation.
#[derive(Default)]
pub struct ConfirmationGap {
    end_height: u64,
    block_count: usize,
}

impl ConfirmationGap {
    /// Whether the consecutive `blocks` exceed [`MAX_CONFIRMATION_GAP`]. The stored gap counts only if they have no
    /// confirmation, so a source that has left a long one cannot make a correct source's blocks exceed the limit.
    pub fn is_exceeded_by(&self, blocks: &[StoredBlock]) -> bool {
        self.count_trailing_blocks(blocks) > MAX_CONFIRMATION_GAP
            || blocks.split(|block| block.confirmation.is_some()).any(|gap| gap.len() > MAX_CONFIRMATION_GAP)
    }

    /// Records that the consecutive `blocks` are stored.
    pub fn record_blocks(&mut self, blocks: &[StoredBlock]) {
        self.block_count = self.count_trailing_blocks(blocks);
        self.end_height = blocks.last().map_or(0, |last| last.block.get_header().height + 1);
    }

    /// Returns the length of the gap after `blocks` are stored.
    fn count_trailing_blocks(&self, blocks: &[StoredBlock]) -> usize {
        let is_adjacent =
            blocks.first().is_some_and(|first| first.block.get_header().height == self.end_height);
        let trailing_count = blocks.iter().rev().position(|block| block.confirmation.is_some());
        trailing_count.unwrap_or(blocks.len() + if is_adjacent { self.block_count } else { 0 })
    }
}
