//! The types that a caller passes to the guard and receives from it.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use mesa_auditor::{Auditor, BlockResult as AuditResult};
use mesa_executor::Strategy;
use mesa_ledger::TreeLoader;
use mesa_memory::PackedTables;
use mesa_types::state::StateTables;
use mesa_types::{Block, BlockId, BlockResult, ExecutedBlock, GenesisValidators, Hash};

use crate::corruption::CorruptionHandler;

/// Runs on the auditor's thread after each block that it executes, on any fork and before the comparison. The auditor
/// has that block's records, but its head must not be requested. The returned function receives the result on any
/// thread, unless an invariant fails. Both delay the vote, so they must be quick.
pub type AuditObserver =
    Arc<dyn Fn(&Auditor, &Block) -> Box<dyn FnOnce(Arc<AuditResult>) + Send> + Send + Sync>;

/// The guard's settings.
#[derive(Clone, Debug)]
pub struct GuardConfig {
    /// Whether the auditor verifies with a third-party library alone. Archives do, so that a defect common to our two
    /// verifiers halts them. It is too slow for validators.
    pub uses_library_verifier: bool,
    /// How the primary executor runs blocks until a tie-break disables its scheduler.
    pub strategy: Strategy,
    /// Where incident bundles are written. It is created when needed.
    pub incident_directory: PathBuf,
}

/// A finalized state of which each executor makes its own copy.
#[derive(Clone, Copy)]
pub struct BaseState<'a> {
    /// The validators that approve the first change.
    pub genesis: &'a GenesisValidators,
    /// The same as `genesis.json`, which the auditor parses by itself.
    pub genesis_json: &'a [u8],
    /// The state, which the primary executor copies.
    pub tables: &'a StateTables,
    /// The result that commits to the state.
    pub result: BlockResult,
    /// The same state as a snapshot file, which the auditor reads and verifies by itself.
    pub snapshot_path: &'a Path,
    /// Opens that file.
    pub open_diff: DiffOpener,
}

/// A finalized state whose wallets and accounts the executors read from a node's base tables. The node must apply each block
/// that it finalizes to those, once [`mesa_memory::BaseTables::wait_for_next_height`] permits that.
pub struct SharedState<'a> {
    /// See [`BaseState::genesis`].
    pub genesis: &'a GenesisValidators,
    /// See [`BaseState::genesis_json`].
    pub genesis_json: &'a [u8],
    /// The state. The primary executor copies all but the base tables.
    pub tables: &'a PackedTables,
    /// The primary's hashes of all records of the base tables.
    pub trees: TreeLoader,
    /// An auditor that has loaded the same state, and reads the same base tables.
    pub auditor: Auditor,
    /// Must restart the node from its disk. The guard reports no event afterwards.
    pub handle_corruption: CorruptionHandler,
    /// The result that commits to the state.
    pub result: BlockResult,
}

/// Returns the specification's encoding of the snapshot at a path, or `None` if the file itself has that.
pub type DiffOpener = fn(&Path) -> std::io::Result<Option<Box<dyn std::io::Read + Send>>>;

/// Has the auditor read and verify the snapshot at `path`.
pub fn load_auditor(path: &Path, open_diff: DiffOpener) -> Result<Auditor, mesa_auditor::SnapshotError> {
    match open_diff(path).map_err(mesa_auditor::SnapshotError::Io)? {
        Some(reader) => Auditor::load_snapshot(reader),
        None => Auditor::load_snapshot_file(path),
    }
}

/// A result that a quorum has confirmed. It commits to the results of the block's ancestors.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConfirmedResult {
    /// The confirmed block.
    pub block_id: BlockId,
    /// Its height.
    pub height: u64,
    /// The `result_hash` of the confirmation.
    pub result_hash: Hash,
    /// Whether this node computed and logged the result before its restart.
    pub is_logged: bool,
}

/// What the guard reports, in the order of the commands.
#[derive(Clone, Debug)]
pub enum GuardEvent {
    /// Both executors computed this result, and the auditor's invariants hold.
    Executed(Arc<ExecutedBlock>),
    /// The executors' hashes, receipts or changed records differ, or an invariant failed.
    /// Either `RerunAgreed` and `Executed` follow, or `Halted`.
    Veto {
        /// The disputed block.
        block_id: BlockId,
        /// The auditor's result, or `ZERO` if it refused the block.
        auditor_result_hash: Hash,
    },
    /// A serial re-run, after a veto or a recheck, agrees with the auditor.
    RerunAgreed {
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
    #[error("the auditor refused the genesis: {0}")]
    Genesis(#[from] mesa_auditor::GenesisError),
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
