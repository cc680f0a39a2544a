//! Compares a peer's confirmed blocks with the stored chain (rule H1).
//!
//! A confirmation stays valid after a restart has abandoned its block (rule R4), so it does not show that its block
//! belongs to the stored chain.

use std::sync::Arc;
use std::time::Instant;

use anyhow::{Context, ensure};
use mesa_crypto::SetHistory;
use mesa_storage::{BlockSummary, ChainStore, ReadLevel, SnapshotSidecar, StoredBlock};
use mesa_types::{BlockId, Slot, ValidatorId};
use rand::seq::SliceRandom;

use super::backfill::verification::verify_batch;
use super::fetcher::Fetcher;
use super::fetcher::transfer::Transfers;
use super::header_walk::HeaderWalk;
use super::protocol::{BlockBatch, Object};

const REMEDY: &str = "see \"Conflicting chains\" in docs/storage.md";
/// A snapshot's link to the stored chain is given up after this many request timeouts.
const MAX_WALK_TIMEOUTS: u32 = 20;
/// The limit on concurrent requests for one block.
const MAX_REQUEST_COUNT: usize = 64;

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
            "a quorum confirmed block {actual} at height {height}, but the stored chain has {expected}; {REMEDY}"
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

/// Returns the id of the block at `height` from that block or from its child.
pub fn derive_block_id(chain: &dyn LocalChain, height: u64) -> Option<BlockId> {
    chain.find_block_id(height).or_else(|| Some(chain.find_summary(height + 1)?.header.parent_id))
}

/// Checks the verified, consecutive `blocks` against the local blocks at both of their ends.
pub fn check_adjacent_blocks(chain: &dyn LocalChain, blocks: &[StoredBlock]) -> Result<(), ChainConflict> {
    let (Some(first), Some(last)) = (blocks.first(), blocks.last()) else { return Ok(()) };
    let (first, last_height) = (first.block.get_header(), last.block.get_header().height);
    if let Some(expected) = chain.find_block_id(first.height - 1) {
        ChainConflict::compare_ids(first.height - 1, expected, first.parent_id)?;
    }
    derive_block_id(chain, last_height)
        .map_or(Ok(()), |expected| ChainConflict::compare_ids(last_height, expected, last.block.get_id()))
}

/// Who can contradict a snapshot whose sources cannot show its link to the local chain.
pub(super) struct Witnesses {
    pub own_id: ValidatorId,
    pub peers: Vec<ValidatorId>,
    /// The slot of the last ACK, or the end of the fence. After a restart, a quorum may lack the blocks below it.
    pub last_acked_slot: Slot,
    /// `None` if the validator has kept its signer state since genesis, so that no restart precedes its chain.
    /// Otherwise the slot from which its restart plan has resumed, or that of genesis.
    pub restart_slot: Option<Slot>,
    /// The slot of the highest certificate. An abandoned snapshot may extend a local chain that ends below the fork.
    pub certified_slot: Slot,
}

impl Witnesses {
    /// Fails if a quorum lacks the block of `snapshot`. Over 1/3 of the stake holds any block that is not abandoned.
    fn check_block_is_held(
        &self,
        fetcher: &mut Fetcher,
        sets: &SetHistory,
        snapshot: &BlockSummary,
    ) -> anyhow::Result<()> {
        let (height, committee) = (snapshot.header.height, sets.get_committee(snapshot.header.slot));
        let stakes = self.peers.iter().chain([&self.own_id]).map(|validator| committee.get_stake(*validator));
        let mut lacking_stake: u64 = stakes.sum();
        let mut transfers = Transfers::new(fetcher);
        let mut replies = request_block(&mut transfers, sets, &self.peers, height);
        while snapshot.header.slot > self.last_acked_slot && lacking_stake >= committee.get_quorum_stake() {
            let (peer, reply) = replies.next().with_context(|| {
                format!(
                    "a quorum lacks the block at height {height}, so a restart has abandoned it; {REMEDY}"
                )
            })?;
            if reply.is_ok_and(|block| block.is_none_or(|stored| stored.result == snapshot.result)) {
                lacking_stake -= committee.get_stake(peer);
            }
        }
        Ok(())
    }

    /// Returns the members of the set at `slot` that are not connected, in random order. A request dials them.
    fn list_unconnected_members(&self, sets: &SetHistory, slot: Slot) -> Vec<ValidatorId> {
        let committee = sets.get_committee(slot);
        let mut members = Vec::from_iter((0..committee.get_validator_count() as u16).map(ValidatorId));
        members.retain(|id| *id != self.own_id && committee.get_stake(*id) > 0 && !self.peers.contains(id));
        members.shuffle(&mut rand::rng());
        members
    }
}

/// Adds the stake of those `peers` that supply the block of `snapshot` to `holding_stake`. Returns true once that is
/// over 1/3 of the total, and so includes a correct validator.
fn find_correct_holder(
    fetcher: &mut Fetcher,
    sets: &SetHistory,
    peers: &[ValidatorId],
    snapshot: &BlockSummary,
    holding_stake: &mut u64,
) -> bool {
    let committee = sets.get_committee(snapshot.header.slot);
    let total_stake: u64 = committee.get_set().list_stakes().iter().sum();
    let mut transfers = Transfers::new(fetcher);
    request_block(&mut transfers, sets, peers, snapshot.header.height).any(|(peer, reply)| {
        if reply.is_ok_and(|block| block.is_some_and(|stored| stored.result == snapshot.result)) {
            *holding_stake += committee.get_stake(peer);
        }
        *holding_stake > total_stake / 3
    })
}

