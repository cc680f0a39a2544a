//! Divides a statement's period among the chains that disaster recoveries have linked.

use std::ops::Range;

use anyhow::Context;
use mesa_api::methods::GetGenesisBalance;
use mesa_api::{AccountInfo, ReadOptions, Response};
use mesa_client::{Client, ClientError};

use super::Arguments;
use super::period::find_period_heights;
use crate::wallet::account_history::AccountHistory;

/// The part of the period on one chain.
pub struct Segment {
    client: Client,
    latest: Response<AccountInfo>,
    pub heights: Range<u64>,
}

impl Segment {
    pub fn get_history(&self) -> AccountHistory<'_> {
        AccountHistory { client: &self.client, latest: self.latest.clone() }
    }

    pub async fn read_opening_balance(&self) -> Result<i128, ClientError> {
        self.get_history().read_opening_balance(self.heights.start).await
    }
}

/// Lists at least one segment, oldest first. Each must open with the closing balance of the preceding one.
pub async fn list_segments(
    history: &AccountHistory<'_>,
    arguments: &Arguments,
) -> anyhow::Result<Vec<Segment>> {
    let (mut client, mut latest, mut segments) = (history.client.clone(), history.latest.clone(), Vec::new());
    loop {
        let (account, history) = (latest.value.id, AccountHistory { client: &client, latest });
        let heights = find_period_heights(&history, arguments.from, arguments.to).await?;
        let has_earlier_part = heights.start == 1
            && !arguments.since_restore
            && client.get_genesis().genesis.get_predecessor_tip().is_some()
            && client.read(&GetGenesisBalance { account }, history.get_options()).await?.value.is_some();
        // A period that ends on an earlier chain has another closing balance than this chain's genesis.
        if !has_earlier_part || !heights.is_empty() {
            segments.insert(0, Segment { client: client.clone(), latest: history.latest, heights });
        }
        if !has_earlier_part {
            return Ok(segments);
        }
        client = connect_earlier_blocks(&client).await.context(
            "the period begins before a disaster recovery; a later --from or --since-restore omits that part",
        )?;
        latest = client.get_verified_balance(account, ReadOptions::FINALIZED).await?;
    }
}

/// Returns a client of the latest chain before that of `client` that has a block.
async fn connect_earlier_blocks(client: &Client) -> anyhow::Result<Client> {
    let mut client = client.clone();
    loop {
        client = client.connect_predecessor().await?.context("no earlier chain has a block")?;
        if client.get_chain_tip().is_some_and(|tip| tip.height > 0) {
            return Ok(client);
        }
    }
}
