//! The names of the files in a directory of segments, and the steps that add one.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use super::removal::RestoreCheck;
use super::segment::write_pages;
use super::{Manifest, Page, SegmentId, SegmentReader};
use crate::SnapshotSidecar;
use crate::background::{PacedWriter, StopSignal};
use crate::error::{Result, StorageError};
use crate::files::{self, Metadata, NamedFile};

/// The files of a [`SegmentDirectory`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StoredFiles {
    /// The segment and the height of each segment file.
    pub segments: BTreeSet<(SegmentId, u64)>,
    /// The last height of each batch.
    pub batches: BTreeSet<u64>,
    /// The heights of the manifests, and of the snapshots that are not imported yet.
    pub manifests: BTreeSet<u64>,
}

impl StoredFiles {
    /// Returns the height of the highest file of `segment` up to `max_height`.
    pub fn find_segment_height(&self, segment: SegmentId, max_height: u64) -> Option<u64> {
        self.segments.range((segment, 0)..=(segment, max_height)).next_back().map(|entry| entry.1)
    }

    /// Returns the paths of the segment files and batches that a state with a file of each segment at `height` does not need.
    pub fn list_paths_below(&self, directory: &SegmentDirectory, height: u64) -> Vec<PathBuf> {
        let segments = self.segments.iter().filter(|entry| entry.1 < height);
        let paths = segments.map(|(segment, height)| directory.get_segment_path(*segment, *height));
        paths.chain(self.batches.range(..=height).map(|height| directory.get_batch_path(*height))).collect()
    }

    /// Returns the number of segment files at each height that has one.
    pub fn count_segments_by_height(&self) -> BTreeMap<u64, usize> {
        let mut counts = BTreeMap::new();
        self.segments.iter().for_each(|(_, height)| *counts.entry(*height).or_default() += 1);
        counts
    }
}

/// How fast files are written, and what cancels that.
#[derive(Clone, Copy)]
pub(crate) struct Pacing<'a> {
    pub bytes_per_second: u64,
    /// The length of all files of the job, which may raise the rate.
    pub total_bytes: u64,
    pub stop: &'a StopSignal,
}

impl<'a> Pacing<'a> {
    pub fn without_limit(stop: &'a StopSignal) -> Self {
        Self { bytes_per_second: u64::MAX, total_bytes: 0, stop }
    }

    /// Writes a durable temporary file for `path`, unless that takes the disk's headroom. A failure removes it.
    pub(super) fn write_temporary(
        self,
        path: &Path,
        write_content: impl FnOnce(&mut PacedWriter<'_>) -> Result<()>,
    ) -> Result<TemporaryFile> {
        let file = NamedFile::create_temporary(path)?;
        let temporary = TemporaryFile { path: file.path.clone(), target_path: Some(path.to_owned()) };
        let mut writer = PacedWriter::new(&file, self.bytes_per_second, self.stop)?;
        writer.keeps_headroom = true;
        writer.raise_rate_for(self.total_bytes);
        write_content(&mut writer)?;
        writer.finish()?;
        file.sync_data().map(|()| temporary)
    }
}

/// A file that is removed unless it is published.
pub(super) struct TemporaryFile {
    pub path: PathBuf,
    target_path: Option<PathBuf>,
}

impl TemporaryFile {
    pub fn publish_file(mut self) -> Result<()> {
        files::rename_durably(&self.path, self.target_path.as_ref().expect("it is not published yet"))?;
        self.target_path = None;
        Ok(())
    }
}

impl Drop for TemporaryFile {
    fn drop(&mut self) {
        if self.target_path.is_some() {
            // The next start removes it otherwise.
            let _ = files::remove_file(&self.path);
        }
    }
}

/// A directory of manifests, segments and batches, such as `snapshots/` of a data directory.
#[derive(Clone, Debug)]
pub struct SegmentDirectory {
    pub(super) path: PathBuf,
}

impl SegmentDirectory {
    /// Opens nothing yet.
    pub fn new(path: &Path) -> Self {
        Self { path: path.to_owned() }
    }

