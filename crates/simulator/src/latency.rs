//! Measures what faulty validators do to the latency of other validators' clients.

use std::time::Duration;

use crate::{BehaviorKind, Scenario, Simulation, Violation, from_millis, get_percentile};

/// The validators have started by then.
const WARM_UP: Duration = from_millis(100);
/// Time for the last measured transactions to be confirmed.
const DRAIN_TIMEOUT: Duration = from_millis(5_000);

/// The confirmation latency of the transactions that were submitted during a run.
#[derive(Clone, Copy, Debug)]
#[allow(missing_docs, reason = "each field names its statistic")]
pub struct LatencySummary {
    pub p50: Duration,
    pub p99: Duration,
    pub max: Duration,
}

impl Scenario {
    /// Builds the reference network: 40 validators, its genesis epoch length, and 250 measured transactions a second.
    pub fn new_reference(seed: u64, byzantine: Vec<(usize, BehaviorKind)>) -> Self {
        Self {
            byzantine,
            epoch_length_windows: 320,
            transaction_interval: from_millis(4),
            ..Self::new(seed, 40)
        }
    }
}

impl Simulation {
    /// Replaces [`Scenario::transaction_interval`], from the next transaction on.
    pub fn set_transaction_interval(&mut self, interval: Duration) {
        self.scenario.transaction_interval = interval;
    }

    /// Runs for `duration`, and then until every transaction of that time is confirmed.
    pub fn measure_latency(&mut self, duration: Duration) -> Result<LatencySummary, Violation> {
        let (start, end) = (self.now.max(WARM_UP), self.now + duration);
        self.run_for(duration)?;
        while let Some(time) = self.clients.get_oldest_pending_time().filter(|time| *time < end) {
            if self.now >= end + DRAIN_TIMEOUT {
                let description =
                    format!("a transaction submitted at {time:?} is not confirmed at {:?}", self.now);
                return Err(Violation::Liveness { description });
            }
            self.run_for(self.scenario.slot_duration)?;
        }
        let latencies = self.list_latencies(start);
        let [p50, p99, max] = [50, 99, 100].map(|percent| get_percentile(&latencies, percent));
        Ok(LatencySummary { p50, p99, max })
    }
}
