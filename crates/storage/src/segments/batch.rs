//! Reads the change log. A **batch** has the last value of every [word](super::words) that its blocks changed, in one blob
//! per segment. A word that returned to its first value is listed too, so a batch applies to the state of any of its blocks.

use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use super::blobs::{Blob, BlobFile};
use super::{SegmentDirectory, SegmentId, SegmentReader, StoredFiles};
use crate::error::{Result, StorageError};
use crate::files::Metadata;

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct BatchIndex {
    /// The batch has the blocks above this height, up to `height`.
    pub parent_height: u64,
    pub height: u64,
    /// The segments that have a record at `height`, and none at `parent_height`.
    pub new_segments: Vec<SegmentId>,
    /// Ascending.
    pub blobs: Vec<(SegmentId, Blob)>,
}

impl Metadata for BatchIndex {
    const MAGIC: &'static [u8; 8] = b"MESACHNG";
}

pub(super) struct Batch {
    pub file: BlobFile,
    pub index: BatchIndex,
}

impl Batch {
    pub fn open(path: &Path, height: u64) -> Result<Self> {
        let file = BlobFile::open(path)?;
        let index: BatchIndex = file.read_index()?;
        if index.height != height || index.parent_height >= height {
            let heights = index.parent_height + 1..=index.height;
            return Err(
                file.describe_damage(format!("it has the heights {heights:?}, expected some up to {height}"))
            );
        }
        Ok(Self { file, index })
    }

    pub fn append_changes(&self, segment: SegmentId, changes: &mut Vec<u8>) -> Result<()> {
        let Ok(position) = self.index.blobs.binary_search_by_key(&segment, |entry| entry.0) else {
            return Ok(());
        };
        self.file.read_blob(self.index.blobs[position].1, |bytes| {
            changes.extend_from_slice(bytes);
            Ok(())
        })
    }
}

/// What a segment is restored from.
pub(super) struct SegmentSource {
    /// `None` if the segment had no record at `height`.
    pub file: Option<Arc<BlobFile>>,
    pub height: u64,
}

/// The consecutive batches that lead to one height. They stay readable after they are removed.
pub struct ChangeLog {
    directory: SegmentDirectory,
    pub(super) files: StoredFiles,
    height: u64,
    /// Newest first.
    batches: Vec<Batch>,
    /// Why no lower batch is open, if there is one.
    damage: Option<StorageError>,
}

impl SegmentDirectory {
    /// Opens the batches that lead to `height`, down to the first that is missing or damaged.
    pub fn open_changes(&self, height: u64) -> Result<ChangeLog> {
        let files = self.list_files()?;
        let mut log = ChangeLog { directory: self.clone(), files, height, batches: Vec::new(), damage: None };
        while log.damage.is_none() && log.files.batches.contains(&log.get_base_height()) {
            match Batch::open(&self.get_batch_path(log.get_base_height()), log.get_base_height()) {
                Ok(batch) => log.batches.push(batch),
                Err(error) if error.is_damage() => log.damage = Some(error),
                Err(error) => return Err(error),
            }
        }
        Ok(log)
    }
}

impl ChangeLog {
    /// Returns the lowest height whose state the batches advance.
    pub fn get_base_height(&self) -> u64 {
        self.batches.last().map_or(self.height, |batch| batch.index.parent_height)
    }

    fn iter_batches_above(&self, height: u64) -> impl Iterator<Item = &Batch> {
        self.batches.iter().rev().filter(move |batch| batch.index.height > height)
    }

    /// Returns the number and the total length of the batches that have a block above `height`.
    pub fn measure_batches_above(&self, height: u64) -> (usize, u64) {
        self.iter_batches_above(height)
            .fold((0, 0), |(count, length), batch| (count + 1, length + batch.file.length))
    }

    /// Returns what advances `segment` from any height at or above `above_height`, or `None` if the log starts later.
    pub fn read_changes(&self, segment: SegmentId, above_height: u64) -> Result<Option<Vec<u8>>> {
        if above_height < self.get_base_height() {
            return Ok(None);
        }
        let mut changes = Vec::new();
        self.iter_batches_above(above_height)
            .try_for_each(|batch| batch.append_changes(segment, &mut changes))?;
        Ok(Some(changes))
    }

    /// Returns the height from which the log restores `segment`, and whether a file has the segment there.
    pub(super) fn find_source_height(&self, segment: SegmentId) -> Result<(u64, bool)> {
        let stored_height = self.files.find_segment_height(segment, self.height);
        if let Some(height) = stored_height.filter(|height| *height >= self.get_base_height()) {
            return Ok((height, true));
        }
        let first_batch = self.batches.iter().find(|batch| batch.index.new_segments.contains(&segment));
        first_batch.map(|batch| (batch.index.parent_height, false)).ok_or_else(|| {
            let (path, base_height) = (self.directory.get_manifest_path(self.height), self.get_base_height());
            let reason = format!(
                "{segment:?} has neither a file from height {base_height} on, nor the changes up to there"
            );
            self.damage.clone().unwrap_or_else(|| StorageError::from_corruption(&path, reason))
        })
    }

    pub(super) fn open_source(&self, segment: SegmentId) -> Result<SegmentSource> {
        let (height, has_file) = self.find_source_height(segment)?;
        let open_file = || BlobFile::open(&self.directory.get_segment_path(segment, height)).map(Arc::new);
        Ok(SegmentSource { file: has_file.then(open_file).transpose()?, height })
    }

    pub(super) fn read_source(&self, segment: SegmentId, source: &SegmentSource) -> Result<SegmentReader> {
        let path = self.directory.get_segment_path(segment, source.height);
        let mut reader = SegmentReader::new(&path, source.file.clone())?;
        let changes = self.read_changes(segment, source.height)?.ok_or_else(|| {
            StorageError::from_corruption(
                &path,
                format!("the log starts at height {}", self.get_base_height()),
            )
        })?;
        reader.add_changes(&changes).map(|()| reader)
    }

    /// Opens `segment` as of the log's height.
    pub fn open_segment(&self, segment: SegmentId) -> Result<SegmentReader> {
        self.read_source(segment, &self.open_source(segment)?)
    }
}
