//! Ranks validators by their replies to probes.
//!
//! The shortest reply time is a validator's **round trip**. The rest of a reply's time, plus the time for which a higher
//! block than the reply's had been known, is its **delay**. Delays are compared with the median validator's, so a stall
//! or an overload of the whole network changes no selection.
//!
//! | A validator is | When | Effect |
//! | --- | --- | --- |
//! | Late | Its delay exceeds `hedge_delay` (10 ms) plus three times the median | Its senders move |
//! | Unhealthy | Its mean delay over a second exceeds twice the median plus a quarter of `hedge_delay` | It is used only while it is still the fastest |
//! | Failed | Its connection ended, or it is silent for eight times the limit for being late | It must keep up for a few seconds before it is used again |
//! | Suspended | It refuses transactions because of its own condition, such as a full disk or mempool, or confirms nothing | It is avoided for 0.5 to 32 s, and an archive for an hour |
//! | Preferred | None of these holds, and its round trip is within 5 ms of the shortest | It gets a share of the senders |

use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::WalletId;
use rand::{RngCore, SeedableRng};
use rand_xoshiro::SplitMix64;

/// A validator is late if its delay exceeds this plus three times the median delay.
pub const DEFAULT_HEDGE_DELAY: Duration = Duration::from_millis(10);
/// Validators whose round trips differ by less share the load.
const ROUND_TRIP_TOLERANCE: Duration = Duration::from_millis(5);
/// A round trip rises by at most the elapsed time divided by this, so that it follows a changed route.
const ROUND_TRIP_DRIFT_DIVISOR: u32 = 4_000;
/// The time constant of the mean delay.
const AVERAGING_TIME: Duration = Duration::from_secs(1);
/// A longer delay counts as this much in the mean, which then recovers within about three time constants.
const MAX_DELAY: Duration = Duration::from_millis(200);
/// A validator that has sent nothing for this many times the delay at which it is late has failed.
const FAILURE_FACTOR: u32 = 8;
/// A failover needs no budget, so a short hedge delay must not turn each pause into one.
const MIN_FAILURE_DELAY: Duration = Duration::from_millis(80);
const OVERDUE_DELAY: Duration = Duration::from_millis(3);
const RETAINED_HEIGHT_COUNT: usize = 256;
/// A new connection's first probes follow each other quickly, because one reply says little about the round trip.
const INITIAL_PROBE_COUNT: u32 = 8;
const INITIAL_PROBE_INTERVAL: Duration = Duration::from_millis(10);

/// What a validator answered to a probe.
#[derive(Clone, Copy, Debug)]
pub struct ProbeReply {
    /// Its confirmed height.
    pub height: u64,
    /// Whether it reports that it may lack confirmed blocks.
    pub is_stale: bool,
}

#[derive(Clone, Default)]
struct Endpoint {
    /// The replies since the last failure. It is unusable without one.
    reply_count: u32,
    has_failed: bool,
    round_trip: Duration,
    mean_delay: Duration,
    last_delay: Duration,
    probe_time: Duration,
    /// The send time of the last probe that it has answered.
    answered_time: Duration,
    /// While a probe is unanswered, its send time plus the client's own pauses since.
    wait_start: Option<Duration>,
    last_reply_time: Duration,
    last_message_time: Duration,
    /// After a long silence, it counts as failed until this time.
    recovery_end: Duration,
    suspension_end: Duration,
    is_preferred: bool,
}

impl Endpoint {
    fn get_delay(&self, now: Duration) -> Duration {
        let wait = self.wait_start.map(|start| now.saturating_sub(start + self.round_trip));
        self.last_delay.max(wait.unwrap_or_default())
    }

    /// Estimates the latency that this validator adds to a transaction.
    fn estimate_cost(&self, now: Duration) -> Duration {
        self.round_trip + self.get_delay(now).max(2 * self.mean_delay)
    }
}

/// The measurements of a list of validators, and the **preferred** ones: the nearest of those that are healthy.
pub struct Selector {
    /// The limit on the preferred validators. Those with the lowest indexes are kept, so that clients in one site agree.
    pub max_preferred_count: usize,
    endpoints: Vec<Endpoint>,
    hedge_delay: Duration,
    median_delay: Duration,
    /// The highest reported height, and the validator that reported it first.
    highest_report: (u64, usize),
    /// Rising heights, with the time from which each was known.
    heights: VecDeque<(u64, Duration)>,
    preferred_indexes: Vec<usize>,
    has_new_message: bool,
}

/// Maps `key` uniformly to an index below `count`.
pub fn hash_to_index(key: u64, count: usize) -> usize {
    let value = SplitMix64::seed_from_u64(key).next_u64();
    ((u128::from(value) * count as u128) >> 64) as usize
}

