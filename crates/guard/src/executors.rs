//! The two executors. Each runs blocks in order on its own thread, and neither waits for the other.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Select, Sender, bounded};
use mesa_auditor::{Auditor, BlockChecker, ExecuteError, GenesisValidators, Table};
use mesa_executor::{ExecutionReport, Executor, MaskedStates, PreparedBlock};
use mesa_ledger::State;
use mesa_memory::HeightLimit;
use mesa_types::state::{AccountProof, ProofQuery};
use mesa_types::{Block, BlockId, BlockResult, ChainId, ExecutedBlock, Hash, Slot};
use parking_lot::Mutex;

use crate::comparison::{Audit, compare_outputs};
use crate::corruption::{CorruptionFlag, CorruptionHandler};
use crate::interface::{AuditObserver, ConfirmedResult, StartError};
use crate::verification::{Verification, has_invalid_signature, measure_duration};

/// The number of blocks that are in verification or execution at once.
pub(crate) const MAX_BLOCKS_IN_PIPELINE: usize = 8;
/// The number of proofs that are queued between the primary's blocks.
pub(crate) const MAX_PROOFS_IN_PIPELINE: usize = 256;
/// A smaller block runs on one thread if the executors are idle, because a wake-up would take longer than the work.
pub(crate) const CONCURRENT_ENTRY_COUNT: usize = 16;

/// How the executors run one block.
#[derive(Clone, Copy, Default)]
pub(crate) struct RunOptions {
    /// Whether the primary ignores the block's schedule.
    pub(crate) is_serial: bool,
    #[cfg(feature = "fault-injection")]
    pub(crate) faults: crate::fault::ArmedFaults,
}

impl RunOptions {
    fn run_primary(
        self,
        executor: &mut Executor,
        (prepared, verify_duration): (PreparedBlock, Duration),
    ) -> PrimaryOutcome {
        #[cfg(feature = "fault-injection")]
        let prepared = self.faults.inject_into_primary(executor, prepared);
        let (executed, report) = executor.execute_block(&prepared, self.is_serial);
        #[cfg(feature = "fault-injection")]
        let executed = self.faults.inject_into_output(executed);
        PrimaryOutcome { prepared, executed, report, verify_duration }
    }
}

pub(crate) struct PrimaryOutcome {
    pub(crate) prepared: PreparedBlock,
    pub(crate) executed: ExecutedBlock,
    pub(crate) report: ExecutionReport,
    pub(crate) verify_duration: Duration,
}

pub(crate) struct AuditOutcome {
    /// The error says why the auditor refused the block.
    pub(crate) result: Result<Audit, String>,
    /// Whether the auditor's library rejected a signature.
    pub(crate) has_invalid_signature: bool,
    pub(crate) verify_duration: Duration,
    pub(crate) execute_duration: Duration,
}

/// What both executors computed for one block.
pub(crate) struct Outcome {
    pub(crate) primary: PrimaryOutcome,
    pub(crate) audit: AuditOutcome,
    pub(crate) submit_time: Instant,
    /// The error describes the first difference, or why the auditor refused the block.
    pub(crate) verdict: Result<(), String>,
    pub(crate) compare_duration: Duration,
}

impl Outcome {
    pub(crate) fn new(primary: PrimaryOutcome, audit: AuditOutcome, submit_time: Instant) -> Self {
        let (verdict, compare_duration) = measure_duration(|| {
            compare_outputs(&primary.executed, audit.result.as_ref().map_err(String::clone)?)
        });
        Self { primary, audit, submit_time, verdict, compare_duration }
    }

    /// Returns the auditor's result hash, or `ZERO` if it refused the block.
    pub(crate) fn get_auditor_hash(&self) -> Hash {
        self.audit.result.as_ref().map_or(Hash::ZERO, |audit| Hash(audit.result.result_hash))
    }

    pub(crate) fn is_agreed(&self) -> bool {
        self.verdict.is_ok()
    }
}

