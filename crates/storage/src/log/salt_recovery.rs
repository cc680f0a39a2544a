//! Makes a segment readable again whose header and first batch, the two sources of its salt, are both destroyed.
//!
//! Any batch frame determines the salt, but a payload can imitate one. The history has the offsets of real records,
//! and the sector after the padding that follows them starts a real batch.

use std::path::Path;

use bytes::Bytes;
use mesa_types::ChainId;

use super::format::{FRAME_BYTES, SECTOR_BYTES, SegmentHeader, SegmentName, decode_frame, decode_record};
use super::scan::decode_batch;
use super::{BlockLog, RecordLocation};
use crate::DataDirectory;
use crate::direct_io::{DirectReader, reset_unreadable_blocks};
use crate::error::Result;
use crate::files::NamedFile;
use crate::history::History;

impl BlockLog {
    /// Writes a new first batch into each such segment that a scan from `above_height` reads, in the log of a stopped
    /// node. The header stays damaged, so the segment's safety states still count as lost. It can be repeated.
    pub fn recover_salts(directory: &DataDirectory, above_height: u64) -> Result<()> {
        let (log_path, chain_id) = (directory.get_log_path(), directory.get_chain_id());
        for name in SegmentName::list_segments(&log_path)?.into_iter().rev() {
            let path = name.get_path(&log_path);
            if let Some(segment) = read_headerless_segment(&path)?
                && SegmentHeader::reconstruct(&segment, chain_id, name.sequence).is_none()
            {
                let heights = name.prior_height.min(above_height)..u64::MAX;
                let header = History::search_rows(directory, heights, |row| {
                    let location = row.get_proposal().filter(|location| location.segment == name);
                    Ok(location.and_then(|location| derive_header(&segment, location, chain_id)))
                })?;
                if let Some(header) = header {
                    reset_unreadable_blocks(&path, SECTOR_BYTES as u64..2 * SECTOR_BYTES as u64)?;
                    let file = NamedFile::open_writable(&path)?;
                    file.write_at(&header.encode_replacement_batch(), SECTOR_BYTES as u64)?;
                    file.sync_data()?;
                    tracing::warn!(path = %path.display(), "recovered the salt of a log segment");
                }
            }
            if name.prior_height <= above_height {
                break;
            }
        }
        Ok(())
    }
}

/// Returns the readable bytes of the segment at `path` if it exists and its header is damaged.
fn read_headerless_segment(path: &Path) -> Result<Option<Vec<u8>>> {
    let mut file = match DirectReader::open(path) {
        Err(error) if error.is_damage() => return Ok(None),
        result => result?,
    };
    match file.read_range(0, SECTOR_BYTES).and_then(|bytes| SegmentHeader::decode(bytes, path)) {
        Err(error) if error.is_damage() => file.read_readable_blocks().map(Some),
        result => result.map(|_| None),
    }
}

/// Derives the salt from the batch after that of `location`. The next batch must agree, since a frame may be damaged too.
fn derive_header(segment: &[u8], location: RecordLocation, chain_id: ChainId) -> Option<SegmentHeader> {
    let offset = find_next_batch(segment, location)?;
    let header = SegmentHeader::from_batch(segment, offset, chain_id, location.segment.sequence)?;
    let end = offset + FRAME_BYTES + header.decode_batch_length(segment, offset)?;
    header.decode_batch_length(segment, end.next_multiple_of(SECTOR_BYTES)).map(|_| header)
}

/// Returns the offset of the batch after the one that has the record at `location`, if valid records and padding lead to
/// it and its own records are valid.
fn find_next_batch(segment: &[u8], location: RecordLocation) -> Option<usize> {
    let get_length = |offset| Some(decode_record(segment.get(offset..)?, |_| Bytes::new())?.1);
    let mut end = location.offset as usize + get_length(location.offset as usize)?;
    while let Some(length) = get_length(end) {
        end += length;
    }
    // Without a zero frame, a damaged record may start at `end`, and the next sector may be in its payload.
    let offset = end.next_multiple_of(SECTOR_BYTES);
    segment
        .get(end..offset)
        .filter(|padding| padding.len() >= FRAME_BYTES && padding.iter().all(|byte| *byte == 0))?;
    let (length, _) = decode_frame(segment.get(offset..)?)?;
    decode_batch(segment, location.segment, offset + FRAME_BYTES, length)
        .filter(|records| !records.is_empty())?;
    Some(offset)
}

#[cfg(test)]
mod tests {
    use mesa_types::BlockId;

    use super::super::format::encode_proposal_record;
    use super::*;

    #[test]
    fn a_batch_in_the_payload_of_a_damaged_record_is_not_selected() {
        let encode_record = |proposal: &[u8]| encode_proposal_record(1, BlockId([1; 32]), proposal);
        let record = encode_record(&[1; 100]);
        let batch = [&(record.len() as u32).to_le_bytes()[..], &[1; 4], &record].concat();
        let location = RecordLocation { length: record.len() as u32, ..RecordLocation::default() };

        let padding = vec![0; SECTOR_BYTES - record.len()];
        assert_eq!(find_next_batch(&[&record[..], &padding, &batch].concat(), location), Some(SECTOR_BYTES));

        let mut damaged = encode_record(&[&padding[encode_record(&[]).len()..], &batch].concat());
        damaged[FRAME_BYTES] ^= 1;
        let segment = [record, damaged].concat();
        assert_eq!(segment[SECTOR_BYTES..], batch);
        assert_eq!(find_next_batch(&segment, location), None);
    }
}
