//! A validator that is in several groups of a timeout certificate.

use mesa_consensus::{Message, Timeout};
use mesa_types::Slot;

use super::{Behavior, Context, Packet, Transmission};

/// Precedes each TIMEOUT with two for the next window, which report the slots 0 and 1.
pub(super) struct RepeatedTimeouts;

impl Behavior for RepeatedTimeouts {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let Packet::Messages(messages) = &transmission.packet else { return vec![transmission] };
        let mut rewritten = Vec::new();
        for message in messages.iter() {
            if let Message::Timeout(signed, certificate) = message {
                rewritten.extend([Slot(0), Slot(1)].map(|high_slot| {
                    let timeout = Timeout { window: signed.statement.window + 1, high_slot };
                    let signed = context.authenticator.sign_statement(&context.chain_id, timeout);
                    Message::Timeout(signed, certificate.clone())
                }));
            }
            rewritten.push(message.clone());
        }
        vec![transmission.with_messages(rewritten)]
    }
}
