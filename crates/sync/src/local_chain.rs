//! The node's own confirmed chain, and its comparison with fetched blocks (rule H1).

use std::borrow::Borrow;

use mesa_storage::{BlockSummary, ChainStore, ReadLevel, StoredBlock};
use mesa_types::{BlockId, Hash};

/// Two confirmed blocks at one height, of which each is linked to a trusted result.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a quorum confirmed block {actual} at height {height}, but the stored chain has {expected}; see \
     \"Conflicting chains\" in docs/storage.md"
)]
pub struct ChainConflict {
    height: u64,
    expected: BlockId,
    actual: BlockId,
}

impl ChainConflict {
    /// Fails if the stored id at `height`, `expected`, is known and is not `actual`.
    pub fn compare_ids(height: u64, expected: Option<BlockId>, actual: BlockId) -> Result<(), Self> {
        expected.filter(|id| *id != actual).map_or(Ok(()), |expected| Err(Self { height, expected, actual }))
    }
}

/// The node's own confirmed blocks.
pub trait LocalChain {
    /// Returns the height of the highest one.
    fn get_confirmed_height(&self) -> u64;
    /// Returns the block at `height`, if it is readable.
    fn find_summary(&self, height: u64) -> Option<BlockSummary>;
    /// Returns the result hash at `height`, if it is stored apart from its block.
    fn find_checkpoint(&self, height: u64) -> Option<Hash>;
    /// Returns the id of the block at `height`, if it is known.
    fn find_block_id(&self, height: u64) -> Option<BlockId> {
        Some(self.find_summary(height)?.result.block_id)
    }
    /// Returns the result hash at `height`, from its block, its child or a checkpoint.
    fn find_result_hash(&self, height: u64) -> Option<Hash> {
        (self.find_summary(height).map(|block| block.result.compute_hash()))
            .or_else(|| Some(self.find_summary(height + 1)?.result.parent_result_hash))
            .or_else(|| self.find_checkpoint(height))
    }
}

impl<T: Borrow<ChainStore>> LocalChain for T {
    fn get_confirmed_height(&self) -> u64 {
        self.borrow().get_position(ReadLevel::Confirmed).height
    }

    fn find_summary(&self, height: u64) -> Option<BlockSummary> {
        self.borrow().find_stored_summary(height)
    }

    fn find_checkpoint(&self, height: u64) -> Option<Hash> {
        self.borrow().get_checkpoints().find_hash(height)
    }

    fn find_block_id(&self, height: u64) -> Option<BlockId> {
        // The history lacks the block of a downloaded snapshot.
        let tip = self.borrow().get_position(ReadLevel::Confirmed);
        if tip.height == height {
            Some(tip.block_id)
        } else {
            Some(self.find_summary(height)?.result.block_id)
        }
    }
}

/// Checks the verified, consecutive `blocks` against the local blocks at both of their ends.
pub fn check_adjacent_blocks(chain: &dyn LocalChain, blocks: &[StoredBlock]) -> Result<(), ChainConflict> {
    let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
    let (first, last_height) = (first.block.get_header(), last.block.get_header().height);
    ChainConflict::compare_ids(first.height - 1, chain.find_block_id(first.height - 1), first.parent_id)?;
    let expected = (chain.find_block_id(last_height))
        .or_else(|| Some(chain.find_summary(last_height + 1)?.header.parent_id));
    ChainConflict::compare_ids(last_height, expected, last.block.get_id())
}
