//! Builds a wallet's transactions, with its sponsor and cosigners.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use mesa_api::ReadOptions;
use mesa_api::methods::GetBalance;
use mesa_crypto::SigningKey;
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::transaction::MAX_SIGNERS;
use mesa_types::{
    AssetId, Envelope, Instruction, PublicKey, ShortList, Slot, TransactionBody, TransactionId, WalletId,
};

use super::Wallet;
use super::client_fields::add_salt_field;
use crate::{ClientError, Draft, SignedTransaction, Signer, authorize_transactions};

/// Those of an exit with seven guardians.
const MAX_EXIT_FEE_UNITS: u64 = 2;

/// Another wallet that signs. Without its key, it signs a [`Draft`] elsewhere.
#[derive(Clone)]
pub(super) struct Cosigner {
    wallet: WalletId,
    key: Option<Arc<dyn Signer>>,
}

impl Wallet {
    /// Makes `wallet` pay the fee of each later transaction. Without its `key`, use [`Self::prepare_draft`].
    pub async fn set_sponsor(
        &mut self,
        wallet: WalletId,
        key: Option<SigningKey>,
    ) -> Result<(), ClientError> {
        self.set_sponsor_with_signer(wallet, key.map(|key| Arc::new(key) as _)).await
    }

    /// Like [`Self::set_sponsor`] for any [`Signer`].
    pub async fn set_sponsor_with_signer(
        &mut self,
        wallet: WalletId,
        key: Option<Arc<dyn Signer>>,
    ) -> Result<(), ClientError> {
        key.as_deref().inspect(|key| _ = self.client.add_signer_key(*key, wallet));
        let account = self.client.read_verified_account(wallet, AssetId::FEE, ReadOptions::CONFIRMED).await?;
        self.sponsor = Some((Cosigner { wallet, key }, account.id));
        Ok(())
    }

    /// Makes `wallet`, such as a guardian, authorize each later transaction. Without its `key`, use
    /// [`Self::prepare_draft`].
    pub fn add_cosigner(&mut self, wallet: WalletId, key: Option<SigningKey>) -> Result<(), ClientError> {
        self.add_cosigner_with_signer(wallet, key.map(|key| Arc::new(key) as _))
    }

    /// Like [`Self::add_cosigner`] for any [`Signer`].
    pub fn add_cosigner_with_signer(
        &mut self,
        wallet: WalletId,
        key: Option<Arc<dyn Signer>>,
    ) -> Result<(), ClientError> {
        // The sender and a sponsor also sign.
        let (count, limit) = (self.cosigners.len() + 1, MAX_SIGNERS - 2);
        if count > limit {
            return Err(ClientError::InvalidInput(format!(
                "the cosigner count is {count}, expected at most {limit}"
            )));
        }
        key.as_deref().inspect(|key| _ = self.client.add_signer_key(*key, wallet));
        self.cosigners.push(Cosigner { wallet, key });
        Ok(())
    }

    /// Returns the sponsor, or else this wallet.
    pub fn get_fee_payer(&self) -> WalletId {
        self.sponsor.as_ref().map_or(self.id, |(sponsor, _)| sponsor.wallet)
    }

    /// Returns the fee that `instruction` would pay now. It signs nothing.
    pub async fn estimate_fee(&self, instruction: Instruction) -> Result<u64, ClientError> {
        Ok(self.build_body(0, self.estimate_expiry_slot().await?, instruction, true, |_| true).envelope.fee)
    }

    /// Returns for how many transactions with `instruction` the fee payer has available funds.
    pub async fn count_affordable(&self, instruction: Instruction) -> Result<u64, ClientError> {
        let body = self.build_body(0, self.estimate_expiry_slot().await?, instruction, true, |_| true);
        let Envelope { fee, fee_account: account, .. } = body.envelope;
        let funds = self.client.read(&GetBalance { account }, ReadOptions::CONFIRMED).await?.value;
        Ok(funds.balance.saturating_sub(funds.held).checked_div(fee).unwrap_or(u64::MAX))
    }

    /// Signs `instruction` with the keys that this wallet has. The draft takes the chain's next nonce, so the wallet's
    /// next transaction voids it.
    pub async fn prepare_draft(
        &self,
        instruction: Instruction,
        lifetime: Duration,
    ) -> Result<Draft, ClientError> {
        let expiry_slot = self.client.estimate_slot_after(lifetime).await?;
        self.check_exit_funds(std::slice::from_ref(&instruction), expiry_slot).await?;
        let chain_nonce = self.refresh_nonce(ReadOptions::CONFIRMED).await?.value;
        // The validator that answered may lag behind an outcome that another one reported.
        let nonce = chain_nonce.max(self.nonces.lock().get_outcome_nonce());
        let body = self.build_body(nonce, expiry_slot, instruction, true, |_| true);
        let mut draft = Draft::new(self.client.get_genesis().chain_id, body);
        for wallet in draft.list_missing_signers() {
            if let Some(key) = self.find_key(wallet) {
                draft.request_signature(wallet, key).await?;
            }
        }
        Ok(draft)
    }

    /// Before a fee increase, records whether an exit needs the current fee, which can go unpaid.
    pub(super) async fn check_exit_funds(
        &self,
        instructions: &[Instruction],
        expiry_slot: Slot,
    ) -> Result<(), ClientError> {
        let [first_fee, last_fee] = self.client.list_min_fees(expiry_slot);
        if first_fee < last_fee && instructions.iter().any(Instruction::is_exit) {
            let account = self.sponsor.as_ref().map_or(self.fee_account, |(_, account)| *account);
            let funds = self.client.read(&GetBalance { account }, ReadOptions::CONFIRMED).await?.value;
            let max_fees = last_fee.saturating_mul(MAX_EXIT_FEE_UNITS * instructions.len() as u64);
            self.lacks_increased_fee.store(funds.balance - funds.held < max_fees, Ordering::Relaxed);
        }
        Ok(())
    }

