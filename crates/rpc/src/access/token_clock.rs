//! The time by which tokens expire, on a node whose system clock may be wrong.

use std::sync::atomic::{AtomicI64, AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant, SystemTime};

use mesa_api::{MAX_TOKEN_LIFETIME_SECONDS, read_token_clock};
use parking_lot::Mutex;

/// A block's time may differ from a correct clock by this much when the block is confirmed.
const TOLERATED_OFFSET_MS: u64 = 5000;
/// A wrong clock keeps its offset for this long. In a catch-up, and while block times stand still, the offset changes.
const STEADY_DURATION: Duration = Duration::from_secs(2);
const MAX_STEADY_DRIFT_MS: u64 = 1000;
/// A block time that is further ahead counts only if it is steady. If a quorum has misdated the block, clients would
/// refuse the `exp` of every challenge until that date.
const MAX_BLOCK_LEAD_SECONDS: u64 = MAX_TOKEN_LIFETIME_SECONDS / 2;

pub(crate) struct TokenClock {
    start: Instant,
    /// The Unix time of `start` in milliseconds, by the system clock when it last agreed with a block, or at `start`.
    /// With the monotonic clock, it shows a later step of the system clock without a new block.
    start_time_ms: AtomicU64,
    /// The seconds by which block times are steadily ahead of the system clock, or 0.
    offset_seconds: AtomicI64,
    /// The time of the latest confirmed block, in Unix seconds. It bounds the present also while block times stand still.
    block_time: AtomicU64,
    /// The first of the latest blocks that all had about the same offset, with that offset in milliseconds.
    first_sample: Mutex<Option<(Instant, i64)>>,
}

impl Default for TokenClock {
    fn default() -> Self {
        Self {
            start: Instant::now(),
            start_time_ms: (1000 * read_token_clock()).into(),
            offset_seconds: 0.into(),
            block_time: 0.into(),
            first_sample: None.into(),
        }
    }
}

impl TokenClock {
    /// Compares the time of a block that was just confirmed with the system clock.
    pub fn record_block_time(&self, block_time_ms: u64) {
        self.block_time.store(block_time_ms / 1000, Relaxed);
        let system_time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis();
        let offset_ms = (block_time_ms as i64).saturating_sub(system_time_ms as i64);
        if offset_ms.unsigned_abs() <= TOLERATED_OFFSET_MS {
            let start_time_ms = system_time_ms.saturating_sub(self.start.elapsed().as_millis());
            self.start_time_ms.store(start_time_ms as u64, Relaxed);
        }
        self.record_offset(Instant::now(), offset_ms);
    }

    fn record_offset(&self, now: Instant, offset_ms: i64) {
        let first_sample = &mut *self.first_sample.lock();
        first_sample.take_if(|sample| sample.1.abs_diff(offset_ms) > MAX_STEADY_DRIFT_MS);
        let (start, _) = *first_sample.get_or_insert((now, offset_ms));
        if offset_ms.unsigned_abs() <= TOLERATED_OFFSET_MS {
            self.offset_seconds.store(0, Relaxed);
        } else if now - start >= STEADY_DURATION {
            self.offset_seconds.store(offset_ms / 1000, Relaxed);
        }
    }

    /// Returns the earliest and the latest of the system clock, the chain's and the monotonic one, in Unix seconds. A node
    /// that lags steadily or was suspended cannot tell which is right, so only a token that is valid at both grants access.
    pub fn read_bounds(&self) -> (u64, u64) {
        self.compute_bounds(read_token_clock())
    }

    fn compute_bounds(&self, system_time: u64) -> (u64, u64) {
        let chain_time = system_time.saturating_add_signed(self.offset_seconds.load(Relaxed));
        let block_lead = Some(self.block_time.load(Relaxed).saturating_sub(system_time))
            .filter(|lead| (TOLERATED_OFFSET_MS / 1000 + 1..=MAX_BLOCK_LEAD_SECONDS).contains(lead));
        let monotonic_time = Some(self.read_monotonic_time())
            .filter(|time| time.abs_diff(system_time) > TOLERATED_OFFSET_MS / 1000);
        let times = [system_time, chain_time, monotonic_time.unwrap_or(system_time)];
        (
            times.into_iter().fold(system_time, u64::min),
            times.into_iter().fold(system_time + block_lead.unwrap_or(0), u64::max),
        )
    }

    /// Returns the Unix seconds that the system clock would show without any step since `start_time_ms` was set.
    fn read_monotonic_time(&self) -> u64 {
        (self.start_time_ms.load(Relaxed) + self.start.elapsed().as_millis() as u64) / 1000
    }

    /// Returns the later bound.
    pub fn read_time(&self) -> u64 {
        self.read_bounds().1
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn token_that_expired_before_the_latest_block_is_not_valid_at_the_later_bound() {
        let (clock, block_time) = (TokenClock::default(), read_token_clock() + 3600);
        clock.record_block_time(block_time * 1000);
        let (earliest_time, latest_time) = clock.read_bounds();
        assert!(earliest_time < block_time && latest_time == block_time, "{earliest_time} {latest_time}");
        clock.record_block_time((block_time + MAX_BLOCK_LEAD_SECONDS) * 1000);
        assert!(clock.read_time() < block_time);
    }

    #[test]
    fn step_of_the_system_clock_after_the_last_block_widens_the_bounds() {
        let (clock, block_time) = (TokenClock::default(), read_token_clock());
        let [earlier_time, later_time] = [block_time - 7200, block_time + 7200];
        assert!(clock.compute_bounds(later_time).0 < block_time + 600, "no block is needed");
        clock.record_block_time(block_time * 1000);
        // The chain has stalled for an hour.
        let clock =
            TokenClock { start_time_ms: (clock.start_time_ms.load(Relaxed) + 3_600_000).into(), ..clock };
        let is_present = |time: u64| time.abs_diff(block_time + 3600) < 600;
        assert!(
            matches!(clock.compute_bounds(later_time), (first, last) if is_present(first) && last == later_time)
        );
        assert!(
            matches!(clock.compute_bounds(earlier_time), (first, last) if first == earlier_time && is_present(last))
        );
    }

    #[test]
    fn clock_that_steps_back_by_13_hours_revives_no_token() {
        let (clock, block_time) = (TokenClock::default(), read_token_clock());
        clock.record_block_time(block_time * 1000);
        let later_bound = clock.compute_bounds(block_time - 13 * 3600).1;
        assert!(later_bound + 1 >= block_time, "the later bound precedes the last block");
    }

    #[test]
    fn only_a_steady_offset_counts_and_it_ends_with_the_first_agreeing_block() {
        let (clock, start) = (TokenClock::default(), Instant::now());
        let record_offsets = |first_second: u64, offsets_ms: &[i64]| {
            for (second, offset_ms) in (first_second..).zip(offsets_ms) {
                clock.record_offset(start + Duration::from_secs(second), *offset_ms);
            }
            clock.offset_seconds.load(Relaxed)
        };
        // Block times stand still in the future, and then the node catches up.
        assert_eq!(record_offsets(0, &[90_000, 89_001, 88_002, 87_003, 86_004, 85_005]), 0);
        assert_eq!(record_offsets(10, &[-90_000, -60_000, -30_000]), 0);
        assert_eq!(record_offsets(20, &[60_000, 60_400]), 0);
        assert_eq!(record_offsets(22, &[60_100]), 60);
        assert_eq!(record_offsets(23, &[50_000]), 60);
        assert_eq!(record_offsets(24, &[-100]), 0);
    }
}
