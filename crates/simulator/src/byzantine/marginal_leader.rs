//! Wastes as much time as it can without being demoted. It includes no transaction, sends its blocks late, and withholds
//! the last one in every second window. A padded block stops its peers' deadline clocks (W5).

use std::time::Duration;

use mesa_consensus::window::{is_first_slot, is_last_slot};
use mesa_types::{BlockHeader, BlockId, PayloadBuilder};

use super::{Behavior, Context, Packet, Transmission};

pub(super) struct MarginalLeader {
    delay: Duration,
    padding_bytes: u16,
    is_withholding: bool,
    parent_id: BlockId,
}

impl MarginalLeader {
    pub fn new(delay: Duration, padding_bytes: u16) -> Self {
        Self { delay, padding_bytes, is_withholding: false, parent_id: BlockId::ZERO }
    }
}

impl Behavior for MarginalLeader {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let (Packet::Proposal(original), None) = (&transmission.packet, transmission.to) else {
            return vec![transmission];
        };
        let header = *original.block.get_header();
        if is_first_slot(header.slot) {
            (self.parent_id, self.is_withholding) = (header.parent_id, !self.is_withholding);
        }
        if is_last_slot(header.slot) && self.is_withholding {
            return Vec::new();
        }
        let mut payload = PayloadBuilder::default();
        if self.padding_bytes > 0 {
            payload.push(&vec![0xFF; self.padding_bytes.into()]);
        }
        let header = BlockHeader { parent_id: self.parent_id, ..header };
        let proposal = context.sign_variant(original, header, payload.finish());
        self.parent_id = proposal.block.get_id();
        vec![Transmission { delay: self.delay, ..transmission.with_proposal(proposal) }]
    }

    fn is_censoring(&self) -> bool {
        true
    }
}
