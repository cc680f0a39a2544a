//! Totals of traced transactions by latency, from which any slowest share can be read, also across validators.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{LatencyCause, LatencyStage};

/// One transaction's latency at its origin.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LatencySample {
    /// When the origin received it.
    pub submitted_at: Duration,
    /// Indexed by [`LatencyStage`].
    pub stages: [Duration; LatencyStage::COUNT],
    /// What delayed it most, compared with the median transaction.
    pub cause: LatencyCause,
}

impl LatencySample {
    /// Returns the sum of the stages.
    pub fn get_latency(&self) -> Duration {
        self.stages.iter().sum()
    }
}

/// Sums over some transactions.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LatencyTotals {
    /// The number of transactions, indexed by [`LatencyCause`].
    pub cause_counts: [f64; LatencyCause::COUNT],
    /// Their time, indexed by [`LatencyStage`].
    pub stage_seconds: [f64; LatencyStage::COUNT],
}

impl LatencyTotals {
    /// Returns the number of transactions.
    pub fn count_transactions(&self) -> f64 {
        self.cause_counts.iter().sum()
    }

    /// Returns a transaction's mean time in `stage`, or 0 without transactions.
    pub fn compute_mean_seconds(&self, stage: LatencyStage) -> f64 {
        self.stage_seconds[stage as usize] / self.count_transactions().max(f64::MIN_POSITIVE)
    }

    /// Returns the share of the transactions that have `cause`, from 0 to 1.
    pub fn compute_share(&self, cause: LatencyCause) -> f64 {
        self.cause_counts[cause as usize] / self.count_transactions().max(f64::MIN_POSITIVE)
    }

    fn add_scaled(&mut self, other: &Self, factor: f64) {
        let sums = self.cause_counts.iter_mut().chain(&mut self.stage_seconds);
        let values = other.cause_counts.iter().chain(&other.stage_seconds);
        sums.zip(values).for_each(|(sum, value)| *sum += value * factor);
    }
}

/// Totals by the lowest latency of their bucket, in milliseconds. Each doubling of the latency has four buckets.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct LatencyTable(pub BTreeMap<u64, LatencyTotals>);

impl LatencyTable {
    /// The share of the transactions that is above the 99th percentile.
    pub const TAIL_SHARE: f64 = 0.01;

    /// Adds one transaction.
    pub fn add_sample(&mut self, sample: &LatencySample) {
        let latency_ms = sample.get_latency().as_millis() as u64;
        let shift = latency_ms.checked_ilog2().unwrap_or(0).saturating_sub(2);
        let totals = self.0.entry(latency_ms >> shift << shift).or_default();
        totals.cause_counts[sample.cause as usize] += 1.0;
        totals.stage_seconds.iter_mut().zip(sample.stages).for_each(|(sum, time)| *sum += time.as_secs_f64());
    }

    /// Adds the transactions of `other`.
    pub fn merge_table(&mut self, other: &Self) {
        other
            .0
            .iter()
            .for_each(|(latency_ms, totals)| self.0.entry(*latency_ms).or_default().add_scaled(totals, 1.0));
    }

    /// Sums the slowest `share` of the transactions, from 0 to 1. The bucket at the boundary counts in proportion.
    pub fn sum_slowest(&self, share: f64) -> LatencyTotals {
        let mut remaining_count = share * self.0.values().map(LatencyTotals::count_transactions).sum::<f64>();
        let mut sum = LatencyTotals::default();
        for totals in self.0.values().rev().filter(|totals| totals.count_transactions() > 0.0) {
            let count = totals.count_transactions().min(remaining_count);
            sum.add_scaled(totals, count / totals.count_transactions());
            remaining_count -= count;
        }
        sum
    }
}
