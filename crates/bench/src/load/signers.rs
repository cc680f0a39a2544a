//! Generates and signs the schedule ahead of the senders, within a bound on its memory and one on its lead.
//!
//! One thread at a time takes the next chunk of operations, assigns their nonces and queues a promise of the result for
//! each sender. The threads then sign their chunks in parallel.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::bail;
use mesa_client::routing::compute_home_index;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use super::SenderPlan;
use crate::Operations;
use crate::nonces::NonceTable;
use crate::operation::Operation;
use crate::payment_logs::LogPositions;
use crate::schedule::{Arrival, KeyCache, SigningContext};

/// About 1,000 transfers, which take 20 ms to sign.
const CHUNK_BYTES: usize = 320 << 10;
const POLL_INTERVAL: Duration = Duration::from_millis(1);

/// The senders report their time in steps of this length, so that they rarely write the shared value.
const TIME_STEP_US: u64 = 100_000;

/// How far the signers may be ahead of the senders.
#[derive(Clone, Copy)]
pub(crate) struct SigningLimits {
    pub max_bytes: usize,
    pub max_lead_us: u64,
}

/// One sender's part of a chunk.
struct Promise {
    arrivals: oneshot::Receiver<anyhow::Result<Vec<Arrival>>>,
    byte_count: usize,
}

/// One sender's operations of a chunk, with their nonces.
type Job = (anyhow::Result<Vec<(Operation, u64)>>, oneshot::Sender<anyhow::Result<Vec<Arrival>>>);

struct Planner {
    operations: Operations,
    nonces: NonceTable,
    thread_indexes: Vec<usize>,
    /// One per sender, or none after the last operation. [`Shared::limits`] bounds them.
    queues: Vec<mpsc::Sender<Promise>>,
}

struct Shared {
    context: SigningContext,
    planner: Mutex<Planner>,
    positions: LogPositions,
    limits: SigningLimits,
    /// The time of the last planned operation, and that of the senders.
    planned_time_us: AtomicU64,
    current_time_us: AtomicU64,
    /// The estimated memory of the chunks that no sender has taken.
    queued_bytes: AtomicUsize,
    unsigned_chunk_count: AtomicUsize,
    is_exhausted: AtomicBool,
    is_stopped: AtomicBool,
}

impl Planner {
    fn plan_chunk(&mut self, shared: &Shared) -> Vec<Job> {
        let mut parts = vec![(Vec::new(), 0); self.queues.len()];
        let (mut chunk_bytes, shard) = (0, self.nonces.shard);
        while chunk_bytes < CHUNK_BYTES
            && let Some(operation) = self.operations.find(|operation| shard.contains(operation.wallet))
        {
            let home_index = compute_home_index(operation.wallet, self.thread_indexes.len());
            let (operations, part_bytes) = &mut parts[self.thread_indexes[home_index]];
            let byte_count = operation.estimate_signed_bytes();
            (chunk_bytes, *part_bytes) = (chunk_bytes + byte_count, *part_bytes + byte_count);
            shared.planned_time_us.store(operation.time_us, Ordering::Relaxed);
            operations.push(operation);
        }
        shared.unsigned_chunk_count.fetch_add(1, Ordering::SeqCst);
        shared.queued_bytes.fetch_add(chunk_bytes, Ordering::SeqCst);
        let mut jobs = Vec::new();
        for ((operations, byte_count), queue) in parts.into_iter().zip(&self.queues) {
            let (result, arrivals) = oneshot::channel();
            if !operations.is_empty() && queue.send(Promise { arrivals, byte_count }).is_err() {
                // A sender has failed, and nothing would release its memory.
                shared.is_stopped.store(true, Ordering::SeqCst);
            }
            let assign_nonce = |operation: Operation| {
                self.nonces.take_nonce(operation.wallet).map(|nonce| (operation, nonce))
            };
            jobs.push((operations.into_iter().map(assign_nonce).collect(), result));
        }
        if chunk_bytes < CHUNK_BYTES {
            self.queues.clear();
            shared.is_exhausted.store(true, Ordering::SeqCst);
        }
        jobs
    }
}

impl Shared {
    fn is_full(&self) -> bool {
        let [planned_us, current_us] =
            [&self.planned_time_us, &self.current_time_us].map(|time| time.load(Ordering::SeqCst));
        self.queued_bytes.load(Ordering::SeqCst) >= self.limits.max_bytes
            || planned_us.saturating_sub(current_us) > self.limits.max_lead_us
    }

