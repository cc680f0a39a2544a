//! The bounded queues between the transport's threads and the threads of state sync.

use std::sync::Arc;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Instant;

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_types::ValidatorId;

use super::protocol::{CHUNK_BYTES, Reply, Request, SyncMessage};

/// Further requests or replies of a peer are dropped, so that it cannot displace the others.
const MAX_QUEUED_MESSAGES_PER_PEER: u8 = 16;
const MAX_FRAME_BYTES: usize = CHUNK_BYTES as usize + 64;

/// Sends a frame to a peer on the Sync channel, without blocking.
pub(crate) type SendFrame = Arc<dyn Fn(ValidatorId, Bytes) + Send + Sync>;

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
        let (peer, message) = self.messages.recv_deadline(deadline)?;
        self.queued_counts[peer.to_index()].fetch_sub(1, Ordering::Relaxed);
        Ok((peer, message))
    }

    /// Drops the messages that are queued now.
    pub fn discard_messages(&self) {
        for _ in 0..self.messages.len() {
            let _ = self.receive_message(Instant::now());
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
    pub(super) replies: PeerReceiver<Reply>,
    pub(super) lag_reports: Receiver<()>,
}

impl SyncHandle {
    pub fn new() -> (Self, SyncQueues) {
        let (request_sender, requests) = build_peer_queue();
        let (reply_sender, replies) = build_peer_queue();
        let (lag_sender, lag_reports) = crossbeam_channel::bounded(1);
        let handle = Self { requests: request_sender, replies: reply_sender, lag_reports: lag_sender };
        (handle, SyncQueues { requests, replies, lag_reports })
    }

    /// Queues a frame from the Sync channel.
    pub fn handle_frame(&self, from: ValidatorId, frame: &[u8]) {
        match SyncMessage::decode(&frame[..frame.len().min(MAX_FRAME_BYTES)]) {
            Ok(SyncMessage::Request(request)) => self.requests.post_message(from, request),
            Ok(SyncMessage::Reply(reply)) => self.replies.post_message(from, reply),
            Err(error) => tracing::debug!(%from, %error, "sync frame discarded"),
        }
    }

    /// Reports that consensus is far behind, or that peers have pruned the blocks that it needs.
    pub fn report_lag(&self) {
        let _ = self.lag_reports.try_send(());
    }
}
