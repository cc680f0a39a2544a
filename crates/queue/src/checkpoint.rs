//! Stops the queue if its store has lost an executed transaction, as after a restore from a backup.
//!
//! All transactions of a store have its marker. The checkpoint is the wallet's nonce up to which the store is known to have
//! each executed one. A payment is sent, and the checkpoint is raised, past an unproven nonce only if that nonce follows the
//! lease's barrier and the lease has not lapsed since the last check. The barrier is the lease's first executed transaction.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::try_join_all;
use mesa_client::api::{Commitment, ReadOptions};
use mesa_client::{Resolution, SignedTransaction, Wallet};
use mesa_types::{Instruction, TransactionId, is_trade_nonce};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use crate::progress::Progress;
use crate::round::{
    Group, Resolutions, decode_transaction, decode_transactions, increase_noop_count, resolve_bindings,
    sign_groups, submit_bindings,
};
use crate::store::{Ending, Store};
use crate::{QueueError, Worker};

const CONCURRENT_PROOFS: usize = 256;
const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(5);

/// Cancels each open transaction that has one of `paid_ids` and can still execute, because the next dispatcher would send
/// it. That dispatcher records its end, and signs its other payments again.
pub(crate) async fn cancel_paid_transactions(
    wallet: &Wallet,
    store: &Store,
    paid_ids: &BTreeSet<&str>,
) -> Result<(), QueueError> {
    let mut bindings = store.read_open_bindings().await?;
    bindings.retain(|binding| binding.payment_ids.iter().any(|id| paid_ids.contains(id.as_str())));
    if bindings.is_empty() {
        return Ok(());
    }
    let slot = wallet.refresh_nonce(ReadOptions::CONFIRMED).await?.context.slot;
    let chain_nonce = wallet.read_wallet_nonce().await?;
    let mut transactions = decode_transactions(wallet, &bindings)?;
    // The others need no proof, and their history may be pruned.
    transactions
        .retain(|item| item.envelope.nonce >= chain_nonce && item.envelope.expiry.get_last_slot() > slot);
    if !transactions.is_empty() {
        wallet.cancel_transactions(&transactions, Commitment::Finalized).await?;
    }
    Ok(())
}

async fn check_ids(worker: &Worker, executed_ids: &[TransactionId]) -> Result<(), QueueError> {
    let Some(transaction_id) = worker.store.find_missing_id(executed_ids).await? else { return Ok(()) };
    worker.store.stop_queue(transaction_id).await?;
    worker.store.clear_last_binding();
    Err(QueueError::StoreIncomplete { transaction_id })
}

/// Returns the transaction that consumed each of `nonces`, or `None` for a pruned one. A node with a rate limit may supply
/// only some within `retry_timeout`, so the others are looked up again until a pass finds none.
async fn prove_transactions(
    wallet: &Wallet,
    nonces: &[u64],
) -> Result<Vec<Option<SignedTransaction>>, QueueError> {
    let mut transactions = vec![None; nonces.len()];
    loop {
        let missing = nonces.iter().zip(&mut transactions).filter(|(_, transaction)| transaction.is_none());
        let lookups = Vec::from_iter(missing.map(|(nonce, transaction)| async move {
            *transaction =
                wallet.get_client().get_verified_nonce_transaction(wallet.get_id(), *nonce).await?;
            Ok::<_, QueueError>(transaction.is_some())
        }));
        if !try_join_all(lookups).await?.contains(&true) {
            return Ok(transactions);
        }
    }
}

