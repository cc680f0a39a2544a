//! Reads the validators' metrics before and after the load, and summarizes where the time went.
#![allow(missing_docs, reason = "a field has a comment only where its name and type do not define it")]

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use mesa_replica::{LatencyCause, LatencyStage, LatencyTable, LatencyTotals};
use serde::{Deserialize, Serialize};

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);
const START_TIME_SERIES: &str = "mesa_process_start_time_seconds";

/// One validator's samples, by their name and labels.
pub(crate) struct Scrape {
    time: Instant,
    samples: BTreeMap<String, f64>,
}

/// Fetches `/metrics` from all `addresses` at once.
pub(crate) fn scrape_validators(addresses: &[String]) -> Vec<Result<Scrape, ureq::Error>> {
    let scrape_validator = |address: &String| {
        let url = format!("http://{}/metrics", address.trim_start_matches("http://").trim_end_matches('/'));
        let request = ureq::get(url).config().proxy(None).timeout_global(Some(SCRAPE_TIMEOUT)).build();
        Ok(Scrape::parse_text(&request.call()?.body_mut().read_to_string()?, Instant::now()))
    };
    std::thread::scope(|scope| {
        let threads =
            Vec::from_iter(addresses.iter().map(|address| scope.spawn(move || scrape_validator(address))));
        threads.into_iter().map(|thread| thread.join().expect("a scrape does not panic")).collect()
    })
}

impl Scrape {
    fn parse_text(text: &str, time: Instant) -> Self {
        let lines = text.lines().filter(|line| !line.starts_with('#') && !line.contains("_bucket{"));
        let parse_sample = |(series, value): (&str, &str)| Some((series.to_owned(), value.parse().ok()?));
        Self {
            time,
            samples: lines.filter_map(|line| line.rsplit_once(' ')).filter_map(parse_sample).collect(),
        }
    }
}

/// What one validator's counters gained during the load.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct CounterIncreases {
    seconds: f64,
    by_series: BTreeMap<String, f64>,
}

fn find_label<'a>(labels: &'a str, name: &str) -> Option<&'a str> {
    labels
        .split(['{', ',', '}'])
        .find_map(|label| label.strip_prefix(name)?.strip_prefix("=\"")?.strip_suffix('"'))
}

fn round_value(value: f64) -> f64 {
    (value * 100.0).round() / 100.0
}

impl CounterIncreases {
    /// A validator that has restarted contributes what it has counted since.
    pub fn from_scrapes(before: &Scrape, after: &Scrape) -> Self {
        let has_restarted = before.samples.get(START_TIME_SERIES) != after.samples.get(START_TIME_SERIES);
        let compute_increase = |(series, value): (&String, &f64)| {
            let increase = value - before.samples.get(series).filter(|_| !has_restarted).unwrap_or(&0.0);
            let name = series.split('{').next()?;
            let is_counter = ["_total", "_sum", "_count"].iter().any(|suffix| name.ends_with(suffix));
            (is_counter && increase > 0.0).then(|| (series.clone(), increase))
        };
        Self {
            seconds: (after.time - before.time).as_secs_f64(),
            by_series: after.samples.iter().filter_map(compute_increase).collect(),
        }
    }

    /// Iterates over the labels and the increase of each series of the metric `name`.
    fn iter_series(&self, name: &str) -> impl Iterator<Item = (&str, f64)> {
        self.by_series.iter().filter_map(move |(series, value)| Some((series.strip_prefix(name)?, *value)))
    }

    /// Returns `factor` times the increase per second of the metric `name`, by the value of `label`.
    fn compute_rates(&self, name: &str, label: &str, factor: f64) -> BTreeMap<String, f64> {
        let compute_rate = |(labels, value)| {
            Some((find_label(labels, label)?.to_owned(), round_value(factor * value / self.seconds)))
        };
        self.iter_series(name).filter_map(compute_rate).filter(|(_, rate)| *rate > 0.0).collect()
    }

