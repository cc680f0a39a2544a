//! Sends each peer the inputs that take longest to refuse: invalid aggregates, and proposals with invalid proofs.

use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::window::get_window;
use mesa_consensus::{
    Ack, Authenticator, BlockCertificate, Message, PartialSignature, Proofs, Proposal, Signed, Timeout,
    TimeoutCertificate,
};
use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::{Block, BlockHeader, BlockId, Hash, Slot, Vote};
use rand::Rng;

use super::forged_signatures::forge_quorum;
use super::{Behavior, Context, Packet, Transmission};

/// With 40 validators, this many proposals take 1.3 slots to verify.
const INPUTS_PER_SLOT: usize = 8;

#[derive(Default)]
pub(super) struct InvalidProofs {
    last_voted_slot: Slot,
}

/// Builds a timeout certificate with one group per validator, of which only the last is invalid.
fn forge_timeout_certificate(context: &Context, window: u64) -> TimeoutCertificate {
    let Context { authenticator, chain_id, .. } = context;
    let sign_group = |high_slot| {
        let share = authenticator.sign_statement(chain_id, Timeout { window, high_slot }).signature;
        (high_slot, authenticator.combine_parts(&[&share]).expect("the share is well formed"))
    };
    let last_slot = authenticator.validator_count as u64;
    let groups = (1..last_slot).map(Slot).map(sign_group).chain([(Slot(last_slot), forge_quorum(context))]);
    TimeoutCertificate {
        window,
        groups: groups.collect(),
        certificate: BlockCertificate::Genesis(BlockId(chain_id.0)),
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
    let timeout_certificate = Some(Arc::new(forge_timeout_certificate(context, get_window(header.slot))));
    Proposal {
        leader: context.authenticator.validator,
        signature: context.authenticator.sign_proposal(block.get_id()),
        block,
        proofs: Arc::new(Proofs { timeout_certificate, ..Proofs::default() }),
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
