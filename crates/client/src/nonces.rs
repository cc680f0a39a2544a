//! Tracks the transactions of a wallet that can still apply, so that their nonces are not assigned again and all
//! others are.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use bytes::Bytes;
use mesa_types::{Slot, TransactionId};
use tokio::time::Instant;

use crate::{Outcome, SignedTransaction};

const MAX_UNPROVEN_COUNT: usize = 1 << 16;

/// A transaction that is not known to be refused, expired or superseded.
#[derive(Debug, Default)]
struct LiveTransaction {
    /// `None` while it is being signed.
    id: Option<TransactionId>,
    expiry_slot: Slot,
    /// Set until its first submission. Up to this time, the caller may still be storing it.
    storage_deadline: Option<Instant>,
    /// Its encoding, and the time that replaces `storage_deadline` while a caller shares that encoding.
    retention: Option<(Bytes, Instant)>,
    /// The submissions in progress.
    submission_count: usize,
    is_cancelled: bool,
}

impl LiveTransaction {
    /// Whether a caller is submitting it, or is expected to. No `noop` may then take its nonce.
    fn is_active(&self, now: Instant) -> bool {
        let is_retained =
            self.retention.as_ref().is_some_and(|(bytes, deadline)| now < *deadline && !bytes.is_unique());
        let is_expected =
            self.id.is_none() || self.storage_deadline.is_some_and(|deadline| now < deadline || is_retained);
        !self.is_cancelled && (self.submission_count > 0 || is_expected)
    }
}

/// The nonces of one sequence, as this process knows them.
#[derive(Debug)]
pub(crate) struct NonceTracker {
    /// Every nonce below this is reported as consumed.
    first_unconsumed: u64,
    /// One above the highest nonce that an outcome has shown to be consumed.
    outcome_nonce: u64,
    /// By nonce, from `first_unconsumed` on. No list is empty.
    live: BTreeMap<u64, Vec<LiveTransaction>>,
    /// The expiry slot of a transaction that has expired since `first_unconsumed` was last replaced.
    expired_slot: Option<Slot>,
    /// The transactions whose outcome was `Refused` or `Expired`, which no proof covers.
    unproven: BTreeSet<(u64, TransactionId)>,
    /// The nonces of cancelled calls, unless they are assigned again or a `noop` was tried.
    discarded: BTreeSet<u64>,
}

impl NonceTracker {
    pub(crate) fn new(chain_nonce: u64) -> Self {
        Self {
            first_unconsumed: chain_nonce,
            outcome_nonce: 0,
            live: BTreeMap::new(),
            expired_slot: None,
            unproven: BTreeSet::new(),
            discarded: BTreeSet::new(),
        }
    }

    pub(crate) fn get_first_unconsumed(&self) -> u64 {
        self.first_unconsumed
    }

    pub(crate) fn get_outcome_nonce(&self) -> u64 {
        self.outcome_nonce
    }

    fn get_next_nonce(&self) -> u64 {
        self.live.last_key_value().map_or(self.first_unconsumed, |(nonce, _)| nonce.saturating_add(1))
    }

    /// Assigns the `count` nonces above every live transaction. Call [`Self::record_signed`] or
    /// [`Self::release_unsigned`] for each.
    pub(crate) fn assign_nonces(&mut self, count: usize) -> Range<u64> {
        let first_nonce = self.get_next_nonce();
        let nonces = first_nonce..first_nonce.saturating_add(count as u64);
        for nonce in nonces.clone() {
            self.discarded.remove(&nonce);
            self.live
                .insert(nonce, vec![LiveTransaction { expiry_slot: Slot(u64::MAX), ..Default::default() }]);
        }
        nonces
    }

    /// No `noop` takes the nonce before `storage_deadline` or, unless `transaction` and all its clones are dropped,
    /// before `retention_deadline`.
    pub(crate) fn record_signed(
        &mut self,
        transaction: &SignedTransaction,
        storage_deadline: Instant,
        retention_deadline: Instant,
    ) {
        let mut candidates = self.live.get_mut(&transaction.envelope.nonce).into_iter().flatten();
        if let Some(live) = candidates.find(|live| live.id.is_none()) {
            (live.id, live.expiry_slot) = (Some(transaction.id), transaction.envelope.expiry.get_last_slot());
            live.storage_deadline = Some(storage_deadline);
            live.retention = Some((transaction.bytes.clone(), retention_deadline));
        }
    }

