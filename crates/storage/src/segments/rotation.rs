//! Advances the segments to one manifest's height, from their files and the change log, and removes what that replaces.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use crossbeam_channel::Sender;
use parking_lot::Mutex;

use super::directory::Pacing;
use super::removal::RestoreCheck;
use super::repair::Export;
use super::scan::StateScan;
use super::{
    ChangeLog, Manifest, Page, SegmentDirectory, SegmentId, SegmentReader, StoredFiles, is_manifest,
};
use crate::background::run_at_low_priority;
use crate::error::{IoContext, Result, StorageError};
use crate::workers::Shared;
use crate::{DataDirectory, StorageEvent};

/// A reader opens every batch above the segments, and reads each once per segment.
const MAX_BATCH_COUNT: usize = 128;

/// What the store's threads share about its segments.
pub(crate) struct Rotation {
    /// The last manifest whose batch is written and whose history is durable. It may await a repair to be published.
    latest: Mutex<Option<Arc<Manifest>>>,
    /// The segments whose files exist, but do not give the right records.
    pub(super) wrong_segments: Mutex<BTreeSet<SegmentId>>,
    /// Set after damage, to restore the second copy.
    is_requested: AtomicBool,
    requests: Sender<()>,
    /// Held by whatever adds, renames or removes a segment file.
    pub(super) export: Mutex<Option<Export>>,
    /// Set once a state sync has taken the directory over.
    is_stopped: AtomicBool,
}

impl Rotation {
    pub fn new(latest: Option<Arc<Manifest>>, requests: Sender<()>) -> Self {
        let (wrong_segments, is_requested, export, is_stopped) = Default::default();
        Self { latest: latest.into(), wrong_segments, is_requested, requests, export, is_stopped }
    }

    pub fn get_latest(&self) -> Option<Arc<Manifest>> {
        self.latest.lock().clone()
    }

    pub fn wake_thread(&self) {
        // A full channel means that a request is already pending.
        let _ = self.requests.try_send(());
    }

    pub fn advance_to(&self, manifest: Arc<Manifest>) {
        *self.latest.lock() = Some(manifest);
        self.wake_thread();
    }

    pub fn request_rotation(&self) {
        self.is_requested.store(true, Ordering::Relaxed);
        self.wake_thread();
    }

    /// Waits for the current segment of a rotation, after which nothing removes or replaces a file until a restart.
    pub fn stop_rotations(&self) {
        self.is_stopped.store(true, Ordering::Relaxed);
        *self.export.lock() = None;
    }

    /// Fails with damage while a segment awaits its repair, and once the rotations are stopped.
    pub fn check_repaired(&self, directory: &DataDirectory) -> Result<()> {
        let reason = match self.wrong_segments.lock().first() {
            _ if self.is_stopped.load(Ordering::Relaxed) => "a state sync replaces the segments".to_owned(),
            Some(segment) => format!("{segment:?} awaits its repair"),
            None => return Ok(()),
        };
        Err(StorageError::from_corruption(&directory.get_snapshots_path(), reason))
    }
}

/// The published manifests of this store, and the files beside them.
struct Inventory {
    directory: SegmentDirectory,
    files: StoredFiles,
    newest: Manifest,
    /// The highest manifest with a file of each segment at its own height, unless there is none.
    generation: Option<Manifest>,
}

impl Inventory {
    /// Returns `None` if no manifest up to `max_height` is published.
    fn list(directory: SegmentDirectory, max_height: u64) -> Result<Option<Self>> {
        let mut files = directory.list_files()?;
        files
            .manifests
            .retain(|height| *height <= max_height && is_manifest(&directory.get_manifest_path(*height)));
        let Some(&newest_height) = files.manifests.last() else { return Ok(None) };
        let (counts, mut generation) = (files.count_segments_by_height(), None);
        for height in files.manifests.iter().rev() {
            // A state without a record has no file.
            if counts.contains_key(height) || files.manifests.first() == Some(height) {
                let manifest = Manifest::read(&directory.get_manifest_path(*height))?;
                if manifest
                    .list_segments()
                    .iter()
                    .all(|segment| files.segments.contains(&(*segment, *height)))
                {
                    generation = Some(manifest);
                    break;
                }
            }
        }
        let newest = Manifest::read(&directory.get_manifest_path(newest_height))?;
        Ok(Some(Self { directory, files, newest, generation }))
    }
}

/// Removes the files that a state and the later ones do not need.
struct Collector<'a> {
    shared: &'a Shared,
    directory: &'a SegmentDirectory,
    check: RestoreCheck,
    /// The lowest state that stays, and the newest.
    kept: [&'a Manifest; 2],
}

