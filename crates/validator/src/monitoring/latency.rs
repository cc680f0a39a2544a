//! Exports where the transactions' time went, and which rules ended windows.

use mesa_consensus::TimeoutRule;
use mesa_replica::{LatencyCause, LatencyStage};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;

use super::Monitor;
use super::Scrape;

pub(super) fn collect_latency(monitor: &Monitor, scrape: &mut Scrape) {
    let counts = monitor.node.health.get_status().counters.timeout_counts_by_rule;
    let rules = TimeoutRule::ALL.map(|rule| (rule.get_name(), ConstCounter::new(counts[rule as usize])));
    scrape.add_family(
        "timeouts_by_rule",
        "TIMEOUTs that this validator signed, by their rule",
        "rule",
        rules,
    );

    let (mut table, tail) = monitor.metrics.latency.read_totals();
    let stages =
        LatencyStage::ALL.map(|stage| (stage.get_name(), ConstGauge::new(tail.compute_mean_seconds(stage))));
    scrape.add_family(
        "tail_stage_seconds",
        "The mean time of the slowest 1% of recent transactions",
        "stage",
        stages,
    );
    let causes =
        LatencyCause::ALL.map(|cause| (cause.get_name(), ConstGauge::new(tail.compute_share(cause))));
    scrape.add_family(
        "tail_cause_ratio",
        "The share of those transactions that a cause delayed most",
        "cause",
        causes,
    );

    // Only the first bucket has samples of 0, so that both families always exist and have few series.
    table.0.entry(0).or_default();
    let mut add_counter =
        |name: &str, help: &str, latency_ms: u64, label: (&'static str, &'static str), value: f64| {
            if value > 0.0 || latency_ms == 0 {
                let labels =
                    [("latency_ms".into(), latency_ms.to_string().into()), (label.0.into(), label.1.into())];
                scrape.0.sub_registry_with_labels(labels.into_iter()).register(
                    name,
                    help,
                    ConstCounter::new(value),
                );
            }
        };
    for (latency_ms, totals) in &table.0 {
        for (cause, count) in LatencyCause::ALL.into_iter().zip(totals.cause_counts) {
            let help = "Sampled transactions, by the lowest latency of their bucket";
            add_counter("traced_transactions", help, *latency_ms, ("cause", cause.get_name()), count);
        }
    }
    for (latency_ms, totals) in &table.0 {
        for (stage, seconds) in LatencyStage::ALL.into_iter().zip(totals.stage_seconds) {
            add_counter(
                "traced_seconds",
                "Their time in a stage",
                *latency_ms,
                ("stage", stage.get_name()),
                seconds,
            );
        }
    }
}
