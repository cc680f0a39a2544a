//! Forms and verifies block certificates and confirmations, and follows what they prove (W1, V1).

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mesa_types::{BlockId, Confirmation, QuorumSignature, Slot, ValidatorId, Vote};

use super::Core;
use crate::message::Message;
use crate::rules::SafetyRule;
use crate::safety_state::HaltReason;
use crate::statement::{Ack, BlockCertificate, Signed, Statement};
use crate::tree::Node;
use crate::window::is_last_slot;

/// Certificates this far below the highest confirmation enable nothing, so they are not verified or kept.
const RETAINED_SLOTS: u64 = 16;
const MAX_PENDING_CONFIRMATIONS: usize = 512;

#[derive(Clone)]
pub(super) struct Certificates {
    pub certified: BTreeSet<(Slot, BlockId)>,
    /// Confirmations of blocks that have not been reported as confirmed.
    pub pending_confirmations: BTreeMap<(Slot, BlockId), Confirmation>,
    /// The confirmation of the confirmed tip, unless that is the block that the core started from.
    pub tip_confirmation: Option<Confirmation>,
    pub highest_confirmed_slot: Slot,
    /// The number of certificates of any kind that were recorded since the start.
    pub obtained_count: u64,
}

impl Certificates {
    pub fn new(base: &Node) -> Self {
        Self {
            certified: BTreeSet::new(),
            pending_confirmations: BTreeMap::new(),
            tip_confirmation: None,
            highest_confirmed_slot: base.slot,
            obtained_count: 0,
        }
    }

    pub fn get_lowest_relevant_slot(&self) -> Slot {
        Slot(self.highest_confirmed_slot.0.saturating_sub(RETAINED_SLOTS))
    }

    pub fn is_certified(&self, node: &Node) -> bool {
        node.slot == Slot::GENESIS || self.certified.contains(&(node.slot, node.id))
    }
}

impl Core {
    /// Applies the persisted certificates to the volatile state.
    pub(super) fn restore_certificates(&mut self) {
        let certificate = self.state.highest_certificate.clone();
        match &*certificate {
            BlockCertificate::Genesis(_) => {}
            BlockCertificate::Acks(..) => self.record_certificate(certificate),
            BlockCertificate::Votes(confirmation) => self.record_confirmation(confirmation.clone()),
        }
        if let Some(certificate) = self.state.highest_timeout_certificate.clone() {
            self.record_timeout_certificate(certificate);
        }
    }

    pub(super) fn handle_ack(&mut self, from: ValidatorId, signed: Signed<Ack>) {
        let ack = signed.statement;
        if let Some(quorum) = self.acks.collect_quorum(from, signed) {
            let certificate = Arc::new(BlockCertificate::Acks(ack, quorum));
            self.publish_collected(&certificate);
            self.record_certificate(certificate);
        }
    }

    pub(super) fn handle_vote(&mut self, from: ValidatorId, signed: Signed<Vote>) {
        let vote = signed.statement;
        if let Some(signature) = self.votes.collect_quorum(from, signed) {
            let confirmation = Confirmation { vote, signature };
            self.publish_collected(&Arc::new(BlockCertificate::Votes(confirmation.clone())));
            self.record_confirmation(confirmation);
        }
        let local_hash = self.tree.get(vote.block_id).and_then(|node| node.result_hash);
        if local_hash.is_some_and(|local_hash| local_hash != vote.result_hash) {
            self.compare_results(vote.block_id);
        }
    }

    /// Verifies and applies a peer's certificate, unless it tells us nothing new.
    pub(super) fn apply_certificate(&mut self, certificate: &Arc<BlockCertificate>) {
        match &**certificate {
            BlockCertificate::Genesis(_) => {}
            BlockCertificate::Votes(confirmation) => self.apply_confirmation(confirmation),
            BlockCertificate::Acks(ack, quorum) => {
                if self.is_new_certificate(ack.slot, ack.block_id) && self.verify_quorum(ack, quorum) {
                    self.publish_collected(certificate);
                    self.record_certificate(certificate.clone());
                }
            }
        }
    }

    /// Verifies and applies a confirmation, unless it tells us nothing new.
    pub(super) fn apply_confirmation(&mut self, confirmation: &Confirmation) {
        let Vote { slot, block_id, .. } = confirmation.vote;
        let is_new = slot > self.execution.reported_slot
            && !self.certificates.pending_confirmations.contains_key(&(slot, block_id));
        if (is_new || slot > self.state.highest_certificate.get_slot())
            && self.verify_quorum(&confirmation.vote, &confirmation.signature)
        {
            self.publish_collected(&Arc::new(BlockCertificate::Votes(confirmation.clone())));
            self.record_confirmation(confirmation.clone());
        }
    }

    fn is_new_certificate(&self, slot: Slot, block_id: BlockId) -> bool {
        let is_relevant = slot >= self.certificates.get_lowest_relevant_slot();
        slot > self.state.highest_certificate.get_slot()
            || (is_relevant && !self.certificates.certified.contains(&(slot, block_id)))
    }

