//! Snapshot files, their sidecars, and copy-on-write snapshots of the finalized state.

pub(crate) mod capture;
pub(crate) mod content;
pub(crate) mod diff;
pub(crate) mod download;
pub(crate) mod file;
pub(crate) mod genesis;
pub(crate) mod schedule;
pub(crate) mod sidecar;
