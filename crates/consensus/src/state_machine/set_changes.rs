//! Adopts validator sets (C1), and signs only where the set is known (C3, C4).

use std::sync::Arc;
use std::time::Duration;

use mesa_types::{BlockId, SetProof, Slot, ValidatorId};

use super::Core;
use crate::budget::Bucket;
use crate::message::Message;
use crate::protocol::Protocol;
use crate::rules::{SafetyRule, require};
use crate::stake::StakeTable;
use crate::tree::Node;
use crate::window::{Window, get_window};

/// Older builds discard a frame with a set request, and no earlier version can schedule a set.
const FIRST_CHANGE_RULES_VERSION: u8 = 3;
/// C4 applies to this many windows below the signing limit.
const SLOWDOWN_WINDOWS: u64 = 64;
const WINDOWS_PER_DOUBLING: u64 = 2;
/// The last windows below the signing limit always get the doubled timeout, because the network can make every leader
/// appear silent, or limit every window to one confirmed block.
const RESERVED_WINDOWS: u64 = 32;

impl Core {
    /// Returns the network's parameters, with every set that this validator has adopted.
    pub fn get_protocol(&self) -> &Arc<Protocol> {
        &self.protocol
    }

    pub(super) fn get_current_stakes(&self) -> &StakeTable {
        self.protocol.get_stakes(self.state.get_window())
    }

    pub(super) fn has_stake(&self, validator: ValidatorId, window: Window) -> bool {
        self.protocol.get_stakes(window).get_stake(validator) > 0
    }

    pub(super) fn record_scheduled_set(&mut self, block_id: BlockId, start_slot: Slot) {
        if let Some(node) = self.tree.get_mut(block_id) {
            node.set_start_slot = start_slot;
        }
    }

    /// Returns the first window of the set that the chain of the executed `node` schedules, unless we have adopted it.
    pub(super) fn find_unadopted_start(&self, node: &Node) -> Option<Window> {
        let is_unadopted = node.set_start_slot > self.protocol.get_latest_set().start_slot;
        is_unadopted.then(|| get_window(node.set_start_slot))
    }

    /// Returns the first window in which the chain of our highest certificate may start a set that we have not adopted.
    fn compute_signing_limit(&self) -> Window {
        let certificate = &self.state.highest_certificate;
        let tip = self.tree.get(certificate.get_block_id()).unwrap_or_else(|| self.tree.get_confirmed_tip());
        self.compute_chain_limit(tip, (tip.slot < certificate.get_slot()).then_some(tip.slot))
    }

    /// Returns the first window in which the chain of `tip` may start a set that we have not adopted. Each unexecuted
    /// block may schedule one, and so may a missing block from `unknown_slot` on.
    fn compute_chain_limit(&self, tip: &Node, mut unknown_slot: Option<Slot>) -> Window {
        let mut start = None;
        for node in self.tree.iter_ancestors(tip) {
            if node.result_hash.is_some() {
                start = self.find_unadopted_start(node);
                break;
            }
            unknown_slot = Some(node.slot);
        }
        let Protocol { min_delay_windows, epoch_length, .. } = *self.protocol;
        let earliest_start =
            unknown_slot.map(|slot| (get_window(slot) + min_delay_windows).next_multiple_of(epoch_length));
        start.or(earliest_start).unwrap_or(Window::MAX)
    }

    /// C3. No quorum of a replaced set can form, so a certificate proves the set of its whole epoch.
    pub(super) fn is_set_known(&self, window: Window) -> bool {
        let timeout_window = self.state.highest_timeout_certificate.as_ref().map_or(0, |proof| proof.window);
        let certified_window = get_window(self.state.highest_certificate.get_slot()).max(timeout_window);
        window < (certified_window + 1).next_multiple_of(self.protocol.epoch_length)
            || self.faults.permits(require(window < self.compute_signing_limit(), SafetyRule::SetIsKnown))
    }

    /// C4: returns the timeout of `window` if it is shortly before the signing limit. No block could finalize a change
    /// once timeout certificates had reached that limit. A validator that only lags applies nothing.
    pub(super) fn compute_slowdown_timeout(&self, window: Window) -> Option<Duration> {
        let distance = self.count_remaining_windows(window)?;
        let index = SLOWDOWN_WINDOWS.min(self.protocol.min_delay_windows / 2).checked_sub(distance + 1)?;
        Some(self.protocol.window_timeout * (1 << (index / WINDOWS_PER_DOUBLING)))
    }

