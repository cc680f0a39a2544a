//! A volume: the blocks and the index of consecutive heights, in one directory.
//!
//! The manifest names everything that is durable. Opening a volume discards the rest, which replay delivers again.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use parking_lot::{Mutex, RwLock};

use super::Context;
use super::block_file::{BlockFiles, BlockParts, DATA_FILE};
use super::height_set::HeightSet;
use super::keys::{IndexScan, compute_index_entries};
use super::manifest::{MANIFEST_FILE, Manifest, UNKNOWN_ENTRY_COUNT};
use super::memory::MemoryIndex;
use super::query::describe_gap;
use super::row::{ROW_BYTES, ROWS_FILE, Row};
use super::run::{Run, RunInfo};
use super::sort::sort_entries;
use super::trimming::open_trim_record;
use crate::background::{StopSignal, remove_file_gradually};
use crate::direct_io::reset_unreadable_blocks;
use crate::error::{Result, StorageError};
use crate::files::{self, Metadata, TEMPORARY_SUFFIX};
use crate::{ReceiptLocation, TransactionRecord};

const MERGE_RUN_COUNT: usize = 8;
/// Above this many runs, the smallest adjacent ones are merged even if their sizes differ.
const MAX_RUN_COUNT: usize = 32;
/// At 500,000 tx/s, the three levels of merges write 60 MB/s.
const MERGE_BYTES_PER_SECOND: u64 = 128 << 20;
const FLUSH_BYTES_PER_SECOND: u64 = 256 << 20;
/// A read that takes this long has probably missed the page cache. Prefetching what is cached only costs system calls.
const MIN_DISK_READ_TIME: Duration = Duration::from_micros(50);
/// The cache takes 256 KiB in each volume that is read.
const CACHED_ORDINAL_BITS: u32 = 15;

pub(super) struct WriterState {
    /// The manifest that is on the disk.
    pub manifest: Manifest,
    /// The allocations in which index entries are sorted.
    sort_buffers: [Vec<u64>; 2],
}

/// What readers see, including blocks that are not durable yet.
struct VisibleState {
    /// Above the first height of the files once the volume is trimmed.
    first_height: u64,
    end_height: u64,
    receipt_count: u32,
    /// The manifest's runs, without the expired ones at its start.
    runs: Vec<Arc<Run>>,
    memory: MemoryIndex,
}

pub(super) struct Volume {
    pub path: PathBuf,
    pub files: BlockFiles,
    pub context: Arc<Context>,
    /// The heights that await a repair.
    pub damaged_heights: Mutex<HeightSet>,
    /// Set before its files are deleted. Reads that have started can still use it.
    pub is_pruned: AtomicBool,
    pub writer: Mutex<WriterState>,
    visible: RwLock<VisibleState>,
    /// A direct-mapped cache of `(height - files.first_height) << 32 | first_ordinal`. A repair changes neither value.
    first_ordinals: OnceLock<Box<[AtomicU64]>>,
}

impl Volume {
    pub fn create(context: &Arc<Context>, first_height: u64) -> Result<Self> {
        let path = context.directory.get_history_path().join(format!("{first_height:016}"));
        files::create_directory(&path)?;
        let manifest = Manifest::new(context.directory.get_chain_id(), first_height);
        manifest.write_file(&path.join(MANIFEST_FILE))?;
        Self::open(context, &path, manifest)
    }

