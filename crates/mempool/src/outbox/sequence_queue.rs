//! One sequence's pending transactions, separated into those that can run and those behind a nonce gap.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use mesa_types::{BlockClock, SequenceId, Slot, TransactionId, WalletId};

use super::PendingTransaction;
use super::backlog::BacklogLimit;
use super::key_groups::{KeyGroups, Usage};
use crate::ENTRIES_PER_PAID_FEE;

/// What the outbox records about the transactions of all wallets.
#[derive(Default)]
pub(super) struct Totals {
    /// The sequence and nonce of each pending transaction.
    pub ids: HashMap<TransactionId, (SequenceId, u64)>,
    pub unit_count: usize,
    pub blocked_unit_count: usize,
    /// The dropped transactions whose clients have not been told.
    pub dropped: Vec<PendingTransaction>,
    pub sponsored_fees: SponsoredFees,
    /// The part of `sponsored_fees` that is behind a nonce gap.
    pub blocked_sponsored_fees: SponsoredFees,
    pub key_groups: KeyGroups,
}

/// The pending fees of each sponsor. It has no entry of 0.
#[derive(Default)]
pub(super) struct SponsoredFees(HashMap<WalletId, u128>);

impl SponsoredFees {
    pub fn get_total(&self, sponsor: WalletId) -> u128 {
        self.0.get(&sponsor).copied().unwrap_or(0)
    }

    fn add_fee(&mut self, transaction: &PendingTransaction) {
        if let Some(sponsor) = transaction.get_sponsor().filter(|_| transaction.summary.fee > 0) {
            *self.0.entry(sponsor).or_default() += u128::from(transaction.summary.fee);
        }
    }

    fn subtract_fee(&mut self, transaction: &PendingTransaction) {
        if let Some(Entry::Occupied(mut total)) =
            transaction.get_sponsor().map(|sponsor| self.0.entry(sponsor))
        {
            *total.get_mut() -= u128::from(transaction.summary.fee);
            if *total.get() == 0 {
                total.remove();
            }
        }
    }
}

pub(super) struct SequenceQueue {
    pub confirmed_nonce: u64,
    /// The slot in which `confirmed_nonce` last rose.
    pub progress_slot: Slot,
    /// The consecutive nonces from `confirmed_nonce`.
    pub runnable: VecDeque<PendingTransaction>,
    /// The nonces above the first missing one.
    pub blocked: BTreeMap<u64, PendingTransaction>,
    pub usage: Usage,
    /// No pending transaction expires before this slot or time.
    earliest_expiry: BlockClock,
    /// The transactions below this nonce are in the lane or in the chain.
    pub unsent_nonce: u64,
    /// The slot in which the oldest of those was appended to the lane.
    pub append_slot: Slot,
    /// How many blocked transactions may be appended to the lane. Consumed nonces raise it.
    pub blocked_allowance: u64,
    /// Whether the outbox's schedule lists the sequence.
    pub is_scheduled: bool,
    /// The runnable transactions below this nonce have waited for `backlog_window_count` windows.
    backlog_end_nonce: u64,
    backlog_window_count: u64,
    pub backlog_limit: BacklogLimit,
}

impl SequenceQueue {
    pub fn new(confirmed_nonce: u64, confirmed_slot: Slot) -> Self {
        Self {
            confirmed_nonce,
            progress_slot: confirmed_slot,
            runnable: VecDeque::with_capacity(1),
            blocked: BTreeMap::new(),
            usage: Usage::default(),
            earliest_expiry: BlockClock::MAX,
            unsent_nonce: confirmed_nonce,
            append_slot: confirmed_slot,
            blocked_allowance: 0,
            is_scheduled: false,
            backlog_end_nonce: 0,
            backlog_window_count: 0,
            backlog_limit: BacklogLimit::default(),
        }
    }

    /// Returns the lowest nonce that is neither confirmed nor pending.
    pub fn get_missing_nonce(&self) -> u64 {
        self.confirmed_nonce + self.runnable.len() as u64
    }

    /// Counts the runnable transactions that are not in the lane.
    pub fn count_unsent(&self) -> u64 {
        self.get_missing_nonce().saturating_sub(self.unsent_nonce.max(self.confirmed_nonce))
    }

    /// Returns the pending transaction with the lowest nonce from `nonce`.
    pub fn find_from(&self, nonce: u64) -> Option<&PendingTransaction> {
        let index = nonce.saturating_sub(self.confirmed_nonce) as usize;
        self.runnable.get(index).or_else(|| Some(self.blocked.range(nonce..).next()?.1))
    }

    /// Iterates over the pending transactions from the highest nonce.
    pub fn iter_descending(&self) -> impl Iterator<Item = &PendingTransaction> {
        self.blocked.values().rev().chain(self.runnable.iter().rev())
    }

    /// Adds `transaction`, whose nonce is neither consumed nor pending.
    pub fn insert(&mut self, transaction: PendingTransaction, totals: &mut Totals) {
        let summary = transaction.summary;
        totals.ids.insert(transaction.id, (summary.sequence, summary.nonce));
        totals.unit_count += transaction.count_units();
        totals.sponsored_fees.add_fee(&transaction);
        self.update_usage(&transaction, totals, |usage| {
            usage.unit_count += transaction.count_units();
            usage.fee_total += transaction.get_own_fee();
        });
        self.unsent_nonce = self.unsent_nonce.min(summary.nonce);
        self.earliest_expiry.lower_to(summary.expiry);
        if summary.nonce == self.get_missing_nonce() {
            self.runnable.push_back(transaction);
            self.unblock_successors(totals);
        } else {
            self.push_blocked(transaction, totals);
        }
    }

