//! The known damage of the history: the structural checks at start, its record on disk, and its repair.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use borsh::{BorshDeserialize, BorshSerialize};

use super::History;
use super::block_file::BlockParts;
use super::height_set::intersect_ranges;
use super::manifest::Manifest;
use super::query::describe_gap;
use super::row::Row;
use super::volume::{Volume, WriterState};
use crate::error::{Result, StorageError};
use crate::files::Metadata;
use crate::{StorageHealth, StoredBlock};

const CHECKED_ROWS_PER_READ: u64 = 8192;
pub(super) const ALL_HEIGHTS: Range<u64> = 0..u64::MAX;

/// The counters of [`StorageHealth`].
#[derive(Default)]
pub(crate) struct HealthCounters {
    pub detected_damage_count: AtomicU64,
    /// The value of `detected_damage_count` when its time was last recorded.
    recorded_damage_count: AtomicU64,
    pub repaired_block_count: AtomicU64,
    pub scrubbed_byte_count: AtomicU64,
    pub scrub_pass_count: AtomicU64,
}

impl HealthCounters {
    pub fn count_damage(&self) {
        self.detected_damage_count.fetch_add(1, Ordering::Relaxed);
    }
}

/// What a restart must not forget. Without the file, the scrub starts again and finds the same damage.
#[derive(Clone, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct ScrubRecord {
    /// The scrub's current pass has verified the heights below this one.
    pub next_height: u64,
    pub damaged_heights: Vec<Range<u64>>,
}

impl Metadata for ScrubRecord {
    const MAGIC: &'static [u8; 8] = b"MESASCRB";
}

impl Volume {
    /// Notes `height` for repair if `result` is damage, which readers then see as unavailable history.
    pub fn note_damage<T>(&self, height: u64, result: Result<T>) -> Result<T> {
        match result {
            Err(error) if error.is_damage() => {
                let known_range = self.damaged_heights.lock().find_range(height);
                if self.mark_damaged(height) {
                    // The probe ascends, so it must start at the lowest damage that reads have found.
                    match &mut *self.context.probe_height.lock() {
                        Some(probe_height) => *probe_height = height.min(*probe_height),
                        probe_height => {
                            *probe_height = Some(height);
                            tracing::warn!(height, %error, "a read found damaged history");
                        }
                    }
                }
                Err(describe_gap(&known_range.unwrap_or(height..height + 1)))
            }
            result => result,
        }
    }

    /// Returns whether the damage at `height` is new.
    pub fn mark_damaged(&self, height: u64) -> bool {
        let mut damaged_heights = self.damaged_heights.lock();
        // A read can overlap the pruning of its block.
        let is_new = !self.has_pruned_height(height) && damaged_heights.insert(height);
        if is_new {
            self.context.counters.count_damage();
        }
        is_new
    }

    /// Marks each of `heights` in this volume whose row is invalid or satisfies `is_lost`.
    pub fn check_rows(&self, heights: &Range<u64>, is_lost: impl Fn(&Row) -> bool) -> Result<()> {
        let heights = intersect_ranges(heights, &self.get_heights());
        for start in heights.clone().step_by(CHECKED_ROWS_PER_READ as usize) {
            let rows = self.files.read_rows(start..heights.end.min(start + CHECKED_ROWS_PER_READ))?;
            for (height, row) in (start..).zip(rows) {
                if !row.is_ok_and(|row| !is_lost(&row)) {
                    self.mark_damaged(height);
                }
            }
        }
        Ok(())
    }

