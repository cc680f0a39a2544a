//! A gateway or an archive as monitoring sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::SystemTime;

use axum::extract::State;
use axum::routing::get;
use axum::{Json, Router};
use mesa_api::{Condition, DiskStatus, NodeState};
use mesa_node::monitoring::{MetricSources, MonitoredNode, Scrape, build_condition, build_page_routes};
use mesa_rpc::{Node, RpcServer};
use mesa_storage::{DataDirectory, ReadLevel};
use mesa_types::Genesis;
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use serde_json::{Value, json};

use crate::node::GatewayNode;

/// Clones share their values.
#[derive(Clone)]
pub(crate) struct BlockMetrics {
    pub pushed: Counter,
    pub polled: Counter,
    pub proven: Counter,
    pub publication_delays: Histogram,
}

impl Default for BlockMetrics {
    fn default() -> Self {
        let publication_delays = Histogram::new(exponential_buckets(0.000_25, 2.0, 13));
        let [pushed, polled, proven] = Default::default();
        Self { pushed, polled, proven, publication_delays }
    }
}

pub(crate) struct GatewayMonitor {
    node: Arc<GatewayNode>,
    sources: MetricSources,
    genesis: Genesis,
}

impl GatewayMonitor {
    pub fn new(
        node: Arc<GatewayNode>,
        server: RpcServer,
        directory: DataDirectory,
        genesis: Genesis,
    ) -> Self {
        let sources =
            MetricSources { server, store: node.store.clone(), directory, start_time: SystemTime::now() };
        Self { node, sources, genesis }
    }
}

/// Returns what the status page needs for its header and its lookups.
async fn report_status(State(monitor): State<Arc<GatewayMonitor>>) -> Json<Value> {
    let (GatewayMonitor { node, genesis, sources }, status) = (&*monitor, monitor.node.get_status());
    Json(json!({
        "role": if status.is_archive { "archive" } else { "gateway" },
        "chainName": genesis.name,
        "chainId": sources.directory.get_chain_id(),
        "slotDurationMs": genesis.slot_duration_ms,
        "condition": status.condition,
        "finalizedSlot": node.store.get_position(ReadLevel::Finalized).slot,
        "node": status,
    }))
}

fn lacks_set_proof(node: &GatewayNode) -> bool {
    let proven_number = node.freshness.sets.get_latest().get_set().number;
    proven_number < node.store.read_state(ReadLevel::Confirmed).get_current_set_number()
}

pub(crate) fn get_gateway_condition(node: &GatewayNode) -> Condition {
    let (state, reason) = match node.freshness.get_halt_reason() {
        Some(reason) => (NodeState::Halted, reason.as_str()),
        None if node.freshness.chain_end.get().is_some() && lacks_set_proof(node) => {
            (NodeState::Repairing, "serving a chain that has ended, without the proof of a validator set")
        }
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
        let Some(forwarding) = &self.node.forwarding else { return };
        let (blocks, router) = (&self.node.block_metrics, forwarding.forwarder.get_statistics());
        let round_count = self.node.freshness.passed_round_count.load(Ordering::Relaxed);
        for (name, help, value) in [
            ("gateway_passed_rounds", "Rounds to a quorum that finalized reads can use", round_count),
            ("gateway_pushed_blocks", "Confirmed blocks that a source pushed", blocks.pushed.get()),
            ("gateway_polled_blocks", "Confirmed blocks that the gateway requested", blocks.polled.get()),
            ("gateway_proven_blocks", "Blocks whose receipts a source proved in time", blocks.proven.get()),
            ("gateway_forwarded_transactions", "Transactions passed to validators", router.submitted_count),
            ("gateway_hedged_transactions", "Copies sent after a delay", router.hedged_count),
            ("gateway_failed_over_transactions", "Copies sent after a failure", router.failed_over_count),
        ] {
            scrape.add_counter(name, help, value);
        }
        let pending_count = forwarding.pending.lock().count_transactions();
        for (name, help, value) in [
            ("gateway_pending_transactions", "Forwarded transactions that await confirmation", pending_count),
            ("gateway_preferred_validators", "Validators that get new transactions", router.preferred_count),
        ] {
            scrape.add_gauge(name, help, value as u64);
        }
        let help = "The time from a block's verified confirmation until clients can see it";
        scrape.0.register("gateway_publication_seconds", help, blocks.publication_delays.clone());
    }

    /// Without a consensus thread, a node is live while its runtime answers.
    fn build_routes(self: Arc<Self>) -> Router {
        let page = build_page_routes(self.sources.server.clone(), &self.genesis);
        Router::new()
            .route("/health/live", get(async || ()))
            .route("/status.json", get(report_status))
            .with_state(self)
            .merge(page)
    }

    fn publish_observations(&self, disk: Option<DiskStatus>) {
        *self.node.disk.lock() = disk;
    }
}
