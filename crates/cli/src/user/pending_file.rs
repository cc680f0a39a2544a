//! Replaces a file atomically, so that an interrupted command leaves no partial result.

use std::fs::{File, Permissions};
use std::io::Read;
use std::os::unix::fs::{MetadataExt, PermissionsExt, fchown};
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
        // An existing file keeps its links, its permissions and, if this user may set it, its owner.
        let metadata = path.metadata().ok();
        let target =
            if metadata.is_some() { path.canonicalize().with_context(context)? } else { path.to_owned() };
        let directory = target.parent().with_context(context)?;
        let mode = Permissions::from_mode(if metadata.is_some() { 0o600 } else { 0o666 });
        let file = tempfile::Builder::new().permissions(mode).tempfile_in(directory).with_context(context)?;
        if let Some(metadata) = metadata {
            let _ = fchown(&file, Some(metadata.uid()), Some(metadata.gid()));
            file.as_file().set_permissions(metadata.permissions()).with_context(context)?;
        }
        Ok(Self { path: target, file })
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn replaced_file_keeps_its_links_and_its_mode() {
        let directory = tempfile::tempdir().unwrap();
        let [target, link] = ["target.csv", "link.csv"].map(|name| directory.path().join(name));
        std::fs::write(&target, "old").unwrap();
        std::fs::set_permissions(&target, Permissions::from_mode(0o660)).unwrap();
        std::os::unix::fs::symlink("target.csv", &link).unwrap();
        let mut file = PendingFile::create(&link).unwrap();
        file.get_writer().write_all(b"new").unwrap();
        file.commit_file().unwrap();
        assert!(link.is_symlink());
        assert_eq!(std::fs::read_to_string(&target).unwrap(), "new");
        assert_eq!(target.metadata().unwrap().permissions().mode() & 0o777, 0o660);
    }
}