/// Returns the validator that a forwarder with `count` addresses uses for `wallet` whenever it prefers that one.
pub fn compute_home_index(wallet: WalletId, count: usize) -> usize {
    hash_to_index(u64::from(wallet.0) << 2 | 1, count)
}

/// Distributes wallets over `indexes`, independently of their home.
pub(super) fn select_from(indexes: &[usize], wallet: WalletId, attempt: u32) -> Option<usize> {
    let offset = hash_to_index(u64::from(wallet.0) << 2 | 2, indexes.len()) + attempt as usize;
    Some(indexes[offset.checked_rem(indexes.len())?])
}

impl Selector {
    /// Starts with `count` validators that have not replied. See [`DEFAULT_HEDGE_DELAY`].
    pub fn new(count: usize, hedge_delay: Duration) -> Self {
        Self {
            max_preferred_count: count,
            endpoints: vec![Endpoint::default(); count],
            hedge_delay,
            median_delay: Duration::ZERO,
            highest_report: (0, 0),
            heights: VecDeque::new(),
            preferred_indexes: Vec::new(),
            has_new_message: false,
        }
    }

    /// Returns whether the caller must probe `index` now, because its last probe is answered and `interval` old.
    pub fn start_probe(&mut self, index: usize, now: Duration, interval: Duration) -> bool {
        let endpoint = &mut self.endpoints[index];
        let interval = match endpoint.reply_count {
            0 => Duration::ZERO,
            1..INITIAL_PROBE_COUNT => interval.min(INITIAL_PROBE_INTERVAL),
            _ => interval,
        };
        let is_due = endpoint.wait_start.is_none() && now >= endpoint.probe_time + interval;
        if is_due {
            (endpoint.probe_time, endpoint.wait_start) = (now, Some(now));
        }
        is_due
    }

    /// Records the reply to the unanswered probe of `index`.
    pub fn record_reply(&mut self, index: usize, now: Duration, reply: ProbeReply) {
        self.record_height(index, now, reply.height);
        let endpoint = &mut self.endpoints[index];
        let Some(wait_start) = endpoint.wait_start.take() else { return };
        let (reply_time, is_first) = (now.saturating_sub(endpoint.probe_time), endpoint.reply_count == 0);
        let elapsed = now.saturating_sub(std::mem::replace(&mut endpoint.last_reply_time, now));
        let max_round_trip = endpoint.round_trip + elapsed / ROUND_TRIP_DRIFT_DIVISOR;
        endpoint.round_trip = if is_first { reply_time } else { reply_time.min(max_round_trip) };
        let next_block =
            self.heights.get(self.heights.partition_point(|(height, _)| *height <= reply.height));
        let lag = next_block.map_or(Duration::ZERO, |(_, time)| endpoint.probe_time.saturating_sub(*time));
        let lag = if reply.is_stale { lag.max(MAX_DELAY) } else { lag };
        endpoint.last_delay = now.saturating_sub(wait_start + endpoint.round_trip) + lag;
        // Weighting by time makes a pause count by its length, although it delays only one reply.
        let weight = 1.0 - (-elapsed.min(AVERAGING_TIME).div_duration_f64(AVERAGING_TIME)).exp();
        let sample = endpoint.last_delay.min(MAX_DELAY);
        endpoint.mean_delay = match (is_first, endpoint.has_failed) {
            // A validator that returns must keep up for a while before it is used.
            (true, true) => MAX_DELAY,
            (true, false) => sample,
            (false, _) => endpoint.mean_delay.mul_f64(1.0 - weight) + sample.mul_f64(weight),
        };
        (endpoint.reply_count, endpoint.answered_time) =
            (endpoint.reply_count.saturating_add(1), endpoint.probe_time);
        if is_first {
            self.update_preferences(now);
        }
    }

    /// Records a message in which `index` names a confirmed block.
    pub fn record_height(&mut self, index: usize, now: Duration, height: u64) {
        // After an outage of the client's own network, the first validator to answer must not get all senders.
        if self.get_silence(index, now) > self.get_failure_delay() {
            self.endpoints[index].recovery_end = now + self.get_failure_delay();
        }
        (self.endpoints[index].last_message_time, self.has_new_message) = (now, true);
        let (highest_height, reporter) = self.highest_report;
        if height > highest_height {
            self.highest_report = (height, index);
        }
        // Among three or more validators, two must report a height, so that one cannot make the others appear to lag.
        let height = match self.endpoints.len() {
            ..3 => height,
            _ if index == reporter => return,
            _ => height.min(highest_height),
        };
        if self.heights.back().is_none_or(|(highest, _)| *highest < height) {
            self.heights.drain(..(self.heights.len() + 1).saturating_sub(RETAINED_HEIGHT_COUNT));
            self.heights.push_back((height, now));
        }
    }

