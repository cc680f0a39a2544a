//! Verifies every stored byte of consecutive blocks against its checksum, reading around the page cache.

use std::path::{Path, PathBuf};

use mesa_types::ReceiptList;

use super::Context;
use super::block_file::{BlockFiles, BlockMetadata, DATA_FILE};
use super::row::{Chunk, Extent, ROW_BYTES, ROWS_FILE, Row};
use super::volume::Volume;
use crate::checksum::compute_checksum;
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};
use crate::log::SequentialLogReader;

const DATA_READ_AHEAD_BYTES: usize = 1 << 20;
const ROWS_READ_AHEAD_BYTES: usize = 128 << 10;

pub(super) struct BlockVerifier<'a> {
    files: &'a BlockFiles,
    context: &'a Context,
    path: PathBuf,
    rows: DirectReader,
    data: DirectReader,
    log: SequentialLogReader,
    /// The receipts of the rows that were read since the caller last reset it.
    pub receipt_count: u64,
}

impl<'a> BlockVerifier<'a> {
    pub fn open(volume: &'a Volume) -> Result<Self> {
        Ok(Self {
            path: volume.path.clone(),
            files: &volume.files,
            context: &volume.context,
            rows: DirectReader::open(&volume.path.join(ROWS_FILE))?,
            data: DirectReader::open(&volume.path.join(DATA_FILE))?,
            log: SequentialLogReader::new(volume.context.log.clone()),
            receipt_count: 0,
        })
    }

    /// Returns the number of bytes that were read since the last call.
    pub fn take_read_byte_count(&mut self) -> u64 {
        self.rows.take_read_byte_count() + self.data.take_read_byte_count() + self.log.take_read_byte_count()
    }

    /// Verifies the durable block at `height`, with its proposal in the log.
    pub fn verify_block(&mut self, height: u64) -> Result<()> {
        let row_offset = (height - self.files.first_height) * ROW_BYTES as u64;
        let row = Row::decode(
            height,
            self.rows.read_ahead(row_offset, ROW_BYTES, ROWS_READ_AHEAD_BYTES)?,
            &self.path,
        )?;
        self.receipt_count += u64::from(row.receipt_count);
        let record = row.get_proposal().map(|location| self.log.verify_record(&location)).transpose()?;
        if row.derivation.is_some() {
            return self.files.read_metadata(&row).map(drop);
        }
        let length = (row.get_data_end() - row.data_offset) as usize;
        let data = self.data.read_ahead(row.data_offset, length, length + DATA_READ_AHEAD_BYTES)?;
        let (metadata, data) = data.split_at(row.metadata_bytes as usize);
        let (chunks, data) = data.split_at((row.get_receipts_offset() - row.get_chunks_offset()) as usize);
        let (receipts, mut payload) = data.split_at(row.receipts_bytes as usize);
        let summary = BlockMetadata::decode(metadata, &row, &self.path)?.summary;
        if let Some(record) = record.filter(|_| row.is_payload_in_log) {
            payload = &record[record.len().saturating_sub(row.payload_bytes as usize)..];
        }
        let chunks: Vec<Chunk> = bytemuck::pod_collect_to_vec(chunks);
        verify_section(&self.path, height, "receipts", receipts, chunks.iter().map(|chunk| chunk.receipts))?;
        let receipts = ReceiptList::decode(receipts.to_vec())
            .map_err(|error| self.files.describe_damage(&summary, error))?;
        self.context.verify_receipts(&summary, &receipts)?;
        verify_section(&self.path, height, "entries", payload, chunks.iter().map(|chunk| chunk.entries))
    }
}

/// Checks that `extents` cover `section` in order, each with its checksum.
fn verify_section(
    path: &Path,
    height: u64,
    name: &str,
    section: &[u8],
    mut extents: impl Iterator<Item = Extent>,
) -> Result<()> {
    let end = extents.try_fold(0, |offset, extent| {
        let bytes = section[offset..].get(..extent.length as usize)?;
        (extent.offset as usize == offset && compute_checksum(bytes) == extent.checksum)
            .then_some(offset + bytes.len())
    });
    match end == Some(section.len()) {
        true => Ok(()),
        false => Err(StorageError::from_corruption(
            path,
            format!("the {name} of block {height} do not match their checksums"),
        )),
    }
}
