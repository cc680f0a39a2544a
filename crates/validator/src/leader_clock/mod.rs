//! Chooses the timestamps of our blocks, and keeps them empty while block times lag an outage
//! (`journal/bug-wrong-clock-sets-block-times.md`, `journal/bug-outage-misdates-payments.md`).
//!
//! [`BlockTimeRule`] counts blocks, of which a minority of the stake may lead most. So a leader whose system clock
//! differs from the stake's majority corrects its timestamps. An even timestamp is a system time. An odd one is derived
//! from other headers and is no sample, because corrections would otherwise sustain each other.
//!
//! A leader that does not correct them is stopped by `ack_rule` (`journal/bug-forged-timestamps.md`).

mod ack_rule;
mod offsets;
#[cfg(test)]
mod tests;

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Instant;

use mesa_consensus::window::is_last_slot;
use mesa_storage::BlockTimeRule;
use mesa_types::{BlockHeader, Slot, ValidatorId};

pub(crate) use self::ack_rule::SharedClock;
use self::offsets::{ClockOffsets, ClockStatus};

/// Uncorrected clocks may differ by this much. A pause in the proposals that exceeds two slots by more can be an outage,
/// which has passed once block times are this close to its end.
const CLOCK_TOLERANCE_MS: u64 = 1_000;
/// In a mesh, a longer pause is an outage however long its suspension lasts.
const MAX_MESH_PAUSE_MS: u64 = 2_000;
/// The tolerance instead, once recurring outages have prolonged a suspension. The median never passes all of them.
const RECURRING_OUTAGE_TOLERANCE_MS: u64 = 10_000;
/// They prolong it by at most this many blocks first. Two suspensions are also at least this many blocks apart.
const SUSPENSION_MARGIN_BLOCKS: u64 = 16;
/// A suspension ends once that has held for this long, because a backlog may agree with a wrong clock briefly.
const RESUMPTION_CHECK_MS: u64 = 1_000;
/// A timestamp is raised to the parent's block time by at most this much. A higher block time is wrong, and must fall.
const MAX_RAISE_MS: u64 = 3_000;
/// After a start, this many of our blocks may wait for other clocks to verify ours.
const MAX_UNVERIFIED_BLOCKS: u64 = 32;
/// The lowest limit on the empty blocks after an outage. It is twice the median's window otherwise.
const MIN_SUSPENSION_BLOCKS: u64 = 66;
/// The windows that end this soon after a suspension may be empty because of it.
const OMISSION_GRACE_BLOCKS: u64 = 2 * Slot::PER_WINDOW;
/// Exceeds two windows of the median plus the unconfirmed blocks of one chain.
const MAX_RECORDED_TIMESTAMPS: usize = 1024;

/// The time from an outage or a start until block times have passed it. Packing is suspended meanwhile.
#[derive(Clone, Copy)]
struct Suspension {
    /// The system time at the outage's end.
    end_time_ms: u64,
    /// The number of heights so far with a block of ours or a current system time. It is limited, so wrong clocks cannot
    /// stop payments.
    block_count: u64,
    /// Whether an outage followed one of those blocks.
    has_recurred: bool,
    /// The system time and the height since which block times have been past it.
    resumption: Option<(u64, u64)>,
}

impl Suspension {
    fn new(end_time_ms: u64, block_count: u64) -> Self {
        Self { end_time_ms, block_count, has_recurred: block_count > 0, resumption: None }
    }
}

/// What the clock decides about one of our blocks.
#[derive(Clone, Copy, Debug)]
pub(crate) struct BlockTiming {
    pub timestamp_ms: u64,
    /// Whether the block must be empty, because it would misdate its transactions.
    pub is_suspended: bool,
}

/// Every `now_ms` is the system time, and every `stakes` is indexed by validator.
pub(crate) struct LeaderClock {
    rule: BlockTimeRule,
    is_overlay: bool,
    offsets: ClockOffsets,
    /// The header timestamps of the latest blocks, by height.
    timestamps: BTreeMap<u64, u64>,
    /// Above it, `timestamps` may mix forks.
    confirmed_height: u64,
    last_activity_ms: u64,
    built_block_count: u64,
    /// The height and the timestamp of our last block, and the system time at which we built it.
    last_built: Option<(u64, u64, u64)>,
    /// The offset of the last confirmed child of one of our blocks from that time. No delay can have lowered it.
    round_trip_offset_ms: i128,
    /// The highest height that a suspension has counted. Proposals without a quorum repeat their heights.
    counted_height: u64,
    suspension: Option<Suspension>,
    last_suspended_height: u64,
    /// When a withheld ACK was last logged.
    warning_time: Option<Instant>,
    /// The last argument and result of `compute_time`. A block's arrival and its ACK both need its parent's time.
    cached_time: RefCell<(Vec<u64>, u64)>,
}