    /// Returns whether any validator has sent a message since the last call.
    pub fn take_message_flag(&mut self) -> bool {
        std::mem::take(&mut self.has_new_message)
    }

    /// Whether a reply is overdue from every preferred validator.
    pub fn is_every_preferred_overdue(&self, now: Duration) -> bool {
        self.preferred_indexes.iter().all(|index| self.get_silence(*index, now) >= OVERDUE_DELAY)
    }

    /// Records that the connection to `index` has ended.
    pub fn record_failure(&mut self, index: usize, now: Duration) {
        let Endpoint { suspension_end, is_preferred, .. } = self.endpoints[index];
        self.endpoints[index] = Endpoint { has_failed: true, suspension_end, ..Endpoint::default() };
        if is_preferred {
            self.update_preferences(now);
        }
    }

    /// Records that the client itself did not run for `duration`, so that unread replies do not count as late.
    pub fn record_own_pause(&mut self, now: Duration, duration: Duration) {
        for start in self.endpoints.iter_mut().filter_map(|endpoint| endpoint.wait_start.as_mut()) {
            *start = now.min(*start + duration);
        }
    }

    /// Avoids `index` for `duration`, unless every usable validator is suspended.
    pub fn suspend_endpoint(&mut self, index: usize, now: Duration, duration: Duration) {
        self.endpoints[index].suspension_end = now + duration;
        self.update_preferences(now);
    }

    /// Whether [`Self::suspend_endpoint`] applies to `index`.
    pub fn is_suspended(&self, index: usize, now: Duration) -> bool {
        now < self.endpoints[index].suspension_end
    }

    /// Recomputes the median delay and the preferred validators.
    pub fn update_preferences(&mut self, now: Duration) {
        let measured = self.endpoints.iter().filter(|endpoint| endpoint.reply_count > 0);
        let find_quantile = |max_round_trip: Duration, divisor: usize| {
            let group = measured.clone().filter(|endpoint| endpoint.round_trip <= max_round_trip);
            let mut delays = Vec::from_iter(group.map(|endpoint| endpoint.mean_delay));
            let last_index = delays.len().checked_sub(1);
            last_index.map_or(Duration::ZERO, |index| *delays.select_nth_unstable(index / divisor).1)
        };
        let round_trip = measured.clone().map(|endpoint| endpoint.round_trip).min().unwrap_or_default();
        let median = find_quantile(Duration::MAX, 2);
        // A distant validator catches up while the probe travels, so equally fast ones nearby show more lag.
        self.median_delay =
            find_quantile(round_trip + ROUND_TRIP_TOLERANCE, 3).clamp(median, median + self.hedge_delay / 2);
        self.preferred_indexes = self.list_best(now, None);
        self.endpoints.iter_mut().for_each(|endpoint| endpoint.is_preferred = false);
        self.preferred_indexes.iter().for_each(|index| self.endpoints[*index].is_preferred = true);
    }

    /// Lists the validators that would be preferred without `excluded_index`, in ascending order.
    ///
    /// Health is a threshold instead of a rank, so that clients do not all select the one best validator.
    pub fn list_best(&self, now: Duration, excluded_index: Option<usize>) -> Vec<usize> {
        let mut candidates = Vec::from_iter(
            (self.endpoints.iter().enumerate())
                .filter(|(index, endpoint)| endpoint.reply_count > 0 && Some(*index) != excluded_index),
        );
        let is_available = |index| !self.is_suspended(index, now) && !self.has_failed(index, now);
        if candidates.iter().any(|(index, _)| is_available(*index)) {
            candidates.retain(|(index, _)| is_available(*index));
            let healthy = candidates.iter().filter(|(index, _)| self.is_healthy(*index, now));
            let nearest =
                candidates.iter().map(|(_, endpoint)| endpoint.round_trip).min().unwrap_or_default();
            let is_site_late =
                healthy.clone().all(|(_, endpoint)| endpoint.round_trip > nearest + ROUND_TRIP_TOLERANCE);
            let best_healthy = healthy.map(|(_, endpoint)| endpoint.estimate_cost(now)).min();
            let max_cost = best_healthy.unwrap_or_else(|| {
                2 * candidates
                    .iter()
                    .map(|(_, endpoint)| endpoint.estimate_cost(now))
                    .min()
                    .unwrap_or_default()
            });
            // A slow validator nearby may still be better than a healthy one far away.
            candidates.retain(|(index, endpoint)| {
                // One late reply from each validator nearby shows a pause of the client's link, which has ended.
                let cost = match is_site_late && self.get_silence(*index, now) < OVERDUE_DELAY {
                    true => endpoint.round_trip + 2 * endpoint.mean_delay,
                    false => endpoint.estimate_cost(now),
                };
                self.is_healthy(*index, now) || cost <= max_cost
            });
        } else if candidates.iter().any(|(index, _)| !self.has_failed(*index, now)) {
            candidates.retain(|(index, _)| !self.has_failed(*index, now));
        }
        let round_trip = candidates.iter().map(|(_, endpoint)| endpoint.round_trip).min().unwrap_or_default();
        candidates.retain(|(_, endpoint)| endpoint.round_trip <= round_trip + ROUND_TRIP_TOLERANCE);
        candidates.into_iter().map(|(index, _)| index).take(self.max_preferred_count).collect()
    }

