//! Overlaps consecutive blocks, and keeps the events in the order of the commands.
//!
//! A block that extends the chain starts on both executors before its parent's results are compared, and a proof
//! is built between two blocks. Any other command waits until no block is running, so the engine decides on executors that are at the same block.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use crossbeam_channel::{Receiver, Select, Sender, TryRecvError};
use mesa_executor::Strategy;
use mesa_types::state::{AccountProof, ProofQuery};
use mesa_types::{Block, BlockId};

use crate::division::{ChainRate, DivisionConfig, DivisionSelector};
use crate::engine::Engine;
use crate::executors::{
    CONCURRENT_ENTRY_COUNT, MAX_BLOCKS_IN_PIPELINE, MAX_PROOFS_IN_PIPELINE, Outcome, RunningBlock,
};
use crate::interface::{AuditObserver, ConfirmedResult};
use crate::verification::{SignatureChecks, Verification, VerificationRequest, Verifier};

/// The number of commands that are taken from the queue before they can start.
const MAX_WAITING_COMMANDS: usize = 64;
/// A block waits in the pipeline for the confirmed result of a descendant at most this far above it.
const MAX_CONFIRMED_DISTANCE: u64 = MAX_BLOCKS_IN_PIPELINE as u64 - 3;

pub(crate) struct ProofRequest {
    pub(crate) query: ProofQuery,
    pub(crate) reply: Box<dyn FnOnce(Option<AccountProof>) + Send>,
}

/// A command that runs while no block is running.
pub(crate) enum Control {
    Recheck(BlockId),
    EnableParallel,
    DivideSignatures(Arc<DivisionConfig>),
    SetAuditObserver(AuditObserver),
    #[cfg(feature = "fault-injection")]
    InjectFault(crate::fault::Fault),
}

type QueuedProofs = Vec<(ProofRequest, Receiver<Option<AccountProof>>)>;

fn wait_for_proofs(proofs: QueuedProofs) -> Vec<(ProofRequest, Option<AccountProof>)> {
    (proofs.into_iter())
        .map(|(request, proof)| (request, proof.recv().expect("the primary builds every queued proof")))
        .collect()
}

/// A running block, and the proofs against it.
struct Stage {
    running: RunningBlock,
    proofs: QueuedProofs,
}

impl Stage {
    fn new(running: RunningBlock) -> Self {
        Self { running, proofs: Vec::new() }
    }

    fn wait_for_outcome(self) -> (Outcome, Vec<(ProofRequest, Option<AccountProof>)>) {
        (self.running.wait_for_outcome(), wait_for_proofs(self.proofs))
    }
}

pub(crate) struct SubmittedBlock {
    pub(crate) block: Block,
    pub(crate) submit_time: Instant,
    /// See [`crate::Guard::replay_block`].
    pub(crate) confirmed: Option<ConfirmedResult>,
}

impl From<Outcome> for SubmittedBlock {
    /// The block's signatures are verified when it runs again.
    fn from(outcome: Outcome) -> Self {
        Self { block: outcome.primary.executed.block, submit_time: outcome.submit_time, confirmed: None }
    }
}

/// A command, whose block is of type `B`.
pub(crate) enum Command<B = SubmittedBlock> {
    Execute(B),
    Finalize(BlockId),
    Prove(ProofRequest),
    Control(Control),
}

pub(crate) struct Pipeline {
    engine: Engine,
    verifier: Verifier,
    strategy: Strategy,
    divisions: DivisionSelector,
    chain_rate: ChainRate,
    /// Whether signature checks have been saturated since the command queue was last empty. Divided checks end the
    /// saturation long before they end the backlog.
    has_backlog: bool,
    verification_requests: Sender<VerificationRequest>,
    waiting: VecDeque<Command<Verification>>,
    /// A chain of blocks that starts at a child of the last agreed block.
    running: VecDeque<Stage>,
}

impl Pipeline {
    pub(crate) fn new(
        engine: Engine,
        verifier: Verifier,
        strategy: Strategy,
        divisions: DivisionSelector,
        verification_requests: Sender<VerificationRequest>,
    ) -> Self {
        Self {
            engine,
            verifier,
            strategy,
            divisions,
            chain_rate: ChainRate::default(),
            has_backlog: false,
            verification_requests,
            waiting: VecDeque::new(),
            running: VecDeque::new(),
        }
    }

    /// Runs commands until `is_stopping` is set or `commands` is disconnected.
    pub(crate) fn run_commands(mut self, commands: &Receiver<Command>, is_stopping: &AtomicBool) {
        while !is_stopping.load(Ordering::Relaxed) {
            if self.can_finish_block(commands) {
                self.finish_block();
            } else if self.try_start_command() {
                continue;
            } else if !self.has_capacity() {
                self.verifier.arrival.set_paused(true);
                self.finish_block();
            } else {
                match commands.try_recv() {
                    Ok(command) => self.accept_command(command),
                    Err(TryRecvError::Empty) => {
                        // Divided checks ignore the caches, so they would repeat the verification on arrival.
                        self.has_backlog = false;
                        self.verifier.arrival.set_paused(false);
                        self.wait_for_input(commands)
                    }
                    Err(TryRecvError::Disconnected) => break,
                }
            }
        }
        // The jobs hold the state, which the caller expects to be freed.
        self.running.drain(..).for_each(|running| drop(running.wait_for_outcome()));
    }

