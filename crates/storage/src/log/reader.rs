//! Concurrent reads of the proposals in the log.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::BlockId;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;

use super::LogRecord;
use super::compacted::{CompactedSegment, RecordGroup};
use super::format::{DecodedRecord, PROPOSAL_PREFIX_BYTES, SegmentName, decode_record};
use crate::DataDirectory;
use crate::background::remove_file_gradually;
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};

const READ_AHEAD_BYTES: usize = 2 << 20;

/// The position of a record in the log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RecordLocation {
    pub(super) segment: SegmentName,
    pub(super) offset: u64,
    pub(super) length: u32,
}

impl RecordLocation {
    pub(super) fn get_range(&self) -> Range<usize> {
        self.offset as usize..self.offset as usize + self.length as usize
    }

    pub fn get_segment_path(&self, log_path: &std::path::Path) -> std::path::PathBuf {
        self.segment.get_path(log_path)
    }

    /// Returns the segment offset of the last `byte_count` bytes of this proposal, if it has that many.
    pub fn get_suffix_offset(&self, byte_count: usize) -> Option<u64> {
        let start = (self.length as usize).checked_sub(byte_count)?;
        (start >= PROPOSAL_PREFIX_BYTES).then_some(self.offset + start as u64)
    }
}

/// Reads records that are mostly in log order, through one buffer.
pub(crate) struct SequentialLogReader {
    reader: LogReader,
    /// The segment of the last record, unless it is compacted.
    segment: Option<(SegmentName, DirectReader)>,
    /// The group of the last record, if its segment is compacted.
    group: Option<RecordGroup>,
    compacted_byte_count: u64,
}

impl SequentialLogReader {
    pub fn new(reader: LogReader) -> Self {
        Self { reader, segment: None, group: None, compacted_byte_count: 0 }
    }

    /// Returns the bytes of the record at `location`, with its frame, if they are valid.
    pub fn verify_record(&mut self, location: &RecordLocation) -> Result<&[u8]> {
        let reader = self.reader.clone();
        let result = self.read_ahead(location).and_then(|(_, bytes)| {
            decode_record(bytes, |_| Bytes::new())
                .map(|_| bytes)
                .ok_or_else(|| reader.describe_damage(location))
        });
        reader.note_damage(location, result)
    }

    pub fn take_read_byte_count(&mut self) -> u64 {
        std::mem::take(&mut self.compacted_byte_count)
            + self.segment.as_mut().map_or(0, |(_, file)| file.take_read_byte_count())
    }

    fn read_record(&mut self, location: &RecordLocation) -> Result<LogRecord> {
        let (reader, bytes) = self.read_ahead(location)?;
        reader.decode_at(location, Bytes::copy_from_slice(bytes))
    }

    /// Opens the segment of `location`, or reads its group if the segment is compacted.
    fn seek_record(&mut self, location: &RecordLocation) -> Result<()> {
        if self.segment.as_ref().is_some_and(|(name, _)| *name == location.segment)
            || self.group.as_ref().is_some_and(|group| group.find_record(location).is_some())
        {
            return Ok(());
        }
        self.group = None;
        let previous_file = self.segment.take().map(|(_, file)| file);
        match DirectReader::open_reusing(&self.reader.get_segment_path(location), previous_file) {
            Err(StorageError::Io { kind: ErrorKind::NotFound, .. }) => {
                let mut segment = self.reader.open_compacted(location)?;
                let group = segment.read_group_at(location.offset);
                self.compacted_byte_count += segment.file.take_read_byte_count();
                self.group = Some(group?);
            }
            result => self.segment = Some((location.segment, result?)),
        }
        Ok(())
    }

    /// Returns the bytes at `location`, with the reader that decodes them.
    fn read_ahead(&mut self, location: &RecordLocation) -> Result<(&LogReader, &[u8])> {
        self.seek_record(location)?;
        let length = location.length as usize;
        let bytes = match &mut self.segment {
            Some((_, file)) => Some(file.read_ahead(location.offset, length, length + READ_AHEAD_BYTES)?),
            None => self.group.as_ref().and_then(|group| group.find_record(location)),
        };
        Ok((&self.reader, bytes.ok_or_else(|| self.reader.describe_damage(location))?))
    }
}

