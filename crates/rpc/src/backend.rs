//! The state that all connections share, and the waits that reads have in common.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Instant;

use mesa_api::{Commitment, Context, ErrorCode, RpcError};
use mesa_served_check::Reference;
use mesa_storage::{ChainPosition, ChainStore, ReadLevel, StorageError};
use mesa_types::{ChainId, Genesis};
use parking_lot::RwLock;
use tokio::sync::{OnceCell, watch};

use crate::access::masked_proof::StateMask;
use crate::access::token_clock::TokenClock;
use crate::admission::AdmissionQueue;
use crate::block_time::BlockClock;
use crate::client::{ClientConnection, Resource};
use crate::client_table::ClientTable;
use crate::freshness::StallDetector;
use crate::read_pool::ReadPool;
use crate::records::{GroupCache, ReceiptCache};
use crate::subscription::dispatcher::Dispatcher;
use crate::topics::BlockCache;
use crate::topics::former_customers::RemovalCache;
use crate::tracker::Tracker;
use crate::{AnswerObserver, Node, RpcConfig};

/// The retry hint of the server's own `overloaded` errors.
pub(crate) const RETRY_AFTER_MS: u64 = 100;
const MAX_READ_ATTEMPTS: usize = 4;

pub(crate) type RpcResult<T> = Result<T, RpcError>;

pub(crate) struct Backend {
    pub config: RpcConfig,
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub store: Arc<ChainStore>,
    pub node: Arc<dyn Node>,
    pub tracker: Tracker,
    pub admission_queue: AdmissionQueue,
    pub block_cache: Arc<BlockCache>,
    pub dispatcher: Dispatcher,
    pub block_clock: BlockClock,
    pub token_clock: TokenClock,
    pub stall_detector: StallDetector,
    /// Checks each outcome and balance before it is sent.
    pub reference: Arc<Reference>,
    /// Set once `reference` has the ids that executed before the start.
    pub earlier_id_load: OnceCell<()>,
    /// The old blocks and the groups of receipts that were hashed last.
    pub verified_blocks: ReceiptCache,
    pub verified_groups: GroupCache,
    pub removal_cache: RemovalCache,
    /// The methods and topics of which a sampled answer was wrong.
    pub withdrawn_methods: RwLock<BTreeSet<String>>,
    pub answer_observer: OnceLock<AnswerObserver>,
    /// The rules version of the latest confirmed block.
    pub rules_version: AtomicU8,
    pub state_mask: StateMask,
    pub contradiction_count: AtomicU64,
    pub confirmed_tip: watch::Sender<ChainPosition>,
    pub finalized_tip: watch::Sender<ChainPosition>,
    pub clients: Arc<ClientTable>,
    pub read_pool: ReadPool,
    /// Polls connections that have a large message. Unlike reads, its jobs never wait for the disk.
    pub message_pool: ReadPool,
    pub refused_origin_count: AtomicU64,
}

pub(crate) fn to_level(commitment: Commitment) -> ReadLevel {
    match commitment {
        Commitment::Confirmed => ReadLevel::Confirmed,
        Commitment::Finalized => ReadLevel::Finalized,
    }
}

pub(crate) fn to_context(position: ChainPosition, commitment: Commitment) -> Context {
    Context { slot: position.slot, height: position.height, commitment }
}

/// Repeats `read` if the reference dropped its height before the check, which takes a pause of several blocks.
pub(crate) fn retry_outdated<T>(read: impl Fn() -> RpcResult<T>) -> RpcResult<T> {
    for _ in 1..MAX_READ_ATTEMPTS {
        match read() {
            Err(error) if error.get_name() == ErrorCode::Timeout => {}
            result => return result,
        }
    }
    read()
}

pub(crate) fn build_not_found_error(kind: &str, id: impl std::fmt::Display) -> RpcError {
    let mut error = RpcError::new(ErrorCode::NotFound, format!("{kind} {id} does not exist"));
    error.data.actual = Some(id.to_string());
    error
}

