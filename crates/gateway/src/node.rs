//! A gateway or an archive as the RPC server sees it.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use mesa_api::{ChainEnd, DiskStatus, NodeStatus};
use mesa_guard::Guard;
use mesa_node::admission::{find_backlogged, find_urgent};
use mesa_node::api::{collect_process_status, request_proof};
use mesa_node::feed::BlockFeed;
use mesa_rpc::{Admission, FollowerSocket, Node, PendingStatus, Refusal, Unavailable};
use mesa_storage::{ChainStore, GenesisSnapshot, ReadLevel};
use mesa_types::masked_state::MaskedState;
use mesa_types::state::{AccountProof, ProofQuery};
use mesa_types::{AccountId, SequenceId, SetProof, Slot, TransactionId};
use parking_lot::Mutex;
use tokio::sync::Semaphore;

use crate::forwarding::Forwarding;
use crate::freshness::Freshness;
use crate::monitor::BlockMetrics;

pub(crate) struct GatewayNode {
    pub disk: Mutex<Option<DiskStatus>>,
    pub genesis_snapshot: GenesisSnapshot,
    pub guard: Arc<Guard>,
    pub store: Arc<ChainStore>,
    pub freshness: Arc<Freshness>,
    pub feed: Arc<BlockFeed>,
    /// `None` on an archive.
    pub forwarding: Option<Arc<Forwarding>>,
    pub block_metrics: BlockMetrics,
    pub proof_permits: Arc<Semaphore>,
}

impl Node for GatewayNode {
    fn submit(
        &self,
        transactions: &[Bytes],
        wait_for_predecessors: &dyn Fn(),
        refuses_gap: &dyn Fn(usize) -> bool,
    ) -> Vec<Result<Admission, Refusal>> {
        let refusal = match (&self.forwarding, self.get_chain_end(), self.freshness.check_readable()) {
            (None, None, _) => Refusal::ReadOnly,
            (None, Some(end), _) => Refusal::ChainEnded { successor: end.successor_chain_id },
            (Some(_), _, Err(cause)) => Refusal::Unavailable(cause),
            // A gateway that is cut off from the validators sends its clients to another one.
            (Some(_), ..) if !self.freshness.is_current() => Refusal::Unavailable(Unavailable::CatchingUp),
            (Some(forwarding), ..) => {
                let received_slot = Slot(self.freshness.received_slot.load(Ordering::Relaxed));
                return forwarding.forward_transactions(
                    transactions,
                    received_slot,
                    wait_for_predecessors,
                    refuses_gap,
                );
            }
        };
        vec![Err(refusal); transactions.len()]
    }

    fn is_congested(&self) -> bool {
        self.forwarding.as_ref().is_some_and(|forwarding| forwarding.pending.lock().is_congested())
    }

    fn find_backlogged(&self, transactions: &[Bytes]) -> Vec<bool> {
        let Some(forwarding) = &self.forwarding else { return vec![false; transactions.len()] };
        let pending = forwarding.pending.lock();
        find_backlogged(transactions, |envelope| pending.find_position(envelope))
    }

    fn find_urgent(&self, transactions: &[Bytes]) -> Vec<bool> {
        let Some(forwarding) = &self.forwarding else { return vec![false; transactions.len()] };
        let pending = forwarding.pending.lock();
        find_urgent(transactions, |envelope| pending.find_position(envelope))
    }

    fn find_pending(&self, id: &TransactionId) -> Option<PendingStatus> {
        self.forwarding.as_ref()?.pending.lock().find_status(id)
    }

    fn serve_follower(&self, socket: FollowerSocket) -> BoxFuture<'_, ()> {
        Box::pin(self.feed.serve_follower(socket, self))
    }

    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        Box::pin(async {
            self.freshness.check_readable()?;
            self.freshness.wait_for_barrier().await;
            Ok(())
        })
    }

    fn prove_account(&self, query: ProofQuery) -> BoxFuture<'_, Result<Option<AccountProof>, Unavailable>> {
        Box::pin(async move {
            self.freshness.check_readable()?;
            request_proof(&self.guard, &self.proof_permits, query).await
        })
    }

    fn find_masked_state(&self, state_hash: &mesa_types::Hash) -> Option<MaskedState> {
        self.guard.find_masked_state(state_hash)
    }

    fn read_genesis_balance(&self, account: AccountId) -> mesa_storage::Result<Option<u64>> {
        self.genesis_snapshot.read_balance(account)
    }

    fn read_genesis_nonce(&self, sequence: SequenceId) -> mesa_storage::Result<u64> {
        self.genesis_snapshot.read_nonce(sequence)
    }

    fn check_readable(&self) -> Result<(), Unavailable> {
        self.freshness.check_readable()
    }

    fn list_set_proofs(&self, first_number: u32) -> Vec<Arc<SetProof>> {
        self.freshness.sets.list_proofs(first_number)
    }

    fn get_chain_end(&self) -> Option<&ChainEnd> {
        self.freshness.chain_end.get()
    }

    fn get_status(&self) -> NodeStatus {
        let (guard, halt_reason) = (self.guard.get_status(), self.freshness.get_halt_reason().cloned());
        NodeStatus {
            is_archive: self.forwarding.is_none(),
            is_gateway: self.forwarding.is_some(),
            pending_transaction_count: (self.forwarding.as_ref())
                .map_or(0, |forwarding| forwarding.pending.lock().count_transactions() as u64),
            successor_chain_id: self.get_chain_end().map(|end| end.successor_chain_id),
            disk: *self.disk.lock(),
            halt_reason,
            current_slot: self.store.get_position(ReadLevel::Confirmed).slot,
            ..collect_process_status(&guard, crate::monitor::get_gateway_condition(self))
        }
    }
}
