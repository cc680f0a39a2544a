//! Serves the files in `page/`, and the JSON that they request.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use mesa_api::Method;
use mesa_api::methods::{
    FindTransactions, FindWallets, GetAssets, GetBalance, GetBalances, GetBlock, GetFills, GetHistory,
    GetHold, GetHolds, GetMarkets, GetOrders, GetTransaction, GetTransactionByNonce, GetWallet,
};
use mesa_rpc::Node;
use mesa_storage::ReadLevel;
use mesa_types::ValidatorId;
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::Monitor;
use super::findings::list_vetoing_validators;
use crate::incident_log::{count_incidents, has_mismatch};

/// The RPC methods that the page calls. None of them writes.
const LOOKUP_METHODS: [&str; 15] = [
    GetAssets::NAME,
    GetBalance::NAME,
    GetBalances::NAME,
    GetBlock::NAME,
    GetFills::NAME,
    GetHistory::NAME,
    GetHold::NAME,
    GetHolds::NAME,
    GetMarkets::NAME,
    GetOrders::NAME,
    GetTransaction::NAME,
    GetTransactionByNonce::NAME,
    GetWallet::NAME,
    FindTransactions::NAME,
    FindWallets::NAME,
];
/// Payment references are users' text, so the page may run no inline script and load nothing from elsewhere.
const CONTENT_SECURITY_POLICY: &str = "default-src 'none'; script-src 'self'; style-src 'self'; \
    connect-src 'self'; img-src data:; frame-ancestors 'none'; require-trusted-types-for 'script'";
const FILES: [(&str, &str, &str); 10] = [
    ("/", "text/html; charset=utf-8", include_str!("page/index.html")),
    ("/style.css", "text/css", include_str!("page/style.css")),
    ("/dom.js", "text/javascript", include_str!("page/dom.js")),
    ("/status.js", "text/javascript", include_str!("page/status.js")),
    ("/records.js", "text/javascript", include_str!("page/records.js")),
    ("/instructions.js", "text/javascript", include_str!("page/instructions.js")),
    ("/holds.js", "text/javascript", include_str!("page/holds.js")),
    ("/catalog.js", "text/javascript", include_str!("page/catalog.js")),
    ("/queries.js", "text/javascript", include_str!("page/queries.js")),
    ("/lookup.js", "text/javascript", include_str!("page/lookup.js")),
];

pub(super) fn build_routes() -> Router<Arc<Monitor>> {
    let mut router =
        Router::new().route("/status.json", get(report_status)).route("/lookup/{method}", get(answer_lookup));
    for (path, content_type, content) in FILES {
        let headers = [
            (header::CONTENT_TYPE, content_type),
            (header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY),
            (header::CACHE_CONTROL, "no-cache"),
        ];
        router = router.route(path, get((headers, content)));
    }
    router.merge(super::addresses::build_routes())
}

async fn report_status(State(monitor): State<Arc<Monitor>>) -> Json<Value> {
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

#[derive(Deserialize)]
struct LookupQuery {
    /// The method's parameters as a JSON object.
    params: String,
}

async fn answer_lookup(
    State(monitor): State<Arc<Monitor>>,
    Path(method): Path<String>,
    Query(query): Query<LookupQuery>,
    headers: HeaderMap,
) -> Response {
    if let Err(error) = monitor.sources.server.check_lookup(&headers) {
        return Json(json!({"jsonrpc": "2.0", "id": 0, "error": error})).into_response();
    }
    if !LOOKUP_METHODS.contains(&method.as_str()) {
        return (StatusCode::NOT_FOUND, format!("expected one of {LOOKUP_METHODS:?}")).into_response();
    }
    let params: Value = match serde_json::from_str(&query.params) {
        Ok(params) => params,
        Err(error) => {
            return (StatusCode::BAD_REQUEST, format!("params is not JSON: {error}")).into_response();
        }
    };
    let request = json!({"jsonrpc": "2.0", "id": 0, "method": method, "params": params}).to_string();
    let response = monitor.sources.server.handle_message(request.as_bytes()).await.unwrap_or_default();
    ([(header::CONTENT_TYPE, "application/json")], response).into_response()
}
