//! Proves who controls a wallet: its keys and its guardians.

pub(crate) mod isolated;

use futures_util::future::try_join;
use mesa_api::methods::GetWallet;
use mesa_api::{ErrorCode, PolicyProofInfo, ReadOptions, Response, RpcError, WalletInfo};
use mesa_types::sequence::TradeSequence;
use mesa_types::state::{Policy, PolicyProof, StateCommitment, Wallet};
use mesa_types::{AccountId, AssetId, Hash, PublicKey, WalletId};

use crate::access::MAX_KEYRING_KEYS;
use crate::proof::{find_account, require_condition};
use crate::{Client, ClientError, Connection};

/// A wallet's records in one proven state.
pub(crate) struct ProvenWallet {
    pub record: Wallet,
    /// Without guardians, its `threshold` is 0. `None` if the wallet has a policy whose proof the node omits.
    pub policy: Option<Policy>,
    /// `None` if the node shows none, which has no proof.
    pub trade_sequence: Option<TradeSequence>,
}

/// Returns the policy of `proof` if `commitment` has it at `index`.
fn verify_policy_proof(proof: PolicyProofInfo, index: u32, commitment: &StateCommitment) -> Option<Policy> {
    let PolicyProofInfo { record, path, policy_count, markets_root } = proof;
    let policy = bytemuck::try_pod_read_unaligned(&record.0).ok()?;
    PolicyProof { policy, path, policy_count, markets_root }
        .verify_inclusion(index, commitment)
        .then_some(policy)
}

/// Fails unless a given `key` is the `main_key` or the `trade_key` of `wallet`.
fn check_signing_key(
    wallet: WalletId,
    key: Option<PublicKey>,
    main_key: PublicKey,
    trade_key: Option<PublicKey>,
) -> Result<(), RpcError> {
    let Some(key) = key.filter(|key| *key != main_key && Some(*key) != trade_key) else { return Ok(()) };
    Err(RpcError::from_values(
        ErrorCode::UnauthorizedKey,
        &format!("the key for wallet {wallet}"),
        key,
        "",
        main_key,
    ))
}

impl Client {
    /// Reads `wallet`, and proves its key, its trade key and its guardians. If the node omits the proof of the
    /// guardians, they need [`Self::confirm_by_stake`]. No proof shows that a state is recent, so a second validator,
    /// if one is listed and answers, must report the same keys and guardians.
    pub async fn get_verified_wallet(&self, wallet: WalletId) -> Result<WalletInfo, ClientError> {
        let (index, (Response { context, value: info }, has_proven_policy)) =
            self.retry_verified_race(|connection| self.read_proven_keys(connection, wallet)).await?;
        let options = ReadOptions::CONFIRMED.with_min_slot(context.slot);
        let confirm_wallet = async |connection| {
            let other = self.read_checked(connection, &GetWallet { wallet }, options).await?.value;
            Ok((other.key, other.trade_key, &other.policy) == (info.key, info.trade_key, &info.policy))
        };
        if let Some((_, connection)) = self.find_second_validator(index, false).await
            && let Ok(false) = confirm_wallet(connection).await
        {
            let message = format!("two validators report different guardians or keys of wallet {wallet}");
            return Err(ClientError::InvalidResponse(message));
        }
        if !has_proven_policy {
            self.confirm_by_stake(&format!("the guardians of wallet {wallet}"), confirm_wallet).await?;
        }
        Ok(info)
    }

    /// Returns the key and the trade key of `wallet` in a proven state, which need not be recent. If a private node
    /// withholds that proof, other nodes confirm them.
    pub async fn get_verified_keys(
        &self,
        wallet: WalletId,
    ) -> Result<(PublicKey, Option<PublicKey>), ClientError> {
        let get_keys = |state: &Response<WalletInfo>| (state.value.key, state.value.trade_key);
        let read_keys = |connection: Connection| async move {
            match self.read_proven_keys(connection.clone(), wallet).await {
                Err(error) if self.is_withheld(&error) => {}
                result => return result.map(|(state, _)| get_keys(&state)),
            }
            let state = &self.read_checked(connection, &GetWallet { wallet }, ReadOptions::CONFIRMED).await?;
            let confirm_keys = |connection| async move {
                let options = ReadOptions::CONFIRMED.with_min_slot(state.context.slot);
                Ok(get_keys(&self.read_checked(connection, &GetWallet { wallet }, options).await?)
                    == get_keys(state))
            };
            let subject = format!("the keys of wallet {wallet}");
            Box::pin(self.confirm_answer(&subject, confirm_keys)).await.map(|()| get_keys(state))
        };
        self.retry_verified_call(read_keys).await
    }

