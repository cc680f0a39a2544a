//! The block at which the executors disagreed with each other or with the quorum. No snapshot may skip it.

use std::path::{Path, PathBuf};

use anyhow::Context;
use mesa_files::replace_file;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const FILE_NAME: &str = "disputed-block";
const FORMAT_VERSION: u32 = 1;

#[derive(Deserialize, Serialize)]
struct DisputeFile {
    format_version: u32,
    height: u64,
}

pub(crate) struct Dispute {
    path: PathBuf,
    height: Mutex<Option<u64>>,
}

impl Dispute {
    pub fn open(data_directory: &Path) -> anyhow::Result<Self> {
        let path = data_directory.join(FILE_NAME);
        let read_height = || -> anyhow::Result<_> {
            if !path.try_exists()? {
                return Ok(None);
            }
            let DisputeFile { format_version, height } = serde_json::from_slice(&std::fs::read(&path)?)?;
            anyhow::ensure!(
                format_version == FORMAT_VERSION,
                "format_version is {format_version}, expected {FORMAT_VERSION}"
            );
            tracing::warn!(
                height,
                "this node halted at a block, and skips no block until that one passes; if every source has pruned \
                 it and its result is known to be right, delete {}",
                path.display()
            );
            Ok(Some(height))
        };
        let height = read_height().with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Self { path, height: height.into() })
    }

    pub fn get_height(&self) -> Option<u64> {
        *self.height.lock()
    }

    /// Disputes the block at `height`. An error of the disk is only logged, because an exit would end the halt.
    pub fn record_failure(&self, height: u64) {
        *self.height.lock() = Some(height);
        let content = serde_json::json!(DisputeFile { format_version: FORMAT_VERSION, height });
        if let Err(error) = replace_file(&self.path, content.to_string().as_bytes()) {
            tracing::error!(%error, height, "cannot record the disputed block");
        }
    }

    /// Ends the dispute if the block at `height`, whose result both executors have computed, is its block.
    pub fn record_success(&self, height: u64) -> anyhow::Result<()> {
        if self.height.lock().take_if(|disputed| *disputed == height).is_some()
            && let Err(error) = std::fs::remove_file(&self.path)
            && error.kind() != std::io::ErrorKind::NotFound
        {
            return Err(error).with_context(|| format!("cannot delete {}", self.path.display()));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_dispute_lasts_across_starts_until_its_block_passes() {
        let directory = tempfile::tempdir().unwrap();
        let open_dispute = || Dispute::open(directory.path()).unwrap();
        open_dispute().record_failure(7);
        for (height, expected) in [(6, Some(7)), (7, None)] {
            let dispute = open_dispute();
            dispute.record_success(height).unwrap();
            assert_eq!([dispute.get_height(), open_dispute().get_height()], [expected; 2]);
        }
    }
}
