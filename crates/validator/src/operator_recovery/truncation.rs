//! Lets a disk take part in a restart although no export has the block that its log lacks.

use super::{Disk, lock_directory};
use crate::Config;
use crate::identity::Identity;
use mesa_storage::DirectoryOwner;

/// If the log of a stopped validator has certified blocks above a hole, gives up those and the signer state, and returns
/// the height of the last block that remains.
pub fn truncate_log(config: &Config) -> anyhow::Result<Option<u64>> {
    let identity = Identity::load(config)?;
    let directory = lock_directory(config, &identity)?;
    let Disk { point, replayed_heights, .. } = Disk::read(&directory, &identity)?;
    directory.bind_owner(DirectoryOwner::Validator(identity.validator))?;
    let (base_height, last_height) = replayed_heights.into_inner();
    let is_truncated = point.min_slot > point.certificate.get_slot()
        && mesa_storage::truncate_chain(&directory, base_height, last_height)?;
    Ok(is_truncated.then_some(last_height))
}
