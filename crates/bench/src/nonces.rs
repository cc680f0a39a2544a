//! The next nonce of each wallet of one shard, in 4 bytes per wallet.

use anyhow::Context;
use futures_util::{StreamExt, TryStreamExt, stream};
use mesa_client::api::ReadOptions;
use mesa_client::api::limits::MAX_PAGE_ITEMS;
use mesa_client::api::methods::GetNonces;
use mesa_types::WalletId;

use crate::Shard;
use crate::endpoints::{BULK_CALL_COUNT, Endpoints};

pub(crate) struct NonceTable {
    pub shard: Shard,
    /// Indexed by the wallet's id divided by the shard count.
    nonces: Vec<u32>,
}

impl NonceTable {
    /// Builds the table of a new chain.
    pub fn new(shard: Shard, wallet_count: u32) -> Self {
        Self {
            shard,
            nonces: vec![0; (wallet_count as usize).saturating_sub(shard.index).div_ceil(shard.count)],
        }
    }

    /// Replaces every nonce with the confirmed one.
    pub async fn fetch_nonces(&mut self, endpoints: &Endpoints) -> anyhow::Result<()> {
        let slot = endpoints.find_highest_status(|status| status.confirmed_slot.0).confirmed_slot;
        let Shard { index: shard_index, count: shard_count } = self.shard;
        let fetch_page = async |(page_index, page): (usize, &mut [u32])| {
            let indexes = (page_index * MAX_PAGE_ITEMS..).take(page.len());
            let wallets = indexes.map(|index| WalletId((index * shard_count + shard_index) as u32));
            let method = GetNonces { wallets: wallets.collect() };
            let response =
                endpoints.read(page_index, &method, ReadOptions::CONFIRMED.with_min_slot(slot)).await?;
            for ((wallet, nonce), entry) in method.wallets.into_iter().zip(response.value).zip(page) {
                let nonce = nonce.with_context(|| format!("wallet {wallet} does not exist"))?;
                *entry = u32::try_from(nonce).ok().with_context(|| describe_overflow(wallet))?;
            }
            anyhow::Ok(())
        };
        let pages = stream::iter(self.nonces.chunks_mut(MAX_PAGE_ITEMS).enumerate());
        pages.map(fetch_page).buffer_unordered(BULK_CALL_COUNT).try_collect().await
    }

    /// Returns the next nonce of `wallet`, which must belong to the shard, and advances it.
    pub fn take_nonce(&mut self, wallet: WalletId) -> anyhow::Result<u64> {
        assert!(self.shard.contains(wallet), "wallet {wallet} is not in {:?}", self.shard);
        let nonce = &mut self.nonces[wallet.to_index() / self.shard.count];
        let next_nonce = nonce.checked_add(1).with_context(|| describe_overflow(wallet))?;
        Ok(std::mem::replace(nonce, next_nonce).into())
    }
}

fn describe_overflow(wallet: WalletId) -> String {
    format!("the nonce of wallet {wallet} exceeds {}, which is the benchmark's maximum", u32::MAX)
}
