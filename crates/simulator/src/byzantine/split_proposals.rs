//! Builds three chains through its window for disjoint sets of peers, and acks all of them.

use mesa_consensus::{Ack, Message};
use mesa_types::{BlockHeader, BlockId};
use rand::Rng;

use super::{Behavior, Context, Packet, Transmission};
use crate::from_millis;
use crate::network::draw_duration;

const VERSION_COUNT: usize = 3;

#[derive(Default)]
pub(super) struct SplitProposals {
    /// The last block of each chain. The first is the core's own.
    tips: [BlockId; VERSION_COUNT],
    /// The chain that each validator receives.
    assignments: Vec<usize>,
}

impl Behavior for SplitProposals {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let (Packet::Proposal(original), None) = (&transmission.packet, transmission.to) else {
            return vec![transmission];
        };
        let header = *original.block.get_header();
        if header.parent_id != self.tips[0] || self.assignments.len() != context.authenticator.validator_count
        {
            self.tips = [header.parent_id; VERSION_COUNT];
            let version_count = context.random.random_range(2..=VERSION_COUNT);
            self.assignments =
                context.iter_validators().map(|_| context.random.random_range(0..version_count)).collect();
        }
        let mut transmissions = Vec::new();
        for (version, tip) in self.tips.iter_mut().enumerate() {
            let header =
                BlockHeader { parent_id: *tip, timestamp_ms: header.timestamp_ms + version as u64, ..header };
            let proposal = context.sign_variant(original, header, original.block.get_payload().clone());
            *tip = proposal.block.get_id();
            let ack = context
                .authenticator
                .sign_statement(&context.chain_id, Ack { slot: header.slot, block_id: *tip });
            transmissions.push(transmission.with_messages(vec![Message::Ack(ack)]));
            for validator in context.iter_validators() {
                let is_assigned = self.assignments[validator.to_index()] == version;
                if is_assigned || context.random.random_bool(0.3) {
                    let delay = draw_duration(context.random, from_millis(if is_assigned { 0 } else { 60 }));
                    transmissions.push(Transmission {
                        to: Some(validator),
                        delay,
                        ..transmission.with_proposal(proposal.clone())
                    });
                }
            }
        }
        transmissions
    }
}