    /// Opens the volume at `path`, and marks the blocks that a truncated file or an unreadable last block has lost.
    pub fn open(context: &Arc<Context>, path: &Path, manifest: Manifest) -> Result<Self> {
        context.directory.check_chain_id(path, manifest.chain_id)?;
        let Manifest { chain_id, heights, receipt_count, data_length, mut runs } = manifest.clone();
        let first_height = open_trim_record(path, heights.start)?.clamp(heights.start, heights.end);
        runs.retain(|run| run.heights.end > first_height);
        for name in files::list_names(path)? {
            let file_path = path.join(&name);
            let is_unlisted_run =
                name.ends_with(".run") && !runs.iter().any(|run| run.get_path(path) == file_path);
            if is_unlisted_run || name.ends_with(TEMPORARY_SUFFIX) {
                files::remove_file(&file_path)?;
            }
        }
        let runs = runs.into_iter().map(|info| Run::open(path, info).map(Arc::new)).collect::<Result<_>>()?;
        // Opening truncates both files and reads the last block of `data`.
        let reset_last_block = |name, length: u64| {
            let range = length.saturating_sub(1)..length;
            match reset_unreadable_blocks(&path.join(name), range) {
                Err(error) if error.is_damage() => Ok(None),
                result => result,
            }
        };
        let rows_offset = reset_last_block(ROWS_FILE, (heights.end - heights.start) * ROW_BYTES as u64)?;
        let data_offset = reset_last_block(DATA_FILE, data_length)?;
        let (files, truncated_data_length) =
            BlockFiles::open(path, chain_id, context.log.clone(), heights.clone(), data_length)?;
        let intact_data_length = [truncated_data_length, data_offset, rows_offset.map(|_| data_length)]
            .into_iter()
            .flatten()
            .min();
        let volume = Self {
            path: path.to_owned(),
            visible: RwLock::new(VisibleState {
                first_height,
                end_height: heights.end,
                receipt_count,
                runs,
                memory: MemoryIndex::default(),
            }),
            files,
            context: context.clone(),
            damaged_heights: Mutex::default(),
            is_pruned: AtomicBool::default(),
            first_ordinals: OnceLock::new(),
            writer: Mutex::new(WriterState { manifest, sort_buffers: Default::default() }),
        };
        volume.delete_hidden_blocks()?;
        if let Some(length) = intact_data_length {
            volume.check_rows(&heights, |row| row.get_data_end() > length)?;
        }
        Ok(volume)
    }

    /// Writes the manifest again if the file differs from it.
    pub fn verify_manifest(&self) -> Result<()> {
        let (writer, path) = (self.writer.lock(), self.path.join(MANIFEST_FILE));
        match Manifest::read_file(&path) {
            Ok(manifest) if manifest == writer.manifest => Ok(()),
            Err(error) if !error.is_damage() => Err(error),
            _ => {
                writer.manifest.write_file(&path)?;
                tracing::warn!(path = %path.display(), "the scrub rewrote a damaged manifest");
                self.context.counters.count_damage();
                Ok(())
            }
        }
    }

    pub fn get_durable_heights(&self) -> Range<u64> {
        let end_height = self.writer.lock().manifest.heights.end;
        self.get_heights().start..end_height
    }

    pub fn list_runs(&self) -> Vec<Arc<Run>> {
        self.visible.read().runs.clone()
    }

    pub fn has_run(&self, run: &Arc<Run>) -> bool {
        self.visible.read().runs.iter().any(|listed| Arc::ptr_eq(listed, run))
    }

    pub fn get_heights(&self) -> Range<u64> {
        let visible = self.visible.read();
        visible.first_height..visible.end_height
    }

    /// Whether a pruning has withdrawn `height`, so that a failed read of it is no damage.
    pub fn has_pruned_height(&self, height: u64) -> bool {
        self.is_pruned.load(Ordering::SeqCst) || height < self.get_heights().start
    }

    /// Makes the blocks below `first_height` count as pruned.
    pub fn hide_blocks_below(&self, first_height: u64) {
        let mut visible = self.visible.write();
        visible.first_height = first_height.clamp(visible.first_height, visible.end_height);
        drop(visible);
        self.damaged_heights.lock().retain_range(&(first_height..u64::MAX));
    }

    /// Makes the trimmed blocks from `first_height` on visible again, with the `run` that precedes the visible ones.
    pub fn show_blocks_from(&self, first_height: u64, run: Option<Arc<Run>>) {
        let mut visible = self.visible.write();
        visible.first_height = first_height;
        visible.runs.splice(..0, run);
    }

