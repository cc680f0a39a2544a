//! A gateway or an archive as monitoring sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use mesa_api::{Condition, DiskStatus, NodeState};
use mesa_node::monitoring::{MetricSources, MonitoredNode, Scrape, build_condition};
use mesa_rpc::RpcServer;
use mesa_storage::DataDirectory;

use crate::node::GatewayNode;

pub(crate) struct GatewayMonitor {
    node: Arc<GatewayNode>,
    sources: MetricSources,
}

impl GatewayMonitor {
    pub fn new(node: Arc<GatewayNode>, server: RpcServer, directory: DataDirectory) -> Self {
        let sources =
            MetricSources { server, store: node.store.clone(), directory, start_time: SystemTime::now() };
        Self { node, sources }
    }
}

pub(crate) fn get_gateway_condition(node: &GatewayNode) -> Condition {
    let (state, reason) = match node.freshness.get_halt_reason() {
        Some(reason) => (NodeState::Halted, reason.as_str()),
        None if node.freshness.chain_end.get().is_some() => {
            (NodeState::Ready, "serving a chain that has ended")
        }
        None if node.freshness.is_current() && node.forwarding.is_some() => {
            (NodeState::Ready, "following the chain and forwarding transactions")
        }
        None if node.freshness.is_current() => (NodeState::Ready, "following the chain and serving reads"),
        None => (NodeState::CatchingUp, "behind the validators, or at most 1/3 of their stake answers"),
    };
    build_condition(&node.store, state, reason.into())
}

impl MonitoredNode for GatewayMonitor {
    fn get_sources(&self) -> &MetricSources {
        &self.sources
    }

    fn get_condition(&self) -> Condition {
        get_gateway_condition(&self.node)
    }

    /// While the ledger is halted or unreachable, an archive serves its blocks as a stale node.
    fn serves_before_ready(&self) -> bool {
        self.node.freshness.check_readable().is_ok()
    }

    fn collect_metrics(&self, scrape: &mut Scrape) {
        let (Some(forwarding), counters) = (&self.node.forwarding, &self.node.block_counters) else { return };
        for (name, help, counter) in [
            ("gateway_pushed_blocks", "Confirmed blocks that a source pushed", &counters.pushed),
            ("gateway_polled_blocks", "Confirmed blocks that the gateway requested", &counters.polled),
        ] {
            scrape.add_counter(name, help, counter.load(Ordering::Relaxed));
        }
        let pending_count = forwarding.pending.lock().count_transactions() as u64;
        scrape.add_gauge(
            "gateway_pending_transactions",
            "Forwarded transactions that await confirmation",
            pending_count,
        );
        let preferred_count = forwarding.forwarder.get_statistics().preferred_count as u64;
        scrape.add_gauge(
            "gateway_preferred_validators",
            "The validators that get new transactions",
            preferred_count,
        );
    }

    fn publish_observations(&self, disk: Option<DiskStatus>) {
        *self.node.disk.lock() = disk;
    }
}
