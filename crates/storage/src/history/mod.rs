//! The finalized blocks with their receipts and indexes, as volumes of consecutive heights.
//!
//! Heights between two volumes are a gap, which a state sync leaves and a backfill closes.

pub(crate) mod block_file;
pub(crate) mod block_time;
mod block_verifier;
mod chunk_cache;
mod damage;
mod data_file;
mod derivation;
pub(crate) mod height_set;
mod index_check;
pub(crate) mod keys;
mod lookup;
mod manifest;
pub(crate) mod memory;
mod overlap;
mod pruned_time;
mod pruning;
pub(crate) mod query;
pub(crate) mod read_back;
mod receipt_check;
pub(crate) mod receipt_groups;
mod retention;
mod row;
pub(crate) mod run;
pub(crate) mod salvage;
pub(crate) mod scrub;
pub(crate) mod sealed;
mod sort;
#[cfg(test)]
mod tests;
mod trimmed_backfill;
mod trimming;
mod unlinked;
mod volume;

use std::ops::Range;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use crossbeam_channel::Sender;
use parking_lot::{Mutex, RwLock};

use self::block_file::{BlockParts, DATA_FILE};
use self::chunk_cache::ChunkCache;
use self::damage::{HealthCounters, ScrubRecord};
use self::height_set::HeightSet;
use self::index_check::IndexCheck;
use self::keys::compute_index_entries;
use self::manifest::{MANIFEST_FILE, Manifest};
use self::pruned_time::{EarlierRanges, PrunedRange};
use self::retention::RetentionHeights;
use self::row::{ROW_BYTES, ROWS_FILE, Row};
use self::volume::Volume;
use crate::background::StopSignal;
use crate::config::ReceiptsHasher;
use crate::error::{Result, StorageError};
use crate::files::{self, Metadata};
use crate::{DataDirectory, LogReader, StoreConfig};

/// The extension of a volume that is being deleted.
const PRUNED_EXTENSION: &str = "pruned";
/// A volume ends at this receipt count, which bounds both its ordinals and the size of a merge.
const MAX_VOLUME_RECEIPTS: u32 = 1 << 28;
/// With pruning, the retained heights span this many volumes.
const RETAINED_VOLUME_COUNT: u64 = 4;
/// Without pruning, a volume has this many blocks, or half as many as precede it.
const MIN_UNPRUNED_VOLUME_BLOCKS: u64 = 4096;
const PROPOSAL_PROBE_BLOCKS: usize = 8;

/// What the volumes share.
struct Context {
    directory: DataDirectory,
    log: LogReader,
    chunk_cache: ChunkCache,
    counters: HealthCounters,
    /// A height at or before which damage was just found. The scrub continues there.
    probe_height: Mutex<Option<u64>>,
    /// The number of blocks to fetch for the next downward repair: twice as many as the last one stored.
    backward_repair_blocks: AtomicU64,
    compute_receipts_hash: Option<ReceiptsHasher>,
    /// A height at which wrong receipts were just found. The scrub reports it.
    wrong_receipts_height: Mutex<Option<u64>>,
    /// The stored heights whose receipts a rebuild after an incident replaces. Wrong ones are no new incident.
    rebuilt_heights: OnceLock<Range<u64>>,
    /// Every height at which this process has found wrong receipts.
    wrong_receipt_heights: Mutex<HeightSet>,
}

pub(crate) struct History {
    context: Arc<Context>,
    pub config: StoreConfig,
    pub checkpoints: crate::Checkpoints,
    /// Ordered by height.
    volumes: RwLock<Vec<Arc<Volume>>>,
    retention: RetentionHeights,
    pruned_range: Mutex<PrunedRange>,
    earlier_ranges: Mutex<EarlierRanges>,
    index_check: IndexCheck,
    /// Set if unlinked blocks are hidden.
    links: OnceLock<unlinked::Links>,
    /// The bytes of the blocks that were not durable at the start, which the replay stores again.
    pub discarded_bytes: u64,
    /// The record that is on the disk.
    scrub_record: Mutex<ScrubRecord>,
    /// Held during a backfill, which pruning must not deprive of its volume.
    pub backfill_lock: Mutex<()>,
    /// Held while volumes are pruned or their runs are replaced.
    maintenance_lock: Mutex<()>,
    /// Wakes the thread that calls [`Self::maintain_volumes`].
    maintenance_sender: Sender<()>,
}

/// Returns the length of the block files of the volume at `path`.
fn count_block_bytes(path: &Path) -> u64 {
    [ROWS_FILE, DATA_FILE].iter().filter_map(|name| files::find_length(&path.join(name)).ok()?).sum()
}

