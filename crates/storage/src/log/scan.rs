//! Reads the log at startup and distinguishes a torn tail from damage to synced data.
//!
//! An interrupted write leaves each sector of the last batch either complete or absent (zero, or beyond the end
//! of the file). An invalid batch is therefore a torn tail only if it has an absent sector and nothing shows that
//! its fdatasync returned: no later batch, no later segment, no watermark beyond it, and no row of the history
//! whose proposal is above the remaining batches.
//!
//! Anything else is **damage**: the readable batches are kept, those after a damaged header only if the first one is
//! intact, and the log continues in a new segment, whose header declares the earlier damage as known.
//!
//! A running validator keeps its signer state. A start keeps it only if all damage precedes it, only zeros follow the
//! last batch, and the watermark names that batch or the one before, which a power loss can prevent.

use std::io::ErrorKind;
use std::path::Path;

use bytes::Bytes;

use super::compacted::CompactedSegment;
use super::format::{
    DecodedRecord, FRAME_BYTES, SECTOR_BYTES, SegmentHeader, SegmentName, Watermark, decode_record,
};
use super::unsynced_tail::rewrite_unsynced_tail;
use super::{LogReader, RecordLocation, StoredSafetyState, WATERMARK_FILE};
use crate::DataDirectory;
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};
use crate::files::Metadata;
use crate::history::salvage::find_logged_row_above;

/// The content of the segments that can hold records above a height.
#[derive(Default)]
pub(super) struct LogScan {
    /// The readable proposals and confirmations above the height.
    pub locations: Vec<RecordLocation>,
    pub safety_state: Option<StoredSafetyState>,
    /// The last readable segment, and the end of its last valid batch.
    pub tail: Option<(SegmentName, SegmentHeader, u64)>,
    /// An upper bound on the height of any record.
    pub max_height: u64,
    /// A sequence that no segment has had.
    pub next_sequence: u64,
    /// Each defect, with the sequence of the segment that has it.
    defects: Vec<(u64, String)>,
    /// The number of `defects` that precede `safety_state` in the log.
    superseded_defect_count: usize,
    /// The start of the last valid batch of `tail`, if only zeros follow that batch.
    last_batch_offset: Option<u64>,
    watermark: Option<Watermark>,
}

impl LogScan {
    /// Scans the log and adds the proposals above `above_height` to `reader`.
    pub fn read(directory: &DataDirectory, above_height: u64, reader: &LogReader) -> Result<Self> {
        let log_path = directory.get_log_path();
        let names = SegmentName::list_segments(&log_path)?;
        let watermark = match Watermark::read_file(&log_path.join(WATERMARK_FILE)) {
            Err(error) if error.is_damage() => None,
            result => Some(result?),
        };
        if let Some(name) = names.last() {
            rewrite_unsynced_tail(&log_path, *name, watermark)?;
        }
        let mut scan = Self { watermark, ..Self::default() };
        let first_index = names.iter().rposition(|name| name.prior_height <= above_height).unwrap_or(0);
        let mut expected_sequence = match names.get(first_index) {
            Some(name) if name.prior_height <= above_height => name.sequence,
            _ => 0,
        };
        let mut previous_file = None;
        for name in &names[first_index..] {
            if name.sequence != expected_sequence {
                let sequence = name.sequence.saturating_sub(1);
                scan.defects.push((sequence, format!("log segment {sequence} is missing")));
            }
            expected_sequence = name.sequence + 1;
            let mut file = match DirectReader::open_reusing(&name.get_path(&log_path), previous_file.take()) {
                Err(StorageError::Io { kind: ErrorKind::NotFound, .. }) => {
                    scan.read_compacted(directory, *name, above_height, reader)?;
                    continue;
                }
                result => result?,
            };
            let length = file.get_length()? as usize;
            match scan.note_damage(*name, file.read_range(0, length))? {
                Some(segment) => scan.read_segment(directory, *name, segment, above_height, reader)?,
                None => {
                    scan.read_segment(directory, *name, &file.read_readable_blocks()?, above_height, reader)?;
                    // An unreadable block after the last batch has been scanned as zeros.
                    let offset = scan.tail.map_or(0, |(_, _, end)| length.min(end as usize));
                    scan.note_damage(*name, file.read_range(offset as u64, length - offset))?;
                }
            }
            previous_file = Some(file);
        }
        scan.max_height = scan.max_height.max(names.last().copied().map_or(0, get_min_successor_height));
        scan.next_sequence = expected_sequence.max(watermark.map_or(0, |watermark| watermark.sequence + 1));
        let end = scan.tail.map(|(name, _, length)| Watermark { sequence: name.sequence, length });
        if let Some(Watermark { sequence, length }) = watermark.filter(|_| watermark > end) {
            scan.defects
                .push((sequence, format!("log segment {sequence} ends before synced offset {length}")));
        }
        // The watermark can be lost or outdated together with the log's end. Other damage explains only a proposal that
        // precedes that end.
        let has_new_damage = scan.find_new_damage().is_some();
        let is_unexplained = |RecordLocation { segment, offset, .. }| {
            !has_new_damage || Some(Watermark { sequence: segment.sequence, length: offset }) >= end
        };
        if let Some(height) = find_logged_row_above(directory.get_path(), scan.max_height, is_unexplained)? {
            let reason =
                format!("the log lacks the block at height {height}, which the history has taken from it");
            scan.defects.push((scan.next_sequence, reason));
        }
        Ok(scan)
    }

