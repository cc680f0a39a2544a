//! The validator as the RPC server sees it.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use mesa_api::NodeStatus;
use mesa_guard::Guard;
use mesa_rpc::{Admission, Node, PendingStatus, Refusal, RpcConfig, Unavailable};
use mesa_storage::{ChainStore, GenesisSnapshot, ReadLevel};
use mesa_types::state::AccountProof;
use mesa_types::{AccountId, ChainId, SequenceId, SetProof, Slot, TransactionId, ValidatorId};
use tokio::sync::{Semaphore, oneshot};

use crate::admission::{OVERLOADED, admit_transactions};
use crate::execution::Execution;
use crate::health::Health;
use crate::mempool_service::MempoolHandle;
use crate::node_parts::NodeSettings;
use crate::read_barrier::ReadBarriers;
use crate::routing::PeerSender;

/// Proofs share the guard's queue with blocks, so only this many may wait in it.
pub const MAX_QUEUED_PROOFS: usize = 256;
/// A validator is stale after this many window timeouts without a confirmed block.
const STALE_WINDOW_TIMEOUTS: u32 = 10;

/// Returns `[tuning.rpc]` with the values that derive from the genesis and the core count.
pub fn build_rpc_config(settings: &NodeSettings<'_>) -> RpcConfig {
    let NodeSettings { tuning, genesis, .. } = settings;
    RpcConfig {
        submission_threads: tuning.get_core_count().div_ceil(4),
        read_timeout: mesa_api::limits::compute_read_timeout(genesis.slot_duration_ms),
        stall_timeout: Duration::from_millis(genesis.window_timeout_ms) * STALE_WINDOW_TIMEOUTS,
        ..tuning.rpc.clone()
    }
}

/// Asks `guard` for a proof of `account`, unless `permits` are exhausted.
pub async fn request_proof(
    guard: &Guard,
    permits: &Arc<Semaphore>,
    account: AccountId,
) -> Result<Option<AccountProof>, Unavailable> {
    let permit = permits.clone().try_acquire_owned().map_err(|_| OVERLOADED)?;
    let (sender, receiver) = oneshot::channel();
    let reply = move |proof| drop((sender.send(proof), permit));
    guard.prove_account(account, reply).map_err(|_| OVERLOADED)?;
    receiver.await.map_err(|_| OVERLOADED)
}

pub(crate) struct ValidatorNode {
    pub chain_id: ChainId,
    pub validator: ValidatorId,
    pub store: Arc<ChainStore>,
    pub genesis_snapshot: GenesisSnapshot,
    pub mempool: MempoolHandle,
    pub metrics: Arc<crate::metrics::Metrics>,
    pub execution: Execution,
    pub served_check: crate::served_check::ServedCheck,
    pub health: Arc<Health>,
    #[cfg(feature = "fault-injection")]
    pub inbox: crate::inbox::Inbox,
    pub peer_sender: PeerSender,
    pub membership: Arc<crate::membership::Membership>,
    pub read_barriers: Arc<ReadBarriers>,
    pub archive_watch: Arc<crate::archive_watch::ArchiveWatch>,
    pub proof_permits: Arc<Semaphore>,
}

impl ValidatorNode {
    /// Returns the validator set of the confirmed slot.
    pub fn get_committee(&self) -> Arc<mesa_crypto::Committee> {
        self.membership.identity.sets.get_committee(self.get_confirmed_slot())
    }

    pub fn get_confirmed_slot(&self) -> Slot {
        self.store.get_position(ReadLevel::Confirmed).slot
    }
}

impl Node for ValidatorNode {
    fn submit(&self, transactions: &[Bytes]) -> Vec<Result<Admission, Refusal>> {
        let (start, slot) = (std::time::Instant::now(), self.get_confirmed_slot());
        let leaving = self.membership.is_leaving(slot).then_some(Unavailable::Leaving);
        if let Some(cause) = leaving.or_else(|| self.health.check_writable(slot).err()) {
            return vec![Err(Refusal::Unavailable(cause)); transactions.len()];
        }
        let results =
            admit_transactions(&self.get_committee(), &self.store, &self.mempool.outbox, transactions);
        self.metrics.latency.sample_admissions(&results, start);
        self.mempool.notify_submitted();
        results
    }

    fn find_pending(&self, id: &TransactionId) -> Option<PendingStatus> {
        let pending = self.mempool.outbox.lock().find_pending(id)?;
        Some(PendingStatus { missing_nonce: pending.missing_nonce })
    }

    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        Box::pin(async {
            self.health.check_barrier_reachable()?;
            self.read_barriers.wait_for_barrier().await
        })
    }

    fn prove_account(&self, account: AccountId) -> BoxFuture<'_, Result<Option<AccountProof>, Unavailable>> {
        Box::pin(async move {
            self.health.check_writable(self.get_confirmed_slot())?;
            request_proof(&self.execution.guard, &self.proof_permits, account).await
        })
    }

    fn read_genesis_balance(&self, account: AccountId) -> mesa_storage::Result<Option<u64>> {
        self.genesis_snapshot.read_balance(account)
    }

    fn read_genesis_nonce(&self, sequence: SequenceId) -> mesa_storage::Result<u64> {
        self.genesis_snapshot.read_nonce(sequence)
    }

    fn check_readable(&self) -> Result<(), Unavailable> {
        self.health.check_writable(self.get_confirmed_slot())
    }

    fn list_set_proofs(&self, first_number: u32) -> Vec<Arc<SetProof>> {
        self.membership.identity.sets.list_proofs(first_number)
    }

    fn sign_height(&self, digest: &[u8; 32]) -> Option<mesa_types::Signature> {
        let key = self.membership.identity.keys.get_signing_key();
        Some(key.sign_digest(mesa_types::SigningDomain::Height, digest))
    }

    fn get_status(&self) -> NodeStatus {
        crate::status::collect_status(self)
    }
}
