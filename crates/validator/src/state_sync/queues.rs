//! The bounded queues between the transport's threads and the threads of state sync.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Instant;

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_sync::Input;
use mesa_sync::protocol::{CHUNK_BYTES, Reply, Request, SyncMessage};
use mesa_types::ValidatorId;

/// Further requests or replies of a peer are dropped, so that it cannot displace the others.
const MAX_QUEUED_MESSAGES_PER_PEER: u8 = 16;
const MAX_FRAME_BYTES: usize = CHUNK_BYTES as usize + 64;

#[derive(Clone)]
struct PeerSender<T> {
    messages: Sender<(ValidatorId, T)>,
    queued_counts: Arc<[AtomicU8]>,
}

/// The output of a queue that has a bound per peer.
pub(super) struct PeerReceiver<T> {
    messages: Receiver<(ValidatorId, T)>,
    queued_counts: Arc<[AtomicU8]>,
}

fn build_peer_queue<T>() -> (PeerSender<T>, PeerReceiver<T>) {
    let (sender, receiver) = crossbeam_channel::unbounded();
    let queued_counts: Arc<[_]> = (0..=u16::MAX).map(|_| AtomicU8::new(0)).collect();
    (
        PeerSender { messages: sender, queued_counts: queued_counts.clone() },
        PeerReceiver { messages: receiver, queued_counts },
    )
}

impl<T> PeerSender<T> {
    fn post_message(&self, peer: ValidatorId, message: T) {
        let increment = |count| (count < MAX_QUEUED_MESSAGES_PER_PEER).then_some(count + 1);
        if self.queued_counts[peer.to_index()]
            .fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment)
            .is_ok()
        {
            let _ = self.messages.send((peer, message));
        }
    }
}

impl<T> PeerReceiver<T> {
    pub fn receive_message(&self, deadline: Instant) -> Result<(ValidatorId, T), RecvTimeoutError> {
        self.messages.recv_deadline(deadline).map(|entry| self.release_entry(entry))
    }

    fn release_entry(&self, (peer, message): (ValidatorId, T)) -> (ValidatorId, T) {
        self.queued_counts[peer.to_index()].fetch_sub(1, Ordering::Relaxed);
        (peer, message)
    }
}

/// The inputs of the sync engine.
pub(super) struct EngineInputs {
    replies: PeerReceiver<Reply>,
    lag_reports: Receiver<()>,
}

impl EngineInputs {
    /// Returns a tick if nothing arrives until `deadline`, and `None` once every [`SyncHandle`] is dropped.
    pub fn receive_input(&self, deadline: Instant) -> Option<Input> {
        crossbeam_channel::select! {
            recv(self.replies.messages) -> entry => {
                let (peer, reply) = self.replies.release_entry(entry.ok()?);
                Some(Input::Reply(peer, reply))
            }
            recv(self.lag_reports) -> report => report.ok().map(|()| Input::Lag),
            default(deadline.saturating_duration_since(Instant::now())) => Some(Input::Tick),
        }
    }
}

/// The input side of state sync. No call blocks.
#[derive(Clone)]
pub(crate) struct SyncHandle {
    requests: PeerSender<Request>,
    replies: PeerSender<Reply>,
    lag_reports: Sender<()>,
}

/// The output side of a [`SyncHandle`].
pub(crate) struct SyncQueues {
    pub(super) requests: PeerReceiver<Request>,
    pub(super) inputs: EngineInputs,
}

impl SyncHandle {
    pub fn new() -> (Self, SyncQueues) {
        let (request_sender, requests) = build_peer_queue();
        let (reply_sender, replies) = build_peer_queue();
        let (lag_sender, lag_reports) = crossbeam_channel::bounded(1);
        let handle = Self { requests: request_sender, replies: reply_sender, lag_reports: lag_sender };
        (handle, SyncQueues { requests, inputs: EngineInputs { replies, lag_reports } })
    }

    /// Queues a frame from the Sync channel.
    pub fn handle_frame(&self, from: ValidatorId, frame: &[u8]) {
        self.queue_reply(from, frame, |request| self.requests.post_message(from, request));
    }

    /// Queues such a frame if it is a reply, and passes a request to `handle_request`.
    pub(super) fn queue_reply(&self, from: ValidatorId, frame: &[u8], handle_request: impl FnOnce(Request)) {
        match SyncMessage::decode(&frame[..frame.len().min(MAX_FRAME_BYTES)]) {
            Ok(SyncMessage::Request(request)) => handle_request(request),
            Ok(SyncMessage::Reply(reply)) => self.replies.post_message(from, reply),
            Err(error) => tracing::debug!(%from, %error, "sync frame discarded"),
        }
    }

    /// Reports that consensus is far behind, or that peers have pruned the blocks that it needs.
    pub fn report_lag(&self) {
        let _ = self.lag_reports.try_send(());
    }
}

#[cfg(test)]
mod tests {
    use mesa_sync::protocol::Object;

    use super::*;

    #[test]
    fn a_flooding_peer_does_not_crowd_out_another() {
        let (handle, queues) = SyncHandle::new();
        let frame = SyncMessage::Request(Request { id: 1, object: Object::Offers, offset: 0 }).encode();
        (0..100).for_each(|_| handle.handle_frame(ValidatorId(0), &frame));
        handle.handle_frame(ValidatorId(1), &frame);
        let messages = std::iter::from_fn(|| queues.requests.receive_message(Instant::now()).ok());
        assert_eq!(Vec::from_iter(messages.map(|(peer, _)| peer.0)), [[0; 16].as_slice(), &[1]].concat());
    }
}
