//! Validators that do not pass on what others depend on them for.

use bytes::Bytes;
use mesa_consensus::Message;
use mesa_network::Channel;

use super::{Behavior, Context, Packet, Transmission, read_shard_leader};

/// Sends none of the certificates that it collects.
pub(super) struct WithholdingCollector;

impl Behavior for WithholdingCollector {
    fn rewrite_transmission(
        &mut self,
        _context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let Packet::Messages(messages) = &transmission.packet else {
            return vec![transmission];
        };
        let retained = messages.iter().filter(|message| !matches!(message, Message::Certificate(_)));
        vec![transmission.with_messages(retained.cloned().collect())]
    }
}

/// Relays no shard of another leader.
pub(super) struct WithholdingRelay;

impl Behavior for WithholdingRelay {
    fn rewrite_frame(&mut self, context: &mut Context, channel: Channel, frame: Bytes) -> Vec<Bytes> {
        let is_relayed = read_shard_leader(channel, &frame)
            .is_some_and(|leader| leader != context.authenticator.validator);
        if is_relayed { Vec::new() } else { vec![frame] }
    }
}
