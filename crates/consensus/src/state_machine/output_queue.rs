//! Orders outputs, and holds signed messages until the state that they depend on is durable (R1).

use std::collections::VecDeque;
use std::time::Duration;

use mesa_types::ValidatorId;

use super::Core;
use crate::config::{MAX_FULL_MESH_VALIDATORS, compute_broadcast_interval};
use crate::interface::Output;
use crate::message::{Message, Proposal};
use crate::rules::check_release;
use crate::safety_state::SafetyState;

/// Signing pauses at this many held items, which only a stalled disk causes.
const MAX_HELD_ITEMS: usize = 512;
const MAX_PENDING_PERSISTS: u64 = 8;

/// Something signed that no peer may see yet.
#[derive(Clone)]
pub(super) enum Held {
    Message(Message),
    /// A vote and the height of its root.
    Vote(Message, u64),
    Proposal(Proposal),
}

#[derive(Clone, Default)]
pub(super) struct OutputQueue {
    ready: VecDeque<Output>,
    held: Vec<(u64, Held)>,
    is_persist_requested: bool,
    emitted_sequence: u64,
    durable_sequence: u64,
    /// When each persist above `durable_sequence` was emitted.
    persist_times: VecDeque<Duration>,
    /// The time of each [`Output::DeferredBroadcast`] that is not due, and that no [`Output::Broadcast`] has followed.
    deferral_times: VecDeque<Duration>,
}

impl OutputQueue {
    pub fn push(&mut self, output: Output) {
        self.ready.push_back(output);
    }

    pub fn send_message(&mut self, to: ValidatorId, message: Message) {
        self.push(Output::Send { to, message });
    }

    /// Broadcasts `message` and the deferred ones, sharing a frame with a broadcast that was not polled yet.
    pub fn broadcast_message(&mut self, message: Option<Message>) {
        let follows_deferred = !self.deferral_times.is_empty();
        self.deferral_times.clear();
        match self.ready.iter_mut().rev().take(8).find(|output| matches!(output, Output::Broadcast(_))) {
            Some(Output::Broadcast(frame)) if frame.len() < 8 && !follows_deferred => frame.extend(message),
            _ => self.ready.push_back(Output::Broadcast(Vec::from_iter(message))),
        }
    }

    /// Broadcasts `message` within two slots, and if possible at no cost of its own.
    pub fn defer_broadcast(&mut self, message: Message, now: Duration) {
        self.push(Output::DeferredBroadcast(message));
        self.deferral_times.push_back(now);
    }

    /// Returns the sequence at which the current safety state, and every block stored so far, will be durable.
    pub fn request_persist(&mut self) -> u64 {
        self.is_persist_requested = true;
        self.emitted_sequence + 1
    }

    /// A requested persist comes last, so it follows the blocks that it covers and absorbs all changes in a batch.
    pub fn poll_output(&mut self, state: &SafetyState, now: Duration) -> Option<Output> {
        self.ready.pop_front().or_else(|| {
            let has_capacity = self.emitted_sequence - self.durable_sequence < MAX_PENDING_PERSISTS;
            (self.is_persist_requested && has_capacity).then(|| {
                self.is_persist_requested = false;
                self.emitted_sequence += 1;
                self.persist_times.push_back(now);
                Output::Persist { sequence: self.emitted_sequence, state: Box::new(state.clone()) }
            })
        })
    }

    pub fn get_oldest_persist_time(&self) -> Option<Duration> {
        self.persist_times.front().copied()
    }

    /// Drops everything that was signed and not sent.
    pub fn discard_held(&mut self) {
        self.held.clear();
    }

    pub fn count_held(&self) -> usize {
        self.held.len()
    }

    pub fn is_full(&self) -> bool {
        self.held.len() >= MAX_HELD_ITEMS
    }
}

impl Core {
    /// Sends `item` once `sequence` is durable.
    pub(super) fn send_after(&mut self, sequence: u64, item: Held) {
        if self.faults.permits(check_release(sequence, self.outputs.durable_sequence)) {
            self.release_output(item);
        } else {
            self.outputs.held.push((sequence, item));
        }
    }

    pub(super) fn handle_durable(&mut self, sequence: u64) {
        let sequence = sequence.clamp(self.outputs.durable_sequence, self.outputs.emitted_sequence);
        self.outputs.persist_times.drain(..(sequence - self.outputs.durable_sequence) as usize);
        self.outputs.durable_sequence = sequence;
        for (sequence, item) in std::mem::take(&mut self.outputs.held) {
            self.send_after(sequence, item);
        }
    }

    /// Our own signature counts only from here, because a certificate would reveal it.
    fn release_output(&mut self, item: Held) {
        match item {
            Held::Message(message) => {
                self.send_signed(&message);
                self.handle_message(self.config.validator, message);
            }
            Held::Vote(message, root_height) => {
                // A round that starts in the vote's own frame need not wait for the vote's root.
                self.send_signed(&message);
                self.voting.voted_root_height = self.voting.voted_root_height.max(Some(root_height));
                self.handle_message(self.config.validator, message);
            }
            Held::Proposal(proposal) => {
                self.disseminate_proposal(&proposal);
                self.link_own_proposal(proposal);
            }
        }
    }

    /// Returns one to two slots. In a mesh, that covers the wait for our lane's next batch.
    fn compute_deferral_timeout(&self) -> Duration {
        let (slot, count) =
            (self.pacing.get_block_interval(), self.get_current_stakes().list_members().len());
        if count > MAX_FULL_MESH_VALIDATORS {
            slot
        } else {
            compute_broadcast_interval(count).clamp(slot, 2 * slot)
        }
    }

    /// Sends the deferred messages that found no broadcast within their timeout.
    pub(super) fn advance_rebroadcasts(&mut self) -> Option<Duration> {
        let (timeout, times) = (self.compute_deferral_timeout(), &mut self.outputs.deferral_times);
        let due_count = times.partition_point(|time| *time + timeout <= self.now);
        times.drain(..due_count);
        if due_count > 0 {
            self.outputs.ready.push_back(Output::FlushDeferred { recent_count: times.len() });
        }
        Some(*times.front()? + timeout)
    }
}
