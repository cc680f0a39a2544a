//! The stateless stage of both executors.
//!
//! One thread takes a block and queues the signature batches of both executors on the global rayon pool. The pool
//! runs them in FIFO order, so an older block finishes first, and the next block's batches fill the idle workers.
//!
//! While the executors are idle, each runs its own stage instead, which saves the wake-ups of those threads.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, bounded};
use mesa_auditor::{BlockChecker, BlockError, CheckedBlock};
use mesa_executor::{PreparedBlock, SignatureFilter, Strategy};
use mesa_types::{Block, ChainId};
use parking_lot::Mutex;

use crate::arrival::{ArrivalVerifier, Batch, VerdictCaches};
use crate::division::{Division, count_signatures};
use crate::interface::ConfirmedResult;
use crate::status::GuardStatus;

/// The number of blocks that are verified at once.
pub(crate) const VERIFIER_THREAD_COUNT: usize = 4;
/// The entries that justify the wake-up of a further worker, if their signatures are cached and if they are not.
const CACHED_ENTRIES_PER_THREAD: usize = 2048;
const UNCACHED_ENTRIES_PER_THREAD: usize = 192;
/// The signatures per worker if the checks are divided, with and without AVX-512. Each takes about 6 ms. CPU time is
/// then the limit, and each worker's batch has a fixed cost.
const DIVIDED_SIGNATURES_PER_THREAD: [usize; 2] = [4096, 1536];
/// Long entries count as one signature per this length, because their decoding and hashing take as long.
const LONG_ENTRY_BYTES: usize = 256;

/// The result of the primary's stateless stage, and its duration.
type Prepared = (PreparedBlock, Duration);
/// The result of the auditor's stateless stage, and its duration.
type Checked = (Result<CheckedBlock, BlockError>, Duration);

/// A block with the results of its stateless stages, which may still be running.
pub(crate) struct Verification {
    pub(crate) block: Block,
    pub(crate) submit_time: Instant,
    /// If the signature checks are omitted, the result that replaces them.
    pub(crate) confirmed: Option<ConfirmedResult>,
    pub(crate) get_prepared: StageResult<Prepared>,
    pub(crate) get_checked: StageResult<Checked>,
}

/// Waits for a stage, or runs it.
type StageResult<T> = Box<dyn FnOnce() -> T + Send>;

fn wait_for_stage<T: Send + 'static>(result: Receiver<T>) -> StageResult<T> {
    Box::new(move || result.recv().expect("every request runs both stages"))
}

/// What verification on arrival has left for a block.
struct RemainingWork {
    claimed_batches: Mutex<VecDeque<Batch>>,
    max_thread_count: usize,
}

/// Which signatures of a block each executor verifies.
pub(crate) enum SignatureChecks {
    /// Those that its cache lacks.
    Complete,
    /// All of them.
    Uncached,
    /// Its assigned ones.
    Divided(Arc<Division>),
    /// None. The caller compares the result with one for which they were verified.
    Omitted,
}

/// The work that completes a [`Verification`].
pub(crate) struct VerificationRequest {
    block: Block,
    strategy: Strategy,
    checks: SignatureChecks,
    prepared: Sender<Prepared>,
    checked: Sender<Checked>,
}

#[derive(Clone, Copy)]
struct StageInput<'a> {
    block: &'a Block,
    strategy: Strategy,
    caches: Option<&'a VerdictCaches>,
    max_thread_count: usize,
    start_time: Instant,
}

#[derive(Clone)]
pub(crate) struct Verifier {
    pub(crate) arrival: ArrivalVerifier,
    pub(crate) chain_id: ChainId,
    checker: BlockChecker,
    status: Arc<Mutex<GuardStatus>>,
    /// The requests that are queued or running.
    request_count: Arc<AtomicUsize>,
    worker_count: usize,
    pub(crate) divided_slot: Arc<AtomicU64>,
    /// The first slot in which the primary's verifier rejects nothing.
    #[cfg(feature = "fault-injection")]
    pub(crate) first_forged_slot: Arc<Mutex<Option<mesa_types::Slot>>>,
}

