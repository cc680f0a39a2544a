//! How much may wait in our lane. The limits follow what blocks take from it, and their spare capacity.
//!
//! While blocks are full, the lane may hold what about twelve blocks take from it. Backlogs of single senders may fill
//! half of that, and admission pauses at a third, which covers the path to a leader and back. Within one site a fifth does.

use crate::pool::{Pool, RECENT_BLOCK_COUNT};
use crate::{BATCH_BYTES, MempoolConfig};

/// The send limits of all idle lanes sum to this many full blocks.
const BASE_LIMIT_FULL_BLOCKS: usize = 4;
/// Up to a full block divided by this per interval, about 170,000 tx/s, a lane's rate rises without waiting for blocks.
pub(crate) const FAST_RAMP_BLOCK_DIVISOR: usize = 8;

#[derive(Clone, Copy, Default)]
pub(crate) struct LaneLimits {
    /// The pending bytes that the lane may have.
    pub send_bytes: usize,
    /// The part of them that no sender's backlog may take, because the other senders would wait behind it.
    pub reserved_bytes: usize,
    /// The same for a backlog of market instructions. It is higher while leaders throttle, so that busy payers pass those.
    pub market_reserved_bytes: usize,
    /// The lane is congested while more than this waits in it and for it, without the backlogs.
    pub congested_bytes: usize,
    /// Whether the executors limit the blocks.
    pub is_throttled: bool,
}

/// Returns the send limit of an idle lane while blocks of `full_block_bytes` are full.
pub(crate) fn compute_base_bytes(config: &MempoolConfig, full_block_bytes: usize) -> usize {
    (BASE_LIMIT_FULL_BLOCKS * full_block_bytes / config.committee.get_validator_count()).max(BATCH_BYTES)
}

/// Returns our share of the recent blocks' spare capacity. While they have some, pending entries are in transit and delay
/// nobody, so this keeps the limit from throttling an origin that sees blocks late.
fn compute_spare_share(config: &MempoolConfig, pool: &Pool, full_block_bytes: usize) -> usize {
    let (lane_bytes, chain_bytes) =
        (pool.get_recent_bytes(config.validator), pool.get_recent_block_bytes().max(1));
    let spare_bytes = (RECENT_BLOCK_COUNT * full_block_bytes).saturating_sub(chain_bytes);
    // An idle lane gets an equal share, because a sudden load must fill the path to the leader and back.
    let idle_bytes = (spare_bytes / config.committee.get_validator_count())
        .min(2 * config.estimate_full_block_bytes() / FAST_RAMP_BLOCK_DIVISOR);
    // The busiest lane's load may move to this lane at once. Receivers have a margin of `chain_bytes`.
    let moved_bytes =
        pool.compute_max_recent_bytes().min(chain_bytes).min(spare_bytes / (2 * RECENT_BLOCK_COUNT));
    (spare_bytes * lane_bytes / chain_bytes).min(2 * lane_bytes).max(idle_bytes + moved_bytes)
}

impl LaneLimits {
    /// Returns the part of the backlogs' lengths that counts against `send_bytes`. Backlogs that were sent before the limits
    /// fell must not close the lane to the senders that may pass them.
    pub fn count_backlog_bytes(&self, market_bytes: usize, other_bytes: usize) -> usize {
        (market_bytes.min(self.send_bytes - self.market_reserved_bytes) + other_bytes)
            .min(self.send_bytes - self.reserved_bytes)
    }

    /// `throttled_bytes` is the length of a full block, if the cost target is below the configured one. `is_busy_site`
    /// says that our site has a quorum, and that our own executors are busy.
    pub fn new(
        config: &MempoolConfig,
        pool: &Pool,
        throttled_bytes: Option<usize>,
        can_broadcast: bool,
        is_busy_site: bool,
    ) -> Self {
        let full_block_bytes = config.estimate_full_block_bytes().min(throttled_bytes.unwrap_or(usize::MAX));
        let lane_bytes = pool.get_recent_bytes(config.validator);
        let saturated_bytes = compute_base_bytes(config, full_block_bytes) + lane_bytes;
        let spare_bytes = compute_spare_share(config, pool, full_block_bytes);
        let congested_bytes = match is_busy_site && throttled_bytes.is_some() {
            true => saturated_bytes / 5 + spare_bytes / 2,
            false => saturated_bytes / 3 + 3 * spare_bytes / 2,
        };
        let is_throttled = throttled_bytes.is_some();
        let reserved_bytes = saturated_bytes.saturating_sub(spare_bytes) / 2;
        match can_broadcast {
            true => Self {
                send_bytes: saturated_bytes + spare_bytes,
                reserved_bytes,
                market_reserved_bytes: reserved_bytes + if is_throttled { reserved_bytes / 4 } else { 0 },
                congested_bytes,
                is_throttled,
            },
            // Each leader is sent the pending entries again, so about one window of them suffices.
            false => Self {
                send_bytes: saturated_bytes - lane_bytes / 2,
                reserved_bytes: 0,
                market_reserved_bytes: 0,
                congested_bytes,
                is_throttled,
            },
        }
    }
}
