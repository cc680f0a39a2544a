//! The validator as the RPC server sees it.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use mesa_api::{NodeStatus, Readiness};
use mesa_rpc::{Admission, Node, PendingTransaction, Refusal, Unavailable};
use mesa_storage::{ChainStore, ReadLevel};
use mesa_types::state::AccountProof;
use mesa_types::{AccountId, ChainId, Slot, TransactionId, ValidatorId};
use tokio::sync::{Semaphore, oneshot};

use crate::admission::{OVERLOADED, admit_transactions};
use crate::execution::Execution;
use crate::health::Health;
use crate::mempool_service::MempoolHandle;
use crate::read_barrier::ReadBarriers;
use crate::routing::Router;

/// Proofs share the guard's queue with blocks, so only this many may wait in it.
pub(crate) const MAX_QUEUED_PROOFS: usize = 256;

pub(crate) struct ValidatorNode {
    pub chain_id: ChainId,
    pub validator: ValidatorId,
    pub store: Arc<ChainStore>,
    pub mempool: MempoolHandle,
    pub execution: Execution,
    pub health: Arc<Health>,
    #[cfg(feature = "fault-injection")]
    pub inbox: crate::inbox::Inbox,
    pub router: Router,
    pub read_barriers: Arc<ReadBarriers>,
    pub proof_permits: Arc<Semaphore>,
}

impl ValidatorNode {
    pub fn get_confirmed_slot(&self) -> Slot {
        self.store.get_position(ReadLevel::Confirmed).slot
    }
}

impl Node for ValidatorNode {
    fn submit(&self, transactions: &[Bytes]) -> Vec<Result<Admission, Refusal>> {
        if let Err(cause) = self.health.check_writable(self.get_confirmed_slot()) {
            return vec![Err(Refusal::Unavailable(cause)); transactions.len()];
        }
        let results = admit_transactions(&self.chain_id, &self.store, &self.mempool.outbox, transactions);
        self.mempool.notify_submitted();
        results
    }

    fn find_pending(&self, id: &TransactionId) -> Option<PendingTransaction> {
        let pending = self.mempool.outbox.lock().find_pending(id)?;
        Some(PendingTransaction { missing_nonce: pending.missing_nonce })
    }

    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        Box::pin(self.read_barriers.wait_for_barrier())
    }

    fn prove_account(&self, account: AccountId) -> BoxFuture<'_, Result<Option<AccountProof>, Unavailable>> {
        Box::pin(async move {
            self.health.check_writable(self.get_confirmed_slot())?;
            let permit = self.proof_permits.clone().try_acquire_owned().map_err(|_| OVERLOADED)?;
            let (sender, receiver) = oneshot::channel();
            let reply = move |proof| drop((sender.send(proof), permit));
            self.execution.guard.prove_account(account, reply).map_err(|_| OVERLOADED)?;
            receiver.await.map_err(|_| OVERLOADED)
        })
    }

    fn check_readable(&self) -> Result<(), Unavailable> {
        match self.health.get_readiness(self.get_confirmed_slot()) {
            Readiness::CatchingUp => Err(Unavailable::CatchingUp),
            Readiness::Ready | Readiness::Halted => Ok(()),
        }
    }

    fn get_status(&self) -> NodeStatus {
        crate::status::collect_status(self)
    }
}
