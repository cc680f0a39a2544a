//! Derives the status of a transaction from the auditor's nonces and the history.
//!
//! `superseded` and `expired` permit a client to pay again, so each needs evidence from both sources.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{GetTransactionStatuses, LookUpTransaction};
use mesa_api::{
    Commitment, Context, ErrorCode, Response, RpcError, SubmitResult, TransactionKey, TransactionStatus,
};
use mesa_served_check::{AuditedStatus, Submission};
use mesa_storage::StorageError;
use mesa_types::temporary_sequence::MAX_SEQUENCE_LIFETIME_MS;
use mesa_types::{Transaction, TransactionId};

use crate::backend::{Backend, RpcResult, check_limit, retry_outdated, to_context, to_level};
use crate::payment_logs::build_search;
use crate::records::EventBudget;

pub(crate) const PENDING: TransactionStatus = TransactionStatus::Pending { missing_nonce: None };
/// The transactions in one lookup of the history. It bounds the memory of a lookup and the length of a thread's turn.
pub(crate) const LOOKUP_BATCH_SIZE: usize = 64;

/// How the chain has ended a transaction.
#[derive(Clone)]
pub(crate) enum FinalStatus {
    Executed(Arc<mesa_storage::TransactionRecord>),
    Superseded,
    Expired,
}

/// A transaction with its status unless its nonce is consumed.
pub(crate) type NonceAudit = (Submission, Option<AuditedStatus>);

/// A result that [`Backend::check_results`] has yet to compare with its `audit`.
pub(crate) struct UncheckedResult {
    pub id: Option<TransactionId>,
    pub status: TransactionStatus,
    pub audit: Option<AuditedStatus>,
}

impl UncheckedResult {
    pub fn from_open_status(id: Option<TransactionId>, status: TransactionStatus) -> Self {
        Self { id, status, audit: None }
    }

    /// A refusal tells the client to ask another validator.
    pub fn from_error(id: Option<TransactionId>, error: RpcError) -> Self {
        Self::from_open_status(id, TransactionStatus::Refused { error })
    }
}

pub(crate) fn is_open((_, audit): &NonceAudit) -> bool {
    audit.as_ref().is_some_and(AuditedStatus::is_open)
}

impl Backend {
    /// Returns `None` if `bytes` is malformed.
    pub fn decode_key(&self, bytes: &[u8]) -> Option<TransactionKey> {
        let transaction = Transaction::decode(bytes).ok()?;
        Some(TransactionKey::new(transaction.compute_id(&self.chain_id), transaction.get_summary()))
    }