    pub fn has_damage(&self) -> bool {
        !self.defects.is_empty()
    }

    /// Describes the first damage that no earlier open has reported.
    pub fn find_new_damage(&self) -> Option<&str> {
        let first_intact_sequence = self.tail.map_or(0, |(_, header, _)| header.first_intact_sequence);
        self.defects
            .iter()
            .find(|(sequence, _)| *sequence >= first_intact_sequence)
            .map(|(_, text)| text.as_str())
    }

    /// Whether no damage can have held a later state than `safety_state`. A damaged device may also have lost its last
    /// batches, so the watermark must agree with the end of the log. A killed process leaves it one batch behind.
    pub fn is_safety_state_latest(&self) -> bool {
        let (Some((name, _, end)), Some(start), Some(watermark)) =
            (self.tail, self.last_batch_offset, self.watermark)
        else {
            return false;
        };
        self.superseded_defect_count == self.defects.len()
            && watermark.sequence == name.sequence
            && [start, end].contains(&watermark.length)
    }

    fn read_segment(
        &mut self,
        directory: &DataDirectory,
        name: SegmentName,
        segment: &[u8],
        above_height: u64,
        reader: &LogReader,
    ) -> Result<()> {
        let path = name.get_path(&directory.get_log_path());
        self.max_height = self.max_height.max(name.prior_height);
        let header = match SegmentHeader::decode(segment, &path) {
            Err(error) if error.is_damage() => {
                if !is_skipped(directory, name)?
                    && let Some(header) =
                        SegmentHeader::reconstruct(segment, directory.get_chain_id(), name.sequence)
                {
                    self.read_batches(name, &path, &header, segment, above_height, reader);
                }
                // This defect follows the batches, so none of their safety states counts as the latest.
                self.defects.push((name.sequence, error.to_string()));
                return Ok(());
            }
            result => result?,
        };
        directory.check_chain_id(&path, header.chain_id)?;
        if let Some((previous, _, length)) =
            self.tail.filter(|(_, _, length)| *length != header.previous_length)
        {
            let (sequence, expected) = (previous.sequence, header.previous_length);
            self.defects
                .push((sequence, format!("log segment {sequence} ends at {length}, expected {expected}")));
        }
        let (last_batch_offset, valid_length) =
            self.read_batches(name, &path, &header, segment, above_height, reader);
        // The first batch is synced before the segment gets its name.
        if valid_length == SECTOR_BYTES || !is_unwritten_or_torn(&header, segment, valid_length) {
            self.report_defect(name, &path, format!("the batch at offset {valid_length} is invalid"));
        }
        // This defect follows the batches, because the states of another segment may be outdated.
        if header.sequence != name.sequence {
            self.report_defect(name, &path, format!("its header has sequence {}", header.sequence));
        }
        let has_zero_tail = segment.iter().skip(valid_length).all(|byte| *byte == 0);
        self.last_batch_offset = has_zero_tail.then_some(last_batch_offset as u64);
        self.tail = Some((name, header, valid_length as u64));
        Ok(())
    }

    /// Adds the records of the valid batches. Returns the start and the end of the last one.
    fn read_batches(
        &mut self,
        name: SegmentName,
        path: &Path,
        header: &SegmentHeader,
        segment: &[u8],
        above_height: u64,
        reader: &LogReader,
    ) -> (usize, usize) {
        let [mut offset, mut valid_length, mut last_batch_offset] = [SECTOR_BYTES; 3];
        while offset < segment.len() {
            let Some(length) = header.decode_batch_length(segment, offset) else {
                offset += SECTOR_BYTES;
                continue;
            };
            if offset != valid_length {
                self.report_defect(name, path, format!("the batch at offset {valid_length} is invalid"));
            }
            let (batch_offset, records) = (offset, decode_batch(segment, name, offset + FRAME_BYTES, length));
            offset += (FRAME_BYTES + length).next_multiple_of(SECTOR_BYTES);
            if let Some(records) = records {
                (last_batch_offset, valid_length) = (batch_offset, offset);
                records
                    .into_iter()
                    .for_each(|(record, location)| self.add_record(record, location, above_height, reader));
            }
        }
        (last_batch_offset, valid_length)
    }

