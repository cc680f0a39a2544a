//! Floods its peers with requests, which need no verification but cause replies.

use mesa_consensus::{Message, RangeRequest};
use mesa_types::BlockId;

use super::{Behavior, Context, Packet, SlotTimer, Transmission};

/// At 27 us per frame, the replies to this many requests of each type take two slots to send.
const REQUESTS_PER_SLOT: usize = 64;

#[derive(Default)]
pub(super) struct RequestFlood {
    timer: SlotTimer,
    acked_id: Option<BlockId>,
}

impl Behavior for RequestFlood {
    fn rewrite_transmission(
        &mut self,
        context: &mut Context,
        transmission: Transmission,
    ) -> Vec<Transmission> {
        if let Packet::Messages(messages) = &transmission.packet
            && let Some(Message::Ack(signed)) = messages.last()
        {
            self.acked_id = Some(signed.statement.block_id);
        }
        let Some(tip_id) = self.acked_id else { return vec![transmission] };
        let requests = [
            Message::RangeRequest(RangeRequest { tip_id, first_height: 1, block_count: u64::MAX }),
            Message::BlockRequest(tip_id),
            Message::StartupRequest { nonce: 0 },
        ];
        let floods = self.timer.take_ticks(context).map(|(tick, delay)| {
            let flood = requests.iter().cycle().skip(tick as usize % requests.len());
            let flood = flood.take(REQUESTS_PER_SLOT * requests.len()).cloned().collect();
            Transmission { to: None, delay, ..transmission.with_messages(flood) }
        });
        floods.chain([transmission.clone()]).collect()
    }
}
