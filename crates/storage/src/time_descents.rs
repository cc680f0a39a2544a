//! Records where the block times of rules versions 1 to 4 fall, so that a search can tell whether it has one answer
//! (`journal/bugs/unsorted-stored-times.md`). The record is derived from the history, and is rebuilt if it is lost.

use std::ops::{Range, RangeInclusive};
use std::path::PathBuf;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use crate::error::{Result, StorageError};
use crate::files::Metadata;
use crate::workers::Shared;
use crate::{BlockTimeRule, ChainStore, DataDirectory};

const HEIGHTS_PER_SCAN: u64 = 16_384;
/// A search fails instead of scanning more heights than this itself.
const MAX_HEIGHTS_PER_SEARCH: u64 = 4 * HEIGHTS_PER_SCAN;
/// Beyond this count, the closest intervals are merged.
const MAX_INTERVAL_COUNT: usize = 4096;
const SCAN_INTERVAL: Duration = Duration::from_millis(5);
const IDLE_INTERVAL: Duration = Duration::from_secs(1);

/// Ascending, disjoint and half-open intervals, each with the highest height that contributed to it.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Intervals(Vec<(u64, u64, u64)>);

impl Intervals {
    fn insert_interval(&mut self, (start, end): (u64, u64), height: u64) {
        let indexes =
            self.0.partition_point(|other| other.1 < start)..self.0.partition_point(|other| other.0 <= end);
        let merged = self.0[indexes.clone()].iter().fold((start, end, height), |merged, other| {
            (merged.0.min(other.0), merged.1.max(other.1), merged.2.max(other.2))
        });
        self.0.splice(indexes, [merged]);
    }

    /// Lists the parts of `bounds` that no interval covers.
    fn list_uncovered(&self, bounds: Range<u64>) -> Vec<Range<u64>> {
        let starts = [0].into_iter().chain(self.0.iter().map(|interval| interval.1));
        let ends = self.0.iter().map(|interval| interval.0).chain([u64::MAX]);
        let parts = starts.zip(ends).map(|(start, end)| start.max(bounds.start)..end.min(bounds.end));
        parts.filter(|part| !part.is_empty()).collect()
    }
}

#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
struct Record {
    /// The heights whose time has been compared with their parent's.
    scanned_heights: Intervals,
    /// From the time after each descent to the time before it.
    descents: Intervals,
}

impl Metadata for Record {
    const MAGIC: &'static [u8; 8] = b"MESADESC";
}

pub(crate) struct TimeDescents {
    rule: BlockTimeRule,
    path: PathBuf,
    record: Mutex<Record>,
}

impl TimeDescents {
    pub fn get_path(directory: &DataDirectory) -> PathBuf {
        directory.get_history_path().join("time-descents")
    }

    pub fn open(directory: &DataDirectory, rule: BlockTimeRule) -> Result<Self> {
        let path = Self::get_path(directory);
        let record = match Record::read_file(&path) {
            Err(error @ StorageError::Version { .. }) => return Err(error),
            result => result.unwrap_or_default(),
        };
        Ok(Self { rule, path, record: Mutex::new(record) })
    }

    /// The number of blocks below a height whose timestamps give its time and its parent's.
    fn get_input_count(&self) -> u64 {
        self.rule.get_input_count() as u64
    }

    /// Lists, in pieces, the stored heights up to `last_height` that can be scanned and have not been.
    fn list_unscanned(&self, shared: &Shared, last_height: u64) -> impl Iterator<Item = Range<u64>> + use<> {
        let mut skipped = self.record.lock().scanned_heights.clone();
        let stored_height = shared.get_history_height();
        let [damaged, _] = shared.history.list_defects(stored_height);
        for gap in shared.list_history_gaps().into_iter().chain(damaged) {
            skipped.insert_interval((gap.start, gap.end + self.get_input_count()), 0);
        }
        let end_height = shared.median_bounds.get_max_end_height().min(last_height + 1);
        let ranges = skipped.list_uncovered(1 + self.get_input_count()..end_height);
        ranges.into_iter().flat_map(|Range { start, end }| {
            (start..end)
                .step_by(HEIGHTS_PER_SCAN as usize)
                .map(move |start| start..end.min(start + HEIGHTS_PER_SCAN))
        })
    }

