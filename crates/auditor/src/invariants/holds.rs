//! Invariants 2, 5, 8, 10 and 14 for holds and their terms.

use std::collections::HashMap;

use super::deadlines::{is_past, is_reached};
use super::payments::PaymentCheck;
use super::{Verdict, ensure_invariant, expect_event, violate_invariant};
use crate::events::{Event, Events};
use crate::receipts::CloseReason;
use crate::records::{Deadline, Hold, HoldTerms, MAX_TABLE_LENGTH, ShortHash, is_vacant};
use crate::transaction::{HoldKey, Leg, Transaction};

/// Live holds by their key, each with the hash in its terms record.
pub type LiveHolds = HashMap<(u32, u32, u64), (Hold, Option<ShortHash>)>;

/// `holds` are the records at `indexes`, and `terms` the written terms records. A hold with terms never changes, so both
/// are written in the same blocks.
pub fn collect_live_holds(indexes: &[u32], holds: &[Hold], terms: &[HoldTerms]) -> Verdict<LiveHolds> {
    let mut hashes = vec![None; holds.len()];
    for terms in terms.iter().filter(|terms| !is_vacant(*terms)) {
        let position = indexes.binary_search(&terms.hold.wrapping_sub(1));
        let is_first = position.is_ok_and(|position| hashes[position].replace(terms.terms_hash).is_none());
        ensure_invariant!(
            14,
            is_first && terms.pad == [0; 8],
            "{terms:?} is not the one record of a written hold"
        );
    }
    let mut live_holds = LiveHolds::new();
    for (hold, hash) in holds.iter().zip(hashes) {
        ensure_invariant!(14, hold.has_terms() == hash.is_some(), "{hold:?} has the terms {hash:?}");
        let is_unique = is_vacant(hold) || live_holds.insert(hold.get_key(), (*hold, hash)).is_none();
        ensure_invariant!(8, is_unique, "{hold:?} repeats the key of another hold");
    }
    Ok(live_holds)
}

