//! Adds validly signed, irrelevant messages to what it sends, to fill its peers' buffers.

use std::sync::Arc;

use mesa_consensus::{Ack, BlockCertificate, Message, RangeRequest, Timeout, Veto};
use mesa_types::{BlockHeader, BlockId, Hash, Slot, Vote};
use rand::Rng;

use super::{Behavior, Context, Packet, Transmission};

const EXTRA_BLOCK_COUNT: u64 = 6;

pub(super) struct Flooding;

fn build_irrelevant_messages(context: &mut Context, vote: Vote) -> Vec<Message> {
    let slot = Slot(
        vote.slot.0.saturating_add(context.random.random::<u64>() >> context.random.random_range(0..64)),
    );
    let block_id = BlockId(context.random.random());
    let Context { authenticator, chain_id, .. } = context;
    let timeout =
        authenticator.sign_statement(chain_id, Timeout { window: slot.0, high_slot: Slot::GENESIS });
    vec![
        Message::Ack(authenticator.sign_statement(chain_id, Ack { slot, block_id })),
        Message::Vote(authenticator.sign_statement(chain_id, Vote { slot, ..vote })),
        Message::Veto(
            authenticator.sign_statement(chain_id, Veto { slot, block_id, auditor_result_hash: Hash::ZERO }),
        ),
        Message::Timeout(timeout, Arc::new(BlockCertificate::Genesis(block_id))),
        Message::RangeRequest(RangeRequest { tip_id: block_id, first_height: slot.0, block_count: u64::MAX }),
    ]
}

impl Behavior for Flooding {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let mut transmissions = vec![transmission.clone()];
        match (&transmission.packet, transmission.to) {
            (Packet::Messages(messages), None) => {
                for message in messages.iter() {
                    if let Message::Vote(signed) = message {
                        transmissions.push(
                            transmission.with_messages(build_irrelevant_messages(context, signed.statement)),
                        );
                    }
                }
            }
            (Packet::Proposal(original), None) => {
                let header = *original.block.get_header();
                for index in 1..=EXTRA_BLOCK_COUNT {
                    let parent_id =
                        if index % 2 == 0 { header.parent_id } else { BlockId(context.random.random()) };
                    let header =
                        BlockHeader { parent_id, timestamp_ms: header.timestamp_ms + index, ..header };
                    transmissions.push(transmission.with_proposal(context.sign_variant(
                        original,
                        header,
                        original.block.get_payload().clone(),
                    )));
                }
            }
            _ => {}
        }
        transmissions
    }
}
