//! Compares a peer's confirmed blocks with the stored chain (rule H1).
//!
//! A confirmation stays valid after a restart has abandoned its block (rule R4), so it does not show that its block
//! belongs to the stored chain.

use std::sync::Arc;

use anyhow::anyhow;
use mesa_crypto::SetHistory;
use mesa_storage::{BlockSummary, ChainStore, ReadLevel, SnapshotSidecar, StoredBlock};
use mesa_types::{BlockId, ValidatorId};

use super::backfill::verification::verify_batch;
use super::fetcher::Fetcher;
use super::fetcher::transfer::Transfers;
use super::protocol::{BlockBatch, Object};

/// Two confirmed blocks at one height.
#[derive(Debug, PartialEq, Eq)]
pub struct ChainConflict {
    height: u64,
    expected: BlockId,
    actual: BlockId,
}

impl ChainConflict {
    fn compare_ids(height: u64, expected: BlockId, actual: BlockId) -> Result<(), Self> {
        if actual == expected { Ok(()) } else { Err(Self { height, expected, actual }) }
    }
}

impl std::fmt::Display for ChainConflict {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { height, expected, actual } = self;
        write!(
            formatter,
            "a quorum confirmed block {actual} at height {height}, but the stored chain has {expected}; see \"Conflicting chains\" in docs/storage.md"
        )
    }
}

impl std::error::Error for ChainConflict {}

/// The node's own confirmed blocks.
pub trait LocalChain {
    /// Returns the height of the highest one.
    fn get_confirmed_height(&self) -> u64;
    /// Returns the block at `height`, if it is readable.
    fn find_summary(&self, height: u64) -> Option<BlockSummary>;
    /// Returns the id of the block at `height`, if it is known.
    fn find_block_id(&self, height: u64) -> Option<BlockId> {
        Some(self.find_summary(height)?.result.block_id)
    }
}

impl LocalChain for Arc<ChainStore> {
    fn get_confirmed_height(&self) -> u64 {
        self.get_position(ReadLevel::Confirmed).height
    }

    fn find_summary(&self, height: u64) -> Option<BlockSummary> {
        self.read_summary(height).ok()?
    }

    fn find_block_id(&self, height: u64) -> Option<BlockId> {
        // The history lacks the block of a downloaded snapshot.
        let tip = self.get_position(ReadLevel::Confirmed);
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
    if let Some(expected) = chain.find_block_id(first.height - 1) {
        ChainConflict::compare_ids(first.height - 1, expected, first.parent_id)?;
    }
    let expected = chain
        .find_block_id(last_height)
        .or_else(|| Some(chain.find_summary(last_height + 1)?.header.parent_id));
    expected.map_or(Ok(()), |expected| ChainConflict::compare_ids(last_height, expected, last.block.get_id()))
}

/// Checks that the snapshot of the verified `sidecar`, which `sources` have served, is on the local chain.
pub(super) fn check_snapshot_chain(
    chain: &dyn LocalChain,
    fetcher: &mut Fetcher,
    sets: &SetHistory,
    sources: &[ValidatorId],
    sidecar: &SnapshotSidecar,
) -> anyhow::Result<()> {
    let height = chain.get_confirmed_height();
    match sidecar.ancestors.iter().rfind(|ancestor| ancestor.header.height <= height) {
        Some(BlockSummary { header, result }) => match chain.find_block_id(header.height) {
            Some(expected) => Ok(ChainConflict::compare_ids(header.height, expected, result.block_id)?),
            None => Ok(()),
        },
        None => check_peer_chains(chain, fetcher, sets, sources),
    }
}

/// Compares the highest local block with the first verified one that `peers` supply for its height, and fails with a
/// [`ChainConflict`] if they differ. Without such a block, it fails unless a peer reports that its history lacks it.
pub(super) fn check_peer_chains(
    chain: &dyn LocalChain,
    fetcher: &mut Fetcher,
    sets: &SetHistory,
    peers: &[ValidatorId],
) -> anyhow::Result<()> {
    let height = chain.get_confirmed_height();
    if height == 0 {
        return Ok(());
    }
    let (heights, mut transfers) = (height..height + 1, Transfers::new(fetcher));
    for peer in peers {
        transfers.start_transfer(*peer, Object::Blocks { heights: heights.clone() });
    }
    let mut result = Err(anyhow!("no peer answered the request for the block at height {height}"));
    while let Some(completion) = transfers.wait_for_completion(None) {
        match completion.bytes.and_then(|bytes| Ok(borsh::from_slice(&bytes)?)) {
            Ok(BlockBatch::Blocks { blocks, results, confirmation }) => {
                if let Ok(blocks) = verify_batch(sets, &heights, blocks, &results, &confirmation) {
                    return Ok(check_adjacent_blocks(chain, &blocks)?);
                }
            }
            Ok(BlockBatch::Gap { .. }) => result = Ok(()),
            Err(_) => {}
        }
    }
    result
}
