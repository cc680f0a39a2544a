//! The method `streamTransactions` and its notifications.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use mesa_api::methods::StreamTransactions;
use mesa_api::{BlockOutcomes, Commitment, Context, ErrorCode, Refusals, RpcError, ServerMessage, Watermark};
use mesa_served_check::{AuditedStatus, Reference, Submission};
use mesa_types::{Block, ReceiptView};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::access::nonces::Concealment;
use crate::backend::{Backend, RETRY_AFTER_MS, RpcResult};
use crate::client::Resource;
use crate::records::EventBudget;
use crate::send_queue::SendQueue;
use crate::statuses::{FinalStatus, LOOKUP_BATCH_SIZE};
use crate::submission::unwrap_transactions;
use crate::tracker::{FinalitySink, OutcomeSink, OutcomeTarget, TrackedOutcome};

/// Reports the streamed transactions of one connection.
pub(crate) struct TransactionStream {
    send_queue: Arc<SendQueue>,
    reference: Arc<Reference>,
    finality: Mutex<StreamFinality>,
}

#[derive(Default)]
struct StreamFinality {
    /// The highest height in an outcome that no watermark has covered yet.
    uncovered_height: Option<u64>,
    last_watermark: Option<Watermark>,
}

impl TransactionStream {
    pub fn start(backend: &Backend, send_queue: Arc<SendQueue>) -> Arc<Self> {
        let stream =
            Arc::new(Self { send_queue, reference: backend.reference.clone(), finality: Mutex::default() });
        backend.tracker.watch_finality(Arc::downgrade(&stream) as _);
        stream
    }

    /// Queues the transactions for admission. `permit` is held until each is watched or reported.
    pub fn submit_batch(
        self: &Arc<Self>,
        backend: &Arc<Backend>,
        params: StreamTransactions,
        permit: OwnedSemaphorePermit,
    ) -> RpcResult<()> {
        let (first_sequence, transactions) =
            (params.first_sequence, unwrap_transactions(params.transactions)?);
        let (client, transaction_count) = (&self.send_queue.client, transactions.len());
        let sink = Arc::downgrade(self) as _;
        let target = backend.tracker.create_target(sink, client, params.early_outcomes);
        if params.is_standby {
            return self.watch_standby_copies(backend, first_sequence, &transactions, target);
        }
        let (stream, job_backend, permit) = (self.clone(), backend.clone(), Arc::new(permit));
        let was_stale = backend.get_staleness().is_some();
        let handle_slice = move |first_index, transactions: &[Bytes], results| {
            let first_sequence = first_sequence.wrapping_add(first_index);
            let unwatched = job_backend.classify_submissions(
                first_sequence,
                transactions,
                results,
                Some(&target),
                was_stale,
            );
            stream
                .report_refusals(unwatched.refused.into_iter().map(|(sequence, _, error)| (sequence, error)));
            let concealments = (!unwatched.concealments.is_empty()).then(|| Arc::new(unwatched.concealments));
            for keys in unwatched.ended.chunks(LOOKUP_BATCH_SIZE) {
                let (weak_stream, backend, keys) =
                    (Arc::downgrade(&stream), job_backend.clone(), keys.to_vec());
                let (permit, concealments) = (permit.clone(), concealments.clone());
                let charge = target.client.force_charge(Resource::AwaitedTransactions, keys.len());
                job_backend.read_pool.push_job(&target.client, move || {
                    if let Some(stream) = weak_stream.upgrade() {
                        stream.report_ended(&backend, &keys, &concealments.unwrap_or_default());
                    }
                    drop((permit, charge));
                });
            }
        };
        let result = (client.table.endpoint.check_open())
            .and_then(|()| backend.tracker.check_capacity(client, transaction_count));
        if let Err(error) =
            result.and_then(|()| backend.admission_queue.push_job(client, transactions, handle_slice))
        {
            let sequences =
                (0..transaction_count as u64).map(|offset| first_sequence.wrapping_add(offset)).collect();
            self.send_queue.push_notification(&ServerMessage::Refusals(Refusals { sequences, error }));
        }
        Ok(())
    }