/// The records that opening the log has verified. Each is read when it is needed, so memory stays bounded.
pub struct LogReplay {
    pub(super) reader: SequentialLogReader,
    pub(super) locations: std::vec::IntoIter<RecordLocation>,
}

impl Iterator for LogReplay {
    type Item = Result<LogRecord>;

    fn next(&mut self) -> Option<Self::Item> {
        let location = self.locations.next()?;
        Some(self.reader.read_record(&location))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        self.locations.size_hint()
    }
}

impl ExactSizeIterator for LogReplay {}

#[derive(Default)]
struct ProposalIndex {
    locations: FxHashMap<BlockId, RecordLocation>,
    heights: BTreeSet<(u64, BlockId)>,
    /// The blocks that were finalized since the start. Their heights are consecutive.
    finalized_ids: BTreeMap<u64, BlockId>,
}

/// Reads durable proposals. It knows the recent ones, forks included; [`crate::ChainStore::read_proposal`] reads
/// older finalized ones.
#[derive(Clone)]
pub struct LogReader {
    pub(super) directory: DataDirectory,
    index: Arc<Mutex<ProposalIndex>>,
    /// The group that [`Self::read_range`] last decompressed.
    cached_group: Arc<Mutex<Option<Arc<RecordGroup>>>>,
    /// No read has found damage in the segments from this sequence on.
    pub(super) first_intact_sequence: Arc<AtomicU64>,
    /// This process has pruned the segments below this sequence.
    first_retained_sequence: Arc<AtomicU64>,
}

impl LogReader {
    pub(super) fn new(directory: &DataDirectory) -> Self {
        Self {
            directory: directory.clone(),
            index: Arc::default(),
            cached_group: Arc::default(),
            first_intact_sequence: Arc::default(),
            first_retained_sequence: Arc::default(),
        }
    }

    /// Reads the proposal of `block_id`.
    pub fn read_proposal(&self, block_id: &BlockId) -> Result<Option<Bytes>> {
        self.get_location(block_id).map(|location| self.read_at(&location)).transpose()
    }

    /// Notes the next finalized block, whose proposal may be logged later.
    pub(crate) fn add_finalized(&self, height: u64, block_id: BlockId) {
        self.index.lock().finalized_ids.insert(height, block_id);
    }

    /// Returns the lowest height that [`Self::find_finalized`] covers.
    pub(crate) fn get_first_finalized_height(&self) -> Option<u64> {
        self.index.lock().finalized_ids.keys().next().copied()
    }

    /// Locates the proposal of a finalized block without the history, whose row may be damaged or lack the location.
    pub(crate) fn find_finalized(&self, height: u64) -> Option<RecordLocation> {
        let index = self.index.lock();
        index.locations.get(index.finalized_ids.get(&height)?).copied()
    }

    pub(super) fn add_record(&self, record: &LogRecord, location: RecordLocation) {
        if let LogRecord::Proposal { block_id, height, .. }
        | LogRecord::ProposalParts { block_id, height, .. } = record
        {
            let mut index = self.index.lock();
            index.locations.insert(*block_id, location);
            index.heights.insert((*height, *block_id));
        }
    }

    pub(crate) fn get_location(&self, block_id: &BlockId) -> Option<RecordLocation> {
        self.index.lock().locations.get(block_id).copied()
    }

