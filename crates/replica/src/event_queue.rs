//! The queue of the consensus thread, which serves peers round-robin.

use std::collections::VecDeque;

use bytes::Bytes;
use mesa_consensus::Input;
use mesa_mempool::Destination;
use mesa_types::ValidatorId;
use rustc_hash::FxHashMap;

use crate::{Event, Outbound};

/// The inputs that one peer may have queued. Further ones are dropped, which consensus treats as message loss.
const MAX_INPUTS_PER_PEER: usize = 2_048;
/// The inputs of one peer in one batch. The others wait for later batches, so they delay no other peer.
const MAX_BATCH_INPUTS_PER_PEER: usize = 32;
/// The block payload bytes that one peer may have queued.
const MAX_PAYLOAD_BYTES_PER_PEER: usize = 64 << 20;

#[derive(Default)]
struct PeerQueue {
    /// The peer's inputs in the next batch.
    batch_input_count: usize,
    backlog: VecDeque<Input>,
    /// The payloads in the next batch and in `backlog`.
    payload_bytes: usize,
    batch_payload_bytes: usize,
}

fn count_payload_bytes(input: &Input) -> usize {
    if let Input::Proposal { proposal, .. } = input { proposal.block.get_payload().len() } else { 0 }
}

impl PeerQueue {
    /// Moves the oldest inputs of `backlog` into `batch`, up to the peer's share of it.
    fn fill_batch(&mut self, batch: &mut VecDeque<Event>) {
        while self.batch_input_count < MAX_BATCH_INPUTS_PER_PEER
            && let Some(input) = self.backlog.pop_front()
        {
            self.batch_input_count += 1;
            self.batch_payload_bytes += count_payload_bytes(&input);
            batch.push_back(Event::Input(input));
        }
    }
}

/// Peers' inputs are bounded here, and each local event answers one effect of the replica.
#[derive(Default)]
pub struct EventQueue {
    /// The next batch, in arrival order.
    events: VecDeque<Event>,
    /// The peers with inputs in `events`.
    peers: FxHashMap<ValidatorId, PeerQueue>,
    /// Whether a queued event needs the consensus thread now.
    is_urgent: bool,
    read_frame_count: usize,
    max_deferred_read_frames: usize,
}

impl EventQueue {
    /// Queues an event of this validator.
    pub fn push_local(&mut self, event: Event) {
        self.events.push_back(event);
        self.is_urgent = true;
    }

    /// Queues the inputs of one frame from `peer`, up to its limits.
    pub fn push_from_peer(&mut self, peer: ValidatorId, inputs: impl IntoIterator<Item = Input>) {
        self.read_frame_count += 1;
        let queue = self.peers.entry(peer).or_default();
        for input in
            inputs.into_iter().take(MAX_INPUTS_PER_PEER - queue.batch_input_count - queue.backlog.len())
        {
            let payload_bytes = count_payload_bytes(&input);
            if payload_bytes > 0 && queue.payload_bytes >= MAX_PAYLOAD_BYTES_PER_PEER {
                continue;
            }
            queue.payload_bytes += payload_bytes;
            self.is_urgent |= !matches!(&input, Input::Message { message, .. } if message.is_read_message());
            queue.backlog.push_back(input);
        }
        queue.fill_batch(&mut self.events);
    }

    /// Lets `frame_count` frames with only read messages wait for the next pass. Call it with
    /// [`Core::count_deferrable_read_frames`](mesa_consensus::Core::count_deferrable_read_frames) before sleeping.
    pub fn defer_read_frames(&mut self, frame_count: usize) {
        self.max_deferred_read_frames = frame_count;
    }

    /// Returns a frame of the mempool for sending, or queues it if it is a broadcast that read messages wait for.
    pub fn offer_lane_frame(&mut self, destination: Destination, frame: Bytes) -> Option<Outbound> {
        if destination != Destination::AllPeers || self.max_deferred_read_frames == 0 {
            return Some(Outbound::Transactions(destination, frame));
        }
        // One frame per pass, so a stalled consensus thread holds back no further batch.
        self.max_deferred_read_frames = 0;
        self.push_local(Event::LaneBroadcast(frame));
        None
    }

    /// Whether the consensus thread must run before its next deadline.
    pub fn needs_wake_up(&self) -> bool {
        self.is_urgent || self.read_frame_count > self.max_deferred_read_frames
    }

    /// Moves every local event, and each peer's oldest inputs, into the empty `batch`.
    pub fn take_batch(&mut self, batch: &mut VecDeque<Event>) {
        std::mem::swap(batch, &mut self.events);
        self.peers.retain(|_, queue| {
            queue.payload_bytes -= std::mem::take(&mut queue.batch_payload_bytes);
            queue.batch_input_count = 0;
            queue.fill_batch(&mut self.events);
            queue.batch_input_count > 0
        });
        (self.is_urgent, self.read_frame_count) = (!self.events.is_empty(), 0);
    }
}

#[cfg(test)]
mod tests {
    use mesa_consensus::Message;

    use super::*;

    fn push_message(queue: &mut EventQueue, peer: u16, message: Message) -> bool {
        let from = ValidatorId(peer);
        queue.push_from_peer(from, [Input::Message { from, message }]);
        queue.needs_wake_up()
    }

    fn count_batch(queue: &mut EventQueue) -> usize {
        let mut batch = VecDeque::new();
        queue.take_batch(&mut batch);
        batch.len()
    }

    #[test]
    fn only_read_frames_up_to_the_limit_are_deferred() {
        let queue = &mut EventQueue::default();
        queue.defer_read_frames(2);
        let wake_ups = [1, 2, 3].map(|nonce| push_message(queue, 1, Message::RootRequest { nonce }));
        assert_eq!(wake_ups, [false, false, true]);
        assert_eq!(count_batch(queue), 3);
        assert!(!push_message(queue, 1, Message::RootRequest { nonce: 4 }));
        assert_eq!(count_batch(queue), 1, "the deadline delivers deferred frames");
        assert!(push_message(queue, 1, Message::StartupRequest { nonce: 5 }));
    }

    #[test]
    fn peer_at_its_limit_neither_displaces_nor_delays_another_peer() {
        let queue = &mut EventQueue::default();
        for nonce in 0..3_000 {
            push_message(queue, 1, Message::StartupRequest { nonce });
        }
        push_message(queue, 2, Message::StartupRequest { nonce: 0 });
        assert_eq!(count_batch(queue), MAX_BATCH_INPUTS_PER_PEER + 1);
        for _ in 1..MAX_INPUTS_PER_PEER / MAX_BATCH_INPUTS_PER_PEER {
            assert!(queue.needs_wake_up());
            assert_eq!(count_batch(queue), MAX_BATCH_INPUTS_PER_PEER);
        }
        assert!(!queue.needs_wake_up());
        push_message(queue, 1, Message::StartupRequest { nonce: 0 });
        assert_eq!(count_batch(queue), 1);
    }
}
