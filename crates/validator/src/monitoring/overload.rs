//! Tells a validator that refuses everyone from one that refuses only a client beyond its share.

use std::time::{Duration, Instant};

/// How long a full mempool must have admitted nothing.
const MIN_DURATION: Duration = Duration::from_secs(2);
/// A validator that is not ready gets no traffic, so the verdict ends this long after the last refusal.
const REFUSAL_LIFETIME: Duration = Duration::from_secs(10);

/// The mempool's state and totals at one time.
#[derive(Clone, Copy, Default)]
pub(super) struct AdmissionSample {
    pub is_mempool_full: bool,
    pub admitted_count: u64,
    pub overloaded_count: u64,
}

#[derive(Default)]
pub(super) struct OverloadDetector {
    previous: AdmissionSample,
    /// The first and the last refusal since the mempool last had room or admitted a transaction.
    refusal_times: Option<(Instant, Instant)>,
}

impl OverloadDetector {
    /// Returns whether the validator refuses everyone.
    pub fn observe_sample(&mut self, sample: AdmissionSample, now: Instant) -> bool {
        let previous = std::mem::replace(&mut self.previous, sample);
        self.refusal_times.take_if(|(_, last_time)| now - *last_time > REFUSAL_LIFETIME);
        if !sample.is_mempool_full || sample.admitted_count > previous.admitted_count {
            self.refusal_times = None;
        } else if sample.overloaded_count > previous.overloaded_count {
            self.refusal_times.get_or_insert((now, now)).1 = now;
        }
        self.refusal_times.is_some_and(|(first_time, _)| now - first_time >= MIN_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_full_mempool_that_admits_nothing_is_overloaded() {
        let (mut detector, start) = (OverloadDetector::default(), Instant::now());
        for (seconds, is_mempool_full, admitted_count, overloaded_count, expected) in [
            // One wallet exceeds its share.
            (0, false, 0, 10, false),
            (3, false, 0, 20, false),
            // Others still get in.
            (4, true, 5, 30, false),
            (7, true, 9, 40, false),
            (8, true, 9, 50, false),
            (10, true, 9, 60, true),
            (19, true, 9, 60, true),
            (21, true, 9, 60, false),
            (22, true, 9, 70, false),
            (25, true, 9, 80, true),
            (26, true, 10, 90, false),
        ] {
            let sample = AdmissionSample { is_mempool_full, admitted_count, overloaded_count };
            assert_eq!(
                detector.observe_sample(sample, start + Duration::from_secs(seconds)),
                expected,
                "at {seconds} s"
            );
        }
    }
}
