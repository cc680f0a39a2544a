//! Finds damaged segments and batches in a running store, and replaces a segment that no file restores.
//!
//! The replacement is an **export** of the auditor's records. It reads one page at a time while blocks execute, so it has no
//! single height, but the batches that span it overwrite every word that changed meanwhile. The result is verified like any
//! other segment, so a page from an abandoned fork only costs another attempt.

use std::path::Path;
use std::sync::atomic::Ordering;

use super::batch::Batch;
use super::directory::TemporaryFile;
use super::{Manifest, SegmentDirectory, SegmentId, SegmentReader};
use crate::error::{Result, StorageError};
use crate::workers::Shared;

pub(crate) struct Export {
    /// No page is older than the first height, or newer than the second.
    heights: [u64; 2],
    files: Vec<(SegmentId, TemporaryFile)>,
}

fn is_batch(path: &Path) -> bool {
    path.extension().is_some_and(|extension| extension == "changes")
}

impl Shared {
    /// Marks `segment` for a repair if `error`, from its restoration, names no file that can be withdrawn. A damaged batch
    /// stays, because the other segments need it.
    pub(super) fn note_wrong_segment(&self, segment: SegmentId, error: &StorageError) {
        let is_wrong = match error {
            StorageError::Corrupt { path, .. } => is_batch(path),
            error => matches!(error, StorageError::Inconsistent { .. }),
        };
        if is_wrong && self.rotation.wrong_segments.lock().insert(segment) {
            tracing::warn!(?segment, %error, "a segment cannot be restored, and will be written again");
            self.request_snapshot_after_damage();
        }
    }

    /// Withdraws the segment or the snapshot whose damage `error` reports, and returns whether there is one.
    pub(crate) fn withdraw_damaged_file(&self, error: &StorageError) -> Result<bool> {
        let is_withdrawn = self.directory.quarantine_damaged_file(error)?;
        if is_withdrawn {
            tracing::warn!(%error, "a damaged file of the state is withdrawn, and will be replaced");
            self.request_snapshot_after_damage();
            self.rotation.request_rotation();
        }
        Ok(is_withdrawn)
    }

    /// Advances the repair of the segments of `latest`. Returns whether none needs one.
    pub(super) fn repair_segments(&self, latest: &Manifest, export: &mut Option<Export>) -> Result<bool> {
        let (directory, height) = (self.directory.get_segments(), latest.header.height);
        if let Some(Export { heights, files }) = export.take_if(|export| export.heights[1] <= height) {
            let log = directory.open_changes(height)?;
            for (segment, file) in files {
                let Some(changes) = log.read_changes(segment, heights[0])? else { break };
                let mut reader = SegmentReader::open(&file.path)?;
                reader.add_changes(&changes)?;
                let read_page = |page, records: &mut [u8]| reader.read_page(page, records);
                match directory.install_paced_segment(
                    latest,
                    segment,
                    read_page,
                    |_, _| Ok(()),
                    self.get_pacing(latest),
                ) {
                    Err(error @ StorageError::Inconsistent { .. }) => {
                        tracing::warn!(%error, "an export is repeated")
                    }
                    result => result.map(|()| _ = self.rotation.wrong_segments.lock().remove(&segment))?,
                }
            }
            self.is_snapshot_requested.store(true, Ordering::Relaxed);
            self.rotation.request_rotation();
        }
        if export.is_none() {
            let (log, wrong_segments) =
                (directory.open_changes(height)?, self.rotation.wrong_segments.lock().clone());
            let mut lost = latest.list_segments();
            lost.retain(|segment| {
                wrong_segments.contains(segment) || log.find_source_height(*segment).is_err()
            });
            if lost.is_empty() {
                return Ok(true);
            }
            if wrong_segments.is_empty() {
                self.request_snapshot_after_damage();
            }
            tracing::warn!(
                height,
                segment_count = lost.len(),
                "writing lost segments from the auditor's records"
            );
            *export = Some(self.export_segments(latest, lost)?);
        }
        self.is_snapshot_requested.store(true, Ordering::Relaxed);
        Ok(false)
    }

    fn export_segments(&self, latest: &Manifest, segments: Vec<SegmentId>) -> Result<Export> {
        let mut export = Export { heights: [latest.header.height; 2], files: Vec::new() };
        for segment in segments {
            let read_page = |page, records: &mut [u8]| {
                export.heights[1] = export.heights[1].max(self.get_auditor().export_page(page, records));
                Ok(())
            };
            let path = self
                .directory
                .get_segments()
                .get_segment_path(segment, latest.header.height)
                .with_extension("export");
            let pages = latest.list_pages(segment);
            let file =
                SegmentDirectory::write_temporary_segment(&path, &pages, read_page, self.get_pacing(latest))?;
            export.files.push((segment, file));
        }
        Ok(export)
    }

    /// Verifies the checksums of the segments and the batches up to `max_height`, and that none is missing. `count_bytes`
    /// paces the reads.
    pub(crate) fn scrub_segments(
        &self,
        max_height: u64,
        mut count_bytes: impl FnMut(u64) -> Result<()>,
    ) -> Result<()> {
        let (directory, Some(latest)) = (self.directory.get_segments(), self.rotation.get_latest()) else {
            return Ok(());
        };
        let files = directory.list_files()?;
        for &(segment, height) in files.segments.iter().filter(|entry| entry.1 <= max_height) {
            let reader = SegmentReader::open(&directory.get_segment_path(segment, height));
            match reader.and_then(|reader| reader.verify_checksums(&mut count_bytes)) {
                Err(error) if error.is_damage() => _ = self.withdraw_damaged_file(&error)?,
                result => result?,
            }
        }
        for &height in files.batches.range(..=max_height) {
            // The repair finds a batch that is missing or has no index.
            let Some(batch) =
                crate::salvage::skip_damage(Batch::open(&directory.get_batch_path(height), height))?
            else {
                continue;
            };
            for &(segment, blob) in &batch.index.blobs {
                match batch.file.read_blob(blob, |bytes| count_bytes(bytes.len() as u64)) {
                    Err(error) if error.is_damage() => {
                        if directory.list_files()?.find_segment_height(segment, latest.header.height)
                            < Some(height)
                        {
                            self.note_wrong_segment(segment, &error);
                        }
                        self.rotation.request_rotation();
                    }
                    result => result?,
                }
            }
        }
        self.rotation.wake_thread();
        Ok(())
    }
}
