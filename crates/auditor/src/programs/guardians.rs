//! `set_guardians`, `recover_wallet` and the approval that a policy requires.

use bytemuck::Zeroable;

use super::{Interpreter, Outcome, are_distinct, require_condition};
use crate::receipts::{Code, EventTag};
use crate::records::Policy;
use crate::transaction::Transaction;

pub(super) fn is_approved(policy: &Policy, is_signer: impl Fn(u32) -> bool) -> bool {
    let signer_count = policy.iter_guardians().filter(|guardian| is_signer(*guardian)).count();
    policy.threshold != 0 && signer_count >= policy.threshold.into()
}

impl Interpreter<'_> {
    pub(super) fn check_approvals(&self, transaction: &Transaction) -> Outcome {
        let sender = &transaction.sender;
        let uses_main_key = self.state.wallets.get_record(sender.wallet).key == sender.key;
        let is_signer = |wallet| match uses_main_key || self.rules.can_trade_key_approve {
            true => transaction.has_signer(wallet),
            false => transaction.has_cosigner(wallet),
        };
        let has_approvals = (transaction.cosigners.iter().chain(uses_main_key.then_some(sender)))
            .filter_map(|signer| self.state.find_policy(signer.wallet))
            .all(|policy| policy.requires_approval == 0 || is_approved(policy, is_signer));
        require_condition(has_approvals, Code::ApprovalRequired)
    }

    pub(super) fn set_guardians(
        &mut self,
        transaction: &Transaction,
        guardians: &[u32],
        threshold: u8,
        requires_approval: bool,
    ) -> Outcome {
        let (sender, wallets) = (transaction.sender.wallet, &self.state.wallets);
        self.check_required_acceptance(transaction, sender)?;
        require_condition(
            guardians.iter().all(|id| wallets.copy_record(*id).is_some()),
            Code::UnknownWallet,
        )?;
        let mut policy = Policy {
            threshold,
            guardian_count: guardians.len() as u8,
            requires_approval: requires_approval.into(),
            ..Policy::zeroed()
        };
        policy.guardians[..guardians.len()].copy_from_slice(guardians);
        let is_valid = are_distinct(guardians.iter().chain([&sender]))
            && threshold <= policy.guardian_count
            && if guardians.is_empty() { !requires_approval } else { threshold != 0 };
        require_condition(is_valid, Code::InvalidParameter)?;
        let is_signer = |wallet| transaction.has_signer(wallet);
        require_condition(!requires_approval || is_approved(&policy, is_signer), Code::NotAuthorized)?;
        let old_policy = self.update_policy(sender, |record| {
            std::mem::replace(record, Policy { flags: record.flags, ..policy })
        })?;
        if self.rules.has_guardian_events {
            for (listed, other, is_added) in [(old_policy, policy, false), (policy, old_policy, true)] {
                for guardian in
                    listed.iter_guardians().filter(|id| other.iter_guardians().all(|other| other != *id))
                {
                    self.receipts.emit_flag(EventTag::GuardiansChanged, &[sender, guardian], is_added);
                }
            }
        }
        Ok(())
    }

    /// Applies `change` to the policy of `wallet`. It first appends one if the wallet has none and the capacity allows.
    pub(super) fn update_policy<R>(
        &mut self,
        wallet: u32,
        change: impl FnOnce(&mut Policy) -> R,
    ) -> Outcome<R> {
        let mut number = self.state.wallets.get_record(wallet).policy;
        if number == 0 {
            self.check_capacity(self.state.policies.len(), |capacity| capacity.max_policies)?;
            number = self.state.policies.append_record(Policy::zeroed()) + 1;
            self.state.wallets.update_record(wallet, |record| record.policy = number);
        }
        Ok(self.state.policies.update_record(number - 1, change))
    }

    pub(super) fn recover_wallet(
        &mut self,
        transaction: &Transaction,
        wallet: u32,
        key: [u8; 32],
    ) -> Outcome {
        self.state.wallets.copy_record(wallet).ok_or(Code::UnknownWallet)?;
        let policy = self.state.find_policy(wallet);
        require_condition(
            policy.is_some_and(|policy| is_approved(policy, |wallet| transaction.has_signer(wallet))),
            Code::NotAuthorized,
        )?;
        self.rotate_key(wallet, key)?;
        self.receipts.emit_event(EventTag::WalletRecovered, &[wallet], &[]);
        Ok(())
    }
}