/// Opens the volume at `path`, unless it has no block.
fn open_volume(context: &Arc<Context>, path: &Path, first_height: u64) -> Result<Option<Volume>> {
    // The previous process may have ended between the manifest's rename and its sync.
    files::sync_directory(path)?;
    let manifest = match Manifest::read_file(&path.join(MANIFEST_FILE)) {
        Err(error) if error.is_damage() => {
            let manifest = Manifest::reconstruct(path, context.directory.get_chain_id(), first_height)?;
            // A volume whose creation was interrupted has no data.
            if !manifest.heights.is_empty() || files::is_present(&path.join(DATA_FILE))? {
                tracing::warn!(%error, recovered_heights = ?manifest.heights, "a history manifest is damaged");
                context.counters.count_damage();
            }
            manifest
        }
        result => result?,
    };
    if manifest.heights.is_empty() {
        return files::remove_directory(path).map(|()| None);
    }
    Volume::open(context, path, manifest).map(Some)
}

impl History {
    pub fn open(
        directory: &DataDirectory,
        log: LogReader,
        config: &StoreConfig,
        maintenance_sender: Sender<()>,
    ) -> Result<Self> {
        // Every volume keeps its files and its runs open.
        files::raise_descriptor_limit();
        let context = Arc::new(Context {
            directory: directory.clone(),
            log,
            chunk_cache: ChunkCache::default(),
            counters: HealthCounters::default(),
            probe_height: Mutex::default(),
            backward_repair_blocks: AtomicU64::default(),
            compute_receipts_hash: config.compute_receipts_hash,
            wrong_receipts_height: Mutex::default(),
            rebuilt_heights: OnceLock::new(),
            wrong_receipt_heights: Mutex::default(),
        });
        let (history_path, mut volumes) = (directory.get_history_path(), Vec::<Arc<Volume>>::new());
        let mut discarded_bytes = 0;
        for name in files::list_names(&history_path)? {
            let path = history_path.join(&name);
            if let Ok(first_height) = name.parse() {
                let byte_count = count_block_bytes(&path);
                let volume = open_volume(&context, &path, first_height)?;
                discarded_bytes += byte_count.saturating_sub(count_block_bytes(&path));
                volume.into_iter().try_for_each(|volume| overlap::append_volume(&mut volumes, volume))?;
            } else if path.extension().is_some_and(|extension| extension == PRUNED_EXTENSION) {
                files::remove_directory(&path)?;
            }
        }
        let first_stored_height = volumes.first().map_or(1, |volume| volume.get_heights().start);
        let (config, volumes) = (config.clone(), RwLock::new(volumes));
        let retention = RetentionHeights::open(directory, &config)?;
        let history = Self {
            context,
            config,
            checkpoints: crate::Checkpoints::open(directory)?,
            volumes,
            retention,
            pruned_range: Mutex::new(PrunedRange::open(directory, first_stored_height)?),
            earlier_ranges: Mutex::new(EarlierRanges::open(directory)?),
            index_check: IndexCheck::default(),
            links: OnceLock::new(),
            discarded_bytes,
            scrub_record: Mutex::default(),
            backfill_lock: Mutex::default(),
            maintenance_lock: Mutex::default(),
            maintenance_sender,
        };
        // On a full disk, any write of the replay would fail before the maintenance thread has freed space.
        history.prune_now(history.get_end_height().saturating_sub(1))?;
        history.check_structure()?;
        history.start_index_check()?;
        Ok(history)
    }

    /// Returns a height above which the history in `directory` has no row. It reads only file lengths.
    pub fn read_height_bound(directory: &DataDirectory) -> Result<u64> {
        let (history_path, mut height) = (directory.get_history_path(), 0);
        for name in files::list_names(&history_path)? {
            let Ok(first_height) = name.parse::<u64>() else { continue };
            let path = history_path.join(name).join(ROWS_FILE);
            let Some(length) = files::find_length(&path)? else { continue };
            let row_count = length / ROW_BYTES as u64;
            height = height.max((first_height + row_count).saturating_sub(1));
        }
        Ok(height)
    }

    fn list_volumes(&self) -> Vec<Arc<Volume>> {
        self.volumes.read().clone()
    }

    fn get_end_height(&self) -> u64 {
        self.volumes.read().last().map_or(0, |volume| volume.get_heights().end)
    }

    /// Returns the first block of the last trimmed volume, or 1 without one.
    pub fn get_trim_height(&self) -> u64 {
        let volumes = self.volumes.read();
        let trimmed = volumes.iter().rfind(|volume| !volume.get_trimmed_heights().is_empty());
        trimmed.map_or(1, |volume| volume.get_heights().start)
    }

