//! The limits on the tables' growth, `approve_capacity`, `restrict_opening` and `set_registrar`.

use std::sync::Arc;

use super::governance::add_approval;
use super::{Interpreter, Outcome, require_condition};
use crate::receipts::{Code, EventTag};
use crate::records::{Capacity, Limits, Policy};
use crate::transaction::Transaction;
use crate::validators::{Approval, CapacityApproval};

impl Interpreter<'_> {
    /// Checks that a table with `length` records may grow. It always may before the limits applied.
    pub(super) fn check_capacity(&self, length: usize, get_maximum: impl FnOnce(Capacity) -> u32) -> Outcome {
        let maximum = get_maximum(self.state.extensions.get_limits().capacity);
        require_condition(!self.rules.has_limits || length < maximum as usize, Code::CapacityExhausted)
    }

    pub(super) fn may_open_records(&self, transaction: &Transaction) -> bool {
        let is_opener = |wallet: u32| {
            wallet == self.state.global.operator
                || self.state.find_policy(wallet).is_some_and(Policy::is_registrar)
        };
        let mut signers =
            transaction.cosigners.iter().chain([&transaction.sender]).map(|signer| signer.wallet);
        !self.rules.has_limits
            || self.state.extensions.get_limits().is_opening_restricted == 0
            || signers.any(|wallet| transaction.has_signer(wallet) && is_opener(wallet))
    }

    fn update_limits(&mut self, change: impl FnOnce(&mut Limits)) {
        let limits = &mut self.state.extensions.limits;
        if limits.is_empty() {
            limits.append_record(Limits::DEFAULT);
        }
        limits.update_record(0, change);
    }

    #[cold]
    pub(super) fn approve_capacity(
        &mut self,
        CapacityApproval { change, validator, signature }: &CapacityApproval,
    ) -> Outcome {
        let mut governance = self.copy_started_governance()?;
        require_condition(
            change.set_number == governance.set.number
                && self.state.extensions.get_limits().number.checked_add(1) == Some(change.number)
                && change.proposal_slot <= self.clock.slot
                && change.capacity.is_in_range(),
            Code::InvalidParameter,
        )?;
        let approval = Approval {
            digest: change.compute_digest(&self.state.chain_id),
            proposal_slot: change.proposal_slot,
        };
        if add_approval(&mut governance, *validator, signature, approval)? {
            self.update_limits(|limits| (limits.number, limits.capacity) = (change.number, change.capacity));
            self.receipts.emit_event(EventTag::CapacitySet, &[change.number], &[]);
        }
        self.state.governance = Some(Arc::new(governance));
        Ok(())
    }

    pub(super) fn restrict_opening(&mut self, transaction: &Transaction, is_restricted: bool) -> Outcome {
        require_condition(transaction.has_signer(self.state.global.operator), Code::NotAuthorized)?;
        self.update_limits(|limits| limits.is_opening_restricted = is_restricted.into());
        self.receipts.emit_flag(EventTag::OpeningRestricted, &[], is_restricted);
        Ok(())
    }

    pub(super) fn set_registrar(
        &mut self,
        transaction: &Transaction,
        wallet: u32,
        is_registrar: bool,
    ) -> Outcome {
        require_condition(transaction.has_signer(self.state.global.operator), Code::NotAuthorized)?;
        self.state.wallets.copy_record(wallet).ok_or(Code::UnknownWallet)?;
        self.update_policy(wallet, |policy| policy.set_flag(Policy::IS_REGISTRAR, is_registrar))?;
        self.receipts.emit_flag(EventTag::RegistrarSet, &[wallet], is_registrar);
        Ok(())
    }
}
