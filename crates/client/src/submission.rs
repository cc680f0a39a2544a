//! Resubmits signed transactions until the chain gives each a final outcome.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::try_join_all;
use mesa_api::encoding::Base64;
use mesa_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_REQUEST_BYTES, READ_TIMEOUT_SLOTS};
use mesa_api::methods::SubmitAndWait;
use mesa_api::{Commitment, ErrorCode, RpcError, TransactionRecord, TransactionStatus};
use mesa_types::{ChainId, Code, Envelope, Transaction, TransactionId};
use tokio::time::Instant;

use crate::checks::{check_record, require, require_equal};
use crate::failover::RETRY_DELAY;
use crate::{Client, ClientError, Connection};

/// How long a validator holds one request before it reports the pending transactions and their nonce gaps.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
/// Leaves room for base64 and JSON framing in a request.
const MAX_BATCH_BYTES: usize = MAX_REQUEST_BYTES * 2 / 3;

/// A well-formed transaction. Submitting it any number of times applies it at most once.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedTransaction {
    /// The transaction id.
    pub id: TransactionId,
    /// The sender, nonce, expiry and fee.
    pub envelope: Envelope,
    /// The encoding.
    pub bytes: Bytes,
}

impl SignedTransaction {
    /// Decodes `bytes` without checking the signatures.
    pub fn decode(chain_id: &ChainId, bytes: Bytes) -> Result<Self, ClientError> {
        let transaction =
            Transaction::decode(&bytes).map_err(|error| ClientError::InvalidInput(error.to_string()))?;
        let (id, envelope) = (transaction.compute_id(chain_id), transaction.body.envelope);
        Ok(Self { id, envelope, bytes })
    }
}

/// How a transaction ended, as one validator reports it. [`crate::Wallet::resolve_transaction`] proves it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It consumed its nonce. The receipt's code tells whether it applied or failed.
    Executed(Box<TransactionRecord>),
    /// Another transaction consumed its nonce. It had no effect.
    Superseded,
    /// Its expiry slot passed. It had no effect.
    Expired,
    /// Every validator that received it refused it. It had no effect, and has none later unless that
    /// validator kept the bytes dishonestly.
    Refused(Box<RpcError>),
}

impl Outcome {
    /// Returns the record if the transaction applied.
    pub fn get_applied(&self) -> Option<&TransactionRecord> {
        match self {
            Self::Executed(record) if record.receipt.code == Code::Applied => Some(record),
            _ => None,
        }
    }
}

impl std::fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Executed(record) if record.receipt.code == Code::Applied => formatter.write_str("applied"),
            Self::Executed(record) => {
                formatter.write_str("failed with ")?;
                serde::Serialize::serialize(&record.receipt.code, formatter)
            }
            Self::Superseded => formatter.write_str("superseded by another transaction with the same nonce"),
            Self::Expired => formatter.write_str("expired"),
            Self::Refused(error) => write!(formatter, "refused: {error}"),
        }
    }
}

/// The state of a set of transactions across attempts.
pub(crate) struct Submission<'a> {
    client: &'a Client,
    transactions: &'a [SignedTransaction],
    commitment: Commitment,
    deadline: Instant,
    outcomes: Vec<Option<Outcome>>,
    /// Whether some validator may hold the transaction. A refusal is then no outcome.
    may_be_held: Vec<bool>,
    last_status: String,
    attempt_count: usize,
    /// When a transaction last ended, or the validator last changed.
    progress_time: Instant,
}

impl<'a> Submission<'a> {
    pub(crate) fn new(
        client: &'a Client,
        transactions: &'a [SignedTransaction],
        commitment: Commitment,
        is_first: bool,
    ) -> Self {
        Self {
            client,
            transactions,
            commitment,
            deadline: Instant::now() + client.get_options().outcome_timeout,
            outcomes: vec![None; transactions.len()],
            may_be_held: vec![!is_first; transactions.len()],
            last_status: String::new(),
            attempt_count: 0,
            progress_time: Instant::now(),
        }
    }

    pub(crate) fn get_outcomes(&self) -> &[Option<Outcome>] {
        &self.outcomes
    }

    /// Returns the outcomes if all are known, or fails if the deadline has passed.
    pub(crate) fn poll_outcomes(&mut self) -> Result<Option<Vec<Outcome>>, ClientError> {
        match self.outcomes.iter().position(Option::is_none) {
            None => Ok(self.outcomes.drain(..).collect()),
            Some(_) if Instant::now() < self.deadline => Ok(None),
            Some(index) => Err(ClientError::OutcomeUnknown {
                id: self.transactions[index].id,
                last_status: std::mem::take(&mut self.last_status),
            }),
        }
    }

