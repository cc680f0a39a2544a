//! The guard's decisions: fork switching, the veto, the tie-break and the halt. It runs on one thread.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

use mesa_executor::Strategy;
use mesa_types::state::AccountProof;
use mesa_types::{AccountId, Block, BlockId, ExecutedBlock};
use parking_lot::Mutex;

use crate::executors::{Executors, Outcome};
use crate::guard::{GuardConfig, GuardEvent};
use crate::incident::Incident;
use crate::status::{GuardStatus, to_microseconds};
use crate::verification::{VerifiedBlock, Verifier};

/// Why the guard stops.
pub(crate) type HaltReason = String;

struct RetainedBlock {
    executed: Arc<ExecutedBlock>,
    /// Whether a serial re-run has confirmed the result. One re-run answers every dissenter.
    is_settled: bool,
}

pub(crate) struct Engine {
    config: GuardConfig,
    pub(crate) verifier: Verifier,
    pub(crate) executors: Executors,
    /// The executed blocks above the finalized one, on every fork. Consensus bounds their number.
    blocks: HashMap<BlockId, RetainedBlock>,
    pub(crate) status: Arc<Mutex<GuardStatus>>,
    emit: Box<dyn FnMut(GuardEvent) + Send>,
    #[cfg(feature = "fault-injection")]
    pub(crate) faults: crate::fault::FaultInjector,
}

impl Engine {
    pub(crate) fn new(
        config: GuardConfig,
        verifier: Verifier,
        executors: Executors,
        emit: Box<dyn FnMut(GuardEvent) + Send>,
    ) -> Self {
        let executed_slot = mesa_types::Slot(executors.auditor.get_head().slot);
        Self {
            config,
            verifier,
            executors,
            blocks: HashMap::new(),
            status: Arc::new(Mutex::new(GuardStatus { executed_slot, ..GuardStatus::default() })),
            emit,
            #[cfg(feature = "fault-injection")]
            faults: Default::default(),
        }
    }

    /// Runs `operation` unless the guard has halted, and halts if it fails.
    pub(crate) fn run_operation(&mut self, operation: impl FnOnce(&mut Self) -> Result<(), HaltReason>) {
        if self.status.lock().halt_reason.is_none()
            && let Err(reason) = operation(self)
        {
            self.status.lock().halt_reason = Some(reason.clone());
            (self.emit)(GuardEvent::Halted(reason));
        }
    }

    pub(crate) fn execute_block(&mut self, verified: VerifiedBlock) -> Result<(), HaltReason> {
        let block = verified.prepared.as_block();
        let (block_id, parent_id) = (block.get_id(), block.get_header().parent_id);
        if let Some(retained) = self.blocks.get(&block_id) {
            (self.emit)(GuardEvent::Executed(retained.executed.clone()));
        } else if self.switch_to(parent_id)? {
            let is_serial = self.status.lock().is_serial;
            self.run_block(verified, is_serial)?;
        } else {
            (self.emit)(GuardEvent::Discarded { block_id });
        }
        Ok(())
    }

