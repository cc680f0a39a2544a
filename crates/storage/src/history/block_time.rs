//! Reads the times of confirmed blocks, and finds where the medians of rules versions 1 to 4 end.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

use crate::ChainStore;
use crate::error::{Result, StorageError};
use crate::workers::Shared;

/// What is known about the first height of rules version 5. A row has a timestamp but no version, so this saves the
/// reads of headers.
pub(crate) struct MedianBounds {
    /// Every lower block's time is a median.
    min_end_height: AtomicU64,
    /// From this height on, no block's time is.
    max_end_height: AtomicU64,
}

impl Default for MedianBounds {
    fn default() -> Self {
        Self { min_end_height: 0.into(), max_end_height: u64::MAX.into() }
    }
}

impl MedianBounds {
    pub fn get_max_end_height(&self) -> u64 {
        self.max_end_height.load(Ordering::Relaxed)
    }
}

impl Shared {
    fn has_median_time(&self, height: u64) -> Result<bool> {
        let bounds = &self.median_bounds;
        if height >= bounds.get_max_end_height() {
            return Ok(false);
        }
        if height < bounds.min_end_height.load(Ordering::Relaxed) {
            return Ok(true);
        }
        let chain = self.load_chain();
        let summary = match chain.get_entry(height) {
            Some(entry) => entry.get_summary(),
            None => self.read_finalized(
                height,
                |volume, row| Ok(volume.files.read_metadata(row)?.summary),
                |_, head| Ok(head.summary),
            )?,
        };
        let is_median = summary.header.get_time_ms().is_none();
        match is_median {
            true => bounds.min_end_height.fetch_max(height + 1, Ordering::Relaxed),
            false => bounds.max_end_height.fetch_min(height, Ordering::Relaxed),
        };
        Ok(is_median)
    }

    /// Implements [`ChainStore::find_median_end`].
    pub fn find_median_end(&self, heights: Range<u64>) -> Result<u64> {
        let Range { start: mut low, end: mut high } = heights;
        // Most ranges are on one side of the activation.
        if low < high && self.has_median_time(high - 1)? {
            return Ok(high);
        }
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if self.has_median_time(middle)? { (middle + 1, high) } else { (low, middle) };
        }
        Ok(low)
    }
}

impl ChainStore {
    /// Returns the first of the stored `heights` whose time is its header's timestamp, or else their end.
    pub fn find_median_end(&self, heights: Range<u64>) -> Result<u64> {
        self.shared.find_median_end(heights)
    }

    /// Reads the time of the confirmed block at `height`. From rules version 5, it needs no other block.
    pub fn read_block_time(&self, height: u64) -> Result<u64> {
        let (rule, is_median) =
            (self.shared.history.config.block_time_rule, self.shared.has_median_time(height)?);
        let heights = if is_median { rule.list_input_heights(height) } else { height..height + 1 };
        let timestamps = self.read_timestamps(heights.clone())?;
        if timestamps.is_empty() || timestamps.len() as u64 != heights.end - heights.start {
            return Err(StorageError::HistoryUnavailable {
                first_height: heights.start,
                last_height: height,
            });
        }
        Ok(if is_median { rule.compute_time(&timestamps) } else { timestamps[0] })
    }
}
