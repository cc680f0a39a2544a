//! The handle through which a validator runs the server and reports new blocks.

use std::sync::Arc;

use mesa_api::Watermark;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{ExecutedBlock, Genesis};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};

use crate::admission::AdmissionQueue;
use crate::backend::Backend;
use crate::outbox::ResponseBudget;
use crate::topics::BlockCache;
use crate::tracker::Tracker;
use crate::{Node, RpcConfig};

/// A JSON-RPC server. Clones share it.
#[derive(Clone)]
pub struct RpcServer(Arc<Backend>);

impl RpcServer {
    /// Starts the submission threads. Everything else runs on the runtime that polls [`Self::serve_connections`].
    pub fn new(config: RpcConfig, genesis: Genesis, store: Arc<ChainStore>, node: Arc<dyn Node>) -> Self {
        Self(Arc::new(Backend {
            chain_id: genesis.compute_chain_id(),
            tracker: Tracker::new(config.max_awaited_transactions),
            admission_queue: AdmissionQueue::start(&node, &config),
            block_cache: BlockCache::new(),
            confirmed_tip: watch::Sender::new(store.get_position(ReadLevel::Confirmed)),
            finalized_tip: watch::Sender::new(store.get_position(ReadLevel::Finalized)),
            request_bytes: Semaphore::new(config.request_memory_bytes).into(),
            response_budget: ResponseBudget::new(config.response_memory_bytes),
            history_reads: Semaphore::new(config.history_read_threads).into(),
            subscriptions: Semaphore::new(config.max_subscriptions).into(),
            config,
            genesis,
            store,
            node,
        }))
    }

    /// Serves the API on `/` until the future is dropped.
    pub async fn serve_connections(self, listener: TcpListener) {
        let max_connections = self.0.config.max_connections;
        crate::serve_routes(listener, crate::listener::build_routes(self.0), max_connections).await;
    }

    /// Answers one JSON-RPC message as an HTTP POST would. A notification has no response.
    pub async fn handle_message(&self, message: &[u8]) -> Option<bytes::Bytes> {
        crate::dispatch::handle_message(&self.0, message).await
    }

    /// Reports outcomes to the clients that await them. Call it for every confirmed block in order, after the
    /// store has the block and its confirmation. It does not wait for any client.
    pub fn notify_confirmed(&self, block: Arc<ExecutedBlock>) {
        self.0.tracker.handle_confirmed(&block);
        self.0.confirmed_tip.send_replace(self.0.store.get_position(ReadLevel::Confirmed));
    }

    /// Whether [`Self::notify_early_receipts`] may have a client to report to.
    pub fn has_early_watchers(&self) -> bool {
        self.0.tracker.has_early_watchers()
    }

    /// Reports outcomes to the streams that asked for early ones. `block` is confirmed, but the store may lack it and
    /// its ancestors. Its delta is not read.
    pub fn notify_early_receipts(&self, block: Arc<ExecutedBlock>) {
        self.0.tracker.handle_early_receipts(&block);
    }

    /// Reports the store's finalized block. Call it after the store has finalized one.
    pub fn notify_finalized(&self) {
        let tip = self.0.store.get_position(ReadLevel::Finalized);
        if self.0.finalized_tip.send_replace(tip) != tip {
            self.0.tracker.handle_finalized(Watermark { slot: tip.slot, height: tip.height });
        }
    }
}
