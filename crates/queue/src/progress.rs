//! Decides whether the worker with the lease has stalled, as when its signer or its nodes do not answer, and whether
//! its lease has lapsed.

use std::time::{Duration, SystemTime};

use tokio::time::Instant;

const LEASE_TIMEOUT_MULTIPLE: u32 = 5;

/// A step is a round, or the resolution of what earlier dispatchers have left. The timeout adapts to a slow signer or
/// chain. Otherwise, slow workers would exchange the lease forever.
pub(crate) struct Progress {
    min_timeout: Duration,
    timeout: Duration,
    open_count: usize,
    wait_start_time: Instant,
    is_stalled: bool,
    lease_timeout: Duration,
    /// When the latest successful renewal started. Unlike an `Instant`, it counts a suspension of the machine.
    renewal_time: SystemTime,
    has_lapsed: bool,
}

impl Progress {
    pub(crate) fn new(lease_timeout: Duration) -> Self {
        let timeout = LEASE_TIMEOUT_MULTIPLE * lease_timeout;
        Self {
            min_timeout: timeout,
            timeout,
            open_count: 0,
            wait_start_time: Instant::now(),
            is_stalled: false,
            lease_timeout,
            renewal_time: SystemTime::now(),
            has_lapsed: false,
        }
    }

    /// Starts the first step. After a stall, the timeout doubles if the store still `has_error`, which each recorded
    /// outcome clears. Otherwise another worker was fast enough, and the timeout is reset.
    pub(crate) fn start_lease(&mut self, has_error: bool) {
        if std::mem::take(&mut self.is_stalled) {
            self.timeout = if has_error { 2 * self.timeout } else { self.min_timeout };
        }
        (self.open_count, self.renewal_time) = (0, SystemTime::now());
        self.start_step();
    }

    pub(crate) fn record_renewal(&mut self, start_time: SystemTime) {
        (self.has_lapsed, self.renewal_time) = (self.take_lapse(), start_time);
    }

    /// Whether the lease was without a renewal for `lease_timeout` at any time since the last call. Another worker may then
    /// have had it, even if the store has this worker's token, because a restore brings that token back.
    pub(crate) fn take_lapse(&mut self) -> bool {
        let is_current = self.renewal_time.elapsed().is_ok_and(|elapsed| elapsed < self.lease_timeout);
        std::mem::take(&mut self.has_lapsed) || !is_current
    }

    pub(crate) fn has_open_step(&self) -> bool {
        self.open_count > 0
    }

    pub(crate) fn start_step(&mut self) {
        if self.open_count == 0 {
            self.wait_start_time = Instant::now();
        }
        self.open_count += 1;
    }

    pub(crate) fn finish_step(&mut self) {
        self.open_count -= 1;
        (self.wait_start_time, self.is_stalled) = (Instant::now(), false);
    }

    pub(crate) fn finish_round(&mut self, duration: Duration) {
        self.timeout = self.min_timeout.max(2 * duration);
        self.finish_step();
    }

    pub(crate) fn describe_stall(&mut self) -> Option<String> {
        self.is_stalled = self.open_count > 0 && self.wait_start_time.elapsed() > self.timeout;
        let seconds = self.timeout.as_secs_f64();
        self.is_stalled.then(|| {
            format!("the signing worker has waited for its signer or its nodes for over {seconds:.1} s")
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timeout_doubles_only_while_no_worker_records_an_outcome() {
        let mut progress = Progress::new(Duration::from_secs(2));
        for (has_error, expected_seconds) in [(true, 20), (true, 40), (false, 10), (false, 10)] {
            progress.is_stalled = true;
            progress.start_lease(has_error);
            assert_eq!(progress.timeout.as_secs(), expected_seconds);
        }
    }
}
