//! Threads that pass submissions to the node, in batches that mix the connections' transactions fairly.
//!
//! One invalid signature makes the check of its whole batch slow. A batch therefore takes few transactions from a
//! connection that is new or has sent one, and each invalid signature pauses its connection.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use bytes::Bytes;

use crate::backend::RpcResult;
use crate::client::{Charge, ClientConnection, Resource};
use crate::fair_queue::{FairQueue, QueueId};
use crate::{Admission, Node, Refusal, Unavailable};

/// The transactions in a full batch. The node verifies it on several threads, and a larger one delays the next.
const BATCH_SIZE: usize = 256;
/// How many transactions of a new connection fill a batch. Each valid one raises this by one, up to `BATCH_SIZE`.
pub(crate) const INITIAL_SLICE_SIZE: usize = 32;
/// The same after an invalid signature.
const PENALTY_SLICE_SIZE: usize = 8;
/// A longer transaction has several signatures, and counts once for each started multiple of this length.
const TYPICAL_TRANSACTION_BYTES: usize = 256;
/// The approximate CPU time for a typical transaction, and for finding an invalid signature in a batch.
const TRANSACTION_COST_US: u64 = 4;
const INVALID_SIGNATURE_COST_US: u64 = 100;
/// This leaves a sender of invalid signatures about a tenth of one thread.
const INVALID_SIGNATURE_PAUSE: Duration = Duration::from_millis(1);
/// What a job, and each transaction in it, counts against the queue besides its bytes.
const OVERHEAD_BYTES: usize = 64;
/// With closed ones, the connections that have queued jobs may number this multiple of `max_connections`.
const MAX_FLOWS_PER_CONNECTION: usize = 2;

pub(crate) type AdmissionResult = Result<Admission, Refusal>;
/// Receives the index of a slice's first transaction in its job, the slice, and the node's results.
type SliceHandler = Box<dyn FnMut(u64, &[Bytes], Vec<AdmissionResult>) + Send>;

struct Job {
    transactions: std::vec::IntoIter<Bytes>,
    next_index: u64,
    handle_slice: SliceHandler,
    _charge: Charge,
}

/// One client's part of a batch: its jobs, each with its transactions' range in the batch.
struct Turn {
    client: Arc<ClientConnection>,
    slices: Vec<(Job, Range<usize>)>,
    weight: usize,
}

/// Totals of the node's results.
#[derive(Default)]
pub(crate) struct AdmissionCounters {
    pub admitted: AtomicU64,
    pub overloaded: AtomicU64,
    pub invalid_signatures: AtomicU64,
}

/// The threads exit when this is dropped.
pub(crate) struct AdmissionQueue {
    queue: Arc<FairQueue<Job>>,
    pub counters: Arc<AdmissionCounters>,
}

impl Drop for AdmissionQueue {
    fn drop(&mut self) {
        self.queue.close();
    }
}

impl AdmissionQueue {
    pub fn start(node: &Arc<dyn Node>, thread_count: usize) -> Self {
        // One batch per connection at a time keeps its transactions in order.
        let (queue, counters) =
            (Arc::new(FairQueue::new(QueueId::Admission, 1)), Arc::<AdmissionCounters>::default());
        for index in 0..thread_count {
            let (node, queue, counters) = (node.clone(), queue.clone(), counters.clone());
            std::thread::Builder::new()
                .name(format!("rpc-submit-{index}"))
                .spawn(move || run_batches(&*node, &queue, &counters))
                .expect("the process can start a thread");
        }
        Self { queue, counters }
    }

    /// Calls `handle_slice` on a submission thread for consecutive slices of `transactions`, and then drops it.
    pub fn push_job(
        &self,
        client: &Arc<ClientConnection>,
        transactions: Vec<Bytes>,
        handle_slice: impl FnMut(u64, &[Bytes], Vec<AdmissionResult>) + Send + 'static,
    ) -> RpcResult<()> {
        let byte_count =
            transactions.iter().fold(OVERHEAD_BYTES, |sum, bytes| sum + bytes.len() + OVERHEAD_BYTES);
        self.discard_abandoned_jobs(client);
        let job = Job {
            _charge: client.try_charge(Resource::SubmissionBytes, byte_count)?,
            transactions: transactions.into_iter(),
            next_index: 0,
            handle_slice: Box::new(handle_slice),
        };
        self.queue.push_job(client, job);
        Ok(())
    }

