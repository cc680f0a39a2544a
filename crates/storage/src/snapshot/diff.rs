//! The format and the writer of a **diff**: a snapshot that stores only the words which differ from an earlier one.
//!
//! ```text
//! diff   = the snapshot's header, with the magic "MESADIFF" || change ... || index || index_length:u64
//! change = word_index:u16 || word:8
//! ```
//!
//! Changes have no checksum, because every reader recomputes the state hash.

use std::path::Path;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use super::content::SnapshotContent;
use crate::Snapshot;
use crate::background::{PacedWriter, StopSignal};
use crate::error::Result;
use crate::files::{Metadata, NamedFile};

pub(super) const DIFF_MAGIC: [u8; 8] = *b"MESADIFF";
/// The limit on the diffs that follow a full snapshot.
pub(super) const MAX_DIFF_COUNT: usize = 32;
pub(super) const WORD_BYTES: usize = 8;
pub(super) const CHANGE_BYTES: usize = 2 + WORD_BYTES;
pub(super) const MAX_EXTENT_BYTES: usize = WORD_BYTES << u16::BITS;
/// The limit on the rate at which the parent is read.
const COMPARED_BYTES_PER_SECOND: f64 = 1e9;

/// Consecutive bytes of the snapshot: a range of the parent, padded with zeros, under the next changes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    pub length: u32,
    pub parent_offset: u64,
    pub parent_length: u32,
    pub change_count: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct DiffIndex {
    pub parent_height: u64,
    pub extents: Vec<Extent>,
}

impl Metadata for DiffIndex {
    const MAGIC: &'static [u8; 8] = &DIFF_MAGIC;
}

/// Whether the file at `path` is readable, and starts like a diff.
pub fn is_diff_snapshot(path: &Path) -> bool {
    let mut magic = [0; 8];
    NamedFile::open(path).and_then(|file| file.read_into(&mut magic, 0)).is_ok() && magic == DIFF_MAGIC
}

/// Receives the bytes of a snapshot.
pub(crate) trait SnapshotSink {
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<()>;

    /// Appends the length of the next table.
    fn start_table(&mut self, record_count: u32) -> Result<()> {
        self.append_bytes(&record_count.to_le_bytes())
    }
}

impl SnapshotSink for PacedWriter<'_> {
    fn append_bytes(&mut self, bytes: &[u8]) -> Result<()> {
        PacedWriter::append_bytes(self, bytes)
    }
}

/// The snapshot with which a new one is compared.
pub(crate) struct DiffParent {
    height: u64,
    content: SnapshotContent,
    /// The offset of the records of each table that the writer has not reached, descending.
    table_offsets: Vec<u64>,
}

impl DiffParent {
    /// Opens the snapshot at `path` and `height`, if another diff may follow it. `is_recent` judges the height and the
    /// length of its full snapshot.
    pub fn open(path: &Path, height: u64, is_recent: impl Fn(u64, u64) -> bool) -> Option<Self> {
        let content = SnapshotContent::open_direct(path).ok()?;
        let (diff_lengths, full_length) = (content.list_diff_lengths(), content.get_full_length());
        if diff_lengths.len() == MAX_DIFF_COUNT
            || diff_lengths.iter().sum::<u64>() > full_length / 2
            || !is_recent(content.get_full_height().unwrap_or(height), full_length)
        {
            return None;
        }
        let table_offsets = Snapshot::list_table_offsets(path).ok()?.into_iter().rev().collect();
        Some(Self { height, content, table_offsets })
    }
}

/// Compares a snapshot with the bytes that its parent has on the disk, so it needs no record of the changes.
pub(crate) struct DiffWriter<'a, 'b> {
    output: &'a mut PacedWriter<'b>,
    stop: &'a StopSignal,
    parent: DiffParent,
    parent_offset: u64,
    parent_bytes: Vec<u8>,
    /// The content of the next extent.
    bytes: Vec<u8>,
    extents: Vec<Extent>,
    next_read_time: Instant,
}

impl<'a, 'b> DiffWriter<'a, 'b> {
    /// `header` is the snapshot's encoded header.
    pub fn new(
        output: &'a mut PacedWriter<'b>,
        header: &[u8],
        parent: DiffParent,
        stop: &'a StopSignal,
    ) -> Result<Self> {
        output.append_bytes(&[&DIFF_MAGIC, &header[DIFF_MAGIC.len()..]].concat())?;
        let (parent_bytes, bytes, extents) = Default::default();
        Ok(Self {
            output,
            stop,
            parent,
            parent_offset: 0,
            parent_bytes,
            bytes,
            extents,
            next_read_time: Instant::now(),
        })
    }

    fn write_extent(&mut self) -> Result<()> {
        let (length, DiffParent { content, table_offsets, .. }) = (self.bytes.len(), &self.parent);
        self.stop.sleep_until(self.next_read_time)?;
        self.next_read_time =
            Instant::now() + Duration::from_secs_f64(length as f64 / COMPARED_BYTES_PER_SECOND);
        let parent_end = table_offsets.last().copied().unwrap_or(content.get_length());
        let mut parent_length = length.min((parent_end - self.parent_offset) as usize);
        let parent_offset = self.parent_offset;
        self.parent_offset += parent_length as u64;
        self.parent_bytes.resize(parent_length, 0);
        match content.read_into(&mut self.parent_bytes, parent_offset) {
            Err(error) if error.is_damage() => parent_length = 0,
            result => result?,
        }
        self.bytes.resize(length.next_multiple_of(WORD_BYTES), 0);
        let (parent_words, mut change_count) =
            (self.parent_bytes[..parent_length].as_chunks::<WORD_BYTES>().0, 0);
        for (index, word) in self.bytes.as_chunks::<WORD_BYTES>().0.iter().enumerate() {
            if parent_words.get(index) != Some(word) {
                self.output.append_bytes(&(index as u16).to_le_bytes())?;
                self.output.append_bytes(word)?;
                change_count += 1;
            }
        }
        self.extents.push(Extent {
            length: length as u32,
            parent_offset,
            parent_length: parent_length as u32,
            change_count,
        });
        self.bytes.clear();
        Ok(())
    }

    /// Writes the last extent and the index.
    pub fn write_index(mut self) -> Result<()> {
        self.write_extent()?;
        let index = DiffIndex { parent_height: self.parent.height, extents: self.extents }.encode_framed();
        self.output.append_bytes(&index)?;
        self.output.append_bytes(&(index.len() as u64).to_le_bytes())
    }
}

impl SnapshotSink for DiffWriter<'_, '_> {
    fn append_bytes(&mut self, mut bytes: &[u8]) -> Result<()> {
        while let Some(part) = bytes.split_off(..MAX_EXTENT_BYTES - self.bytes.len()) {
            self.bytes.extend_from_slice(part);
            self.write_extent()?;
        }
        self.bytes.extend_from_slice(bytes);
        Ok(())
    }

    /// A table that has grown shifts the later ones, so each starts an extent.
    fn start_table(&mut self, record_count: u32) -> Result<()> {
        self.append_bytes(&record_count.to_le_bytes())?;
        self.write_extent()?;
        self.parent_offset = self.parent.table_offsets.pop().unwrap_or(self.parent.content.get_length());
        Ok(())
    }
}
