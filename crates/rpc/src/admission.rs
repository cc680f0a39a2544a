//! Threads that pass submissions to the node, merging those that queue up into one batch of signature checks.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use crossbeam_channel::{Receiver, Sender};

use crate::backend::RETRY_AFTER_MS;
use crate::{Admission, Node, Refusal, RpcConfig, Unavailable};

/// A thread stops merging at this many transactions. Larger batches verify no faster and delay the first job.
const MERGED_TRANSACTION_LIMIT: usize = 256;
/// What a job, and each transaction in it, counts against the queue besides its bytes.
const OVERHEAD_BYTES: usize = 64;

pub(crate) type AdmissionResult = Result<Admission, Refusal>;
type Completion = Box<dyn FnOnce(&[Bytes], Vec<AdmissionResult>) + Send>;

struct Job {
    transactions: Vec<Bytes>,
    byte_count: usize,
    completion: Completion,
}

/// The threads exit when this is dropped.
pub(crate) struct AdmissionQueue {
    jobs: Sender<Job>,
    queued_bytes: Arc<AtomicUsize>,
    capacity_bytes: usize,
}

pub(crate) const OVERLOADED: Refusal =
    Refusal::Unavailable(Unavailable::Overloaded { retry_after_ms: RETRY_AFTER_MS });

impl AdmissionQueue {
    pub fn start(node: &Arc<dyn Node>, config: &RpcConfig) -> Self {
        // `queued_bytes` bounds the channel.
        let (jobs, receiver) = crossbeam_channel::unbounded();
        let queued_bytes = Arc::new(AtomicUsize::new(0));
        for index in 0..config.submission_threads.max(1) {
            let (node, receiver, queued_bytes) = (node.clone(), receiver.clone(), queued_bytes.clone());
            std::thread::Builder::new()
                .name(format!("rpc-submit-{index}"))
                .spawn(move || run_jobs(&*node, &receiver, &queued_bytes))
                .expect("the process can start a thread");
        }
        Self { jobs, queued_bytes, capacity_bytes: config.submission_queue_bytes }
    }

    /// Calls `completion` on a submission thread with the node's results. Returns false if the queue is full.
    pub fn push_job(
        &self,
        transactions: Vec<Bytes>,
        completion: impl FnOnce(&[Bytes], Vec<AdmissionResult>) + Send + 'static,
    ) -> bool {
        if self.queued_bytes.load(Ordering::Relaxed) >= self.capacity_bytes {
            return false;
        }
        let byte_count =
            transactions.iter().fold(OVERHEAD_BYTES, |sum, bytes| sum + bytes.len() + OVERHEAD_BYTES);
        self.queued_bytes.fetch_add(byte_count, Ordering::Relaxed);
        self.jobs.send(Job { transactions, byte_count, completion: Box::new(completion) }).is_ok()
    }
}

fn run_jobs(node: &dyn Node, jobs: &Receiver<Job>, queued_bytes: &AtomicUsize) {
    let (mut batch, mut completions) = (Vec::new(), Vec::new());
    while let Ok(first_job) = jobs.recv() {
        // Only jobs that are already queued are merged, so a lone job waits for nothing.
        for mut job in std::iter::once(first_job).chain(jobs.try_iter()) {
            queued_bytes.fetch_sub(job.byte_count, Ordering::Relaxed);
            completions.push((batch.len()..batch.len() + job.transactions.len(), job.completion));
            batch.append(&mut job.transactions);
            if batch.len().max(completions.len()) >= MERGED_TRANSACTION_LIMIT {
                break;
            }
        }
        let results = node.submit(&batch);
        assert_eq!(results.len(), batch.len(), "Node::submit returns one result per transaction");
        let mut results = results.into_iter();
        for (range, completion) in completions.drain(..) {
            completion(&batch[range.clone()], results.by_ref().take(range.len()).collect());
        }
        batch.clear();
    }
}
