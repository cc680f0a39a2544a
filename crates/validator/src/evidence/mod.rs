//! Stores and verifies the proofs that a validator signed conflicting statements.

mod file;
mod store;

pub use file::EvidenceFile;
pub(crate) use store::{EvidenceStore, QUEUE_CAPACITY};
