//! Decides whether a validator that lags installs a snapshot or keeps replaying blocks.

use std::time::Duration;

/// The minimum time over which the speed of replay is measured.
pub const REPLAY_SAMPLE_DURATION: Duration = Duration::from_secs(1);
/// A snapshot at most this far ahead needs a sample of [`LONG_SAMPLE_DURATION`].
const MAX_NEAR_BLOCKS: u64 = 500;
/// So does a larger one. Replay starts slowly, and a needless download loads this validator and its peers for long.
const MAX_SMALL_BYTES: u64 = 200_000_000;
/// Outlasts a short stall of this validator or of its peers, during which any download seems faster than replay.
const LONG_SAMPLE_DURATION: Duration = Duration::from_secs(5);
/// The estimated time to download, verify and load a snapshot is a fixed part plus a part per byte.
const RESTART_SECONDS: f64 = 3.0;
const INSTALL_BYTES_PER_SECOND: f64 = 50e6;

/// The progress of replay since the core reported the lag. Heights are those of the published confirmed block.
#[derive(Clone, Copy, Debug)]
pub struct ReplaySample {
    /// The height when the lag was reported.
    pub start_height: u64,
    /// The height now.
    pub height: u64,
    /// The time since the report, at least [`REPLAY_SAMPLE_DURATION`].
    pub elapsed: Duration,
}

impl ReplaySample {
    /// Whether replay has been measured for long enough to compare it with a snapshot of `byte_count` bytes.
    pub fn is_conclusive(&self, snapshot_height: u64, byte_count: u64) -> bool {
        (snapshot_height.saturating_sub(self.height) > MAX_NEAR_BLOCKS && byte_count <= MAX_SMALL_BYTES)
            || self.elapsed >= LONG_SAMPLE_DURATION
    }

    /// Whether downloading and loading a snapshot of `byte_count` bytes reaches `snapshot_height` before replay does.
    pub fn is_download_faster(&self, snapshot_height: u64, byte_count: u64) -> bool {
        self.is_beyond_replay(snapshot_height, RESTART_SECONDS + byte_count as f64 / INSTALL_BYTES_PER_SECOND)
    }

    /// Whether loading a downloaded snapshot reaches `snapshot_height` before replay does.
    pub fn is_restart_faster(&self, snapshot_height: u64) -> bool {
        self.is_beyond_replay(snapshot_height, RESTART_SECONDS)
    }

    fn is_beyond_replay(&self, snapshot_height: u64, seconds: f64) -> bool {
        let blocks_per_second = (self.height - self.start_height) as f64 / self.elapsed.as_secs_f64();
        snapshot_height.saturating_sub(self.height) as f64 > blocks_per_second * seconds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn snapshot_must_be_beyond_what_replay_reaches_meanwhile() {
        let sample = ReplaySample { start_height: 800, height: 1_000, elapsed: Duration::from_secs(2) };
        assert_eq!([1_300, 1_301].map(|height| sample.is_restart_faster(height)), [false, true]);
        let is_faster = [1_500, 1_501].map(|height| sample.is_download_faster(height, 100_000_000));
        assert_eq!(is_faster, [false, true]);
    }

    #[test]
    fn large_snapshot_is_installed_only_if_replay_is_slower() {
        let build_sample =
            |height| ReplaySample { start_height: height - 300, height, elapsed: Duration::from_secs(1) };
        assert!(build_sample(300).is_download_faster(10_000, 900_000_000));
        assert!(!build_sample(8_000).is_download_faster(10_000, 900_000_000));
    }

    #[test]
    fn short_stall_is_no_reason_to_install_a_near_snapshot() {
        let is_installed = |height, seconds, snapshot_height| {
            let sample = ReplaySample { start_height: 1_000, height, elapsed: Duration::from_secs(seconds) };
            sample.is_conclusive(snapshot_height, 1) && sample.is_download_faster(snapshot_height, 1)
        };
        assert!((1..5).all(|seconds| !is_installed(1_000, seconds, 1_200)));
        assert!(!is_installed(1_190, 5, 1_200));
        assert!(is_installed(1_000, 5, 1_200) && is_installed(1_000, 1, 1_501));
    }

    #[test]
    fn large_snapshot_is_not_downloaded_for_the_first_second_of_replay() {
        let is_conclusive = |seconds| {
            let sample = ReplaySample { start_height: 0, height: 50, elapsed: Duration::from_secs(seconds) };
            sample.is_conclusive(4_000, 880_000_000)
        };
        assert_eq!([1, 4, 5].map(is_conclusive), [false, false, true]);
    }

    #[test]
    fn stalled_replay_accepts_any_higher_snapshot() {
        let sample = ReplaySample { start_height: 7, height: 7, elapsed: REPLAY_SAMPLE_DURATION };
        assert_eq!([6, 7, 8].map(|height| sample.is_download_faster(height, u64::MAX)), [false, false, true]);
    }
}