    fn verify_quorum<S: Statement>(&mut self, statement: &S, quorum: &QuorumSignature) -> bool {
        let is_valid = self.get_verifier().verify_quorum(statement, quorum);
        self.counters.invalid_signature_count += u64::from(!is_valid);
        is_valid
    }

    fn record_certificate(&mut self, certificate: Arc<BlockCertificate>) {
        let (slot, block_id) = (certificate.get_slot(), certificate.get_block_id());
        if !self.is_new_certificate(slot, block_id) {
            return;
        }
        self.certificates.obtained_count += 1;
        self.certificates.certified.insert((slot, block_id));
        self.acks.complete_statement(Ack { slot, block_id });
        let previous_window = self.state.get_window();
        // V1: the block becomes votable in the same step that raises the highest certificate.
        if slot > self.state.highest_certificate.get_slot() {
            self.state.highest_certificate = certificate.clone();
            self.acks.raise_floor(slot.0.saturating_sub(RETAINED_SLOTS));
        }
        self.mark_votable(slot, block_id, true);
        self.measure_transit(block_id);
        self.compare_results(block_id);
        let enters_window = self.state.get_window() > previous_window;
        if enters_window || is_last_slot(slot) {
            self.rebroadcast_proof(Message::Certificate(certificate));
        }
        if enters_window {
            self.measure_completed_window(previous_window, block_id);
            self.enter_window();
        }
    }

    /// W1. A rebroadcast tells peers that we can lead (W4), so a validator that cannot sign sends none.
    pub(super) fn rebroadcast_proof(&mut self, proof: Message) {
        if self.can_sign() {
            self.outputs.defer_broadcast(proof, self.now);
        }
    }

    fn record_confirmation(&mut self, confirmation: Confirmation) {
        let Vote { slot, block_id, .. } = confirmation.vote;
        self.votes.complete_statement(confirmation.vote);
        if self.is_new_certificate(slot, block_id) {
            self.record_certificate(Arc::new(BlockCertificate::Votes(confirmation.clone())));
        }
        if slot > self.execution.reported_slot {
            let pending = &mut self.certificates.pending_confirmations;
            pending.insert((slot, block_id), confirmation);
            // A lagging validator needs the lowest confirmations next and the highest as its target.
            if pending.len() > MAX_PENDING_CONFIRMATIONS
                && let Some(key) = pending.keys().nth_back(1).copied()
            {
                pending.remove(&key);
            }
        }
        // One that was evicted at once can be sent again, so it earns no refund.
        self.certificates.obtained_count +=
            u64::from(self.certificates.pending_confirmations.contains_key(&(slot, block_id)));
        if slot > self.certificates.highest_confirmed_slot {
            self.certificates.highest_confirmed_slot = slot;
            self.timer.reset_backoff();
            let lowest_slot = self.certificates.get_lowest_relevant_slot();
            while self.certificates.certified.first().is_some_and(|(slot, _)| *slot < lowest_slot) {
                self.certificates.certified.pop_first();
            }
        }
    }

    /// Extends the confirmed chain to the highest confirmed block in the tree, and halts on a conflict (H1).
    pub(super) fn extend_confirmed_chain(&mut self) {
        let tip = self.tree.get_confirmed_tip();
        let pending = self.certificates.pending_confirmations.range((tip.slot, BlockId::ZERO)..);
        let highest =
            pending.rev().find(|((_, id), _)| self.tree.get(*id).is_some_and(|node| node.is_viable));
        if let Some(((_, id), confirmation)) = highest.filter(|((_, id), _)| *id != tip.id) {
            self.certificates.tip_confirmation = Some(confirmation.clone());
            self.tree.confirm_block(*id);
        }
        let tip = self.tree.get_confirmed_tip();
        let mut certified = self.certificates.certified.range((tip.slot, BlockId::ZERO)..);
        if let Some((_, block_id)) =
            certified.find(|(_, id)| self.tree.get(*id).is_some_and(|node| !node.is_viable))
            && !self.faults.is_removed(SafetyRule::HaltOnConflict)
        {
            self.enter_halt(HaltReason::ConflictingCertificate { block_id: *block_id, confirmed_id: tip.id });
        }
    }

    /// Returns the highest certified block in the tree, or the confirmed tip if that is higher.
    pub(super) fn get_anchor(&self) -> &Node {
        let tip = self.tree.get_confirmed_tip();
        let certified = self.certificates.certified.range((tip.slot, BlockId::ZERO)..);
        certified.rev().filter_map(|(_, id)| self.tree.get(*id)).find(|node| node.is_viable).unwrap_or(tip)
    }

    /// Returns the block with the highest slot that descends from the anchor.
    pub(super) fn get_head(&self) -> &Node {
        let anchor = self.get_anchor();
        self.tree
            .iter_from(anchor.slot)
            .rev()
            .find(|node| self.tree.descends_from(node, anchor))
            .unwrap_or(anchor)
    }
}
