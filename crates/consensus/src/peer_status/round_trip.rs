//! Measures the round trip to one peer. The peer must return a nonce, so it can only overstate its distance.

use std::collections::VecDeque;
use std::time::Duration;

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
        }
    }

    pub fn get_minimum(&self) -> Option<Duration> {
        self.samples.iter().min().copied()
    }
}