    /// Returns the index of the running block whose result decides on the oldest one. That is the oldest itself, unless a
    /// descendant's confirmed result replaces its signature checks.
    fn find_deciding_index(&self) -> Option<usize> {
        let Some(confirmed) = self.running.front()?.running.confirmed else { return Some(0) };
        self.running.iter().position(|stage| stage.running.block.get_id() == confirmed.block_id)
    }

    /// The oldest block waits for a deciding block that has not started only while `commands` may hold it. It waits for
    /// no descendant of a block whose results differ, because an executor may have panicked there.
    fn can_finish_block(&mut self, commands: &Receiver<Command>) -> bool {
        let deciding_index = self.find_deciding_index().or_else(|| commands.is_empty().then_some(0));
        let finished = self.running.iter_mut().take_while(|stage| stage.running.is_finished());
        (finished.enumerate()).any(|(index, stage)| {
            Some(index) == deciding_index || !stage.running.compare_results().is_agreed()
        })
    }

    fn has_capacity(&self) -> bool {
        let block_count =
            self.waiting.iter().filter(|command| matches!(command, Command::Execute(_))).count();
        self.waiting.len() < MAX_WAITING_COMMANDS && block_count + self.running.len() < MAX_BLOCKS_IN_PIPELINE
    }

    fn wait_for_input(&self, commands: &Receiver<Command>) {
        let mut select = Select::new();
        select.recv(commands);
        if let Some(stage) = self.running.iter().find(|stage| !stage.running.is_compared()) {
            stage.running.register_wait(&mut select);
        }
        select.ready();
    }

    fn accept_command(&mut self, command: Command) {
        let command = match command {
            Command::Execute(_) if self.engine.is_halted() => return,
            Command::Execute(submitted) => Command::Execute(self.start_verification(submitted)),
            Command::Finalize(block_id) => Command::Finalize(block_id),
            Command::Prove(request) => Command::Prove(request),
            Command::Control(control) => Command::Control(control),
        };
        self.waiting.push_back(command);
    }

    fn start_verification(&mut self, submitted: SubmittedBlock) -> Verification {
        let SubmittedBlock { block, submit_time, confirmed } = submitted;
        let mut pending_blocks = Vec::from_iter(self.running.iter().map(|stage| &stage.running.block));
        pending_blocks.extend(self.waiting.iter().filter_map(|command| match command {
            Command::Execute(verification) => Some(&verification.block),
            _ => None,
        }));
        let division = self.divisions.select_division(&block, &pending_blocks);
        let is_idle = pending_blocks.is_empty();
        self.chain_rate.record_block(&block);
        self.has_backlog |= self.verifier.is_saturated();
        // Up to the reference load, a validator verifies every signature itself.
        let is_load_high =
            division.as_ref().is_some_and(|division| division.applies_to_backlog(&self.chain_rate));
        let confirmed = confirmed.filter(|confirmed| {
            (confirmed.is_logged || is_load_high)
                && confirmed.height <= block.get_header().height + MAX_CONFIRMED_DISTANCE
        });
        let division = division.filter(|division| {
            division.is_vetoed(&block)
                || division.applies_to(&block, self.verifier.arrival.get_rate(), Instant::now())
                || (self.has_backlog && is_load_high)
        });
        let checks = match (confirmed, division) {
            (_, Some(division)) if division.is_vetoed(&block) => SignatureChecks::Uncached,
            (Some(_), _) => SignatureChecks::Omitted,
            (None, Some(division)) => SignatureChecks::Divided(division),
            (None, None) if is_idle => {
                return self.verifier.defer_verification(block, self.strategy, submit_time);
            }
            (None, None) => SignatureChecks::Complete,
        };
        let confirmed = confirmed.filter(|_| matches!(checks, SignatureChecks::Omitted));
        let (request, verification) = self.verifier.create_request(block, self.strategy, checks, submit_time);
        if verification.block.get_entry_count() < CONCURRENT_ENTRY_COUNT {
            self.verifier.run_request(request);
        } else {
            self.verification_requests.send(request).expect("the verification threads outlive their queue");
        }
        Verification { confirmed, ..verification }
    }

