//! The finalized reads of one WebSocket that await a read barrier.
//!
//! The reads that arrive together share one barrier, and are answered on the connection's own task. A read therefore
//! costs no task, timer or wake-up, and the responses of one round leave in one write.

use std::task::Poll;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesOrdered;
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::backend::{Backend, RpcResult};
use crate::client::Charge;
use crate::send_queue::SendQueue;

/// Encodes the response to a read, given the result of its barrier.
pub(crate) type ReadResponder = Box<dyn FnOnce(&Backend, RpcResult<()>) -> Bytes + Send>;

struct PendingRead {
    respond: ReadResponder,
    /// The read's share of the connection's and of the server's request budget, which bound the pending reads.
    _permits: (OwnedSemaphorePermit, Charge),
}

/// The reads for which no barrier has started.
#[derive(Default)]
pub(crate) struct FinalizedReads(Mutex<Vec<PendingRead>>);

impl FinalizedReads {
    /// Queues a read. It wakes no task: the caller's task must poll [`Self::answer_reads`] before it sleeps.
    pub fn push_read(&self, respond: ReadResponder, permits: (OwnedSemaphorePermit, Charge)) {
        self.0.lock().push(PendingRead { respond, _permits: permits });
    }

    /// Starts one barrier for the queued reads on each poll, and answers the reads of resolved barriers. It never returns.
    pub async fn answer_reads(&self, backend: &Backend, send_queue: &SendQueue) -> ! {
        let mut batches = FuturesOrdered::new();
        loop {
            let (result, reads): (_, Vec<PendingRead>) = std::future::poll_fn(|context| {
                let reads = std::mem::take(&mut *self.0.lock());
                if !reads.is_empty() {
                    batches.push_back(async move { (backend.wait_for_barrier().await, reads) });
                }
                match batches.poll_next_unpin(context) {
                    Poll::Ready(Some(batch)) => Poll::Ready(batch),
                    Poll::Ready(None) | Poll::Pending => Poll::Pending,
                }
            })
            .await;
            for read in reads {
                send_queue.push_message((read.respond)(backend, result.clone()));
            }
        }
    }
}
