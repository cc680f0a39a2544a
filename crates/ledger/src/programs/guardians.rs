//! Key recovery, and wallets that require their guardians' approval.

use mesa_types::state::{Policy, Wallet};
use mesa_types::{Code, Event, PublicKey, TransactionBody, WalletId};

use super::{Context, require_condition};
use crate::state::State;

impl State {
    /// `wallet` exists.
    fn get_policy(&self, wallet: WalletId) -> Option<Policy> {
        self.policies.as_table().get(self.wallets.read(wallet.0).get_policy_index()?)
    }

    pub(super) fn set_guardians(&mut self, body: &TransactionBody, policy: &Policy) -> Result<(), Code> {
        let (sender, guardians) = (body.envelope.wallet, policy.get_guardians());
        require_condition(guardians.iter().all(|wallet| wallet.0 < self.wallets.len()), Code::UnknownWallet)?;
        let are_distinct = (guardians.iter().enumerate())
            .all(|(index, wallet)| *wallet != sender && !guardians[..index].contains(wallet));
        let min_threshold = usize::from(!guardians.is_empty() || policy.requires_approval());
        let is_threshold_valid = (min_threshold..=guardians.len()).contains(&policy.threshold.into());
        require_condition(are_distinct && is_threshold_valid, Code::InvalidParameter)?;
        require_condition(!policy.requires_approval() || policy.is_approved_in(body), Code::NotAuthorized)?;
        let wallet = self.wallets.read(sender.0);
        let index = self.policies.store_record(wallet.get_policy_index(), policy);
        self.wallets.write(sender.0, &Wallet { policy: index + 1, ..wallet });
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
            self.state.get_policy(wallet)
        });
        require_condition(unapproved.is_none(), Code::ApprovalRequired)
    }

    pub(super) fn recover_wallet(&mut self, wallet: WalletId, key: PublicKey) -> Result<(), Code> {
        require_condition(wallet.0 < self.state.wallets.len(), Code::UnknownWallet)?;
        let policy = self.state.get_policy(wallet).ok_or(Code::NotAuthorized)?;
        require_condition(policy.is_approved_in(&self.transaction.body), Code::NotAuthorized)?;
        self.rotate_key(wallet, key)?;
        self.emit_event(Event::WalletRecovered { wallet });
        Ok(())
    }
}