    /// C4: whether `window` keeps the timeout of W3, because it has a confirmation, or waiting cannot give it one.
    pub(super) fn is_exempt_from_slowdown(&self, window: Window) -> bool {
        let has_failed = || {
            self.get_peer_status(self.predict_leader(window)).is_silent
                || self.is_abandoned_by_one_third(window)
        };
        self.count_remaining_windows(window) >= Some(RESERVED_WINDOWS)
            && (get_window(self.certificates.highest_confirmed_slot) >= window
                || (self.config.uses_early_timeouts && has_failed()))
    }

    /// Returns the number of windows between `window` and the signing limit that C4 uses.
    fn count_remaining_windows(&self, window: Window) -> Option<u64> {
        self.tree.get(self.state.highest_certificate.get_block_id())?;
        let starts = self.iter_certifiable().map(|node| self.compute_chain_limit(node, None));
        starts.fold(self.compute_signing_limit(), Window::min).checked_sub(window + 1)
    }

    /// Iterates over the acked blocks whose certificate can appear at any time, and would set the signing limit.
    fn iter_certifiable(&self) -> impl Iterator<Item = &Node> {
        self.tree.iter_from(self.state.get_certified_slot()).filter(|node| node.is_acked && node.is_viable)
    }

    /// Iterates over the acked blocks whose execution may end C4's slowdown of the current window.
    pub(super) fn iter_slowdown_causes(&self) -> impl Iterator<Item = &Node> {
        self.iter_certifiable().filter(|node| {
            node.result_hash.is_none()
                && !self.execution.is_in_use(node)
                && self.compute_slowdown_timeout(self.state.get_window()).is_some()
        })
    }

    /// Asks `peer` for the successor of our latest set.
    pub(super) fn request_next_set(&mut self, peer: ValidatorId) {
        let number = self.protocol.get_latest_set().number + 1;
        self.outputs.send_message(peer, Message::SetRequest { number });
    }

    /// Asks the next repair peer, because the others may have left a stalled window under a set that we lack.
    pub(super) fn poll_next_set(&mut self) {
        if self.get_head().rules_version >= FIRST_CHANGE_RULES_VERSION
            && let Some(peer) = self.choose_repair_peer()
        {
            self.request_next_set(peer);
        }
    }

    pub(super) fn serve_set_proof(&mut self, to: ValidatorId, number: u32) {
        if let Some(proof) = self.protocol.get_set_proof(number) {
            self.outputs.send_message(to, Message::SetProof(proof.clone()));
        }
    }

    /// Applies a peer's proof, although the certificates of its set may have exhausted the peer's other buckets.
    pub(super) fn handle_set_proof(&mut self, from: ValidatorId, proof: &Arc<SetProof>) {
        if let Some((true, _)) = self.run_charged(from, Bucket::Proofs, |core| core.apply_set_proof(proof)) {
            self.request_next_set(from);
        }
    }

    /// C1. Returns whether `proof` is valid, and its set is the successor of our latest one.
    pub(super) fn apply_set_proof(&mut self, proof: &Arc<SetProof>) -> bool {
        if proof.set.number != self.protocol.get_latest_set().number + 1 {
            return false;
        }
        if !self.get_verifier().verify_set_proof(proof) || !self.authenticators.append_set(&proof.set) {
            self.counters.invalid_signature_count += 1;
            return false;
        }
        let previous = self.protocol.clone();
        Protocol::append_proof(&mut self.protocol, proof);
        self.tree.set_protocol(self.protocol.clone());
        self.acks.adopt_set(&self.protocol, &self.authenticators);
        self.votes.adopt_set(&self.protocol, &self.authenticators);
        self.timeouts.adopt_set(&self.protocol, &self.authenticators);
        self.vetoes.adopt_set(&self.protocol, &self.authenticators);
        self.peers.clear_debts();
        for (index, member) in (0..).zip(&proof.set.members) {
            let replaced = previous.get_latest_set().members.get(usize::from(index));
            if replaced.is_none_or(|replaced| replaced.info.key != member.info.key) {
                self.add_validator(ValidatorId(index));
            }
        }
        self.recheck_fence(get_window(proof.set.start_slot));
        self.certificates.obtained_count += 1;
        true
    }

    /// Forgets what an earlier holder of the id `validator` did.
    fn add_validator(&mut self, validator: ValidatorId) {
        self.pacing.reset_peer(validator);
        self.peers.forget_peer(validator);
        self.substitution.forget_peer(validator);
        self.disputes.forget_peer(validator);
        self.recovery.forget_peer(validator);
        self.upgrade.announcements.forget_peer(validator);
        let is_direct_peer = self.config.startup_peers.is_none() && self.is_peer(validator);
        if is_direct_peer && !self.config.repair_peers.contains(&validator) {
            Arc::make_mut(&mut self.config).repair_peers.push(validator);
        }
    }
}