    pub(crate) fn release_unsigned(&mut self, nonces: Range<u64>) {
        let is_released = |_: &u64, list: &mut Vec<LiveTransaction>| {
            list.retain(|live| live.id.is_some());
            list.is_empty()
        };
        self.live.extract_if(nonces, is_released).for_each(drop);
    }

    /// Frees the nonce of `transaction`, which no caller has received.
    pub(crate) fn discard_transaction(&mut self, transaction: &SignedTransaction) {
        let nonce = transaction.envelope.nonce;
        if self.live.get(&nonce).is_some_and(|list| list.iter().all(|live| live.id == Some(transaction.id))) {
            self.live.remove(&nonce);
            self.discarded.insert(nonce);
        }
    }

    /// Removes and returns the discarded nonces below `end_nonce`.
    pub(crate) fn take_discarded(&mut self, end_nonce: u64) -> Vec<u64> {
        let nonces = self.discarded.extract_if(..end_nonce, |_| true);
        nonces.filter(|nonce| *nonce >= self.first_unconsumed).collect()
    }

    /// Returns the state of `transaction` and whether it is new, unless its nonce is consumed.
    fn register_transaction(
        &mut self,
        transaction: &SignedTransaction,
    ) -> Option<(&mut LiveTransaction, bool)> {
        let (id, nonce) = (Some(transaction.id), transaction.envelope.nonce);
        if nonce < self.first_unconsumed {
            return None;
        }
        let list = self.live.entry(nonce).or_default();
        let index = list.iter().position(|live| live.id == id).unwrap_or(list.len());
        let is_new = index == list.len();
        if is_new {
            let expiry_slot = transaction.envelope.expiry.get_last_slot();
            list.push(LiveTransaction { id, expiry_slot, ..Default::default() });
        }
        Some((&mut list[index], is_new))
    }

    /// Keeps the nonce of `transaction`, which another `Wallet` may have signed, from being assigned.
    pub(crate) fn reserve_nonce(&mut self, transaction: &SignedTransaction) {
        self.register_transaction(transaction);
    }

    /// Starts a submission, which revokes a cancellation. Returns whether `transaction` may have been sent before.
    pub(crate) fn start_submission(&mut self, transaction: &SignedTransaction) -> bool {
        self.unproven.remove(&(transaction.envelope.nonce, transaction.id));
        let Some((live, is_new)) = self.register_transaction(transaction) else { return true };
        live.submission_count += 1;
        live.is_cancelled = false;
        live.storage_deadline.take().is_none() && !is_new
    }

    /// Ends a submission. Without an `outcome`, the transaction stays live.
    pub(crate) fn finish_submission(&mut self, transaction: &SignedTransaction, outcome: Option<&Outcome>) {
        let nonce = transaction.envelope.nonce;
        match outcome {
            Some(Outcome::Executed(_) | Outcome::Superseded) => {
                self.outcome_nonce = self.outcome_nonce.max(nonce.saturating_add(1));
                return self.observe_chain_nonce(nonce.saturating_add(1));
            }
            Some(Outcome::Expired | Outcome::Refused(_)) => {
                self.unproven.insert((nonce, transaction.id));
                if self.unproven.len() > MAX_UNPROVEN_COUNT {
                    self.unproven.pop_first();
                }
            }
            None => {}
        }
        if outcome == Some(&Outcome::Expired) {
            self.expired_slot = self.expired_slot.max(Some(transaction.envelope.expiry.get_last_slot()));
        }
        let Some(list) = self.live.get_mut(&nonce) else { return };
        list.retain_mut(|live| {
            if live.id != Some(transaction.id) {
                return true;
            }
            live.submission_count = live.submission_count.saturating_sub(1);
            outcome.is_none() || live.submission_count > 0
        });
        if list.is_empty() {
            self.live.remove(&nonce);
        }
    }

    /// Forbids every `noop` below the nonce of `transaction` until it has expired, because that could release it.
    pub(crate) fn cancel_transaction(&mut self, transaction: &SignedTransaction) {
        if let Some((live, _)) = self.register_transaction(transaction) {
            (live.is_cancelled, live.storage_deadline) = (true, None);
        }
    }

    /// Records that no unsent transaction with `nonce` will be submitted.
    pub(crate) fn abandon_nonce(&mut self, nonce: u64) {
        self.live.get_mut(&nonce).into_iter().flatten().for_each(|live| live.storage_deadline = None);
    }

