//! The names under which a listener accepts tokens, and its shutdown.

use std::net::IpAddr;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use mesa_api::{ErrorCode, Readiness, RpcError};
use tokio::sync::SetOnce;

use crate::ServerTls;
use crate::backend::{Backend, RpcResult};
use crate::client::{ClientConnection, Resource};

/// The longest wait for the calls in progress. A transaction behind a missing nonce can stay pending for much longer.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(10);
const DRAIN_POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The state of one listener.
#[derive(Default)]
pub(crate) struct Endpoint {
    pub tls: OnceLock<Arc<ServerTls>>,
    pub listen_address: OnceLock<IpAddr>,
    /// Whether the health checks fail because the shutdown has begun.
    pub is_stopping: AtomicBool,
    /// Set once the server takes no further connection, call or transaction.
    pub drain_start: SetOnce<()>,
    pub refused_connection_count: AtomicU64,
    pub failed_handshake_count: AtomicU64,
}

fn build_stop_error() -> RpcError {
    RpcError::new(ErrorCode::CatchingUp, "this node is stopping; use another one")
}

impl Endpoint {
    /// Fails with a retryable error once the server drains.
    pub fn check_open(&self) -> RpcResult<()> {
        if self.drain_start.initialized() { Err(build_stop_error()) } else { Ok(()) }
    }
}

impl ClientConnection {
    /// Returns the error with which to close the connection once the server drains and has answered its calls.
    pub async fn wait_until_drained(&self) -> RpcError {
        self.table.endpoint.drain_start.wait().await;
        let is_busy = |resource| resource != Resource::Subscriptions && self.get_usage(resource) > 0;
        // One idle sample could lie between the release of a request's charge and the charge of its response.
        let mut idle_count = 0;
        while idle_count < 2 {
            idle_count = if Resource::ALL.into_iter().any(is_busy) { 0 } else { idle_count + 1 };
            tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
        }
        build_stop_error()
    }
}

impl Backend {
    /// Fails unless a token's `host` is a name of this node. A client takes it from the URL whose certificate it has
    /// verified, so no other node can use that client's token here.
    pub fn check_token_host(&self, host: &str) -> RpcResult<()> {
        let (endpoint, names) = (&self.clients.endpoint, &self.config.host_names);
        let (is_own, expected) = match (endpoint.tls.get(), endpoint.listen_address.get()) {
            _ if !names.is_empty() => {
                (names.iter().any(|name| name.eq_ignore_ascii_case(host)), "one of tuning.rpc.host_names")
            }
            (Some(tls), _) => (tls.covers_host(host), "a name in the node's certificate"),
            (None, listen_address) => {
                let address =
                    host.parse().ok().or((host == "localhost").then_some(IpAddr::from([127, 0, 0, 1])));
                let is_own = address.zip(listen_address).is_some_and(|(address, own)| {
                    address == *own || address.is_loopback() && (own.is_loopback() || own.is_unspecified())
                });
                (
                    is_own,
                    "the address of rpc_listen; the node's operator lists others in tuning.rpc.host_names",
                )
            }
        };
        // It is not `unauthorized`, because a new token would have the same claim.
        let build_error = || {
            RpcError::new(
                ErrorCode::Forbidden,
                format!("the token's host is {host:.255}, expected {expected}"),
            )
        };
        is_own.then_some(()).ok_or_else(build_error)
    }

    /// Whether a load balancer should send clients to this node.
    pub fn is_serving(&self) -> bool {
        !self.clients.endpoint.is_stopping.load(Relaxed)
            && self.node.get_status().readiness == Readiness::Ready
    }

    /// See [`crate::RpcServer::drain_connections`].
    pub async fn drain_connections(&self) -> usize {
        self.clients.endpoint.is_stopping.store(true, Relaxed);
        tokio::time::sleep(Duration::from_millis(self.config.drain_delay_ms)).await;
        self.clients.endpoint.drain_start.set(()).ok();
        let wait_for_clients = async {
            while self.clients.count_connections() > 0 {
                tokio::time::sleep(DRAIN_POLL_INTERVAL).await;
            }
        };
        tokio::time::timeout(DRAIN_TIMEOUT, wait_for_clients).await.ok();
        self.clients.count_connections()
    }
}
