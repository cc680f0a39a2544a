//! What operators see of a validator: metrics, health checks, the status page and the service manager's status.
//!
//! Everything is read from the other threads' counters when it is requested, so none of it is on a block's path.

mod condition;
mod exporter;
mod overload;
mod routes;
mod status_page;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mesa_rpc::RpcServer;
use mesa_storage::DataDirectory;
use mesa_types::Genesis;
use tokio::net::TcpListener;

use self::condition::ConditionTracker;
use crate::metrics::Metrics;
use crate::node::ValidatorNode;

/// A further connection replaces the idlest, so that monitoring cannot exhaust the file descriptors.
const MAX_CONNECTIONS: usize = 64;

/// The sources of everything that monitoring reports.
pub(crate) struct Monitor {
    node: Arc<ValidatorNode>,
    metrics: Arc<Metrics>,
    server: RpcServer,
    directory: DataDirectory,
    chain_name: String,
    validator_count: usize,
    mempool_capacity: usize,
    window_timeout: Duration,
    start_time: SystemTime,
    tracker: ConditionTracker,
}

impl Monitor {
    pub fn new(
        node: Arc<ValidatorNode>,
        metrics: Arc<Metrics>,
        server: RpcServer,
        directory: DataDirectory,
        genesis: &Genesis,
        mempool_capacity: usize,
    ) -> Self {
        Self {
            tracker: ConditionTracker::new(node.clone(), server.clone(), genesis, mempool_capacity),
            chain_name: genesis.name.clone(),
            validator_count: genesis.validators.len(),
            window_timeout: Duration::from_millis(genesis.window_timeout_ms),
            start_time: SystemTime::now(),
            node,
            metrics,
            server,
            directory,
            mempool_capacity,
        }
    }

    /// Reports changes of the validator's condition, and serves HTTP if there is a `listener`.
    pub async fn run(self, listener: Option<TcpListener>) {
        let monitor = Arc::new(self);
        if let Some(listener) = listener {
            let router = routes::build_routes(monitor.clone());
            tokio::spawn(mesa_rpc::serve_routes(listener, router, MAX_CONNECTIONS));
        }
        monitor.tracker.report_changes().await;
    }
}
