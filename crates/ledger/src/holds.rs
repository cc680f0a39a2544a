//! The tables of holds and of their terms, with their indexes.

use std::collections::BTreeMap;

use mesa_types::state::{Account, Hold, HoldTerms, TableCommitment};
use mesa_types::{AccountId, BlockClock, StateDelta, TermsHash, WalletId};

use crate::expiry_queue::ExpiryQueue;
use crate::overlay_table::OverlayTable;
use crate::sparse_table::{RecordIndex, SparseTable};
use crate::undo::Journal;

pub(crate) type HoldKey = (AccountId, AccountId, u64);

#[derive(Default)]
struct HoldIndex {
    by_key: BTreeMap<HoldKey, u32>,
    by_expiry: ExpiryQueue,
    live_count: usize,
    /// The number of live holds of each source account that has any.
    count_by_source: BTreeMap<AccountId, u32>,
}

impl RecordIndex<Hold> for HoldIndex {
    fn insert_record(&mut self, index: u32, hold: &Hold) {
        self.by_key.insert(get_key(hold), index);
        self.by_expiry.insert_index(hold.get_expiry(), index);
        self.live_count += 1;
        *self.count_by_source.entry(hold.get_from()).or_default() += 1;
    }

    fn remove_record(&mut self, index: u32, hold: &Hold) {
        self.by_key.remove(&get_key(hold));
        self.by_expiry.remove_index(hold.get_expiry(), index);
        self.live_count -= 1;
        decrement_count(&mut self.count_by_source, hold.get_from());
    }
}

/// The index of each terms record, by that of its hold.
#[derive(Default)]
struct TermsIndex(BTreeMap<Option<u32>, u32>);

impl RecordIndex<HoldTerms> for TermsIndex {
    fn insert_record(&mut self, index: u32, terms: &HoldTerms) {
        self.0.insert(terms.get_hold_index(), index);
    }

    fn remove_record(&mut self, _: u32, terms: &HoldTerms) {
        self.0.remove(&terms.get_hold_index());
    }
}

/// The number of live holds of each wallet that has any, over all its accounts.
#[derive(Default)]
struct WalletCounts(BTreeMap<WalletId, u32>);

impl WalletCounts {
    fn replace_hold(&mut self, prior: &Hold, hold: &Hold, accounts: &OverlayTable<Account>) {
        if prior.amount != 0 {
            decrement_count(&mut self.0, accounts.read(prior.get_from().0).wallet);
        }
        if hold.amount != 0 {
            *self.0.entry(accounts.read(hold.get_from().0).wallet).or_default() += 1;
        }
    }
}

pub(crate) struct Holds {
    holds: SparseTable<Hold, HoldIndex>,
    terms: SparseTable<HoldTerms, TermsIndex>,
    wallet_counts: WalletCounts,
}

pub(crate) struct HoldsUndo(Journal<Hold>, Journal<HoldTerms>);

impl Holds {
    pub(crate) fn new(holds: &[Hold], terms: &[HoldTerms], accounts: &OverlayTable<Account>) -> Self {
        let mut wallet_counts = WalletCounts::default();
        holds.iter().for_each(|hold| wallet_counts.replace_hold(&Hold::default(), hold, accounts));
        Self { holds: SparseTable::new(holds), terms: SparseTable::new(terms), wallet_counts }
    }

    /// Copies both tables into `delta`.
    pub(crate) fn copy_records(&self, delta: &mut StateDelta) {
        (delta.holds, delta.hold_terms) = (self.holds.copy_all_records(), self.terms.copy_all_records());
    }

    pub(crate) fn get_commitment(&self) -> TableCommitment {
        self.holds.get_commitment()
    }

    pub(crate) fn get_terms_commitment(&self) -> TableCommitment {
        self.terms.get_commitment()
    }

    pub(crate) fn count_live(&self) -> usize {
        self.holds.get_index().live_count
    }

    pub(crate) fn count_account_holds(&self, from: AccountId) -> u32 {
        self.holds.get_index().count_by_source.get(&from).copied().unwrap_or(0)
    }

    pub(crate) fn count_wallet_holds(&self, wallet: WalletId) -> u32 {
        self.wallet_counts.0.get(&wallet).copied().unwrap_or(0)
    }

    pub(crate) fn find_hold(&self, key: HoldKey) -> Option<(u32, Hold)> {
        self.holds.get_index().by_key.get(&key).map(|index| (*index, self.holds.read_record(*index)))
    }

    /// Returns the terms of the hold at `index`, if it has any.
    pub(crate) fn find_terms(&self, index: u32) -> Option<TermsHash> {
        Some(self.terms.read_record(*self.terms.get_index().0.get(&Some(index))?).terms_hash)
    }

    /// Iterates over the holds that are due in the block of `clock`, in closing order.
    pub(crate) fn iter_expired(&self, clock: BlockClock) -> impl Iterator<Item = (u32, Hold)> {
        self.holds.get_index().by_expiry.iter_due(clock).map(|index| (index, self.holds.read_record(index)))
    }

    pub(crate) fn insert_hold(
        &mut self,
        mut hold: Hold,
        terms_hash: Option<TermsHash>,
        accounts: &OverlayTable<Account>,
    ) {
        if terms_hash.is_some() {
            hold.set_has_terms();
        }
        let index = self.holds.insert_record(&hold);
        self.wallet_counts.replace_hold(&Hold::default(), &hold, accounts);
        if let Some(terms_hash) = terms_hash {
            self.terms.insert_record(&HoldTerms::new(index, terms_hash));
        }
    }

    /// Removes the hold at `index` with its terms.
    pub(crate) fn remove_hold(&mut self, index: u32, accounts: &OverlayTable<Account>) {
        let prior = self.holds.remove_record(index);
        self.wallet_counts.replace_hold(&prior, &Hold::default(), accounts);
        if let Some(terms_index) = self.terms.get_index().0.get(&Some(index)) {
            self.terms.remove_record(*terms_index);
        }
    }

    /// Changes the amount or the expiry of the live hold at `index`, and returns the prior record.
    pub(crate) fn update_hold(&mut self, index: u32, hold: &Hold) -> Hold {
        self.holds.replace_record(index, hold)
    }

    /// Hashes the changes since the last commit, stores them in `delta`, and returns their undo.
    pub(crate) fn commit_changes(&mut self, delta: &mut StateDelta) -> HoldsUndo {
        let (holds, terms);
        ((delta.holds, holds), (delta.hold_terms, terms)) =
            (self.holds.commit_changes(), self.terms.commit_changes());
        HoldsUndo(holds, terms)
    }

    /// Reverts the latest commit. `accounts` still has the accounts that its block opened.
    pub(crate) fn roll_back(
        &mut self,
        HoldsUndo(holds, terms): &HoldsUndo,
        accounts: &OverlayTable<Account>,
    ) {
        self.holds.roll_back(holds, |current, restored| {
            self.wallet_counts.replace_hold(current, restored, accounts)
        });
        self.terms.roll_back(terms, |_, _| {});
    }
}

fn decrement_count<K: Ord>(counts: &mut BTreeMap<K, u32>, key: K) {
    match counts[&key] - 1 {
        0 => counts.remove(&key),
        count => counts.insert(key, count),
    };
}

fn get_key(hold: &Hold) -> HoldKey {
    (hold.get_from(), hold.get_to(), hold.hold_id)
}
