//! The archive as monitoring sees it.

use std::sync::Arc;
use std::time::SystemTime;

use mesa_api::{Condition, DiskStatus, NodeState};
use mesa_node::monitoring::{MetricSources, MonitoredNode, build_condition};
use mesa_rpc::RpcServer;
use mesa_storage::DataDirectory;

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

pub(crate) fn get_archive_condition(node: &ArchiveNode) -> Condition {
    let (state, reason) = match node.freshness.get_halt_reason() {
        Some(reason) => (NodeState::Halted, reason.as_str()),
        None if node.freshness.chain_end.get().is_some() => {
            (NodeState::Ready, "serving a chain that has ended")
        }
        None if node.freshness.is_current() => (NodeState::Ready, "following the chain and serving reads"),
        None => (NodeState::CatchingUp, "behind the validators, or at most 1/3 of their stake answers"),
    };
    build_condition(&node.store, state, reason.into())
}

impl MonitoredNode for ArchiveMonitor {
    fn get_sources(&self) -> &MetricSources {
        &self.sources
    }

    fn get_condition(&self) -> Condition {
        get_archive_condition(&self.node)
    }

    /// While the ledger is halted or unreachable, an archive serves its blocks as a stale node.
    fn serves_before_ready(&self) -> bool {
        self.node.freshness.check_readable().is_ok()
    }

    fn publish_observations(&self, disk: Option<DiskStatus>) {
        *self.node.disk.lock() = disk;
    }
}