impl LeaderClock {
    pub fn new(rule: BlockTimeRule, is_overlay: bool, validator: ValidatorId, now_ms: u64) -> Self {
        Self {
            rule,
            is_overlay,
            offsets: ClockOffsets::new(validator),
            timestamps: BTreeMap::new(),
            confirmed_height: 0,
            last_activity_ms: now_ms,
            built_block_count: 0,
            last_built: None,
            round_trip_offset_ms: 0,
            counted_height: 0,
            suspension: Some(Suspension::new(now_ms, 0)),
            last_suspended_height: 0,
            warning_time: None,
            cached_time: RefCell::default(),
        }
    }

    /// Records the header timestamp of the next confirmed block.
    pub fn record_confirmed(&mut self, height: u64, timestamp_ms: u64) {
        self.record_timestamp(height, timestamp_ms);
        self.confirmed_height = height;
        if let Some((built_height, built_timestamp_ms, build_time_ms)) = self.last_built
            && built_height + 1 == height
            && self.timestamps.get(&built_height) == Some(&built_timestamp_ms)
        {
            self.round_trip_offset_ms = i128::from(timestamp_ms) - i128::from(build_time_ms);
        }
    }

    /// Records the header timestamp at `height` of the chain that we build on.
    pub fn record_timestamp(&mut self, height: u64, timestamp_ms: u64) {
        if height <= self.confirmed_height {
            return;
        }
        self.timestamps.insert(height, timestamp_ms);
        if self.timestamps.len() > MAX_RECORDED_TIMESTAMPS {
            self.timestamps.pop_first();
        }
    }

    /// Records the arrival of a block, which may be ours.
    pub fn record_proposal(
        &mut self,
        now_ms: u64,
        stakes: &[u64],
        leader: ValidatorId,
        header: &BlockHeader,
    ) {
        let BlockHeader { height, timestamp_ms, .. } = *header;
        // A block that closely follows another may belong to a backlog.
        let is_paced = now_ms.abs_diff(self.last_activity_ms) >= self.rule.slot_duration_ms / 2;
        self.detect_outage(now_ms);
        self.record_timestamp(height, timestamp_ms);
        if is_paced {
            let parent_time_ms = self.compute_block_time(height - 1);
            self.offsets.record_sample(now_ms, leader, timestamp_ms, parent_time_ms);
        }
        let Some(mut suspension) = self.suspension else { return };
        let status = self.offsets.compute_status(stakes);
        // After a disk loss, the backlog has blocks of ours too.
        let is_just_built = self.last_built.is_some_and(|built| (built.0, built.1) == (height, timestamp_ms));
        let may_be_old = !is_just_built
            && (status == ClockStatus::Disputed
                || timestamp_ms.saturating_add(self.get_max_delay_ms()) < correct_time(now_ms, status));
        let has_passed =
            |tolerance_ms| !may_be_old && self.has_passed_outage(now_ms, status, height, tolerance_ms);
        if has_passed(self.get_tolerance_ms()) {
            suspension.block_count = suspension.block_count.min(self.get_recurrence_limit());
            suspension.resumption =
                has_passed(CLOCK_TOLERANCE_MS).then(|| suspension.resumption.unwrap_or((now_ms, height)));
            self.suspension = match suspension.resumption {
                Some((start_ms, start_height)) if height >= start_height + SUSPENSION_MARGIN_BLOCKS => {
                    (suspension.block_count, suspension.has_recurred) = (0, false);
                    (now_ms < start_ms + RESUMPTION_CHECK_MS).then_some(suspension)
                }
                _ => Some(suspension),
            };
            return;
        }
        suspension.resumption = None;
        if suspension.block_count < self.get_suspension_limit() {
            self.last_suspended_height = self.last_suspended_height.max(height);
        }
        if may_be_old {
            // The block may precede an outage that has yet to end.
            suspension.end_time_ms = now_ms;
        } else if height > self.counted_height
            && (is_paced && timestamp_ms.is_multiple_of(2) || is_just_built)
        {
            suspension.block_count += 1;
            self.counted_height = height;
        }
        // No suspension starts for as long as one that reached its limit has lasted.
        self.suspension = (suspension.block_count < 2 * self.get_suspension_limit()).then_some(suspension);
    }

