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
}

/// Posting never blocks. Peers' inputs are bounded here, and each local input answers one output of the core.
#[derive(Clone, Default)]
pub(crate) struct Inbox(Arc<(Mutex<Queue>, Condvar)>);

impl Inbox {
    pub fn post_command(&self, command: Command) {
        self.0.0.lock().commands.push_back(command);
        self.0.1.notify_one();
    }

    /// Queues an input from a thread of this process.
    pub fn post_local(&self, input: Input) {
        self.post_command(Command::Handle(input));
    }

    /// Queues inputs from `peer`, up to its limits.
    pub fn post_from_peer(&self, peer: ValidatorId, inputs: impl IntoIterator<Item = Input>) {
        let mut guard = self.0.0.lock();
        let Queue { commands, usage } = &mut *guard;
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
            commands.push_back(Command::Handle(input));
        }
        drop(guard);
        self.0.1.notify_one();
    }

    /// Waits until a command is queued or `deadline` passes, then moves every command into the empty `batch`.
    pub fn receive_batch(&self, batch: &mut VecDeque<Command>, deadline: Instant) {
        let mut queue = self.0.0.lock();
        self.0.1.wait_while_until(&mut queue, |queue| queue.commands.is_empty(), deadline);
        std::mem::swap(batch, &mut queue.commands);
        queue.usage.clear();
    }
}