impl Verifier {
    pub(crate) fn new(chain_id: ChainId, checker: BlockChecker, status: Arc<Mutex<GuardStatus>>) -> Self {
        Self {
            arrival: ArrivalVerifier::new(chain_id, checker, status.clone()),
            chain_id,
            checker,
            status,
            divided_slot: Arc::default(),
            request_count: Arc::default(),
            worker_count: rayon::current_num_threads(),
            #[cfg(feature = "fault-injection")]
            first_forged_slot: Arc::default(),
        }
    }

    /// The caller passes the request to [`Self::run_request`], on any thread.
    pub(crate) fn create_request(
        &self,
        block: Block,
        strategy: Strategy,
        checks: SignatureChecks,
        submit_time: Instant,
    ) -> (VerificationRequest, Verification) {
        let (prepared_sender, prepared) = bounded(1);
        let (checked_sender, checked) = bounded(1);
        self.request_count.fetch_add(1, Ordering::Relaxed);
        (
            VerificationRequest {
                block: block.clone(),
                strategy,
                checks,
                prepared: prepared_sender,
                checked: checked_sender,
            },
            Verification {
                block,
                submit_time,
                confirmed: None,
                get_prepared: wait_for_stage(prepared),
                get_checked: wait_for_stage(checked),
            },
        )
    }

    /// Returns a verification of every signature, whose stages run on the threads that ask for their results.
    pub(crate) fn defer_verification(
        &self,
        block: Block,
        strategy: Strategy,
        submit_time: Instant,
    ) -> Verification {
        let shared = Arc::new((self.clone(), block.clone(), OnceLock::new()));
        let auditor_shared = shared.clone();
        let prepare_block = move || {
            let (verifier, block, work) = &*shared;
            let work = work.get_or_init(|| verifier.claim_work(block, false));
            let cache = verifier.arrival.get_caches().map(|caches| &caches.primary);
            let (filter, thread_count) =
                (SignatureFilter { assignment: None, cache }, verifier.count_threads(work.max_thread_count));
            let prepared =
                PreparedBlock::with_filter(&verifier.chain_id, block, strategy, filter, thread_count);
            verifier.count_signatures(&prepared);
            prepared
        };
        let check_block = move || {
            let (verifier, block, work) = &*auditor_shared;
            let work = work.get_or_init(|| verifier.claim_work(block, false));
            let thread_count = verifier.count_threads(work.max_thread_count);
            let checked = verifier.check_block(block, verifier.arrival.get_caches(), None, thread_count);
            verifier.requeue_if_invalid(&checked, work);
            checked
        };
        Verification {
            block,
            submit_time,
            confirmed: None,
            get_prepared: Box::new(|| measure_duration(prepare_block)),
            get_checked: Box::new(|| measure_duration(check_block)),
        }
    }

    /// Verifies every signature of `block` for both executors, and returns when both have finished.
    pub(crate) fn verify_block(&self, block: Block, strategy: Strategy) -> Verification {
        let (request, verification) =
            self.create_request(block, strategy, SignatureChecks::Uncached, Instant::now());
        self.run_request(request);
        verification
    }

    /// Whether both verifiers accept every signature of `block`, without their caches.
    pub(crate) fn are_signatures_valid(&self, block: &Block) -> bool {
        let Verification { get_prepared, get_checked, .. } =
            self.verify_block(block.clone(), Strategy::Serial);
        !get_prepared().0.has_invalid_signature()
            && get_checked().0.is_ok_and(|checked| checked.has_only_valid_signatures())
    }

    pub(crate) fn count_replayed_block(&self) {
        self.status.lock().replayed_block_count += 1;
    }

