//! The highest block time in the pruned history. Wrong clocks can put it above the times of later blocks.

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use super::History;
use crate::DataDirectory;
use crate::background::StopSignal;
use crate::error::{Result, StorageError};
use crate::files::{self, Metadata};

const PRUNED_RANGE_FILE: &str = "pruned-range";
/// A second copy of the time, and the only one that 0.3.0 writes. It exists only while it covers every height below the
/// stored history.
const PRUNED_TIME_FILE: &str = "pruned-time";
/// Has the time of earlier ranges, which applies once a backfill has stored the later blocks again.
const EARLIER_RANGES_FILE: &str = "pruned-ranges";
const MAX_EARLIER_RANGES: usize = 1024;
const ROWS_PER_READ: u64 = 16_384;
const READ_INTERVAL: Duration = Duration::from_millis(10);

#[derive(BorshSerialize, BorshDeserialize)]
struct PrunedTime {
    time_ms: u64,
}

impl Metadata for PrunedTime {
    const MAGIC: &'static [u8; 8] = b"MESAPRUN";
}

/// The highest time of the blocks below `end_height`, and of the blocks whose times depend on them.
#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct PrunedRange {
    time_ms: u64,
    end_height: u64,
}

impl Metadata for PrunedRange {
    const MAGIC: &'static [u8; 8] = b"MESAPRNG";
}

/// By ascending `end_height`. Losing the file only raises the times.
#[derive(Default, BorshSerialize, BorshDeserialize)]
pub(super) struct EarlierRanges(Vec<PrunedRange>);

impl Metadata for EarlierRanges {
    const MAGIC: &'static [u8; 8] = b"MESAPRNS";
}

impl EarlierRanges {
    pub fn open(directory: &DataDirectory) -> Result<Self> {
        Ok(read_if_intact(&directory.get_history_path().join(EARLIER_RANGES_FILE))?.unwrap_or_default())
    }

    /// At the limit, it removes the range whose neighbors are closest.
    fn add_range(&mut self, range: PrunedRange) {
        let ranges = &mut self.0;
        if ranges.last().is_none_or(|last| last.end_height < range.end_height) {
            ranges.push(range);
        }
        if ranges.len() > MAX_EARLIER_RANGES {
            let get_distance = |index: &usize| ranges[index + 1].end_height - ranges[index - 1].end_height;
            ranges.remove((1..ranges.len() - 1).min_by_key(get_distance).expect("there are many"));
        }
    }
}

fn read_if_intact<T: Metadata>(path: &Path) -> Result<Option<T>> {
    match T::read_file(path) {
        Err(StorageError::Io { kind: ErrorKind::NotFound, .. }) => Ok(None),
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "a record of the pruned block times is damaged");
            Ok(None)
        }
        result => result.map(Some),
    }
}

impl PrunedRange {
    /// Reads both files, and restores either from the other.
    pub fn open(directory: &DataDirectory, first_stored_height: u64) -> Result<Self> {
        let path = directory.get_history_path();
        let stored_range = read_if_intact::<Self>(&path.join(PRUNED_RANGE_FILE))?;
        let stored_time = read_if_intact::<PrunedTime>(&path.join(PRUNED_TIME_FILE))?;
        let range = match (stored_range, &stored_time) {
            // The range is lost, or 0.3.0 has pruned since.
            (_, &Some(PrunedTime { time_ms }))
                if stored_range.is_none_or(|range| range.time_ms < time_ms) =>
            {
                Self { time_ms, end_height: first_stored_height }
            }
            _ => stored_range.unwrap_or(Self { time_ms: 0, end_height: 1 }),
        };
        let is_complete = range.end_height >= first_stored_height;
        if range.end_height > 1 && (stored_range != Some(range) || stored_time.is_some() != is_complete) {
            range.write_files(directory, is_complete)?;
        }
        Ok(range)
    }

    /// `is_complete` tells whether the range reaches the stored history.
    fn write_files(&self, directory: &DataDirectory, is_complete: bool) -> Result<()> {
        let path = directory.get_history_path();
        self.write_file(&path.join(PRUNED_RANGE_FILE))?;
        if is_complete {
            return PrunedTime { time_ms: self.time_ms }.write_file(&path.join(PRUNED_TIME_FILE));
        }
        files::remove_file(&path.join(PRUNED_TIME_FILE))?;
        files::sync_directory(&path)
    }
}

impl History {
    /// Returns the highest time of the blocks up to `last_height`, unless this node has never stored one of them.
    pub fn get_pruned_time(&self, last_height: u64) -> Option<u64> {
        let range = *self.pruned_range.lock();
        let earlier =
            self.earlier_ranges.lock().0.iter().copied().find(|range| last_height < range.end_height);
        let time_ms = earlier.map_or(range.time_ms, |earlier| earlier.time_ms.min(range.time_ms));
        (last_height < range.end_height).then_some(time_ms)
    }

    /// Raises the stored time to that of every block whose time depends on a stored height below `end_height`.
    pub(super) fn record_pruned_time(&self, end_height: u64, stop: &StopSignal) -> Result<()> {
        let PrunedRange { mut time_ms, end_height: mut covered_end } = *self.pruned_range.lock();
        let (rule, volumes) = (self.config.block_time_rule, self.list_volumes());
        let first_height = volumes.first().map_or(end_height, |volume| volume.get_heights().start);
        let mut is_complete = true;
        for heights in volumes.iter().map(|volume| volume.get_heights()) {
            // A state sync has skipped the heights of a gap, so their times are unknown.
            is_complete &= heights.start <= covered_end;
            if !is_complete || heights.start >= end_height {
                break;
            }
            covered_end = covered_end.max(heights.end.min(end_height));
        }
        let mut next_read_time = Instant::now();
        for start in (first_height..end_height).step_by(ROWS_PER_READ as usize) {
            stop.sleep_until(next_read_time)?;
            next_read_time += READ_INTERVAL;
            let (end, mut timestamps) =
                (end_height.min(start + ROWS_PER_READ) + 2 * rule.window - 2, Vec::new());
            for volume in &volumes {
                let heights = volume.get_heights();
                let overlap = start.max(heights.start)..end.min(heights.end);
                if !overlap.is_empty() {
                    // Pruning is how an operator gives up damaged blocks, so they must not prevent it.
                    let rows = volume.files.read_rows(overlap)?.into_iter().flatten();
                    timestamps.extend(rows.map(|row| row.timestamp_ms));
                }
            }
            // One leader could set the median of fewer timestamps.
            if timestamps.len() as u64 >= rule.window {
                time_ms = time_ms.max(rule.compute_time(&timestamps));
            }
            if is_complete {
                let end_height = end_height.min(start + ROWS_PER_READ);
                self.earlier_ranges.lock().add_range(PrunedRange { time_ms, end_height });
            }
        }
        let range = PrunedRange { time_ms, end_height: covered_end };
        *self.pruned_range.lock() = range;
        range.write_files(&self.context.directory, is_complete)?;
        let earlier_ranges = EarlierRanges(self.earlier_ranges.lock().0.clone());
        match earlier_ranges.write_file(&self.context.directory.get_history_path().join(EARLIER_RANGES_FILE))
        {
            // Only a pruning frees the disk.
            Err(error) if error.is_out_of_space() => Ok(()),
            result => result,
        }
    }
}
