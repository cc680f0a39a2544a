//! Removes the blocks above a height from the history of a stopped node.

use super::History;
use super::manifest::{MANIFEST_FILE, Manifest};
use super::row::{ROW_BYTES, ROWS_FILE};
use crate::DataDirectory;
use crate::error::{IoContext, Result};
use crate::files::{self, Metadata, NamedFile};

impl History {
    /// Ends the volumes at `last_height`. The next start rebuilds the index of a shortened one.
    pub(crate) fn truncate_volumes(directory: &DataDirectory, last_height: u64) -> Result<()> {
        let history_path = directory.get_history_path();
        for name in files::list_names(&history_path)? {
            let (Ok(first_height), path) = (name.parse::<u64>(), history_path.join(&name)) else { continue };
            match Manifest::read_file(&path.join(MANIFEST_FILE)) {
                Ok(manifest) if manifest.heights.end <= last_height + 1 => continue,
                Err(error) if !error.is_damage() => return Err(error),
                _ => {}
            }
            let rows = NamedFile::open_writable(&path.join(ROWS_FILE))?;
            let max_length = (last_height + 1).saturating_sub(first_height) * ROW_BYTES as u64;
            rows.set_length(rows.get_length()?.min(max_length))?;
            rows.sync_data()?;
            if Manifest::reconstruct(&path, directory.get_chain_id(), first_height)?.heights.is_empty() {
                std::fs::remove_dir_all(&path).add_context("remove", &path)?;
            }
        }
        files::sync_directory(&history_path)
    }
}
