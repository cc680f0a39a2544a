//! One direction of the link between two sites, which all connections between them share.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

/// A connection on a slow link sends this much in its turn.
const QUANTUM_BYTES: usize = 4_500;
/// It may queue its next quantum this long before the previous one has left, so that the link is not idle between passes.
const QUEUE_AHEAD: Duration = Duration::from_millis(1);

pub(super) struct Link {
    /// 0 while the link is cut, and `u64::MAX` while it is unlimited.
    bits_per_second: AtomicU64,
    /// When the last queued byte leaves, in nanoseconds.
    busy_end_ns: AtomicU64,
    byte_count: AtomicU64,
}

impl Default for Link {
    fn default() -> Self {
        Self { bits_per_second: u64::MAX.into(), busy_end_ns: 0.into(), byte_count: 0.into() }
    }
}

impl Link {
    /// 0 cuts the link, and `None` removes the limit.
    #[cfg(any(test, feature = "fault-injection"))]
    pub fn set_rate(&self, bits_per_second: Option<u64>) {
        self.bits_per_second.store(bits_per_second.unwrap_or(u64::MAX), Ordering::Relaxed);
    }

    /// Returns the bytes since the previous call.
    pub fn take_byte_count(&self) -> u64 {
        self.byte_count.swap(0, Ordering::Relaxed)
    }

    /// Returns how many bytes a connection may send at `now`, if its previous ones leave at `departure_time`.
    pub fn get_allowance(&self, now: Duration, departure_time: Duration) -> usize {
        match self.bits_per_second.load(Ordering::Relaxed) {
            u64::MAX => usize::MAX,
            1.. if departure_time <= now + QUEUE_AHEAD => QUANTUM_BYTES,
            _ => 0,
        }
    }

    /// Queues `byte_count` bytes at `now`, and returns when the last of them leaves.
    pub fn send_bytes(&self, byte_count: usize, now: Duration) -> Duration {
        self.byte_count.fetch_add(byte_count as u64, Ordering::Relaxed);
        let rate = self.bits_per_second.load(Ordering::Relaxed);
        if rate == 0 || rate == u64::MAX {
            return now;
        }
        let transmission_ns = byte_count as u64 * 8_000_000_000 / rate;
        self.busy_end_ns.fetch_max(now.as_nanos() as u64, Ordering::Relaxed);
        Duration::from_nanos(self.busy_end_ns.fetch_add(transmission_ns, Ordering::Relaxed) + transmission_ns)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_share_a_slow_link_equally_and_a_cut_one_carries_nothing() {
        let (link, mut departure_times, mut byte_counts) = (Link::default(), [Duration::ZERO; 4], [0; 4]);
        link.set_rate(Some(80_000_000));
        for now in (0..1_000_000).step_by(150).map(Duration::from_micros) {
            for (departure_time, byte_count) in departure_times.iter_mut().zip(&mut byte_counts) {
                while let allowance @ 1.. = link.get_allowance(now, *departure_time) {
                    (*departure_time, *byte_count) =
                        (link.send_bytes(allowance, now), *byte_count + allowance);
                }
            }
        }
        assert!(byte_counts.iter().all(|count| count.abs_diff(2_500_000) < 25_000), "{byte_counts:?}");
        assert_eq!(link.take_byte_count(), byte_counts.iter().sum::<usize>() as u64);
        link.set_rate(Some(0));
        assert_eq!(link.get_allowance(Duration::from_secs(2), Duration::ZERO), 0);
    }
}
