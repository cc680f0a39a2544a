//! Derives a block's cost target from the rate at which a quorum executes (`docs/lanes.md`, "Saturation").
//!
//! The signal is a block's **delay** from its certificate to its confirmation, and the **baseline** is its minimum while no
//! target limits the blocks. If the delay exceeds the baseline by the **allowed queue**, the executors have a backlog, so
//! the rate of confirmations is their **capacity**. Every validator derives the target from its own observations, whether
//! or not it leads.
//!
//! Slow or starved validators also cause a delay, which no lower target removes. So the allowed queue shrinks only while
//! the rate of confirmations holds, and grows once that falls (`journal/execution-throttle.md`).

#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::{Block, BlockId, PayloadBuilder, Slot, Transaction};

use crate::pool::RECENT_BLOCK_COUNT;

/// The allowed queue in slots, before an overload has shown that a shorter one keeps the rate.
const INITIAL_QUEUED_SLOTS: f64 = 5.0;
const MIN_QUEUED_SLOTS: f64 = 2.0;
/// If the rate stays low even with this one, the capacity itself has fallen.
const MAX_QUEUED_SLOTS: f64 = 20.0;
/// The allowed queue doubles after a period with less than this fraction of the peak rate.
const MIN_RATE_FRACTION: f64 = 0.9;
/// Any other period multiplies it by this.
const QUEUE_DECAY: f64 = 0.625;
/// It stays above 1.5 times one that was too short, and each period multiplies that bound by this.
const BOUND_DECAY: f64 = 0.9;
/// Each period multiplies the peak rate by this, so that one fast period does not count forever.
const PEAK_DECAY: f64 = 0.99;
/// The target has limited a period whose blocks have this fraction of it.
const MIN_LIMITED_FRACTION: f64 = 0.75;
const PERIOD_SLOTS: u64 = 48;
/// The leader's site alone moves the delay by as much, so our own executors must be busy for this fraction of the time.
const BUSY_UTILIZATION: f64 = 0.75;
/// They need not be if the delay is this many slots longer. They may be faster than the quorum's.
const FOREIGN_QUEUED_SLOTS: u32 = 4;
/// That many consecutive blocks prove a backlog.
const BACKLOG_BLOCK_COUNT: usize = 4;
/// At first two do, if the second took this many slots.
const LONG_BLOCK_SLOTS: f64 = 2.0;
/// Each block removes this fraction of the excess over that delay.
const DRAIN_GAIN: f64 = 0.25;
/// Without a backlog, the capacity is at least the rate of [`RATE_BLOCK_COUNT`] confirmations times this, plus the fraction of
/// the time in which our executors were idle.
const MIN_RATE_GAIN: f64 = 1.1;
const RATE_BLOCK_COUNT: usize = 12;
/// It also doubles in about 180 blocks, so that it still holds for the next burst.
const IDLE_GROWTH: f64 = 1.0 / 256.0;
/// A backlog lowers it by at most this fraction per block, because the rate of a few confirmations is noisy.
const MAX_CAPACITY_DECAY: f64 = 1.0 / 32.0;
/// The target keeps our own executors busy for at least this fraction of the time. No other validator affects that.
const MIN_UTILIZATION: f64 = 0.5;
/// Nor is it ever below the configured one divided by this.
const MIN_TARGET_DIVISOR: u64 = 32;
/// A late block takes the targets of up to this many slots.
const MAX_BLOCK_SLOTS: f64 = 4.0;
/// The same for the floor, which must also hold per second while the blocks are rare.
const MAX_FLOOR_SLOTS: f64 = 16.0;
/// The utilization covers about this many confirmations.
const UTILIZATION_BLOCK_COUNT: f64 = 32.0;
/// The entries from which a block's cost is estimated.
const SAMPLED_ENTRY_COUNT: usize = 64;
/// Rule P1 allows as many unconfirmed blocks.
const MAX_UNCONFIRMED_BLOCKS: usize = 256;

/// The state of consensus from `time` on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ChainProgress {
    /// On a monotonic clock with any origin.
    pub time: Duration,
    /// The slot of the highest certificate.
    pub certified_slot: Slot,
    /// The highest slot that a quorum has confirmed, even if this validator has not executed it.
    pub confirmed_slot: Slot,
    /// Whether this validator's executors have a block.
    pub is_executing: bool,
    /// The length of a slot under rule P5.
    pub block_interval: Duration,
}

struct UnconfirmedBlock {
    id: BlockId,
    slot: Slot,
    cost: f64,
    certificate_time: Option<Duration>,
    /// The part of `cost` that [`Usage::executed_cost`] does not have yet.
    unexecuted_cost: f64,
}

struct ConfirmedBlock {
    time: Duration,
    cost: f64,
    delay: Duration,
    /// [`Throttle::busy_time`] at `time`.
    busy_time: Duration,
}