/// A block that is queued on both executors.
pub(crate) struct RunningBlock {
    pub(crate) block: Block,
    /// See [`Verification::confirmed`].
    pub(crate) confirmed: Option<ConfirmedResult>,
    submit_time: Instant,
    primary: Receiver<PrimaryOutcome>,
    audit: Receiver<AuditOutcome>,
    outcome: Option<Outcome>,
}

impl RunningBlock {
    pub(crate) fn is_finished(&self) -> bool {
        self.is_compared() || (!self.audit.is_empty() && !self.primary.is_empty())
    }

    pub(crate) fn is_compared(&self) -> bool {
        self.outcome.is_some()
    }

    /// Makes `select` ready when the next executor finishes, or at once if both have.
    pub(crate) fn register_wait<'a>(&'a self, select: &mut Select<'a>) {
        match self.audit.is_empty() {
            true => select.recv(&self.audit),
            false => select.recv(&self.primary),
        };
    }

    /// Like [`Self::wait_for_outcome`], but keeps the outcome.
    pub(crate) fn compare_results(&mut self) -> &Outcome {
        let outcome = self.outcome.take().unwrap_or_else(|| self.receive_outcome());
        self.outcome.insert(outcome)
    }

    pub(crate) fn wait_for_outcome(mut self) -> Outcome {
        self.outcome.take().unwrap_or_else(|| self.receive_outcome())
    }

    fn receive_outcome(&self) -> Outcome {
        let audit = self.audit.recv().expect("the auditor runs every queued block");
        let primary = self.primary.recv().expect("the primary runs every queued block");
        Outcome::new(primary, audit, self.submit_time)
    }
}

type Job = Box<dyn FnOnce() + Send>;

/// Owns both states. The `start_` methods queue a job behind the running blocks; the others require that none is running.
pub(crate) struct Executors {
    primary: Arc<Mutex<Executor>>,
    pub(crate) auditor: Arc<Mutex<Auditor>>,
    audit_observers: Arc<[AuditObserver]>,
    primary_jobs: Sender<Job>,
    auditor_jobs: Sender<Job>,
    /// The primary's jobs, scheduler and hashing. On the global pool they would wait behind signature batches.
    _primary_pool: rayon::ThreadPool,
    /// A block on the executors' chain whose finalization they have yet to apply.
    finalized_id: Option<BlockId>,
    /// `None` if the executors have their own copies of the state, or run no further block.
    base_limit: Option<HeightLimit>,
    pub(crate) corruption: Arc<CorruptionFlag>,
}

impl Executors {
    /// Checks that `auditor` and `state` are both at `result`.
    pub(crate) fn new(
        chain_id: ChainId,
        genesis_json: &[u8],
        result: BlockResult,
        mut auditor: Auditor,
        state: State,
        base_limit: Option<HeightLimit>,
        handle_corruption: CorruptionHandler,
    ) -> Result<Self, StartError> {
        auditor.set_genesis(&GenesisValidators::parse_json(genesis_json)?);
        let head = auditor.get_head();
        for (field, expected, actual) in [
            ("chain_id", chain_id.0, head.chain_id),
            ("the genesis chain_id", chain_id.0, state.get_genesis().chain_id.0),
            ("state_hash", result.state_hash.0, state.compute_hash().0),
            ("result_hash", result.compute_hash().0, head.compute_result_hash()),
        ] {
            if actual != expected {
                return Err(StartError::Mismatch { field, expected: Hash(expected), actual: Hash(actual) });
            }
        }
        let create_queue = || {
            let (sender, jobs) = bounded::<Job>(MAX_BLOCKS_IN_PIPELINE + MAX_PROOFS_IN_PIPELINE);
            (sender, move || jobs.iter().for_each(|job| job()))
        };
        let ((primary_jobs, run_primary), (auditor_jobs, run_auditor)) = (create_queue(), create_queue());
        let primary_pool = (rayon::ThreadPoolBuilder::new()
            .num_threads(mesa_executor::count_execution_threads()))
        .thread_name(|index| format!("executor-{index}"))
        .build()
        .map_err(std::io::Error::other)?;
        primary_pool.spawn(run_primary);
        std::thread::Builder::new().name("auditor-execute".into()).spawn(run_auditor)?;
        Ok(Self {
            primary: Arc::new(Mutex::new(Executor::new(state, result))),
            auditor: Arc::new(Mutex::new(auditor)),
            audit_observers: Arc::new([]),
            primary_jobs,
            auditor_jobs,
            _primary_pool: primary_pool,
            finalized_id: None,
            base_limit,
            corruption: Arc::new(CorruptionFlag::new(handle_corruption)),
        })
    }

