//! Opens the data directory: the newest snapshot, the block log above it, and the state built from them.

use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow, ensure};
use mesa_consensus::{Input, Protocol, Restore, SafetyState};
use mesa_storage::{
    BlockLog, ChainStore, DataDirectory, LogRecord, Snapshot, SnapshotHeader, StorageEvent, StoreConfig,
    StoreHooks, StoredSafetyState,
};
use mesa_types::Slot;

use crate::Config;
use crate::execution::Execution;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::threads::Supervisor;

/// The leader schedule reads the current epoch and the two before it (rule S2).
const SCHEDULE_EPOCH_COUNT: u64 = 3;

/// Everything that the disk held.
pub(crate) struct RestoredState {
    pub log: BlockLog,
    pub store: Arc<ChainStore>,
    pub execution: Execution,
    pub restore: Restore,
    /// The proposals and confirmations above the snapshot.
    pub records: Vec<LogRecord>,
}

pub(crate) fn restore_state(
    config: &Config,
    identity: &Identity,
    protocol: &Protocol,
    directory: &DataDirectory,
    inbox: &Inbox,
    supervisor: &Supervisor,
) -> anyhow::Result<RestoredState> {
    let stored = directory.list_snapshots()?.into_iter().next();
    let path = stored.as_ref().map_or(config.genesis_snapshot_file.as_path(), |stored| &stored.path);
    let snapshot = Snapshot::read(path)?;
    ensure!(
        stored.is_some() || snapshot.header == SnapshotHeader::from_genesis(&identity.genesis),
        "{} does not belong to {}",
        path.display(),
        config.genesis_file.display()
    );
    let execution = Execution::start(config, &snapshot, path, inbox.clone())?;
    let (log, recovered) = BlockLog::open(directory, snapshot.header.height)?;
    let safety_state = match recovered.safety_state {
        StoredSafetyState::Genesis => Some(SafetyState::for_genesis(&identity.chain_id)),
        StoredSafetyState::Intact(bytes) => {
            Some(SafetyState::decode(&bytes).context("cannot read the signer state")?)
        }
        StoredSafetyState::Lost { reason } => {
            tracing::warn!(reason, "the signer state is lost; recovering from peers before signing");
            None
        }
    };
    let sidecar = stored.as_ref().map(|stored| &stored.sidecar);
    let restore = Restore {
        base_id: snapshot.header.block_id,
        base_result_hash: snapshot.header.get_result().compute_hash(),
        headers: sidecar
            .iter()
            .flat_map(|sidecar| sidecar.ancestors.iter().rev())
            .map(|block| block.header)
            .collect(),
        ..Restore::from_genesis(protocol, safety_state)
    };
    tracing::info!(
        height = snapshot.header.height,
        record_count = recovered.records.len(),
        "loaded the snapshot and the log"
    );
    let hooks = build_store_hooks(inbox.clone(), supervisor.clone());
    let store = ChainStore::open(
        directory,
        log.get_reader(),
        snapshot,
        sidecar,
        build_store_config(config, identity),
        hooks,
    )?;
    Ok(RestoredState { log, store, execution, restore, records: recovered.records })
}

fn build_store_config(config: &Config, identity: &Identity) -> StoreConfig {
    let (tuning, genesis) = (&config.tuning, &identity.genesis);
    StoreConfig {
        snapshot_interval_transactions: tuning.snapshot_interval_transactions,
        snapshot_interval_blocks: tuning.snapshot_interval_blocks,
        snapshot_min_interval: Duration::from_secs(tuning.snapshot_min_interval_s),
        snapshot_stagger: f64::from(identity.validator.0) / genesis.validators.len() as f64,
        ancestor_slot_span: SCHEDULE_EPOCH_COUNT * genesis.epoch_length_windows * Slot::PER_WINDOW,
        history_retention_blocks: tuning.history_retention_blocks,
        ..StoreConfig::default()
    }
}

/// Has the auditor recompute the state hash, the totals and the invariants of a snapshot file.
pub(crate) fn verify_snapshot_file(path: &Path) -> Result<(), String> {
    let file = std::fs::File::open(path).map_err(|error| error.to_string())?;
    mesa_auditor::verify_snapshot(file).map(drop).map_err(|error| error.to_string())
}

fn build_store_hooks(inbox: Inbox, supervisor: Supervisor) -> StoreHooks {
    let handle_event = move |event| match event {
        StorageEvent::SnapshotPublished { height, duration } => {
            tracing::info!(height, ?duration, "snapshot published")
        }
        StorageEvent::SnapshotRejected { height, reason } => {
            inbox.post_local(Input::Halt {
                description: format!("the full scan at height {height} failed: {reason}"),
            });
        }
        StorageEvent::Failed(error) => {
            supervisor.report_fatal_error(anyhow!(error).context("storage failed"))
        }
    };
    StoreHooks { verify_snapshot: Box::new(verify_snapshot_file), handle_event: Box::new(handle_event) }
}
