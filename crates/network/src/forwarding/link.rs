//! Measures the connection to one peer, and decides when a detour replaces it.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::ValidatorId;

use super::wire::LinkState;

/// A report waits this long, and then shares the write of the next frame.
pub(super) const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(40);
/// After this time, it is written alone.
pub(super) const MAX_REPORT_INTERVAL: Duration = Duration::from_millis(80);
/// Without a fault, the latest answered report is at most this much older than a round trip.
const MAX_ECHO_DELAY: Duration = Duration::from_millis(200);
/// The round trip is the minimum of this many samples, which ignores a pause or a lost packet.
const SAMPLE_COUNT: usize = 4;
/// A detour starts if it is faster by this much, and ends once the connection is within half of that.
pub(super) const DETOUR_MARGIN: Duration = Duration::from_millis(20);
/// It must be faster for this long. By then the relays have reported whether they still reach the peer.
const DETOUR_DELAY: Duration = Duration::from_millis(150);
/// A connection is tried again after it has been fast for this long. Each failure doubles the time.
const MIN_HOLD_DURATION: Duration = Duration::from_secs(1);
const MAX_FAILURE_COUNT: u32 = 6;
/// An idle connection is fast at any bandwidth, so it must carry copies of the frames for this long.
const TRIAL_DURATION: Duration = Duration::from_secs(1);
/// The failures of a connection are forgotten once it has been in use for this long.
const FAILURE_LIFETIME: Duration = Duration::from_secs(60);
/// A detour continues this long while no relay reports that it reaches the peer, as during a burst of load.
const MAX_UNCONFIRMED_DETOUR_DURATION: Duration = Duration::from_secs(1);

/// A route through one relay.
#[derive(Clone, Copy, Debug)]
pub(super) struct Detour {
    pub relay: ValidatorId,
    pub round_trip: Duration,
}

#[derive(Default)]
pub(super) struct Link {
    samples: VecDeque<Duration>,
    /// When we sent the latest report that the peer has answered.
    answered_time: Option<Duration>,
    pub detour: Option<Detour>,
    /// Since when the other route has been preferable: a detour while there is none, and otherwise the connection.
    preference_start: Option<Duration>,
    /// Since when the frames on the detour are also sent on the connection.
    trial_start: Option<Duration>,
    failure_count: u32,
    last_detour_time: Duration,
}

impl Link {
    pub fn record_answer(&mut self, send_time: Duration, round_trip: Duration) {
        self.answered_time = Some(send_time);
        self.samples.truncate(SAMPLE_COUNT - 1);
        self.samples.push_front(round_trip);
    }

    /// Returns the connection's round trip, which grows while answers are missing. A peer that has never answered has none.
    pub fn get_round_trip(&self, now: Duration) -> Option<Duration> {
        let missing_duration = now.saturating_sub(self.answered_time? + MAX_ECHO_DELAY);
        Some(missing_duration.max(*self.samples.iter().min()?))
    }

    /// Returns the round trip while the peer answers, and frames use the connection.
    pub fn get_usable_round_trip(&self, now: Duration) -> Option<Duration> {
        let minimum = self.samples.iter().min().copied();
        self.get_round_trip(now).filter(|round_trip| self.detour.is_none() && Some(*round_trip) == minimum)
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial_start.is_some()
    }

    /// Whether the connection has been fast for long enough to be tried again.
    pub fn is_trial_due(&self, now: Duration) -> bool {
        let hold_duration = MIN_HOLD_DURATION * (1 << self.failure_count);
        self.detour.is_some() && self.preference_start.is_some_and(|start| start + hold_duration <= now)
    }

    /// Returns what our reports say about the connection.
    pub fn get_state(&self, now: Duration) -> LinkState {
        match self.get_usable_round_trip(now) {
            Some(round_trip) => LinkState::from_round_trip(round_trip),
            None if self.is_trial_due(now) => LinkState::TRIAL_DUE,
            None => LinkState::UNUSABLE,
        }
    }

    /// Starts, replaces or ends the detour. `best` is the one that would be used now.
    ///
    /// The connections of one site share a link, so a trial waits until `is_site_ready` for it. Otherwise one connection
    /// would pass alone, and then fail during the trial of the others.
    pub fn update_route(&mut self, now: Duration, best: Option<Detour>, is_site_ready: bool) {
        let (Some(best), Some(round_trip)) = (best, self.get_round_trip(now)) else {
            self.detour.take_if(|_| self.last_detour_time + MAX_UNCONFIRMED_DETOUR_DURATION < now);
            (self.preference_start, self.trial_start) = (None, None);
            return;
        };
        let prefers_other_route = match self.detour {
            None => round_trip > best.round_trip + DETOUR_MARGIN,
            Some(_) => round_trip <= best.round_trip + DETOUR_MARGIN / 2,
        };
        self.preference_start = prefers_other_route.then(|| self.preference_start.unwrap_or(now));
        if self.detour.is_some() {
            (self.detour, self.last_detour_time) = (Some(best), now);
            let is_trial_due = is_site_ready && self.is_trial_due(now);
            if !is_trial_due && self.trial_start.take().is_some() {
                self.preference_start = None;
                self.record_failure();
            } else if is_trial_due && *self.trial_start.get_or_insert(now) + TRIAL_DURATION <= now {
                // If the connection fails again soon, its next trial comes later.
                (self.detour, self.preference_start, self.trial_start) = (None, None, None);
                self.record_failure();
            }
        } else if self.preference_start.is_some_and(|start| start + DETOUR_DELAY <= now) {
            (self.detour, self.preference_start) = (Some(best), None);
            if self.last_detour_time + FAILURE_LIFETIME < now {
                self.failure_count = 0;
            }
        }
    }

    fn record_failure(&mut self) {
        self.failure_count = MAX_FAILURE_COUNT.min(self.failure_count + 1);
    }
}
