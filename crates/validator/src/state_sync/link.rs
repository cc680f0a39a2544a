//! The bounded queues between the transport's threads and the threads of state sync.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError, Sender};
use mesa_types::ValidatorId;

use super::protocol::{CHUNK_BYTES, Reply, Request, SyncMessage};

/// Further requests of a peer are dropped, so that it cannot crowd out the others.
const MAX_QUEUED_REQUESTS_PER_PEER: usize = 16;
const MAX_QUEUED_REPLIES: usize = 64;
const MAX_FRAME_BYTES: usize = CHUNK_BYTES as usize + 64;

/// Sends a frame to a peer on the Sync channel, without blocking.
pub(crate) type SendFrame = Arc<dyn Fn(ValidatorId, Bytes) + Send + Sync>;

/// The input side of state sync. No call blocks.
#[derive(Clone)]
pub(crate) struct SyncHandle {
    requests: Sender<(ValidatorId, Request)>,
    queued_counts: Arc<[AtomicUsize]>,
    replies: Sender<(ValidatorId, Reply)>,
    lag_reports: Sender<()>,
}

pub(super) struct RequestQueue {
    requests: Receiver<(ValidatorId, Request)>,
    queued_counts: Arc<[AtomicUsize]>,
}

/// The output side of a [`SyncHandle`].
pub(crate) struct SyncQueues {
    pub(super) requests: RequestQueue,
    pub(super) replies: Receiver<(ValidatorId, Reply)>,
    pub(super) lag_reports: Receiver<()>,
}

impl SyncHandle {
    pub fn new(validator_count: usize) -> (Self, SyncQueues) {
        let (request_sender, requests) = crossbeam_channel::unbounded();
        let (reply_sender, replies) = crossbeam_channel::bounded(MAX_QUEUED_REPLIES);
        let (lag_sender, lag_reports) = crossbeam_channel::bounded(1);
        let queued_counts: Arc<[AtomicUsize]> = (0..validator_count).map(|_| AtomicUsize::new(0)).collect();
        let requests = RequestQueue { requests, queued_counts: queued_counts.clone() };
        let handle =
            Self { requests: request_sender, queued_counts, replies: reply_sender, lag_reports: lag_sender };
        (handle, SyncQueues { requests, replies, lag_reports })
    }

    /// Queues a frame from the Sync channel.
    pub fn handle_frame(&self, from: ValidatorId, frame: &[u8]) {
        match SyncMessage::decode(&frame[..frame.len().min(MAX_FRAME_BYTES)]) {
            Ok(SyncMessage::Request(request)) => {
                let increment = |count| (count < MAX_QUEUED_REQUESTS_PER_PEER).then_some(count + 1);
                if self.queued_counts[from.to_index()]
                    .fetch_update(Ordering::Relaxed, Ordering::Relaxed, increment)
                    .is_ok()
                {
                    let _ = self.requests.send((from, request));
                }
            }
            Ok(SyncMessage::Reply(reply)) => drop(self.replies.try_send((from, reply))),
            Err(error) => tracing::debug!(%from, %error, "sync frame discarded"),
        }
    }

    /// Reports that consensus is far behind, or that peers have pruned the blocks that it needs.
    pub fn report_lag(&self) {
        let _ = self.lag_reports.try_send(());
    }
}

impl RequestQueue {
    pub fn receive_request(&self, timeout: Duration) -> Result<(ValidatorId, Request), RecvTimeoutError> {
        let (peer, request) = self.requests.recv_timeout(timeout)?;
        self.queued_counts[peer.to_index()].fetch_sub(1, Ordering::Relaxed);
        Ok((peer, request))
    }
}
