//! Collects a peer's state in `snapshots/download/`, where no store uses it (`docs/storage.md#state-sync`).
//!
//! Every file there is verified, and has the height of the manifest that verified it, so a download resumes after any
//! crash and towards any later manifest. Once a manifest is published there, the next start moves its files up.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use parking_lot::Mutex;

use super::removal::RestoreCheck;
use super::transfer::ReceivedUpdate;
use super::{ChangeLog, Manifest, SegmentDirectory, SegmentId, SegmentReader, StoredFiles};
use crate::background::remove_file_gradually;
use crate::error::{Result, StorageError};
use crate::files::{self, NamedFile, TEMPORARY_SUFFIX};
use crate::{DataDirectory, DiskSpace, SnapshotSidecar};

/// An empty file. While it exists, a start downloads a state before it loads one.
const REPLACEMENT_FILE: &str = "replacement";
/// The size of segments, in percent of their canonical encoding, if wallets and accounts dominate.
const PACKED_PERCENT: u64 = 55;
/// The limit on the segments that are installed at once.
pub const MAX_OPEN_SEGMENTS: usize = 8;

/// Where a download fits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Placement {
    /// The node's own state stays loadable.
    Beside,
    /// Each segment replaces the node's own. No store may be open.
    InPlace,
}

/// Why an update was not installed.
#[derive(Debug, thiserror::Error)]
pub enum InstallError {
    /// The update needs no other data, and does not yield the manifest's roots. So its sender is faulty.
    #[error("{0}")]
    WrongSegment(StorageError),
    /// The changes do not yield them. So their sender is faulty, or the node's own segment is of another chain.
    #[error("{0}")]
    WrongChanges(StorageError),
    /// The segment that the changes apply to is damaged or gone.
    #[error("{0}")]
    LostBase(StorageError),
    /// The local disk has failed.
    #[error(transparent)]
    Storage(#[from] StorageError),
}

/// The download directory of one data directory.
#[derive(Clone, Debug)]
pub struct StagedState {
    own: SegmentDirectory,
    staged: SegmentDirectory,
}

fn sum_lengths(directory: &SegmentDirectory) -> Result<u64> {
    let paths = directory
        .list_files()?
        .segments
        .into_iter()
        .map(|(id, height)| directory.get_segment_path(id, height));
    paths.map(|path| Ok(files::find_length(&path)?.unwrap_or(0))).sum()
}

/// Returns the highest height up to `max_height` to which `stored` may restore a segment.
fn find_state_height(stored: &StoredFiles, max_height: u64) -> Option<u64> {
    let heights = stored.segments.iter().map(|entry| entry.1).chain(stored.batches.iter().copied());
    heights.filter(|height| *height <= max_height).max()
}

impl StagedState {
    /// Creates nothing yet.
    pub fn new(directory: &DataDirectory) -> Self {
        let path = directory.get_snapshots_path();
        Self { own: SegmentDirectory::new(&path), staged: SegmentDirectory::new(&path.join("download")) }
    }

    fn get_replacement_path(&self) -> PathBuf {
        self.staged.path.join(REPLACEMENT_FILE)
    }

    fn list_staged_files(&self) -> Result<StoredFiles> {
        if files::is_present(&self.staged.path)? {
            self.staged.list_files()
        } else {
            Ok(StoredFiles::default())
        }
    }

    /// Returns the height of the node's own newest state, or `None` if it has none.
    pub fn find_own_height(&self) -> Result<Option<u64>> {
        Ok(self.own.list_files()?.manifests.pop_last())
    }

    /// Returns the height of the newest downloaded segment.
    pub fn find_staged_height(&self) -> Result<Option<u64>> {
        Ok(find_state_height(&self.list_staged_files()?, u64::MAX))
    }

    /// Whether [`Self::request_replacement`] was called for a download that has not ended.
    pub fn is_replacement_requested(&self) -> Result<bool> {
        files::is_present(&self.get_replacement_path())
    }

