//! Gives the auditor the base tables as canonical bytes. It verifies each copy against its own tree.

#[cfg(feature = "fault-injection")]
use std::sync::atomic::{AtomicBool, Ordering};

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
        #[cfg(feature = "fault-injection")]
        BaseFault::WrongBalance.run_if_active(&self.0, table, groups);
        match table {
            GroupedTable::Wallets => copy_groups(&self.0.wallets, table.get_group_length(), groups, bytes),
            GroupedTable::Accounts => copy_groups(&self.0.accounts, table.get_group_length(), groups, bytes),
        }
        #[cfg(feature = "fault-injection")]
        BaseFault::ChangedSibling.run_if_active(&self.0, table, groups);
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
        #[cfg(feature = "fault-injection")]
        if IS_HEIGHT_HIDDEN.load(Ordering::Relaxed) {
            return 0;
        }
        self.0.get_height()
    }
}

/// A write to the base tables that no block has made. It adds 1 to the balances of each group that the auditor copies.
#[cfg(feature = "fault-injection")]
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum BaseFault {
    /// The write precedes the copy.
    WrongBalance,
    /// The write follows the copy, and so precedes the rehashing of the group.
    ChangedSibling,
}

#[cfg(feature = "fault-injection")]
static ACTIVE_FAULT: std::sync::OnceLock<BaseFault> = std::sync::OnceLock::new();
#[cfg(feature = "fault-injection")]
static IS_HEIGHT_HIDDEN: AtomicBool = AtomicBool::new(false);

#[cfg(feature = "fault-injection")]
impl BaseGroups {
    /// Makes the auditor keep its overlay until the process ends. Without the guard's gate, the primary's wrong records enter
    /// the base. The auditor must then continue with its own, or the node would restart and never serve the wrong result.
    pub fn hide_height() {
        IS_HEIGHT_HIDDEN.store(true, Ordering::Relaxed);
    }

    /// Activates the fault `name` until the process ends.
    pub fn activate_fault(name: &str) -> Result<(), String> {
        let fault = match name {
            "wrong-balance" => BaseFault::WrongBalance,
            "changed-sibling" => BaseFault::ChangedSibling,
            _ => {
                return Err(format!("the base fault is {name:?}, expected wrong-balance or changed-sibling"));
            }
        };
        ACTIVE_FAULT.set(fault).map_err(|_| "a base fault is already active".to_owned())
    }
}

#[cfg(feature = "fault-injection")]
impl BaseFault {
    fn run_if_active(self, base: &BaseTables, table: GroupedTable, groups: &[u32]) {
        if table != GroupedTable::Accounts || ACTIVE_FAULT.get() != Some(&self) {
            return;
        }
        let group_length = table.get_group_length() as u32;
        for index in groups.iter().flat_map(|group| (group * group_length..).take(group_length as usize)) {
            if let Some(mut account) = base.accounts.get_record(index as usize) {
                account.balance += 1;
                base.accounts.set_record(index, &account);
            }
        }
    }
}
