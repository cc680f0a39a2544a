//! Threads for everything that may read the disk or handle a large message. Connections share their time fairly.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::sync::oneshot;

use crate::fair_queue::{FairQueue, QueueId};
use crate::peer::Peer;

/// Reads yield the CPU to admission, consensus and the network, as the executors' workers do.
const NICE_VALUE: i32 = 10;

type Job = Box<dyn FnOnce() + Send>;

/// The threads exit when this is dropped.
pub(crate) struct ReadPool(Arc<FairQueue<Job>>);

impl Drop for ReadPool {
    fn drop(&mut self) {
        self.0.close();
    }
}

impl ReadPool {
    pub fn start(id: QueueId, thread_name: &str, thread_count: usize) -> Self {
        let queue = Arc::new(FairQueue::new(id, thread_count.div_ceil(2)));
        for index in 0..thread_count {
            let queue = queue.clone();
            std::thread::Builder::new()
                .name(format!("{thread_name}-{index}"))
                .spawn(move || run_jobs(&queue))
                .expect("the process can start a thread");
        }
        Self(queue)
    }

    /// Queues `job`, which must hold a part of a bounded resource of `peer`.
    pub fn push_job(&self, peer: &Arc<Peer>, job: impl FnOnce() + Send + 'static) {
        self.0.push_job(peer, Box::new(job));
    }

    /// Returns the output of `job`. If the future is dropped before its turn, the job does not run.
    pub async fn run_job<T: Send + 'static>(
        &self,
        peer: &Arc<Peer>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        self.push_job(peer, move || {
            if !sender.is_closed() {
                sender.send(job()).ok();
            }
        });
        receiver.await.expect("a read does not panic")
    }
}

fn run_jobs(queue: &FairQueue<Job>) {
    if let Err(error) = rustix::process::nice(NICE_VALUE) {
        tracing::warn!(%error, "cannot lower a read thread's priority");
    }
    while let Some((peer, job)) = queue.wait_for_turn() {
        let start = Instant::now();
        job();
        queue.end_turn(&peer, start.elapsed().as_micros() as u64, Duration::ZERO, None);
    }
}
