//! The method `streamTransactions` and its notifications.

use std::collections::BTreeMap;
use std::sync::Arc;

use mesa_api::methods::StreamTransactions;
use mesa_api::{
    BlockOutcomes, Commitment, Refusals, ServerMessage, SubmitResult, TransactionStatus, Watermark,
};
use mesa_types::{Code, ExecutedBlock, TransactionId};
use parking_lot::Mutex;
use tokio::sync::OwnedSemaphorePermit;

use crate::admission::OVERLOADED;
use crate::backend::{Backend, RpcResult};
use crate::outbox::Outbox;
use crate::outcomes::SettledSubmission;
use crate::submission::unwrap_transactions;
use crate::tracker::{Ending, FinalitySink, OutcomeSink, OutcomeTarget};

/// Reports the streamed transactions of one connection.
pub(crate) struct TransactionStream {
    outbox: Arc<Outbox>,
    finality: Mutex<StreamFinality>,
}

#[derive(Default)]
struct StreamFinality {
    /// The highest height in an outcome that no watermark has covered yet.
    uncovered_height: Option<u64>,
    last_watermark: Option<Watermark>,
}

impl TransactionStream {
    pub fn start(backend: &Backend, outbox: Arc<Outbox>) -> Arc<Self> {
        let stream = Arc::new(Self { outbox, finality: Mutex::default() });
        backend.tracker.watch_finality(Arc::downgrade(&stream) as _);
        stream
    }

    /// Queues the transactions for admission. `permit` is held until the node has answered.
    pub fn submit_batch(
        self: &Arc<Self>,
        backend: &Arc<Backend>,
        params: StreamTransactions,
        permit: OwnedSemaphorePermit,
    ) -> RpcResult<()> {
        let (first_sequence, transactions) =
            (params.first_sequence, unwrap_transactions(params.transactions)?);
        let sequences = (0..transactions.len() as u64).map(|offset| first_sequence.wrapping_add(offset));
        let (stream, job_backend, accepts_early) = (self.clone(), backend.clone(), params.early_outcomes);
        // Each watcher holds one weak reference, and the finality watch holds another.
        let is_queued = backend.tracker.has_capacity(Arc::weak_count(self) - 1)
            && backend.admission_queue.push_job(transactions, move |transactions, results| {
                let sink = OutcomeTarget { sink: Arc::downgrade(&stream) as _, accepts_early };
                let settled =
                    job_backend.settle_submissions(first_sequence, transactions, results, Some(&sink));
                if !settled.is_empty() {
                    stream.report_settled(&job_backend, settled);
                }
                drop(permit);
            });
        if !is_queued {
            let refusals = Refusals { sequences: sequences.collect(), error: OVERLOADED.into() };
            self.outbox.push_notification(&ServerMessage::Refusals(refusals));
        }
        Ok(())
    }

    fn report_settled(&self, backend: &Backend, settled: Vec<SettledSubmission>) {
        let tip = backend.get_context(Commitment::Confirmed);
        let mut blocks = BTreeMap::new();
        let mut refusal_groups: Vec<Refusals> = Vec::new();
        for (sequence, SubmitResult { id, status }) in settled {
            let (slot, height) = match &status {
                TransactionStatus::Executed(record) => (record.slot, record.height),
                _ => (tip.slot, tip.height),
            };
            if let TransactionStatus::Refused { error } = status {
                match refusal_groups.last_mut() {
                    Some(group) if group.error == error => group.sequences.push(sequence),
                    _ => refusal_groups.push(Refusals { sequences: vec![sequence], error }),
                }
                continue;
            }
            let id = id.expect("only a refused transaction can be malformed");
            let outcomes =
                blocks.entry(height).or_insert_with(|| BlockOutcomes { slot, height, ..Default::default() });
            match status {
                TransactionStatus::Executed(record) => push_executed(
                    outcomes,
                    sequence,
                    record.receipt.id,
                    record.receipt.code,
                    record.entry_index,
                ),
                TransactionStatus::Superseded => push_superseded(outcomes, sequence, id),
                TransactionStatus::Expired => push_expired(outcomes, sequence, id),
                _ => unreachable!("the tracker watches every transaction that is neither refused nor ended"),
            }
        }
        refusal_groups
            .into_iter()
            .for_each(|group| self.outbox.push_notification(&ServerMessage::Refusals(group)));
        if !blocks.is_empty() {
            blocks.into_values().for_each(|outcomes| self.report_outcomes(outcomes));
            // A retry's block may be finalized already, and a halted chain sends no later watermark.
            let finalized = backend.get_context(Commitment::Finalized);
            self.handle_watermark(Watermark { slot: finalized.slot, height: finalized.height });
        }
    }

    fn report_outcomes(&self, outcomes: BlockOutcomes) {
        let mut finality = self.finality.lock();
        finality.uncovered_height = finality.uncovered_height.max(Some(outcomes.height));
        self.outbox.push_notification(&ServerMessage::Outcomes(outcomes));
    }
}

fn push_executed(
    outcomes: &mut BlockOutcomes,
    sequence: u64,
    id: TransactionId,
    code: Code,
    entry_index: u32,
) {
    outcomes.sequences.push(sequence);
    outcomes.codes.push(code as u16);
    outcomes.entry_indexes.push(entry_index);
    outcomes.ids.push(id.into());
}

fn push_superseded(outcomes: &mut BlockOutcomes, sequence: u64, id: TransactionId) {
    outcomes.superseded.push(sequence);
    outcomes.superseded_ids.push(id.into());
}

fn push_expired(outcomes: &mut BlockOutcomes, sequence: u64, id: TransactionId) {
    outcomes.expired.push(sequence);
    outcomes.expired_ids.push(id.into());
}

impl OutcomeSink for TransactionStream {
    fn handle_endings(&self, block: &Arc<ExecutedBlock>, endings: &[(u64, Ending<'_>)]) {
        let header = block.block.get_header();
        let mut outcomes = BlockOutcomes { slot: header.slot, height: header.height, ..Default::default() };
        for &(sequence, ending) in endings {
            match ending {
                Ending::Executed { entry_index, .. } => {
                    let receipt = block.receipts.get(entry_index as usize).expect("each entry has a receipt");
                    push_executed(&mut outcomes, sequence, receipt.get_id(), receipt.get_code(), entry_index);
                }
                Ending::Superseded(id) => push_superseded(&mut outcomes, sequence, id),
                Ending::Expired(id) => push_expired(&mut outcomes, sequence, id),
            }
        }
        self.report_outcomes(outcomes);
    }
}

impl FinalitySink for TransactionStream {
    fn handle_watermark(&self, watermark: Watermark) {
        let mut finality = self.finality.lock();
        let Some(uncovered_height) = finality.uncovered_height else { return };
        // Two threads send watermarks, and the client must see them in ascending order.
        let watermark =
            finality.last_watermark.filter(|last| last.height > watermark.height).unwrap_or(watermark);
        finality.last_watermark = Some(watermark);
        finality.uncovered_height = (uncovered_height > watermark.height).then_some(uncovered_height);
        self.outbox.push_notification(&ServerMessage::Finalized(watermark));
    }
}
