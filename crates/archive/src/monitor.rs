//! The archive as monitoring sees it.

use std::sync::Arc;
use std::time::SystemTime;

use mesa_api::DiskStatus;
use mesa_rpc::RpcServer;
use mesa_storage::DataDirectory;
use mesa_validator::node_parts::{Condition, MetricSources, MonitoredNode, State};

use crate::node::ArchiveNode;

pub(crate) struct ArchiveMonitor {
    node: Arc<ArchiveNode>,
    sources: MetricSources,
}

impl ArchiveMonitor {
    pub fn new(node: Arc<ArchiveNode>, server: RpcServer, directory: DataDirectory) -> Self {
        let sources =
            MetricSources { server, store: node.store.clone(), directory, start_time: SystemTime::now() };
        Self { node, sources }
    }
}

impl MonitoredNode for ArchiveMonitor {
    fn get_sources(&self) -> &MetricSources {
        &self.sources
    }

    fn get_condition(&self) -> Condition {
        let (freshness, storage) = (&self.node.freshness, self.node.store.get_health());
        let (state, reason) = match freshness.get_halt_reason() {
            Some(reason) => (State::Halted, reason.clone()),
            _ if !freshness.is_current() => {
                (State::CatchingUp, "behind the validators, or at most 1/3 of their stake answers".into())
            }
            _ if !storage.is_complete() => (State::Repairing, "some history is missing or damaged".into()),
            _ => (State::Ready, "following the chain and serving reads".into()),
        };
        Condition { state, reason }
    }

    /// While the ledger is halted or unreachable, an archive serves its blocks as a stale node.
    fn serves_before_ready(&self) -> bool {
        self.node.freshness.check_readable().is_ok()
    }

    fn publish_observations(&self, disk: Option<DiskStatus>) {
        *self.node.disk.lock() = disk;
    }
}
