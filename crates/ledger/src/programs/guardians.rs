//! The parts of a policy: guardians, acceptance and the registrar's role.

use mesa_types::state::{Policy, Wallet};
use mesa_types::{Code, Event, PublicKey, RuleSet, TransactionBody, WalletId};

use super::{Context, require_condition};
use crate::state::State;

impl State {
    pub(super) fn find_policy(&self, wallet: WalletId) -> Option<Policy> {
        self.policies.find_policy(wallet)
    }

    /// Writes or appends the policy of the existing `wallet`.
    fn store_policy(&mut self, rules: &RuleSet, wallet: WalletId, policy: &Policy) -> Result<(), Code> {
        let has_capacity =
            !rules.has_capacities || self.policies.as_table().len() < self.get_limits().capacity.max_policies;
        require_condition(has_capacity || self.find_policy(wallet).is_some(), Code::CapacityExhausted)?;
        let index = self.policies.store_policy(wallet, policy);
        self.wallets.write(wallet.0, &Wallet { policy: index + 1, ..self.wallets.read(wallet.0) });
        Ok(())
    }

    /// Returns the sender's policy, or the default one, if `body` may change it.
    fn check_policy_change(&self, body: &TransactionBody) -> Result<Policy, Code> {
        let (sender, policy) =
            (body.envelope.wallet, self.find_policy(body.envelope.wallet).unwrap_or_default());
        require_condition(
            !policy.requires_acceptance() || policy.is_accepted_in(sender, body),
            Code::AcceptanceRequired,
        )?;
        Ok(policy)
    }

    pub(super) fn set_acceptance(
        &mut self,
        rules: &RuleSet,
        body: &TransactionBody,
        requires_acceptance: bool,
    ) -> Result<Event, Code> {
        let (wallet, prior) = (body.envelope.wallet, self.check_policy_change(body)?);
        self.store_policy(rules, wallet, &prior.with_flags(requires_acceptance, prior.is_registrar()))?;
        Ok(Event::AcceptanceSet { wallet, requires_acceptance })
    }

    pub(super) fn set_registrar(
        &mut self,
        rules: &RuleSet,
        wallet: WalletId,
        is_registrar: bool,
    ) -> Result<Event, Code> {
        require_condition(wallet.0 < self.wallets.len(), Code::UnknownWallet)?;
        let prior = self.find_policy(wallet).unwrap_or_default();
        self.store_policy(rules, wallet, &prior.with_flags(prior.requires_acceptance(), is_registrar))?;
        Ok(Event::RegistrarSet { wallet, is_registrar })
    }

    pub(super) fn set_guardians(
        &mut self,
        rules: &RuleSet,
        body: &TransactionBody,
        policy: &Policy,
        events: &mut Vec<Event>,
    ) -> Result<(), Code> {
        let (sender, guardians, prior) =
            (body.envelope.wallet, policy.get_guardians(), self.check_policy_change(body)?);
        require_condition(guardians.iter().all(|wallet| wallet.0 < self.wallets.len()), Code::UnknownWallet)?;
        let are_distinct = (guardians.iter().enumerate())
            .all(|(index, wallet)| *wallet != sender && !guardians[..index].contains(wallet));
        let min_threshold = usize::from(!guardians.is_empty() || policy.requires_approval());
        let is_threshold_valid = (min_threshold..=guardians.len()).contains(&policy.threshold.into());
        require_condition(are_distinct && is_threshold_valid, Code::InvalidParameter)?;
        require_condition(!policy.requires_approval() || policy.is_approved_in(body), Code::NotAuthorized)?;
        self.store_policy(
            rules,
            sender,
            &policy.with_flags(prior.requires_acceptance(), prior.is_registrar()),
        )?;
        if rules.has_guardian_events {
            for (listed, others, is_added) in
                [(prior.get_guardians(), guardians, false), (guardians, prior.get_guardians(), true)]
            {
                let changed = listed.iter().filter(|guardian| !others.contains(guardian));
                events.extend(changed.map(|&guardian| Event::GuardiansChanged {
                    wallet: sender,
                    guardian,
                    is_added,
                }));
            }
        }
        Ok(())
    }
}

impl Context<'_> {
    #[inline]
    pub(super) fn check_approvals(&self, sender: &Wallet) -> Result<(), Code> {
        let body = &self.transaction.body;
        if sender.get_policy_index().is_none() && body.cosigners.is_empty() {
            return Ok(());
        }
        let uses_trade_key = self.transaction.sender_key != sender.key;
        let unapproved = body.find_unapproved_signer(self.rules_version, uses_trade_key, |wallet| {
            self.state.find_policy(wallet)
        });
        require_condition(unapproved.is_none(), Code::ApprovalRequired)
    }

    /// Runs the acceptance check of a credit to `payee`. `payer` owns the debited account, if there is one.
    #[inline]
    pub(super) fn check_acceptance(&self, payer: Option<WalletId>, payee: WalletId) -> Result<(), Code> {
        let is_accepted = || {
            self.state
                .find_policy(payee)
                .is_some_and(|policy| policy.is_accepted_in(payee, &self.transaction.body))
        };
        require_condition(
            !self.state.policies.requires_acceptance(payee) || payer == Some(payee) || is_accepted(),
            Code::AcceptanceRequired,
        )
    }

    pub(super) fn recover_wallet(&mut self, wallet: WalletId, key: PublicKey) -> Result<(), Code> {
        require_condition(wallet.0 < self.state.wallets.len(), Code::UnknownWallet)?;
        let policy = self.state.find_policy(wallet).ok_or(Code::NotAuthorized)?;
        require_condition(policy.is_approved_in(&self.transaction.body), Code::NotAuthorized)?;
        self.rotate_key(wallet, key)?;
        self.emit_event(Event::WalletRecovered { wallet });
        Ok(())
    }
}
