//! The file of a snapshot that is being downloaded.

use std::path::PathBuf;

use crate::error::Result;
use crate::files::{self, NamedFile};
use crate::{DataDirectory, DiskSpace};

/// The file is synced after this many chunks, so that the kernel never writes a large backlog.
const SYNC_INTERVAL_CHUNKS: u64 = 16;

/// Writes the file at [`DataDirectory::get_download_path`].
pub struct DownloadFile {
    path: PathBuf,
    file: Option<NamedFile>,
    chunk_count: u64,
}

impl DownloadFile {
    /// Creates no file yet.
    pub fn new(directory: &DataDirectory) -> Self {
        Self { path: directory.get_download_path(), file: None, chunk_count: 0 }
    }

    /// Writes `bytes` at `offset`. The first call starts an empty file.
    pub fn write_chunk(&mut self, offset: u64, bytes: &[u8]) -> Result<()> {
        let file = match &mut self.file {
            Some(file) => file,
            None => {
                files::remove_file(&self.path)?;
                self.file.insert(NamedFile::open_writable(&self.path)?)
            }
        };
        DiskSpace::check_headroom(&self.path, bytes.len() as u64, offset + bytes.len() as u64)?;
        file.write_at(bytes, offset)?;
        self.chunk_count += 1;
        if self.chunk_count.is_multiple_of(SYNC_INTERVAL_CHUNKS) { file.sync_data() } else { Ok(()) }
    }

    /// Deletes the file unless it is published, so that the next chunk starts another.
    pub fn discard_file(&mut self) {
        self.file = None;
        if let Err(error) = files::remove_file(&self.path) {
            tracing::warn!(%error, "cannot delete a downloaded snapshot");
        }
    }
}
