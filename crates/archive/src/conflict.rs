//! What the archive knows about another confirmed chain. It is stored, so that a restore does not start from blocks
//! that a restart has abandoned (rule R4).

use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, ensure};
use mesa_storage::replace_file;
use serde::{Deserialize, Serialize};

/// Starts the halt reason of every node that has found a conflicting chain.
pub(crate) const CONFLICT_REASON_PREFIX: &str = "a quorum confirmed";

const FORMAT_VERSION: u8 = 1;

/// The JSON content of a record.
#[derive(Serialize, Deserialize)]
struct ConflictFile {
    format_version: u8,
    #[serde(default)]
    reason: String,
}

/// Each kind is a file in the data directory. Its existence is the record, so damaged content hides nothing.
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
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        let Ok(ConflictFile { format_version, reason }) = serde_json::from_slice(&bytes) else {
            return Ok(Some(format!(
                "{CONFLICT_REASON_PREFIX} another chain; {} is damaged",
                path.display()
            )));
        };
        ensure!(
            format_version == FORMAT_VERSION,
            "{} has format_version {format_version}, expected {FORMAT_VERSION}",
            path.display()
        );
        Ok(Some(reason))
    }

    /// Keeps an earlier record.
    pub fn write_reason(self, data_directory: &Path, reason: &str) -> anyhow::Result<()> {
        // The follower and the repair would share the temporary file.
        static WRITE_LOCK: parking_lot::Mutex<()> = parking_lot::Mutex::new(());
        let _guard = WRITE_LOCK.lock();
        if self.read_reason(data_directory)?.is_none() {
            let file = ConflictFile { format_version: FORMAT_VERSION, reason: reason.into() };
            replace_file(&self.get_path(data_directory), &serde_json::to_vec(&file)?)?;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_record_has_a_version_and_outlasts_damage() {
        for conflict in [Conflict::Abandoned, Conflict::Disputed] {
            let directory = tempfile::tempdir().unwrap();
            let (path, read_reason) =
                (conflict.get_path(directory.path()), || conflict.read_reason(directory.path()));
            conflict.write_reason(directory.path(), "cause").unwrap();
            assert_eq!(std::fs::read_to_string(&path).unwrap(), r#"{"format_version":1,"reason":"cause"}"#);
            assert_eq!(read_reason().unwrap().as_deref(), Some("cause"));
            std::fs::write(&path, "").unwrap();
            assert!(read_reason().unwrap().unwrap().starts_with(CONFLICT_REASON_PREFIX));
            std::fs::write(&path, r#"{"format_version":2}"#).unwrap();
            assert!(read_reason().unwrap_err().to_string().contains("format_version 2, expected 1"));
        }
    }
}
