//! The file `validator-sets`, which links every validator set to the genesis. It is never pruned.

use std::path::Path;
use std::sync::Arc;

use mesa_types::SetProof;

use crate::error::Result;
use crate::files::Metadata;

const FILE_NAME: &str = "validator-sets";

impl Metadata for Vec<Arc<SetProof>> {
    const MAGIC: &'static [u8; 8] = b"MESASETS";
}

/// Reads the proofs in `data_directory` without verifying them. A missing or damaged file gives none.
pub fn read_set_proofs(data_directory: &Path) -> Result<Vec<Arc<SetProof>>> {
    let path = data_directory.join(FILE_NAME);
    if !crate::files::is_present(&path)? {
        return Ok(Vec::new());
    }
    match Vec::read_file(&path) {
        Err(error) if error.is_damage() => {
            tracing::warn!(%error, "the set proofs are damaged, and must be fetched again");
            Ok(Vec::new())
        }
        result => result,
    }
}

/// Replaces the proofs in `data_directory`, which the caller has locked, atomically and durably.
pub fn write_set_proofs(data_directory: &Path, proofs: &[Arc<SetProof>]) -> Result<()> {
    proofs.to_vec().write_file(&data_directory.join(FILE_NAME))
}
