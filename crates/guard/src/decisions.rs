//! The guard's decisions: fork switching, the veto, the tie-break and the halt. They do no I/O, so the simulator runs
//! them too.

use std::collections::HashMap;
use std::sync::Arc;

use mesa_types::{Block, BlockHeader, BlockId, ExecutedBlock, Hash, Slot};

use crate::interface::GuardEvent;

/// Why the guard stops.
pub type HaltReason = String;

/// How the two executors' results for one block compare.
pub struct Comparison {
    /// The executed block.
    pub block: Block,
    /// The auditor's result hash, or why it refused the block.
    pub auditor_result: Result<Hash, String>,
    /// The first difference, or `None` if the executors agree.
    pub difference: Option<String>,
    /// Whether either verifier rejected a signature.
    pub has_invalid_signature: bool,
}

/// A comparison whose veto, if any, has been emitted.
pub(crate) struct Verdict {
    comparison: Comparison,
    is_vetoed: bool,
}

/// The primary executor and the auditor, and the recipient of the guard's events.
pub trait ExecutorPair {
    /// What both executors computed for one block.
    type Outcome;

    /// Returns the last executed block.
    fn get_tip_id(&self) -> BlockId;
    /// Whether `block_id` is the finalized block or on the executed chain above it.
    fn contains_block(&self, block_id: BlockId) -> bool;
    /// Undoes both executors' blocks after `block_id`.
    fn roll_back_to(&mut self, block_id: BlockId);
    /// Drops the undo of `block_id`, which is at `height`, and of its ancestors. Its descendants may be running.
    fn drop_undo(&mut self, block_id: BlockId, height: u64);
    /// Runs a child of the tip on both executors, from its bytes and without the scheduler.
    fn rerun_block(&mut self, block: &Block) -> Self::Outcome;
    /// Like [`Self::rerun_block`], but treats every signature as valid, as the run that gave `executed` did.
    fn replay_block(&mut self, executed: &ExecutedBlock) -> Self::Outcome;
    /// Whether both verifiers accept every signature of `block`, without their caches.
    fn verify_signatures(&mut self, block: &Block) -> bool;
    /// Compares the executors' results.
    fn compare_results(outcome: &Self::Outcome) -> Comparison;
    /// Whether the block is vetoed. Only fault injection overrides it.
    fn is_vetoed(&mut self, comparison: &Comparison) -> bool {
        comparison.difference.is_some()
    }
    /// Undoes the disputed block on the primary and records the incident. Returns where it is recorded.
    fn record_incident(&mut self, outcome: &Self::Outcome) -> String;
    /// Whether the auditor's verdict on the block's signatures stays the same when it verifies all of them.
    fn confirm_signature_verdict(&mut self, outcome: &Self::Outcome) -> bool;
    /// Replaces the primary's result by that of a run without the scheduler.
    fn rerun_primary(&mut self, outcome: Self::Outcome) -> Self::Outcome;
    /// Runs all later blocks without the scheduler, because of `incident` at `slot`.
    fn disable_scheduler(&mut self, slot: Slot, incident: &str);
    /// Returns the agreed result.
    fn accept_outcome(&mut self, outcome: Self::Outcome) -> ExecutedBlock;
    /// Counts a re-run that a dissenter caused.
    fn count_recheck(&mut self) {}
    /// Reports `event` to consensus.
    fn emit_event(&mut self, event: GuardEvent);
}

/// What has been repeated of a block's first run.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum RerunProgress {
    None,
    /// A serial re-run that treated every signature as valid has confirmed the result.
    Replayed,
    /// The signatures have been verified again too. That answers every dissenter.
    Settled,
}

#[derive(Clone)]
struct RetainedBlock {
    executed: Arc<ExecutedBlock>,
    progress: RerunProgress,
    has_invalid_signature: bool,
}

/// Decides what the executors run, and which of their results are released.
pub struct Arbiter<E> {
    /// The executors. The caller starts new blocks on them, and passes each outcome to [`Self::resolve_outcome`].
    pub runner: E,
    /// The executed blocks above the finalized one, on every fork. Consensus bounds their number.
    blocks: HashMap<BlockId, RetainedBlock>,
    is_halted: bool,
}

impl<E: ExecutorPair> Arbiter<E> {
    /// Takes executors that are at the finalized block.
    pub fn new(runner: E) -> Self {
        Self { runner, blocks: HashMap::new(), is_halted: false }
    }

    /// Whether an operation has failed.
    pub fn is_halted(&self) -> bool {
        self.is_halted
    }

