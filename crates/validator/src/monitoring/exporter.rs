//! Reads the metrics that only a validator has. `docs/monitoring.md` lists the names.

use std::sync::atomic::{AtomicU64, Ordering};

use mesa_api::{ValidatorCondition, ValidatorFinding};
use mesa_consensus::HaltReason;
use mesa_network::Channel;
use mesa_node::monitoring::{Scrape, build_flag, build_time_counter};
use mesa_storage::ReadLevel;
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::info::Info;

use super::Monitor;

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
    scrape.add_gauge(
        "block_cost_target",
        "The recent blocks' mean cost target, which falls while the executors lag",
        lanes.cost_target,
    );
    let is_congested = monitor.node.mempool.outbox.lock().is_congested();
    scrape.add_gauge(
        "lane_congested",
        "1 while the heaviest connections wait for this validator's lane",
        is_congested.into(),
    );
    for (name, help, value) in [
        ("lane_assembled_blocks", "Proposals rebuilt from batches", lanes.assembled_block_count),
        (
            "lane_delayed_blocks",
            "Proposals that waited over half a slot for a batch",
            lanes.delayed_block_count,
        ),
        (
            "lane_site_requested_batches",
            "Batches requested from a peer in this site",
            lanes.site_requested_batch_count,
        ),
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
            "replayed_blocks",
            "Blocks whose signature checks a confirmed result replaced",
            status.replayed_block_count,
        ),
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
    let routes = statistics.forwarding;
    for (name, help, count) in [
        (
            "network_detoured_peers",
            "Validators that are reached through a detour",
            routes.detoured_peer_count,
        ),
        (
            "network_relayed_peers",
            "Validators that got the last batch through a relay",
            routes.relayed_peer_count,
        ),
    ] {
        scrape.add_gauge(name, help, count as u64);
    }
    for (name, help, value) in [
        (
            "network_inter_site_bytes",
            "The length of the frames for other sites",
            routes.inter_site_byte_count,
        ),
        ("network_relayed_bytes", "The length of the frames passed on for others", routes.relayed_byte_count),
        ("network_route_changes", "Detours that started or ended", routes.route_change_count),
        ("network_relay_failures", "Relays that were avoided for one peer", routes.relay_failure_count),
        (
            "network_refused_envelopes",
            "Envelopes over a limit or with an invalid MAC",
            routes.refused_envelope_count,
        ),
        ("network_dropped_frames", "Frames over a limit or without a connection", statistics.frames_dropped),
        ("network_socket_writes", "Writes to the sockets of peers", statistics.socket_writes),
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
