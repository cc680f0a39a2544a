//! The public handle, its command queues and its threads.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Instant;

use crossbeam_channel::{Sender, TrySendError, bounded};
use mesa_auditor::{Auditor, BlockChecker};
use mesa_executor::MaskedStates;
use mesa_ledger::State;
use mesa_types::masked_state::MaskedState;
use mesa_types::state::{AccountProof, ProofQuery};
use mesa_types::{Block, BlockId, ChainId, Hash, Slot};
use parking_lot::Mutex;

use crate::arrival::ArrivalVerifier;
use crate::division::{DivisionConfig, DivisionSelector};
use crate::engine::Engine;
use crate::executors::{Executors, MAX_BLOCKS_IN_PIPELINE};
use crate::interface::{
    AuditObserver, BaseState, CommandError, ConfirmedResult, GuardConfig, GuardEvent, SharedState, StartError,
};
use crate::pipeline::{Command, Control, Pipeline, ProofRequest, SubmittedBlock};
use crate::status::GuardStatus;
use crate::verification::{VERIFIER_THREAD_COUNT, Verifier};

const COMMAND_CAPACITY: usize = 4096;
/// Proofs are refused once this many commands are queued, so that clients cannot displace blocks.
const PROOF_QUEUE_LIMIT: usize = COMMAND_CAPACITY / 4;