    /// Reads from one view whether each of `keys` has ended, and returns that view's block too.
    pub fn read_endings<'a>(
        &self,
        keys: impl IntoIterator<Item = &'a TransactionKey>,
        commitment: Commitment,
    ) -> (Context, Vec<bool>) {
        let view = self.store.read_state(to_level(commitment));
        let has_ended = |key: &TransactionKey| {
            view.get_nonce(key.get_sequence()) > Some(key.nonce) || key.expiry.is_due(view.get_clock())
        };
        (to_context(view.get_position(), commitment), keys.into_iter().map(has_ended).collect())
    }

    /// Reads the auditor's nonces for `submissions` at the latest block with `commitment`.
    pub fn audit_nonces(
        &self,
        submissions: &[Submission],
        commitment: Commitment,
    ) -> RpcResult<(Context, Vec<NonceAudit>)> {
        retry_outdated(|| {
            let position = self.store.get_position(to_level(commitment));
            let context = to_context(position, commitment);
            let audit_nonce = |&submission| {
                Ok((submission, self.reference.audit_nonce(submission, context, position.timestamp_ms)?))
            };
            Ok((context, submissions.iter().map(audit_nonce).collect::<RpcResult<_>>()?))
        })
    }

    /// Finds how each of `transactions`, at most [`LOOKUP_BATCH_SIZE`], has ended. It returns fewer results if `budget`
    /// is spent first. This may read the disk.
    pub fn find_outcomes(
        &self,
        transactions: &[NonceAudit],
        budget: &mut EventBudget,
    ) -> Vec<RpcResult<(FinalStatus, AuditedStatus)>> {
        let consumed = transactions
            .iter()
            .filter(|(_, audit)| audit.is_none())
            .map(|(submission, _)| submission.get_key());
        let nonces = Vec::from_iter(BTreeSet::from_iter(consumed.map(TransactionKey::get_nonce_key)));
        let lookups = BTreeMap::from_iter(nonces.iter().zip(self.store.find_by_nonces(&nonces)));
        self.prefetch_receipts(lookups.values().flatten().flatten().map(|record| record.get_location()));
        // One batch too, because each absent id searches the whole history.
        let is_superseded = |key: &TransactionKey| matches!(&lookups[&key.get_nonce_key()], Ok(Some(record)) if record.get_receipt().get_id() != key.id);
        let unexecuted = transactions.iter().filter(|(submission, audit)| {
            audit.as_ref().map_or_else(|| is_superseded(submission.get_key()), |audit| !audit.is_open())
        });
        let ids =
            Vec::from_iter(BTreeSet::from_iter(unexecuted.map(|(submission, _)| submission.get_key().id)));
        let id_lookups = BTreeMap::from_iter(ids.iter().zip(self.store.find_transactions(&ids)));
        let check_not_executed =
            |key: &TransactionKey| self.check_not_executed(key, id_lookups[&key.id].clone());
        let find_outcome = |(submission, audit): &NonceAudit, budget: &mut EventBudget| {
            let key = submission.get_key();
            let lookup = match audit {
                Some(audit) if audit.is_open() => {
                    return Err(self.report_contradiction(format!(
                        "{key:?} has ended in the store, but not for the auditor"
                    )));
                }
                Some(audit) if audit.needs_history() => match self.find_forgotten_nonce(key)? {
                    Some(record) => Ok(Some(record)),
                    None => {
                        return check_not_executed(key)
                            .map(|()| (FinalStatus::Expired, audit.conclude_expiry()));
                    }
                },
                Some(audit) => {
                    return check_not_executed(key).map(|()| (FinalStatus::Expired, audit.clone()));
                }
                None => lookups[&key.get_nonce_key()].clone(),
            };
            let record = self.check_nonce_record(key.get_nonce_key(), lookup)?;
            let receipt = record.get_receipt();
            budget.charge_events(receipt.iter_events().count());
            let (audit, hashed_count) = self.audit_record(*submission, &record)?;
            budget.charge_hashing(record.block.height, hashed_count);
            if receipt.get_id() == key.id {
                return Ok((FinalStatus::Executed(record.into()), audit));
            }
            check_not_executed(key).map(|()| (FinalStatus::Superseded, audit))
        };
        let mut outcomes = Vec::<RpcResult<(FinalStatus, AuditedStatus)>>::with_capacity(transactions.len());
        for transaction in transactions {
            if budget.is_spent() {
                break;
            }
            // The copies of a transaction share its record and its audit.
            let shared = (outcomes.iter().flatten()).find_map(|(status, audit)| {
                audit.share_with(transaction.0).map(|audit| (status.clone(), audit))
            });
            if let Some((FinalStatus::Executed(record), _)) = &shared {
                budget.charge_events(record.get_receipt().iter_events().count());
            }
            outcomes.push(shared.map_or_else(|| find_outcome(transaction, budget), Ok));
        }
        outcomes
    }

    /// Finds the transaction that consumed the nonce of `key`, whose temporary sequence may have been removed. It fails
    /// unless the history has that transaction, or every block in which the sequence could run.
    fn find_forgotten_nonce(
        &self,
        key: &TransactionKey,
    ) -> RpcResult<Option<mesa_storage::TransactionRecord>> {
        let earliest_time_ms = key.expiry.get_value().saturating_sub(MAX_SEQUENCE_LIFETIME_MS);
        let (sequence, nonce) = key.get_nonce_key();
        self.retry_pruned(|| {
            let last_height = self.get_context(Commitment::Confirmed).height;
            let served_heights = self.list_served_heights(last_height);
            for heights in served_heights.iter().cloned() {
                let list_page = |request: &_| self.store.list_by_nonce(sequence, nonce, request);
                if let Some(record) =
                    self.search_history(build_search(heights), list_page, |mut records| Ok(records.pop()))?
                {
                    return Ok(Some(record));
                }
            }
            // Only a gap whose blocks may have times from `earliest_time_ms` to the deadline matters.
            let is_before_sequence = |height| {
                RpcResult::Ok(height <= last_height && self.get_block_time(height)? < earliest_time_ms)
            };
            for gap in self.store.list_history_gaps() {
                let is_after_deadline =
                    gap.start > 1 && self.get_block_time(gap.start - 1)? >= key.expiry.get_value();
                if !is_after_deadline && !is_before_sequence(gap.end)? {
                    let (first_height, last_height) = (gap.start, gap.end - 1);
                    return Err(self.convert_storage_error(StorageError::HistoryUnavailable {
                        first_height,
                        last_height,
                    }));
                }
            }
            if served_heights.last().is_none_or(|heights| *heights.start() == 1) && !is_before_sequence(1)? {
                crate::history::check_not_restored(self)?;
            }
            Ok(None)
        })
    }

    /// Like [`Self::find_outcomes`], for any number of `transactions`, and with records.
    pub fn find_final_statuses(
        &self,
        transactions: &[NonceAudit],
        budget: &mut EventBudget,
    ) -> Vec<RpcResult<UncheckedResult>> {
        let mut results = Vec::new();
        for transactions in transactions.chunks(LOOKUP_BATCH_SIZE) {
            if budget.is_spent() {
                break;
            }
            let ids = transactions.iter().map(|(submission, _)| Some(submission.get_key().id));
            results.extend(ids.zip(self.find_outcomes(transactions, budget)).map(|(id, outcome)| {
                let (outcome, audit) = outcome?;
                let status = match outcome {
                    FinalStatus::Executed(record) => {
                        TransactionStatus::Executed(self.convert_record(&record)?.into())
                    }
                    FinalStatus::Superseded => TransactionStatus::Superseded,
                    FinalStatus::Expired => TransactionStatus::Expired,
                };
                Ok(UncheckedResult { id, status, audit: Some(audit) })
            }));
        }
        results
    }

    /// Replaces each status that differs from its audit with a refusal. It is the last step before the encoder.
    pub fn check_results(
        &self,
        Response { context, value }: Response<Vec<UncheckedResult>>,
    ) -> Response<Vec<SubmitResult>> {
        let check_result = |UncheckedResult { id, status, audit }| match self.reference.check_status(
            context,
            id,
            &status,
            audit.as_ref(),
        ) {
            Ok(()) => SubmitResult { id, status },
            Err(error) => SubmitResult { id, status: TransactionStatus::Refused { error } },
        };
        Response { context, value: value.into_iter().map(check_result).collect() }
    }

    /// Fails if `lookup` has found a record with the id of `key`, which the state says has ended without executing.
    fn check_not_executed(
        &self,
        key: &TransactionKey,
        lookup: mesa_storage::Result<Option<mesa_storage::TransactionRecord>>,
    ) -> RpcResult<()> {
        let record = match lookup {
            Ok(Some(record)) => record,
            // The state alone decides where history is pruned.
            Ok(None) | Err(StorageError::HistoryUnavailable { .. }) => return Ok(()),
            Err(error) => return Err(self.convert_storage_error(error)),
        };
        let (id, height) = (key.id, record.block.height);
        Err(match self.decode_key(&record.entry).filter(|stored| stored.id == id && stored != key) {
            // The stored key names the sender, which a private node hides.
            Some(_) => RpcError::new(
                ErrorCode::InvalidParams,
                format!(
                    "the key of transaction {id} is wallet {}, nonce {}, expiry at {}, expected the signed values",
                    key.wallet, key.nonce, key.expiry
                ),
            ),
            None => self.report_contradiction(format!(
                "transaction {id} executed at height {height}, but its nonce says that it did not"
            )),
        })
    }

    /// Answers `getTransactionStatuses`. Every final status holds at the response's context.
    pub fn read_statuses(
        &self,
        method: GetTransactionStatuses,
        commitment: Commitment,
    ) -> RpcResult<Response<Vec<TransactionStatus>>> {
        let keys = method.transactions;
        check_limit("the transaction count", keys.len(), MAX_PAGE_ITEMS)?;
        // A transaction leaves the mempool after the store has confirmed it, so this order misses neither.
        let open_statuses: Vec<_> = keys.iter().map(|key| self.find_open_status(&key.id)).collect();
        let submissions = Vec::from_iter(keys.iter().copied().map(Submission::from_key));
        let (context, audits) = self.audit_nonces(&submissions, commitment)?;
        let confirmed_endings = self.read_endings(&keys, Commitment::Confirmed).1;
        let ended = Vec::from_iter(audits.iter().filter(|audit| !is_open(audit)).cloned());
        let mut final_statuses = self.find_final_statuses(&ended, &mut EventBudget::new()).into_iter();
        let statuses = open_statuses.into_iter().enumerate().map(|(index, open_status)| {
            let UncheckedResult { status, audit, .. } = if is_open(&audits[index]) {
                let awaits_commitment = confirmed_endings[index];
                let default_status = if awaits_commitment { PENDING } else { TransactionStatus::Unknown };
                match self.node.get_chain_end() {
                    Some(end) => UncheckedResult::from_error(None, end.build_error()),
                    None => UncheckedResult::from_open_status(None, open_status.unwrap_or(default_status)),
                }
            } else {
                // `pending` would say that it can still apply, so a refusal makes the client ask again.
                let build_refusal =
                    || Ok(UncheckedResult::from_error(None, RpcError::from_full_queue("the response", 0)));
                final_statuses.next().unwrap_or_else(build_refusal)?
            };
            self.reference
                .check_status(context, Some(keys[index].id), &status, audit.as_ref())
                .map(|()| status)
        });
        Ok(Response { context, value: statuses.collect::<RpcResult<_>>()? })
    }

    /// Answers `lookUpTransaction`.
    pub fn look_up_transaction(
        &self,
        method: LookUpTransaction,
        commitment: Commitment,
    ) -> RpcResult<Response<SubmitResult>> {
        let key = match (method.key, method.transaction) {
            (Some(key), None) => key,
            (None, Some(bytes)) => self
                .reference
                .decode_submission(0, &bytes.0)
                .map(|decoded| *decoded.get_key())
                .ok_or_else(|| {
                    RpcError::new(ErrorCode::Malformed, "transaction is not exactly one signed transaction")
                })?,
            _ => {
                return Err(RpcError::new(
                    ErrorCode::InvalidParams,
                    "expected exactly one of key and transaction",
                ));
            }
        };
        let Response { context, mut value } =
            self.read_statuses(GetTransactionStatuses { transactions: vec![key] }, commitment)?;
        // Any copy of the bytes can still apply, whether or not this validator holds one.
        let status = value.pop().filter(|status| *status != TransactionStatus::Unknown).unwrap_or(PENDING);
        Ok(Response { context, value: SubmitResult { id: Some(key.id), status } })
    }

    /// Returns the status of a transaction that has not ended at the requested commitment.
    pub fn find_open_status(&self, id: &TransactionId) -> Option<TransactionStatus> {
        self.node
            .find_pending(id)
            .map(|pending| TransactionStatus::Pending { missing_nonce: pending.missing_nonce })
    }
}
