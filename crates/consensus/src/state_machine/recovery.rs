//! The restart exchange (R2) and recovery from a lost or stale disk (R3).
//!
//! In a mesh, peers refuse a second process with a connected validator's key, so it gets no reply. A validator that is
//! a quorum alone waits up to 20 s for its reachable peers' handshakes, and then for as long as more of their stake
//! refuses than accepts it.
//!
//! With an overlay, the replies of 2/3 of our neighbors' stake suffice, and of 1/3 after 1.5 timeouts. Only neighbors
//! refuse a second process, so a quorum, also in R3, must include a neighbor. There are two exceptions, which peers
//! report with the inverted nonce: a neighbor is in R3 itself, or a quorum that counts us is connected to none of our
//! neighbors. Such a report never counts as a reply.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use mesa_types::{Slot, ValidatorId};

use super::Core;

use crate::interface::RecoveryPhase;
use crate::lockout::Tower;
use crate::message::{Message, SignedHistory, StartupReply};
use crate::rules::{SafetyRule, check_resumption, compute_fence};
use crate::safety_state::SafetyState;
use crate::stake::StakeTable;
use crate::statement::{Signed, Statement};
use crate::window::{Window, get_last_slot, get_next_slot, get_window};

/// From this request on, 1.5 window timeouts after the start, over 1/3 of the stake of `Config::startup_peers` suffices.
/// With nearly 1/3 of all validators down, many have more than 1/3 of their neighbors down.
const RELAXED_REQUEST_COUNT: u32 = 3;

/// Returns the number of requests to `Config::startup_peers` before all validators are asked: 1.5 window timeouts'
/// worth up to 749 validators, and 20 at 3,000, where a staggered start would otherwise cost millions of replies.
fn get_neighbor_request_limit(validator_count: usize) -> u32 {
    (validator_count / 250).clamp(2, 11) as u32
}

#[derive(Clone)]
pub(super) struct Recovery {
    pub phase: RecoveryPhase,
    pub is_replayed: bool,
    replied: BTreeSet<ValidatorId>,
    /// The peers that answered with the inverted nonce. From a neighbor it means that it accepts this process and is in
    /// R3 itself. From any other peer it means that it is connected to none of our neighbors.
    approvers: BTreeSet<ValidatorId>,
    pub request_count: u32,
    next_request_at: Duration,
    /// When the wait for the remaining peers ends, once a quorum has replied.
    grace_deadline: Option<Duration>,
    /// The highest certificate on disk at the start. No vote of ours is above it, unless the disk is stale.
    stored_certificate_slot: Slot,
}

impl Recovery {
    pub fn new(state: &SafetyState, now: Duration) -> Self {
        Self {
            phase: if state.is_recovering {
                RecoveryPhase::CollectingReplies
            } else {
                RecoveryPhase::Starting
            },
            is_replayed: false,
            replied: BTreeSet::new(),
            approvers: BTreeSet::new(),
            request_count: 0,
            next_request_at: now,
            grace_deadline: None,
            stored_certificate_slot: state.highest_certificate.get_slot(),
        }
    }

    pub fn forget_peer(&mut self, peer: ValidatorId) {
        self.replied.remove(&peer);
        self.approvers.remove(&peer);
    }

    pub fn is_active(&self) -> bool {
        self.phase == RecoveryPhase::Active
    }

    /// Whether the leader of `window` has forfeited it if it restarted when we did. It reserves a window one ahead.
    pub fn is_interrupted_window(&self, window: Window) -> bool {
        let slot = self.stored_certificate_slot;
        slot > Slot::GENESIS && window <= get_window(get_next_slot(slot)) + 1
    }

    fn is_collecting(&self) -> bool {
        matches!(self.phase, RecoveryPhase::Starting | RecoveryPhase::CollectingReplies)
    }
}

impl Core {
    pub(super) fn serve_startup_request(&mut self, from: ValidatorId, nonce: u64) {
        self.upgrade.announcements.forget_peer(from);
        self.announce_support(&[from]);
        self.resend_suspicions(from);
        if self.state.is_recovering && !self.is_startup_peer(from) {
            return; // R3
        }
        let reply = StartupReply {
            // R3: with the inverted nonce, a reply shows only that this neighbor accepts the requesting process.
            nonce: if self.state.is_recovering { !nonce } else { nonce },
            certificate: self.state.highest_certificate.clone(),
            timeout_certificate: self.state.get_entry_timeout_certificate().cloned(),
            history: self.peers.get_history(from),
        };
        self.outputs.send_message(from, Message::StartupReply(Arc::new(reply)));
    }

