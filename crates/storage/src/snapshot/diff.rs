//! The format of a **diff**, which releases up to 0.5.0 wrote: the words of a snapshot that differ from an earlier one.
//!
//! ```text
//! diff   = the snapshot's header, with the magic "MESADIFF" || change ... || index || index_length:u64
//! change = word_index:u16 || word:8
//! ```
//!
//! Changes have no checksum, because every reader recomputes the state hash.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::files::{Metadata, NamedFile};

pub(super) const DIFF_MAGIC: [u8; 8] = *b"MESADIFF";
/// The limit on the diffs that follow a full snapshot.
pub(super) const MAX_DIFF_COUNT: usize = 32;
pub(super) const WORD_BYTES: usize = 8;
pub(super) const CHANGE_BYTES: usize = 2 + WORD_BYTES;

/// Consecutive bytes of the snapshot: a range of the parent, padded with zeros, under the next changes.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Extent {
    pub length: u32,
    pub parent_offset: u64,
    pub parent_length: u32,
    pub change_count: u32,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct DiffIndex {
    pub parent_height: u64,
    pub extents: Vec<Extent>,
}

impl Metadata for DiffIndex {
    const MAGIC: &'static [u8; 8] = &DIFF_MAGIC;
}

/// Whether the file at `path` is readable, and starts like a diff.
pub fn is_diff_snapshot(path: &Path) -> bool {
    let mut magic = [0; 8];
    NamedFile::open(path).and_then(|file| file.read_into(&mut magic, 0)).is_ok() && magic == DIFF_MAGIC
}
