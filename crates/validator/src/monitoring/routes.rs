//! The paths of the monitoring port.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, State as Shared};
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use mesa_node::monitoring::{build_page_routes, select_status_code};

use super::{Monitor, status_page};

/// The consensus thread publishes its status 10 times a second, unless a full queue blocks it.
const LIVENESS_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) fn build_validator_routes(monitor: Arc<Monitor>) -> Router {
    let page = build_page_routes(monitor.sources.server.clone(), &monitor.node.membership.identity.genesis);
    Router::new()
        .route("/health/live", get(check_liveness))
        .route("/evidence", get(list_evidence))
        .route("/evidence/{name}", get(read_evidence))
        .route("/status.json", get(status_page::report_status))
        .with_state(monitor)
        .merge(page)
}

async fn list_evidence(Shared(monitor): Shared<Arc<Monitor>>) -> Response {
    match tokio::task::spawn_blocking(move || monitor.evidence.list_proofs()).await {
        Ok(proofs) => Json(proofs.into_iter().map(|(.., name)| name).collect::<Vec<_>>()).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

async fn read_evidence(Shared(monitor): Shared<Arc<Monitor>>, Path(name): Path<String>) -> Response {
    match tokio::task::spawn_blocking(move || monitor.evidence.read_proof(&name)).await {
        Ok(Some(json)) => ([(header::CONTENT_TYPE, "application/json")], json).into_response(),
        Ok(None) => (StatusCode::NOT_FOUND, "expected a file name that /evidence lists").into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

async fn check_liveness(Shared(monitor): Shared<Arc<Monitor>>) -> impl IntoResponse {
    let age = monitor.node.health.get_status_age();
    let is_live = age < LIVENESS_TIMEOUT;
    let body = serde_json::json!({
        "state": if is_live { "live" } else { "blocked" },
        "reason": format!("the consensus thread last ran {} ms ago", age.as_millis()),
    });
    (select_status_code(is_live), Json(body))
}