    fn watch_standby_copies(
        &self,
        backend: &Backend,
        first_sequence: u64,
        transactions: &[Bytes],
        target: Arc<OutcomeTarget>,
    ) -> RpcResult<()> {
        if !backend.config.accepts_standby {
            return Err(RpcError::new(ErrorCode::MethodNotFound, "isStandby needs a gateway"));
        }
        let (client, stream_id) = (&self.send_queue.client, std::ptr::from_ref(self).addr());
        let capacity = (client.table.endpoint.check_open())
            .and_then(|()| backend.tracker.check_capacity(client, transactions.len()));
        let (mut copies, mut refusals) = (Vec::new(), Vec::new());
        for (offset, bytes) in (0..).zip(transactions) {
            let sequence = first_sequence.wrapping_add(offset);
            let build_error = || RpcError::new(ErrorCode::Malformed, "the standby copy is not a transaction");
            let decode_copy =
                |()| backend.reference.decode_submission(sequence, bytes).ok_or_else(build_error);
            match capacity.clone().and_then(decode_copy) {
                Ok(submission) => copies.push((submission.with_stream_id(stream_id), &bytes[..])),
                Err(error) => refusals.push((sequence, error)),
            }
        }
        let excess = backend.tracker.watch_standby_copies(copies, target).into_iter();
        let build_error = || RpcError::from_full_queue("the list of its standby copies", RETRY_AFTER_MS);
        self.report_refusals(refusals.into_iter().chain(excess.map(|sequence| (sequence, build_error()))));
        Ok(())
    }

    /// Sends one notification for each run of equal errors.
    fn report_refusals(&self, refusals: impl IntoIterator<Item = (u64, RpcError)>) {
        let mut groups: Vec<Refusals> = Vec::new();
        for (sequence, error) in refusals {
            match groups.last_mut() {
                Some(group) if group.error == error => group.sequences.push(sequence),
                _ => groups.push(Refusals { sequences: vec![sequence], error }),
            }
        }
        groups
            .into_iter()
            .for_each(|group| self.send_queue.push_notification(&ServerMessage::Refusals(group)));
    }

    /// Reports transactions that had ended before they were submitted. This may read the disk.
    fn report_ended(
        &self,
        backend: &Backend,
        submissions: &[Submission],
        concealments: &BTreeMap<u64, Concealment>,
    ) {
        let (tip, audits) = match backend.audit_nonces(submissions, Commitment::Confirmed) {
            Ok(result) => result,
            Err(error) => {
                return self.report_refusals(
                    submissions.iter().map(|submission| (submission.get_sequence(), error.clone())),
                );
            }
        };
        let (mut blocks, mut refusals) = (BTreeMap::new(), Vec::new());
        for (submission, result) in
            submissions.iter().zip(backend.find_outcomes(&audits, &mut EventBudget::build_unlimited()))
        {
            let sequence = submission.get_sequence();
            let result = match result {
                Ok((FinalStatus::Executed(_), _)) => result,
                _ => backend
                    .apply_concealment(&self.send_queue.client, concealments.get(&sequence))
                    .and(result),
            };
            let Ok((outcome, audit)) = result.map_err(|error| refusals.push((sequence, error))) else {
                continue;
            };
            let (slot, height) = match &outcome {
                FinalStatus::Executed(record) => (record.block.slot, record.block.height),
                _ => (tip.slot, tip.height),
            };
            let (outcomes, audits) = blocks
                .entry(height)
                .or_insert_with(|| (BlockOutcomes { slot, height, ..Default::default() }, Vec::new()));
            match outcome {
                FinalStatus::Executed(record) => {
                    push_executed(outcomes, sequence, record.get_receipt(), record.index)
                }
                FinalStatus::Superseded => push_superseded(outcomes, submission),
                FinalStatus::Expired => push_expired(outcomes, submission),
            }
            audits.push(audit);
        }
        self.report_refusals(refusals);
        if !blocks.is_empty() {
            blocks.into_values().for_each(|(outcomes, audits)| self.report_outcomes(outcomes, &audits));
            // A retry's block may be finalized already, and a halted chain sends no later watermark.
            let finalized = backend.get_context(Commitment::Finalized);
            self.handle_watermark(Watermark { slot: finalized.slot, height: finalized.height });
        }
    }

