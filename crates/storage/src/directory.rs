//! The data directory: its lock, its layout and its published snapshots.

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::SystemTime;

use mesa_types::{ChainId, ValidatorId};
use parking_lot::{Mutex, MutexGuard};

use crate::block_volume::{check_block_volume, link_block_volume};
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, Metadata, NamedFile, TEMPORARY_SUFFIX};
use crate::segments::{Manifest, SegmentDirectory, is_manifest};
use crate::{FileSystemInfo, Snapshot, SnapshotHeader, SnapshotSidecar, is_diff_snapshot};

/// Starts the name of a quarantined snapshot, sidecar or segment.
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
    /// Only the blocks above this height are kept for a start, although lower snapshots exist.
    min_replay_height: Arc<AtomicU64>,
    /// The space for which an import has failed.
    pub(crate) import_bytes: Arc<AtomicU64>,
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
    /// Locks `path`, creating it if it is absent, removes unpublished files, and adopts a complete download.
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
            min_replay_height: Arc::default(),
            import_bytes: Arc::default(),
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
        crate::segments::StagedState::new(&directory).adopt_download()?;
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

    /// Returns the directory of the manifests, segments and batches.
    pub fn get_segments(&self) -> SegmentDirectory {
        SegmentDirectory::new(&self.get_snapshots_path())
    }

    pub(crate) fn lock_snapshots(&self) -> MutexGuard<'_, ()> {
        self.snapshot_lock.lock()
    }

    /// Returns the height of the **older snapshot**, above which the blocks are kept for a start, or 0 if there is none.
    pub fn find_older_snapshot_height(&self) -> Result<u64> {
        let (heights, min_height) =
            (self.list_snapshot_heights()?, self.min_replay_height.load(Ordering::Relaxed));
        Ok(heights.iter().find(|height| **height <= min_height).or(heights.last()).copied().unwrap_or(0))
    }

    /// Makes the snapshot at `height` the older one. A large state's segments lag by far more blocks than are worth keeping.
    pub(crate) fn set_min_replay_height(&self, height: u64) {
        self.min_replay_height.store(height, Ordering::Relaxed);
    }

    /// Whether a snapshot has a valid header and sidecar.
    pub fn has_snapshot(&self) -> Result<bool> {
        let _guard = self.snapshot_lock.lock();
        for height in self.list_snapshot_heights()? {
            if crate::salvage::skip_damage(self.read_stored_snapshot(height))?.is_some() {
                return Ok(true);
            }
        }
        Ok(false)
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
        let parse_height = |name: &String| name.strip_suffix(".snapshot")?.parse().ok();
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
            _ if is_manifest(&path) => drop(Manifest::read(&path)?),
            Err(error @ StorageError::Version { .. }) if Snapshot::has_known_layout(&path)? => {
                return Err(StorageError::from_corruption(&path, error));
            }
            result => _ = result?,
        }
        self.check_chain_id(&path, header.chain_id)?;
        Ok(StoredSnapshot { path, header, sidecar })
    }

    /// Publishes the verified full snapshot at `source`, which must be on this file system. The next start imports it.
    pub fn publish_snapshot(&self, source: &Path, sidecar: SnapshotSidecar) -> Result<StoredSnapshot> {
        let header = SnapshotHeader::read(source)?;
        self.check_chain_id(source, header.chain_id)?;
        sidecar.check_ancestors(&header).map_err(|reason| StorageError::from_corruption(source, reason))?;
        let path = self.get_snapshot_path(header.height);
        let _guard = self.snapshot_lock.lock();
        sidecar.write_file(&path.with_extension("sidecar"))?;
        NamedFile::open(source)?.publish_file(&path)?;
        Ok(StoredSnapshot { path, header, sidecar })
    }

    /// See [`SegmentDirectory::publish_manifest`].
    pub fn publish_manifest(&self, manifest: &Manifest, sidecar: &SnapshotSidecar) -> Result<()> {
        self.check_chain_id(&self.get_snapshot_path(manifest.header.height), manifest.header.chain_id)?;
        let _guard = self.snapshot_lock.lock();
        self.get_segments().publish_manifest(manifest, Some(sidecar))
    }

    /// Returns the paths of the snapshots, the sidecars and the quarantined files below `height`, in a safe order of removal:
    /// a diff precedes its parent, and a snapshot its sidecar, without which it would look damaged.
    pub(crate) fn list_snapshot_files_below(&self, height: u64) -> Result<Vec<PathBuf>> {
        let is_lower = |name: &String| {
            let original_name = name.strip_prefix(QUARANTINE_PREFIX);
            let is_selected = original_name.is_some()
                || [".snapshot", ".sidecar", ".manifest"].iter().any(|suffix| name.ends_with(suffix));
            let stem = original_name.unwrap_or(name).split(['.', '-']).next().unwrap_or_default();
            is_selected
                && stem
                    .parse()
                    .ok()
                    .or((stem == "genesis").then_some(0))
                    .is_some_and(|other: u64| other < height)
        };
        let names = files::list_names(&self.get_snapshots_path())?.into_iter().rev().filter(is_lower);
        Ok(names.map(|name| self.get_snapshots_path().join(name)).collect())
    }

    /// Returns the name of the file in `snapshots/` whose damage `error` reports.
    pub(crate) fn find_damaged_name<'a>(&self, error: &'a StorageError) -> Option<&'a str> {
        let (StorageError::Corrupt { path, .. } | StorageError::Io { path, .. }) = error else { return None };
        path.file_name()
            .filter(|_| error.is_damage() && path.parent() == Some(&self.get_snapshots_path()))?
            .to_str()
    }

    /// Withdraws the segment, or the snapshot, that `error` reports as damaged. Returns whether it existed.
    pub fn quarantine_damaged_file(&self, error: &StorageError) -> Result<bool> {
        let Some(name) = self.find_damaged_name(error) else { return Ok(false) };
        match name.split_once('.').unwrap_or_default() {
            (stem, "snapshot" | "sidecar") => {
                stem.parse().map_or(Ok(false), |height| self.quarantine_snapshot(height))
            }
            (_, "records" | "manifest") => {
                let (directory, _guard) = (self.get_snapshots_path(), self.snapshot_lock.lock());
                let result = files::rename_durably(
                    &directory.join(name),
                    &directory.join(format!("{QUARANTINE_PREFIX}{name}")),
                );
                crate::salvage::skip_damage(result)?
                    .map_or(Ok(false), |()| self.record_damage_time().map(|()| true))
            }
            _ => Ok(false),
        }
    }

    /// Publishes the quarantined manifests above the newest snapshot again, if they and their sidecars are intact. The cause
    /// was another file, which may be back, or an earlier release that does not know manifests.
    pub(crate) fn restore_quarantined_manifests(&self) -> Result<()> {
        let newest_height = self.list_snapshot_heights()?.first().copied().unwrap_or(0);
        let parse_height =
            |name: &String| name.strip_prefix(QUARANTINE_PREFIX)?.strip_suffix(".snapshot")?.parse().ok();
        let names = files::list_names(&self.get_snapshots_path())?;
        // A crash in this order leaves the remaining ones above the newest.
        for height in names.iter().filter_map(parse_height).filter(|height: &u64| *height > newest_height) {
            let (source, target) = (self.get_quarantine_path(height), self.get_snapshot_path(height));
            let sidecar_path = match files::is_present(&source.with_extension("sidecar"))? {
                true => source.with_extension("sidecar"),
                false => target.with_extension("sidecar"),
            };
            let result = SnapshotSidecar::read_file(&sidecar_path).and_then(|_| match is_manifest(&source) {
                true => Manifest::read(&source).map(|_| true),
                false => Ok(false),
            });
            if crate::salvage::skip_damage(result)? == Some(true) {
                if sidecar_path != target.with_extension("sidecar") {
                    files::rename_durably(&sidecar_path, &target.with_extension("sidecar"))?;
                }
                files::rename_durably(&source, &target)?;
            }
        }
        Ok(())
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
