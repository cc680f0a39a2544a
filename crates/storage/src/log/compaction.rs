//! Replaces old segments of small blocks, which are mostly superseded safety states and certificates, by compacted ones.
//!
//! The compacted file is read back and published before the segment is removed. A crash therefore leaves the segment,
//! the compacted file or both. With both, readers use the segment, and it is compacted again.

use std::borrow::Cow;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;

use super::compacted::{CompactedSegment, encode_compacted};
use super::format::{DecodedRecord, SegmentHeader, SegmentName, decode_record};
use super::scan::list_chain_records;
use super::thinning::thin_records;
use super::{BlockLog, LogReader, RecordLocation};
use crate::DiskSpace;
use crate::background::{
    PacedWriter, StopSignal, WRITE_PIECE_BYTES, remove_file_gradually, run_at_low_priority,
};
use crate::direct_io::DirectReader;
use crate::error::{IoContext, Result, StorageError};
use crate::files::{self, NamedFile};

/// A segment with more bytes per height is mostly payloads, and is not even read.
const MAX_BYTES_PER_HEIGHT: u64 = 32 << 10;
const BYTES_PER_SECOND: u64 = 128 << 20;
/// More than a new segment takes, with its header and the safety state.
const NEW_SEGMENT_BYTES: u64 = 16 << 10;
/// Every compaction has the same temporary file, so the next one replaces what a crash leaves.
const TEMPORARY_FILE_STEM: &str = "compaction";

impl LogReader {
    /// Compacts the first segment from `next_sequence` that has at least `min_bytes`, small blocks and no record above
    /// `height`, and advances `next_sequence` past it. Returns whether there was one. After an error, the segment stays.
    pub(crate) fn compact_next_segment(
        &self,
        next_sequence: &mut u64,
        height: u64,
        min_bytes: u64,
        stop: &StopSignal,
    ) -> Result<bool> {
        let log_path = self.directory.get_log_path();
        let names = SegmentName::list_segments(&log_path)?;
        let names = &names[names.partition_point(|name| name.sequence < *next_sequence)..];
        for pair in names.windows(2).take_while(|pair| pair[1].prior_height <= height) {
            let (name, successor, path) = (pair[0], pair[1], pair[0].get_path(&log_path));
            *next_sequence = successor.sequence;
            let height_count = successor.prior_height.saturating_sub(name.prior_height);
            let lengths = min_bytes..=height_count.saturating_mul(MAX_BYTES_PER_HEIGHT);
            if !matches!(files::find_length(&path), Ok(Some(length)) if lengths.contains(&length)) {
                continue;
            }
            let compact =
                || compact_segment(&log_path, name, successor, Selection::Thinned, stop).map(|()| true);
            return run_at_low_priority("storage-compact", compact).add_context("compact", &path)?;
        }
        Ok(false)
    }
}

impl BlockLog {
    /// Rewrites the first segment without the records up to `height`, if it has some and the disk has the space for the
    /// others. If that is the current segment, the log continues in a new one.
    pub(crate) fn trim_first_segment(&mut self, height: u64, stop: &StopSignal) -> Result<()> {
        let names = SegmentName::list_segments(&self.path)?;
        let Some(&name) = names.first().filter(|name| name.prior_height < height) else { return Ok(()) };
        if !files::is_present(&name.get_path(&self.path))? {
            return Ok(());
        }
        if names.len() == 1 {
            // A failure would be permanent.
            if DiskSpace::measure(&self.path)?.available_bytes < NEW_SEGMENT_BYTES {
                return Ok(());
            }
            self.start_segment()?;
        }
        let successor = names.get(1).copied().unwrap_or(self.segment.name);
        match compact_segment(&self.path, name, successor, Selection::Above(height), stop) {
            Err(error) if error.is_out_of_space() || error.is_damage() => {
                tracing::debug!(%error, "cannot trim a log segment");
                Ok(())
            }
            result => result,
        }
    }
}

/// The records that a compacted segment keeps.
#[derive(Clone, Copy, PartialEq)]
enum Selection {
    Thinned,
    /// Those above a height, unchanged, because a start may replay them. The log is idle, so they may use the headroom.
    Above(u64),
}

fn compact_segment(
    log_path: &Path,
    name: SegmentName,
    successor: SegmentName,
    selection: Selection,
    stop: &StopSignal,
) -> Result<()> {
    let path = name.get_path(log_path);
    let segment = read_paced(&path, stop)?;
    let header = SegmentHeader::decode(&segment, &path)?;
    let (locations, actual) = list_chain_records(&segment, name, &header);
    // A damaged segment stays, because the records after the damage are still readable.
    let expected = successor.inspect_file(log_path)?.0.map_or(0, |header| header.previous_length);
    if actual as u64 != expected || actual > segment.len() {
        let reason = format!("its valid batches end at offset {actual}, expected {expected}");
        return Err(StorageError::from_corruption(&path, reason));
    }
    let records = match selection {
        Selection::Thinned => thin_records(&header.chain_id, &segment, &locations),
        Selection::Above(height) => {
            let records =
                locations.iter().map(|location| (*location, Cow::from(&segment[location.get_range()])));
            let is_expired = |bytes: &[u8]| match decode_record(bytes, |_| Bytes::new()) {
                Some((DecodedRecord::Chain(record), _)) => record.get_height() <= height,
                _ => false,
            };
            records.filter(|(_, bytes)| !is_expired(bytes)).collect()
        }
    };
    let bytes = encode_compacted(&path, header, actual as u64, &records)?;
    let file = NamedFile::create_temporary(&log_path.join(TEMPORARY_FILE_STEM))?;
    let result = PacedWriter::new(&file, BYTES_PER_SECOND, stop).and_then(|mut writer| {
        writer.keeps_headroom = selection == Selection::Thinned;
        writer.append_bytes(&bytes)?;
        writer.finish()?;
        file.sync_data()?;
        verify_records(&file.path, name, &records)
    });
    if result.is_err() {
        return result.and(files::remove_file(&file.path));
    }
    file.publish_file(&name.get_compacted_path(log_path))?;
    remove_file_gradually(&path)
}

/// Reads a file in pieces, so that an fdatasync of the log does not queue behind all of it.
fn read_paced(path: &Path, stop: &StopSignal) -> Result<Vec<u8>> {
    let (mut file, start_time) = (DirectReader::open(path)?, Instant::now());
    let length = file.get_length()? as usize;
    let mut bytes = Vec::with_capacity(length);
    for offset in (0..length).step_by(WRITE_PIECE_BYTES) {
        stop.sleep_until(start_time + Duration::from_secs_f64(offset as f64 / BYTES_PER_SECOND as f64))?;
        bytes.extend_from_slice(file.read_range(offset as u64, WRITE_PIECE_BYTES.min(length - offset))?);
    }
    Ok(bytes)
}

/// Checks that the compacted file at `path` has exactly `records`.
fn verify_records(path: &Path, name: SegmentName, records: &[(RecordLocation, Cow<'_, [u8]>)]) -> Result<()> {
    let mut expected = records.iter().map(|(location, record)| (*location, &record[..]));
    let mut is_equal = true;
    for group in CompactedSegment::open(path, name)?.iter_groups() {
        is_equal &= group?.iter_records().all(|actual| Some(actual) == expected.next());
    }
    match is_equal && expected.next().is_none() {
        true => Ok(()),
        false => Err(StorageError::from_corruption(path, "its records differ from those of the segment")),
    }
}
