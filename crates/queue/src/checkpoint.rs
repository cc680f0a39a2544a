//! Stops the queue if its store has lost an executed transaction, as after a restore from a backup.
//!
//! All transactions of a store have its marker. The checkpoint is the wallet's nonce up to which the store is known to have
//! each executed one. A new dispatcher proves the later nonces before it signs.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use futures_util::future::try_join_all;
use mesa_client::api::Commitment;
use mesa_client::{Resolution, Wallet};
use mesa_types::{TransactionId, is_trade_nonce};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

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

/// Stops the queue if one of `nonces` was consumed by a transaction with `marker` that the store lacks. It skips pruned
/// transactions, which are no evidence of a restore. Returns the number of pruned ones at the start of `nonces`.
async fn check_nonces(worker: &Worker, marker: u32, nonces: &[u64]) -> Result<u64, QueueError> {
    let mut is_pruned = Vec::new();
    let (client, wallet) = (worker.wallet.get_client(), worker.wallet.get_id());
    for nonces in nonces.chunks(CONCURRENT_PROOFS) {
        let proofs = nonces.iter().map(|nonce| client.get_verified_nonce_transaction(wallet, *nonce));
        let transactions = try_join_all(proofs).await?;
        if let Some(index) = transactions.iter().position(Option::is_none) {
            tracing::warn!(
                nonce = nonces[index],
                "the payment queue's restore check skips pruned transactions"
            );
        }
        let marked = transactions.iter().flatten().filter(|transaction| transaction.has_marker(marker));
        check_ids(worker, &Vec::from_iter(marked.map(|transaction| transaction.id))).await?;
        is_pruned.extend(transactions.iter().map(Option::is_none));
    }
    Ok(is_pruned.into_iter().take_while(|is_pruned| *is_pruned).count() as u64)
}

/// Returns a nonce of `range`, or its end, below which `range` is pruned. Nodes prune oldest first, so samples suffice. A
/// frozen node delays each set of lookups by a call's timeout.
async fn skip_pruned_nonces(
    worker: &Worker,
    marker: u32,
    mut range: Range<u64>,
    report_progress: &impl Fn(),
) -> Result<u64, QueueError> {
    let mut stride = range.end - range.start;
    while stride > CONCURRENT_PROOFS as u64 {
        report_progress();
        stride = stride.div_ceil(CONCURRENT_PROOFS as u64);
        let samples = (range.start + stride - 1..range.end).step_by(stride as usize).take(CONCURRENT_PROOFS);
        range.start += stride * check_nonces(worker, marker, &Vec::from_iter(samples)).await?;
    }
    Ok(range.start)
}

/// Checks the nonces from the checkpoint up to `chain_nonce`, and raises the checkpoint. It returns early once a chunk ends
/// after `deadline`. Returns the store's marker.
async fn advance_checkpoint(
    worker: &Worker,
    chain_nonce: u64,
    deadline: Option<Instant>,
    report_progress: impl Fn(),
) -> Result<u32, QueueError> {
    let (marker, mut start) = worker.store.open_checkpoint(chain_nonce).await?;
    while start < chain_nonce {
        let mut end = chain_nonce.min(start + CONCURRENT_PROOFS as u64);
        if check_nonces(worker, marker, &Vec::from_iter(start..end)).await? == end - start {
            end = Box::pin(skip_pruned_nonces(worker, marker, end..chain_nonce, &report_progress)).await?;
        }
        worker.store.raise_checkpoint(&worker.get_lease_token(), end).await?;
        report_progress();
        if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
            break;
        }
        start = end;
    }
    Ok(marker)
}

/// Checks the nonces from the checkpoint on, and returns the store's marker. `signing_nonce` is the proven nonce with
/// which `wallet` started.
pub(crate) async fn check_store(
    worker: &Worker,
    wallet: &Wallet,
    signing_nonce: u64,
    progress: &Mutex<Progress>,
) -> Result<u32, QueueError> {
    let store = &worker.store;
    let mut chain_nonce = wallet.read_wallet_nonce().await?;
    // `stop_queue` needs the checkpoint, which a backup from release 0.4.0 lacks.
    store.open_checkpoint(chain_nonce).await?;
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
    if !is_trade_nonce(signing_nonce) {
        // A node can replay an old proof, and the first execution raises the checkpoint above `signing_nonce`.
        chain_nonce = chain_nonce.max(signing_nonce);
    }
    let report_progress = || {
        let mut progress = progress.lock();
        progress.finish_step();
        progress.start_step();
    };
    advance_checkpoint(worker, chain_nonce, None, report_progress).await
}

/// Checks the transactions that superseded those of `resolutions`, and returns the checkpoint after them. One of them can
/// come from a worker that still runs on another copy of the store.
pub(crate) async fn check_rounds(
    worker: &Worker,
    marker: u32,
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
    check_nonces(worker, marker, &superseded_nonces).await.map(|_| checked_nonce)
}

/// Raises the checkpoint over other payers' nonces. Only this worker signs for the store during its lease, so they need
/// a proof only until each forgotten transaction of an earlier lease has executed or expired.
pub(crate) async fn follow_other_payers(worker: &Worker) -> Result<Infallible, QueueError> {
    let expiry_time = Instant::now() + worker.wallet.get_client().get_options().transaction_lifetime;
    // A busy payer outruns the proofs, and the next dispatcher would have to prove the backlog before it signs.
    let deadline = expiry_time + 2 * CHECKPOINT_INTERVAL;
    let mut needs_proofs = true;
    loop {
        sleep(CHECKPOINT_INTERVAL).await;
        let has_expired = Instant::now() >= expiry_time;
        // After a failure, the next iteration or the next dispatcher covers more nonces.
        let Ok(nonce) = worker.wallet.read_wallet_nonce().await else { continue };
        if needs_proofs {
            let result = Box::pin(advance_checkpoint(worker, nonce, Some(deadline), || ())).await;
            needs_proofs = result.is_err() || (!has_expired && Instant::now() < deadline);
        } else {
            worker.store.raise_checkpoint(&worker.get_lease_token(), nonce).await.ok();
        }
    }
}
