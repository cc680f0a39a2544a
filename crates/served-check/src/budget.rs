//! Limits the CPU time of the checker's thread and its requests, and divides it among the periodic checks.

use std::time::{Duration, Instant};

use rustix::time::{ClockId, clock_gettime};

/// An unused budget accumulates for at most this long.
const BURST_DURATION: Duration = Duration::from_secs(10);

/// Returns the CPU time of the calling thread.
pub fn get_thread_cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap_or_default()
}

/// A token bucket of CPU seconds.
pub(crate) struct Budget {
    cpu_share: f64,
    balance_s: f64,
    /// Granted besides the share. It is spent first, and does not count against the burst.
    credit_s: f64,
}

impl Budget {
    pub fn new(cpu_share: f64) -> Self {
        Self { cpu_share, balance_s: BURST_DURATION.as_secs_f64() * cpu_share, credit_s: 0.0 }
    }

    /// Adds the share of `elapsed`.
    pub fn refill_balance(&mut self, elapsed: Duration) {
        let balance_s = self.balance_s + elapsed.as_secs_f64() * self.cpu_share;
        self.balance_s = balance_s.min(BURST_DURATION.as_secs_f64() * self.cpu_share);
    }

    pub fn grant_credit(&mut self, credit: Duration) {
        self.credit_s += credit.as_secs_f64();
    }

    pub fn charge_time(&mut self, cpu_time: Duration) {
        let from_credit_s = self.credit_s.min(cpu_time.as_secs_f64());
        self.credit_s -= from_credit_s;
        self.balance_s -= cpu_time.as_secs_f64() - from_credit_s;
    }

    pub fn is_available(&self) -> bool {
        self.balance_s + self.credit_s > 0.0
    }
}

/// A check that recurs after `interval`, or later if it would use more than `cpu_share` of a core.
pub(crate) struct Period {
    interval: Duration,
    cpu_share: f64,
    due_time: Instant,
}

impl Period {
    pub fn new(interval: Duration, cpu_share: f64) -> Self {
        Self { interval, cpu_share, due_time: Instant::now() + interval }
    }

    pub fn is_due(&self) -> bool {
        Instant::now() >= self.due_time
    }

    /// Schedules the run after one that took `cpu_time`.
    pub fn schedule_next(&mut self, cpu_time: Duration) {
        let pause = Duration::try_from_secs_f64(cpu_time.as_secs_f64() / self.cpu_share);
        self.due_time = Instant::now() + pause.unwrap_or_default().max(self.interval);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_is_limited_to_the_burst_the_share_and_the_credit() {
        let (mut budget, step) = (Budget::new(0.02), Duration::from_millis(1));
        budget.refill_balance(Duration::from_secs(3600));
        budget.grant_credit(Duration::from_millis(300));
        let mut used = Duration::ZERO;
        for _ in 0..100_000 {
            budget.refill_balance(step);
            if budget.is_available() {
                budget.charge_time(step);
                used += step;
            }
        }
        // 200 ms of burst, 2% of 100 s, and the credit. While the credit lasts, the full bucket gains nothing.
        assert!((2490..=2501).contains(&used.as_millis()), "{used:?}");
    }
}
