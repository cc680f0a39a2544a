//! Counters for metrics and readiness.

use std::time::Duration;

use mesa_types::Slot;
use serde::Serialize;

/// The guard's state and its counters since the start.
#[derive(Clone, Debug, Default, Serialize)]
pub struct GuardStatus {
    /// The slot of the latest executed block.
    pub executed_slot: Slot,
    /// Whether a tie-break has disabled the scheduler.
    pub is_serial: bool,
    /// Why the guard executes no more blocks.
    pub halt_reason: Option<String>,
    /// Blocks on which both executors agreed, re-runs included.
    pub block_count: u64,
    /// Those of them that ran through the scheduler.
    pub parallel_block_count: u64,
    /// Their entries.
    pub transaction_count: u64,
    /// Blocks of which each verifier verified only its assigned signatures.
    pub divided_block_count: u64,
    /// Blocks whose signatures were not verified, because both executors reached a confirmed result without that.
    pub replayed_block_count: u64,
    /// Signatures of blocks that the primary had verified on arrival.
    pub cached_signature_count: u64,
    /// Signatures that the primary verified with their block.
    pub uncached_signature_count: u64,
    /// Batches that were not verified on arrival because the queue was full.
    pub dropped_batch_count: u64,
    /// Blocks on which the executors disagreed or an invariant failed.
    pub veto_count: u64,
    /// Blocks re-run because another validator dissented.
    pub recheck_count: u64,
    /// Rollbacks of both executors.
    pub rollback_count: u64,
    /// Elapsed time by stage, summed over `block_count` blocks.
    pub stage_times: StageTimes,
}

/// Elapsed microseconds. The primary's and the auditor's stages run at the same time.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct StageTimes {
    /// The primary's decoding, signature checks and scheduling.
    pub primary_verify_us: u64,
    /// The auditor's decoding and signature checks.
    pub auditor_verify_us: u64,
    /// The primary's transactions.
    pub primary_run_us: u64,
    /// The primary's hashing.
    pub primary_hash_us: u64,
    /// The auditor's transactions, invariants and hashing.
    pub auditor_execute_us: u64,
    /// The comparison of the receipts and changed records, on the guard's own thread.
    pub compare_us: u64,
    /// From the command to the result, queueing included.
    pub total_us: u64,
}

pub(crate) fn to_microseconds(duration: Duration) -> u64 {
    duration.as_micros() as u64
}
