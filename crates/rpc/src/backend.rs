//! The state that all connections share, and the waits that reads have in common.

use std::sync::Arc;

use mesa_api::{Commitment, Context, ErrorCode, ReadOptions, RpcError};
use mesa_storage::{ChainPosition, ChainStore, ReadLevel, StorageError};
use mesa_types::{ChainId, Genesis};
use tokio::sync::{Semaphore, watch};

use crate::admission::AdmissionQueue;
use crate::outbox::ResponseBudget;
use crate::topics::BlockCache;
use crate::tracker::Tracker;
use crate::{Node, RpcConfig, Unavailable};

/// The retry hint of the server's own `overloaded` errors.
pub(crate) const RETRY_AFTER_MS: u64 = 100;

pub(crate) type RpcResult<T> = Result<T, RpcError>;

pub(crate) struct Backend {
    pub config: RpcConfig,
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub store: Arc<ChainStore>,
    pub node: Arc<dyn Node>,
    pub tracker: Tracker,
    pub admission_queue: AdmissionQueue,
    pub block_cache: BlockCache,
    pub confirmed_tip: watch::Sender<ChainPosition>,
    pub finalized_tip: watch::Sender<ChainPosition>,
    pub request_bytes: Arc<Semaphore>,
    pub response_budget: ResponseBudget,
    pub history_reads: Arc<Semaphore>,
    pub subscriptions: Arc<Semaphore>,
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

pub(crate) fn convert_storage_error(error: StorageError) -> RpcError {
    if matches!(error, StorageError::HistoryUnavailable { .. }) {
        return RpcError::new(ErrorCode::HistoryUnavailable, error.to_string());
    }
    tracing::error!(%error, "an RPC read failed");
    RpcError::new(ErrorCode::InternalError, "the validator cannot read its storage; its log has the cause")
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

    /// Waits until the store reflects every slot that was finalized anywhere before the first poll.
    pub async fn wait_for_barrier(&self) -> RpcResult<()> {
        self.node.check_readable()?;
        let result = tokio::time::timeout(self.config.read_timeout, self.node.wait_for_read_barrier()).await;
        Ok(result.unwrap_or(Err(Unavailable::QuorumUnavailable))?)
    }

    /// Waits until the store may answer a read with `options`.
    pub async fn wait_until_readable(&self, options: ReadOptions) -> RpcResult<()> {
        let ReadOptions { commitment, min_context_slot } = options;
        let Some(min_slot) = min_context_slot else {
            return if commitment == Commitment::Finalized {
                self.wait_for_barrier().await
            } else {
                Ok(self.node.check_readable()?)
            };
        };
        if self.get_context(commitment).slot >= min_slot {
            return Ok(());
        }
        let wait = self.wait_for_tip(commitment, |tip| tip.slot >= min_slot);
        tokio::time::timeout(self.config.read_timeout, wait).await.map(drop).map_err(|_| {
            let slot = self.get_context(commitment).slot;
            RpcError::from_values(
                ErrorCode::Timeout,
                &format!("the {commitment} slot"),
                slot,
                "at least",
                min_slot,
            )
        })
    }

    /// Runs a read that may use the disk or scan a table, on a limited number of threads.
    pub async fn run_blocking<T: Send + 'static>(
        self: &Arc<Self>,
        read: impl FnOnce(&Self) -> RpcResult<T> + Send + 'static,
    ) -> RpcResult<T> {
        let permit =
            tokio::time::timeout(self.config.read_timeout, self.history_reads.clone().acquire_owned())
                .await
                .map_err(|_| RpcError::from_full_queue("the queue of history reads", RETRY_AFTER_MS))?;
        if self.response_budget.is_exhausted() {
            return Err(RpcError::from_full_queue("the response buffer", RETRY_AFTER_MS));
        }
        let backend = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            read(&backend)
        });
        task.await.map_err(|error| RpcError::new(ErrorCode::InternalError, error.to_string()))?
    }
}