    /// Starts the first waiting command. Returns false if there is none, or if it must wait for a running block.
    fn try_start_command(&mut self) -> bool {
        let (engine, running) = (&mut self.engine, &mut self.running);
        let Some(command) =
            self.waiting.pop_front_if(|command| match (&*command, running.front(), running.back()) {
                (_, None, _) | (_, _, None) => true,
                (Command::Execute(verification), _, Some(last)) => {
                    engine.may_overlap(&verification.block, &last.running.block)
                }
                (Command::Finalize(block_id), Some(first), _) => {
                    engine.is_agreed_ancestor(*block_id, &first.running.block)
                }
                (Command::Prove(_), ..) => {
                    running.iter().map(|stage| stage.proofs.len()).sum::<usize>() < MAX_PROOFS_IN_PIPELINE
                }
                (Command::Control(_), ..) => false,
            })
        else {
            return false;
        };
        match command {
            Command::Execute(verification) if running.is_empty() => engine.run_operation(|engine| {
                running.extend(engine.switch_and_start_block(verification)?.map(Stage::new));
                Ok(())
            }),
            Command::Execute(verification) => {
                running.push_back(Stage::new(engine.start_child(verification, false)))
            }
            Command::Finalize(block_id) if running.is_empty() => {
                engine.run_operation(|engine| engine.finalize_block(block_id));
            }
            Command::Finalize(block_id) => engine.finalize_ancestor(block_id),
            Command::Prove(request) => match running.back_mut() {
                Some(last) => {
                    let proof = engine.start_proof(request.query.clone());
                    last.proofs.push((request, proof));
                }
                None => (request.reply)(engine.prove_account(request.query.clone())),
            },
            Command::Control(Control::Recheck(block_id)) => {
                engine.run_operation(|engine| engine.recheck_block(block_id))
            }
            Command::Control(Control::EnableParallel) => engine.enable_parallel(),
            Command::Control(Control::DivideSignatures(config)) => self.divisions.set_config(config),
            Command::Control(Control::SetAuditObserver(observer)) => engine.set_audit_observer(observer),
            #[cfg(feature = "fault-injection")]
            Command::Control(Control::InjectFault(fault)) => engine.inject_fault(fault),
        }
        true
    }

    /// Whether both executors reach the confirmed result that replaces the oldest block's signature checks. That hash
    /// covers the result of the oldest block, because the running blocks are a chain.
    fn reaches_confirmed_result(&mut self, confirmed: ConfirmedResult) -> bool {
        self.find_deciding_index().is_some_and(|index| {
            self.running.range_mut(..=index).all(|stage| stage.running.compare_results().is_agreed())
                && self.running[index].running.compare_results().get_auditor_hash() == confirmed.result_hash
        })
    }

    /// Compares the results of the oldest block. If they differ, its descendants are undone, and they and all proofs
    /// wait again. Omitted signature checks are made now, unless both executors reach the confirmed result. If they
    /// fail, the block is undone too, and waits again.
    fn finish_block(&mut self) {
        let oldest = &self.running.front().expect("commands wait only for a running block").running;
        let (block_id, confirmed) = (oldest.block.get_id(), oldest.confirmed);
        let is_reached = confirmed.is_some_and(|confirmed| self.reaches_confirmed_result(confirmed));
        let Stage { running, proofs } = self.running.pop_front().expect("the oldest block is running");
        let outcome = running.wait_for_outcome();
        if is_reached {
            self.verifier.count_replayed_block();
        } else if confirmed.is_some() && !self.verifier.are_signatures_valid(&outcome.primary.executed.block)
        {
            let (submitted, proofs) = (SubmittedBlock::from(outcome), wait_for_proofs(proofs));
            self.requeue_running_blocks();
            self.engine.undo_descendants(submitted.block.get_header().parent_id);
            self.requeue_proofs(proofs);
            return self.requeue_block(submitted);
        }
        // The veto precedes every wait for a later job, in which a wrong state can make an executor panic.
        let verdict = self.engine.judge_outcome(&outcome);
        let mut proofs = wait_for_proofs(proofs);
        // The auditor's result is either the agreed one, or the guard halts.
        if let Ok(audit) = &outcome.audit.result {
            self.divisions.record_block(block_id, audit.result.get_settings()[1].governance.as_deref());
        }
        if !outcome.is_agreed() {
            if !self.running.is_empty() {
                self.requeue_running_blocks();
                self.engine.undo_descendants(block_id);
            }
            self.requeue_proofs(std::mem::take(&mut proofs));
        }
        if self.running.is_empty() {
            self.engine.apply_finalization();
        }
        self.engine.run_operation(|engine| engine.apply_verdict(outcome, verdict));
        proofs.into_iter().for_each(|(request, proof)| (request.reply)(proof));
    }

    /// Waits for the running blocks, and queues them again. The caller undoes them.
    fn requeue_running_blocks(&mut self) {
        let finished = Vec::from_iter(self.running.drain(..).map(Stage::wait_for_outcome));
        for (outcome, proofs) in finished.into_iter().rev() {
            self.requeue_proofs(proofs);
            self.requeue_block(outcome.into());
        }
    }

    fn requeue_block(&mut self, submitted: SubmittedBlock) {
        let verification = self.start_verification(submitted);
        self.waiting.push_front(Command::Execute(verification));
    }

    fn requeue_proofs(&mut self, proofs: Vec<(ProofRequest, Option<AccountProof>)>) {
        proofs.into_iter().rev().for_each(|(request, _)| self.waiting.push_front(Command::Prove(request)));
    }
}
