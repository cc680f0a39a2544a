//! Selects the snapshot that a node starts from, and imports one that is a full file or a diff.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use super::{Manifest, is_manifest};
use crate::error::{Result, StorageError};
use crate::files;
use crate::{DataDirectory, SnapshotContent, SnapshotSidecar, StoredSnapshot};

/// After this many failures that name no single file, only the snapshots that need no batch are tried. Each attempt reads
/// the whole state.
const MAX_UNEXPLAINED_FAILURES: usize = 2;

/// Judges a manifest like [`Manifest::verify`].
pub type ManifestVerifier = fn(&Manifest) -> Result<(), String>;

impl DataDirectory {
    /// Writes the full snapshot or the diff at `path` as segments, and publishes their manifest. Only the genesis has no
    /// `sidecar`. If the disk lacks the space, [`Self::find_shortage`] reports that from now on.
    pub fn import_snapshot(
        &self,
        path: &Path,
        sidecar: Option<&SnapshotSidecar>,
        verify_manifest: ManifestVerifier,
    ) -> Result<()> {
        let (content, start_time) = (SnapshotContent::open(path)?, std::time::Instant::now());
        let result = self.get_segments().import_snapshot(&content, sidecar, verify_manifest);
        if result.as_ref().is_err_and(StorageError::is_out_of_space) {
            self.import_bytes.store(estimate_import_bytes(content.get_length()), Ordering::Relaxed);
        }
        let height = result?.header.height;
        tracing::info!(height, duration = ?start_time.elapsed(), "imported the snapshot into segments");
        Ok(())
    }

    /// Calls `load` with the path of the newest manifest up to `max_height`. While that reports damage, it withdraws the file
    /// and uses the segment's other copy, or a lower snapshot. Returns `None` if none remains above the genesis.
    pub fn load_newest_snapshot<T>(
        &self,
        max_height: u64,
        verify_manifest: ManifestVerifier,
        mut load: impl FnMut(&Path) -> Result<T>,
    ) -> Result<Option<(T, StoredSnapshot)>> {
        self.restore_quarantined_manifests()?;
        let (mut failure_count, mut damaged_batch_height) = (0, u64::MAX);
        let segment_counts = self.get_segments().list_files()?.count_segments_by_height();
        for height in self.list_snapshot_heights()?.into_iter().filter(|height| *height <= max_height) {
            let stored = match self.read_stored_snapshot(height) {
                Err(error) if error.is_damage() => {
                    tracing::warn!(height, "withdrawing a damaged snapshot: {error}");
                    self.quarantine_snapshot(height)?;
                    continue;
                }
                result => result?,
            };
            let is_independent = segment_counts.contains_key(&height)
                || !(is_manifest(&stored.path) || crate::is_diff_snapshot(&stored.path));
            if is_independent || (failure_count < MAX_UNEXPLAINED_FAILURES && height < damaged_batch_height) {
                let damage = match self.load_snapshot(&stored, verify_manifest, &mut load) {
                    Err(error) if error.is_damage() => error,
                    result => return result.map(|loaded| Some((loaded, stored))),
                };
                tracing::warn!(height, "withdrawing a damaged snapshot: {damage}");
                match self
                    .find_damaged_name(&damage)
                    .and_then(|name| name.strip_suffix(".changes")?.parse().ok())
                {
                    Some(batch_height) => damaged_batch_height = batch_height,
                    None => failure_count += 1,
                }
            }
            self.quarantine_snapshot(height)?;
        }
        Ok(None)
    }

    fn load_snapshot<T>(
        &self,
        stored: &StoredSnapshot,
        verify_manifest: ManifestVerifier,
        load: &mut impl FnMut(&Path) -> Result<T>,
    ) -> Result<T> {
        if !is_manifest(&stored.path) {
            match self.import_snapshot(&stored.path, Some(&stored.sidecar), verify_manifest) {
                Err(error)
                    if error.is_out_of_space() && self.remove_states_below(stored, verify_manifest)? =>
                {
                    self.import_snapshot(&stored.path, Some(&stored.sidecar), verify_manifest)?;
                    self.import_bytes.store(0, Ordering::Relaxed);
                }
                result => result?,
            }
        }
        loop {
            match load(&stored.path) {
                Err(error)
                    if self.find_damaged_name(&error).is_some_and(|name| name.ends_with(".records")) =>
                {
                    tracing::warn!("withdrawing a damaged segment: {error}");
                    if !self.quarantine_damaged_file(&error)? {
                        return Err(error);
                    }
                }
                result => return result,
            }
        }
    }

    /// Frees the space for the import of `stored`, whose own files the auditor first hashes to its state. Returns whether it
    /// removed a file.
    fn remove_states_below(
        &self,
        stored: &StoredSnapshot,
        verify_manifest: ManifestVerifier,
    ) -> Result<bool> {
        let (content, directory) = (SnapshotContent::open_direct(&stored.path)?, self.get_segments());
        let full_height = content.get_full_height().unwrap_or(stored.header.height);
        let mut paths = self.list_snapshot_files_below(full_height)?;
        paths.extend(directory.list_files()?.list_paths_below(&directory, full_height));
        if paths.is_empty() {
            return Ok(false);
        }
        let result = verify_manifest(&Manifest::from_snapshot(&content)?);
        result.map_err(|reason| StorageError::from_corruption(&stored.path, reason))?;
        check_unneeded_files(&paths, full_height)?;
        tracing::info!(height = full_height, "removing the older snapshots to free disk space");
        paths.iter().try_for_each(|path| files::remove_file(path))?;
        files::sync_directory(&directory.path).map(|()| true)
    }

    /// Fails with damage unless the manifest at `path` and each of its segments hash to its `state_hash`. The error names a
    /// segment's file if only that can be the cause.
    pub fn verify_segments(&self, path: &Path, verify_manifest: ManifestVerifier) -> Result<()> {
        let (manifest, directory) = (Manifest::read(path)?, self.get_segments());
        verify_manifest(&manifest).map_err(|reason| StorageError::from_corruption(path, reason))?;
        let log = directory.open_changes(manifest.header.height)?;
        manifest.list_segments().into_iter().try_for_each(|segment| {
            let reader = log.open_segment(segment)?;
            match reader.verify_roots(&manifest, segment, |_, _| Ok(())) {
                Err(StorageError::Inconsistent { reason }) => {
                    Err(StorageError::from_corruption(reader.find_sole_path().unwrap_or(path), reason))
                }
                result => result,
            }
        })
    }
}

/// Fails if one of `paths` may belong to the full snapshot at `full_height` or to a diff above it. It shares no code with the
/// listings that select them.
fn check_unneeded_files(paths: &[PathBuf], full_height: u64) -> Result<()> {
    let first_needed_name = format!("{full_height:016}");
    let is_needed = |path: &&PathBuf| {
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        name.starts_with(|first: char| first.is_ascii_digit())
            && !name.ends_with(".changes")
            && *name >= *first_needed_name
    };
    let describe_error = |path: &PathBuf| StorageError::Inconsistent {
        reason: format!(
            "{} is selected for removal, although the import needs height {full_height}",
            path.display()
        ),
    };
    paths.iter().find(is_needed).map(describe_error).map_or(Ok(()), Err)
}

/// Returns the free space that the segments of a snapshot of `content_length` need, with the disk's headroom.
pub(crate) fn estimate_import_bytes(content_length: u64) -> u64 {
    content_length / 8 * 5
}
