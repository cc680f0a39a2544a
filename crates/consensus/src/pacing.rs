//! Measures how long windows take and which peers finish them late (W4, W5).
//!
//! Everything here is local and only makes a TIMEOUT earlier, so it cannot affect safety.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::{Slot, ValidatorId};

use crate::protocol::Protocol;
use crate::stake::StakeTable;
use crate::window::Window;

/// Of the window timeout: 32 ms by default, just above the 30 ms for which a busy machine pauses a process.
const MIN_MARGIN_PERCENT: u32 = 16;
/// About 300,000 transfers per second. Above it CPU time sets the latency, and fewer blocks take less of it.
const LOADED_BYTES_PER_MS: usize = 42_000;
const LOADED_BLOCK_INTERVAL: Duration = Duration::from_millis(16);
const LOAD_BLOCK_COUNT: usize = 4 * Slot::PER_WINDOW as usize;
const RETAINED_WINDOW_ENDS: usize = 32;
/// A window is overdue after this many later ones, even if a high load keeps the running clock stopped.
const MAX_LAG_WINDOWS: usize = 4;
/// A peer is late once its score reaches this value, so a single slow fsync does not count.
const LATE_SCORE: usize = 2;
const MAX_LATE_SCORE: usize = 4;
/// W7 skips a leader for this many windows after its omission.
const OMISSION_PENALTY_WINDOWS: u64 = 1_024;