    /// Queues a child of the last queued block on both executors. If `is_inline`, the calling thread runs it,
    /// which requires that no other block is running.
    pub(crate) fn start_block(
        &mut self,
        verification: Verification,
        options: RunOptions,
        is_inline: bool,
    ) -> RunningBlock {
        let Verification { block, submit_time, confirmed, get_prepared, get_checked } = verification;
        let finalized_id = self.finalized_id.take();
        let (primary_sender, primary) = bounded(1);
        let executor = self.primary.clone();
        let run_primary = move || {
            finalized_id.into_iter().for_each(|block_id| executor.lock().finalize_block(block_id));
            let prepared = get_prepared();
            let outcome = options.run_primary(&mut executor.lock(), prepared);
            primary_sender.send(outcome).ok();
        };
        let (audit_sender, audit) = bounded(1);
        let (auditor, audit_observers, audited_block) =
            (self.auditor.clone(), self.audit_observers.clone(), block.clone());
        let corruption = self.corruption.clone();
        let run_auditor = move || {
            finalized_id.map(|block_id| auditor.lock().finalize_block(&block_id.0));
            #[cfg(feature = "fault-injection")]
            auditor.lock().set_fault(options.faults.auditor_fault);
            let (checked, verify_duration) = get_checked();
            let (start_time, has_invalid_signature) = (Instant::now(), has_invalid_signature(&checked));
            let send_outcome = move |result| {
                let execute_duration = start_time.elapsed();
                audit_sender
                    .send(AuditOutcome { result, has_invalid_signature, verify_duration, execute_duration })
                    .ok();
            };
            let mut auditor = auditor.lock();
            let pending = match checked.map(|checked| auditor.start_block(&checked)) {
                Ok(Ok(pending)) => pending,
                Ok(Err(error)) => {
                    if let ExecuteError::GroupMismatch(mismatch) = error {
                        corruption.raise_flag(mismatch);
                    }
                    return send_outcome(Err(error.to_string()));
                }
                Err(error) => return send_outcome(Err(error.to_string())),
            };
            let result_observers = Vec::from_iter(
                audit_observers.iter().map(|observe_audit| observe_audit(&auditor, &audited_block)),
            );
            let markets = auditor.get_table_bytes(Table::Markets).to_vec();
            pending.deliver_result(move |result| {
                let result = result.map(Arc::new).map_err(|violation| violation.to_string());
                if let Ok(result) = &result {
                    result_observers.into_iter().for_each(|observe_result| observe_result(result.clone()));
                }
                send_outcome(result.map(|result| Audit { result, markets }))
            });
        };
        if is_inline {
            run_auditor();
            run_primary();
        } else {
            self.auditor_jobs.send(Box::new(run_auditor)).expect("the auditor's thread outlives its queue");
            self.primary_jobs.send(Box::new(run_primary)).expect("the primary's thread outlives its queue");
        }
        RunningBlock { block, confirmed, submit_time, primary, audit, outcome: None }
    }

