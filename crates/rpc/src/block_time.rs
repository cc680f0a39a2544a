//! Serves block times and searches them. [`mesa_types::block_time`] defines them.

use std::collections::VecDeque;
use std::ops::Range;

use mesa_storage::{BlockTimeRule, ChainPosition, ChainStore, StorageError};
use mesa_types::{BlockHeader, Genesis};
use parking_lot::Mutex;

/// Exceeds two windows plus the distance from the confirmed block to the finalized one.
const CACHED_BLOCK_COUNT: usize = 1024;

/// The header timestamps of the latest confirmed blocks whose times are medians.
#[derive(Default)]
struct RecentTimestamps {
    end_height: u64,
    timestamps: VecDeque<u64>,
}

pub(crate) struct BlockClock {
    rule: BlockTimeRule,
    recent: Mutex<RecentTimestamps>,
    /// Pairs of a height and its time, at the height modulo the length.
    cached_times: Mutex<Vec<Option<(u64, u64)>>>,
}

impl BlockClock {
    pub fn new(genesis: &Genesis) -> Self {
        let cached_times = Mutex::new(vec![None; CACHED_BLOCK_COUNT]);
        Self { rule: BlockTimeRule::new(genesis), recent: Mutex::default(), cached_times }
    }

    /// Keeps the timestamp of a confirmed block, so that the times of recent blocks need no read of the store.
    pub fn record_header(&self, header: &BlockHeader) {
        if let Some(time_ms) = header.get_time_ms() {
            return self.cache_time(header.height, time_ms);
        }
        let recent = &mut *self.recent.lock();
        if recent.end_height != header.height {
            recent.timestamps.clear();
        } else if recent.timestamps.len() == CACHED_BLOCK_COUNT {
            recent.timestamps.pop_front();
        }
        recent.timestamps.push_back(header.timestamp_ms);
        recent.end_height = header.height + 1;
    }

    /// Returns the time of the confirmed block at `height`. For an old block, this reads the disk.
    pub fn get_time(&self, store: &ChainStore, height: u64) -> mesa_storage::Result<u64> {
        let cache_index = height as usize % CACHED_BLOCK_COUNT;
        if let Some((_, time)) = self.cached_times.lock()[cache_index].filter(|entry| entry.0 == height) {
            return Ok(time);
        }
        let time_ms = match self.copy_recent_timestamps(&self.rule.list_input_heights(height)) {
            Some(timestamps) if !timestamps.is_empty() => self.rule.compute_time(&timestamps),
            _ => store.read_block_time(height)?,
        };
        self.cache_time(height, time_ms);
        Ok(time_ms)
    }

    /// Like [`Self::get_time`]. From rules version 5, `position` has the time, so this reads nothing.
    pub fn get_position_time(
        &self,
        store: &ChainStore,
        position: &ChainPosition,
    ) -> mesa_storage::Result<u64> {
        match store.find_median_end(position.height..position.height + 1)? == position.height {
            true => Ok(position.timestamp_ms),
            false => self.get_time(store, position.height),
        }
    }

    fn cache_time(&self, height: u64, time_ms: u64) {
        self.cached_times.lock()[height as usize % CACHED_BLOCK_COUNT] = Some((height, time_ms));
    }

    /// Finds the lowest height up to `last_height` from which on every time is at least `timestamp_ms`.
    pub fn find_height(
        &self,
        store: &ChainStore,
        timestamp_ms: u64,
        last_height: u64,
    ) -> mesa_storage::Result<Option<u64>> {
        // Medians ascend only from the first full window on.
        let is_reached = |height: u64| {
            let is_unordered =
                height < self.rule.window && store.find_median_end(height..height + 1)? > height;
            let last_height = if is_unordered { self.rule.window.min(last_height) } else { height };
            (height..=last_height).try_fold(true, |is_reached, height| {
                Ok(is_reached && self.get_time(store, height)? >= timestamp_ms)
            })
        };
        let end_height = last_height + 1;
        let gaps = store.list_history_gaps().into_iter().filter(|gap| gap.start < end_height);
        let (mut start, mut preceding_gap) = (1, None::<Range<u64>>);
        for gap in gaps.chain(std::iter::once(end_height..end_height)) {
            // The medians after a gap have no time while their windows reach into it.
            if let Some(preceding_gap) = &mut preceding_gap {
                let input_end_height = start + self.rule.get_input_count() as u64 - 1;
                start = store.find_median_end(start..input_end_height.min(gap.start))?;
                preceding_gap.end = start;
            }
            // An unavailable time matters only if no higher block is dated before `timestamp_ms`.
            let (mut low, mut high, mut preceding_result) = (start, gap.start, Ok(()));
            while low < high {
                let middle = low.midpoint(high);
                match is_reached(middle) {
                    Ok(true) => high = middle,
                    result => (low, preceding_result) = (middle + 1, result.map(drop)),
                }
            }
            preceding_result?;
            if let Some(gap) = preceding_gap.filter(|_| low == start) {
                return Err(StorageError::HistoryUnavailable {
                    first_height: gap.start,
                    last_height: gap.end - 1,
                });
            }
            if low < gap.start {
                return Ok(Some(low));
            }
            (start, preceding_gap) = (gap.end.min(end_height), Some(gap));
        }
        Ok(None)
    }

    fn copy_recent_timestamps(&self, heights: &Range<u64>) -> Option<Vec<u64>> {
        let recent = self.recent.lock();
        let first_height = recent.end_height - recent.timestamps.len() as u64;
        let indexes =
            heights.start.checked_sub(first_height)? as usize..(heights.end - first_height) as usize;
        (heights.end <= recent.end_height).then(|| recent.timestamps.range(indexes).copied().collect())
    }
}
