//! Measures how long a quorum takes to answer, so that the timeout covers a slow disk or link that it needs (W3).
//!
//! If two consecutive rounds of TIMEOUTs in a mesh each take over half of `window_timeout_ms`, three such rounds are
//! added to the timeout and W5 is suspended, until a quorum answers sooner.

use std::time::Duration;

/// A block may wait for the leader's reservation, for an fsync that has already started, and for its own.
const DELAY_FACTOR: u32 = 3;
/// Of the window timeout. The delay can double per window from here, so two long partitions cannot make it as long.
const MAX_FIRST_DELAY_FACTOR: u32 = 25;

/// The time that the last two windows both took to gather a quorum.
///
/// Only rounds of TIMEOUTs raise it, because a faulty leader can delay its certificates.
#[derive(Clone, Default)]
pub(crate) struct QuorumDelay {
    last_sample: Duration,
    delay: Duration,
}

impl QuorumDelay {
    /// Records that no quorum joined our TIMEOUT for `duration`.
    pub fn record_lower_bound(&mut self, duration: Duration, window_timeout: Duration) {
        let limit = (self.delay * 2).max(window_timeout * MAX_FIRST_DELAY_FACTOR);
        self.delay = duration.min(self.last_sample).clamp(self.delay, limit);
        self.last_sample = self.last_sample.max(duration);
    }

    /// Records that a quorum answered within `duration`.
    pub fn record_upper_bound(&mut self, duration: Duration) {
        (self.delay, self.last_sample) = (self.delay.min(duration), self.last_sample.min(duration));
    }

    /// Returns what to add to the timeout, or `None` if the backoff of `window_timeout` soon covers the delay.
    pub fn get_extension(&self, window_timeout: Duration) -> Option<Duration> {
        (self.delay > window_timeout / 2).then(|| self.delay * DELAY_FACTOR)
    }
}
