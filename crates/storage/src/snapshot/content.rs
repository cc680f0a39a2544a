//! Reads the specification's encoding of a snapshot, from a full file, a manifest, or a diff and its ancestors.

use std::io::{self, BufReader, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::Mutex;

use super::diff::{
    CHANGE_BYTES, DIFF_MAGIC, DiffIndex, Extent, MAX_DIFF_COUNT, WORD_BYTES, is_diff_snapshot,
};
use super::file::HEADER_BYTES;
use crate::DirectReader;
use crate::directory::find_sibling_snapshot;
use crate::error::{Result, StorageError};
use crate::files::{Metadata, NamedFile};
use crate::segments::content::SegmentedContent;
use crate::segments::{MANIFEST_MAGIC, is_manifest};

const STREAM_BUFFER_BYTES: usize = 1 << 20;

enum StoredFile {
    Cached(NamedFile),
    Direct(Mutex<DirectReader>),
    Segments(Box<SegmentedContent>),
}

impl StoredFile {
    fn read_into(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        match self {
            Self::Cached(file) => file.read_into(buffer, offset),
            Self::Segments(content) => content.read_into(buffer, offset),
            Self::Direct(_) if buffer.is_empty() => Ok(()),
            Self::Direct(reader) => {
                let (length, mut reader) = (buffer.len(), reader.lock());
                buffer.copy_from_slice(reader.read_ahead(offset, length, length.max(256 << 10))?);
                Ok(())
            }
        }
    }
}

struct Diff {
    file: StoredFile,
    file_length: u64,
    parent_height: u64,
    /// Each extent, after its offset in the snapshot and the offset of its changes in the file.
    extents: Vec<(u64, u64, Extent)>,
    content_length: u64,
}

impl Diff {
    fn open(file: StoredFile, file_length: u64, path: &Path) -> Result<Self> {
        let (mut bytes, index_end) = ([0; 8], file_length - 8);
        file.read_into(&mut bytes, index_end)?;
        let index_offset = index_end.checked_sub(u64::from_le_bytes(bytes));
        let index_offset = index_offset
            .ok_or_else(|| StorageError::from_corruption(path, "the index is longer than the file"))?;
        let mut bytes = vec![0; (index_end - index_offset) as usize];
        file.read_into(&mut bytes, index_offset)?;
        let index = DiffIndex::decode_framed(&bytes, path)?;
        let (mut extents, mut offset, mut change_offset) = (Vec::new(), 0, HEADER_BYTES as u64);
        for extent in index.extents {
            let (length, change_bytes) =
                (u64::from(extent.length), u64::from(extent.change_count) * CHANGE_BYTES as u64);
            extents.push((offset, change_offset, extent));
            (offset, change_offset) = (offset + length, change_offset + change_bytes);
        }
        if change_offset != index_offset {
            let reason = format!("the changes end at offset {change_offset}, expected {index_offset}");
            return Err(StorageError::from_corruption(path, reason));
        }
        Ok(Self { file, file_length, parent_height: index.parent_height, extents, content_length: offset })
    }
}

/// An open snapshot. It stays readable after its files are removed.
pub struct SnapshotContent {
    pub(super) path: PathBuf,
    /// Newest first.
    diffs: Vec<Diff>,
    full_file: StoredFile,
    full_length: u64,
}

impl SnapshotContent {
    /// Opens the snapshot at `path`. The files of a manifest and the ancestors of a diff must be beside it.
    pub fn open(path: &Path) -> Result<Self> {
        Self::open_with(path, StoredFile::Cached)
    }

    /// Like [`Self::open`], but reads bypass the page cache.
    pub fn open_direct(path: &Path) -> Result<Self> {
        Self::open_with(path, |file| StoredFile::Direct(DirectReader::new(file).into()))
    }

    fn open_with(path: &Path, wrap_file: impl Fn(NamedFile) -> StoredFile) -> Result<Self> {
        let (mut diffs, mut next_path) = (Vec::<Diff>::new(), path.to_owned());
        while diffs.len() <= MAX_DIFF_COUNT {
            let file = NamedFile::open(&next_path)?;
            let (length, file, mut magic) = (file.get_length()?, wrap_file(file), [0; 8]);
            file.read_into(&mut magic, 0)?;
            if magic == MANIFEST_MAGIC && diffs.is_empty() {
                let content = SegmentedContent::open(path)?;
                let (full_length, full_file) = (content.length, StoredFile::Segments(content.into()));
                return Ok(Self { path: path.to_owned(), diffs, full_file, full_length });
            }
            if magic != DIFF_MAGIC {
                return Self { path: path.to_owned(), diffs, full_file: file, full_length: length }
                    .check_length()?
                    .check_header();
            }
            let diff = Diff::open(file, length, &next_path)?;
            next_path = find_sibling_snapshot(path, diff.parent_height)?;
            diffs.push(diff);
        }
        Err(StorageError::from_corruption(path, format!("it consists of more than {MAX_DIFF_COUNT} diffs")))
    }

    /// Every byte comes from one of the files, which bounds a reader's allocations.
    fn check_length(self) -> Result<Self> {
        let (length, max_length) =
            (self.get_length(), self.full_length + self.list_diff_lengths().iter().sum::<u64>());
        if length > max_length {
            let reason = format!("its extents have {length} bytes, expected at most {max_length}");
            return Err(StorageError::from_corruption(&self.path, reason));
        }
        Ok(self)
    }

    /// A sidecar is compared with the header at the start of a diff, and the state with that in the encoding.
    fn check_header(self) -> Result<Self> {
        let Some(diff) = self.diffs.first() else { return Ok(self) };
        let (mut actual, mut expected) = ([0; HEADER_BYTES], [0; HEADER_BYTES]);
        self.read_into(&mut actual, 0)?;
        diff.file.read_into(&mut expected, 0)?;
        if actual[DIFF_MAGIC.len()..] != expected[DIFF_MAGIC.len()..] {
            return Err(StorageError::from_corruption(
                &self.path,
                "its header differs from that of its content",
            ));
        }
        Ok(self)
    }

    /// Returns the path that it was opened with.
    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Returns the length of the encoding.
    pub fn get_length(&self) -> u64 {
        self.diffs.first().map_or(self.full_length, |diff| diff.content_length)
    }

    /// Returns the height of the full snapshot below a diff.
    pub(crate) fn get_full_height(&self) -> Option<u64> {
        self.diffs.last().map(|diff| diff.parent_height)
    }

    fn list_diff_lengths(&self) -> Vec<u64> {
        self.diffs.iter().map(|diff| diff.file_length).collect()
    }

    /// Fills `buffer` with the encoding from `offset` on.
    pub fn read_into(&self, buffer: &mut [u8], offset: u64) -> Result<()> {
        self.read_ancestor(0, buffer, offset)
    }

    fn read_ancestor(&self, depth: usize, mut buffer: &mut [u8], mut offset: u64) -> Result<()> {
        let Some(diff) = self.diffs.get(depth) else { return self.full_file.read_into(buffer, offset) };
        if offset.saturating_add(buffer.len() as u64) > diff.content_length {
            return Err(StorageError::from_corruption(
                &self.path,
                format!("its ancestor {depth} is truncated"),
            ));
        }
        let mut changes = Vec::new();
        while !buffer.is_empty() {
            let (extent_offset, change_offset, extent) =
                &diff.extents[diff.extents.partition_point(|entry| entry.0 <= offset) - 1];
            let start = (offset - extent_offset) as usize;
            let end = (start + buffer.len()).min(extent.length as usize);
            let part;
            (part, buffer) = buffer.split_at_mut(end - start);
            offset += part.len() as u64;
            let (inherited, padding) =
                part.split_at_mut((extent.parent_length as usize).clamp(start, end) - start);
            if !inherited.is_empty() {
                self.read_ancestor(depth + 1, inherited, extent.parent_offset.saturating_add(start as u64))?;
            }
            padding.fill(0);
            changes.resize(extent.change_count as usize, [0; CHANGE_BYTES]);
            diff.file.read_into(changes.as_flattened_mut(), *change_offset)?;
            apply_changes(&changes, part, start);
        }
        Ok(())
    }

    /// Returns a buffered stream of the encoding. [`StorageError::from_read_error`] recovers its errors.
    pub fn into_reader(self) -> impl Read + Send {
        Self::read_from(self.into(), 0)
    }

    pub(super) fn read_from(content: Arc<Self>, offset: u64) -> impl Read + Send {
        BufReader::with_capacity(STREAM_BUFFER_BYTES, ContentStream { content, offset })
    }
}

/// `part` is at offset `start` of the extent of `changes`.
fn apply_changes(changes: &[[u8; CHANGE_BYTES]], part: &mut [u8], start: usize) {
    for [low, high, word @ ..] in changes {
        let word_start = usize::from(u16::from_le_bytes([*low, *high])) * WORD_BYTES;
        let overlap = word_start.max(start)..(word_start + WORD_BYTES).min(start + part.len());
        match overlap.len() {
            0 => {}
            WORD_BYTES => part[word_start - start..][..WORD_BYTES].copy_from_slice(word),
            length => part[overlap.start - start..][..length]
                .copy_from_slice(&word[overlap.start - word_start..][..length]),
        }
    }
}

struct ContentStream {
    content: Arc<SnapshotContent>,
    offset: u64,
}

impl Read for ContentStream {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        let length =
            output.len().min(STREAM_BUFFER_BYTES).min((self.content.get_length() - self.offset) as usize);
        self.content.read_into(&mut output[..length], self.offset).map_err(io::Error::other)?;
        self.offset += length as u64;
        Ok(length)
    }
}

/// Returns a stream of the snapshot at `path` if that is a manifest or a diff, which the auditor cannot read by itself.
pub fn open_diff_snapshot(path: &Path) -> io::Result<Option<Box<dyn Read + Send>>> {
    if !is_diff_snapshot(path) && !is_manifest(path) {
        return Ok(None);
    }
    Ok(Some(Box::new(SnapshotContent::open(path).map_err(io::Error::other)?.into_reader())))
}
