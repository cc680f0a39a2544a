//! The Byzantine behaviors of the feature `fault-injection`. Default builds compile them to nothing.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_types::{Block, BlockHeader, Hash, Slot, ValidatorId, Vote};

use super::Core;
use crate::interface::Output;
use crate::message::{Message, Proofs, Proposal};
use crate::statement::{Ack, PartialSignature, Signed, Timeout, TimeoutCertificate, Veto};
use crate::window::{get_window, is_last_slot};

/// The deep vetoer repeats itself after this many slots, which is just under the finality depth.
const DEEP_VETO_INTERVAL_SLOTS: u64 = 26;
/// At 16 ms slots, this many proposals per slot would occupy a consensus thread that verified each one's proofs.
const INVALID_PROPOSALS_PER_SLOT: u64 = 6;
const INVALID_ACK_INTERVAL_SLOTS: u64 = 64;

/// Our own proposals, with the times at which a slow leader sends them.
#[derive(Clone, Default)]
pub(super) struct DelayedProposals(VecDeque<(Duration, Proposal)>);

fn compute_wrong_hash(hash: Hash) -> Hash {
    Hash::digest(&[b"wrong", &hash.0])
}

impl Core {
    /// Sends our own proposal to everyone, unless a fault withholds, delays or duplicates it.
    pub(super) fn disseminate_proposal(&mut self, proposal: &Proposal) {
        let header = *proposal.block.get_header();
        let mut delay = self.faults.get_proposal_delay();
        let mut twin_recipients = Vec::new();
        if self.faults.is_active(|faults| faults.equivocate) {
            twin_recipients.extend(self.config.repair_peers.iter().filter(|peer| peer.0 % 2 == 1));
        }
        if self.faults.is_active(|faults| faults.split_last_block) && is_last_slot(header.slot) {
            let successor = self.predict_leader(get_window(header.slot) + 1);
            twin_recipients.extend(self.is_peer(successor).then_some(successor));
            delay += self.protocol.slot_duration / 4;
        }
        if !twin_recipients.is_empty() {
            let twin = self.sign_empty_block(BlockHeader { timestamp_ms: header.timestamp_ms + 1, ..header });
            self.send_proposal_to(&twin_recipients, Proposal { proofs: proposal.proofs.clone(), ..twin });
        }
        match delay {
            _ if self.faults.is_active(|faults| faults.withhold_blocks) => {}
            Duration::ZERO => self.outputs.push(Output::Disseminate(proposal.clone())),
            _ => self.delayed_proposals.0.push_back((self.now + delay, proposal.clone())),
        }
    }

    pub(super) fn advance_delayed_proposals(&mut self) -> Option<Duration> {
        while let Some((_, proposal)) = self.delayed_proposals.0.pop_front_if(|(time, _)| *time <= self.now) {
            self.outputs.push(Output::Disseminate(proposal));
        }
        self.delayed_proposals.0.front().map(|(time, _)| *time)
    }

    /// Sends the false vetoes and proofs that accompany `vote`, and returns the vote to sign.
    pub(super) fn inject_dissent(&mut self, vote: Vote) -> Vote {
        if self.faults.is_active(|faults| faults.send_false_vetoes) {
            let is_wrong = self.config.validator.0 % 2 == 1;
            let auditor_result_hash =
                if is_wrong { compute_wrong_hash(vote.result_hash) } else { vote.result_hash };
            self.broadcast_veto(Veto { slot: vote.slot, block_id: vote.block_id, auditor_result_hash });
        }
        if self.faults.is_active(|faults| faults.send_deep_vetoes)
            && vote.slot.0.is_multiple_of(DEEP_VETO_INTERVAL_SLOTS)
        {
            self.veto_unfinalized_blocks();
        }
        if self.faults.is_active(|faults| faults.send_invalid_proofs) {
            self.send_invalid_proofs(vote);
        }
        if self.faults.is_active(|faults| faults.vote_wrong_hash) {
            return Vote { result_hash: compute_wrong_hash(vote.result_hash), ..vote };
        }
        vote
    }

    fn broadcast_veto(&mut self, veto: Veto) {
        self.outputs.broadcast_message(Some(Message::Veto(self.sign_statement(veto))));
    }

    /// Vetoes the confirmed chain above the base, newest first, with the correct result and with a wrong one.
    fn veto_unfinalized_blocks(&mut self) {
        let nodes = self.tree.iter_ancestors(self.tree.get_confirmed_tip());
        let results = nodes.filter_map(|node| Some((node.slot, node.id, node.result_hash?)));
        for (slot, block_id, hash) in results.take(DEEP_VETO_INTERVAL_SLOTS as usize).collect::<Vec<_>>() {
            for auditor_result_hash in [hash, compute_wrong_hash(hash)] {
                self.broadcast_veto(Veto { slot, block_id, auditor_result_hash });
            }
        }
    }

    /// Sends every peer signed proposals with a forged timeout certificate, and sometimes a forged ACK aggregate.
    fn send_invalid_proofs(&mut self, vote: Vote) {
        let window = get_window(vote.slot) + 2;
        let share = self.sign_statement(Timeout { window, high_slot: Slot::GENESIS }).signature;
        let PartialSignature::Share(_, share) = share else { return };
        let validators = self.protocol.get_stakes(window).iter_validators();
        let parts: Vec<_> = validators.map(|signer| PartialSignature::Share(signer, share)).collect();
        let Some(forged) = self.authenticators.get(window).combine_parts(&parts.iter().collect::<Vec<_>>())
        else {
            return;
        };
        let Some(node) = self.tree.get(vote.block_id) else { return };
        let header = BlockHeader { parent_id: node.id, ..*node.get_proposal().block.get_header() };
        let (groups, certificate) =
            (vec![(Slot::GENESIS, forged.clone())], (*self.state.highest_certificate).clone());
        let timeout_certificate = Some(Arc::new(TimeoutCertificate { window, groups, certificate }));
        let proofs = Arc::new(Proofs { timeout_certificate, ..Proofs::default() });
        let config = self.config.clone();
        for timestamp_ms in 0..INVALID_PROPOSALS_PER_SLOT {
            let proposal = self.sign_empty_block(BlockHeader { timestamp_ms, ..header });
            self.send_proposal_to(&config.repair_peers, Proposal { proofs: proofs.clone(), ..proposal });
        }
        if vote.slot.0.is_multiple_of(INVALID_ACK_INTERVAL_SLOTS) {
            let statement = Ack { slot: Slot(vote.slot.0 + 8), block_id: vote.block_id };
            let signature = PartialSignature::Aggregate(forged);
            self.outputs.broadcast_message(Some(Message::Ack(Signed { statement, signature })));
        }
    }

    fn sign_empty_block(&self, header: BlockHeader) -> Proposal {
        let header = BlockHeader { payload_hash: Hash::digest(&[]), ..header };
        let block =
            Block::new(&self.protocol.chain_id, header, Bytes::new()).expect("an empty payload is valid");
        let signature = self.authenticators.get(get_window(header.slot)).sign_proposal(block.get_id());
        Proposal { block, leader: self.config.validator, signature, proofs: Arc::default() }
    }

    fn send_proposal_to(&mut self, recipients: &[ValidatorId], proposal: Proposal) {
        for to in recipients {
            self.outputs.push(Output::SendProposal { to: *to, proposal: proposal.clone() });
        }
    }
}