    pub(super) fn handle_startup_reply(&mut self, from: ValidatorId, reply: &StartupReply) {
        self.recovery.approvers.extend((reply.nonce == !self.config.nonce_seed).then_some(from));
        if reply.nonce != self.config.nonce_seed || self.recovery.replied.contains(&from) {
            return;
        }
        self.apply_certificate(&reply.certificate);
        reply.timeout_certificate.iter().for_each(|proof| self.apply_timeout_certificate(proof));
        // Certificates of a validator set that we lack raise no fence, so such a reply must be repeated.
        let timeout_window = reply.timeout_certificate.as_ref().map_or(0, |proof| proof.window);
        if reply.certificate.get_proven_window() > self.state.get_window()
            || timeout_window >= self.state.get_window()
        {
            return;
        }
        self.recovery.replied.insert(from);
        // A reply that arrives after we have started to sign proves a stale disk all the same.
        if !self.state.is_recovering && self.is_ahead_of_disk(&reply.history) {
            self.enter_recovery();
        }
    }

    /// Discards the signer state, which does not account for all that we have signed (R3).
    fn enter_recovery(&mut self) {
        self.recovery.phase = RecoveryPhase::CollectingReplies;
        self.state.is_recovering = true;
        self.state.tower = Tower::default();
        self.voting.voted_root_height = None;
        self.outputs.discard_held();
        self.outputs.request_persist();
    }

    /// Returns the highest slot for which the disk accounts for a vote of ours.
    fn get_vote_limit(&self) -> Slot {
        let slot = self.recovery.stored_certificate_slot.max(get_last_slot(self.state.fence));
        slot.max(self.voting.last_voted_slot.unwrap_or_default())
    }

    /// Whether `history` holds a genuine message of ours that the disk does not account for (R2).
    fn is_ahead_of_disk(&self, history: &SignedHistory) -> bool {
        let state = &self.state;
        self.is_own_and_above(&history.ack, state.last_acked.slot.0)
            || self.is_own_and_above(&history.vote, self.get_vote_limit().0)
            || self.is_own_and_above(&history.timeout, state.last_timeout_window.max(state.fence))
            || history.proposal.is_some_and(|(header, signature)| {
                let block_id = header.compute_id(&self.protocol.chain_id);
                header.slot > state.reserved_slot
                    && self.authenticators.get(get_window(header.slot)).verify_proposal(
                        self.config.validator,
                        block_id,
                        &signature,
                    )
            })
    }

    fn is_own_and_above<S: Statement>(&self, signed: &Option<Signed<S>>, position: u64) -> bool {
        signed.as_ref().is_some_and(|Signed { statement, signature }| {
            statement.get_position() > position
                && signature.is_share_of(self.config.validator)
                && self
                    .authenticators
                    .get(statement.get_window())
                    .combine_parts(&[signature])
                    .is_some_and(|share| self.get_verifier().verify_aggregate(statement, &share))
        })
    }

    pub(super) fn advance_recovery(&mut self) -> Option<Duration> {
        if self.recovery.is_active() {
            return None;
        }
        let (window, stakes) = (self.state.get_window(), self.get_current_stakes());
        let peer_stake = stakes.sum_stake(self.recovery.replied.iter().copied());
        let stake_with_self = peer_stake + stakes.get_stake(self.config.validator);
        let (neighbor_stake, replied_neighbor_stake) = self.sum_neighbor_stakes();
        let required_thirds = if self.recovery.request_count < RELAXED_REQUEST_COUNT { 2 } else { 1 };
        let has_neighbor_quorum = replied_neighbor_stake * 3 > neighbor_stake * required_thirds;
        let has_all_replies = stake_with_self == stakes.get_total_stake()
            || (has_neighbor_quorum && replied_neighbor_stake == neighbor_stake);
        let is_accepted = self.is_process_accepted();
        if self.recovery.phase == RecoveryPhase::CollectingReplies && is_accepted {
            self.set_fence();
        }
        let (stakes, mut grace_deadline) = (self.protocol.get_stakes(window), None);
        match self.recovery.phase {
            RecoveryPhase::Starting
                if (stakes.is_quorum(stake_with_self) && is_accepted) || has_neighbor_quorum =>
            {
                let deadline =
                    *self.recovery.grace_deadline.get_or_insert(self.now + self.protocol.window_timeout / 2);
                if !has_all_replies && deadline > self.now {
                    grace_deadline = Some(deadline);
                } else if self.recovery.is_replayed {
                    self.start_signing();
                }
            }
            RecoveryPhase::AwaitingCertificate { fence } => self.resume_above(fence),
            _ => {}
        }
        let needs_replies = self.recovery.phase == RecoveryPhase::CollectingReplies || !has_all_replies;
        let request_deadline =
            (self.recovery.is_collecting() && needs_replies).then(|| self.request_replies());
        grace_deadline.into_iter().chain(request_deadline).min()
    }

    /// With an overlay, only neighbors stay connected to a running process with our key, so only they refuse us. One of
    /// them must have accepted us, unless a quorum cannot reach them either.
    fn is_process_accepted(&self) -> bool {
        let (Recovery { replied, approvers, .. }, stakes) = (&self.recovery, self.get_current_stakes());
        self.config.startup_peers.as_ref().is_none_or(|neighbors| {
            neighbors.iter().any(|peer| replied.contains(peer) || approvers.contains(peer))
                || stakes
                    .is_quorum(stakes.sum_stake(approvers.iter().copied().chain([self.config.validator])))
        })
    }

