//! The encoding of log segments: a header sector, then batches of records that each start on a sector.
//!
//! ```text
//! segment = header, padded to 512 bytes || batch ...          named SEQUENCE-HEIGHT.segment, about 128 MiB
//! batch   = length:u32 || crc(salt, offset, length):u32 || record ... , padded to 512 bytes
//! record  = length:u32 || crc:u32 || tag:u8 || fields
//! ```
//!
//! The header holds the chain id, a random salt and the previous segment's length. No earlier segment has a record
//! above `HEIGHT`, and each segment starts with the latest signer state, so a start reads only the segments above its
//! snapshot. The unsynced file `watermark` holds the end of the last synced batch. A start rewrites and syncs the bytes
//! beyond it, because after a failed `fdatasync` they may exist only in the page cache.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mesa_types::{BlockId, ChainId, Confirmation};

use super::{LogRecord, StoredSafetyState};
use crate::checksum::{compute_checksum, compute_prefix};
use crate::direct_io::AppendBuffer;
use crate::error::Result;
use crate::files::{self, Metadata};

/// The unit that a device writes either completely or not at all.
pub(super) const SECTOR_BYTES: usize = 512;
/// `length:u32 || checksum:u32`, which starts both a batch and a record.
pub(super) const FRAME_BYTES: usize = 8;
/// The offset of a proposal's bytes in its record: the frame, the tag, the height and the block id.
pub(super) const PROPOSAL_PREFIX_BYTES: usize = FRAME_BYTES + 1 + 8 + 32;
const SEGMENT_HEADER_BYTES: usize = 80;
/// An empty file that earlier releases wrote. Its name parses as that of the first segment.
const DOWNGRADE_GUARD_FILE: &str = "0000000000000-0.segment";

/// The name of a segment file.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub(crate) struct SegmentName {
    pub sequence: u64,
    /// No record in an earlier segment is above this height, so a listing shows where a scan must start.
    pub prior_height: u64,
}

impl SegmentName {
    pub fn get_path(&self, directory: &Path) -> PathBuf {
        directory.join(format!("{:012}-{:016}.segment", self.sequence, self.prior_height))
    }

    pub fn get_compacted_path(&self, directory: &Path) -> PathBuf {
        self.get_path(directory).with_extension("compacted")
    }

    /// Returns the segments in `directory`, compacted or not, oldest first.
    pub fn list_segments(directory: &Path) -> Result<Vec<Self>> {
        let parse_name = |name: &String| {
            let stem = name.strip_suffix(".segment").or(name.strip_suffix(".compacted"))?;
            let (sequence, prior_height) = stem.split_once('-')?;
            Some(Self { sequence: sequence.parse().ok()?, prior_height: prior_height.parse().ok()? })
        };
        let mut names: Vec<_> = files::list_names(directory)?
            .iter()
            .filter(|name| *name != DOWNGRADE_GUARD_FILE)
            .filter_map(parse_name)
            .collect();
        names.dedup();
        Ok(names)
    }
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(super) struct SegmentHeader {
    pub chain_id: ChainId,
    pub sequence: u64,
    /// Random. It seeds the batch checksums, so that no payload can contain a valid batch frame.
    pub salt: u64,
    /// The end of the last batch in the preceding segment.
    pub previous_length: u64,
    /// Damage in segments below this sequence has already been reported.
    pub first_intact_sequence: u64,
}

impl Metadata for SegmentHeader {
    const MAGIC: &'static [u8; 8] = b"MESABLOG";
}

impl SegmentHeader {
    pub fn decode(segment: &[u8], path: &Path) -> Result<Self> {
        Self::decode_framed(&segment[..segment.len().min(SEGMENT_HEADER_BYTES)], path)
    }

