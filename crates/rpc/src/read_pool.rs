//! Threads for everything that may read the disk or handle a large message. Connections share their time fairly.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use mesa_served_check::get_thread_cpu_time;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::client::ClientConnection;
use crate::fair_queue::{FairQueue, QueueId};

/// Reads yield the CPU to admission, consensus and the network, as the executors' workers do.
const NICE_VALUE: i32 = 10;

struct Job {
    id: u64,
    run: Box<dyn FnOnce() + Send>,
}

/// Removes a job from its queue when its caller is dropped, because the caller holds the charge for the job's memory.
struct JobGuard<'a> {
    queue: &'a FairQueue<Job>,
    client: &'a Arc<ClientConnection>,
    /// `None` once the job has run.
    id: Option<u64>,
}

impl Drop for JobGuard<'_> {
    fn drop(&mut self) {
        if let Some(id) = self.id {
            drop(self.queue.take_job(self.client, |job| job.id == id));
        }
    }
}

/// The threads exit when this is dropped.
pub(crate) struct ReadPool {
    queue: Arc<FairQueue<Job>>,
    next_job_id: AtomicU64,
    /// The CPU time of the jobs of internal sessions.
    pub internal_cpu_time: Arc<Mutex<Duration>>,
}

impl Drop for ReadPool {
    fn drop(&mut self) {
        self.queue.close();
    }
}

impl ReadPool {
    pub fn start(id: QueueId, thread_name: &str, thread_count: usize) -> Self {
        let queue = Arc::new(FairQueue::new(id, thread_count.div_ceil(2)));
        let internal_cpu_time = Arc::<Mutex<Duration>>::default();
        for index in 0..thread_count {
            let (queue, internal_cpu_time) = (queue.clone(), internal_cpu_time.clone());
            std::thread::Builder::new()
                .name(format!("{thread_name}-{index}"))
                .spawn(move || run_jobs(&queue, &internal_cpu_time))
                .expect("the process can start a thread");
        }
        Self { queue, next_job_id: 0.into(), internal_cpu_time }
    }

    /// Queues `job`, which must hold a part of a bounded resource of `client`. Returns the job's id.
    pub fn push_job(&self, client: &Arc<ClientConnection>, job: impl FnOnce() + Send + 'static) -> u64 {
        let id = self.next_job_id.fetch_add(1, Ordering::Relaxed);
        self.queue.push_job(client, Job { id, run: Box::new(job) });
        id
    }

    /// Returns the output of `job`. If the future is dropped before its turn, so is the job.
    pub async fn run_job<T: Send + 'static>(
        &self,
        client: &Arc<ClientConnection>,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let (sender, receiver) = oneshot::channel();
        let id = self.push_job(client, move || drop(sender.send(job())));
        let mut guard = JobGuard { queue: &self.queue, client, id: Some(id) };
        let output = receiver.await.expect("a read does not panic");
        guard.id = None;
        output
    }
}

fn run_jobs(queue: &FairQueue<Job>, internal_cpu_time: &Mutex<Duration>) {
    if let Err(error) = rustix::process::nice(NICE_VALUE) {
        tracing::warn!(%error, "cannot lower a read thread's priority");
    }
    while let Some((client, job)) = queue.wait_for_turn() {
        let start = Instant::now();
        let start_cpu_time = client.table.is_internal.then(get_thread_cpu_time);
        (job.run)();
        if let Some(start_cpu_time) = start_cpu_time {
            *internal_cpu_time.lock() += get_thread_cpu_time() - start_cpu_time;
        }
        queue.end_turn(&client, start.elapsed().as_micros() as u64, Duration::ZERO, None);
    }
}
