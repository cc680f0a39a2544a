//! Announces an approval that its operator has not given, so it refuses the raised blocks that this causes. It also
//! withholds its TIMEOUTs, so that their windows last longer.

use mesa_consensus::{Announcement, Message};

use super::{Behavior, Context, Packet, Transmission};

pub(super) struct FalseApproval;

fn claim_approval(message: &Message) -> Message {
    let Some(announcement) = Announcement::from_message(message) else { return message.clone() };
    Message::Announcement(Announcement { approved_version: announcement.supported_version, ..announcement })
}

impl Behavior for FalseApproval {
    fn rewrite_transmission(
        &mut self,
        _context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        let Packet::Messages(messages) = &transmission.packet else { return vec![transmission] };
        let messages = messages.iter().filter(|message| !matches!(message, Message::Timeout(..)));
        vec![transmission.with_messages(messages.map(claim_approval).collect())]
    }
}
