//! Assembles the status that RPC and monitoring report.

use mesa_api::{AuditorState, Condition, Lockout, NetworkCounters, NodeStatus, RulesUpgrade};
use mesa_guard::GuardStatus;
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;
use rustix::time::{ClockId, clock_gettime};

use crate::node::ValidatorNode;

/// Returns a status with only the fields that describe the process, its `condition` and its guard.
pub fn collect_process_status(guard: &GuardStatus, condition: Condition) -> NodeStatus {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    NodeStatus {
        version: env!("CARGO_PKG_VERSION").into(),
        readiness: condition.state.to_readiness(),
        condition: Some(condition),
        auditor: match guard.halt_reason {
            Some(_) => AuditorState::Mismatch,
            None if crate::incident_log::has_mismatch() => AuditorState::WrongAnswer,
            None if guard.is_serial => AuditorState::Serial,
            None => AuditorState::Agreeing,
        },
        executed_slot: guard.executed_slot,
        executed_transaction_count: guard.transaction_count,
        cpu_time_us: cpu_time.tv_sec as u64 * 1_000_000 + cpu_time.tv_nsec as u64 / 1_000,
        resident_memory_bytes: memory_stats::memory_stats().map_or(0, |usage| usage.physical_mem as u64),
        ..NodeStatus::default()
    }
}

pub(crate) fn collect_status(node: &ValidatorNode) -> NodeStatus {
    let consensus = node.health.get_status();
    let guard = node.execution.guard.get_status();
    let network = node.peer_sender.network.get_statistics();
    let counts = (1..=consensus.tower_slots.len() as u32).rev();
    let tower = consensus
        .tower_slots
        .iter()
        .zip(counts)
        .map(|(slot, confirmation_count)| Lockout { slot: *slot, confirmation_count });
    NodeStatus {
        validator: node.validator,
        halt_reason: consensus.describe_halt(),
        current_slot: consensus.certified_slot.max(mesa_consensus::window::get_first_slot(consensus.window)),
        leader: consensus.leader,
        tower: tower.collect(),
        vetoes: node.health.list_vetoes(),
        pending_transaction_count: node.mempool.outbox.lock().get_occupancy() as u64,
        findings: node.health.list_findings(),
        rules_upgrade: consensus.rules.awaits_version(MAX_SUPPORTED_RULES_VERSION).then(|| RulesUpgrade {
            approved_by: consensus.rules.approvers.clone(),
            approved_stake_percent: consensus.rules.approved_stake_percent,
            outdated: consensus.rules.list_outdated_peers(MAX_SUPPORTED_RULES_VERSION),
        }),
        disk: node.health.get_disk_status(),
        network: NetworkCounters {
            connected_peer_count: network.connected_peer_count as u64,
            sent_messages: network.frames_sent.iter().sum(),
            sent_bytes: network.bytes_sent.iter().sum(),
            received_messages: network.frames_received.iter().sum(),
            received_bytes: network.bytes_received.iter().sum(),
        },
        ..collect_process_status(&guard, crate::monitoring::get_validator_condition(node))
    }
}
