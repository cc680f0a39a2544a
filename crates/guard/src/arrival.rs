//! Verifies signatures when their batch arrives, before their block exists (`docs/guard.md`).
//!
//! Batches are pooled into groups, and each executor verifies a group into its own cache. This module only decides
//! when a signature is verified: a block verifies whatever its executor's cache lacks.
//!
//! A hit covers the key, the signature and the signed bytes. This work uses at most three quarters of the workers, or
//! two, and pauses while 8 blocks are in the guard.

use std::collections::{HashSet, VecDeque};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use bytes::Bytes;
use mesa_auditor::BlockChecker;
use mesa_types::block::Entries;
use mesa_types::{Block, ChainId};
use parking_lot::{Condvar, Mutex};
use rayon::prelude::*;

use crate::division::{ArrivalRate, DivisionConfig, count_entry_signatures};
use crate::status::GuardStatus;

/// About 3,000 transfers. A larger group saves little per signature, and a block would wait longer for it.
const GROUP_BYTES: usize = 480 << 10;
/// A smaller group starts only this long after the previous one, because each has a fixed cost of about 0.5 ms.
const GROUP_INTERVAL: Duration = Duration::from_millis(10);
const MAX_QUEUED_BYTES: usize = 8 << 20;
const MAX_QUEUED_BATCHES: usize = 2048;

/// The last bytes of an entry, which belong to its signature. A collision can cost time, but changes no verdict.
type Fingerprint = [u8; 8];

/// Queues batches for verification. Only [`Self::verify_now`] waits for a signature check.
#[derive(Clone)]
pub struct ArrivalVerifier(Arc<Shared>);

#[derive(Default)]
pub(crate) struct VerdictCaches {
    pub(crate) primary: mesa_executor::VerdictCache,
    pub(crate) auditor: mesa_auditor::VerdictCache,
}

struct Shared {
    chain_id: ChainId,
    checker: BlockChecker,
    caches: LazyLock<VerdictCaches>,
    status: Arc<Mutex<GuardStatus>>,
    queue: Mutex<Queue>,
    group_finished: Condvar,
}

#[derive(Default)]
struct Queue {
    batches: VecDeque<Batch>,
    byte_count: usize,
    running: Vec<Arc<Group>>,
    last_start_time: Option<Instant>,
    division: Option<Arc<DivisionConfig>>,
    rate: ArrivalRate,
    is_paused: bool,
}

impl Queue {
    fn has_due_group(&self) -> bool {
        let is_due = self.byte_count >= GROUP_BYTES
            || self.byte_count > 0
                && self.last_start_time.is_none_or(|time| time.elapsed() >= GROUP_INTERVAL);
        is_due && !self.is_paused || self.batches.front().is_some_and(|batch| batch.is_suspect)
    }
}

pub(crate) struct Batch {
    pub(crate) entry_count: usize,
    entries: Bytes,
    /// Those of the first and the last entry.
    fingerprints: [Fingerprint; 2],
    /// Whether its block had an invalid signature. It then starts first, without waiting for further batches.
    is_suspect: bool,
    report_invalid: Box<dyn Fn() + Send + Sync>,
}

struct Group {
    batches: Vec<Batch>,
    /// The batches that the executor which finished first has rejected.
    invalid_indices: Mutex<Option<Vec<usize>>>,
}

impl ArrivalVerifier {
    pub(crate) fn new(chain_id: ChainId, checker: BlockChecker, status: Arc<Mutex<GuardStatus>>) -> Self {
        let caches = LazyLock::<_>::new(VerdictCaches::default);
        let (queue, group_finished) = Default::default();
        Self(Arc::new(Shared { chain_id, checker, caches, status, queue, group_finished }))
    }

    /// Queues `entries`, which has the framing of a payload. Returns false if the queue is full or the checks are
    /// divided: the block then verifies them. `report_invalid` runs at most once, on a worker, if either executor
    /// rejects the queued batch.
    pub fn verify_ahead(&self, entries: Bytes, report_invalid: impl Fn() + Send + Sync + 'static) -> bool {
        let mut iterator = Entries::new(&entries);
        let Some(first) = iterator.next() else { return true };
        let (entry_count, last) = iterator.fold((1, first), |(count, _), entry| (count + 1, entry));
        let fingerprints = [first, last].map(get_fingerprint);
        let signature_count = Entries::new(&entries).map(count_entry_signatures).sum();
        let (queue, now) = (&mut *self.0.queue.lock(), Instant::now());
        queue.rate.record_signatures(signature_count, now);
        // At such rates CPU time is the limit, and verifying with the block takes a sixth less of it.
        if queue.division.as_ref().is_some_and(|division| division.applies_at(queue.rate, now)) {
            return false;
        }
        self.push_batch(
            queue,
            Batch {
                entry_count,
                entries,
                fingerprints,
                is_suspect: false,
                report_invalid: Box::new(report_invalid),
            },
        )
    }

    /// Returns for each of `batches` whether the primary's verifier accepts all its signatures. It verifies only
    /// those that the primary's cache lacks, and adds them to it.
    pub fn verify_now(&self, batches: &[&[u8]]) -> Vec<bool> {
        let chunks = batches.par_chunks(batches.len().div_ceil(rayon::current_num_threads()).max(1));
        let verify_chunk = |chunk: &[&[u8]]| {
            let invalid_indices = self.0.caches.primary.verify_batches(&self.0.chain_id, chunk);
            (0..chunk.len()).map(move |index| !invalid_indices.contains(&index))
        };
        chunks.flat_map_iter(verify_chunk).collect()
    }

