//! A validator's durable data and the read view of its chain. `docs/storage.md` describes the formats.
#![allow(dead_code)]

mod api;
mod config;
mod directory;
mod error;
mod files;
mod records;
mod snapshot;

pub use api::*;
pub use config::{SnapshotVerifier, StorageEvent, StoreConfig, StoreHooks};
pub use directory::{DataDirectory, StoredSnapshot};
pub use error::{Result, StorageError};
pub use records::*;
pub use snapshot::file::{Snapshot, SnapshotHeader};
pub use snapshot::sidecar::{BlockSummary, SnapshotSidecar};
