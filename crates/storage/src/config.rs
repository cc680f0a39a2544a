//! The settings and callbacks of a [`crate::ChainStore`].

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use mesa_auditor::InvariantScan;
use mesa_auditor::segments::StateUpdate;
use mesa_types::{BlockResult, Hash, ReceiptList};

use crate::segments::{Manifest, Page};
use crate::{BlockTimeRule, HistoryStoreConfig, StorageError};

pub(crate) type ReceiptsHasher = fn(&ReceiptList) -> Hash;

/// The auditor that has executed a store's blocks. Snapshots derive from nothing else.
pub trait StateAuditor: Send + Sync {
    /// Returns the auditor's changes of the finalized block that has `result`. The heights of the calls ascend.
    fn take_update(&self, height: u64, result: &BlockResult) -> Option<StateUpdate>;

    /// Fills `records` with `page` of the auditor's current state, and returns the height of that. Only a repair calls it.
    fn export_page(&self, page: Page, records: &mut [u8]) -> u64;

    /// Checks that `manifest` yields its `state_hash`.
    fn verify_manifest(&self, manifest: &Manifest) -> Result<(), String> {
        manifest.verify()
    }

    /// Returns the scan for the state of `manifest`, or `None` if it need satisfy no invariant.
    fn start_scan(&self, manifest: &Manifest) -> Option<InvariantScan> {
        Some(InvariantScan::new(bytemuck::cast(manifest.global), manifest.header.slot.0))
    }
}

impl std::fmt::Debug for dyn StateAuditor {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("StateAuditor")
    }
}

/// A bug in the code that writes snapshots.
#[cfg(feature = "fault-injection")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotBug {
    /// Each batch lacks a changed word.
    LostWord,
    /// Each batch has a word with a wrong value.
    WrongWord,
    /// A rotation writes a wrong byte to each page.
    WrongPage,
    /// Each removal also selects every file of one segment.
    RemovedSegment,
    /// Each removal also selects the newest batch.
    RemovedBatch,
}

/// The settings of a [`crate::ChainStore`].
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// A snapshot is due after this many entries.
    pub snapshot_interval_transactions: u64,
    /// A snapshot is also due after this many blocks.
    pub snapshot_interval_blocks: u64,
    /// A due snapshot starts at the next slot that is `snapshot_phase_slots` after a multiple of this.
    pub snapshot_period_slots: u64,
    /// Validators with different phases write at different times. Those with equal phases have the same snapshots,
    /// which a state sync downloads from all of them at once.
    pub snapshot_phase_slots: u64,
    /// The write rate of batches and segments, unless a rotation would take over a minute and the disk is mostly idle.
    pub snapshot_bytes_per_second: u64,
    /// Supplies the content of snapshots. With it, the directory must have the manifest of the state that the store starts from.
    /// Without it, no snapshot is written.
    pub auditor: Option<Arc<dyn StateAuditor>>,
    /// A batch is written without a snapshot once this many changes of words wait in memory, 24 bytes each.
    pub max_batch_words: usize,
    /// A rotation is due once the batches above the segments have this length, or half of that of the segments.
    pub max_change_log_bytes: u64,
    /// A rotation is also due once the state's records have at most this many bytes per block since the last one.
    pub rotation_bytes_per_block: u64,
    /// A state whose records have at most this many bytes keeps two generations of segments.
    pub max_duplicated_state_bytes: u64,
    /// A deliberate bug, which tests of the store's own checks activate.
    #[cfg(feature = "fault-injection")]
    pub planted_bug: Option<SnapshotBug>,
    /// A sidecar lists the ancestors down to this many slots below the tower root of the snapshot's block.
    pub ancestor_slot_span: u64,
    /// Prunes history and log segments that are at least this many blocks old and below the older snapshot. `None`
    /// keeps everything.
    pub history_retention_blocks: Option<u64>,
    /// Whether pruning also waits for [`crate::ChainStore::set_archived_heights`].
    pub prunes_only_archived: bool,
    /// The clock that gives the age of a [`crate::ReadBack`].
    pub read_clock: fn() -> Instant,
    /// With less free space, only one generation of segments is kept. `None` selects 5% of the file system, up to 2 GiB.
    pub min_free_disk_bytes: Option<u64>,
    /// Where old history is kept.
    pub history_store: Option<HistoryStoreConfig>,
    /// Gives the time that [`crate::ChainStore::get_pruned_time`] returns.
    pub block_time_rule: BlockTimeRule,
    /// Computes a result's `receipts_hash`. With it, receipts that have another hash count as damage.
    pub compute_receipts_hash: Option<ReceiptsHasher>,
    /// The history keeps the confirmation of an empty block only once per this many heights.
    pub empty_confirmation_interval: u64,
    /// A shorter log segment is not compacted. A full one has 128 MiB.
    pub min_compaction_bytes: u64,
    /// The number of index entries that are kept in memory before they are written as a sorted run.
    pub index_memory_entries: usize,
    /// Shortens the runs and the volumes by this percentage. Validators with different ones do not write them at once.
    pub history_stagger_percent: u64,
    /// The read rate of the scrub, unless `max_scrub_duration` needs a higher one. 0 disables the scrub.
    pub scrub_bytes_per_second: u64,
    /// The scrub pauses only while its pass is on course to end within this time.
    pub max_scrub_duration: Duration,
    /// The minimum time between the starts of two passes of the scrub.
    pub scrub_interval: Duration,
}

