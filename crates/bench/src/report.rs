//! The result of a run, as JSON and as text.
#![allow(missing_docs, reason = "a field has a comment only where its name and type do not define it")]

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{Context, ensure};
use serde::{Deserialize, Serialize};

use crate::checker::{CheckReport, Violation};
use crate::counters::Breakdown;
use crate::heavy::HeavyClientReport;
use crate::histogram::{LatencyHistogram, Percentiles};
use crate::load::{GeneratorUsage, ValidatorUsage};
use crate::measurements::{Counts, Interval, Latencies, Measurements};
use crate::routing::Shard;

const REPORT_VERSION: u32 = 1;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Report {
    pub report_version: u32,
    pub workload: String,
    pub seconds: f64,
    /// Left out of the percentiles and `reads`, but not of the counts, the timeline or the check.
    pub warmup_seconds: u64,
    #[serde(flatten)]
    pub counts: Counts,
    /// `confirmed` over the time until the schedule ends or the last one arrives, whichever is later.
    pub confirmed_per_second: f64,
    /// The payments of the confirmed `transfer_batch`es. A batch with a failed payment counts none. Every other field
    /// counts a batch as one transaction.
    #[serde(default)]
    pub batch_payments: u64,
    #[serde(default)]
    pub batch_payments_per_second: f64,
    #[serde(flatten)]
    pub latency: LatencyReport,
    pub by_class: ClassReport,
    /// The latencies of the operations that the workload marks as `unaffected`.
    pub unaffected: Option<LatencyReport>,
    /// The latencies of `--light-rate`. They are also part of the totals.
    pub light_clients: Option<LatencyReport>,
    /// By the validator that reported first.
    pub confirm_ms_by_validator: BTreeMap<String, Percentiles>,
    /// By the client's site, with `--sites`.
    #[serde(default)]
    pub confirm_ms_by_site: BTreeMap<String, Percentiles>,
    /// The errors of the delays that `--sites` emulates.
    pub emulation_lag_ms: Option<Percentiles>,
    /// With `--sites`, the bytes that all nodes and clients sent to other sites, without TCP and IP headers.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub inter_site_bytes_per_transaction: Option<f64>,
    /// The latency by stage, or `None` without the validators' metrics.
    pub breakdown: Option<Breakdown>,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub heavy_client: Option<HeavyClientReport>,
    #[serde(flatten)]
    pub notifications: Option<crate::NotificationReport>,
    /// The wallet that sent the most of the first transactions.
    pub busiest_wallet: Option<WalletReport>,
    /// From a transaction's scheduled time to its first refusal.
    pub refusal_ms: Option<Percentiles>,
    /// The highest p99 of a scheduled second.
    pub worst_second_p99_ms: f64,
    pub longest_confirmation_gap_ms: f64,
    pub scheduling_lag_ms: Percentiles,
    /// The result of `--read-rate`.
    pub reads: Option<ReadReport>,
    /// Refusal replies by error name.
    pub refusals_by_reason: BTreeMap<String, u64>,
    /// A validator's mean CPU time per confirmed transaction.
    pub cpu_us_per_transaction: f64,
    #[serde(skip_serializing_if = "Option::is_none")]
    pub gateway_cpu_us_per_transaction: Option<f64>,
    /// The number of slots that any validator vetoed.
    pub vetoes: usize,
    pub faults: Vec<FaultReport>,
    /// `None` if the history check was skipped.
    pub check: Option<CheckReport>,
    /// Up to five `detail`s per `kind`.
    pub violations: Vec<Violation>,
    /// Each validator's resource use, skipped slots and halt reason.
    pub validators: Vec<ValidatorUsage>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gateways: Vec<ValidatorUsage>,
    /// Each load generator's CPU time, stolen time, memory and lateness.
    pub generators: Vec<GeneratorUsage>,
    /// By second.
    pub timeline: Vec<IntervalReport>,
    pub minutes: Vec<IntervalReport>,
    #[serde(skip_serializing_if = "Option::is_none")]
    shard: Option<ShardData>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WalletReport {
    pub wallet: mesa_types::WalletId,
    pub submitted: u64,
    pub confirm_ms: Percentiles,
    pub p99_ms_by_second: Vec<f64>,
}

/// What `merge_reports` needs from a shard.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct ShardData {
    #[serde(flatten)]
    shard: Shard,
    measurements: Measurements,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct LatencyReport {
    pub confirm_ms: Percentiles,
    pub finalize_ms: Percentiles,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ClassReport {
    pub payment: LatencyReport,
    pub market: LatencyReport,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReadReport {
    pub submitted: u64,
    pub missed: u64,
    pub latency_ms: Percentiles,
    pub scheduling_lag_ms: Percentiles,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FaultReport {
    pub fault: String,
    pub effect: String,
    pub injected_at_ms: f64,
    pub ended_at_ms: Option<f64>,
    /// The longest time without a confirmation after the fault, or `None` if nothing resumed.
    pub resume_ms: Option<f64>,
    /// The time from a restart until its validators were ready.
    pub ready_ms: Option<f64>,
}

/// One second or minute. The percentiles are rounded up by under 1%, and are 0 without samples.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct IntervalReport {
    /// The transactions that were scheduled in this interval, to which `missed`, `refused` and the latencies refer.
    pub submitted: u64,
    pub missed: u64,
    pub refused: u64,
    /// The confirmations that arrived in this interval.
    pub arrived: u64,
    pub p50_ms: f64,
    pub p99_ms: f64,
    pub max_ms: f64,
    /// Without the misses.
    pub confirmed_p99_ms: f64,
    pub payment_p99_ms: f64,
    pub market_p99_ms: f64,
    pub unaffected_p99_ms: f64,
    pub light_p99_ms: f64,
    pub finalize_p99_ms: f64,
    pub refusal_p99_ms: f64,
    pub scheduling_lag_p99_ms: f64,
    /// The longest time between two of the confirmations that `arrived`.
    pub longest_gap_ms: f64,
    /// That of the largest node.
    pub max_memory_bytes: u64,
    pub generator_memory_bytes: u64,
    /// The most that a load machine lost to its hypervisor in one second.
    pub generator_stolen_cores: f64,
}

impl From<&Interval> for IntervalReport {
    fn from(interval: &Interval) -> Self {
        let mut confirm = interval.payment.clone();
        confirm.merge_histogram(&interval.market);
        Self {
            submitted: confirm.count_samples(),
            missed: interval.missed,
            refused: interval.refusal.count_samples(),
            arrived: interval.arrived,
            p50_ms: confirm.compute_quantile_ms(0.5, 0),
            p99_ms: confirm.compute_p99_ms(),
            max_ms: confirm.compute_quantile_ms(1.0, 0),
            confirmed_p99_ms: confirm.compute_quantile_ms(0.99, interval.missed),
            payment_p99_ms: interval.payment.compute_p99_ms(),
            market_p99_ms: interval.market.compute_p99_ms(),
            unaffected_p99_ms: interval.unaffected.compute_p99_ms(),
            light_p99_ms: interval.light.compute_p99_ms(),
            finalize_p99_ms: interval.finalize.compute_p99_ms(),
            refusal_p99_ms: interval.refusal.compute_p99_ms(),
            scheduling_lag_p99_ms: interval.scheduling_lag.compute_p99_ms(),
            longest_gap_ms: interval.longest_gap_us as f64 / 1e3,
            max_memory_bytes: interval.max_memory_bytes,
            generator_memory_bytes: interval.generator_memory_bytes,
            generator_stolen_cores: interval.generator_stolen_us as f64 / 1e6,
        }
    }
}

impl From<&Latencies> for LatencyReport {
    fn from(Latencies { confirm, finalize }: &Latencies) -> Self {
        Self { confirm_ms: confirm.compute_percentiles(), finalize_ms: finalize.compute_percentiles() }
    }
}

impl Report {
    /// Summarizes `measurements`. The caller adds the faults, the check and the violations.
    pub(crate) fn new(workload: String, measurements: Measurements, shard: Option<Shard>) -> Self {
        let Measurements { counts, ref payment, ref market, ref unaffected, ref light, ref reads, .. } =
            measurements;
        let mut all_classes = payment.clone();
        all_classes.merge_latencies(market);
        let timeline = Vec::from_iter(measurements.seconds.iter().map(IntervalReport::from));
        let summarize_minute = |seconds: &[Interval]| {
            let mut minute = Interval::default();
            seconds.iter().for_each(|second| minute.merge_interval(second));
            IntervalReport::from(&minute)
        };
        let elapsed_us = measurements.duration_us.max(measurements.last_confirmation_us).max(1);
        let read_report = ReadReport {
            submitted: reads.count_samples(),
            missed: measurements.missed_read_count,
            latency_ms: reads.compute_percentiles(),
            scheduling_lag_ms: measurements.read_scheduling_lag.compute_percentiles(),
        };
        let (gateways, validators): (Vec<_>, Vec<_>) =
            measurements.validators.iter().cloned().partition(|usage| usage.is_gateway);
        let own_count = shard.is_none().then_some(measurements.outcome_count);
        let compute_cpu = |nodes: &[_]| compute_cpu_per_transaction(nodes, own_count);
        Self {
            report_version: REPORT_VERSION,
            workload,
            seconds: measurements.duration_us as f64 / 1e6,
            warmup_seconds: measurements.warmup_seconds,
            counts,
            confirmed_per_second: (counts.confirmed as f64 * 1e7 / elapsed_us as f64).round() / 10.0,
            batch_payments: measurements.batch_payment_count,
            batch_payments_per_second: (measurements.batch_payment_count as f64 * 1e6 / elapsed_us as f64)
                .round(),
            latency: (&all_classes).into(),
            by_class: ClassReport { payment: payment.into(), market: market.into() },
            unaffected: (unaffected.confirm.count_samples() > 0).then(|| unaffected.into()),
            light_clients: (light.confirm.count_samples() > 0).then(|| light.into()),
            confirm_ms_by_validator: summarize_groups(&measurements.confirm_by_validator),
            confirm_ms_by_site: summarize_groups(&measurements.confirm_by_site),
            emulation_lag_ms: (measurements.emulation_lag.count_samples() > 0)
                .then(|| measurements.emulation_lag.compute_percentiles()),
            inter_site_bytes_per_transaction: measurements.inter_site_bytes.map(|byte_count| {
                let seconds = timeline.iter().skip(measurements.warmup_seconds as usize);
                (byte_count as f64 / seconds.map(|second| second.arrived).sum::<u64>().max(1) as f64).round()
            }),
            breakdown: Breakdown::from_counters(&measurements.counters),
            heavy_client: None,
            notifications: None,
            busiest_wallet: measurements.busiest_wallet.as_ref().map(|busiest| WalletReport {
                wallet: busiest.wallet,
                submitted: busiest.submitted,
                confirm_ms: busiest.confirm.compute_percentiles(),
                p99_ms_by_second: busiest.seconds.iter().map(|second| second.compute_p99_ms()).collect(),
            }),
            refusal_ms: (measurements.refusal_latency.count_samples() > 0)
                .then(|| measurements.refusal_latency.compute_percentiles()),
            worst_second_p99_ms: timeline
                .iter()
                .skip(measurements.warmup_seconds as usize)
                .map(|second| second.p99_ms)
                .fold(0.0, f64::max),
            longest_confirmation_gap_ms: measurements.longest_confirmation_gap_us as f64 / 1e3,
            scheduling_lag_ms: measurements.scheduling_lag.compute_percentiles(),
            reads: (read_report.submitted > 0).then_some(read_report),
            refusals_by_reason: measurements.refusals_by_reason.clone(),
            cpu_us_per_transaction: compute_cpu(&validators),
            gateway_cpu_us_per_transaction: (!gateways.is_empty()).then(|| compute_cpu(&gateways)),
            vetoes: measurements.vetoed_slots.len(),
            faults: Vec::new(),
            check: None,
            violations: Vec::new(),
            validators,
            gateways,
            generators: measurements.generators.clone(),
            timeline,
            minutes: measurements.seconds.chunks(60).map(summarize_minute).collect(),
            shard: shard.map(|shard| ShardData { shard, measurements }),
        }
    }
}

fn summarize_groups(groups: &BTreeMap<String, LatencyHistogram>) -> BTreeMap<String, Percentiles> {
    groups.iter().map(|(name, histogram)| (name.clone(), histogram.compute_percentiles())).collect()
}

/// Averages over the validators that ran throughout, or over all if none did. A shard sees only its own
/// confirmations, so it has no `own_count`, and divides by the entries that the validators executed.
fn compute_cpu_per_transaction(validators: &[ValidatorUsage], own_count: Option<u64>) -> f64 {
    let has_complete_usage = validators.iter().any(|usage| usage.is_complete);
    let (mut cpu_us, mut transaction_count) = (0, 0);
    for usage in validators.iter().filter(|usage| usage.is_complete == has_complete_usage) {
        cpu_us += usage.cpu_us;
        transaction_count += own_count.unwrap_or(usage.executed_transactions);
    }
    (cpu_us as f64 * 100.0 / transaction_count.max(1) as f64).round() / 100.0
}

/// Combines the reports of all shards of one run. The result is checked only if every shard was.
pub fn merge_reports(reports: &[Report]) -> anyhow::Result<Report> {
    let first = reports.first().context("there are 0 reports, expected at least 1")?;
    let mut measurements = Measurements::default();
    let mut indexes = Vec::new();
    for report in reports {
        let (version, actual, expected) = (report.report_version, &report.workload, &first.workload);
        ensure!(version == REPORT_VERSION, "report_version is {version}, expected {REPORT_VERSION}");
        ensure!(actual == expected, "workload is {actual:?}, expected {expected:?} as in the first report");
        let data =
            report.shard.as_ref().context("a report has no histograms; run the benchmark with --shard")?;
        let (actual, expected) = (report.warmup_seconds, first.warmup_seconds);
        ensure!(actual == expected, "warmup_seconds is {actual}, expected {expected} as in the first report");
        let (actual, expected) = (reports.len(), data.shard.count);
        ensure!(actual == expected, "there are {actual} reports, expected one for each of {expected} shards");
        ensure!(
            !indexes.contains(&data.shard.index),
            "shard {} has two reports, expected one",
            data.shard.index
        );
        indexes.push(data.shard.index);
        measurements.merge_measurements(&data.measurements);
    }
    let checks: Option<Vec<_>> = reports.iter().map(|report| report.check).collect();
    Ok(Report {
        check: checks.and_then(|checks| checks.into_iter().reduce(CheckReport::merge_reports)),
        heavy_client: reports.iter().find_map(|report| report.heavy_client),
        notifications: (reports.iter().filter_map(|report| report.notifications))
            .max_by(|left, right| left.notification_ms.p99.total_cmp(&right.notification_ms.p99)),
        violations: reports.iter().flat_map(|report| report.violations.clone()).collect(),
        ..Report::new(first.workload.clone(), measurements, None)
    })
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Counts { submitted, confirmed, finalized, failed, refused, timed_out, .. } = self.counts;
        let mut write_row = |label: &str, value: &dyn fmt::Display| writeln!(formatter, "{label:<24}{value}");
        write_row("workload", &self.workload)?;
        write_row(
            "transactions",
            &format!(
                "{submitted} submitted, {confirmed} confirmed ({failed} failed), {finalized} finalized, {refused} refused, {timed_out} timed out"
            ),
        )?;
        if self.warmup_seconds > 0 {
            write_row("warm-up", &format!("the percentiles omit the first {} s", self.warmup_seconds))?;
        }
        write_row("confirmed per second", &self.confirmed_per_second)?;
        if self.batch_payments > 0 {
            let (rate, count) = (self.batch_payments_per_second, self.batch_payments);
            write_row("payments in batches", &format!("{rate} payments/s, {count} in all"))?;
        }
        write_row("confirm, ms", &self.latency.confirm_ms)?;
        write_row("  payments", &self.by_class.payment.confirm_ms)?;
        write_row("  markets", &self.by_class.market.confirm_ms)?;
        if let Some(unaffected) = self.unaffected {
            write_row("  unaffected wallets", &unaffected.confirm_ms)?;
        }
        if let Some(light_clients) = self.light_clients {
            write_row("  light clients", &light_clients.confirm_ms)?;
        }
        if let Some(WalletReport { wallet, submitted, confirm_ms, .. }) = &self.busiest_wallet {
            write_row(
                "  busiest wallet",
                &format!("{confirm_ms}   (wallet {wallet}, {submitted} submitted)"),
            )?;
        }
        let slowest =
            self.confirm_ms_by_validator.iter().max_by(|left, right| left.1.p99.total_cmp(&right.1.p99));
        if let Some((address, percentiles)) = slowest {
            write_row("  slowest validator", &format!("{percentiles}   ({address})"))?;
        }
        for (name, percentiles) in &self.confirm_ms_by_site {
            write_row(&format!("  site {} ", name.escape_debug()), percentiles)?;
        }
        if let Some(Breakdown { all: Some(all), slowest: Some(slowest), .. }) = &self.breakdown {
            write_row("mean at the origin, ms", &all.format_stages())?;
            write_row("  slowest 1%", &slowest.format_stages())?;
            write_row("  their causes", &slowest.format_causes())?;
        }
        if let Some(notifications) = self.notifications {
            write_row("notification ms", &notifications.notification_ms.to_string())?;
        }
        if let Some(client) = self.heavy_client {
            let HeavyClientReport {
                requests,
                failed_requests,
                submitted_transactions,
                executed_transactions,
                ..
            } = client;
            let transactions = format!(
                "{executed_transactions} of {submitted_transactions} submitted transactions executed"
            );
            write_row(
                "heavy client",
                &format!("{requests} requests ({failed_requests} failed), {transactions}"),
            )?;
        }
        if let Some(refusal_ms) = self.refusal_ms {
            write_row("refusal, ms", &refusal_ms)?;
        }
        write_row("finalize, ms", &self.latency.finalize_ms)?;
        if let Some(ReadReport { submitted, missed, latency_ms, scheduling_lag_ms }) = self.reads {
            write_row("finalized reads, ms", &format!("{latency_ms}   ({missed} of {submitted} missed)"))?;
            write_row("  scheduling lag", &scheduling_lag_ms)?;
        }
        write_row("scheduling lag, ms", &self.scheduling_lag_ms)?;
        for GeneratorUsage { shard, busy_cores, stolen_cores, peak_memory_bytes, scheduling_lag_ms } in
            &self.generators
        {
            let (lag_ms, memory_mib) = (scheduling_lag_ms.p99, peak_memory_bytes >> 20);
            write_row(
                &format!("  generator {shard}"),
                &format!("p99 {lag_ms:.1}, {busy_cores} cores busy, {stolen_cores} stolen, {memory_mib} MiB"),
            )?;
        }
        if let Some(lag_ms) = self.emulation_lag_ms {
            write_row("emulation lag, ms", &lag_ms)?;
        }
        if let Some(byte_count) = self.inter_site_bytes_per_transaction {
            write_row("between sites", &format!("{byte_count} bytes per transaction"))?;
        }
        write_row("worst second p99, ms", &format!("{:.1}", self.worst_second_p99_ms))?;
        if self.seconds > 60.0 {
            for (index, minute) in self.minutes.iter().enumerate().filter(|(_, minute)| minute.submitted > 0)
            {
                let IntervalReport { payment_p99_ms, market_p99_ms, missed, .. } = minute;
                let row =
                    format!("payments {payment_p99_ms:.1}, markets {market_p99_ms:.1}, {missed} missed");
                write_row(&format!("  minute {index} p99"), &row)?;
            }
        }
        write_row("longest gap, ms", &format!("{:.1}", self.longest_confirmation_gap_ms))?;
        let get_maximum =
            |get_value: fn(&ValidatorUsage) -> u64| self.validators.iter().map(get_value).max().unwrap_or(0);
        let (memory_mib, skipped_count) =
            (get_maximum(|usage| usage.peak_memory_bytes) >> 20, get_maximum(|usage| usage.skipped_slots));
        let cpu_us = self.cpu_us_per_transaction;
        write_row("per validator", &format!("{cpu_us} us of CPU per transaction, at most {memory_mib} MiB"))?;
        if let Some(cpu_us) = self.gateway_cpu_us_per_transaction {
            write_row("per gateway", &format!("{cpu_us} us of CPU per transaction"))?;
        }
        write_row("consensus", &format!("{skipped_count} skipped slots, {} vetoes", self.vetoes))?;
        let timeouts = self.breakdown.iter().flat_map(|breakdown| &breakdown.timeouts_by_rule);
        let timeouts = Vec::from_iter(timeouts.map(|(rule, count)| format!("{rule} {count}")));
        if !timeouts.is_empty() {
            write_row("  TIMEOUTs", &timeouts.join(", "))?;
        }
        let Counts {
            hedged,
            failovers,
            resubmitted_after_failover,
            resubmitted_after_timeout,
            gap_fills,
            ..
        } = self.counts;
        if hedged + failovers + resubmitted_after_timeout > 0 || !self.refusals_by_reason.is_empty() {
            let resubmitted = format!(
                "{hedged} hedged, {resubmitted_after_failover} after {failovers} failovers, {resubmitted_after_timeout} unanswered, {gap_fills} gap fills"
            );
            write_row("resubmitted", &format!("{resubmitted}, refusals {:?}", self.refusals_by_reason))?;
        }
        for FaultReport { fault, effect, resume_ms, ready_ms, .. } in &self.faults {
            let resumption =
                resume_ms.map_or("did not resume".to_owned(), |time| format!("resumed within {time:.0} ms"));
            let readiness =
                ready_ms.map_or(String::new(), |time| format!("; ready again after {time:.0} ms"));
            write_row("fault", &format!("{fault}: {effect}; confirmations {resumption}{readiness}"))?;
        }
        let halt_reasons: Vec<_> =
            self.validators.iter().filter_map(|usage| usage.halt_reason.as_ref()).collect();
        if let Some(reason) = halt_reasons.first() {
            write_row("halted", &format!("{} validators: {reason}", halt_reasons.len()))?;
        }
        write_row("history check", &self.check.map_or("SKIPPED".to_owned(), |check| check.to_string()))?;
        write!(formatter, "{:<24}{}", "violations", self.violations.len())?;
        self.violations.iter().try_for_each(|violation| write!(formatter, "\n  {violation}"))
    }
}
