//! The methods `submit` and `submitAndWait`.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::{DEFAULT_WAIT_MS, MAX_BATCH_TRANSACTIONS, MAX_WAIT_MS};
use mesa_api::methods::{Submit, SubmitAndWait};
use mesa_api::{Commitment, Response, RpcError, SubmitResult, TransactionKey, TransactionStatus};
use mesa_storage::{ReadLevel, StateView};
use mesa_types::ExecutedBlock;
use tokio::sync::mpsc;
use tokio::time::{Instant, timeout_at};

use crate::backend::{Backend, RpcResult, check_limit, to_context, to_level};
use crate::peer::Peer;
use crate::records::EventBudget;
use crate::statuses::{LOOKUP_BATCH_SIZE, PENDING};
use crate::tracker::{Ending, OutcomeSink, OutcomeTarget};

pub(crate) fn unwrap_transactions(transactions: Vec<Base64>) -> RpcResult<Vec<Bytes>> {
    check_limit("the transaction count", transactions.len(), MAX_BATCH_TRANSACTIONS)?;
    Ok(transactions.into_iter().map(|encoded| encoded.0).collect())
}

/// Passes `transactions` to the node. Returns each one's result, or `None` if `target` will get it.
async fn admit_transactions(
    backend: &Arc<Backend>,
    peer: &Arc<Peer>,
    transactions: Vec<Bytes>,
    target: Option<Arc<OutcomeTarget>>,
) -> RpcResult<(Vec<Option<SubmitResult>>, EventBudget)> {
    backend.check_answerable(peer)?;
    if target.is_some() {
        backend.tracker.check_capacity(peer, transactions.len())?;
    }
    let (mut results, mut ended) = (vec![None; transactions.len()], Vec::new());
    // The batch size bounds the channel.
    let ((sender, mut slices), job_backend) = (mpsc::unbounded_channel(), backend.clone());
    backend.admission_queue.push_job(peer, transactions, move |first_index, transactions, results| {
        sender
            .send(job_backend.classify_submissions(first_index, transactions, results, target.as_ref()))
            .ok();
    })?;
    while let Some(mut slice) = slices.recv().await {
        for (index, id, error) in slice.refused {
            results[index as usize] = Some(SubmitResult { id, status: TransactionStatus::Refused { error } });
        }
        for (index, TransactionKey { id, .. }) in slice.pending {
            let status = backend.find_open_status(&id).unwrap_or(PENDING);
            results[index as usize] = Some(SubmitResult { id: Some(id), status });
        }
        ended.append(&mut slice.ended);
    }
    let mut budget = EventBudget::new();
    for keys in ended.chunks(LOOKUP_BATCH_SIZE) {
        let (job_backend, job_keys) = (backend.clone(), keys.to_vec());
        let look_up = move || {
            (job_backend.find_final_statuses(&job_backend.attach_nonces(&job_keys), &mut budget), budget)
        };
        let (statuses, remaining_budget) = backend.read_pool.run_job(peer, look_up).await;
        budget = remaining_budget;
        for ((index, key), status) in keys.iter().zip(statuses) {
            // A refusal tells the client to ask another validator.
            let status = status.unwrap_or_else(|error| TransactionStatus::Refused { error });
            results[*index as usize] = Some(SubmitResult { id: Some(key.id), status });
        }
    }
    Ok((results, budget))
}

pub(crate) async fn submit_transactions(
    backend: &Arc<Backend>,
    peer: &Arc<Peer>,
    params: Submit,
) -> RpcResult<Response<Vec<SubmitResult>>> {
    let (results, _) =
        admit_transactions(backend, peer, unwrap_transactions(params.transactions)?, None).await?;
    let value =
        results.into_iter().map(|result| result.expect("nothing is watched without a target")).collect();
    Ok(Response { context: backend.get_context(Commitment::Confirmed), value })
}

/// How a block ended one transaction of a `submitAndWait` call.
enum BlockEnding {
    Executed { block: Arc<ExecutedBlock>, entry_index: u32, entry: Bytes },
    Other(TransactionStatus),
}

/// Hands endings to the call's task, so that no record is built on the validator's thread. The batch size bounds it.
struct Waiter(mpsc::UnboundedSender<(u64, BlockEnding)>);

