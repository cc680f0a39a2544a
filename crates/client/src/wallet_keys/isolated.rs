//! Confirms a wallet that a private node proves only in a state of its own (`journal/private-nonces.md`).
//!
//! Such an **isolated** proof has no siblings, and no other node knows its roots. So the validators confirm the rest of
//! the state by its hash, and the wallet's records by their own answers.

use mesa_api::methods::{GetTransactionByNonce, GetWallet};
use mesa_api::{Context, ErrorCode, ReadOptions, StateProofInfo};
use mesa_types::masked_state::MaskedState;
use mesa_types::state::StateCommitment;
use mesa_types::{FIRST_TRADE_NONCE, Hash, PublicKey, WalletId};

use super::{ProvenWallet, verify_policy_proof};
use crate::{Client, ClientError, Connection};

pub(crate) fn is_isolated(proof: &StateProofInfo, commitment: &StateCommitment) -> bool {
    commitment.accounts.root == Hash::ZERO
        && proof
            .owner
            .as_ref()
            .is_some_and(|owner| owner.path.0.as_flattened().iter().all(|node| *node == Hash::ZERO))
}

/// Returns the `stateHash` that private nodes report for the block of `proof`, if that is isolated and consistent.
pub(crate) fn compute_shared_hash(proof: &StateProofInfo, commitment: &StateCommitment) -> Option<Hash> {
    let markets_root = match &proof.policy {
        None => commitment.markets.root,
        Some(policy) => {
            verify_policy_proof(policy.clone(), policy.policy_count.checked_sub(1)?, commitment)?;
            policy.markets_root
        }
    };
    let state = MaskedState { commitment: *commitment, markets_root };
    is_isolated(proof, commitment).then(|| state.remove_wallets().compute_hash())
}

impl Client {
    /// Fails unless enough validators confirm that `wallet` has the keys and the guardians of `proven`, and had its nonces
    /// at the block of `context`.
    pub(super) async fn confirm_isolated_wallet(
        &self,
        wallet: WalletId,
        proven: &ProvenWallet,
        context: Context,
    ) -> Result<(), ClientError> {
        let options = ReadOptions::from(context.commitment).with_min_slot(context.slot);
        let confirm_wallet = |connection: Connection| async move {
            let other = self.read_checked(connection.clone(), &GetWallet { wallet }, options).await?;
            let (ProvenWallet { record, policy, trade_sequence }, info) = (proven, other.value);
            let mut is_confirmed = !info.is_hidden
                && (info.key, info.trade_key.unwrap_or(PublicKey::ZERO)) == (record.key, record.trade_key)
                && policy.is_none_or(|policy| (policy.threshold > 0).then(|| policy.into()) == info.policy)
                && trade_sequence.is_none_or(|sequence| sequence.is_granted() == info.is_trade_key_granted);
            let trade_nonces =
                trade_sequence.map(|sequence| (FIRST_TRADE_NONCE, sequence.nonce, info.trade_nonce));
            for (first_nonce, nonce, later_nonce) in
                [(0, record.nonce, info.nonce)].into_iter().chain(trade_nonces)
            {
                let is_earlier = |nonce| {
                    self.is_consumed_at(&connection, GetTransactionByNonce { wallet, nonce }, context)
                };
                is_confirmed = is_confirmed
                    && match other.context.height == context.height {
                        true => nonce == later_nonce,
                        false => {
                            (first_nonce..=later_nonce).contains(&nonce)
                                && (nonce == first_nonce || is_earlier(nonce - 1).await?)
                                && (nonce == later_nonce || !is_earlier(nonce).await?)
                        }
                    };
            }
            Ok(is_confirmed)
        };
        self.confirm_answer(&format!("the records of wallet {wallet}"), confirm_wallet).await
    }

    /// Whether the nonce of `method`, which the node has consumed, was consumed at the block of `context`.
    async fn is_consumed_at(
        &self,
        connection: &Connection,
        method: GetTransactionByNonce,
        context: Context,
    ) -> Result<bool, ClientError> {
        let options = ReadOptions::CONFIRMED.with_min_slot(context.slot);
        match self.read_checked(connection.clone(), &method, options).await {
            // The node has just reported that block's state hash, so what it has pruned is older.
            Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => Ok(true),
            response => Ok(response?.value.is_some_and(|record| record.height <= context.height)),
        }
    }
}
