//! Measures how long windows take, and derives their blocks' deadlines (W5).
//!
//! Everything here is local and only makes a TIMEOUT earlier, so it cannot affect safety.
//!
//! The clock of these measurements stops while the validator's own thread, disk or executors are over a slot behind, so
//! a shared stall or load makes nobody late.

use std::cmp::Reverse;
use std::time::Duration;

use mesa_types::{Slot, ValidatorId};

use crate::protocol::Protocol;
use crate::stake::StakeTable;

/// Of the window timeout: 32 ms by default, just above the 30 ms for which a busy machine pauses a process.
const MIN_MARGIN_PERCENT: u32 = 16;
/// About 300,000 transfers per second. Above it CPU time sets the latency, and fewer blocks take less of it.
const LOADED_BYTES_PER_MS: usize = 42_000;
const LOADED_BLOCK_INTERVAL: Duration = Duration::from_millis(16);
const LOAD_BLOCK_COUNT: usize = 4 * Slot::PER_WINDOW as usize;

/// Timing measurements on the *running clock*, which stops while this validator's thread, disk or executors are
/// stalled. A stall or a load that all validators share therefore makes no leader and no peer late.
#[derive(Clone)]
pub(crate) struct Pacing {
    slot_duration: Duration,
    /// The length of a slot at the current load (P5).
    block_interval: Duration,
    /// The margin of an idle, nearby network.
    min_margin: Duration,
    clock: Duration,
    entered_at: Duration,
    /// For how long the clock has stopped in the current window.
    stopped_duration: Duration,
    /// When the current window was due. That is after `entered_at` if the previous leader sent its blocks early.
    due_at: Duration,
    /// The largest recent sample, which loses a quarter per window. `None` until a window has completed.
    peak_delay: Option<Duration>,
    /// The overrun that leaders with over 1/3 of stake have reached, so faulty ones alone cannot raise it.
    shared_overrun: Duration,
    /// When we signed TIMEOUT for the current window.
    abandoned_at: Option<Duration>,
    /// For each validator, how far behind its slots the last window that it led ended.
    overruns: Vec<Duration>,
}

impl Pacing {
    pub fn new(protocol: &Protocol) -> Self {
        Self {
            slot_duration: protocol.slot_duration,
            block_interval: protocol.slot_duration,
            min_margin: protocol.window_timeout * MIN_MARGIN_PERCENT / 100,
            clock: Duration::ZERO,
            entered_at: Duration::ZERO,
            stopped_duration: Duration::ZERO,
            due_at: Duration::ZERO,
            peak_delay: None,
            shared_overrun: Duration::ZERO,
            abandoned_at: None,
            overruns: vec![Duration::ZERO; protocol.get_latest_set().members.len()],
        }
    }

    /// Starts the measurements of a validator that joins.
    pub fn reset_peer(&mut self, peer: ValidatorId) {
        self.overruns.resize(self.overruns.len().max(peer.to_index() + 1), Duration::ZERO);
        self.overruns[peer.to_index()] = Duration::ZERO;
    }

    pub fn get_block_interval(&self) -> Duration {
        self.block_interval
    }

    /// P5: follows the `payload_lengths` of the preferred chain, newest first. Longer slots make longer blocks, so the
    /// interval settles at its maximum above [`LOADED_BYTES_PER_MS`], and at its minimum below that.
    pub fn update_block_interval(&mut self, payload_lengths: impl Iterator<Item = usize>) {
        let mean_length = payload_lengths.take(LOAD_BLOCK_COUNT).sum::<usize>() / LOAD_BLOCK_COUNT;
        let interval = Duration::from_micros((mean_length * 1_000 / LOADED_BYTES_PER_MS) as u64);
        self.block_interval = interval.min(LOADED_BLOCK_INTERVAL).max(self.slot_duration);
    }

    /// Returns the interval at which the core must run for the running clock to keep up with real time.
    pub fn get_heartbeat_interval(&self) -> Duration {
        self.slot_duration / 2
    }

