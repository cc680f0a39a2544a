//! Estimates how fast the data directory's file systems fill.

use std::collections::VecDeque;
use std::path::Path;
use std::time::{Duration, Instant};

use mesa_api::DiskStatus;
use mesa_storage::DiskSpace;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(10);
/// Ten minutes. A shorter series would mostly measure the first snapshots.
const MIN_SAMPLE_COUNT: usize = 60;
/// Six hours.
const MAX_SAMPLE_COUNT: usize = 2_160;
const WARNING_INTERVAL: Duration = Duration::from_secs(3_600);

/// Returns the one of `statuses` that admission and the alerts must act on first.
pub(super) fn select_worse_disk(
    statuses: impl Iterator<Item = DiskStatus>,
    is_below_reserve: impl Fn(DiskSpace) -> bool,
) -> Option<DiskStatus> {
    statuses.min_by_key(|status @ &DiskStatus { size_bytes, available_bytes, .. }| {
        (!is_below_reserve(DiskSpace { size_bytes, available_bytes }), !status.is_low(), available_bytes)
    })
}

#[derive(Default)]
pub(super) struct DiskTracker {
    /// The time of each sample and the available bytes, oldest first.
    samples: VecDeque<(Instant, u64)>,
    warning_time: Option<Instant>,
}

impl DiskTracker {
    /// Reads the file system of `path`, and logs a warning once an hour while its space is low.
    pub fn measure_disk(&mut self, path: &Path, now: Instant) -> Option<DiskStatus> {
        let disk = rustix::fs::statvfs(path).ok()?;
        let available_bytes = disk.f_bavail * disk.f_frsize;
        self.record_sample(now, available_bytes);
        let (size_bytes, growth_bytes_per_second) = (disk.f_blocks * disk.f_frsize, self.estimate_growth());
        let status = DiskStatus { size_bytes, available_bytes, growth_bytes_per_second };
        if status.is_low() && self.warning_time.is_none_or(|time| now - time >= WARNING_INTERVAL) {
            self.warning_time = Some(now);
            tracing::warn!(path = %path.display(), "disk space is low: {status}");
        }
        Some(status)
    }

    fn record_sample(&mut self, now: Instant, available_bytes: u64) {
        if self.samples.back().is_none_or(|(time, _)| now - *time >= SAMPLE_INTERVAL) {
            self.samples.push_back((now, available_bytes));
            self.samples.drain(..self.samples.len().saturating_sub(MAX_SAMPLE_COUNT));
        }
    }

    /// Compares the most space that was available in each half of the samples, which ignores temporary files such as a
    /// snapshot in progress.
    fn estimate_growth(&self) -> Option<u64> {
        let middle_index = (self.samples.len() >= MIN_SAMPLE_COUNT).then_some(self.samples.len() / 2)?;
        let find_maximum = |indexes| self.samples.range(indexes).map(|(_, bytes)| *bytes).max();
        let (earlier, later) =
            (find_maximum(0..middle_index)?, find_maximum(middle_index..self.samples.len())?);
        let duration = self.samples[middle_index].0 - self.samples[0].0;
        Some(earlier.saturating_sub(later) / duration.as_secs())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the estimate after `duration_s`, with `compute_used_bytes` evaluated once a second.
    fn estimate_growth(duration_s: u64, compute_used_bytes: impl Fn(u64) -> u64) -> Option<u64> {
        let (mut tracker, start) = (DiskTracker::default(), Instant::now());
        for second in 0..duration_s {
            tracker
                .record_sample(start + Duration::from_secs(second), (1 << 40) - compute_used_bytes(second));
        }
        assert!(tracker.samples.len() <= MAX_SAMPLE_COUNT);
        tracker.estimate_growth()
    }

    #[test]
    fn growth_is_estimated_after_ten_minutes_and_follows_a_change() {
        assert_eq!(estimate_growth(580, |second| second * 357_000), None);
        assert_eq!(estimate_growth(600, |second| second * 357_000), Some(357_000));
        assert_eq!(estimate_growth(50_000, |second| second.min(20_000) * 357_000), Some(0));
    }

    #[test]
    fn temporary_files_and_freed_space_are_not_growth() {
        let compute_snapshot_bytes = |second: u64| if second % 60 >= 30 { 900 << 20 } else { 0 };
        assert_eq!(estimate_growth(655, compute_snapshot_bytes), Some(0));
        assert_eq!(
            estimate_growth(1_200, |second| compute_snapshot_bytes(second) + second * 1_000),
            Some(1_000)
        );
        assert_eq!(estimate_growth(1_200, |second| (1_200 - second) * 1_000), Some(0));
    }

    #[test]
    fn volume_below_its_reserve_is_reported_before_a_low_or_a_smaller_one() {
        let [small, low, full] =
            [(10, 9), (10_000, 500), (1_000, 600)].map(|(size_bytes, available_bytes)| DiskStatus {
                size_bytes,
                available_bytes,
                growth_bytes_per_second: None,
            });
        let select_disk =
            |pair: [DiskStatus; 2]| select_worse_disk(pair.into_iter(), |space| space.size_bytes == 1_000);
        assert_eq!([[small, low], [low, full]].map(select_disk), [Some(low), Some(full)]);
    }

    #[test]
    fn space_is_low_below_a_tenth_or_seven_days() {
        let build_status = |available_bytes, growth_bytes_per_second| DiskStatus {
            size_bytes: 1_000_000_000_000,
            available_bytes,
            growth_bytes_per_second,
        };
        assert!(
            !build_status(100_000_000_000, None).is_low() && build_status(99_000_000_000, Some(0)).is_low()
        );
        assert!(!build_status(220_000_000_000, Some(357_000)).is_low());
        let status = build_status(200_000_000_000, Some(357_000));
        assert!(status.is_low());
        assert_eq!(status.to_string(), "200.0 of 1000.0 GB free, growing by 30.8 GB a day, full in 6.5 days");
    }
}
