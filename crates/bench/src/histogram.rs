//! Latency histograms that serialize and merge without loss.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Microsecond values with 3 significant digits. The JSON form is a list of `[value, count]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram(Histogram<u64>);

/// Percentiles in milliseconds, rounded up to the histogram's precision. All are 0 without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field names its percentile")]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl LatencyHistogram {
    /// Adds one sample.
    pub fn record_duration(&mut self, value_us: u64) {
        self.record_repeated(value_us, 1);
    }

    /// Adds `count` equal samples.
    pub fn record_repeated(&mut self, value_us: u64, count: u64) {
        if self.0.record_n(value_us, count).is_err() {
            self.0.saturating_record_n(value_us, count);
        }
    }

    /// Adds the samples of `other`.
    pub fn merge_histogram(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram resizes automatically");
    }

    /// Returns the number of samples.
    pub fn count_samples(&self) -> u64 {
        self.0.len()
    }

    /// Computes the reported percentiles.
    pub fn compute_percentiles(&self) -> Percentiles {
        let [p50, p99, p999, max] =
            [0.5, 0.99, 0.999, 1.0].map(|quantile| self.0.value_at_quantile(quantile) as f64 / 1000.0);
        Percentiles { p50, p99, p999, max }
    }
}

impl Default for LatencyHistogram {
    fn default() -> Self {
        Self(Histogram::new(3).expect("the precision is at most 5 digits"))
    }
}

impl From<Vec<(u64, u64)>> for LatencyHistogram {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(value_us, count)| histogram.record_repeated(value_us, count));
        histogram
    }
}

impl From<LatencyHistogram> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram) -> Self {
        histogram
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

/// Microsecond values that are rounded up by under 1%. It takes memory only for the values that occur, so a long run
/// can keep several for each second.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct SparseHistogram(Vec<(u32, u32)>);

impl SparseHistogram {
    const SIGNIFICANT_BITS: u32 = 8;

    pub fn record_duration(&mut self, value_us: u64) {
        let value_us = u32::try_from(value_us).unwrap_or(u32::MAX);
        self.add_bucket(
            value_us
                | value_us
                    .checked_ilog2()
                    .map_or(0, |bit| (u32::MAX >> (31 - bit)) >> Self::SIGNIFICANT_BITS),
            1,
        );
    }

    fn add_bucket(&mut self, value_us: u32, count: u32) {
        match self.0.binary_search_by_key(&value_us, |(value_us, _)| *value_us) {
            Ok(index) => self.0[index].1 += count,
            Err(index) => self.0.insert(index, (value_us, count)),
        }
    }

    pub fn merge_histogram(&mut self, other: &Self) {
        other.0.iter().for_each(|(value_us, count)| self.add_bucket(*value_us, *count));
    }

    pub fn count_samples(&self) -> u64 {
        self.0.iter().map(|(_, count)| u64::from(*count)).sum()
    }

    /// Returns the milliseconds of the `quantile` of all samples but the `omitted_count` highest, or 0 without any.
    pub fn compute_quantile_ms(&self, quantile: f64, omitted_count: u64) -> f64 {
        let rank = (quantile * self.count_samples().saturating_sub(omitted_count) as f64).ceil() as u64;
        let mut sample_count = 0;
        let bucket = self.0.iter().find(|(_, count)| {
            sample_count += u64::from(*count);
            sample_count >= rank
        });
        bucket.filter(|_| rank > 0).map_or(0.0, |(value_us, _)| f64::from(*value_us) / 1e3)
    }

    pub fn compute_p99_ms(&self) -> f64 {
        self.compute_quantile_ms(0.99, 0)
    }
}

impl std::fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(formatter, "p50 {p50:8.1}   p99 {p99:8.1}   p99.9 {p999:8.1}   max {max:8.1}")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sparse_quantiles_are_rounded_up_by_under_a_percent() {
        let mut histogram = SparseHistogram::default();
        assert_eq!(histogram.compute_p99_ms(), 0.0);
        (0..100_000).for_each(|index| histogram.record_duration(index * 10));
        for (quantile, omitted_count, expected_ms) in
            [(0.5, 0, 499.99), (0.99, 0, 989.99), (1.0, 99_000, 9.99)]
        {
            let actual_ms = histogram.compute_quantile_ms(quantile, omitted_count);
            assert!((expected_ms..1.01 * expected_ms).contains(&actual_ms), "{actual_ms} for {expected_ms}");
        }
        assert_eq!(histogram.compute_quantile_ms(0.99, 100_000), 0.0);
        histogram.record_duration(u64::MAX);
        assert_eq!(histogram.compute_quantile_ms(1.0, 0), f64::from(u32::MAX) / 1e3);
    }
}