/// Decaying sums over the recent confirmations.
#[derive(Default)]
struct Usage {
    cost: f64,
    byte_count: f64,
    /// What our executors have run, at the latest by its confirmation, and how long that took.
    executed_cost: f64,
    busy_seconds: f64,
}

/// The sums of up to [`PERIOD_SLOTS`] slots.
#[derive(Default)]
struct Period {
    start_time: Duration,
    /// [`Throttle::busy_time`] at `start_time`.
    start_busy_time: Duration,
    confirmed_cost: f64,
    min_delay: Option<Duration>,
    /// The cost of the new blocks, and their targets.
    packed_cost: f64,
    target_cost: f64,
}

pub(crate) struct Throttle {
    /// The configured cost target.
    max_target: u64,
    progress: ChainProgress,
    unconfirmed: VecDeque<UnconfirmedBlock>,
    /// The last [`RATE_BLOCK_COUNT`] confirmations, newest first.
    confirmed: VecDeque<ConfirmedBlock>,
    period: Period,
    baseline: Option<Duration>,
    /// The allowed queue.
    queued_slots: f64,
    min_queued_slots: f64,
    /// The highest recent cost per second of a period.
    peak_rate: f64,
    was_busy: bool,
    /// The total time in which our executors had a block.
    busy_time: Duration,
    usage: Usage,
    /// In cost per second. It is `None` unless it is known to be below the configured target.
    capacity: Option<f64>,
    /// The targets of the last [`RECENT_BLOCK_COUNT`] blocks.
    recent_targets: VecDeque<u64>,
}

/// Estimates the sum of the cost bounds from evenly spaced entries. An entry that cannot be decoded has its length.
fn estimate_cost(block: &Block) -> f64 {
    let indexes = (0..block.get_entry_count()).step_by(block.get_entry_count() / SAMPLED_ENTRY_COUNT + 1);
    let (mut cost, mut byte_count) = (0, 0);
    for entry in indexes.filter_map(|index| block.iter_entries_from(index).next()) {
        cost += Transaction::decode(entry)
            .map_or(entry.len() as u64, |transaction| transaction.compute_cost_bound());
        byte_count += entry.len() + PayloadBuilder::FRAME_OVERHEAD_BYTES;
    }
    cost as f64 * block.get_payload().len() as f64 / byte_count.max(1) as f64
}

impl Throttle {
    pub fn new(max_target: u64) -> Self {
        let (progress, unconfirmed, confirmed, period, busy_time, usage, capacity, recent_targets) =
            Default::default();
        Self {
            max_target,
            baseline: None,
            queued_slots: INITIAL_QUEUED_SLOTS,
            min_queued_slots: MIN_QUEUED_SLOTS,
            peak_rate: 0.0,
            was_busy: false,
            progress,
            unconfirmed,
            confirmed,
            period,
            busy_time,
            usage,
            capacity,
            recent_targets,
        }
    }

    /// Follows `chain`, which ends at the tip.
    pub fn follow_chain(&mut self, chain: &VecDeque<Block>) {
        let is_abandoned = |last: &mut UnconfirmedBlock| {
            last.certificate_time.is_none() && !chain.iter().rev().any(|block| block.get_id() == last.id)
        };
        while self.unconfirmed.pop_back_if(is_abandoned).is_some() {}
        let last_slot = self.unconfirmed.back().map_or(self.progress.confirmed_slot, |last| last.slot);
        for block in chain.iter().filter(|block| block.get_header().slot > last_slot) {
            self.push_block(
                block.get_id(),
                block.get_header().slot,
                estimate_cost(block),
                block.get_payload().len(),
            );
        }
        self.unconfirmed.drain(..self.unconfirmed.len().saturating_sub(MAX_UNCONFIRMED_BLOCKS));
    }

    fn push_block(&mut self, id: BlockId, slot: Slot, cost: f64, byte_count: usize) {
        let target = self.compute_target(Duration::ZERO).unwrap_or(self.max_target);
        self.recent_targets.truncate(RECENT_BLOCK_COUNT - 1);
        self.recent_targets.push_front(target);
        self.period.packed_cost += cost;
        self.period.target_cost += target as f64;
        self.usage.byte_count += byte_count as f64;
        self.usage.cost += cost;
        let certificate_time = (slot <= self.progress.certified_slot).then_some(self.progress.time);
        self.unconfirmed.push_back(UnconfirmedBlock {
            id,
            slot,
            cost,
            certificate_time,
            unexecuted_cost: cost,
        });
    }

