//! The changes to policies and limits, and the first part of invariant 14: a wallet that requires acceptance is credited
//! only with it.

use bytemuck::Zeroable;

use super::payments::PaymentCheck;
use super::signers::has_guardian_quorum;
use super::{Verdict, ensure_invariant, expect_event, violate_invariant};
use crate::events::{Event, Events};
use crate::records::{Limits, Policy};
use crate::transaction::Transaction;

impl PaymentCheck<'_> {
    /// Returns an all-zero policy for a wallet that has none, and `None` if a record is missing from the excerpt.
    fn find_policy(&self, wallet: u32) -> Option<Policy> {
        match self.wallets.find_record(wallet)?.policy.checked_sub(1) {
            Some(index) => self.policies.find_record(index).copied(),
            None => Some(Policy::zeroed()),
        }
    }

    pub(super) fn is_accepted_by(&self, transaction: &Transaction, wallet: u32) -> bool {
        self.find_policy(wallet).is_some_and(|policy| {
            let may_sign_alone = policy.guardian_count == 0 || !policy.requires_acceptance();
            (may_sign_alone && transaction.has_signer(wallet))
                || has_guardian_quorum(&policy, |guardian| transaction.has_signer(guardian))
        })
    }

    fn check_required_acceptance(&self, transaction: &Transaction, wallet: u32) -> Verdict {
        let is_exempt = self.find_policy(wallet).is_some_and(|policy| !policy.requires_acceptance());
        ensure_invariant!(
            14,
            is_exempt || self.is_accepted_by(transaction, wallet),
            "wallet {wallet} did not accept the transaction"
        );
        Ok(())
    }

    /// Checks a credit to account `to` from account `from`, or by a mint.
    #[inline(always)]
    pub(super) fn check_credit(&self, transaction: &Transaction, from: Option<u32>, to: u32) -> Verdict {
        if self.execution.state.accepting_wallets.is_empty() {
            return Ok(());
        }
        let [payer, payee] = [from, Some(to)].map(|id| Some(self.accounts.find_record(id?)?.wallet));
        match payee.filter(|wallet| payer != payee && self.execution.state.accepting_wallets.contains(wallet))
        {
            Some(wallet) => self.check_required_acceptance(transaction, wallet),
            None => Ok(()),
        }
    }

    /// Returns the policy of `wallet`, which the block must have written, and appended if the wallet had none.
    fn open_policy(&mut self, wallet: u32) -> Verdict<&mut Policy> {
        let Some(mut number) = self.wallets.find_record(wallet).map(|record| record.policy) else {
            violate_invariant!(7, "wallet {wallet} does not exist");
        };
        if number == 0 {
            number = self.policies.append_record(Policy::zeroed())? + 1;
            self.wallets.get_written_record(wallet)?.policy = number;
        }
        self.policies.get_written_record(number - 1)
    }

    pub(super) fn follow_guardians(
        &mut self,
        transaction: &Transaction,
        guardians: &[u32],
        threshold: u8,
        requires_approval: bool,
        events: &mut Events,
    ) -> Verdict {
        let wallet = transaction.sender.wallet;
        self.check_required_acceptance(transaction, wallet)?;
        let policy = self.open_policy(wallet)?;
        let old_guardians = Vec::from_iter(policy.iter_guardians());
        *policy = Policy {
            threshold,
            guardian_count: guardians.len() as u8,
            requires_approval: requires_approval.into(),
            flags: policy.flags,
            guardians: std::array::from_fn(|index| guardians.get(index).copied().unwrap_or(0)),
        };
        if self.execution.block.header.get_rules().has_guardian_events {
            let removed = old_guardians.iter().filter(|id| !guardians.contains(id)).map(|id| (*id, false));
            let added = guardians.iter().filter(|id| !old_guardians.contains(id)).map(|id| (*id, true));
            for (guardian, is_added) in removed.chain(added) {
                expect_event(events, Event::GuardiansChanged { wallet, guardian, is_added })?;
            }
        }
        Ok(())
    }

    pub(super) fn follow_acceptance_flag(
        &mut self,
        transaction: &Transaction,
        requires_acceptance: bool,
        events: &mut Events,
    ) -> Verdict {
        let wallet = transaction.sender.wallet;
        self.check_required_acceptance(transaction, wallet)?;
        self.open_policy(wallet)?.set_flag(Policy::REQUIRES_ACCEPTANCE, requires_acceptance);
        expect_event(events, Event::AcceptanceSet { wallet, requires_acceptance })
    }

    pub(super) fn follow_registrar_flag(
        &mut self,
        transaction: &Transaction,
        wallet: u32,
        is_registrar: bool,
        events: &mut Events,
    ) -> Verdict {
        self.check_operator(transaction)?;
        self.open_policy(wallet)?.set_flag(Policy::IS_REGISTRAR, is_registrar);
        expect_event(events, Event::RegistrarSet { wallet, is_registrar })
    }

    /// Returns the limits record, which the block must have written, and appended if there was none.
    pub(super) fn open_limits(&mut self) -> Verdict<&mut Limits> {
        if self.limits.find_record(0).is_none() {
            self.limits.append_record(Limits::DEFAULT)?;
        }
        self.limits.get_written_record(0)
    }
}
