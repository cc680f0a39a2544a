//! Measures the round trip to one peer. The peer must return a nonce, so it can only overstate its distance.

use std::collections::VecDeque;
use std::time::Duration;

use super::sites::MAX_SITE_ROUND_TRIP;

const RETAINED_SAMPLE_COUNT: usize = 8;
/// A peer is pinged with every heartbeat until it has this many samples.
const INITIAL_SAMPLE_COUNT: usize = 4;
/// An unanswered ping is replaced after this time.
const PING_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub(crate) struct RoundTripMeter {
    /// The nonce and the send time of the unanswered ping.
    pending_ping: Option<(u64, Duration)>,
    samples: VecDeque<Duration>,
    is_nearby: bool,
}

impl RoundTripMeter {
    pub fn can_ping(&self, now: Duration) -> bool {
        self.pending_ping.is_none_or(|(_, sent_at)| sent_at + PING_TIMEOUT <= now)
    }

    pub fn needs_initial_samples(&self) -> bool {
        self.samples.len() < INITIAL_SAMPLE_COUNT
    }

    pub fn record_ping(&mut self, nonce: u64, now: Duration) {
        self.pending_ping = Some((nonce, now));
    }

    pub fn record_pong(&mut self, nonce: u64, now: Duration) {
        if let Some((_, sent_at)) = self.pending_ping.take_if(|(expected, _)| *expected == nonce) {
            self.samples.truncate(RETAINED_SAMPLE_COUNT - 1);
            self.samples.push_front(now - sent_at);
            self.is_nearby |= now - sent_at <= MAX_SITE_ROUND_TRIP;
        }
    }

    /// Whether any round trip was that of one site. Under load, queues can lengthen all recent ones. A peer that moves
    /// restarts, and its new mask then ends the adjacency.
    pub fn is_nearby(&self) -> bool {
        self.is_nearby
    }

    pub fn get_minimum(&self) -> Option<Duration> {
        self.samples.iter().min().copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nearby_peer_stays_nearby_while_queues_lengthen_the_round_trips() {
        let mut meter = RoundTripMeter::default();
        for (index, round_trip_ms) in [20, 3].into_iter().chain([20; RETAINED_SAMPLE_COUNT]).enumerate() {
            meter.record_ping(1, Duration::ZERO);
            meter.record_pong(2, Duration::ZERO);
            meter.record_pong(1, Duration::from_millis(round_trip_ms));
            assert_eq!(meter.is_nearby(), index > 0);
        }
        assert_eq!(meter.get_minimum(), Some(Duration::from_millis(20)));
    }
}