    pub fn get_receipt_count(&self) -> u32 {
        self.visible.read().receipt_count
    }

    pub fn count_damaged_runs(&self) -> u64 {
        self.visible.read().runs.iter().filter(|run| run.is_damaged()).count() as u64
    }

    /// Appends the next block. Returns the number of index entries that are now in memory.
    pub fn append_block(
        &self,
        parts: BlockParts<'_>,
        index_entries: &[u64],
        memory_entry_limit: usize,
    ) -> Result<usize> {
        let _writer_guard = self.writer.lock();
        let (height, first_ordinal) = (parts.block.get_header().height, self.get_receipt_count());
        assert_eq!(height, self.get_heights().end, "a volume's heights are consecutive");
        let row = self.files.write_data(parts, first_ordinal, false)?;
        self.files.write_row(&row)?;
        let mut visible = self.visible.write();
        visible.memory.insert(index_entries, first_ordinal, memory_entry_limit);
        visible.receipt_count += row.receipt_count;
        visible.end_height += 1;
        Ok(visible.memory.get_entries().len())
    }

    /// Makes every appended block durable. Unless `expects_more_blocks`, it frees the in-memory index.
    pub fn write_checkpoint(&self, expects_more_blocks: bool, stop: &StopSignal) -> Result<()> {
        let mut writer = self.writer.lock();
        let heights = writer.manifest.heights.end..self.get_heights().end;
        let [mut entries, mut scratch] = std::mem::take(&mut writer.sort_buffers);
        sort_entries(self.visible.read().memory.get_entries(), &mut entries, &mut scratch);
        let run = self.write_run(heights.clone(), &entries, stop)?;
        if !heights.is_empty() {
            self.files.sync_data(expects_more_blocks)?;
            let mut manifest = writer.manifest.clone();
            (manifest.heights.end, manifest.receipt_count) = (heights.end, self.get_receipt_count());
            manifest.data_length = self.files.get_data_length();
            manifest.runs.extend(run.iter().map(|run| run.info.clone()));
            self.commit_manifest(&mut writer, manifest)?;
        }
        let mut visible = self.visible.write();
        visible.runs.extend(run);
        match expects_more_blocks {
            true => {
                visible.memory.clear();
                writer.sort_buffers = [entries, scratch];
            }
            false => visible.memory = MemoryIndex::default(),
        }
        Ok(())
    }

    pub fn commit_manifest(&self, writer: &mut WriterState, manifest: Manifest) -> Result<()> {
        manifest.write_file(&self.path.join(MANIFEST_FILE))?;
        writer.manifest = manifest;
        Ok(())
    }

    /// Writes the sorted `entries` as a run, unless there are none.
    pub fn write_run(
        &self,
        heights: Range<u64>,
        entries: &[u64],
        stop: &StopSignal,
    ) -> Result<Option<Arc<Run>>> {
        if entries.is_empty() {
            return Ok(None);
        }
        let mut entries = entries.iter().copied();
        Ok(Some(Arc::new(Run::write(&self.path, heights, FLUSH_BYTES_PER_SECOND, stop, || {
            Ok(entries.next())
        })?)))
    }