impl<'a> Collector<'a> {
    fn new(shared: &'a Shared, inventory: &'a Inventory, lowest: &'a Manifest) -> Self {
        let Inventory { directory, newest, .. } = inventory;
        Self { shared, directory, check: RestoreCheck::new(&directory.path), kept: [lowest, newest] }
    }

    fn remove_files(&mut self, paths: Vec<PathBuf>) -> Result<()> {
        #[cfg(feature = "fault-injection")]
        let paths = self.add_needed_file(paths)?;
        self.shared.rotation.check_repaired(&self.shared.directory)?;
        let _guard = self.shared.directory.lock_snapshots();
        self.check.remove_files(&paths, &self.kept)
    }

    #[cfg(feature = "fault-injection")]
    fn add_needed_file(&self, mut paths: Vec<PathBuf>) -> Result<Vec<PathBuf>> {
        let (files, height) = (self.directory.list_files()?, self.kept[1].header.height);
        match self.shared.history.config.planted_bug {
            Some(crate::SnapshotBug::RemovedSegment) => {
                let last_segment = files.segments.last().map(|entry| entry.0);
                let entries = files.segments.iter().filter(|entry| Some(entry.0) == last_segment);
                paths.extend(
                    entries.map(|(segment, height)| self.directory.get_segment_path(*segment, *height)),
                );
            }
            Some(crate::SnapshotBug::RemovedBatch) => paths.push(self.directory.get_batch_path(height)),
            _ => {}
        }
        Ok(paths)
    }

    fn remove_lower_snapshots(&mut self) -> Result<()> {
        self.remove_files(self.shared.directory.list_snapshot_files_below(self.kept[0].header.height)?)
    }

    /// The lowest state must have a file of each segment at its own height.
    fn remove_lower_files(&mut self) -> Result<()> {
        self.remove_lower_snapshots()?;
        self.remove_files(
            self.directory.list_files()?.list_paths_below(self.directory, self.kept[0].header.height),
        )
    }
}

impl Shared {
    /// Repairs the segments, or rotates them if that is due. Fails only if the store must stop.
    pub(crate) fn maintain_segments(&self) -> Result<()> {
        let Some(latest) = self.rotation.get_latest() else { return Ok(()) };
        let mut export = self.rotation.export.lock();
        while !self.rotation.is_stopped.load(Ordering::Relaxed) {
            let result = match self.repair_segments(&latest, &mut export) {
                Ok(true) => self.rotate_if_due(latest.header.height),
                result => result.map(drop),
            };
            self.stop.check_signal()?;
            let height = latest.header.height;
            match result {
                Ok(()) => break,
                Err(error) if self.withdraw_damaged_file(&error)? => continue,
                Err(StorageError::Inconsistent { reason }) => {
                    (self.hooks.handle_event)(StorageEvent::SnapshotRejected { height, reason })
                }
                Err(error) if error.is_out_of_space() => {
                    if self.remove_older_generation()? {
                        continue;
                    }
                    // The blocks above the segments may have filled the disk, and only pruning can free that space.
                    let heights = self.directory.list_snapshot_heights()?;
                    self.directory.set_min_replay_height(
                        heights.into_iter().filter(|other| *other <= height).nth(1).unwrap_or(0),
                    );
                    self.history.request_maintenance();
                    (self.hooks.handle_event)(StorageEvent::RotationFailed { height, error })
                }
                Err(error) if error.is_read_failure() => {
                    (self.hooks.handle_event)(StorageEvent::RotationFailed { height, error })
                }
                Err(error) => return Err(error),
            }
            self.is_snapshot_requested
                .fetch_or(!self.rotation.wrong_segments.lock().is_empty(), Ordering::Relaxed);
            break;
        }
        Ok(())
    }