impl OutcomeSink for Waiter {
    fn handle_endings(&self, block: &Arc<ExecutedBlock>, endings: Vec<(u64, Ending<'_>)>) {
        for (sequence, ending) in endings {
            let ending = match ending {
                Ending::Executed { entry_index, entry } => BlockEnding::Executed {
                    block: block.clone(),
                    entry_index,
                    entry: block.block.get_payload().slice_ref(entry),
                },
                Ending::Superseded(_) => BlockEnding::Other(TransactionStatus::Superseded),
                Ending::Expired(_) => BlockEnding::Other(TransactionStatus::Expired),
                Ending::Refused(error) => BlockEnding::Other(TransactionStatus::Refused { error: *error }),
            };
            // The call may have timed out.
            self.0.send((sequence, ending)).ok();
        }
    }

    fn handle_refusals(&self, refusals: Vec<(u64, RpcError)>) {
        for (sequence, error) in refusals {
            self.0.send((sequence, BlockEnding::Other(TransactionStatus::Refused { error }))).ok();
        }
    }
}

impl BlockEnding {
    fn into_status(self, backend: &Backend, budget: &mut EventBudget) -> TransactionStatus {
        let (block, entry_index, entry) = match self {
            Self::Executed { block, entry_index, entry } => (block, entry_index, entry),
            Self::Other(status) => return status,
        };
        let receipt = block.receipts.get(entry_index as usize).expect("each entry has a receipt");
        let header = block.block.get_header();
        let status = budget.admit_record(|| {
            let position = backend.locate_block(header.slot, header.height, Commitment::Confirmed)?;
            Ok(position.build_record(entry_index, &entry, receipt))
        });
        status.unwrap_or_else(|error| TransactionStatus::Refused { error })
    }
}

pub(crate) async fn submit_and_wait(
    backend: &Arc<Backend>,
    peer: &Arc<Peer>,
    params: SubmitAndWait,
) -> RpcResult<Response<Vec<SubmitResult>>> {
    let (commitment, timeout_ms) = (params.commitment, params.timeout_ms.unwrap_or(DEFAULT_WAIT_MS));
    check_limit("timeoutMs", timeout_ms as usize, MAX_WAIT_MS as usize)?;
    let deadline = Instant::now() + Duration::from_millis(timeout_ms);
    let transactions = unwrap_transactions(params.transactions)?;
    let keys: Vec<_> = transactions.iter().map(|bytes| backend.decode_key(bytes)).collect();
    let (sender, mut endings) = mpsc::unbounded_channel();
    let waiter = Arc::new(Waiter(sender));

    let target =
        OutcomeTarget { sink: Arc::downgrade(&waiter) as _, peer: peer.clone(), accepts_early: false };
    let (results, mut budget) = admit_transactions(backend, peer, transactions, Some(target.into())).await?;
    // What the confirmed chain says. A status is reported once it also holds at `commitment`.
    let mut statuses: Vec<_> = results.into_iter().map(|result| Some(result?.status)).collect();
    let watched_count = statuses.iter().filter(|status| status.is_none()).count();
    let wait = async {
        for _ in 0..watched_count {
            let (sequence, ending) = endings.recv().await.expect("`waiter` holds the sender");
            statuses[sequence as usize] = Some(ending.into_status(backend, &mut budget));
        }
        // The store is ahead of the notifications, so a confirmed status needs no further wait.
        if commitment == Commitment::Finalized {
            for (key, status) in keys.iter().zip(statuses.iter().flatten()) {
                // The closure drops the view, which is a lock, before the wait.
                let check_finalized =
                    || check_reached(&backend.store.read_state(ReadLevel::Finalized), *key, status);
                while let Err(height) = check_finalized() {
                    backend.wait_for_tip(commitment, |tip| tip.height >= height).await;
                }
            }
        }
    };
    // After a timeout, the unresolved transactions are reported as pending.
    timeout_at(deadline, wait).await.ok();

    let view = backend.store.read_state(to_level(commitment));
    let context = to_context(view.get_position(), commitment);
    for (key, status) in keys.iter().zip(&mut statuses) {
        match status {
            Some(status) if check_reached(&view, *key, status).is_err() => *status = PENDING,
            Some(TransactionStatus::Executed(record)) => {
                record.commitment = record.commitment.max(commitment)
            }
            _ => {}
        }
    }
    drop(view);
    let value = keys.into_iter().zip(statuses).map(|(key, status)| {
        let id = key.map(|key| key.id);
        let status = status.or_else(|| backend.find_open_status(&id?)).unwrap_or(TransactionStatus::Unknown);
        SubmitResult { id, status }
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
