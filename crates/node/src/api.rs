//! The parts of [`mesa_rpc::Node`] that are the same on every kind of node.

use std::sync::Arc;
use std::time::Duration;

use mesa_api::{AuditorState, Condition, NodeStatus};
use mesa_guard::{Guard, GuardStatus};
use mesa_rpc::{RpcConfig, Unavailable};
use mesa_types::state::{AccountProof, ProofQuery};
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{Semaphore, oneshot};

use crate::NodeSettings;
use crate::admission::OVERLOADED;

/// Proofs share the guard's queue with blocks, so only this many may wait in it.
pub const MAX_QUEUED_PROOFS: usize = 256;
/// A validator is stale after this many window timeouts without a confirmed block.
const STALE_WINDOW_TIMEOUTS: u32 = 10;

/// Returns `[tuning.rpc]` with the values that derive from the genesis and the core count.
pub fn build_rpc_config(settings: &NodeSettings<'_>) -> RpcConfig {
    let NodeSettings { tuning, genesis, .. } = settings;
    RpcConfig {
        submission_threads: tuning.get_core_count().div_ceil(2),
        overload_grace_period: Duration::from_millis(genesis.window_timeout_ms),
        read_timeout: mesa_api::limits::compute_read_timeout(genesis.slot_duration_ms),
        stall_timeout: Duration::from_millis(genesis.window_timeout_ms) * STALE_WINDOW_TIMEOUTS,
        ..tuning.rpc.clone()
    }
}

/// Asks `guard` for a proof of `query`, unless `permits` are exhausted.
pub async fn request_proof(
    guard: &Guard,
    permits: &Arc<Semaphore>,
    query: ProofQuery,
) -> Result<Option<AccountProof>, Unavailable> {
    let permit = permits.clone().try_acquire_many_owned(query.count_permits()).map_err(|_| OVERLOADED)?;
    let (sender, receiver) = oneshot::channel();
    let reply = move |proof| drop((sender.send(proof), permit));
    guard.prove_account(query, reply).map_err(|_| OVERLOADED)?;
    receiver.await.map_err(|_| OVERLOADED)
}

/// Returns a status with only the fields that describe the process, its `condition` and its guard.
pub fn collect_process_status(guard: &GuardStatus, condition: Condition) -> NodeStatus {
    let cpu_time = clock_gettime(ClockId::ProcessCPUTime);
    NodeStatus {
        version: env!("CARGO_PKG_VERSION").into(),
        readiness: condition.state.to_readiness(),
        condition: Some(condition),
        auditor: match guard.halt_reason {
            Some(_) => AuditorState::Mismatch,
            None if crate::incident_log::has_mismatch() => AuditorState::WrongAnswer,
            None if guard.is_serial => AuditorState::Serial,
            None => AuditorState::Agreeing,
        },
        executed_slot: guard.executed_slot,
        executed_transaction_count: guard.transaction_count,
        cpu_time_us: cpu_time.tv_sec as u64 * 1_000_000 + cpu_time.tv_nsec as u64 / 1_000,
        resident_memory_bytes: memory_stats::memory_stats().map_or(0, |usage| usage.physical_mem as u64),
        ..NodeStatus::default()
    }
}
