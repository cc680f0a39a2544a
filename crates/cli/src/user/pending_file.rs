//! Replaces a file atomically, so that an interrupted command leaves no partial result.

use std::fs::{File, Permissions};
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use anyhow::Context;
use tempfile::NamedTempFile;

/// Longer than any key file.
const MAX_PROBE_BYTES: u64 = 1 << 16;

/// Whether the file at `path` holds a private key, whatever its version and its permissions.
fn is_key_file(path: &Path) -> std::io::Result<bool> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_PROBE_BYTES).read_to_end(&mut bytes)?;
    Ok(serde_json::from_slice::<serde_json::Value>(&bytes).is_ok_and(|fields| fields.get("seed").is_some()))
}

/// A temporary file that becomes `path` on commit and is deleted otherwise.
pub struct PendingFile {
    path: PathBuf,
    file: NamedTempFile,
}

impl PendingFile {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot write {}", path.display());
        // Renaming over a device or a directory would destroy it.
        anyhow::ensure!(!path.exists() || path.is_file(), "{} is not a regular file", path.display());
        anyhow::ensure!(
            !path.exists() || !is_key_file(path).with_context(context)?,
            "{} is a key file, which is never overwritten",
            path.display()
        );
        let directory = path.parent().with_context(context)?;
        let file = tempfile::Builder::new().permissions(Permissions::from_mode(0o666)).tempfile_in(directory);
        Ok(Self { path: path.to_owned(), file: file.with_context(context)? })
    }

    pub fn get_writer(&mut self) -> &mut File {
        self.file.as_file_mut()
    }

    pub fn commit_file(self) -> anyhow::Result<()> {
        let context = || format!("cannot write {}", self.path.display());
        self.file.as_file().sync_all().with_context(context)?;
        self.file.persist(&self.path).map(drop).with_context(context)
    }
}