/// The handle of a running guard. No command blocks. Dropping it abandons queued commands and joins the threads.
pub struct Guard {
    /// `None` only while dropping.
    commands: Option<Sender<Command>>,
    status: Arc<Mutex<GuardStatus>>,
    arrival: ArrivalVerifier,
    divided_slot: Arc<AtomicU64>,
    auditor: Arc<Mutex<Auditor>>,
    checker: BlockChecker,
    masked_states: Arc<MaskedStates>,
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Guard {
    /// Loads and verifies both copies of the state. `handle_event` runs on the `guard` thread.
    pub fn start(
        config: GuardConfig,
        chain_id: ChainId,
        base: BaseState<'_>,
        handle_event: impl FnMut(GuardEvent) + Send + 'static,
    ) -> Result<Self, StartError> {
        let (auditor, state) = rayon::join(
            || crate::load_auditor(base.snapshot_path, base.open_diff),
            || State::new(base.tables, base.genesis.clone()),
        );
        let handle_corruption =
            Box::new(|mismatch| panic!("the auditor's own copy is corrupted: {mismatch}"));
        let executors = Executors::new(
            chain_id,
            base.genesis_json,
            base.result,
            auditor?,
            state?,
            None,
            handle_corruption,
        )?;
        Self::start_threads(config, chain_id, executors, handle_event)
    }

    /// Like [`Self::start`], on a node's base tables.
    pub fn start_on_base(
        config: GuardConfig,
        chain_id: ChainId,
        SharedState { genesis, genesis_json, tables, trees, auditor, handle_corruption, result }: SharedState<
            '_,
        >,
        handle_event: impl FnMut(GuardEvent) + Send + 'static,
    ) -> Result<Self, StartError> {
        let (state, limit) = (State::with_base(tables, trees, genesis.clone())?, tables.base.limit_height());
        let executors =
            Executors::new(chain_id, genesis_json, result, auditor, state, Some(limit), handle_corruption)?;
        Self::start_threads(config, chain_id, executors, handle_event)
    }

    fn start_threads(
        config: GuardConfig,
        chain_id: ChainId,
        executors: Executors,
        handle_event: impl FnMut(GuardEvent) + Send + 'static,
    ) -> Result<Self, StartError> {
        let (status, is_stopping) = (Arc::<Mutex<GuardStatus>>::default(), Arc::new(AtomicBool::new(false)));
        let checker = executors.get_checker();
        let checker = if config.uses_library_verifier { checker.with_library_verifier() } else { checker };
        let verifier = Verifier::new(chain_id, checker, status.clone());
        let (auditor, masked_states) = (executors.auditor.clone(), executors.get_masked_states());
        let mut divisions = DivisionSelector::default();
        divisions.record_block(executors.get_tip_id(), auditor.lock().find_governance());
        let engine = Engine::new(
            config.incident_directory,
            verifier.clone(),
            executors,
            status.clone(),
            Box::new(handle_event),
        );
        let (commands, command_receiver) = bounded(COMMAND_CAPACITY);
        let (requests, request_receiver) = bounded(MAX_BLOCKS_IN_PIPELINE);
        let mut guard = Self {
            commands: Some(commands),
            status,
            arrival: verifier.arrival.clone(),
            divided_slot: verifier.divided_slot.clone(),
            auditor,
            checker,
            masked_states,
            is_stopping: is_stopping.clone(),
            threads: Vec::new(),
        };
        // If a thread fails to start, this is dropped before `guard`, which ends the threads that `guard` joins.
        let pipeline = Pipeline::new(engine, verifier.clone(), config.strategy, divisions, requests);
        for _ in 0..VERIFIER_THREAD_COUNT {
            let (requests, verifier) = (request_receiver.clone(), verifier.clone());
            let run_requests = move || requests.iter().for_each(|request| verifier.run_request(request));
            // These threads check signatures too. Started by a worker, they inherit the pool's scheduling class.
            rayon::scope(|_| guard.spawn_thread("guard-verify", run_requests))?;
        }
        guard.spawn_thread("guard", move || pipeline.run_commands(&command_receiver, &is_stopping))?;
        Ok(guard)
    }

    fn spawn_thread(&mut self, name: &str, run: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
        self.threads.push(std::thread::Builder::new().name(name.into()).spawn(run)?);
        Ok(())
    }

    /// Executes `block`, whose parent was submitted earlier, on any fork. Repeating it repeats the event.
    pub fn execute_block(&self, block: Block) -> Result<(), CommandError> {
        self.submit_block(block, None)
    }

    /// Like [`Self::execute_block`], for the block of `confirmed` or an ancestor of it. If the result is logged or the
    /// chain's load is high, the signatures are verified only if treating them as valid does not yield `confirmed`.
    pub fn replay_block(&self, block: Block, confirmed: ConfirmedResult) -> Result<(), CommandError> {
        self.submit_block(block, Some(confirmed))
    }

    fn submit_block(&self, block: Block, confirmed: Option<ConfirmedResult>) -> Result<(), CommandError> {
        self.send_command(Command::Execute(SubmittedBlock { block, submit_time: Instant::now(), confirmed }))
    }

    /// Returns the highest slot whose signature checks were divided. It takes no lock that a low-priority worker may hold.
    pub fn get_divided_slot(&self) -> Slot {
        Slot(self.divided_slot.load(Ordering::Relaxed))
    }

    /// Returns the handle that verifies transactions before their block exists.
    pub fn get_arrival_verifier(&self) -> ArrivalVerifier {
        self.arrival.clone()
    }

    /// Drops the undo of `block_id` and its ancestors, and the blocks that do not rise above it.
    pub fn finalize_block(&self, block_id: BlockId) -> Result<(), CommandError> {
        self.send_command(Command::Finalize(block_id))
    }

    /// Re-runs an executed block serially on both executors, because another validator disputes its result.
    /// Its ancestors and descendants are re-run with it, and no later call re-runs any of them again.
    pub fn recheck_block(&self, block_id: BlockId) -> Result<(), CommandError> {
        self.send_command(Command::Control(Control::Recheck(block_id)))
    }

    /// Calls `reply` with a proof against the latest executed block, or `None` if the account does not exist.
    pub fn prove_account(
        &self,
        query: impl Into<ProofQuery>,
        reply: impl FnOnce(Option<AccountProof>) + Send + 'static,
    ) -> Result<(), CommandError> {
        if self.commands.as_ref().is_some_and(|commands| commands.len() >= PROOF_QUEUE_LIMIT) {
            return Err(CommandError::QueueFull);
        }
        self.send_command(Command::Prove(ProofRequest { query: query.into(), reply: Box::new(reply) }))
    }

    /// Returns the masked commitment of the recently executed state with `state_hash`.
    pub fn find_masked_state(&self, state_hash: &Hash) -> Option<MaskedState> {
        self.masked_states.find_state(state_hash)
    }

    /// Returns the checker with which the auditor verifies signatures.
    pub fn get_checker(&self) -> BlockChecker {
        self.checker
    }

    /// Passes the auditor to `inspect`, which no block can overlap. Call it before the first block.
    pub fn inspect_auditor<T>(&self, inspect: impl FnOnce(&Auditor) -> T) -> T {
        inspect(&self.auditor.lock())
    }

    /// Passes the auditor's result for each later block to `observe_audit`, after the earlier observers.
    pub fn set_audit_observer(&self, observe_audit: AuditObserver) -> Result<(), CommandError> {
        self.send_command(Command::Control(Control::SetAuditObserver(observe_audit)))
    }

    /// Makes each executor verify only its assigned signatures under a high load. Re-runs still verify all.
    pub fn divide_signature_checks(&self, config: &DivisionConfig) -> Result<(), CommandError> {
        let division = Arc::new(config.clone());
        self.arrival.set_division(division.clone());
        self.send_command(Command::Control(Control::DivideSignatures(division)))
    }

    /// Ends the serial mode that a tie-break began.
    pub fn enable_parallel(&self) -> Result<(), CommandError> {
        self.send_command(Command::Control(Control::EnableParallel))
    }

    /// Schedules a deliberate bug.
    #[cfg(feature = "fault-injection")]
    pub fn inject_fault(&self, fault: crate::Fault) -> Result<(), CommandError> {
        self.send_command(Command::Control(Control::InjectFault(fault)))
    }

    /// Returns the state and the counters.
    pub fn get_status(&self) -> GuardStatus {
        self.status.lock().clone()
    }

    fn send_command(&self, command: Command) -> Result<(), CommandError> {
        self.commands.as_ref().ok_or(CommandError::Stopped)?.try_send(command).map_err(|error| match error {
            TrySendError::Full(_) => CommandError::QueueFull,
            TrySendError::Disconnected(_) => CommandError::Stopped,
        })
    }
}

impl Drop for Guard {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.commands = None;
        // A callback may own the last reference to the guard, and a thread cannot join itself.
        if self.threads.iter().all(|thread| thread.thread().id() != std::thread::current().id()) {
            self.threads.drain(..).for_each(|thread| drop(thread.join()));
        }
    }
}
