//! Decides when a snapshot is due, and keeps the ancestors for its sidecar.

use std::collections::VecDeque;

use mesa_types::{Confirmation, Slot};

use crate::{BlockSummary, SnapshotSidecar, StoreConfig};

/// A tower's root is fewer than this many blocks below the `confirmed_id` of the block that it belongs to.
const TOWER_DEPTH: usize = 32;

pub(crate) struct SnapshotSchedule {
    config: StoreConfig,
    transaction_count: u64,
    block_count: u64,
    /// The slot of the last block at which a snapshot could have started.
    last_candidate_slot: Slot,
    ancestors: VecDeque<BlockSummary>,
}

impl SnapshotSchedule {
    pub fn new(config: &StoreConfig, slot: Slot, sidecar: Option<&SnapshotSidecar>) -> Self {
        Self {
            config: config.clone(),
            transaction_count: 0,
            block_count: 0,
            last_candidate_slot: slot,
            ancestors: sidecar.map(|sidecar| sidecar.ancestors.iter().copied().collect()).unwrap_or_default(),
        }
    }

    /// Counts a finalized block with `entry_count` entries.
    pub fn add_block(&mut self, summary: BlockSummary, entry_count: usize) {
        self.transaction_count += entry_count as u64;
        self.block_count = self.block_count.saturating_add(1);
        let confirmed_id = summary.header.confirmed_id;
        let is_new_root =
            self.ancestors.back().is_none_or(|parent| parent.header.confirmed_id != confirmed_id);
        self.ancestors.push_back(summary);
        if is_new_root
            && let Some(index) =
                self.ancestors.iter().rposition(|ancestor| ancestor.result.block_id == confirmed_id)
        {
            let root_slot = self.ancestors[index.saturating_sub(TOWER_DEPTH)].header.slot.0;
            let lowest_slot = root_slot.saturating_sub(self.config.ancestor_slot_span);
            // One block at or below `lowest_slot` stays, to show that the span is covered.
            while self.ancestors.get(1).is_some_and(|ancestor| ancestor.header.slot.0 <= lowest_slot) {
                self.ancestors.pop_front();
            }
        }
    }

    /// Makes a snapshot due, whatever the intervals.
    pub fn request_snapshot(&mut self) {
        self.block_count = self.config.snapshot_interval_blocks;
    }

    /// Notes that the last added block, at `slot`, has a proof of finality. Returns whether it is the first such
    /// block of its period and an interval has elapsed.
    pub fn offer_candidate(&mut self, slot: Slot) -> bool {
        let period_slots = self.config.snapshot_period_slots.max(1);
        let get_period = |slot: Slot| {
            (slot.0 + period_slots - self.config.snapshot_phase_slots % period_slots) / period_slots
        };
        get_period(std::mem::replace(&mut self.last_candidate_slot, slot)) < get_period(slot)
            && (self.transaction_count >= self.config.snapshot_interval_transactions
                || self.block_count >= self.config.snapshot_interval_blocks)
    }

    /// Restarts the intervals and returns the sidecar of the last added block, which `finality` must finalize.
    pub fn start_snapshot(&mut self, finality: Confirmation) -> SnapshotSidecar {
        (self.transaction_count, self.block_count) = (0, 0);

        SnapshotSidecar { finality, ancestors: self.ancestors.iter().copied().collect() }
    }
}
