//! Appends to the block log on its own thread, so that consensus never waits for the disk (rule R1).

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use crossbeam_channel::Receiver;
use mesa_consensus::{Input, Proposal};
use mesa_replica::{LatencyCause, LogBatch, LogEntry};
use mesa_storage::{BlockLog, LogRecord, LogReplay};
use mesa_types::ChainId;

use crate::inbox::Inbox;
use crate::metrics::{Metrics, Stage};

/// The number of queued batches at which the consensus thread blocks.
pub(crate) const QUEUE_CAPACITY: usize = 256;

fn encode_entry(entry: LogEntry) -> LogRecord {
    match entry {
        LogEntry::Proposal(proposal) => LogRecord::ProposalParts {
            block_id: proposal.block.get_id(),
            height: proposal.block.get_header().height,
            prefix: proposal.encode_prefix(),
            payload: proposal.block.get_payload().clone(),
        },
        LogEntry::Confirmation { height, confirmation } => LogRecord::Confirmation { height, confirmation },
        LogEntry::SafetyState(state) => LogRecord::SafetyState(state.encode().into()),
    }
}

/// Decodes the next proposal or confirmation of `records`.
pub(crate) fn read_entry(records: &mut LogReplay, chain_id: &ChainId) -> anyhow::Result<Option<LogEntry>> {
    for record in records {
        return Ok(Some(match record? {
            LogRecord::Proposal { bytes, height, .. } => LogEntry::Proposal(
                Proposal::decode(chain_id, bytes)
                    .with_context(|| format!("stored block {height} is invalid"))?,
            ),
            LogRecord::Confirmation { height, confirmation } => {
                LogEntry::Confirmation { height, confirmation }
            }
            LogRecord::SafetyState(_) | LogRecord::ProposalParts { .. } => continue,
        }));
    }
    Ok(None)
}

/// Writes all queued batches with one fsync, until the consensus thread ends or the disk fails.
///
/// A validator signs only after a signer state that is not recovering is durable. `record_signing` runs before the first.
pub(crate) fn run_log_writer(
    mut log: BlockLog,
    batches: Receiver<LogBatch>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
    record_signing: impl FnOnce() -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut record_signing = Some(record_signing);
    for first in &batches {
        let start = Instant::now();
        let (mut records, mut sequence, mut permits_signing) = (Vec::new(), None, false);
        for batch in std::iter::once(first).chain(batches.try_iter().take(QUEUE_CAPACITY)) {
            sequence = batch.sequence.or(sequence);
            permits_signing |= (batch.entries.iter())
                .any(|entry| matches!(entry, LogEntry::SafetyState(state) if !state.is_recovering()));
            records.extend(batch.entries.into_iter().map(encode_entry));
        }
        let result =
            record_signing.take_if(|_| permits_signing).map_or(Ok(()), |record| record()).and_then(|()| {
                (log.isolate_damage().and_then(|()| log.append_records(&records)))
                    .context("cannot write the block log, so the validator signs nothing more")
            });
        if result.is_err() {
            // Closing the queue would let the consensus thread report that first, and hide the cause.
            std::mem::forget(batches.clone());
            return result;
        }
        #[cfg(feature = "fault-injection")]
        crate::faults::delay_fsync();
        if let Some(sequence) = sequence {
            inbox.post_local(Input::Durable { sequence });
        }
        metrics.latency.record_delay(LatencyCause::SlowFsync, start);
        metrics.observe_stage(Stage::LogWrite, start.elapsed());
    }
    Ok(())
}
