//! Compares receipts with the `receipts_hash` of their result.
//!
//! Checksums do not show a bug that precedes them, and every validator can share such a bug. A restart recomputes only the
//! receipts above its snapshot, so no snapshot is published above wrong receipts.

use std::ops::Range;

use mesa_types::ReceiptList;

use super::block_file::{BlockMetadata, BlockParts, DATA_FILE};
use super::height_set::intersect_ranges;
use super::volume::Volume;
use super::{Context, History};
use crate::background::{StopSignal, WRITE_PIECE_BYTES};
use crate::checksum::compute_checksum;
use crate::direct_io::DirectReader;
use crate::error::{Result, StorageError};
use crate::{BlockSummary, StoredBlock};

impl Context {
    /// Fails with damage unless `receipts` are those of `summary`.
    pub(super) fn verify_receipts(&self, summary: &BlockSummary, receipts: &ReceiptList) -> Result<()> {
        let (height, expected) = (summary.header.height, summary.result.receipts_hash);
        match self.compute_receipts_hash.map(|compute_hash| compute_hash(receipts)) {
            Some(actual) if actual != expected => {
                if !self.rebuilt_heights.get().is_some_and(|heights| heights.contains(&height)) {
                    *self.wrong_receipts_height.lock() = Some(height);
                }
                self.wrong_receipt_heights.lock().insert(height);
                Err(StorageError::from_corruption(
                    &self.directory.get_history_path(),
                    format!("the receipts of block {height} have hash {actual}, expected {expected}"),
                ))
            }
            _ => Ok(()),
        }
    }
}

impl Volume {
    /// Reads the block of `row`. Wrong receipts are damage.
    pub(super) fn read_verified_block(&self, row: &super::Row) -> Result<StoredBlock> {
        let stored = self.files.read_block(row)?;
        let summary = BlockSummary { header: *stored.block.get_header(), result: stored.result };
        self.context.verify_receipts(&summary, &stored.receipts).map(|()| stored)
    }

    /// Returns whether the disk has the right receipts at `height`. `reader` bypasses the page cache, whose new pages cost
    /// more than the hashing. [`Self::has_wrong_receipts`] finds the cause of any other result.
    fn has_right_receipts(&self, height: u64, reader: &mut Option<DirectReader>) -> bool {
        let mut compare_hashes = || {
            let row = self.files.read_row(height).ok().filter(|row| row.derivation.is_none())?;
            let reader = match reader {
                Some(reader) => reader,
                None => reader.insert(DirectReader::open(&self.path.join(DATA_FILE)).ok()?),
            };
            let receipts_start = row.get_receipts_offset() - row.data_offset;
            let length = receipts_start as usize + row.receipts_bytes as usize;
            let data = reader.read_ahead(row.data_offset, length, length.max(WRITE_PIECE_BYTES)).ok()?;
            let metadata =
                BlockMetadata::decode(&data[..row.metadata_bytes as usize], &row, &self.path).ok()?;
            let bytes = &data[receipts_start as usize..];
            (compute_checksum(bytes) == metadata.receipts_checksum).then_some(())?;
            let actual = self.context.compute_receipts_hash?(&ReceiptList::decode(bytes.to_vec()).ok()?);
            Some(actual == metadata.summary.result.receipts_hash)
        };
        compare_hashes() == Some(true)
    }

    /// Returns whether the receipts at `height` are readable and wrong. It marks those and unreadable ones for repair.
    pub(super) fn has_wrong_receipts(&self, height: u64) -> Result<bool> {
        let read_receipts = |row: &_| self.files.read_receipts(row);
        let (metadata, receipts) = match self.read_with_row(height, read_receipts) {
            Err(StorageError::HistoryUnavailable { .. }) => return Ok(false),
            result => result?,
        };
        let result = self.context.verify_receipts(&metadata.summary, &receipts);
        Ok(self.note_damage(height, result).is_err())
    }

    /// Marks the run of `height` for a rebuild if the receipts there were found wrong, since it may have indexed those.
    pub(super) fn invalidate_index_of_wrong_receipts(&self, height: u64) {
        if self.context.wrong_receipt_heights.lock().contains(height)
            && let Some(run) = self.list_runs().iter().find(|run| run.info.heights.contains(&height))
        {
            let reason = format!("it may have indexed the wrong receipts of block {height}");
            run.note_damage(StorageError::from_corruption(&self.path, reason));
        }
    }

    /// Marks the stored receipts of `parts` for repair if they differ from the recomputed ones and are wrong.
    pub(super) fn compare_receipts(&self, parts: &BlockParts<'_>) -> Result<()> {
        let height = parts.block.get_header().height;
        let read_checksum = |row: &super::Row| match row.derivation {
            Some(_) => Ok(None),
            None => Ok(Some(self.files.read_metadata(row)?.receipts_checksum)),
        };
        if let Ok(Some(stored)) = self.read_with_row(height, read_checksum)
            && stored != compute_checksum(parts.receipts.as_bytes())
        {
            self.has_wrong_receipts(height)?;
        }
        Ok(())
    }
}

impl History {
    /// Notes that the replay from `snapshot_height` is the rebuild after an incident. If it stores wrong receipts again,
    /// the next snapshot is rejected.
    pub fn record_rebuild(&self, snapshot_height: u64) {
        self.context.rebuilt_heights.get_or_init(|| snapshot_height + 1..self.get_end_height());
    }

    /// Fails with damage unless `receipts` are those of `summary`.
    pub fn verify_receipts(&self, summary: &BlockSummary, receipts: &ReceiptList) -> Result<()> {
        self.context.verify_receipts(summary, receipts)
    }

    /// Returns the heights up to `last_height` whose stored receipts were found wrong and await a repair, ascending.
    pub fn list_wrong_receipt_heights(&self, last_height: u64) -> Vec<Range<u64>> {
        let ranges = self.context.wrong_receipt_heights.lock().list_ranges(&(0..last_height + 1));
        ranges.iter().flat_map(|heights| self.list_damaged_heights(heights)).collect()
    }

    /// Reads the stored receipts of `heights`, and returns the first height whose receipts are wrong.
    pub fn find_wrong_receipts(&self, heights: &Range<u64>, stop: &StopSignal) -> Result<Option<u64>> {
        for volume in self.list_volumes().iter().filter(|_| self.context.compute_receipts_hash.is_some()) {
            let mut reader = None;
            for height in intersect_ranges(heights, &volume.get_heights()) {
                stop.check_signal()?;
                if !volume.has_right_receipts(height, &mut reader) && volume.has_wrong_receipts(height)? {
                    return Ok(Some(height));
                }
            }
        }
        Ok(None)
    }
}
