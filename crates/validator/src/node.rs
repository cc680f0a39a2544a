//! The validator as the RPC server sees it.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use mesa_api::{DiskStatus, NodeStatus};
use mesa_node::api::request_proof;
use mesa_rpc::{Admission, Node, PendingStatus, Refusal, Unavailable};
use mesa_storage::{ChainStore, DiskSpace, GenesisSnapshot, ReadLevel};
use mesa_types::masked_state::MaskedState;
use mesa_types::state::{AccountProof, ProofQuery};
use mesa_types::{AccountId, ChainId, SequenceId, SetProof, Slot, TransactionId, ValidatorId};
use tokio::sync::Semaphore;

use crate::admission::{admit_transactions, find_backlogged, find_urgent};
use crate::execution::Execution;
use crate::health::Health;
use crate::mempool_service::MempoolHandle;
use crate::read_barrier::ReadBarriers;
use crate::routing::PeerSender;

pub(crate) struct ValidatorNode {
    pub chain_id: ChainId,
    pub validator: ValidatorId,
    pub store: Arc<ChainStore>,
    pub genesis_snapshot: GenesisSnapshot,
    pub mempool: MempoolHandle,
    pub metrics: Arc<crate::metrics::Metrics>,
    pub execution: Execution,
    pub served_check: crate::served_check::ServedCheck,
    pub feed: Arc<mesa_node::feed::BlockFeed>,
    pub health: Arc<Health>,
    #[cfg(feature = "fault-injection")]
    pub inbox: crate::inbox::Inbox,
    pub peer_sender: PeerSender,
    pub membership: Arc<crate::membership::Membership>,
    pub read_barriers: Arc<ReadBarriers>,
    pub archive_watch: Arc<crate::archive_watch::ArchiveWatch>,
    pub min_free_disk_bytes: Option<u64>,
    pub proof_permits: Arc<Semaphore>,
}

impl ValidatorNode {
    /// Returns the validator set of the confirmed slot.
    pub fn get_committee(&self) -> Arc<mesa_crypto::Committee> {
        self.membership.identity.sets.get_committee(self.get_confirmed_slot())
    }

    /// Whether the disk had less free space than its reserve, when that was last measured.
    pub fn is_below_disk_reserve(&self) -> bool {
        self.health.get_disk_status().is_some_and(|DiskStatus { size_bytes, available_bytes, .. }| {
            DiskSpace { size_bytes, available_bytes }.is_below_reserve(self.min_free_disk_bytes, 0)
        })
    }

    pub fn get_confirmed_slot(&self) -> Slot {
        self.store.get_position(ReadLevel::Confirmed).slot
    }
}

impl Node for ValidatorNode {
    fn submit(
        &self,
        transactions: &[Bytes],
        wait_for_predecessors: &dyn Fn(),
        _refuses_gap: &dyn Fn(usize) -> bool,
    ) -> Vec<Result<Admission, Refusal>> {
        let (start, slot) = (std::time::Instant::now(), self.get_confirmed_slot());
        let leaving = self.membership.is_leaving(slot).then_some(Unavailable::Leaving);
        let disk_full = self.is_below_disk_reserve().then_some(Unavailable::DiskFull);
        if let Some(cause) = leaving.or_else(|| self.health.check_writable(slot).err()).or(disk_full) {
            return vec![Err(Refusal::Unavailable(cause)); transactions.len()];
        }
        let results = admit_transactions(
            &self.get_committee(),
            &self.store,
            &self.mempool.outbox,
            transactions,
            wait_for_predecessors,
        );
        self.metrics.latency.sample_admissions(&results, start);
        self.mempool.notify_submitted();
        results
    }

    fn is_congested(&self) -> bool {
        self.mempool.outbox.lock().is_congested()
    }

    fn find_backlogged(&self, transactions: &[Bytes]) -> Vec<bool> {
        let outbox = self.mempool.outbox.lock();
        find_backlogged(transactions, |envelope| outbox.find_position(envelope))
    }

    fn find_urgent(&self, transactions: &[Bytes]) -> Vec<bool> {
        let outbox = self.mempool.outbox.lock();
        find_urgent(transactions, |envelope| outbox.find_position(envelope))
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

    fn prove_account(&self, query: ProofQuery) -> BoxFuture<'_, Result<Option<AccountProof>, Unavailable>> {
        Box::pin(async move {
            self.health.check_writable(self.get_confirmed_slot())?;
            request_proof(&self.execution.guard, &self.proof_permits, query).await
        })
    }

    fn find_masked_state(&self, state_hash: &mesa_types::Hash) -> Option<MaskedState> {
        self.execution.guard.find_masked_state(state_hash)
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

    fn sign_response(&self, digest: &[u8; 32]) -> Option<mesa_api::Attestation> {
        let key = self.membership.identity.keys.get_signing_key();
        let signature = key.sign_digest(mesa_types::SigningDomain::Response, digest);
        Some(mesa_api::Attestation { validator: self.validator, signature })
    }

    fn serve_follower(&self, socket: mesa_rpc::FollowerSocket) -> BoxFuture<'_, ()> {
        Box::pin(self.feed.serve_follower(socket, self))
    }

    fn get_status(&self) -> NodeStatus {
        crate::status::collect_status(self)
    }
}
