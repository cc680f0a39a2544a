//! Reads who controls a wallet without relying on one node's word.

use mesa_api::methods::GetWallet;
use mesa_api::{ReadOptions, WalletInfo};
use mesa_types::{PublicKey, WalletId};

use crate::proof::require_condition;
use crate::{Client, ClientError, Connection};

impl Client {
    /// Reads `wallet`, and proves its key and its trade key.
    pub async fn get_verified_wallet(&self, wallet: WalletId) -> Result<WalletInfo, ClientError> {
        Ok(self.retry_call(|connection| self.read_proven_keys(connection, wallet)).await?.0)
    }

    /// Like [`Self::get_verified_wallet`], and checks the guardians. A proof shows only that a wallet never had any.
    /// Otherwise a second validator, if one is listed and answers, must report the same ones.
    pub async fn get_wallet_with_guardians(&self, wallet: WalletId) -> Result<WalletInfo, ClientError> {
        let (index, (info, has_had_policy)) =
            self.retry_race(|connection| self.read_proven_keys(connection, wallet)).await?;
        if has_had_policy
            && let Some((_, connection)) = self.find_second_validator(index).await
            && let Ok(second) =
                self.read_checked(connection, &GetWallet { wallet }, ReadOptions::CONFIRMED).await
            && (second.value.key, &second.value.policy) != (info.key, &info.policy)
        {
            let message = format!("two validators report different guardians or keys of wallet {wallet}");
            return Err(ClientError::InvalidResponse(message));
        }
        Ok(info)
    }

    /// Also returns whether the wallet has ever set a policy.
    async fn read_proven_keys(
        &self,
        connection: Connection,
        wallet: WalletId,
    ) -> Result<(WalletInfo, bool), ClientError> {
        let state =
            self.read_checked(connection.clone(), &GetWallet { wallet }, ReadOptions::CONFIRMED).await?;
        let (info, options) = (state.value, ReadOptions::CONFIRMED.with_min_slot(state.context.slot));
        let error = || ClientError::InvalidResponse(format!("wallet {wallet} has no account"));
        let account = info.accounts.first().ok_or_else(error)?.id;
        let record = self.read_proven_wallet(&connection, wallet, account, options).await?.value;
        let trade_key = Some(record.trade_key).filter(|key| *key != PublicKey::ZERO);
        // The proof may show a later state, whose keys must not be combined with the earlier guardians.
        require_condition(
            (info.key, info.trade_key) == (record.key, trade_key),
            "the wallet's keys differ from the proven ones, or have just changed",
        )?;
        Ok((info, record.get_policy_index().is_some()))
    }
}