    /// Derives the first ordinal of the consecutive `blocks` from any valid row among or next to them, or from an end of
    /// the volume. The caller holds the writer's lock.
    fn find_first_ordinal(&self, blocks: &[BlockParts<'_>]) -> Result<Option<u32>> {
        let read_row = |height| match self.read_with_row(height, |row| Ok(*row)) {
            Err(StorageError::HistoryUnavailable { .. }) => Ok(None),
            result => result.map(Some),
        };
        let first_height = blocks[0].block.get_header().height;
        if first_height == self.files.first_height {
            return Ok(Some(0));
        }
        if let Some(row) = read_row(first_height - 1)? {
            return Ok(Some(row.first_ordinal + row.receipt_count));
        }
        let mut receipt_count = 0;
        for (index, height) in (first_height..).enumerate().take(blocks.len() + 1) {
            let ordinal = match height == self.get_heights().end {
                true => Some(self.get_receipt_count()),
                false => read_row(height)?.map(|row| row.first_ordinal),
            };
            if let Some(ordinal) = ordinal {
                self.context.backward_repair_blocks.store(2 * blocks.len() as u64, Ordering::Relaxed);
                return Ok(ordinal.checked_sub(receipt_count));
            }
            receipt_count += blocks.get(index).map_or(0, |parts| parts.receipts.len() as u32);
        }
        Ok(None)
    }

    /// Appends the data of the consecutive, verified `blocks`, and returns their new rows. It returns none if both
    /// adjacent rows are damaged too. Those are then marked. The caller holds the writer's lock.
    pub fn write_repaired_data(&self, blocks: &[BlockParts<'_>]) -> Result<Vec<Row>> {
        let mut rows = Vec::new();
        let Some(mut ordinal) = self.find_first_ordinal(blocks)? else { return Ok(rows) };
        for parts in blocks {
            // Wrong receipts may have had another count, so a valid row keeps its ordinal.
            let stored_row = self.files.read_row(parts.block.get_header().height);
            ordinal = stored_row.map_or(ordinal, |row| row.first_ordinal);
            let row = self.files.write_data(*parts, ordinal, true)?;
            ordinal += row.receipt_count;
            rows.push(row);
        }
        Ok(rows)
    }

    /// Makes the data of `rows` durable with `manifest`, and then the rows.
    pub fn commit_repaired_rows(
        &self,
        writer: &mut WriterState,
        mut manifest: Manifest,
        rows: &[Row],
    ) -> Result<()> {
        // A row must never name data that a restart would cut off.
        self.files.sync_data(false)?;
        manifest.data_length = self.files.get_data_length();
        self.commit_manifest(writer, manifest)?;
        rows.iter().try_for_each(|row| self.files.write_row(row))?;
        self.files.sync_rows()
    }

    /// Replaces the damaged ones of the consecutive, verified `blocks`, with one round of syncs.
    pub fn repair_blocks(&self, blocks: &[BlockParts<'_>]) -> Result<()> {
        let mut writer = self.writer.lock();
        let mut rows = Vec::new();
        let is_damaged =
            |parts: &BlockParts<'_>| self.damaged_heights.lock().contains(parts.block.get_header().height);
        for blocks in blocks.split(|parts| !is_damaged(parts)).filter(|blocks| !blocks.is_empty()) {
            rows.extend(self.write_repaired_data(blocks)?);
        }
        if rows.is_empty() {
            return Ok(());
        }
        rows.iter().for_each(|row| self.invalidate_index_of_wrong_receipts(row.height));
        let manifest = writer.manifest.clone();
        self.commit_repaired_rows(&mut writer, manifest, &rows)?;
        let mut damaged_heights = self.damaged_heights.lock();
        rows.iter().for_each(|row| damaged_heights.remove(row.height));
        self.context.counters.repaired_block_count.fetch_add(rows.len() as u64, Ordering::Relaxed);
        Ok(())
    }
}

impl History {
    /// Returns `None` if the block at `height` is missing or damaged.
    pub fn find_block_without_receipts(&self, height: u64) -> Result<Option<StoredBlock>> {
        let result = self.read_with_row(height, |volume, row| {
            volume.files.read_block_without_receipts(row, volume.files.read_metadata(row)?)
        });
        match result {
            Err(StorageError::HistoryUnavailable { .. }) => Ok(None),
            result => result.map(Some),
        }
    }

    fn get_scrub_record_path(&self) -> PathBuf {
        self.context.directory.get_history_path().join("scrub")
    }

    /// Marks the blocks that were known to be damaged before the restart, and those in lost parts of the log.
    pub(super) fn check_structure(&self) -> Result<()> {
        let record = match ScrubRecord::read_file(&self.get_scrub_record_path()) {
            Err(error) if error.is_damage() => ScrubRecord::default(),
            result => result?,
        };
        let segments = self.context.log.inspect_segments()?;
        for volume in self.list_volumes() {
            let recorded = record
                .damaged_heights
                .iter()
                .flat_map(|heights| intersect_ranges(heights, &volume.get_heights()));
            recorded.for_each(|height| _ = volume.mark_damaged(height));
            for heights in &segments.suspect_heights {
                volume.check_rows(heights, |row| {
                    row.get_proposal().is_some_and(|location| !segments.has_record(&location))
                })?;
            }
        }
        let damaged = self.list_damaged_heights(&ALL_HEIGHTS);
        if let (Some(first), Some(last)) = (damaged.first(), damaged.last()) {
            let (block_count, first_height, last_height) =
                (count_heights(&damaged), first.start, last.end - 1);
            tracing::warn!(
                block_count,
                first_height,
                last_height,
                "the history is damaged and will be repaired from peers"
            );
        }
        *self.scrub_record.lock() = record;
        self.save_scrub_record(None)
    }

    /// Writes the known damage and, if it is given, the scrub's `next_height`, unless the file has them.
    pub(super) fn save_scrub_record(&self, next_height: Option<u64>) -> Result<()> {
        let mut saved = self.scrub_record.lock();
        let counters = &self.context.counters;
        let damage_count = counters.detected_damage_count.load(Ordering::Relaxed);
        if counters.recorded_damage_count.swap(damage_count, Ordering::Relaxed) < damage_count {
            self.context.directory.record_damage_time()?;
        }
        let record = ScrubRecord {
            next_height: next_height.unwrap_or(saved.next_height),
            damaged_heights: self.list_damaged_heights(&ALL_HEIGHTS),
        };
        if record != *saved {
            record.write_file(&self.get_scrub_record_path())?;
            *saved = record;
        }
        Ok(())
    }

    pub(super) fn list_damaged_heights(&self, bounds: &Range<u64>) -> Vec<Range<u64>> {
        self.list_volumes()
            .iter()
            .flat_map(|volume| volume.damaged_heights.lock().list_ranges(bounds))
            .collect()
    }

    /// Counts the damaged runs that cover `first_height` or a higher one.
    fn count_damaged_runs(&self, first_height: u64) -> u64 {
        let runs = self.list_volumes().into_iter().flat_map(|volume| volume.list_runs());
        runs.filter(|run| run.is_damaged() && run.info.heights.end > first_height).count() as u64
    }

    /// Returns the damaged and the missing ranges among the retained and the unarchived heights up to `last_height`.
    pub fn list_defects(&self, last_height: u64) -> [Vec<Range<u64>>; 2] {
        let retained = self.get_first_required_height(last_height)..last_height + 1;
        let gaps = self.list_gaps(last_height).into_iter().map(|gap| intersect_ranges(&gap, &retained));
        [self.list_damaged_heights(&retained), gaps.filter(|gap| !gap.is_empty()).collect()]
    }

    /// Returns the height from which to fetch `defect`, the lowest damaged range. If the row before it is invalid, nothing repairs that
    /// row, so the blocks are repaired downward from the valid row after them, about one batch at a time.
    pub fn find_repair_start(&self, defect: &Range<u64>) -> u64 {
        let is_after_invalid_row = self.find_volume(defect.start).is_some_and(|volume| {
            defect.start > volume.files.first_height && volume.files.read_row(defect.start - 1).is_err()
        });
        let block_count = self.context.backward_repair_blocks.load(Ordering::Relaxed).max(1);
        if is_after_invalid_row {
            defect.end.saturating_sub(block_count).max(defect.start)
        } else {
            defect.start
        }
    }

    /// No block below `first_local_height` counts as missing.
    pub fn get_health(&self, first_local_height: u64, last_height: u64) -> StorageHealth {
        let [damaged, mut missing] = self.list_defects(last_height);
        missing.iter_mut().for_each(|gap| gap.start = first_local_height.clamp(gap.start, gap.end));
        let counters = &self.context.counters;
        StorageHealth {
            damaged_block_count: count_heights(&damaged),
            missing_block_count: count_heights(&missing),
            damaged_index_count: self.count_damaged_runs(self.get_first_required_height(last_height)),
            detected_damage_count: counters.detected_damage_count.load(Ordering::Relaxed),
            repaired_block_count: counters.repaired_block_count.load(Ordering::Relaxed),
            scrubbed_byte_count: counters.scrubbed_byte_count.load(Ordering::Relaxed),
            scrub_pass_count: counters.scrub_pass_count.load(Ordering::Relaxed),
        }
    }
}

fn count_heights(ranges: &[Range<u64>]) -> u64 {
    ranges.iter().map(|range| range.end - range.start).sum()
}