    /// Records that every nonce below `chain_nonce` is consumed.
    pub(crate) fn observe_chain_nonce(&mut self, chain_nonce: u64) {
        self.first_unconsumed = self.first_unconsumed.max(chain_nonce);
        while let Some(entry) = self.live.first_entry().filter(|entry| *entry.key() < chain_nonce) {
            entry.remove();
        }
    }

    /// Records that the wallet's nonce is `chain_nonce` at `slot`, which frees the nonces of expired transactions.
    pub(crate) fn observe_state(&mut self, chain_nonce: u64, slot: Slot) {
        self.observe_chain_nonce(chain_nonce);
        self.live.retain(|_, list| {
            list.retain_mut(|live| {
                live.is_cancelled &= live.expiry_slot > slot;
                live.expiry_slot > slot || live.submission_count > 0
            });
            !list.is_empty()
        });
    }

    /// Like [`Self::observe_state`], but also corrects a nonce that a validator reported too high, unless the nonce
    /// has changed from `previous_nonce` during the read.
    pub(crate) fn replace_state(&mut self, previous_nonce: u64, chain_nonce: u64, slot: Slot) {
        if self.expired_slot.take_if(|expired_slot| *expired_slot <= slot).is_some()
            && self.first_unconsumed == previous_nonce
        {
            self.first_unconsumed = chain_nonce;
        }
        self.observe_state(chain_nonce, slot);
    }

    /// Returns the slot from which the chain's state can lower the next nonce, if that is at most `current_slot`.
    pub(crate) fn find_refresh_slot(&self, current_slot: Slot) -> Option<Slot> {
        let outermost = [self.live.first_key_value(), self.live.last_key_value()].into_iter().flatten();
        let idle = outermost.flat_map(|(_, list)| list).filter(|live| live.submission_count == 0);
        idle.map(|live| live.expiry_slot).filter(|slot| *slot <= current_slot).max().max(self.expired_slot)
    }

    /// Whether an active transaction is above a free nonce. That gap either gets a `noop`, or is assigned again
    /// once the transactions above it are refused too.
    pub(crate) fn has_open_gap(&self, now: Instant) -> bool {
        let lists = self.live.iter().enumerate().rev();
        lists
            .take_while(|(index, (nonce, _))| **nonce - self.first_unconsumed > *index as u64)
            .any(|(_, (_, list))| list.iter().any(|live| live.is_active(now)))
    }

    /// Returns the highest nonce of a cancelled transaction that can still apply.
    pub(crate) fn find_cancelled_nonce(&self) -> Option<u64> {
        self.live.iter().rfind(|(_, list)| list.iter().any(|live| live.is_cancelled)).map(|(nonce, _)| *nonce)
    }

    fn is_nonce_active(&self, nonce: u64, now: Instant) -> bool {
        self.live.get(&nonce).is_some_and(|list| list.iter().any(|live| live.is_active(now)))
    }

    /// Returns those of `nonces` that a `noop` may consume now.
    pub(crate) fn select_consumable(&self, nonces: impl Iterator<Item = u64>, now: Instant) -> Vec<u64> {
        if self.find_cancelled_nonce() > Some(self.first_unconsumed) {
            return Vec::new();
        }
        nonces.filter(|nonce| !self.is_nonce_active(*nonce, now)).collect()
    }

    /// Returns the nonces from `first_missing` that block a submission and that a `noop` may consume now.
    pub(crate) fn list_gaps(&self, first_missing: u64, now: Instant) -> impl Iterator<Item = u64> + '_ {
        let is_submitted = |live: &LiveTransaction| live.submission_count > 0 && !live.is_cancelled;
        let end =
            self.live.iter().rfind(|(_, list)| list.iter().any(is_submitted)).map_or(0, |(nonce, _)| *nonce);
        let start = first_missing.max(self.first_unconsumed).max(self.find_cancelled_nonce().unwrap_or(0));
        (start..end).filter(move |nonce| !self.is_nonce_active(*nonce, now))
    }

    /// Returns the transactions with `nonce` whose outcome was `Refused` or `Expired`.
    pub(crate) fn list_unproven(&self, nonce: u64) -> Vec<TransactionId> {
        let entries = self.unproven.range((nonce, TransactionId::default())..);
        entries.take_while(|entry| entry.0 == nonce).map(|entry| entry.1).collect()
    }
}