    /// Adds the time between two inputs. A gap well above the heartbeat interval was a stall.
    pub fn advance_clock(&mut self, elapsed: Duration, is_stopped: bool) {
        let step = if is_stopped { Duration::ZERO } else { elapsed.min(self.slot_duration * 3 / 4) };
        self.clock += step;
        self.stopped_duration += elapsed - step;
    }

    /// Starts the current window again after a period in which we did not follow the network.
    pub fn restart_window(&mut self) {
        (self.entered_at, self.due_at) = (self.clock, self.clock);
    }

    /// Records that a quorum has finished the current window.
    pub fn end_window(&mut self) {
        (self.entered_at, self.due_at) = (self.clock, self.due_at.max(self.clock));
        self.stopped_duration = Duration::ZERO;
        // The round of TIMEOUTs measures the network while no window completes.
        if let Some(abandoned_at) = self.abandoned_at.take().filter(|_| self.peak_delay.is_some()) {
            self.record_delay(self.clock - abandoned_at);
        }
    }

    /// Records that the current window's last block was certified `certificate_delay` after it arrived.
    pub fn record_completion(
        &mut self,
        stakes: &StakeTable,
        leader: ValidatorId,
        certificate_delay: Duration,
    ) {
        let overrun = self.record_overrun(stakes, leader, Slot::PER_WINDOW);
        self.record_delay(certificate_delay + overrun);
        self.abandoned_at = None;
        // Leaders follow real time.
        self.due_at = self.entered_at
            + (self.block_interval * Slot::PER_WINDOW as u32).saturating_sub(self.stopped_duration);
    }

    /// Records our TIMEOUT for the current window, of which `block_count` blocks have arrived.
    pub fn record_timeout(&mut self, stakes: &StakeTable, leader: ValidatorId, block_count: u64) {
        self.abandoned_at = Some(self.clock);
        self.record_overrun(stakes, leader, block_count);
    }

    fn record_delay(&mut self, sample: Duration) {
        // A larger sample, as after a partition, would give a margin above the window timeout.
        let sample = sample.min(self.min_margin * 2);
        self.peak_delay = Some(sample.max(self.peak_delay.unwrap_or_default() * 3 / 4));
    }

    fn record_overrun(&mut self, stakes: &StakeTable, leader: ValidatorId, block_count: u64) -> Duration {
        let overrun = self.clock.saturating_sub(self.due_at + self.block_interval * block_count as u32);
        self.overruns[leader.to_index()] = overrun;
        let get_overrun = |validator: ValidatorId| self.overruns[validator.to_index()];
        let (mut leaders, mut stake) = (Vec::from_iter(stakes.iter_validators()), 0);
        leaders.sort_unstable_by_key(|leader| Reverse(get_overrun(*leader)));
        let threshold_leader = leaders.into_iter().find(|leader| {
            stake += stakes.get_stake(*leader);
            stakes.exceeds_one_third(stake)
        });
        self.shared_overrun = threshold_leader.map_or(Duration::ZERO, get_overrun);
        overrun
    }

    pub fn compute_margin(&self) -> Duration {
        self.min_margin.max(self.peak_delay.unwrap_or_default().max(self.shared_overrun) * 3)
    }

    /// W4: whether the current window is due within a slot.
    pub fn is_window_due(&self) -> bool {
        self.due_at <= self.clock + self.block_interval
    }

    /// W5: returns the running time left for the next block, after `block_count` blocks of the current window. After
    /// all of them, it is the time left for the last one's certificate. `None` while the delay is not measured.
    pub fn get_time_to_deadline(&self, block_count: u64) -> Option<Duration> {
        let deadline = self.due_at + self.block_interval * (block_count as u32 + 1) + self.compute_margin();
        self.peak_delay.map(|_| deadline.saturating_sub(self.clock))
    }
}
