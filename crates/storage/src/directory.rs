//! The data directory: its lock, its layout and its published snapshots.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::SystemTime;

use mesa_types::{ChainId, ValidatorId};
use parking_lot::{Mutex, MutexGuard};

use crate::background::remove_file_gradually;
use crate::block_volume::{check_block_volume, link_block_volume};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, Metadata, NamedFile, TEMPORARY_SUFFIX};
use crate::{FileSystemInfo, Snapshot, SnapshotHeader, SnapshotSidecar, is_diff_snapshot};

const RETAINED_SNAPSHOT_COUNT: usize = 2;
/// Starts the names of a quarantined snapshot and of its sidecar.
const QUARANTINE_PREFIX: &str = "damaged-";
/// Starts the name of an empty file in the log's directory. A name, unlike content, cannot be zeroed or truncated.
const OWNER_PREFIX: &str = "owner-";
/// An empty file whose modification time is when damage was last found.
const LAST_DAMAGE_FILE: &str = "last-damage";

/// The node whose signer state or marker a log holds.
#[derive(Clone, Copy, Debug)]
pub enum DirectoryOwner {
    /// The validator with this genesis index.
    Validator(ValidatorId),
    /// Any archive.
    Archive,
    /// Any gateway.
    Gateway,
}

impl DirectoryOwner {
    /// Returns the validator that the owner file `file_name` names.
    pub(crate) fn parse_validator(file_name: &str) -> Option<ValidatorId> {
        file_name.strip_prefix(OWNER_PREFIX)?.strip_prefix("validator-")?.parse().ok().map(ValidatorId)
    }

    fn format_name(self) -> String {
        match self {
            Self::Validator(validator) => format!("validator-{validator}"),
            Self::Gateway => "gateway".to_owned(),
            Self::Archive => "archive".to_owned(),
        }
    }
}

/// A data directory that this process has locked. The lock is released when the last clone is dropped.
#[derive(Clone, Debug)]
pub struct DataDirectory {
    path: PathBuf,
    chain_id: ChainId,
    file_system: FileSystemInfo,
    /// Held while snapshots are added or removed.
    snapshot_lock: Arc<Mutex<()>>,
    /// Set by [`Self::discard_derived_data`].
    pub(crate) is_rebuilding: Arc<AtomicBool>,
    /// Those of `path`, and of the second volume if there is one.
    _locks: Arc<Vec<LockedFile>>,
}

/// Unlocks on drop. Closing does not while a child that another thread has forked holds a copy of the descriptor.
#[derive(Debug)]
struct LockedFile(NamedFile);

impl LockedFile {
    fn lock_directory(path: &Path) -> Result<Self> {
        let lock = NamedFile::open_writable(&path.join("lock"))?;
        match lock.file.get_descriptor().map_or(Ok(()), File::try_lock) {
            Ok(()) => Ok(Self(lock)),
            Err(TryLockError::WouldBlock) => Err(StorageError::Locked { path: path.to_owned() }),
            Err(TryLockError::Error(error)) => Err(error).add_context("lock", &lock.path),
        }
    }
}

impl Drop for LockedFile {
    fn drop(&mut self) {
        let _ = self.0.file.get_descriptor().map(File::unlock);
    }
}

/// A published snapshot.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredSnapshot {
    /// The snapshot file.
    pub path: PathBuf,
    /// Its header.
    pub header: SnapshotHeader,
    /// Its sidecar.
    pub sidecar: SnapshotSidecar,
}

impl DataDirectory {
    /// Locks `path`, creating it if it is absent, and removes unpublished snapshots and metadata files.
    pub fn open(path: &Path, chain_id: ChainId) -> Result<Self> {
        Self::open_with_blocks(path, None, chain_id)
    }

