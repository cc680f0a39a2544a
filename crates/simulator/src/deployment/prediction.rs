//! Measures what the clients of a deployment see.

use std::time::Duration;

use mesa_consensus::TimeoutRule;
use mesa_replica::LatencyTable;

use crate::{LatencySummary, Simulation, Violation, from_millis, get_percentile};

/// The load continues for this long after the last measured transaction.
const DRAIN_DURATION: Duration = from_millis(1_500);
/// The latency of a transaction that is refused or not confirmed by the end, as in the benchmark.
const MISS_LATENCY: Duration = from_millis(10_000);

/// The result of [`Simulation::predict_latency`].
#[derive(Clone, Debug, Default)]
pub struct Prediction {
    /// Per validator, its clients' latencies. A validator that has been stopped has none.
    pub latencies: Vec<Vec<Duration>>,
    /// The stages and causes of the confirmed ones.
    pub table: LatencyTable,
    /// The TIMEOUTs of those validators, indexed by [`TimeoutRule`].
    pub timeout_counts: [u64; TimeoutRule::ALL.len()],
    /// The mean validator's socket writes per second.
    pub write_rate: f64,
    /// The bytes per second between all sites. Only [`Simulation::predict_latency`] measures it.
    pub inter_site_byte_rate: f64,
}

impl Prediction {
    /// The measurement starts after this time.
    pub const WARM_UP: Duration = from_millis(500);

    /// Summarizes the clients of `validators`, unless they have no latency.
    pub fn summarize_clients(&self, validators: std::ops::Range<usize>) -> Option<LatencySummary> {
        let mut latencies = self.latencies[validators].concat();
        latencies.sort_unstable();
        let max = *latencies.last()?;
        Some(LatencySummary { p50: get_percentile(&latencies, 50), p99: get_percentile(&latencies, 99), max })
    }
}

impl Simulation {
    /// Runs a simulation of a [`Deployment`](crate::Deployment), and measures the transactions of `duration`.
    pub fn predict_latency(&mut self, duration: Duration) -> Result<Prediction, Violation> {
        self.run_for(Prediction::WARM_UP)?;
        let (measured_times, first_byte_count) =
            (self.now..self.now + duration, self.report.inter_site_byte_count);
        self.run_for(duration)?;
        let inter_site_byte_rate =
            (self.report.inter_site_byte_count - first_byte_count) as f64 / duration.as_secs_f64();
        self.run_for(DRAIN_DURATION)?;
        Ok(Prediction { inter_site_byte_rate, ..self.collect_prediction(measured_times) })
    }

    /// Measures the transactions that were sent in `measured_times`. Those without an outcome count as missed.
    pub fn collect_prediction(&self, measured_times: std::ops::Range<Duration>) -> Prediction {
        let write_rate =
            self.deployment.write_count as f64 / self.now.as_secs_f64() / self.processes.len() as f64;
        let mut prediction = Prediction { write_rate, ..Prediction::default() };
        for (index, record) in self.deployment.clients.iter().enumerate() {
            let mut latencies = Vec::new();
            if let Some(status) = self.get_status(index).filter(|_| !record.was_stopped) {
                for sample in
                    record.samples.iter().filter(|sample| measured_times.contains(&sample.submitted_at))
                {
                    prediction.table.add_sample(sample);
                    latencies.push(sample.get_latency());
                }
                let sent_count =
                    record.send_times.iter().filter(|time| measured_times.contains(time)).count();
                latencies.resize(sent_count, MISS_LATENCY);
                let counts = status.counters.timeout_counts_by_rule;
                prediction.timeout_counts.iter_mut().zip(counts).for_each(|(sum, count)| *sum += count);
            }
            prediction.latencies.push(latencies);
        }
        prediction
    }
}
