//! Consumes nonces with `noop`s, so that a quorum's signatures prove how their transactions ended.

use std::collections::BTreeSet;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::limits::MAX_BATCH_TRANSACTIONS;
use mesa_api::{Commitment, ReadOptions, Receipt, Response};
use mesa_types::{Slot, is_trade_nonce};
use tokio::time::Instant;

use super::Wallet;
use crate::failover::RETRY_DELAY;
use crate::proof::build_missing_sequence_error;
use crate::tracker::CONCURRENT_PROOFS;
use crate::{ClientError, Outcome, Resolution, SignedTransaction};

impl Wallet {
    /// Drives an interrupted `transaction` to a proven end: sends it again and, if it has expired, consumes its nonce
    /// with a `noop`. Repeating the call is safe, and gives the same result. One that was signed for an earlier
    /// chain is only looked up, which needs [`crate::Client::set_old_archives`].
    pub async fn resolve_transaction(
        &self,
        transaction: &SignedTransaction,
        commitment: Commitment,
    ) -> Result<Resolution, ClientError> {
        Ok(self.resolve_transactions(std::slice::from_ref(transaction), commitment).await?.remove(0))
    }

    /// Like [`Self::resolve_transaction`], but sends only the `noop`. A copy of `transaction` that a validator holds
    /// may still execute first. If an earlier nonce is missing, this wallet fills no gap until the expiry slot,
    /// because that would release the copy. The `noop` does release later transactions that are not cancelled yet,
    /// so pass several to [`Self::cancel_transactions`].
    pub async fn cancel_transaction(
        &self,
        transaction: &SignedTransaction,
        commitment: Commitment,
    ) -> Result<Resolution, ClientError> {
        Ok(self.cancel_transactions(std::slice::from_ref(transaction), commitment).await?.remove(0))
    }

