//! Sends batches of transactions, and derives their states from the answers.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use mesa_api::encoding::Base64;
use mesa_api::limits::{MAX_REQUEST_BYTES, READ_TIMEOUT_SLOTS};
use mesa_api::methods::SubmitAndWait;
use mesa_api::{Commitment, ErrorCode, TransactionStatus};
use mesa_types::WalletId;
use tokio::time::Instant;

use super::TransactionState::{self, Pending, Reported, Signed};
use crate::checks::{check_record, require, require_equal};
use crate::failover::{ERROR_SUSPENSION, RETRY_DELAY, compute_deadline};
use crate::refusal::RefusalKind;
use crate::{Client, ClientError, Connection, Outcome, SignedTransaction};

/// How long a validator holds one request before it reports the pending transactions and their nonce gaps.
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(2);
const MIN_ATTEMPT_TIMEOUT: Duration = Duration::from_millis(100);
/// How long a validator gets no submission after it has held transactions without a gap or an outcome.
const STALL_SUSPENSION: Duration = Duration::from_secs(30);
const ARCHIVE_SUSPENSION: Duration = Duration::from_secs(3_600);
/// This many validators may refuse a call because of their own condition before it waits between attempts.
const MAX_IMMEDIATE_FAILOVER_COUNT: usize = 3;
/// Leaves room for base64 and JSON framing in a request.
const MAX_BATCH_BYTES: usize = MAX_REQUEST_BYTES * 2 / 3;

/// A nonce of `wallet` that the validator at `endpoint_index` lacks.
pub(crate) struct Gap {
    pub endpoint_index: usize,
    pub wallet: WalletId,
    pub nonce: u64,
}

/// A transaction during an attempt.
pub(super) struct Entry<'a> {
    /// Its index in the tracker.
    pub index: usize,
    transaction: &'a SignedTransaction,
    pub state: TransactionState,
}

/// What the attempts of one call have learned about the validators.
pub(super) struct Submission<'a> {
    client: &'a Client,
    commitment: Commitment,
    deadline: Instant,
    last_status: String,
    /// The endpoints that have answered as an archive.
    archive_indexes: BTreeSet<usize>,
    /// The attempts that may still follow a refusal without [`RETRY_DELAY`].
    immediate_failover_count: usize,
    /// When a transaction last ended, or the validator last changed.
    progress_time: Instant,
    /// Whether a status that denies a transaction's effect needs a proof. A payment id is safe without one.
    pub verifies_statuses: bool,
}

impl<'a> Submission<'a> {
    pub(super) fn new(client: &'a Client, commitment: Commitment) -> Self {
        Self {
            client,
            commitment,
            deadline: compute_deadline(client.get_options().outcome_timeout),
            last_status: String::new(),
            archive_indexes: BTreeSet::new(),
            immediate_failover_count: MAX_IMMEDIATE_FAILOVER_COUNT
                .min(client.get_endpoints().get_count() - 1),
            progress_time: Instant::now(),
            verifies_statuses: true,
        }
    }

