//! The methods `submit` and `submitAndWait`.
//!
//! A call can wait for minutes, so until its response is encoded it holds only what it is charged for: a fixed amount
//! per transaction, and the short receipts of its blocks. Other records are read from the history at the end.

use std::collections::{BTreeMap, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::{DEFAULT_WAIT_MS, MAX_BATCH_TRANSACTIONS, MAX_WAIT_MS};
use mesa_api::methods::{Submit, SubmitAndWait};
use mesa_api::{Commitment, Context, Response, RpcError, TransactionStatus};
use mesa_served_check::{AuditedStatus, Submission};
use mesa_types::{Block, ReceiptView, Slot, TransactionId};
use serde_json::value::{RawValue, to_raw_value};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::access::nonces::Concealment;
use crate::access::rules::AccessRule;
use crate::backend::{Backend, RETRY_AFTER_MS, RpcResult, check_limit, retry_outdated};
use crate::client::{Charge, ClientConnection, Resource};
use crate::records::EventBudget;
use crate::statuses::{LOOKUP_BATCH_SIZE, NonceAudit, PENDING, UncheckedResult, is_open};
use crate::tracker::{OutcomeSink, OutcomeTarget, TrackedOutcome};

/// What each transaction of a call counts against the request memory: its [`Progress`], with an error or an audit.
const TRANSACTION_STATE_BYTES: usize = 512;
/// A waiting call keeps no copy of a longer receipt.
const MAX_RETAINED_RECEIPT_BYTES: usize = 8 << 10;
/// A response with more results, or more bytes of receipts, is built on a read thread.
const MAX_INLINE_RESULT_COUNT: usize = 128;
const MAX_INLINE_RECEIPT_BYTES: usize = 16 << 10;

pub(crate) fn unwrap_transactions(transactions: Vec<Base64>) -> RpcResult<Vec<Bytes>> {
    check_limit("the transaction count", transactions.len(), MAX_BATCH_TRANSACTIONS)?;
    Ok(transactions.into_iter().map(|encoded| encoded.0).collect())
}

/// What a call knows about one of its transactions.
enum Progress {
    /// A malformed transaction has no id.
    Refused(Option<TransactionId>, RpcError),
    /// It is admitted, and the call does not wait for it.
    Pending(Submission),
    /// The tracker has not reported it.
    Watched(Submission),
    /// The confirmed chain has ended it. The history says how.
    Ended(Submission),
    Audited(Submission, RetainedOutcome, AuditedStatus),
}

/// How a block ended a watched transaction.
enum RetainedOutcome {
    Executed(RetainedExecution),
    Superseded,
    Expired,
}

struct RetainedExecution {
    slot: Slot,
    height: u64,
    entry_index: u32,
    entry: Vec<u8>,
    receipt: Vec<u8>,
    _charge: Charge,
}

impl RetainedOutcome {
    /// Returns `None` if `budget` has no room for the record.
    fn build_status(
        &self,
        backend: &Backend,
        commitment: Commitment,
        budget: &mut EventBudget,
    ) -> RpcResult<Option<TransactionStatus>> {
        Ok(match self {
            Self::Superseded => Some(TransactionStatus::Superseded),
            Self::Expired => Some(TransactionStatus::Expired),
            Self::Executed(_) if budget.is_spent() => None,
            Self::Executed(RetainedExecution { slot, height, entry_index, entry, receipt, .. }) => {
                let receipt =
                    ReceiptView::decode_prefix(&mut &receipt[..]).expect("the bytes are a receipt's copy");
                let record = backend.locate_block(*slot, *height, commitment)?.build_record(
                    *entry_index,
                    entry,
                    receipt,
                );
                budget.charge_events(record.receipt.events.len());
                Some(TransactionStatus::Executed(record.into()))
            }
        })
    }
}

/// Hands outcomes to the call's task, so that no record is built on the validator's thread. The batch size bounds it.
struct Waiter {
    client: Arc<ClientConnection>,
    sender: mpsc::UnboundedSender<(u64, Result<Progress, RpcError>)>,
}

impl OutcomeSink for Waiter {
    fn handle_outcomes(&self, block: &Block, outcomes: Vec<(Submission, TrackedOutcome<'_>, AuditedStatus)>) {
        let (slot, height) = (block.get_header().slot, block.get_header().height);
        for (submission, outcome, audit) in outcomes {
            let outcome = match outcome {
                TrackedOutcome::Executed { entry_index, entry, receipt } => {
                    // The audit has the receipt too.
                    let receipt = receipt.as_bytes();
                    let byte_count = entry.len() + 2 * receipt.len();
                    let is_retained = receipt.len() <= MAX_RETAINED_RECEIPT_BYTES
                        && self.client.has_share(Resource::RequestBytes, byte_count);
                    is_retained.then(|| {
                        RetainedOutcome::Executed(RetainedExecution {
                            slot,
                            height,
                            entry_index,
                            entry: entry.into(),
                            receipt: receipt.into(),
                            _charge: self.client.force_charge(Resource::RequestBytes, byte_count),
                        })
                    })
                }
                TrackedOutcome::Superseded => Some(RetainedOutcome::Superseded),
                TrackedOutcome::Expired => Some(RetainedOutcome::Expired),
            };
            let progress = outcome
                .map_or(Progress::Ended(submission), |outcome| Progress::Audited(submission, outcome, audit));
            // The call may have timed out.
            self.sender.send((submission.get_sequence(), Ok(progress))).ok();
        }
    }

    fn handle_refusals(&self, refusals: Vec<(u64, RpcError)>) {
        for (sequence, error) in refusals {
            self.sender.send((sequence, Err(error))).ok();
        }
    }
}

/// A call whose transactions have passed admission.
pub(crate) struct SubmissionCall {
    transactions: Vec<Progress>,
    /// A final status is reported once it holds at this commitment.
    commitment: Commitment,
    /// Whether a transaction that has ended in the confirmed chain may still be open at `commitment`.
    awaits_finality: bool,
    concealments: BTreeMap<u64, Concealment>,
    _charge: Charge,
}

impl SubmissionCall {
    /// Passes `transactions` to the node. With a `target`, the open ones are reported to it.
    async fn admit_transactions(
        backend: &Arc<Backend>,
        client: &Arc<ClientConnection>,
        transactions: Vec<Base64>,
        target: Option<Arc<OutcomeTarget>>,
    ) -> RpcResult<Self> {
        let transactions = unwrap_transactions(transactions)?;
        let _charge =
            client.try_charge(Resource::RequestBytes, transactions.len() * TRANSACTION_STATE_BYTES)?;
        let mut states = Vec::from_iter(transactions.iter().map(|_| None));
        if target.is_some() {
            backend.tracker.check_capacity(client, transactions.len())?;
            for ((index, bytes), state) in (0..).zip(&transactions).zip(&mut states) {
                *state = backend.reference.decode_submission(index, bytes).map(Progress::Watched);
            }
        }
        // The batch size bounds the channel.
        let ((sender, mut slices), job_backend) = (mpsc::unbounded_channel(), backend.clone());
        let was_stale = backend.get_staleness().is_some();
        backend.admission_queue.push_job(
            client,
            transactions,
            move |first_index, transactions, results| {
                sender
                    .send(job_backend.classify_submissions(
                        first_index,
                        transactions,
                        results,
                        target.as_ref(),
                        was_stale,
                    ))
                    .ok();
            },
        )?;
        let mut concealments = BTreeMap::new();
        while let Some(slice) = slices.recv().await {
            concealments.extend(slice.concealments);
            for (index, id, error) in slice.refused {
                states[index as usize] = Some(Progress::Refused(id, error));
            }
            for submission in slice.pending {
                states[submission.get_sequence() as usize] = Some(Progress::Pending(submission));
            }
            for submission in slice.ended {
                states[submission.get_sequence() as usize] = Some(Progress::Ended(submission));
            }
        }
        // Only the job of a closed connection is discarded, and its call may not have been aborted yet.
        let transactions = states.into_iter().collect::<Option<_>>();
        let transactions =
            transactions.ok_or_else(|| RpcError::from_full_queue("the submission queue", RETRY_AFTER_MS))?;
        Ok(Self {
            transactions,
            commitment: Commitment::Confirmed,
            awaits_finality: false,
            concealments,
            _charge,
        })
    }

    /// Waits until the tracker has reported every watched transaction, and each outcome has reached the commitment.
    async fn wait_for_outcomes(
        &mut self,
        backend: &Backend,
        reports: &mut mpsc::UnboundedReceiver<(u64, Result<Progress, RpcError>)>,
    ) {
        for _ in 0..self.transactions.iter().filter(|state| matches!(state, Progress::Watched(_))).count() {
            let (sequence, report) = reports.recv().await.expect("the waiter holds the sender");
            let state = &mut self.transactions[sequence as usize];
            if let Progress::Watched(submission) = *state {
                *state =
                    report.unwrap_or_else(|error| Progress::Refused(Some(submission.get_key().id), error));
            }
        }
        // The store is ahead of the notifications, so a confirmed status needs no further wait.
        if self.commitment == Commitment::Confirmed {
            return;
        }
        for state in &self.transactions {
            loop {
                let (context, is_reached) = match state {
                    Progress::Audited(_, _, audit) => {
                        let context = backend.get_context(self.commitment);
                        (context, audit.has_ended_at(context.slot, context.height))
                    }
                    Progress::Ended(submission) => {
                        let (context, endings) =
                            backend.read_endings([submission.get_key()], self.commitment);
                        (context, endings[0])
                    }
                    _ => break,
                };
                if is_reached {
                    break;
                }
                let min_height = match state {
                    Progress::Audited(_, RetainedOutcome::Executed(execution), _) => execution.height,
                    _ => context.height + 1,
                };
                backend.wait_for_tip(self.commitment, |tip| tip.height >= min_height).await;
            }
        }
    }

    /// Only what is open for the auditor is reported as pending.
    fn handle_timeout(&mut self, backend: &Backend) -> RpcResult<()> {
        self.awaits_finality = self.commitment == Commitment::Finalized;
        let watched = self.transactions.iter().filter_map(|state| match state {
            Progress::Watched(submission) => Some(*submission),
            _ => None,
        });
        let (_, audits) = backend.audit_nonces(&Vec::from_iter(watched), Commitment::Confirmed)?;
        for (submission, _) in audits.iter().filter(|audit| !is_open(audit)) {
            self.transactions[submission.get_sequence() as usize] = Progress::Ended(*submission);
        }
        Ok(())
    }

    /// Whether the [`ResponseBuilder`] reads no history and has little to check.
    pub fn is_small(&self) -> bool {
        let get_receipt_length = |state: &Progress| match state {
            Progress::Ended(_) => None,
            Progress::Audited(_, RetainedOutcome::Executed(execution), _) => Some(execution.receipt.len()),
            _ => Some(0),
        };
        let receipt_bytes = self.transactions.iter().map(get_receipt_length).sum::<Option<usize>>();
        self.transactions.len() <= MAX_INLINE_RESULT_COUNT
            && receipt_bytes.is_some_and(|byte_count| byte_count <= MAX_INLINE_RECEIPT_BYTES)
    }

    /// Fixes the context of the response. This reads no history.
    pub fn start_response(self, backend: &Backend) -> RpcResult<ResponseBuilder> {
        let ended = Vec::from_iter(self.transactions.iter().filter_map(|state| match state {
            Progress::Ended(submission) => Some(*submission),
            _ => None,
        }));
        let (context, mut audits) = retry_outdated(|| {
            let (context, audits) = backend.audit_nonces(&ended, self.commitment)?;
            backend.reference.check_context(context).map(|()| (context, audits))
        })?;
        audits.retain(|audit| !(self.awaits_finality && is_open(audit)));
        Ok(ResponseBuilder {
            context,
            transactions: self.transactions.into(),
            audits: audits.into(),
            concealments: self.concealments,
            budget: EventBudget::new(),
            results: Vec::new(),
            charges: vec![self._charge],
        })
    }
}

/// Builds the results of a call in slices, so that other connections get a read thread between them.
pub(crate) struct ResponseBuilder {
    context: Context,
    /// The transactions that have no result yet.
    transactions: VecDeque<Progress>,
    /// The audits of those to look up in the history, in the same order.
    audits: VecDeque<NonceAudit>,
    concealments: BTreeMap<u64, Concealment>,
    budget: EventBudget,
    results: Vec<Box<RawValue>>,
    charges: Vec<Charge>,
}

impl ResponseBuilder {
    /// Builds, checks and encodes the next results, with at most [`LOOKUP_BATCH_SIZE`] records. Unless
    /// [`SubmissionCall::is_small`], this may read the disk.
    ///
    /// An ended transaction for which the response has no room is `pending`, so its client submits it again. A refusal
    /// would tell the client that this validator does not have it.
    fn build_slice(&mut self, backend: &Backend, client: &ClientConnection) -> RpcResult<()> {
        let (context, first_index) = (self.context, self.results.len());
        let (mut results, mut record_count) = (Vec::new(), 0);
        while record_count < LOOKUP_BATCH_SIZE
            && let Some(state) = self.transactions.pop_front()
        {
            let has_record = matches!(state, Progress::Ended(_) | Progress::Audited(..));
            record_count += usize::from(has_record && !self.budget.is_spent());
            results.push(self.build_result(backend, state));
        }
        let get_index = |(submission, _): &NonceAudit| submission.get_sequence() as usize - first_index;
        let audit_count = self.audits.partition_point(|audit| get_index(audit) < results.len());
        let audits = Vec::from_iter(self.audits.drain(..audit_count));
        for (audit, result) in audits.iter().zip(backend.find_final_statuses(&audits, &mut self.budget)) {
            let build_refusal = |error| UncheckedResult::from_error(Some(audit.0.get_key().id), error);
            results[get_index(audit)] = result.unwrap_or_else(build_refusal);
        }
        let mut checked = backend.check_results(Response { context, value: results }).value;
        for (sequence, result) in (first_index as u64..).zip(&mut checked) {
            if !matches!(result.status, TransactionStatus::Executed(_))
                && let Err(error) = backend.apply_concealment(client, self.concealments.get(&sequence))
            {
                result.status = TransactionStatus::Refused { error };
            }
        }
        backend.apply_rule(client, |viewer| SubmitAndWait::restrict_output(&mut checked, viewer))?;
        self.results
            .extend(checked.iter().map(|result| to_raw_value(result).expect("API types are valid JSON")));
        Ok(())
    }

    /// Returns the result of `state` without the history, which is `pending` if it has ended there.
    fn build_result(&mut self, backend: &Backend, state: Progress) -> UncheckedResult {
        let build_open = |submission: Submission, status| {
            UncheckedResult::from_open_status(Some(submission.get_key().id), status)
        };
        let find_status = |submission: Submission| backend.find_open_status(&submission.get_key().id);
        match state {
            Progress::Refused(id, error) => UncheckedResult::from_error(id, error),
            Progress::Pending(submission) => {
                build_open(submission, find_status(submission).unwrap_or(PENDING))
            }
            Progress::Watched(submission) => {
                build_open(submission, find_status(submission).unwrap_or(TransactionStatus::Unknown))
            }
            Progress::Ended(submission) => build_open(submission, PENDING),
            Progress::Audited(submission, outcome, audit) => {
                let id = Some(submission.get_key().id);
                if !audit.has_ended_at(self.context.slot, self.context.height) {
                    return UncheckedResult { id, status: PENDING, audit: Some(audit) };
                }
                match outcome.build_status(backend, self.context.commitment, &mut self.budget) {
                    Ok(Some(status)) => UncheckedResult { id, status, audit: Some(audit) },
                    Ok(None) => build_open(submission, PENDING),
                    Err(error) => UncheckedResult::from_error(id, error),
                }
            }
        }
    }

    /// Builds the next slice. Returns the response if that was the last, and otherwise charges it to `client`.
    pub fn advance_response(
        mut self,
        backend: &Backend,
        client: &Arc<ClientConnection>,
    ) -> RpcResult<ControlFlow<Response<Vec<Box<RawValue>>>, Self>> {
        let first_index = self.results.len();
        self.build_slice(backend, client)?;
        if self.transactions.is_empty() {
            return Ok(ControlFlow::Break(Response { context: self.context, value: self.results }));
        }
        let byte_count = self.results[first_index..].iter().map(|result| result.get().len()).sum();
        self.charges.push(client.try_charge(Resource::ResponseBytes, byte_count)?);
        Ok(ControlFlow::Continue(self))
    }
}

pub(crate) async fn submit_transactions(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    params: Submit,
) -> RpcResult<SubmissionCall> {
    SubmissionCall::admit_transactions(backend, client, params.transactions, None).await
}

pub(crate) async fn submit_and_wait(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    params: SubmitAndWait,
) -> RpcResult<SubmissionCall> {
    let timeout_ms = params.timeout_ms.unwrap_or(DEFAULT_WAIT_MS);
    check_limit("timeoutMs", timeout_ms as usize, MAX_WAIT_MS as usize)?;
    let deadline = Instant::now() + Duration::from_millis(timeout_ms);
    let (sender, mut reports) = mpsc::unbounded_channel();
    let waiter = Arc::new(Waiter { client: client.clone(), sender });
    let target = backend.tracker.create_target(Arc::downgrade(&waiter) as _, client, false);
    let mut call =
        SubmissionCall::admit_transactions(backend, client, params.transactions, Some(target)).await?;
    call.commitment = params.commitment;
    if timeout_at(deadline, call.wait_for_outcomes(backend, &mut reports)).await.is_err() {
        call.handle_timeout(backend)?;
    }
    Ok(call)
}
