//! Measures how long windows take and which peers finish them late (W4, W5).
//!
//! Everything here is local and only makes a TIMEOUT earlier, so it cannot affect safety.

use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::{Slot, ValidatorId};

use crate::config::Protocol;
use crate::stake::StakeTable;
use crate::window::Window;

/// The typical delay is the median of this many completed windows, so a minority of slow leaders does not raise it.
const DELAY_SAMPLE_COUNT: usize = 15;
/// There are no slot deadlines until this many windows have completed.
const MIN_DELAY_SAMPLE_COUNT: usize = 3;
const RETAINED_WINDOW_ENDS: usize = 32;
/// A peer is late once its score reaches this value, so a single slow fsync does not count.
const LATE_SCORE: usize = 2;
const MAX_LATE_SCORE: usize = 4;
/// S4 has demoted a leader with this many misses, so its further windows are probation.
const PROBATION_MISS_COUNT: u32 = 2;
const MAX_MISS_STEPS: u32 = 6;
/// The limit while the leaders that have missed a deadline hold at most 1/3 of stake, and so may all be Byzantine.
const MAX_MINORITY_MISS_STEPS: u32 = 2;
/// The load is the mean payload of this many recent blocks.
const LOAD_BLOCK_COUNT: usize = 16;
/// Above this mean payload, each further `LOAD_BYTES_PER_MS` adds a millisecond to the allowance.
const LIGHT_LOAD_BYTES: usize = 200_000;
const LOAD_BYTES_PER_MS: usize = 2_000;

#[derive(Clone, Copy, Default)]
struct PeerPace {
    /// The highest window for which the peer sent the last slot's ACK or a TIMEOUT.
    finished_window: Window,
    /// A late window adds 1, and a prompt one halves it.
    late_score: usize,
    /// The number of slot deadlines that it has missed since it last completed a window.
    miss_count: u32,
}

/// Timing measurements on the *running clock*, which stops while this validator's thread or disk is stalled. A stall
/// that all validators share therefore makes no leader and no peer late.
#[derive(Clone)]
pub(crate) struct Pacing {
    slot_duration: Duration,
    clock: Duration,
    entered_at: Duration,
    window_ends: VecDeque<(Window, Duration)>,
    delays: VecDeque<Duration>,
    median_delay: Duration,
    /// A missed slot deadline adds 1, and a completed window subtracts 1. It follows a sudden rise of all delays.
    miss_steps: u32,
    /// When we signed TIMEOUT for the current window.
    abandoned_at: Option<Duration>,
    /// How long the last window that we abandoned took to end. It measures the network when no window completes.
    timeout_delay: Duration,
    peers: Vec<PeerPace>,
    /// The leader and the payload length of the latest blocks.
    payloads: VecDeque<(ValidatorId, usize)>,
}

impl Pacing {
    pub fn new(protocol: &Protocol) -> Self {
        Self {
            slot_duration: protocol.slot_duration,
            clock: Duration::ZERO,
            entered_at: Duration::ZERO,
            window_ends: VecDeque::new(),
            delays: VecDeque::new(),
            median_delay: Duration::ZERO,
            miss_steps: 0,
            abandoned_at: None,
            timeout_delay: Duration::ZERO,
            peers: vec![PeerPace::default(); protocol.stakes.get_validator_count()],
            payloads: VecDeque::new(),
        }
    }

    /// Returns the interval at which the core must run for the running clock to keep up with real time.
    pub fn get_heartbeat_interval(&self) -> Duration {
        self.slot_duration / 2
    }

    /// Adds the time between two inputs. A gap well above the heartbeat interval was a stall.
    pub fn advance_clock(&mut self, elapsed: Duration) {
        self.clock += elapsed.min(self.slot_duration * 3 / 4);
    }

    /// Starts the current window again after a period in which we did not follow the network.
    pub fn restart_window(&mut self) {
        self.entered_at = self.clock;
        self.window_ends.clear();
    }

    /// Records that a quorum has finished `window`.
    pub fn end_window(&mut self, window: Window) {
        self.entered_at = self.clock;
        if let Some(abandoned_at) = self.abandoned_at.take() {
            self.timeout_delay = self.clock - abandoned_at;
        }
        self.window_ends.push_back((window, self.clock));
        if self.window_ends.len() > RETAINED_WINDOW_ENDS {
            self.window_ends.pop_front();
        }
    }

    /// Records that the current window's last block was certified `certificate_delay` after it arrived.
    pub fn record_completion(&mut self, leader: ValidatorId, certificate_delay: Duration) {
        let overrun =
            (self.clock - self.entered_at).saturating_sub(self.slot_duration * Slot::PER_WINDOW as u32);
        self.delays.push_back(certificate_delay + overrun);
        if self.delays.len() > DELAY_SAMPLE_COUNT {
            self.delays.pop_front();
        }
        let mut sorted = Vec::from(self.delays.clone());
        sorted.sort_unstable();
        self.median_delay = sorted[sorted.len() / 2];
        self.miss_steps = self.miss_steps.saturating_sub(1);
        self.peers[leader.to_index()].miss_count = 0;
    }

