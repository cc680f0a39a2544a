//! The two files of a volume that hold its blocks: `rows`, with one fixed-size row per height, and `data`.
//!
//! A block's data is `metadata || chunk table || receipts`, followed by the payload only if the log does not have
//! it. A chunk covers 32 receipts and their entries, so one receipt is read and verified without the whole block.
//! A block that changed nothing is usually [derived](super::derivation), and has no data.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytemuck::Zeroable;
use bytes::Bytes;
use mesa_types::block::Entries;
use mesa_types::{Block, BlockResult, ChainId, Confirmation, Hash, ReceiptList};

use super::chunk_cache::{ChunkCache, ChunkContent};
use super::data_file::DataFile;
use super::derivation::build_empty_receipts;
use super::receipt_groups::{compute_group_nodes, count_groups};
use super::row::{CHUNK_RECEIPTS, Chunk, Extent, ROW_BYTES, ROWS_FILE, Row, compute_chunks};
use crate::checksum::compute_checksum;
use crate::direct_io::reset_unreadable_blocks;
use crate::error::{Result, StorageError};
use crate::files::{Metadata, NamedFile};
use crate::log::RecordLocation;
use crate::{BlockSummary, LogReader, StoredBlock, TransactionRecord};

pub(super) const DATA_FILE: &str = "data";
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

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct BlockMetadata {
    pub summary: BlockSummary,
    pub confirmation: Option<Confirmation>,
    pub receipts_checksum: u32,
}

impl Metadata for BlockMetadata {
    const MAGIC: &'static [u8; 8] = b"MESABLCK";
}

impl BlockMetadata {
    /// Decodes the metadata of the block that `row` names, from `bytes` of `path`.
    pub fn decode(bytes: &[u8], row: &Row, path: &Path) -> Result<Self> {
        let metadata = Self::decode_framed(bytes, path)?;
        let (actual, expected) = (metadata.summary.result.block_id, row.block_id);
        if actual != expected {
            let reason = format!("offset {} has block {actual}, expected {expected}", row.data_offset);
            return Err(StorageError::from_corruption(path, reason));
        }
        Ok(metadata)
    }
}

pub(super) struct BlockFiles {
    pub first_height: u64,
    pub data: DataFile,
    rows: NamedFile,
    chain_id: ChainId,
    log: LogReader,
}

fn is_same_chunk(left_index: &u32, right_index: &u32) -> bool {
    *left_index as usize / CHUNK_RECEIPTS == *right_index as usize / CHUNK_RECEIPTS
}

impl BlockFiles {
    /// Opens the files and gives them the durable lengths. If either was shorter, it is padded with zeros, and the
    /// result includes the length that `data` had.
    pub fn open(
        directory: &Path,
        chain_id: ChainId,
        log: LogReader,
        heights: Range<u64>,
        data_length: u64,
    ) -> Result<(Self, Option<u64>)> {
        let rows = NamedFile::open_writable(&directory.join(ROWS_FILE))?;
        let data = NamedFile::open_writable(&directory.join(DATA_FILE))?;
        let (found_data_length, mut is_truncated) = (data.get_length()?, false);
        for (file, expected) in
            [(&rows, (heights.end - heights.start) * ROW_BYTES as u64), (&data, data_length)]
        {
            let actual = file.get_length()?;
            if actual < expected {
                tracing::warn!(path = %file.path.display(), actual, expected, "a history file is truncated");
                is_truncated = true;
            }
            if actual != expected {
                file.set_length(expected)?;
            }
        }
        if is_truncated {
            crate::files::sync_directory(directory)?;
        }
        let files = Self {
            first_height: heights.start,
            data: DataFile::new(data, data_length)?,
            rows,
            chain_id,
            log,
        };
        Ok((files, is_truncated.then_some(found_data_length)))
    }

    pub fn get_data_length(&self) -> u64 {
        self.data.get_length()
    }

    /// Makes both files durable. Unless `expects_more_blocks`, it frees the write buffer.
    pub fn sync_data(&self, expects_more_blocks: bool) -> Result<()> {
        self.data.sync_data(expects_more_blocks)?;
        self.sync_rows()
    }

