//! Selects the last block of the predecessor (`docs/recovery.md`).
//!
//! A block is **replayable** if the index has its header and payload, and those of its ancestors down to a snapshot.
//!
//! Uncertified last blocks must be signed in consecutive slots that follow the certified block or a switch proof (A3).
//! The signers must be their leaders or, from rules version 5, any validators.
//!
//! A header or payload counts only if hashes link it to the last block, so it may come from any file, even a damaged
//! one. A snapshot counts only if a confirmation finalizes it, and both executors replay every block after it.

use std::collections::HashSet;

use anyhow::{Context, Result, bail};
use mesa_consensus::EvidenceVerifier;
use mesa_consensus::window::{get_next_slot, get_window};
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use mesa_types::{BlockHeader, BlockId, Slot};

use crate::index::Index;

const LAST_SLOT: Slot = Slot(u64::MAX);
/// Bounds the uncertified blocks. A leader with 256 unconfirmed ones proposes no consecutive slots (P1).
const MAX_UNCERTIFIED_BLOCKS: usize = 512;

pub(crate) struct TipSelector<'a> {
    pub index: &'a Index,
    pub verifier: &'a EvidenceVerifier,
    /// The blocks of the usable snapshots.
    pub snapshot_ids: HashSet<BlockId>,
    /// The blocks whose execution has failed.
    pub failed_ids: HashSet<BlockId>,
    /// The block of `--keep-block`.
    pub kept_id: Option<BlockId>,
    pub initial_rules_version: u8,
    /// The version of `--rules-version`.
    pub approved_rules_version: Option<u8>,
    /// No correct validator can have acked a later block time (A4).
    pub max_time_ms: u64,
}

pub(crate) struct Tip {
    pub block_id: BlockId,
    /// The highest replayable block that is certified or has a certified descendant.
    pub certified_id: BlockId,
    /// Describes an omitted signed block that is dated in the future, or whose leader cannot be computed.
    pub unchecked_block: Option<String>,
    /// The slot of the lowest uncertified block of the chain, if it has one.
    pub first_uncertified_slot: Option<Slot>,
    /// The last blocks of the other valid extensions that reach that slot. Each may be the confirmed one: from rules
    /// version 5 any member may sign a block (B1), and no source proves which signer a quorum expected (A5).
    pub conflicting_ids: Vec<BlockId>,
}

impl Tip {
    pub fn from_certified_block(block_id: BlockId) -> Self {
        let (unchecked_block, first_uncertified_slot, conflicting_ids) = Default::default();
        Self { block_id, certified_id: block_id, unchecked_block, first_uncertified_slot, conflicting_ids }
    }
}

