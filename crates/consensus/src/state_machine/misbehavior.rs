//! The Byzantine behaviors of the feature `fault-injection`. Default builds compile them to nothing.

use bytes::Bytes;
use mesa_types::{Block, BlockHeader, Hash, Vote};

use super::Core;
use crate::interface::Output;
use crate::message::{Message, Proposal};
use crate::statement::Veto;

impl Core {
    /// Sends the odd peers an empty block for the slot of `proposal`, ahead of the real one.
    pub(super) fn inject_equivocation(&mut self, proposal: &Proposal) {
        if !self.faults.is_active(|faults| faults.equivocate) {
            return;
        }
        let header = *proposal.block.get_header();
        let header =
            BlockHeader { timestamp_ms: header.timestamp_ms ^ 1, payload_hash: Hash::digest(&[]), ..header };
        let Ok(block) = Block::new(&self.protocol.chain_id, header, Bytes::new()) else { return };
        let signature = self.authenticator.sign_proposal(block.get_id());
        let twin = Proposal { block, signature, ..proposal.clone() };
        for to in self.config.repair_peers.iter().filter(|peer| peer.0 % 2 == 1) {
            self.outbox.push(Output::SendProposal { to: *to, proposal: twin.clone() });
        }
    }

    /// Sends a false veto for the block of `vote`, and returns the vote to sign.
    pub(super) fn inject_dissent(&mut self, vote: Vote) -> Vote {
        let compute_wrong_hash = || Hash::digest(&[b"wrong", &vote.result_hash.0]);
        if self.faults.is_active(|faults| faults.send_false_vetoes) {
            let auditor_result_hash =
                if self.config.validator.0 % 2 == 1 { compute_wrong_hash() } else { vote.result_hash };
            let veto =
                self.sign_statement(Veto { slot: vote.slot, block_id: vote.block_id, auditor_result_hash });
            self.outbox.broadcast_message(Some(Message::Veto(veto)));
        }
        if self.faults.is_active(|faults| faults.vote_wrong_hash) {
            return Vote { result_hash: compute_wrong_hash(), ..vote };
        }
        vote
    }
}