    /// Like [`Self::resolve_transaction`] for several `transactions`.
    pub async fn resolve_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        self.track_transactions(transactions, true).resolve_transactions(commitment).await
    }

    /// Drives `transactions` of this chain to their proven ends.
    pub(crate) async fn end_current_transactions(
        &self,
        transactions: &[SignedTransaction],
        is_cancellation: bool,
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        if let Some(other) = self
            .open_other_sequence(transactions.iter().map(|transaction| transaction.envelope.nonce).collect())
            .await?
        {
            return Box::pin(other.end_current_transactions(transactions, is_cancellation, commitment)).await;
        }
        if is_cancellation {
            return self.prove_transactions(transactions, true, commitment).await;
        }
        // Their nonces must not be assigned during the read.
        transactions.iter().for_each(|transaction| self.nonces.lock().reserve_nonce(transaction));
        let chain_nonce = self.refresh_nonce(ReadOptions::CONFIRMED).await?.value;
        let mut unconsumed = transactions.to_vec();
        unconsumed.retain(|transaction| transaction.envelope.nonce >= chain_nonce);
        unconsumed.sort_by_key(|transaction| transaction.envelope.nonce);
        self.track_transactions(unconsumed, true).run_submission(commitment, false).await?;
        self.prove_transactions(transactions, false, commitment).await
    }

    /// Like [`Self::cancel_transaction`] for several `transactions`, none of which it releases.
    pub async fn cancel_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        self.track_transactions(transactions, true).cancel_transactions(commitment).await
    }

    /// Returns a wallet for the sequence of `nonces`, unless that is this wallet's.
    async fn open_other_sequence(&self, nonces: Vec<u64>) -> Result<Option<Self>, ClientError> {
        let is_trade = nonces.first().map_or(self.sequence.is_trade(), |nonce| is_trade_nonce(*nonce));
        if nonces.iter().any(|nonce| is_trade_nonce(*nonce) != is_trade) {
            return Err(ClientError::InvalidInput(
                "the list has wallet nonces and trade nonces, expected one kind".into(),
            ));
        } else if is_trade == self.sequence.is_trade() {
            return Ok(None);
        }
        self.copy_for_sequence(is_trade).await.map(Some)
    }

    /// Consumes each of `nonces` with a `noop` unless it is consumed already, and returns the proven receipt of the
    /// transaction that consumed it. That releases any transaction that waits for them.
    pub async fn prove_nonces(
        &self,
        nonces: &[u64],
        commitment: Commitment,
    ) -> Result<Vec<Response<Receipt>>, ClientError> {
        if let Some(other) = self.open_other_sequence(nonces.to_vec()).await? {
            return Box::pin(other.prove_nonces(nonces, commitment)).await;
        }
        nonces.iter().for_each(|nonce| self.nonces.lock().abandon_nonce(*nonce));
        let slot = self.consume_nonces(nonces, &[], commitment).await?;
        self.read_nonce_receipts(nonces, slot, commitment).await
    }

    async fn prove_transactions(
        &self,
        transactions: &[SignedTransaction],
        is_cancellation: bool,
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        let nonces: Vec<_> = transactions.iter().map(|transaction| transaction.envelope.nonce).collect();
        let cancelled = if is_cancellation { transactions } else { &[] };
        // Validators refuse a `noop` that is far ahead, and each nonce of the gap would cost a fee.
        let chain_nonce = self.nonces.lock().get_first_unconsumed();
        let gap_length = nonces.iter().filter_map(|nonce| nonce.checked_sub(chain_nonce)).min();
        if gap_length > Some(MAX_BATCH_TRANSACTIONS as u64)
            && let Some(resolutions) = self.prove_without_noops(transactions, commitment).await
        {
            return Ok(resolutions);
        }
        match self.consume_nonces(&nonces, cancelled, commitment).await {
            Ok(slot) => self.read_resolutions(transactions, slot, commitment).await,
            Err(ClientError::OutcomeUnknown { last_status, .. }) => {
                let slot = self.client.extrapolate_slot(Duration::ZERO).unwrap_or_default();
                if transactions.iter().all(|transaction| transaction.envelope.expiry.get_last_slot() <= slot)
                    && let Some(resolutions) = self.prove_without_noops(transactions, commitment).await
                {
                    return Ok(resolutions);
                }
                // The caller does not know the id of a `noop`.
                let chain_nonce = self.nonces.lock().get_first_unconsumed();
                let index = nonces.iter().position(|nonce| *nonce >= chain_nonce).unwrap_or(0);
                Err(ClientError::OutcomeUnknown { id: transactions[index].id, last_status })
            }
            Err(error) if error.is_retryable() => Err(error),
            Err(error) => self.prove_without_noops(transactions, commitment).await.ok_or(error),
        }
    }

    /// Proves from the wallet's nonce how `transactions` ended, unless one can still apply.
    async fn prove_without_noops(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Option<Vec<Resolution>> {
        let proven = self
            .client
            .retry_verified_call(|connection| async move {
                let Response { context, value } = self
                    .client
                    .read_proven_nonce(connection, self.sequence, self.fee_account, commitment.into())
                    .await?;
                Ok((context, value.ok_or_else(build_missing_sequence_error)?))
            })
            .await;
        let (context, chain_nonce) = proven.ok()?;
        self.nonces.lock().observe_state(chain_nonce, context.slot);
        let is_consumed = |transaction: &SignedTransaction| transaction.envelope.nonce < chain_nonce;
        let consumed =
            Vec::from_iter(transactions.iter().filter(|transaction| is_consumed(transaction)).cloned());
        let mut resolutions =
            self.read_resolutions(&consumed, context.slot, commitment).await.ok()?.into_iter();
        let resolve = |transaction| match is_consumed(transaction) {
            true => resolutions.next(),
            false => (transaction.envelope.expiry.get_last_slot() <= context.slot)
                .then_some(Resolution::Expired(context)),
        };
        transactions.iter().map(resolve).collect()
    }

    /// The nonces of `transactions` are consumed at `slot`.
    async fn read_resolutions(
        &self,
        transactions: &[SignedTransaction],
        slot: Slot,
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        let nonces = Vec::from_iter(transactions.iter().map(|transaction| transaction.envelope.nonce));
        let receipts = self.read_nonce_receipts(&nonces, slot, commitment).await?;
        let resolutions = transactions
            .iter()
            .zip(receipts)
            .map(|(transaction, proven)| Resolution::from_nonce_receipt(transaction, proven));
        Ok(resolutions.collect())
    }

    pub(crate) fn check_sender(&self, transaction: &SignedTransaction) -> Result<(), ClientError> {
        let (id, sender) = (transaction.id, transaction.envelope.wallet);
        (sender == self.id).then_some(()).ok_or_else(|| {
            ClientError::InvalidInput(format!(
                "the sender of transaction {id} is wallet {sender}, expected wallet {}",
                self.id
            ))
        })
    }

    /// Sends `noop`s until all `nonces` are consumed, without releasing a cancelled transaction. Returns a
    /// confirmed slot at which they are.
    async fn consume_nonces(
        &self,
        nonces: &[u64],
        cancelled: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Slot, ClientError> {
        let (start_time, mut options) = (Instant::now(), ReadOptions::CONFIRMED);
        // The highest nonce that a node has reported as consumed by a `noop` of the previous round.
        let mut reported_nonce = None;
        loop {
            cancelled.iter().for_each(|transaction| self.nonces.lock().cancel_transaction(transaction));
            let expiry_slot = self.estimate_expiry_slot().await?;
            let state = self.refresh_nonce(options).await;
            let is_unproven = |nonce| state.as_ref().ok().is_none_or(|state| state.value <= nonce);
            let has_false_report = reported_nonce.take().is_some_and(is_unproven);
            if has_false_report {
                self.client.get_endpoints().avoid_reporter();
            }
            let Response { context, value: chain_nonce } = state?;
            let unconsumed =
                BTreeSet::from_iter(nonces.iter().copied().filter(|nonce| *nonce >= chain_nonce));
            if unconsumed.is_empty() {
                return Ok(context.slot);
            }
            let list_consumable =
                || self.nonces.lock().select_consumable(unconsumed.iter().copied(), Instant::now());
            let min_fees = self.client.list_min_fees(expiry_slot);
            let mut tracker = self.track_transactions(self.sign_noops(list_consumable).await?, false);
            tracker.run_submission(commitment, false).await?;
            for (noop, outcome) in tracker.get_transactions().iter().zip(tracker.iter_outcomes()) {
                match outcome {
                    // The next round signs the new fee.
                    Outcome::Refused(_) if min_fees != self.client.list_min_fees(expiry_slot) => {}
                    Outcome::Refused(error) => return Err(ClientError::Rpc(error.clone())),
                    Outcome::Executed(record) => {
                        options.min_context_slot = options.min_context_slot.max(Some(record.slot));
                        reported_nonce = reported_nonce.max(Some(noop.envelope.nonce));
                    }
                    Outcome::Superseded | Outcome::Expired => {}
                }
            }
            if reported_nonce.is_some() && !has_false_report {
                continue;
            }
            if start_time.elapsed() >= self.client.get_options().outcome_timeout {
                let last_status = format!("waiting for nonce {chain_nonce}");
                let noop = self.build_noop(*unconsumed.first().expect("it is not empty"), expiry_slot);
                return Err(ClientError::OutcomeUnknown { id: self.compute_id(&noop), last_status });
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    /// The nonces are consumed at `slot`, which may not have reached `commitment` yet.
    async fn read_nonce_receipts(
        &self,
        nonces: &[u64],
        slot: Slot,
        commitment: Commitment,
    ) -> Result<Vec<Response<Receipt>>, ClientError> {
        let options = ReadOptions::from(commitment).with_min_slot(slot);
        let proofs = futures_util::stream::iter(nonces.to_vec())
            .map(|nonce| self.client.get_verified_nonce_receipt(self.id, nonce, options));
        proofs.buffered(CONCURRENT_PROOFS).try_collect().await
    }
}
