//! The pipeline's interface to the decisions and the executors. It runs on one thread.

use std::path::PathBuf;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use mesa_types::state::{AccountProof, ProofQuery};
use mesa_types::{Block, BlockId};
use parking_lot::Mutex;

use crate::decisions::{Arbiter, HaltReason, Verdict};
use crate::executors::{CONCURRENT_ENTRY_COUNT, Executors, Outcome, RunningBlock};
use crate::interface::{AuditObserver, GuardEvent};
use crate::runner::Runner;
use crate::status::GuardStatus;
use crate::verification::{Verification, Verifier};

pub(crate) struct Engine {
    arbiter: Arbiter<Runner>,
}

impl Engine {
    pub(crate) fn new(
        incident_directory: PathBuf,
        verifier: Verifier,
        executors: Executors,
        status: Arc<Mutex<GuardStatus>>,
        emit: Box<dyn FnMut(GuardEvent) + Send>,
    ) -> Self {
        status.lock().executed_slot = executors.get_tip_slot();
        let runner = Runner {
            incident_directory,
            verifier,
            executors,
            status,
            emit,
            #[cfg(feature = "fault-injection")]
            faults: Default::default(),
        };
        Self { arbiter: Arbiter::new(runner) }
    }

    pub(crate) fn is_halted(&self) -> bool {
        self.arbiter.is_halted()
    }

    /// Runs `operation` unless the guard has halted, and halts if it fails.
    pub(crate) fn run_operation(&mut self, operation: impl FnOnce(&mut Self) -> Result<(), HaltReason>) {
        if !self.is_halted() {
            let result = operation(self);
            self.arbiter.halt_on_error(result);
        }
    }

    /// Starts a block on any fork while none is running. Returns `None` if it needs no execution.
    pub(crate) fn switch_and_start_block(
        &mut self,
        verification: Verification,
    ) -> Result<Option<RunningBlock>, HaltReason> {
        let needs_execution = self.arbiter.switch_to_parent(&verification.block)?;
        let is_inline = verification.block.get_entry_count() < CONCURRENT_ENTRY_COUNT;
        Ok(needs_execution.then(|| self.start_child(verification, is_inline)))
    }

    /// Whether `block` may start while `last_running` and its ancestors are running.
    pub(crate) fn may_overlap(&self, block: &Block, last_running: &Block) -> bool {
        #[cfg(feature = "fault-injection")]
        if self.arbiter.runner.faults.requires_earlier_outcomes() {
            return false;
        }
        block.get_header().parent_id == last_running.get_id()
            && self.arbiter.get_executed(block.get_id()).is_none()
    }

    /// Starts a child of the last started block.
    pub(crate) fn start_child(&mut self, verification: Verification, is_inline: bool) -> RunningBlock {
        self.arbiter.runner.start_child(verification, is_inline)
    }

    #[cfg(feature = "fault-injection")]
    pub(crate) fn inject_fault(&mut self, fault: crate::fault::Fault) {
        if fault.kind == crate::fault::FaultKind::ForgedSignature {
            let first_slot = &mut *self.arbiter.runner.verifier.first_forged_slot.lock();
            *first_slot = Some(first_slot.map_or(fault.from_slot, |slot| slot.min(fault.from_slot)));
        }
        self.arbiter.runner.faults.add_fault(fault);
    }

    pub(crate) fn set_audit_observer(&mut self, observe_audit: AuditObserver) {
        self.arbiter.runner.executors.set_audit_observer(observe_audit);
    }

    pub(crate) fn enable_parallel(&self) {
        self.arbiter.runner.status.lock().is_serial = false;
    }

    /// Undoes the blocks that ran after `block_id`, once they have finished.
    pub(crate) fn undo_descendants(&mut self, block_id: BlockId) {
        self.arbiter.runner.executors.roll_back_to(block_id);
    }

    /// Applies a finalization that waited for the running blocks, once they have finished.
    pub(crate) fn apply_finalization(&mut self) {
        self.arbiter.runner.executors.apply_finalization();
    }

    pub(crate) fn is_agreed_ancestor(&self, block_id: BlockId, block: &Block) -> bool {
        self.arbiter.is_agreed_ancestor(block_id, block)
    }

    /// Finalizes a block on any fork while none is running.
    pub(crate) fn finalize_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        self.arbiter.finalize_block(block_id).map(|()| self.apply_finalization())
    }

    pub(crate) fn finalize_ancestor(&mut self, block_id: BlockId) {
        self.arbiter.finalize_ancestor(block_id);
    }

    pub(crate) fn recheck_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        self.arbiter.recheck_block(block_id)
    }

    pub(crate) fn judge_outcome(&mut self, outcome: &Outcome) -> Verdict {
        self.arbiter.judge_outcome(outcome)
    }

    pub(crate) fn apply_verdict(&mut self, outcome: Outcome, verdict: Verdict) -> Result<(), HaltReason> {
        self.arbiter.apply_verdict(outcome, verdict)
    }

    pub(crate) fn prove_account(&self, query: ProofQuery) -> Option<AccountProof> {
        self.arbiter.runner.executors.prove_account(query)
    }

    /// Queues a proof against the last started block. It is void unless that block is agreed.
    pub(crate) fn start_proof(&self, query: ProofQuery) -> Receiver<Option<AccountProof>> {
        self.arbiter.runner.executors.start_proof(query)
    }
}