    /// Like [`Self::open`], and keeps the log and the history in `block_directory`. Later calls need not name it.
    pub fn open_with_blocks(path: &Path, block_directory: Option<&Path>, chain_id: ChainId) -> Result<Self> {
        files::create_directory(path)?;
        let mut locks = vec![LockedFile::lock_directory(path)?];
        if let Some(block_directory) = block_directory {
            link_block_volume(path, block_directory, chain_id)?;
        }
        let block_path = check_block_volume(path)?;
        locks.extend(block_path.as_deref().map(LockedFile::lock_directory).transpose()?);
        let mut file_system = FileSystemInfo::probe(&locks[0].0.path)?;
        file_system.log_warnings(path);
        if let Some(block_path) = &block_path {
            let block_system = FileSystemInfo::probe(&locks[1].0.path)?;
            block_system.log_warnings(block_path);
            file_system.has_direct_io &= block_system.has_direct_io;
            file_system.is_volatile |= block_system.is_volatile;
        }
        let directory = Self {
            path: path.to_owned(),
            chain_id,
            file_system,
            snapshot_lock: Arc::default(),
            is_rebuilding: Arc::default(),
            _locks: Arc::new(locks),
        };
        let snapshot_path = directory.get_snapshots_path();
        for path in [&directory.get_log_path(), &directory.get_history_path(), &snapshot_path] {
            files::create_directory(path)?;
            // The previous process may have ended between a rename and its sync.
            files::sync_directory(path)?;
        }
        for path in [path, &directory.get_log_path(), &directory.get_history_path(), &snapshot_path] {
            for name in files::list_names(path)?.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX)) {
                if path == snapshot_path || name.starts_with(mesa_files::TEMPORARY_PREFIX) {
                    files::remove_file(&path.join(name))?;
                }
            }
        }
        Ok(directory)
    }

    /// Fails if the log belongs to another node, and otherwise records that it belongs to `owner`. Call it once the log is
    /// open, which checks its chain.
    pub fn bind_owner(&self, owner: DirectoryOwner) -> Result<()> {
        let (expected, log_path) = (owner.format_name(), self.get_log_path());
        for name in files::list_names(&log_path)? {
            if let Some(actual) = name.strip_prefix(OWNER_PREFIX).filter(|actual| *actual != expected) {
                return Err(StorageError::WrongOwner {
                    path: self.path.clone(),
                    expected,
                    actual: actual.into(),
                });
            }
        }
        NamedFile::open_writable(&self.get_owner_path(owner))?.sync_data()?;
        files::sync_directory(&log_path)
    }

    fn get_owner_path(&self, owner: DirectoryOwner) -> PathBuf {
        self.get_log_path().join(format!("{OWNER_PREFIX}{}", owner.format_name()))
    }

    /// Whether a node has ever been initialized or started in this directory.
    pub fn has_chain(&self) -> Result<bool> {
        Ok(!files::list_names(&self.get_log_path())?.is_empty() || !self.list_snapshot_heights()?.is_empty())
    }

    /// Whether [`Self::bind_owner`] has recorded any owner.
    pub fn has_owner(&self) -> Result<bool> {
        Ok(files::list_names(&self.get_log_path())?.iter().any(|name| name.starts_with(OWNER_PREFIX)))
    }

    /// Records that the log belongs to `new_owner`, if it belongs to `old_owner`.
    pub fn rename_owner(&self, old_owner: DirectoryOwner, new_owner: DirectoryOwner) -> Result<()> {
        let old_path = self.get_owner_path(old_owner);
        if files::is_present(&old_path)? {
            files::rename_durably(&old_path, &self.get_owner_path(new_owner))
        } else {
            Ok(())
        }
    }

    /// Returns when damage was last found in the directory, by any process.
    pub fn read_last_damage_time(&self) -> Result<Option<SystemTime>> {
        let path = self.path.join(LAST_DAMAGE_FILE);
        if !files::is_present(&path)? {
            return Ok(None);
        }
        let read_time = |file: &File| file.metadata()?.modified();
        NamedFile::open(&path)?.file.get_descriptor().map(read_time).transpose().add_context("stat", &path)
    }

    pub(crate) fn record_damage_time(&self) -> Result<()> {
        let NamedFile { file, path } = NamedFile::open_writable(&self.path.join(LAST_DAMAGE_FILE))?;
        file.get_descriptor()
            .map_or(Ok(()), |file| file.set_modified(SystemTime::now()))
            .add_context("touch", &path)
    }

    /// Returns the directory's path.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the chain that the directory was opened for.
    pub fn get_chain_id(&self) -> ChainId {
        self.chain_id
    }

    pub(crate) fn get_log_path(&self) -> PathBuf {
        self.path.join("log")
    }

    pub(crate) fn get_history_path(&self) -> PathBuf {
        self.path.join("history")
    }

    pub(crate) fn get_snapshots_path(&self) -> PathBuf {
        self.path.join("snapshots")
    }

    /// Returns the path that the snapshot at `height` has once it is published.
    pub fn get_snapshot_path(&self, height: u64) -> PathBuf {
        self.get_snapshots_path().join(format_snapshot_name("", height))
    }

    pub(crate) fn check_chain_id(&self, path: &Path, actual: ChainId) -> Result<()> {
        if actual != self.chain_id {
            return Err(StorageError::WrongChain { path: path.to_owned(), expected: self.chain_id, actual });
        }
        Ok(())
    }

    /// Returns the heights of the snapshot files, highest first.
    pub fn list_snapshot_heights(&self) -> Result<Vec<u64>> {
        self.list_heights_with_prefix("")
    }

    fn list_heights_with_prefix(&self, prefix: &str) -> Result<Vec<u64>> {
        let parse_height = |name: &String| name.strip_prefix(prefix)?.strip_suffix(".snapshot")?.parse().ok();
        Ok(files::list_names(&self.get_snapshots_path())?.iter().rev().filter_map(parse_height).collect())
    }

    fn get_quarantine_path(&self, height: u64) -> PathBuf {
        self.get_snapshots_path().join(format_snapshot_name(QUARANTINE_PREFIX, height))
    }

    /// Returns the published snapshots, newest first. One with a damaged header or sidecar is omitted.
    pub fn list_snapshots(&self) -> Result<Vec<StoredSnapshot>> {
        // A snapshot that is being removed would look damaged.
        let _guard = self.snapshot_lock.lock();
        let mut snapshots = Vec::new();
        for height in self.list_snapshot_heights()? {
            match self.read_stored_snapshot(height) {
                Ok(snapshot) => snapshots.push(snapshot),
                Err(error) if error.is_damage() => tracing::warn!(%error, "ignoring a damaged snapshot"),
                Err(error) => return Err(error),
            }
        }
        Ok(snapshots)
    }

    /// Reads and validates the header and the sidecar of the snapshot at `height`.
    pub fn read_stored_snapshot(&self, height: u64) -> Result<StoredSnapshot> {
        let path = self.get_snapshot_path(height);
        let sidecar = SnapshotSidecar::read_file(&path.with_extension("sidecar"))?;
        // The header has no checksum of its own, so any value that the sidecar contradicts is damage.
        let header = SnapshotHeader::read_any_version(&path)?;
        sidecar.check_ancestors(&header).map_err(|reason| StorageError::from_corruption(&path, reason))?;
        // So is an unknown version in a known layout. Any other is that of a later release.
        match SnapshotHeader::read(&path) {
            Err(error @ StorageError::Version { .. }) if Snapshot::has_known_layout(&path)? => {
                return Err(StorageError::from_corruption(&path, error));
            }
            result => result?,
        };
        self.check_chain_id(&path, header.chain_id)?;
        Ok(StoredSnapshot { path, header, sidecar })
    }

    /// Publishes the verified snapshot at `source`, which must be on this file system, and keeps the last two full ones
    /// that have a valid sidecar, with the diffs above both.
    pub fn publish_snapshot(&self, source: &Path, sidecar: SnapshotSidecar) -> Result<StoredSnapshot> {
        let header = SnapshotHeader::read(source)?;
        self.check_chain_id(source, header.chain_id)?;
        sidecar.check_ancestors(&header).map_err(|reason| StorageError::from_corruption(source, reason))?;
        let path = self.get_snapshot_path(header.height);
        let _guard = self.snapshot_lock.lock();
        sidecar.write_file(&path.with_extension("sidecar"))?;
        NamedFile::open(source)?.publish_file(&path)?;
        let mut full_count = 0;
        for height in self.list_snapshot_heights()? {
            let is_diff = is_diff_snapshot(&self.get_snapshot_path(height));
            if full_count == RETAINED_SNAPSHOT_COUNT || (is_diff && full_count > 0) {
                remove_snapshot(&self.get_snapshot_path(height))?;
            } else if !is_diff && (height == header.height || self.read_stored_snapshot(height).is_ok()) {
                full_count += 1;
            }
        }
        // An interrupted removal leaves a sidecar.
        let lowest_height = self.list_snapshot_heights()?.pop().unwrap_or(0);
        for name in files::list_names(&self.get_snapshots_path())? {
            let height = name.strip_suffix(".sidecar").and_then(|stem| stem.parse::<u64>().ok());
            if height.is_some_and(|height| height < lowest_height) {
                files::remove_file(&self.get_snapshots_path().join(name))?;
            }
        }
        // The highest quarantined snapshot stays for inspection.
        let quarantined = self.list_heights_with_prefix(QUARANTINE_PREFIX)?.into_iter().skip(1);
        for height in quarantined.filter(|height| *height <= header.height) {
            remove_snapshot(&self.get_quarantine_path(height))?;
        }
        Ok(StoredSnapshot { path, header, sidecar })
    }

    /// Keeps only the newest full snapshot and its diffs, if the node has loaded or written them: their sidecars are
    /// valid, and none is above `history_height`. `is_intact` verifies the content of the newest one, given its height.
    /// Returns whether it has removed a snapshot.
    pub(crate) fn remove_older_snapshots(
        &self,
        history_height: u64,
        is_intact: impl FnOnce(u64) -> Result<bool>,
    ) -> Result<bool> {
        let mut guard = self.snapshot_lock.lock();
        let heights = self.list_snapshot_heights()?;
        let is_full = |height: &u64| !is_diff_snapshot(&self.get_snapshot_path(*height));
        let Some(index) = heights.iter().position(is_full) else { return Ok(false) };
        let (kept_heights, older_heights) = heights.split_at(index + 1);
        let quarantined_heights = self.list_heights_with_prefix(QUARANTINE_PREFIX)?.into_iter();
        let quarantined_paths = quarantined_heights
            .filter(|height| *height <= heights[0])
            .map(|height| self.get_quarantine_path(height));
        let paths = Vec::from_iter(
            older_heights.iter().map(|height| self.get_snapshot_path(*height)).chain(quarantined_paths),
        );
        let is_usable =
            |height: &u64| *height <= history_height && self.read_stored_snapshot(*height).is_ok();
        if paths.is_empty() || !kept_heights.iter().all(is_usable) {
            return Ok(false);
        }
        // The verification can take minutes, during which a snapshot may be published or withdrawn.
        if !MutexGuard::unlocked(&mut guard, || is_intact(heights[0]))?
            || self.list_snapshot_heights()? != heights
        {
            return Ok(false);
        }
        tracing::info!(?older_heights, "removing the older snapshots to free disk space");
        paths.iter().try_for_each(|path| remove_snapshot(path))?;
        // Pruning follows, and a snapshot that a power loss restores would lack its blocks.
        files::sync_directory(&self.get_snapshots_path()).map(|()| true)
    }

    /// Withdraws a damaged snapshot with the diffs that depend on it, and returns whether it still existed. A read error
    /// can be temporary, so the files are only renamed.
    pub fn quarantine_snapshot(&self, height: u64) -> Result<bool> {
        let _guard = self.snapshot_lock.lock();
        if !files::is_present(&self.get_snapshot_path(height))? {
            return Ok(false);
        }
        let later_heights = self.list_snapshot_heights()?.into_iter().rev().filter(|other| *other > height);
        let diff_heights = Vec::from_iter(
            later_heights.take_while(|other| is_diff_snapshot(&self.get_snapshot_path(*other))),
        );
        for height in diff_heights.into_iter().rev() {
            self.move_to_quarantine(height)?;
        }
        self.move_to_quarantine(height)
    }

    fn move_to_quarantine(&self, height: u64) -> Result<bool> {
        let (source, target) = (self.get_snapshot_path(height), self.get_quarantine_path(height));
        let rename_if_present = |extension| match files::rename_durably(
            &source.with_extension(extension),
            &target.with_extension(extension),
        ) {
            Err(error) if error.is_damage() => Ok(false),
            result => result.map(|()| true),
        };
        if !rename_if_present("snapshot")? {
            return Ok(false);
        }
        rename_if_present("sidecar")?;
        self.record_damage_time().map(|()| true)
    }

    /// Deletes the history's indexes, which the next [`crate::ChainStore::open`] rebuilds from the stored blocks. No
    /// store may be open. Blocks and receipts stay, because they may be the only copy.
    pub fn discard_derived_data(&self) -> Result<()> {
        self.is_rebuilding.store(true, Ordering::Relaxed);
        let history_path = self.get_history_path();
        for name in files::list_names(&history_path)?.iter().filter(|name| name.parse::<u64>().is_ok()) {
            crate::history::run::remove_runs(&history_path.join(name))?;
        }
        Ok(())
    }

    /// Returns the properties that the directory's file systems have together.
    pub fn get_file_system(&self) -> FileSystemInfo {
        self.file_system
    }

    /// Returns a path for a snapshot that is being downloaded. Opening the directory removes that file.
    pub fn get_download_path(&self) -> PathBuf {
        self.get_snapshots_path().join(format!("download{TEMPORARY_SUFFIX}"))
    }
}