impl PaymentCheck<'_> {
    pub(super) fn follow_new_hold(
        &mut self,
        transaction: &Transaction,
        Leg { from, to, amount }: Leg,
        expiry: Deadline,
        has_terms: bool,
        events: &mut Events,
    ) -> Verdict {
        let (sender, payment) = (transaction.sender.wallet, transaction.get_payments().first());
        self.check_owner(from, |owner| owner == sender)?;
        ensure_invariant!(7, (to as usize) < MAX_TABLE_LENGTH, "account {to} does not exist");
        let account = self.accounts.get_written_record(from)?;
        ensure_invariant!(2, amount <= account.get_available(), "a hold of {amount} exceeds {account:?}");
        account.held += amount;
        let hold_id = match payment {
            Some(_) => (1 << 51) + self.payment_logs.get_log(sender)?.log.length,
            None => transaction.nonce,
        };
        let hold = Hold::new(from, to, hold_id, amount, expiry);
        let terms_hash = payment.filter(|_| has_terms).map(|payment| payment.terms_hash);
        self.holds.insert(hold.get_key(), (hold.with_terms(has_terms), terms_hash));
        expect_event(events, Event::HoldPlaced(hold))?;
        terms_hash.map_or(Ok(()), |terms_hash| {
            expect_event(events, Event::AcceptanceRequested { from, to, hold_id, terms_hash })
        })
    }

    /// Returns a live hold that the block wrote and that has these terms, or none.
    fn get_hold(&self, key: HoldKey, terms_hash: Option<ShortHash>) -> Verdict<Hold> {
        let Some(&(hold, stored_hash)) = self.holds.get(&key.get_fields()) else {
            violate_invariant!(8, "{key:?} was changed or closed, but the block wrote no such hold");
        };
        ensure_invariant!(
            14,
            stored_hash == terms_hash,
            "{hold:?} has the terms {stored_hash:?}, expected {terms_hash:?}"
        );
        Ok(hold)
    }

    /// Like `get_hold`, for a hold that has not expired.
    fn get_unexpired_hold(&self, key: HoldKey, terms_hash: Option<ShortHash>) -> Verdict<Hold> {
        let (hold, header) = (self.get_hold(key, terms_hash)?, &self.execution.block.header);
        ensure_invariant!(
            10,
            !is_past(header, hold.get_expiry()),
            "{hold:?} was used in slot {} at time {}",
            header.slot,
            header.timestamp_ms
        );
        Ok(hold)
    }

    pub(super) fn follow_extension(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        added_amount: u64,
        expiry: Deadline,
        events: &mut Events,
    ) -> Verdict {
        self.check_owner(key.from, |owner| transaction.has_signer(owner))?;
        let hold = self.get_unexpired_hold(key, None)?;
        let old_expiry = hold.get_expiry();
        ensure_invariant!(
            10,
            expiry.value == 0 || expiry.is_timed == old_expiry.is_timed,
            "{hold:?} was extended to {expiry:?}"
        );
        self.follow_changed_hold(
            hold.with_expiry_value(old_expiry.value.max(expiry.value)),
            added_amount.into(),
            events,
        )
    }

    pub(super) fn follow_capture(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        amount: u64,
        keeps_remainder: bool,
        events: &mut Events,
    ) -> Verdict {
        self.check_owner(key.to, |owner| transaction.has_signer(owner))?;
        let hold = self.get_unexpired_hold(key, None)?;
        if keeps_remainder && amount < hold.amount {
            self.follow_changed_hold(hold, -i128::from(amount), events)?;
        } else {
            self.follow_closed_hold(hold, CloseReason::Captured, events)?;
        }
        ensure_invariant!(5, amount <= hold.amount, "{amount} was captured from {hold:?}");
        self.follow_leg(transaction, Leg { from: key.from, to: key.to, amount }, |_| true, events)
    }

    pub(super) fn follow_void(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        events: &mut Events,
    ) -> Verdict {
        self.check_owner(key.to, |owner| transaction.has_signer(owner))?;
        self.follow_closed_hold(self.get_hold(key, None)?, CloseReason::Voided, events)
    }

    /// Follows `reject_hold` if there is a `reason`, and otherwise `accept_hold`.
    pub(super) fn follow_answer(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        terms_hash: ShortHash,
        reason: Option<[u8; 4]>,
        events: &mut Events,
    ) -> Verdict {
        let HoldKey { from, to, hold_id } = key;
        let is_accepted = self
            .accounts
            .find_record(to)
            .is_some_and(|account| self.is_accepted_by(transaction, account.wallet));
        ensure_invariant!(14, is_accepted, "{key:?} was answered without the wallet of its payee");
        let hold = self.get_unexpired_hold(key, Some(terms_hash))?;
        if let Some(reason) = reason {
            self.follow_closed_hold(hold, CloseReason::Voided, events)?;
            return expect_event(events, Event::HoldRejected { from, to, hold_id, reason });
        }
        self.follow_closed_hold(hold, CloseReason::Captured, events)?;
        self.follow_leg(transaction, Leg { from, to, amount: hold.amount }, |_| true, events)
    }

    /// Follows the block receipt's `hold_closed` events.
    pub(super) fn follow_expired_holds(&mut self, events: &mut Events) -> Verdict {
        let header = &self.execution.block.header;
        while let Some(event @ Event::HoldClosed { from, to, hold_id, .. }) = events.peek_event() {
            let Some(&(hold, _)) = self.holds.get(&(from, to, hold_id)) else {
                violate_invariant!(8, "{event:?} names no hold that the block removed");
            };
            self.follow_closed_hold(hold, CloseReason::Expired, events)?;
            let is_due = hold.get_expiry().value == 0 || is_reached(header, hold.get_expiry());
            ensure_invariant!(
                10,
                is_due,
                "{hold:?} expired in slot {} at time {}",
                header.slot,
                header.timestamp_ms
            );
        }
        Ok(())
    }

    /// The amount of `hold`, which has no terms, changes by `difference`.
    fn follow_changed_hold(&mut self, hold: Hold, difference: i128, events: &mut Events) -> Verdict {
        let account = self.accounts.get_written_record(hold.get_from())?;
        let add_difference = |value: u64| {
            u64::try_from(i128::from(value) + difference).ok().filter(|sum| *sum <= account.balance)
        };
        let (Some(amount), Some(held)) = (add_difference(hold.amount), add_difference(account.held)) else {
            violate_invariant!(2, "a change of {difference} to {hold:?} exceeds {account:?}");
        };
        account.held = held;
        self.holds.insert(hold.get_key(), (hold.with_amount(amount), None));
        expect_event(events, Event::HoldChanged(hold.with_amount(amount)))
    }

    fn follow_closed_hold(&mut self, hold: Hold, reason: CloseReason, events: &mut Events) -> Verdict {
        let (from, to, hold_id) = hold.get_key();
        self.holds.remove(&hold.get_key());
        let account = self.accounts.get_written_record(from)?;
        ensure_invariant!(2, hold.amount <= account.held, "{hold:?} exceeds held of {account:?}");
        account.held -= hold.amount;
        expect_event(
            events,
            Event::HoldClosed { from, to, hold_id, amount: hold.amount, reason: reason as u8 },
        )
    }

    /// Ends the block.
    pub(super) fn compare_holds(&self) -> Verdict {
        let (holds, terms) = (&self.execution.changes.holds, &self.execution.changes.extensions.hold_terms);
        let holds = collect_live_holds(&holds.indexes, &holds.after, &terms.after)?;
        for key in holds.keys().chain(self.holds.keys()) {
            let (actual, expected) = (holds.get(key), self.holds.get(key));
            ensure_invariant!(8, actual == expected, "a hold is {actual:?}, expected {expected:?}");
        }
        Ok(())
    }
}
