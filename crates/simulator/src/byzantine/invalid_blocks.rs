//! Replaces proposals, also those that it serves, with blocks that break one rule.

use std::sync::Arc;

use mesa_types::{BlockId, PayloadBuilder, Slot};
use rand::Rng;

use super::{Behavior, Context, Packet, Transmission};

/// More than the simulated genesis permits.
static OVERSIZED_ENTRY: [u8; 17_000] = [0; 17_000];

pub(super) struct InvalidBlocks;

impl Behavior for InvalidBlocks {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let Packet::Proposal(original) = &transmission.packet else { return vec![transmission] };
        let (mut header, mut payload) = (*original.block.get_header(), original.block.get_payload().clone());
        let mut original = (**original).clone();
        match context.random.random_range(0..14) {
            0 => {
                let mut builder = PayloadBuilder::default();
                builder.push(&OVERSIZED_ENTRY);
                payload = builder.finish();
            }
            1 => header.height += 1,
            2 => header.height = u64::MAX,
            3 => header.slot = Slot(header.slot.0.saturating_add(context.random.random_range(1..40))),
            4 => header.slot = Slot(u64::MAX - 3),
            5 => header.confirmed_id = header.parent_id,
            6 => header.confirmed_id = BlockId(context.chain_id.0),
            7 => header.parent_id = BlockId(context.random.random()),
            // Abandons the newest blocks. The height is a guess, which is often right.
            8 | 9 => {
                (header.parent_id, header.height) = (header.confirmed_id, header.height.saturating_sub(1))
            }
            10 => original.proofs = Arc::default(),
            _ => return vec![transmission],
        }
        vec![transmission.with_proposal(context.sign_variant(&original, header, payload))]
    }
}