    /// Decides about our block at `slot` and `height`. Its ancestors' timestamps must have been recorded.
    pub fn plan_block(&mut self, now_ms: u64, stakes: &[u64], slot: Slot, height: u64) -> BlockTiming {
        self.detect_outage(now_ms);
        self.built_block_count += 1;
        let status = self.offsets.compute_status(stakes);
        let parent_time_ms = self.compute_block_time(height - 1).filter(|_| height > self.rule.window);
        let clock_ms = correct_time(now_ms, status);
        // The median adds a slot per block to a raised timestamp, so raising every one would outrun fast blocks. A time
        // that still advances cannot fall for a whole window.
        let may_fall = self.rule.window == 1
            || self
                .compute_block_time(height.saturating_sub(2))
                .is_none_or(|time_ms| Some(time_ms) >= parent_time_ms);
        let raised_ms = parent_time_ms
            .filter(|_| may_fall)
            .filter(|time_ms| (clock_ms..clock_ms.saturating_add(MAX_RAISE_MS)).contains(time_ms))
            .unwrap_or(clock_ms);
        // A clock in doubt repeats the parent's time, and shows itself only in the last slot. That is at most a quarter
        // of a median's blocks, or the only one.
        let abstains = match status {
            ClockStatus::Disputed => !is_last_slot(slot) || self.rule.window == 1,
            ClockStatus::Unverified => !is_last_slot(slot) && self.built_block_count <= MAX_UNVERIFIED_BLOCKS,
            ClockStatus::Agreed | ClockStatus::Wrong(_) => false,
        };
        let timestamp_ms = match (parent_time_ms, status) {
            (Some(parent_time_ms), _) if abstains => parent_time_ms | 1,
            (_, ClockStatus::Wrong(_)) => raised_ms | 1,
            (_, ClockStatus::Agreed | ClockStatus::Unverified) => raised_ms.saturating_add(1) & !1,
            (_, ClockStatus::Disputed) => now_ms & !1,
        };
        self.record_timestamp(height, timestamp_ms);
        self.last_built = Some((height, timestamp_ms, now_ms));
        if !self.is_suspended(now_ms, status, height) && self.has_timestamp_gap(clock_ms, height) {
            self.start_suspension(now_ms);
        }
        // A backlog that arrives at its original pace looks like clocks that are behind ours, and hides an outage.
        let min_correction_ms = self.round_trip_offset_ms - i128::from(self.get_max_delay_ms());
        let may_lag =
            matches!(status, ClockStatus::Wrong(correction_ms) if correction_ms < min_correction_ms);
        BlockTiming { timestamp_ms, is_suspended: may_lag || self.is_suspended(now_ms, status, height) }
    }

    fn is_suspended(&self, now_ms: u64, status: ClockStatus, height: u64) -> bool {
        self.suspension.is_some_and(|suspension| suspension.block_count < self.get_suspension_limit())
            && !self.has_passed_outage(now_ms, status, height, self.get_tolerance_ms())
    }

    /// Whether the headers show an outage between the time of the block at `height` and `clock_ms`. We saw no pause then
    /// if a backlog or proposals without a quorum kept arriving. The estimates are sorted, so a forger adds no gap.
    fn has_timestamp_gap(&self, clock_ms: u64, height: u64) -> bool {
        let max_gap_ms = self.get_max_delay_ms().max(self.get_tolerance_ms());
        let Some(time_ms) =
            self.compute_block_time(height).filter(|time_ms| clock_ms.saturating_sub(*time_ms) > max_gap_ms)
        else {
            return false;
        };
        let timestamps = self.iter_timestamps_descending(1..height + 1).zip(0..self.rule.window);
        let estimates = timestamps
            .map(|(timestamp_ms, age)| timestamp_ms.saturating_add(age * self.rule.slot_duration_ms));
        let mut estimates = Vec::from_iter(
            estimates.chain([time_ms, clock_ms]).map(|estimate_ms| estimate_ms.clamp(time_ms, clock_ms)),
        );
        estimates.sort_unstable();
        estimates.windows(2).any(|pair| pair[1] - pair[0] > max_gap_ms)
    }

    /// Whether the leader of the latest window may have had to pack nothing.
    pub fn excuses_omissions(&self) -> bool {
        let height = self.timestamps.last_key_value().map_or(0, |(height, _)| *height);
        height <= self.last_suspended_height + OMISSION_GRACE_BLOCKS
    }

