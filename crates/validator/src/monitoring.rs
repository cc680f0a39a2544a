//! Serves Prometheus metrics.

use std::sync::Arc;

use axum::routing::get;
use prometheus_client::registry::Registry;

use crate::metrics::Metrics;
use crate::node::ValidatorNode;

pub(crate) fn build_routes(_node: Arc<ValidatorNode>, metrics: &Metrics) -> axum::Router {
    let mut registry = Registry::with_prefix("mesa");
    metrics.register(&mut registry);
    let registry = Arc::new(registry);
    let encode_metrics = move || {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &registry)
            .expect("writing to a String cannot fail");
        std::future::ready(text)
    };
    axum::Router::new().route("/metrics", get(encode_metrics))
}