    /// Makes the next start download a state before it loads one.
    pub fn request_replacement(&self) -> Result<()> {
        files::create_directory(&self.staged.path)?;
        NamedFile::open_writable(&self.get_replacement_path())?.sync_data()?;
        files::sync_directory(&self.staged.path)
    }

    /// Deletes the download and its request.
    pub fn discard_download(&self) -> Result<()> {
        if !files::is_present(&self.staged.path)? {
            return Ok(());
        }
        // A manifest must not outlast its segments.
        for height in self.staged.list_files()?.manifests {
            files::remove_file(&self.staged.get_manifest_path(height))?;
            files::sync_directory(&self.staged.path)?;
        }
        for name in files::list_names(&self.staged.path)? {
            remove_file_gradually(&self.staged.path.join(name))?;
        }
        files::remove_directory(&self.staged.path)?;
        files::sync_directory(&self.own.path)
    }

    /// Returns the estimated space that the rest of `manifest` needs beside the node's own state. It counts the largest
    /// segments as incompressible, so it exceeds the free space once a write has failed.
    pub fn estimate_missing_bytes(&self, manifest: &Manifest) -> Result<u64> {
        let staged_files = self.list_staged_files()?;
        let count_bytes = |segment| (manifest.count_segment_bytes(segment), segment);
        let mut sizes = Vec::from_iter(manifest.list_segments().into_iter().map(count_bytes));
        sizes.sort_unstable();
        let estimate_bytes = |(index, (byte_count, segment)): (usize, (u64, SegmentId))| match staged_files
            .find_segment_height(segment, u64::MAX)
        {
            _ if index < MAX_OPEN_SEGMENTS => byte_count,
            Some(_) => 0,
            None => byte_count * PACKED_PERCENT / 100,
        };
        Ok(sizes.into_iter().rev().enumerate().map(estimate_bytes).sum())
    }

    /// Decides where `manifest` fits, and fails for lack of space if it fits nowhere.
    pub fn select_placement(&self, manifest: &Manifest) -> Result<Placement> {
        if self.find_own_height()?.is_none() && !self.own.list_files()?.segments.is_empty() {
            return Ok(Placement::InPlace);
        }
        let missing_bytes = self.estimate_missing_bytes(manifest)?;
        let check_space = |byte_count| DiskSpace::check_headroom(&self.own.path, byte_count, missing_bytes);
        match check_space(missing_bytes) {
            Err(error) if error.is_out_of_space() => {
                let sizes =
                    manifest.list_segments().into_iter().map(|segment| manifest.count_segment_bytes(segment));
                let (total_bytes, max_bytes) = (manifest.get_content_length(), sizes.max().unwrap_or(0));
                let growth_bytes =
                    (total_bytes * PACKED_PERCENT / 100).saturating_sub(sum_lengths(&self.own)?);
                let working_bytes = (total_bytes / 8).clamp(max_bytes, max_bytes * MAX_OPEN_SEGMENTS as u64);
                files::create_directory(&self.staged.path)?;
                check_space((growth_bytes + working_bytes).saturating_sub(sum_lengths(&self.staged)?))?;
                Ok(Placement::InPlace)
            }
            result => result.map(|()| Placement::Beside),
        }
    }

    /// Starts to install the segments of the verified `manifest`.
    pub fn open_installer(&self, manifest: Manifest, placement: Placement) -> Result<SegmentInstaller> {
        files::create_directory(&self.staged.path)?;
        // A crash may have separated an install from its removal.
        if placement == Placement::InPlace && self.find_staged_height()?.is_some() {
            self.remove_replaced_segments()?;
        }
        let own_height = find_state_height(&self.own.list_files()?, manifest.header.height);
        Ok(SegmentInstaller {
            state: self.clone(),
            staged_files: self.staged.list_files()?,
            own_log: own_height
                .map(|height| self.own.open_changes(height).map(|log| (height, log)))
                .transpose()?,
            manifest,
            placement,
            removal_lock: Mutex::default(),
        })
    }

