//! Stores trimmed blocks again once the retention includes them.
//!
//! Their ordinals follow only from the first kept row, so the volume grows downward, one batch at a time. The heights
//! below it remain a gap.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use super::History;
use super::block_file::BlockParts;
use super::height_set::intersect_ranges;
use super::keys::compute_index_entries;
use super::manifest::UNKNOWN_ENTRY_COUNT;
use super::run::RunInfo;
use super::trimming::lower_trim_record;
use super::volume::Volume;
use crate::background::StopSignal;
use crate::error::Result;

impl Volume {
    /// Returns the heights that the volume occupies below its first block.
    pub(super) fn get_trimmed_heights(&self) -> Range<u64> {
        self.files.first_height..self.get_heights().start
    }

    /// Stores and indexes the consecutive, verified `blocks`, which end just below the first block. It does nothing
    /// while that block's row awaits a repair. The caller holds `maintenance_lock`.
    fn prepend_blocks(&self, blocks: &[BlockParts<'_>], stop: &StopSignal) -> Result<()> {
        let mut writer = self.writer.lock();
        let rows = self.write_repaired_data(blocks)?;
        let Some(first_height) = rows.first().map(|row| row.height) else { return Ok(()) };
        // A run with heights on both sides of the trim has kept its entries.
        let (kept_runs, trim_height) = (self.list_runs(), self.get_heights().start);
        let end_height = kept_runs.first().map_or(trim_height, |run| run.info.heights.start.min(trim_height));
        let mut entries = Vec::new();
        for (parts, row) in blocks.iter().zip(&rows).filter(|(_, row)| row.height < end_height) {
            let block_entries = compute_index_entries(parts.block, parts.receipts);
            entries.extend(block_entries.iter().map(|entry| entry + u64::from(row.first_ordinal)));
        }
        entries.sort_unstable();
        let run = self.write_run(first_height..end_height, &entries, stop)?;
        let mut manifest = writer.manifest.clone();
        let expired_count = manifest.runs.len() - kept_runs.len();
        let expired_runs = writer.manifest.runs[..expired_count].iter().filter_map(|expired| {
            let heights = intersect_ranges(&expired.heights, &(0..first_height));
            (!heights.is_empty()).then_some(RunInfo { heights, entry_count: UNKNOWN_ENTRY_COUNT })
        });
        manifest.runs.splice(..expired_count, expired_runs.chain(run.iter().map(|run| run.info.clone())));
        self.commit_repaired_rows(&mut writer, manifest, &rows)?;
        lower_trim_record(&self.path, self.files.first_height, first_height)?;
        self.show_blocks_from(first_height, run);
        Ok(())
    }
}

impl History {
    /// Returns the volume whose trimmed heights include `height`.
    pub(super) fn find_trimmed_volume(&self, height: u64) -> Option<Arc<Volume>> {
        self.volumes.read().iter().find(|volume| volume.get_trimmed_heights().contains(&height)).cloned()
    }

    /// Returns the parts of `defect` that can be stored next: those below a trimmed volume, and about one batch at the
    /// top of its trimmed heights.
    pub fn list_storable_heights(&self, defect: Range<u64>) -> Vec<Range<u64>> {
        let Some(volume) = self.find_trimmed_volume(defect.end - 1) else { return vec![defect] };
        let block_count = self.context.backward_repair_blocks.load(Ordering::Relaxed).max(1);
        let start_height = volume.files.first_height;
        let parts = [0..start_height, defect.end.saturating_sub(block_count).max(start_height)..defect.end];
        parts.iter().map(|part| intersect_ranges(part, &defect)).filter(|part| !part.is_empty()).collect()
    }

    /// Stores the trimmed ones of the consecutive, verified `blocks`, if they reach their volume's first block.
    pub fn store_trimmed_blocks(&self, blocks: &[BlockParts<'_>], stop: &StopSignal) -> Result<()> {
        let get_height = |parts: &BlockParts<'_>| parts.block.get_header().height;
        let find_volume = || blocks.iter().find_map(|parts| self.find_trimmed_volume(get_height(parts)));
        // Any other backfill must not wait for a merge.
        if find_volume().is_none() {
            return Ok(());
        }
        let _guard = self.maintenance_lock.lock();
        let Some(volume) = find_volume() else { return Ok(()) };
        let heights = volume.get_trimmed_heights();
        let blocks: Vec<_> =
            blocks.iter().copied().filter(|parts| heights.contains(&get_height(parts))).collect();
        let is_adjacent = blocks.last().is_some_and(|last| get_height(last) + 1 == heights.end);
        if is_adjacent {
            volume.prepend_blocks(&blocks, stop)?;
            self.request_maintenance();
        }
        let next_block_count = blocks.len() as u64 * if is_adjacent { 2 } else { 1 };
        self.context.backward_repair_blocks.store(next_block_count, Ordering::Relaxed);
        Ok(())
    }
}
