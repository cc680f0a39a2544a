//! The policy table. It is written only with exclusive access to the state.

use mesa_types::WalletId;
use mesa_types::state::{Policy, TableDelta, Wallet};
use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::leaf_table::LeafTable;
use crate::overlay_table::OverlayTable;
use crate::table::Table;
use crate::undo::Journal;

pub(crate) struct Policies {
    records: LeafTable<Policy>,
    /// The policy index of each wallet that has one. A credit reads this and not the payee's wallet, which would miss
    /// the cache, and which another thread may be writing.
    indexes: FxHashMap<WalletId, u32>,
    /// The wallets that require acceptance. They are usually few, so a lookup stays in the cache.
    accepting_wallets: FxHashSet<WalletId>,
    /// The wallets whose policies were written since the last commit.
    written_wallets: Vec<WalletId>,
}

pub(crate) struct PoliciesUndo(Journal<Policy>, Vec<WalletId>);

impl Policies {
    pub(crate) fn new(records: &[Policy], wallets: &OverlayTable<Wallet>) -> Self {
        let find_entry = |id: u32| {
            let index =
                wallets.read(id).get_policy_index().filter(|index| (*index as usize) < records.len())?;
            Some((WalletId(id), index))
        };
        let wallet_count = if records.is_empty() { 0 } else { wallets.len() };
        let indexes: FxHashMap<_, _> = (0..wallet_count).into_par_iter().filter_map(find_entry).collect();
        let accepting_wallets =
            indexes.iter().filter(|(_, index)| records[**index as usize].requires_acceptance());
        let accepting_wallets = accepting_wallets.map(|(wallet, _)| *wallet).collect();
        Self { records: LeafTable::new(records), indexes, accepting_wallets, written_wallets: Vec::new() }
    }

    pub(crate) fn as_records(&self) -> &LeafTable<Policy> {
        &self.records
    }

    pub(crate) fn as_table(&self) -> &Table<Policy> {
        self.records.as_table()
    }

    pub(crate) fn find_policy(&self, wallet: WalletId) -> Option<Policy> {
        self.as_table().get(*self.indexes.get(&wallet)?)
    }

    #[inline]
    pub(crate) fn requires_acceptance(&self, wallet: WalletId) -> bool {
        self.accepting_wallets.contains(&wallet)
    }

    /// Writes or appends the policy of `wallet`, and returns its index.
    pub(crate) fn store_policy(&mut self, wallet: WalletId, policy: &Policy) -> u32 {
        let index = self.records.store_record(self.indexes.get(&wallet).copied(), policy);
        self.indexes.insert(wallet, index);
        self.written_wallets.push(wallet);
        self.update_indexes(wallet);
        index
    }

    fn update_indexes(&mut self, wallet: WalletId) {
        let policy = self.find_policy(wallet);
        if policy.is_none() {
            self.indexes.remove(&wallet);
        }
        match policy.is_some_and(|policy| policy.requires_acceptance()) {
            true => self.accepting_wallets.insert(wallet),
            false => self.accepting_wallets.remove(&wallet),
        };
    }

    /// Hashes the changes since the last commit, and returns them with their undo.
    pub(crate) fn commit_changes(&mut self) -> (TableDelta<Policy>, PoliciesUndo) {
        let (delta, journal) = self.records.commit_changes();
        (delta, PoliciesUndo(journal, std::mem::take(&mut self.written_wallets)))
    }

    /// Reverts the latest commit.
    pub(crate) fn roll_back(&mut self, PoliciesUndo(journal, wallets): &PoliciesUndo) {
        self.records.roll_back(journal);
        wallets.iter().for_each(|wallet| self.update_indexes(*wallet));
    }
}
