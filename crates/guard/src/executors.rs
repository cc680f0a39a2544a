//! The two executors, kept at the same block.

use std::time::Duration;

use mesa_auditor::Auditor;
use mesa_executor::{ExecutionReport, Executor};
use mesa_ledger::State;
use mesa_types::{BlockId, ChainId, ExecutedBlock, Hash};

use crate::guard::{BaseState, StartError};
use crate::verification::{VerifiedBlock, measure_duration, run_concurrently};

/// For a smaller block, waking a second thread takes longer than the primary's share of the work.
const CONCURRENT_ENTRY_COUNT: usize = 32;

/// What both executors computed for one block.
pub(crate) struct Outcome {
    pub(crate) executed: ExecutedBlock,
    pub(crate) report: ExecutionReport,
    /// The error says why the auditor refused the block; it is then still at the parent.
    pub(crate) audit: Result<mesa_auditor::BlockResult, String>,
    pub(crate) audit_duration: Duration,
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
}

impl Executors {
    /// Loads both copies of the state, and checks each against `base.result`.
    pub(crate) fn load(chain_id: ChainId, base: &BaseState<'_>) -> Result<Self, StartError> {
        let (auditor, state) = run_concurrently(
            true,
            || Auditor::load_snapshot_file(base.snapshot_path),
            || State::new(base.tables),
        );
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
        Ok(Self { primary: Executor::new(state, base.result), auditor })
    }

    /// Executes a child of the tip on both executors.
    pub(crate) fn execute(&mut self, block: &VerifiedBlock, is_serial: bool) -> Outcome {
        let audit = || {
            let checked = block.checked.as_ref().map_err(ToString::to_string)?;
            self.auditor.execute(checked).map_err(|error| error.to_string())
        };
        let ((audit, audit_duration), (executed, report)) = run_concurrently(
            block.prepared.as_block().entry_count() >= CONCURRENT_ENTRY_COUNT,
            || measure_duration(audit),
            || self.primary.execute(&block.prepared, is_serial),
        );
        Outcome { executed, report, audit, audit_duration }
    }

    // The auditor lacks a block of the primary's chain only after it refused one. The guard then has halted,
    // or a test has removed its gate, so the two methods below ignore the auditor's `UnknownBlock`.

    pub(crate) fn roll_back_to(&mut self, block_id: BlockId) {
        self.primary.roll_back_to(block_id);
        self.auditor.rollback_to(&block_id.0).ok();
    }

    pub(crate) fn finalize(&mut self, block_id: BlockId) {
        self.primary.finalize(block_id);
        self.auditor.finalize(&block_id.0).ok();
    }
}
