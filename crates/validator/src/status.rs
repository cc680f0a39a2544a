//! Assembles the status that RPC and monitoring report.

use mesa_api::{Lockout, NetworkCounters, NodeStatus, RulesUpgrade};
use mesa_node::api::collect_process_status;
use mesa_types::block::MAX_SUPPORTED_RULES_VERSION;

use crate::node::ValidatorNode;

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
