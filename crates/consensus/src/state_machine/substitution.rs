//! Selects the validators that we suspect (S6), announces them, and derives each window's expected leader (S5).

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::{Slot, ValidatorId};
use rustc_hash::FxHashMap;

use super::Core;
use crate::message::Message;
use crate::peer_status::compute_median;
use crate::suspicion::{
    LIFETIME_WINDOWS, NOTICE_WINDOWS, SUBSTITUTE_RULES_VERSION, Suspicion, SuspicionTable, ValidatorMask,
};
use crate::tree::Node;
use crate::window::{Window, get_window};

/// An unchanged announcement is repeated after this many windows, so it survives the loss of one copy.
const REPEAT_WINDOWS: u64 = LIFETIME_WINDOWS / 3;
/// A leader is suspected for this many windows after an omission or a repeated failure.
const PENALTY_WINDOWS: u64 = 1_024;
/// About [`PENALTY_WINDOWS`] divided by the golden ratio, whose multiples are evenly spread.
const PENALTY_JITTER_STRIDE: u64 = 633;
/// A failure is repeated unless its leader has completed this many windows since the previous one.
const PROBATION_WINDOW_COUNT: u8 = 4;
/// A peer that is more certificates behind has the lag of the oldest one.
const RETAINED_CERTIFICATE_COUNT: usize = 64;

/// Why a validator is suspected, from the most urgent reason.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reason {
    Silent,
    Censoring,
    Unhealthy,
    Failing,
    Deferring,
    Distant,
}

#[derive(Clone, Copy, Default)]
struct LeaderRecord {
    /// The last window in which it omitted overdue entries.
    omission_window: Option<Window>,
    /// It is suspected until this window, because it left entries to its successor.
    deferral_end_window: Window,
    repeated_failure_window: Option<Window>,
    /// The number of windows that it must still complete before a failure counts as its first.
    probation_count: u8,
    /// For how long we had held a higher certificate than its last three heartbeats, at their arrivals. They span more than
    /// a window, because a faulty leader can delay a peer's certificates for its successor's whole window.
    lags: [Duration; 3],
}

#[derive(Clone, Default)]
pub(super) struct Substitution {
    table: SuspicionTable,
    records: FxHashMap<ValidatorId, LeaderRecord>,
    /// The window in which we last selected our suspects.
    selection_window: Window,
    /// The median peer's lag at that time.
    median_lag: Duration,
    /// The slots of our recent highest certificates, and when we obtained them.
    certificate_times: VecDeque<(Slot, Duration)>,
}

fn is_penalized(cause_window: Option<Window>, window: Window) -> bool {
    cause_window.is_some_and(|start| (1..=PENALTY_WINDOWS).contains(&window.saturating_sub(start)))
}

impl Substitution {
    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.records.remove(&peer);
        self.table.forget_sender(peer);
    }

    pub fn record_failure(&mut self, leader: ValidatorId, window: Window) {
        let record = self.records.entry(leader).or_default();
        if std::mem::replace(&mut record.probation_count, PROBATION_WINDOW_COUNT) > 0 {
            record.repeated_failure_window = Some(window);
        }
    }

    /// Leaders of consecutive windows get very different penalties, so that censors do not return together.
    pub fn record_deferral(&mut self, leader: ValidatorId, window: Window) {
        let jitter = window % PENALTY_WINDOWS * PENALTY_JITTER_STRIDE % PENALTY_WINDOWS;
        self.records.entry(leader).or_default().deferral_end_window = window + PENALTY_WINDOWS + jitter;
    }

    fn is_deferring(&self, leader: ValidatorId, window: Window) -> bool {
        self.records.get(&leader).is_some_and(|record| window < record.deferral_end_window)
    }

    pub fn record_completion(&mut self, leader: ValidatorId) {
        if let Some(record) = self.records.get_mut(&leader) {
            record.probation_count = record.probation_count.saturating_sub(1);
        }
    }

    pub fn is_censoring(&self, leader: ValidatorId, window: Window) -> bool {
        self.records.get(&leader).is_some_and(|record| is_penalized(record.omission_window, window))
    }

    fn get_lag(&self, peer: ValidatorId) -> Duration {
        self.records
            .get(&peer)
            .map_or(Duration::ZERO, |record| record.lags.into_iter().fold(Duration::MAX, Duration::min))
    }

    /// Returns how much later than the median peer `peer` receives or sends its messages.
    pub fn get_excess_lag(&self, peer: ValidatorId) -> Duration {
        self.get_lag(peer).saturating_sub(self.median_lag)
    }

    fn record_certificate(&mut self, slot: Slot, now: Duration) {
        if self.certificate_times.back().is_none_or(|(latest_slot, _)| *latest_slot < slot) {
            self.certificate_times.push_back((slot, now));
        }
        if self.certificate_times.len() > RETAINED_CERTIFICATE_COUNT {
            self.certificate_times.pop_front();
        }
    }

    fn is_failing(&self, leader: ValidatorId, window: Window) -> bool {
        self.records.get(&leader).is_some_and(|record| is_penalized(record.repeated_failure_window, window))
    }
}