impl TipSelector<'_> {
    pub fn select_tip(&self) -> Result<Tip> {
        if let Some(certified) = self.find_certified_block(self.kept_id)? {
            return self.extend_certified_block(certified);
        }
        let kept_id = self.kept_id.context("neither the genesis snapshot nor any other is usable")?;
        // No certificate covers `kept_id`, so it must be in the extension.
        let tip = self.find_certified_block(None)?.map(|certified| self.extend_certified_block(certified));
        tip.transpose()?
            .filter(|tip| tip.first_uncertified_slot.is_some())
            .with_context(|| format!("the sources cannot replay block {kept_id} of --keep-block"))
    }

    fn extend_certified_block(&self, (certified_slot, certified_id): (Slot, BlockId)) -> Result<Tip> {
        let certified_version = self
            .index
            .headers
            .get(certified_id)?
            .map_or(self.initial_rules_version, |header| header.rules_version);
        let max_version = self.approved_rules_version.unwrap_or(u8::MAX).max(certified_version);
        let mut tip = Tip::from_certified_block(certified_id);
        let mut valid_ids = HashSet::new();
        // A block can be confirmed although none of its certificates survives.
        for entry in self.index.signers.iter_blocks_from(LAST_SLOT) {
            let (slot, block_id, signers) = entry?;
            if slot <= certified_slot || Some(slot) < tip.first_uncertified_slot {
                break;
            }
            if valid_ids.contains(&block_id) {
                continue;
            }
            let Some(headers) = self.list_extension(block_id, (certified_slot, certified_id))? else {
                continue;
            };
            let version = headers[0].rules_version;
            if version > max_version.min(MAX_SUPPORTED_RULES_VERSION) {
                continue;
            }
            let block = format!("the uncertified block of validator {} at slot {slot}", signers[0]);
            let is_valid = self.check_extension(&headers)?;
            if is_valid == Some(true) {
                valid_ids.extend(headers.iter().map(|header| header.parent_id));
            }
            match is_valid {
                Some(true) if tip.first_uncertified_slot.is_some() => tip.conflicting_ids.push(block_id),
                Some(true) if version > certified_version && self.approved_rules_version.is_none() => bail!(
                    "{block} raises the rules version from {certified_version} to {version}; \
                     pass the highest version that a quorum approved as --rules-version"
                ),
                Some(true) => {
                    tip.block_id = block_id;
                    tip.first_uncertified_slot = headers.last().map(|header| header.slot);
                }
                Some(false) => {}
                None => tip.unchecked_block = tip.unchecked_block.or(Some(block)),
            }
        }
        Ok(tip)
    }

    /// Returns the highest replayable block that the certificate of a descendant of `kept_id` covers.
    fn find_certified_block(&self, kept_id: Option<BlockId>) -> Result<Option<(Slot, BlockId)>> {
        self.index.visited.clear()?;
        let mut best = None;
        for entry in self.index.certificates.iter_blocks_from(LAST_SLOT) {
            let (slot, block_id, confirmation) = entry?;
            if best.is_some_and(|(best_slot, _)| slot <= best_slot) {
                break;
            }
            for block_id in [block_id].into_iter().chain(confirmation.map(|proof| proof.vote.root_id)) {
                if !self.index.visited.contains(block_id)? && descends_from(self.index, block_id, kept_id)? {
                    best = best.max(self.find_replayable_ancestor(block_id, true)?);
                }
            }
        }
        let genesis_id = BlockId(self.index.chain_id.0);
        let is_genesis_usable = kept_id.is_none() && self.snapshot_ids.contains(&genesis_id);
        Ok(best.or(is_genesis_usable.then_some((Slot::GENESIS, genesis_id))))
    }

    /// Returns the highest replayable block among `block_id` and its ancestors. If `skips_visited`, a chain that joins
    /// that of an earlier call gives none: a higher certificate has then decided it.
    fn find_replayable_ancestor(
        &self,
        block_id: BlockId,
        skips_visited: bool,
    ) -> Result<Option<(Slot, BlockId)>> {
        let (mut highest, mut next_id) = (None, block_id);
        for ancestor in self.index.iter_ancestors(block_id) {
            let (block_id, header) = ancestor?;
            if skips_visited {
                if self.index.visited.contains(block_id)? {
                    return Ok(None);
                }
                self.index.visited.insert(block_id, &())?;
            }
            highest = highest.or(Some((header.slot, block_id)));
            if self.snapshot_ids.contains(&block_id) {
                return Ok(highest);
            }
            if !self.index.has_payload(&header)? || self.failed_ids.contains(&block_id) {
                highest = None;
            }
            next_id = header.parent_id;
        }
        Ok(highest.filter(|_| self.snapshot_ids.contains(&next_id)))
    }

    /// Returns the headers from `block_id` down to the slot after `certified`, if those blocks provably extend every
    /// confirmed block below them: their slots are consecutive, and the lowest follows `certified` or satisfies A3.
    fn list_extension(
        &self,
        block_id: BlockId,
        certified: (Slot, BlockId),
    ) -> Result<Option<Vec<BlockHeader>>> {
        let (index, mut headers) = (self.index, Vec::<BlockHeader>::new());
        if !descends_from(index, block_id, self.kept_id)? {
            return Ok(None);
        }
        let mut parent = (Slot::GENESIS, BlockId(index.chain_id.0));
        for ancestor in index.iter_ancestors(block_id).take(MAX_UNCERTIFIED_BLOCKS) {
            let (block_id, header) = ancestor?;
            if header.slot <= certified.0 {
                parent = (header.slot, block_id);
                break;
            }
            if headers.last().is_some_and(|child| child.slot != get_next_slot(header.slot)) {
                return Ok(None);
            }
            headers.push(header);
        }
        let Some(first) = headers.last().filter(|first| first.parent_id == parent.1) else { return Ok(None) };
        let switch_slot = index.switch_slots.get(get_window(first.slot) - 1)?;
        let is_parent_certified =
            parent == certified || parent.1.0 == index.chain_id.0 || index.certificates.contains(parent)?;
        let is_justified = (parent == certified && first.slot == get_next_slot(parent.0))
            || (is_parent_certified && EvidenceVerifier::has_switch_proof(first, parent.0, switch_slot));
        let is_replayable = is_justified
            && self.find_replayable_ancestor(block_id, false)?.is_some_and(|(_, id)| id == block_id);
        Ok(is_replayable.then_some(headers))
    }

    /// Whether the blocks of `headers`, which descend, are valid. Returns `None` if that is unknown.
    fn check_extension(&self, headers: &[BlockHeader]) -> Result<Option<bool>> {
        let (index, mut blocks) = (self.index, Vec::new());
        for header in headers.iter().rev() {
            let block = index.read_block(header)?.context("a replayable block has no payload")?;
            let signers = index.signers.get((header.slot, block.get_id()))?.unwrap_or_default();
            blocks.push((block, signers));
        }
        let mut error = None;
        let ancestors = index.iter_ancestors(blocks[0].0.get_header().parent_id);
        let ancestors = ancestors.map_while(|ancestor| ancestor.map_err(|cause| error = Some(cause)).ok());
        let is_valid = self.verifier.check_blocks(ancestors.map(|(_, header)| header), &blocks);
        let is_ahead = headers.iter().any(|header| header.get_time_ms() > Some(self.max_time_ms));
        error.map_or(Ok(is_valid.filter(|is_valid| !(*is_valid && is_ahead))), Err)
    }
}

/// Whether `block_id` is `kept_id` or known headers lead from it to that block. Every block descends from `None`.
pub(crate) fn descends_from(index: &Index, block_id: BlockId, kept_id: Option<BlockId>) -> Result<bool> {
    let Some(kept_id) = kept_id else { return Ok(true) };
    let kept = index
        .headers
        .get(kept_id)?
        .with_context(|| format!("no source has block {kept_id} of --keep-block"))?;
    let mut passed_count = 0;
    for ancestor in index.iter_ancestors(block_id) {
        let (ancestor_id, header) = ancestor?;
        if ancestor_id == kept_id {
            return Ok(true);
        }
        if header.height <= kept.height || index.abandoned.contains(ancestor_id)? {
            break;
        }
        passed_count += 1;
    }
    for ancestor in index.iter_ancestors(block_id).take(passed_count) {
        index.abandoned.insert(ancestor?.0, &())?;
    }
    Ok(false)
}