    /// Removes the node's own files of each segment that is staged. The first call withdraws its manifests.
    fn remove_replaced_segments(&self) -> Result<()> {
        let own_files = self.own.list_files()?;
        if !own_files.manifests.is_empty() {
            tracing::warn!(
                "replacing the stored state in place; the node cannot start until the download has ended"
            );
            self.request_replacement()?;
            for path in own_files.manifests.iter().map(|height| self.own.get_manifest_path(*height)) {
                [path.clone(), path.with_extension("sidecar")]
                    .iter()
                    .try_for_each(|path| files::remove_file(path))?;
            }
            files::sync_directory(&self.own.path)?;
        }
        let staged = BTreeSet::from_iter(self.staged.list_files()?.segments.into_iter().map(|entry| entry.0));
        let replaced = own_files.segments.into_iter().filter(|entry| staged.contains(&entry.0));
        let paths =
            Vec::from_iter(replaced.map(|(segment, height)| self.own.get_segment_path(segment, height)));
        RestoreCheck::new(&self.staged.path).remove_predecessors(&paths)
    }

    /// Moves a complete download among the node's own files, and otherwise removes its partial files. It repeats after a crash.
    pub(crate) fn adopt_download(&self) -> Result<()> {
        if !files::is_present(&self.staged.path)? {
            return Ok(());
        }
        for name in
            files::list_names(&self.staged.path)?.iter().filter(|name| name.ends_with(TEMPORARY_SUFFIX))
        {
            files::remove_file(&self.staged.path.join(name))?;
        }
        let (staged_files, own_files) = (self.staged.list_files()?, self.own.list_files()?);
        let Some(&height) = staged_files.manifests.last() else { return Ok(()) };
        if own_files.manifests.is_empty() {
            // They are the rest of a state that was replaced in place.
            let is_replaced = |name: &&String| {
                [".records", ".changes", ".sidecar"].iter().any(|suffix| name.ends_with(suffix))
                    && !name.starts_with(&format!("{height:016}"))
            };
            let names = files::list_names(&self.own.path)?;
            let paths = Vec::from_iter(names.iter().filter(is_replaced).map(|name| self.own.path.join(name)));
            let result = Manifest::read(&self.staged.get_manifest_path(height)).and_then(|manifest| {
                RestoreCheck::new(&self.own.path).remove_files_beside(&paths, &manifest, &self.staged.path)
            });
            // The download then continues with what remains.
            if crate::salvage::skip_damage(result)?.is_none() {
                return files::remove_file(&self.staged.get_manifest_path(height));
            }
        }
        let move_file = |path: &Path| {
            files::rename_durably(path, &self.own.path.join(path.file_name().unwrap_or_default()))
        };
        for (segment, _) in staged_files.segments.iter().filter(|entry| entry.1 == height) {
            move_file(&self.staged.get_segment_path(*segment, height))?;
        }
        files::remove_file(&self.get_replacement_path())?;
        files::sync_directory(&self.staged.path)?;
        let manifest_path = self.staged.get_manifest_path(height);
        for path in [manifest_path.with_extension("sidecar"), manifest_path] {
            if files::is_present(&path)? {
                move_file(&path)?;
            }
        }
        self.discard_download()
    }
}

/// Installs the segments of one manifest, on any threads.
pub struct SegmentInstaller {
    state: StagedState,
    manifest: Manifest,
    placement: Placement,
    /// Those that were staged before.
    staged_files: StoredFiles,
    own_log: Option<(u64, ChangeLog)>,
    removal_lock: Mutex<()>,
}

impl SegmentInstaller {
    /// Returns the manifest.
    pub fn get_manifest(&self) -> &Manifest {
        &self.manifest
    }

    fn find_staged_height(&self, segment: SegmentId) -> Option<u64> {
        self.staged_files.find_segment_height(segment, self.manifest.header.height)
    }