/// Follows the parent ids from `descendant` to the highest local block. Returns false if `peers` lack a header.
fn check_descent(
    chain: &dyn LocalChain,
    fetcher: &mut Fetcher,
    sets: &SetHistory,
    peers: &[ValidatorId],
    descendant: &BlockSummary,
) -> Result<bool, ChainConflict> {
    let (height, mut walk) =
        (chain.get_confirmed_height().min(descendant.header.height), HeaderWalk::default());
    let deadline = Instant::now() + MAX_WALK_TIMEOUTS * fetcher.get_timeout();
    walk.ids.insert_id(descendant.header.height, descendant.result.block_id);
    walk.link_heights(fetcher, sets, peers, &(height..height + 1), || Instant::now() >= deadline);
    let Some((expected, actual)) = chain.find_block_id(height).zip(walk.ids.get_id(height)) else {
        return Ok(false);
    };
    ChainConflict::compare_ids(height, expected, actual).map(|()| true)
}

/// Checks that the snapshot of the verified `sidecar`, which `sources` have served, is on the local chain.
pub(super) fn check_snapshot_chain(
    chain: &dyn LocalChain,
    fetcher: &mut Fetcher,
    sets: &SetHistory,
    sources: &[ValidatorId],
    witnesses: &Witnesses,
    sidecar: &SnapshotSidecar,
) -> anyhow::Result<()> {
    let height = chain.get_confirmed_height();
    let ancestor = sidecar.ancestors.iter().rfind(|ancestor| ancestor.header.height <= height);
    let mut is_linked = false;
    if let Some(BlockSummary { header, result }) = ancestor
        && let Some(expected) = chain.find_block_id(header.height)
    {
        ChainConflict::compare_ids(header.height, expected, result.block_id)?;
        is_linked = true;
    }
    let has_local_block = is_linked || check_peer_chains(chain, fetcher, sets, sources)?;
    let snapshot = sidecar.ancestors.last().context("the sidecar has no ancestors")?;
    // A source can serve the local block and an abandoned snapshot, so its block alone proves nothing.
    let is_new = height == 0 && witnesses.restart_slot == Some(Slot::GENESIS);
    if !is_new && witnesses.restart_slot.is_some_and(|slot| snapshot.header.slot > slot) {
        let is_certified = snapshot.header.slot <= witnesses.certified_slot;
        // In an overlay, the connected peers have under 1/3 of the stake.
        let unconnected_members = witnesses.list_unconnected_members(sets, snapshot.header.slot);
        let mut holding_stake = 0;
        ensure!(
            (is_certified && is_linked)
                || find_correct_holder(fetcher, sets, &witnesses.peers, snapshot, &mut holding_stake)
                || (is_certified
                    && has_local_block
                    && check_descent(chain, fetcher, sets, &witnesses.peers, snapshot)?)
                || find_correct_holder(fetcher, sets, &unconnected_members, snapshot, &mut holding_stake),
            "no headers link the block at height {} to the stored chain, and the peers that supply it have at most \
             1/3 of the stake; {REMEDY}",
            snapshot.header.height
        );
        return Ok(());
    }
    if has_local_block { Ok(()) } else { witnesses.check_block_is_held(fetcher, sets, snapshot) }
}

/// Compares the highest local block with the first verified one that `peers` supply for its height. Returns false
/// without one, because a correct peer's history may be pruned or damaged there.
pub(super) fn check_peer_chains(
    chain: &dyn LocalChain,
    fetcher: &mut Fetcher,
    sets: &SetHistory,
    peers: &[ValidatorId],
) -> Result<bool, ChainConflict> {
    let (height, mut transfers) = (chain.get_confirmed_height(), Transfers::new(fetcher));
    if height == 0 {
        return Ok(true);
    }
    let block = request_block(&mut transfers, sets, peers, height).find_map(|(_, reply)| reply.ok()?);
    check_adjacent_blocks(chain, block.as_slice()).map(|()| block.is_some())
}

/// Asks `peers` for the block at `height`, from the first call of `next` on. Yields each peer's verified block, or `None`
/// if it reports a gap in its history.
fn request_block(
    transfers: &mut Transfers<'_>,
    sets: &SetHistory,
    peers: &[ValidatorId],
    height: u64,
) -> impl Iterator<Item = (ValidatorId, anyhow::Result<Option<StoredBlock>>)> {
    let mut unasked_peers = peers.iter();
    std::iter::from_fn(move || {
        for peer in unasked_peers.by_ref().take(MAX_REQUEST_COUNT - transfers.active.len()) {
            transfers.start_transfer(*peer, Object::Blocks { heights: height..height + 1 });
        }
        let completion = transfers.wait_for_completion(None)?;
        let block = completion.bytes.and_then(|bytes| match borsh::from_slice(&bytes)? {
            BlockBatch::Blocks { blocks, results, confirmation } => {
                Ok(verify_batch(sets, &(height..height + 1), blocks, &results, &confirmation)?.pop())
            }
            BlockBatch::Gap { .. } | BlockBatch::GapWhileRepairing { .. } => Ok(None),
        });
        Some((completion.peer, block))
    })
}