    fn build_latency_table(&self) -> LatencyTable {
        let mut table = LatencyTable::default();
        for (labels, value) in self.iter_series("mesa_traced_") {
            let Some(latency_ms) = find_label(labels, "latency_ms").and_then(|text| text.parse().ok()) else {
                continue;
            };
            let totals: &mut LatencyTotals = table.0.entry(latency_ms).or_default();
            let [cause, stage] = ["cause", "stage"].map(|name| find_label(labels, name));
            if let Some(index) = LatencyCause::ALL.iter().position(|other| Some(other.get_name()) == cause) {
                totals.cause_counts[index] += value;
            } else if let Some(index) =
                LatencyStage::ALL.iter().position(|other| Some(other.get_name()) == stage)
            {
                totals.stage_seconds[index] += value;
            }
        }
        table
    }

    fn summarize_host(&self) -> HostReport {
        let compute_mean_ms = |(labels, seconds): (&str, f64)| {
            let count = self.by_series.get(&format!("mesa_stage_seconds_count{labels}"))?;
            Some((find_label(labels, "stage")?.to_owned(), round_value(1e3 * seconds / count)))
        };
        HostReport {
            slowest: StageReport::from_totals(
                self.build_latency_table().sum_slowest(LatencyTable::TAIL_SHARE),
            ),
            block_stage_ms: self.iter_series("mesa_stage_seconds_sum").filter_map(compute_mean_ms).collect(),
            stall_percent: self.compute_rates("mesa_host_stall_seconds_total", "kind", 100.0),
            thread_run_percent: self.compute_rates("mesa_thread_run_seconds_total", "thread", 100.0),
            thread_wait_percent: self.compute_rates("mesa_thread_wait_seconds_total", "thread", 100.0),
            minor_faults_per_second: self.compute_rates("mesa_thread_minor_faults_total", "thread", 1.0),
            major_faults_per_second: self.compute_rates("mesa_thread_major_faults_total", "thread", 1.0),
            sent_frames_per_second: self.compute_rates("mesa_network_sent_frames_total", "channel", 1.0),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StageReport {
    pub sample_count: f64,
    pub mean_ms: f64,
    pub stage_ms: BTreeMap<String, f64>,
    pub cause_percent: BTreeMap<String, f64>,
}

impl StageReport {
    fn from_totals(totals: LatencyTotals) -> Option<Self> {
        let stages = LatencyStage::ALL.map(|stage| {
            (stage.get_name().to_owned(), round_value(1e3 * totals.compute_mean_seconds(stage)))
        });
        let causes = LatencyCause::ALL
            .map(|cause| (cause.get_name().to_owned(), round_value(100.0 * totals.compute_share(cause))));
        (totals.count_transactions() > 0.0).then(|| Self {
            sample_count: round_value(totals.count_transactions()),
            mean_ms: round_value(stages.iter().map(|(_, time_ms)| time_ms).sum()),
            stage_ms: stages.into(),
            cause_percent: causes.into_iter().filter(|(_, percent)| *percent > 0.0).collect(),
        })
    }

    /// Lists the stages in their order.
    pub(crate) fn format_stages(&self) -> String {
        let stages = LatencyStage::ALL.map(|stage| {
            format!("{} {:.1}", stage.get_name(), self.stage_ms.get(stage.get_name()).unwrap_or(&0.0))
        });
        format!("{:.1} = {}", self.mean_ms, stages.join(" + "))
    }

    /// Lists the causes from the most frequent one.
    pub(crate) fn format_causes(&self) -> String {
        let mut causes = Vec::from_iter(self.cause_percent.iter().filter(|(_, percent)| **percent >= 1.0));
        causes.sort_by(|left, right| right.1.total_cmp(left.1));
        let causes =
            Vec::from_iter(causes.into_iter().map(|(name, percent)| format!("{name} {percent:.0}%")));
        format!("{}   ({:.0} samples)", causes.join(", "), self.sample_count)
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HostReport {
    pub slowest: Option<StageReport>,
    pub block_stage_ms: BTreeMap<String, f64>,
    pub stall_percent: BTreeMap<String, f64>,
    pub thread_run_percent: BTreeMap<String, f64>,
    pub thread_wait_percent: BTreeMap<String, f64>,
    pub minor_faults_per_second: BTreeMap<String, f64>,
    pub major_faults_per_second: BTreeMap<String, f64>,
    pub sent_frames_per_second: BTreeMap<String, f64>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Breakdown {
    pub all: Option<StageReport>,
    pub slowest: Option<StageReport>,
    pub timeouts_by_rule: BTreeMap<String, u64>,
    pub by_validator: BTreeMap<String, HostReport>,
}

impl Breakdown {
    /// Returns `None` if no validator's metrics were read.
    pub(crate) fn from_counters(counters: &BTreeMap<String, CounterIncreases>) -> Option<Self> {
        let (mut table, mut timeouts_by_rule) = (LatencyTable::default(), BTreeMap::new());
        for increases in counters.values() {
            table.merge_table(&increases.build_latency_table());
            for (labels, count) in increases.iter_series("mesa_timeouts_by_rule_total") {
                let rule = find_label(labels, "rule").unwrap_or_default();
                *timeouts_by_rule.entry(rule.to_owned()).or_default() += count as u64;
            }
        }
        (!counters.is_empty()).then(|| Self {
            all: StageReport::from_totals(table.sum_slowest(1.0)),
            slowest: StageReport::from_totals(table.sum_slowest(LatencyTable::TAIL_SHARE)),
            timeouts_by_rule,
            by_validator: (counters.iter())
                .map(|(address, increases)| (address.clone(), increases.summarize_host()))
                .collect(),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Builds the metrics of a validator with `count` transactions, each of which waited `latency_ms` for votes.
    fn build_text(start_time: u64, latency_ms: u64, cause: &str, count: u64) -> String {
        let seconds = (latency_ms * count) as f64 / 1e3;
        format!(
            "# HELP mesa_traced_seconds Their time in a stage 1\n{START_TIME_SERIES} {start_time}\n\
             mesa_traced_transactions_total{{latency_ms=\"{latency_ms}\",cause=\"{cause}\"}} {count}.0\n\
             mesa_traced_seconds_total{{latency_ms=\"{latency_ms}\",stage=\"voting\"}} {seconds}\n\
             mesa_timeouts_by_rule_total{{rule=\"w5\"}} {count}\n\
             mesa_host_stall_seconds_total{{kind=\"steal\"}} {seconds}\n# EOF\n"
        )
    }

    #[test]
    fn the_slowest_percent_is_that_of_the_network_during_the_load() {
        let time = Instant::now();
        let compute_increases = |before: String, after: String| {
            let after = Scrape::parse_text(&after, time + Duration::from_secs(10));
            CounterIncreases::from_scrapes(&Scrape::parse_text(&before, time), &after)
        };
        let fast =
            compute_increases(build_text(1, 4, "late_votes", 500), build_text(1, 4, "late_votes", 1_490));
        let restarted =
            compute_increases(build_text(1, 320, "origin_pause", 7), build_text(2, 320, "origin_pause", 10));
        let breakdown =
            Breakdown::from_counters(&[("a".into(), fast), ("b".into(), restarted)].into()).unwrap();
        let slowest = breakdown.slowest.unwrap();
        assert_eq!((slowest.sample_count, slowest.mean_ms, slowest.stage_ms["voting"]), (10.0, 320.0, 320.0));
        assert_eq!(slowest.cause_percent, [("origin_pause".into(), 100.0)].into());
        assert_eq!((breakdown.all.unwrap().sample_count, breakdown.timeouts_by_rule["w5"]), (1_000.0, 1_000));
        assert_eq!(breakdown.by_validator["b"].stall_percent["steal"], 32.0);
    }
}
