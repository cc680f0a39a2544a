//! Builds a wallet's transactions, with its sponsor and cosigners.

use std::sync::atomic::Ordering;
use std::time::Duration;

use mesa_api::ReadOptions;
use mesa_api::methods::{GetBalance, GetWallet};
use mesa_crypto::SigningKey;
use mesa_types::block::LATEST_RULES_VERSION;
use mesa_types::transaction::MAX_SIGNERS;
use mesa_types::{Envelope, Instruction, PublicKey, ShortList, Slot, TransactionBody, WalletId};

use super::client_fields::add_client_fields;
use super::{Wallet, find_fee_account};
use crate::{ClientError, Draft, SignedTransaction};

/// Those of an exit with seven guardians.
const MAX_EXIT_FEE_UNITS: u64 = 2;

/// Another wallet that signs. Without its key, it signs a [`Draft`] elsewhere.
#[derive(Clone)]
pub(super) struct Cosigner {
    wallet: WalletId,
    key: Option<SigningKey>,
}

impl Wallet {
    /// Makes `wallet` pay the fee of each later transaction. Without its `key`, use [`Self::prepare_draft`].
    pub async fn set_sponsor(
        &mut self,
        wallet: WalletId,
        key: Option<SigningKey>,
    ) -> Result<(), ClientError> {
        let info = self.client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?.value;
        self.sponsor = Some((Cosigner { wallet, key }, find_fee_account(&info)?));
        Ok(())
    }

    /// Makes `wallet`, such as a guardian, authorize each later transaction. Without its `key`, use
    /// [`Self::prepare_draft`].
    pub fn add_cosigner(&mut self, wallet: WalletId, key: Option<SigningKey>) -> Result<(), ClientError> {
        // The sender and a sponsor also sign.
        let (count, limit) = (self.cosigners.len() + 1, MAX_SIGNERS - 2);
        if count > limit {
            return Err(ClientError::InvalidInput(format!(
                "the cosigner count is {count}, expected at most {limit}"
            )));
        }
        self.cosigners.push(Cosigner { wallet, key });
        Ok(())
    }

    /// Returns the sponsor, or else this wallet.
    pub fn get_fee_payer(&self) -> WalletId {
        self.sponsor.as_ref().map_or(self.id, |(sponsor, _)| sponsor.wallet)
    }

    /// Returns for how many transactions with `instruction` the fee payer has available funds.
    pub async fn count_affordable(&self, instruction: Instruction) -> Result<u64, ClientError> {
        let body = self.build_body(0, self.estimate_expiry_slot().await?, instruction, Some(0), |_| true);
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
        let body = self.build_body(nonce, expiry_slot, instruction, Some(0), |_| true);
        let mut draft = Draft::new(self.client.get_genesis().chain_id, body);
        for wallet in draft.list_missing_signers() {
            if let Some(key) = self.find_key(wallet) {
                draft.add_signature(wallet, key)?;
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

    fn find_key(&self, wallet: WalletId) -> Option<&SigningKey> {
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

    /// Signs the wallet's own `noop`. Equal ones have one id, or a repeated gap repair would conflict with the previous
    /// one. It omits the cosigners without a key, so that it needs no other machine.
    pub(super) fn sign_noop(&self, nonce: u64, expiry_slot: Slot) -> SignedTransaction {
        let has_key = |cosigner: &Cosigner| cosigner.key.is_some();
        // The main key can consume a trade nonce only with a revocation, and this one always fails.
        let instruction = match self.sequence.is_trade && !self.is_trade_key {
            true => Instruction::RevokeTradeKey { key: PublicKey::ZERO },
            false => Instruction::Noop,
        };
        self.sign_body(&self.build_body(nonce, expiry_slot, instruction, None, has_key))
    }

    /// [`Self::check_keys`] must have passed.
    pub(super) fn sign_instruction(
        &self,
        nonce: u64,
        expiry_slot: Slot,
        instruction: Instruction,
        reserved_count: u16,
    ) -> SignedTransaction {
        self.sign_body(&self.build_body(nonce, expiry_slot, instruction, Some(reserved_count), |_| true))
    }

    fn sign_body(&self, body: &TransactionBody) -> SignedTransaction {
        let (id, bytes) = body.encode_signed(&self.client.get_genesis().chain_id, |wallet, id| {
            self.find_key(wallet).expect("each included signer has a key").authorize_transaction(id)
        });
        SignedTransaction { id, envelope: body.envelope, bytes: bytes.into() }
    }

    /// Without a `reserved_count`, the body has no salt either.
    fn build_body(
        &self,
        nonce: u64,
        expiry_slot: Slot,
        instruction: Instruction,
        reserved_count: Option<u16>,
        is_included: impl Fn(&Cosigner) -> bool,
    ) -> TransactionBody {
        // A trade key and an unpaid exit must pay exactly the current minimum fee.
        let [first_fee, last_fee] = self.client.list_min_fees(expiry_slot);
        let is_exact =
            self.is_trade_key || instruction.is_exit() && self.lacks_increased_fee.load(Ordering::Relaxed);
        let min_fee = if is_exact { first_fee } else { first_fee.max(last_fee) };
        let sponsor = self.sponsor.as_ref().filter(|(sponsor, _)| is_included(sponsor));
        let fee_account = sponsor.map_or(self.fee_account, |(_, account)| *account);
        let envelope = Envelope { wallet: self.id, nonce, expiry_slot, fee: min_fee, fee_account };
        let cosigners = self.iter_cosigners().filter(|cosigner| is_included(cosigner));
        let cosigners = ShortList::try_from_iter(cosigners.map(|cosigner| cosigner.wallet))
            .expect("add_cosigner limits the count");
        let hold_fee =
            if matches!(instruction, Instruction::PlaceHold { .. } | Instruction::ExtendHold { .. }) {
                self.hold_fee
            } else {
                0
            };
        let mut body = TransactionBody::new(envelope, cosigners, instruction);
        body.is_sponsored = sponsor.is_some();
        if let Some(count) = reserved_count {
            add_client_fields(&mut body, count, self.client.get_options().uses_transaction_version_3);
        }
        body.envelope.fee = body.compute_required_fee(LATEST_RULES_VERSION, min_fee).max(hold_fee);
        body
    }
}