    /// Whether the auditor's verifier rejects any signature of `block`, assigned or not.
    pub(crate) fn has_auditor_rejection(&self, block: &Block) -> bool {
        let (header, thread_count) = (block.get_header().encode(), rayon::current_num_threads());
        has_invalid_signature(&self.checker.check_block_on_threads(
            &header,
            block.get_payload(),
            thread_count,
        ))
    }

    /// Runs both stateless stages. Their results are dropped if the block will not be executed.
    pub(crate) fn run_request(&self, request: VerificationRequest) {
        let VerificationRequest { block, strategy, checks, prepared, checked } = request;
        let (block, start_time) = (&block, Instant::now());
        let is_rerun = matches!(checks, SignatureChecks::Uncached);
        let work = self.claim_work(block, is_rerun);
        // A group that `claim_work` waited for may have created the caches.
        let (caches, max_thread_count) =
            (self.arrival.get_caches().filter(|_| !is_rerun), work.max_thread_count);
        let send_prepared = |result| drop(prepared.send(result));
        let send_checked = |result: Checked| {
            self.requeue_if_invalid(&result.0, &work);
            drop(checked.send(result));
        };
        let input = StageInput { block, strategy, caches, max_thread_count, start_time };
        let results = match &checks {
            SignatureChecks::Complete | SignatureChecks::Uncached => None,
            SignatureChecks::Divided(division) => self.verify_assigned(input, division).inspect(|_| {
                self.status.lock().divided_block_count += 1;
                self.divided_slot.fetch_max(block.get_header().slot.0, Ordering::Relaxed);
            }),
            SignatureChecks::Omitted => Some(self.decode_block(block, strategy)),
        };
        match results {
            Some((prepared, checked)) => {
                send_checked(checked);
                send_prepared(prepared);
            }
            None => self.run_stages(input, None, send_prepared, send_checked),
        }
        self.request_count.fetch_sub(1, Ordering::Relaxed);
    }

    /// Runs both stages as if every signature were valid.
    fn decode_block(&self, block: &Block, strategy: Strategy) -> (Prepared, Checked) {
        let (header, verdicts) = (block.get_header().encode(), vec![true; block.get_entry_count()]);
        (
            measure_duration(|| PreparedBlock::without_verification(&self.chain_id, block, strategy)),
            measure_duration(|| {
                self.checker.check_block_with_verdicts(&header, block.get_payload(), &verdicts)
            }),
        )
    }

    fn claim_work(&self, block: &Block, is_rerun: bool) -> RemainingWork {
        let claimed_batches = if is_rerun { VecDeque::new() } else { self.arrival.claim_batches(block) };
        let uncached_count = match is_rerun || self.arrival.get_rate().is_idle(Instant::now()) {
            true => block.get_entry_count(),
            false => claimed_batches.iter().map(|batch| batch.entry_count).sum(),
        };
        let max_thread_count = 1
            + block.get_entry_count() / CACHED_ENTRIES_PER_THREAD
            + uncached_count / UNCACHED_ENTRIES_PER_THREAD;
        RemainingWork { claimed_batches: Mutex::new(claimed_batches), max_thread_count }
    }

    fn requeue_if_invalid(&self, checked: &Result<CheckedBlock, BlockError>, work: &RemainingWork) {
        if has_invalid_signature(checked) {
            self.arrival.requeue_batches(std::mem::take(&mut work.claimed_batches.lock()));
        }
    }

    /// Whether every verification thread has a block.
    pub(crate) fn is_saturated(&self) -> bool {
        self.request_count.load(Ordering::Relaxed) >= VERIFIER_THREAD_COUNT
    }

    /// Returns the threads for one executor's stage. Under saturation, later blocks keep the pool busy, and fewer batches
    /// cost less per signature. Two overlapping blocks would leave workers idle, and overlap for longer.
    fn count_threads(&self, max_thread_count: usize) -> usize {
        let stage_count = if self.is_saturated() { 2 * VERIFIER_THREAD_COUNT } else { 2 };
        self.worker_count.div_ceil(stage_count).min(max_thread_count)
    }