    /// Derives a header that validates the batches of `segment` from its first batch, which has exactly one safety state
    /// and so no payload. `previous_length` and `first_intact_sequence` are unknown, and 0.
    pub fn reconstruct(segment: &[u8], chain_id: ChainId, sequence: u64) -> Option<Self> {
        let (length, _) = decode_frame(segment.get(SECTOR_BYTES..)?)?;
        let (record, record_length) =
            decode_record(&segment[SECTOR_BYTES + FRAME_BYTES..], |_| Bytes::new())?;
        if record_length != length || !matches!(record, DecodedRecord::Safety(_)) {
            return None;
        }
        Self::from_batch(segment, SECTOR_BYTES, chain_id, sequence)
    }

    /// Like [`Self::reconstruct`], from the batch frame at `offset`, which must not be part of a payload.
    pub fn from_batch(segment: &[u8], offset: usize, chain_id: ChainId, sequence: u64) -> Option<Self> {
        let (length, checksum) = decode_frame(segment.get(offset..)?)?;
        let header = Self { chain_id, sequence, salt: 0, previous_length: 0, first_intact_sequence: 0 };
        // A CRC is linear, so every salt that yields this batch's checksum also yields those of the others.
        let difference = checksum ^ header.compute_batch_checksum(offset, length);
        Some(Self { salt: compute_prefix(difference, size_of::<[u64; 3]>()).into(), ..header })
    }

    fn compute_batch_checksum(&self, offset: usize, length: usize) -> u32 {
        compute_checksum(bytemuck::bytes_of(&[self.salt, offset as u64, length as u64]))
    }

    /// Returns the length of the records of the batch at `offset`, if a valid batch frame is there.
    pub fn decode_batch_length(&self, segment: &[u8], offset: usize) -> Option<usize> {
        let (length, checksum) = decode_frame(segment.get(offset..)?)?;
        (length > 0 && checksum == self.compute_batch_checksum(offset, length)).then_some(length)
    }
}

/// The end of the last batch whose fdatasync has returned. The file is itself never synced, so it can only lag.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(super) struct Watermark {
    pub sequence: u64,
    pub length: u64,
}

impl Metadata for Watermark {
    const MAGIC: &'static [u8; 8] = b"MESAMARK";
}

/// The start of a record's body. Opaque bytes follow it, up to the end of the record.
#[derive(BorshSerialize, BorshDeserialize)]
enum RecordPrefix {
    Proposal { height: u64, block_id: BlockId },
    SafetyState,
    Confirmation { height: u64, confirmation: Box<Confirmation> },
    GenesisState,
    LostState { reason: String },
}

pub(super) enum DecodedRecord {
    Chain(Box<LogRecord>),
    Safety(StoredSafetyState),
}

pub(super) fn decode_frame(bytes: &[u8]) -> Option<(usize, u32)> {
    let [length, checksum]: [u32; 2] = bytemuck::pod_read_unaligned(bytes.get(..FRAME_BYTES)?);
    Some((length as usize, checksum))
}

/// Decodes the record at the start of `bytes`. Returns it with its length, or `None` if it is invalid.
/// `keep_proposal` converts the bytes of a proposal.
pub(super) fn decode_record(
    bytes: &[u8],
    keep_proposal: impl FnOnce(&[u8]) -> Bytes,
) -> Option<(DecodedRecord, usize)> {
    let (length, checksum) = decode_frame(bytes)?;
    let mut body = bytes[FRAME_BYTES..].get(..length).filter(|body| compute_checksum(body) == checksum)?;
    let record = match RecordPrefix::deserialize(&mut body).ok()? {
        RecordPrefix::Proposal { height, block_id } => DecodedRecord::Chain(Box::new(LogRecord::Proposal {
            block_id,
            height,
            bytes: keep_proposal(body),
        })),
        RecordPrefix::Confirmation { height, confirmation } => {
            DecodedRecord::Chain(Box::new(LogRecord::Confirmation { height, confirmation: *confirmation }))
        }
        RecordPrefix::SafetyState => {
            DecodedRecord::Safety(StoredSafetyState::Intact(Bytes::copy_from_slice(body)))
        }
        RecordPrefix::GenesisState => DecodedRecord::Safety(StoredSafetyState::Genesis),
        RecordPrefix::LostState { reason } => DecodedRecord::Safety(StoredSafetyState::Lost { reason }),
    };
    Some((record, FRAME_BYTES + length))
}

