//! Placing, extending, capturing and voiding holds.

use mesa_types::limits::{MAX_HOLD_LIFETIME_SLOTS, count_hold_fee_units, has_hold_capacity};
use mesa_types::receipt::HoldCloseReason;
use mesa_types::state::{Account, Hold};
use mesa_types::{Code, Event, Leg, Slot, WalletId};

use super::{Context, require_condition};
use crate::holds::{HoldKey, Holds};
use crate::state::State;

impl Context<'_> {
    /// `expiry_slot` is not below the block's slot.
    fn check_lifetime(&self, expiry_slot: Slot) -> Result<(), Code> {
        let is_within_limit = expiry_slot.0 - self.slot.0 <= MAX_HOLD_LIFETIME_SLOTS;
        require_condition(is_within_limit || !self.rules.has_hold_lifetime_limit, Code::InvalidParameter)
    }

    fn check_hold_fee(&self, holds: &Holds, payer: WalletId, lifetime_slots: u64) -> Result<(), Code> {
        let (live_count, wallet_count) = (holds.count_live(), holds.count_wallet_holds(payer));
        let fee_units = count_hold_fee_units(self.rules_version, live_count, wallet_count, lifetime_slots);
        let hold_fee = u128::from(self.state.global.min_fee) * u128::from(fee_units);
        require_condition(u128::from(self.transaction.body.envelope.fee) >= hold_fee, Code::LimitExceeded)
    }

    pub(super) fn place_hold(&mut self, leg: Leg, expiry_slot: Slot) -> Result<(), Code> {
        let source = self.check_route(leg)?;
        require_condition(expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition(source.wallet == self.get_sender(), Code::NotAuthorized)?;
        self.check_lifetime(expiry_slot)?;
        let mut holds = self.state.holds.lock();
        require_condition(
            has_hold_capacity(self.rules_version, holds.count_live(), holds.count_account_holds(leg.from)),
            Code::LimitExceeded,
        )?;
        self.check_hold_fee(&holds, source.wallet, expiry_slot.0 - self.slot.0)?;
        let (Leg { from, to, amount }, hold_id) = (leg, self.transaction.body.envelope.nonce);
        self.state.accounts.write(from.0, &Account { held: source.held + amount, ..source });
        holds.insert(Hold { from, to, hold_id, amount, expiry_slot }, &self.state.accounts);
        self.emit_event(Event::HoldPlaced { from, to, hold_id, amount, expiry_slot });
        Ok(())
    }

    pub(super) fn extend_hold(
        &mut self,
        key: HoldKey,
        added_amount: u64,
        expiry_slot: Slot,
    ) -> Result<(), Code> {
        let mut holds = self.state.holds.lock();
        let (index, hold) = holds.find_hold(key).ok_or(Code::UnknownHold)?;
        let (from, to) = (self.state.get_account(hold.from)?, self.state.get_account(hold.to)?);
        self.require_signer(from.wallet)?;
        require_condition(hold.expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        require_condition(from.get_available() >= added_amount, Code::InsufficientFunds)?;
        if expiry_slot > hold.expiry_slot {
            self.check_lifetime(expiry_slot)?;
            self.check_hold_fee(&holds, from.wallet, expiry_slot.0 - hold.expiry_slot.0)?;
        }
        let (amount, expiry_slot) = (hold.amount + added_amount, hold.expiry_slot.max(expiry_slot));
        self.change_hold(&mut holds, index, Hold { amount, expiry_slot, ..hold });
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
        let (index, hold) = holds.find_hold(key).ok_or(Code::UnknownHold)?;
        let (from, to) = (self.state.get_account(hold.from)?, self.state.get_account(hold.to)?);
        self.require_signer(to.wallet)?;
        require_condition(hold.expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition((1..=hold.amount).contains(&amount), Code::InvalidAmount)?;
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        if keeps_remainder && amount < hold.amount {
            self.change_hold(&mut holds, index, Hold { amount: hold.amount - amount, ..hold });
        } else {
            holds.remove(index, &self.state.accounts);
            self.emit_event(self.state.close_hold(&hold, HoldCloseReason::Captured));
        }
        self.move_funds(Leg { from: hold.from, to: hold.to, amount }, 0);
        Ok(())
    }

    pub(super) fn void_hold(&mut self, key: HoldKey) -> Result<(), Code> {
        let mut holds = self.state.holds.lock();
        let (index, hold) = holds.find_hold(key).ok_or(Code::UnknownHold)?;
        self.require_signer(self.state.get_account(hold.to)?.wallet)?;
        holds.remove(index, &self.state.accounts);
        self.emit_event(self.state.close_hold(&hold, HoldCloseReason::Voided));
        Ok(())
    }

    /// Replaces the live hold at `index`, and adjusts the held amount of its source account.
    fn change_hold(&mut self, holds: &mut Holds, index: u32, hold: Hold) {
        let (Hold { from, to, hold_id, amount, expiry_slot }, accounts) = (hold, &self.state.accounts);
        let (prior, source) = (holds.update_hold(index, hold, accounts), accounts.read(from.0));
        accounts.write(from.0, &Account { held: source.held - prior.amount + amount, ..source });
        self.emit_event(Event::HoldChanged { from, to, hold_id, amount, expiry_slot });
    }
}

impl State {
    /// Frees the funds of a hold that was removed from the table.
    pub(super) fn close_hold(&self, hold: &Hold, reason: HoldCloseReason) -> Event {
        let Hold { from, to, hold_id, amount, .. } = *hold;
        let account = self.accounts.read(from.0);
        self.accounts.write(from.0, &Account { held: account.held - amount, ..account });
        Event::HoldClosed { from, to, hold_id, amount, reason }
    }
}