    /// Halts if `result`, which another method returned, is an error. The caller then runs no further operation.
    pub fn halt_on_error(&mut self, result: Result<(), HaltReason>) {
        if let Err(reason) = result {
            self.is_halted = true;
            self.runner.emit_event(GuardEvent::Halted(reason));
        }
    }

    /// Returns the agreed result of an unfinalized block on any fork.
    pub fn get_executed(&self, block_id: BlockId) -> Option<&Arc<ExecutedBlock>> {
        self.blocks.get(&block_id).map(|retained| &retained.executed)
    }

    /// Makes the parent of `block` the tip while no block is running. Returns false if `block` needs no execution.
    pub fn switch_to_parent(&mut self, block: &Block) -> Result<bool, HaltReason> {
        let block_id = block.get_id();
        let event = match self.get_executed(block_id).cloned() {
            Some(executed) => GuardEvent::Executed(executed),
            None if self.switch_to(block.get_header().parent_id)? => return Ok(true),
            None => GuardEvent::Discarded { block_id },
        };
        self.runner.emit_event(event);
        Ok(false)
    }

    /// Whether `block_id` is an ancestor of `block` that is agreed and not finalized.
    pub fn is_agreed_ancestor(&self, block_id: BlockId, block: &Block) -> bool {
        let get_parent = |child: &&Block| Some(&self.get_executed(child.get_header().parent_id)?.block);
        std::iter::successors(get_parent(&block), get_parent).any(|ancestor| ancestor.get_id() == block_id)
    }

