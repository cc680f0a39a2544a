//! Carries out the guard's decisions on the real executors, and keeps the counters and incident bundles.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Instant;

use mesa_executor::{PreparedBlock, Strategy};
use mesa_types::{Block, BlockId, ExecutedBlock, Slot};
use parking_lot::Mutex;

use crate::corruption::verify_hashed_records;
use crate::decisions::{Comparison, ExecutorPair};
use crate::executors::{CONCURRENT_ENTRY_COUNT, Executors, Outcome, RunOptions, RunningBlock};
use crate::incident::Incident;
use crate::interface::GuardEvent;
use crate::status::{GuardStatus, to_microseconds};
use crate::verification::{SignatureChecks, Verification, Verifier, measure_duration};

pub(crate) struct Runner {
    pub(crate) incident_directory: PathBuf,
    pub(crate) verifier: Verifier,
    pub(crate) executors: Executors,
    pub(crate) status: Arc<Mutex<GuardStatus>>,
    pub(crate) emit: Box<dyn FnMut(GuardEvent) + Send>,
    #[cfg(feature = "fault-injection")]
    pub(crate) faults: crate::fault::FaultInjector,
}

impl Runner {
    /// Starts a child of the last started block.
    pub(crate) fn start_child(&mut self, verification: Verification, is_inline: bool) -> RunningBlock {
        let is_serial = self.status.lock().is_serial;
        let options = self.build_options(&verification.block, is_serial);
        self.executors.start_block(verification, options, is_inline)
    }

    /// Runs a child of the tip without the scheduler, while no block is running.
    fn run_serially(&mut self, verification: Verification) -> Outcome {
        let options = self.build_options(&verification.block, true);
        let is_inline = verification.block.get_entry_count() < CONCURRENT_ENTRY_COUNT;
        self.executors.start_block(verification, options, is_inline).wait_for_outcome()
    }

    #[cfg(not(feature = "fault-injection"))]
    fn build_options(&self, _block: &Block, is_serial: bool) -> RunOptions {
        RunOptions { is_serial }
    }

    #[cfg(feature = "fault-injection")]
    fn build_options(&self, block: &Block, is_serial: bool) -> RunOptions {
        let faults = self.faults.arm_faults(block, self.verifier.chain_id);
        if faults.enables_scheduler {
            self.status.lock().is_serial = false;
        }
        RunOptions {
            is_serial: is_serial && !faults.enables_scheduler || faults.requires_serial_order(),
            faults,
        }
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

impl ExecutorPair for Runner {
    type Outcome = Outcome;

    fn get_tip_id(&self) -> BlockId {
        self.executors.get_tip_id()
    }

    fn contains_block(&self, block_id: BlockId) -> bool {
        self.executors.contains_block(block_id)
    }

    fn roll_back_to(&mut self, block_id: BlockId) {
        self.executors.roll_back_to(block_id);
        self.status.lock().rollback_count += 1;
    }

    fn drop_undo(&mut self, block_id: BlockId, height: u64) {
        self.executors.defer_finalization(block_id, height);
    }

    fn rerun_block(&mut self, block: &Block) -> Outcome {
        let verification = self.verifier.verify_block(block.clone(), Strategy::Serial);
        self.run_serially(verification)
    }

    fn replay_block(&mut self, ExecutedBlock { block, .. }: &ExecutedBlock) -> Outcome {
        let (request, verification) = self.verifier.create_request(
            block.clone(),
            Strategy::Serial,
            SignatureChecks::Omitted,
            Instant::now(),
        );
        self.verifier.run_request(request);
        self.run_serially(verification)
    }

    fn verify_signatures(&mut self, block: &Block) -> bool {
        self.verifier.are_signatures_valid(block)
    }

    fn compare_results(outcome: &Outcome) -> Comparison {
        let audit = outcome.audit.result.as_ref();
        Comparison {
            block: outcome.primary.executed.block.clone(),
            auditor_result: audit.map(|_| outcome.get_auditor_hash()).map_err(String::clone),
            difference: outcome.verdict.clone().err(),
            has_invalid_signature: outcome.audit.has_invalid_signature
                || outcome.primary.prepared.has_invalid_signature(),
        }
    }

    #[cfg(feature = "fault-injection")]
    fn is_vetoed(&mut self, comparison: &Comparison) -> bool {
        self.faults.observe_faults(&comparison.block, comparison.difference.is_some())
    }

    fn record_incident(&mut self, outcome: &Outcome) -> String {
        let parent_id = outcome.primary.executed.block.get_header().parent_id;
        let incident = self.executors.roll_back_primary(parent_id, |primary, auditor| {
            verify_hashed_records(auditor, &outcome.primary.executed.delta)?;
            Ok(Incident::new(self.verifier.chain_id, primary, auditor, outcome))
        });
        let incident = match incident {
            Ok(incident) => incident,
            Err(mismatch) => {
                self.executors.corruption.raise_flag(mismatch);
                return format!("no incident bundle was written, because {mismatch}");
            }
        };
        match incident.write(&self.incident_directory) {
            Ok(path) => format!("incident bundle {}", path.display()),
            Err(error) => format!("the incident bundle was not written: {error}"),
        }
    }

    fn confirm_signature_verdict(&mut self, outcome: &Outcome) -> bool {
        self.verifier.has_auditor_rejection(&outcome.primary.executed.block)
            == outcome.audit.has_invalid_signature
    }

    fn rerun_primary(&mut self, outcome: Outcome) -> Outcome {
        let block = outcome.primary.executed.block;
        let options = self.build_options(&block, true);
        let prepared =
            measure_duration(|| PreparedBlock::new(&self.verifier.chain_id, block, Strategy::Serial));
        Outcome::new(self.executors.run_primary(prepared, options), outcome.audit, outcome.submit_time)
    }

    fn disable_scheduler(&mut self, slot: Slot, incident: &str) {
        self.status.lock().is_serial = true;
        tracing::error!(%slot, "the tie-break settled a veto; execution is now serial; {incident}");
    }

    fn accept_outcome(&mut self, outcome: Outcome) -> ExecutedBlock {
        self.record_block(&outcome);
        outcome.primary.executed
    }

    fn count_recheck(&mut self) {
        self.status.lock().recheck_count += 1;
    }

    fn emit_event(&mut self, event: GuardEvent) {
        match &event {
            GuardEvent::Veto { .. } => self.status.lock().veto_count += 1,
            GuardEvent::Halted(reason) => {
                self.status.lock().halt_reason = Some(reason.clone());
                self.executors.remove_base_limit();
            }
            _ => {}
        }
        if !self.executors.corruption.is_raised() {
            (self.emit)(event);
        }
    }
}
