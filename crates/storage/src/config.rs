//! The settings and callbacks of a [`crate::ChainStore`].

use std::path::Path;
use std::time::{Duration, Instant};

use mesa_types::{Hash, ReceiptList};

use crate::{BlockTimeRule, HistoryStoreConfig, StorageError};

pub(crate) type ReceiptsHasher = fn(&ReceiptList) -> Hash;

/// The settings of a [`crate::ChainStore`].
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// A snapshot is due after this many entries.
    pub snapshot_interval_transactions: u64,
    /// A snapshot is also due after this many blocks.
    pub snapshot_interval_blocks: u64,
    /// A due snapshot starts at the next slot that is `snapshot_phase_slots` after a multiple of this.
    pub snapshot_period_slots: u64,
    /// Validators with different phases write at different times. Those with equal phases write identical files,
    /// which a state sync downloads from all of them at once.
    pub snapshot_phase_slots: u64,
    /// The write rate of a snapshot, unless it would take over a minute and the disk is mostly idle.
    pub snapshot_bytes_per_second: u64,
    /// A snapshot is a diff while the last full one has more than this many bytes per block since it.
    pub full_snapshot_bytes_per_block: u64,
    /// A sidecar lists the ancestors down to this many slots below the tower root of the snapshot's block.
    pub ancestor_slot_span: u64,
    /// Prunes history and log segments that are at least this many blocks old and below the older snapshot. `None`
    /// keeps everything.
    pub history_retention_blocks: Option<u64>,
    /// Whether pruning also waits for [`crate::ChainStore::set_archived_heights`].
    pub prunes_only_archived: bool,
    /// The clock that gives the age of a [`crate::ReadBack`].
    pub read_clock: fn() -> Instant,
    /// With less free space, only one full snapshot is kept. `None` selects 5% of the file system, up to 2 GiB.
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
    /// The read rate of the scrub, unless `max_scrub_duration` needs a higher one. 0 disables the scrub.
    pub scrub_bytes_per_second: u64,
    /// The scrub pauses only while its pass is on course to end within this time.
    pub max_scrub_duration: Duration,
    /// The minimum time between the starts of two passes of the scrub.
    pub scrub_interval: Duration,
}

impl StoreConfig {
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
            full_snapshot_bytes_per_block: 32 << 10,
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
    /// The verifier refused the snapshot at `height`. It was not published.
    SnapshotRejected { height: u64, reason: String },
    /// The verifier could not run on the snapshot at `height`. It was not published.
    SnapshotUnverified { height: u64, error: StorageError },
    /// The disk lacks the space for the snapshot at `height`. It was not published, and the store continues.
    SnapshotSkipped { height: u64, error: StorageError },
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
    /// Runs at low priority before a snapshot is published.
    pub verify_snapshot: SnapshotVerifier,
    /// Must not block or call the store.
    pub handle_event: Box<dyn Fn(StorageEvent) + Send + Sync>,
}
