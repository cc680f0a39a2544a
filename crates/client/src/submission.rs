//! Resubmits signed transactions until the chain gives each a final outcome.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::{MAX_REQUEST_BYTES, READ_TIMEOUT_SLOTS};
use mesa_api::methods::SubmitAndWait;
use mesa_api::{Commitment, ErrorCode, RpcError, TransactionRecord, TransactionStatus};
use mesa_crypto::{SignatureCheck, verify_signatures};
use mesa_types::{ChainId, Code, Envelope, SigningDomain, Transaction, TransactionId, WalletId};
use tokio::time::Instant;

use crate::checks::{check_record, require, require_equal};
use crate::failover::{ERROR_SUSPENSION, RETRY_DELAY, compute_deadline};
use crate::refusal::RefusalKind;
use crate::{Client, ClientError, Connection};

/// How long a validator holds one request before it reports the pending transactions and their nonce gaps.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a validator gets no submission after it has held transactions without a gap or an outcome.
const STALL_SUSPENSION: Duration = Duration::from_secs(30);
const ARCHIVE_SUSPENSION: Duration = Duration::from_secs(3_600);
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

    pub(crate) fn has_invalid_signature(&self) -> bool {
        Transaction::decode(&self.bytes).is_ok_and(|transaction| {
            let checks = transaction.authorizations.iter().map(|authorization| SignatureCheck {
                public_key: authorization.public_key,
                signature: authorization.signature,
                domain: SigningDomain::Transaction,
                digest: self.id.0,
            });
            verify_signatures(&Vec::from_iter(checks)).contains(&false)
        })
    }
}

/// How a transaction ended. Sign its payment again only after `Superseded` or a failure code, which are proven, or
/// after [`crate::Wallet::resolve_transaction`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// It consumed its nonce. The receipt's code tells whether it applied or failed. A failure is proven.
    Executed(Box<TransactionRecord>),
    /// A proof shows that another transaction consumed its nonce. It had no effect.
    Superseded,
    /// A proof shows that its expiry slot passed. That it did not execute before is one validator's word.
    Expired,
    /// Every validator that received it refused it: two, if a second one answers. It has no effect unless one of them
    /// forwards it dishonestly.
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

/// A nonce of `wallet` that the validator at `endpoint_index` lacks.
pub(crate) struct Gap {
    pub endpoint_index: usize,
    pub wallet: WalletId,
    pub nonce: u64,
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
    /// The endpoints that have answered as an archive.
    archive_indexes: BTreeSet<usize>,
    /// When a transaction last ended, or the validator last changed.
    progress_time: Instant,
}

