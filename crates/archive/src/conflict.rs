//! What the archive knows about another confirmed chain. It is stored, so that a restore does not start from blocks
//! that a restart has abandoned (rule R4).

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::Context;
use mesa_storage::replace_file;

/// Starts the halt reason of every node that has found a conflicting chain.
pub(crate) const CONFLICT_REASON_PREFIX: &str = "a quorum confirmed";

/// Each kind is a file in the data directory. Its existence is the record, and its text only explains it.
#[derive(Clone, Copy)]
pub(crate) enum Conflict {
    /// Over 1/3 of the stake runs the other chain. The archive stays halted.
    Abandoned,
    /// Too few validators answered to tell which chain they run. It ends once the archive is current.
    Disputed,
}

impl Conflict {
    fn get_path(self, data_directory: &Path) -> PathBuf {
        data_directory.join(match self {
            Self::Abandoned => "abandoned-chain",
            Self::Disputed => "disputed-chain",
        })
    }

    /// Returns the stored reason, if there is a record.
    pub fn read_reason(self, data_directory: &Path) -> anyhow::Result<Option<String>> {
        let path = self.get_path(data_directory);
        match std::fs::read(&path) {
            Ok(bytes) => Ok(Some(String::from_utf8_lossy(&bytes).into())),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    /// Keeps an earlier record.
    pub fn write_reason(self, data_directory: &Path, reason: &str) -> anyhow::Result<()> {
        // The follower and the repair would share the temporary file.
        static WRITE_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _guard = WRITE_LOCK.lock();
        if self.read_reason(data_directory)?.is_none() {
            replace_file(&self.get_path(data_directory), reason.as_bytes())?;
            tracing::warn!(reason, "a restore from this archive now needs --accept-height");
        }
        Ok(())
    }

    pub fn remove_record(self, data_directory: &Path) -> anyhow::Result<()> {
        let path = self.get_path(data_directory);
        match std::fs::remove_file(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
            result => result.with_context(|| format!("cannot remove {}", path.display())),
        }
    }
}
