//! Serves block times and searches them. [`BlockTimeRule`] defines them.

use std::collections::VecDeque;
use std::ops::Range;

use mesa_storage::{BlockTimeRule, ChainStore, StorageError};
use mesa_types::{BlockHeader, Genesis};
use parking_lot::Mutex;

/// Exceeds two windows plus the distance from the confirmed block to the finalized one.
const CACHED_BLOCK_COUNT: usize = 1024;

/// The header timestamps of the latest confirmed blocks.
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
        let heights = self.rule.list_input_heights(height);
        let timestamps = match self.copy_recent_timestamps(&heights) {
            Some(timestamps) => timestamps,
            None => store.read_timestamps(heights.clone())?,
        };
        if timestamps.is_empty() || timestamps.len() as u64 != heights.end - heights.start {
            return Err(StorageError::HistoryUnavailable {
                first_height: heights.start,
                last_height: height,
            });
        }
        let time = self.rule.compute_time(&timestamps);
        self.cached_times.lock()[cache_index] = Some((height, time));
        Ok(time)
    }

    /// Like [`Self::get_time`], but from only those blocks that this process has confirmed, so it reads no disk.
    pub fn get_recent_time(&self, height: u64) -> Option<u64> {
        let timestamps = self.copy_recent_timestamps(&self.rule.list_input_heights(height))?;
        (!timestamps.is_empty()).then(|| self.rule.compute_time(&timestamps))
    }

    /// Finds the lowest height up to `last_height` from which on every time is at least `timestamp_ms`.
    pub fn find_height(
        &self,
        store: &ChainStore,
        timestamp_ms: u64,
        last_height: u64,
    ) -> mesa_storage::Result<Option<u64>> {
        // Times ascend only from the first full window on.
        let is_reached = |height: u64| {
            (height..=height.max(self.rule.window.min(last_height))).try_fold(true, |is_reached, height| {
                Ok(is_reached && self.get_time(store, height)? >= timestamp_ms)
            })
        };
        // The heights without a time: each gap, and the blocks after it whose windows reach into it.
        let end_height = last_height + 1;
        let gaps = store.list_history_gaps().into_iter().filter(|gap| gap.start < end_height);
        let gaps = gaps.map(|gap| gap.start..(gap.end + 2 * self.rule.window - 2).min(end_height));
        let (mut start, mut preceding_gap) = (1, None::<Range<u64>>);
        for gap in gaps.chain(std::iter::once(end_height..end_height)) {
            let (mut low, mut high) = (start, gap.start);
            while low < high {
                let middle = low.midpoint(high);
                (low, high) = if is_reached(middle)? { (low, middle) } else { (middle + 1, high) };
            }
            if let Some(gap) = preceding_gap.filter(|_| low == start) {
                return Err(StorageError::HistoryUnavailable {
                    first_height: gap.start,
                    last_height: gap.end - 1,
                });
            }
            if low < gap.start {
                return Ok(Some(low));
            }
            (start, preceding_gap) = (gap.end, Some(gap));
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
