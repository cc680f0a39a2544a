//! One wallet's pending transactions, separated into those that can run and those behind a nonce gap.

use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use mesa_types::{Slot, TransactionId, WalletId};

use super::PendingTransaction;
use super::forwarding::Cursor;

/// What the outbox records about the transactions of all wallets.
#[derive(Default)]
pub(super) struct Totals {
    /// The wallet and nonce of each pending transaction.
    pub ids: HashMap<TransactionId, (WalletId, u64)>,
    pub unit_count: usize,
    pub blocked_unit_count: usize,
}

pub(super) struct WalletQueue {
    pub confirmed_nonce: u64,
    /// The slot in which `confirmed_nonce` last rose.
    pub progress_slot: Slot,
    /// The confirmed transactions up to `progress_slot`, halved for each window of their age.
    recent_count: u64,
    /// The consecutive nonces from `confirmed_nonce`.
    pub runnable: VecDeque<PendingTransaction>,
    /// The nonces above the first missing one.
    pub blocked: BTreeMap<u64, PendingTransaction>,
    pub unit_count: usize,
    pub blocked_unit_count: usize,
    pub fee_total: u128,
    /// No pending transaction expires before this slot.
    earliest_expiry_slot: Slot,
    /// Whether the wallet recently failed to pay a fee.
    pub has_unpaid_fee: bool,
    pub cursors: [Cursor; 2],
}

impl WalletQueue {
    pub fn new(confirmed_nonce: u64, confirmed_slot: Slot, has_unpaid_fee: bool) -> Self {
        Self {
            confirmed_nonce,
            progress_slot: confirmed_slot,
            recent_count: 0,
            runnable: VecDeque::with_capacity(1),
            blocked: BTreeMap::new(),
            unit_count: 0,
            blocked_unit_count: 0,
            fee_total: 0,
            earliest_expiry_slot: Slot(u64::MAX),
            has_unpaid_fee,
            cursors: [Cursor::new(confirmed_nonce); 2],
        }
    }

    /// Returns the lowest nonce that is neither confirmed nor pending.
    pub fn get_missing_nonce(&self) -> u64 {
        self.confirmed_nonce + self.runnable.len() as u64
    }

    /// Returns about the number of transactions that were confirmed in the two windows before `slot`.
    pub fn count_recently_confirmed(&self, slot: Slot) -> u64 {
        let age = (slot.0 / Slot::PER_WINDOW).saturating_sub(self.progress_slot.0 / Slot::PER_WINDOW);
        self.recent_count >> age.min(63)
    }

    /// Returns the pending transaction with the lowest nonce from `nonce`.
    pub fn find_from(&self, nonce: u64) -> Option<&PendingTransaction> {
        let index = nonce.saturating_sub(self.confirmed_nonce) as usize;
        self.runnable.get(index).or_else(|| Some(self.blocked.range(nonce..).next()?.1))
    }

    /// Returns the pending transaction with the highest nonce.
    pub fn get_last(&self) -> Option<&PendingTransaction> {
        self.blocked.values().next_back().or(self.runnable.back())
    }

    /// Adds `transaction`, whose nonce is neither consumed nor pending.
    pub fn insert(&mut self, transaction: PendingTransaction, totals: &mut Totals) {
        let (envelope, unit_count) = (transaction.envelope, transaction.count_units());
        totals.ids.insert(transaction.id, (envelope.wallet, envelope.nonce));
        totals.unit_count += unit_count;
        self.unit_count += unit_count;
        self.fee_total += u128::from(envelope.fee);
        self.earliest_expiry_slot = self.earliest_expiry_slot.min(envelope.expiry_slot);
        if envelope.nonce == self.get_missing_nonce() {
            self.runnable.push_back(transaction);
            self.unblock_successors(totals);
        } else {
            self.push_blocked(transaction, totals);
        }
    }

    fn push_blocked(&mut self, transaction: PendingTransaction, totals: &mut Totals) {
        self.blocked_unit_count += transaction.count_units();
        totals.blocked_unit_count += transaction.count_units();
        self.blocked.insert(transaction.envelope.nonce, transaction);
    }

    fn take_blocked(&mut self, nonce: u64, totals: &mut Totals) -> Option<PendingTransaction> {
        let transaction = self.blocked.remove(&nonce)?;
        self.blocked_unit_count -= transaction.count_units();
        totals.blocked_unit_count -= transaction.count_units();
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
        self.unit_count -= transaction.count_units();
        self.fee_total -= u128::from(transaction.envelope.fee);
    }

    /// Removes the transaction with `nonce`, if there is one. Its successors become blocked.
    pub fn remove_nonce(&mut self, nonce: u64, totals: &mut Totals) {
        while nonce < self.get_missing_nonce()
            && let Some(transaction) = self.runnable.pop_back()
        {
            self.push_blocked(transaction, totals);
        }
        if let Some(transaction) = self.take_blocked(nonce, totals) {
            self.release_transaction(&transaction, totals);
        }
    }

    /// Removes the transactions with `nonce` or a higher one.
    pub fn remove_from(&mut self, nonce: u64, totals: &mut Totals) {
        while let Some(last_nonce) = self.get_last().map(|last| last.envelope.nonce)
            && last_nonce >= nonce
        {
            self.remove_nonce(last_nonce, totals);
        }
    }

    /// Removes the transactions that cannot apply after `confirmed_slot`.
    pub fn remove_expired(&mut self, confirmed_slot: Slot, totals: &mut Totals) {
        if self.earliest_expiry_slot > confirmed_slot {
            return;
        }
        let mut expired_nonces = Vec::new();
        self.earliest_expiry_slot = Slot(u64::MAX);
        for PendingTransaction { envelope, .. } in self.runnable.iter().chain(self.blocked.values()) {
            if envelope.expiry_slot <= confirmed_slot {
                expired_nonces.push(envelope.nonce);
            } else {
                self.earliest_expiry_slot = self.earliest_expiry_slot.min(envelope.expiry_slot);
            }
        }
        expired_nonces.into_iter().rev().for_each(|nonce| self.remove_nonce(nonce, totals));
    }

    /// Raises the confirmed nonce to `nonce`, and returns the total length of the transactions below it.
    pub fn advance_nonce(&mut self, nonce: u64, slot: Slot, totals: &mut Totals) -> usize {
        let mut byte_count = 0;
        self.recent_count = self.count_recently_confirmed(slot);
        while let Some(transaction) =
            self.runnable.pop_front_if(|pending| pending.envelope.nonce < nonce).or_else(|| {
                let first_nonce = *self.blocked.range(..nonce).next()?.0;
                self.take_blocked(first_nonce, totals)
            })
        {
            self.release_transaction(&transaction, totals);
            self.recent_count += 1;
            byte_count += transaction.bytes.len();
        }
        (self.confirmed_nonce, self.progress_slot) = (nonce, slot);
        self.unblock_successors(totals);
        byte_count
    }
}
