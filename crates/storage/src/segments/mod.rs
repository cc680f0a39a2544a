//! The stored state: segments, a log of changed words, and manifests (`docs/storage.md#snapshots`).
//!
//! The state at a manifest's height is, for each segment, its highest file at or below that height under the batches from
//! there on. Tables have the numbers of [`mesa_auditor::segments`], so no code here depends on a record's fields.

mod batch;
mod blobs;
pub(crate) mod content;
mod directory;
pub(crate) mod genesis;
mod import;
pub(crate) mod loading;
mod manifest;
#[cfg(feature = "fault-injection")]
mod model;
mod packing;
pub(crate) mod publication;
pub(crate) mod recorder;
mod removal;
mod repair;
pub(crate) mod rotation;
mod scan;
mod segment;
mod staging;
#[cfg(test)]
mod tests;
mod transfer;
mod words;

pub use batch::ChangeLog;
pub use directory::{SegmentDirectory, StoredFiles};
pub use genesis::{GenesisState, resolve_genesis_path};
pub use loading::ManifestVerifier;
pub(crate) use manifest::MANIFEST_MAGIC;
pub use manifest::{Manifest, PAGE_RECORDS, Page, SegmentId, TableSummary, is_manifest};
#[cfg(feature = "fault-injection")]
pub use model::{ModelAuditor, ModelStates};
pub use segment::SegmentReader;
pub use staging::{InstallError, MAX_OPEN_SEGMENTS, Placement, SegmentInstaller, StagedState};
pub use transfer::{SegmentUpdate, UpdateSource};
