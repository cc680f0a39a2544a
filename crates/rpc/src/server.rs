//! The handle through which a validator runs the server and reports new blocks.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::http::HeaderMap;
use bytes::Bytes;
use mesa_api::methods::{GetGenesis, GetStatus, Method};
use mesa_api::{RpcError, Watermark};
use mesa_served_check::Reference;
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::block::FIRST_RULES_VERSION;
use mesa_types::{Block, BlockHeader, ExecutedBlock, Genesis, Hash, ReceiptProof};
use tokio::net::TcpListener;
use tokio::sync::watch;

use crate::acceptor::Acceptor;
use crate::access::Audience;
use crate::access::masked_proof::StateMask;
use crate::admission::AdmissionQueue;
use crate::backend::Backend;
use crate::block_time::BlockClock;
use crate::client::{ClientConnection, Source};
use crate::client_table::ClientTable;
use crate::dispatch::handle_message;
use crate::fair_queue::QueueId;
use crate::freshness::StallDetector;
use crate::listener::build_routes;
use crate::read_pool::ReadPool;
use crate::subscription::dispatcher::Dispatcher;
use crate::topics::BlockCache;
use crate::tracker::Tracker;
use crate::{Admission, InternalSession, Node, RpcConfig, RpcStatistics, ServerTls};

/// Receives each response or notification, also of a batch over HTTP, before it is written to a client.
/// It must not block.
pub type AnswerObserver = Box<dyn Fn(&[u8]) + Send + Sync>;

/// A JSON-RPC server. Clones share it.
#[derive(Clone)]
pub struct RpcServer {
    backend: Arc<Backend>,
    /// The callers of [`Self::handle_message`], which count as one client.
    local_client: Arc<ClientConnection>,
}

impl RpcServer {
    /// Starts the submission, read and message threads. Everything else runs on the runtime that polls
    /// [`Self::serve_connections`]. `tip` is the header of the store's last block, or `None` at genesis.
    pub fn new(
        config: RpcConfig,
        genesis: Genesis,
        store: Arc<ChainStore>,
        node: Arc<dyn Node>,
        reference: Arc<Reference>,
        tip: Option<BlockHeader>,
    ) -> Self {
        let block_cache = Arc::new(BlockCache::new());
        // A chain with a version 1 genesis may have started under any rules version.
        let initial_rules_version = genesis.rules_version.unwrap_or(FIRST_RULES_VERSION);
        let rules_version = tip.map_or(initial_rules_version, |tip| tip.rules_version);
        let backend = Arc::new(Backend {
            rules_version: rules_version.into(),
            state_mask: StateMask::new(rules_version),
            chain_id: genesis.compute_chain_id(),
            tracker: Tracker::new(),
            admission_queue: AdmissionQueue::start(&node, &store, &config),
            read_pool: ReadPool::start(QueueId::Reads, "rpc-read", config.read_threads),
            message_pool: ReadPool::start(QueueId::LargeMessages, "rpc-message", config.read_threads),
            clients: ClientTable::new(&config),
            dispatcher: Dispatcher::start(store.clone(), block_cache.clone()),
            block_cache,
            block_clock: BlockClock::new(&genesis),
            token_clock: Default::default(),
            stall_detector: StallDetector::new(config.stall_timeout),
            reference,
            earlier_id_load: Default::default(),
            verified_blocks: Default::default(),
            verified_groups: Default::default(),
            removal_cache: Default::default(),
            withdrawn_methods: Default::default(),
            answer_observer: Default::default(),
            contradiction_count: Default::default(),
            refused_origin_count: Default::default(),
            confirmed_tip: watch::Sender::new(store.get_position(ReadLevel::Confirmed)),
            finalized_tip: watch::Sender::new(store.get_position(ReadLevel::Finalized)),
            config,
            genesis,
            store,
            node,
        });
        // A node without new blocks, such as a sealed archive, has no other check of its clock.
        if let Some(header) = tip {
            backend.token_clock.record_block_time(header.get_time_ms().unwrap_or(header.timestamp_ms));
        }
        let local_client = ClientConnection::new(&backend.clients, Source::new(None));
        Self { backend, local_client }
    }

    /// Makes [`Self::serve_connections`], which must not have been called, accept only TLS.
    pub fn set_tls(&self, tls: Arc<ServerTls>) {
        let endpoint = &self.backend.clients.endpoint;
        assert!(endpoint.listen_address.get().is_none(), "the server already accepts connections");
        assert!(endpoint.tls.set(tls).is_ok(), "the server already has a certificate");
    }

    /// Serves the API on `/` until the future is dropped.
    pub async fn serve_connections(self, listener: TcpListener) {
        let (backend, endpoint) = (&self.backend, &self.backend.clients.endpoint);
        endpoint.listen_address.set(listener.local_addr().expect("the listener is bound").ip()).ok();
        let acceptor =
            Acceptor::new(build_routes(backend.clone()), backend.clients.clone(), Some(backend.clone()));
        let accept_until_drain = async {
            tokio::select! {
                never = acceptor.accept_connections(listener) => never,
                _ = endpoint.drain_start.wait() => {}
            }
        };
        tokio::join!(accept_until_drain, backend.verify_progress());
    }

    /// Fails the health checks, and serves for `drain_delay_ms` more. It then refuses new connections, calls and
    /// transactions, and closes each connection once its calls are answered. Returns how many are open after 10 s.
    pub async fn drain_connections(&self) -> usize {
        self.backend.drain_connections().await
    }

