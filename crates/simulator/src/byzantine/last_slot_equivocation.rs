//! Sends the next leader another version of the window's last block, so that it starts early on the wrong parent (P3).

use std::time::Duration;

use mesa_consensus::window::{get_window, is_last_slot};
use mesa_types::BlockHeader;

use super::{Behavior, Context, Packet, Transmission};
use crate::from_millis;

/// The other validators receive their version after the next leader has started.
const OTHERS_DELAY: Duration = from_millis(20);

pub(super) struct LastSlotEquivocation;

impl Behavior for LastSlotEquivocation {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let (Packet::Proposal(original), None) = (&transmission.packet, transmission.to) else {
            return vec![transmission];
        };
        let header = *original.block.get_header();
        if !is_last_slot(header.slot) {
            return vec![transmission];
        }
        let next_leader = context.router.get_predicted_leader(get_window(header.slot) + 1);
        let variant_header = BlockHeader { timestamp_ms: header.timestamp_ms + 1, ..header };
        let variant = context.sign_variant(original, variant_header, original.block.get_payload().clone());
        let build_transmission = |to| match Some(to) == next_leader {
            true => Transmission { to: Some(to), ..transmission.with_proposal(variant.clone()) },
            false => Transmission {
                to: Some(to),
                delay: transmission.delay + OTHERS_DELAY,
                ..transmission.clone()
            },
        };
        context.iter_validators().map(build_transmission).collect()
    }
}
