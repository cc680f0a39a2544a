//! The handle through which a validator runs the server and reports new blocks.

use std::sync::Arc;

use mesa_api::Watermark;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::{ExecutedBlock, Genesis};
use tokio::net::TcpListener;
use tokio::sync::{Semaphore, watch};

use crate::admission::AdmissionQueue;
use crate::backend::Backend;
use crate::block_time::BlockClock;
use crate::freshness::Freshness;
use crate::outbox::ResponseBudget;
use crate::topics::BlockCache;
use crate::tracker::Tracker;
use crate::{InternalSession, Node, RpcConfig};

/// Receives each JSON message before it is written to a client. It must not block.
pub type AnswerObserver = Box<dyn Fn(&[u8]) + Send + Sync>;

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
            block_clock: BlockClock::new(&genesis),
            freshness: Freshness::new(config.stall_timeout),
            suspension: Default::default(),
            answer_observer: Default::default(),
            contradiction_count: Default::default(),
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
        let router = crate::listener::build_routes(self.0.clone());
        tokio::select! {
            () = crate::serve_routes(listener, router, max_connections) => {}
            never = self.0.verify_progress() => never,
        }
    }

    /// Answers one JSON-RPC message as an HTTP POST would. A notification has no response.
    pub async fn handle_message(&self, message: &[u8]) -> Option<bytes::Bytes> {
        crate::dispatch::handle_message(&self.0, message).await
    }

    /// Like [`Self::handle_message`], for the validator's own checks.
    pub async fn handle_internal_message(&self, message: &[u8]) -> Option<bytes::Bytes> {
        crate::dispatch::handle_message(&self.0, message).await
    }

    /// Opens a session for the validator's own checks, on the current runtime.
    pub fn open_internal_session(&self) -> InternalSession {
        InternalSession::open(self.0.clone())
    }

    /// Closes every session, and answers every later call except `getStatus` and `getGenesis` with `halted`. It lasts
    /// until the process ends, and only the first `reason` is kept.
    pub fn suspend_answers(&self, reason: String) {
        self.0.suspension.set(reason).ok();
    }

    /// Returns the reason that was passed to [`Self::suspend_answers`].
    pub fn get_suspension(&self) -> Option<&str> {
        self.0.suspension.get().map(String::as_str)
    }

    /// Shows `observer` what clients are sent.
    ///
    /// # Panics
    /// If the server already has an observer.
    pub fn set_answer_observer(&self, observer: AnswerObserver) {
        assert!(self.0.answer_observer.set(observer).is_ok(), "the server already has an answer observer");
    }

    /// Returns the time that the API reports for the confirmed block at `height`. This may read the disk.
    pub fn get_block_time(&self, height: u64) -> mesa_storage::Result<u64> {
        self.0.block_clock.get_time(&self.0.store, height)
    }

    /// Returns `None` while the validator follows the network.
    pub fn get_staleness(&self) -> Option<mesa_api::Staleness> {
        self.0.get_staleness()
    }

    /// Reports outcomes to the clients that await them. Call it for every confirmed block in order, after the
    /// store has the block and its confirmation. It does not wait for any client.
    pub fn notify_confirmed(&self, block: Arc<ExecutedBlock>) {
        self.0.freshness.record_progress();
        self.0.block_clock.record_header(block.block.get_header());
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
