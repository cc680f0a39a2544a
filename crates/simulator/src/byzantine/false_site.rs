//! A validator that makes its peers disagree about its site.

use mesa_consensus::{Heartbeat, Message};
use mesa_types::ValidatorId;

use super::{Behavior, Context, Packet, Transmission};

/// Tells the peers with an odd id that no validator is nearby.
pub(super) struct FalseSite;

impl Behavior for FalseSite {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let (Packet::Messages(messages), None) = (&transmission.packet, transmission.to) else {
            return vec![transmission];
        };
        let address_peer = |peer: ValidatorId| {
            let rewritten = messages.iter().map(|message| match message {
                Message::Heartbeat(heartbeat) if peer.0 % 2 == 1 => {
                    Message::Heartbeat(Heartbeat { nearby_mask: 0, ..*heartbeat })
                }
                _ => message.clone(),
            });
            Transmission { to: Some(peer), ..transmission.with_messages(rewritten.collect()) }
        };
        context.iter_validators().map(address_peer).collect()
    }
}
