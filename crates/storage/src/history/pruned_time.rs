//! The highest block time in the pruned history. Wrong clocks can put it above the times of later blocks.

use std::io::ErrorKind;
use std::time::{Duration, Instant};

use borsh::{BorshDeserialize, BorshSerialize};

use super::History;
use crate::DataDirectory;
use crate::background::StopSignal;
use crate::error::{Result, StorageError};
use crate::files::Metadata;

const PRUNED_TIME_FILE: &str = "pruned-time";
const ROWS_PER_READ: u64 = 16_384;
const READ_INTERVAL: Duration = Duration::from_millis(10);

#[derive(BorshSerialize, BorshDeserialize)]
struct PrunedTime {
    time_ms: u64,
}

impl Metadata for PrunedTime {
    const MAGIC: &'static [u8; 8] = b"MESAPRUN";
}

/// Returns 0 if nothing was pruned, and `None` if the file is damaged.
pub(super) fn read_pruned_time(directory: &DataDirectory) -> Result<Option<u64>> {
    match PrunedTime::read_file(&directory.get_history_path().join(PRUNED_TIME_FILE)) {
        Err(StorageError::Io { kind: ErrorKind::NotFound, .. }) => Ok(Some(0)),
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "dated statements fail until this file is replaced");
            Ok(None)
        }
        result => result.map(|record| Some(record.time_ms)),
    }
}

impl History {
    /// Raises the stored time to that of every block whose time depends on a stored height below `end_height`.
    pub(super) fn record_pruned_time(&self, end_height: u64, stop: &StopSignal) -> Result<()> {
        // A damaged file stays, because a new one would forget its time.
        let Some(mut time_ms) = *self.pruned_time_ms.lock() else { return Ok(()) };
        let (rule, volumes) = (self.config.block_time_rule, self.list_volumes());
        let first_height = volumes.first().map_or(end_height, |volume| volume.files.first_height);
        let mut next_read_time = Instant::now();
        for start in (first_height..end_height).step_by(ROWS_PER_READ as usize) {
            stop.sleep_until(next_read_time)?;
            next_read_time += READ_INTERVAL;
            let (end, mut timestamps) =
                (end_height.min(start + ROWS_PER_READ) + 2 * rule.window - 2, Vec::new());
            for volume in &volumes {
                let heights = volume.get_heights();
                let overlap = start.max(heights.start)..end.min(heights.end);
                if !overlap.is_empty() {
                    // Pruning is how an operator gives up damaged blocks, so they must not prevent it.
                    let rows = volume.files.read_rows(overlap)?.into_iter().flatten();
                    timestamps.extend(rows.map(|row| row.timestamp_ms));
                }
            }
            // One leader could set the median of fewer timestamps.
            if timestamps.len() as u64 >= rule.window {
                time_ms = time_ms.max(rule.compute_time(&timestamps));
            }
        }
        *self.pruned_time_ms.lock() = Some(time_ms);
        PrunedTime { time_ms }.write_file(&self.context.directory.get_history_path().join(PRUNED_TIME_FILE))
    }
}
