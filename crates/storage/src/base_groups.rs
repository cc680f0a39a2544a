//! Gives the auditor the base tables as canonical bytes. It verifies each copy against its own tree.

use mesa_auditor::{GroupSource, GroupedTable};
use mesa_memory::{BaseTables, Record, SharedTable};

/// The auditor's view of the base tables.
pub struct BaseGroups(pub BaseTables);

fn copy_groups<R: Record>(table: &SharedTable<R>, group_length: usize, groups: &[u32], bytes: &mut [u8]) {
    let targets = bytemuck::cast_slice_mut::<u8, R>(bytes).chunks_exact_mut(group_length);
    for (group, records) in groups.iter().zip(targets) {
        table.copy_records(*group as usize * group_length, records);
    }
}

impl GroupSource for BaseGroups {
    fn copy_groups(&self, table: GroupedTable, groups: &[u32], bytes: &mut [u8]) {
        match table {
            GroupedTable::Wallets => copy_groups(&self.0.wallets, table.get_group_length(), groups, bytes),
            GroupedTable::Accounts => copy_groups(&self.0.accounts, table.get_group_length(), groups, bytes),
        }
    }

    fn prefetch_groups(&self, table: GroupedTable, groups: &[u32]) {
        let group_length = table.get_group_length();
        for first_index in groups.iter().map(|group| *group as usize * group_length) {
            match table {
                GroupedTable::Wallets => self.0.wallets.prefetch_records(first_index, group_length),
                GroupedTable::Accounts => self.0.accounts.prefetch_records(first_index, group_length),
            }
        }
    }

    fn get_height(&self) -> u64 {
        self.0.get_height()
    }
}
