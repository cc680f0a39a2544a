//! Abandons the window of a late, dead or Byzantine leader before the window timeout (W4 to W7).
//!
//! An early TIMEOUT never affects safety. After more consecutive TIMEOUTs than faulty leaders can explain, every
//! leader gets the whole timeout again, which preserves the liveness argument.

use std::time::Duration;

use mesa_types::{BlockId, Slot, ValidatorId};

use super::Core;
use crate::TimeoutRule;
use crate::window::{Window, get_first_slot, get_last_slot, get_next_slot, get_window};

impl Core {
    pub(super) fn are_early_timeouts_active(&self) -> bool {
        let max_skip_count = self.get_current_stakes().list_members().len() / 3 + 3;
        self.config.uses_early_timeouts && self.timer.get_backoff_steps() as usize <= max_skip_count
    }

    /// Whether `validator` is silent, or so far behind that its first block would miss its deadline.
    pub(super) fn is_late(&self, validator: ValidatorId) -> bool {
        self.get_peer_status(validator).is_silent
            || self.substitution.get_excess_lag(validator) > self.pacing.compute_margin()
    }

    /// W4: whether we abandon `window` as soon as we are in it.
    pub(super) fn is_skipped(&self, leader: ValidatorId, window: Window) -> bool {
        self.find_skip_rule(leader, window).is_some()
    }

    fn find_skip_rule(&self, leader: ValidatorId, window: Window) -> Option<TimeoutRule> {
        if !self.are_early_timeouts_active() {
            None
        } else if leader == self.config.validator {
            (self.leader.has_forfeited(window)
                || self.is_backlogged()
                || self.is_distant(self.state.highest_certificate.get_slot())
                || self.has_lost_early_parent(window))
            .then_some(TimeoutRule::OwnWindow)
        } else if self.substitution.is_censoring(leader, window) {
            Some(TimeoutRule::Omission)
        } else if self.is_late(leader) && self.count_received_blocks(window) == 0 {
            Some(TimeoutRule::LateLeader)
        } else {
            self.peers.has_abandoned(leader, window).then_some(TimeoutRule::DeclinedWindow)
        }
    }

    /// Applies S6 and W7 to the leader of `block_id`.
    pub(super) fn record_omission(&mut self, block_id: BlockId, is_overdue: bool) {
        if let Some(node) = self.tree.get(block_id).filter(|node| !self.is_omission_excused(node)) {
            let (leader, window) = (node.leader, get_window(node.slot));
            self.substitution.record_deferral(leader, window);
            if is_overdue {
                self.record_censorship(leader, window);
            }
        }
    }

    /// Returns the number of slots of `window` up to our last ACK or our highest certificate.
    fn count_received_blocks(&self, window: Window) -> u64 {
        // Our ACK of a raised version does not suggest that a quorum acks it too (U1).
        let acked = self.tree.get(self.state.last_acked.block_id);
        let is_raise = acked.is_some_and(|node| node.rules_version > self.get_anchor().rules_version);
        let acked_slot = if is_raise { Slot::GENESIS } else { self.state.last_acked.slot };
        let slot = acked_slot.max(self.state.highest_certificate.get_slot());
        get_next_slot(slot).0.saturating_sub(get_first_slot(window).0).min(Slot::PER_WINDOW)
    }

    /// Whether the tree holds two blocks that `leader` signed for one slot of `window`.
    fn has_equivocated(&self, leader: ValidatorId, window: Window) -> bool {
        let nodes =
            self.tree.iter_from(get_first_slot(window)).take_while(|node| node.slot <= get_last_slot(window));
        let mut previous_slot = None;
        nodes
            .filter(|node| node.leader == leader)
            .any(|node| previous_slot.replace(node.slot) == Some(node.slot))
    }

    /// W6: whether over 1/3 of stake has abandoned `window`, so that none of its later blocks can be confirmed in it.
    pub(super) fn is_abandoned_by_one_third(&self, window: Window) -> bool {
        let stakes = self.protocol.get_stakes(window);
        stakes.exceeds_one_third(stakes.sum_stake(self.peers.iter_abandoning(window)))
    }