fn format_snapshot_name(prefix: &str, height: u64) -> String {
    format!("{prefix}{height:016}.snapshot")
}

/// Returns the path of the snapshot at `height` beside `path`. It may be quarantined only if `path` is.
pub(crate) fn find_sibling_snapshot(path: &Path, height: u64) -> Result<PathBuf> {
    let published = path.with_file_name(format_snapshot_name("", height));
    let is_quarantined =
        path.file_name().is_some_and(|name| name.to_string_lossy().starts_with(QUARANTINE_PREFIX));
    if is_quarantined && !files::is_present(&published)? {
        return Ok(path.with_file_name(format_snapshot_name(QUARANTINE_PREFIX, height)));
    }
    Ok(published)
}

/// The sidecar goes last, because a snapshot without one looks damaged after a crash.
fn remove_snapshot(path: &Path) -> Result<()> {
    remove_file_gradually(path)?;
    files::remove_file(&path.with_extension("sidecar"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_listing_waits_for_the_removal_of_a_snapshot() {
        let root = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(root.path(), ChainId([1; 32])).unwrap();
        let (guard, (sender, listing)) = (directory.snapshot_lock.lock(), std::sync::mpsc::sync_channel(1));
        let reader = directory.clone();
        std::thread::spawn(move || sender.send(reader.list_snapshots()));
        assert!(listing.recv_timeout(std::time::Duration::from_millis(200)).is_err());
        drop(guard);
        assert_eq!(listing.recv().unwrap().unwrap(), []);
    }

    #[test]
    fn the_last_clone_releases_the_lock_despite_a_copy_of_its_descriptor() {
        let root = tempfile::tempdir().unwrap();
        let open_directory = || DataDirectory::open(root.path(), ChainId([1; 32]));
        let directory = open_directory().unwrap();
        let _inherited_file = directory._locks[0].0.file.get_descriptor().unwrap().try_clone().unwrap();
        drop(directory.clone());
        assert!(matches!(open_directory(), Err(StorageError::Locked { .. })));
        drop(directory);
        open_directory().unwrap();
    }
}
