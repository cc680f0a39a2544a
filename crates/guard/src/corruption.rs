//! The guard's reaction to wallets or accounts in memory that do not hash to the auditor's tree.
//!
//! That says nothing about the block, so it is no veto and no halt. The guard reports no further event, and its owner
//! restarts from the disk, whose state never derives from the base tables.

use std::sync::OnceLock;

use mesa_auditor::{Auditor, GroupMismatch, Table};
use mesa_types::StateDelta;
use mesa_types::state::TableDelta;

/// The most records that the primary reads to rehash one of them.
const PRIMARY_GROUP_LENGTH: u32 = 16;

/// Is called once, on any of the guard's threads.
pub type CorruptionHandler = Box<dyn Fn(GroupMismatch) + Send + Sync>;

pub(crate) struct CorruptionFlag {
    mismatch: OnceLock<GroupMismatch>,
    handle_corruption: CorruptionHandler,
}

impl CorruptionFlag {
    pub(crate) fn new(handle_corruption: CorruptionHandler) -> Self {
        Self { mismatch: OnceLock::new(), handle_corruption }
    }

    pub(crate) fn is_raised(&self) -> bool {
        self.mismatch.get().is_some()
    }

    pub(crate) fn raise_flag(&self, mismatch: GroupMismatch) {
        if self.mismatch.set(mismatch).is_ok() {
            (self.handle_corruption)(mismatch);
        }
    }
}

/// Has `auditor` verify each record that the primary has hashed for `delta`. The primary's groups can be larger than the
/// auditor's, so a corrupted record can cause a veto although the auditor has not read it.
pub(crate) fn verify_hashed_records(auditor: &Auditor, delta: &StateDelta) -> Result<(), GroupMismatch> {
    fn verify_groups<R>(auditor: &Auditor, table: Table, delta: &TableDelta<R>) -> Result<(), GroupMismatch> {
        let mut bytes = vec![0; PRIMARY_GROUP_LENGTH as usize * size_of::<R>()];
        let mut first_indexes = delta.0.iter().map(|(index, _)| index - index % PRIMARY_GROUP_LENGTH);
        first_indexes.try_for_each(|first_index| auditor.read_records(table, first_index, &mut bytes))
    }
    verify_groups(auditor, Table::Wallets, &delta.wallets)?;
    verify_groups(auditor, Table::Accounts, &delta.accounts)
}
