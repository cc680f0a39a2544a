//! The guard's decisions: fork switching, the veto, the tie-break and the halt. It runs on one thread.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;

use crossbeam_channel::Receiver;
use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::state::AccountProof;
use mesa_types::{AccountId, Block, BlockId, ExecutedBlock};
use parking_lot::Mutex;

use crate::executors::{CONCURRENT_ENTRY_COUNT, Executors, Outcome, RunOptions, RunningBlock};
use crate::incident::Incident;
use crate::interface::{AuditObserver, GuardEvent};
use crate::status::{GuardStatus, to_microseconds};
use crate::verification::{Verification, Verifier, measure_duration};

/// Why the guard stops.
pub(crate) type HaltReason = String;

struct RetainedBlock {
    executed: Arc<ExecutedBlock>,
    /// Whether a serial re-run has confirmed the result. One re-run answers every dissenter.
    is_settled: bool,
}

pub(crate) struct Engine {
    incident_directory: PathBuf,
    verifier: Verifier,
    executors: Executors,
    /// The executed blocks above the finalized one, on every fork. Consensus bounds their number.
    blocks: HashMap<BlockId, RetainedBlock>,
    status: Arc<Mutex<GuardStatus>>,
    emit: Box<dyn FnMut(GuardEvent) + Send>,
    #[cfg(feature = "fault-injection")]
    faults: crate::fault::FaultInjector,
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
        Self {
            incident_directory,
            verifier,
            executors,
            blocks: HashMap::new(),
            status,
            emit,
            #[cfg(feature = "fault-injection")]
            faults: Default::default(),
        }
    }

    pub(crate) fn is_halted(&self) -> bool {
        self.status.lock().halt_reason.is_some()
    }

    /// Runs `operation` unless the guard has halted, and halts if it fails.
    pub(crate) fn run_operation(&mut self, operation: impl FnOnce(&mut Self) -> Result<(), HaltReason>) {
        if !self.is_halted()
            && let Err(reason) = operation(self)
        {
            self.status.lock().halt_reason = Some(reason.clone());
            (self.emit)(GuardEvent::Halted(reason));
        }
    }

    /// Starts a block on any fork while none is running. Returns `None` if it needs no execution.
    pub(crate) fn switch_and_start_block(
        &mut self,
        verification: Verification,
    ) -> Result<Option<RunningBlock>, HaltReason> {
        let (block_id, parent_id) = (verification.block.get_id(), verification.block.get_header().parent_id);
        if let Some(retained) = self.blocks.get(&block_id) {
            (self.emit)(GuardEvent::Executed(retained.executed.clone()));
        } else if self.switch_to(parent_id)? {
            let is_inline = verification.block.get_entry_count() < CONCURRENT_ENTRY_COUNT;
            return Ok(Some(self.start_child(verification, is_inline)));
        } else {
            (self.emit)(GuardEvent::Discarded { block_id });
        }
        Ok(None)
    }

    /// Whether `block` may start while `last_running` and its ancestors are running.
    pub(crate) fn may_overlap(&self, block: &Block, last_running: &Block) -> bool {
        #[cfg(feature = "fault-injection")]
        if self.faults.requires_earlier_outcomes() {
            return false;
        }
        block.get_header().parent_id == last_running.get_id() && !self.blocks.contains_key(&block.get_id())
    }

    /// Starts a child of the last started block.
    pub(crate) fn start_child(&mut self, verification: Verification, is_inline: bool) -> RunningBlock {
        let is_serial = self.status.lock().is_serial;
        let options = self.build_options(&verification.block, is_serial);
        self.executors.start_block(verification, options, is_inline)
    }

    #[cfg(not(feature = "fault-injection"))]
    fn build_options(&self, _block: &Block, is_serial: bool) -> RunOptions {
        RunOptions { is_serial }
    }

    #[cfg(feature = "fault-injection")]
    fn build_options(&self, block: &Block, is_serial: bool) -> RunOptions {
        let faults = self.faults.arm_faults(block, self.verifier.chain_id);
        if faults.enables_scheduler {
            self.enable_parallel();
        }
        RunOptions {
            is_serial: is_serial && !faults.enables_scheduler || faults.requires_serial_order(),
            faults,
        }
    }

    #[cfg(feature = "fault-injection")]
    pub(crate) fn inject_fault(&mut self, fault: crate::fault::Fault) {
        if fault.kind == crate::fault::FaultKind::ForgedSignature {
            let first_slot = &mut *self.verifier.first_forged_slot.lock();
            *first_slot = Some(first_slot.map_or(fault.from_slot, |slot| slot.min(fault.from_slot)));
        }
        self.faults.add_fault(fault);
    }

    pub(crate) fn set_audit_observer(&mut self, observe_audit: AuditObserver) {
        self.executors.set_audit_observer(observe_audit);
    }

    pub(crate) fn enable_parallel(&self) {
        self.status.lock().is_serial = false;
    }

    /// Undoes the blocks that ran after the disputed `block_id`, once they have finished.
    pub(crate) fn undo_descendants(&mut self, block_id: BlockId) {
        self.executors.roll_back_to(block_id);
    }

    /// Applies a finalization that waited for the running blocks, once they have finished.
    pub(crate) fn apply_finalization(&mut self) {
        self.executors.apply_finalization();
    }

    /// Whether `block_id` is an ancestor of `block` that is agreed and not finalized.
    pub(crate) fn is_agreed_ancestor(&self, block_id: BlockId, block: &Block) -> bool {
        let get_parent =
            |child: &&Block| Some(&self.blocks.get(&child.get_header().parent_id)?.executed.block);
        std::iter::successors(get_parent(&block), get_parent).any(|ancestor| ancestor.get_id() == block_id)
    }

    /// Finalizes a block on any fork while none is running.
    pub(crate) fn finalize_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        if self.blocks.contains_key(&block_id)
            && (self.executors.contains_block(block_id) || self.switch_to(block_id)?)
        {
            self.finalize_ancestor(block_id);
            self.executors.apply_finalization();
        }
        Ok(())
    }

    /// Finalizes a retained block on the executors' chain. Its descendants may be running.
    pub(crate) fn finalize_ancestor(&mut self, block_id: BlockId) {
        let height = self.blocks[&block_id].executed.block.get_header().height;
        self.executors.defer_finalization(block_id);
        self.blocks.retain(|_, retained| retained.executed.block.get_header().height > height);
    }

    /// Rule H2: re-runs a block without the scheduler because another validator dissents.
    pub(crate) fn recheck_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        let Some(RetainedBlock { executed, is_settled }) = self.blocks.get(&block_id) else {
            (self.emit)(GuardEvent::Discarded { block_id });
            return Ok(());
        };
        let (executed, tip_id) = (executed.clone(), self.executors.get_tip_id());
        if !is_settled {
            // Returning to the tip re-runs every descendant. Starting at the oldest unsettled ancestor therefore
            // settles the whole chain, and no order of vetoes re-runs a block twice.
            let get_parent =
                |child: &&RetainedBlock| self.blocks.get(&child.executed.block.get_header().parent_id);
            let ancestors = std::iter::successors(self.blocks.get(&block_id), get_parent);
            let oldest =
                ancestors.filter(|retained| !retained.is_settled).last().expect("the block is unsettled");
            if !self.switch_to(oldest.executed.block.get_header().parent_id)? {
                (self.emit)(GuardEvent::Discarded { block_id });
                return Ok(());
            }
            self.status.lock().recheck_count += 1;
            self.switch_to(block_id)?;
        }
        (self.emit)(GuardEvent::Settled { block_id, result_hash: executed.result.compute_hash() });
        self.switch_to(tip_id).map(drop)
    }

    pub(crate) fn prove_account(&self, account_id: AccountId) -> Option<AccountProof> {
        self.executors.prove_account(account_id)
    }

    /// Queues a proof against the last started block. It is void unless that block is agreed.
    pub(crate) fn start_proof(&self, account_id: AccountId) -> Receiver<Option<AccountProof>> {
        self.executors.start_proof(account_id)
    }

    /// Makes `block_id` the tip of both executors. Returns false if it does not descend from the finalized block.
    fn switch_to(&mut self, block_id: BlockId) -> Result<bool, HaltReason> {
        let (mut ancestor_id, mut branch) = (block_id, Vec::new());
        while !self.executors.contains_block(ancestor_id) {
            let Some(retained) = self.blocks.get(&ancestor_id) else { return Ok(false) };
            ancestor_id = retained.executed.block.get_header().parent_id;
            branch.push(retained.executed.block.clone());
        }
        if ancestor_id != self.executors.get_tip_id() {
            self.executors.roll_back_to(ancestor_id);
            self.status.lock().rollback_count += 1;
        }
        branch.iter().rev().try_for_each(|block| self.rerun_block(block))?;
        Ok(true)
    }

    /// Runs a retained child of the tip again, from its bytes and without the scheduler.
    fn rerun_block(&mut self, block: &Block) -> Result<(), HaltReason> {
        let verification = self.verifier.verify_block(block.clone(), Strategy::Serial);
        let options = self.build_options(block, true);
        let running = self.executors.start_block(
            verification,
            options,
            block.get_entry_count() < CONCURRENT_ENTRY_COUNT,
        );
        self.conclude_block(running.wait_for_outcome())
    }

    /// Compares the results of a block. If they differ, no later block has run. This is the only path to an
    /// `Executed` event with a new result.
    pub(crate) fn conclude_block(&mut self, mut outcome: Outcome) -> Result<(), HaltReason> {
        let block = &outcome.primary.executed.block;
        let (block_id, slot) = (block.get_id(), block.get_header().slot);
        let is_vetoed = !outcome.is_agreed();
        #[cfg(feature = "fault-injection")]
        let is_vetoed = self.faults.observe_faults(block, is_vetoed);
        if is_vetoed {
            outcome = self.break_tie(outcome)?;
        }
        self.record_block(&outcome);

        let result_hash = outcome.primary.executed.result.compute_hash();
        let executed = Arc::new(outcome.primary.executed);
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

    /// Vetoes the block and re-runs it serially on the primary. Returns the agreed result.
    fn break_tie(&mut self, outcome: Outcome) -> Result<Outcome, HaltReason> {
        let block = outcome.primary.executed.block.clone();
        let (slot, parent_id) = (block.get_header().slot, block.get_header().parent_id);
        let auditor_result_hash = outcome.get_auditor_hash();
        self.status.lock().veto_count += 1;
        (self.emit)(GuardEvent::Veto { block_id: block.get_id(), auditor_result_hash });

        let chain_id = self.verifier.chain_id;
        let incident = (self.executors).roll_back_primary(parent_id, |primary, auditor| {
            Incident::new(chain_id, primary, auditor, &outcome)
        });
        let bundle = match incident.write(&self.incident_directory) {
            Ok(path) => format!("incident bundle {}", path.display()),
            Err(error) => format!("the incident bundle was not written: {error}"),
        };
        let reason = match &outcome.audit.result {
            Err(refusal) => format!("the auditor refused slot {slot}: {refusal}; {bundle}"),
            // The auditor's result may rest on its assigned signatures alone.
            Ok(_) if self.verifier.has_auditor_rejection(&block) != outcome.audit.has_invalid_signature => {
                format!(
                    "the auditor's verdict on the signatures of slot {slot} changed when it verified all; {bundle}"
                )
            }
            Ok(_) => {
                let options = self.build_options(&block, true);
                let prepared = measure_duration(|| PreparedBlock::new(&chain_id, block, Strategy::Serial));
                let primary = self.executors.run_primary(prepared, options);
                let outcome = Outcome::new(primary, outcome.audit, outcome.submit_time);
                let Err(difference) = &outcome.verdict else {
                    self.status.lock().is_serial = true;
                    tracing::error!(%slot, "the tie-break settled a veto; execution is now serial; {bundle}");
                    return Ok(outcome);
                };
                format!("a serial re-run of slot {slot} gave {difference}; {bundle}")
            }
        };
        // Proofs stay available, and come from the last agreed block.
        self.executors.roll_back_to(parent_id);
        Err(reason)
    }

    fn record_block(&self, Outcome { primary, audit, submit_time, compare_duration, .. }: &Outcome) {
        let status = &mut *self.status.lock();
        status.executed_slot = primary.executed.block.get_header().slot;
        status.block_count += 1;
        status.parallel_block_count += u64::from(primary.report.is_parallel);
        status.transaction_count += primary.executed.block.get_entry_count() as u64;
        let times = &mut status.stage_times;
        times.primary_verify_us += to_microseconds(primary.verify_duration);
        times.auditor_verify_us += to_microseconds(audit.verify_duration);
        times.primary_run_us += to_microseconds(primary.report.run_duration);
        times.primary_hash_us += to_microseconds(primary.report.hash_duration);
        times.auditor_execute_us += to_microseconds(audit.execute_duration);
        times.compare_us += to_microseconds(*compare_duration);
        times.total_us += to_microseconds(submit_time.elapsed());
    }
}