    /// Sends `outcomes` if they equal `audits`, and otherwise refuses their transactions.
    fn report_outcomes(&self, outcomes: BlockOutcomes, audits: &[AuditedStatus]) {
        let stream_id = std::ptr::from_ref(self).addr();
        if let Err(error) = self.reference.check_outcomes(stream_id, &outcomes, audits) {
            let own_audits = audits.iter().filter(|audit| audit.get_stream_id() == stream_id);
            return self.report_refusals(own_audits.map(|audit| (audit.get_sequence(), error.clone())));
        }
        let mut finality = self.finality.lock();
        finality.uncovered_height = finality.uncovered_height.max(Some(outcomes.height));
        self.send_queue.push_notification(&ServerMessage::Outcomes(outcomes));
    }
}

fn push_executed(outcomes: &mut BlockOutcomes, sequence: u64, receipt: ReceiptView<'_>, entry_index: u32) {
    outcomes.sequences.push(sequence);
    outcomes.codes.push(receipt.get_code() as u16);
    outcomes.entry_indexes.push(entry_index);
    outcomes.ids.push(receipt.get_id().into());
    if receipt.get_index() != 0 && receipt.get_code() == mesa_types::Code::Applied {
        outcomes.partial.push(sequence);
    }
}

fn push_superseded(outcomes: &mut BlockOutcomes, submission: &Submission) {
    outcomes.superseded.push(submission.get_sequence());
    outcomes.superseded_ids.push(submission.get_key().id.into());
}

fn push_expired(outcomes: &mut BlockOutcomes, submission: &Submission) {
    outcomes.expired.push(submission.get_sequence());
    outcomes.expired_ids.push(submission.get_key().id.into());
}

impl OutcomeSink for TransactionStream {
    fn handle_outcomes(
        &self,
        block: &Block,
        tracked_outcomes: Vec<(Submission, TrackedOutcome<'_>, AuditedStatus)>,
    ) {
        let header = block.get_header();
        let mut outcomes = BlockOutcomes {
            slot: header.slot,
            height: header.height,
            sequences: Vec::with_capacity(tracked_outcomes.len()),
            codes: Vec::with_capacity(tracked_outcomes.len()),
            entry_indexes: Vec::with_capacity(tracked_outcomes.len()),
            ids: Vec::with_capacity(tracked_outcomes.len()),
            ..Default::default()
        };
        let mut audits = Vec::with_capacity(tracked_outcomes.len());
        for (submission, outcome, audit) in tracked_outcomes {
            match outcome {
                TrackedOutcome::Executed { entry_index, receipt, .. } => {
                    push_executed(&mut outcomes, submission.get_sequence(), receipt, entry_index);
                }
                TrackedOutcome::Superseded => push_superseded(&mut outcomes, &submission),
                TrackedOutcome::Expired => push_expired(&mut outcomes, &submission),
            }
            audits.push(audit);
        }
        self.report_outcomes(outcomes, &audits);
    }

    fn handle_refusals(&self, refusals: Vec<(u64, RpcError)>) {
        self.report_refusals(refusals);
    }
}

impl FinalitySink for TransactionStream {
    fn handle_watermark(&self, watermark: Watermark) {
        let mut finality = self.finality.lock();
        let Some(uncovered_height) = finality.uncovered_height else { return };
        // Two threads send watermarks, and the client must see them in ascending order.
        let watermark =
            finality.last_watermark.filter(|last| last.height > watermark.height).unwrap_or(watermark);
        let Watermark { slot, height } = watermark;
        // If the height is no longer retained, a later watermark follows.
        if self.reference.check_context(Context { slot, height, commitment: Commitment::Finalized }).is_err()
        {
            return;
        }
        finality.last_watermark = Some(watermark);
        finality.uncovered_height = (uncovered_height > watermark.height).then_some(uncovered_height);
        self.send_queue.push_notification(&ServerMessage::Finalized(watermark));
    }
}
