//! Lets a disk take part in a restart although no export has the block that its log lacks.

use super::{Disk, load_exporter, lock_directory};
use crate::Config;
use mesa_storage::DirectoryOwner;

/// If the log of a stopped validator has certified blocks above a hole, gives up those above its last hole and the signer
/// state, and returns the height of the last block that remains.
pub fn truncate_log(config: &Config) -> anyhow::Result<Option<u64>> {
    let identity = load_exporter(config)?;
    let directory = lock_directory(config, &identity)?;
    let Disk { point, replayed_heights, .. } = Disk::read(&directory, &identity)?;
    directory.bind_owner(DirectoryOwner::Validator(identity.validator))?;
    if point.min_slot <= point.certificate.get_slot() {
        return Ok(None);
    }
    // Another export may fill the lower holes.
    let (base_height, replayed_height) = replayed_heights.into_inner();
    let hole_height =
        point.find_height_below_last_hole(identity.chain_id).map(|height| height.max(replayed_height));
    for last_height in hole_height.into_iter().chain([replayed_height]) {
        if mesa_storage::truncate_chain(&directory, base_height, last_height)? {
            return Ok(Some(last_height));
        }
    }
    Ok(None)
}
