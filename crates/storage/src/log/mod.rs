//! The block log: proposals, the signer's safety state and confirmations in one append-only sequence.

mod compacted;
mod compaction;
mod format;
mod integrity;
mod packing;
mod reader;
pub(crate) mod salvage;
mod scan;
#[cfg(test)]
mod tests;
mod thinning;
mod unsynced_tail;

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;

use bytes::Bytes;
use mesa_types::{BlockId, Confirmation};

use self::format::{BatchEncoder, SegmentHeader, SegmentName, Watermark, pad_to_sector};
pub use self::reader::{LogReader, LogReplay};
pub(crate) use self::reader::{RecordLocation, SequentialLogReader};
use self::scan::{LogScan, get_min_successor_height};
use crate::direct_io::{AppendBuffer, reset_unreadable_blocks};
use crate::error::{Result, StorageError};
use crate::files::{Metadata, NamedFile};
use crate::history::History;
use crate::{DataDirectory, DiskSpace};

const WATERMARK_FILE: &str = "watermark";
/// The reason of a [`StoredSafetyState::Lost`] that no damage has caused. A disaster recovery reads it from stored logs.
const NO_LOG_REASON: &str = "the data directory has no block log";
pub(crate) const SEGMENT_BYTES: u64 = 128 << 20;
/// Pruning deletes whole segments, so they are shorter on a small file system.
const MIN_SEGMENTS_PER_DISK: u64 = 16;
const MAX_RECORD_BYTES: usize = 64 << 20;
/// A longer call to `append_records` is split into several batches.
const MAX_BATCH_BYTES: usize = 64 << 20;
/// A batch that extends the file writes this many zeros after itself. The small batches that follow then overwrite
/// allocated blocks, which halves the latency of their fdatasync (`journal/block-log.md`).
const ZERO_EXTENSION_BYTES: usize = 32 << 10;

/// One item of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' comments describe the fields")]
pub enum LogRecord {
    /// An encoded proposal. If `bytes` ends with the block's payload, history refers to it instead of copying it.
    Proposal { block_id: BlockId, height: u64, bytes: Bytes },
    /// Is stored and read as the `Proposal` of `prefix || payload`, which saves the caller a copy of the block.
    ProposalParts { block_id: BlockId, height: u64, prefix: Vec<u8>, payload: Bytes },
    /// The encoded state of the signer. The latest one wins.
    SafetyState(Bytes),
    /// A confirmation of the block at `height`.
    Confirmation { height: u64, confirmation: Confirmation },
}

impl LogRecord {
    fn get_height(&self) -> u64 {
        match self {
            Self::Proposal { height, .. }
            | Self::ProposalParts { height, .. }
            | Self::Confirmation { height, .. } => *height,
            Self::SafetyState(_) => 0,
        }
    }
}

/// What the log knows about the signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredSafetyState {
    /// The log was initialized for genesis, and no state was appended since.
    Genesis,
    /// The latest state that was appended.
    Intact(Bytes),
    /// The disk was empty or corrupt (rule R3). Every open returns this until a new state is appended.
    Lost {
        /// What was missing or damaged.
        reason: String,
    },
}

/// What [`BlockLog::open`] read.
pub struct RecoveredLog {
    /// The signer's state.
    pub safety_state: StoredSafetyState,
    /// The readable proposals and confirmations above the requested height, in append order.
    pub records: LogReplay,
}

/// The segment that receives batches.
struct ActiveSegment {
    name: SegmentName,
    header: SegmentHeader,
    file: NamedFile,
    /// The end of the last batch.
    length: u64,
    /// The end of the zeros that follow it.
    file_length: u64,
}

impl ActiveSegment {
    /// Creates a segment that starts with `safety_state`, so that the last segment always has the latest one.
    fn create(
        log_path: &Path,
        header: SegmentHeader,
        prior_height: u64,
        safety_state: &StoredSafetyState,
        buffer: &mut AppendBuffer,
    ) -> Result<Self> {
        let name = SegmentName { sequence: header.sequence, prior_height };
        let path = name.get_path(log_path);
        let file = NamedFile::create_temporary(&path)?;
        buffer.attach_file(&file, 0)?;
        buffer.push(&header.encode_framed());
        pad_to_sector(buffer);
        let mut encoder = BatchEncoder::new(buffer);
        encoder.push_safety_state(safety_state);
        encoder.finish_batch(&header);
        let file_length = buffer.write_to(&file, 0)?;
        Ok(Self { name, header, file: file.publish_file(&path)?, length: buffer.get_offset(), file_length })
    }

