//! Latency histograms that serialize and merge without loss.

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

/// Microsecond values with `DIGITS` significant digits. The JSON form is a list of `[value, count]`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(from = "Vec<(u64, u64)>", into = "Vec<(u64, u64)>")]
pub struct LatencyHistogram<const DIGITS: u8 = 3>(Histogram<u64>);

/// Percentiles in milliseconds, rounded up to the histogram's precision. All are 0 without samples.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field names its percentile")]
pub struct Percentiles {
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

impl<const DIGITS: u8> LatencyHistogram<DIGITS> {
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

impl<const DIGITS: u8> Default for LatencyHistogram<DIGITS> {
    fn default() -> Self {
        Self(Histogram::new(DIGITS).expect("DIGITS is at most 5"))
    }
}

impl<const DIGITS: u8> From<Vec<(u64, u64)>> for LatencyHistogram<DIGITS> {
    fn from(buckets: Vec<(u64, u64)>) -> Self {
        let mut histogram = Self::default();
        buckets.into_iter().for_each(|(value_us, count)| histogram.record_repeated(value_us, count));
        histogram
    }
}

impl<const DIGITS: u8> From<LatencyHistogram<DIGITS>> for Vec<(u64, u64)> {
    fn from(histogram: LatencyHistogram<DIGITS>) -> Self {
        histogram
            .0
            .iter_recorded()
            .map(|bucket| (bucket.value_iterated_to(), bucket.count_at_value()))
            .collect()
    }
}

impl std::fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let Self { p50, p99, p999, max } = self;
        write!(formatter, "p50 {p50:8.1}   p99 {p99:8.1}   p99.9 {p999:8.1}   max {max:8.1}")
    }
}