impl StoreConfig {
    pub(crate) fn is_duplicated(&self, manifest: &Manifest) -> bool {
        manifest.get_content_length() <= self.max_duplicated_state_bytes
    }

    /// Applies `history_stagger_percent` to `length`.
    pub(crate) fn stagger_length(&self, length: u64) -> u64 {
        length - length / 100 * self.history_stagger_percent
    }

    pub(crate) fn prunes_only_sealed(&self) -> bool {
        self.history_store.as_ref().is_some_and(|store| store.limits_pruning)
    }
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            snapshot_interval_transactions: 1_000_000,
            snapshot_interval_blocks: 10_000,
            snapshot_period_slots: 1_500,
            snapshot_phase_slots: 0,
            snapshot_bytes_per_second: 128 << 20,
            auditor: None,
            max_batch_words: 8 << 20,
            max_change_log_bytes: 2_000_000_000,
            rotation_bytes_per_block: 32 << 10,
            max_duplicated_state_bytes: 2 << 30,
            #[cfg(feature = "fault-injection")]
            planted_bug: None,
            ancestor_slot_span: 0,
            history_retention_blocks: None,
            prunes_only_archived: false,
            read_clock: Instant::now,
            min_free_disk_bytes: None,
            history_store: None,
            block_time_rule: BlockTimeRule { window: 1, slot_duration_ms: 0 },
            compute_receipts_hash: None,
            empty_confirmation_interval: 128,
            min_compaction_bytes: 64 << 20,
            index_memory_entries: 1 << 21,
            history_stagger_percent: 0,
            scrub_bytes_per_second: 32 << 20,
            max_scrub_duration: Duration::from_secs(86_400),
            scrub_interval: Duration::from_secs(600),
        }
    }
}

/// Something that a background thread reports.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' comments describe the fields")]
pub enum StorageEvent {
    /// The snapshot at `height` is verified and durable, `duration` after it was started.
    SnapshotPublished { height: u64, duration: Duration },
    /// What was written for the snapshot at `height` differs from what the auditor computed. It is not used.
    SnapshotRejected { height: u64, reason: String },
    /// The files of the snapshot at `height` could not be read, or await a repair. It was not published.
    SnapshotUnverified { height: u64, error: StorageError },
    /// The disk lacks the space for the snapshot at `height`. It was not published, and the store continues.
    SnapshotSkipped { height: u64, error: StorageError },
    /// The segments could not be advanced after the snapshot at `height`. The change log grows until they are.
    RotationFailed { height: u64, error: StorageError },
    /// The state at `height` has its confirmed hash, but breaks an invariant.
    InvariantViolated { height: u64, reason: String },
    /// The receipts that were stored at `height` are not those of its result, so its index entries may be wrong too.
    WrongReceipts { height: u64 },
    /// A write failed. The store accepts no more blocks, and the validator must stop signing.
    Failed(StorageError),
}

/// Decides whether the tables of the snapshot file at a path match its header. An error for which
/// [`StorageError::is_damage`] is false, such as a failed allocation, says nothing about the file.
pub type SnapshotVerifier = Box<dyn Fn(&Path) -> Result<(), StorageError> + Send + Sync>;

/// The callbacks of a [`crate::ChainStore`]. They run on its background threads.
pub struct StoreHooks {
    /// Runs at low priority after a start, and before the older generation of segments is removed to free space.
    pub verify_snapshot: SnapshotVerifier,
    /// Must not block or call the store.
    pub handle_event: Box<dyn Fn(StorageEvent) + Send + Sync>,
}
