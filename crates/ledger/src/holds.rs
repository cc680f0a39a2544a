//! The hold table with its indexes.

use std::collections::{BTreeMap, BTreeSet};

use mesa_types::state::{Account, Hold, TableCommitment, TableDelta};
use mesa_types::{AccountId, Slot, WalletId};

use crate::record_tree::RecordTree;
use crate::table::Table;
use crate::undo::{Journal, list_indexes};
use crate::vacancy::VacancySet;

pub(crate) type HoldKey = (AccountId, AccountId, u64);

pub(crate) struct Holds {
    table: Table<Hold>,
    tree: RecordTree,
    by_key: BTreeMap<HoldKey, u32>,
    by_expiry: BTreeSet<(Slot, u32)>,
    /// The number of live holds of each source account that has any.
    count_by_source: BTreeMap<AccountId, u32>,
    /// The same for each wallet, over all its accounts.
    count_by_wallet: BTreeMap<WalletId, u32>,
    vacancies: VacancySet,
    journal: Journal<Hold>,
}

impl Holds {
    pub(crate) fn new(records: &[Hold], accounts: &Table<Account>) -> Self {
        let table = Table::from_records(records);
        let iter_live = || (0..).zip(records).filter(|(_, hold)| hold.amount != 0);
        let mut vacancies = VacancySet::default();
        (0..).zip(records).for_each(|(index, hold)| vacancies.set_vacant(index, hold.amount == 0));
        let (mut count_by_source, mut count_by_wallet) = (BTreeMap::new(), BTreeMap::new());
        for (_, hold) in iter_live() {
            *count_by_source.entry(hold.from).or_default() += 1;
            *count_by_wallet.entry(accounts.read(hold.from.0).wallet).or_default() += 1;
        }
        Self {
            tree: RecordTree::build_tree(&table),
            table,
            by_key: iter_live().map(|(index, hold)| (get_key(hold), index)).collect(),
            by_expiry: iter_live().map(|(index, hold)| (hold.expiry_slot, index)).collect(),
            count_by_source,
            count_by_wallet,
            vacancies,
            journal: Journal::new(records.len()),
        }
    }

    pub(crate) fn as_table(&self) -> &Table<Hold> {
        &self.table
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.tree.get_commitment()
    }

    pub(crate) fn count_live(&self) -> usize {
        self.by_expiry.len()
    }

    pub(crate) fn count_account_holds(&self, from: AccountId) -> u32 {
        self.count_by_source.get(&from).copied().unwrap_or(0)
    }

    pub(crate) fn count_wallet_holds(&self, wallet: WalletId) -> u32 {
        self.count_by_wallet.get(&wallet).copied().unwrap_or(0)
    }

    pub(crate) fn find_hold(&self, key: HoldKey) -> Option<(u32, Hold)> {
        self.by_key.get(&key).map(|index| (*index, self.table.read(*index)))
    }

    /// Iterates over the holds whose `expiry_slot` is at most `slot`, in closing order.
    pub(crate) fn iter_expired(&self, slot: Slot) -> impl Iterator<Item = (u32, Hold)> {
        self.by_expiry.range(..=(slot, u32::MAX)).map(|(_, index)| (*index, self.table.read(*index)))
    }

    pub(crate) fn insert(&mut self, hold: Hold, accounts: &Table<Account>) {
        let index = self.vacancies.find_lowest().unwrap_or_else(|| self.table.push(&Hold::default()));
        self.update_hold(index, hold, accounts);
    }

    pub(crate) fn remove(&mut self, index: u32, accounts: &Table<Account>) {
        self.update_hold(index, Hold::default(), accounts);
    }

    /// Writes `hold` at `index`, and returns the prior record.
    pub(crate) fn update_hold(&mut self, index: u32, hold: Hold, accounts: &Table<Account>) -> Hold {
        let prior = self.replace_hold(index, hold, accounts);
        self.journal.priors.push((index, prior));
        prior
    }

    fn replace_hold(&mut self, index: u32, hold: Hold, accounts: &Table<Account>) -> Hold {
        let prior = self.table.read(index);
        if prior.amount != 0 {
            self.by_key.remove(&get_key(&prior));
            self.by_expiry.remove(&(prior.expiry_slot, index));
            decrement_count(&mut self.count_by_source, prior.from);
            decrement_count(&mut self.count_by_wallet, accounts.read(prior.from.0).wallet);
        }
        if hold.amount != 0 {
            self.by_key.insert(get_key(&hold), index);
            self.by_expiry.insert((hold.expiry_slot, index));
            *self.count_by_source.entry(hold.from).or_default() += 1;
            *self.count_by_wallet.entry(accounts.read(hold.from.0).wallet).or_default() += 1;
        }
        self.vacancies.set_vacant(index, hold.amount == 0);
        self.table.write(index, &hold);
        prior
    }

    /// Hashes the changes since the last commit, and returns them with their undo.
    pub(crate) fn commit_changes(&mut self) -> (TableDelta<Hold>, Journal<Hold>) {
        let journal = std::mem::replace(&mut self.journal, Journal::new(self.table.len() as usize));
        let delta = journal.compute_delta(|index| self.table.read(index));
        self.tree.update_table(&self.table, &list_indexes(&delta));
        (delta, journal)
    }

    /// Reverts the latest commit. `accounts` still has the accounts that its block opened.
    pub(crate) fn roll_back(&mut self, journal: &Journal<Hold>, accounts: &Table<Account>) {
        for (index, prior) in journal.priors.iter().rev() {
            self.replace_hold(*index, *prior, accounts);
        }
        (journal.length..self.table.len()).for_each(|index| self.vacancies.set_vacant(index, false));
        self.table.truncate(journal.length);
        self.journal.length = journal.length;
        self.tree.update_table(&self.table, &journal.list_written());
    }
}

fn decrement_count<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K) {
    match counts[&key] - 1 {
        0 => counts.remove(&key),
        count => counts.insert(key, count),
    };
}

fn get_key(hold: &Hold) -> HoldKey {
    (hold.from, hold.to, hold.hold_id)
}
