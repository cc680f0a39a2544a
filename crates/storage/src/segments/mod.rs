//! The stored state: segments, a log of changed words, and manifests (`docs/storage.md#snapshots`).
//!
//! The state at a manifest's height is, for each segment, its highest file at or below that height under the batches from
//! there on. Tables have the numbers of [`mesa_auditor::segments`], so no code here depends on a record's fields.

mod batch;
mod blobs;
pub(crate) mod content;
mod directory;
mod import;
mod manifest;
mod packing;
#[expect(dead_code, reason = "the rotation follows")]
mod removal;
#[expect(dead_code, reason = "the scrub follows")]
mod segment;
#[cfg(test)]
mod tests;
#[expect(dead_code, reason = "the recorder follows")]
mod words;

pub use batch::ChangeLog;
pub use directory::{SegmentDirectory, StoredFiles};
pub(crate) use manifest::MANIFEST_MAGIC;
pub use manifest::{Manifest, PAGE_RECORDS, Page, SegmentId, TableSummary, is_manifest};
pub use segment::SegmentReader;
