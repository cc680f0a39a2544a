//! `transfer`, `transfer_batch`, `settle`, `mint` and `burn`.

use super::{Interpreter, Outcome, require_condition};
use crate::fault::Fault;
use crate::prefetch::PREFETCH_LENGTH;
use crate::receipts::Code;
use crate::records::{Account, Asset};
use crate::table::{Revertible, Storage};
use crate::transaction::{Leg, Transaction};

impl Interpreter<'_> {
    /// Returns the account `leg.from`. `is_credit` is false for a hold, which has no acceptance check.
    #[inline]
    pub(super) fn check_route(
        &self,
        transaction: &Transaction,
        leg: Leg,
        is_credit: bool,
    ) -> Outcome<Account> {
        require_condition(leg.amount != 0, Code::InvalidAmount)?;
        let (from, to) = (self.get_account(leg.from)?, self.get_account(leg.to)?);
        require_condition(from.asset == to.asset, Code::AssetMismatch)?;
        let is_authorized =
            transaction.has_signer(from.wallet) || Fault::SkipOwnerCheck.is_enabled(self.fault);
        require_condition(is_authorized, Code::NotAuthorized)?;
        require_condition(!from.is_frozen() && !to.is_frozen(), Code::Frozen)?;
        if is_credit {
            self.check_credit(transaction, Some(from.wallet), to.wallet)?;
        }
        require_condition(from.get_available() >= leg.amount, Code::InsufficientFunds)?;
        Ok(from)
    }

    pub(super) fn run_transfer(&mut self, transaction: &Transaction, leg: Leg) -> Outcome {
        self.check_route(transaction, leg, true)?;
        self.debit_account(leg.from, leg.amount);
        self.credit_account(
            leg.to,
            leg.amount.wrapping_add(Fault::TransferCreatesValue.is_enabled(self.fault).into()),
        );
        Ok(())
    }

    pub(super) fn run_transfer_batch(
        &mut self,
        transaction: &Transaction,
        from: u32,
        payments: &[Leg],
    ) -> Outcome {
        require_condition(!payments.is_empty(), Code::InvalidAmount)?;
        let payer = self.get_account(from)?;
        require_condition(transaction.has_signer(payer.wallet), Code::NotAuthorized)?;
        require_condition(!payer.is_frozen(), Code::Frozen)?;
        for (index, payment) in payments.iter().enumerate() {
            self.prefetch_payees(payments, index);
            if let Err(code) = self.run_transfer(transaction, *payment) {
                self.report_failed_payment(index, code);
            }
        }
        Ok(())
    }

    /// Is called before each of `payments`, with its `index`.
    #[inline]
    pub(super) fn prefetch_payees(&self, payments: &[Leg], index: usize) {
        if index.is_multiple_of(PREFETCH_LENGTH) {
            let payees = payments.iter().skip(index).take(PREFETCH_LENGTH).map(|payment| payment.to as usize);
            let accounts = self.state.accounts.get_storage();
            payees.clone().for_each(|id| accounts.prefetch_location(id));
            payees.for_each(|id| accounts.prefetch_record(id));
        }
    }

    pub(super) fn report_failed_payment(&mut self, index: usize, code: Code) {
        self.receipts.emit_payment_failed(index as u8, code);
        if self.receipt_index == 0 {
            self.receipt_index = code as u16;
        }
    }

    pub(super) fn settle_legs(&mut self, transaction: &Transaction, legs: &[Leg]) -> Outcome {
        require_condition(!legs.is_empty(), Code::InvalidAmount)?;
        self.state.accounts.set_savepoint();
        let savepoint = self.receipts.get_savepoint();
        for (index, leg) in (0..).zip(legs) {
            if let Err(code) = self.check_route(transaction, *leg, true) {
                self.state.accounts.revert_to_savepoint();
                self.receipts.discard_events(savepoint);
                self.receipt_index = index;
                return Err(code);
            }
            self.debit_account(leg.from, leg.amount);
            self.credit_account(leg.to, leg.amount);
        }
        Ok(())
    }

    fn check_issuance(
        &self,
        transaction: &Transaction,
        asset_id: u32,
        account_id: u32,
        amount: u64,
    ) -> Outcome<(Asset, Account)> {
        require_condition(amount != 0, Code::InvalidAmount)?;
        let asset = *self.state.assets.find_record(asset_id).ok_or(Code::UnknownAsset)?;
        let account = self.get_account(account_id)?;
        require_condition(account.asset == asset_id, Code::AssetMismatch)?;
        require_condition(transaction.has_signer(asset.issuer), Code::NotAuthorized)?;
        require_condition(!account.is_frozen(), Code::Frozen)?;
        Ok((asset, account))
    }

    pub(super) fn mint_asset(
        &mut self,
        transaction: &Transaction,
        asset_id: u32,
        account_id: u32,
        amount: u64,
    ) -> Outcome {
        let (asset, account) = self.check_issuance(transaction, asset_id, account_id, amount)?;
        self.check_credit(transaction, None, account.wallet)?;
        let supply = asset.supply.checked_add(amount).ok_or(Code::Overflow)?;
        self.state.assets.update_record(asset_id, |asset| asset.supply = supply);
        self.credit_account(account_id, amount);
        Ok(())
    }

    pub(super) fn burn_asset(
        &mut self,
        transaction: &Transaction,
        asset_id: u32,
        account_id: u32,
        amount: u64,
    ) -> Outcome {
        let (_, account) = self.check_issuance(transaction, asset_id, account_id, amount)?;
        require_condition(transaction.has_signer(account.wallet), Code::NotAuthorized)?;
        require_condition(account.get_available() >= amount, Code::InsufficientFunds)?;
        self.state.assets.update_record(asset_id, |asset| asset.supply = asset.supply.wrapping_sub(amount));
        self.debit_account(account_id, amount);
        Ok(())
    }
}
