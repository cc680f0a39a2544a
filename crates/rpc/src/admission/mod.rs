//! Threads that pass submissions to the node, in batches that mix the connections' transactions fairly.
//!
//! - A backlog waits here, where it costs no signature check: a congested node pauses the heaviest connections, and a
//!   connection whose queue stands is refused (`journal/overload.md`).
//! - Several threads verify the batches of a busy connection at once, and the node inserts them in order.
//! - One invalid signature makes the check of its whole batch slow. A batch therefore takes few transactions from a
//!   connection that is new or has sent one, and each invalid signature pauses its connection.

mod batch;
mod load;
mod refused_nonces;
mod shedding;

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Instant;

use bytes::Bytes;
use mesa_storage::ChainStore;
use mesa_types::TransactionSummary;
use parking_lot::Mutex;

use self::batch::{Batch, BatchFiller, Slice};
use self::load::RecentLoad;
pub(crate) use self::load::SourceLoad;
use self::refused_nonces::RefusedNonces;
use self::shedding::QueueState;
use crate::backend::{RETRY_AFTER_MS, RpcResult};
use crate::client::{Charge, ClientConnection, Resource};
use crate::fair_queue::{FairQueue, QueueId};
use crate::{Admission, Node, Refusal, RpcConfig, Unavailable};

/// The transactions in a full batch of several connections. A larger one delays the next.
const BATCH_SIZE: usize = 256;
/// How many transactions of a new connection fill a batch. Each valid one raises this by one, up to `BATCH_SIZE`.
pub(crate) const INITIAL_SLICE_SIZE: usize = 32;
/// The same after an invalid signature.
const PENALTY_SLICE_SIZE: usize = 8;
/// What a job, and each transaction in it, counts against the queue besides its bytes.
const OVERHEAD_BYTES: usize = 64;
/// With closed ones, the connections that have queued jobs may number this multiple of `max_connections`.
const MAX_FLOWS_PER_CONNECTION: usize = 2;
const OVERLOADED: Refusal = Refusal::Unavailable(Unavailable::Overloaded { retry_after_ms: RETRY_AFTER_MS });

pub(crate) type AdmissionResult = Result<Admission, Refusal>;
/// Receives the index of a slice's first transaction in its job, the slice, and the node's results.
type SliceHandler = Box<dyn Fn(u64, &[Bytes], Vec<AdmissionResult>) + Send + Sync>;

struct Job {
    transactions: std::vec::IntoIter<Bytes>,
    next_index: u64,
    queue_time: Instant,
    shared: Arc<SharedJob>,
}

/// What lasts until every slice of a job is handled.
struct SharedJob {
    handle_slice: SliceHandler,
    _charge: Charge,
}

/// What decides whether a connection is paused or refused. Only the [`BatchFiller`] changes it.
#[derive(Clone, Copy, Default)]
struct PolicyState {
    queue: QueueState,
    load: RecentLoad,
}

/// What the submission threads know about one connection.
#[derive(Default)]
pub(crate) struct ConnectionState {
    policy: PolicyState,
    /// The batches in progress.
    batch_count: usize,
    /// It is held until the node has inserted the connection's last batch.
    insertion_lock: Option<Arc<Mutex<()>>>,
    /// The invalid signatures that the end of its next turn is charged for.
    uncharged_invalid_count: u32,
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
    pub fn start(node: &Arc<dyn Node>, store: &Arc<ChainStore>, config: &RpcConfig) -> Self {
        let (queue, counters) =
            (Arc::new(FairQueue::new(QueueId::Admission, 1)), Arc::<AdmissionCounters>::default());
        let refused_nonces = Arc::<Mutex<RefusedNonces>>::default();
        let filler = BatchFiller {
            node: node.clone(),
            store: store.clone(),
            queue: queue.clone(),
            refused_nonces: refused_nonces.clone(),
            grace_period: config.overload_grace_period,
            // One thread remains for the other connections.
            pipeline_depth: config.submission_threads - 1,
            source_peak: RecentLoad::default(),
        };
        let pipeline = Arc::new(Pipeline {
            node: node.clone(),
            queue: queue.clone(),
            filler: filler.into(),
            refused_nonces,
            counters: counters.clone(),
        });
        for index in 0..config.submission_threads {
            let pipeline = pipeline.clone();
            std::thread::Builder::new()
                .name(format!("rpc-submit-{index}"))
                .spawn(move || while pipeline.run_batch().is_some() {})
                .expect("the process can start a thread");
        }
        Self { queue, counters }
    }

