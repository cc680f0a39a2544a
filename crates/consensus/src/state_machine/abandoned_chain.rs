//! Keeps the certificates of a chain that a restart has abandoned (R4) from other validators. They stay valid,
//! and whoever adopts one as its highest waits for blocks that do not extend its chain.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mesa_types::{Slot, ValidatorId};

use super::Core;
use crate::interface::RecoveryPhase;
use crate::message::RestartReply;
use crate::safety_state::{HaltReason, SafetyState};
use crate::statement::BlockCertificate;
use crate::window::{Window, get_window};

#[derive(Clone)]
pub(super) struct AbandonedChain {
    /// The highest certificate on disk at the start. It is older than every reply.
    stored_certificate: Arc<BlockCertificate>,
    /// Its signers that have replied from an earlier window.
    reset_signers: BTreeSet<ValidatorId>,
    /// The disk has applied a restart plan, now or earlier.
    pub has_applied_plan: bool,
    /// The replies with a certificate far above our window.
    deferred_replies: BTreeMap<ValidatorId, RestartReply>,
    /// The peers that were asked for ranges while a plan was pending.
    range_peers: BTreeSet<ValidatorId>,
}

impl AbandonedChain {
    pub fn new(state: &SafetyState) -> Self {
        Self {
            stored_certificate: state.highest_certificate.clone(),
            reset_signers: BTreeSet::new(),
            has_applied_plan: false,
            deferred_replies: BTreeMap::new(),
            range_peers: BTreeSet::new(),
        }
    }
}

impl Core {
    /// Whether the validator has missed a restart. It then answers no peer.
    pub(super) fn is_chain_abandoned(&self) -> bool {
        matches!(self.state.halt, Some(HaltReason::AbandonedCertificate { .. }))
    }

    /// Notes that `peer` is asked for a range, which may reach beyond the plan's block.
    pub(super) fn record_range_peer(&mut self, peer: ValidatorId) {
        if self.abandoned.has_applied_plan && self.state.is_restart_pending() {
            self.abandoned.range_peers.insert(peer);
        }
    }

    /// Whether the block at `slot` may be an abandoned one that `from` has served above a pending plan. It can look
    /// like the first new block, so only the sender's R2 reply tells them apart.
    pub(super) fn is_block_excluded(&self, from: ValidatorId, slot: Slot) -> bool {
        self.abandoned.range_peers.contains(&from)
            && self.state.is_restart_pending()
            && slot > self.state.get_certified_slot()
            && !self.recovery.has_replied(from)
    }

    fn holds_over_one_third(&self, window: Window, validators: impl Iterator<Item = ValidatorId>) -> bool {
        let stakes = self.protocol.get_stakes(window);
        stakes.sum_stake(validators) > stakes.get_total_stake() / 3
    }

    /// Returns whether `from` has signed our stored certificate, and yet replies from an earlier window. Only a plan
    /// takes a correct validator back (R1), so over 1/3 of the stake show that one has abandoned the certificate.
    pub(super) fn detect_reset_signer(&mut self, from: ValidatorId, reply: &RestartReply) -> bool {
        let certificate = self.abandoned.stored_certificate.clone();
        let quorum = match &*certificate {
            BlockCertificate::Genesis(_) => return false,
            BlockCertificate::Acks(_, quorum) => quorum,
            BlockCertificate::Votes(confirmation) => &confirmation.signature,
        };
        let (slot, window) = (certificate.get_slot(), get_window(certificate.get_slot()));
        let after_timeout =
            reply.timeout_certificate.as_ref().map_or(0, |proof| proof.window.saturating_add(1));
        // A validator signs at most one window above its entry proof, except for a plan's block below the fence.
        let is_reset = self.recovery.phase == RecoveryPhase::Starting
            && window > self.state.fence
            && reply.certificate.get_proven_window().max(after_timeout) < window - 1
            && quorum.signers.iter().any(|signer| signer == from);
        if is_reset {
            self.abandoned.reset_signers.insert(from);
            if self.holds_over_one_third(window, self.abandoned.reset_signers.iter().copied()) {
                self.enter_halt(HaltReason::AbandonedCertificate { slot });
            }
        }
        is_reset
    }

    /// Returns the replies to apply now. After a restart, those far above our window count only once over 1/3 of the
    /// stake has sent one. A validator that has passed its own restart exchange also broadcasts its certificate.
    pub(super) fn release_replies(
        &mut self,
        from: ValidatorId,
        reply: &RestartReply,
    ) -> BTreeMap<ValidatorId, RestartReply> {
        let window = self.state.get_window();
        if !self.abandoned.has_applied_plan || get_window(reply.certificate.get_slot()) <= window + 1 {
            self.abandoned.deferred_replies.remove(&from);
            return BTreeMap::from([(from, reply.clone())]);
        }
        self.abandoned.deferred_replies.insert(from, reply.clone());
        if !self.holds_over_one_third(window, self.abandoned.deferred_replies.keys().copied()) {
            return BTreeMap::new();
        }
        // Only the lowest of them is no higher than a correct validator's.
        let replies = self.abandoned.deferred_replies.values();
        let lowest = replies.map(|reply| &reply.certificate).min_by_key(|certificate| certificate.get_slot());
        let max_window = lowest.map_or(0, |certificate| get_window(certificate.get_slot())) + 1;
        let is_near = |_: &ValidatorId, reply: &mut RestartReply| {
            get_window(reply.certificate.get_slot()) <= max_window
        };
        self.abandoned.deferred_replies.extract_if(.., is_near).collect()
    }
}
