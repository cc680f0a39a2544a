//! Wallets and accounts, of which the auditor stores only a tree.
//!
//! A block reads them in groups. Each group is copied from a [`GroupSource`], completed from the overlay of the changes
//! that the source may lack, and hashed. The copy is used only if its hash is the tree's node at the parent block.
//! Programs, invariants and the rehashing read nothing but these copies, so neither the source nor the overlay is trusted.

mod block_storage;
mod hashing;
mod nodes;
mod operands;
mod overlay;
mod own_source;
mod preparation;
#[cfg(test)]
mod tests;
mod verifier;

use std::fmt;

use bytemuck::Zeroable;

use crate::records::{Account, NONE, Record, Wallet};
pub(crate) use block_storage::{BlockStorage, start_block};
pub(crate) use hashing::hash_groups;
pub(crate) use nodes::{GroupNodes, GroupTree};
pub(crate) use operands::Operands;
pub(crate) use own_source::OwnSource;
pub(crate) use verifier::GroupVerifier;

/// A table that the auditor reads from a [`GroupSource`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum GroupedTable {
    /// Groups of 4 records of 80 bytes.
    Wallets,
    /// Groups of 16 records of 32 bytes.
    Accounts,
}

impl GroupedTable {
    /// Returns the number of records per group. Group `g` starts at `g` times that index.
    pub const fn get_group_length(self) -> usize {
        match self {
            Self::Wallets => 4,
            Self::Accounts => 16,
        }
    }

    /// Returns the size of a group in the specification's encoding.
    pub const fn get_group_bytes(self) -> usize {
        match self {
            Self::Wallets => self.get_group_length() * size_of::<Wallet>(),
            Self::Accounts => self.get_group_length() * size_of::<Account>(),
        }
    }
}

impl fmt::Display for GroupedTable {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Wallets => "wallets",
            Self::Accounts => "accounts",
        })
    }
}

/// The finalized wallets and accounts. A wrong answer causes a [`GroupMismatch`], and never a wrong result.
///
/// Several threads call it at once, while its owner applies blocks. Those must be blocks that the auditor has executed and
/// will not undo. A record that such a block writes may have any value until `get_height` reaches that block.
pub trait GroupSource: Send + Sync {
    /// Writes at most 16 `groups` to `bytes`, consecutively and in the specification's encoding. `bytes` is aligned to 8.
    /// The bytes of a record that the source lacks may stay as they are.
    fn copy_groups(&self, table: GroupedTable, groups: &[u32], bytes: &mut [u8]);

    /// Starts to load into the cache what `copy_groups` is about to read.
    fn prefetch_groups(&self, table: GroupedTable, groups: &[u32]);

    /// Returns the height of the last block that is completely applied. The auditor releases its overlay up to there.
    fn get_height(&self) -> u64;
}

/// A group did not hash to its node, twice in a row. The source or the overlay is corrupted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "{table} {} to {} in memory do not hash to the node in the auditor's tree",
    *.group as usize * .table.get_group_length(),
    (*.group as usize + 1) * .table.get_group_length() - 1
)]
pub struct GroupMismatch {
    /// The group's table.
    pub table: GroupedTable,
    /// The group's index.
    pub group: u32,
}

/// The record of a [`GroupedTable`].
pub(crate) trait GroupedRecord: Record + Send {
    const TABLE: GroupedTable;
    const GROUP_LENGTH: usize = Self::TABLE.get_group_length();
    /// The records below each of the four children of a group's node.
    const CHILD_LENGTH: usize = Self::GROUP_LENGTH / 4;

    /// Returns what a block reads in place of a record whose group mismatched. It refers to no other record, so that the
    /// programs end. Their result is discarded.
    fn create_placeholder() -> Self;
}

impl GroupedRecord for Wallet {
    const TABLE: GroupedTable = GroupedTable::Wallets;

    fn create_placeholder() -> Self {
        Self { last_account: NONE, ..Self::zeroed() }
    }
}

impl GroupedRecord for Account {
    const TABLE: GroupedTable = GroupedTable::Accounts;

    fn create_placeholder() -> Self {
        Self { wallet: NONE, asset: NONE, previous_account: NONE, ..Self::zeroed() }
    }
}
