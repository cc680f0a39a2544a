//! Checks of the segments below the snapshot, which a start does not scan but the history refers to.

use std::io::ErrorKind;
use std::ops::Range;
use std::path::Path;

use rustc_hash::FxHashMap;

use super::compacted::CompactedSegment;
use super::format::{SECTOR_BYTES, SegmentHeader, SegmentName};
use super::{LogReader, RecordLocation};
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};

/// A validator that catches up logs blocks out of order, so a segment can have some below its `prior_height`.
const REORDERED_BLOCKS: u64 = 16_384;

/// The lengths of the segments.
pub(crate) struct SegmentSurvey {
    lengths: FxHashMap<SegmentName, u64>,
    /// The heights of the segments that are missing or that no successor shows to be complete, ascending.
    pub suspect_heights: Vec<Range<u64>>,
}

impl SegmentSurvey {
    pub fn has_record(&self, location: &RecordLocation) -> bool {
        self.lengths
            .get(&location.segment)
            .is_some_and(|length| location.offset + u64::from(location.length) <= *length)
    }
}

impl SegmentName {
    /// Returns the segment's header if it is readable, and the segment offset up to which the file has the records.
    pub(super) fn inspect_file(&self, log_path: &Path) -> Result<(Option<SegmentHeader>, u64)> {
        let path = self.get_path(log_path);
        match DirectReader::open(&path) {
            Ok(mut file) => {
                let header =
                    file.read_range(0, SECTOR_BYTES).and_then(|bytes| SegmentHeader::decode(bytes, &path));
                Ok((header.ok(), file.get_length()?))
            }
            Err(StorageError::Io { kind: ErrorKind::NotFound, .. }) => {
                match CompactedSegment::open(&self.get_compacted_path(log_path), *self) {
                    Ok(segment) => Ok((Some(segment.index.header), segment.compute_stored_length()?)),
                    Err(error) if error.is_damage() => Ok((None, 0)),
                    Err(error) => Err(error),
                }
            }
            Err(error) => Err(error),
        }
    }
}

impl LogReader {
    /// Compares the length of each segment with the one that its successor's header records. It reads only headers.
    pub(crate) fn inspect_segments(&self) -> Result<SegmentSurvey> {
        let log_path = self.directory.get_log_path();
        let mut survey = SegmentSurvey { lengths: FxHashMap::default(), suspect_heights: Vec::new() };
        let mut add_suspect = |prior_height: u64, end: u64| {
            let start = prior_height.saturating_sub(REORDERED_BLOCKS);
            match survey.suspect_heights.last_mut().filter(|last| last.end >= start) {
                Some(last) => last.end = last.end.max(end),
                None => survey.suspect_heights.push(start..end),
            }
        };
        let mut previous: Option<(SegmentName, u64)> = None;
        for name in SegmentName::list_segments(&log_path)? {
            let (header, length) = name.inspect_file(&log_path)?;
            let is_previous_complete = previous.zip(header).is_some_and(|((previous, length), header)| {
                previous.sequence + 1 == name.sequence && (1..=length).contains(&header.previous_length)
            });
            if !is_previous_complete {
                add_suspect(previous.map_or(0, |(previous, _)| previous.prior_height), name.prior_height + 1);
            }
            survey.lengths.insert(name, length);
            previous = Some((name, length));
        }
        add_suspect(previous.map_or(0, |(last, _)| last.prior_height), u64::MAX);
        Ok(survey)
    }
}
