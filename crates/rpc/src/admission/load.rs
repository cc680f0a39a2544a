//! Finds the heaviest clients by what was recently admitted for them.

use std::time::{Duration, Instant};

/// The time constant with which a load decays.
const DECAY_TIME: Duration = Duration::from_millis(250);

/// An exponentially decaying sum of admitted transactions.
#[derive(Clone, Copy, Default)]
pub(crate) struct RecentLoad(Option<(f64, Instant)>);

impl RecentLoad {
    fn get_value(self, now: Instant) -> f64 {
        self.0.map_or(0.0, |(value, time)| value * (-(now - time).div_duration_f64(DECAY_TIME)).exp())
    }

    /// Adds `weight`, and keeps `peak` at the highest load of this one's group.
    pub fn add_weight(&mut self, weight: usize, peak: &mut Self, now: Instant) {
        let value = self.get_value(now) + weight as f64;
        (self.0, peak.0) = (Some((value, now)), Some((value.max(peak.get_value(now)), now)));
    }

    /// Whether this has at least half of `peak`. Pausing those lowers the peak, so the shares tend to max-min fairness.
    pub fn is_heavy(self, peak: Self, now: Instant) -> bool {
        2.0 * self.get_value(now) >= peak.get_value(now)
    }
}

/// The loads of one source.
#[derive(Default)]
pub(crate) struct SourceLoad {
    pub own: RecentLoad,
    pub connection_peak: RecentLoad,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pausing_the_heavy_clients_divides_a_capacity_fairly() {
        let (start, mut peak, mut loads) =
            (Instant::now(), RecentLoad::default(), [RecentLoad::default(); 3]);
        let (demands, capacity, mut totals, mut backlog) = ([10, 300, 900], 200, [0; 3], 0_usize);
        for now in (0..10_000).map(|time_ms| start + Duration::from_millis(time_ms)) {
            for index in 0..3 {
                if backlog < 1000 || !loads[index].is_heavy(peak, now) {
                    loads[index].add_weight(demands[index], &mut peak, now);
                    (totals[index], backlog) = (totals[index] + demands[index], backlog + demands[index]);
                }
            }
            backlog = backlog.saturating_sub(capacity);
        }
        assert_eq!(totals[0], 100_000);
        assert!(totals[1].min(totals[2]) > 500_000 && backlog < 5000, "{totals:?}, {backlog}");
    }
}