    /// Lists the preferred validators as of the last update, in ascending order.
    pub fn list_preferred(&self) -> &[usize] {
        &self.preferred_indexes
    }

    /// Whether `index` was preferred at the last update.
    pub fn is_preferred(&self, index: usize) -> bool {
        self.endpoints[index].is_preferred
    }

    /// Returns the preferred validator of `wallet`, or `None` if no validator is usable.
    pub fn select_endpoint(&self, wallet: WalletId) -> Option<usize> {
        let home = compute_home_index(wallet, self.endpoints.len());
        if self.is_preferred(home) { Some(home) } else { select_from(&self.preferred_indexes, wallet, 0) }
    }

    /// Returns a validator other than `index` for `wallet`. Successive values of `attempt` give different ones.
    pub fn select_other(&self, wallet: WalletId, index: usize, attempt: u32, now: Duration) -> Option<usize> {
        let select = |offset| select_from(&self.preferred_indexes, wallet, attempt + offset);
        let preferred = (0..2).filter_map(select).find(|other| *other != index);
        preferred.or_else(|| select_from(&self.list_best(now, Some(index)), wallet, attempt))
    }

    /// Lists those of `indexes` that have not failed, and are as near as a preferred validator, however late they are.
    pub(super) fn list_near(&self, indexes: impl Iterator<Item = usize>, now: Duration) -> Vec<usize> {
        let round_trip = self.preferred_indexes.iter().map(|index| self.endpoints[*index].round_trip).min();
        let is_near = |index: &usize| {
            round_trip
                .is_some_and(|nearest| self.endpoints[*index].round_trip <= nearest + ROUND_TRIP_TOLERANCE)
        };
        indexes.filter(|index| is_near(index) && !self.has_failed(*index, now)).collect()
    }

    /// Returns a time before which `index` has read everything that was sent to it.
    pub(super) fn get_answered_time(&self, index: usize) -> Duration {
        self.endpoints[index].answered_time
    }

    /// Returns the delay above which a validator is late.
    pub fn get_late_delay(&self) -> Duration {
        self.hedge_delay + 3 * self.median_delay
    }

    /// Returns the delay of the last reply of `index`, or that of its unanswered probe if it is longer.
    pub fn get_delay(&self, index: usize, now: Duration) -> Duration {
        self.endpoints[index].get_delay(now)
    }

    /// Estimates the latency that `index` adds to a transaction.
    pub(super) fn estimate_cost(&self, index: usize, now: Duration) -> Duration {
        self.endpoints[index].estimate_cost(now)
    }

    /// Returns for how long `index` has sent nothing, although a reply is due.
    pub fn get_silence(&self, index: usize, now: Duration) -> Duration {
        let Endpoint { wait_start, round_trip, last_message_time, .. } = self.endpoints[index];
        wait_start
            .map_or(Duration::ZERO, |start| now.saturating_sub(last_message_time.max(start + round_trip)))
    }

    /// Whether `index` is disconnected, or is or has just been silent.
    pub fn has_failed(&self, index: usize, now: Duration) -> bool {
        let Endpoint { reply_count, recovery_end, .. } = self.endpoints[index];
        reply_count == 0 || now < recovery_end || self.is_silent(index, now)
    }

    /// Whether `index` has been silent for so long that it is probably down.
    pub fn is_silent(&self, index: usize, now: Duration) -> bool {
        self.get_silence(index, now) > self.get_failure_delay()
    }

    fn get_failure_delay(&self) -> Duration {
        MIN_FAILURE_DELAY.max(FAILURE_FACTOR * self.get_late_delay())
    }

    /// Whether `index` is not late, and its mean delay is close to the median.
    pub fn is_healthy(&self, index: usize, now: Duration) -> bool {
        self.get_delay(index, now) <= self.get_late_delay()
            && self.endpoints[index].mean_delay <= 2 * self.median_delay + self.hedge_delay / 4
    }
}
