//! Withholds the ACK of a block whose timestamp would move block times into the future, or make them fall (rule A4).

use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_consensus::{MIN_RAISING_RULES_VERSION, TimestampCheck};
use mesa_crypto::SetHistory;
use mesa_types::{BlockHeader, ValidatorId};
use parking_lot::Mutex;

use super::offsets::ClockStatus;
use super::{CLOCK_TOLERANCE_MS, LeaderClock, MAX_RAISE_MS, correct_time};
use crate::mempool_service::read_system_time_ms;

/// How far a block time may exceed our corrected clock. A slower clock still raises its timestamps to that time.
const MAX_LEAD_MS: u64 = MAX_RAISE_MS - CLOCK_TOLERANCE_MS;
const WARNING_INTERVAL: Duration = Duration::from_secs(10);

/// The clock of the mempool thread, which the consensus thread consults.
#[derive(Clone)]
pub(crate) struct SharedClock {
    pub clock: Arc<Mutex<LeaderClock>>,
    pub sets: SetHistory,
}

impl TimestampCheck for SharedClock {
    fn record_confirmed(&self, header: &BlockHeader) {
        self.clock.lock().record_confirmed(header.height, header.timestamp_ms);
    }

    fn permits_block(&self, leader: ValidatorId, header: &BlockHeader, ancestor_timestamps: &[u64]) -> bool {
        let committee = self.sets.get_committee(header.slot);
        let (mut clock, now_ms) = (self.clock.lock(), read_system_time_ms());
        let is_permitted = clock.permits_block(now_ms, committee.get_stakes(), header, ancestor_timestamps);
        if !is_permitted && clock.warning_time.is_none_or(|time| time.elapsed() >= WARNING_INTERVAL) {
            clock.warning_time = Some(Instant::now());
            let clock_status = clock.offsets.compute_status(committee.get_stakes());
            drop(clock);
            tracing::warn!(
                slot = header.slot.0,
                leader = leader.0,
                offset_ms = header.timestamp_ms.wrapping_sub(now_ms) as i64,
                ?clock_status,
                "withholding the ACK of a block whose timestamp would misdate blocks; compare the system clocks of its \
                 leader and of this host"
            );
        }
        is_permitted
    }
}

impl LeaderClock {
    /// A timestamp between the parent's block time and our corrected clock is always permitted, and any other is as long
    /// as the median absorbs it. Refused proposals are samples too, so a wrong clock stops refusing once it has heard
    /// 1/3 of the stake.
    pub(super) fn permits_block(
        &self,
        now_ms: u64,
        stakes: &[u64],
        header: &BlockHeader,
        ancestor_timestamps: &[u64],
    ) -> bool {
        let BlockHeader { height, timestamp_ms, .. } = *header;
        let has_stepped_back = now_ms.saturating_add(CLOCK_TOLERANCE_MS) < self.last_activity_ms;
        if height <= self.rule.window || has_stepped_back {
            return true;
        }
        let Some(mut timestamps) = self.list_input_timestamps(height - 1, ancestor_timestamps) else {
            return true;
        };
        let parent_time_ms = self.compute_time(&timestamps);
        let status = self.offsets.compute_status(stakes);
        let clock_ms = correct_time(now_ms, status);
        let max_clock_ms = clock_ms.saturating_add(match status {
            ClockStatus::Agreed | ClockStatus::Wrong(_) => MAX_LEAD_MS,
            ClockStatus::Disputed | ClockStatus::Unverified => MAX_RAISE_MS,
        });
        let min_clock_ms = clock_ms.saturating_sub(CLOCK_TOLERANCE_MS);
        let get_offset = |time_ms: u64| i128::from(time_ms) - i128::from(now_ms);
        // A leader rounds the parent's time up to mark its timestamp.
        let max_time_ms = max_clock_ms.max(parent_time_ms.saturating_add(1));
        if (parent_time_ms..=max_time_ms).contains(&timestamp_ms)
            || self.offsets.is_contradicted(stakes, get_offset(min_clock_ms), get_offset(max_clock_ms))
            // A quorum has acked that time, so either our clock is behind, or the time must fall.
            || parent_time_ms >= clock_ms.saturating_add(MAX_RAISE_MS)
        {
            return true;
        }
        timestamps.push(timestamp_ms);
        if timestamp_ms > max_time_ms {
            return self.rule.compute_time(&timestamps) <= max_time_ms;
        }
        // Release 0.3.0 never raises a timestamp, and no median absorbs its ordinary skew if the window is 1.
        if self.rule.window == 1 && header.rules_version < MIN_RAISING_RULES_VERSION {
            return parent_time_ms - timestamp_ms < CLOCK_TOLERANCE_MS
                && timestamp_ms.saturating_add(MAX_LEAD_MS) >= clock_ms;
        }
        // While the time stands still, correct leaders raise their timestamps to it, and take over the median.
        timestamps.extend(std::iter::repeat_n(parent_time_ms, self.rule.window as usize / 2 + 1));
        self.rule.list_descents(&timestamps).is_empty()
    }

    /// Lists the timestamps that give the time of the block at `height`, or returns `None` if one is unknown.
    /// `unconfirmed_timestamps` descend from that block's.
    fn list_input_timestamps(&self, height: u64, unconfirmed_timestamps: &[u64]) -> Option<Vec<u64>> {
        let heights = self.rule.list_input_heights(height);
        let input_count = (heights.end - heights.start) as usize;
        let mut timestamps = Vec::with_capacity(input_count);
        timestamps.extend(unconfirmed_timestamps.iter().take(input_count));
        let end_height = heights.end - timestamps.len() as u64;
        if end_height <= self.confirmed_height + 1 {
            timestamps.extend(self.iter_timestamps_descending(heights.start..end_height));
        }
        timestamps.reverse();
        (timestamps.len() == input_count).then_some(timestamps)
    }
}
