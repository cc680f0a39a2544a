//! Transfers, settlements and issuance.

use mesa_types::batch::Payment;
use mesa_types::state::{Account, Asset};
use mesa_types::{AccountId, AssetId, Code, Event, Leg};

use super::{Context, Failure, Outcome, require_condition};
use crate::fault::LedgerFault;

impl Context<'_> {
    /// Runs `check_route` up to the acceptance check, and returns both accounts.
    #[inline]
    pub(super) fn check_accounts(&self, leg: Leg) -> Result<(Account, Account), Code> {
        require_condition(leg.amount != 0, Code::InvalidAmount)?;
        let (from, to) = (self.state.get_account(leg.from)?, self.state.get_account(leg.to)?);
        require_condition(from.asset == to.asset, Code::AssetMismatch)?;
        self.require_signer(from.wallet)?;
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        Ok((from, to))
    }

    #[inline]
    fn check_route(&self, leg: Leg) -> Result<(), Code> {
        let (from, to) = self.check_accounts(leg)?;
        self.check_acceptance(Some(from.wallet), to.wallet)?;
        require_condition(from.get_available() >= leg.amount, Code::InsufficientFunds)
    }

    #[inline]
    pub(super) fn move_funds(&mut self, leg: Leg, created_amount: u64) {
        self.emit_event(self.state.debit_account(leg.from, leg.amount));
        self.emit_event(self.state.credit_account(leg.to, leg.amount + created_amount));
    }

    #[inline]
    pub(super) fn transfer_funds(&mut self, leg: Leg) -> Result<(), Code> {
        self.check_route(leg)?;
        self.move_funds(leg, self.state.fault.is_armed(LedgerFault::CreateValue).into());
        Ok(())
    }

    pub(super) fn transfer_batch(&mut self, from: AccountId, payments: &[Payment]) -> Result<(), Code> {
        require_condition(!payments.is_empty(), Code::InvalidAmount)?;
        let source = self.state.get_account(from)?;
        self.require_signer(source.wallet)?;
        require_condition(!source.is_frozen(), Code::Frozen)?;
        for (index, payment) in payments.iter().enumerate() {
            self.run_payment(index, payment.to_leg(from));
        }
        Ok(())
    }

    /// Runs the payment at `index` of a batch, and returns its code.
    #[inline]
    pub(super) fn run_payment(&mut self, index: usize, leg: Leg) -> Code {
        let Err(code) = self.transfer_funds(leg) else { return Code::Applied };
        self.fail_payment(index, code);
        code
    }

    pub(super) fn fail_payment(&mut self, index: usize, code: Code) {
        self.emit_event(Event::PaymentFailed { index: index as u8, code });
        self.output.first_skip_code.get_or_insert(code);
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
        let (asset, account) = self.check_issuance(asset_id, account_id, amount)?;
        self.check_acceptance(None, account.wallet)?;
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
}
