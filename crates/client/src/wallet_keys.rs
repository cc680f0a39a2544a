//! Reads who controls a wallet without relying on one node's word.

use mesa_api::methods::GetWallet;
use mesa_api::{ReadOptions, Response, WalletInfo};
use mesa_types::{PublicKey, WalletId};

use crate::proof::require_condition;
use crate::{Client, ClientError, Connection};

impl Client {
    /// Reads `wallet`, and proves its key and its trade key. No proof names its guardians or shows that a state is
    /// recent, so a second validator, if one is listed and answers, must report the same keys and guardians.
    pub async fn get_verified_wallet(&self, wallet: WalletId) -> Result<WalletInfo, ClientError> {
        let (index, Response { context, value: info }) =
            self.retry_race(|connection| self.read_proven_keys(connection, wallet)).await?;
        let options = ReadOptions::CONFIRMED.with_min_slot(context.slot);
        if let Some((_, connection)) = self.find_second_validator(index).await
            && let Ok(Response { value: second, .. }) =
                self.read_checked(connection, &GetWallet { wallet }, options).await
            && (second.key, second.trade_key, &second.policy) != (info.key, info.trade_key, &info.policy)
        {
            let message = format!("two validators report different guardians or keys of wallet {wallet}");
            return Err(ClientError::InvalidResponse(message));
        }
        Ok(info)
    }

    async fn read_proven_keys(
        &self,
        connection: Connection,
        wallet: WalletId,
    ) -> Result<Response<WalletInfo>, ClientError> {
        let state =
            self.read_checked(connection.clone(), &GetWallet { wallet }, ReadOptions::CONFIRMED).await?;
        let (info, options) = (&state.value, ReadOptions::CONFIRMED.with_min_slot(state.context.slot));
        let error = || ClientError::InvalidResponse(format!("wallet {wallet} has no account"));
        let account = info.accounts.first().ok_or_else(error)?.id;
        let record = self.read_proven_wallet(&connection, wallet, account, options).await?.value;
        // The proof may show a later state, whose keys must not be combined with the earlier guardians.
        require_condition(
            (info.key, info.trade_key.unwrap_or(PublicKey::ZERO)) == (record.key, record.trade_key),
            "the wallet's keys differ from the proven ones, or have just changed",
        )?;
        Ok(state)
    }
}