    /// Creates a segment that vouches for none of the earlier ones.
    fn create_first(
        directory: &DataDirectory,
        sequence: u64,
        prior_height: u64,
        safety_state: &StoredSafetyState,
        buffer: &mut AppendBuffer,
    ) -> Result<Self> {
        let header = SegmentHeader {
            chain_id: directory.get_chain_id(),
            sequence,
            salt: rand::random(),
            previous_length: 0,
            first_intact_sequence: sequence,
        };
        Self::create(&directory.get_log_path(), header, prior_height, safety_state, buffer)
    }

    /// Removes a torn tail.
    fn resume(
        log_path: &Path,
        name: SegmentName,
        header: SegmentHeader,
        length: u64,
        buffer: &mut AppendBuffer,
    ) -> Result<Self> {
        let file = NamedFile::open_writable(&name.get_path(log_path))?;
        file.set_length(length)?;
        file.sync_data()?;
        crate::files::sync_parent(&file.path)?;
        buffer.attach_file(&file, length)?;
        Ok(Self { name, header, file, length, file_length: length })
    }
}

/// The writer of the log.
pub struct BlockLog {
    path: PathBuf,
    segment: ActiveSegment,
    segment_bytes: u64,
    watermark_file: NamedFile,
    safety_state: StoredSafetyState,
    max_height: u64,
    reader: LogReader,
    buffer: AppendBuffer,
    failure: Option<StorageError>,
}

impl BlockLog {
    /// Creates the log of a validator that has never signed anything on this chain.
    pub fn initialize(directory: &DataDirectory) -> Result<()> {
        let path = directory.get_log_path();
        if !SegmentName::list_segments(&path)?.is_empty()
            || crate::files::is_present(&path.join(WATERMARK_FILE))?
        {
            return Err(StorageError::AlreadyInitialized { path: directory.get_path().to_owned() });
        }
        ActiveSegment::create_first(
            directory,
            0,
            0,
            &StoredSafetyState::Genesis,
            &mut AppendBuffer::default(),
        )
        .map(drop)
    }

    /// Opens the log and reads the records above `above_height`. A torn tail is removed. An absent or damaged log
    /// continues in a new segment that records [`StoredSafetyState::Lost`].
    pub fn open(directory: &DataDirectory, above_height: u64) -> Result<(Self, RecoveredLog)> {
        Self::open_log(directory, above_height, false)
    }

    /// Like [`Self::open`], but damage that provably precedes the latest safety state does not cost that state. The
    /// caller does not learn of such damage, and must be able to fetch the blocks that the log lacks.
    pub fn open_for_signer(directory: &DataDirectory, above_height: u64) -> Result<(Self, RecoveredLog)> {
        Self::open_log(directory, above_height, true)
    }

    fn open_log(
        directory: &DataDirectory,
        above_height: u64,
        keeps_latest_state: bool,
    ) -> Result<(Self, RecoveredLog)> {
        let path = directory.get_log_path();
        let reader = LogReader::new(directory);
        let mut scan = LogScan::read(directory, above_height, &reader)?;
        if scan.find_new_damage().is_some() {
            // The history still reads the intact payloads of a batch or segment that the scan has skipped.
            scan.max_height = scan.max_height.max(History::read_height_bound(directory)?);
        }
        if scan.has_damage()
            && let Err(error) = crate::history::salvage::preserve_cut_rows(directory)
        {
            tracing::warn!(%error, "cannot save the history's latest rows for a disaster recovery");
        }
        let mut buffer = AppendBuffer::default();
        let (segment, safety_state) = match (scan.find_new_damage(), scan.tail, &scan.safety_state) {
            (None, Some((name, header, length)), Some(safety_state)) => {
                (ActiveSegment::resume(&path, name, header, length, &mut buffer)?, safety_state.clone())
            }
            (damage, _, stored_state) => {
                let reason = damage.unwrap_or(NO_LOG_REASON).to_owned();
                let state = match stored_state {
                    Some(state) if keeps_latest_state && scan.is_safety_state_latest() => {
                        tracing::warn!(reason, "the log is damaged and continues in a new segment");
                        state.clone()
                    }
                    _ => StoredSafetyState::Lost { reason },
                };
                (
                    ActiveSegment::create_first(
                        directory,
                        scan.next_sequence,
                        scan.max_height,
                        &state,
                        &mut buffer,
                    )?,
                    state,
                )
            }
        };
        let log = Self {
            watermark_file: NamedFile::open_writable(&path.join(WATERMARK_FILE))?,
            path,
            segment,
            segment_bytes: SEGMENT_BYTES
                .min(DiskSpace::measure(&directory.get_log_path())?.size_bytes / MIN_SEGMENTS_PER_DISK),
            safety_state: safety_state.clone(),
            max_height: scan.max_height,
            reader: reader.clone(),
            buffer,
            failure: None,
        };
        reset_unreadable_blocks(&log.watermark_file.path, 0..1)?;
        log.watermark_file.set_length(Watermark::default().encode_framed().len() as u64)?;
        log.write_watermark()?;
        let records =
            LogReplay { reader: SequentialLogReader::new(reader), locations: scan.locations.into_iter() };
        Ok((log, RecoveredLog { safety_state, records }))
    }

