//! The two files of a volume that hold its blocks: `rows`, with one fixed-size row per height, and `data`.
//!
//! A block's data is `metadata || chunk table || receipts`, followed by the payload only if the log does not have
//! it. A chunk covers 32 receipts and their entries, so one receipt is read and verified without the whole block.

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::{Pod, Zeroable};
use bytes::Bytes;
use mesa_types::block::Entries;
use mesa_types::{
    Block, BlockId, BlockResult, ChainId, Confirmation, PayloadBuilder, ReceiptList, ReceiptView, Slot,
};

use super::chunk_cache::{ChunkCache, ChunkContent};
use super::data_file::DataFile;
use crate::checksum::{compute_checksum, extend_checksum};
use crate::error::{Result, StorageError};
use crate::files::{Metadata, NamedFile, encode};
use crate::log::RecordLocation;
use crate::{BlockSummary, ChainPosition, LogReader, StoredBlock, TransactionRecord};

const CHUNK_RECEIPTS: usize = 32;
const ROW_BYTES: usize = 109;
/// The length of the payload suffix that is compared with the end of the logged proposal.
const PAYLOAD_PROBE_BYTES: usize = 256;

/// The parts of a block that history stores.
#[derive(Clone, Copy)]
pub(crate) struct BlockParts<'a> {
    pub block: &'a Block,
    pub result: &'a BlockResult,
    pub receipts: &'a ReceiptList,
    pub confirmation: Option<&'a Confirmation>,
}

/// A row is its Borsh encoding and a CRC-32C that is seeded with the height.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub(crate) struct Row {
    pub slot: Slot,
    pub timestamp_ms: u64,
    pub block_id: BlockId,
    /// The number of receipts in the volume's earlier blocks.
    pub first_ordinal: u32,
    pub receipt_count: u32,
    data_offset: u64,
    metadata_bytes: u32,
    receipts_bytes: u32,
    payload_bytes: u32,
    is_payload_in_log: bool,
    /// The proposal, or all zero if the log did not have it.
    proposal: RecordLocation,
}

impl Row {
    pub fn get_position(&self, height: u64) -> ChainPosition {
        ChainPosition { slot: self.slot, height, block_id: self.block_id, timestamp_ms: self.timestamp_ms }
    }

    pub fn get_proposal(&self) -> Option<RecordLocation> {
        (self.proposal != RecordLocation::default()).then_some(self.proposal)
    }

    fn get_chunks_offset(&self) -> u64 {
        self.data_offset + u64::from(self.metadata_bytes)
    }

