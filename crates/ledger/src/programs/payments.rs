//! Transfers, settlements, issuance and holds.

use mesa_types::limits::{
    HOLD_FEE_RULES_VERSION, MAX_HOLD_LIFETIME_SLOTS, MAX_LIVE_HOLDS, count_hold_fee_units,
    get_account_hold_limit,
};
use mesa_types::receipt::HoldCloseReason;
use mesa_types::state::{Account, Asset, Hold};
use mesa_types::{AccountId, AssetId, Code, Event, Leg, Slot};

use super::{Context, Failure, Outcome, require_condition};
use crate::fault::LedgerFault;
use crate::state::State;

impl Context<'_> {
    /// Returns the source account.
    #[inline]
    fn check_route(&self, leg: Leg) -> Result<Account, Code> {
        require_condition(leg.amount != 0, Code::InvalidAmount)?;
        let (from, to) = (self.state.get_account(leg.from)?, self.state.get_account(leg.to)?);
        require_condition(from.asset == to.asset, Code::AssetMismatch)?;
        self.require_signer(from.wallet)?;
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        require_condition(from.get_available() >= leg.amount, Code::InsufficientFunds)?;
        Ok(from)
    }

    #[inline]
    fn move_funds(&mut self, leg: Leg, created_amount: u64) {
        self.emit_event(self.state.debit_account(leg.from, leg.amount));
        self.emit_event(self.state.credit_account(leg.to, leg.amount + created_amount));
    }

    #[inline]
    pub(super) fn transfer_funds(&mut self, leg: Leg) -> Result<(), Code> {
        self.check_route(leg)?;
        self.move_funds(leg, self.state.fault.is_armed(LedgerFault::CreateValue).into());
        Ok(())
    }

    pub(super) fn settle_legs(&mut self, legs: &[Leg]) -> Outcome {
        require_condition(!legs.is_empty(), Code::InvalidAmount)?;
        let event_count = self.output.events.len();
        for (index, leg) in legs.iter().enumerate() {
            if let Err(code) = self.check_route(*leg) {
                for applied in legs[..index].iter().rev() {
                    self.move_funds(Leg { from: applied.to, to: applied.from, amount: applied.amount }, 0);
                }
                self.output.events.truncate(event_count);
                return Err(Failure { code, index: index as u16 });
            }
            self.move_funds(*leg, 0);
        }
        Ok(())
    }

    fn check_issuance(
        &self,
        asset_id: AssetId,
        account_id: AccountId,
        amount: u64,
    ) -> Result<(Asset, Account), Code> {
        require_condition(amount != 0, Code::InvalidAmount)?;
        let asset = self.state.assets.get(asset_id.0).ok_or(Code::UnknownAsset)?;
        let account = self.state.get_account(account_id)?;
        require_condition(account.asset == asset_id, Code::AssetMismatch)?;
        self.require_signer(asset.issuer)?;
        require_condition(!account.is_frozen(), Code::Frozen)?;
        Ok((asset, account))
    }

    pub(super) fn mint_funds(
        &mut self,
        asset_id: AssetId,
        account_id: AccountId,
        amount: u64,
    ) -> Result<(), Code> {
        let (asset, _) = self.check_issuance(asset_id, account_id, amount)?;
        let supply = asset.supply.checked_add(amount).ok_or(Code::Overflow)?;
        self.state.assets.write(asset_id.0, &Asset { supply, ..asset });
        self.emit_event(self.state.credit_account(account_id, amount));
        Ok(())
    }

    pub(super) fn burn_funds(
        &mut self,
        asset_id: AssetId,
        account_id: AccountId,
        amount: u64,
    ) -> Result<(), Code> {
        let (asset, account) = self.check_issuance(asset_id, account_id, amount)?;
        self.require_signer(account.wallet)?;
        require_condition(account.get_available() >= amount, Code::InsufficientFunds)?;
        self.state.assets.write(asset_id.0, &Asset { supply: asset.supply - amount, ..asset });
        self.emit_event(self.state.debit_account(account_id, amount));
        Ok(())
    }

    pub(super) fn place_hold(&mut self, leg: Leg, expiry_slot: Slot) -> Result<(), Code> {
        let source = self.check_route(leg)?;
        require_condition(expiry_slot >= self.slot, Code::HoldExpired)?;
        require_condition(source.wallet == self.get_sender(), Code::NotAuthorized)?;
        let mut holds = self.state.holds.lock();
        if !self.is_version_1() {
            require_condition(
                expiry_slot.0 - self.slot.0 <= MAX_HOLD_LIFETIME_SLOTS,
                Code::InvalidParameter,
            )?;
            let account_limit = get_account_hold_limit(holds.count_live());
            require_condition(holds.count_account_holds(leg.from) < account_limit, Code::LimitExceeded)?;
        }
        require_condition(holds.count_live() < MAX_LIVE_HOLDS, Code::LimitExceeded)?;
        if self.rules_version >= HOLD_FEE_RULES_VERSION {
            let (wallet_hold_count, lifetime) =
                (holds.count_wallet_holds(source.wallet), expiry_slot.0 - self.slot.0);
            let fee_units = count_hold_fee_units(holds.count_live(), wallet_hold_count, lifetime);
            let hold_fee = u128::from(self.state.global.min_fee) * u128::from(fee_units);
            require_condition(
                u128::from(self.transaction.body.envelope.fee) >= hold_fee,
                Code::LimitExceeded,
            )?;
        }
        let (Leg { from, to, amount }, hold_id) = (leg, self.transaction.body.envelope.nonce);
        self.state.accounts.write(from.0, &Account { held: source.held + amount, ..source });
        holds.insert(Hold { from, to, hold_id, amount, expiry_slot }, &self.state.accounts);
        self.emit_event(Event::HoldPlaced { from, to, hold_id, amount, expiry_slot });
        Ok(())
    }

    /// Captures `captured_amount` of a hold, or voids it if that is `None`.
    pub(super) fn release_hold(
        &mut self,
        key: (AccountId, AccountId, u64),
        captured_amount: Option<u64>,
    ) -> Result<(), Code> {
        let mut holds = self.state.holds.lock();
        let (index, hold) = holds.find_hold(key).ok_or(Code::UnknownHold)?;
        let (from, to) = (self.state.get_account(hold.from)?, self.state.get_account(hold.to)?);
        self.require_signer(to.wallet)?;
        if let Some(amount) = captured_amount {
            require_condition(hold.expiry_slot >= self.slot, Code::HoldExpired)?;
            require_condition((1..=hold.amount).contains(&amount), Code::InvalidAmount)?;
            require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        }
        holds.remove(index, &self.state.accounts);
        let reason = captured_amount.map_or(HoldCloseReason::Voided, |_| HoldCloseReason::Captured);
        self.emit_event(self.state.close_hold(&hold, reason));
        if let Some(amount) = captured_amount {
            self.move_funds(Leg { from: hold.from, to: hold.to, amount }, 0);
        }
        Ok(())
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
