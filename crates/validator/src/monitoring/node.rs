//! The monitoring that a validator and an archive share.

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::Router;
use mesa_api::DiskStatus;
use mesa_rpc::RpcServer;
use mesa_storage::{ChainStore, DataDirectory};
use tokio::net::TcpListener;

use super::condition::{Condition, notify_service_manager, report_condition};
use super::disk::DiskTracker;
use super::exporter::Scrape;
use super::routes;

/// A further connection replaces the longest idle one, so that monitoring cannot exhaust the file descriptors.
const MAX_CONNECTIONS: usize = 64;
const OBSERVATION_INTERVAL: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// The sources of the metrics that every node has.
pub struct MetricSources {
    /// The node's API.
    pub server: RpcServer,
    /// Its chain.
    pub store: Arc<ChainStore>,
    /// Its data directory.
    pub directory: DataDirectory,
    /// When it started.
    pub start_time: SystemTime,
}

/// What differs between the kinds of node.
pub trait MonitoredNode: Send + Sync {
    /// Returns the sources of the common metrics.
    fn get_sources(&self) -> &MetricSources;

    /// Returns what the health checks, the log and the service manager report.
    fn get_condition(&self) -> Condition;

    /// Whether the start has ended for the service manager, whatever the condition.
    fn serves_before_ready(&self) -> bool {
        false
    }

    /// Receives the state of the `disk` once a second, on a thread that may block.
    fn publish_observations(&self, disk: Option<DiskStatus>);

    /// Adds the node's own metrics.
    fn collect_metrics(&self, _scrape: &mut Scrape) {}

    /// Returns the node's own paths.
    fn build_routes(self: Arc<Self>) -> Router {
        Router::new()
    }
}

/// Reports changes of the condition of `node` until the runtime is dropped, and serves HTTP if there is a `listener`.
pub async fn run_monitoring(node: Arc<dyn MonitoredNode>, listener: Option<TcpListener>) {
    if let Some(listener) = listener {
        tokio::spawn(mesa_rpc::serve_routes(listener, routes::build_routes(node.clone()), MAX_CONNECTIONS));
    }
    tokio::spawn(publish_observations(node.clone()));
    let (mut reported_state, mut has_served) = (None, false);
    loop {
        let condition = node.get_condition();
        if reported_state.replace(condition.state) != Some(condition.state) {
            report_condition(&condition);
        }
        if !has_served && node.serves_before_ready() {
            has_served = true;
            notify_service_manager(&[sd_notify::NotifyState::Ready]);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

async fn publish_observations(node: Arc<dyn MonitoredNode>) {
    let mut disk_tracker = DiskTracker::default();
    loop {
        // This reads the file system, and the runtime's threads also serve clients.
        let node = node.clone();
        let task = tokio::task::spawn_blocking(move || {
            let path = node.get_sources().directory.get_path();
            node.publish_observations(disk_tracker.measure_disk(path, Instant::now()));
            disk_tracker
        });
        let Ok(tracker) = task.await else { return };
        disk_tracker = tracker;
        tokio::time::sleep(OBSERVATION_INTERVAL).await;
    }
}