    pub fn handle_progress(&mut self, progress: ChainProgress) {
        let (previous, time) = (std::mem::replace(&mut self.progress, progress), progress.time);
        if previous.is_executing {
            self.busy_time += time.saturating_sub(previous.time);
            self.usage.busy_seconds += time.saturating_sub(previous.time).as_secs_f64();
        }
        for block in &mut self.unconfirmed {
            if block.slot <= progress.confirmed_slot || (previous.is_executing && !progress.is_executing) {
                self.usage.executed_cost += std::mem::take(&mut block.unexecuted_cost);
            }
        }
        for block in self.unconfirmed.iter_mut().take_while(|block| block.slot <= progress.certified_slot) {
            block.certificate_time.get_or_insert(time);
        }
        while let Some(block) = self.unconfirmed.pop_front_if(|block| block.slot <= progress.confirmed_slot) {
            let delay = time.saturating_sub(block.certificate_time.unwrap_or(time));
            self.record_confirmation(ConfirmedBlock {
                time,
                cost: block.cost,
                delay,
                busy_time: self.busy_time,
            });
        }
        if progress.confirmed_slot.0 / PERIOD_SLOTS > previous.confirmed_slot.0 / PERIOD_SLOTS {
            self.end_period();
        }
    }

    /// Adapts the baseline and the allowed queue.
    fn end_period(&mut self) {
        let next =
            Period { start_time: self.progress.time, start_busy_time: self.busy_time, ..Period::default() };
        let period = std::mem::replace(&mut self.period, next);
        let duration = self.progress.time.saturating_sub(period.start_time);
        self.was_busy = self.busy_time - period.start_busy_time >= duration.mul_f64(BUSY_UTILIZATION);
        // A validator that catches up confirms faster than the network did.
        if duration <= self.progress.block_interval * (PERIOD_SLOTS as u32 / 2) {
            return;
        }
        let rate = period.confirmed_cost / duration.as_secs_f64();
        let is_limited = period.packed_cost >= MIN_LIMITED_FRACTION * period.target_cost;
        self.peak_rate = rate.max(self.peak_rate * PEAK_DECAY);
        self.min_queued_slots = MIN_QUEUED_SLOTS.max(self.min_queued_slots * BOUND_DECAY);
        match self.capacity.filter(|_| is_limited) {
            None => {
                self.baseline = period.min_delay.or(self.baseline);
                self.queued_slots = INITIAL_QUEUED_SLOTS.max(self.queued_slots * QUEUE_DECAY);
                self.peak_rate = rate.max(self.peak_rate * MIN_RATE_FRACTION);
            }
            Some(_) if rate >= MIN_RATE_FRACTION * self.peak_rate => {
                self.queued_slots = self.min_queued_slots.max(self.queued_slots * QUEUE_DECAY);
            }
            Some(_) if self.queued_slots >= MAX_QUEUED_SLOTS => {
                (self.peak_rate, self.min_queued_slots) = (rate, MIN_QUEUED_SLOTS);
            }
            Some(capacity) => {
                self.min_queued_slots = MAX_QUEUED_SLOTS.min(1.5 * self.queued_slots);
                self.queued_slots = MAX_QUEUED_SLOTS.min(2.0 * self.queued_slots);
                self.capacity = Some(capacity.max(self.peak_rate));
            }
        }
    }

    /// Returns the delay above which the executors have a backlog.
    fn get_allowed_delay(&self) -> Option<Duration> {
        Some(self.baseline? + self.progress.block_interval.mul_f64(self.queued_slots))
    }

    fn record_confirmation(&mut self, block: ConfirmedBlock) {
        let interval = self.progress.block_interval;
        // After a pause of this process, certificates and confirmations arrive together, so their delays are too short.
        if let Some(previous) =
            self.confirmed.front().filter(|previous| block.time >= previous.time + interval / 2)
        {
            let delay = block.delay.max(previous.delay);
            for min_delay in [&mut self.period.min_delay, &mut self.baseline] {
                *min_delay = Some(min_delay.map_or(delay, |min_delay| min_delay.min(delay)));
            }
        }
        self.period.confirmed_cost += block.cost;
        self.confirmed.truncate(RATE_BLOCK_COUNT - 1);
        self.confirmed.push_front(block);
        let Usage { cost, byte_count, executed_cost, busy_seconds } = &mut self.usage;
        [cost, byte_count, executed_cost, busy_seconds]
            .into_iter()
            .for_each(|sum| *sum -= *sum / UTILIZATION_BLOCK_COUNT);
        if let Some(allowed_delay) = self.get_allowed_delay() {
            let max_capacity = self.max_target as f64 / interval.as_secs_f64();
            self.capacity = self.estimate_capacity(allowed_delay).filter(|capacity| *capacity < max_capacity);
        }
    }