    /// Returns `wallet` with proven keys, nonces and fee account, and fails unless a given `key` is its key or its trade key.
    pub(crate) async fn read_signing_wallet(
        &self,
        wallet: WalletId,
        key: Option<PublicKey>,
    ) -> Result<WalletInfo, ClientError> {
        let read_wallet = |connection: Connection| async move {
            let state =
                self.read_checked(connection.clone(), &GetWallet { wallet }, ReadOptions::CONFIRMED).await?;
            if state.value.is_hidden {
                check_signing_key(wallet, key, state.value.key, state.value.trade_key)?;
                let message = format!(
                    "this node is private, and hides the nonces of wallet {wallet}; add its key, its trade key or a \
                     guardian's key to the client, which holds up to {MAX_KEYRING_KEYS} access keys"
                );
                return Err(RpcError::new(ErrorCode::Forbidden, message).into());
            }
            let account = find_account(&state.value, AssetId::FEE)?.id;
            let options = ReadOptions::CONFIRMED.with_min_slot(state.context.slot);
            let (proven, _) = Box::pin(try_join(
                self.read_proven_wallet(&connection, wallet, account, options),
                self.prove_wallet_account(&connection, &state, AssetId::FEE),
            ))
            .await?;
            let ProvenWallet { record, trade_sequence, .. } = proven.value;
            let trade_key = (record.trade_key != PublicKey::ZERO).then_some(record.trade_key);
            check_signing_key(wallet, key, record.key, trade_key)?;
            let sequence = trade_sequence.unwrap_or(TradeSequence::new(wallet));
            Ok(WalletInfo {
                key: record.key,
                trade_key,
                is_trade_key_granted: sequence.is_granted(),
                nonce: record.nonce,
                trade_nonce: sequence.nonce,
                is_hidden: false,
                ..state.value
            })
        };
        // Without a trade sequence, a trade key appears to share the wallet nonces. The main key does not depend on that.
        let is_complete = |info: &WalletInfo| {
            info.trade_key.is_none() || info.is_trade_key_granted || key == Some(info.key)
        };
        Box::pin(self.retry_until_complete(read_wallet, is_complete)).await
    }

    /// Also returns whether the proof covers the guardians.
    async fn read_proven_keys(
        &self,
        connection: Connection,
        wallet: WalletId,
    ) -> Result<(Response<WalletInfo>, bool), ClientError> {
        let state =
            self.read_checked(connection.clone(), &GetWallet { wallet }, ReadOptions::CONFIRMED).await?;
        let (info, options) = (&state.value, ReadOptions::CONFIRMED.with_min_slot(state.context.slot));
        if info.is_hidden {
            let message = format!("this node is private, and hides the guardians of wallet {wallet}");
            return Err(RpcError::new(ErrorCode::Forbidden, message).into());
        }
        let error = || ClientError::InvalidResponse(format!("wallet {wallet} has no account"));
        let account = info.accounts.first().ok_or_else(error)?.id;
        let ProvenWallet { record, policy, .. } =
            self.read_proven_wallet(&connection, wallet, account, options).await?.value;
        // The proof may show a later state, whose keys must not be combined with the earlier guardians.
        require_condition(
            (info.key, info.trade_key.unwrap_or(PublicKey::ZERO)) == (record.key, record.trade_key)
                && policy.is_none_or(|policy| (policy.threshold > 0).then(|| policy.into()) == info.policy),
            "the wallet's keys or guardians differ from the proven ones, or have just changed",
        )?;
        Ok((state, policy.is_some()))
    }

    /// Returns the records of `wallet`, which owns `account`, in a proven state that satisfies `options`.
    pub(crate) async fn read_proven_wallet(
        &self,
        connection: &Connection,
        wallet: WalletId,
        account: AccountId,
        options: ReadOptions,
    ) -> Result<Response<ProvenWallet>, ClientError> {
        let (context, proof, commitment) = self.read_account_proof(connection, account, options).await?;
        let is_isolated = isolated::is_isolated(&proof, &commitment);
        let record = proof.owner.and_then(|owner| {
            let leaf = Hash::digest(&[&owner.record.0, &[0; 128 - size_of::<Wallet>()]]);
            let record = bytemuck::try_pod_read_unaligned::<Wallet>(&owner.record.0).ok();
            record.filter(|_| owner.path.compute_root(wallet.0, leaf) == commitment.wallets.root)
        });
        let build_error = |subject| {
            ClientError::InvalidProof(format!(
                "the proof of account {account} does not show the {subject} of wallet {wallet}"
            ))
        };
        let record = record.ok_or_else(|| build_error("record"))?;
        let policy = match (record.get_policy_index(), proof.policy) {
            (None, _) => Some(Policy::default()),
            (Some(_), None) => None,
            (Some(index), Some(proof)) => {
                Some(verify_policy_proof(proof, index, &commitment).ok_or_else(|| build_error("policy"))?)
            }
        };
        let sequence = proof.trade_sequence.map(|proven| proven.0);
        require_condition(
            sequence.iter().all(|proven| proven.record.wallet == wallet && proven.verify(&commitment)),
            "the trade sequence is not part of the block's state",
        )?;
        let trade_sequence = sequence.map(|proven| proven.record);
        let value = ProvenWallet { record, policy, trade_sequence };
        if is_isolated {
            Box::pin(self.confirm_isolated_wallet(wallet, &value, context)).await?;
        }
        Ok(Response { context, value })
    }
}
