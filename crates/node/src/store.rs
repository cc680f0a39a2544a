//! Loads a node's snapshot, and configures its chain store.

mod auditor;
mod executors;
mod missing_state;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, anyhow, ensure};
use mesa_auditor::SnapshotError;
use mesa_guard::Guard;
use mesa_served_check::Mismatch;
use mesa_storage::segments::{Manifest, StagedState, is_manifest, resolve_genesis_path};
use mesa_storage::{
    DataDirectory, GenesisSnapshot, HistoryStoreConfig, SnapshotContent, SnapshotHeader, StateAuditor,
    StorageError, StorageEvent, StoreConfig, StoreHooks, StoredSnapshot,
};
use mesa_types::Slot;

pub use self::executors::{GuardedState, LoadedState};
pub use self::missing_state::download_missing_state;
use crate::incident_log::IncidentLog;
use crate::threads::Supervisor;
use crate::{NodeSettings, RestartRequired};

/// The leader schedule reads the current epoch and the two before it (rule S2).
const SCHEDULE_EPOCH_COUNT: u64 = 3;
/// Validators write snapshots in groups of this size, so a state sync has several sources for one file.
const SNAPSHOT_GROUP_SIZE: u64 = 4;
/// A small network has smaller groups, so that under a third of it writes at any time.
const MIN_SNAPSHOT_GROUP_COUNT: u64 = 4;
/// The history's runs and volumes have this many lengths, each 1% below the last. Few validators then end one at once.
const HISTORY_STAGGER_COUNT: u64 = 20;

/// Calls `load` with the newest undamaged snapshot, or with the genesis.
pub fn load_newest_snapshot<T>(
    settings: &NodeSettings<'_>,
    directory: &DataDirectory,
    max_height: u64,
    load: impl Fn(LoadedState) -> anyhow::Result<T>,
) -> anyhow::Result<(T, Option<StoredSnapshot>)> {
    // The outer error may be damage. The inner one has another cause, so an older snapshot would not help.
    let load_manifest = |path: &Path| {
        let error = match LoadedState::read(path) {
            Ok(state) => match load(state) {
                Ok(loaded) => return Ok(Ok(loaded)),
                Err(error) => error,
            },
            Err(error @ StorageError::Inconsistent { .. }) => error.into(),
            Err(error) => return Err(error),
        };
        match directory.verify_segments(path, Manifest::verify) {
            Err(damage) if damage.is_damage() => Err(damage),
            _ => Ok(Err(error)),
        }
    };
    if let Some((loaded, stored)) =
        directory.load_newest_snapshot(max_height, Manifest::verify, load_manifest)?
    {
        return Ok((loaded?, Some(stored)));
    }
    let (path, expected) =
        (directory.get_segments().get_manifest_path(0), SnapshotHeader::from_genesis(settings.genesis));
    if SnapshotHeader::read(&path) == Ok(expected) {
        match load_manifest(&path) {
            Err(error) if error.is_damage() => tracing::warn!(%error, "importing the genesis again"),
            result => return Ok((result??, None)),
        }
    }
    if !settings.genesis_snapshot_file.try_exists()? && max_height == u64::MAX {
        let staged = StagedState::new(directory);
        staged.find_own_height()?.map_or(Ok(()), |_| staged.request_replacement())?;
        return Err(RestartRequired::MissingState.into());
    }
    let source_path = &resolve_genesis_path(settings.genesis_snapshot_file);
    let header = SnapshotHeader::read(source_path).context("the data directory has no usable snapshot")?;
    ensure!(
        header == expected,
        "{} does not belong to {}",
        source_path.display(),
        settings.genesis_file.display()
    );
    match is_manifest(source_path) {
        true => directory.get_segments().link_snapshot(source_path, None)?,
        false => directory.import_snapshot(source_path, None, Manifest::verify)?,
    }
    Ok((load_manifest(&path)??, None))
}

/// Opens the genesis snapshot for reads of single records, and has the auditor verify it in the background.
pub fn open_genesis_snapshot(settings: &NodeSettings<'_>) -> mesa_storage::Result<GenesisSnapshot> {
    let header = SnapshotHeader::from_genesis(settings.genesis);
    GenesisSnapshot::open(settings.genesis_snapshot_file, &header, |file| {
        mesa_auditor::verify_snapshot(file).map(drop).map_err(|error| error.to_string())
    })
}

/// Returns the source of a store's snapshots. Call it before `guard` gets its first block.
pub fn subscribe_to_auditor(guard: &Arc<Guard>) -> anyhow::Result<Arc<dyn StateAuditor>> {
    Ok(Arc::new(auditor::GuardAuditor::subscribe(guard.clone())?))
}