    pub(crate) fn finalize_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        let Some(height) =
            self.blocks.get(&block_id).map(|retained| retained.executed.block.get_header().height)
        else {
            return Ok(());
        };
        if self.executors.primary.contains_block(block_id) || self.switch_to(block_id)? {
            self.executors.finalize_block(block_id);
            self.blocks.retain(|_, retained| retained.executed.block.get_header().height > height);
        }
        Ok(())
    }

    /// Rule H2: re-runs a block without the scheduler because another validator dissents.
    pub(crate) fn recheck_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        let Some(RetainedBlock { executed, is_settled }) = self.blocks.get(&block_id) else {
            (self.emit)(GuardEvent::Discarded { block_id });
            return Ok(());
        };
        let (executed, tip_id) = (executed.clone(), self.executors.primary.get_tip().block_id);
        if !is_settled {
            if !self.switch_to(executed.block.get_header().parent_id)? {
                (self.emit)(GuardEvent::Discarded { block_id });
                return Ok(());
            }
            self.status.lock().recheck_count += 1;
            self.rerun_block(&executed.block)?;
        }
        (self.emit)(GuardEvent::Settled { block_id, result_hash: executed.result.compute_hash() });
        self.switch_to(tip_id).map(drop)
    }

    pub(crate) fn prove_account(&self, account_id: AccountId) -> Option<AccountProof> {
        let primary = &self.executors.primary;
        primary.as_state().prove_account(account_id, *primary.get_tip()).filter(AccountProof::verify)
    }

    /// Makes `block_id` the tip of both executors. Returns false if it does not descend from the finalized block.
    fn switch_to(&mut self, block_id: BlockId) -> Result<bool, HaltReason> {
        let (mut ancestor_id, mut branch) = (block_id, Vec::new());
        while !self.executors.primary.contains_block(ancestor_id) {
            let Some(retained) = self.blocks.get(&ancestor_id) else { return Ok(false) };
            ancestor_id = retained.executed.block.get_header().parent_id;
            branch.push(retained.executed.block.clone());
        }
        if ancestor_id != self.executors.primary.get_tip().block_id {
            self.executors.roll_back_to(ancestor_id);
            self.status.lock().rollback_count += 1;
        }
        branch.iter().rev().try_for_each(|block| self.rerun_block(block))?;
        Ok(true)
    }

    /// Runs a retained child of the tip again, from its bytes and without the scheduler.
    fn rerun_block(&mut self, block: &Block) -> Result<(), HaltReason> {
        self.run_block(self.verifier.verify_block(block, Strategy::Serial, Instant::now()), true)
    }

    /// Runs a child of the tip on both executors. This is the only path to an `Executed` event.
    fn run_block(&mut self, verified: VerifiedBlock, is_serial: bool) -> Result<(), HaltReason> {
        #[cfg(feature = "fault-injection")]
        let (verified, is_serial) = self.arm_faults(verified, is_serial);
        let mut outcome = self.executors.execute_block(&verified, is_serial);
        let (block_id, slot) = (outcome.executed.block.get_id(), outcome.executed.block.get_header().slot);
        let is_vetoed = !outcome.is_agreed();
        #[cfg(feature = "fault-injection")]
        let is_vetoed = self.observe_faults(&outcome, is_vetoed);
        if is_vetoed {
            self.break_tie(&verified, &mut outcome)?;
        }
        self.record_block(&verified, &outcome);

        let result_hash = outcome.executed.result.compute_hash();
        let executed = Arc::new(outcome.executed);
        let is_new = !self.blocks.contains_key(&block_id);
        let retained = self
            .blocks
            .entry(block_id)
            .or_insert(RetainedBlock { executed: executed.clone(), is_settled: false });
        let earlier_hash = retained.executed.result.compute_hash();
        if result_hash != earlier_hash {
            return Err(format!(
                "re-running slot {slot} gave result_hash {result_hash}, expected {earlier_hash}"
            ));
        }
        retained.is_settled |= is_vetoed || !is_new;
        if is_vetoed {
            (self.emit)(GuardEvent::Settled { block_id, result_hash });
        }
        if is_vetoed || is_new {
            (self.emit)(GuardEvent::Executed(executed));
        }
        Ok(())
    }

    /// Vetoes the block and re-runs it serially on the primary. On success, `outcome` holds the agreed result.
    fn break_tie(&mut self, verified: &VerifiedBlock, outcome: &mut Outcome) -> Result<(), HaltReason> {
        let block = verified.prepared.as_block();
        let (slot, parent_id) = (block.get_header().slot, block.get_header().parent_id);
        let auditor_result_hash = outcome.get_auditor_hash();
        self.status.lock().veto_count += 1;
        (self.emit)(GuardEvent::Veto { block_id: block.get_id(), auditor_result_hash });

        self.executors.primary.roll_back_to(parent_id);
        let incident = Incident::new(self.verifier.chain_id, &self.executors, &verified.prepared, outcome);
        let bundle = match incident.write(&self.config.incident_directory) {
            Ok(path) => format!("incident bundle {}", path.display()),
            Err(error) => format!("the incident bundle was not written: {error}"),
        };
        let reason = match &outcome.audit {
            Err(refusal) => format!("the auditor refused slot {slot}: {refusal}; {bundle}"),
            Ok(_) => {
                let verified = self.verifier.verify_block(block, Strategy::Serial, Instant::now());
                #[cfg(feature = "fault-injection")]
                let (verified, _) = self.arm_faults(verified, true);
                (outcome.executed, outcome.report) =
                    self.executors.primary.execute_block(&verified.prepared, true);
                if outcome.is_agreed() {
                    self.status.lock().is_serial = true;
                    tracing::error!(%slot, "the tie-break settled a veto; execution is now serial; {bundle}");
                    return Ok(());
                }
                let actual = outcome.executed.result.compute_hash();
                format!(
                    "a serial re-run of slot {slot} gave result_hash {actual}, \
                     expected the auditor's {auditor_result_hash}; {bundle}"
                )
            }
        };
        // Proofs stay available, and come from the last agreed block.
        self.executors.roll_back_to(parent_id);
        Err(reason)
    }

    fn record_block(&self, verified: &VerifiedBlock, outcome: &Outcome) {
        let status = &mut *self.status.lock();
        status.executed_slot = outcome.executed.block.get_header().slot;
        status.block_count += 1;
        status.parallel_block_count += u64::from(outcome.report.is_parallel);
        status.transaction_count += outcome.executed.block.get_entry_count() as u64;
        let times = &mut status.stage_times;
        times.primary_verify_us += to_microseconds(verified.primary_duration);
        times.auditor_verify_us += to_microseconds(outcome.audit_times.verify);
        times.primary_run_us += to_microseconds(outcome.report.run_duration);
        times.primary_hash_us += to_microseconds(outcome.report.hash_duration);
        times.auditor_execute_us += to_microseconds(outcome.audit_times.execute);
        times.total_us += to_microseconds(verified.submit_time.elapsed());
    }
}
