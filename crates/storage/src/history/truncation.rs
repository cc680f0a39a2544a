//! Reads the rows of a stopped node's history, and removes its blocks above a height.

use std::ops::Range;

use super::History;
use super::manifest::{MANIFEST_FILE, Manifest};
use super::row::{ROW_BYTES, ROWS_FILE, Row};
use crate::error::{IoContext, Result};
use crate::files::{self, Metadata, NamedFile};
use crate::{ChainPosition, DataDirectory};

impl History {
    /// Returns the highest block up to `max_height` that has a valid row, durable or not.
    pub(crate) fn find_last_row(directory: &DataDirectory, max_height: u64) -> Result<Option<ChainPosition>> {
        Self::search_rows(directory, 0..max_height.saturating_add(1), |row| {
            Ok(Some(row.get_position(row.height)))
        })
    }

    /// Calls `visit` with each valid row above `above_height`, durable or not.
    pub(crate) fn visit_rows(
        directory: &DataDirectory,
        above_height: u64,
        visit: impl Fn(Row) -> Result<()>,
    ) -> Result<()> {
        Self::search_rows(directory, above_height + 1..u64::MAX, |row| visit(row).map(|()| None::<()>))
            .map(drop)
    }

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

    /// Ends the volumes at `last_height`. The next start rebuilds the index of a shortened one.
    pub(crate) fn truncate_volumes(directory: &DataDirectory, last_height: u64) -> Result<()> {
        let history_path = directory.get_history_path();
        for name in files::list_names(&history_path)? {
            let (Ok(first_height), path) = (name.parse::<u64>(), history_path.join(&name)) else { continue };
            // Rows beyond the manifest are cut too, because the reconstruction of a damaged one would adopt them.
            let rows = NamedFile::open_writable(&path.join(ROWS_FILE))?;
            let max_length = (last_height + 1).saturating_sub(first_height) * ROW_BYTES as u64;
            if rows.get_length()? > max_length {
                rows.set_length(max_length)?;
            }
            rows.sync_data()?;
            match Manifest::read_file(&path.join(MANIFEST_FILE)) {
                Ok(manifest) if manifest.heights.end <= last_height + 1 => continue,
                Err(error) if !error.is_damage() => return Err(error),
                _ => {}
            }
            if Manifest::reconstruct(&path, directory.get_chain_id(), first_height)?.heights.is_empty() {
                std::fs::remove_dir_all(&path).add_context("remove", &path)?;
            }
        }
        files::sync_directory(&history_path)
    }
}
