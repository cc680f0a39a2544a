//! The validator's state, as the status page shows it.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use mesa_rpc::Node;
use mesa_storage::ReadLevel;
use mesa_types::ValidatorId;
use serde_json::{Map, Value, json};

use super::Monitor;
use super::findings::list_vetoing_validators;
use crate::incident_log::{count_incidents, has_mismatch};

pub(super) async fn report_status(State(monitor): State<Arc<Monitor>>) -> Json<Value> {
    let node = &monitor.node;
    let (consensus, guard) = (node.health.get_status(), node.execution.guard.get_status());
    let stages = monitor.metrics.list_stage_totals();
    let stages: Map<_, _> = stages
        .map(|(name, [microseconds, count])| {
            (name.into(), json!({"microseconds": microseconds, "count": count}))
        })
        .collect();
    let status = node.get_status();
    let committee = node.get_committee();
    // An id without stake has no entry on the page.
    let is_connected = |id| (committee.get_stake(id) > 0).then(|| node.peer_sender.network.is_connected(id));
    Json(json!({
        "chainName": monitor.chain_name,
        "chainId": node.chain_id,
        "slotDurationMs": node.membership.identity.genesis.slot_duration_ms,
        "incidentFile": status.halt_reason.is_some().then(|| find_latest_incident(&monitor)),
        "condition": status.condition,
        "vetoingPeers": list_vetoing_validators(node),
        "wrongAnswerCount": count_incidents(&monitor.sources.directory.get_path().join("incidents")),
        "hasWrongAnswerSinceStart": has_mismatch(),
        "diskWarning": node.health.get_disk_status().filter(|disk| disk.is_low()).map(|disk| disk.to_string()),
        "certifiedSlot": consensus.certified_slot,
        "confirmedSlot": node.get_confirmed_slot(),
        "finalizedSlot": node.store.get_position(ReadLevel::Finalized).slot,
        "leaders": node.health.list_leaders(),
        "connections": (0..committee.get_validator_count() as u16).map(ValidatorId).map(is_connected).collect::<Vec<_>>(),
        "stages": stages,
        "guard": guard,
        "node": status,
    }))
}

/// Returns the newest bundle of an unconfirmed slot. That of a confirmed slot belongs to an earlier halt.
fn find_latest_incident(monitor: &Monitor) -> Option<String> {
    let entries = std::fs::read_dir(monitor.sources.directory.get_path().join("incidents")).ok()?.flatten();
    let parse_slot = |name: &str| -> Option<u64> {
        name.strip_prefix("slot-")?.strip_suffix(".incident")?.split('-').next()?.parse().ok()
    };
    let confirmed_slot = monitor.node.get_confirmed_slot().0;
    let bundles = entries.filter(|entry| {
        entry.file_name().to_str().and_then(parse_slot).is_some_and(|slot| slot > confirmed_slot)
    });
    let latest =
        bundles.max_by_key(|entry| entry.metadata().and_then(|metadata| metadata.modified()).ok())?;
    Some(latest.path().display().to_string())
}