impl Core {
    /// Records that `leader` omitted entries in `window`, unless over 1/3 of stake would then count as censoring.
    pub(super) fn record_censorship(&mut self, leader: ValidatorId, window: Window) {
        let stakes = self.protocol.get_stakes(window);
        let leaders = (stakes.iter_validators())
            .filter(|peer| *peer == leader || self.substitution.is_censoring(*peer, window + 1));
        if !stakes.exceeds_one_third(stakes.sum_stake(leaders)) {
            self.substitution.records.entry(leader).or_default().omission_window = Some(window);
        }
    }

    pub(super) fn record_lag(&mut self, peer: ValidatorId, certified_slot: Slot) {
        let higher = self.substitution.certificate_times.iter().find(|(slot, _)| *slot > certified_slot);
        let lag = higher.map_or(Duration::ZERO, |(_, obtained_at)| self.now - *obtained_at);
        let lags = &mut self.substitution.records.entry(peer).or_default().lags;
        *lags = [lag, lags[0], lags[1]];
    }

    pub(super) fn handle_suspicion(&mut self, from: ValidatorId, suspicion: Suspicion) {
        if self.config.uses_early_timeouts {
            // A validator that is starting has not acted on any window's leader.
            let window = if self.can_sign() { self.state.get_window() } else { 0 };
            self.substitution.table.record_suspicion(from, suspicion, window);
        }
    }

    /// Repeats our announcements to a `peer` that has restarted. It omits the superseded ones, because one that arrived
    /// late would override its successors.
    pub(super) fn resend_suspicions(&mut self, peer: ValidatorId) {
        let announcements = self.substitution.table.list_announcements(self.config.validator);
        let started_count =
            announcements.partition_point(|suspicion| suspicion.first_window <= self.state.get_window());
        for suspicion in announcements.into_iter().skip(started_count.saturating_sub(1)) {
            self.outputs.send_message(peer, Message::Suspicion(suspicion));
        }
    }

    /// Whether `validator` is replaced in the current window for a fault. Distance is none, and health changes too often to report.
    pub(super) fn is_replaced_for_fault(&self, validator: ValidatorId) -> bool {
        let window = self.state.get_window();
        self.is_replaced(validator, window)
            && (self.is_late(validator)
                || self.substitution.is_censoring(validator, window)
                || self.substitution.is_failing(validator, window))
    }

    /// Whether the announcements replace `validator` in `window`. Without confirmations they are ignored, like the
    /// early timeouts, so that all validators return to one schedule.
    pub(super) fn is_replaced(&self, validator: ValidatorId, window: Window) -> bool {
        self.are_early_timeouts_active()
            && self.substitution.table.is_replaced(self.protocol.get_stakes(window), validator, window)
    }

    /// S5: returns the expected leader of `window` on the chain of `tip`.
    pub(super) fn get_expected_leader(&self, tip: &Node, window: Window) -> ValidatorId {
        let is_eligible = |parent: &Node, validator| {
            parent.rules_version < SUBSTITUTE_RULES_VERSION || !self.is_replaced(validator, window)
        };
        let base = self.tree.get_base();
        match self.tree.iter_ancestors(tip).find(|node| get_window(node.slot) < window) {
            Some(parent) => self.tree.get_leader(window, parent, |validator| is_eligible(parent, validator)),
            None => base.leader,
        }
    }

