//! What operators see of a validator: metrics, health checks, the status page and the service manager's status.
//!
//! Everything is read from the other threads' counters when it is requested, so none of it is on a block's path.

mod addresses;
mod condition;
mod disk;
mod exporter;
mod findings;
mod overload;
mod routes;
mod status_page;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use mesa_rpc::RpcServer;
use mesa_storage::DataDirectory;
use mesa_types::{Genesis, ValidatorId};
use tokio::net::TcpListener;

use self::condition::ConditionTracker;
use self::disk::DiskTracker;
use self::findings::{FindingTracker, observe_findings};
use crate::evidence::EvidenceStore;
use crate::metrics::Metrics;
use crate::node::ValidatorNode;

/// A further connection replaces the idlest, so that monitoring cannot exhaust the file descriptors.
const MAX_CONNECTIONS: usize = 64;
const OBSERVATION_INTERVAL: Duration = Duration::from_secs(1);
/// A peer counts as vetoing for this many window timeouts after its last veto.
const VETO_LIFETIME_WINDOW_TIMEOUTS: u32 = 15;

/// The sources of everything that monitoring reports.
pub(crate) struct Monitor {
    node: Arc<ValidatorNode>,
    metrics: Arc<Metrics>,
    server: RpcServer,
    directory: DataDirectory,
    evidence: EvidenceStore,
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
            evidence: EvidenceStore::new(directory.get_path()),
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
        tokio::spawn(monitor.clone().publish_observations());
        monitor.tracker.report_changes().await;
    }

    /// Publishes the findings about validators and the state of the disk, until the runtime is dropped.
    async fn publish_observations(self: Arc<Self>) {
        let (mut finding_tracker, mut disk_tracker) = (FindingTracker::default(), DiskTracker::default());
        loop {
            // Both read the file system, and the runtime's threads also serve clients.
            let monitor = self.clone();
            let task = tokio::task::spawn_blocking(move || {
                let findings = finding_tracker.update_findings(observe_findings(&monitor));
                let disk = disk_tracker.measure_disk(monitor.directory.get_path(), Instant::now());
                monitor.node.health.update_observations(findings, disk);
                (finding_tracker, disk_tracker)
            });
            let Ok(trackers) = task.await else { return };
            (finding_tracker, disk_tracker) = trackers;
            tokio::time::sleep(OBSERVATION_INTERVAL).await;
        }
    }

    fn list_vetoing_validators(&self) -> Vec<ValidatorId> {
        self.node.health.list_vetoing_validators(self.window_timeout * VETO_LIFETIME_WINDOW_TIMEOUTS)
    }
}
