//! An archive: a node without a key that follows the chain through other nodes' public API (`docs/archive.md`).
//!
//! A block passes through the modules in this order:
//!
//! 1. `sources` fetches it, links it to the stored chain or to a result from `trusted_tip`, and verifies it.
//! 2. `follower` syncs it to the `block_log`.
//! 3. `execution` runs both executors on it, and `publisher` passes it to the chain store and to clients.
//!
//! `freshness` decides whether the published chain is current, `node` reports that to the RPC server, and `startup`
//! connects them.
#![forbid(unsafe_code)]

pub mod block_log;
mod config;
mod endpoint;
mod execution;
mod follower;
mod freshness;
mod monitor;
mod node;
mod publisher;
mod sealed;
mod sets;
mod sources;
mod startup;
mod trusted_tip;

pub use config::ArchiveConfig;
pub use startup::run_archive;