    /// Rebuilds a damaged run or merges adjacent runs. Returns whether it did either.
    /// Only one thread may call it.
    pub fn maintain_runs(
        &self,
        first_required_height: u64,
        memory_entry_limit: usize,
        stop: &StopSignal,
    ) -> Result<bool> {
        let runs = self.list_runs();
        let first_height = self.get_heights().start;
        let expired_count = runs.partition_point(|run| run.info.heights.end <= first_height);
        if expired_count > 0 {
            let paths: Vec<_> =
                runs[..expired_count].iter().map(|run| run.info.get_path(&self.path)).collect();
            self.visible.write().runs.drain(..expired_count);
            drop(runs);
            return paths.iter().try_for_each(|path| remove_file_gradually(path)).map(|()| true);
        }
        // Nothing repairs a block below `first_required_height`, so the heights above it are rebuilt first and separately.
        let find_rebuild = |(index, run): (usize, &Arc<Run>)| {
            let Range { start, end } = run.info.heights;
            let required_start = if first_required_height < end { first_required_height } else { start };
            let heights = start.max(first_height).max(required_start)..end;
            (run.is_damaged() && self.damaged_heights.lock().list_ranges(&heights).is_empty())
                .then_some((index, heights))
        };
        if let Some((index, heights)) = runs.iter().enumerate().rev().find_map(find_rebuild) {
            let mut replacements = self.rebuild_runs(heights.clone(), memory_entry_limit, stop)?;
            let lower_heights = runs[index].info.heights.start..heights.start;
            if !lower_heights.is_empty() {
                // They stay damaged, because a height without a run has no index entries.
                let info = RunInfo { heights: lower_heights, entry_count: UNKNOWN_ENTRY_COUNT };
                replacements.insert(0, Arc::new(Run::open(&self.path, info)?));
            }
            self.context.counters.count_damage();
            self.replace_runs(index..index + 1, replacements)?;
            tracing::info!(?heights, "history index rebuilt");
            return Ok(true);
        }
        // No run may hold over a quarter of the result, so an entry is rewritten at most once per fourfold growth.
        // An uneven load never yields such a window, so the rule is waived once there are too many runs.
        let candidates = runs.windows(MERGE_RUN_COUNT).enumerate().filter_map(|(index, window)| {
            let total: u64 = window.iter().map(|run| run.info.entry_count).sum();
            let is_uneven = window.iter().any(|run| run.info.entry_count > total / 4);
            ((!is_uneven || runs.len() > MAX_RUN_COUNT) && !window.iter().any(|run| run.is_damaged()))
                .then_some((is_uneven, total, index))
        });
        let Some((_, entry_count, index)) = candidates.min() else { return Ok(false) };
        let byte_count = entry_count * size_of::<u64>() as u64;
        match crate::DiskSpace::check_headroom(&self.path, byte_count, byte_count) {
            Err(error) if error.is_out_of_space() => return Ok(false),
            result => result?,
        }
        let range = index..index + MERGE_RUN_COUNT;
        match Run::merge_runs(&self.path, &runs[range.clone()], MERGE_BYTES_PER_SECOND, stop) {
            Ok(merged) => {
                drop(runs);
                self.replace_runs(range, vec![Arc::new(merged)]).map(|()| true)
            }
            Err(_) if runs.iter().any(|run| run.is_damaged()) => Ok(true),
            Err(error) => Err(error),
        }
    }

    fn rebuild_runs(
        &self,
        heights: Range<u64>,
        memory_entry_limit: usize,
        stop: &StopSignal,
    ) -> Result<Vec<Arc<Run>>> {
        let (mut runs, mut entries, mut start) = (Vec::new(), Vec::new(), heights.start);
        for height in heights.clone() {
            stop.check_signal()?;
            let (row, stored) =
                self.read_with_row(height, |row| Ok((*row, self.read_verified_block(row)?)))?;
            let block_entries = compute_index_entries(&stored.block, &stored.receipts);
            entries.extend(block_entries.iter().map(|entry| entry + u64::from(row.first_ordinal)));
            if entries.len() >= memory_entry_limit || height + 1 == heights.end {
                entries.sort_unstable();
                runs.extend(self.write_run(start..height + 1, &entries, stop)?);
                entries.clear();
                start = height + 1;
            }
        }
        Ok(runs)
    }

    /// Replaces the visible runs at `range` by `runs`.
    fn replace_runs(&self, range: Range<usize>, runs: Vec<Arc<Run>>) -> Result<()> {
        let mut writer = self.writer.lock();
        let mut manifest = writer.manifest.clone();
        let expired_count = manifest.runs.len() - self.visible.read().runs.len();
        let infos = runs.iter().map(|run| run.info.clone());
        let removed: Vec<_> =
            manifest.runs.splice(expired_count + range.start..expired_count + range.end, infos).collect();
        self.commit_manifest(&mut writer, manifest)?;
        let open_runs: Vec<_> = self.visible.write().runs.splice(range, runs.iter().cloned()).collect();
        drop((writer, open_runs));
        for info in removed.iter().filter(|info| !runs.iter().any(|run| run.info.heights == info.heights)) {
            remove_file_gradually(&info.get_path(&self.path))?;
        }
        Ok(())
    }

