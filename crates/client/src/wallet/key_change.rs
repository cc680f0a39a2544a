//! Signs a key change again when the wallet's trade key took its nonce.

use mesa_api::ReadOptions;
use mesa_api::methods::GetWallet;
use mesa_types::Transaction;
use tokio::time::Instant;

use super::{MAX_STORAGE_TIMEOUT, Wallet};
use crate::{ClientError, SignedTransaction};

const MAX_RETRY_COUNT: usize = 16;
/// A submission fills this many nonces with `noop`s within the default transaction lifetime.
const MAX_SKIPPED_NONCES: u64 = 16_384;

impl Wallet {
    /// Signs the instruction of `first` again, after it and `retry_count` retries were all `Superseded`. Returns `None`
    /// unless it is a key change, the wallet has a trade key, and `retry_count` is below 16.
    ///
    /// Every second retry skips twice as many nonces as were consumed since `first`. Leaders give the key change its
    /// nonce once the trade key reaches it, and [`Self::submit_transactions`] fills the nonces that remain.
    pub async fn sign_key_change_retry(
        &self,
        first: &SignedTransaction,
        retry_count: usize,
    ) -> Result<Option<SignedTransaction>, ClientError> {
        if retry_count >= MAX_RETRY_COUNT || Transaction::peek_key_change(&first.bytes) != Some(self.id) {
            return Ok(None);
        }
        let decoded = Transaction::decode(&first.bytes);
        let instruction =
            decoded.map_err(|error| ClientError::InvalidInput(error.to_string()))?.body.instruction;
        self.check_keys()?;
        let expiry_slot = self.estimate_expiry_slot().await?;
        let info = self.client.read(&GetWallet { wallet: self.id }, ReadOptions::CONFIRMED).await?.value;
        if info.trade_key.is_none() {
            return Ok(None);
        }
        let consumed_count = info.nonce.saturating_sub(first.envelope.nonce);
        let skipped_count = match retry_count % 2 {
            0 => consumed_count.saturating_mul(2).min(MAX_SKIPPED_NONCES),
            _ => 0,
        };
        let mut tracker = self.nonces.lock();
        tracker.observe_chain_nonce(info.nonce);
        let nonce =
            tracker.assign_nonce_ahead(skipped_count, expiry_slot, Instant::now() + MAX_STORAGE_TIMEOUT);
        let transaction = self.sign_instruction(nonce, expiry_slot, instruction, None);
        tracker.record_id(&transaction);
        Ok(Some(transaction))
    }
}
