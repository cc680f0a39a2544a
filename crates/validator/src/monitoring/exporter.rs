//! Reads every metric and encodes them as OpenMetrics text. `docs/operations.md` lists the names.

use std::collections::HashSet;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, SystemTime};

use mesa_api::{NodeState, ValidatorCondition, ValidatorFinding};
use mesa_consensus::HaltReason;
use mesa_network::Channel;
use mesa_storage::ReadLevel;
use mesa_types::Slot;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::gauge::ConstGauge;
use prometheus_client::metrics::info::Info;
use prometheus_client::registry::{Metric, Registry};

use super::{MetricSources, Monitor, MonitoredNode};
use crate::incident_log::count_incidents;

const HALT_REASON_NAMES: [&str; 8] = [
    "executor_mismatch",
    "tie_break_failed",
    "result_disputed",
    "result_changed",
    "conflicting_certificate",
    "local",
    "unsupported_rules_version",
    "abandoned_certificate",
];

fn get_halt_reason_index(reason: &HaltReason) -> usize {
    match reason {
        HaltReason::ExecutorMismatch { .. } => 0,
        HaltReason::TieBreakFailed { .. } => 1,
        HaltReason::ResultDisputed { .. } => 2,
        HaltReason::ResultChanged { .. } => 3,
        HaltReason::ConflictingCertificate { .. } => 4,
        HaltReason::Local { .. } => 5,
        HaltReason::UnsupportedRulesVersion { .. } => 6,
        HaltReason::AbandonedCertificate { .. } => 7,
    }
}

/// The values of one request.
pub struct Scrape(pub(super) Registry);