    /// Queues a proof against the last queued block.
    pub(crate) fn start_proof(&self, query: ProofQuery) -> Receiver<Option<AccountProof>> {
        let ((sender, proof), executor) = (bounded(1), self.primary.clone());
        let job = move || drop(sender.send(build_proof(&executor.lock(), query)));
        self.primary_jobs.send(Box::new(job)).expect("the primary's thread outlives its queue");
        proof
    }

    pub(crate) fn prove_account(&self, query: ProofQuery) -> Option<AccountProof> {
        build_proof(&self.primary.lock(), query)
    }

    /// Undoes the primary's blocks after `block_id`, and passes both executors to `inspect`.
    pub(crate) fn roll_back_primary<T>(
        &mut self,
        block_id: BlockId,
        inspect: impl FnOnce(&Executor, &Auditor) -> T,
    ) -> T {
        let mut primary = self.primary.lock();
        primary.roll_back_to(block_id);
        inspect(&primary, &self.auditor.lock())
    }

    /// Runs a child of the primary's tip on the primary alone.
    pub(crate) fn run_primary(
        &mut self,
        prepared: (PreparedBlock, Duration),
        options: RunOptions,
    ) -> PrimaryOutcome {
        options.run_primary(&mut self.primary.lock(), prepared)
    }

    pub(crate) fn set_audit_observer(&mut self, observe_audit: AuditObserver) {
        self.audit_observers = self.audit_observers.iter().cloned().chain([observe_audit]).collect();
    }

    pub(crate) fn get_masked_states(&self) -> Arc<MaskedStates> {
        self.primary.lock().get_masked_states()
    }

    pub(crate) fn get_checker(&self) -> BlockChecker {
        self.auditor.lock().get_checker()
    }

    pub(crate) fn get_tip_slot(&self) -> Slot {
        Slot(self.auditor.lock().get_head().slot)
    }

    /// Finalizes `block_id` with the next block, or at [`Self::apply_finalization`]. Blocks may be running. The base tables
    /// may advance to its `height` at once, because both executors keep the block's changes until they have finalized it.
    pub(crate) fn defer_finalization(&mut self, block_id: BlockId, height: u64) {
        self.finalized_id = Some(block_id);
        self.base_limit.iter().for_each(|limit| limit.raise_limit(height));
    }

    /// Lets the base tables advance without the executors, which must run no further block. A proof is verified before it
    /// is returned, so it can only be missing afterwards.
    pub(crate) fn remove_base_limit(&mut self) {
        self.base_limit = None;
    }

    // The auditor lacks a block of the primary's chain only after it refused one. The guard then has halted,
    // or a test has removed its gate, so this module ignores the auditor's `UnknownBlock`.

    pub(crate) fn apply_finalization(&mut self) {
        if let Some(block_id) = self.finalized_id.take() {
            self.primary.lock().finalize_block(block_id);
            self.auditor.lock().finalize_block(&block_id.0).ok();
        }
    }

    /// The primary rehashes meanwhile on its own pool. On the global one it would wait for the next block's signatures.
    pub(crate) fn roll_back_to(&mut self, block_id: BlockId) {
        let ((sender, completion), executor) = (bounded(1), self.primary.clone());
        let job = move || {
            executor.lock().roll_back_to(block_id);
            sender.send(()).ok();
        };
        self.primary_jobs.send(Box::new(job)).expect("the primary's thread outlives its queue");
        self.auditor.lock().rollback_to(&block_id.0).ok();
        completion.recv().expect("the primary runs every queued job");
    }

    pub(crate) fn get_tip_id(&self) -> BlockId {
        self.primary.lock().get_tip().block_id
    }

    pub(crate) fn contains_block(&self, block_id: BlockId) -> bool {
        self.primary.lock().contains_block(block_id)
    }
}

fn build_proof(executor: &Executor, query: ProofQuery) -> Option<AccountProof> {
    executor.as_state().prove_account(query, *executor.get_tip()).filter(AccountProof::verify)
}
