//! Measures this validator's own delays, and compares them with the median validator's (N2).

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};

use super::{compute_median, convert_to_micros};

/// Long pauses are rare, so a shorter period would forget them in between.
const AVERAGING_PERIOD_US: u64 = 2_000_000;
/// A longer delay counts as this one, so that any single stall expires within seconds.
const MAX_SAMPLE: Duration = Duration::from_millis(100);
/// One pause of 20 ms per second reaches this mean.
const PAUSE_TOLERANCE_US: u64 = 200;
const PAUSE_MEDIAN_FACTOR: u64 = 3;
const QUEUE_TOLERANCE_US: u64 = 5_000;
const QUEUE_MEDIAN_FACTOR: u64 = 2;
/// An unhealthy validator recovers below this percentage of the thresholds.
const RECOVERY_PERCENT: u64 = 70;

/// Moving averages over time, in microseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct Delays {
    /// How long an input waits for the end of a pause of the consensus thread.
    pub pause_us: u32,
    /// The age of the oldest outstanding fsync, plus that of the oldest outstanding execution.
    pub queue_us: u32,
}

/// Moves `average` toward a `sample` that held for `duration`.
fn update_average(average: &mut u32, sample: Duration, duration: Duration) {
    let [sample, duration] =
        [sample, duration].map(|time| u64::from(convert_to_micros(time.min(MAX_SAMPLE))));
    *average = ((u64::from(*average) * (AVERAGING_PERIOD_US - duration) + sample * duration)
        / AVERAGING_PERIOD_US) as u32;
}

impl Delays {
    /// Records a timer of `interval` that fired `lateness` after its expiry, when the queues had `queue_age`.
    pub(crate) fn record_tick(&mut self, interval: Duration, lateness: Duration, queue_age: Duration) {
        update_average(&mut self.pause_us, Duration::ZERO, interval);
        update_average(&mut self.pause_us, lateness.min(MAX_SAMPLE) / 2, lateness);
        update_average(&mut self.queue_us, queue_age, interval);
    }

    /// Whether either delay is clearly above its median among these delays and those of the `peers`.
    pub(crate) fn exceeds_median(&self, peers: impl Iterator<Item = Self>, was_unhealthy: bool) -> bool {
        let (pauses, queues) = peers.chain([*self]).map(|delays| (delays.pause_us, delays.queue_us)).unzip();
        let percent = if was_unhealthy { RECOVERY_PERCENT } else { 100 };
        let exceeds_threshold = |own: u32, values: Vec<u32>, factor: u64, tolerance: u64| {
            let median = u64::from(compute_median(values.into_iter()).unwrap_or(own));
            u64::from(own) * 100 > (median * factor + tolerance) * percent
        };
        exceeds_threshold(self.pause_us, pauses, PAUSE_MEDIAN_FACTOR, PAUSE_TOLERANCE_US)
            || exceeds_threshold(self.queue_us, queues, QUEUE_MEDIAN_FACTOR, QUEUE_TOLERANCE_US)
    }
}