/// Returns the record of `proposal`, with its frame.
pub(super) fn encode_proposal_record(height: u64, block_id: BlockId, proposal: &[u8]) -> Vec<u8> {
    let body = [&files::encode(&RecordPrefix::Proposal { height, block_id }), proposal].concat();
    [&encode_frame(&body)[..], &body].concat()
}

fn encode_frame(body: &[u8]) -> [u8; FRAME_BYTES] {
    bytemuck::cast([body.len() as u32, compute_checksum(body)])
}

/// Encodes one batch at the end of a segment.
pub(super) struct BatchEncoder<'a> {
    buffer: &'a mut AppendBuffer,
    offset: u64,
}

impl<'a> BatchEncoder<'a> {
    pub fn new(buffer: &'a mut AppendBuffer) -> Self {
        let offset = buffer.get_offset();
        buffer.push(&[0; FRAME_BYTES]);
        Self { buffer, offset }
    }

    pub fn get_length(&self) -> usize {
        (self.buffer.get_offset() - self.offset) as usize
    }

    pub fn push_record(&mut self, record: &LogRecord) {
        match record {
            LogRecord::Proposal { block_id, height, bytes } => {
                self.push_parts(RecordPrefix::Proposal { height: *height, block_id: *block_id }, &[bytes])
            }
            LogRecord::ProposalParts { block_id, height, prefix, payload } => self.push_parts(
                RecordPrefix::Proposal { height: *height, block_id: *block_id },
                &[prefix, payload],
            ),
            LogRecord::SafetyState(bytes) => self.push_parts(RecordPrefix::SafetyState, &[bytes]),
            LogRecord::Confirmation { height, confirmation } => {
                let confirmation = Box::new(confirmation.clone());
                self.push_parts(RecordPrefix::Confirmation { height: *height, confirmation }, &[])
            }
        }
    }

    pub fn push_safety_state(&mut self, state: &StoredSafetyState) {
        match state {
            StoredSafetyState::Genesis => self.push_parts(RecordPrefix::GenesisState, &[]),
            StoredSafetyState::Intact(bytes) => self.push_parts(RecordPrefix::SafetyState, &[bytes]),
            StoredSafetyState::Lost { reason } => {
                self.push_parts(RecordPrefix::LostState { reason: reason.clone() }, &[])
            }
        }
    }

    fn push_parts(&mut self, prefix: RecordPrefix, parts: &[&[u8]]) {
        let offset = self.buffer.get_offset();
        [&[0; FRAME_BYTES][..], &files::encode(&prefix)]
            .iter()
            .chain(parts)
            .for_each(|part| self.buffer.push(part));
        let (frame, body) = self.buffer.get_pushed_bytes(offset).split_at_mut(FRAME_BYTES);
        frame.copy_from_slice(&encode_frame(body));
    }

    /// Frames the batch and pads it to whole sectors.
    pub fn finish_batch(self, header: &SegmentHeader) {
        let length = self.get_length() - FRAME_BYTES;
        let frame = [length as u32, header.compute_batch_checksum(self.offset as usize, length)];
        self.buffer.get_pushed_bytes(self.offset)[..FRAME_BYTES].copy_from_slice(bytemuck::bytes_of(&frame));
        pad_to_sector(self.buffer);
    }
}

pub(super) fn pad_to_sector(buffer: &mut AppendBuffer) {
    let offset = buffer.get_offset() as usize;
    buffer.push(&[0; SECTOR_BYTES][..offset.next_multiple_of(SECTOR_BYTES) - offset]);
}
