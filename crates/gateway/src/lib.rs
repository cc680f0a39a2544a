//! A node without a key that follows the chain: a gateway (`docs/gateways.md`) or an archive (`docs/archive.md`).
//!
//! A block passes through the modules in this order:
//!
//! 1. `sources` fetches it, links it to the stored chain or to a result from `trusted_tip`, and verifies it. A current
//!    gateway has it pushed instead, over a `link` to `upstream`.
//! 2. `follower` passes it on. An archive first syncs it to the `block_log`.
//! 3. `execution` runs both executors on it, and `publisher` passes it to the chain store and to clients.
//!    Meanwhile `early_outcomes` reports from a source's proven receipts.
//!
//! A gateway skips blocks with `state_sync`, and passes transactions on with `forwarding`, which records them in `pending`.
//! `freshness` decides whether the published chain is current, on a gateway also by `root_rounds`. `node` reports that to
//! the RPC server, and `startup` connects them.
#![forbid(unsafe_code)]

pub mod block_log;
mod config;
mod dispute;
mod early_outcomes;
mod endpoint;
mod execution;
mod follower;
mod forwarding;
mod forwarding_limit;
mod freshness;
mod link;
mod monitor;
mod node;
mod pending;
mod publisher;
mod root_rounds;
mod sealed;
mod sets;
mod sources;
mod startup;
mod state_sync;
mod trusted_tip;
mod upstream;

pub use config::{GatewayConfig, Role};
pub use startup::run_gateway;
