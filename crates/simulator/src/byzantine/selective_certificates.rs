//! Keeps its ACKs to itself, so that it may hold the only certificate, and shows that to one peer around the timeout.

use mesa_consensus::Message;

use super::{Behavior, Context, Packet, Transmission};
use crate::from_millis;
use crate::network::draw_duration;

pub(super) struct SelectiveCertificates;

impl Behavior for SelectiveCertificates {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let (Packet::Messages(messages), None) = (&transmission.packet, transmission.to) else {
            return vec![transmission];
        };
        let rewrite_message = |message: &Message| match message {
            Message::Ack(_) => None,
            Message::Vote(_)
            | Message::Timeout(..)
            | Message::Certificate(_)
            | Message::TimeoutCertificate(_) => {
                let (to, delay) =
                    (Some(context.choose_validator()), draw_duration(context.random, from_millis(300)));
                Some(Transmission { to, delay, ..transmission.with_messages(vec![message.clone()]) })
            }
            _ => Some(transmission.with_messages(vec![message.clone()])),
        };
        messages.iter().filter_map(rewrite_message).collect()
    }
}
