//! The row that locates a block, and the table of chunks that locates its receipts and entries.

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use mesa_types::{Block, BlockId, PayloadBuilder, ReceiptList, Slot};

use super::derivation::Derivation;
use crate::ChainPosition;
use crate::checksum::{compute_checksum, extend_checksum};
use crate::error::{Result, StorageError};
use crate::files::encode;
use crate::log::RecordLocation;

pub(super) const ROWS_FILE: &str = "rows";
pub(super) const ROW_BYTES: usize = 109;
pub(super) const CHUNK_RECEIPTS: usize = 32;
/// The bytes from `metadata_bytes` through `is_payload_in_log`. A derived block has its derivation and the tag there.
const DERIVATION_RANGE: Range<usize> = 64..77;
const DERIVATION_TAG: u8 = 2;

/// A row is its Borsh encoding and a CRC-32C that is seeded with the height.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    #[borsh(skip)]
    pub height: u64,
    /// Present if the block has no data. The three lengths are then 0.
    #[borsh(skip)]
    pub derivation: Option<Derivation>,
    pub slot: Slot,
    pub timestamp_ms: u64,
    pub block_id: BlockId,
    /// The number of receipts in the volume's earlier blocks.
    pub first_ordinal: u32,
    pub receipt_count: u32,
    pub data_offset: u64,
    pub metadata_bytes: u32,
    pub receipts_bytes: u32,
    pub payload_bytes: u32,
    pub is_payload_in_log: bool,
    /// The proposal, or all zero if the log did not have it.
    pub proposal: RecordLocation,
}

impl Row {
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = encode(self);
        if let Some(derivation) = self.derivation {
            bytes[DERIVATION_RANGE].copy_from_slice(&encode(&(derivation, DERIVATION_TAG)));
        }
        bytes.extend_from_slice(&extend_checksum(self.height as u32, &bytes).to_le_bytes());
        bytes
    }

    /// Decodes the `ROW_BYTES` of the row of `height`, which were read from `path`.
    pub fn decode(height: u64, bytes: &[u8], path: &Path) -> Result<Self> {
        let (body, checksum) = bytes.split_at(ROW_BYTES - 4);
        let (mut fields, mut derivation) = ([0; ROW_BYTES - 4], None);
        fields.copy_from_slice(body);
        if let [encoded @ .., DERIVATION_TAG] = &body[DERIVATION_RANGE] {
            derivation = borsh::from_slice(encoded).ok();
            fields[DERIVATION_RANGE].fill(0);
        }
        // At one height a zeroed row has a valid checksum, but every block has a receipt.
        let row = borsh::from_slice(&fields).ok().filter(|row: &Self| {
            row.receipt_count > 0 && extend_checksum(height as u32, body).to_le_bytes() == checksum
        });
        row.map(|row| Self { height, derivation, ..row }).ok_or_else(|| {
            StorageError::from_corruption(path, format!("the row of height {height} is invalid"))
        })
    }

    /// Returns the offset in `data` at which the block ends.
    pub fn get_data_end(&self) -> u64 {
        if self.derivation.is_some() {
            return self.data_offset;
        }
        let payload_bytes = if self.is_payload_in_log { 0 } else { self.payload_bytes };
        self.get_receipts_offset() + u64::from(self.receipts_bytes) + u64::from(payload_bytes)
    }

    pub fn get_position(&self, height: u64) -> ChainPosition {
        ChainPosition { slot: self.slot, height, block_id: self.block_id, timestamp_ms: self.timestamp_ms }
    }

    pub fn get_proposal(&self) -> Option<RecordLocation> {
        (self.proposal != RecordLocation::default()).then_some(self.proposal)
    }

    pub fn get_chunks_offset(&self) -> u64 {
        self.data_offset + u64::from(self.metadata_bytes)
    }

    pub fn get_receipts_offset(&self) -> u64 {
        self.get_chunks_offset()
            + ((self.receipt_count as usize).div_ceil(CHUNK_RECEIPTS) * size_of::<Chunk>()) as u64
    }
}

/// A checksummed range of a block's receipts or payload.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Extent {
    pub offset: u32,
    pub length: u32,
    pub checksum: u32,
}

impl Extent {
    /// Describes the `length` bytes of `section` at `offset`, and advances `offset` past them.
    fn take_from(section: &[u8], offset: &mut usize, length: usize) -> Self {
        let start = std::mem::replace(offset, *offset + length);
        Self {
            offset: start as u32,
            length: length as u32,
            checksum: compute_checksum(&section[start..*offset]),
        }
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Chunk {
    pub receipts: Extent,
    pub entries: Extent,
}

pub(super) fn compute_chunks(block: &Block, receipts: &ReceiptList) -> Vec<Chunk> {
    let (mut receipt_iterator, mut entry_iterator) = (receipts.iter(), block.iter_entries());
    let (mut receipt_offset, mut entry_offset) = (0, 0);
    let build_chunk = |_| {
        let receipt_bytes =
            receipt_iterator.by_ref().take(CHUNK_RECEIPTS).map(|receipt| receipt.as_bytes().len()).sum();
        let entries = entry_iterator.by_ref().take(CHUNK_RECEIPTS);
        let entry_bytes = entries.map(|entry| entry.len() + PayloadBuilder::FRAME_OVERHEAD_BYTES).sum();
        Chunk {
            receipts: Extent::take_from(receipts.as_bytes(), &mut receipt_offset, receipt_bytes),
            entries: Extent::take_from(block.get_payload(), &mut entry_offset, entry_bytes),
        }
    };
    (0..receipts.len().div_ceil(CHUNK_RECEIPTS)).map(build_chunk).collect()
}