    /// Confirmed blocks never change, so scans may overlap and run concurrently.
    fn scan_heights(&self, shared: &Shared, heights: Range<u64>) -> Result<()> {
        let input_heights =
            heights.start - self.get_input_count()..shared.find_median_end(heights.clone())?;
        let timestamps = shared.read_timestamps(input_heights.clone())?;
        if timestamps.len() as u64 != input_heights.end - input_heights.start {
            return Err(describe_unavailable(&input_heights));
        }
        let descents = self.rule.list_descents(&timestamps);
        let record = &mut *self.record.lock();
        record.scanned_heights.insert_interval((heights.start, heights.end), 0);
        for (index, descent) in descents {
            record.descents.insert_interval(descent, input_heights.start + index as u64);
            let intervals = &record.descents.0;
            if intervals.len() > MAX_INTERVAL_COUNT {
                let distances = intervals.windows(2).map(|pair| (pair[0].1, pair[1].0));
                let closest =
                    distances.min_by_key(|(start, end)| end - start).expect("there are two intervals");
                record.descents.insert_interval(closest, 0);
            }
        }
        Ok(())
    }

    /// Scans the history as it grows or is repaired.
    pub fn run_scans(&self, shared: &Shared) -> Result<()> {
        let mut unsaved_count = 0;
        loop {
            for heights in self.list_unscanned(shared, shared.get_history_height()) {
                if heights.start >= shared.median_bounds.get_max_end_height() {
                    break;
                }
                // The scrub repairs damage, and a later pass then succeeds.
                if self.scan_heights(shared, heights.clone()).is_ok() {
                    unsaved_count += heights.end - heights.start;
                }
                if unsaved_count >= MAX_HEIGHTS_PER_SEARCH / 2 {
                    unsaved_count = 0;
                    let record = self.record.lock().clone();
                    if let Err(error) = record.write_file(&self.path) {
                        tracing::warn!(%error, "the next start will scan the block times again");
                    }
                }
                shared.stop.sleep_until(Instant::now() + SCAN_INTERVAL)?;
            }
            shared.stop.sleep_until(Instant::now() + IDLE_INTERVAL)?;
        }
    }
}

fn describe_unavailable(heights: &Range<u64>) -> StorageError {
    StorageError::HistoryUnavailable { first_height: heights.start, last_height: heights.end - 1 }
}

impl ChainStore {
    /// If the stored block times up to `last_height` reach `time_ms` and fall below it again, returns the adjacent
    /// times of which that is true too.
    pub fn find_repeated_times(&self, time_ms: u64, last_height: u64) -> Result<Option<RangeInclusive<u64>>> {
        let (shared, index) = (&*self.shared, &self.shared.time_descents);
        let unscanned = Vec::from_iter(index.list_unscanned(shared, last_height));
        if unscanned.iter().map(|heights| heights.end - heights.start).sum::<u64>() > MAX_HEIGHTS_PER_SEARCH {
            return Err(describe_unavailable(&unscanned[0]));
        }
        unscanned.into_iter().try_for_each(|heights| index.scan_heights(shared, heights))?;
        let gaps = self.list_history_gaps();
        let first_height = gaps.first().filter(|gap| gap.start == 1).map_or(1, |gap| gap.end);
        let descents = &index.record.lock().descents.0;
        let descent = descents.get(descents.partition_point(|descent| descent.1 < time_ms));
        let descent = descent.filter(|(start, _, height)| *start < time_ms && *height >= first_height);
        Ok(descent.map(|(start, end, _)| start + 1..=*end))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn intervals_are_merged_and_inverted() {
        let mut intervals = Intervals::default();
        for interval in [(20, 30), (5, 8), (40, 50), (30, 35), (45, 60), (2, 3)] {
            intervals.insert_interval(interval, interval.0);
        }
        assert_eq!(intervals.0, [(2, 3, 2), (5, 8, 5), (20, 35, 30), (40, 60, 45)]);
        assert_eq!(intervals.list_uncovered(4..70), [4..5, 8..20, 35..40, 60..70]);
        intervals.insert_interval((6, 41), 0);
        assert_eq!(intervals.0, [(2, 3, 2), (5, 60, 45)]);
    }
}