    fn find_volume(&self, height: u64) -> Option<Arc<Volume>> {
        let volumes = self.volumes.read();
        let index = volumes.partition_point(|volume| volume.files.first_height <= height).checked_sub(1)?;
        volumes[index].get_heights().contains(&height).then(|| volumes[index].clone())
    }

    /// Returns the ranges of heights from 1 to `last_height` that no volume has, ascending.
    pub fn list_gaps(&self, last_height: u64) -> Vec<Range<u64>> {
        let (mut gaps, mut start) = (Vec::new(), 1);
        for heights in self.volumes.read().iter().map(|volume| volume.get_heights()) {
            gaps.push(start..heights.start.min(last_height + 1));
            start = heights.end;
        }
        gaps.push(start..last_height + 1);
        gaps.retain(|gap| !gap.is_empty());
        gaps
    }

    /// Calls `read` with the volume and the row of the finalized `height`.
    fn read_with_row<T>(&self, height: u64, read: impl FnOnce(&Volume, &Row) -> Result<T>) -> Result<T> {
        let volume = self.find_volume(height).ok_or_else(|| {
            let next_height = self
                .volumes
                .read()
                .iter()
                .map(|volume| volume.get_heights().start)
                .find(|first| *first > height);
            let first_height = self.list_gaps(height).last().map_or(height, |gap| gap.start);
            StorageError::HistoryUnavailable {
                first_height,
                last_height: next_height.map_or(height, |next| next - 1),
            }
        })?;
        volume.read_with_row(height, |row| read(&volume, row))
    }

