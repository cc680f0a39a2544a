//! Claims other validators' signatures, in shares, aggregates and certificates.

use std::sync::Arc;

use mesa_consensus::window::get_window;
use mesa_consensus::{
    Ack, BlockCertificate, Message, PartialSignature, Signed, Statement, Timeout, TimeoutCertificate, Veto,
};
use mesa_types::{Confirmation, Hash, QuorumSignature, Slot, Vote};
use rand::Rng;

use super::{Behavior, Context, Packet, Transmission};

pub(super) struct ForgedSignatures;

/// Returns an aggregate that names every validator and signs something else.
pub(super) fn forge_quorum(context: &Context) -> QuorumSignature {
    context.authenticator.sign_as_all(&context.chain_id, Timeout { window: 0, high_slot: Slot(0) })
}

fn forge_signature<S: Statement>(context: &mut Context, statement: S) -> Signed<S> {
    let signature = match context
        .authenticator
        .sign_statement(&context.chain_id, Timeout { window: 0, high_slot: Slot(0) })
        .signature
    {
        PartialSignature::Share(_, share) if context.random.random_bool(0.5) => {
            PartialSignature::Share(context.choose_validator(), share)
        }
        _ => PartialSignature::Aggregate(forge_quorum(context)),
    };
    Signed { statement, signature }
}

fn forge_from_vote(context: &mut Context, vote: Vote) -> Message {
    let (wrong_vote, slot) = (Vote { result_hash: Hash::ZERO, ..vote }, Slot(vote.slot.0.saturating_add(8)));
    let certificate = BlockCertificate::Acks(Ack { slot, block_id: vote.block_id }, forge_quorum(context));
    match context.random.random_range(0..6) {
        0 => Message::Vote(forge_signature(context, vote)),
        1 => Message::Vote(forge_signature(context, wrong_vote)),
        2 => Message::Veto(forge_signature(
            context,
            Veto { slot: vote.slot, block_id: vote.block_id, auditor_result_hash: Hash::ZERO },
        )),
        3 => Message::Certificate(Arc::new(certificate)),
        4 => Message::Certificate(Arc::new(BlockCertificate::Votes(Confirmation {
            vote: wrong_vote,
            signature: forge_quorum(context),
        }))),
        _ => {
            let groups = vec![(Slot::GENESIS, forge_quorum(context))];
            Message::TimeoutCertificate(Arc::new(TimeoutCertificate {
                window: get_window(slot),
                groups,
                certificate,
            }))
        }
    }
}

impl Behavior for ForgedSignatures {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let Packet::Messages(messages) = &transmission.packet else { return vec![transmission] };
        let rewrite_message = |message: &Message| match message {
            Message::Ack(signed) => Message::Ack(forge_signature(context, signed.statement)),
            Message::Vote(signed) => forge_from_vote(context, signed.statement),
            Message::Timeout(signed, certificate) if context.random.random_bool(0.5) => {
                Message::Timeout(forge_signature(context, signed.statement), certificate.clone())
            }
            // A genuine signature of a `high_slot` that no certificate backs.
            Message::Timeout(signed, certificate) => {
                let timeout = Timeout { high_slot: Slot(u64::MAX), ..signed.statement };
                Message::Timeout(
                    context.authenticator.sign_statement(&context.chain_id, timeout),
                    certificate.clone(),
                )
            }
            _ => message.clone(),
        };
        vec![transmission.with_messages(messages.iter().map(rewrite_message).collect())]
    }
}
