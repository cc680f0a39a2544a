//! The metrics, the health checks and the service manager's status of every kind of node.

mod addresses;
mod condition;
mod disk;
mod exporter;
mod routes;
mod status_page;
mod wait_reporter;

use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use axum::Router;
use mesa_api::{Condition, DiskStatus, NodeState, Readiness};
use mesa_rpc::RpcServer;
use mesa_storage::{ChainStore, DataDirectory};
use sd_notify::NotifyState;
use tokio::net::TcpListener;

pub use self::condition::build_condition;
use self::condition::find_slow_io;
use self::disk::{DiskTracker, select_worse_disk};
pub use self::exporter::{Scrape, build_flag, build_time_counter};
pub use self::routes::select_status_code;
pub use self::status_page::build_page_routes;
pub(crate) use self::wait_reporter::WaitReporter;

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

    /// Returns the condition that `getStatus` reports.
    fn get_condition(&self) -> Condition;

    /// Samples the inputs of the condition, several times a second. It must not block.
    fn observe_service(&self) {}

    /// Whether the start has ended for the service manager, whatever the condition.
    fn serves_before_ready(&self) -> bool {
        false
    }

    /// Receives the state of the `disk` once a second, on a thread that may block.
    fn publish_observations(&self, disk: Option<DiskStatus>);

    /// Adds the node's own metrics.
    fn collect_metrics(&self, _scrape: &mut Scrape) {}

    /// Returns the node's own paths, which include `/health/live`.
    fn build_routes(self: Arc<Self>) -> Router;
}

/// Reports changes of the condition of `node` until the runtime is dropped, and serves HTTP if there is a `listener`.
pub async fn run_monitoring(node: Arc<dyn MonitoredNode>, listener: Option<TcpListener>) {
    if let Some(listener) = listener {
        tokio::spawn(mesa_rpc::serve_routes(listener, routes::build_routes(node.clone()), MAX_CONNECTIONS));
    }
    tokio::spawn(publish_observations(node.clone()));
    let (mut reported_state, mut has_served) = (None, false);
    loop {
        node.observe_service();
        let (has_slow_io, condition) = (find_slow_io().is_some(), node.get_condition());
        if reported_state.replace((condition.state, has_slow_io)) != Some((condition.state, has_slow_io)) {
            report_condition(&condition, has_slow_io);
        }
        if !has_served && node.serves_before_ready() {
            has_served = true;
            notify_service_manager(&[NotifyState::Ready]);
        }
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

fn report_condition(Condition { state, reason }: &Condition, has_slow_io: bool) {
    let name = state.get_name();
    if has_slow_io || matches!(state, NodeState::Stalled | NodeState::Overloaded | NodeState::Inconsistent) {
        tracing::warn!(state = name, reason, "state changed");
    } else if *state != NodeState::Halted {
        // The consensus thread logs halts, because one may be shorter than `POLL_INTERVAL`.
        tracing::info!(state = name, reason, "state changed");
    }
    let text = format!("{name}: {reason}").replace('\n', " ");
    let mut notifications = vec![NotifyState::Status(&text)];
    // `systemctl start` returns now. A halt lasts until an operator acts, and a leaving validator never becomes ready.
    if state.to_readiness() == Readiness::Ready || matches!(state, NodeState::Halted | NodeState::Leaving) {
        notifications.push(NotifyState::Ready);
    }
    notify_service_manager(&notifications);
}

fn notify_service_manager(notifications: &[NotifyState<'_>]) {
    if let Err(error) = sd_notify::notify(notifications) {
        tracing::warn!(%error, "cannot notify the service manager");
    }
}

async fn publish_observations(node: Arc<dyn MonitoredNode>) {
    let mut disk_trackers = <[DiskTracker; 2]>::default();
    loop {
        // This reads the file system, and the runtime's threads also serve clients.
        let node = node.clone();
        let task = tokio::task::spawn_blocking(move || {
            let sources = node.get_sources();
            let volumes = disk_trackers.iter_mut().zip(sources.directory.list_volume_paths());
            let statuses = volumes.filter_map(|(tracker, path)| tracker.measure_disk(&path, Instant::now()));
            node.publish_observations(select_worse_disk(statuses, |space| {
                sources.store.is_below_reserve(space)
            }));
            disk_trackers
        });
        let Ok(trackers) = task.await else { return };
        disk_trackers = trackers;
        tokio::time::sleep(OBSERVATION_INTERVAL).await;
    }
}
