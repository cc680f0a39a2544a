//! The paths that every node's monitoring port has.

use std::sync::Arc;

use axum::extract::State as Shared;
use axum::http::{StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::get;
use axum::{Json, Router};
use mesa_api::{Condition, NodeState, Readiness};

use super::{MonitoredNode, exporter};

const OPENMETRICS_CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

pub(super) fn build_routes(node: Arc<dyn MonitoredNode>) -> Router {
    Router::new()
        .route("/metrics", get(export_metrics))
        .route("/health/ready", get(check_readiness))
        .route("/health/serving", get(check_serving))
        .with_state(node.clone())
        .merge(node.build_routes())
}

async fn export_metrics(Shared(node): Shared<Arc<dyn MonitoredNode>>) -> Response {
    // Some values come from the file system, and the runtime's threads also serve clients.
    match tokio::task::spawn_blocking(move || exporter::encode_metrics(&*node)).await {
        Ok(text) => ([(header::CONTENT_TYPE, OPENMETRICS_CONTENT_TYPE)], text).into_response(),
        Err(error) => (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()).into_response(),
    }
}

/// Returns the HTTP status of a health check.
pub fn select_status_code(is_healthy: bool) -> StatusCode {
    if is_healthy { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
}

/// A stopping node reports the state of its refusals.
fn read_condition(node: &dyn MonitoredNode) -> Condition {
    match node.get_sources().server.is_stopping() {
        true => Condition { state: NodeState::CatchingUp, reason: "stopping after SIGTERM".into() },
        false => node.get_condition(),
    }
}

async fn check_readiness(Shared(node): Shared<Arc<dyn MonitoredNode>>) -> impl IntoResponse {
    let condition = read_condition(&*node);
    (select_status_code(condition.state == NodeState::Ready), Json(condition))
}

async fn check_serving(Shared(node): Shared<Arc<dyn MonitoredNode>>) -> impl IntoResponse {
    let condition = read_condition(&*node);
    (select_status_code(condition.state.to_readiness() == Readiness::Ready), Json(condition))
}
