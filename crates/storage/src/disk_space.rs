//! The thresholds of free disk space, and what a store frees below them (`docs/storage.md#a-full-disk`).

use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use crate::error::{IoContext, Result, StorageError};
use crate::file_system::use_file_system;
use crate::files::{self, NamedFile};
use crate::history::sealed::verification::StoreVerifier;
use crate::log::SEGMENT_BYTES;
use crate::salvage::skip_damage;
use crate::segments::loading::estimate_import_bytes;
use crate::workers::Shared;
use crate::{BlockLog, ChainStore, DataDirectory, SnapshotContent};

/// The most that the snapshots grow by: a second generation of a small state, or the change log of a large one.
const MAX_ROTATION_BYTES: u64 = 2 << 30;

/// The size and the free space of a file system.
#[derive(Clone, Copy, Debug)]
pub struct DiskSpace {
    /// The size of the file system.
    pub size_bytes: u64,
    /// The space that an unprivileged process can still use.
    pub available_bytes: u64,
}

impl DiskSpace {
    pub(crate) fn measure(path: &Path) -> Result<Self> {
        use_file_system(path, |system| system.measure_space(path)).add_context("statvfs", path)
    }

    /// Whether the disk would have less than its reserve after a write of `byte_count`.
    pub fn is_below_reserve(self, min_free_disk_bytes: Option<u64>, byte_count: u64) -> bool {
        let reserve_bytes = min_free_disk_bytes.unwrap_or((self.size_bytes / 20).min(2 << 30));
        self.available_bytes < reserve_bytes.saturating_add(byte_count)
    }

    /// Fails unless a write of `byte_count` leaves the space that only the log and the history may use. Every write that
    /// can be deferred must pass this check. The headroom is at most the `file_length` after the write, because a small
    /// snapshot or a compacted segment frees more than it takes.
    pub(crate) fn check_headroom(path: &Path, byte_count: u64, file_length: u64) -> Result<()> {
        let Self { size_bytes, available_bytes } = Self::measure(path)?;
        let expected = byte_count.saturating_add((size_bytes / 40).min(1 << 30).min(file_length));
        if available_bytes < expected {
            return Err(describe_shortage(path, available_bytes, expected));
        }
        Ok(())
    }
}

fn describe_shortage(path: &Path, actual: u64, expected: u64) -> StorageError {
    let message = format!("the disk has {actual} free bytes, expected at least {expected}");
    StorageError::Io { operation: "write", path: path.to_owned(), kind: ErrorKind::StorageFull, message }
}

/// Fails unless the file system of the directory `path` has `byte_count` free bytes, and no quota or limit refuses them.
fn probe_allocation(path: &Path, byte_count: u64) -> Result<()> {
    let available_bytes = DiskSpace::measure(path)?.available_bytes;
    if available_bytes < byte_count {
        return Err(describe_shortage(path, available_bytes, byte_count));
    }
    let file = NamedFile::create_temporary(&path.join(format!("{}probe", mesa_files::TEMPORARY_PREFIX)))?;
    files::remove_file(&file.path)?;
    let Some(descriptor) = file.file.get_descriptor() else { return Ok(()) };
    rustix::fs::fallocate(descriptor, rustix::fs::FallocateFlags::empty(), 0, byte_count)
        .map_err(std::io::Error::from)
        .add_context("allocate", &file.path)
}

impl DataDirectory {
    /// Returns the path of the snapshots and that of the blocks, which may be on different volumes.
    pub fn list_volume_paths(&self) -> [PathBuf; 2] {
        [self.get_snapshots_path(), self.get_history_path()]
    }

    /// Whether a volume would have less than its reserve after a write of `snapshot_bytes` to the snapshots.
    pub(crate) fn is_below_reserve(
        &self,
        min_free_disk_bytes: Option<u64>,
        snapshot_bytes: u64,
    ) -> Result<bool> {
        let [snapshots, blocks] = self.list_volume_paths().map(|path| DiskSpace::measure(&path));
        Ok(snapshots?.is_below_reserve(min_free_disk_bytes, snapshot_bytes)
            || blocks?.is_below_reserve(min_free_disk_bytes, 0))
    }

    /// Whether the blocks' file system or a limit refuses the space of a log segment, and of one more rotation if the
    /// snapshots are on it too.
    pub fn is_nearly_full(&self) -> Result<bool> {
        let [snapshot_device, block_device] = self.list_volume_paths().map(|path| {
            use_file_system(&path, |system| system.get_status(&path))
                .map(|status| status.identity.0)
                .add_context("stat", &path)
        });
        let height = self.list_snapshot_heights()?.first().copied().unwrap_or(0);
        let content = skip_damage(SnapshotContent::open(&self.get_segments().get_manifest_path(height)))?;
        let snapshot_bytes = content.map_or(0, |content| content.get_length() / 2).min(MAX_ROTATION_BYTES);
        let byte_count = SEGMENT_BYTES + if snapshot_device? == block_device? { snapshot_bytes } else { 0 };
        Ok(probe_allocation(&self.get_history_path(), byte_count).is_err_and(|error| {
            error.is_out_of_space() || matches!(error, StorageError::Io { kind: ErrorKind::FileTooLarge, .. })
        }))
    }

