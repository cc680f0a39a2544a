//! Reads an account's history, and checks that no posting is missing between two independent balances.

use std::ops::Range;

use anyhow::{Context, anyhow, ensure};
use futures_util::FutureExt;
use futures_util::future::{OptionFuture, try_join};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{FindHeight, GetGenesisBalance, GetHistory};
use mesa_api::{AccountInfo, EventInfo, Page, ReadOptions, Response, TransactionRecord};
use mesa_client::{Client, ClientError};

use super::postings::{Posting, list_postings};

/// Block times pass an outage after half of the median's window, which has at most 257 blocks.
pub const MAX_LAG_BLOCKS: u64 = 129;

/// Parses a time, or a date plus `day_offset`, into Unix milliseconds.
pub fn parse_time(text: &str, day_offset: i64) -> Result<u64, &'static str> {
    let parse_date = || {
        let date = Date::strptime("%Y-%m-%d", text).ok().filter(|date| date.year() >= 1970)?;
        Some(date.checked_add(day_offset.days()).ok()?.to_zoned(TimeZone::UTC).ok()?.timestamp())
    };
    let timestamp = text.parse::<Timestamp>().ok().or_else(parse_date);
    let timestamp_ms = timestamp.and_then(|timestamp| timestamp.as_millisecond().try_into().ok());
    timestamp_ms.ok_or("expected a date such as 2027-01-31 or a time such as 2027-01-31T17:00:00+01:00")
}

/// Checks that `postings`, oldest first, continue from `balance`, and returns the balance after them.
pub fn check_running_balance<'a>(
    mut balance: i128,
    postings: impl IntoIterator<Item = &'a Posting<'a>>,
) -> anyhow::Result<i128> {
    for posting in postings {
        balance += posting.amount;
        ensure!(
            i128::from(posting.balance) == balance,
            ClientError::InvalidResponse(format!(
                "the validator's history is inconsistent: the balance after transaction {} is {} minor units, expected {balance}",
                posting.record.receipt.id, posting.balance
            ))
        );
    }
    Ok(balance)
}

/// An account's history up to the block of `latest`.
pub struct AccountHistory<'a> {
    pub client: &'a Client,
    pub latest: Response<AccountInfo>,
}

impl AccountHistory<'_> {
    pub fn get_options(&self) -> ReadOptions {
        ReadOptions::from(self.latest.context.commitment).with_min_slot(self.latest.context.slot)
    }

    /// Returns the height after the latest block.
    pub fn get_end_height(&self) -> u64 {
        self.latest.context.height + 1
    }

    /// Returns a height at which block times reach `timestamp_ms`, or the end height.
    pub async fn find_height(&self, timestamp_ms: u64) -> anyhow::Result<u64> {
        let height = find_any_height(self.client, timestamp_ms, self.get_options()).await?;
        Ok(height.unwrap_or(u64::MAX).min(self.get_end_height()))
    }

    /// `heights` must not be empty.
    pub fn build_request(
        &self,
        heights: Range<u64>,
        oldest_first: bool,
        limit: usize,
        cursor: Option<String>,
    ) -> GetHistory {
        let (min_height, max_height) = (Some(heights.start), Some(heights.end - 1));
        let (account, limit) = (self.latest.value.id, Some(limit as u32));
        GetHistory { account, min_height, max_height, oldest_first, cursor, limit }
    }

    pub async fn read_page(
        &self,
        heights: Range<u64>,
        oldest_first: bool,
        limit: usize,
        cursor: Option<String>,
    ) -> Result<Page<TransactionRecord>, ClientError> {
        if heights.is_empty() {
            return Ok(Page::new(Vec::new(), None));
        }
        let request = self.build_request(heights, oldest_first, limit, cursor);
        Ok(self.client.read_history_page(&request, self.get_options(), false).await?.value)
    }

    /// Returns the balance before block `height` from what precedes it: the last posting, or else the genesis state.
    /// An account that was opened later starts at 0.
    pub async fn read_opening_balance(&self, height: u64) -> Result<i128, ClientError> {
        let (account, page) = (self.latest.value.id, self.read_page(1..height, false, 1, None).await?);
        if let Some(posting) = page.items.first().and_then(|record| list_postings(record, account).pop()) {
            return Ok(posting.balance.into());
        }
        let balance = self.client.read(&GetGenesisBalance { account }, self.get_options()).await?.value;
        Ok(balance.map_or(0, |balance| balance.0.into()))
    }

    /// Returns the balance before block `height` from what follows it: the next posting, or else the state.
    pub async fn read_closing_balance(&self, height: u64) -> anyhow::Result<i128> {
        let page = self.read_page(height..self.get_end_height(), true, 1, None).await?;
        let next_posting =
            page.items.iter().flat_map(|record| list_postings(record, self.latest.value.id)).next();
        Ok(next_posting
            .map_or(self.latest.value.balance.into(), |posting| i128::from(posting.balance) - posting.amount))
    }

    /// Passes the postings in `heights` to `visit`, page by page and oldest first. Fails unless they lead from
    /// `opening_balance` to the closing balance, which it returns.
    pub async fn visit_postings(
        &self,
        heights: Range<u64>,
        opening_balance: i128,
        mut visit: impl AsyncFnMut(Vec<Posting<'_>>) -> anyhow::Result<()>,
    ) -> anyhow::Result<i128> {
        let (account, mut balance) = (self.latest.value.id, opening_balance);
        let mut unknown_event_id = None;
        let add_cause = |error: anyhow::Error, unknown_event_id| match unknown_event_id {
            Some(id) => error
                .context(format!("cannot account for an unknown event of transaction {id}; upgrade mesa")),
            None => error,
        };
        let read_page = |cursor| self.read_page(heights.clone(), true, MAX_PAGE_ITEMS, cursor);
        let mut next_page = Some(read_page(None).await);
        while let Some(page) = next_page {
            let page = page.with_context(|| format!("cannot read the history of account {account}"))?;
            let postings: Vec<_> =
                page.items.iter().flat_map(|record| list_postings(record, account)).collect();
            let unknown_record =
                page.items.iter().find(|record| record.receipt.events.contains(&EventInfo::Unknown));
            unknown_event_id = unknown_event_id.or(unknown_record.map(|record| record.receipt.id));
            balance = check_running_balance(balance, &postings)
                .map_err(|error| add_cause(error, unknown_event_id))?;
            let read_next_page = OptionFuture::from(page.next_cursor.map(|cursor| read_page(Some(cursor))));
            (next_page, ()) = try_join(read_next_page.map(Ok), visit(postings)).await?;
        }
        let closing_balance = self.read_closing_balance(heights.end).await?;
        ensure!(
            balance == closing_balance,
            add_cause(
                anyhow!(ClientError::InvalidResponse(format!(
                    "the validator's history is inconsistent: the postings of account {account} end at {balance} minor units, expected {closing_balance}"
                ))),
                unknown_event_id
            )
        );
        Ok(closing_balance)
    }
}

/// Calls `findHeight`. If block times reach `timestamp_ms` at several heights, returns the one that the error names.
pub async fn find_any_height(
    client: &Client,
    timestamp_ms: u64,
    options: ReadOptions,
) -> anyhow::Result<Option<u64>> {
    match client.read(&FindHeight { timestamp_ms }, options).await {
        Err(mesa_client::ClientError::Rpc(error)) if error.data.is_permanent == Some(true) => {
            Ok(Some(error.data.actual.as_ref().and_then(|height| height.parse().ok()).ok_or(error)?))
        }
        response => Ok(response?.value),
    }
}