    fn check_block(
        &self,
        block: &Block,
        caches: Option<&VerdictCaches>,
        division: Option<&Division>,
        thread_count: usize,
    ) -> Result<CheckedBlock, BlockError> {
        let (header, payload) = (block.get_header().encode(), block.get_payload());
        match (caches, division.map(|division| &division.auditor)) {
            (_, Some(assignment)) => {
                self.checker.check_assigned_signatures(&header, payload, thread_count, assignment)
            }
            (Some(caches), None) => {
                self.checker.check_block_with_cache(&header, payload, thread_count, None, &caches.auditor)
            }
            (None, None) => self.checker.check_block_on_threads(&header, payload, thread_count),
        }
    }

    /// Returns `None` if either verifier rejects a signature, which the other may have skipped. That is why neither
    /// executor gets its result before both stages have ended.
    fn verify_assigned(&self, input: StageInput, division: &Division) -> Option<(Prepared, Checked)> {
        let (mut prepared, mut checked) = (None, None);
        let (store_prepared, store_checked) =
            (|result| prepared = Some(result), |result| checked = Some(result));
        let signature_count =
            count_signatures(input.block).max(input.block.get_payload().len() / LONG_ENTRY_BYTES);
        let lacks_avx512 = !mesa_crypto::get_backend_name().starts_with("avx512");
        let max_thread_count = 1 + signature_count / DIVIDED_SIGNATURES_PER_THREAD[usize::from(lacks_avx512)];
        let input = StageInput { caches: None, max_thread_count, ..input };
        self.run_stages(input, Some(division), store_prepared, store_checked);
        let (prepared, checked) = prepared.zip(checked).expect("`run_stages` passes on both results");
        let has_primary_rejection = prepared.0.has_invalid_signature();
        #[cfg(feature = "fault-injection")]
        let has_primary_rejection = has_primary_rejection
            && self.first_forged_slot.lock().is_none_or(|slot| input.block.get_header().slot < slot);
        (!has_primary_rejection && !has_invalid_signature(&checked.0)).then_some((prepared, checked))
    }

    fn count_signatures(&self, prepared: &PreparedBlock) {
        let mut status = self.status.lock();
        status.cached_signature_count += prepared.hit_count as u64;
        status.uncached_signature_count += prepared.miss_count as u64;
    }

    /// Passes on each stage's result as soon as it exists, and returns after both.
    fn run_stages(
        &self,
        StageInput { block, strategy, caches, max_thread_count, start_time }: StageInput,
        division: Option<&Division>,
        handle_prepared: impl FnOnce(Prepared) + Send,
        handle_checked: impl FnOnce(Checked),
    ) {
        let thread_count = self.count_threads(max_thread_count);
        rayon::in_place_scope(|scope| {
            PreparedBlock::spawn_batches(
                scope,
                &self.chain_id,
                block,
                strategy,
                SignatureFilter {
                    assignment: division.map(|division| &division.primary),
                    cache: caches.map(|caches| &caches.primary),
                },
                thread_count,
                move |prepared| {
                    self.count_signatures(&prepared);
                    handle_prepared((prepared, start_time.elapsed()))
                },
            );
            let checked = self.check_block(block, caches, division, thread_count);
            handle_checked((checked, start_time.elapsed()));
        });
    }
}

pub(crate) fn has_invalid_signature(checked: &Result<CheckedBlock, BlockError>) -> bool {
    checked.as_ref().is_ok_and(|checked| !checked.has_only_valid_signatures())
}

pub(crate) fn measure_duration<T>(function: impl FnOnce() -> T) -> (T, Duration) {
    let start_time = Instant::now();
    (function(), start_time.elapsed())
}
