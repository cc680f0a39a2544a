//! Shares the replica's event queue between the consensus thread and its producers.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use mesa_consensus::Input;
use mesa_mempool::Destination;
use mesa_replica::{Event, EventQueue, Outbound};
use mesa_types::ValidatorId;
use parking_lot::{Condvar, Mutex};

#[derive(Default)]
struct SharedQueue {
    queue: Mutex<EventQueue>,
    wake_up: Condvar,
    /// The faults that the consensus thread activates, each at its slot.
    #[cfg(feature = "fault-injection")]
    scheduled_faults: Mutex<Vec<(mesa_types::Slot, crate::faults::ConsensusFault)>>,
}

/// Posting never blocks.
#[derive(Clone, Default)]
pub(crate) struct Inbox(Arc<SharedQueue>);

impl Inbox {
    /// Queues an event from a thread of this process.
    pub fn post_event(&self, event: Event) {
        self.0.queue.lock().push_local(event);
        self.0.wake_up.notify_one();
    }

    /// Queues an input from a thread of this process.
    pub fn post_local(&self, input: Input) {
        self.post_event(Event::Input(input));
    }

    /// Returns a frame of the mempool for sending, unless the consensus thread sends it with its read messages.
    pub fn offer_lane_frame(&self, destination: Destination, frame: Bytes) -> Option<Outbound> {
        let outbound = self.0.queue.lock().offer_lane_frame(destination, frame);
        if outbound.is_none() {
            self.0.wake_up.notify_one();
        }
        outbound
    }

    /// Queues the inputs of one frame from `peer`, up to its limits.
    pub fn post_from_peer(&self, peer: ValidatorId, inputs: Vec<Input>) {
        let mut queue = self.0.queue.lock();
        queue.push_from_peer(peer, inputs);
        let needs_wake_up = queue.needs_wake_up();
        drop(queue);
        if needs_wake_up {
            self.0.wake_up.notify_one();
        }
    }

    /// Waits until an event is queued or `deadline` passes, then moves every event into the empty `batch`.
    /// Up to `max_deferred_read_frames` frames with only read messages do not end the wait.
    pub fn receive_batch(
        &self,
        batch: &mut VecDeque<Event>,
        deadline: Instant,
        max_deferred_read_frames: usize,
    ) {
        let mut queue = self.0.queue.lock();
        queue.defer_read_frames(max_deferred_read_frames);
        self.0.wake_up.wait_while_until(&mut queue, |queue| !queue.needs_wake_up(), deadline);
        queue.take_batch(batch);
    }
}

#[cfg(feature = "fault-injection")]
impl Inbox {
    pub fn schedule_fault(&self, slot: mesa_types::Slot, fault: crate::faults::ConsensusFault) {
        self.0.scheduled_faults.lock().push((slot, fault));
    }

    pub fn take_due_faults(&self, next_slot: mesa_types::Slot) -> Vec<crate::faults::ConsensusFault> {
        let mut faults = self.0.scheduled_faults.lock();
        faults.extract_if(.., |(slot, _)| *slot <= next_slot).map(|(_, fault)| fault).collect()
    }
}