    /// Returns the rule among W4, W6 and W7 that abandons the current `window` now.
    fn find_immediate_rule(&self, window: Window) -> Option<TimeoutRule> {
        let leader = self.predict_leader(window);
        // After a predecessor that sent its blocks early, the leader may still be fetching its parent.
        let is_due = self.pacing.is_window_due() || leader == self.config.validator;
        (is_due.then(|| self.find_skip_rule(leader, window)).flatten())
            .or_else(|| self.has_equivocated(leader, window).then_some(TimeoutRule::Equivocation))
            .or_else(|| self.is_abandoned_by_one_third(window).then_some(TimeoutRule::AbandonedWindow))
    }

    /// W5: returns the time until the next block of the current `window` is overdue, unless the running clock is stopped.
    fn get_time_to_block_deadline(&self, window: Window) -> Option<Duration> {
        self.pacing
            .get_time_to_deadline(self.count_received_blocks(window))
            .filter(|_| !self.has_overdue_work() && self.get_timeout_extension().is_none())
    }

    /// Returns when to look at the current `window` again. A time that is not in the future abandons it.
    pub(super) fn check_early_timeout(&self, window: Window) -> Option<Duration> {
        if !self.are_early_timeouts_active() {
            return None;
        }
        if self.find_immediate_rule(window).is_some() {
            return Some(self.now);
        }
        let heartbeat = self.pacing.get_heartbeat_interval();
        Some(self.now + self.get_time_to_block_deadline(window).unwrap_or(heartbeat).min(heartbeat))
    }

    /// Returns the rule by which the timer of the current `window` has expired.
    pub(super) fn find_timeout_rule(&self, window: Window) -> TimeoutRule {
        let is_block_late = self.get_time_to_block_deadline(window) == Some(Duration::ZERO);
        let rule = self.find_immediate_rule(window).or(is_block_late.then_some(TimeoutRule::LateBlock));
        rule.filter(|_| self.are_early_timeouts_active()).unwrap_or(TimeoutRule::Expired)
    }

    /// Updates the measurements when we sign TIMEOUT for `window`.
    pub(super) fn record_abandoned_window(&mut self, window: Window, rule: TimeoutRule) {
        let leader = self.predict_leader(window);
        if leader == self.config.validator {
            self.leader.record_missed_window(window);
        }
        use TimeoutRule::{AbandonedWindow, Equivocation, Expired, LateBlock};
        if matches!(rule, AbandonedWindow | Equivocation | Expired | LateBlock) {
            self.substitution.record_failure(leader, window);
        }
        self.pacing.record_timeout(
            self.protocol.get_stakes(window),
            leader,
            self.count_received_blocks(window),
        );
    }

    /// Takes a delay sample if `block_id`, whose certificate has just ended `window`, is that window's last block.
    pub(super) fn measure_completed_window(&mut self, window: Window, block_id: BlockId) {
        let node = self.tree.get(block_id).filter(|node| node.slot == get_last_slot(window));
        let Some(node) = node.filter(|_| self.recovery.is_active()) else { return };
        self.substitution.record_completion(node.leader);
        self.pacing.record_completion(
            self.protocol.get_stakes(window),
            node.leader,
            self.now - node.received_at,
        );
        if node.leader == self.config.validator
            && node.reputation.get_base_leader(&self.protocol, window) == node.leader
        {
            self.leader.record_completed_window(window);
        }
    }

    /// Whether an fsync or an execution has been outstanding for over a slot, which stops the running clock. Another
    /// leader's blocks would only queue behind that work.
    pub(super) fn has_overdue_work(&self) -> bool {
        [self.outputs.get_oldest_persist_time(), self.execution.get_oldest_request_time()]
            .into_iter()
            .flatten()
            .any(|time| time + self.protocol.slot_duration < self.now)
    }
}
