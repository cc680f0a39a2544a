//! The error type of the crate.

use std::io;
use std::path::{Path, PathBuf};

use mesa_types::{BlockId, ChainId};

/// Why a storage operation failed.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the error messages describe the variants")]
pub enum StorageError {
    #[error("cannot {operation} {path}: {message}")]
    Io { operation: &'static str, path: PathBuf, kind: io::ErrorKind, message: String },
    #[error("{path} is corrupt: {reason}")]
    Corrupt { path: PathBuf, reason: String },
    #[error("{path} has format version {actual}, expected {expected}")]
    Version { path: PathBuf, expected: u32, actual: u32 },
    #[error("{path} belongs to chain {actual}, expected {expected}")]
    WrongChain { path: PathBuf, expected: ChainId, actual: ChainId },
    #[error("data directory {path} belongs to {actual}, expected {expected}")]
    WrongOwner { path: PathBuf, expected: String, actual: String },
    #[error("data directory {path} is locked by another process")]
    Locked { path: PathBuf },
    #[error("data directory {path} already has a block log, expected an unused directory")]
    AlreadyInitialized { path: PathBuf },
    #[error("data directory {path} cannot use its second volume: {reason}")]
    BlockVolume { path: PathBuf, reason: String },
    #[error("this node runs without genesis.snapshot; ask one that has it")]
    NoGenesisSnapshot,
    #[error("log record has {actual} bytes, expected at most {limit}")]
    RecordTooLong { limit: usize, actual: usize },
    #[error("block at height {height} has parent {actual}, expected {expected}")]
    OutOfOrder { height: u64, expected: BlockId, actual: BlockId },
    #[error("block at height {height} is {actual}, but the stored chain has {expected}")]
    Conflict { height: u64, expected: BlockId, actual: BlockId },
    #[error("history is unavailable for heights {first_height} to {last_height} on this validator")]
    HistoryUnavailable { first_height: u64, last_height: u64 },
    #[error("derived data contradicts its source: {reason}")]
    Inconsistent { reason: String },
    #[error("{path} was deleted or replaced while it was in use; the next start restores it from peers")]
    Deleted { path: PathBuf },
    #[error("the store is closed")]
    Closed,
}

/// The result of a storage operation.
pub type Result<T, E = StorageError> = std::result::Result<T, E>;

impl StorageError {
    pub(crate) fn from_corruption(path: &Path, reason: impl ToString) -> Self {
        Self::Corrupt { path: path.to_owned(), reason: reason.to_string() }
    }

    /// Classifies an error that occurred while `path` was read.
    pub fn from_read_error(path: &Path, error: io::Error) -> Self {
        error.downcast().unwrap_or_else(|error| Self::from_io_error("read", path, error))
    }

    fn from_io_error(operation: &'static str, path: &Path, error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::UnexpectedEof => Self::from_corruption(path, "the file is truncated"),
            // A device reports an unreadable sector this way.
            _ if operation == "read" && error.raw_os_error() == Some(libc::EIO) => {
                Self::from_corruption(path, error)
            }
            kind => Self::Io { operation, path: path.to_owned(), kind, message: error.to_string() },
        }
    }

    /// Whether the file system or a quota has refused space.
    pub fn is_out_of_space(&self) -> bool {
        matches!(self, Self::Io { kind: io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded, .. })
    }

    /// Whether something could not be read, for its damage or for a lack of memory, threads or descriptors. No write is then
    /// in doubt.
    pub(crate) fn is_read_failure(&self) -> bool {
        match self {
            // A new file cannot be created.
            Self::Io { operation: "open", path, .. } => {
                !path.to_string_lossy().ends_with(mesa_files::TEMPORARY_SUFFIX)
            }
            Self::Io { operation, .. } => ["read", "verify"].contains(operation) || self.is_damage(),
            _ => self.is_damage(),
        }
    }

    /// Whether stored data is damaged or missing, as opposed to the device refusing an operation.
    pub fn is_damage(&self) -> bool {
        matches!(self, Self::Corrupt { .. } | Self::Io { kind: io::ErrorKind::NotFound, .. })
    }
}

/// Adds the operation and the path to an I/O error.
pub(crate) trait IoContext<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn add_context(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|error| StorageError::from_io_error(operation, path, error))
    }
}
