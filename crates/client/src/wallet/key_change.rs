//! Signs a key change again when the wallet's trade key took its nonce.

use std::time::Duration;

use mesa_api::methods::GetWallet;
use mesa_api::{Commitment, ReadOptions};
use mesa_types::{Instruction, PublicKey, Transaction};
use tokio::time::Instant;

use super::{MAX_STORAGE_TIMEOUT, Wallet};
use crate::{ClientError, Outcome, SignedTransaction};

const REVOCATION: Instruction = Instruction::SetTradeKey { key: PublicKey::ZERO };
const MAX_RETRY_COUNT: usize = 16;
/// A submission fills this many nonces with `noop`s within the default transaction lifetime.
const MAX_SKIPPED_NONCES: u64 = 16_384;
/// Those of a revocation and of the key change that follows it.
const RESERVED_FEE_COUNT: u64 = 2;
/// A revocation that skips nonces is valid for this time, plus 1 ms for each of them.
const BASE_REVOCATION_LIFETIME: Duration = Duration::from_secs(15);

impl SignedTransaction {
    /// Whether its only effect is to revoke the sender's trade key.
    pub fn is_revocation(&self) -> bool {
        Transaction::decode(&self.bytes).is_ok_and(|transaction| transaction.body.instruction == REVOCATION)
    }
}

impl Wallet {
    /// Signs the next attempt at the key change `first`, after it was `Superseded` and `retry_count` retries followed.
    /// Returns `None` unless it is a key change, the wallet has a trade key, and `retry_count` is below 16.
    ///
    /// Every second retry is a revocation that skips twice as many nonces as were consumed since `first`, but at most
    /// half as many as the fee payer can pay for. Leaders give it its nonce once the trade key reaches it, and
    /// [`Self::submit_transactions`] fills the nonces that remain. No other key change skips nonces, because it could
    /// apply after a later one. If `first` sets a key and the last retry was a revocation that applied, pass
    /// `is_revoked` to get the instruction of `first` again.
    pub async fn sign_key_change_retry(
        &self,
        first: &SignedTransaction,
        retry_count: usize,
        is_revoked: bool,
    ) -> Result<Option<SignedTransaction>, ClientError> {
        if retry_count >= MAX_RETRY_COUNT && !is_revoked
            || Transaction::peek_key_change(&first.bytes) != Some(self.id)
        {
            return Ok(None);
        }
        let decoded = Transaction::decode(&first.bytes);
        let mut instruction =
            decoded.map_err(|error| ClientError::InvalidInput(error.to_string()))?.body.instruction;
        self.check_keys()?;
        let may_skip = retry_count % 2 == 1 && !is_revoked;
        let affordable_count = if may_skip { self.count_affordable(instruction.clone()).await? } else { 0 };
        let info = self.client.read(&GetWallet { wallet: self.id }, ReadOptions::CONFIRMED).await?.value;
        if info.trade_key.is_none() && !is_revoked {
            return Ok(None);
        }
        let skipped_count = (info.nonce.saturating_sub(first.envelope.nonce).saturating_mul(2))
            .min(affordable_count.saturating_sub(RESERVED_FEE_COUNT) / 2)
            .min(MAX_SKIPPED_NONCES);
        let mut lifetime = self.client.get_options().transaction_lifetime;
        if skipped_count > 0 {
            instruction = REVOCATION;
            lifetime = lifetime.min(BASE_REVOCATION_LIFETIME + Duration::from_millis(skipped_count));
        }
        let expiry_slot = self.client.estimate_slot_after(lifetime).await?;
        let mut tracker = self.nonces.lock();
        tracker.observe_chain_nonce(info.nonce);
        let nonce =
            tracker.assign_nonce_ahead(skipped_count, expiry_slot, Instant::now() + MAX_STORAGE_TIMEOUT);
        let transaction = self.sign_instruction(nonce, expiry_slot, instruction, None);
        tracker.record_id(&transaction);
        Ok(Some(transaction))
    }

    /// Returns the outcome of the last attempt with the instruction of `first`, which was `Superseded`.
    pub(super) async fn retry_key_change(
        &self,
        first: &SignedTransaction,
        commitment: Commitment,
    ) -> Result<Outcome, ClientError> {
        let (mut outcome, mut retry_count, mut is_revoked) = (Outcome::Superseded, 0, false);
        while outcome == Outcome::Superseded
            && let Some(retry) = self.sign_key_change_retry(first, retry_count, is_revoked).await?
        {
            (retry_count, is_revoked) = (retry_count + 1, false);
            if retry.is_revocation() == first.is_revocation() {
                outcome = self.submit_transactions(&[retry], commitment).await?.remove(0);
                continue;
            }
            // The caller would take this revocation's outcome, or its id in an error, for that of the new key.
            match self.submit_transactions(&[retry], Commitment::Confirmed).await.as_deref() {
                Ok([Outcome::Superseded]) => {}
                Ok([revocation]) if revocation.get_applied().is_some() => is_revoked = true,
                _ => break,
            }
        }
        Ok(outcome)
    }
}
