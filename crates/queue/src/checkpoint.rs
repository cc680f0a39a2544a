//! Stops the queue if its store has lost an executed transaction, as after a restore from a backup.
//!
//! All transactions of a store have its salt. The checkpoint is the wallet's nonce up to which the store is known to have
//! each executed one. A new dispatcher proves the later nonces before it signs.

use std::convert::Infallible;
use std::time::Duration;

use futures_util::future::try_join_all;
use mesa_client::api::{Commitment, ErrorCode};
use mesa_client::{Resolution, Wallet};
use mesa_types::{TransactionId, is_trade_nonce};
use parking_lot::Mutex;

use crate::progress::Progress;
use crate::round::{Resolutions, decode_transaction};
use crate::store::Ending;
use crate::{QueueError, Worker};

const CONCURRENT_PROOFS: usize = 256;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

async fn check_ids(worker: &Worker, executed_ids: &[TransactionId]) -> Result<(), QueueError> {
    let Some(transaction_id) = worker.store.find_missing_id(executed_ids).await? else { return Ok(()) };
    worker.store.stop_queue(transaction_id).await?;
    worker.store.clear_last_binding();
    Err(QueueError::StoreIncomplete { transaction_id })
}

/// Stops the queue if one of `nonces` was consumed by a transaction with `salt` that the store lacks.
async fn check_nonces(worker: &Worker, salt: u32, nonces: &[u64]) -> Result<(), QueueError> {
    let (client, wallet) = (worker.wallet.get_client(), worker.wallet.get_id());
    for nonces in nonces.chunks(CONCURRENT_PROOFS) {
        let proofs = nonces.iter().map(|nonce| client.get_verified_nonce_transaction(wallet, *nonce));
        let mut transactions = try_join_all(proofs).await.map_err(|error| match error.get_code() {
            Some(ErrorCode::HistoryUnavailable) => QueueError::from_store(format!(
                "it cannot be checked against the wallet's transactions from nonce {} ({error}); list an archive or, if \
                 the store has lost no commit, call resume_store",
                nonces[0]
            )),
            _ => error.into(),
        })?;
        transactions.retain(|transaction| transaction.get_salt() == Some(salt));
        check_ids(worker, &Vec::from_iter(transactions.iter().map(|transaction| transaction.id))).await?;
    }
    Ok(())
}

/// Checks the nonces from the checkpoint on, and returns the store's salt.
pub(crate) async fn check_store(
    worker: &Worker,
    wallet: &Wallet,
    progress: &Mutex<Progress>,
) -> Result<u32, QueueError> {
    let store = &worker.store;
    let mut chain_nonce = wallet.read_wallet_nonce().await?;
    let (salt, checked_nonce) = store.open_checkpoint(chain_nonce).await?;
    if let Some(binding) = store.get_last_binding()
        && store.find_missing_id(&[binding.transaction_id]).await?.is_some()
    {
        // It may be pending. A worker of 0.4.0 also deletes a transaction that cannot execute.
        let transaction = decode_transaction(wallet, &binding)?;
        if let Resolution::Executed(_) =
            wallet.cancel_transaction(&transaction, Commitment::Finalized).await?
        {
            check_ids(worker, &[transaction.id]).await?;
        }
        store.clear_last_binding();
        chain_nonce = wallet.read_wallet_nonce().await?;
    }
    for start in (checked_nonce..chain_nonce).step_by(CONCURRENT_PROOFS) {
        let end = chain_nonce.min(start + CONCURRENT_PROOFS as u64);
        check_nonces(worker, salt, &Vec::from_iter(start..end)).await?;
        store.raise_checkpoint(&worker.lease_token, end).await?;
        let mut progress = progress.lock();
        progress.finish_step();
        progress.start_step();
    }
    Ok(salt)
}

/// Checks the transactions that superseded those of `resolutions`, and returns the checkpoint after them. One of them can
/// come from a worker that still runs on another copy of the store.
pub(crate) async fn check_rounds(
    worker: &Worker,
    salt: u32,
    resolutions: &Resolutions,
) -> Result<u64, QueueError> {
    let (mut checked_nonce, mut superseded_nonces) = (0, Vec::new());
    for (binding, ending) in resolutions {
        let nonce = decode_transaction(&worker.wallet, binding)?.envelope.nonce;
        match ending {
            Ending::Executed(_) if !is_trade_nonce(nonce) => checked_nonce = checked_nonce.max(nonce + 1),
            Ending::Excluded { is_superseded: true, .. } => superseded_nonces.push(nonce),
            _ => {}
        }
    }
    check_nonces(worker, salt, &superseded_nonces).await.map(|()| checked_nonce)
}

/// Only this worker signs for the store during its lease, so other payers' nonces need no proof.
pub(crate) async fn follow_other_payers(worker: &Worker) -> Result<Infallible, QueueError> {
    loop {
        tokio::time::sleep(CHECKPOINT_INTERVAL).await;
        // After a failure, the next dispatcher proves more nonces.
        if let Ok(nonce) = worker.wallet.read_wallet_nonce().await {
            worker.store.raise_checkpoint(&worker.lease_token, nonce).await.ok();
        }
    }
}