    /// Finalizes a block on any fork while none is running.
    pub fn finalize_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        if self.blocks.contains_key(&block_id)
            && (self.runner.contains_block(block_id) || self.switch_to(block_id)?)
        {
            self.finalize_ancestor(block_id);
        }
        Ok(())
    }

    /// Finalizes a retained block on the executors' chain. Its descendants may be running.
    pub fn finalize_ancestor(&mut self, block_id: BlockId) {
        let height = self.blocks[&block_id].executed.block.get_header().height;
        self.runner.drop_undo(block_id, height);
        self.blocks.retain(|_, retained| retained.executed.block.get_header().height > height);
    }

    /// Rule H2: re-runs a block without the scheduler because another validator dissents.
    pub fn recheck_block(&mut self, block_id: BlockId) -> Result<(), HaltReason> {
        let Some(retained) = self.blocks.get(&block_id).cloned() else {
            self.runner.emit_event(GuardEvent::Discarded { block_id });
            return Ok(());
        };
        let (block, tip_id) = (&retained.executed.block, self.runner.get_tip_id());
        let is_settled = match retained.progress {
            RerunProgress::None => false,
            RerunProgress::Replayed => self.runner.verify_signatures(block),
            RerunProgress::Settled => true,
        };
        if !is_settled {
            if !self.switch_to(self.find_rerun_base(block.get_header()))? {
                self.runner.emit_event(GuardEvent::Discarded { block_id });
                return Ok(());
            }
            self.runner.count_recheck();
            self.switch_to(block.get_header().parent_id)?;
            let outcome = self.runner.rerun_block(block);
            self.resolve_outcome(outcome)?;
        }
        self.blocks.entry(block_id).and_modify(|retained| retained.progress = RerunProgress::Settled);
        let result_hash = retained.executed.result.compute_hash();
        self.runner.emit_event(GuardEvent::RerunAgreed { block_id, result_hash });
        self.switch_to(tip_id).map(drop)
    }

    /// Returns the block after which the re-run of `header` starts.
    ///
    /// The difference may start in an ancestor for which the dissenter did not vote, but above `confirmed_id`: a
    /// validator halts if its result differs from a confirmed one (H1). If a higher block has already run again, the
    /// re-run covers all ancestors, so that a series of ever deeper vetoes does not repeat the descendants each time.
    fn find_rerun_base(&self, header: &BlockHeader) -> BlockId {
        let is_repeated = self.blocks.values().any(|retained| {
            retained.progress != RerunProgress::None
                && retained.executed.block.get_header().height > header.height
        });
        let mut base_id = header.parent_id;
        while let Some(retained) = self.blocks.get(&base_id)
            && (is_repeated || base_id != header.confirmed_id)
        {
            base_id = retained.executed.block.get_header().parent_id;
        }
        base_id
    }

    /// Makes `block_id` the tip of both executors. Returns false if it does not descend from the finalized block.
    fn switch_to(&mut self, block_id: BlockId) -> Result<bool, HaltReason> {
        let (mut ancestor_id, mut branch) = (block_id, Vec::new());
        while !self.runner.contains_block(ancestor_id) {
            let Some(retained) = self.blocks.get(&ancestor_id) else { return Ok(false) };
            ancestor_id = retained.executed.block.get_header().parent_id;
            branch.push((retained.executed.clone(), retained.has_invalid_signature));
        }
        if ancestor_id != self.runner.get_tip_id() {
            self.runner.roll_back_to(ancestor_id);
        }
        for (executed, has_invalid_signature) in branch.iter().rev() {
            let outcome = match has_invalid_signature {
                true => self.runner.rerun_block(&executed.block),
                false => self.runner.replay_block(executed),
            };
            self.resolve_outcome(outcome)?;
        }
        Ok(true)
    }

    /// Compares the results of a block, and acts on the verdict. If they differ, no later block has run.
    pub fn resolve_outcome(&mut self, outcome: E::Outcome) -> Result<(), HaltReason> {
        let verdict = self.judge_outcome(&outcome);
        self.apply_verdict(outcome, verdict)
    }

    /// Compares the results of a block, and vetoes it if they differ. It uses neither executor, so later blocks may be
    /// running.
    pub(crate) fn judge_outcome(&mut self, outcome: &E::Outcome) -> Verdict {
        let comparison = E::compare_results(outcome);
        let is_vetoed = self.runner.is_vetoed(&comparison);
        if is_vetoed {
            let auditor_result_hash = *comparison.auditor_result.as_ref().unwrap_or(&Hash::ZERO);
            self.runner
                .emit_event(GuardEvent::Veto { block_id: comparison.block.get_id(), auditor_result_hash });
        }
        Verdict { comparison, is_vetoed }
    }

    /// Acts on the `verdict` of `outcome`. After a veto, every later block must have been undone. This is the only path to
    /// an `Executed` event with a new result.
    pub(crate) fn apply_verdict(
        &mut self,
        mut outcome: E::Outcome,
        verdict: Verdict,
    ) -> Result<(), HaltReason> {
        let Verdict { comparison, is_vetoed } = verdict;
        let (block_id, slot) = (comparison.block.get_id(), comparison.block.get_header().slot);
        let has_invalid_signature = comparison.has_invalid_signature;
        if is_vetoed {
            outcome = self.break_tie(outcome, comparison)?;
        }
        let executed = Arc::new(self.runner.accept_outcome(outcome));
        let result_hash = executed.result.compute_hash();
        let is_new = !self.blocks.contains_key(&block_id);
        let retained = self.blocks.entry(block_id).or_insert(RetainedBlock {
            executed: executed.clone(),
            progress: RerunProgress::None,
            has_invalid_signature,
        });
        let earlier_hash = retained.executed.result.compute_hash();
        if result_hash != earlier_hash {
            return Err(format!(
                "re-running slot {slot} gave result_hash {result_hash}, expected {earlier_hash}"
            ));
        }
        if is_vetoed || !is_new {
            let is_verified = is_vetoed || has_invalid_signature;
            let progress = if is_verified { RerunProgress::Settled } else { RerunProgress::Replayed };
            retained.progress = retained.progress.max(progress);
        }
        if is_vetoed {
            self.runner.emit_event(GuardEvent::RerunAgreed { block_id, result_hash });
        }
        if is_vetoed || is_new {
            self.runner.emit_event(GuardEvent::Executed(executed));
        }
        Ok(())
    }

    /// Re-runs a vetoed block serially on the primary. Returns the agreed result.
    fn break_tie(&mut self, outcome: E::Outcome, comparison: Comparison) -> Result<E::Outcome, HaltReason> {
        let (Comparison { block, auditor_result, .. }, runner) = (comparison, &mut self.runner);
        let (slot, parent_id) = (block.get_header().slot, block.get_header().parent_id);
        let incident = runner.record_incident(&outcome);
        let reason = match auditor_result {
            Err(refusal) => format!("the auditor refused slot {slot}: {refusal}"),
            // The auditor's result may rest on its assigned signatures alone.
            Ok(_) if !runner.confirm_signature_verdict(&outcome) => {
                format!("the auditor's verdict on the signatures of slot {slot} changed when it verified all")
            }
            Ok(_) => {
                let outcome = runner.rerun_primary(outcome);
                let Some(difference) = E::compare_results(&outcome).difference else {
                    runner.disable_scheduler(slot, &incident);
                    return Ok(outcome);
                };
                format!("a serial re-run of slot {slot} gave {difference}")
            }
        };
        // Proofs stay available, and come from the last agreed block.
        runner.roll_back_to(parent_id);
        Err(format!("{reason}; {incident}"))
    }
}
