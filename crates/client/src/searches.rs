//! Lookups that take several calls.

use mesa_api::methods::FindWallets;
use mesa_api::{ReadOptions, Response};
use mesa_types::{PublicKey, WalletId};

use crate::{Client, ClientError};

impl Client {
    /// Returns the wallets whose key is `key`. Anyone can give a wallet any key, and remain its guardian.
    pub async fn find_wallets(
        &self,
        key: PublicKey,
        mut options: ReadOptions,
    ) -> Result<Vec<WalletId>, ClientError> {
        let (mut wallets, mut cursor) = (Vec::new(), None);
        loop {
            let Response { context, value: page } = self.read(&FindWallets { key, cursor }, options).await?;
            wallets.extend(page.items);
            (cursor, options) = (page.next_cursor, options.with_min_slot(context.slot));
            if cursor.is_none() {
                return Ok(wallets);
            }
        }
    }
}
