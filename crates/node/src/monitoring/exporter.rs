//! Reads the metrics that every node has, and encodes them as OpenMetrics text. `docs/monitoring.md` lists the names.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use mesa_api::NodeState;
use mesa_storage::ReadLevel;
use mesa_types::Slot;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::registry::{Metric, Registry};

use super::{MetricSources, MonitoredNode};
use crate::incident_log::count_incidents;

/// The values of one request.
pub struct Scrape(pub Registry);

impl Scrape {
    /// Adds a gauge without labels.
    pub fn add_gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    /// Adds a counter without labels.
    pub fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// Adds levels to the family `slot`.
    pub fn add_slots(&mut self, slots: impl IntoIterator<Item = (&'static str, Slot)>) {
        let gauges = slots.into_iter().map(|(name, slot)| (name, ConstGauge::new(slot.0)));
        self.add_family("slot", "The highest slot that has reached a level", "level", gauges);
    }

    /// Adds one metric for each value of `label`.
    pub fn add_family<M: Metric>(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        members: impl IntoIterator<Item = (impl ToString, M)>,
    ) {
        for (value, metric) in members {
            self.0
                .sub_registry_with_label((label.into(), value.to_string().into()))
                .register(name, help, metric);
        }
    }
}

/// Returns a gauge that is 1 if `is_set`.
pub fn build_flag(is_set: bool) -> ConstGauge<u64> {
    ConstGauge::new(is_set.into())
}

/// Returns a counter in seconds.
pub fn build_time_counter(microseconds: u64) -> ConstCounter<f64> {
    ConstCounter::new(Duration::from_micros(microseconds).as_secs_f64())
}

pub(super) fn encode_metrics(node: &dyn MonitoredNode) -> String {
    let (mut scrape, state) = (Scrape(Registry::with_prefix("mesa")), node.get_condition().state);
    let states = NodeState::ALL.map(|candidate| (candidate.get_name(), build_flag(candidate == state)));
    scrape.add_family("state", "1 for the state that /health/ready reports", "state", states);
    // A family's samples must be adjacent, and a validator continues the last one, `slot`.
    for collect in [
        collect_process,
        collect_storage,
        collect_capacities,
        collect_history_store,
        collect_rpc,
        collect_positions,
    ] {
        collect(node.get_sources(), &mut scrape);
    }
    node.collect_metrics(&mut scrape);
    let mut text = String::new();
    prometheus_client::encoding::text::encode(&mut text, &scrape.0).expect("writing to a String cannot fail");
    // The library repeats a family's HELP and TYPE for each sub-registry, which the format forbids.
    let mut descriptors = HashSet::new();
    text.split_inclusive('\n').filter(|line| !line.starts_with('#') || descriptors.insert(*line)).collect()
}

fn collect_process(sources: &MetricSources, scrape: &mut Scrape) {
    let mesa_api::Status { node: status, rules_version, max_rules_version, .. } = sources.server.get_status();
    scrape.add_gauge(
        "rules_version",
        "The rules version of the latest confirmed block",
        rules_version.into(),
    );
    scrape.add_gauge(
        "max_rules_version",
        "The highest rules version of this build",
        max_rules_version.into(),
    );
    let start_time = sources.start_time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    scrape.add_gauge("process_start_time_seconds", "The Unix time of the start", start_time.as_secs());
    scrape.0.register("process_cpu_seconds", "User and system time", build_time_counter(status.cpu_time_us));
    scrape.add_gauge("process_resident_memory_bytes", "Resident memory", status.resident_memory_bytes);
    if let Ok(descriptors) = std::fs::read_dir("/dev/fd") {
        scrape.add_gauge("process_open_fds", "Open file descriptors", descriptors.count() as u64);
    }
    if let Some(limit) = rustix::process::getrlimit(rustix::process::Resource::Nofile).current {
        scrape.add_gauge("process_max_fds", "The limit on open file descriptors", limit);
    }
}

fn collect_positions(sources: &MetricSources, scrape: &mut Scrape) {
    let levels = [("confirmed", ReadLevel::Confirmed), ("finalized", ReadLevel::Finalized)];
    let positions = levels.map(|(name, level)| (name, sources.store.get_position(level)));
    let heights = positions.map(|(name, position)| (name, ConstGauge::new(position.height)));
    scrape.add_family("height", "The highest block that has reached a level", "level", heights);
    scrape.add_slots(positions.map(|(name, position)| (name, position.slot)));
}

/// Without a history store, each value is 0.
fn collect_capacities(sources: &MetricSources, scrape: &mut Scrape) {
    let state = sources.store.read_state(ReadLevel::Confirmed);
    let families = [
        ("state_records", "What a table uses of its capacity", state.compute_used_capacity()),
        ("state_capacity", "The capacity that the validators have set", state.get_limits().capacity),
    ];
    for (name, help, capacity) in families {
        let gauges = capacity.list_values().map(|(table, value)| (table, ConstGauge::new(u64::from(value))));
        scrape.add_family(name, help, "table", gauges);
    }
}

fn collect_history_store(sources: &MetricSources, scrape: &mut Scrape) {
    let (status, position) =
        (sources.store.get_history_store_status(), sources.store.get_position(ReadLevel::Finalized));
    let (lag, status) = (
        status.map_or(0, |status| position.height.saturating_sub(status.height)),
        status.unwrap_or_default(),
    );
    scrape.add_gauge("history_store_lag_blocks", "Finalized blocks that the history store lacks", lag);
    scrape.add_gauge("history_store_segments", "Indexes that a lookup searches there", status.segment_count);
    scrape.add_counter("history_store_failures", "Operations on it that have failed", status.failure_count);
}

/// A value that cannot be read is left out, which Prometheus shows as a gap.
fn collect_storage(sources: &MetricSources, scrape: &mut Scrape) {
    let incident_count = count_incidents(&sources.directory.get_path().join("incidents"));
    scrape.add_gauge("served_answer_incidents", "Incident files of wrong answers", incident_count);
    let io_age = mesa_files::find_oldest_io().map(|io| io.start_time.elapsed()).unwrap_or_default();
    let help = "The age of the oldest write or sync that has not returned";
    scrape.0.register("disk_pending_io_seconds", help, ConstGauge::new(io_age.as_secs_f64()));
    let gaps = sources.store.list_history_gaps();
    let missing_count = gaps.iter().map(|gap| gap.end - gap.start).sum();
    scrape.add_gauge(
        "history_missing_blocks",
        "Finalized blocks that are pruned or not backfilled",
        missing_count,
    );
    let (health, file_system) = (sources.store.get_health(), sources.directory.get_file_system());
    for (name, help, value) in [
        ("history_damaged_blocks", "Stored blocks that await repair", health.damaged_block_count),
        ("history_backfill_blocks", "Retained blocks that are not stored", health.missing_block_count),
        ("history_damaged_indexes", "Index runs that await a rebuild", health.damaged_index_count),
        ("disk_direct_io", "1 if the file system accepts O_DIRECT", file_system.has_direct_io.into()),
        (
            "disk_volatile",
            "1 if the file system loses everything at a reboot",
            file_system.is_volatile.into(),
        ),
    ] {
        scrape.add_gauge(name, help, value);
    }
    for (name, help, value) in [
        ("storage_damage", "Blocks, indexes and snapshots found damaged", health.detected_damage_count),
        ("history_repaired_blocks", "Damaged blocks that were replaced", health.repaired_block_count),
        ("scrub_bytes", "Bytes that the scrub has verified", health.scrubbed_byte_count),
        ("scrub_passes", "Completed passes of the scrub", health.scrub_pass_count),
    ] {
        scrape.add_counter(name, help, value);
    }
    if let Ok(time) = sources.directory.read_last_damage_time() {
        let elapsed = time.and_then(|time| time.duration_since(SystemTime::UNIX_EPOCH).ok());
        scrape.add_gauge(
            "storage_last_damage_time_seconds",
            "The Unix time at which damage was last found, or 0",
            elapsed.unwrap_or_default().as_secs(),
        );
    }
    if let Ok(heights) = sources.directory.list_snapshot_heights() {
        scrape.add_gauge(
            "snapshot_height",
            "The newest snapshot's height",
            heights.first().copied().unwrap_or(0),
        );
    }
    if let Some(disk) = sources.server.get_status().node.disk {
        scrape.add_gauge("disk_size_bytes", "The data directory's file system", disk.size_bytes);
        scrape.add_gauge("disk_available_bytes", "Its free space", disk.available_bytes);
        let growth = disk.growth_bytes_per_second.unwrap_or(0);
        scrape.add_gauge("disk_growth_bytes_per_second", "The loss of free space over 6 hours", growth);
    }
}

fn collect_rpc(sources: &MetricSources, scrape: &mut Scrape) {
    let statistics = sources.server.get_statistics();
    scrape.add_gauge("rpc_connections", "Open connections", statistics.connection_count);
    scrape.add_gauge("rpc_max_connections", "The limit on them", statistics.max_connections);
    let is_stale = sources.server.get_staleness().is_some();
    scrape.add_gauge("rpc_stale", "1 while reads are marked as stale or withheld", is_stale.into());
    let block_time_ms =
        sources.server.get_block_time(sources.store.get_position(ReadLevel::Confirmed).height);
    let offset_seconds = match (is_stale, block_time_ms, SystemTime::UNIX_EPOCH.elapsed()) {
        (false, Ok(block_time_ms), Ok(now)) => block_time_ms.abs_diff(now.as_millis() as u64) / 1000,
        _ => 0,
    };
    scrape.add_gauge(
        "clock_offset_seconds",
        "The distance of the system clock from the latest block's time",
        offset_seconds,
    );
    let mesa_rpc::MethodMetrics { durations, errors } = sources.server.get_method_metrics();
    scrape.0.register("rpc_request_seconds", "The time from the start of a call to its response", durations);
    scrape.0.register("rpc_errors", "Calls whose response is an error", errors);
    let help = "The Unix time at which the TLS certificate expires, or 0 without one";
    scrape.add_gauge(
        "rpc_certificate_expiry_timestamp_seconds",
        help,
        statistics.certificate_expiry_time.unwrap_or(0),
    );
    let resources = statistics.resources.map(|entry| (entry.resource.get_name(), entry));
    let used = resources.map(|(name, entry)| (name, ConstGauge::new(entry.used)));
    scrape.add_family("rpc_used", "What all connections hold of a resource", "resource", used);
    let capacities = resources.map(|(name, entry)| (name, ConstGauge::new(entry.capacity)));
    scrape.add_family("rpc_capacity", "The configured capacity of a resource", "resource", capacities);
    let refusals = resources.map(|(name, entry)| (name, ConstCounter::new(entry.refusal_count)));
    scrape.add_family("rpc_refusals", "Calls beyond their connection's share", "resource", refusals);
    for (name, help, value) in [
        ("rpc_evictions", "Connections closed to make room for others", statistics.eviction_count),
        ("rpc_idle_timeouts", "WebSockets closed as idle", statistics.idle_timeout_count),
        (
            "rpc_refused_connections",
            "Connections beyond the limit of their address",
            statistics.refused_connection_count,
        ),
        (
            "rpc_failed_handshakes",
            "TLS handshakes that failed or timed out",
            statistics.failed_handshake_count,
        ),
        ("rpc_refused_origins", "Requests whose Origin is not allowed", statistics.refused_origin_count),
        ("rpc_admitted_transactions", "Transactions that the mempool accepted", statistics.admitted_count),
        ("rpc_overloaded_transactions", "Transactions for which it had no room", statistics.overloaded_count),
        (
            "rpc_invalid_signatures",
            "Clients' transactions with an invalid signature",
            statistics.invalid_signature_count,
        ),
        (
            "rpc_contradictions",
            "Answers withheld because stored data is contradictory",
            statistics.contradiction_count,
        ),
    ] {
        scrape.add_counter(name, help, value);
    }
}
