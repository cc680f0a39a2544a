//! Decides when a connection's queued transactions have waited too long.
//!
//! As in CoDel, only a standing queue counts: a burst, a window timeout or a pause of this process causes no refusal.

use std::time::{Duration, Instant};

/// A queue stands while its first job is older than this.
const MAX_STANDING_DELAY: Duration = Duration::from_millis(100);
/// The same while its source's rate limit applies. A client that awaits its calls then queues 20,000 at the default rate.
const MAX_RATE_LIMITED_DELAY: Duration = Duration::from_secs(2);
/// The age at which an overloaded connection's jobs expire.
const OVERLOAD_DELAY: Duration = Duration::from_millis(40);
/// The overload ends this long after the last expiry. Each new start takes a grace period of slow refusals.
const OVERLOAD_DURATION: Duration = Duration::from_secs(1);

/// The state of one connection's queue.
#[derive(Clone, Copy, Default)]
pub(super) enum QueueState {
    #[default]
    Short,
    Standing {
        start_time: Instant,
    },
    Overloaded {
        end_time: Instant,
    },
}

impl QueueState {
    /// Records that the first job has waited for `delay` at `now`, and returns whether it has expired. A queue may stand
    /// for `grace_period`.
    pub fn check_expiry(
        &mut self,
        now: Instant,
        delay: Duration,
        grace_period: Duration,
        is_rate_limited: bool,
    ) -> bool {
        let max_delay = if is_rate_limited { MAX_RATE_LIMITED_DELAY } else { MAX_STANDING_DELAY };
        let is_expired = match *self {
            Self::Overloaded { end_time } if now < end_time => delay > OVERLOAD_DELAY,
            _ if delay <= max_delay => {
                *self = Self::Short;
                false
            }
            Self::Standing { start_time } => now - start_time > grace_period,
            _ => {
                *self = Self::Standing { start_time: now };
                false
            }
        };
        if is_expired {
            *self = Self::Overloaded { end_time: now + OVERLOAD_DURATION };
        }
        is_expired
    }

    /// Records that the queue is empty.
    pub fn handle_empty_queue(&mut self) {
        if matches!(self, Self::Standing { .. }) {
            *self = Self::Short;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the times at which a job expires. `samples` are pairs of a time and a delay, in milliseconds.
    fn list_expiry_times(samples: &[(u64, u64)], is_rate_limited: bool) -> Vec<u64> {
        let (mut state, start, from_millis) = (QueueState::default(), Instant::now(), Duration::from_millis);
        let is_expired = |(time, delay): &&(u64, u64)| {
            state.check_expiry(
                start + from_millis(*time),
                from_millis(*delay),
                from_millis(200),
                is_rate_limited,
            )
        };
        samples.iter().filter(is_expired).map(|(time, _)| *time).collect()
    }

    #[test]
    fn burst_or_pause_that_drains_within_the_grace_period_expires_nothing() {
        let samples = [(5000, 5000), (5100, 2000), (5200, 150), (5210, 90), (5220, 150), (5400, 300)];
        assert_eq!(list_expiry_times(&samples, false), [0; 0]);
    }

    #[test]
    fn standing_queue_is_cut_to_the_overload_delay_until_the_overload_ends() {
        let samples =
            [(0, 101), (200, 150), (201, 150), (202, 41), (203, 40), (1201, 41), (2201, 90), (2202, 150)];
        assert_eq!(list_expiry_times(&samples, false), [201, 202, 1201]);
    }

    #[test]
    fn rate_limited_queue_may_be_longer() {
        let samples = [(0, 1900), (1000, 1900), (2000, 2001), (2201, 2100), (2202, 41)];
        assert_eq!(list_expiry_times(&samples, true), [2201, 2202]);
    }
}
