//! Gives up the blocks that a restart (rule R4) cannot keep: those above a hole in the log, or beyond its end.

use crate::error::Result;
use crate::history::History;
use crate::time_descents::TimeDescents;
use crate::{BlockLog, ChainPosition, DataDirectory, files};

/// Returns the highest block up to `max_height` that the history's files have. It may be above a damaged log's end.
pub fn find_last_history_block(directory: &DataDirectory, max_height: u64) -> Result<Option<ChainPosition>> {
    History::find_last_row(directory, max_height)
}

/// Removes the blocks above `last_height` from the history of a stopped node. An interrupted call can be repeated.
pub fn truncate_history(directory: &DataDirectory, last_height: u64) -> Result<()> {
    files::remove_file(&TimeDescents::get_path(directory))?;
    History::truncate_volumes(directory, last_height)
}

/// Removes the blocks above `last_height` from the log and the history of a stopped node, whose snapshot is at
/// `base_height`. If there are any, it returns true, and the safety state is lost. An interrupted call can be repeated.
pub fn truncate_chain(directory: &DataDirectory, base_height: u64, last_height: u64) -> Result<bool> {
    if !BlockLog::has_records_above(directory, last_height)? {
        return Ok(false);
    }
    truncate_history(directory, last_height)?;
    BlockLog::truncate_records(directory, base_height, last_height).map(|()| true)
}