    /// Reads `length` bytes at `offset` of the segment. They must be part of the record at `location`.
    pub(crate) fn read_range(
        &self,
        location: &RecordLocation,
        offset: u64,
        length: usize,
    ) -> Result<Vec<u8>> {
        match DirectReader::open(&self.get_segment_path(location)) {
            Err(StorageError::Io { kind: ErrorKind::NotFound, .. }) => {}
            result => return Ok(result?.read_range(offset, length)?.to_vec()),
        }
        let cached_group = self.cached_group.lock().clone();
        let group = match cached_group.filter(|group| group.find_record(location).is_some()) {
            Some(group) => group,
            None => Arc::new(self.open_compacted(location)?.read_group_at(location.offset)?),
        };
        *self.cached_group.lock() = Some(group.clone());
        let find_bytes = || {
            let bytes = group.find_record(location)?.get(offset.checked_sub(location.offset)? as usize..)?;
            // A thinned record is shorter than its location, and is only read whole.
            if length == location.length as usize { Some(bytes) } else { bytes.get(..length) }
        };
        find_bytes().map(<[u8]>::to_vec).ok_or_else(|| self.describe_damage(location))
    }

    fn open_compacted(&self, location: &RecordLocation) -> Result<CompactedSegment> {
        let name = location.segment;
        CompactedSegment::open(&name.get_compacted_path(&self.directory.get_log_path()), name)
    }

    /// Reads the proposal at `location`.
    pub(crate) fn read_at(&self, location: &RecordLocation) -> Result<Bytes> {
        let bytes = self.read_range(location, location.offset, location.length as usize);
        let result = bytes.and_then(|bytes| match self.decode_at(location, bytes.into())? {
            LogRecord::Proposal { bytes, .. } => Ok(bytes),
            _ => Err(self.describe_damage(location)),
        });
        self.note_damage(location, result)
    }

    /// Notes the segment of `location` for [`super::BlockLog::isolate_damage`] if `result` is damage.
    fn note_damage<T>(&self, location: &RecordLocation, result: Result<T>) -> Result<T> {
        // A read can overlap the pruning of its segment.
        if result.as_ref().is_err_and(StorageError::is_damage)
            && location.segment.sequence >= self.first_retained_sequence.load(Ordering::SeqCst)
        {
            self.first_intact_sequence.fetch_max(location.segment.sequence + 1, Ordering::Relaxed);
        }
        result
    }

    fn get_segment_path(&self, location: &RecordLocation) -> PathBuf {
        location.segment.get_path(&self.directory.get_log_path())
    }

    /// Decodes the `bytes` of the record at `location`.
    fn decode_at(&self, location: &RecordLocation, bytes: Bytes) -> Result<LogRecord> {
        match decode_record(&bytes, |proposal| bytes.slice_ref(proposal)) {
            Some((DecodedRecord::Chain(record), _)) => Ok(*record),
            _ => Err(self.describe_damage(location)),
        }
    }

    fn describe_damage(&self, location: &RecordLocation) -> StorageError {
        let path = self.get_segment_path(location);
        StorageError::from_corruption(&path, format!("the record at offset {} is invalid", location.offset))
    }

    /// Removes the proposals below `height` from the in-memory index.
    pub(crate) fn evict_below(&self, height: u64) {
        let mut index = self.index.lock();
        while let Some(&(_, block_id)) = index.heights.first().filter(|first| first.0 < height) {
            index.heights.pop_first();
            index.locations.remove(&block_id);
        }
        while let Some(first) = index.finalized_ids.first_entry().filter(|first| *first.key() < height) {
            first.remove();
        }
    }

    /// Returns the segments that have no record above `height`, oldest first.
    pub(crate) fn list_expired_segments(&self, height: u64) -> Result<Vec<SegmentName>> {
        let names = SegmentName::list_segments(&self.directory.get_log_path())?;
        Ok(names.windows(2).take_while(|pair| pair[1].prior_height <= height).map(|pair| pair[0]).collect())
    }

    /// Removes the segments that have no record above `height`.
    pub(crate) fn prune_segments(&self, height: u64) -> Result<()> {
        self.evict_below(height + 1);
        let log_path = self.directory.get_log_path();
        for name in self.list_expired_segments(height)? {
            self.first_retained_sequence.fetch_max(name.sequence + 1, Ordering::SeqCst);
            remove_file_gradually(&name.get_path(&log_path))?;
            remove_file_gradually(&name.get_compacted_path(&log_path))?;
        }
        Ok(())
    }
}
