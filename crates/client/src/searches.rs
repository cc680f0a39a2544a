//! Lookups that take several calls.

use std::future::ready;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use mesa_api::methods::{FindWallets, GetSlot};
use mesa_api::{ReadOptions, Response};
use mesa_types::{PublicKey, WalletId};

use crate::{Client, ClientError, Connection};

/// How long after the first node the others may answer a probe.
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

impl Client {
    /// Returns a client of the listed nodes that report a finalized slot within 2 s of the first. If all or none do,
    /// that is this client. Use it for a series of reads that may fail on every node, since each waits for all.
    pub async fn connect_responsive_nodes(&self) -> Result<Self, ClientError> {
        let (addresses, mut responsive_addresses) = (self.list_addresses(), Vec::new());
        let read_slot = |connection: Connection| async move {
            connection.read(&GetSlot {}, ReadOptions::FINALIZED).await
        };
        let read_slot = &read_slot;
        let probes = addresses.iter().enumerate().map(|(index, address)| async move {
            self.call_endpoint(index, read_slot).await.map(|_| *address)
        });
        let mut answers = FuturesUnordered::from_iter(probes).filter_map(|answer| ready(answer.ok()));
        responsive_addresses.extend(answers.next().await);
        let deadline = tokio::time::sleep(RESPONSE_TIMEOUT);
        responsive_addresses.extend(answers.take_until(deadline).collect::<Vec<_>>().await);
        if responsive_addresses.is_empty() || responsive_addresses.len() == addresses.len() {
            return Ok(self.clone());
        }
        Self::connect_to_chain(
            &responsive_addresses,
            *self.get_options(),
            Some(self.get_chain()),
            self.get_endpoints().keyring.clone(),
        )
        .await
    }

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
