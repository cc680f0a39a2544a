//! Gives up the blocks above a hole in the log, so that a restart (rule R4) can resume from those below it.

use crate::error::Result;
use crate::history::History;
use crate::time_descents::TimeDescents;
use crate::{BlockLog, DataDirectory, files};

/// Removes the blocks above `last_height` from the log and the history of a stopped node, whose snapshot is at
/// `base_height`. If there are any, it returns true, and the safety state is lost. An interrupted call can be repeated.
pub fn truncate_chain(directory: &DataDirectory, base_height: u64, last_height: u64) -> Result<bool> {
    if !BlockLog::has_records_above(directory, last_height)? {
        return Ok(false);
    }
    files::remove_file(&TimeDescents::get_path(directory))?;
    History::truncate_volumes(directory, last_height)?;
    BlockLog::truncate_records(directory, base_height, last_height).map(|()| true)
}