    /// Returns a handle for reads from other threads.
    pub fn get_reader(&self) -> LogReader {
        self.reader.clone()
    }

    /// Makes `records` durable with one write and one fdatasync. After a crash, a prefix of them survives.
    ///
    /// Any error is permanent: after a failed fdatasync the kernel may have dropped the dirty pages, so a retry
    /// could succeed without saving them.
    pub fn append_records(&mut self, mut records: &[LogRecord]) -> Result<()> {
        while self.failure.is_none() && !records.is_empty() {
            match self.append_batch(records) {
                Ok(record_count) => records = &records[record_count..],
                Err(error) => self.failure = Some(error),
            }
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Ends the current segment, as an append does once that is full. Any error is permanent.
    pub fn start_segment(&mut self) -> Result<()> {
        self.start_next_segment(self.segment.header.first_intact_sequence)
    }

    /// If a read has found new damage in the log, continues in a segment that declares it as known. That segment
    /// starts with the safety state from memory, which the next open therefore trusts. Any error is permanent.
    pub fn isolate_damage(&mut self) -> Result<()> {
        let header = self.segment.header;
        if self.reader.first_intact_sequence.load(Ordering::Relaxed) <= header.first_intact_sequence {
            return Ok(());
        }
        self.start_next_segment(header.sequence + 1)?;
        tracing::warn!(sequence = header.sequence + 1, "the log is damaged and continues in a new segment");
        Ok(())
    }

    fn start_next_segment(&mut self, first_intact_sequence: u64) -> Result<()> {
        self.failure.clone().map_or(Ok(()), Err)?;
        self.segment.file.check_linked().inspect_err(|error| self.failure = Some(error.clone()))?;
        let header = SegmentHeader {
            first_intact_sequence,
            sequence: self.segment.header.sequence + 1,
            salt: rand::random(),
            previous_length: self.segment.length,
            ..self.segment.header
        };
        self.max_height = self.max_height.max(get_min_successor_height(self.segment.name));
        self.segment =
            ActiveSegment::create(&self.path, header, self.max_height, &self.safety_state, &mut self.buffer)
                .inspect_err(|error| self.failure = Some(error.clone()))?;
        Ok(())
    }

    /// Appends as many of `records` as fit in one batch, and returns their number.
    fn append_batch(&mut self, records: &[LogRecord]) -> Result<usize> {
        if self.segment.length >= self.segment_bytes {
            self.start_segment()?;
        }
        let segment = &mut self.segment;
        let mut encoder = BatchEncoder::new(&mut self.buffer);
        let mut locations = Vec::with_capacity(records.len());
        for record in records {
            let start = encoder.get_length();
            if start >= MAX_BATCH_BYTES {
                break;
            }
            encoder.push_record(record);
            let length = encoder.get_length() - start;
            if length > MAX_RECORD_BYTES {
                return Err(StorageError::RecordTooLong { limit: MAX_RECORD_BYTES, actual: length });
            }
            let offset = segment.length + start as u64;
            locations.push(RecordLocation { segment: segment.name, offset, length: length as u32 });
        }
        encoder.finish_batch(&segment.header);
        let batch_end = self.buffer.get_offset();
        let zero_count = if batch_end > segment.file_length { ZERO_EXTENSION_BYTES } else { 0 };
        segment.file_length = segment.file_length.max(self.buffer.write_to(&segment.file, zero_count)?);
        segment.file.sync_data()?;
        segment.file.check_linked()?;
        segment.length = batch_end;
        self.write_watermark()?;
        for (record, location) in records.iter().zip(&locations) {
            self.max_height = self.max_height.max(record.get_height());
            self.reader.add_record(record, *location);
            if let LogRecord::SafetyState(bytes) = record {
                self.safety_state = StoredSafetyState::Intact(bytes.clone());
            }
        }
        Ok(locations.len())
    }

    fn write_watermark(&self) -> Result<()> {
        let watermark = Watermark { sequence: self.segment.name.sequence, length: self.segment.length };
        self.watermark_file.write_at(&watermark.encode_framed(), 0)
    }
}