    /// Applies `update` to this queue's usage, and to that of the key of `transaction` if the sequence is temporary.
    #[inline]
    fn update_usage(
        &mut self,
        transaction: &PendingTransaction,
        totals: &mut Totals,
        update: impl Fn(&mut Usage),
    ) {
        update(&mut self.usage);
        if let Some(key) = transaction.get_group_key() {
            totals.key_groups.update_usage(transaction.summary.sequence, key, update);
        }
    }

    fn push_blocked(&mut self, transaction: PendingTransaction, totals: &mut Totals) {
        self.update_usage(&transaction, totals, |usage| {
            usage.blocked_unit_count += transaction.count_units();
            usage.blocked_fee_total += transaction.get_own_fee();
        });
        totals.blocked_unit_count += transaction.count_units();
        totals.blocked_sponsored_fees.add_fee(&transaction);
        self.blocked.insert(transaction.summary.nonce, transaction);
    }

    fn take_blocked(&mut self, nonce: u64, totals: &mut Totals) -> Option<PendingTransaction> {
        let transaction = self.blocked.remove(&nonce)?;
        self.update_usage(&transaction, totals, |usage| {
            usage.blocked_unit_count -= transaction.count_units();
            usage.blocked_fee_total -= transaction.get_own_fee();
        });
        totals.blocked_unit_count -= transaction.count_units();
        totals.blocked_sponsored_fees.subtract_fee(&transaction);
        Some(transaction)
    }

    fn unblock_successors(&mut self, totals: &mut Totals) {
        while let Some(transaction) = self.take_blocked(self.get_missing_nonce(), totals) {
            self.runnable.push_back(transaction);
        }
    }

    /// Subtracts a transaction that has left both containers.
    fn release_transaction(&mut self, transaction: &PendingTransaction, totals: &mut Totals) {
        totals.ids.remove(&transaction.id);
        totals.unit_count -= transaction.count_units();
        totals.sponsored_fees.subtract_fee(transaction);
        self.update_usage(transaction, totals, |usage| {
            usage.unit_count -= transaction.count_units();
            usage.fee_total -= transaction.get_own_fee();
        });
    }

    /// Removes the transaction with `nonce`, if there is one. Its successors become blocked.
    pub fn remove_nonce(&mut self, nonce: u64, totals: &mut Totals) -> Option<PendingTransaction> {
        while nonce < self.get_missing_nonce()
            && let Some(transaction) = self.runnable.pop_back()
        {
            self.push_blocked(transaction, totals);
        }
        self.take_blocked(nonce, totals).inspect(|transaction| self.release_transaction(transaction, totals))
    }

    /// Removes the transaction with `nonce` although it has not ended, and records that for its client.
    pub fn drop_nonce(&mut self, nonce: u64, totals: &mut Totals) {
        let dropped = self.remove_nonce(nonce, totals);
        totals.dropped.extend(dropped);
    }

    /// Drops the transactions with `nonce` or a higher one.
    pub fn drop_from(&mut self, nonce: u64, totals: &mut Totals) {
        let nonces = self.iter_descending().map(|pending| pending.summary.nonce);
        let nonces: Vec<_> = nonces.take_while(|pending_nonce| *pending_nonce >= nonce).collect();
        for nonce in nonces {
            self.drop_nonce(nonce, totals);
        }
    }

    /// Counts one window, and returns for how many the oldest unsent transaction has at least waited. It has waited
    /// for at most that many plus the highest earlier result.
    pub fn count_backlog_window(&mut self) -> u64 {
        if self.unsent_nonce.max(self.confirmed_nonce) >= self.backlog_end_nonce.min(self.get_missing_nonce())
        {
            (self.backlog_end_nonce, self.backlog_window_count) = (self.get_missing_nonce(), 0);
        } else {
            self.backlog_window_count += 1;
        }
        self.backlog_window_count
    }

    /// Removes the transactions that cannot apply after the block of `confirmed`.
    pub fn remove_expired(&mut self, confirmed: BlockClock, totals: &mut Totals) {
        if !confirmed.has_reached(self.earliest_expiry) {
            return;
        }
        let mut expired_nonces = Vec::new();
        self.earliest_expiry = BlockClock::MAX;
        for PendingTransaction { summary, .. } in self.runnable.iter().chain(self.blocked.values()) {
            if summary.expiry.is_due(confirmed) {
                expired_nonces.push(summary.nonce);
            } else {
                self.earliest_expiry.lower_to(summary.expiry);
            }
        }
        expired_nonces.into_iter().rev().for_each(|nonce| drop(self.remove_nonce(nonce, totals)));
    }

    /// Raises the confirmed nonce to `nonce`.
    pub fn advance_nonce(&mut self, nonce: u64, slot: Slot, totals: &mut Totals) {
        self.backlog_limit.record_consumed(nonce - self.confirmed_nonce);
        let earned_count = (nonce - self.confirmed_nonce).saturating_mul(ENTRIES_PER_PAID_FEE.into());
        self.blocked_allowance = self.blocked_allowance.saturating_add(earned_count);
        while let Some(transaction) =
            self.runnable.pop_front_if(|pending| pending.summary.nonce < nonce).or_else(|| {
                let first_nonce = *self.blocked.range(..nonce).next()?.0;
                self.take_blocked(first_nonce, totals)
            })
        {
            self.release_transaction(&transaction, totals);
        }
        (self.confirmed_nonce, self.progress_slot) = (nonce, slot);
        self.unblock_successors(totals);
    }
}