    /// Waits for free memory, and returns the jobs of the next chunk if there is one.
    fn take_jobs(&self) -> Option<Vec<Job>> {
        let mut planner = self.planner.lock();
        while !planner.queues.is_empty() && !self.is_stopped.load(Ordering::SeqCst) {
            if !self.is_full() {
                return Some(planner.plan_chunk(self));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        planner.queues.clear();
        None
    }

    fn sign_chunks(&self) {
        let mut keys = KeyCache::default();
        while let Some(jobs) = self.take_jobs() {
            for (operations, result) in jobs {
                let sign_operation = |(operation, nonce): &_| {
                    self.context.sign_operation(operation, *nonce, &self.positions, &mut keys)
                };
                let arrivals =
                    operations.and_then(|operations| operations.iter().map(sign_operation).collect());
                // An empty part has no receiver.
                let _ = result.send(arrivals);
            }
            self.unsigned_chunk_count.fetch_sub(1, Ordering::SeqCst);
        }
    }
}

/// The signing threads. Dropping it stops them.
pub(crate) struct Signers(Arc<Shared>);

impl Signers {
    /// Starts one thread per core, and also returns the schedule of each of `plan`'s senders.
    pub fn start(
        context: SigningContext,
        operations: Operations,
        nonces: NonceTable,
        positions: LogPositions,
        plan: &SenderPlan,
        limits: SigningLimits,
    ) -> std::io::Result<(Self, Vec<Schedule>)> {
        let (queues, receivers): (_, Vec<_>) = plan.addresses.iter().map(|_| mpsc::channel()).unzip();
        let signers = Self(Arc::new(Shared {
            context,
            planner: Planner { operations, nonces, thread_indexes: plan.thread_indexes.clone(), queues }
                .into(),
            positions,
            limits,
            planned_time_us: 0.into(),
            current_time_us: 0.into(),
            queued_bytes: 0.into(),
            unsigned_chunk_count: 0.into(),
            is_exhausted: false.into(),
            is_stopped: false.into(),
        }));
        for index in 0..std::thread::available_parallelism()?.get() {
            let shared = signers.0.clone();
            std::thread::Builder::new()
                .name(format!("signer-{index}"))
                .spawn(move || shared.sign_chunks())?;
        }
        let build_schedule = |promises| Schedule {
            shared: signers.0.clone(),
            promises,
            next_promise: None,
            arrivals: VecDeque::new(),
            is_exhausted: false,
        };
        let schedules = receivers.into_iter().map(build_schedule).collect();
        Ok((signers, schedules))
    }

    /// Waits until the whole workload is signed, or as much of it as the limits allow.
    pub fn wait_until_idle(&self) {
        while !(self.0.is_full() || self.0.is_exhausted.load(Ordering::SeqCst))
            || self.0.unsigned_chunk_count.load(Ordering::SeqCst) > 0
        {
            std::thread::sleep(POLL_INTERVAL);
        }
    }
}

impl Drop for Signers {
    fn drop(&mut self) {
        self.0.is_stopped.store(true, Ordering::SeqCst);
    }
}

/// The arrivals of one sender, in order of time.
pub(crate) struct Schedule {
    shared: Arc<Shared>,
    promises: mpsc::Receiver<Promise>,
    next_promise: Option<Promise>,
    arrivals: VecDeque<Arrival>,
    is_exhausted: bool,
}

impl Schedule {
    /// Removes the next arrival if it is signed, and due at `now_us`. It does not block.
    pub fn pop_due(&mut self, now_us: u64) -> anyhow::Result<Option<Arrival>> {
        if now_us.saturating_sub(self.shared.current_time_us.load(Ordering::Relaxed)) > TIME_STEP_US {
            self.shared.current_time_us.fetch_max(now_us, Ordering::SeqCst);
        }
        if self.arrivals.is_empty() {
            self.receive_arrivals()?;
        }
        Ok(self.arrivals.pop_front_if(|arrival| arrival.time_us <= now_us))
    }

    /// Whether [`Self::pop_due`] has returned every arrival.
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted
    }

    fn receive_arrivals(&mut self) -> anyhow::Result<()> {
        let mut promise = match self.next_promise.take().map_or_else(|| self.promises.try_recv(), Ok) {
            Ok(promise) => promise,
            Err(error) => {
                self.is_exhausted = error == mpsc::TryRecvError::Disconnected;
                return Ok(());
            }
        };
        match promise.arrivals.try_recv() {
            Ok(arrivals) => {
                self.arrivals = arrivals?.into();
                self.shared.queued_bytes.fetch_sub(promise.byte_count, Ordering::SeqCst);
            }
            Err(oneshot::error::TryRecvError::Empty) => self.next_promise = Some(promise),
            Err(oneshot::error::TryRecvError::Closed) => bail!("a signing thread has panicked"),
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use mesa_testnet::StateLayout;
    use mesa_types::ChainId;

    use super::*;
    use crate::schedule::sign_for_test;
    use crate::{Shard, Workload, WorkloadName};

    #[test]
    fn senders_get_their_shard_in_order_and_the_memory_stays_bounded() {
        let (layout, shard) = (StateLayout::new(201, 1333).unwrap(), Shard { index: 1, count: 2 });
        let workload =
            Workload { name: WorkloadName::Reference, rate: 20_000, duration_us: 1_000_000, seed: 1 };
        let context = SigningContext::new_for_test(ChainId::ZERO, layout, 0);
        let generate_operations = || workload.generate_operations(layout).unwrap();
        let plan = SenderPlan::new(&vec![String::new(); 3], 3, 3);
        let (operations, nonces) = (Box::new(generate_operations()), NonceTable::new(shard, 201));
        let limits = SigningLimits { max_bytes: 2 * CHUNK_BYTES, max_lead_us: 50_000 };
        let (signers, mut schedules) =
            Signers::start(context, operations, nonces, LogPositions::default(), &plan, limits).unwrap();
        signers.wait_until_idle();
        assert!(
            signers.0.queued_bytes.load(Ordering::SeqCst) < limits.max_bytes,
            "the lead ends the signing first"
        );
        let mut actual = vec![Vec::new(); 3];
        while !schedules.iter().all(Schedule::is_exhausted) {
            signers.wait_until_idle();
            assert!(signers.0.queued_bytes.load(Ordering::SeqCst) < 4 * CHUNK_BYTES);
            for (schedule, ids) in schedules.iter_mut().zip(&mut actual) {
                let arrivals = std::iter::from_fn(|| schedule.pop_due(u64::MAX).unwrap());
                ids.extend(arrivals.take(500).map(|arrival| arrival.transaction.id));
            }
        }
        let mut expected = vec![Vec::new(); 3];
        let operations = generate_operations().filter(|operation| shard.contains(operation.wallet));
        for Arrival { transaction, .. } in sign_for_test(&context, operations) {
            expected[compute_home_index(transaction.wallet, 3)].push(transaction.id);
        }
        assert!(actual == expected && actual.concat().len() > 7_000);
    }
}
