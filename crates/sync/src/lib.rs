//! Fetches snapshots and history from untrusted peers, and accepts only what hashes link to a trusted result
//! (`docs/storage.md`).
//!
//! The crate opens no socket, reads no clock, takes its randomness from a seed, and reaches the disk only through the
//! store that it is given.
//!
//! - [`SyncEngine`] is the client of the peer [`protocol`]. It installs snapshots, fetches checkpoints and backfills
//!   history, through the traits of its [`SyncHost`]. [`SyncServer`] answers it.
//! - [`ChainVerifier`] follows parent hashes from trusted results, and [`verify_linked_blocks`] checks the blocks.
//!   An archive uses both with its own transport.
//! - [`StakeTally`] and [`select_trusted_sets`] decide what over 1/3 of the stake reports.
#![forbid(unsafe_code)]

mod backfill;
mod blocks;
mod chain_verifier;
mod checkpoints;
mod client;
mod confirmation_gap;
mod empty_node;
mod engine;
mod fetcher;
mod local_chain;
mod members;
mod peer_results;
mod peer_selector;
pub mod protocol;
mod replay_filter;
mod segment_download;
mod server;
mod snapshot_download;
mod store_host;
#[cfg(test)]
mod tests;
mod trust;

pub use backfill::BackfillTarget;
pub use blocks::{ReceiptCheck, verify_batch, verify_linked_blocks, verify_pushed_blocks};
pub use chain_verifier::{ChainVerifier, MAX_RESULT_COUNT, ResultSource, TrustedResult};
pub use checkpoints::{CheckpointTarget, MAX_CHECKPOINT_COUNT};
pub use client::{HostStatus, SyncConfig, SyncHost};
pub use confirmation_gap::{ConfirmationGap, MAX_CONFIRMATION_GAP};
pub use empty_node::{EmptyNode, EmptyNodeConfig};
pub use engine::{Input, Output, SyncEngine};
pub use local_chain::{ChainConflict, LocalChain, check_adjacent_blocks};
pub use protocol::BatchBlock;
pub use replay_filter::ReplayFilter;
pub use server::SyncServer;
pub use snapshot_download::{SnapshotTarget, StateTarget};
pub use store_host::{StoreHost, SyncNode};
pub use trust::{StakeTally, get_current_committee, select_trusted_sets};