    /// Records that a block of `leader` with a payload of `byte_count` has joined the tree.
    pub fn record_payload(&mut self, leader: ValidatorId, byte_count: usize) {
        self.payloads.push_back((leader, byte_count));
        if self.payloads.len() > LOAD_BLOCK_COUNT {
            self.payloads.pop_front();
        }
    }

    /// Returns the extra time that `validator` gets under the present load. Large blocks take far longer than the
    /// measured median after any delay, and abandoning them makes the next ones larger still. Its own blocks do not
    /// count, so a leader cannot extend its deadlines.
    fn compute_load_margin(&self, validator: ValidatorId) -> Duration {
        let payloads = self.payloads.iter().filter(|(leader, _)| *leader != validator);
        let mean_bytes = payloads.map(|(_, byte_count)| byte_count).sum::<usize>() / LOAD_BLOCK_COUNT;
        Duration::from_millis((mean_bytes.saturating_sub(LIGHT_LOAD_BYTES) / LOAD_BYTES_PER_MS) as u64)
    }

    /// Records our TIMEOUT for the current window, of which `block_count` blocks have arrived.
    pub fn record_timeout(&mut self, stakes: &StakeTable, leader: ValidatorId, block_count: u64) {
        self.abandoned_at = Some(self.clock);
        // Peers that entered the window earlier reach their deadlines first, and W6 then precedes ours.
        if self
            .get_time_to_deadline(leader, block_count)
            .is_none_or(|remaining| remaining >= self.slot_duration)
        {
            return;
        }
        let miss_count = &mut self.peers[leader.to_index()].miss_count;
        *miss_count = miss_count.saturating_add(1);
        // A leader that misses repeatedly says nothing about the network's delay.
        if *miss_count == 1 {
            let missers = stakes.iter_validators().filter(|peer| self.peers[peer.to_index()].miss_count > 0);
            let is_minority = !stakes.exceeds_one_third(stakes.sum_stake(missers));
            self.miss_steps =
                (self.miss_steps + 1).min(if is_minority { MAX_MINORITY_MISS_STEPS } else { MAX_MISS_STEPS });
        }
    }

    /// W5: returns the running time left for the next block, after `block_count` blocks of the current window. After
    /// all of them, it is the time left for the last one's certificate. `None` while the delay is not measured.
    pub fn get_time_to_deadline(&self, leader: ValidatorId, block_count: u64) -> Option<Duration> {
        let is_on_probation = self.peers[leader.to_index()].miss_count >= PROBATION_MISS_COUNT
            && self.miss_steps <= MAX_MINORITY_MISS_STEPS;
        let (min_margin, miss_steps) =
            if is_on_probation { (self.slot_duration, 0) } else { (self.slot_duration * 2, self.miss_steps) };
        let delay =
            if miss_steps > 0 { self.median_delay.max(self.timeout_delay) } else { self.median_delay };
        let allowance = (1..miss_steps)
            .fold(self.slot_duration + min_margin.max(delay * 3), |allowance, _| allowance * 3 / 2);
        let deadline = self.entered_at
            + self.slot_duration * block_count as u32
            + allowance
            + self.compute_load_margin(leader);
        (self.delays.len() >= MIN_DELAY_SAMPLE_COUNT).then(|| deadline.saturating_sub(self.clock))
    }

    /// Records that `peer` has sent the ACK of the last slot of `window`, or a TIMEOUT for it.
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

    /// Iterates over the windows that the peer has not finished and that ended longer ago than the tolerance.
    fn iter_overdue_windows(&self, peer: ValidatorId) -> impl Iterator<Item = Window> {
        let pace = self.peers[peer.to_index()];
        let tolerance =
            (self.slot_duration * 3 / 2).max(self.median_delay * 2) + self.compute_load_margin(peer) / 4;
        let first_index = self.window_ends.partition_point(|(window, _)| *window <= pace.finished_window);
        let ends = self.window_ends.range(first_index..);
        ends.take_while(move |(_, ended_at)| *ended_at + tolerance < self.clock).map(|(window, _)| *window)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_other_leaders_large_blocks_extend_a_deadline() {
        let mut pacing = Pacing {
            slot_duration: Duration::from_millis(16),
            clock: Duration::ZERO,
            entered_at: Duration::ZERO,
            window_ends: VecDeque::new(),
            delays: vec![Duration::ZERO; MIN_DELAY_SAMPLE_COUNT].into(),
            median_delay: Duration::ZERO,
            miss_steps: 0,
            abandoned_at: None,
            timeout_delay: Duration::ZERO,
            peers: vec![PeerPace::default(); 2],
            payloads: VecDeque::new(),
        };
        for (byte_count, expected_ms) in [(130_000, 48), (600_000, 248), (130_000, 48)] {
            (0..LOAD_BLOCK_COUNT).for_each(|_| pacing.record_payload(ValidatorId(0), byte_count));
            let get_deadline_ms =
                |leader| pacing.get_time_to_deadline(ValidatorId(leader), 0).unwrap().as_millis();
            assert_eq!((get_deadline_ms(0), get_deadline_ms(1)), (48, expected_ms));
        }
    }
}