    fn get_receipts_offset(&self) -> u64 {
        self.get_chunks_offset()
            + ((self.receipt_count as usize).div_ceil(CHUNK_RECEIPTS) * size_of::<Chunk>()) as u64
    }
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockMetadata {
    pub summary: BlockSummary,
    pub confirmation: Option<Confirmation>,
    receipts_checksum: u32,
}

impl Metadata for BlockMetadata {
    const MAGIC: &'static [u8; 8] = b"MESABLCK";
}

/// A checksummed range of a block's receipts or payload.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Extent {
    offset: u32,
    length: u32,
    checksum: u32,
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
struct Chunk {
    receipts: Extent,
    entries: Extent,
}

fn compute_chunks(block: &Block, receipts: &ReceiptList) -> Vec<Chunk> {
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

pub(super) struct BlockFiles {
    pub first_height: u64,
    data: DataFile,
    rows: NamedFile,
    chain_id: ChainId,
    log: LogReader,
}

impl BlockFiles {
    /// Opens the files and cuts them to the durable `block_count` and `data_length`.
    pub fn open(
        directory: &Path,
        chain_id: ChainId,
        log: LogReader,
        heights: Range<u64>,
        data_length: u64,
    ) -> Result<Self> {
        let rows = NamedFile::open_writable(&directory.join("rows"))?;
        let data = NamedFile::open_writable(&directory.join("data"))?;
        for (file, length) in
            [(&rows, (heights.end - heights.start) * ROW_BYTES as u64), (&data, data_length)]
        {
            match file.get_length()? {
                actual if actual < length => {
                    return Err(StorageError::from_corruption(
                        &file.path,
                        format!("the file has {actual} bytes, expected {length}"),
                    ));
                }
                actual if actual > length => file.set_length(length)?,
                _ => {}
            }
        }
        let data = DataFile::new(data, data_length)?;
        Ok(Self { first_height: heights.start, data, rows, chain_id, log })
    }

    pub fn get_data_length(&self) -> u64 {
        self.data.get_length()
    }

    /// Makes both files durable. Unless `expects_more_blocks`, it frees the write buffer.
    pub fn sync_data(&self, expects_more_blocks: bool) -> Result<()> {
        self.data.sync_data(expects_more_blocks)?;
        self.rows.sync_data()
    }

    /// Returns the logged proposal of `block`, and whether it ends with the payload.
    fn find_proposal(&self, block: &Block) -> Option<(RecordLocation, bool)> {
        let location = self.log.get_location(&block.get_id())?;
        let probe = &block.get_payload()[block.get_payload().len().saturating_sub(PAYLOAD_PROBE_BYTES)..];
        let read_suffix = || {
            location.get_suffix_offset(block.get_payload().len())?;
            self.log.read_range(&location, location.get_suffix_offset(probe.len())?, probe.len()).ok()
        };
        Some((location, !probe.is_empty() && read_suffix().is_some_and(|suffix| suffix == probe)))
    }

    /// Appends a block's data. Unless `may_use_log`, it includes the payload.
    pub fn write_data(&self, parts: BlockParts<'_>, first_ordinal: u32, may_use_log: bool) -> Result<Row> {
        let BlockParts { block, result, receipts, confirmation } = parts;
        let (proposal, is_payload_in_log) =
            may_use_log.then(|| self.find_proposal(block)).flatten().unwrap_or_default();
        let metadata = BlockMetadata {
            summary: BlockSummary { header: *block.get_header(), result: *result },
            confirmation: confirmation.cloned(),
            receipts_checksum: compute_checksum(receipts.as_bytes()),
        };
        let mut prefix = metadata.encode_framed();
        let row = Row {
            slot: block.get_header().slot,
            timestamp_ms: block.get_header().timestamp_ms,
            block_id: block.get_id(),
            first_ordinal,
            receipt_count: receipts.len() as u32,
            data_offset: self.data.get_length(),
            metadata_bytes: prefix.len() as u32,
            receipts_bytes: receipts.as_bytes().len() as u32,
            payload_bytes: block.get_payload().len() as u32,
            is_payload_in_log,
            proposal,
        };
        prefix.extend_from_slice(bytemuck::cast_slice(&compute_chunks(block, receipts)));
        let payload: &[u8] = if is_payload_in_log { &[] } else { block.get_payload() };
        for bytes in [prefix.as_slice(), receipts.as_bytes(), payload] {
            self.data.append_bytes(bytes)?;
        }
        Ok(row)
    }

    pub fn write_row(&self, height: u64, row: &Row) -> Result<()> {
        let mut bytes = encode(row);
        bytes.extend_from_slice(&extend_checksum(height as u32, &bytes).to_le_bytes());
        self.rows.write_at(&bytes, (height - self.first_height) * ROW_BYTES as u64)
    }

    pub fn read_row(&self, height: u64) -> Result<Row> {
        let mut bytes = [0; ROW_BYTES];
        self.rows.read_into(&mut bytes, (height - self.first_height) * ROW_BYTES as u64)?;
        self.decode_row(height, &bytes)
    }

    /// Reads the rows of `heights` with one call. The outer error is never damage.
    pub fn read_rows(&self, heights: Range<u64>) -> Result<Vec<Result<Row>>> {
        let mut bytes = vec![0; (heights.end - heights.start) as usize * ROW_BYTES];
        match self.rows.read_into(&mut bytes, (heights.start - self.first_height) * ROW_BYTES as u64) {
            Ok(()) => Ok(heights
                .zip(bytes.chunks(ROW_BYTES))
                .map(|(height, row)| self.decode_row(height, row))
                .collect()),
            Err(error) if error.is_damage() => Ok(heights.map(|height| self.read_row(height)).collect()),
            Err(error) => Err(error),
        }
    }

    fn decode_row(&self, height: u64, bytes: &[u8]) -> Result<Row> {
        let (body, checksum) = bytes.split_at(ROW_BYTES - 4);
        let row = borsh::from_slice(body)
            .ok()
            .filter(|_| extend_checksum(height as u32, body).to_le_bytes() == checksum);
        row.ok_or_else(|| {
            StorageError::from_corruption(&self.rows.path, format!("the row of height {height} is invalid"))
        })
    }

    pub fn read_metadata(&self, row: &Row) -> Result<BlockMetadata> {
        BlockMetadata::decode_framed(
            &self.data.read_at(row.data_offset, row.metadata_bytes as usize)?,
            &self.data.reader.path,
        )
    }

    fn read_payload(&self, row: &Row, start: u64, length: usize) -> Result<Vec<u8>> {
        match row.proposal.get_suffix_offset(row.payload_bytes as usize).filter(|_| row.is_payload_in_log) {
            Some(offset) => self.log.read_range(&row.proposal, offset + start, length),
            None => {
                self.data.read_at(row.get_receipts_offset() + u64::from(row.receipts_bytes) + start, length)
            }
        }
    }

    /// Reads `extent` of a section with `section_bytes`, by calling `read` with its offset and length.
    fn read_extent(
        &self,
        height: u64,
        extent: Extent,
        section_bytes: u32,
        read: impl FnOnce(u64, usize) -> Result<Vec<u8>>,
    ) -> Result<Vec<u8>> {
        let bytes = read(extent.offset.into(), extent.length.min(section_bytes) as usize)?;
        if compute_checksum(&bytes) != extent.checksum {
            return Err(StorageError::from_corruption(
                &self.data.reader.path,
                format!("block {height} has an invalid chunk"),
            ));
        }
        Ok(bytes)
    }

    pub fn read_block(&self, row: &Row) -> Result<StoredBlock> {
        let BlockMetadata { summary, confirmation, receipts_checksum } = self.read_metadata(row)?;
        let describe_damage = |reason: &dyn ToString| {
            StorageError::from_corruption(
                &self.data.reader.path,
                format!("block {}: {}", summary.header.height, reason.to_string()),
            )
        };
        let receipts = self.data.read_at(row.get_receipts_offset(), row.receipts_bytes as usize)?;
        if compute_checksum(&receipts) != receipts_checksum {
            return Err(describe_damage(&"the receipts have an invalid checksum"));
        }
        let payload = self.read_payload(row, 0, row.payload_bytes as usize)?.into();
        Ok(StoredBlock {
            block: Block::new(&self.chain_id, summary.header, payload)
                .map_err(|error| describe_damage(&error))?,
            result: summary.result,
            receipts: ReceiptList::decode(receipts).map_err(|error| describe_damage(&error))?,
            confirmation,
        })
    }

    fn read_chunk(&self, height: u64, row: &Row, chunk_index: usize) -> Result<ChunkContent> {
        let mut chunk = Chunk::zeroed();
        let chunk_offset = row.get_chunks_offset() + (chunk_index * size_of::<Chunk>()) as u64;
        self.data.read_into(bytemuck::bytes_of_mut(&mut chunk), chunk_offset)?;
        let read_receipts = |start, length| self.data.read_at(row.get_receipts_offset() + start, length);
        let read_entries = |start, length| self.read_payload(row, start, length);
        Ok(ChunkContent {
            receipts: self.read_extent(height, chunk.receipts, row.receipts_bytes, read_receipts)?,
            entries: self.read_extent(height, chunk.entries, row.payload_bytes, read_entries)?,
        })
    }

    /// Reads the receipts at `indexes`, which must be below the row's `receipt_count`, with their entries.
    /// Adjacent indexes in one chunk share its reads.
    pub fn read_records(
        &self,
        height: u64,
        row: &Row,
        indexes: &[u32],
        cache: &ChunkCache,
    ) -> Result<Vec<TransactionRecord>> {
        let get_chunk_index = |index: &u32| *index as usize / CHUNK_RECEIPTS;
        let mut records = Vec::with_capacity(indexes.len());
        for indexes in indexes.chunk_by(|left, right| get_chunk_index(left) == get_chunk_index(right)) {
            let chunk_index = get_chunk_index(&indexes[0]);
            let content =
                cache.get_or_read((height, chunk_index), || self.read_chunk(height, row, chunk_index))?;
            let entries: Vec<_> = Entries::new(&content.entries).collect();
            let mut remainder = content.receipts.as_slice();
            let receipts: Vec<_> =
                std::iter::from_fn(|| ReceiptView::decode_prefix(&mut remainder).ok()).collect();
            for &index in indexes {
                let offset_in_chunk = index as usize % CHUNK_RECEIPTS;
                let receipt = receipts.get(offset_in_chunk).ok_or_else(|| {
                    StorageError::from_corruption(
                        &self.data.reader.path,
                        format!("block {height} lacks receipt {index}"),
                    )
                })?;
                records.push(TransactionRecord {
                    block: row.get_position(height),
                    index,
                    entry: Bytes::copy_from_slice(entries.get(offset_in_chunk).copied().unwrap_or_default()),
                    receipt: receipt.as_bytes().to_vec(),
                });
            }
        }
        Ok(records)
    }
}
