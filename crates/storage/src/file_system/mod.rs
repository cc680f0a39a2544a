//! The interface through which the crate does all of its file I/O.

mod host;
mod info;
#[cfg(any(test, feature = "fault-injection"))]
pub mod simulated;

use std::fmt::Debug;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::path::Path;

pub use self::info::FileSystemInfo;
use crate::DiskSpace;

/// How a file is opened. Every mode permits reads.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum OpenMode {
    Read,
    /// Creates an absent file.
    Write,
    /// Creates an absent file, and empties an existing one.
    Truncate,
}

pub(crate) struct FileStatus {
    pub length: u64,
    /// The device and the inode.
    pub identity: (u64, u64),
}

/// A change is durable only if its method says so, or after a sync of its file or directory.
pub(crate) trait FileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn FileHandle>>;
    fn get_status(&self, path: &Path) -> io::Result<FileStatus>;
    fn measure_space(&self, path: &Path) -> io::Result<DiskSpace>;
    /// Returns the names in `directory`, in any order.
    fn list_names(&self, directory: &Path) -> io::Result<Vec<String>>;
    fn sync_directory(&self, path: &Path) -> io::Result<()>;
    fn remove_file(&self, path: &Path) -> io::Result<()>;
    /// Removes `path` with its content.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
    /// Creates `path` and its missing ancestors durably.
    fn create_directory(&self, path: &Path) -> io::Result<()>;
    /// Renames a file or a directory, and makes the directory entry of `target` durable.
    fn rename_durably(&self, source: &Path, target: &Path) -> io::Result<()>;
    /// Replaces the content of `path` atomically and durably.
    fn replace_file(&self, path: &Path, bytes: &[u8]) -> io::Result<()>;
}

/// An open file.
pub(crate) trait FileHandle: Debug + Send + Sync {
    fn read_bytes(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize>;
    fn read_exact(&self, buffer: &mut [u8], offset: u64) -> io::Result<()>;
    fn write_bytes(&self, bytes: &[u8], offset: u64) -> io::Result<()>;
    fn get_status(&self) -> io::Result<FileStatus>;
    fn set_length(&self, length: u64) -> io::Result<()>;
    fn sync_data(&self) -> io::Result<()>;
    /// Asks that later reads come from the device, except for the pages that the next sync will write.
    fn evict_clean_pages(&self);
    /// Frees the disk blocks of the aligned `ranges` durably, if the file system can. They then read as zeros.
    fn free_ranges(&self, ranges: &[Range<u64>]) -> io::Result<()>;
    /// Returns the descriptor, for locks and for calls that affect only performance. A simulated file has none.
    fn get_descriptor(&self) -> Option<&File>;
}

/// Calls `operation` with the file system that has `path`.
#[cfg_attr(not(any(test, feature = "fault-injection")), allow(unused_variables))]
pub(crate) fn use_file_system<T>(path: &Path, operation: impl FnOnce(&dyn FileSystem) -> T) -> T {
    #[cfg(any(test, feature = "fault-injection"))]
    if let Some(device) = simulated::find_mounted_device(path) {
        return operation(&device);
    }
    operation(&host::HostFileSystem)
}