    pub(crate) fn set_division(&self, division: Arc<DivisionConfig>) {
        self.0.queue.lock().division = Some(division);
    }

    /// While blocks wait for the pipeline, new verdicts would evict theirs, and both would be verified twice.
    pub(crate) fn set_paused(&self, is_paused: bool) {
        self.0.queue.lock().is_paused = is_paused;
    }

    pub(crate) fn get_rate(&self) -> ArrivalRate {
        self.0.queue.lock().rate
    }

    /// Returns `None` until a batch is verified. In an overlay none is, and lookups would only cause page faults.
    pub(crate) fn get_caches(&self) -> Option<&VerdictCaches> {
        LazyLock::get(&self.0.caches)
    }

    /// Removes the queued batches of `block` and waits for its running ones, so that none is verified twice.
    /// The caller is not a worker of the pool.
    pub(crate) fn claim_batches(&self, block: &Block) -> VecDeque<Batch> {
        let mut outstanding = HashSet::<_, foldhash::fast::RandomState>::default();
        {
            let queue = self.0.queue.lock();
            let batches = queue.batches.iter().chain(queue.running.iter().flat_map(|group| &group.batches));
            outstanding.extend(batches.flat_map(|batch| batch.fingerprints));
        }
        if outstanding.is_empty() {
            return VecDeque::new();
        }
        let fingerprints = block.iter_entries().map(get_fingerprint);
        let included: HashSet<_> =
            fingerprints.filter(|fingerprint| outstanding.contains(fingerprint)).collect();
        let is_included =
            |batch: &Batch| batch.fingerprints.iter().any(|fingerprint| included.contains(fingerprint));

        let mut queue = self.0.queue.lock();
        let claimed: VecDeque<_>;
        (claimed, queue.batches) = queue.batches.drain(..).partition(is_included);
        queue.byte_count -= claimed.iter().map(|batch| batch.entries.len()).sum::<usize>();
        let mut awaited = queue.running.clone();
        awaited.retain(|group| group.batches.iter().any(is_included));
        for group in &awaited {
            let is_running = |queue: &mut Queue| queue.running.iter().any(|other| Arc::ptr_eq(other, group));
            self.0.group_finished.wait_while(&mut queue, is_running);
        }
        claimed
    }

    /// Queues the claimed batches of a block with an invalid signature again, so that the invalid one is reported.
    pub(crate) fn requeue_batches(&self, batches: VecDeque<Batch>) {
        let queue = &mut *self.0.queue.lock();
        for batch in batches {
            self.push_batch(queue, Batch { is_suspect: true, ..batch });
        }
    }

    fn push_batch(&self, queue: &mut Queue, batch: Batch) -> bool {
        let byte_count = queue.byte_count + batch.entries.len();
        let has_capacity = byte_count <= MAX_QUEUED_BYTES && queue.batches.len() < MAX_QUEUED_BATCHES;
        if has_capacity {
            queue.byte_count = byte_count;
            if batch.is_suspect { queue.batches.push_front(batch) } else { queue.batches.push_back(batch) }
        } else {
            self.0.status.lock().dropped_batch_count += 1;
        }
        self.start_groups(queue);
        has_capacity
    }

    /// There is no timer: a batch that stays queued starts with a later one, or its block claims it.
    fn start_groups(&self, queue: &mut Queue) {
        // A group has two jobs. A quarter of the workers stays free, so the jobs of a block never queue behind them.
        let max_running_count = (rayon::current_num_threads() * 3 / 8).max(1);
        while queue.running.len() < max_running_count && queue.has_due_group() {
            let (mut batches, mut byte_count, now) = (Vec::new(), 0, Instant::now());
            while let Some(batch) = queue.batches.pop_front_if(|_| byte_count < GROUP_BYTES) {
                byte_count += batch.entries.len();
                batches.push(batch);
            }
            (queue.byte_count, queue.last_start_time) = (queue.byte_count - byte_count, Some(now));
            let group = Arc::new(Group { batches, invalid_indices: Mutex::default() });
            self.spawn_job(&group, |shared, batches| {
                shared.caches.primary.verify_batches(&shared.chain_id, batches)
            });
            self.spawn_job(&group, |shared, batches| {
                shared.checker.verify_batches(batches, None, &shared.caches.auditor)
            });
            queue.running.push(group);
        }
    }

    fn spawn_job(
        &self,
        group: &Arc<Group>,
        verify_batches: impl FnOnce(&Shared, &[&[u8]]) -> Vec<usize> + Send + 'static,
    ) {
        let (verifier, group) = (self.clone(), group.clone());
        rayon::spawn(move || {
            let batches = Vec::from_iter(group.batches.iter().map(|batch| &batch.entries[..]));
            let invalid_indices = verify_batches(&verifier.0, &batches);
            let other_indices = group.invalid_indices.lock().replace(invalid_indices.clone());
            if let Some(other_indices) = other_indices {
                verifier.finish_group(&group, invalid_indices.into_iter().chain(other_indices).collect());
            }
        });
    }

    fn finish_group(&self, group: &Arc<Group>, invalid_indices: HashSet<usize>) {
        invalid_indices.into_iter().for_each(|index| (group.batches[index].report_invalid)());
        let queue = &mut *self.0.queue.lock();
        queue.running.retain(|other| !Arc::ptr_eq(other, group));
        self.0.group_finished.notify_all();
        self.start_groups(queue);
    }
}

fn get_fingerprint(entry: &[u8]) -> Fingerprint {
    entry.last_chunk().copied().unwrap_or_default()
}
