//! Reads the rows of a stopped node's history.

use std::ops::Range;

use super::History;
use super::row::{ROW_BYTES, ROWS_FILE, Row};
use crate::error::Result;
use crate::files::{self, NamedFile};
use crate::{ChainPosition, DataDirectory};

/// Returns the highest block up to `max_height` that has a valid row, durable or not. It may be above a damaged log's end.
pub fn find_last_history_block(directory: &DataDirectory, max_height: u64) -> Result<Option<ChainPosition>> {
    History::search_rows(directory, 0..max_height.saturating_add(1), |row| {
        Ok(Some(row.get_position(row.height)))
    })
}

impl History {
    /// Returns the first value of `select` for the valid rows of `heights`, in descending order.
    pub(crate) fn search_rows<T>(
        directory: &DataDirectory,
        heights: Range<u64>,
        select: impl Fn(Row) -> Result<Option<T>>,
    ) -> Result<Option<T>> {
        let history_path = directory.get_history_path();
        for name in files::list_names(&history_path)?.iter().rev() {
            let Ok(first_height) = name.parse::<u64>() else { continue };
            let rows = match NamedFile::open(&history_path.join(name).join(ROWS_FILE)) {
                Err(error) if error.is_damage() => continue,
                result => result?,
            };
            let end_height = first_height + rows.get_length()? / ROW_BYTES as u64;
            for height in (first_height.max(heights.start)..end_height.min(heights.end)).rev() {
                let mut bytes = [0; ROW_BYTES];
                let result = rows.read_into(&mut bytes, (height - first_height) * ROW_BYTES as u64);
                match result.and_then(|()| Row::decode(height, &bytes, &rows.path)) {
                    Err(error) if error.is_damage() => {}
                    result => {
                        if let Some(value) = select(result?)? {
                            return Ok(Some(value));
                        }
                    }
                }
            }
        }
        Ok(None)
    }
}