    /// A5: whether `signer` is the expected leader of a child of `parent` at `slot`.
    pub(super) fn is_expected_leader(&self, signer: ValidatorId, slot: Slot, parent: &Node) -> bool {
        signer == self.get_expected_leader(parent, get_window(slot))
    }

    /// Announces our suspects once per window if they have changed, and before the last announcement expires.
    pub(super) fn announce_suspects(&mut self) {
        let window = self.state.get_window();
        self.substitution.record_certificate(self.state.get_certified_slot(), self.now);
        if !self.config.uses_early_timeouts
            || !self.can_sign()
            || std::mem::replace(&mut self.substitution.selection_window, window) == window
        {
            return;
        }
        let lags =
            self.get_current_stakes().list_members().iter().map(|member| self.substitution.get_lag(*member));
        self.substitution.median_lag = compute_median(lags).unwrap_or_default();
        if self.tree.get_confirmed_tip().rules_version < SUBSTITUTE_RULES_VERSION {
            return;
        }
        let first_window = window + NOTICE_WINDOWS;
        let suspicion = Suspicion { first_window, suspects: self.select_suspects(first_window) };
        let latest = self.substitution.table.get_latest(self.config.validator);
        let is_repeat_due =
            !latest.suspects.is_empty() && latest.first_window + REPEAT_WINDOWS <= first_window;
        if suspicion.suspects != latest.suspects || is_repeat_due {
            self.handle_suspicion(self.config.validator, suspicion);
            self.outputs.defer_broadcast(Message::Suspicion(suspicion), self.now);
        }
    }

    /// S6: selects at most half of the stake, by urgency. The order is the same on all validators.
    fn select_suspects(&self, window: Window) -> ValidatorMask {
        let stakes = self.protocol.get_stakes(window);
        let max_round_trip = self.compute_max_round_trip(window);
        let rank_member = |member: &ValidatorId| {
            let reason = self.find_reason(*member, window, max_round_trip)?;
            let round_trip = self.get_peer_status(*member).quorum_round_trip;
            Some((reason, Reverse(round_trip.filter(|_| reason == Reason::Distant)), *member))
        };
        let mut candidates = Vec::from_iter(stakes.list_members().iter().filter_map(rank_member));
        candidates.sort_unstable();
        let mut remaining_stake = stakes.get_total_stake() / 2;
        let fits = |member: &ValidatorId| {
            let stake = remaining_stake.checked_sub(stakes.get_stake(*member));
            remaining_stake = stake.unwrap_or(remaining_stake);
            stake.is_some()
        };
        candidates.into_iter().map(|(.., member)| member).filter(fits).collect()
    }

    fn find_reason(&self, member: ValidatorId, window: Window, max_round_trip: Duration) -> Option<Reason> {
        let status = self.get_peer_status(member);
        let is_lagging = self.substitution.get_excess_lag(member) > self.pacing.compute_margin() / 2;
        [
            (status.is_silent, Reason::Silent),
            (self.substitution.is_censoring(member, window), Reason::Censoring),
            (status.is_unhealthy || is_lagging, Reason::Unhealthy),
            (self.substitution.is_failing(member, window), Reason::Failing),
            (self.substitution.is_deferring(member, window), Reason::Deferring),
            (status.quorum_round_trip > Some(max_round_trip), Reason::Distant),
        ]
        .into_iter()
        .find_map(|(applies, reason)| applies.then_some(reason))
    }

    /// Returns the longest round trip to a quorum that a leader should have: the median's plus half a slot.
    fn compute_max_round_trip(&self, window: Window) -> Duration {
        let members = self.protocol.get_stakes(window).list_members().iter();
        let statuses = members.map(|member| self.get_peer_status(*member)).filter(|status| !status.is_silent);
        compute_median(statuses.filter_map(|status| status.quorum_round_trip))
            .map_or(Duration::MAX, |median| median + self.protocol.slot_duration / 2)
    }
}