    /// A suspension lasts half a window, so a long one needs a longer pause. In an overlay it must not cost more than its
    /// outage, because each dead leader costs a whole timeout there, and a few would keep packing suspended.
    fn get_min_outage_ms(&self) -> u64 {
        let BlockTimeRule { window, slot_duration_ms } = self.rule;
        let max_pause_ms = if self.is_overlay { u64::MAX } else { MAX_MESH_PAUSE_MS };
        (window / 2 * slot_duration_ms).clamp(CLOCK_TOLERANCE_MS, max_pause_ms) + 2 * slot_duration_ms
    }

    /// A longer difference between two leaders' timestamps is no skew of their clocks.
    fn get_max_delay_ms(&self) -> u64 {
        self.get_min_outage_ms() + CLOCK_TOLERANCE_MS
    }

    fn get_recurrence_limit(&self) -> u64 {
        self.rule.window / 2 + SUSPENSION_MARGIN_BLOCKS
    }

    /// Returns by how much the time of a block with transactions may lag the last outage.
    fn get_tolerance_ms(&self) -> u64 {
        match self.suspension {
            Some(Suspension { has_recurred: true, block_count, .. })
                if block_count >= self.get_recurrence_limit() =>
            {
                RECURRING_OUTAGE_TOLERANCE_MS
            }
            _ => CLOCK_TOLERANCE_MS,
        }
    }

    fn get_suspension_limit(&self) -> u64 {
        MIN_SUSPENSION_BLOCKS.max(2 * self.rule.window)
    }

    /// A step of the system clock counts as an outage.
    fn detect_outage(&mut self, now_ms: u64) {
        let last_activity_ms = std::mem::replace(&mut self.last_activity_ms, now_ms);
        if now_ms.abs_diff(last_activity_ms) > self.get_min_outage_ms() {
            if now_ms < last_activity_ms {
                self.offsets.clear_samples();
            }
            self.start_suspension(now_ms);
        }
    }

    fn start_suspension(&mut self, now_ms: u64) {
        let block_count = self.suspension.map_or(0, |suspension| suspension.block_count);
        self.suspension = Some(Suspension::new(now_ms, block_count));
    }

    /// Whether the time of the block at `height` is between the end of the last outage and the present.
    fn has_passed_outage(&self, now_ms: u64, status: ClockStatus, height: u64, tolerance_ms: u64) -> bool {
        let Some(suspension) = &self.suspension else { return true };
        // A time that still lags the outage advances by a slot per block, and may reach its end before the median moves.
        let advance_ms = if self.is_overlay { 0 } else { self.rule.window / 2 * self.rule.slot_duration_ms };
        let end_time_ms = suspension.end_time_ms.saturating_add(advance_ms).min(now_ms);
        let times = correct_time(end_time_ms, status).saturating_sub(tolerance_ms)
            ..correct_time(now_ms, status).saturating_add(MAX_RAISE_MS);
        matches!(status, ClockStatus::Agreed | ClockStatus::Wrong(_))
            && self.compute_block_time(height).is_some_and(|time_ms| times.contains(&time_ms))
    }

    /// Returns `None` if too few timestamps are known, as after a state sync.
    fn compute_block_time(&self, height: u64) -> Option<u64> {
        let mut timestamps = Vec::with_capacity(2 * self.rule.window as usize);
        timestamps.extend(self.iter_timestamps_descending(self.rule.list_input_heights(height)));
        timestamps.reverse();
        (timestamps.len() as u64 >= height.clamp(1, self.rule.window)).then(|| self.compute_time(&timestamps))
    }

    /// Yields the timestamps from the last of `heights` down to the first unknown one.
    fn iter_timestamps_descending(&self, heights: Range<u64>) -> impl Iterator<Item = u64> {
        let entries = self.timestamps.range(..heights.end).rev().zip(heights.rev());
        entries.map_while(|((height, timestamp_ms), expected)| (*height == expected).then_some(*timestamp_ms))
    }

    /// Calls [`BlockTimeRule::compute_time`], unless the last call had the same `timestamps`.
    fn compute_time(&self, timestamps: &[u64]) -> u64 {
        let mut cached_time = self.cached_time.borrow_mut();
        if cached_time.0 != timestamps {
            *cached_time = (timestamps.to_vec(), self.rule.compute_time(timestamps));
        }
        cached_time.1
    }
}

fn correct_time(system_time_ms: u64, status: ClockStatus) -> u64 {
    let ClockStatus::Wrong(correction_ms) = status else { return system_time_ms };
    (i128::from(system_time_ms) + correction_ms).clamp(0, u64::MAX.into()) as u64
}
