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
/// The limit once a retry has revoked the trade key, which leaves the wallet without one until the new key is set.
const MAX_RETRY_COUNT_AFTER_REVOCATION: usize = 2 * MAX_RETRY_COUNT;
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
    /// apply after a later one. If `first` sets a key and any retry was a revocation that applied, pass
    /// `is_revoked` to get the instruction of `first` again, without a trade key and up to a `retry_count` of 32.
    pub async fn sign_key_change_retry(
        &self,
        first: &SignedTransaction,
        retry_count: usize,
        is_revoked: bool,
    ) -> Result<Option<SignedTransaction>, ClientError> {
        let max_retry_count = if is_revoked { MAX_RETRY_COUNT_AFTER_REVOCATION } else { MAX_RETRY_COUNT };
        if retry_count >= max_retry_count || Transaction::peek_key_change(&first.bytes) != Some(self.id) {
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
        for retry_count in 0.. {
            let Some(retry) = self.sign_key_change_retry(first, retry_count, false).await? else { break };
            if retry.is_revocation() == first.is_revocation() {
                match self.submit_transactions(&[retry], commitment).await?.remove(0) {
                    Outcome::Superseded => continue,
                    outcome => return Ok(outcome),
                }
            }
            // The caller would take this revocation's outcome, or `OutcomeUnknown` with its id, for that of the new key.
            let id = retry.id;
            let cause = match self.submit_transactions(&[retry], Commitment::Confirmed).await {
                Ok(outcomes) if outcomes[0] == Outcome::Superseded => continue,
                Ok(outcomes) if outcomes[0].get_applied().is_some() => {
                    return self.set_key_after_revocation(first, retry_count + 1, commitment).await;
                }
                Ok(outcomes) => outcomes[0].to_string(),
                Err(error) => error.to_string(),
            };
            return Err(ClientError::KeyChangeIncomplete(format!("revocation {id}: {cause}")));
        }
        Ok(Outcome::Superseded)
    }

    /// Repeats the instruction of `first` until it applies. Each other outcome would conceal the revocation.
    async fn set_key_after_revocation(
        &self,
        first: &SignedTransaction,
        mut retry_count: usize,
        commitment: Commitment,
    ) -> Result<Outcome, ClientError> {
        let build_error = |cause: String| {
            ClientError::KeyChangeIncomplete(format!("the revocation applied; the key change: {cause}"))
        };
        let mut outcome = Outcome::Superseded;
        while outcome == Outcome::Superseded {
            let retry = self.sign_key_change_retry(first, retry_count, true).await;
            let Some(retry) = retry.map_err(|error| build_error(error.to_string()))? else { break };
            retry_count += 1;
            outcome = match self.submit_transactions(&[retry], commitment).await {
                Ok(mut outcomes) => outcomes.remove(0),
                Err(ClientError::OutcomeUnknown { id, last_status }) => {
                    let last_status = format!("{last_status}; the trade key is revoked");
                    return Err(ClientError::OutcomeUnknown { id, last_status });
                }
                Err(error) => return Err(error),
            };
        }
        if outcome.get_applied().is_some() { Ok(outcome) } else { Err(build_error(outcome.to_string())) }
    }
}
