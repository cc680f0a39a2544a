//! Deletes the first blocks of a volume in place. The files keep their offsets, and get holes.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use super::block_file::DATA_FILE;
use super::derivation::MAX_DEPENDENCY_DISTANCE;
use super::row::{ROW_BYTES, ROWS_FILE, Row};
use super::volume::Volume;
use crate::background::{free_prefix_gradually, free_ranges_gradually};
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

    /// Whether the row at `height` in `rows`, which begin at `start_height`, can be that of a block which was stored
    /// again after this trim. A repair appends the block's data, with its payload.
    fn is_repaired(&self, rows: &NamedFile, start_height: u64, height: u64) -> bool {
        let mut bytes = [0; ROW_BYTES];
        rows.read_into(&mut bytes, (height - start_height) * ROW_BYTES as u64)
            .and_then(|()| Row::decode(height, &bytes, &rows.path))
            .is_ok_and(|row| {
                row.data_offset >= self.data_offset && row.derivation.is_none() && !row.is_payload_in_log
            })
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
    let is_repaired = |height: &u64| record.is_repaired(&rows, start_height, *height);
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

    /// Calls `visit` with the range in `data` of each valid row of `heights` that has data.
    fn visit_data_ranges(&self, heights: Range<u64>, mut visit: impl FnMut(Range<u64>)) -> Result<()> {
        for start in heights.clone().step_by(ROWS_PER_READ as usize) {
            let rows = self.files.read_rows(start..heights.end.min(start + ROWS_PER_READ))?;
            let ranges = rows.iter().flatten().map(|row| row.data_offset..row.get_data_end());
            ranges.filter(|range| !range.is_empty()).for_each(&mut visit);
        }
        Ok(())
    }

    /// Returns the ranges in `data` beyond `min_offset` that rows of `heights` refer to, and no later row does.
    fn list_exclusive_ranges(&self, heights: Range<u64>, min_offset: u64) -> Result<Vec<Range<u64>>> {
        // A row that is written after this line refers only to later bytes.
        let data_length = self.writer.lock().manifest.data_length;
        let (mut ends_by_start, mut last_start) = (BTreeMap::new(), 0);
        self.visit_data_ranges(heights.clone(), |range| {
            if range.end > min_offset && range.end <= data_length {
                if ends_by_start.get(&last_start) != Some(&range.start) {
                    last_start = range.start;
                }
                ends_by_start.insert(last_start, range.end);
            }
        })?;
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for (start, end) in ends_by_start {
            match ranges.last_mut() {
                Some(last) if start <= last.end => last.end = last.end.max(end),
                _ => ranges.push(start..end),
            }
        }
        // After a loss of the end of `data` and of the manifest, an old row can refer to the bytes of a later block.
        if !ranges.is_empty() {
            self.visit_data_ranges(heights.end..self.get_heights().end, |kept| {
                let start = ranges.partition_point(|range| range.end <= kept.start);
                let end = ranges.partition_point(|range| range.start < kept.end);
                ranges.drain(start..end);
            })?;
        }
        Ok(ranges)
    }

    /// Returns the start of the rows below `end_height` that are not freed yet, rounded down to a whole read.
    fn find_first_remaining_row(&self, end_height: u64) -> Result<u64> {
        let mut height = end_height;
        while height > self.files.first_height {
            let start = height.saturating_sub(ROWS_PER_READ).max(self.files.first_height);
            if self.files.read_rows(start..height)?.iter().all(Result::is_err) {
                break;
            }
            height = start;
        }
        Ok(height)
    }

    /// Frees the data that a repair or a backfill has appended for the trimmed blocks. Only their rows name it, so those
    /// are freed later, and a start can repeat this.
    fn free_appended_data(&self, record: &TrimRecord) -> Result<()> {
        let start_height = self.files.first_height;
        let end_height = start_height + count_freed_rows(start_height, record.first_height);
        let heights = self.find_first_remaining_row(end_height)?..end_height;
        let ranges = self.list_exclusive_ranges(heights, record.data_offset)?;
        if ranges.is_empty() {
            return Ok(());
        }
        // `open_trim_record` takes these two rows for a later repair, and would keep the blocks without their data.
        let rows = NamedFile::open_writable(&self.path.join(ROWS_FILE))?;
        for height in [start_height, end_height - 1] {
            if record.is_repaired(&rows, start_height, height) {
                rows.write_at(&[0; ROW_BYTES], (height - start_height) * ROW_BYTES as u64)?;
            }
        }
        rows.sync_data()?;
        free_ranges_gradually(&self.path.join(DATA_FILE), &ranges)
    }

    /// Applies the trim record, if there is one, and frees the space of the blocks that it omits.
    pub(super) fn delete_hidden_blocks(&self) -> Result<()> {
        let record = TrimRecord::read_or_default(&self.path)?;
        if record.first_height == 0 {
            return Ok(());
        }
        self.hide_blocks_below(record.first_height);
        self.free_appended_data(&record)?;
        let row_count = self.get_first_needed_height(record.first_height) - self.files.first_height;
        // While the rows exist, `open_trim_record` can take an earlier repair for a later one, so their data goes last.
        free_prefix_gradually(&self.path.join(ROWS_FILE), row_count * ROW_BYTES as u64)?;
        free_prefix_gradually(&self.path.join(DATA_FILE), record.data_offset)
    }
}