pub(crate) fn check_limit(subject: &str, actual: usize, limit: usize) -> RpcResult<()> {
    if actual > limit {
        return Err(RpcError::from_values(ErrorCode::LimitExceeded, subject, actual, "at most", limit));
    }
    Ok(())
}

impl Backend {
    pub fn get_context(&self, commitment: Commitment) -> Context {
        to_context(self.store.get_position(to_level(commitment)), commitment)
    }

    /// Waits until the latest block at `commitment` satisfies `condition`, and returns that block.
    pub async fn wait_for_tip(
        &self,
        commitment: Commitment,
        condition: impl Fn(&ChainPosition) -> bool,
    ) -> ChainPosition {
        let tip = if commitment == Commitment::Confirmed { &self.confirmed_tip } else { &self.finalized_tip };
        *tip.subscribe().wait_for(condition).await.expect("the backend owns the sender")
    }

    /// Returns the time of the confirmed block at `height`. For an old block, this reads the disk.
    pub fn get_block_time(&self, height: u64) -> RpcResult<u64> {
        self.block_clock.get_time(&self.store, height).map_err(|error| self.convert_storage_error(error))
    }

    pub fn convert_storage_error(&self, error: StorageError) -> RpcError {
        if let StorageError::Inconsistent { reason } = error {
            return self.report_contradiction(reason);
        }
        if let StorageError::HistoryUnavailable { first_height, last_height } = error {
            let mut error = RpcError::new(ErrorCode::HistoryUnavailable, error.to_string());
            error.data.pruned_timestamp_ms = self.store.get_pruned_time(first_height..=last_height);
            return error;
        }
        if error == StorageError::NoGenesisSnapshot {
            return RpcError::new(ErrorCode::HistoryUnavailable, error.to_string());
        }
        tracing::error!(%error, "an RPC read failed");
        RpcError::new(
            ErrorCode::InternalError,
            "the validator cannot read its storage; its log has the cause",
        )
    }

    /// Counts and logs two stored facts that cannot both be true, and returns the retryable error for the client.
    pub fn report_contradiction(&self, description: String) -> RpcError {
        // A client can repeat the request at any rate, so the log gets only the 1st, 2nd, 4th... occurrence.
        let count = self.contradiction_count.fetch_add(1, Ordering::Relaxed) + 1;
        if count.is_power_of_two() {
            tracing::error!(description, count, "the stored data is contradictory");
        }
        let message = format!("the validator's data is contradictory, ask another validator: {description}");
        RpcError::new(ErrorCode::InternalError, message)
    }

    /// Fails if `method` is withdrawn.
    pub fn check_available(&self, method: &str) -> RpcResult<()> {
        if self.withdrawn_methods.read().contains(method) {
            let message = format!("{method} is withdrawn after a wrong answer, ask another validator");
            return Err(RpcError::new(ErrorCode::InternalError, message));
        }
        Ok(())
    }

    /// Shows the observer a message that is about to be written to `client`.
    pub fn observe_answer(&self, client: &ClientConnection, message: &[u8]) {
        if let Some(observer) = self.answer_observer.get().filter(|_| !client.table.is_internal) {
            observer(message);
        }
    }

    /// Runs `read` on a read thread, unless by its turn the read timeout has passed or `client` has its share of the
    /// response memory.
    pub async fn run_read<T: Send + 'static>(
        self: &Arc<Self>,
        client: &Arc<ClientConnection>,
        read: impl FnOnce(&Self) -> RpcResult<T> + Send + 'static,
    ) -> RpcResult<T> {
        let (backend, job_client, queue_time) = (self.clone(), client.clone(), Instant::now());
        let job = move || {
            if queue_time.elapsed() > backend.config.read_timeout {
                return Err(RpcError::from_full_queue("the connection's queue of reads", RETRY_AFTER_MS));
            }
            job_client.check_share(Resource::ResponseBytes, 0)?;
            read(&backend)
        };
        self.read_pool.run_job(client, job).await
    }
}
