//! Sends each peer the inputs that take longest to refuse: invalid aggregates, and proposals with invalid proofs.

use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::window::get_window;
use mesa_consensus::{
    Ack, Authenticator, BlockCertificate, Message, PartialSignature, Proofs, Proposal, Signed,
    TimeoutCertificate,
};
use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::{Block, BlockHeader, BlockId, Confirmation, Hash, Slot, Vote};
use rand::Rng;

use super::forged_signatures::forge_quorum;
use super::{Behavior, Context, Packet, Transmission};

/// With 40 validators, this many proposals and aggregates take 1.8 slots to verify.
const INPUTS_PER_SLOT: usize = 16;

#[derive(Default)]
pub(super) struct InvalidProofs {
    last_voted_slot: Slot,
}

/// Builds all three proofs of a block at `slot`. Each is new to its receiver and names every validator.
fn forge_proofs(context: &Context, slot: Slot, vote: Vote) -> Proofs {
    let certificate = BlockCertificate::Acks(Ack { slot, block_id: vote.block_id }, forge_quorum(context));
    let timeout_certificate = TimeoutCertificate {
        window: get_window(slot),
        groups: vec![(Slot::GENESIS, forge_quorum(context))],
        certificate: BlockCertificate::Genesis(BlockId(context.chain_id.0)),
    };
    Proofs {
        confirmation: Some(Confirmation { vote: Vote { slot, ..vote }, signature: forge_quorum(context) }),
        certificate: Some(Arc::new(certificate)),
        timeout_certificate: Some(Arc::new(timeout_certificate)),
    }
}

fn forge_proposal(context: &mut Context, vote: Vote) -> Proposal {
    let header = BlockHeader {
        rules_version: FIRST_RULES_VERSION,
        slot: Slot(vote.slot.0 + 2 * Slot::PER_WINDOW),
        height: vote.slot.0 + 1,
        parent_id: vote.block_id,
        confirmed_id: vote.block_id,
        timestamp_ms: context.random.random(),
        payload_hash: Hash::digest(&[]),
    };
    let block = Block::new(&context.chain_id, header, Bytes::new()).expect("the payload is empty");
    Proposal {
        leader: context.authenticator.validator,
        signature: context.authenticator.sign_proposal(block.get_id()),
        block,
        proofs: Arc::new(forge_proofs(context, header.slot, vote)),
    }
}

impl Behavior for InvalidProofs {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let Packet::Messages(messages) = &transmission.packet else { return vec![transmission] };
        let new_vote = messages.iter().find_map(|message| match message {
            Message::Vote(signed) if signed.statement.slot > self.last_voted_slot => Some(signed.statement),
            _ => None,
        });
        let Some(vote) = new_vote else { return vec![transmission] };
        self.last_voted_slot = vote.slot;
        let mut transmissions = vec![transmission.clone()];
        for _ in 0..INPUTS_PER_SLOT {
            let proposal = transmission.with_proposal(forge_proposal(context, vote));
            transmissions.extend(
                context.iter_validators().map(|to| Transmission { to: Some(to), ..proposal.clone() }),
            );
        }
        let statement = Ack { slot: Slot(vote.slot.0 + 2), block_id: vote.block_id };
        let ack =
            Message::Ack(Signed { statement, signature: PartialSignature::Aggregate(forge_quorum(context)) });
        transmissions
            .push(Transmission { to: None, ..transmission.with_messages(vec![ack; INPUTS_PER_SLOT]) });
        transmissions
    }
}
