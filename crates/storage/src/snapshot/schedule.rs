//! Decides when a snapshot is due, and keeps the ancestors for its sidecar.

use std::collections::VecDeque;
use std::time::Instant;

use mesa_types::Confirmation;

use crate::{BlockSummary, SnapshotSidecar, StoreConfig};

/// A tower's root is fewer than this many blocks below the `confirmed_id` of the block that it belongs to.
const TOWER_DEPTH: usize = 32;

pub(crate) struct SnapshotSchedule {
    config: StoreConfig,
    transaction_count: u64,
    block_count: u64,
    earliest_time: Instant,
    ancestors: VecDeque<BlockSummary>,
}

impl SnapshotSchedule {
    pub fn new(config: &StoreConfig, sidecar: Option<&SnapshotSidecar>) -> Self {
        let stagger = config.snapshot_stagger.clamp(0.0, 1.0);
        Self {
            config: config.clone(),
            transaction_count: (config.snapshot_interval_transactions as f64 * stagger) as u64,
            block_count: (config.snapshot_interval_blocks as f64 * stagger) as u64,
            earliest_time: Instant::now() + config.snapshot_min_interval.mul_f64(1.0 - stagger),
            ancestors: sidecar.map(|sidecar| sidecar.ancestors.iter().copied().collect()).unwrap_or_default(),
        }
    }

    /// Counts a finalized block with `entry_count` entries.
    pub fn add_block(&mut self, summary: BlockSummary, entry_count: usize) {
        self.transaction_count += entry_count as u64;
        self.block_count += 1;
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

    pub fn is_due(&self) -> bool {
        (self.transaction_count >= self.config.snapshot_interval_transactions
            || self.block_count >= self.config.snapshot_interval_blocks)
            && Instant::now() >= self.earliest_time
    }

    /// Restarts the intervals and returns the sidecar of the last added block, which `finality` must finalize.
    pub fn start_snapshot(&mut self, finality: Confirmation) -> SnapshotSidecar {
        (self.transaction_count, self.block_count) = (0, 0);
        self.earliest_time = Instant::now() + self.config.snapshot_min_interval;
        SnapshotSidecar { finality, ancestors: self.ancestors.iter().copied().collect() }
    }
}
