//! Checks that the runs of earlier builds have the keys of fills and hold endings.
//!
//! A build without rules version 3 can backfill blocks of that version, and indexes them without those keys. No run
//! names its writer, so the runs that predate this check are compared with their receipts once, newest first.

use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;

use super::History;
use super::keys::{EXTENDED_INDEX_RULES_VERSION, IndexScan, find_extended_key};
use super::volume::Volume;
use crate::background::StopSignal;
use crate::error::{Result, StorageError};
use crate::files::Metadata;

/// A step ends at either limit. A start runs the first one.
const STEP_BLOCKS: usize = 16_384;
const STEP_RECEIPT_BYTES: usize = 16 << 20;
const BYTES_PER_SECOND: f64 = 128e6;

#[derive(Clone, Copy, PartialEq, BorshSerialize, BorshDeserialize)]
struct IndexCheckRecord {
    unchecked_end_height: u64,
}

impl Metadata for IndexCheckRecord {
    const MAGIC: &'static [u8; 8] = b"MESAIXCK";
}

#[derive(Default)]
pub(super) struct IndexCheck {
    /// The index of the stored blocks below this height may lack keys.
    unchecked_end_height: AtomicU64,
    /// The record that is on the disk.
    stored_record: Mutex<Option<IndexCheckRecord>>,
}

enum BlockCheck {
    /// The block and every lower one precede the rules version that has those keys.
    EarlierVersion,
    Complete {
        receipt_bytes: usize,
    },
    /// Its run now awaits a rebuild.
    Outdated,
}

impl Volume {
    fn check_block_index(&self, height: u64) -> Result<BlockCheck> {
        let stored = self.read_with_row(height, |row| match row.derivation {
            Some(_) => Ok(None),
            None => Ok(Some((row.first_ordinal, self.files.read_receipts(row)?))),
        })?;
        let Some((first_ordinal, (metadata, receipts))) = stored else {
            return Ok(BlockCheck::Complete { receipt_bytes: 0 });
        };
        if metadata.summary.header.rules_version < EXTENDED_INDEX_RULES_VERSION {
            return Ok(BlockCheck::EarlierVersion);
        }
        // One build has indexed the whole block, so one key decides.
        if let Some((key, index)) = find_extended_key(&receipts)
            && let (start, end) = (first_ordinal + index, first_ordinal + index + 1)
            && self
                .find_ordinals(&IndexScan { start, end, ..IndexScan::for_key(key) }, &(height..height + 1))?
                .is_empty()
            && let Some(run) = self.list_runs().iter().find(|run| run.info.heights.contains(&height))
        {
            let reason = format!("its index lacks a fill or a hold ending of block {height}");
            run.note_damage(StorageError::from_corruption(&self.path, reason));
            return Ok(BlockCheck::Outdated);
        }
        Ok(BlockCheck::Complete { receipt_bytes: receipts.as_bytes().len() })
    }
}

impl History {
    fn get_index_check_path(&self) -> PathBuf {
        self.context.directory.get_history_path().join("index-check")
    }

    /// Returns the height below which a search for fills or hold endings must fail.
    pub(super) fn get_unchecked_end_height(&self) -> u64 {
        self.index_check.unchecked_end_height.load(Ordering::Acquire)
    }

    /// Resumes the check, or starts it at the last stored block.
    pub(super) fn start_index_check(&self) -> Result<()> {
        let record = match IndexCheckRecord::read_file(&self.get_index_check_path()) {
            Err(error) if error.is_damage() => None,
            result => Some(result?),
        };
        *self.index_check.stored_record.lock() = record;
        let end_height = record.map_or(self.get_end_height(), |record| record.unchecked_end_height);
        self.index_check.unchecked_end_height.store(end_height, Ordering::Release);
        self.check_next_blocks().map(drop)
    }

    /// Runs one step, and returns whether another could progress. Only one thread may call it.
    pub(super) fn continue_index_check(&self, stop: &StopSignal) -> Result<bool> {
        let start_time = Instant::now();
        let byte_count = self.check_next_blocks()?;
        // Without the record, the next start only repeats the check.
        if let Err(error) = self.save_index_check() {
            tracing::warn!(%error, "cannot store the progress of the index check");
        }
        let Some(byte_count) = byte_count else { return Ok(false) };
        stop.sleep_until(start_time + Duration::from_secs_f64(byte_count as f64 / BYTES_PER_SECOND))?;
        Ok(true)
    }

    /// Returns the number of bytes that it has read, or `None` if the check has ended or waits for a repair.
    fn check_next_blocks(&self) -> Result<Option<usize>> {
        let (end_height, volumes, mut byte_count) = (self.get_unchecked_end_height(), self.list_volumes(), 0);
        let set_end_height = |height| self.index_check.unchecked_end_height.store(height, Ordering::Release);
        let blocks = volumes.iter().rev().flat_map(|volume| {
            let heights = volume.get_heights();
            (heights.start..heights.end.min(end_height)).rev().map(move |height| (volume, height))
        });
        for (block_count, (volume, height)) in blocks.enumerate() {
            if block_count == STEP_BLOCKS || byte_count >= STEP_RECEIPT_BYTES {
                return Ok(Some(byte_count));
            }
            match volume.check_block_index(height) {
                Ok(BlockCheck::EarlierVersion) => break,
                Ok(BlockCheck::Complete { receipt_bytes }) => byte_count += receipt_bytes,
                Ok(BlockCheck::Outdated) => return Ok(Some(byte_count)),
                Err(StorageError::HistoryUnavailable { .. }) => return Ok(None),
                Err(error) => return Err(error),
            }
            set_end_height(height);
        }
        set_end_height(0);
        Ok(None)
    }

    /// Until the chain has that rules version, a validator may return to a build without it, so nothing is recorded.
    fn save_index_check(&self) -> Result<()> {
        let mut stored_record = self.index_check.stored_record.lock();
        let record = IndexCheckRecord { unchecked_end_height: self.get_unchecked_end_height() };
        let is_version_active = || {
            let last_height = self.get_end_height().saturating_sub(1);
            self.read_with_row(last_height, |volume, row| volume.files.read_metadata(row))
                .is_ok_and(|metadata| metadata.summary.header.rules_version >= EXTENDED_INDEX_RULES_VERSION)
        };
        if stored_record.map_or_else(is_version_active, |stored| stored != record) {
            record.write_file(&self.get_index_check_path())?;
            *stored_record = Some(record);
        }
        Ok(())
    }
}