    /// Only a start from genesis, or from a snapshot that was restored from a backup, reaches a compacted segment.
    fn read_compacted(
        &mut self,
        directory: &DataDirectory,
        name: SegmentName,
        above_height: u64,
        reader: &LogReader,
    ) -> Result<()> {
        // The segment had later safety states than any that was read, so only a later segment can supply one.
        (self.tail, self.safety_state) = (None, None);
        self.max_height = self.max_height.max(name.prior_height);
        let path = name.get_compacted_path(&directory.get_log_path());
        let Some(mut segment) = self.note_damage(name, CompactedSegment::open(&path, name))? else {
            return Ok(());
        };
        directory.check_chain_id(&path, segment.index.header.chain_id)?;
        for group in segment.iter_groups() {
            let Some(group) = self.note_damage(name, group)? else { continue };
            for (location, bytes) in group.iter_records() {
                match decode_record(bytes, |_| Bytes::new()) {
                    Some((record, _)) => self.add_record(record, location, above_height, reader),
                    None => self.report_defect(
                        name,
                        &path,
                        format!("the record at offset {} is invalid", location.offset),
                    ),
                }
            }
        }
        Ok(())
    }

    /// Records a defect of the segment `name` and returns `None` if `result` is damage.
    fn note_damage<T>(&mut self, name: SegmentName, result: Result<T>) -> Result<Option<T>> {
        match result {
            Err(error) if error.is_damage() => {
                self.defects.push((name.sequence, error.to_string()));
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn report_defect(&mut self, name: SegmentName, path: &Path, reason: String) {
        self.defects.push((name.sequence, format!("{} is corrupt: {reason}", path.display())));
    }

    fn add_record(
        &mut self,
        record: DecodedRecord,
        location: RecordLocation,
        above_height: u64,
        reader: &LogReader,
    ) {
        match record {
            DecodedRecord::Safety(state) => {
                (self.safety_state, self.superseded_defect_count) = (Some(state), self.defects.len())
            }
            DecodedRecord::Chain(record) => {
                self.max_height = self.max_height.max(record.get_height());
                if record.get_height() > above_height {
                    reader.add_record(&record, location);
                    self.locations.push(location);
                }
            }
        }
    }
}

/// Returns the lowest `prior_height` for a successor of the segment `name` that [`is_skipped`] does not match. After a
/// restart (rule R4), all records of a segment can be below its own `prior_height`, unless that is 0.
pub(super) fn get_min_successor_height(name: SegmentName) -> u64 {
    name.prior_height.saturating_add(u64::from(name.prior_height > 0))
}

/// Whether an earlier open has continued the log without the records of the segment `name`. A restart (rule R4) may have
/// abandoned them since.
fn is_skipped(directory: &DataDirectory, name: SegmentName) -> Result<bool> {
    let names = SegmentName::list_segments(&directory.get_log_path())?;
    Ok(names.iter().any(|other| other.sequence > name.sequence && other.prior_height <= name.prior_height))
}

/// Returns the proposals and confirmations before the first invalid batch of `segment`, and the offset of that batch.
pub(super) fn list_chain_records(
    segment: &[u8],
    name: SegmentName,
    header: &SegmentHeader,
) -> (Vec<RecordLocation>, usize) {
    let (mut locations, mut offset) = (Vec::new(), SECTOR_BYTES);
    while let Some(length) = header.decode_batch_length(segment, offset)
        && let Some(records) = decode_batch(segment, name, offset + FRAME_BYTES, length)
    {
        let chain_records = records.iter().filter(|(record, _)| matches!(record, DecodedRecord::Chain(_)));
        locations.extend(chain_records.map(|(_, location)| location));
        offset += (FRAME_BYTES + length).next_multiple_of(SECTOR_BYTES);
    }
    (locations, offset)
}

/// Decodes the `length` bytes of records at `offset`. Proposals are returned without their bytes.
/// A batch is atomic: one invalid record invalidates it.
pub(super) fn decode_batch(
    segment: &[u8],
    name: SegmentName,
    mut offset: usize,
    length: usize,
) -> Option<Vec<(DecodedRecord, RecordLocation)>> {
    let end = Some(offset + length).filter(|end| *end <= segment.len())?;
    let mut records = Vec::new();
    while offset < end {
        let (record, length) = decode_record(&segment[offset..end], |_| Bytes::new())?;
        records
            .push((record, RecordLocation { segment: name, offset: offset as u64, length: length as u32 }));
        offset += length;
    }
    Some(records)
}

/// Whether an absent sector explains that there is no valid batch at `offset`.
fn is_unwritten_or_torn(header: &SegmentHeader, segment: &[u8], offset: usize) -> bool {
    let length = header.decode_batch_length(segment, offset).unwrap_or(0);
    match segment.get(offset..offset + (FRAME_BYTES + length).next_multiple_of(SECTOR_BYTES)) {
        Some(batch) => batch.chunks(SECTOR_BYTES).any(|sector| sector == [0; SECTOR_BYTES]),
        None => true,
    }
}
