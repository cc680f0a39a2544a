//! The Prometheus registry and the per-stage latency histograms.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::latency_trace::LatencyTrace;

/// A timed step on a block's path. The `Until` stages start when consensus receives the proposal.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Stage {
    /// The leader packs and hashes a payload.
    Pack,
    /// From the leader's timestamp to our receipt of the block. It includes the offset between the two clocks.
    Dissemination,
    /// One write and fsync of the block log.
    LogWrite,
    UntilAck,
    UntilExecuted,
    UntilVote,
    UntilConfirmed,
    /// From one block's arrival to the next one's.
    BlockInterval,
    /// The three parts of a read round, as in [`mesa_consensus::ReadTiming`].
    ReadQueue,
    ReadRound,
    ReadRoot,
    /// From the arrival of a batch of finalized reads until they may read the store.
    ReadBarrier,
    /// From a request for a peer's receipts to their use for early outcomes.
    ReceiptFetch,
}

const STAGE_NAMES: [&str; 13] = [
    "pack",
    "dissemination",
    "log_write",
    "until_ack",
    "until_executed",
    "until_vote",
    "until_confirmed",
    "block_interval",
    "read_queue",
    "read_round",
    "read_root",
    "read_barrier",
    "receipt_fetch",
];

/// The metrics that the validator's threads update.
pub(crate) struct Metrics {
    pub latency: LatencyTrace,
    stages: [Histogram; STAGE_NAMES.len()],
    /// Each stage's microseconds and observations, which a `Histogram` does not expose.
    totals: [[AtomicU64; 2]; STAGE_NAMES.len()],
}

impl Metrics {
    pub fn new() -> Self {
        Self {
            stages: std::array::from_fn(|_| Histogram::new(exponential_buckets(0.000_25, 1.25, 40))),
            totals: Default::default(),
            latency: LatencyTrace::default(),
        }
    }

    pub fn observe_stage(&self, stage: Stage, duration: Duration) {
        self.stages[stage as usize].observe(duration.as_secs_f64());
        let [microseconds, count] = &self.totals[stage as usize];
        microseconds.fetch_add(duration.as_micros() as u64, Ordering::Relaxed);
        count.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns each stage's name with its total microseconds and its number of observations.
    pub fn list_stage_totals(&self) -> impl Iterator<Item = (&'static str, [u64; 2])> {
        let totals =
            self.totals.iter().map(|pair| pair.each_ref().map(|total| total.load(Ordering::Relaxed)));
        STAGE_NAMES.into_iter().zip(totals)
    }

    pub fn register_histograms(&self, registry: &mut Registry) {
        for (name, histogram) in STAGE_NAMES.into_iter().zip(&self.stages) {
            let labelled = registry.sub_registry_with_label(("stage".into(), name.into()));
            labelled.register("stage_seconds", "The duration of a step on a block's path", histogram.clone());
        }
    }
}