    /// Calls `read` with the row of `height`, and notes the height for repair if either finds damage.
    pub fn read_with_row<T>(&self, height: u64, read: impl FnOnce(&Row) -> Result<T>) -> Result<T> {
        self.note_damage(height, self.files.read_row(height).and_then(|row| read(&row)))
    }

    /// Returns the number of this volume's receipts that precede `location`.
    pub fn count_receipts_before(&self, location: ReceiptLocation) -> Result<u32> {
        let visible = self.visible.read();
        if location.height >= visible.end_height {
            return Ok(visible.receipt_count);
        }
        drop(visible);
        if location <= (ReceiptLocation { height: self.files.first_height, index: 0 }) {
            return Ok(0);
        }
        let count_receipts = |height, index: u32| {
            self.read_with_row(height, |row| Ok(row.first_ordinal + index.min(row.receipt_count)))
        };
        // A page that ends below a damaged row does not depend on that row.
        count_receipts(location.height, location.index).or_else(|error| match location.index {
            0 => count_receipts(location.height - 1, u32::MAX).map_err(|_| error),
            _ => Err(error),
        })
    }

    /// `scan` is within `heights`, so the runs of other heights are not read, and their damage does not fail it.
    pub fn find_ordinals(&self, scan: &IndexScan, heights: &Range<u64>) -> Result<Vec<u32>> {
        let visible = self.visible.read();
        let (mut runs, in_memory) = (visible.runs.clone(), visible.memory.find_ordinals(scan));
        drop(visible);
        runs.retain(|run| run.info.heights.end > heights.start && run.info.heights.start < heights.end);
        let (mut ordinals, trailing) =
            if scan.is_descending { (in_memory, Vec::new()) } else { (Vec::new(), in_memory) };
        if scan.is_descending {
            runs.reverse();
        }
        for run in runs {
            if ordinals.len() < scan.limit {
                ordinals.extend(
                    run.open_cursor()
                        .find_ordinals(&IndexScan { limit: scan.limit - ordinals.len(), ..*scan })?,
                );
            }
        }
        ordinals.extend(trailing);
        ordinals.truncate(scan.limit);
        Ok(ordinals)
    }

    /// Returns the runs, and the ordinals of each of `keys` among the receipts that those runs do not cover.
    pub fn search_memory(&self, keys: impl Iterator<Item = u32>) -> (Vec<Arc<Run>>, Vec<Vec<u32>>) {
        let visible = self.visible.read();
        (
            visible.runs.clone(),
            keys.map(|key| visible.memory.find_ordinals(&IndexScan::for_key(key))).collect(),
        )
    }

    /// Reads the receipts at `ordinals`. Adjacent ordinals in one block share the search for it.
    pub fn read_records(&self, ordinals: &[u32]) -> Vec<Result<TransactionRecord>> {
        let (mut blocks, mut remainder) = (Vec::new(), ordinals);
        while let [first, ..] = *remainder {
            let block = self.find_row(first).map(|row| {
                let indexes = remainder.iter().map(|ordinal| ordinal.wrapping_sub(row.first_ordinal));
                (row, Vec::from_iter(indexes.take_while(|index| *index < row.receipt_count)))
            });
            remainder = &remainder[block.as_ref().map_or(1, |(_, indexes)| indexes.len())..];
            blocks.push(block);
        }
        let (mut records, mut is_prefetched) = (Vec::with_capacity(ordinals.len()), false);
        for (position, block) in blocks.iter().enumerate() {
            let start_time = Instant::now();
            match block {
                Ok((row, indexes)) => {
                    let result = self.files.read_records(row.height, row, indexes, &self.context.chunk_cache);
                    match self.note_damage(row.height, result) {
                        Ok(block_records) => records.extend(block_records.into_iter().map(Ok)),
                        Err(error) => records.extend(std::iter::repeat_n(Err(error), indexes.len())),
                    }
                }
                Err(error) => records.push(Err(error.clone())),
            }
            if !is_prefetched && start_time.elapsed() >= MIN_DISK_READ_TIME {
                self.files.prefetch_records(blocks[position + 1..].iter().flatten());
                is_prefetched = true;
            }
        }
        records
    }

