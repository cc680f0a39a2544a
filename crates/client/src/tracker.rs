//! The one state machine that follows signed transactions to their end.
//!
//! Every call that submits, looks up, proves, resolves or cancels a transaction is a transition of it. `submission` and
//! `lookup` exchange the messages, and a [`Wallet`] supplies the `noop`s.

mod lookup;
mod submission;

use std::borrow::Cow;

use mesa_api::{Commitment, Context, ErrorCode, ReadOptions, Response};
use mesa_types::Envelope;

pub(crate) use self::lookup::CONCURRENT_PROOFS;
pub(crate) use self::submission::Gap;
use self::submission::{Entry, Submission};
use crate::{Client, ClientError, Outcome, Resolution, SignedTransaction, Wallet};

/// What is known about a transaction.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum TransactionState {
    /// No validator holds it, so a refusal is an outcome.
    Signed,
    /// A validator may hold it, and it may have applied.
    Pending,
    /// A validator has reported its outcome. Each [`Outcome`] says which part of it is proven.
    Reported(Outcome),
    /// The signatures of over 2/3 of the stake show how it ended.
    Proven(Resolution),
}

impl TransactionState {
    /// Whether it has neither an outcome nor a resolution.
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Signed | Self::Pending)
    }

    /// Returns the outcome of a reported transaction.
    pub fn get_outcome(&self) -> Option<&Outcome> {
        if let Self::Reported(outcome) = self { Some(outcome) } else { None }
    }

    /// Returns the resolution of a proven transaction.
    pub fn get_resolution(&self) -> Option<&Resolution> {
        if let Self::Proven(resolution) = self { Some(resolution) } else { None }
    }
}

/// The states of a list of transactions. After a method fails or is cancelled, the states are still true, and any
/// method continues from them.
pub struct TransactionTracker<'a> {
    client: &'a Client,
    wallet: Option<&'a Wallet>,
    transactions: Cow<'a, [SignedTransaction]>,
    states: Vec<TransactionState>,
    /// That of the reported outcomes.
    commitment: Commitment,
}

impl Client {
    /// Tracks `transactions` of any wallets. `may_be_sent` is false only if no validator has ever seen them.
    pub fn track_transactions<'a>(
        &'a self,
        transactions: impl Into<Cow<'a, [SignedTransaction]>>,
        may_be_sent: bool,
    ) -> TransactionTracker<'a> {
        let transactions = transactions.into();
        let state = if may_be_sent { TransactionState::Pending } else { TransactionState::Signed };
        let states = vec![state; transactions.len()];
        TransactionTracker {
            client: self,
            wallet: None,
            transactions,
            states,
            commitment: Commitment::Confirmed,
        }
    }

    /// Submits `transactions` for the first time and waits for their outcomes at `commitment`. Fails only with
    /// [`ClientError::OutcomeUnknown`]; continue with [`Self::resubmit_transactions`].
    pub async fn submit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        self.track_transactions(transactions, false).into_outcomes(commitment).await
    }

    /// Like [`Self::submit_transactions`] for transactions that some validator may already hold. A refusal is
    /// therefore not an outcome: it waits until the nonce is consumed or the transaction expires.
    pub async fn resubmit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        self.track_transactions(transactions, true).into_outcomes(commitment).await
    }

    /// Returns the finalized outcome of `transaction`, or `None` if it can still apply. Without a quorum it fails,
    /// because a halted or lagging validator cannot tell.
    pub async fn find_outcome(
        &self,
        transaction: &SignedTransaction,
    ) -> Result<Response<Option<Outcome>>, ClientError> {
        let Response { context, mut value } = self.look_up_outcomes(&[transaction]).await?;
        Ok(Response { context, value: value.remove(0) })
    }
}

impl Wallet {
    /// Like [`Client::track_transactions`]. This tracker also updates the wallet's nonces, fills their gaps, and can
    /// resolve and cancel.
    pub fn track_transactions<'a>(
        &'a self,
        transactions: impl Into<Cow<'a, [SignedTransaction]>>,
        may_be_sent: bool,
    ) -> TransactionTracker<'a> {
        TransactionTracker {
            wallet: Some(self),
            ..self.get_client().track_transactions(transactions, may_be_sent)
        }
    }
}

