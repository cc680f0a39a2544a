//! An archive: a node without a key that follows the chain through other nodes' public API (`docs/archive.md`).
//!
//! A block passes through the modules in this order:
//!
//! 1. `sources` fetches it, has `fork_check` link it to the validators' chain, and verifies it against a confirmation.
//! 2. `follower` syncs it to the `block_log`.
//! 3. `execution` runs both executors on it, and `publisher` passes it to the chain store and to clients.
//!
//! `freshness` decides whether the published chain is current, `node` reports that to the RPC server, and `startup`
//! connects them.
#![forbid(unsafe_code)]

pub mod block_log;
mod config;
mod conflict;
mod execution;
mod follower;
mod fork_check;
mod freshness;
mod header_links;
mod monitor;
mod node;
mod publisher;
mod sets;
mod sources;
mod startup;
mod validator_chain;

pub use config::ArchiveConfig;
pub use startup::run_archive;