    /// Sends one batch of unresolved transactions to the active validator. Returns the nonces that it lacks.
    pub(crate) async fn run_attempt(&mut self) -> Vec<u64> {
        self.attempt_count += 1;
        let mut byte_count = 0;
        let batch: Vec<usize> = (0..self.outcomes.len())
            .filter(|index| self.outcomes[*index].is_none())
            .take(MAX_BATCH_TRANSACTIONS)
            .take_while(|index| {
                byte_count += self.transactions[*index].bytes.len();
                byte_count <= MAX_BATCH_BYTES
            })
            .collect();
        let request = SubmitAndWait {
            transactions: batch.iter().map(|index| Base64(self.transactions[*index].bytes.clone())).collect(),
            commitment: self.commitment,
            timeout_ms: Some(
                ATTEMPT_TIMEOUT.min(self.client.get_options().request_timeout / 2).as_millis() as u64
            ),
        };
        let send_count = AtomicUsize::new(0);
        let result = (self.client)
            .race_calls(|connection| {
                send_count.fetch_add(1, Ordering::Relaxed);
                self.send_batch(connection, &request, &batch)
            })
            .await;
        // A validator whose answer was not used may hold the transactions.
        let may_be_held = send_count.into_inner() > usize::from(result.is_ok());
        batch.iter().for_each(|index| self.may_be_held[*index] |= may_be_held);
        let (endpoint_index, statuses) = match result {
            Ok(answer) => answer,
            Err(error) => {
                self.last_status = error.to_string();
                if error.is_contradiction() {
                    self.deadline = Instant::now();
                } else {
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                return Vec::new();
            }
        };
        let is_held = statuses
            .iter()
            .all(|status| status.is_final() || matches!(status, TransactionStatus::Pending { .. }));
        if statuses.iter().any(TransactionStatus::is_final) {
            self.progress_time = Instant::now();
        }
        let pairs = batch.iter().zip(statuses);
        let mut missing_nonces: Vec<_> =
            pairs.filter_map(|(index, status)| self.record_status(*index, status)).collect();
        if batch.iter().any(|index| self.outcomes[*index].is_none()) {
            // With long slots, finality takes several attempts on a healthy validator.
            let slot_duration_ms = self.client.get_genesis().genesis.slot_duration_ms;
            let progress_timeout = Duration::from_millis(slot_duration_ms.saturating_mul(READ_TIMEOUT_SLOTS));
            if !is_held || self.progress_time.elapsed() >= progress_timeout {
                self.client.get_endpoints().fail_over(endpoint_index);
                self.progress_time = Instant::now();
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        missing_nonces.dedup();
        missing_nonces
    }

    /// Returns the status of each transaction in `batch`, checked against what was signed.
    async fn send_batch(
        &self,
        connection: Connection,
        request: &SubmitAndWait,
        batch: &[usize],
    ) -> Result<Vec<TransactionStatus>, ClientError> {
        let (response, connection) = (connection.call(request).await?, &connection);
        require_equal("the result count", response.value.len(), batch.len())?;
        require_equal("commitment", response.context.commitment.min(self.commitment), self.commitment)?;
        let mut checks = Vec::new();
        for (index, result) in batch.iter().zip(&response.value) {
            let transaction = &self.transactions[*index];
            // An older validator refuses a transaction that it cannot decode, and computes no id.
            if result.id.is_some() || !matches!(result.status, TransactionStatus::Refused { .. }) {
                require_equal("the result's id", result.id, Some(transaction.id))?;
            }
            match &result.status {
                TransactionStatus::Executed(record) => {
                    require_equal("the receipt's id", record.receipt.id, transaction.id)?;
                    require!(
                        record.commitment >= self.commitment && record.height <= response.context.height,
                        "transaction {} is {} at height {}, expected {} at height {} or lower",
                        transaction.id,
                        record.commitment,
                        record.height,
                        self.commitment,
                        response.context.height
                    );
                    check_record(&self.client.get_genesis().chain_id, record)?;
                }
                status if status.is_final() => checks.push(self.client.check_unexecuted_status(
                    connection,
                    transaction,
                    status,
                    response.context,
                )),
                _ => {}
            }
        }
        try_join_all(checks).await?;
        Ok(response.value.into_iter().map(|result| result.status).collect())
    }

    /// Records a validator's answer and returns the nonce that blocks the transaction, if any.
    fn record_status(&mut self, index: usize, status: TransactionStatus) -> Option<u64> {
        self.outcomes[index] = match status {
            TransactionStatus::Executed(record) => Some(Outcome::Executed(record)),
            TransactionStatus::Superseded => Some(Outcome::Superseded),
            TransactionStatus::Expired => Some(Outcome::Expired),
            TransactionStatus::Refused { error } => {
                use ErrorCode::{InvalidSignature, NonceConflict, NonceTooFarAhead};
                self.last_status = error.to_string();
                // `malformed` is not permanent, because it depends on the validator's build and rules version.
                let is_permanent = error.get_name() == InvalidSignature;
                // An archive refuses with `method_not_found`, and a later address may be a validator.
                let has_untried_endpoint = self.attempt_count < self.client.get_endpoints().get_count();
                let is_temporary = error.is_retryable()
                    || error.get_name() == ErrorCode::MethodNotFound && has_untried_endpoint
                    || matches!(error.get_name(), NonceConflict | NonceTooFarAhead);
                (is_permanent || !is_temporary && !self.may_be_held[index])
                    .then(|| Outcome::Refused(error.into()))
            }
            status => {
                self.may_be_held[index] = true;
                let TransactionStatus::Pending { missing_nonce } = status else {
                    self.last_status = "unknown".into();
                    return None;
                };
                self.last_status =
                    missing_nonce.map_or("pending".into(), |nonce| format!("waiting for nonce {nonce}"));
                return missing_nonce;
            }
        };
        None
    }

    async fn run_to_end(mut self) -> Result<Vec<Outcome>, ClientError> {
        loop {
            if let Some(outcomes) = self.poll_outcomes()? {
                return Ok(outcomes);
            }
            self.run_attempt().await;
        }
    }
}

impl Client {
    /// Submits `transactions` for the first time and waits for their outcomes at `commitment`. Fails only with
    /// [`ClientError::OutcomeUnknown`]; continue with [`Self::resubmit_transactions`].
    pub async fn submit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        Submission::new(self, transactions, commitment, true).run_to_end().await
    }

    /// Like [`Self::submit_transactions`] for transactions that some validator may already hold. A refusal is
    /// therefore not an outcome: it waits until the nonce is consumed or the transaction expires.
    pub async fn resubmit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        Submission::new(self, transactions, commitment, false).run_to_end().await
    }
}
