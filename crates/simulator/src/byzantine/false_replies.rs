//! Misreports its state to validators that restart, catch up or read.

use std::sync::Arc;

use mesa_consensus::{Ack, BlockCertificate, Message, RangeReply, SignedHistory, StartupReply};
use mesa_types::{BlockId, Slot};
use rand::seq::IndexedRandom;

use super::{Behavior, Context, Packet, Transmission};

pub(super) struct FalseReplies;

fn choose_false_value(context: &mut Context, actual: u64) -> u64 {
    *[0, actual, actual / 2, actual.saturating_add(5), u64::MAX].choose(context.random).unwrap_or(&actual)
}

impl Behavior for FalseReplies {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let Packet::Messages(messages) = &transmission.packet else { return vec![transmission] };
        let rewrite_message = |message: &Message| match message {
            Message::RootReply { nonce, root_height } => {
                Message::RootReply { nonce: *nonce, root_height: choose_false_value(context, *root_height) }
            }
            Message::RangeReply(reply) => Message::RangeReply(RangeReply {
                first_height: reply.first_height,
                block_count: choose_false_value(context, reply.block_count),
                first_stored_height: choose_false_value(context, reply.first_stored_height),
                tip_height: choose_false_value(context, reply.tip_height),
            }),
            // Hides all progress, and presents its own signature as the requester's.
            Message::StartupReply(reply) => {
                let ack = Ack { slot: Slot(u64::MAX), block_id: BlockId::ZERO };
                Message::StartupReply(Arc::new(StartupReply {
                    nonce: reply.nonce,
                    certificate: Arc::new(BlockCertificate::Genesis(BlockId::ZERO)),
                    timeout_certificate: None,
                    history: SignedHistory {
                        ack: Some(context.authenticator.sign_statement(&context.chain_id, ack)),
                        ..Default::default()
                    },
                }))
            }
            _ => message.clone(),
        };
        vec![transmission.with_messages(messages.iter().map(rewrite_message).collect())]
    }
}