    pub fn sync_rows(&self) -> Result<()> {
        // The kernel keeps the pages of a failed sync readable, so the next process would trust a repair that is not durable.
        self.rows.sync_data().inspect_err(|_| self.rows.file.evict_clean_pages())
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

    /// Returns the proposal of a damaged `block` if the log still has it intact, so that peers can still replay it.
    fn find_intact_proposal(&self, block: &Block) -> Result<Option<RecordLocation>> {
        let row = self.read_row(block.get_header().height).ok();
        let locations = [row.and_then(|row| row.get_proposal()), self.log.get_location(&block.get_id())];
        for location in locations.into_iter().flatten() {
            match self.log.read_at(&location) {
                Err(error) if error.is_damage() => {}
                result => return result.map(|_| Some(location)),
            }
        }
        Ok(None)
    }

    /// Appends a block's data. If `is_repair`, reading it depends neither on the log nor on other blocks.
    pub fn write_data(&self, parts: BlockParts<'_>, first_ordinal: u32, is_repair: bool) -> Result<Row> {
        let BlockParts { block, result, receipts, confirmation } = parts;
        let (proposal, is_payload_in_log) = match is_repair {
            true => (self.find_intact_proposal(block)?.unwrap_or_default(), false),
            false => self.find_proposal(block).unwrap_or_default(),
        };
        let metadata = BlockMetadata {
            summary: BlockSummary { header: *block.get_header(), result: *result },
            confirmation: confirmation.cloned(),
            receipts_checksum: compute_checksum(receipts.as_bytes()),
        };
        self.data.append_bytes(bytemuck::cast_slice(&compute_group_nodes(receipts)))?;
        let mut prefix = metadata.encode_framed();
        let row = Row {
            height: block.get_header().height,
            derivation: None,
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
        if !is_repair && let derivation @ Some(_) = self.find_derivation(parts, &row) {
            return Ok(Row { derivation, metadata_bytes: 0, receipts_bytes: 0, ..row });
        }
        prefix.extend_from_slice(bytemuck::cast_slice(&compute_chunks(block, receipts)));
        let payload: &[u8] = if is_payload_in_log { &[] } else { block.get_payload() };
        for bytes in [prefix.as_slice(), receipts.as_bytes(), payload] {
            self.data.append_bytes(bytes)?;
        }
        Ok(row)
    }

    pub fn write_row(&self, row: &Row) -> Result<()> {
        let (bytes, offset) = (row.encode(), (row.height - self.first_height) * ROW_BYTES as u64);
        // The page cache reads a page before it changes a part. The other rows of an unreadable one are lost already.
        self.rows.write_at(&bytes, offset).or_else(|error| {
            reset_unreadable_blocks(&self.rows.path, offset..offset + ROW_BYTES as u64)?.ok_or(error)?;
            self.rows.write_at(&bytes, offset)
        })
    }

    pub fn read_row(&self, height: u64) -> Result<Row> {
        let mut bytes = [0; ROW_BYTES];
        self.rows.read_into(&mut bytes, (height - self.first_height) * ROW_BYTES as u64)?;
        Row::decode(height, &bytes, &self.rows.path)
    }

    /// Reads the rows of `heights` with one call. The outer error is never damage.
    pub fn read_rows(&self, heights: Range<u64>) -> Result<Vec<Result<Row>>> {
        let mut bytes = vec![0; (heights.end - heights.start) as usize * ROW_BYTES];
        match self.rows.read_into(&mut bytes, (heights.start - self.first_height) * ROW_BYTES as u64) {
            Ok(()) => Ok(heights
                .zip(bytes.chunks(ROW_BYTES))
                .map(|(height, row)| Row::decode(height, row, &self.rows.path))
                .collect()),
            Err(error) if error.is_damage() => Ok(heights.map(|height| self.read_row(height)).collect()),
            Err(error) => Err(error),
        }
    }

    pub fn read_metadata(&self, row: &Row) -> Result<BlockMetadata> {
        if let Some(derivation) = row.derivation {
            let summary = self.derive_summary(row, derivation)?;
            return Ok(BlockMetadata { summary, confirmation: None, receipts_checksum: 0 });
        }
        let bytes = self.data.read_at(row.data_offset, row.metadata_bytes as usize)?;
        BlockMetadata::decode(&bytes, row, &self.data.reader.path)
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

    pub fn describe_damage(&self, summary: &BlockSummary, reason: impl std::fmt::Display) -> StorageError {
        StorageError::from_corruption(
            &self.data.reader.path,
            format!("block {}: {reason}", summary.header.height),
        )
    }

    pub fn read_receipts(&self, row: &Row) -> Result<(BlockMetadata, ReceiptList)> {
        let metadata = self.read_metadata(row)?;
        if row.derivation.is_some() {
            return Ok((metadata, build_empty_receipts(row.block_id)));
        }
        let bytes = self.data.read_at(row.get_receipts_offset(), row.receipts_bytes as usize)?;
        if compute_checksum(&bytes) != metadata.receipts_checksum {
            return Err(self.describe_damage(&metadata.summary, "the receipts have an invalid checksum"));
        }
        let receipts =
            ReceiptList::decode(bytes).map_err(|error| self.describe_damage(&metadata.summary, error))?;
        Ok((metadata, receipts))
    }

    pub fn read_block(&self, row: &Row) -> Result<StoredBlock> {
        let (metadata, receipts) = self.read_receipts(row)?;
        Ok(StoredBlock { receipts, ..self.read_block_without_receipts(row, metadata)? })
    }

    pub fn read_block_without_receipts(&self, row: &Row, metadata: BlockMetadata) -> Result<StoredBlock> {
        let BlockMetadata { summary, confirmation, .. } = metadata;
        let payload = match row.payload_bytes {
            0 => Bytes::new(),
            length => self.read_payload(row, 0, length as usize)?.into(),
        };
        let block = Block::new(&self.chain_id, summary.header, payload)
            .map_err(|error| self.describe_damage(&summary, error))?;
        Ok(StoredBlock { block, result: summary.result, receipts: ReceiptList::default(), confirmation })
    }

    fn locate_chunk(&self, row: &Row, chunk_index: usize) -> Result<Chunk> {
        let mut chunk = Chunk::zeroed();
        let chunk_offset = row.get_chunks_offset() + (chunk_index * size_of::<Chunk>()) as u64;
        self.data.read_into(bytemuck::bytes_of_mut(&mut chunk), chunk_offset).map(|()| chunk)
    }

    /// Has the disk read concurrently what [`Self::read_records`] needs for each of `blocks`. That call reports the errors.
    pub fn prefetch_records<'a>(&self, blocks: impl Iterator<Item = &'a (Row, Vec<u32>)> + Clone) {
        // A simulated disk must see the same reads in every run.
        let blocks = blocks
            .filter(|(row, _)| row.derivation.is_none() && self.data.reader.file.get_descriptor().is_some());
        for (row, _) in blocks.clone() {
            let start = row.data_offset.saturating_sub((count_groups(row) * size_of::<Hash>()) as u64);
            self.data.prefetch_range(start, row.get_receipts_offset() - start);
        }
        for (row, indexes) in blocks {
            for indexes in indexes.chunk_by(is_same_chunk) {
                let Ok(chunk) = self.locate_chunk(row, indexes[0] as usize / CHUNK_RECEIPTS) else { return };
                let prefetch_extent = |section_offset, extent: Extent, section_bytes| {
                    self.data.prefetch_range(
                        section_offset + u64::from(extent.offset),
                        extent.length.min(section_bytes).into(),
                    )
                };
                prefetch_extent(row.get_receipts_offset(), chunk.receipts, row.receipts_bytes);
                if !row.is_payload_in_log {
                    prefetch_extent(
                        row.get_receipts_offset() + u64::from(row.receipts_bytes),
                        chunk.entries,
                        row.payload_bytes,
                    );
                }
            }
        }
    }

    pub fn load_chunk(&self, row: &Row, chunk_index: usize, cache: &ChunkCache) -> Result<Arc<ChunkContent>> {
        cache.get_or_read((row.height, chunk_index, row.data_offset), || {
            self.read_chunk(row.height, row, chunk_index)
        })
    }

    fn read_chunk(&self, height: u64, row: &Row, chunk_index: usize) -> Result<ChunkContent> {
        if row.derivation.is_some() {
            return Ok(ChunkContent { receipts: build_empty_receipts(row.block_id), entries: Vec::new() });
        }
        let chunk = self.locate_chunk(row, chunk_index)?;
        let read_receipts = |start, length| self.data.read_at(row.get_receipts_offset() + start, length);
        let read_entries = |start, length| self.read_payload(row, start, length);
        let receipts = self.read_extent(height, chunk.receipts, row.receipts_bytes, read_receipts)?;
        let content = ChunkContent {
            receipts: ReceiptList::decode(receipts).unwrap_or_default(),
            entries: self.read_extent(height, chunk.entries, row.payload_bytes, read_entries)?,
        };
        // A zeroed extent is a valid empty one, so only the row's count shows that it is damaged.
        let remaining_count = row.receipt_count as usize - chunk_index * CHUNK_RECEIPTS;
        let expected = [remaining_count, remaining_count - 1].map(|count| count.min(CHUNK_RECEIPTS));
        let actual = [content.receipts.len(), Entries::new(&content.entries).count()];
        if actual != expected {
            let reason = format!(
                "chunk {chunk_index} of block {height} has {actual:?} receipts and entries, expected {expected:?}"
            );
            return Err(StorageError::from_corruption(&self.data.reader.path, reason));
        }
        Ok(content)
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
        let mut records = Vec::with_capacity(indexes.len());
        for indexes in indexes.chunk_by(is_same_chunk) {
            let content = self.load_chunk(row, indexes[0] as usize / CHUNK_RECEIPTS, cache)?;
            records.extend(indexes.iter().map(|&index| {
                let offset = index as usize % CHUNK_RECEIPTS;
                let receipt = content.receipts.get(offset).expect("the chunk has the row's receipt count");
                TransactionRecord {
                    block: row.get_position(height),
                    index,
                    // The block receipt, which is the last, has an empty entry.
                    entry: Bytes::copy_from_slice(
                        Entries::new(&content.entries).nth(offset).unwrap_or_default(),
                    ),
                    receipt: receipt.as_bytes().to_vec(),
                }
            }));
        }
        Ok(records)
    }
}