    /// Returns the cost per second of the last `block_count` confirmations, and the fraction of that time in which our own
    /// executors were busy. Confirmations that arrived almost together have no result.
    fn measure_rate(&self, block_count: usize) -> Option<(f64, f64)> {
        let (newest, oldest) = (self.confirmed.front()?, self.confirmed.get(block_count - 1)?);
        let duration = newest.time - oldest.time;
        let cost: f64 = self.confirmed.range(..block_count - 1).map(|block| block.cost).sum();
        (duration >= self.progress.block_interval * block_count as u32 / 2).then(|| {
            (cost / duration.as_secs_f64(), (newest.busy_time - oldest.busy_time).div_duration_f64(duration))
        })
    }

    /// Returns the rate of the last confirmations, if each had a delay over `max_delay` and our utilization was at least
    /// `min_utilization`.
    fn measure_backlog_rate(&self, max_delay: Duration, min_utilization: f64) -> Option<f64> {
        let block_count = self.confirmed.iter().take_while(|block| block.delay > max_delay).count();
        let (rate, utilization) = self.measure_rate(Some(block_count).filter(|count| *count >= 2)?)?;
        // At the onset of an overload, waiting for more long blocks would let as many further ones in.
        let has_long_blocks = self.confirmed.range(..block_count - 1).all(|block| {
            block.cost
                >= (rate * self.progress.block_interval.as_secs_f64()).max(self.get_min_target())
                    * LONG_BLOCK_SLOTS
        });
        let is_proven = block_count >= BACKLOG_BLOCK_COUNT || (self.capacity.is_none() && has_long_blocks);
        (is_proven && utilization >= min_utilization).then_some(rate)
    }

    fn get_min_target(&self) -> f64 {
        (self.max_target / MIN_TARGET_DIVISOR) as f64
    }

    /// Whether our executors were busy in the last period.
    pub fn is_busy(&self) -> bool {
        self.was_busy
    }

    fn estimate_capacity(&self, allowed_delay: Duration) -> Option<f64> {
        let interval = self.progress.block_interval;
        if let Some(rate) = self
            .measure_backlog_rate(allowed_delay, BUSY_UTILIZATION)
            .or_else(|| self.measure_backlog_rate(allowed_delay + interval * FOREIGN_QUEUED_SLOTS, 0.0))
        {
            let decayed =
                self.capacity.map_or(self.peak_rate, |capacity| capacity * (1.0 - MAX_CAPACITY_DECAY));
            return Some(rate.max(decayed).max(self.compute_floor() / interval.as_secs_f64()));
        }
        let proven_capacity = (self.measure_rate(RATE_BLOCK_COUNT))
            .map_or(0.0, |(rate, utilization)| rate * (MIN_RATE_GAIN + 1.0 - utilization));
        Some(proven_capacity.max(self.capacity? * (1.0 + IDLE_GROWTH)))
    }

    /// Returns the lowest target.
    fn compute_floor(&self) -> f64 {
        let Usage { executed_cost, busy_seconds, .. } = self.usage;
        let interval = self.progress.block_interval.as_secs_f64();
        let own_target = executed_cost * MIN_UTILIZATION * interval / busy_seconds.max(interval);
        own_target.max(self.get_min_target())
    }

    /// Returns the target of a child of the tip, `elapsed` after it, or `None` if the configured one applies.
    pub fn compute_target(&self, elapsed: Duration) -> Option<u64> {
        let (capacity, interval) = (self.capacity?, self.progress.block_interval);
        let uncertified_count =
            self.unconfirmed.iter().filter(|block| block.certificate_time.is_none()).count();
        let allowed_time = self.get_allowed_delay()? + interval * uncertified_count as u32;
        let unconfirmed_cost: f64 = self.unconfirmed.iter().map(|block| block.cost).sum();
        let excess_cost = (unconfirmed_cost - capacity * allowed_time.as_secs_f64()).max(0.0);
        let target = capacity * interval.as_secs_f64() - DRAIN_GAIN * excess_cost;
        let slot_count = elapsed.div_duration_f64(interval).max(1.0);
        let floor = self.compute_floor() * slot_count.min(MAX_FLOOR_SLOTS);
        Some(floor.max(target * slot_count.min(MAX_BLOCK_SLOTS)) as u64)
    }

    /// Returns the mean target of the recent blocks, and the length of a block that has it, while it is limited.
    pub fn get_mean_target(&self) -> Option<(u64, usize)> {
        self.capacity?;
        let target = self.recent_targets.iter().sum::<u64>().checked_div(self.recent_targets.len() as u64)?;
        let bytes_per_cost = (self.usage.byte_count + 1.0) / (self.usage.cost + 2.0);
        Some((target.min(self.max_target), (target as f64 * bytes_per_cost) as usize))
    }

    /// Returns a target that a correct leader's recent ones exceed, although its observations differ from ours.
    pub fn estimate_min_target(&self) -> u64 {
        match self.recent_targets.iter().min().filter(|target| **target < self.max_target) {
            Some(target) => (target / 2).max(self.max_target / MIN_TARGET_DIVISOR),
            None => self.max_target,
        }
    }
}
