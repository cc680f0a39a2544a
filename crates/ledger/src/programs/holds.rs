//! Placing, extending, capturing, voiding, accepting and rejecting holds.

use mesa_types::hold::FIRST_PAYMENT_HOLD_ID;
use mesa_types::limits::{
    HOLD_MS_PER_SLOT, MAX_HOLD_LIFETIME_SLOTS, count_hold_fee_units, has_hold_capacity,
};
use mesa_types::receipt::HoldCloseReason;
use mesa_types::state::{Account, Hold};
use mesa_types::{AccountId, Code, Event, Expiry, Leg, Reason, TermsHash, WalletId};

use super::{Context, require_condition};
use crate::holds::{HoldKey, Holds};
use crate::state::State;

/// Returns the number of the units of `expiry` that count as one slot.
fn get_slot_length(expiry: Expiry) -> u64 {
    if expiry.is_timed() { HOLD_MS_PER_SLOT } else { 1 }
}

impl Context<'_> {
    /// Returns the live hold of `key` and its table index, if its `has_terms` is the expected one and the wallet of
    /// the account `party` authorizes the instruction.
    fn find_hold(
        &self,
        holds: &Holds,
        key: HoldKey,
        party: AccountId,
        has_terms: bool,
    ) -> Result<(u32, Hold), Code> {
        let is_authorized =
            self.state.get_account(party).is_ok_and(|Account { wallet, .. }| match has_terms {
                true => self
                    .state
                    .find_policy(wallet)
                    .unwrap_or_default()
                    .is_accepted_in(wallet, &self.transaction.body),
                false => self.require_signer(wallet).is_ok(),
            });
        require_condition(is_authorized || !self.rules.checks_hold_party_first, Code::NotAuthorized)?;
        let (index, hold) = holds.find_hold(key).ok_or(Code::UnknownHold)?;
        require_condition(is_authorized, Code::NotAuthorized)?;
        require_condition(hold.has_terms() == has_terms, Code::WrongHoldKind)?;
        Ok((index, hold))
    }

    fn check_unexpired(&self, expiry: Expiry) -> Result<(), Code> {
        require_condition(!expiry.has_passed(self.clock), Code::HoldExpired)
    }

    /// `expiry` has not passed.
    fn check_lifetime(&self, expiry: Expiry) -> Result<(), Code> {
        let lifetime = expiry.get_value() - expiry.get_current(self.clock).get_value();
        let is_within_limit = lifetime <= MAX_HOLD_LIFETIME_SLOTS * get_slot_length(expiry);
        require_condition(is_within_limit || !self.rules.has_hold_lifetime_limit, Code::InvalidParameter)
    }

    /// Checks the fee for the lifetime from `start` to `expiry`, which have one unit.
    fn check_hold_fee(
        &self,
        holds: &Holds,
        payer: WalletId,
        start: Expiry,
        expiry: Expiry,
    ) -> Result<(), Code> {
        let (live_count, wallet_count) = (holds.count_live(), holds.count_wallet_holds(payer));
        let lifetime_slots = (expiry.get_value() - start.get_value()) / get_slot_length(expiry);
        let fee_units = count_hold_fee_units(self.rules_version, live_count, wallet_count, lifetime_slots);
        let hold_fee = u128::from(self.state.global.min_fee) * u128::from(fee_units);
        require_condition(u128::from(self.transaction.body.envelope.fee) >= hold_fee, Code::LimitExceeded)
    }

    /// Places a hold, which awaits acceptance if it has a `terms_hash`.
    pub(super) fn place_hold(
        &mut self,
        leg: Leg,
        expiry: Expiry,
        terms_hash: Option<TermsHash>,
    ) -> Result<(), Code> {
        let (source, _) = self.check_accounts(leg)?;
        require_condition(source.get_available() >= leg.amount, Code::InsufficientFunds)?;
        self.check_unexpired(expiry)?;
        require_condition(source.wallet == self.get_sender(), Code::NotAuthorized)?;
        self.check_lifetime(expiry)?;
        let mut holds = self.state.holds.lock();
        require_condition(
            has_hold_capacity(self.rules_version, holds.count_live(), holds.count_account_holds(leg.from)),
            Code::LimitExceeded,
        )?;
        self.check_hold_fee(&holds, source.wallet, expiry.get_current(self.clock), expiry)?;
        let Leg { from, to, amount } = leg;
        let hold_id = self
            .record_index
            .map_or(self.transaction.body.envelope.nonce, |index| FIRST_PAYMENT_HOLD_ID + index);
        self.state.accounts.write(from.0, &Account { held: source.held + amount, ..source });
        holds.insert_hold(Hold::new(from, to, hold_id, amount, expiry), terms_hash, &self.state.accounts);
        self.emit_event(match expiry {
            Expiry::Slot(expiry_slot) => Event::HoldPlaced { from, to, hold_id, amount, expiry_slot },
            Expiry::Deadline(deadline_ms) => {
                Event::TimedHoldPlaced { from, to, hold_id, amount, deadline_ms }
            }
        });
        self.output.events.extend(terms_hash.map(|terms_hash| Event::AcceptanceRequested {
            from,
            to,
            hold_id,
            terms_hash,
        }));
        Ok(())
    }

    pub(super) fn extend_hold(
        &mut self,
        key: HoldKey,
        added_amount: u64,
        expiry: Expiry,
    ) -> Result<(), Code> {
        let mut holds = self.state.holds.lock();
        let (index, mut hold) = self.find_hold(&holds, key, key.0, false)?;
        let (prior_expiry, expiry) = (hold.get_expiry(), expiry.to_nonzero());
        require_condition(
            expiry.is_none_or(|expiry| expiry.is_timed() == prior_expiry.is_timed()),
            Code::WrongHoldKind,
        )?;
        let (from, to) = (self.state.get_account(key.0)?, self.state.get_account(key.1)?);
        self.check_unexpired(prior_expiry)?;
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        require_condition(from.get_available() >= added_amount, Code::InsufficientFunds)?;
        if let Some(expiry) = expiry.filter(|expiry| *expiry > prior_expiry) {
            self.check_lifetime(expiry)?;
            self.check_hold_fee(&holds, from.wallet, prior_expiry, expiry)?;
            hold.set_expiry(expiry);
        }
        hold.amount += added_amount;
        self.change_hold(&mut holds, index, &hold);
        Ok(())
    }

    /// Pays `amount` from a hold. The rest stays held if `keeps_remainder`, and is otherwise released.
    pub(super) fn capture_hold(
        &mut self,
        key: HoldKey,
        amount: u64,
        keeps_remainder: bool,
    ) -> Result<(), Code> {
        let mut holds = self.state.holds.lock();
        let (index, mut hold) = self.find_hold(&holds, key, key.1, false)?;
        let (from, to) = (self.state.get_account(key.0)?, self.state.get_account(key.1)?);
        self.check_unexpired(hold.get_expiry())?;
        require_condition((1..=hold.amount).contains(&amount), Code::InvalidAmount)?;
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        self.check_acceptance(Some(from.wallet), to.wallet)?;
        if keeps_remainder && amount < hold.amount {
            hold.amount -= amount;
            self.change_hold(&mut holds, index, &hold);
        } else {
            self.emit_event(self.state.close_hold(&mut holds, index, &hold, HoldCloseReason::Captured));
        }
        self.move_funds(Leg { from: key.0, to: key.1, amount }, 0);
        Ok(())
    }

    pub(super) fn void_hold(&mut self, key: HoldKey) -> Result<(), Code> {
        let mut holds = self.state.holds.lock();
        let (index, hold) = self.find_hold(&holds, key, key.1, false)?;
        self.emit_event(self.state.close_hold(&mut holds, index, &hold, HoldCloseReason::Voided));
        Ok(())
    }

    /// Accepts a hold that has terms, or rejects it if there is a `rejection`.
    pub(super) fn answer_hold(
        &mut self,
        key: HoldKey,
        terms_hash: TermsHash,
        rejection: Option<Reason>,
    ) -> Result<(), Code> {
        let (mut holds, (from, to, hold_id)) = (self.state.holds.lock(), key);
        let (index, hold) = self.find_hold(&holds, key, to, true)?;
        let (source, destination) = (self.state.get_account(from)?, self.state.get_account(to)?);
        self.check_unexpired(hold.get_expiry())?;
        require_condition(holds.find_terms(index) == Some(terms_hash), Code::PaymentConflict)?;
        if let Some(reason) = rejection {
            self.emit_event(self.state.close_hold(&mut holds, index, &hold, HoldCloseReason::Voided));
            self.emit_event(Event::HoldRejected { from, to, hold_id, reason });
        } else {
            require_condition(!source.is_frozen() && !destination.is_frozen(), Code::Frozen)?;
            self.emit_event(self.state.close_hold(&mut holds, index, &hold, HoldCloseReason::Captured));
            self.move_funds(Leg { from, to, amount: hold.amount }, 0);
        }
        Ok(())
    }

    /// Replaces the live hold at `index`, and adjusts the held amount of its source account.
    fn change_hold(&mut self, holds: &mut Holds, index: u32, hold: &Hold) {
        let (from, to, Hold { hold_id, amount, .. }) = (hold.get_from(), hold.get_to(), *hold);
        let (prior, source) = (holds.update_hold(index, hold), self.state.accounts.read(from.0));
        self.state.accounts.write(from.0, &Account { held: source.held - prior.amount + amount, ..source });
        self.emit_event(match hold.get_expiry() {
            Expiry::Slot(expiry_slot) => Event::HoldChanged { from, to, hold_id, amount, expiry_slot },
            Expiry::Deadline(deadline_ms) => {
                Event::TimedHoldChanged { from, to, hold_id, amount, deadline_ms }
            }
        });
    }
}

impl State {
    /// Removes `hold`, which is at `index`, and frees its funds.
    pub(super) fn close_hold(
        &self,
        holds: &mut Holds,
        index: u32,
        hold: &Hold,
        reason: HoldCloseReason,
    ) -> Event {
        let (from, to, Hold { hold_id, amount, .. }) = (hold.get_from(), hold.get_to(), *hold);
        holds.remove_hold(index, &self.accounts);
        let account = self.accounts.read(from.0);
        self.accounts.write(from.0, &Account { held: account.held - amount, ..account });
        Event::HoldClosed { from, to, hold_id, amount, reason }
    }
}
