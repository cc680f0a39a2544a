//! Finds the blocks of a statement's period, and fails where block times cannot delimit it (`journal/block-time.md`).

use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{GetBlock, GetSlot};
use mesa_api::{Page, ReadOptions, TransactionRecord};
use mesa_client::{Client, ClientError};
use mesa_types::Slot;
use mesa_types::block_time::HEADER_TIME_RULES_VERSION;

use crate::wallet::account_history::{AccountHistory, MAX_LAG_BLOCKS, find_any_height};
use crate::wallet::format::format_time;

/// A smaller difference between a block's time and its leader's clock counts as clock error.
const MIN_OUTAGE_MS: u64 = 10_000;
/// The longest wait for block times to pass the end of a period, and the interval of its checks.
const CLOSING_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Returns a finalized slot at which a block has reached `end_ms`, or `None` if that time is in the future. Block times
/// lag the clock, so a payment can still be dated in a period that has just ended.
pub async fn wait_until_closed(client: &Client, end_ms: u64) -> anyhow::Result<Option<Slot>> {
    let deadline = Instant::now() + CLOSING_TIMEOUT;
    loop {
        if find_any_height(client, end_ms, ReadOptions::FINALIZED).await?.is_some() {
            return Ok(Some(client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.context.slot));
        }
        if i128::from(end_ms) > jiff::Timestamp::now().as_millisecond().into() {
            return Ok(None);
        }
        ensure!(
            Instant::now() < deadline,
            "the period ends at {}, which no finalized block has reached, so it can still get postings",
            format_time(end_ms)
        );
        tokio::time::sleep(POLL_INTERVAL).await;
    }
}

/// Returns heights that include the account's transactions from the time `from` until before `to`. If block times
/// are disordered, they may include others too, which the caller must refuse.
pub async fn find_period_heights(
    history: &AccountHistory<'_>,
    from: Option<u64>,
    to: Option<u64>,
) -> anyhow::Result<Range<u64>> {
    let first_height = find_bound(history, from).await?.unwrap_or(1);
    let end_height = find_bound(history, to).await?.unwrap_or(history.get_end_height()).max(first_height);
    if !has_median_times(history.client) {
        return Ok(first_height..end_height);
    }
    // After a step of many validators' clocks, a bound is any of several crossings.
    let period = from.unwrap_or(0)..to.unwrap_or(u64::MAX);
    let first_outlier = find_farthest_outlier(history, 1..first_height, false, &period).await?;
    let last_outlier =
        find_farthest_outlier(history, end_height..history.get_end_height(), true, &period).await?;
    Ok(first_outlier.unwrap_or(first_height)..last_outlier.map_or(end_height, |height| height + 1))
}

/// Whether the chain started below rules version 5. Otherwise its times never fall, and lag no outage.
fn has_median_times(client: &Client) -> bool {
    client.get_genesis().genesis.get_initial_rules_version() < HEADER_TIME_RULES_VERSION
}

/// Checks that the block times reach `time_ms` at `height`, which is the end height if they do not.
async fn check_bound(history: &AccountHistory<'_>, time_ms: u64, height: u64) -> anyhow::Result<()> {
    for block_height in height.saturating_sub(1).max(1)..history.get_end_height().min(height + 1) {
        let request = GetBlock { height: Some(block_height) };
        let block_time_ms = history.client.read(&request, history.get_options()).await?.value.timestamp_ms;
        ensure!(
            (block_time_ms >= time_ms) == (block_height == height),
            "the validator reports that {} begins at height {height}, but block {block_height} is dated {}",
            format_time(time_ms),
            format_time(block_time_ms)
        );
    }
    Ok(())
}

/// Returns the first height at or after `time_ms`. Fails if that time is within an outage, and one of the account's
/// transactions followed the outage so closely that it is dated at its start.
async fn find_bound(history: &AccountHistory<'_>, time_ms: Option<u64>) -> anyhow::Result<Option<u64>> {
    let Some(time_ms) = time_ms else { return Ok(None) };
    let (client, options, height) =
        (history.client, history.get_options(), history.find_height(time_ms).await?);
    if !has_median_times(client) {
        return check_bound(history, time_ms, height).await.map(|()| Some(height));
    }
    let preceding_heights = height.saturating_sub(MAX_LAG_BLOCKS).max(1)..height;
    if height < history.get_end_height()
        && let Some(record) =
            read_stored_page(history, preceding_heights, false, 1, None, time_ms).await?.items.pop()
    {
        let header = client
            .read_header(record.height, options)
            .await?
            .with_context(|| format!("getRawBlocks returned no block at height {}", record.height))?;
        let next_time_ms = client.read(&GetBlock { height: Some(height) }, options).await?.value.timestamp_ms;
        let leader_time_ms = header.timestamp_ms.min(next_time_ms);
        ensure!(
            leader_time_ms < time_ms.max(record.timestamp_ms.saturating_add(MIN_OUTAGE_MS)),
            "transaction {} is dated {}, but may have followed an outage that ended at {}; move the period's bound {} \
             out of the outage",
            record.receipt.id,
            format_time(record.timestamp_ms),
            format_time(next_time_ms),
            format_time(time_ms)
        );
    }
    Ok(Some(height))
}

/// Reads every stored transaction in `heights`, and returns the height of the last one read that is dated in `period`.
async fn find_farthest_outlier(
    history: &AccountHistory<'_>,
    heights: Range<u64>,
    oldest_first: bool,
    period: &Range<u64>,
) -> anyhow::Result<Option<u64>> {
    let (mut height, mut cursor) = (None, None);
    loop {
        let page =
            read_stored_page(history, heights.clone(), oldest_first, MAX_PAGE_ITEMS, cursor, period.start)
                .await?;
        let outlier = page.items.iter().rfind(|record| period.contains(&record.timestamp_ms));
        (height, cursor) = (outlier.map(|record| record.height).or(height), page.next_cursor);
        if cursor.is_none() {
            return Ok(height);
        }
    }
}

/// Reads one page. A backward read ends at pruned history, which must be dated before `min_time_ms`.
async fn read_stored_page(
    history: &AccountHistory<'_>,
    heights: Range<u64>,
    oldest_first: bool,
    mut limit: usize,
    cursor: Option<String>,
    min_time_ms: u64,
) -> anyhow::Result<Page<TransactionRecord>> {
    while limit > 0 && !heights.is_empty() {
        let (request, options) = (
            history.build_request(heights.clone(), oldest_first, limit, cursor.clone()),
            history.get_options(),
        );
        match history.client.read_history_page(&request, options, true).await {
            Ok(response) => return Ok(response.value),
            Err(ClientError::Rpc(error)) if !oldest_first && error.data.pruned_timestamp_ms.is_some() => {
                let pruned_time_ms = error.data.pruned_timestamp_ms.unwrap_or_default();
                ensure!(
                    pruned_time_ms < min_time_ms,
                    "the validator has pruned blocks dated up to {}, expected before {}; ask an archive",
                    format_time(pruned_time_ms),
                    format_time(min_time_ms)
                );
                // One unavailable record fails its whole page.
                limit /= 2
            }
            Err(error) if error.get_code() != Some(mesa_api::ErrorCode::HistoryUnavailable) => {
                return Err(error.into());
            }
            // A validator may be about to backfill these blocks.
            Err(_) => return Ok(history.client.read_history_page(&request, options, false).await?.value),
        }
    }
    Ok(Page::new(Vec::new(), None))
}
