//! The two executors, kept at the same block.

use std::time::Duration;

use mesa_auditor::{Auditor, BlockResult as AuditResult, CheckedBlock};
use mesa_executor::{ExecutionReport, Executor};
use mesa_ledger::State;
use mesa_types::{BlockId, ChainId, ExecutedBlock, Hash};

use crate::guard::{BaseState, StartError};
use crate::verification::{CONCURRENT_ENTRY_COUNT, VerifiedBlock, measure_duration};

/// The elapsed time of the auditor's stages.
#[derive(Default)]
pub(crate) struct AuditTimes {
    pub(crate) verify: Duration,
    pub(crate) execute: Duration,
}

/// What both executors computed for one block.
pub(crate) struct Outcome {
    pub(crate) executed: ExecutedBlock,
    pub(crate) report: ExecutionReport,
    /// The error says why the auditor refused the block; it is then still at the parent.
    pub(crate) audit: Result<AuditResult, String>,
    pub(crate) audit_times: AuditTimes,
}

impl Outcome {
    /// Returns the auditor's result hash, or `ZERO` if it refused the block.
    pub(crate) fn get_auditor_hash(&self) -> Hash {
        self.audit.as_ref().map_or(Hash::ZERO, |result| Hash(result.result_hash))
    }

    pub(crate) fn is_agreed(&self) -> bool {
        self.audit.as_ref().is_ok_and(|result| result.result_hash == self.executed.result.compute_hash().0)
    }
}

pub(crate) struct Executors {
    pub(crate) primary: Executor,
    pub(crate) auditor: Auditor,
    /// The primary's scheduler and hashing. On the global pool they would wait behind signature batches.
    primary_pool: rayon::ThreadPool,
}

impl Executors {
    /// Loads both copies of the state, and checks each against `base.result`.
    pub(crate) fn load(chain_id: ChainId, base: &BaseState<'_>) -> Result<Self, StartError> {
        let primary_pool = (rayon::ThreadPoolBuilder::new()
            .num_threads(mesa_executor::count_execution_threads()))
        .thread_name(|index| format!("executor-{index}"))
        .build()
        .map_err(std::io::Error::other)?;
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
        Ok(Self { primary: Executor::new(state, base.result), auditor, primary_pool })
    }

    /// Executes a child of the tip on both executors.
    pub(crate) fn execute_block(&mut self, block: &VerifiedBlock, is_serial: bool) -> Outcome {
        let mut audit = || audit_block(&mut self.auditor, block);
        let mut execute = || self.primary.execute_block(&block.prepared, is_serial);
        let ((audit, audit_times), (executed, report)) =
            match block.prepared.as_block().get_entry_count() >= CONCURRENT_ENTRY_COUNT {
                true => run_concurrently(&self.primary_pool, audit, execute),
                false => (audit(), execute()),
            };
        Outcome { executed, report, audit, audit_times }
    }

    // The auditor lacks a block of the primary's chain only after it refused one. The guard then has halted,
    // or a test has removed its gate, so the two methods below ignore the auditor's `UnknownBlock`.

    pub(crate) fn roll_back_to(&mut self, block_id: BlockId) {
        self.primary.roll_back_to(block_id);
        self.auditor.rollback_to(&block_id.0).ok();
    }

    pub(crate) fn finalize_block(&mut self, block_id: BlockId) {
        self.primary.finalize_block(block_id);
        self.auditor.finalize_block(&block_id.0).ok();
    }
}

/// Runs `local` on this thread and `other` on `pool`.
fn run_concurrently<A, B: Send>(
    pool: &rayon::ThreadPool,
    local: impl FnOnce() -> A,
    other: impl FnOnce() -> B + Send,
) -> (A, B) {
    let mut other_result = None;
    let local_result = pool.in_place_scope(|scope| {
        scope.spawn(|_| other_result = Some(other()));
        local()
    });
    (local_result, other_result.expect("the scope waits for its task"))
}

/// Executes a block on the auditor.
///
/// To overlap execution with signature checks, the auditor may first assume that every signature is valid.
/// That result is used only once its own checks have confirmed the assumption.
fn audit_block(auditor: &mut Auditor, verified: &VerifiedBlock) -> (Result<AuditResult, String>, AuditTimes) {
    let (block, mut times) = (verified.prepared.as_block(), AuditTimes::default());
    let mut speculative_result = None;
    if verified.may_speculate && verified.auditor_check.is_empty() {
        (speculative_result, times.execute) = measure_duration(|| {
            let (header, verdicts) = (block.get_header().encode(), vec![true; block.get_entry_count()]);
            let assumed =
                auditor.get_checker().check_block_with_verdicts(&header, block.get_payload(), &verdicts);
            auditor.execute_block(&assumed.ok()?).ok()
        });
    }
    let checked;
    (checked, times.verify) = verified.auditor_check.recv().expect("every block is checked once");
    if let Some(result) = speculative_result {
        if checked.as_ref().is_ok_and(CheckedBlock::has_only_valid_signatures) {
            return (Ok(result), times);
        }
        auditor.rollback_to(&block.get_header().parent_id.0).expect("the auditor was at the parent");
    }
    let (result, duration) = measure_duration(|| match &checked {
        Ok(checked) => auditor.execute_block(checked).map_err(|error| error.to_string()),
        Err(error) => Err(error.to_string()),
    });
    times.execute += duration;
    (result, times)
}
