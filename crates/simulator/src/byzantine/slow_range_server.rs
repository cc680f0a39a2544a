//! Serves a validator that catches up one block at a time, each just before the window timeout.

use std::time::Duration;

use mesa_consensus::Message;

use super::{Behavior, Context, Packet, Transmission};
use crate::from_millis;

const BLOCK_INTERVAL: Duration = from_millis(185);

#[derive(Default)]
pub(super) struct SlowRangeServer {
    /// The blocks served since the last range reply.
    served_count: u32,
}

impl Behavior for SlowRangeServer {
    fn rewrite_transmission(
        &mut self,
        _context: &mut Context,
        mut transmission: Transmission,
    ) -> Vec<Transmission> {
        match (&transmission.packet, transmission.to) {
            (Packet::Messages(messages), Some(_)) if matches!(messages[..], [Message::RangeReply(_)]) => {
                self.served_count = 0
            }
            (Packet::Proposal(_), Some(_)) => {
                self.served_count += 1;
                transmission.delay += BLOCK_INTERVAL * self.served_count;
            }
            _ => {}
        }
        vec![transmission]
    }
}