    /// Returns an error that names the missing space if the disk is too full for a node to start.
    pub fn find_shortage(&self) -> Result<Option<StorageError>> {
        self.find_shortage_for(0)
    }

    /// Like [`Self::find_shortage`], for a start that writes `replay_bytes` again.
    fn find_shortage_for(&self, replay_bytes: u64) -> Result<Option<StorageError>> {
        for (path, written_bytes) in self
            .list_volume_paths()
            .into_iter()
            .zip([self.import_bytes.load(Ordering::Relaxed), replay_bytes])
        {
            let byte_count = written_bytes + (DiskSpace::measure(&path)?.size_bytes / 64).min(64 << 20);
            if let Some(shortage) =
                probe_allocation(&path, byte_count).err().filter(StorageError::is_out_of_space)
            {
                return Ok(Some(shortage));
            }
        }
        Ok(None)
    }
}

impl Shared {
    /// Removes the older snapshots if the disk lacks `byte_count` above its reserve. Returns whether it removed one.
    fn restore_reserve(&self, byte_count: u64) -> Result<bool> {
        Ok(self.directory.is_below_reserve(self.history.config.min_free_disk_bytes, byte_count)?
            && self.remove_older_snapshots()?)
    }

    /// Removes the older snapshots if the disk lacks its reserve, or if they only keep expired history.
    pub(crate) fn release_older_snapshots(&self) -> Result<()> {
        let (directory, history, height) = (&self.directory, &self.history, self.get_history_height());
        self.restore_reserve(0)?;
        if history.config.history_retention_blocks.is_some()
            && let [newest_height, .., oldest_height] = directory.list_snapshot_heights()?[..]
            && history.is_snapshot_obsolete(oldest_height, newest_height, height)
        {
            self.remove_older_snapshots()?;
        }
        Ok(())
    }

    /// Frees what it can unless the disk has `byte_count` above its reserve.
    fn free_space_for(&self, byte_count: u64) -> Result<()> {
        match self.restore_reserve(byte_count)? {
            true => self.history.prune_now(self.get_history_height()),
            false => Ok(()),
        }
    }

    /// Frees space for a full snapshot of `byte_count`. Returns the shortage if that still does not fit.
    pub(crate) fn reserve_snapshot_space(&self, byte_count: u64) -> Result<Option<StorageError>> {
        self.free_space_for(byte_count).inspect_err(|error| self.report_failure(error.clone()))?;
        match DiskSpace::check_headroom(self.directory.get_path(), byte_count, byte_count) {
            Err(error) if error.is_out_of_space() => Ok(Some(error)),
            result => result.map(|()| None),
        }
    }
}

impl ChainStore {
    /// Whether a volume with `space` has less than the reserve of this store.
    pub fn is_below_reserve(&self, space: DiskSpace) -> bool {
        space.is_below_reserve(self.shared.history.config.min_free_disk_bytes, 0)
    }

    /// Frees space for the download and the import of a full snapshot of `byte_count`, and fails if they still do not fit.
    pub fn reserve_download_space(&self, byte_count: u64) -> Result<()> {
        let byte_count = byte_count.saturating_add(estimate_import_bytes(byte_count));
        self.shared.reserve_snapshot_space(byte_count)?.map_or(Ok(()), Err)
    }

    /// While the disk is nearly full, prunes the blocks that the history store has.
    pub(crate) fn prune_sealed_blocks(&self) -> Result<()> {
        let Some(store) = &self.shared.history_store else { return Ok(()) };
        StoreVerifier::new(store, &self.shared).free_full_disk()
    }

    /// Frees what it can on a nearly full disk. Returns the shortage if the node still cannot start. Call it before the
    /// background threads run and `log` gets a record.
    pub fn free_full_disk(&self, log: &mut BlockLog) -> Result<Option<StorageError>> {
        let Shared { directory, history, stop, .. } = &*self.shared;
        let mut pruning_shortage = None;
        if directory.is_nearly_full()? {
            match self.prune_history().and_then(|()| self.prune_sealed_blocks()) {
                // A pruning writes its records first. The next call repeats it, once a few bytes are free.
                Err(error) if error.is_out_of_space() => pruning_shortage = Some(error),
                result => result?,
            }
        }
        // Only then do the expired records of one segment matter.
        if DiskSpace::measure(&directory.get_log_path())?.available_bytes < SEGMENT_BYTES {
            log.trim_first_segment(history.find_pruned_log_height(self.shared.get_history_height())?, stop)?;
        }
        Ok(directory.find_shortage_for(history.discarded_bytes)?.or(pruning_shortage))
    }
}
