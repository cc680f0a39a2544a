//! The two executors. Each runs blocks in order on its own thread, and neither waits for the other.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Select, Sender, bounded};
use mesa_auditor::{Auditor, BlockResult as AuditResult};
use mesa_executor::{ExecutionReport, Executor, PreparedBlock};
use mesa_ledger::State;
use mesa_types::{Block, BlockId, ChainId, ExecutedBlock, Hash};
use parking_lot::Mutex;

use crate::guard::{BaseState, StartError};
use crate::pipeline::MAX_BLOCKS_IN_PIPELINE;
use crate::verification::{Verification, measure_duration};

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
    pub(crate) fn run_primary(
        self,
        executor: &mut Executor,
        (prepared, verify_duration): (PreparedBlock, Duration),
    ) -> PrimaryOutcome {
        #[cfg(feature = "fault-injection")]
        let prepared = self.faults.inject_into_primary(executor, prepared);
        let (executed, report) = executor.execute_block(&prepared, self.is_serial);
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
    /// The error says why the auditor refused the block; it is then still at the parent.
    pub(crate) result: Result<AuditResult, String>,
    pub(crate) verify_duration: Duration,
    pub(crate) execute_duration: Duration,
}

/// What both executors computed for one block.
pub(crate) struct Outcome {
    pub(crate) primary: PrimaryOutcome,
    pub(crate) audit: AuditOutcome,
    pub(crate) submit_time: Instant,
}

impl Outcome {
    /// Returns the auditor's result hash, or `ZERO` if it refused the block.
    pub(crate) fn get_auditor_hash(&self) -> Hash {
        self.audit.result.as_ref().map_or(Hash::ZERO, |result| Hash(result.result_hash))
    }

    pub(crate) fn is_agreed(&self) -> bool {
        let primary_hash = self.primary.executed.result.compute_hash();
        self.audit.result.as_ref().is_ok_and(|result| result.result_hash == primary_hash.0)
    }
}

/// A block that is queued on both executors.
pub(crate) struct RunningBlock {
    pub(crate) block: Block,
    submit_time: Instant,
    primary: Receiver<PrimaryOutcome>,
    audit: Receiver<AuditOutcome>,
}

impl RunningBlock {
    pub(crate) fn is_finished(&self) -> bool {
        !self.audit.is_empty() && !self.primary.is_empty()
    }

    /// Makes `select` ready when the next executor finishes, or at once if both have.
    pub(crate) fn register_wait<'a>(&'a self, select: &mut Select<'a>) {
        match self.audit.is_empty() {
            true => select.recv(&self.audit),
            false => select.recv(&self.primary),
        };
    }

    pub(crate) fn wait_for_outcome(self) -> Outcome {
        Outcome {
            audit: self.audit.recv().expect("the auditor runs every queued block"),
            primary: self.primary.recv().expect("the primary runs every queued block"),
            submit_time: self.submit_time,
        }
    }
}

type Job = Box<dyn FnOnce() + Send>;

/// The mutexes are uncontended: the engine takes them only while no block is running.
pub(crate) struct Executors {
    pub(crate) primary: Arc<Mutex<Executor>>,
    pub(crate) auditor: Arc<Mutex<Auditor>>,
    primary_jobs: Sender<Job>,
    auditor_jobs: Sender<Job>,
    /// The primary's jobs, scheduler and hashing. On the global pool they would wait behind signature batches.
    _primary_pool: rayon::ThreadPool,
    /// A block on the executors' chain whose finalization they have yet to apply.
    finalized_id: Option<BlockId>,
}

impl Executors {
    /// Loads both copies of the state, and checks each against `base.result`.
    pub(crate) fn load(chain_id: ChainId, base: &BaseState<'_>) -> Result<Self, StartError> {
        let load_auditor = || Auditor::load_snapshot_file(base.snapshot_path);
        let (auditor, state) = rayon::join(load_auditor, || State::new(base.tables));
        let (auditor, state) = (auditor?, state?);
        let head = auditor.get_head();
        for (field, expected, actual) in [
            ("chain_id", chain_id.0, head.chain_id),
            ("state_hash", base.result.state_hash.0, state.compute_hash().0),
            ("result_hash", base.result.compute_hash().0, head.compute_result_hash()),
        ] {
            if actual != expected {
                return Err(StartError::Mismatch { field, expected: Hash(expected), actual: Hash(actual) });
            }
        }
        let create_queue = || {
            let (sender, jobs) = bounded::<Job>(MAX_BLOCKS_IN_PIPELINE);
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
            primary: Arc::new(Mutex::new(Executor::new(state, base.result))),
            auditor: Arc::new(Mutex::new(auditor)),
            primary_jobs,
            auditor_jobs,
            _primary_pool: primary_pool,
            finalized_id: None,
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
        let Verification { block, submit_time, prepared, checked } = verification;
        let finalized_id = self.finalized_id.take();
        let (primary_sender, primary) = bounded(1);
        let executor = self.primary.clone();
        let run_primary = move || {
            finalized_id.into_iter().for_each(|block_id| executor.lock().finalize_block(block_id));
            let prepared = prepared.recv().expect("every block is prepared once");
            let outcome = options.run_primary(&mut executor.lock(), prepared);
            primary_sender.send(outcome).ok();
        };
        let (audit_sender, audit) = bounded(1);
        let auditor = self.auditor.clone();
        let run_auditor = move || {
            finalized_id.map(|block_id| auditor.lock().finalize_block(&block_id.0));
            #[cfg(feature = "fault-injection")]
            auditor.lock().set_fault(options.faults.auditor_fault);
            let (checked, verify_duration) = checked.recv().expect("every block is checked once");
            let (result, execute_duration) = measure_duration(|| match &checked {
                Ok(checked) => auditor.lock().execute_block(checked).map_err(|error| error.to_string()),
                Err(error) => Err(error.to_string()),
            });
            audit_sender.send(AuditOutcome { result, verify_duration, execute_duration }).ok();
        };
        if is_inline {
            run_auditor();
            run_primary();
        } else {
            self.auditor_jobs.send(Box::new(run_auditor)).expect("the auditor's thread outlives its queue");
            self.primary_jobs.send(Box::new(run_primary)).expect("the primary's thread outlives its queue");
        }
        RunningBlock { block, submit_time, primary, audit }
    }

    /// Finalizes `block_id` with the next block, or at [`Self::apply_finalization`].
    pub(crate) fn defer_finalization(&mut self, block_id: BlockId) {
        self.finalized_id = Some(block_id);
    }

    // The auditor lacks a block of the primary's chain only after it refused one. The guard then has halted,
    // or a test has removed its gate, so this module ignores the auditor's `UnknownBlock`.

    pub(crate) fn apply_finalization(&mut self) {
        if let Some(block_id) = self.finalized_id.take() {
            self.primary.lock().finalize_block(block_id);
            self.auditor.lock().finalize_block(&block_id.0).ok();
        }
    }

    pub(crate) fn roll_back_to(&mut self, block_id: BlockId) {
        self.primary.lock().roll_back_to(block_id);
        self.auditor.lock().rollback_to(&block_id.0).ok();
    }

    pub(crate) fn get_tip_id(&self) -> BlockId {
        self.primary.lock().get_tip().block_id
    }

    pub(crate) fn contains_block(&self, block_id: BlockId) -> bool {
        self.primary.lock().contains_block(block_id)
    }
}
