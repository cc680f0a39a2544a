//! The acceptance check, `set_acceptance`, `accept_hold` and `reject_hold`.

use super::guardians::is_approved;
use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{CloseReason, Code, EventTag};
use crate::records::{Hold, Policy, ShortHash};
use crate::transaction::{HoldKey, Transaction};

impl Interpreter<'_> {
    fn is_accepted_by(&self, transaction: &Transaction, wallet: u32) -> bool {
        let policy = self.state.find_policy(wallet);
        let needs_guardians =
            policy.is_some_and(|policy| policy.guardian_count > 0 && policy.requires_acceptance());
        policy.is_some_and(|policy| is_approved(policy, |guardian| transaction.has_signer(guardian)))
            || (transaction.has_signer(wallet) && !needs_guardians)
    }

    /// Checks that `wallet` accepts `transaction`, if it has `requires_acceptance`.
    pub(super) fn check_required_acceptance(&self, transaction: &Transaction, wallet: u32) -> Outcome {
        let is_required = self.state.find_policy(wallet).is_some_and(Policy::requires_acceptance);
        require_condition(!is_required || self.is_accepted_by(transaction, wallet), Code::AcceptanceRequired)
    }

    /// The acceptance check. `payer` and `payee` own the debited and the credited account.
    #[inline]
    pub(super) fn check_credit(&self, transaction: &Transaction, payer: Option<u32>, payee: u32) -> Outcome {
        if !self.state.acceptance_filter.may_contain(payee) || payer == Some(payee) {
            return Ok(());
        }
        self.check_required_acceptance(transaction, payee)
    }

    pub(super) fn set_acceptance(&mut self, transaction: &Transaction, requires_acceptance: bool) -> Outcome {
        let sender = transaction.sender.wallet;
        self.check_required_acceptance(transaction, sender)?;
        self.update_policy(sender, |policy| {
            policy.set_flag(Policy::REQUIRES_ACCEPTANCE, requires_acceptance)
        })?;
        self.state.acceptance_filter.insert(sender);
        self.receipts.emit_flag(EventTag::AcceptanceSet, &[sender], requires_acceptance);
        Ok(())
    }

    /// Runs the checks common to `accept_hold` and `reject_hold`, and returns the hold and its table index.
    fn check_request(
        &self,
        transaction: &Transaction,
        key: HoldKey,
        terms_hash: ShortHash,
    ) -> Outcome<(u32, Hold)> {
        let is_accepted =
            self.get_account(key.to).is_ok_and(|account| self.is_accepted_by(transaction, account.wallet));
        require_condition(is_accepted, Code::NotAuthorized)?;
        let (index, hold) = self.find_hold(key, true)?;
        require_condition(!self.clock.has_expired(hold.get_expiry()), Code::HoldExpired)?;
        let terms = &self.state.extensions.hold_terms;
        let stored_hash = terms[terms.get_lookup().by_hold[&index] as usize].terms_hash;
        require_condition(stored_hash == terms_hash, Code::PaymentConflict)?;
        Ok((index, hold))
    }

    pub(super) fn accept_hold(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        terms_hash: ShortHash,
    ) -> Outcome {
        let (index, hold) = self.check_request(transaction, key, terms_hash)?;
        self.check_hold_accounts(key)?;
        self.close_hold(index, CloseReason::Captured);
        self.debit_account(key.from, hold.amount);
        self.credit_account(key.to, hold.amount);
        Ok(())
    }

    pub(super) fn reject_hold(
        &mut self,
        transaction: &Transaction,
        key: HoldKey,
        terms_hash: ShortHash,
        reason: [u8; 4],
    ) -> Outcome {
        let (index, hold) = self.check_request(transaction, key, terms_hash)?;
        self.close_hold(index, CloseReason::Voided);
        self.receipts.emit_hold_event(EventTag::HoldRejected, &hold, &reason);
        Ok(())
    }
}
