//! The properties of the data directory's file system that durability depends on.

use std::path::Path;

use crate::direct_io::enable_direct_io;
use crate::error::Result;
use crate::files::NamedFile;

/// The properties of a file system.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FileSystemInfo {
    /// Whether it accepts `O_DIRECT`.
    pub has_direct_io: bool,
    /// Whether it is tmpfs or ramfs, which lose everything at a reboot.
    pub is_volatile: bool,
}

impl FileSystemInfo {
    /// Examines the file system that has the regular file at `path`.
    pub(crate) fn probe(path: &Path) -> Result<Self> {
        let file = NamedFile::open(path)?;
        Ok(Self { has_direct_io: enable_direct_io(&file), is_volatile: is_volatile(&file)? })
    }

    pub(crate) fn log_warnings(&self, data_directory: &Path) {
        let data_directory = data_directory.display();
        if self.is_volatile {
            tracing::warn!(%data_directory, "data_directory is in memory (tmpfs or ramfs): a reboot loses confirmed blocks and the signer state");
        }
        if !self.has_direct_io {
            tracing::warn!(%data_directory, "data_directory does not support O_DIRECT: the page cache can hide damage");
        }
    }
}

#[cfg(target_os = "linux")]
fn is_volatile(file: &NamedFile) -> Result<bool> {
    use crate::error::IoContext;

    /// `TMPFS_MAGIC` and `RAMFS_MAGIC` in `linux/magic.h`.
    const VOLATILE_TYPES: [u32; 2] = [0x0102_1994, 0x8584_58F6];
    let Some(descriptor) = file.file.get_descriptor() else { return Ok(false) };
    let status =
        rustix::fs::fstatfs(descriptor).map_err(std::io::Error::from).add_context("statfs", &file.path)?;
    Ok(VOLATILE_TYPES.contains(&(status.f_type as u32)))
}

#[cfg(not(target_os = "linux"))]
fn is_volatile(_file: &NamedFile) -> Result<bool> {
    Ok(false)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn tmpfs_is_volatile_and_procfs_lacks_direct_io() {
        let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
        assert!(FileSystemInfo::probe(file.path()).unwrap().is_volatile);
        let expected = FileSystemInfo { has_direct_io: false, is_volatile: false };
        assert_eq!(FileSystemInfo::probe(Path::new("/proc/self/stat")), Ok(expected));
    }
}