    fn find_own_height(&self, segment: SegmentId) -> Option<u64> {
        let (height, log) = self.own_log.as_ref()?;
        log.find_source_height(segment).is_ok().then_some(*height)
    }

    /// Lists the segments that are not staged at the manifest's height, each with the height as of which the node has it.
    /// The oldest staged ones come first, because a rotation of the source deletes the changes that they need.
    pub fn list_missing_segments(&self) -> Vec<(SegmentId, Option<u64>)> {
        let mut segments = self.manifest.list_segments();
        segments.retain(|segment| self.find_staged_height(*segment) != Some(self.manifest.header.height));
        segments.sort_by_key(|segment| self.find_staged_height(*segment).unwrap_or(u64::MAX));
        let find_base_height = |segment| self.find_staged_height(segment).max(self.find_own_height(segment));
        segments.into_iter().map(|segment| (segment, find_base_height(segment))).collect()
    }

    fn open_base(&self, segment: SegmentId) -> Result<SegmentReader> {
        let StagedState { own, staged } = &self.state;
        match (self.find_staged_height(segment), &self.own_log) {
            (Some(height), _) if Some(height) >= self.find_own_height(segment) => {
                SegmentReader::open(&staged.get_segment_path(segment, height))
            }
            // The store may have rotated. The changes apply to any later height too.
            (_, Some((_, log))) => log.open_segment(segment).or_else(|error| {
                let height =
                    find_state_height(&own.list_files()?, self.manifest.header.height).ok_or(error)?;
                own.open_changes(height)?.open_segment(segment)
            }),
            _ => Err(StorageError::from_corruption(&own.path, format!("{segment:?} is missing"))),
        }
    }

    /// Writes the result of a peer's `update`, which was requested with a base height if `has_base`. It replaces the
    /// segment's predecessor once the loader has read it back and the auditor has hashed it to the manifest's roots.
    pub fn install_update(
        &self,
        segment: SegmentId,
        has_base: bool,
        update: Vec<u8>,
    ) -> Result<(), InstallError> {
        let ReceivedUpdate { base, changes } =
            ReceivedUpdate::decode(update).map_err(InstallError::WrongSegment)?;
        let is_whole = base.is_some() || !has_base;
        let classify_error = |error: StorageError| match error {
            StorageError::Io { .. } if !error.is_damage() => InstallError::Storage(error),
            _ if is_whole => InstallError::WrongSegment(error),
            StorageError::Inconsistent { .. } => InstallError::WrongChanges(error),
            _ => InstallError::LostBase(error),
        };
        let mut reader = match base {
            Some(reader) => reader,
            None if has_base => self.open_base(segment).map_err(classify_error)?,
            None => SegmentReader::create_empty(),
        };
        reader.add_changes(&changes).map_err(classify_error)?;
        let (staged, mut has_read_failed) = (&self.state.staged, false);
        let read_page = |page, records: &mut [u8]| {
            reader.read_page(page, records).inspect_err(|_| has_read_failed = true)
        };
        staged.install_segment(&self.manifest, segment, read_page).map_err(|error| match error {
            StorageError::Inconsistent { .. } => classify_error(error),
            _ if has_read_failed => classify_error(error),
            _ => InstallError::Storage(error),
        })?;
        let predecessors = self.staged_files.segments.range((segment, 0)..=(segment, u64::MAX));
        let paths = Vec::from_iter(predecessors.map(|(_, height)| staged.get_segment_path(segment, *height)));
        RestoreCheck::new(&staged.path).remove_predecessors(&paths)?;
        if self.placement == Placement::InPlace {
            let _guard = self.removal_lock.lock();
            self.state.remove_replaced_segments()?;
        }
        Ok(())
    }

    /// Makes the next start load the download, if its files restore every segment. Only the genesis has no `sidecar`.
    pub fn publish_download(&self, sidecar: Option<&SnapshotSidecar>) -> Result<()> {
        self.state.staged.publish_manifest(&self.manifest, sidecar)
    }
}