impl<'a> Submission<'a> {
    pub(crate) fn new(
        client: &'a Client,
        transactions: &'a [SignedTransaction],
        commitment: Commitment,
        may_be_held: Vec<bool>,
    ) -> Self {
        Self {
            client,
            transactions,
            commitment,
            deadline: compute_deadline(client.get_options().outcome_timeout),
            outcomes: vec![None; transactions.len()],
            may_be_held,
            last_status: String::new(),
            archive_indexes: BTreeSet::new(),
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
                last_status: match self.client.get_endpoints().get_reported_end().map(|end| end.to_string()) {
                    Some(end) if end != self.last_status => format!("{}; {end}", self.last_status),
                    _ => std::mem::take(&mut self.last_status),
                },
            }),
        }
    }

    /// Sends one batch of unresolved transactions to the active validator. Returns the nonces that it lacks.
    pub(crate) async fn run_attempt(&mut self) -> Vec<Gap> {
        let mut byte_count = 0;
        let batch: Vec<usize> = (0..self.outcomes.len())
            .filter(|index| self.outcomes[*index].is_none())
            .take(self.client.get_batch_limit())
            .take_while(|index| {
                byte_count += self.transactions[*index].bytes.len();
                byte_count <= MAX_BATCH_BYTES
            })
            .collect();
        let endpoints = self.client.get_endpoints();
        if let Some(hedge_delay) = self.client.get_options().hedge_delay {
            endpoints.record_submission(self.client.get_chain(), hedge_delay);
        }
        let first_index = (0..endpoints.get_count())
            .map(|offset| (endpoints.get_submission_index() + offset) % endpoints.get_count())
            .find(|index| !self.archive_indexes.contains(index))
            .unwrap_or(0);
        let send_count = AtomicUsize::new(0);
        let send_batch = |connection| {
            send_count.fetch_add(1, Ordering::Relaxed);
            self.send_batch(connection, &batch)
        };
        let attempt = |index| self.client.call_endpoint(index, &send_batch);
        let result = endpoints.race_range(first_index, first_index, true, attempt).await;
        // A validator whose answer was not used may hold the transactions.
        let may_be_held = send_count.into_inner() > usize::from(result.is_ok());
        batch.iter().for_each(|index| self.may_be_held[*index] |= may_be_held);
        let (endpoint_index, (height, statuses)) = match result {
            Ok(answer) => answer,
            Err(error) => {
                self.last_status = error.to_string();
                if error.is_contradiction() || error.is_chain_end() {
                    self.deadline = Instant::now();
                } else {
                    endpoints.fail_over(first_index);
                    tokio::time::sleep(RETRY_DELAY).await;
                }
                return Vec::new();
            }
        };
        let is_held = statuses
            .iter()
            .all(|status| status.is_final() || matches!(status, TransactionStatus::Pending { .. }));
        if statuses.iter().any(TransactionStatus::is_final) {
            endpoints.record_outcome(endpoint_index, height);
            self.progress_time = Instant::now();
        }
        let mut gaps = Vec::new();
        for (index, status) in batch.iter().zip(statuses) {
            let wallet = self.transactions[*index].envelope.wallet;
            if let TransactionStatus::Pending { missing_nonce: Some(nonce) } = status {
                gaps.push(Gap { endpoint_index, wallet, nonce });
            }
            self.record_status(endpoint_index, *index, status);
        }
        self.confirm_refusals(endpoint_index, &batch).await;
        if batch.iter().any(|index| self.outcomes[*index].is_none()) {
            // With long slots, finality takes several attempts on a healthy validator.
            let slot_duration_ms = self.client.get_genesis().genesis.slot_duration_ms;
            let progress_timeout = Duration::from_millis(slot_duration_ms.saturating_mul(READ_TIMEOUT_SLOTS));
            if !is_held || self.progress_time.elapsed() >= progress_timeout {
                let suspension = match is_held && gaps.is_empty() {
                    _ if self.archive_indexes.contains(&endpoint_index) => ARCHIVE_SUSPENSION,
                    true => STALL_SUSPENSION,
                    false => ERROR_SUSPENSION,
                };
                endpoints.prober.suspend_endpoint(endpoint_index, suspension);
                endpoints.fail_over(endpoint_index);
                endpoints.retire_connection(endpoint_index);
                self.progress_time = Instant::now();
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
        gaps
    }

    /// Sends the refused transactions of `batch` to a second validator, because the one at `endpoint_index` may lag,
    /// or may have forwarded them. Without a second one, it asks the first again once that has caught up.
    async fn confirm_refusals(&mut self, endpoint_index: usize, batch: &[usize]) {
        let is_unconfirmed = |index: &usize| {
            matches!(&self.outcomes[*index], Some(Outcome::Refused(error))
                if !matches!(error.get_name(), ErrorCode::InvalidSignature | ErrorCode::MethodNotFound))
        };
        let refused: Vec<_> = batch.iter().copied().filter(is_unconfirmed).collect();
        if refused.is_empty() {
            return;
        }
        let (second_index, connection) = match self.client.find_second_validator(endpoint_index, true).await {
            Some(second) => second,
            None => match self.client.synchronize_validator(endpoint_index).await {
                Ok(connection) => (endpoint_index, connection),
                Err(_) => return refused.into_iter().for_each(|index| self.outcomes[index] = None),
            },
        };
        let mut statuses = self.send_batch(connection, &refused).await.unwrap_or_default().1.into_iter();
        for index in refused {
            let status = statuses.next().unwrap_or(TransactionStatus::Unknown);
            if !matches!(&status, TransactionStatus::Refused { error }
                if RefusalKind::from_error(error) != RefusalKind::Inconclusive)
            {
                self.record_status(second_index, index, status);
            }
        }
    }

    /// Returns the validator's height and the status of each transaction in `batch`, checked against what was signed.
    async fn send_batch(
        &self,
        connection: Connection,
        batch: &[usize],
    ) -> Result<(u64, Vec<TransactionStatus>), ClientError> {
        let options = self.client.get_options();
        // A gap must be reported while the transactions behind it can still apply.
        let timeout = (options.transaction_lifetime / 2)
            .clamp(MIN_ATTEMPT_TIMEOUT, ATTEMPT_TIMEOUT)
            .min(options.request_timeout / 2);
        let request = SubmitAndWait {
            transactions: batch.iter().map(|index| Base64(self.transactions[*index].bytes.clone())).collect(),
            commitment: self.commitment,
            timeout_ms: Some(timeout.as_millis() as u64),
        };
        let (limit, call) = (self.client.get_item_limit(), connection.call(&request));
        let response = limit.measure_call(batch.len(), call, |response| response.value.len()).await?;
        require_equal("the result count", response.value.len(), batch.len())?;
        require_equal("commitment", response.context.commitment.min(self.commitment), self.commitment)?;
        let mut statuses = Vec::new();
        for (index, result) in batch.iter().zip(&response.value) {
            let transaction = &self.transactions[*index];
            // An older validator refuses a transaction that it cannot decode, and computes no id.
            if result.id.is_some() || !matches!(result.status, TransactionStatus::Refused { .. }) {
                require_equal("the result's id", result.id, Some(transaction.id))?;
            }
            if let TransactionStatus::Executed(record) = &result.status {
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
            require!(
                !matches!(&result.status, TransactionStatus::Refused { error } if error.get_name() == ErrorCode::InvalidSignature)
                    || transaction.has_invalid_signature(),
                "transaction {} is refused with invalid_signature, but its signatures are valid",
                transaction.id
            );
            statuses.push((transaction, &result.status));
        }
        self.client.verify_statuses(&connection, &statuses, response.context).await?;
        Ok((response.context.height, response.value.into_iter().map(|result| result.status).collect()))
    }

    /// Records the answer of the node at `endpoint_index`.
    fn record_status(&mut self, endpoint_index: usize, index: usize, status: TransactionStatus) {
        self.outcomes[index] = match status {
            TransactionStatus::Executed(record) => Some(Outcome::Executed(record)),
            TransactionStatus::Superseded => Some(Outcome::Superseded),
            TransactionStatus::Expired => Some(Outcome::Expired),
            TransactionStatus::Refused { error } => {
                self.last_status = error.to_string();
                self.record_refusal(endpoint_index, index, &error).then(|| Outcome::Refused(error.into()))
            }
            status => {
                self.may_be_held[index] = true;
                self.last_status = match status {
                    TransactionStatus::Pending { missing_nonce: Some(nonce) } => {
                        format!("waiting for nonce {nonce}")
                    }
                    TransactionStatus::Pending { .. } => "pending".into(),
                    _ => "unknown".into(),
                };
                None
            }
        };
    }

    /// Returns whether `error` is the transaction's outcome.
    fn record_refusal(&mut self, endpoint_index: usize, index: usize, error: &RpcError) -> bool {
        // No other cause is permanent. Even `malformed` depends on the validator's build and rules version.
        if error.get_name() == ErrorCode::InvalidSignature {
            return true;
        }
        match RefusalKind::from_error(error) {
            RefusalKind::Inconclusive => self.may_be_held[index] = true,
            RefusalKind::Temporary => {}
            RefusalKind::ReadOnly => {
                self.archive_indexes.insert(endpoint_index);
                let has_validator = self.archive_indexes.len() < self.client.get_endpoints().get_count();
                return !has_validator && !self.may_be_held[index];
            }
            RefusalKind::Invalid => return !self.may_be_held[index],
        }
        false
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
        Submission::new(self, transactions, commitment, vec![false; transactions.len()]).run_to_end().await
    }

    /// Like [`Self::submit_transactions`] for transactions that some validator may already hold. A refusal is
    /// therefore not an outcome: it waits until the nonce is consumed or the transaction expires.
    pub async fn resubmit_transactions(
        &self,
        transactions: &[SignedTransaction],
        commitment: Commitment,
    ) -> Result<Vec<Outcome>, ClientError> {
        Submission::new(self, transactions, commitment, vec![true; transactions.len()]).run_to_end().await
    }
}