    /// A client may submit and disconnect, so a closed connection's jobs stay queued until `client` needs their
    /// capacity. Each new connection has a reserve, so one address could otherwise take any amount.
    fn discard_abandoned_jobs(&self, client: &ClientConnection) {
        let discard_jobs = |is_selected: &dyn Fn(&ClientConnection) -> bool| {
            drop(self.queue.take_client_jobs(|other| other.is_closed.load(Relaxed) && is_selected(other)));
        };
        // Discarding visits every flow.
        let has_excess_flows =
            || self.queue.count_flows() > MAX_FLOWS_PER_CONNECTION * client.table.max_connections;
        if !client.has_fair_share(Resource::SubmissionBytes) || has_excess_flows() {
            discard_jobs(&|other| Arc::ptr_eq(other.get_source(), client.get_source()));
            if client.table.is_exhausted(Resource::SubmissionBytes) || has_excess_flows() {
                discard_jobs(&|_| true);
            }
        }
    }
}

/// Appends transactions of `client` to `batch`, starting with `first_job`, and lowers `free_capacity` by their part of a batch.
fn fill_turn(
    queue: &FairQueue<Job>,
    (client, first_job): (Arc<ClientConnection>, Job),
    batch: &mut Vec<Bytes>,
    free_capacity: &mut usize,
) -> Turn {
    let slice_size = client.slice_size.load(Relaxed);
    let max_weight = (*free_capacity * slice_size).div_ceil(BATCH_SIZE);
    let (mut slices, mut weight, mut next_job) = (Vec::new(), 0, Some(first_job));
    while let Some(mut job) = next_job {
        let start = batch.len();
        while weight < max_weight
            && let Some(bytes) = job.transactions.next()
        {
            weight += bytes.len().div_ceil(TYPICAL_TRANSACTION_BYTES).max(1);
            batch.push(bytes);
        }
        weight += usize::from(batch.len() == start);
        slices.push((job, start..batch.len()));
        next_job = if weight < max_weight { queue.pop_job(&client) } else { None };
    }
    *free_capacity = free_capacity.saturating_sub((weight * BATCH_SIZE).div_ceil(slice_size));
    Turn { client, slices, weight }
}

fn run_batches(node: &dyn Node, queue: &FairQueue<Job>, counters: &AdmissionCounters) {
    let (mut batch, mut turns) = (Vec::new(), Vec::new());
    while let Some(first_turn) = queue.wait_for_turn() {
        // Only jobs that are already queued are merged, so a lone job waits for nothing.
        let mut free_capacity = BATCH_SIZE;
        turns.push(fill_turn(queue, first_turn, &mut batch, &mut free_capacity));
        while free_capacity > 0
            && let Some(turn) = queue.try_start_turn()
        {
            turns.push(fill_turn(queue, turn, &mut batch, &mut free_capacity));
        }
        let results = node.submit(&batch);
        assert_eq!(results.len(), batch.len(), "Node::submit returns one result per transaction");
        let mut results = results.into_iter();
        for Turn { client, slices, weight } in turns.drain(..) {
            let (mut unfinished_job, mut invalid_count) = (None, 0);
            for (mut job, range) in slices {
                let results: Vec<_> = results.by_ref().take(range.len()).collect();
                invalid_count += counters.count_results(&results);
                (job.handle_slice)(job.next_index, &batch[range.clone()], results);
                job.next_index += range.len() as u64;
                unfinished_job = (job.transactions.len() > 0).then_some(job);
            }
            let grown_size = (client.slice_size.load(Relaxed) + weight).min(BATCH_SIZE);
            client.slice_size.store(if invalid_count > 0 { PENALTY_SLICE_SIZE } else { grown_size }, Relaxed);
            let cost_us =
                weight as u64 * TRANSACTION_COST_US + u64::from(invalid_count) * INVALID_SIGNATURE_COST_US;
            let rate_pause = client.table.charge_transactions(client.get_source(), weight, Instant::now());
            if !rate_pause.is_zero() {
                queue.pause_source(&client);
            }
            queue.end_turn(
                &client,
                cost_us,
                rate_pause.max(INVALID_SIGNATURE_PAUSE * invalid_count),
                unfinished_job,
            );
        }
        batch.clear();
    }
}

impl AdmissionCounters {
    /// Adds `results` to the totals, and returns the number of invalid signatures.
    fn count_results(&self, results: &[AdmissionResult]) -> u32 {
        let add_count = |counter: &AtomicU64, is_counted: fn(&AdmissionResult) -> bool| {
            let count = results.iter().filter(|result| is_counted(result)).count();
            counter.fetch_add(count as u64, Relaxed);
            count as u32
        };
        add_count(&self.admitted, Result::is_ok);
        add_count(&self.overloaded, |result| {
            matches!(result, Err(Refusal::Unavailable(Unavailable::Overloaded { .. })))
        });
        add_count(&self.invalid_signatures, |result| matches!(result, Err(Refusal::InvalidSignature)))
    }
}