    /// Returns the `first_ordinal` of the row that is `offset` after the files' first, unless that is unreadable.
    fn load_first_ordinal(&self, offset: u64) -> Option<u32> {
        let cache =
            self.first_ordinals.get_or_init(|| (0..1 << CACHED_ORDINAL_BITS).map(|_| 0.into()).collect());
        let element =
            &cache[(offset.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> (64 - CACHED_ORDINAL_BITS)) as usize];
        let mut value = element.load(Ordering::Relaxed);
        if value >> 32 != offset {
            value = offset << 32
                | u64::from(self.files.read_row(self.files.first_height + offset).ok()?.first_ordinal);
            element.store(value, Ordering::Relaxed);
        }
        Some(value as u32)
    }

    /// Returns the height of the receipt at `ordinal`, or a wider range if the search meets an unreadable row.
    fn narrow_heights(&self, ordinal: u32) -> Range<u64> {
        let (Range { start, end }, first_height) = (self.get_heights(), self.files.first_height);
        let (mut low, mut high) = (start - first_height, end.saturating_sub(first_height + 1));
        while low < high {
            // The offset with the most trailing zeros, so that the probes stay cached while the volume grows.
            let middle = high & (u64::MAX << (low ^ high).ilog2());
            match self.load_first_ordinal(middle) {
                Some(first_ordinal) if ordinal < first_ordinal => high = middle - 1,
                Some(_) => low = middle,
                None => break,
            }
        }
        first_height + low..end.min(first_height + high + 1)
    }

    /// Returns the row of the block that has the receipt at `ordinal`.
    fn find_row(&self, ordinal: u32) -> Result<Row> {
        let (mut heights, mut unavailable_error) = (self.narrow_heights(ordinal), None);
        while !heights.is_empty() {
            let middle = heights.start.midpoint(heights.end);
            let (row, error) = self.find_valid_row(middle..heights.end)?;
            match row {
                Some(row) if ordinal >= row.first_ordinal + row.receipt_count => {
                    heights.start = row.height + 1
                }
                Some(row) if ordinal >= row.first_ordinal => return Ok(row),
                _ => (heights.end, unavailable_error) = (middle, error),
            }
        }
        // The search has ended at the last `middle` that it did not pass.
        let first_height = self.get_heights().start;
        if heights.end <= first_height && first_height > self.files.first_height {
            return Err(unavailable_error.unwrap_or_else(|| describe_gap(&(1..first_height))));
        }
        Err(unavailable_error.unwrap_or_else(|| StorageError::Inconsistent {
            reason: format!("no row of {} has the indexed receipt {ordinal}", self.path.display()),
        }))
    }

    /// Returns the first row of `heights` or, if that is invalid, the first one after the damage, with the error of the
    /// last invalid row before it.
    fn find_valid_row(&self, mut heights: Range<u64>) -> Result<(Option<Row>, Option<StorageError>)> {
        let mut unavailable_error = None;
        while !heights.is_empty() {
            match self.read_with_row(heights.start, |row| Ok(*row)) {
                Err(error @ StorageError::HistoryUnavailable { last_height, .. }) => {
                    (heights.start, unavailable_error) = (last_height + 1, Some(error))
                }
                result => return Ok((Some(result?), unavailable_error)),
            }
        }
        Ok((None, unavailable_error))
    }
}
