//! Who authorizes a transaction, guardians, and freezing.

use mesa_api::{AccountInfo, EventInfo, PolicyInfo};
use mesa_types::{AccountId, AssetId, Code, PublicKey, TransactionBody, WalletId};

use super::{State, require_condition};

/// Whether `wallet` signs `body` other than as its sponsor.
pub fn is_signer(body: &TransactionBody, wallet: WalletId) -> bool {
    body.envelope.wallet == wallet || body.cosigners[usize::from(body.is_sponsored)..].contains(&wallet)
}

impl State {
    fn is_approved(&self, body: &TransactionBody, wallet: WalletId) -> bool {
        self.policies.get(&wallet).is_some_and(|policy| {
            let signer_count = policy.guardians.iter().filter(|guardian| is_signer(body, **guardian)).count();
            policy.threshold > 0 && signer_count >= usize::from(policy.threshold)
        })
    }

    pub(super) fn check_approvals(&self, body: &TransactionBody) -> Result<(), Code> {
        let is_permitted = |wallet| {
            self.policies.get(&wallet).is_none_or(|policy| !policy.requires_approval)
                || self.is_approved(body, wallet)
        };
        require_condition(body.iter_signers().all(is_permitted), Code::ApprovalRequired)
    }

    pub(super) fn set_policy(&mut self, wallet: WalletId, policy: PolicyInfo) {
        let new = policy.guardians.clone();
        let old = self.policies.insert(wallet, policy).map_or(Vec::new(), |policy| policy.guardians);
        for (guardians, others, is_added) in [(&old, &new, false), (&new, &old, true)] {
            let changed =
                guardians.iter().filter(|guardian| self.rules_version >= 7 && !others.contains(guardian));
            self.events.extend(changed.map(|&guardian| EventInfo::GuardiansChanged {
                wallet,
                guardian,
                is_added,
            }));
        }
    }

    pub(super) fn replace_key(&mut self, wallet: WalletId, key: PublicKey) {
        self.replaced_keys.insert(wallet, key);
        self.set_trade_key(wallet, PublicKey::ZERO, false);
    }

    pub(super) fn set_trade_key(&mut self, wallet: WalletId, key: PublicKey, is_granted: bool) {
        self.trade_keys.insert(wallet, key);
        self.granting_wallets.remove(&wallet);
        self.granting_wallets.extend(is_granted.then_some(wallet));
    }

    pub(super) fn revoke_trade_key(&mut self, wallet: WalletId, key: PublicKey) -> Result<(), Code> {
        require_condition(
            key != PublicKey::ZERO && self.trade_keys.get(&wallet) == Some(&key),
            Code::InvalidKey,
        )?;
        self.set_trade_key(wallet, PublicKey::ZERO, false);
        Ok(())
    }

    pub(super) fn recover_wallet(
        &mut self,
        body: &TransactionBody,
        wallet: WalletId,
        key: PublicKey,
    ) -> Result<(), Code> {
        require_condition(self.is_approved(body, wallet), Code::NotAuthorized)?;
        self.replace_key(wallet, key);
        self.events.push(EventInfo::WalletRecovered { wallet });
        Ok(())
    }

    fn check_issuer(&self, body: &TransactionBody) -> Result<(), Code> {
        require_condition(
            self.freezing_issuer.is_some_and(|issuer| is_signer(body, issuer)),
            Code::NotAuthorized,
        )
    }

    pub(super) fn check_unfrozen(&self, accounts: &[AccountId]) -> Result<(), Code> {
        let is_frozen =
            self.accounts.iter().any(|account| account.is_frozen && accounts.contains(&account.id));
        require_condition(!is_frozen, Code::Frozen)
    }

    pub(super) fn freeze_account(
        &mut self,
        body: &TransactionBody,
        account: AccountId,
        is_frozen: bool,
    ) -> Result<(), Code> {
        self.check_issuer(body)?;
        self.get_account(account)?.is_frozen = is_frozen;
        self.events.push(EventInfo::AccountFrozen { account, is_frozen });
        Ok(())
    }

    pub(super) fn freeze_wallet(
        &mut self,
        body: &TransactionBody,
        account: AccountId,
        is_frozen: bool,
    ) -> Result<(), Code> {
        self.freeze_account(body, account, is_frozen)?;
        let AccountInfo { wallet, asset, .. } = *self.get_account(account)?;
        if self.book.get_seat(wallet).is_ok() {
            self.freeze_seat(body, wallet, asset, is_frozen)?;
        }
        Ok(())
    }

    pub(super) fn freeze_seat(
        &mut self,
        body: &TransactionBody,
        wallet: WalletId,
        asset: AssetId,
        is_frozen: bool,
    ) -> Result<(), Code> {
        self.check_issuer(body)?;
        self.book.get_seat(wallet)?.is_frozen[usize::from(asset == self.market.quote_asset)] = is_frozen;
        self.events.push(EventInfo::SeatFrozen { market: self.market.id, wallet, asset, is_frozen });
        if is_frozen {
            self.remove_orders(wallet, &[], "frozen");
        }
        Ok(())
    }
}