    /// Calls `handle_slice` on the submission threads for the slices of `transactions`, in any order, and then drops it.
    pub fn push_job(
        &self,
        client: &Arc<ClientConnection>,
        transactions: Vec<Bytes>,
        handle_slice: impl Fn(u64, &[Bytes], Vec<AdmissionResult>) + Send + Sync + 'static,
    ) -> RpcResult<()> {
        let byte_count =
            transactions.iter().fold(OVERHEAD_BYTES, |sum, bytes| sum + bytes.len() + OVERHEAD_BYTES);
        self.discard_abandoned_jobs(client);
        let _charge = client
            .try_charge(Resource::SubmissionBytes, byte_count)
            .inspect_err(|_| client.get_source().record_overload())?;
        let job = Job {
            transactions: transactions.into_iter(),
            next_index: 0,
            queue_time: Instant::now(),
            shared: Arc::new(SharedJob { handle_slice: Box::new(handle_slice), _charge }),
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

/// What the submission threads share.
struct Pipeline {
    node: Arc<dyn Node>,
    queue: Arc<FairQueue<Job>>,
    filler: Mutex<BatchFiller>,
    refused_nonces: Arc<Mutex<RefusedNonces>>,
    counters: Arc<AdmissionCounters>,
}

impl Pipeline {
    /// Returns `None` once the queue is closed.
    fn run_batch(&self) -> Option<()> {
        // A thread that waited with the filler's lock would wake its successor for every batch.
        let first_turn = self.queue.wait_for_turn()?;
        let insertion_lock = Arc::new(Mutex::new(()));
        let insertion_guard = insertion_lock.lock();
        let Batch { transactions, turns, predecessors, .. } =
            self.filler.lock().fill_batch(first_turn, &insertion_lock);
        let wait_for_predecessors = || predecessors.iter().for_each(|lock| drop(lock.lock()));
        let end_indexes = Vec::from_iter(turns.iter().scan(0, |index, turn| {
            *index +=
                turn.slices.iter().flat_map(|slice| &slice.refused).filter(|bytes| bytes.is_none()).count();
            Some(*index)
        }));
        let find_source = |index| turns[end_indexes.partition_point(|end| *end <= index)].client.get_source();
        let results = match transactions.is_empty() {
            true => Vec::new(),
            false => self
                .node
                .submit(&transactions, &wait_for_predecessors, &|index| find_source(index).refuses_gaps()),
        };
        assert_eq!(results.len(), transactions.len(), "Node::submit returns one result per transaction");
        for (index, result) in results.iter().enumerate() {
            if matches!(result, Err(Refusal::Unavailable(Unavailable::Overloaded { .. }))) {
                find_source(index).record_overload();
            }
        }
        // A node that inserts nothing need not wait, but the successors rely on the whole chain.
        wait_for_predecessors();
        drop(insertion_guard);
        let mut results = transactions.into_iter().zip(results);
        for mut turn in turns {
            let slices = std::mem::take(&mut turn.slices).into_iter();
            let invalid_count: u32 =
                slices.map(|slice| self.report_slice(&turn.client, slice, &mut results)).sum();
            let (client, mut state) = (&turn.client, turn.client.admission.lock());
            state.batch_count -= 1;
            state.uncharged_invalid_count += invalid_count;
            let slice_size = match state.uncharged_invalid_count {
                0 => (client.slice_size.load(Relaxed) + turn.weight).min(BATCH_SIZE),
                _ => PENALTY_SLICE_SIZE,
            };
            client.slice_size.store(slice_size, Relaxed);
            drop(state);
            if !turn.has_ended {
                turn.end_turn(&self.queue);
                self.queue.wake_worker();
            }
        }
        Some(())
    }

    /// Passes `slice` to its handler, with the next of the node's `results`. Returns the number of invalid signatures.
    fn report_slice(
        &self,
        client: &ClientConnection,
        Slice { job, first_index, refused }: Slice,
        results: &mut impl Iterator<Item = (Bytes, AdmissionResult)>,
    ) -> u32 {
        let pair_result = |refused: Option<Bytes>| match refused {
            Some(bytes) => (bytes, Err(OVERLOADED)),
            None => {
                let (bytes, result) =
                    results.next().expect("the batch has each transaction that was not refused");
                if is_overloaded(&result)
                    && let Some(summary) = TransactionSummary::peek(&bytes)
                {
                    self.refused_nonces.lock().record_refusal(client.number, &summary);
                }
                (bytes, result)
            }
        };
        let (transactions, results): (Vec<_>, Vec<_>) = refused.into_iter().map(pair_result).unzip();
        let invalid_count = self.counters.count_results(&results);
        client.get_source().record_refusals(results.iter().filter(|result| is_overloaded(result)).count());
        (job.handle_slice)(first_index, &transactions, results);
        invalid_count
    }
}

fn is_overloaded(result: &AdmissionResult) -> bool {
    matches!(result, Err(Refusal::BehindGap { .. } | Refusal::Unavailable(Unavailable::Overloaded { .. })))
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
        add_count(&self.overloaded, is_overloaded);
        add_count(&self.invalid_signatures, |result| matches!(result, Err(Refusal::InvalidSignature)))
    }
}