impl TransactionTracker<'_> {
    /// Returns the transactions.
    pub fn get_transactions(&self) -> &[SignedTransaction] {
        &self.transactions
    }

    /// Returns their states, in the same order.
    pub fn get_states(&self) -> &[TransactionState] {
        &self.states
    }

    /// Iterates over the outcomes of the reported transactions.
    pub fn iter_outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.states.iter().filter_map(TransactionState::get_outcome)
    }

    fn list_indexes(&self, is_selected: impl Fn(&TransactionState) -> bool) -> Vec<usize> {
        (0..self.states.len()).filter(|index| is_selected(&self.states[*index])).collect()
    }

    /// Reopens each transaction whose end has a lower commitment than `commitment`.
    fn set_commitment(&mut self, commitment: Commitment) {
        let is_raised = std::mem::replace(&mut self.commitment, commitment) < commitment;
        for state in &mut self.states {
            let is_reopened = match state {
                TransactionState::Reported(outcome) => is_raised && !matches!(outcome, Outcome::Refused(_)),
                TransactionState::Proven(resolution) => resolution.get_context().commitment < commitment,
                TransactionState::Signed | TransactionState::Pending => false,
            };
            if is_reopened {
                *state = TransactionState::Pending;
            }
        }
    }

    /// Submits the transactions until each is reported or proven at `commitment`. Fails only with
    /// [`ClientError::OutcomeUnknown`].
    pub async fn wait_for_outcomes(&mut self, commitment: Commitment) -> Result<(), ClientError> {
        self.run_submission(commitment, true).await
    }

    /// Submits the transactions of one temporary sequence until each is reported, or one is refused. It proves no report.
    pub(crate) async fn wait_for_reports(&mut self, commitment: Commitment) -> Result<(), ClientError> {
        let mut submission = Submission::new(self.client, commitment);
        submission.verifies_statuses = false;
        while !self.iter_outcomes().any(|outcome| matches!(outcome, Outcome::Refused(_)))
            && let Some(mut batch) = submission.take_batch(&self.transactions, &mut self.states)?
        {
            submission.run_attempt(&mut batch).await;
            batch.into_iter().for_each(|Entry { index, state, .. }| self.states[index] = state);
        }
        Ok(())
    }

    pub(crate) fn into_reports(self) -> impl Iterator<Item = Option<Outcome>> {
        self.states.into_iter().map(|state| match state {
            TransactionState::Reported(outcome) => Some(outcome),
            _ => None,
        })
    }

    pub(crate) async fn into_outcomes(mut self, commitment: Commitment) -> Result<Vec<Outcome>, ClientError> {
        self.wait_for_outcomes(commitment).await?;
        let take_outcome = |state| match state {
            TransactionState::Reported(outcome) => outcome,
            _ => unreachable!("a new tracker has proven nothing"),
        };
        Ok(self.states.into_iter().map(take_outcome).collect())
    }

    /// `checks_superseded` is needed if the caller may sign a superseded payment again.
    pub(crate) async fn run_submission(
        &mut self,
        commitment: Commitment,
        checks_superseded: bool,
    ) -> Result<(), ClientError> {
        self.set_commitment(commitment);
        let (transactions, states) = (&self.transactions[..], &mut self.states);
        let mut sender = self.wallet.map(|wallet| (wallet, wallet.start_submissions(transactions, states)));
        let mut submission = Submission::new(self.client, commitment);
        while let Some(mut batch) = submission.take_batch(transactions, states)? {
            let gaps = submission.run_attempt(&mut batch).await;
            if let Some((wallet, open)) = &mut sender {
                let iter_outcomes =
                    || batch.iter().filter_map(|entry| Some((entry.index, entry.state.get_outcome()?)));
                open.record_outcomes(iter_outcomes());
                // A trade key must sign the exact fee, so any other one is unauthorized.
                let may_have_old_fee = iter_outcomes().any(|(_, outcome)| {
                    matches!(outcome, Outcome::Refused(error)
                        if matches!(error.get_name(), ErrorCode::FeeTooLow | ErrorCode::UnauthorizedKey))
                });
                let superseded = Vec::from_iter(
                    iter_outcomes()
                        .filter(|(_, outcome)| **outcome == Outcome::Superseded)
                        .map(|(index, _)| index),
                );
                if may_have_old_fee {
                    self.client.refresh_sets().await.ok();
                }
                if !superseded.is_empty() {
                    // Another process uses this wallet. If the read fails, the next outcome repeats it.
                    wallet.refresh_nonce(ReadOptions::CONFIRMED).await.ok();
                }
                if checks_superseded {
                    for index in superseded {
                        wallet.check_superseded(&transactions[index]).await?;
                    }
                }
            }
            batch.into_iter().for_each(|Entry { index, state, .. }| states[index] = state);
            if let Some((wallet, _)) = sender {
                // The next attempt reports the gap again if this fails.
                wallet.fill_gaps(gaps).await.ok();
            }
        }
        Ok(())
    }

    /// Reports the open transactions that have a finalized outcome. It sends nothing, and needs a quorum.
    pub async fn look_up_outcomes(&mut self) -> Result<(), ClientError> {
        for indexes in self.list_indexes(TransactionState::is_open).chunks(lookup::MAX_LOOKUP_COUNT) {
            let transactions = Vec::from_iter(indexes.iter().map(|index| &self.transactions[*index]));
            for (index, outcome) in
                indexes.iter().zip(self.client.look_up_outcomes(&transactions).await?.value)
            {
                if let (Some(wallet), Some(Outcome::Superseded)) = (self.wallet, &outcome) {
                    wallet.check_superseded(&self.transactions[*index]).await?;
                }
                if let Some(outcome) = outcome {
                    self.states[*index] = TransactionState::Reported(outcome);
                }
            }
        }
        Ok(())
    }

    /// Proves, with at least a confirmation, each outcome that consumed a nonce. It sends nothing.
    pub async fn prove_outcomes(&mut self) -> Result<(), ClientError> {
        let mut executed = Vec::new();
        for (index, state) in self.states.iter().enumerate() {
            if let TransactionState::Reported(Outcome::Executed(record)) = state {
                executed.push((index, &**record));
            }
        }
        let (indexes, records): (Vec<_>, Vec<_>) = executed.into_iter().unzip();
        let receipts = if let [record] = records[..] {
            vec![self.client.verify_record(record).await?]
        } else {
            self.client.verify_records(&records).await?;
            Vec::from_iter(records.into_iter().map(|record| Response {
                context: Context {
                    slot: record.slot,
                    height: record.height,
                    commitment: Commitment::Confirmed,
                },
                value: record.receipt.clone(),
            }))
        };
        for (index, proven) in indexes.into_iter().zip(receipts) {
            self.states[index] = TransactionState::Proven(Resolution::Executed(proven));
        }
        for index in self.list_indexes(|state| state.get_outcome() == Some(&Outcome::Superseded)) {
            let transaction = &self.transactions[index];
            let Envelope { wallet, nonce, .. } = transaction.envelope;
            let proven =
                self.client.get_verified_nonce_receipt(wallet, nonce, ReadOptions::CONFIRMED).await?;
            self.states[index] =
                TransactionState::Proven(Resolution::from_nonce_receipt(transaction, proven));
        }
        Ok(())
    }

    /// Like [`Self::prove_outcomes`] after [`Self::wait_for_outcomes`] at `commitment`, and also returns the outcomes. If a
    /// proof contradicts a record, the executed transactions are submitted to the next node, whose answer replaces it.
    pub async fn prove_or_replace_outcomes(
        &mut self,
        commitment: Commitment,
    ) -> (Vec<Outcome>, Result<(), ClientError>) {
        let mut remaining_count = self.client.get_endpoints().get_count();
        loop {
            let (outcomes, result) =
                (Vec::from_iter(self.iter_outcomes().cloned()), self.prove_outcomes().await);
            let executed =
                self.list_indexes(|state| matches!(state.get_outcome(), Some(Outcome::Executed(_))));
            remaining_count -= 1;
            if remaining_count == 0
                || executed.is_empty()
                || !result.as_ref().is_err_and(ClientError::is_contradiction)
            {
                return (outcomes, result);
            }
            self.client.get_endpoints().avoid_reporter();
            executed.into_iter().for_each(|index| self.states[index] = TransactionState::Pending);
            if Box::pin(self.wait_for_outcomes(commitment)).await.is_err() {
                return (outcomes, result);
            }
        }
    }

    /// Proves every transaction, as [`Wallet::resolve_transaction`] describes. It needs a wallet's tracker.
    pub async fn resolve_transactions(
        &mut self,
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        self.end_transactions(false, commitment).await
    }

    /// Proves every transaction, as [`Wallet::cancel_transaction`] describes. It needs a wallet's tracker.
    pub async fn cancel_transactions(
        &mut self,
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        self.end_transactions(true, commitment).await
    }

    fn list_unproven(&self) -> (Vec<usize>, Vec<SignedTransaction>) {
        let indexes = self.list_indexes(|state| state.get_resolution().is_none());
        indexes.into_iter().map(|index| (index, self.transactions[index].clone())).unzip()
    }

    async fn end_transactions(
        &mut self,
        is_cancellation: bool,
        commitment: Commitment,
    ) -> Result<Vec<Resolution>, ClientError> {
        let wallet = self.wallet.ok_or_else(|| {
            ClientError::InvalidInput(
                "the tracker is a client's, expected a wallet's, which signs noops".into(),
            )
        })?;
        self.transactions.iter().try_for_each(|transaction| wallet.check_sender(transaction))?;
        self.set_commitment(commitment);
        let (indexes, transactions) = self.list_unproven();
        for (index, resolution) in
            indexes.into_iter().zip(self.client.resolve_earlier_transactions(&transactions).await?)
        {
            match resolution {
                Some(resolution) => self.states[index] = TransactionState::Proven(resolution),
                // A refused transaction is sent again too.
                None if !is_cancellation => self.states[index] = TransactionState::Pending,
                None => {}
            }
        }
        let (indexes, transactions) = self.list_unproven();
        if !transactions.is_empty() {
            let resolutions =
                wallet.end_current_transactions(&transactions, is_cancellation, commitment).await?;
            for (index, resolution) in indexes.into_iter().zip(resolutions) {
                self.states[index] = TransactionState::Proven(resolution);
            }
        }
        Ok(self.states.iter().filter_map(TransactionState::get_resolution).cloned().collect())
    }
}
