//! Limits a backfill that shares a slow link with consensus.
//!
//! Consensus frames wait behind the bulk data in the link's buffers, so a saturated link shows as a catch-up.

use std::time::Duration;

/// Each level halves the batches.
const MAX_LEVEL: u32 = 4;
/// The transfers that run at once at level 0, not counting overdue ones.
pub(super) const MAX_TRANSFER_COUNT: usize = 4;
/// A lag takes this multiple of its duration to replay if about an eighth of the link's capacity is spare.
const REPLAY_DURATION_FACTOR: u32 = 8;

#[derive(Default)]
pub(crate) struct Throttle {
    level: u32,
    replay_deadline: Option<Duration>,
}

impl Throttle {
    /// Records a catch-up at `time`, during which the backfill has used the link for `overlap_duration`.
    pub fn record_catch_up(&mut self, time: Duration, overlap_duration: Duration) {
        self.level = MAX_LEVEL;
        let deadline = time + overlap_duration * REPLAY_DURATION_FACTOR;
        self.replay_deadline = self.replay_deadline.max(Some(deadline));
    }

    /// Whether a lag at `time` may be due to the backfill. A snapshot would then only add its blocks to the backfill.
    pub fn is_replay_preferred(&self, time: Duration) -> bool {
        self.replay_deadline.is_some_and(|deadline| time < deadline)
    }

    pub(super) fn lower_level(&mut self) {
        self.level = self.level.saturating_sub(1);
    }

    pub(super) fn is_active(&self) -> bool {
        self.level > 0
    }

    pub(super) fn get_transfer_limit(&self) -> usize {
        if self.is_active() { 1 } else { MAX_TRANSFER_COUNT }
    }

    pub(super) fn limit_block_count(&self, block_count: u64) -> u64 {
        (block_count >> self.level).max(1)
    }
}
