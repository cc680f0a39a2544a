//! Appends to the block log on its own thread, so that consensus never waits for the disk (rule R1).

use std::sync::Arc;
use std::time::Instant;

use anyhow::Context;
use crossbeam_channel::Receiver;
use mesa_consensus::{Input, Proposal};
use mesa_storage::{BlockLog, LogRecord};

use crate::inbox::Inbox;
use crate::metrics::{Metrics, Stage};

/// The number of queued batches at which the consensus thread blocks.
pub(crate) const QUEUE_CAPACITY: usize = 256;

/// The log writes of one pass of the consensus thread.
#[derive(Default)]
pub(crate) struct LogBatch {
    pub writes: Vec<LogWrite>,
    /// The sequence to report once the batch is durable.
    pub sequence: Option<u64>,
}

/// A record, or a proposal that this thread encodes as one.
#[allow(clippy::large_enum_variant, reason = "a batch holds a few writes")]
pub(crate) enum LogWrite {
    Proposal(Proposal),
    Record(LogRecord),
}

impl LogBatch {
    /// Whether the batch is worth an fsync. Confirmations alone wait for the next one.
    pub fn is_urgent(&self) -> bool {
        self.sequence.is_some() || self.writes.iter().any(|write| matches!(write, LogWrite::Proposal(_)))
    }
}

/// Writes all queued batches with one fsync, until the consensus thread ends or the disk fails.
pub(crate) fn run_log_writer(
    mut log: BlockLog,
    batches: Receiver<LogBatch>,
    inbox: Inbox,
    metrics: Arc<Metrics>,
) -> anyhow::Result<()> {
    for first in &batches {
        let start = Instant::now();
        let (mut records, mut sequence) = (Vec::new(), None);
        for batch in std::iter::once(first).chain(batches.try_iter().take(QUEUE_CAPACITY)) {
            sequence = batch.sequence.or(sequence);
            records.extend(batch.writes.into_iter().map(|write| match write {
                LogWrite::Record(record) => record,
                LogWrite::Proposal(proposal) => LogRecord::Proposal {
                    block_id: proposal.block.get_id(),
                    height: proposal.block.get_header().height,
                    bytes: proposal.encode(),
                },
            }));
        }
        log.append_records(&records)
            .context("cannot write the block log, so the validator signs nothing more")?;
        if let Some(sequence) = sequence {
            inbox.post_local(Input::Durable { sequence });
        }
        metrics.observe_stage(Stage::LogWrite, start.elapsed());
    }
    Ok(())
}
