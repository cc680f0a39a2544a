//! The monitoring port of a node that cannot start yet.

use std::net::SocketAddr;

use anyhow::Context;
use axum::routing::get;
use axum::{Json, Router};
use mesa_api::{Condition, NodeState};
use sd_notify::NotifyState;
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::sync::watch;

use super::{MAX_CONNECTIONS, notify_service_manager, select_status_code};

/// Answers with status 503 and the reason, until it is dropped. A scrape fails too, so the node counts as down. Only
/// `/health/live` succeeds, because a restart would not help.
pub(crate) struct WaitReporter {
    reason: watch::Sender<String>,
    _runtime: Runtime,
}

impl WaitReporter {
    pub fn start(monitoring_listen: Option<SocketAddr>) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        let (reason, receiver) = watch::channel(String::new());
        if let Some(address) = monitoring_listen {
            let listener = (runtime.block_on(TcpListener::bind(address)))
                .with_context(|| format!("cannot bind monitoring_listen {address}"))?;
            let report_condition = move || {
                let condition = Condition { state: NodeState::Starting, reason: receiver.borrow().clone() };
                std::future::ready((select_status_code(false), Json(condition)))
            };
            let router = Router::new().route("/health/live", get(async || ())).fallback(report_condition);
            runtime.spawn(mesa_rpc::serve_routes(listener, router, MAX_CONNECTIONS));
        }
        Ok(Self { reason, _runtime: runtime })
    }

    pub fn set_reason(&self, reason: String) {
        notify_service_manager(&[NotifyState::Status(&reason)]);
        self.reason.send_replace(reason);
    }
}
