//! The source of an auditor that runs without a node's tables, as in `mesa audit`.

use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::RwLock;

use super::{GroupSource, GroupedRecord, GroupedTable};
use crate::compact::{CompactColumn, Compactable};
use crate::prefetch::PREFETCH_LENGTH;
use crate::records::{Account, Wallet};
use crate::state::StateChanges;
use crate::table::Changes;

pub struct OwnSource {
    wallets: RwLock<CompactColumn<Wallet>>,
    accounts: RwLock<CompactColumn<Account>>,
    height: AtomicU64,
}

fn apply_changes<T: Compactable>(column: &mut CompactColumn<T>, changes: &Changes<T>) {
    column.extend_to(changes.get_new_length() as usize);
    for (indexes, records) in
        changes.indexes.chunks(PREFETCH_LENGTH).zip(changes.after.chunks(PREFETCH_LENGTH))
    {
        indexes.iter().for_each(|index| column.prefetch_range(*index as usize..*index as usize + 1));
        indexes.iter().zip(records).for_each(|(index, record)| column.set_record(*index as usize, record));
    }
}

fn get_range<T: GroupedRecord>(group: u32) -> std::ops::Range<usize> {
    group as usize * T::GROUP_LENGTH..(group as usize + 1) * T::GROUP_LENGTH
}

fn copy_groups<T: Compactable + GroupedRecord>(column: &CompactColumn<T>, groups: &[u32], bytes: &mut [u8]) {
    for (group, copies) in
        groups.iter().zip(bytemuck::cast_slice_mut::<_, T>(bytes).chunks_mut(T::GROUP_LENGTH))
    {
        copies
            .iter_mut()
            .zip(column.iter_range(get_range::<T>(*group)))
            .for_each(|(copy, record)| *copy = record);
    }
}

fn prefetch_groups<T: Compactable + GroupedRecord>(column: &CompactColumn<T>, groups: &[u32]) {
    groups.iter().for_each(|group| column.prefetch_range(get_range::<T>(*group)));
}

impl OwnSource {
    pub fn new(wallets: CompactColumn<Wallet>, accounts: CompactColumn<Account>) -> Self {
        Self { wallets: wallets.into(), accounts: accounts.into(), height: AtomicU64::new(0) }
    }

    /// Applies the next finalized block.
    pub fn apply_block(&self, height: u64, changes: &StateChanges) {
        apply_changes(&mut self.wallets.write(), &changes.wallets);
        apply_changes(&mut self.accounts.write(), &changes.accounts);
        self.height.store(height, Ordering::Release);
    }
}

impl GroupSource for OwnSource {
    fn copy_groups(&self, table: GroupedTable, groups: &[u32], bytes: &mut [u8]) {
        match table {
            GroupedTable::Wallets => copy_groups(&self.wallets.read(), groups, bytes),
            GroupedTable::Accounts => copy_groups(&self.accounts.read(), groups, bytes),
        }
    }

    fn prefetch_groups(&self, table: GroupedTable, groups: &[u32]) {
        match table {
            GroupedTable::Wallets => prefetch_groups(&self.wallets.read(), groups),
            GroupedTable::Accounts => prefetch_groups(&self.accounts.read(), groups),
        }
    }

    fn get_height(&self) -> u64 {
        self.height.load(Ordering::Acquire)
    }
}
