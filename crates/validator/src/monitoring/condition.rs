//! The one definition of a node's health. `getStatus`, the health checks, the metrics, the status page, the log and
//! systemd all report this [`Condition`].

use mesa_api::{Condition, NodeState};
use mesa_consensus::{ClockFault, MAX_FULL_MESH_VALIDATORS, RecoveryPhase};
use mesa_node::monitoring::build_condition;

use super::findings::list_vetoing_validators;
use super::service_observer::compute_stall_timeout;
use crate::membership::list_members;
use crate::node::ValidatorNode;

pub(crate) fn get_validator_condition(node: &ValidatorNode) -> Condition {
    let (slot, service) = (node.get_confirmed_slot(), node.health.get_service_observations());
    let (status, identity) = (node.health.get_status(), &node.membership.identity);
    let stall_timeout = compute_stall_timeout(&identity.genesis);
    let (state, reason) = match (status.describe_halt(), status.recovery) {
        (Some(reason), _) => (NodeState::Halted, reason),
        _ if node.membership.is_leaving(slot) => (
            NodeState::Leaving,
            "removed from the validator set; refusing transactions, and exiting once over 1/3 of the new stake has all history".into(),
        ),
        (None, RecoveryPhase::Starting) => {
            (NodeState::Starting, "replaying the local log, or waiting for replies from a quorum".into())
        }
        (None, RecoveryPhase::CollectingReplies) => (
            NodeState::Recovering,
            "the signer state is lost; waiting for a quorum of other validators".into(),
        ),
        (None, RecoveryPhase::AwaitingCertificate { fence }) => (
            NodeState::Recovering,
            format!("the signer state is lost; waiting for a certificate above window {fence}"),
        ),
        _ if node.health.check_writable(slot).is_err() => (
            NodeState::CatchingUp,
            format!(
                "the confirmed slot is {slot}, and the network has certified {}",
                status.certified_slot
            ),
        ),
        _ if service.stalled_slot == Some(slot) => (
            NodeState::Stalled,
            format!(
                "no block was confirmed after slot {slot} within {stall_timeout:?}; connected peers: {}; vetoing peers: {}",
                node.peer_sender.network.get_statistics().connected_peer_count,
                list_vetoing_validators(node).len()
            ),
        ),
        _ if !has_quorum_connection(node) => (
            NodeState::Stalled,
            "the connected validators are not a quorum, so no finalized read can succeed".into(),
        ),
        _ if service.is_stale => (
            NodeState::CatchingUp,
            format!("its answers are stale: no quorum has shown within {stall_timeout:?} that it has the latest blocks"),
        ),
        _ if let Some(fault @ ClockFault::NoQuorum { .. }) = status.clock_fault => (NodeState::Stalled, fault.to_string()),
        _ if node.is_below_disk_reserve() => (NodeState::Overloaded, "the free disk space is below min_free_disk_bytes; voting, but refusing transactions".into()),
        _ if service.is_overloaded => (NodeState::Overloaded, "the mempool is full, and admits no transaction".into()),
        _ if let Some(fault) = status.clock_fault => (NodeState::WrongClock, fault.to_string()),
        _ if identity.get_stake(&node.get_committee()) == 0 => {
            let start_slot = identity.sets.get_latest().get_set().start_slot;
            (NodeState::Ready, format!("accepting transactions, and voting from slot {start_slot}"))
        }
        _ => (NodeState::Ready, "voting and accepting transactions".into()),
    };
    build_condition(&node.store, state, reason)
}

/// An overlay reaches a quorum through its neighbors, so only a mesh needs these connections.
fn has_quorum_connection(node: &ValidatorNode) -> bool {
    let committee = node.get_committee();
    let network = &node.peer_sender.network;
    let is_reachable = |id: &_| *id == node.validator || network.is_connected(*id) || network.has_detour(*id);
    let stakes = list_members(&committee).into_iter().filter(is_reachable).map(|id| committee.get_stake(id));
    node.membership.identity.genesis.validators.len() > MAX_FULL_MESH_VALIDATORS
        || stakes.sum::<u64>() >= committee.get_quorum_stake()
}