    /// Returns the next batch of open transactions, or fails if the deadline has passed. Their `states` become
    /// pending, which stays true if the attempt is cancelled.
    pub(super) fn take_batch<'t>(
        &mut self,
        transactions: &'t [SignedTransaction],
        states: &mut [TransactionState],
    ) -> Result<Option<Vec<Entry<'t>>>, ClientError> {
        let Some(first_index) = states.iter().position(TransactionState::is_open) else { return Ok(None) };
        if Instant::now() >= self.deadline {
            return Err(ClientError::OutcomeUnknown {
                id: transactions[first_index].id,
                last_status: match self.client.get_endpoints().get_reported_end().map(|end| end.to_string()) {
                    Some(end) if end != self.last_status => format!("{}; {end}", self.last_status),
                    _ => std::mem::take(&mut self.last_status),
                },
            });
        }
        let mut byte_count = 0;
        let batch = (transactions.iter().zip(states).enumerate())
            .filter(|(_, (_, state))| state.is_open())
            .take(self.client.get_batch_limit())
            .take_while(|(_, (transaction, _))| {
                byte_count += transaction.bytes.len();
                byte_count <= MAX_BATCH_BYTES
            })
            .map(|(index, (transaction, state))| Entry {
                index,
                transaction,
                state: std::mem::replace(state, Pending),
            });
        Ok(Some(batch.collect()))
    }

    /// Sends `batch` to a validator, and updates its states. Returns the nonces that the validator lacks.
    pub(super) async fn run_attempt(&mut self, batch: &mut [Entry<'_>]) -> Vec<Gap> {
        let transactions = Vec::from_iter(batch.iter().map(|entry| entry.transaction));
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
            self.send_batch(connection, &transactions)
        };
        let attempt = |index| self.client.call_endpoint(index, &send_batch);
        let result = endpoints.race_range(first_index, first_index, true, attempt).await;
        // A validator whose answer was not used may hold the transactions.
        if send_count.into_inner() > usize::from(result.is_ok()) {
            batch.iter_mut().for_each(|entry| entry.state = Pending);
        }
        let (endpoint_index, (context, statuses)) = match result {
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
        let is_unavailable = statuses
            .iter()
            .any(|status| matches!(status, TransactionStatus::Refused { error } if error.is_retryable()));
        if statuses.iter().any(TransactionStatus::is_final) {
            match self.client.bound_outcome_context(endpoint_index, context).await {
                Some(context) => endpoints.record_outcome(endpoint_index, context),
                None => endpoints.avoid_endpoint(endpoint_index),
            }
            self.progress_time = Instant::now();
        }
        let mut gaps = Vec::new();
        for (entry, status) in batch.iter_mut().zip(statuses) {
            let wallet = entry.transaction.envelope.wallet;
            if let TransactionStatus::Pending { missing_nonce: Some(nonce) } = status {
                gaps.push(Gap { endpoint_index, wallet, nonce });
            }
            self.record_status(endpoint_index, entry, status);
        }
        self.confirm_refusals(endpoint_index, batch).await;
        if batch.iter().any(|entry| entry.state.is_open()) {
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
            if is_unavailable && self.immediate_failover_count > 0 {
                self.immediate_failover_count -= 1;
                if endpoints.prober.get_target_index().is_some() {
                    let target =
                        endpoints.prober.wait_for_target(|route| route.target_index != endpoint_index);
                    tokio::time::timeout(RETRY_DELAY, target).await.ok();
                }
            } else {
                tokio::time::sleep(RETRY_DELAY).await;
            }
        }
        gaps
    }

    /// Sends the refused transactions of `batch` to a second validator, because the one at `endpoint_index` may lag,
    /// or may have forwarded them. Without a second one, it asks the first again once that has caught up.
    async fn confirm_refusals(&mut self, endpoint_index: usize, batch: &mut [Entry<'_>]) {
        let is_unconfirmed = |index: &usize| {
            matches!(&batch[*index].state, Reported(Outcome::Refused(error))
                if !matches!(error.get_name(), ErrorCode::InvalidSignature | ErrorCode::MethodNotFound))
        };
        let refused: Vec<_> = (0..batch.len()).filter(is_unconfirmed).collect();
        if refused.is_empty() {
            return;
        }
        let (second_index, connection) = match self.client.find_second_validator(endpoint_index, true).await {
            Some(second) => second,
            None => match self.client.synchronize_validator(endpoint_index).await {
                Ok(connection) => (endpoint_index, connection),
                Err(_) => return refused.into_iter().for_each(|index| batch[index].state = Signed),
            },
        };
        let transactions = Vec::from_iter(refused.iter().map(|index| batch[*index].transaction));
        let mut statuses =
            self.send_batch(connection, &transactions).await.into_iter().flat_map(|(_, statuses)| statuses);
        for index in refused {
            let status = statuses.next().unwrap_or(TransactionStatus::Unknown);
            if !matches!(&status, TransactionStatus::Refused { error }
                if RefusalKind::from_error(error) != RefusalKind::Inconclusive)
            {
                self.record_status(second_index, &mut batch[index], status);
            }
        }
    }

    /// Returns the validator's context and the status of each transaction in `batch`, checked against what was signed.
    async fn send_batch(
        &self,
        connection: Connection,
        batch: &[&SignedTransaction],
    ) -> Result<(mesa_api::Context, Vec<TransactionStatus>), ClientError> {
        let options = self.client.get_options();
        // A gap must be reported while the transactions behind it can still apply.
        let timeout = (options.transaction_lifetime / 2)
            .clamp(MIN_ATTEMPT_TIMEOUT, ATTEMPT_TIMEOUT)
            .min(options.request_timeout / 2);
        let request = SubmitAndWait {
            transactions: batch.iter().map(|transaction| Base64(transaction.bytes.clone())).collect(),
            commitment: self.commitment,
            timeout_ms: Some(timeout.as_millis() as u64),
        };
        let (limit, call) = (self.client.get_item_limit(), connection.call(&request));
        let response = limit.measure_call(batch.len(), call, |response| response.value.len()).await?;
        require_equal("the result count", response.value.len(), batch.len())?;
        require_equal("commitment", response.context.commitment.min(self.commitment), self.commitment)?;
        let mut statuses = Vec::new();
        for (&transaction, result) in batch.iter().zip(&response.value) {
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
        if self.verifies_statuses {
            self.client.verify_statuses(&connection, &statuses, response.context).await?;
        }
        Ok((response.context, response.value.into_iter().map(|result| result.status).collect()))
    }

    /// Records the answer of the node at `endpoint_index`.
    fn record_status(&mut self, endpoint_index: usize, entry: &mut Entry<'_>, status: TransactionStatus) {
        entry.state = match status {
            TransactionStatus::Executed(record) => Reported(Outcome::Executed(record)),
            TransactionStatus::Superseded => Reported(Outcome::Superseded),
            TransactionStatus::Expired => Reported(Outcome::Expired),
            // No other cause is permanent. Even `malformed` depends on the validator's build and rules version.
            TransactionStatus::Refused { error } if error.get_name() == ErrorCode::InvalidSignature => {
                Reported(Outcome::Refused(error.into()))
            }
            TransactionStatus::Refused { error } => {
                self.last_status = error.to_string();
                let kind = RefusalKind::from_error(&error);
                self.archive_indexes.extend((kind == RefusalKind::ReadOnly).then_some(endpoint_index));
                let has_validator = self.archive_indexes.len() < self.client.get_endpoints().get_count();
                match kind {
                    RefusalKind::Inconclusive => Pending,
                    _ if entry.state == Pending => Pending,
                    RefusalKind::Temporary => Signed,
                    RefusalKind::ReadOnly if has_validator => Signed,
                    RefusalKind::ReadOnly | RefusalKind::Invalid => Reported(Outcome::Refused(error.into())),
                }
            }
            status => {
                self.last_status = match status {
                    TransactionStatus::Pending { missing_nonce: Some(nonce) } => {
                        format!("waiting for nonce {nonce}")
                    }
                    TransactionStatus::Pending { .. } => "pending".into(),
                    _ => "unknown".into(),
                };
                Pending
            }
        };
    }
}
