//! The decisions between the consensus core and a validator's I/O. This crate has no thread, socket, file or clock, so
//! the validator and the simulator run the same code and differ only in how they carry out its commands.
//!
//! | Type | Decides | Thread in the validator |
//! | --- | --- | --- |
//! | [`Replica`] | What each output of the core and each event of the guard causes | `consensus` |
//! | [`EventQueue`] | How much one peer may queue, and what wakes the consensus thread | All producers |
//! | [`OverlayQuota`] | How much one peer may queue for the overlay | `net-io-*` and `overlay` |
//! | [`Router`] | The encoding, the channel and the receiver of all traffic | All senders, and `net-io-*` |
//! | [`ReceiptExchange`] | When to fetch and to serve receipts for early outcomes | `receipts` |
//! | [`Evidence`] | Whether two signed statements prove misbehavior | `evidence` |
//! | [`LatencyTracer`] | Which stage and cause made a transaction slow | `latency-trace` |
//! | [`ReplaySample`] | Whether a snapshot is faster than replaying blocks | `sync-client` |

mod commit;
mod config;
mod driver;
mod effect;
mod event_queue;
mod evidence;
mod execution;
mod latency;
mod log;
mod overlay_quota;
mod publication;
mod receipts;
mod routing;
mod set_proofs;
mod sync_policy;
#[cfg(test)]
mod test_blocks;

pub use commit::{Commit, PublishedChain};
pub use config::{ConsensusTuning, Topology, build_core_config};
pub use driver::Replica;
pub use effect::{Effect, Event};
pub use event_queue::EventQueue;
pub use evidence::{Accusation, Claim, ClaimVerifier, Evidence, EvidenceError, Offense};
pub use execution::ResultError;
pub use latency::{
    LatencyCause, LatencySample, LatencyStage, LatencyTable, LatencyTotals, LatencyTracer, TraceEvent,
};
pub use log::{LogBatch, LogEntry};
pub use overlay_quota::OverlayQuota;
pub use receipts::{ReceiptEvent, ReceiptExchange, ReceiptHost};
pub use routing::{Outbound, Route, Router};
pub use sync_policy::{REPLAY_SAMPLE_DURATION, ReplaySample};
