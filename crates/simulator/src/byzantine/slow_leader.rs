//! Leaders that ack and vote, so they are not silent, but deliver their blocks late or never.

use std::time::Duration;

use mesa_types::Slot;

use super::{Behavior, Context, Packet, Transmission};

/// Holds the blocks of its window until this long after the window's start.
pub(super) struct SlowLeader(pub Duration);

impl Behavior for SlowLeader {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let (Packet::Proposal(proposal), None) = (&transmission.packet, transmission.to) else {
            return vec![transmission];
        };
        let slot_index = (proposal.block.get_header().slot.0 % Slot::PER_WINDOW) as u32;
        let delay = transmission.delay + self.0.saturating_sub(context.slot_duration * slot_index);
        vec![Transmission { delay, ..transmission }]
    }
}

pub(super) struct NoProposals;

impl Behavior for NoProposals {
    fn rewrite_transmission(
        &mut self,
        _context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        if matches!(transmission.packet, Packet::Proposal(_)) { Vec::new() } else { vec![transmission] }
    }
}

pub(super) struct Censoring;

impl Behavior for Censoring {
    fn is_censoring(&self) -> bool {
        true
    }
}
