//! Which heights the history may delete, and which it must have.
//!
//! Beyond the retention, it must have the blocks that an archive or the history store may lack, except for those that were already pruned.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::History;
use super::read_back::{ReadBack, ReadBackRound};
use crate::error::Result;
use crate::files::Metadata;
use crate::{DataDirectory, DiskSpace, StoreConfig};

const PRUNED_HEIGHT_FILE: &str = "pruned-height";

#[derive(BorshSerialize, BorshDeserialize)]
struct PrunedHeight {
    height: u64,
}

impl Metadata for PrunedHeight {
    const MAGIC: &'static [u8; 8] = b"MESAPRHT";
}

pub(super) struct RetentionHeights {
    pub round: Mutex<ReadBackRound>,
    /// The height that every archive reports to store.
    archive_tip: AtomicU64,
    /// The same for the history store.
    sealed_tip: AtomicU64,
    /// On a node that only serves reads from the history store, the highest height that it serves from there.
    served_tip: AtomicU64,
    /// The highest height that this node or a quorum has pruned.
    pruned: AtomicU64,
    /// Orders the writes of `PRUNED_HEIGHT_FILE`.
    file_lock: Mutex<()>,
}

impl RetentionHeights {
    pub fn open(directory: &DataDirectory, config: &StoreConfig) -> Result<Self> {
        let pruned_height =
            match PrunedHeight::read_file(&directory.get_history_path().join(PRUNED_HEIGHT_FILE)) {
                // The backfill learns it again from the peers.
                Err(error) if error.is_damage() => 0,
                result => result?.height,
            };
        let archive_tip_height = if config.prunes_only_archived { 0 } else { u64::MAX };
        let only_serves_reads = config.history_store.as_ref().is_some_and(|store| !store.limits_pruning);
        Ok(Self {
            round: Mutex::default(),
            archive_tip: archive_tip_height.into(),
            sealed_tip: if config.prunes_only_sealed() { 0 } else { u64::MAX }.into(),
            served_tip: if only_serves_reads { 0 } else { u64::MAX }.into(),
            pruned: pruned_height.into(),
            file_lock: Mutex::default(),
        })
    }

    /// Returns the highest height that the archives and the history store report to have.
    pub fn get_archive_height(&self) -> u64 {
        self.archive_tip.load(Ordering::Relaxed).min(self.sealed_tip.load(Ordering::Relaxed))
    }
}

impl History {
    /// Returns the lowest height that the retention setting keeps.
    pub fn get_first_retained_height(&self, finalized_height: u64) -> u64 {
        self.config
            .history_retention_blocks
            .map_or(0, |block_count| finalized_height.saturating_sub(block_count))
            + 1
    }

    /// Returns the lowest height that is repaired or backfilled.
    pub(super) fn get_first_required_height(&self, finalized_height: u64) -> u64 {
        let height = self.retention.get_archive_height().max(self.retention.pruned.load(Ordering::Relaxed));
        let first_unarchived_height = height.saturating_add(1).max(self.get_trim_height());
        self.get_first_retained_height(finalized_height).min(first_unarchived_height)
    }

    /// Returns a height below which every stored block was read back from every archive and the history store.
    pub(super) fn find_first_unarchived_height(&self, round: &ReadBackRound) -> u64 {
        let volumes = self.list_volumes();
        let find_first_unverified = |ReadBack { heights: verified, .. }: &ReadBack| {
            let stored = volumes.iter().map(|volume| volume.get_heights());
            let mut unverified = stored.map(|heights| verified.find_next_absent(heights.start)..heights.end);
            let height =
                unverified.find(|heights| !heights.is_empty()).map_or(u64::MAX, |heights| heights.start);
            height.min(verified.get_last_height().max(round.pruned_height) + 1)
        };
        let mut height = u64::MAX;
        if self.config.prunes_only_archived {
            height = round.archived.iter().map(find_first_unverified).min().unwrap_or(1);
        }
        if self.config.prunes_only_sealed() {
            height = height.min(find_first_unverified(&round.sealed));
        }
        height
    }

    pub(super) fn set_sealed_heights(&self, mut read_back: ReadBack) {
        let mut round = self.retention.round.lock();
        round.discard_outdated(&mut read_back);
        if round.sealed != read_back {
            round.sealed = read_back;
            self.request_maintenance();
        }
    }

    pub(super) fn set_sealed_tip_height(&self, height: u64) {
        self.retention.sealed_tip.store(height, Ordering::Relaxed);
    }

    pub(super) fn set_served_tip_height(&self, height: u64) {
        if self.retention.served_tip.swap(height, Ordering::Relaxed) < height {
            self.request_maintenance();
        }
    }

    /// Lowers `first_kept_height` to the first block that this node cannot serve from the history store. It does so only
    /// while a quarter of the disk is spare, because a stopped writer must not fill the disk of every gateway.
    pub(super) fn keep_unserved_blocks(&self, first_kept_height: u64) -> Result<u64> {
        let first_unserved_height = self.retention.served_tip.load(Ordering::Relaxed).saturating_add(1);
        if first_kept_height <= first_unserved_height {
            return Ok(first_kept_height);
        }
        let directory = &self.context.directory;
        let space = DiskSpace::measure(&directory.get_history_path())?;
        let lacks_space = space.is_below_reserve(self.config.min_free_disk_bytes, space.size_bytes / 4)
            || directory.is_nearly_full()?;
        Ok(if lacks_space { first_kept_height } else { first_unserved_height })
    }

    pub fn set_archived_heights(&self, mut read_backs: Vec<ReadBack>) {
        let mut round = self.retention.round.lock();
        read_backs.iter_mut().for_each(|read_back| round.discard_outdated(read_back));
        if round.archived != read_backs {
            round.archived = read_backs;
            self.request_maintenance();
        }
    }

    pub fn set_archive_tip_height(&self, height: u64) {
        self.retention.archive_tip.store(height, Ordering::Relaxed);
    }

    /// Stops requiring the lowest defect up to the end of `heights` or the retention, if it starts with `heights`.
    /// Returns whether it did.
    pub fn record_pruned_heights(&self, heights: Range<u64>, finalized_height: u64) -> bool {
        let defects = self.list_defects(finalized_height).concat();
        let Some(lowest) = defects.into_iter().min_by_key(|defect| defect.start) else { return false };
        let end_height = heights.end.min(lowest.end).min(self.get_first_retained_height(finalized_height));
        let is_pruned = heights.start == lowest.start && heights.start < end_height;
        // The validators that denied the blocks may have left by the next start.
        if is_pruned && let Err(error) = self.store_pruned_height(end_height - 1) {
            tracing::warn!(%error, "cannot store the pruned height");
        }
        is_pruned
    }

    /// Requires the heights above `height` again, until the peers deny them.
    pub(super) fn lower_pruned_height(&self, height: u64) {
        self.retention.pruned.fetch_min(height, Ordering::Relaxed);
    }

    /// Call it before the blocks up to `height` are deleted, so that no backfill fetches them again.
    pub(super) fn store_pruned_height(&self, height: u64) -> Result<()> {
        let _guard = self.retention.file_lock.lock();
        let height = self.retention.pruned.fetch_max(height, Ordering::Relaxed).max(height);
        PrunedHeight { height }
            .write_file(&self.context.directory.get_history_path().join(PRUNED_HEIGHT_FILE))
    }
}