    fn rotate_if_due(&self, max_height: u64) -> Result<()> {
        let Some(inventory) = Inventory::list(self.directory.get_segments(), max_height)? else {
            return Ok(());
        };
        let (Inventory { directory, files, newest, generation }, config) = (&inventory, &self.history.config);
        let is_duplicated = config.is_duplicated(newest);
        if let Some(generation) = generation.as_ref().filter(|_| !is_duplicated) {
            // A state sync or a migration leaves the previous state.
            Collector::new(self, &inventory, generation).remove_lower_files()?;
        }
        let lowest_height = generation.as_ref().map_or(0, |generation| generation.header.height + 1);
        // A repair or an interrupted rotation has left the highest file. No lower state need be restorable.
        let file_heights = files.segments.iter().map(|entry| entry.1).filter(|height| *height <= max_height);
        let lowest_height = file_heights.fold(lowest_height, u64::max);
        let has_files = files.segments.iter().any(|entry| entry.1 == lowest_height);
        // Frequent restarts would prevent every rotation if each began anew.
        let resumed_height = files.manifests.get(&lowest_height).filter(|_| has_files);
        // A single copy stays below the newest batch, so that a start can replay the blocks if that is damaged.
        let next_height = files.manifests.range(lowest_height..).nth_back(usize::from(!is_duplicated));
        let Some(&target_height) = resumed_height.or(next_height) else { return Ok(()) };
        let keeps_copy = is_duplicated && !self.directory.is_below_reserve(config.min_free_disk_bytes, 0)?;
        if let Some(generation) = generation.as_ref().filter(|_| resumed_height.is_none()) {
            let (height, content_length) = (generation.header.height, newest.get_content_length());
            let (batch_count, log_bytes) =
                directory.open_changes(newest.header.height)?.measure_batches_above(height);
            let block_count = target_height - height;
            // The blocks above the older of two generations cannot be pruned.
            let is_due = self.rotation.is_requested.load(Ordering::Relaxed)
                || (keeps_copy && height > 0 && files.segments.iter().all(|entry| entry.1 >= height))
                || batch_count >= MAX_BATCH_COUNT
                || log_bytes >= config.max_change_log_bytes.min(content_length / 4)
                || block_count.saturating_mul(config.rotation_bytes_per_block) >= content_length
                || (is_duplicated
                    && config.history_retention_blocks.is_some_and(|count| block_count >= count / 2));
            if !is_due {
                return Ok(());
            }
        }
        let target = Manifest::read(&directory.get_manifest_path(target_height))?;
        let lowest = generation.as_ref().filter(|_| keeps_copy).unwrap_or(&target);
        for height in
            [lowest, newest].map(|manifest| manifest.header.height).into_iter().filter(|height| *height > 0)
        {
            self.directory.read_stored_snapshot(height)?;
        }
        self.rotate_segments(&inventory, &target, lowest)?;
        self.rotation.is_requested.store(false, Ordering::Relaxed);
        // Damage has left one generation, and the second needs a later snapshot.
        self.is_snapshot_requested.fetch_or(keeps_copy && generation.is_none(), Ordering::Relaxed);
        self.older_snapshot_height.store(self.directory.find_older_snapshot_height()?, Ordering::Relaxed);
        self.history.request_maintenance();
        Ok(())
    }

    /// Gives every segment a file at the height of `target`, and removes the files below `lowest`.
    fn rotate_segments(&self, inventory: &Inventory, target: &Manifest, lowest: &Manifest) -> Result<()> {
        let (Inventory { directory, files, .. }, start_time) = (inventory, Instant::now());
        let (height, lowest_height) = (target.header.height, lowest.header.height);
        let replaced: BTreeMap<u64, Manifest> = (files.count_segments_by_height().range(..lowest_height))
            .filter(|(height, _)| files.manifests.contains(height))
            .filter_map(|(height, _)| {
                Some((*height, Manifest::read(&directory.get_manifest_path(*height)).ok()?))
            })
            .collect();
        let (log, mut collector) = (directory.open_changes(height)?, Collector::new(self, inventory, lowest));
        collector.remove_lower_snapshots()?;
        let mut scan = StateScan::new(self.get_auditor(), target);
        for segment in target.list_segments() {
            let visit_page = |page, records: &[u8]| {
                scan.visit_page(page, records);
                self.stop.check_signal()
            };
            let mut heights = Vec::from_iter(
                files.segments.range((segment, 0)..(segment, lowest_height)).map(|entry| entry.1),
            );
            let fingerprint = target.compute_fingerprint(segment);
            let is_equal = |height: &u64| {
                replaced.get(height).is_some_and(|old| old.compute_fingerprint(segment) == fingerprint)
            };
            let path = directory.get_segment_path(segment, height);
            if files.segments.contains(&(segment, height)) {
                verify_file(&path, target, segment, visit_page)?;
            } else if let Some(equal_height) = heights.pop_if(|height| is_equal(height)) {
                let equal_path = directory.get_segment_path(segment, equal_height);
                verify_file(&equal_path, target, segment, visit_page)?;
                self.rotation.check_repaired(&self.directory)?;
                let _guard = self.directory.lock_snapshots();
                collector.check.rename_file(&equal_path, &path, &collector.kept)?;
            } else {
                self.advance_segment(&log, target, segment, visit_page)?;
            }
            collector.remove_files(
                heights.iter().map(|height| directory.get_segment_path(segment, *height)).collect(),
            )?;
        }
        drop(log);
        if self.report_scan(height, scan.check_totals()) {
            collector.remove_lower_files()?;
            tracing::info!(height, duration = ?start_time.elapsed(), "segments rotated");
        }
        Ok(())
    }

