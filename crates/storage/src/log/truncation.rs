//! Invalidates the records above a height in the log of a stopped node.
//!
//! Only their frames are overwritten. Lower records may follow them, and the history refers to those by offset.

use super::format::{FRAME_BYTES, SECTOR_BYTES, SegmentHeader};
use super::scan::LogScan;
use super::{ActiveSegment, BlockLog, LogReader, LogReplay, SequentialLogReader, StoredSafetyState};
use crate::DataDirectory;
use crate::direct_io::{AppendBuffer, DirectReader};
use crate::error::Result;
use crate::files::NamedFile;

impl BlockLog {
    /// Whether the log has a proposal or a confirmation above `height`.
    pub(crate) fn has_records_above(directory: &DataDirectory, height: u64) -> Result<bool> {
        Ok(!LogScan::read(directory, height, &LogReader::new(directory))?.locations.is_empty())
    }

    /// Invalidates the records above `last_height`, and the safety state, which may name them. A replay from
    /// `base_height` still reads the others. An interrupted call can be repeated.
    pub(crate) fn truncate_records(
        directory: &DataDirectory,
        base_height: u64,
        last_height: u64,
    ) -> Result<()> {
        let (log_path, reader) = (directory.get_log_path(), LogReader::new(directory));
        let scan = LogScan::read(directory, last_height, &reader)?;
        let Some(first) = scan.locations.first() else { return Ok(()) };
        let path = first.segment.get_path(&log_path);
        let segment = DirectReader::open(&path)?.read_readable_blocks()?;
        let header = SegmentHeader::decode(&segment, &path).or_else(|error| {
            SegmentHeader::reconstruct(&segment, directory.get_chain_id(), first.segment.sequence)
                .ok_or(error)
        })?;
        let batch_offset = (0..first.offset as usize)
            .step_by(SECTOR_BYTES)
            .rfind(|offset| header.decode_batch_length(&segment, *offset).is_some())
            .expect("a scanned record is in a batch");
        let mut locations = LogScan::read(directory, base_height, &reader)?.locations;
        locations.retain(|other| {
            (other.segment.sequence, other.offset) > (first.segment.sequence, batch_offset as u64)
        });

        // The new segment comes first, so that no earlier safety state is ever the latest one.
        let reason = format!("the log was truncated to height {last_height}");
        let (state, buffer) = (StoredSafetyState::Lost { reason }, &mut AppendBuffer::default());
        ActiveSegment::create_first(directory, scan.next_sequence, scan.max_height, &state, buffer)?;
        // An invalid record hides its whole batch from a replay, so the lower records from there on are logged again.
        let (mut log, _) = Self::open(directory, u64::MAX)?;
        let records =
            LogReplay { reader: SequentialLogReader::new(reader), locations: locations.into_iter() };
        for record in records {
            let record = record?;
            if record.get_height() <= last_height {
                log.append_records(&[record])?;
            }
        }
        for locations in scan.locations.chunk_by(|left, right| left.segment == right.segment) {
            let file = NamedFile::open_writable(&locations[0].segment.get_path(&log_path))?;
            locations.iter().try_for_each(|location| file.write_at(&[0; FRAME_BYTES], location.offset))?;
            file.sync_data()?;
        }
        Ok(())
    }
}
