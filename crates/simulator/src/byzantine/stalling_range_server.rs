//! Keeps a catch-up at one outstanding request: it sends no reply, or one valid block just before the deadline with the
//! claim to have no more.

use std::time::Duration;

use mesa_consensus::{Message, RangeReply};

use super::{Behavior, Context, Packet, Transmission};
use crate::from_millis;

const BLOCK_DELAY: Duration = from_millis(185);

pub(super) struct StallingRangeServer {
    pub is_silent: bool,
    pub served_height: u64,
}

impl Behavior for StallingRangeServer {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        match (&transmission.packet, transmission.to) {
            (Packet::Messages(messages), Some(_)) => match messages[..] {
                [Message::RangeReply(reply)] if reply.first_height > 0 && reply.block_count > 1 => {
                    self.served_height = reply.first_height;
                    context.report.stalled_range_count += 1;
                    let reply = RangeReply { block_count: 1, tip_height: reply.first_height, ..reply };
                    let reply = transmission.with_messages(vec![Message::RangeReply(reply)]);
                    Vec::from_iter((!self.is_silent).then_some(reply))
                }
                _ => vec![transmission],
            },
            (Packet::Proposal(proposal), Some(_)) => {
                let is_served = !self.is_silent && proposal.block.get_header().height == self.served_height;
                Vec::from_iter(is_served.then_some(Transmission { delay: BLOCK_DELAY, ..transmission }))
            }
            _ => vec![transmission],
        }
    }
}