#[derive(Clone, Copy, Default)]
struct PeerPace {
    /// The highest window that the peer is known to have finished.
    finished_window: Window,
    /// A late window adds 1, and a prompt one halves it.
    late_score: usize,
    /// How far behind its slots the last window that it led ended.
    overrun: Duration,
    /// The last window in which it omitted overdue entries.
    omission_window: Option<Window>,
}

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
    window_ends: VecDeque<(Window, Duration)>,
    /// The largest recent sample, which loses a quarter per window. `None` until a window has completed.
    peak_delay: Option<Duration>,
    /// The overrun that leaders with over 1/3 of stake have reached, so faulty ones alone cannot raise it.
    shared_overrun: Duration,
    /// When we signed TIMEOUT for the current window.
    abandoned_at: Option<Duration>,
    peers: Vec<PeerPace>,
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
            window_ends: VecDeque::new(),
            peak_delay: None,
            shared_overrun: Duration::ZERO,
            abandoned_at: None,
            peers: vec![PeerPace::default(); protocol.get_latest_set().members.len()],
        }
    }

    /// Starts the measurements of a validator that joins.
    pub fn reset_peer(&mut self, peer: ValidatorId) {
        self.peers.resize(self.peers.len().max(peer.to_index() + 1), PeerPace::default());
        self.peers[peer.to_index()] = PeerPace::default();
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
        self.window_ends.clear();
    }

    /// Records that a quorum has finished `window`.
    pub fn end_window(&mut self, window: Window) {
        (self.entered_at, self.due_at) = (self.clock, self.due_at.max(self.clock));
        self.stopped_duration = Duration::ZERO;
        // The round of TIMEOUTs measures the network while no window completes.
        if let Some(abandoned_at) = self.abandoned_at.take().filter(|_| self.peak_delay.is_some()) {
            self.record_delay(self.clock - abandoned_at);
        }
        self.window_ends.push_back((window, self.clock));
        if self.window_ends.len() > RETAINED_WINDOW_ENDS {
            self.window_ends.pop_front();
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
        self.peers[leader.to_index()].overrun = overrun;
        let get_overrun = |validator: ValidatorId| self.peers[validator.to_index()].overrun;
        let (mut leaders, mut stake) = (Vec::from_iter(stakes.iter_validators()), 0);
        leaders.sort_unstable_by_key(|leader| Reverse(get_overrun(*leader)));
        let threshold_leader = leaders.into_iter().find(|leader| {
            stake += stakes.get_stake(*leader);
            stakes.exceeds_one_third(stake)
        });
        self.shared_overrun = threshold_leader.map_or(Duration::ZERO, get_overrun);
        overrun
    }

    fn compute_margin(&self) -> Duration {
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

    /// Records that `peer` has sent the ACK or the certificate of the last slot of `window`, or a TIMEOUT for it.
    pub fn record_finish(&mut self, peer: ValidatorId, window: Window) {
        let pace = self.peers[peer.to_index()];
        if window > pace.finished_window {
            let overdue = self.iter_overdue_windows(peer).take_while(|overdue| *overdue <= window);
            let (late_count, last_late) = overdue.fold((0, None), |(count, _), late| (count + 1, Some(late)));
            let late_score = (pace.late_score + late_count).min(MAX_LATE_SCORE);
            let late_score = if last_late == Some(window) { late_score } else { late_score / 2 };
            self.peers[peer.to_index()] = PeerPace { finished_window: window, late_score, ..pace };
        }
    }

    /// W4: whether `peer` has finished the recent windows well after the quorum, or not at all.
    pub fn is_late(&self, peer: ValidatorId) -> bool {
        let pace = self.peers[peer.to_index()];
        pace.late_score + self.iter_overdue_windows(peer).take(LATE_SCORE).count() >= LATE_SCORE
    }

    /// Records that `leader` omitted overdue entries in `window`, unless W7 would then skip over 1/3 of stake.
    pub fn record_omission(&mut self, stakes: &StakeTable, leader: ValidatorId, window: Window) {
        let skipped =
            stakes.iter_validators().filter(|peer| *peer == leader || self.is_censoring(*peer, window + 1));
        if !stakes.exceeds_one_third(stakes.sum_stake(skipped)) {
            self.peers[leader.to_index()].omission_window = Some(window);
        }
    }

    /// W7: whether `window` is within the penalty for an earlier omission of `peer`.
    pub fn is_censoring(&self, peer: ValidatorId, window: Window) -> bool {
        let omission_window = self.peers[peer.to_index()].omission_window;
        omission_window
            .is_some_and(|start| (1..=OMISSION_PENALTY_WINDOWS).contains(&window.saturating_sub(start)))
    }

    /// Iterates over the windows that the peer has not finished and that ended longer ago than the tolerance.
    fn iter_overdue_windows(&self, peer: ValidatorId) -> impl Iterator<Item = Window> {
        let pace = self.peers[peer.to_index()];
        let tolerance = self.compute_margin() * 3 / 4;
        let first_index = self.window_ends.partition_point(|(window, _)| *window <= pace.finished_window);
        let ends = self.window_ends.iter().enumerate().skip(first_index);
        ends.take_while(move |(index, (_, ended_at))| {
            *ended_at + tolerance < self.clock || index + MAX_LAG_WINDOWS < self.window_ends.len()
        })
        .map(|(_, (window, _))| *window)
    }
}

#[cfg(test)]
mod tests {
    use mesa_crypto::ValidatorKeys;
    use mesa_types::genesis::SignatureScheme;
    use mesa_types::{Genesis, Hash};

    use super::*;

    #[test]
    fn silent_peer_is_late_and_windows_are_due_while_the_clock_is_stopped() {
        let scheme = SignatureScheme::Ed25519;
        let protocol = Protocol::new(&Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: "pacing".into(),
            state_hash: Hash::ZERO,
            scheme,
            slot_duration_ms: 10,
            window_timeout_ms: 200,
            epoch_length_windows: 1_000,
            max_block_bytes: 1 << 20,
            validators: (1..=4)
                .map(|seed| ValidatorKeys::from_seed([seed; 32]).to_validator_info(1, scheme))
                .collect(),
        });
        let (mut pacing, [prompt_peer, silent_peer]) = (Pacing::new(&protocol), [1, 2].map(ValidatorId));
        for window in 1..=8 {
            pacing.advance_clock(Duration::from_millis(40), true);
            pacing.record_completion(protocol.get_stakes(window), prompt_peer, Duration::from_millis(5));
            pacing.end_window(window);
            pacing.record_finish(prompt_peer, window);
            assert!(pacing.is_window_due(), "window {} is not due", window + 1);
            assert_eq!([prompt_peer, silent_peer].map(|peer| pacing.is_late(peer)), [false, window >= 6]);
        }
    }
}