impl Scrape {
    fn add_gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    fn add_counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn add_slots(&mut self, slots: impl IntoIterator<Item = (&'static str, Slot)>) {
        let gauges = slots.into_iter().map(|(name, slot)| (name, ConstGauge::new(slot.0)));
        self.add_family("slot", "The highest slot that has reached a level", "level", gauges);
    }

    pub(super) fn add_family<M: Metric>(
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

fn build_flag(is_set: bool) -> ConstGauge<u64> {
    ConstGauge::new(is_set.into())
}

fn build_time_counter(microseconds: u64) -> ConstCounter<f64> {
    ConstCounter::new(Duration::from_micros(microseconds).as_secs_f64())
}

pub(super) fn encode_metrics(node: &dyn MonitoredNode) -> String {
    let (mut scrape, state) = (Scrape(Registry::with_prefix("mesa")), node.get_condition().state);
    let states = NodeState::ALL.map(|candidate| (candidate.get_name(), build_flag(candidate == state)));
    scrape.add_family("state", "1 for the state that /health/ready reports", "state", states);
    // A family's samples must be adjacent, and a validator continues the last one, `slot`.
    for collect in [collect_process, collect_storage, collect_rpc, collect_positions] {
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

pub(super) fn collect_validator(monitor: &Monitor, scrape: &mut Scrape) {
    for collect in [collect_consensus, collect_guard, collect_network, collect_findings] {
        collect(monitor, scrape);
    }
    monitor.metrics.register_histograms(&mut scrape.0);
    super::latency::collect_latency(monitor, scrape);
    super::host::collect_host(scrape);
    let status = monitor.sources.server.get_status().node;
    let labels = [
        ("version", status.version),
        ("chain_id", monitor.node.chain_id.to_string()),
        ("validator", status.validator.to_string()),
        ("signature_backend", mesa_crypto::get_backend_name().into()),
    ];
    scrape.0.register("validator", "The validator's identity and build", Info::new(labels));

    let pending_count = status.pending_transaction_count;
    scrape.add_gauge("mempool_transactions", "Accepted transactions that await confirmation", pending_count);
    scrape.add_gauge("mempool_capacity", "The limit on them", monitor.mempool_capacity as u64);
    let lanes = monitor.node.mempool.get_counters();
    for (name, help, value) in [
        ("lane_assembled_blocks", "Proposals rebuilt from batches", lanes.assembled_block_count),
        ("lane_requested_batches", "Batches requested from a leader", lanes.requested_batch_count),
        (
            "lane_withheld_batches",
            "Batches of our blocks that over 1/3 of stake lacked",
            lanes.withheld_batch_count,
        ),
        (
            "lane_dropped_batches",
            "Batches that left the pool with unordered entries",
            lanes.dropped_batch_count,
        ),
        ("lane_bans", "Peers banned for an invalid signature", lanes.ban_count),
    ] {
        scrape.add_counter(name, help, value);
    }

    let lag_count = monitor.node.archive_watch.get_archived_height().map_or(0, |height| {
        monitor.node.store.get_position(ReadLevel::Finalized).height.saturating_sub(height)
    });
    scrape.add_gauge(
        "archive_lag_blocks",
        "Finalized blocks that a listed archive is not known to store",
        lag_count,
    );
}

fn collect_consensus(monitor: &Monitor, scrape: &mut Scrape) {
    let status = monitor.node.health.get_status();
    let slots = [
        ("acked", status.last_acked_slot),
        ("certified", status.certified_slot),
        ("executed", monitor.node.execution.guard.get_status().executed_slot),
        ("voted", status.last_voted_slot.unwrap_or_default()),
        ("network_confirmed", status.network_confirmed_slot),
    ];
    scrape.add_slots(slots);

    let halt_index = status.halt.as_ref().map(get_halt_reason_index);
    let reasons = HALT_REASON_NAMES.into_iter().enumerate();
    let reasons = reasons.map(|(index, name)| (name, build_flag(halt_index == Some(index))));
    scrape.add_family("halted", "1 for the reason of the current halt", "reason", reasons);

    let (counters, usage) = (status.counters, status.usage);
    for (name, help, value) in [
        ("timeouts", "Windows for which this validator signed TIMEOUT", counters.timeout_count),
        (
            "invalid_signatures",
            "Peers' signatures that failed verification",
            counters.invalid_signature_count,
        ),
        (
            "refused_timestamps",
            "Blocks that got no ACK because of their time",
            counters.refused_timestamp_count,
        ),
        ("invalid_blocks", "Proposals that broke a validity rule", counters.invalid_block_count),
        ("repair_requests", "Requests for missing blocks", counters.repair_request_count),
    ] {
        scrape.add_counter(name, help, value);
    }
    let announced_version = status.rules.announced_version.into();
    scrape.add_gauge(
        "announced_rules_version",
        "The highest rules version that a peer announces",
        announced_version,
    );
    scrape.add_gauge("unfinalized_blocks", "Blocks that consensus holds in memory", usage.block_count as u64);
    scrape.add_gauge("unfinalized_bytes", "Their payloads' length", usage.payload_bytes as u64);
}

fn collect_guard(monitor: &Monitor, scrape: &mut Scrape) {
    let status = monitor.node.execution.guard.get_status();
    scrape.add_gauge(
        "serial_mode",
        "1 after a tie-break has disabled the scheduler",
        status.is_serial.into(),
    );
    for (name, help, value) in [
        ("executed_blocks", "Blocks on which both executors agreed", status.block_count),
        ("parallel_blocks", "Those of them that ran through the scheduler", status.parallel_block_count),
        ("divided_blocks", "Blocks whose signature checks were divided", status.divided_block_count),
        (
            "cached_signatures",
            "Signatures of blocks that were verified on arrival",
            status.cached_signature_count,
        ),
        (
            "uncached_signatures",
            "Signatures that were verified with their block",
            status.uncached_signature_count,
        ),
        ("unverified_batches", "Batches that found the verification queue full", status.dropped_batch_count),
        (
            "false_batch_failures",
            "Signature batches that failed although each signature is valid",
            mesa_crypto::get_false_batch_failure_count() + mesa_auditor::get_false_batch_failure_count(),
        ),
        ("executed_transactions", "The entries of the executed blocks", status.transaction_count),
        ("vetoes", "Blocks that this validator's auditor vetoed", status.veto_count),
        ("rechecks", "Blocks re-run because another validator dissented", status.recheck_count),
        ("rollbacks", "Rollbacks of both executors", status.rollback_count),
    ] {
        scrape.add_counter(name, help, value);
    }
    let times = status.stage_times;
    let stages = [
        ("primary_verify", times.primary_verify_us),
        ("primary_run", times.primary_run_us),
        ("primary_hash", times.primary_hash_us),
        ("auditor_verify", times.auditor_verify_us),
        ("auditor_execute", times.auditor_execute_us),
        ("compare", times.compare_us),
        ("total", times.total_us),
    ];
    let stages = stages.map(|(name, microseconds)| (name, build_time_counter(microseconds)));
    scrape.add_family("guard_seconds", "Elapsed time in a stage of execution", "stage", stages);
    let counters = monitor.node.served_check.get_counters();
    let load = |counter: &AtomicU64| counter.load(Ordering::Relaxed);
    for (name, help, counter) in [
        (
            "served_check_answers",
            "Answers that the served-answer check requested and examined",
            &counters.answer_count,
        ),
        (
            "served_check_unanswered",
            "Its requests that got an error or no answer",
            &counters.unanswered_count,
        ),
        ("served_check_mismatches", "Answers that contradicted the auditor", &counters.mismatch_count),
    ] {
        scrape.add_counter(name, help, load(counter));
    }
    scrape.0.register(
        "served_check_cpu_seconds",
        "The CPU time of its thread",
        build_time_counter(load(&counters.cpu_time_us)),
    );
}

fn collect_network(monitor: &Monitor, scrape: &mut Scrape) {
    let statistics = monitor.node.peer_sender.network.get_statistics();
    let committee = monitor.node.get_committee();
    scrape.add_gauge(
        "validators",
        "Validators in the current set",
        crate::membership::list_members(&committee).len() as u64,
    );
    scrape.add_gauge(
        "validator_set",
        "The number of the current validator set",
        committee.get_set().number.into(),
    );
    let peer_count = statistics.connected_peer_count as u64;
    scrape.add_gauge("connected_peers", "Validators with an authenticated connection", peer_count);
    for (name, help, totals) in [
        ("network_sent_frames", "Frames queued for peers", statistics.frames_sent),
        ("network_sent_bytes", "The length of the frames queued for peers", statistics.bytes_sent),
        ("network_received_frames", "Frames received from peers", statistics.frames_received),
        ("network_received_bytes", "The length of the frames received", statistics.bytes_received),
    ] {
        let channels = Channel::ALL.map(|channel| {
            (format!("{channel:?}").to_lowercase(), ConstCounter::new(totals[channel as usize]))
        });
        scrape.add_family(name, help, "channel", channels);
    }
    for (name, help, value) in [
        ("network_dropped_frames", "Frames over a limit or without a connection", statistics.frames_dropped),
        ("network_connections", "Completed handshakes", statistics.connections_established),
        ("network_failed_handshakes", "Handshakes that failed", statistics.handshakes_failed),
    ] {
        scrape.add_counter(name, help, value);
    }
}

/// Another validator has a sample only while its condition holds, so that a large network has few series.
fn collect_findings(monitor: &Monitor, scrape: &mut Scrape) {
    let findings = monitor.node.health.list_findings();
    let own = ValidatorCondition::ALL
        .map(|condition| ValidatorFinding { validator: monitor.node.validator, condition });
    let absent = own.iter().filter(|finding| !findings.contains(finding)).map(|finding| (finding, false));
    for (finding, is_present) in findings.iter().map(|finding| (finding, true)).chain(absent) {
        let labels =
            [("validator", finding.validator.to_string()), ("condition", finding.condition.get_name())];
        let labels = labels.into_iter().map(|(name, value)| (name.into(), value.into()));
        scrape.0.sub_registry_with_labels(labels).register(
            "validator_condition",
            "1 while a validator misbehaves or fails",
            build_flag(is_present),
        );
    }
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
