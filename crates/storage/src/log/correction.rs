//! Corrects a proposal's record that has one changed byte outside its payload, in the log of a stopped node.
//!
//! The history still reads such a block, but a scan drops its batch. The history supplies the record's location and
//! block id, and the record's CRC determines the byte.

use bytes::Bytes;
use mesa_types::BlockId;

use super::format::{DecodedRecord, FRAME_BYTES, decode_record};
use super::{BlockLog, LogRecord};
use crate::DataDirectory;
use crate::checksum::{compute_checksum, compute_prefix};
use crate::direct_io::DirectReader;
use crate::error::Result;
use crate::files::NamedFile;
use crate::history::History;

impl BlockLog {
    /// Corrects the records of the history's blocks above `above_height`, in place. `decode_block_id` must return the id
    /// of an encoded proposal only if its payload matches its header. An interrupted call can be repeated.
    pub fn correct_proposals(
        directory: &DataDirectory,
        above_height: u64,
        decode_block_id: impl Fn(Bytes) -> Option<BlockId>,
    ) -> Result<()> {
        let (reader, _) = Self::read_records(directory, above_height)?;
        History::visit_rows(directory, above_height, |row| {
            let Some(location) = row.get_proposal().filter(|_| reader.get_location(&row.block_id).is_none())
            else {
                return Ok(());
            };
            let path = location.segment.get_path(&directory.get_log_path());
            let read_record = |mut file: DirectReader| {
                file.read_range(location.offset, location.length as usize).map(<[u8]>::to_vec)
            };
            let mut record = match DirectReader::open(&path).and_then(read_record) {
                Err(error) if error.is_damage() => return Ok(()),
                result => result?,
            };
            let Some((index, mask)) = locate_byte_error(&record, row.payload_bytes as usize) else {
                return Ok(());
            };
            record[index] ^= mask;
            if let Some((DecodedRecord::Chain(decoded), _)) = decode_record(&record, Bytes::copy_from_slice)
                && let LogRecord::Proposal { block_id, height, bytes } = *decoded
                && (block_id, height) == (row.block_id, row.height)
                && decode_block_id(bytes) == Some(block_id)
            {
                let file = NamedFile::open_writable(&path)?;
                file.write_at(&record[index..=index], location.offset + index as u64)?;
                file.sync_data()?;
                tracing::warn!(height, path = %path.display(), "corrected one byte of a log record");
            }
            Ok(())
        })
    }
}

/// Returns the index and the XOR mask of a byte before the last `payload_length` ones that explains an invalid `record`.
fn locate_byte_error(record: &[u8], payload_length: usize) -> Option<(usize, u8)> {
    let (frame, body) = record.split_at_checked(FRAME_BYTES)?;
    let expected: [u8; FRAME_BYTES] = bytemuck::cast([body.len() as u32, compute_checksum(body)]);
    let masks: [u8; FRAME_BYTES] = std::array::from_fn(|index| frame[index] ^ expected[index]);
    let mut differences = masks.into_iter().enumerate().filter(|(_, mask)| *mask != 0);
    let first_difference = differences.next()?;
    if differences.next().is_none() {
        return Some(first_difference);
    }
    let [_, checksum_difference]: [u32; 2] = bytemuck::cast(masks);
    let mut mask = compute_prefix(checksum_difference, payload_length);
    (FRAME_BYTES..record.len().checked_sub(payload_length)?).rev().find_map(|index| {
        mask = compute_prefix(mask, 1);
        Some((index, u8::try_from(mask).ok()?))
    })
}

#[cfg(test)]
mod tests {
    use super::super::format::encode_proposal_record;
    use super::*;

    #[test]
    fn every_change_of_one_byte_before_the_payload_is_located() {
        for payload_length in [0, 100] {
            let mut record = encode_proposal_record(7, BlockId([3; 32]), &vec![5; 600 + payload_length]);
            assert_eq!(locate_byte_error(&record, payload_length), None);
            for index in 0..record.len() {
                for mask in 1..=u8::MAX {
                    record[index] ^= mask;
                    let expected = (index < record.len() - payload_length).then_some((index, mask));
                    assert_eq!(locate_byte_error(&record, payload_length), expected);
                    record[index] ^= mask;
                }
            }
        }
    }
}
