//! Revokes a trade key in the nonce sequence that the key cannot use.

use mesa_api::{Commitment, ReadOptions};
use mesa_types::sequence::TRADE_NONCE_RULES_VERSION;
use mesa_types::{Instruction, PublicKey};

use super::Wallet;
use crate::{ClientError, Outcome};

/// It removes any trade key under every rules version, but needs its fee and a wallet nonce.
const CLEAR_TRADE_KEY: Instruction = Instruction::SetTradeKey { key: PublicKey::ZERO };

/// How to revoke a wallet's trade key.
pub struct Revocation {
    /// The instruction to sign.
    pub instruction: Instruction,
    /// Present if the trade key shares the wallet nonces. It has the same signers, and signs with a trade nonce.
    pub trade_signer: Option<Wallet>,
}

impl Wallet {
    /// Revokes the trade key. From rules version 5, the key can neither take the revocation's nonce nor stop it by
    /// spending the fee funds.
    pub async fn revoke_trade_key(&self, commitment: Commitment) -> Result<Outcome, ClientError> {
        let Revocation { instruction, trade_signer } = self.prepare_revocation().await?;
        trade_signer.as_ref().unwrap_or(self).execute_once(instruction, commitment).await
    }

    /// Returns what [`Self::revoke_trade_key`] executes, for a caller that stores the transaction or writes a draft.
    pub async fn prepare_revocation(&self) -> Result<Revocation, ClientError> {
        let info = self.client.read_signing_wallet(self.id, None).await?;
        let has_trade_nonces = info.is_trade_key_granted
            || self.client.get_verified_rules_version(TRADE_NONCE_RULES_VERSION).await?
                >= TRADE_NONCE_RULES_VERSION;
        Ok(match info.trade_key.filter(|_| has_trade_nonces) {
            Some(key) => Revocation {
                instruction: Instruction::RevokeTradeKey { key },
                trade_signer: match info.is_trade_key_granted {
                    true => None,
                    false => Some(self.copy_for_sequence(true).await?),
                },
            },
            None => Revocation { instruction: CLEAR_TRADE_KEY, trade_signer: None },
        })
    }

    /// Handles a superseded `key_change`: revokes a trade key that shares the wallet nonces, and signs it once more.
    pub(super) async fn repeat_key_change(
        &self,
        key_change: Instruction,
        commitment: Commitment,
    ) -> Result<Outcome, ClientError> {
        let Revocation { instruction, trade_signer: Some(signer) } = self.prepare_revocation().await? else {
            return Ok(Outcome::Superseded);
        };
        if [&CLEAR_TRADE_KEY, &instruction].contains(&&key_change) {
            return signer.execute_once(instruction, commitment).await;
        } else if matches!(key_change, Instruction::RevokeTradeKey { .. }) {
            // It names another key.
            return Ok(Outcome::Superseded);
        }
        // Each other result would conceal the revocation.
        let build_error = |cause: &dyn ToString| ClientError::KeyChangeIncomplete(cause.to_string());
        let revocation = signer.execute_once(instruction, Commitment::Confirmed).await;
        let revocation = revocation.map_err(|error| build_error(&error))?;
        let slot = revocation.get_applied().ok_or_else(|| build_error(&revocation))?.slot;
        let repeat = async {
            self.refresh_nonce(ReadOptions::CONFIRMED.with_min_slot(slot)).await?;
            self.execute_once(key_change, commitment).await
        };
        match repeat.await {
            Ok(outcome) if outcome.get_applied().is_some() => Ok(outcome),
            Ok(outcome) => Err(build_error(&outcome)),
            Err(ClientError::OutcomeUnknown { id, last_status }) => Err(ClientError::OutcomeUnknown {
                id,
                last_status: format!("{last_status}; the trade key is revoked"),
            }),
            Err(error) => Err(build_error(&error)),
        }
    }
}
