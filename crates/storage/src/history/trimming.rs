//! Deletes the first blocks of a volume in place. The files keep their offsets, and get holes.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::block_file::DATA_FILE;
use super::derivation::MAX_DEPENDENCY_DISTANCE;
use super::row::{ROW_BYTES, ROWS_FILE, Row};
use super::volume::Volume;
use crate::background::free_prefix_gradually;
use crate::direct_io::ALIGNMENT;
use crate::error::Result;
use crate::files::{self, Metadata, NamedFile};

const TRIM_FILE: &str = "trimmed";
const ROWS_PER_READ: u64 = 8192;

/// Without this record, the deleted blocks count as damaged until the next pruning writes it again.
#[derive(Default, BorshSerialize, BorshDeserialize)]
struct TrimRecord {
    first_height: u64,
    /// No block from `first_height` on needs a byte of `data` below this offset.
    data_offset: u64,
}

impl Metadata for TrimRecord {
    const MAGIC: &'static [u8; 8] = b"MESATRIM";
}

impl TrimRecord {
    fn read_or_default(volume_path: &Path) -> Result<Self> {
        match Self::read_file(&volume_path.join(TRIM_FILE)) {
            Err(error) if error.is_damage() => Ok(Self::default()),
            result => result,
        }
    }
}

/// Returns the number of leading rows that a trim at `first_height` turns into a hole, in a volume that begins at
/// `start_height`.
fn count_freed_rows(start_height: u64, first_height: u64) -> u64 {
    let row_count = first_height.saturating_sub(start_height + MAX_DEPENDENCY_DISTANCE);
    let byte_count = row_count * ROW_BYTES as u64;
    (byte_count - byte_count % ALIGNMENT as u64) / ROW_BYTES as u64
}

/// Returns the height below which the volume at `volume_path`, which begins at `start_height`, is trimmed, or 0 without
/// an intact record. First it lowers the record below the blocks that were stored again without an update of it: by a
/// build that ignores it, or by an interrupted backfill.
pub(super) fn open_trim_record(volume_path: &Path, start_height: u64) -> Result<u64> {
    let record = TrimRecord::read_or_default(volume_path)?;
    let freed_end_height = start_height + count_freed_rows(start_height, record.first_height);
    if record.data_offset == 0 || freed_end_height == start_height {
        return Ok(record.first_height);
    }
    let rows = NamedFile::open_writable(&volume_path.join(ROWS_FILE))?;
    // A repair appends the block's data, with its payload.
    let is_repaired = |height: &u64| {
        let mut bytes = [0; ROW_BYTES];
        rows.read_into(&mut bytes, (height - start_height) * ROW_BYTES as u64)
            .and_then(|()| Row::decode(*height, &bytes, &rows.path))
            .is_ok_and(|row| {
                row.data_offset >= record.data_offset && row.derivation.is_none() && !row.is_payload_in_log
            })
    };
    let lowest_repaired_height = Some(start_height)
        .filter(is_repaired)
        .or_else(|| (start_height..freed_end_height).rev().take_while(is_repaired).last());
    let Some(first_height) = lowest_repaired_height else { return Ok(record.first_height) };
    lower_trim_record(volume_path, start_height, first_height).map(|()| first_height)
}

/// Makes the next open keep the blocks from `first_height` on, in the volume that begins at `start_height`.
pub(super) fn lower_trim_record(volume_path: &Path, start_height: u64, first_height: u64) -> Result<()> {
    let path = volume_path.join(TRIM_FILE);
    if first_height > start_height {
        return TrimRecord { first_height, ..TrimRecord::read_or_default(volume_path)? }.write_file(&path);
    }
    files::remove_file(&path)?;
    files::sync_directory(volume_path)
}

impl Volume {
    /// Returns the lowest height whose row or data a read of the blocks from `first_height` can need.
    fn get_first_needed_height(&self, first_height: u64) -> u64 {
        first_height.saturating_sub(MAX_DEPENDENCY_DISTANCE).max(self.files.first_height)
    }

    /// Returns the lowest offset in `data` that a read of the blocks from `first_height` can need.
    fn find_first_needed_offset(&self, first_height: u64) -> Result<u64> {
        let mut offset = self.writer.lock().manifest.data_length;
        let heights = self.get_first_needed_height(first_height)..self.get_heights().end;
        for start in heights.clone().step_by(ROWS_PER_READ as usize) {
            for row in self.files.read_rows(start..heights.end.min(start + ROWS_PER_READ))?.iter().flatten() {
                offset = offset.min(row.data_offset);
                // Only a repair stores a block out of order, and it writes neither kind of row.
                if row.is_payload_in_log || row.derivation.is_some() {
                    return Ok(offset);
                }
            }
        }
        Ok(offset)
    }

    /// Makes the next open omit the blocks below `first_height`.
    pub(super) fn write_trim_record(&self, first_height: u64) -> Result<()> {
        let data_offset = self.find_first_needed_offset(first_height)?;
        TrimRecord { first_height, data_offset }.write_file(&self.path.join(TRIM_FILE))
    }

    /// Frees the data of the blocks below `first_height` without a write. Their rows stay.
    pub(super) fn free_data_below(&self, first_height: u64) -> Result<()> {
        free_prefix_gradually(&self.path.join(DATA_FILE), self.find_first_needed_offset(first_height)?)
    }

    /// Applies the trim record, if there is one, and frees the space of the blocks that it omits.
    pub(super) fn delete_hidden_blocks(&self) -> Result<()> {
        let TrimRecord { first_height, data_offset } = TrimRecord::read_or_default(&self.path)?;
        if first_height == 0 {
            return Ok(());
        }
        self.hide_blocks_below(first_height);
        let row_count = self.get_first_needed_height(first_height) - self.files.first_height;
        // While the rows exist, `open_trim_record` can take an earlier repair for a later one, so their data goes last.
        free_prefix_gradually(&self.path.join(ROWS_FILE), row_count * ROW_BYTES as u64)?;
        free_prefix_gradually(&self.path.join(DATA_FILE), data_offset)
    }
}