/// Stops the queue if one of `nonces` was consumed by a transaction with `marker` that the store lacks. It skips pruned
/// transactions, which are no evidence of a restore. Returns the number of pruned ones at the start of `nonces`.
async fn check_nonces(worker: &Worker, marker: u32, nonces: &[u64]) -> Result<u64, QueueError> {
    let mut is_pruned = Vec::new();
    for nonces in nonces.chunks(CONCURRENT_PROOFS) {
        let transactions = prove_transactions(&worker.wallet, nonces).await?;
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

/// The restore check of one lease.
pub(crate) struct StoreCheck<'a> {
    worker: &'a Worker,
    /// It signs with the store's marker.
    pub wallet: Arc<Wallet>,
    marker: u32,
    progress: &'a Mutex<Progress>,
    /// Locked during [`Self::verify_store`].
    has_barrier: tokio::sync::Mutex<bool>,
}

impl<'a> StoreCheck<'a> {
    /// Resolves what earlier dispatchers have left, and checks the nonces from the checkpoint on.
    pub(crate) async fn start_check(
        worker: &'a Worker,
        mut wallet: Wallet,
        progress: &'a Mutex<Progress>,
    ) -> Result<Self, QueueError> {
        let store = &worker.store;
        let mut chain_nonce = wallet.read_wallet_nonce().await?;
        let marker = store.open_checkpoint(chain_nonce).await?;
        wallet.set_marker(marker);
        let check = Self { worker, wallet: wallet.into(), marker, progress, has_barrier: false.into() };
        let (wallet, bindings) = (&check.wallet, store.read_open_bindings().await?);
        // Resolving sends them, and their worker may have ended before its check after a lapse.
        if decode_transactions(wallet, &bindings)?.iter().any(|item| item.envelope.nonce >= chain_nonce) {
            check.advance_checkpoint(chain_nonce, None, || check.report_progress()).await?;
        }
        if !bindings.is_empty() {
            let resolutions = resolve_bindings(wallet, bindings).await?;
            store.record_resolutions(&worker.get_lease_token(), &resolutions, 0).await?;
            chain_nonce = wallet.read_wallet_nonce().await?;
        }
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
        // A long backlog gets its barrier first, because a busy payer extends it during the proofs.
        if !check.advance_checkpoint(chain_nonce, Some(Instant::now()), || check.report_progress()).await? {
            check.verify_store(None).await?;
        }
        Ok(check)
    }

    fn report_progress(&self) {
        let mut progress = self.progress.lock();
        progress.finish_step();
        progress.start_step();
    }

    /// Checks the nonces from the checkpoint up to `chain_nonce`, and raises the checkpoint. Returns false if some remain
    /// after a chunk that ends after `deadline`. Each chunk calls `report_progress`.
    async fn advance_checkpoint(
        &self,
        chain_nonce: u64,
        deadline: Option<Instant>,
        report_progress: impl Fn(),
    ) -> Result<bool, QueueError> {
        let (worker, marker) = (self.worker, self.marker);
        let mut start = worker.store.read_checkpoint().await?;
        while start < chain_nonce {
            let mut end = chain_nonce.min(start + CONCURRENT_PROOFS as u64);
            if Box::pin(check_nonces(worker, marker, &Vec::from_iter(start..end))).await? == end - start {
                end =
                    Box::pin(skip_pruned_nonces(worker, marker, end..chain_nonce, &report_progress)).await?;
            }
            worker.store.raise_checkpoint(&worker.get_lease_token(), end).await?;
            report_progress();
            start = end;
            if deadline.is_some_and(|deadline| Instant::now() >= deadline) {
                break;
            }
        }
        Ok(start >= chain_nonce)
    }

    /// Ensures that the store has each executed transaction of other leases. It does no I/O unless the lease lacks its
    /// barrier or has lapsed. Returns whether it sent the barrier, and so `first_group`, if there is one.
    pub(crate) async fn verify_store(&self, first_group: Option<&Group>) -> Result<bool, QueueError> {
        let mut has_barrier = self.has_barrier.lock().await;
        let (needs_barrier, has_lapsed) = (!*has_barrier, self.progress.lock().take_lapse());
        if needs_barrier || has_lapsed {
            self.progress.lock().start_step();
            let min_nonce = if needs_barrier { Box::pin(self.send_barrier(first_group)).await? } else { 0 };
            let chain_nonce = self.wallet.read_wallet_nonce().await?.max(min_nonce);
            self.advance_checkpoint(chain_nonce, None, || self.report_progress()).await?;
            self.progress.lock().finish_step();
            *has_barrier = true;
        }
        Ok(needs_barrier)
    }

    /// Sends one round at a time until a transaction executes, and returns the nonce after it. A node can replay the proof of
    /// an old nonce, but not that of a new transaction. Only the first round has `first_group`, and the others have `noop`s.
    async fn send_barrier(&self, mut first_group: Option<&Group>) -> Result<u64, QueueError> {
        let (worker, token, mut noop_count) = (self.worker, self.worker.get_lease_token(), 1);
        loop {
            let (start_time, has_payments) = (Instant::now(), first_group.is_some());
            self.progress.lock().start_step();
            let groups = match first_group.take() {
                Some(group) => vec![group.clone()],
                None => {
                    // The `noop`s must outnumber the nonces that others consume between this read and their arrival.
                    self.wallet.refresh_nonce(ReadOptions::CONFIRMED).await?;
                    vec![(Instruction::Noop, Vec::new()); noop_count]
                }
            };
            let bindings = sign_groups(&self.wallet, groups).await?;
            let nonce = decode_transaction(&self.wallet, &bindings[0])?.envelope.nonce;
            if !has_payments {
                noop_count = increase_noop_count(noop_count);
            } else if !is_trade_nonce(nonce) {
                // The transaction can then execute only directly after the checked nonces.
                self.advance_checkpoint(nonce, None, || self.report_progress()).await?;
            }
            worker.store.bind_payments(&token, worker.get_chain_id(), &bindings).await?;
            let resolutions = submit_bindings(&self.wallet, bindings).await?;
            let end_nonce = self.check_rounds(&resolutions).await?;
            worker
                .store
                .record_resolutions(&token, &resolutions, if has_payments { end_nonce } else { 0 })
                .await?;
            worker.new_outcomes.notify_one();
            self.progress.lock().finish_round(start_time.elapsed());
            if resolutions.iter().any(|(_, ending)| matches!(ending, Ending::Executed(_))) {
                return Ok(end_nonce);
            }
        }
    }

    /// Checks the transactions that superseded those of `resolutions`, and returns the wallet nonce after the executed ones,
    /// or 0. A superseding one can come from a worker that still runs on another copy of the store.
    pub(crate) async fn check_rounds(&self, resolutions: &Resolutions) -> Result<u64, QueueError> {
        let (mut end_nonce, mut superseded_nonces) = (0, Vec::new());
        for (binding, ending) in resolutions {
            let nonce = decode_transaction(&self.wallet, binding)?.envelope.nonce;
            match ending {
                Ending::Executed(_) if !is_trade_nonce(nonce) => end_nonce = end_nonce.max(nonce + 1),
                Ending::Excluded { is_superseded: true, .. } => superseded_nonces.push(nonce),
                _ => {}
            }
        }
        Box::pin(check_nonces(self.worker, self.marker, &superseded_nonces)).await.map(|_| end_nonce)
    }

    /// Raises the checkpoint over other payers' nonces while no round does. It proves all of them until each forgotten
    /// transaction of an earlier lease has executed or expired, and then one chunk per interval. It skips the rest, because
    /// a busy payer outruns the proofs, and the next dispatcher would have to prove the backlog before it signs.
    pub(crate) async fn follow_other_payers(&self) -> Result<Infallible, QueueError> {
        let lifetime = self.wallet.get_client().get_options().transaction_lifetime;
        let proof_deadline = Instant::now() + lifetime + 2 * CHECKPOINT_INTERVAL;
        loop {
            sleep(CHECKPOINT_INTERVAL).await;
            let deadline = if *self.has_barrier.lock().await { proof_deadline } else { Instant::now() };
            if self.progress.lock().has_open_step() {
                continue;
            }
            // After a failure, the next iteration or the next dispatcher covers more nonces.
            let Ok(nonce) = self.wallet.read_wallet_nonce().await else { continue };
            if self.advance_checkpoint(nonce, Some(deadline), || ()).await == Ok(false) {
                self.verify_store(None).await?;
                self.worker.store.raise_checkpoint(&self.worker.get_lease_token(), nonce).await?;
            }
        }
    }
}
