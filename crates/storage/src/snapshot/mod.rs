//! Snapshots in the specification's encoding, their sidecars and their schedule. `segments` stores them.

pub(crate) mod content;
pub(crate) mod diff;
pub(crate) mod download;
pub(crate) mod file;
pub(crate) mod genesis;
pub(crate) mod schedule;
pub(crate) mod sidecar;
