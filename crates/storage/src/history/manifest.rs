//! A volume's manifest, which names everything that is durable, and its reconstruction from the rows.
//!
//! A volume has these files:
//!
//! - `manifest`: the durable lengths and runs. A start discards anything beyond them, and replay stores it again.
//! - `rows`: per height: slot, time, block id, and offsets in `data` and the log.
//! - `data`: header, result, confirmation and receipts, with the Merkle nodes of large blocks, and the payload if the
//!   log lacks it. Most blocks that changed nothing are derived from their rows.
//! - `trimmed`: only in a trimmed volume: its first block, and the first needed offset in `data`.
//! - `*.run`: sorted `key:32 bits, receipt number:32 bits`, as a B+ tree of checksummed pages.
//!
//! A lookup costs a few page reads per run, and merges keep a volume at 32 runs or fewer.

use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use mesa_types::ChainId;

use super::row::{ROW_BYTES, ROWS_FILE, Row};
use super::run::{RunInfo, remove_runs};
use crate::direct_io::DirectReader;
use crate::error::Result;
use crate::files::Metadata;

pub(super) const MANIFEST_FILE: &str = "manifest";
/// More than any run has, so no file matches a run with this count and the run is rebuilt.
pub(super) const UNKNOWN_ENTRY_COUNT: u64 = 1 << 40;
const READ_AHEAD_BYTES: usize = 1 << 20;

/// The version of the manifest is also the version of the volume's other files.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub chain_id: ChainId,
    pub heights: Range<u64>,
    pub receipt_count: u32,
    pub data_length: u64,
    /// Consecutive runs that together cover `heights`, except for heights without index entries. A run below the trim
    /// stays listed without a file, so a process that lacks the trim record finds it damaged instead of empty.
    pub runs: Vec<RunInfo>,
}

impl Metadata for Manifest {
    const MAGIC: &'static [u8; 8] = b"MESAHIST";
}

impl Manifest {
    pub fn new(chain_id: ChainId, first_height: u64) -> Self {
        Self {
            chain_id,
            heights: first_height..first_height,
            receipt_count: 0,
            data_length: 0,
            runs: Vec::new(),
        }
    }

    /// Writes a manifest for the volume at `path` that ends with its last valid row and whose index must be rebuilt.
    /// Without a valid row it writes nothing, and the result has no heights.
    pub fn reconstruct(path: &Path, chain_id: ChainId, first_height: u64) -> Result<Self> {
        let mut manifest = Self::new(chain_id, first_height);
        let mut rows = match DirectReader::open(&path.join(ROWS_FILE)) {
            Err(error) if error.is_damage() => return Ok(manifest),
            result => result?,
        };
        for index in 0..rows.get_length()? / ROW_BYTES as u64 {
            let bytes = match rows.read_ahead(index * ROW_BYTES as u64, ROW_BYTES, READ_AHEAD_BYTES) {
                Err(error) if error.is_damage() => continue,
                result => result?,
            };
            if let Ok(row) = Row::decode(first_height + index, bytes, path) {
                manifest.heights.end = first_height + index + 1;
                manifest.receipt_count = row.first_ordinal + row.receipt_count;
                manifest.data_length = manifest.data_length.max(row.get_data_end());
            }
        }
        if !manifest.heights.is_empty() {
            remove_runs(path)?;
            manifest
                .runs
                .push(RunInfo { heights: manifest.heights.clone(), entry_count: UNKNOWN_ENTRY_COUNT });
            manifest.write_file(&path.join(MANIFEST_FILE))?;
        }
        Ok(manifest)
    }
}
