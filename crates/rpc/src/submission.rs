//! The methods `submit` and `submitAndWait`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::{DEFAULT_WAIT_MS, MAX_BATCH_TRANSACTIONS, MAX_WAIT_MS};
use mesa_api::methods::{Submit, SubmitAndWait};
use mesa_api::{Commitment, Response, RpcError, TransactionKey, TransactionStatus};
use mesa_served_check::{AuditedStatus, Submission};
use mesa_storage::{ReadLevel, StateView};
use mesa_types::{Block, ReceiptView, Slot};
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::backend::{Backend, RpcResult, check_limit, retry_outdated, to_context, to_level};
use crate::client::ClientConnection;
use crate::records::EventBudget;
use crate::statuses::{LOOKUP_BATCH_SIZE, PENDING, UncheckedResult, is_open};
use crate::tracker::{Ending, OutcomeSink, OutcomeTarget};

pub(crate) fn unwrap_transactions(transactions: Vec<Base64>) -> RpcResult<Vec<Bytes>> {
    check_limit("the transaction count", transactions.len(), MAX_BATCH_TRANSACTIONS)?;
    Ok(transactions.into_iter().map(|encoded| encoded.0).collect())
}

/// Passes `transactions` to the node. Returns each one's result, or `None` if `target` will get it.
async fn admit_transactions(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    transactions: Vec<Bytes>,
    target: Option<Arc<OutcomeTarget>>,
) -> RpcResult<(Vec<Option<UncheckedResult>>, EventBudget)> {
    if target.is_some() {
        backend.tracker.check_capacity(client, transactions.len())?;
    }
    let (mut results, mut ended) = (Vec::from_iter(transactions.iter().map(|_| None)), Vec::new());
    // The batch size bounds the channel.
    let ((sender, mut slices), job_backend) = (mpsc::unbounded_channel(), backend.clone());
    backend.admission_queue.push_job(client, transactions, move |first_index, transactions, results| {
        sender
            .send(job_backend.classify_submissions(first_index, transactions, results, target.as_ref()))
            .ok();
    })?;
    while let Some(mut slice) = slices.recv().await {
        for (index, id, error) in slice.refused {
            results[index as usize] = Some(UncheckedResult::from_error(id, error));
        }
        for submission in slice.pending {
            let (index, id) = (submission.get_sequence(), submission.get_key().id);
            let status = backend.find_open_status(&id).unwrap_or(PENDING);
            results[index as usize] = Some(UncheckedResult::from_open_status(Some(id), status));
        }
        ended.append(&mut slice.ended);
    }
    let budget = look_up_endings(backend, client, &ended, &mut results, EventBudget::new()).await?;
    Ok((results, budget))
}

/// Sets the `results` of `submissions`, which the confirmed chain has ended. Returns what remains of `budget`.
async fn look_up_endings(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    submissions: &[Submission],
    results: &mut [Option<UncheckedResult>],
    mut budget: EventBudget,
) -> RpcResult<EventBudget> {
    for submissions in submissions.chunks(LOOKUP_BATCH_SIZE) {
        let (job_backend, job_submissions) = (backend.clone(), submissions.to_vec());
        let look_up = move || {
            let (_, audits) = job_backend.audit_nonces(&job_submissions, Commitment::Confirmed)?;
            RpcResult::Ok((job_backend.find_final_statuses(&audits, &mut budget), budget))
        };
        let (statuses, remaining_budget) = backend.read_pool.run_job(client, look_up).await?;
        budget = remaining_budget;
        for (submission, status) in submissions.iter().zip(statuses) {
            let build_refusal = |error| UncheckedResult::from_error(Some(submission.get_key().id), error);
            results[submission.get_sequence() as usize] = Some(status.unwrap_or_else(build_refusal));
        }
    }
    Ok(budget)
}

pub(crate) async fn submit_transactions(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    params: Submit,
) -> RpcResult<Response<Vec<UncheckedResult>>> {
    let (results, _) =
        admit_transactions(backend, client, unwrap_transactions(params.transactions)?, None).await?;
    let value =
        results.into_iter().map(|result| result.expect("nothing is watched without a target")).collect();
    Ok(Response { context: backend.get_context(Commitment::Confirmed), value })
}

/// How a block ended one transaction of a `submitAndWait` call.
enum BlockEnding {
    Executed { slot: Slot, height: u64, entry_index: u32, entry: Bytes, receipt: Vec<u8> },
    Other(TransactionStatus),
}

/// Hands endings to the call's task, so that no record is built on the validator's thread. The batch size bounds it.
struct Waiter(mpsc::UnboundedSender<(u64, BlockEnding, Option<AuditedStatus>)>);

