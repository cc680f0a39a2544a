//! Finds the sources' evidence of blocks that the selected chain lacks.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use anyhow::Result;
use mesa_consensus::Ack;
use mesa_consensus::window::{get_next_slot, get_window};
use mesa_types::{BlockId, Genesis, Slot};

use crate::index::{Index, has_entries};
use crate::scan::Source;
use crate::tip::descends_from;

/// The selected chain, and what the sources claim.
pub(crate) struct Comparison<'a> {
    pub index: &'a Index,
    pub sources: &'a [Source],
    /// The slots from the lowest linked block to the tip. Nothing below them can be compared.
    pub slots: RangeInclusive<Slot>,
}

impl Comparison<'_> {
    /// Returns the highest confirmed block that conflicts with the chain, among the descendants of `kept_id`.
    pub fn find_conflict(&self, kept_id: Option<BlockId>) -> Result<Option<(Slot, BlockId)>> {
        let is_conflict = |slot, block_id| {
            anyhow::Ok(
                self.slots.contains(&slot)
                    && !self.index.is_on_chain(block_id)?
                    && descends_from(self.index, block_id, kept_id)?,
            )
        };
        for entry in self.index.certificates.iter_blocks_from(*self.slots.end()) {
            let (slot, block_id, confirmation) = entry?;
            if confirmation.is_some() && is_conflict(slot, block_id)? {
                return Ok(Some((slot, block_id)));
            }
        }
        // A fork's own validator set may be unknown, and a history omits most confirmations.
        for (slot, block_id) in self.sources.iter().filter_map(|source| source.confirmed) {
            if is_conflict(slot, block_id)? {
                return Ok(Some((slot, block_id)));
            }
        }
        Ok(None)
    }

    /// Describes the fork that has `block_id`, which `is_selected` or else conflicts with the selected one.
    pub fn describe_fork(&self, block_id: BlockId, is_selected: bool) -> Result<String> {
        let mut paths = Vec::new();
        for source in self.sources {
            if source.confirmed.map(|(_, block_id)| self.index.is_on_chain(block_id)).transpose()?
                == Some(is_selected)
            {
                paths.push(source.path.display().to_string());
            }
        }
        let position =
            self.index.headers.get(block_id)?.map_or("no source has that block".into(), |header| {
                format!("height {}, Unix time {} s", header.height, header.timestamp_ms / 1000)
            });
        let slot = self.index.headers.get(block_id)?.map_or(Slot(0), |header| header.slot);
        let is_proven = is_selected || self.index.certificates.contains((slot, block_id))?;
        let warning = if is_proven { "" } else { "; no valid certificate, so it may be forged" };
        Ok(format!(
            "--keep-block {block_id} ({position}{warning}; sources that end on this fork: [{}])",
            paths.join(", ")
        ))
    }

    /// Describes the uncertified blocks from `block_id` down to the slot after that of `certified_id`.
    pub fn describe_extension(&self, block_id: BlockId, certified_id: BlockId) -> Result<String> {
        let certified_slot =
            self.index.headers.get(certified_id)?.map_or(Slot::GENESIS, |header| header.slot);
        let (mut height, mut signers, mut paths) = (0, BTreeSet::new(), Vec::new());
        for ancestor in self.index.iter_ancestors(block_id) {
            let (ancestor_id, header) = ancestor?;
            if header.slot <= certified_slot {
                break;
            }
            height = height.max(header.height);
            let block_signers = self.index.signers.get((header.slot, ancestor_id))?.unwrap_or_default();
            signers.extend(block_signers.iter().map(|signer| signer.0));
            let has_acked = |source: &&Source| source.last_ack.is_some_and(|ack| ack.block_id == ancestor_id);
            paths.extend(
                self.sources.iter().filter(has_acked).map(|source| source.path.display().to_string()),
            );
        }
        Ok(format!(
            "--keep-block {block_id} (height {height}; signed by validators {:?}; sources that acked this fork: [{}])",
            Vec::from_iter(signers),
            paths.join(", ")
        ))
    }

    /// Describes each source that may have had later blocks than it shows, unless a complete source continues it.
    /// If any block above `complete_height` may be missing, a truncated log must also have ended at or below it.
    pub fn list_incomplete_sources(&self, complete_height: Option<u64>) -> Vec<String> {
        let complete_sources = self.sources.iter().filter(|source| source.incompleteness.is_none());
        // Step 3 has only the chain to compare with, so a block above it answers nothing.
        let complete_slot =
            complete_sources.map(|source| source.get_last_slot().min(*self.slots.end())).max();
        let describe_source = |source: &Source| {
            let reason = source.incompleteness.as_ref()?;
            let slot = source.get_last_slot();
            let expected_slot =
                if source.max_lost_block_count.is_some() { get_next_slot(slot) } else { slot };
            let max_height =
                source.max_lost_block_count.map(|count| source.last_height.saturating_add(count));
            (complete_slot < Some(expected_slot)
                || (complete_height.is_some() && max_height > complete_height))
                .then(|| format!("{} may lack the latest blocks: {reason}", source.path.display()))
        };
        self.sources.iter().filter_map(describe_source).collect()
    }

    /// Describes each last ACK for a block that the chain lacks. The chain's blocks from `first_uncertified_slot` on do
    /// not prove that no other block of their slots is confirmed. `skips_empty_blocks` omits the ACKs for empty blocks.
    pub fn list_lost_acks(
        &self,
        first_uncertified_slot: Option<Slot>,
        skips_empty_blocks: bool,
    ) -> Result<Vec<String>> {
        let (mut losses, min_slot) =
            (Vec::new(), first_uncertified_slot.unwrap_or(get_next_slot(*self.slots.end())));
        for Source { path, last_ack, .. } in self.sources {
            if let Some(Ack { slot, block_id }) = *last_ack
                && slot >= min_slot
                && !self.index.is_on_chain(block_id)?
                && !(skips_empty_blocks
                    && self.index.headers.get(block_id)?.is_some_and(|header| !has_entries(&header)))
            {
                losses.push(format!(
                    "{} shows that slot {slot} was acked, and it may be confirmed",
                    path.display()
                ));
            }
        }
        Ok(losses)
    }

    /// Returns the slot of the chain's highest certified block.
    pub fn find_last_certified_slot(&self) -> Result<Slot> {
        for entry in self.index.certificates.iter_blocks_from(*self.slots.end()) {
            let (slot, block_id, _) = entry?;
            if self.index.is_on_chain(block_id)? {
                return Ok(slot);
            }
        }
        Ok(*self.slots.start())
    }

    /// Whether the chain, whose highest certificate is of `last_certified_slot`, has every block that was confirmed up to
    /// `slot`. A timeout certificate for that window or a later one reports at least the slot of each such block (V1).
    fn has_switched_past(&self, slot: Slot, last_certified_slot: Slot) -> Result<bool> {
        for window in get_window(slot)..get_window(*self.slots.end()) {
            if self.index.switch_slots.get(window)?.is_some_and(|high_slot| high_slot <= last_certified_slot)
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Describes each claim that the chain gives up, or may give up.
    pub fn list_losses(&self, genesis: &Genesis) -> Result<Vec<String>> {
        let (mut losses, last_certified_slot) = (Vec::new(), self.find_last_certified_slot()?);
        for Source { path, confirmed, certified, conflict, is_validator, unverified_slot, .. } in self.sources
        {
            let path = path.display();
            // An archive stores a block only below a confirmation, so its claim implies one that may be of a later slot.
            let may_be_unconfirmed =
                *is_validator && confirmed.is_none_or(|(slot, _)| slot <= last_certified_slot);
            // Only with a switch proof does an uncertified block of the chain supersede a certified one.
            if let Some((slot, block_id)) = certified
                && *slot > last_certified_slot
                && !self.index.is_on_chain(*block_id)?
                && !(may_be_unconfirmed && self.has_switched_past(*slot, last_certified_slot)?)
            {
                let cause = match *unverified_slot > Some(last_certified_slot) {
                    true => {
                        ", and has certificates of a validator set that no source proves; if its file validator-sets is \
                         missing or damaged, copy that of any node of this chain to it"
                    }
                    false => "",
                };
                losses.push(format!("{path} shows that slot {slot} was certified{cause}"));
            }
            let Some((slot, block_id)) = confirmed else { continue };
            if let Some(reason) = conflict
                && self.index.is_on_chain(*block_id)?
            {
                losses.push(format!("{path} has recorded a conflict: {reason}"));
            }
            if genesis.version == 1 && slot < self.slots.start() {
                losses.push(format!(
                    "{path} ends at slot {slot}, and no headers show whether the later blocks continue it or are a fork that \
                     `mesa recover apply` abandoned"
                ));
            }
        }
        Ok(losses)
    }
}
