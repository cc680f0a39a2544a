//! A black-box checker of the promises in `docs/promises.md`.
//!
//! - [`record_history`] runs concurrent clients against the public API and writes every request and response.
//! - [`check_history`] compares such a file with one model per promise and returns a [`Report`].
//! - [`FaultInjector`] makes the validators of a local cluster fail meanwhile.
//!
//! The clients open their own wallets, assets and market, so the history holds every transaction that can
//! change them, whatever other load the network carries. The crate uses no validator, executor or client code.
//!
//! The checker has these gaps:
//!
//! - Its model omits the registry, minting, table and hold limits, evictions, block costs, a change of the minimum fee,
//!   and policies with several guardians.
//! - It samples rules versions and heartbeats. Above 64 validators, only four reads a second take a quorum round.
//! - It compares block times with its own clock, which must be within 250 ms of the validators', and does not recompute
//!   those before rules version 5.
//! - It misses a finality depth that is a few blocks off, and cannot tell a missing stream report from a late one.

mod checks;
mod faults;
pub mod history;
mod model;
mod observations;
mod recorder;
mod replay;
mod report;

use std::path::Path;

pub use faults::{FaultInjector, FaultKind, GatewayPartition};
pub use recorder::{RecorderOptions, record_history};
pub use report::{CheckReport, Report};

/// Checks the history file at `path`.
pub fn check_history(path: &Path) -> anyhow::Result<Report> {
    let (header, entries) = history::read_history(path)?;
    check_entries(header, entries)
}

/// Checks a history whose `entries` are in file order.
pub fn check_entries(
    header: history::Header,
    entries: impl IntoIterator<Item = anyhow::Result<history::Entry>>,
) -> anyhow::Result<Report> {
    let observations = observations::Observations::from_entries(header, entries)?;
    Ok(Report::new(&observations, checks::run_checks(&observations)))
}