impl OutcomeSink for Waiter {
    fn handle_endings(&self, block: &Block, endings: Vec<(Submission, Ending<'_>, AuditedStatus)>) {
        for (submission, ending, audit) in endings {
            let ending = match ending {
                Ending::Executed { entry_index, entry, receipt } => BlockEnding::Executed {
                    slot: block.get_header().slot,
                    height: block.get_header().height,
                    entry_index,
                    entry: block.get_payload().slice_ref(entry),
                    receipt: receipt.as_bytes().into(),
                },
                Ending::Superseded => BlockEnding::Other(TransactionStatus::Superseded),
                Ending::Expired => BlockEnding::Other(TransactionStatus::Expired),
            };
            // The call may have timed out.
            self.0.send((submission.get_sequence(), ending, Some(audit))).ok();
        }
    }

    fn handle_refusals(&self, refusals: Vec<(u64, RpcError)>) {
        for (sequence, error) in refusals {
            self.0.send((sequence, BlockEnding::Other(TransactionStatus::Refused { error }), None)).ok();
        }
    }
}

impl BlockEnding {
    fn into_status(self, backend: &Backend, budget: &mut EventBudget) -> TransactionStatus {
        let (slot, height, entry_index, entry, receipt) = match self {
            Self::Executed { slot, height, entry_index, entry, receipt } => {
                (slot, height, entry_index, entry, receipt)
            }
            Self::Other(status) => return status,
        };
        let status = budget.admit_record(|| {
            let receipt =
                ReceiptView::decode_prefix(&mut &receipt[..]).expect("the bytes are a receipt's copy");
            let position = backend.locate_block(slot, height, Commitment::Confirmed)?;
            Ok(position.build_record(entry_index, &entry, receipt))
        });
        status.unwrap_or_else(|error| TransactionStatus::Refused { error })
    }
}

pub(crate) async fn submit_and_wait(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    params: SubmitAndWait,
) -> RpcResult<Response<Vec<UncheckedResult>>> {
    let (commitment, timeout_ms) = (params.commitment, params.timeout_ms.unwrap_or(DEFAULT_WAIT_MS));
    check_limit("timeoutMs", timeout_ms as usize, MAX_WAIT_MS as usize)?;
    let deadline = Instant::now() + Duration::from_millis(timeout_ms);
    let transactions = unwrap_transactions(params.transactions)?;
    let decode_submission = |(index, bytes): (u64, &Bytes)| backend.reference.decode_submission(index, bytes);
    let submissions = Vec::from_iter((0..).zip(&transactions).map(decode_submission));
    let keys = Vec::from_iter(submissions.iter().map(|submission| Some(*submission.as_ref()?.get_key())));
    let (sender, mut endings) = mpsc::unbounded_channel();
    let waiter = Arc::new(Waiter(sender));

    let target = backend.tracker.create_target(Arc::downgrade(&waiter) as _, client, false);
    // What the confirmed chain says. A status is reported once it also holds at `commitment`.
    let (mut results, mut budget) = admit_transactions(backend, client, transactions, Some(target)).await?;
    let watched_count = results.iter().filter(|result| result.is_none()).count();
    let wait = async {
        for _ in 0..watched_count {
            let (sequence, ending, audit) = endings.recv().await.expect("`waiter` holds the sender");
            let (id, status) =
                (keys[sequence as usize].map(|key| key.id), ending.into_status(backend, &mut budget));
            results[sequence as usize] = Some(UncheckedResult { id, status, audit });
        }
        // The store is ahead of the notifications, so a confirmed status needs no further wait.
        if commitment == Commitment::Finalized {
            for (key, UncheckedResult { status, .. }) in keys.iter().zip(results.iter().flatten()) {
                // The closure drops the view, which is a lock, before the wait.
                let check_finalized =
                    || check_reached(&backend.store.read_state(ReadLevel::Finalized), *key, status);
                while let Err(height) = check_finalized() {
                    backend.wait_for_tip(commitment, |tip| tip.height >= height).await;
                }
            }
        }
    };
    if timeout_at(deadline, wait).await.is_err() {
        // Only what is open for the auditor is reported as pending.
        let unresolved = submissions.iter().zip(&results).filter(|(_, result)| result.is_none());
        let unresolved = Vec::from_iter(unresolved.filter_map(|(submission, _)| *submission));
        let (_, audits) = backend.audit_nonces(&unresolved, Commitment::Confirmed)?;
        let ended = Vec::from_iter(audits.iter().filter(|audit| !is_open(audit)).map(|audit| audit.0));
        look_up_endings(backend, client, &ended, &mut results, budget).await?;
    }

    let (view, context) = retry_outdated(|| {
        let view = backend.store.read_state(to_level(commitment));
        let context = to_context(view.get_position(), commitment);
        backend.reference.check_context(context).map(|()| (view, context))
    })?;
    for (key, result) in keys.iter().zip(&mut results) {
        match result.as_mut().map(|result| &mut result.status) {
            Some(status) if check_reached(&view, *key, status).is_err() => *status = PENDING,
            Some(TransactionStatus::Executed(record)) => {
                record.commitment = record.commitment.max(commitment)
            }
            _ => {}
        }
    }
    drop(view);
    let value = keys.into_iter().zip(results).map(|(key, result)| {
        result.unwrap_or_else(|| {
            let id = key.map(|key| key.id);
            let status = id.and_then(|id| backend.find_open_status(&id));
            UncheckedResult::from_open_status(id, status.unwrap_or(TransactionStatus::Unknown))
        })
    });
    Ok(Response { context, value: value.collect() })
}

/// Checks that `status` holds at `view`. Otherwise returns the lowest height at which it may.
fn check_reached(
    view: &StateView<'_>,
    key: Option<TransactionKey>,
    status: &TransactionStatus,
) -> Result<(), u64> {
    let position = view.get_position();
    let is_reached = match (status, key) {
        (TransactionStatus::Executed(record), _) if record.height > position.height => {
            return Err(record.height);
        }
        (TransactionStatus::Superseded, Some(key)) => {
            view.get_wallet(key.wallet).is_some_and(|wallet| wallet.nonce > key.nonce)
        }
        (TransactionStatus::Expired, Some(key)) => key.expiry_slot <= position.slot,
        _ => true,
    };
    if is_reached { Ok(()) } else { Err(position.height + 1) }
}
