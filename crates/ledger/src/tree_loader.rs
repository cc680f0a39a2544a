//! Hashes the wallets and accounts while a node reads them from its disk.

use mesa_types::state::{Account, StateTables, Wallet};
use rayon::prelude::*;

use crate::record_tree::GroupRoots;

const PIECE_RECORDS: usize = 1 << 12;

/// The lowest levels of the primary's two largest trees. Any thread may add a piece of a table, which starts at a multiple
/// of 16 records, and ends at one or at the table's end.
pub struct TreeLoader {
    pub(crate) wallets: GroupRoots,
    pub(crate) accounts: GroupRoots,
}

impl TreeLoader {
    /// Prepares for tables of these lengths.
    pub fn new(wallet_count: u32, account_count: u32) -> Self {
        Self { wallets: GroupRoots::new(wallet_count), accounts: GroupRoots::new(account_count) }
    }

    /// Hashes the wallets and accounts of `tables` on the global rayon pool.
    pub fn from_tables(tables: &StateTables) -> Self {
        let loader = Self::new(tables.wallets.len() as u32, tables.accounts.len() as u32);
        let get_first_index = |piece_index: usize| (piece_index * PIECE_RECORDS) as u32;
        (tables.wallets.par_chunks(PIECE_RECORDS).enumerate())
            .for_each(|(index, wallets)| loader.add_wallets(get_first_index(index), wallets));
        (tables.accounts.par_chunks(PIECE_RECORDS).enumerate())
            .for_each(|(index, accounts)| loader.add_accounts(get_first_index(index), accounts));
        loader
    }

    /// Hashes the wallets from `first_index` on.
    pub fn add_wallets(&self, first_index: u32, wallets: &[Wallet]) {
        self.wallets.add_records(first_index, wallets);
    }

    /// Hashes the accounts from `first_index` on.
    pub fn add_accounts(&self, first_index: u32, accounts: &[Account]) {
        self.accounts.add_records(first_index, accounts);
    }
}
