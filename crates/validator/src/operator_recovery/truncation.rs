//! Lets a disk take part in a restart although no export has the block that its log lacks.

use super::{Disk, load_exporter, lock_directory};
use crate::Config;
use mesa_storage::DirectoryOwner;
use mesa_types::Slot;

/// If a stopped validator has a certificate or a snapshot above `slot` that its log does not lead to, gives up those, the
/// blocks above the hole and the signer state. Every logged block up to `slot` remains, so a repeated call changes
/// nothing. Returns the height of the last block that remains, if anything changed.
pub fn truncate_log(config: &Config, slot: Slot) -> anyhow::Result<Option<u64>> {
    let identity = load_exporter(config)?;
    let directory = lock_directory(config, &identity)?;
    let mut disk = Disk::read(&directory, &identity)?;
    directory.bind_owner(DirectoryOwner::Validator(identity.validator))?;
    let (kept_slot, mut is_changed) = (slot.max(disk.point.certificate.get_slot()), false);
    for snapshot in directory.list_snapshots()?.iter().filter(|stored| stored.header.slot > kept_slot) {
        directory.abandon_snapshot(snapshot)?;
        (disk, is_changed) = (Disk::read(&directory, &identity)?, true);
    }
    let (base_height, replayed_height) = disk.replayed_heights.into_inner();
    let last_height = replayed_height.max(disk.point.find_detached_height(slot));
    if disk.point.min_slot > slot.max(disk.point.certificate.get_slot()) {
        is_changed |= mesa_storage::truncate_chain(&directory, base_height, last_height)?;
    }
    Ok(is_changed.then_some(last_height))
}