    /// Stores consecutive finalized blocks. A block that is already stored is only compared, or rewritten if it is
    /// damaged, and a trimmed one is ignored. `index_entries` are those of a single block. Each missing height must
    /// have one writer at a time.
    pub fn store_blocks(
        &self,
        mut blocks: &[BlockParts<'_>],
        index_entries: Option<&[u64]>,
        stop: &StopSignal,
    ) -> Result<()> {
        while let Some(first) = blocks.first() {
            let first_height = first.block.get_header().height;
            let Some(volume) = self.find_volume(first_height) else {
                if self.find_trimmed_volume(first_height).is_none() {
                    self.append_block(*first, index_entries, stop)?;
                }
                blocks = &blocks[1..];
                continue;
            };
            let stored_blocks;
            (stored_blocks, blocks) =
                blocks.split_at(blocks.len().min((volume.get_heights().end - first_height) as usize));
            for (height, parts) in (first_height..).zip(stored_blocks) {
                let (stored_id, actual) =
                    (volume.read_with_row(height, |row| Ok(row.block_id)), parts.block.get_id());
                if let Some(expected) = stored_id.ok().filter(|expected| *expected != actual) {
                    return Err(StorageError::Conflict { height, expected, actual });
                }
                volume.compare_receipts(parts)?;
            }
            volume.repair_blocks(stored_blocks)?;
            if volume.count_damaged_runs() > 0 {
                self.request_maintenance();
            }
        }
        Ok(())
    }

    fn append_block(
        &self,
        parts: BlockParts<'_>,
        index_entries: Option<&[u64]>,
        stop: &StopSignal,
    ) -> Result<()> {
        let height = parts.block.get_header().height;
        let volume = self.prepare_volume(height, stop)?;
        let entry_limit = self.config.stagger_length(self.config.index_memory_entries as u64) as usize;
        let memory_entry_count = match index_entries {
            Some(entries) => volume.append_block(parts, entries, entry_limit)?,
            None => volume.append_block(
                parts,
                &compute_index_entries(parts.block, parts.receipts),
                entry_limit,
            )?,
        };
        let has_closed_gap = self.find_volume(height + 1).is_some();
        if memory_entry_count >= entry_limit || has_closed_gap {
            volume.write_checkpoint(!has_closed_gap, stop)?;
            self.request_maintenance();
        }
        Ok(())
    }

    /// Volumes grow with the heights that wait for an archive or a snapshot, so their number and their file descriptors are
    /// logarithmic in that delay. They grow likewise without a retention, so that setting one frees
    /// most of the history at once.
    fn compute_max_volume_blocks(&self, height: u64) -> u64 {
        let first_stored_height =
            self.volumes.read().first().map_or(height, |volume| volume.get_heights().start);
        let Some(retention_blocks) = self.config.history_retention_blocks else {
            return MIN_UNPRUNED_VOLUME_BLOCKS.max(height.saturating_sub(first_stored_height) / 3);
        };
        let archived_height = self.retention.get_archive_height().max(first_stored_height);
        let expired_count = height.saturating_sub(first_stored_height).saturating_sub(retention_blocks);
        retention_blocks.max(height.saturating_sub(archived_height)).max(expired_count)
            / RETAINED_VOLUME_COUNT
    }

    /// Returns the volume whose next height is `height`, creating one if there is none or it is full.
    fn prepare_volume(&self, height: u64, stop: &StopSignal) -> Result<Arc<Volume>> {
        if let Some(volume) = self.find_volume(height - 1) {
            if volume.get_receipt_count() < MAX_VOLUME_RECEIPTS
                && height - volume.files.first_height
                    < self.config.stagger_length(self.compute_max_volume_blocks(height))
            {
                return Ok(volume);
            }
            volume.write_checkpoint(false, stop)?;
            self.request_maintenance();
        }
        let volume = Arc::new(Volume::create(&self.context, height)?);
        let mut volumes = self.volumes.write();
        let index = volumes.partition_point(|volume| volume.files.first_height < height);
        volumes.insert(index, volume.clone());
        Ok(volume)
    }

    /// Makes every stored block durable.
    pub fn write_checkpoint(&self, stop: &StopSignal) -> Result<()> {
        let volumes = self.list_volumes();
        (1..)
            .zip(&volumes)
            .try_for_each(|(count, volume)| volume.write_checkpoint(count == volumes.len(), stop))?;
        self.request_maintenance();
        Ok(())
    }

    /// Returns the start of the heights up to `last_height` that the log indexes, extended by the consecutive volumes
    /// below them that do not end in a backfill.
    pub fn find_first_proposal_height(&self, last_height: u64) -> u64 {
        let mut first_height = self.context.log.get_first_finalized_height().unwrap_or(last_height + 1);
        while let Some(volume) = self.find_volume(first_height - 1) {
            let heights = volume.get_heights().start..first_height;
            // A block can be finalized before it is logged, so one block without a proposal proves nothing.
            let has_proposal =
                |height| volume.files.read_row(height).is_ok_and(|row| row.get_proposal().is_some());
            if !heights.clone().rev().take(PROPOSAL_PROBE_BLOCKS).any(has_proposal) {
                break;
            }
            first_height = heights.start;
        }
        first_height
    }

    /// Reads the logged proposal of the finalized block at `height`.
    pub fn read_proposal(&self, height: u64) -> Result<Option<Bytes>> {
        let log = &self.context.log;
        if let Some(bytes) = log.find_finalized(height).and_then(|location| log.read_at(&location).ok()) {
            return Ok(Some(bytes));
        }
        self.read_with_row(height, |_, row| {
            row.get_proposal().map(|location| log.read_at(&location)).transpose()
        })
    }

    pub fn read_result_hash(&self, height: u64) -> Result<mesa_types::Hash> {
        self.read_with_row(height, |volume, row| {
            Ok(volume.files.read_metadata(row)?.summary.result.compute_hash())
        })
    }

    pub fn request_maintenance(&self) {
        // A full channel means that a request is already pending.
        let _ = self.maintenance_sender.try_send(());
    }

    /// Prunes, also after a background thread has stopped the store.
    pub fn prune_now(&self, finalized_height: u64) -> Result<()> {
        let _guard = self.maintenance_lock.lock();
        self.prune_expired(finalized_height, &StopSignal::default())
    }

    /// Prunes, rebuilds or merges at most one run per volume, and continues the index check. Returns whether more work may
    /// remain.
    pub fn maintain_volumes(&self, finalized_height: u64, stop: &StopSignal) -> Result<bool> {
        let _guard = self.maintenance_lock.lock();
        self.prune_expired(finalized_height, stop)?;
        self.save_links();
        let volumes = self.list_volumes();
        let (first_required_height, mut has_worked) =
            (self.get_first_required_height(finalized_height), false);
        for volume in volumes {
            match volume.maintain_runs(first_required_height, self.config.index_memory_entries, stop) {
                Err(error @ StorageError::HistoryUnavailable { .. }) => {
                    tracing::debug!(%error, "an index rebuild needs a block repair")
                }
                result => has_worked |= result?,
            }
        }
        Ok(self.continue_index_check(stop)? || has_worked)
    }

    /// Compacts at most one log segment from `next_sequence`, below the older snapshot, where a start does not read it.
    /// Returns whether it did. A failure only costs space, so it does not stop the store.
    pub fn compact_log(&self, next_sequence: &mut u64, stop: &StopSignal) -> Result<bool> {
        let Context { directory, log, .. } = &*self.context;
        let result = directory.find_older_snapshot_height().and_then(|height| {
            log.compact_next_segment(next_sequence, height, self.config.min_compaction_bytes, stop)
        });
        stop.check_signal()?;
        Ok(result
            .inspect_err(|error| tracing::warn!(%error, "cannot compact a log segment"))
            .unwrap_or(false))
    }
}