    /// Writes the file of `segment` at the height of `target`.
    fn advance_segment(
        &self,
        log: &ChangeLog,
        target: &Manifest,
        segment: SegmentId,
        visit_page: impl FnMut(Page, &[u8]) -> Result<()>,
    ) -> Result<()> {
        let result = log.open_segment(segment).and_then(|reader| {
            let read_page = |page, records: &mut [u8]| {
                reader.read_page(page, records)?;
                #[cfg(feature = "fault-injection")]
                if self.history.config.planted_bug == Some(crate::SnapshotBug::WrongPage) {
                    records[0] ^= 1;
                }
                Ok(())
            };
            self.directory.get_segments().install_paced_segment(
                target,
                segment,
                read_page,
                visit_page,
                self.get_pacing(target),
            )
        });
        result.inspect_err(|error| self.note_wrong_segment(segment, error))
    }

    pub(super) fn get_pacing(&self, manifest: &Manifest) -> Pacing<'_> {
        let bytes_per_second = self.history.config.snapshot_bytes_per_second;
        // A segment has about half of the bytes of its records.
        Pacing { bytes_per_second, total_bytes: manifest.get_content_length() / 2, stop: &self.stop }
    }

    /// Keeps only the newest generation and the batches above it, once it has verified the newest state. Returns whether it
    /// removed a file.
    pub(crate) fn remove_older_snapshots(&self) -> Result<bool> {
        let is_duplicated =
            self.rotation.get_latest().is_some_and(|latest| self.history.config.is_duplicated(&latest));
        // The rotation of a large state takes minutes, and frees the same space.
        let guard =
            if is_duplicated { Some(self.rotation.export.lock()) } else { self.rotation.export.try_lock() };
        guard.map_or(Ok(false), |_guard| self.remove_older_generation())
    }

    fn remove_older_generation(&self) -> Result<bool> {
        let Some(latest) = self.rotation.get_latest() else { return Ok(false) };
        let verify_snapshot = |path: &Path| {
            self.rotation.check_repaired(&self.directory)?;
            run_at_low_priority("storage-verify", || (self.hooks.verify_snapshot)(path))
                .add_context("verify", path)?
        };
        match self.directory.remove_older_generation(latest.header.height, verify_snapshot) {
            Err(error) if error.is_read_failure() || matches!(error, StorageError::Inconsistent { .. }) => {
                tracing::warn!(%error, "the older snapshots stay, because the newest one fails its verification");
                self.withdraw_damaged_file(&error).map(|_| false)
            }
            result => result,
        }
    }
}

impl DataDirectory {
    /// Removes what lies below the highest generation up to `max_height`, if `verify_snapshot` accepts the path of the newest
    /// snapshot up to there. Returns whether there was such a file.
    pub(crate) fn remove_older_generation(
        &self,
        max_height: u64,
        verify_snapshot: impl FnOnce(&Path) -> Result<()>,
    ) -> Result<bool> {
        let Some(Inventory { directory, files, newest, generation: Some(generation) }) =
            Inventory::list(self.get_segments(), max_height)?
        else {
            return Ok(false);
        };
        let height = generation.header.height;
        let paths = [self.list_snapshot_files_below(height)?, files.list_paths_below(&directory, height)];
        if paths.iter().all(Vec::is_empty) {
            return Ok(false);
        }
        self.read_stored_snapshot(height)?;
        verify_snapshot(&self.read_stored_snapshot(newest.header.height)?.path)?;
        tracing::info!(height, "removing the older snapshots to free disk space");
        let (mut check, _guard) = (RestoreCheck::new(&directory.path), self.lock_snapshots());
        paths.iter().try_for_each(|paths| check.remove_files(paths, &[&generation, &newest])).map(|()| true)
    }
}

/// Checks the segment file at `path`, which needs no batch, so wrong records are damage to it.
fn verify_file(
    path: &Path,
    manifest: &Manifest,
    segment: SegmentId,
    visit_page: impl FnMut(Page, &[u8]) -> Result<()>,
) -> Result<()> {
    SegmentReader::open(path)?.verify_roots(manifest, segment, visit_page).map_err(|error| match error {
        StorageError::Inconsistent { reason } => StorageError::from_corruption(path, reason),
        error => error,
    })
}
