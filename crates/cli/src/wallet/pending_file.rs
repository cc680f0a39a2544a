//! Opens a command's output file, so that an interrupted command leaves no partial result and no key is lost.

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use anyhow::Context;

/// Longer than any key file.
const MAX_PROBE_BYTES: u64 = 1 << 16;

/// Whether the file at `path` holds a private key, whatever its version and its permissions.
fn is_key_file(path: &Path) -> std::io::Result<bool> {
    let mut bytes = Vec::new();
    File::open(path)?.take(MAX_PROBE_BYTES).read_to_end(&mut bytes)?;
    Ok(serde_json::from_slice::<serde_json::Value>(&bytes)
        .is_ok_and(|fields| fields.get("seed").or(fields.get("public_key")).is_some()))
}

/// Fails if writing to `path` would damage a key file.
pub fn check_output_path(path: &Path) -> anyhow::Result<()> {
    anyhow::ensure!(
        !path.is_file() || !is_key_file(path).with_context(|| format!("cannot write {}", path.display()))?,
        "{} is a key file, which is never overwritten",
        path.display()
    );
    Ok(())
}

/// A temporary file that becomes `path` on commit and is deleted otherwise.
pub struct PendingFile {
    path: PathBuf,
    file: mesa_files::PendingFile,
}

impl PendingFile {
    pub fn create(path: &Path) -> anyhow::Result<Self> {
        let context = || format!("cannot write {}", path.display());
        check_output_path(path)?;
        Ok(Self { path: path.to_owned(), file: mesa_files::PendingFile::create(path).with_context(context)? })
    }

    pub fn get_writer(&mut self) -> &mut File {
        self.file.get_writer()
    }

    pub fn commit_file(self) -> anyhow::Result<()> {
        self.file.commit_file().with_context(|| format!("cannot write {}", self.path.display()))
    }
}
