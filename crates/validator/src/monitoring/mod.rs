//! What operators see of a validator: metrics, health checks, the status page and the service manager's status.
//!
//! Everything is read from the other threads' counters when it is requested, so none of it is on a block's path.

mod condition;
mod exporter;
mod findings;
mod host;
mod latency;
mod overload;
mod routes;
mod service_observer;
mod status_page;

use std::sync::Arc;
use std::time::SystemTime;

use mesa_api::{Condition, DiskStatus};
use mesa_node::monitoring::{MetricSources, MonitoredNode, Scrape, run_monitoring};
use mesa_rpc::RpcServer;
use mesa_storage::DataDirectory;
use mesa_types::Genesis;
use parking_lot::Mutex;
use tokio::net::TcpListener;

pub(crate) use self::condition::get_validator_condition;
use self::findings::{FindingTracker, observe_findings};
use self::service_observer::ServiceObserver;
use crate::evidence::EvidenceStore;
use crate::metrics::Metrics;
use crate::node::ValidatorNode;

/// The sources of everything that monitoring reports.
pub(crate) struct Monitor {
    node: Arc<ValidatorNode>,
    metrics: Arc<Metrics>,
    sources: MetricSources,
    evidence: EvidenceStore,
    chain_name: String,
    mempool_capacity: usize,
    finding_tracker: Mutex<FindingTracker>,
    service_observer: Mutex<ServiceObserver>,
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
            service_observer: Mutex::default(),
            evidence: EvidenceStore::new(directory.get_path()),
            chain_name: genesis.name.clone(),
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
}

impl MonitoredNode for Monitor {
    fn get_sources(&self) -> &MetricSources {
        &self.sources
    }

    fn get_condition(&self) -> Condition {
        get_validator_condition(&self.node)
    }

    fn observe_service(&self) {
        self.node.health.update_service_observations(self.service_observer.lock().observe_service(self));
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
