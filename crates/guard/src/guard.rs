//! The public handle, its command queues and its threads.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::JoinHandle;
use std::time::Instant;

use crossbeam_channel::{Sender, TrySendError, bounded};
use mesa_executor::Strategy;
use mesa_types::state::{AccountProof, StateTables};
use mesa_types::{AccountId, Block, BlockId, BlockResult, ChainId, ExecutedBlock, Hash};
use parking_lot::Mutex;

use crate::engine::Engine;
use crate::executors::Executors;
use crate::pipeline::{Command, MAX_BLOCKS_IN_PIPELINE, Pipeline};
use crate::status::GuardStatus;
use crate::verification::{VERIFIER_THREAD_COUNT, Verifier};

const COMMAND_CAPACITY: usize = 4096;
/// Proofs are refused once this many commands are queued, so that clients cannot displace blocks.
const PROOF_QUEUE_LIMIT: usize = COMMAND_CAPACITY / 4;

/// The guard's settings.
#[derive(Clone, Debug)]
pub struct GuardConfig {
    /// How the primary executor runs blocks until a tie-break disables its scheduler.
    pub strategy: Strategy,
    /// Where incident bundles are written. It is created when needed.
    pub incident_directory: PathBuf,
}

/// The finalized state from which both executors start.
#[derive(Clone, Copy)]
pub struct BaseState<'a> {
    /// The state, which the primary executor copies.
    pub tables: &'a StateTables,
    /// The result that commits to the state.
    pub result: BlockResult,
    /// The same state as a snapshot file, which the auditor reads and verifies by itself.
    pub snapshot_path: &'a Path,
}

/// What the guard reports, in the order of the commands.
#[derive(Clone, Debug)]
pub enum GuardEvent {
    /// Both executors computed this result, and the auditor's invariants hold.
    Executed(Arc<ExecutedBlock>),
    /// The executors disagree, or an invariant failed. Either `Settled` and `Executed` follow, or `Halted`.
    Veto {
        /// The disputed block.
        block_id: BlockId,
        /// The auditor's result, or `ZERO` if it refused the block.
        auditor_result_hash: Hash,
    },
    /// A serial re-run, after a veto or a recheck, agrees with the auditor.
    Settled {
        /// The block that was re-run.
        block_id: BlockId,
        /// The agreed result.
        result_hash: Hash,
    },
    /// The block to execute or recheck is not known to descend from the finalized block.
    Discarded {
        /// The block of the command.
        block_id: BlockId,
    },
    /// The guard executes nothing more. It still serves proofs of the last agreed block.
    Halted(String),
}

/// Why the guard did not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum StartError {
    #[error("the auditor refused the snapshot: {0}")]
    Snapshot(#[from] mesa_auditor::SnapshotError),
    #[error("the state is invalid: {0}")]
    State(#[from] mesa_ledger::InvalidState),
    #[error("the base state has {field} {actual}, expected {expected}")]
    Mismatch { field: &'static str, expected: Hash, actual: Hash },
    #[error("cannot start a guard thread: {0}")]
    Thread(#[from] std::io::Error),
}

/// Why a command was not queued.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum CommandError {
    #[error("the guard's command queue is full")]
    QueueFull,
    #[error("the guard has stopped")]
    Stopped,
}

/// The handle of a running guard. No method blocks. Dropping it abandons queued commands and joins the threads.
pub struct Guard {
    /// `None` only while dropping.
    commands: Option<Sender<Command>>,
    status: Arc<Mutex<GuardStatus>>,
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
        let executors = Executors::load(chain_id, &base)?;
        let verifier = Verifier::new(chain_id, executors.auditor.lock().get_checker());
        let engine = Engine::new(config, verifier.clone(), executors, Box::new(handle_event));
        let (commands, command_receiver) = bounded(COMMAND_CAPACITY);
        let (requests, request_receiver) = bounded(MAX_BLOCKS_IN_PIPELINE);
        let (status, is_stopping) = (engine.status.clone(), Arc::new(AtomicBool::new(false)));
        let mut guard =
            Self { commands: Some(commands), status, is_stopping: is_stopping.clone(), threads: Vec::new() };
        // If a thread fails to start, this is dropped before `guard`, which ends the threads that `guard` joins.
        let pipeline = Pipeline::new(engine, requests);
        for _ in 0..VERIFIER_THREAD_COUNT {
            let (requests, verifier) = (request_receiver.clone(), verifier.clone());
            let run_requests = move || requests.iter().for_each(|request| verifier.run_request(request));
            // These threads check signatures too. Started by a worker, they inherit the pool's lower priority.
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
        self.send_command(Command::Execute((block, Instant::now())))
    }

    /// Drops the undo of `block_id` and its ancestors, and the blocks that do not rise above it.
    pub fn finalize_block(&self, block_id: BlockId) -> Result<(), CommandError> {
        self.send_command(Command::Finalize(block_id))
    }

    /// Re-runs an executed block serially on both executors, because another validator disputes its result.
    pub fn recheck_block(&self, block_id: BlockId) -> Result<(), CommandError> {
        self.send_operation(move |engine| engine.run_operation(|engine| engine.recheck_block(block_id)))
    }

    /// Calls `reply` with a proof against the latest executed block, or `None` if the account does not exist.
    pub fn prove_account(
        &self,
        account_id: AccountId,
        reply: impl FnOnce(Option<AccountProof>) + Send + 'static,
    ) -> Result<(), CommandError> {
        if self.commands.as_ref().is_some_and(|commands| commands.len() >= PROOF_QUEUE_LIMIT) {
            return Err(CommandError::QueueFull);
        }
        self.send_operation(move |engine| reply(engine.prove_account(account_id)))
    }

    /// Ends the serial mode that a tie-break began.
    pub fn enable_parallel(&self) -> Result<(), CommandError> {
        self.send_operation(|engine| engine.status.lock().is_serial = false)
    }

    /// Schedules a deliberate bug.
    #[cfg(feature = "fault-injection")]
    pub fn inject_fault(&self, fault: crate::Fault) -> Result<(), CommandError> {
        self.send_operation(move |engine| engine.faults.add_fault(fault))
    }

    /// Returns the state and the counters.
    pub fn get_status(&self) -> GuardStatus {
        self.status.lock().clone()
    }

    fn send_operation(
        &self,
        operation: impl FnOnce(&mut Engine) + Send + 'static,
    ) -> Result<(), CommandError> {
        self.send_command(Command::Run(Box::new(operation)))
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