    /// Whether [`Self::drain_connections`] has been called.
    pub fn is_stopping(&self) -> bool {
        self.backend.clients.endpoint.is_stopping.load(Relaxed)
    }

    /// Answers one JSON-RPC message as an HTTP POST would. A notification has no response.
    pub async fn handle_message(&self, message: &[u8]) -> Option<Bytes> {
        Some(
            handle_message(&self.backend, &self.local_client, message)
                .await?
                .into_message(&self.local_client),
        )
    }

    /// Fails unless a request to the monitoring port may use [`Self::handle_message`], which checks no token.
    /// On a private node, its `headers` need a participant's token.
    pub fn check_lookup(&self, headers: &HeaderMap) -> Result<(), RpcError> {
        let client = ClientConnection::new(&self.backend.clients, Source::new(None));
        self.backend.authenticate_request(&client, headers)?;
        self.backend.check_audience(&client, "a lookup", Audience::Participants)
    }

    /// Opens a session for the validator's own checks, on the current runtime. It is never evicted or closed as idle.
    pub fn open_internal_session(&self) -> InternalSession {
        InternalSession::open(self.backend.clone())
    }

    /// Returns the CPU time that the read threads have spent on internal sessions.
    pub fn get_internal_cpu_time(&self) -> Duration {
        *self.backend.read_pool.internal_cpu_time.lock()
    }

    /// Returns what `getStatus` reports.
    pub fn get_status(&self) -> mesa_api::Status {
        crate::state::get_status(&self.backend).value
    }

    /// Returns the server's load and totals.
    pub fn get_statistics(&self) -> RpcStatistics {
        self.backend.get_statistics()
    }

    /// Returns the latency and the errors of clients' calls.
    pub fn get_method_metrics(&self) -> crate::MethodMetrics {
        self.backend.clients.method_metrics.clone()
    }

    /// Answers `method`, a result of [`mesa_served_check::format_subject`], with `internal_error` until the process
    /// ends. Clients need `getStatus` and `getGenesis` to connect, so those stay.
    pub fn withdraw_method(&self, method: &str) {
        if ![GetStatus::NAME, GetGenesis::NAME].contains(&method) {
            self.backend.withdrawn_methods.write().insert(method.into());
        }
    }

    /// Shows `observer` what clients are sent.
    ///
    /// # Panics
    /// If the server already has an observer.
    pub fn set_answer_observer(&self, observer: AnswerObserver) {
        assert!(
            self.backend.answer_observer.set(observer).is_ok(),
            "the server already has an answer observer"
        );
    }

    /// Returns the time that the API reports for the confirmed block at `height`. This may read the disk.
    pub fn get_block_time(&self, height: u64) -> mesa_storage::Result<u64> {
        self.backend.block_clock.get_time(&self.backend.store, height)
    }

    /// Returns `None` while the validator follows the network.
    pub fn get_staleness(&self) -> Option<mesa_api::Staleness> {
        self.backend.get_staleness()
    }

    /// Reports outcomes to the clients that await them. Call it for every confirmed block in order, after the
    /// store has the block and its confirmation. It does not wait for any client.
    pub fn notify_confirmed(&self, block: Arc<ExecutedBlock>) {
        self.backend.rules_version.store(block.block.get_header().rules_version, Relaxed);
        self.backend.stall_detector.record_progress();
        self.backend.block_clock.record_header(block.block.get_header());
        let header = block.block.get_header();
        self.backend.state_mask.record_header(header);
        self.backend.token_clock.record_block_time(header.get_time_ms().unwrap_or(header.timestamp_ms));
        self.backend.tracker.handle_confirmed(&self.backend, &block);
        self.backend.confirmed_tip.send_replace(self.backend.store.get_position(ReadLevel::Confirmed));
        self.backend.dispatcher.notify_block();
    }

    /// Returns, for each receipt subtree of `block`, whether [`Self::notify_early_receipts`] would report from it.
    pub fn find_awaited_subtrees(&self, block: &Block) -> Vec<bool> {
        self.backend.tracker.find_awaited_subtrees(block)
    }

    /// Reports the outcomes in `proof` to the streams that asked for early ones. A quorum confirmed `block`, or a
    /// descendant, with `result_hash`, but the store may lack it and its ancestors.
    pub fn notify_early_receipts(&self, block: &Block, proof: &ReceiptProof, result_hash: Hash) {
        self.backend.tracker.handle_early_receipts(&self.backend.reference, block, proof, result_hash);
    }

    /// Sends `overloaded` to the clients that await `transactions`, which the mempool admitted and then dropped. That is
    /// no ending: a forwarded copy may still apply. It does not wait for any client.
    pub fn notify_dropped(&self, transactions: &[Admission]) {
        self.notify_refused(transactions, &crate::tracker::build_drop_error());
    }

    /// Like [`Self::notify_dropped`], with another `error`.
    pub fn notify_refused(&self, transactions: &[Admission], error: &mesa_api::RpcError) {
        self.backend.tracker.handle_dropped(transactions, error);
    }

    /// Reports the store's finalized block. Call it after the store has finalized one.
    pub fn notify_finalized(&self) {
        let tip = self.backend.store.get_position(ReadLevel::Finalized);
        if self.backend.finalized_tip.send_replace(tip) != tip {
            self.backend.tracker.handle_finalized(Watermark { slot: tip.slot, height: tip.height });
            self.backend.dispatcher.notify_block();
        }
    }
}
