//! Snapshot files, their sidecars and the thread that writes them.

pub(crate) mod file;
pub(crate) mod sidecar;