    fn is_startup_peer(&self, peer: ValidatorId) -> bool {
        self.config.startup_peers.as_ref().is_some_and(|neighbors| neighbors.contains(&peer))
    }

    /// Returns the peers whose replies suffice in place of a quorum's.
    fn get_startup_peers(&self) -> Option<&[ValidatorId]> {
        self.config.startup_peers.as_deref().filter(|_| self.recovery.phase == RecoveryPhase::Starting)
    }

    /// Returns the stake of all startup peers, and of those that have replied.
    fn sum_neighbor_stakes(&self) -> (u64, u64) {
        let neighbors =
            self.get_startup_peers().unwrap_or_default().iter().copied().filter(|peer| self.is_peer(*peer));
        let replied = neighbors.clone().filter(|peer| self.recovery.replied.contains(peer));
        (self.get_current_stakes().sum_stake(neighbors), self.get_current_stakes().sum_stake(replied))
    }

    /// Moves on from [`RecoveryPhase::CollectingReplies`] once a quorum of other validators has replied (R3).
    fn set_fence(&mut self) {
        let faults = &self.faults;
        if faults.is_removed(SafetyRule::RecoverAfterDiskLoss) {
            self.state.is_recovering = false;
            self.recovery.phase = RecoveryPhase::Starting;
            return;
        }
        let sum_replied_stake = |stakes: &StakeTable| {
            let count_self = |stake| stake + stakes.get_stake(self.config.validator);
            let stake = stakes.sum_stake(self.recovery.replied.iter().copied());
            faults.apply_mutation(SafetyRule::RecoveryExcludesSelf, stake, count_self)
        };
        if let Some(fence) = compute_fence(&self.protocol, &self.state, sum_replied_stake) {
            let fence = faults.apply_mutation(SafetyRule::FenceAboveProvenWindow, fence, |fence| fence - 1);
            self.recovery.phase = RecoveryPhase::AwaitingCertificate { fence };
        }
    }

    /// Collects replies again if the fence belongs to a newly adopted set, which starts in `start_window` (R3).
    pub(super) fn recheck_fence(&mut self, start_window: Window) {
        if matches!(self.recovery.phase, RecoveryPhase::AwaitingCertificate { fence } if fence >= start_window)
        {
            self.recovery.phase = RecoveryPhase::CollectingReplies;
        }
    }

    /// Ends R3 once the highest certificate is above `fence`.
    fn resume_above(&mut self, fence: Window) {
        if self.recovery.is_replayed && self.faults.permits(check_resumption(&self.state, fence)) {
            self.state.is_recovering = false;
            self.state.raise_fence(fence);
            self.state.reserved_slot = self.state.reserved_slot.max(get_last_slot(self.state.get_window()));
            self.leader.forfeit_up_to(self.state.reserved_slot);
            self.outputs.request_persist();
            self.start_signing();
        }
    }

    fn start_signing(&mut self) {
        self.recovery.phase = RecoveryPhase::Active;
        self.restart_timer();
    }

    /// Asks the peers that have not replied, with exponential backoff, and returns the time of the next attempt.
    fn request_replies(&mut self) -> Duration {
        if self.recovery.next_request_at <= self.now {
            let request = Message::StartupRequest { nonce: self.config.nonce_seed };
            if self.recovery.request_count == 0 && self.state.is_recovering {
                self.outputs.request_persist(); // R3's marker.
            }
            let stakes = self.protocol.get_stakes(Window::MAX);
            let request_limit = get_neighbor_request_limit(stakes.get_validator_count());
            // Once enough have replied, only the replay remains, and further replies would take its CPU time.
            let has_enough_replies = self.recovery.grace_deadline.is_some();
            let neighbors = (self.get_startup_peers())
                .filter(|_| has_enough_replies || self.recovery.request_count < request_limit);
            if neighbors.is_none() && self.recovery.replied.is_empty() {
                self.outputs.broadcast_message(Some(request));
            } else {
                let is_accepted = self.is_process_accepted();
                for peer in neighbors.map_or_else(|| stakes.iter_validators().collect(), <[_]>::to_vec) {
                    let needs_approval = !is_accepted && !self.recovery.approvers.contains(&peer);
                    if self.is_peer(peer) && (needs_approval || !self.recovery.replied.contains(&peer)) {
                        self.outputs.send_message(peer, request.clone());
                    }
                }
            }
            // A request makes its receiver forget our announcement.
            self.announce_support(&self.config.clone().repair_peers);
            let interval = self.protocol.window_timeout / 2 * (1 << self.recovery.request_count.min(2));
            self.recovery.next_request_at = self.now + interval;
            self.recovery.request_count += 1;
        }
        self.recovery.next_request_at
    }
}