/// Derives the snapshot schedule and the retention.
pub fn build_store_config(settings: &NodeSettings<'_>) -> StoreConfig {
    let NodeSettings { tuning, genesis, stagger_index, .. } = *settings;
    let period_slots = tuning.snapshot_min_interval_s.saturating_mul(1000) / genesis.slot_duration_ms;
    let group_count = (genesis.validators.len() as u64 / SNAPSHOT_GROUP_SIZE).max(MIN_SNAPSHOT_GROUP_COUNT);
    StoreConfig {
        snapshot_interval_transactions: tuning.snapshot_interval_transactions,
        snapshot_interval_blocks: tuning.snapshot_interval_blocks,
        snapshot_period_slots: period_slots,
        snapshot_phase_slots: period_slots.saturating_mul(u64::from(stagger_index) % group_count)
            / group_count,
        history_stagger_percent: u64::from(stagger_index) % HISTORY_STAGGER_COUNT,
        ancestor_slot_span: SCHEDULE_EPOCH_COUNT * genesis.epoch_length_windows * Slot::PER_WINDOW,
        history_retention_blocks: tuning.history_retention_blocks,
        prunes_only_archived: tuning.prunes_only_archived(),
        min_free_disk_bytes: tuning.min_free_disk_bytes,
        compute_receipts_hash: Some(mesa_ledger::compute_receipts_hash),
        block_time_rule: mesa_storage::BlockTimeRule::new(genesis),
        ..StoreConfig::default()
    }
}

/// Returns the settings of the history store, if there is one. A validator serves no read from it, so that no thread of a
/// voting process waits for it. Any other node reads no block back before it prunes, unless it is a writer.
pub fn build_history_store_config(
    settings: &NodeSettings<'_>,
    is_validator: bool,
) -> anyhow::Result<Option<HistoryStoreConfig>> {
    let Some(options) = &settings.tuning.history_store else { return Ok(None) };
    let config = options.build_isolated_config(settings.genesis.compute_chain_id())?;
    // A block must be sealed well before it expires.
    let max_volume_blocks =
        settings.tuning.history_retention_blocks.map_or(u64::MAX, |block_count| block_count / 4);
    Ok(Some(HistoryStoreConfig {
        serves_reads: !is_validator,
        limits_pruning: is_validator || config.is_writer,
        volume_blocks: config.volume_blocks.min(max_volume_blocks).max(1),
        ..config
    }))
}

/// Has the auditor recompute the state hash, the totals and the invariants of a snapshot file.
pub fn verify_snapshot_file(path: &Path) -> Result<(), String> {
    audit_snapshot_file(path, |_| ()).map_err(|error| error.to_string())
}

/// Like [`verify_snapshot_file`], but only wrong or unreadable content is damage. `handle_violation` is called if the
/// content has the right hash and breaks an invariant.
fn audit_snapshot_file(path: &Path, handle_violation: impl Fn(&SnapshotError)) -> mesa_storage::Result<()> {
    match mesa_auditor::verify_snapshot(SnapshotContent::open_direct(path)?.into_reader()) {
        Ok(_) => Ok(()),
        Err(SnapshotError::Io(error)) => Err(StorageError::from_read_error(path, error)),
        Err(error) => {
            if error.is_invariant_violation() {
                handle_violation(&error);
            }
            Err(StorageError::Corrupt { path: path.to_owned(), reason: error.to_string() })
        }
    }
}

/// `halt` is called if the state that validators voted for breaks an invariant. A rejected snapshot shows only that the store
/// has written something wrong, which no vote depends on.
pub fn build_store_hooks(
    settings: &NodeSettings<'_>,
    supervisor: Supervisor,
    halt: impl Fn(String) + Send + Sync + 'static,
) -> StoreHooks {
    let halt = Arc::new(halt);
    let halt_after_scan = halt.clone();
    let verify_snapshot = move |path: &Path| {
        audit_snapshot_file(path, |error| {
            halt_after_scan(format!("the full scan of {} failed: {error}", path.display()))
        })
    };
    let incidents = IncidentLog::new(settings);
    let handle_event = move |event| match event {
        StorageEvent::SnapshotPublished { height, duration } => {
            tracing::info!(height, ?duration, "snapshot published")
        }
        StorageEvent::SnapshotRejected { height, reason } => {
            let difference = format!("the verification at height {height} failed: {reason}");
            incidents.record_mismatch(&Mismatch {
                subject: "a snapshot".into(),
                difference,
                ..Mismatch::default()
            })
        }
        StorageEvent::SnapshotUnverified { height, error } => {
            tracing::warn!(height, %error, "a snapshot is not published, because it cannot be verified")
        }
        StorageEvent::SnapshotSkipped { height, error } => {
            tracing::warn!(height, %error, "a snapshot is skipped, because the disk lacks the space")
        }
        StorageEvent::RotationFailed { height, error } => {
            tracing::warn!(height, %error, "the segments are not rotated, so the change log grows")
        }
        StorageEvent::InvariantViolated { height, reason } => {
            halt(format!("the full scan at height {height} failed: {reason}"))
        }
        StorageEvent::WrongReceipts { height } => incidents.record_mismatch(&Mismatch {
            subject: "stored receipts".into(),
            difference: format!("those of block {height} do not have its receipts_hash"),
            ..Mismatch::default()
        }),
        StorageEvent::Failed(error) => {
            supervisor.report_fatal_error(anyhow!(error).context("storage failed"))
        }
    };
    StoreHooks { verify_snapshot: Box::new(verify_snapshot), handle_event: Box::new(handle_event) }
}
