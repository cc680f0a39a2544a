//! What operators see of a validator: metrics, health checks, the status page and the service manager's status.
//!
//! Everything is read from the other threads' counters when it is requested, so none of it is on a block's path.

mod addresses;
mod condition;
mod disk;
mod exporter;
mod findings;
mod node;
mod overload;
mod routes;
mod status_page;

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use mesa_api::DiskStatus;
use mesa_rpc::RpcServer;
use mesa_storage::DataDirectory;
use mesa_types::{Genesis, ValidatorId};
use parking_lot::Mutex;
use tokio::net::TcpListener;

use self::condition::ConditionTracker;
pub use self::condition::{Condition, State};
use self::exporter::Scrape;
use self::findings::{FindingTracker, observe_findings};
pub use self::node::{MetricSources, MonitoredNode, run_monitoring};
use crate::evidence::EvidenceStore;
use crate::metrics::Metrics;
use crate::node::ValidatorNode;

/// A peer counts as vetoing for this many window timeouts after its last veto.
const VETO_LIFETIME_WINDOW_TIMEOUTS: u32 = 15;

/// The sources of everything that monitoring reports.
pub(crate) struct Monitor {
    node: Arc<ValidatorNode>,
    metrics: Arc<Metrics>,
    sources: MetricSources,
    evidence: EvidenceStore,
    chain_name: String,
    inherited_addresses: mesa_api::InheritedAddresses,
    mempool_capacity: usize,
    window_timeout: Duration,
    finding_tracker: Mutex<FindingTracker>,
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
            evidence: EvidenceStore::new(directory.get_path()),
            chain_name: genesis.name.clone(),
            inherited_addresses: mesa_api::InheritedAddresses::from_genesis(genesis),
            window_timeout: Duration::from_millis(genesis.window_timeout_ms),
            finding_tracker: Mutex::default(),
            sources: MetricSources {
                server,
                store: node.store.clone(),
                directory,
                start_time: SystemTime::now(),
            },
            node,
            metrics,
            mempool_capacity,
        }
    }

    /// Reports changes of the validator's condition, and serves HTTP if there is a `listener`.
    pub async fn monitor_validator(self, listener: Option<TcpListener>) {
        run_monitoring(Arc::new(self), listener).await;
    }

    fn list_vetoing_validators(&self) -> Vec<ValidatorId> {
        self.node.health.list_vetoing_validators(self.window_timeout * VETO_LIFETIME_WINDOW_TIMEOUTS)
    }
}

impl MonitoredNode for Monitor {
    fn get_sources(&self) -> &MetricSources {
        &self.sources
    }

    fn get_condition(&self) -> Condition {
        self.tracker.get_condition()
    }

    fn publish_observations(&self, disk: Option<DiskStatus>) {
        let findings = self.finding_tracker.lock().update_findings(observe_findings(self));
        self.node.health.update_observations(findings, disk);
    }

    fn collect_metrics(&self, scrape: &mut Scrape) {
        exporter::collect_validator(self, scrape);
    }

    fn build_routes(self: Arc<Self>) -> axum::Router {
        routes::build_validator_routes(self)
    }
}
