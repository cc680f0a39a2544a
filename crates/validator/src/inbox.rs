//! The queue of the consensus thread.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use mesa_consensus::Input;
use mesa_types::ValidatorId;
use parking_lot::{Condvar, Mutex};

/// The inputs that one peer may have queued. Further ones are dropped, which consensus treats as message loss.
const MAX_INPUTS_PER_PEER: u32 = 2_048;
/// The block payload bytes that one peer may have queued.
const MAX_PAYLOAD_BYTES_PER_PEER: usize = 64 << 20;

/// Work for the consensus thread.
#[allow(clippy::large_enum_variant, reason = "almost every command is an input")]
pub(crate) enum Command {
    Handle(Input),
    #[cfg(feature = "fault-injection")]
    InjectFault(crate::faults::ConsensusFault, mesa_types::Slot),
}

#[derive(Clone, Copy, Default)]
struct PeerUsage {
    input_count: u32,
    payload_bytes: usize,
}

#[derive(Default)]
struct Queue {
    commands: VecDeque<Command>,
    usage: rustc_hash::FxHashMap<ValidatorId, PeerUsage>,
    /// Whether a queued command needs the consensus thread now.
    is_urgent: bool,
    read_frame_count: usize,
    /// This many frames with only read messages do not wake the consensus thread.
    max_deferred_read_frames: usize,
}

impl Queue {
    fn needs_wake_up(&self) -> bool {
        self.is_urgent || self.read_frame_count > self.max_deferred_read_frames
    }
}

/// Posting never blocks. Peers' inputs are bounded here, and each local input answers one output of the core.
#[derive(Clone, Default)]
pub(crate) struct Inbox(Arc<(Mutex<Queue>, Condvar)>);

impl Inbox {
    pub fn post_command(&self, command: Command) {
        let mut queue = self.0.0.lock();
        queue.commands.push_back(command);
        queue.is_urgent = true;
        drop(queue);
        self.0.1.notify_one();
    }

    /// Queues an input from a thread of this process.
    pub fn post_local(&self, input: Input) {
        self.post_command(Command::Handle(input));
    }

    /// Queues the inputs of one frame from `peer`, up to its limits.
    pub fn post_from_peer(&self, peer: ValidatorId, inputs: impl IntoIterator<Item = Input>) {
        let mut guard = self.0.0.lock();
        let Queue { commands, usage, is_urgent, read_frame_count, .. } = &mut *guard;
        *read_frame_count += 1;
        let usage = usage.entry(peer).or_default();
        for input in inputs {
            if usage.input_count >= MAX_INPUTS_PER_PEER {
                break;
            }
            if let Input::Proposal { proposal, .. } = &input {
                if usage.payload_bytes >= MAX_PAYLOAD_BYTES_PER_PEER {
                    continue;
                }
                usage.payload_bytes += proposal.block.get_payload().len();
            }
            usage.input_count += 1;
            *is_urgent |= !matches!(&input, Input::Message { message, .. } if message.is_read_message());
            commands.push_back(Command::Handle(input));
        }
        let needs_wake_up = guard.needs_wake_up();
        drop(guard);
        if needs_wake_up {
            self.0.1.notify_one();
        }
    }

    /// Waits until a command is queued or `deadline` passes, then moves every command into the empty `batch`.
    /// Up to `max_deferred_read_frames` frames with only read messages do not end the wait.
    pub fn receive_batch(
        &self,
        batch: &mut VecDeque<Command>,
        deadline: Instant,
        max_deferred_read_frames: usize,
    ) {
        let mut queue = self.0.0.lock();
        queue.max_deferred_read_frames = max_deferred_read_frames;
        self.0.1.wait_while_until(&mut queue, |queue| !queue.needs_wake_up(), deadline);
        std::mem::swap(batch, &mut queue.commands);
        queue.usage.clear();
        (queue.is_urgent, queue.read_frame_count) = (false, 0);
    }
}

#[cfg(test)]
mod tests {
    use mesa_consensus::Message;

    use super::*;

    #[test]
    fn only_read_frames_up_to_the_limit_are_deferred() {
        let (inbox, from) = (Inbox::default(), ValidatorId(1));
        let post_message = |message| {
            inbox.post_from_peer(from, [Input::Message { from, message }]);
            inbox.0.0.lock().needs_wake_up()
        };
        let receive_batch = || {
            let mut batch = VecDeque::new();
            inbox.receive_batch(&mut batch, Instant::now(), 2);
            batch.len()
        };
        assert_eq!(receive_batch(), 0);
        assert_eq!([1, 2, 3].map(|nonce| post_message(Message::RootRequest { nonce })), [false, false, true]);
        assert_eq!(receive_batch(), 3);
        assert!(!post_message(Message::RootRequest { nonce: 4 }));
        assert_eq!(receive_batch(), 1, "the deadline delivers deferred frames");
        assert!(post_message(Message::RestartRequest { nonce: 5 }));
    }
}
