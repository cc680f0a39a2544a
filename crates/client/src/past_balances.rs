//! Reads the balances of any number of wallets at one height.

use futures_util::{StreamExt, TryStreamExt, stream};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::GetBalancesAtHeight;
use mesa_api::{AccountBalance, ReadOptions};
use mesa_types::{AssetId, WalletId};

use crate::{Client, ClientError};

/// A validator runs two reads of one connection at a time.
const CONCURRENT_CALL_COUNT: usize = 3;

impl Client {
    /// Returns the balances of each of `wallets` after the block at `height`, in `asset` or in all assets. A wallet
    /// that does not exist has `None`.
    pub async fn read_balances_at_height(
        &self,
        wallets: &[WalletId],
        asset: Option<AssetId>,
        height: u64,
        options: ReadOptions,
    ) -> Result<Vec<Option<Vec<AccountBalance>>>, ClientError> {
        let read_chunk = async |chunk: &[WalletId]| {
            let mut items = Vec::new();
            while items.len() < chunk.len() {
                let method = GetBalancesAtHeight { wallets: chunk[items.len()..].to_vec(), asset, height };
                items.extend(self.read(&method, options).await?.value);
            }
            Ok(items)
        };
        let reads = Vec::from_iter(wallets.chunks(MAX_PAGE_ITEMS).map(read_chunk));
        stream::iter(reads).buffered(CONCURRENT_CALL_COUNT).try_concat().await
    }
}