    /// Returns the path of the manifest at `height`. The genesis has no sidecar, so it is not named like a snapshot.
    pub fn get_manifest_path(&self, height: u64) -> PathBuf {
        self.path.join(if height == 0 { "genesis.manifest".into() } else { format!("{height:016}.snapshot") })
    }

    /// Returns the path of the batch that ends at `height`.
    pub fn get_batch_path(&self, height: u64) -> PathBuf {
        self.path.join(format!("{height:016}.changes"))
    }

    /// Returns the path of `segment` as of `height`.
    pub fn get_segment_path(&self, segment: SegmentId, height: u64) -> PathBuf {
        self.path.join(format!("{height:016}-{}-{}.records", segment.table, segment.index))
    }

    /// Lists the published files.
    pub fn list_files(&self) -> Result<StoredFiles> {
        let mut stored = StoredFiles::default();
        for name in files::list_names(&self.path)? {
            let (stem, extension) = name.split_once('.').unwrap_or_default();
            let numbers: Option<Vec<u64>> = stem.split('-').map(|number| number.parse().ok()).collect();
            match (numbers.as_deref(), extension) {
                (Some(&[height, table, index]), "records") => {
                    stored.segments.insert((SegmentId { table: table as u32, index: index as u32 }, height))
                }
                (Some(&[height]), "changes") => stored.batches.insert(height),
                (Some(&[height]), "snapshot") => stored.manifests.insert(height),
                (None, "manifest") if stem == "genesis" => stored.manifests.insert(0),
                _ => false,
            };
        }
        Ok(stored)
    }

    /// Writes `pages` to a temporary file for `path`.
    pub(super) fn write_temporary_segment(
        path: &Path,
        pages: &[Page],
        read_page: impl FnMut(Page, &mut [u8]) -> Result<()>,
        pacing: Pacing<'_>,
    ) -> Result<TemporaryFile> {
        pacing
            .write_temporary(path, |writer| write_pages(pages, read_page, |bytes| writer.append_bytes(bytes)))
    }

    /// Writes `segment` from `read_page`, and names it after the height of `manifest` once the loader has read it back and
    /// the auditor has hashed it to that manifest's roots. Wrong records are [`StorageError::Inconsistent`].
    pub fn install_segment(
        &self,
        manifest: &Manifest,
        segment: SegmentId,
        read_page: impl FnMut(Page, &mut [u8]) -> Result<()>,
    ) -> Result<()> {
        let stop = StopSignal::default();
        self.install_paced_segment(manifest, segment, read_page, |_, _| Ok(()), Pacing::without_limit(&stop))
    }

    /// Like [`Self::install_segment`]. `visit_page` gets the pages that are read back.
    pub(super) fn install_paced_segment(
        &self,
        manifest: &Manifest,
        segment: SegmentId,
        read_page: impl FnMut(Page, &mut [u8]) -> Result<()>,
        visit_page: impl FnMut(Page, &[u8]) -> Result<()>,
        pacing: Pacing<'_>,
    ) -> Result<()> {
        let path = self.get_segment_path(segment, manifest.header.height);
        let file = Self::write_temporary_segment(&path, &manifest.list_pages(segment), read_page, pacing)?;
        SegmentReader::open(&file.path)?.verify_roots(manifest, segment, visit_page)?;
        file.publish_file()
    }

    /// Publishes the verified `manifest` if the files restore each of its segments. Only the genesis has no `sidecar`.
    pub fn publish_manifest(&self, manifest: &Manifest, sidecar: Option<&SnapshotSidecar>) -> Result<()> {
        let path = self.get_manifest_path(manifest.header.height);
        RestoreCheck::new(&self.path).check_manifest(manifest)?;
        if let Some(sidecar) = sidecar {
            let result = sidecar.check_ancestors(&manifest.header);
            result.map_err(|reason| StorageError::from_corruption(&path, reason))?;
            sidecar.write_file(&path.with_extension("sidecar"))?;
        }
        manifest.write_file(&path)
    }
}
