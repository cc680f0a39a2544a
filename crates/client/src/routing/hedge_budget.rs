//! Limits a router's hedged copies to a burst in proportion to its submissions, and then to a small fraction of them.

use std::time::Duration;

/// This many submissions earn the budget for one hedged copy. All amounts are in submissions.
const SUBMISSIONS_PER_HEDGE: usize = 20;
/// So does this much time.
const TIME_PER_HEDGE: Duration = Duration::from_millis(20);
/// A burst has as many copies as the busiest recent interval of this length had submissions. With a fixed size, many
/// small clients together would multiply the validators' load.
const BURST_INTERVAL: Duration = Duration::from_millis(250);
/// The burst shrinks by this fraction per interval, so that it outlasts a stall of the transactions that set it.
const BURST_DECAY_DIVISOR: usize = 16;
const MIN_BURST_COUNT: usize = 64;
const MAX_BURST_COUNT: usize = 8_192;

#[derive(Default)]
pub(super) struct HedgeBudget {
    burst_count: usize,
    /// At most the capacity.
    spent_amount: usize,
    /// The time up to which the budget has been earned.
    earning_time: Duration,
    interval_start_time: Duration,
    interval_submission_count: usize,
}

impl HedgeBudget {
    fn get_capacity(&self) -> usize {
        self.burst_count.max(MIN_BURST_COUNT) * SUBMISSIONS_PER_HEDGE
    }

    pub fn record_submission(&mut self) {
        self.interval_submission_count += 1;
        self.burst_count = self.burst_count.max(self.interval_submission_count).min(MAX_BURST_COUNT);
        self.spent_amount = self.spent_amount.saturating_sub(1);
    }

    pub fn handle_tick(&mut self, now: Duration) {
        if now >= self.earning_time + TIME_PER_HEDGE {
            (self.earning_time, self.spent_amount) =
                (now, self.spent_amount.saturating_sub(SUBMISSIONS_PER_HEDGE));
        }
        if now >= self.interval_start_time + BURST_INTERVAL {
            let decayed_count = self.burst_count - self.burst_count / BURST_DECAY_DIVISOR;
            self.burst_count = decayed_count.max(self.interval_submission_count).min(MAX_BURST_COUNT);
            self.spent_amount = self.spent_amount.min(self.get_capacity());
            (self.interval_start_time, self.interval_submission_count) = (now, 0);
        }
    }

    /// Whether over half of the budget remains.
    pub fn has_reserve(&self) -> bool {
        2 * self.spent_amount < self.get_capacity()
    }

    pub fn get_spent_fraction(&self) -> f64 {
        self.spent_amount as f64 / self.get_capacity() as f64
    }

    /// A full budget suffices for any `copy_count`.
    pub fn can_spend(&self, copy_count: usize) -> bool {
        self.spent_amount == 0
            || self.spent_amount + copy_count * SUBMISSIONS_PER_HEDGE <= self.get_capacity()
    }

    /// Takes the budget for `copy_count` copies if it suffices, and returns whether it did.
    pub fn try_spend(&mut self, copy_count: usize) -> bool {
        let is_allowed = self.can_spend(copy_count);
        if is_allowed {
            self.spent_amount =
                self.get_capacity().min(self.spent_amount + copy_count * SUBMISSIONS_PER_HEDGE);
        }
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_burst_has_the_submissions_of_250_ms() {
        for (count_per_ms, expected) in [(0, 64), (2, 500), (100, 8_192)] {
            let mut budget = HedgeBudget::default();
            for time_ms in 0..2_000 {
                budget.handle_tick(Duration::from_millis(time_ms));
                (0..count_per_ms).for_each(|_| budget.record_submission());
            }
            assert_eq!((0..).take_while(|_| budget.try_spend(1)).count(), expected);
        }
    }
}