    /// The sponsor is first.
    fn iter_cosigners(&self) -> impl Iterator<Item = &Cosigner> {
        self.sponsor.iter().map(|(sponsor, _)| sponsor).chain(&self.cosigners)
    }

    fn find_key(&self, wallet: WalletId) -> Option<&Arc<dyn Signer>> {
        if wallet == self.id {
            return Some(&self.key);
        }
        self.iter_cosigners()
            .filter(|cosigner| cosigner.wallet == wallet)
            .find_map(|cosigner| cosigner.key.as_ref())
    }

    pub(super) fn check_keys(&self) -> Result<(), ClientError> {
        let Some(Cosigner { wallet, .. }) = self.iter_cosigners().find(|cosigner| cosigner.key.is_none())
        else {
            return Ok(());
        };
        Err(ClientError::InvalidInput(format!(
            "wallet {wallet} must sign too; pass its key, or prepare a draft"
        )))
    }

    /// Signs `noop`s for the ascending nonces that `list_nonces` returns both before and after the signer has run.
    pub(super) async fn sign_noops(
        &self,
        list_nonces: impl Fn() -> Vec<u64>,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let (nonces, lifetime) = (list_nonces(), self.client.get_options().transaction_lifetime);
        let build_bodies =
            |expiry_slot| nonces.iter().map(|nonce| self.build_noop(*nonce, expiry_slot)).collect();
        let mut noops = self.sign_before_expiry(nonces.len(), lifetime, build_bodies).await?;
        let nonces = list_nonces();
        noops.retain(|noop| nonces.binary_search(&noop.envelope.nonce).is_ok());
        Ok(noops)
    }

    /// Builds the wallet's own `noop`. Equal ones have one id, or a repeated gap repair would conflict with the previous
    /// one. It omits the cosigners without a key, so that it needs no other machine.
    pub(super) fn build_noop(&self, nonce: u64, expiry_slot: Slot) -> TransactionBody {
        let has_key = |cosigner: &Cosigner| cosigner.key.is_some();
        // The main key can consume a trade nonce only with a revocation, and this one always fails.
        let instruction = match self.sequence.is_trade() && !self.is_trade_key {
            true => Instruction::RevokeTradeKey { key: PublicKey::ZERO },
            false => Instruction::Noop,
        };
        self.build_body(nonce, expiry_slot, instruction, false, has_key)
    }

    pub(super) fn compute_id(&self, body: &TransactionBody) -> TransactionId {
        TransactionId(self.client.get_genesis().chain_id.hash_keyed(&body.encode()))
    }

    /// Calls each signer once. All `bodies` have the same signers, whose keys this wallet has.
    pub(super) async fn sign_bodies(
        &self,
        bodies: Vec<TransactionBody>,
    ) -> Result<Vec<SignedTransaction>, ClientError> {
        let ids = Vec::from_iter(bodies.iter().map(|body| self.compute_id(body)));
        let mut calls = Vec::new();
        for wallet in bodies.first().into_iter().flat_map(TransactionBody::iter_signers) {
            calls.push(authorize_transactions(
                self.find_key(wallet).expect("each included signer has a key"),
                &ids,
            ));
        }
        let authorizations = futures_util::future::try_join_all(calls).await?;
        let transactions = bodies.iter().enumerate().map(|(index, body)| {
            let mut lists = authorizations.iter();
            let (id, bytes) = body.encode_signed(&self.client.get_genesis().chain_id, |_, _| {
                lists.next().expect("each signer has a list")[index]
            });
            SignedTransaction { id, envelope: body.envelope, bytes: bytes.into() }
        });
        Ok(transactions.collect())
    }

    pub(super) fn build_body(
        &self,
        nonce: u64,
        expiry_slot: Slot,
        instruction: Instruction,
        has_salt: bool,
        is_included: impl Fn(&Cosigner) -> bool,
    ) -> TransactionBody {
        // A trade key and an unpaid exit must pay exactly the current minimum fee.
        let [first_fee, last_fee] = self.client.list_min_fees(expiry_slot);
        let is_exact =
            self.is_trade_key || instruction.is_exit() && self.lacks_increased_fee.load(Ordering::Relaxed);
        let min_fee = if is_exact { first_fee } else { first_fee.max(last_fee) };
        let sponsor = self.sponsor.as_ref().filter(|(sponsor, _)| is_included(sponsor));
        let fee_account = sponsor.map_or(self.fee_account, |(_, account)| *account);
        let envelope =
            Envelope { wallet: self.id, nonce, expiry: expiry_slot.into(), fee: min_fee, fee_account };
        let cosigners = self.iter_cosigners().filter(|cosigner| is_included(cosigner));
        let cosigners = ShortList::try_from_iter(cosigners.map(|cosigner| cosigner.wallet))
            .expect("add_cosigner limits the count");
        let hold_fee = if matches!(
            instruction,
            Instruction::PlaceHold { .. }
                | Instruction::ExtendHold { .. }
                | Instruction::PlaceTimedHold { .. }
                | Instruction::ExtendTimedHold { .. }
                | Instruction::RequestAcceptance { .. }
        ) {
            self.hold_fee
        } else {
            0
        };
        let mut body = TransactionBody::new(envelope, cosigners, instruction);
        body.is_sponsored = sponsor.is_some();
        if has_salt {
            add_salt_field(&mut body, self.client.get_options().uses_transaction_version_3);
        }
        body.envelope.fee = body.compute_required_fee(LATEST_RULES_VERSION, min_fee).max(hold_fee);
        body
    }
}
