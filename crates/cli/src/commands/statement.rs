//! `mesa statement`: exports an account's finalized postings as CSV, reconciled from opening to closing balance.

use std::io::Write;
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use jiff::civil::Date;
use jiff::tz::TimeZone;
use jiff::{Timestamp, ToSpan};
use mesa_api::limits::MAX_PAGE_ITEMS;
use mesa_api::methods::{FindHeight, GetBalance, GetHistory};
use mesa_api::{AccountInfo, AssetInfo, ReadOptions, Response};
use mesa_client::Client;
use mesa_types::{Slot, WalletId};

use crate::output::OutputFormat;
use crate::user::amount::format_amount;
use crate::user::catalog::{Catalog, find_account};
use crate::user::format::escape_for_spreadsheet;
use crate::user::keys::OwnerArguments;
use crate::user::network::NetworkArguments;
use crate::user::postings::{PostingRow, list_postings, resolve_counterparties};
use crate::user::{PendingFile, run_future};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    owner: OwnerArguments,
    /// A symbol or an id. The default is the fee asset.
    #[arg(long)]
    asset: Option<String>,
    /// The first day (UTC), or an RFC 3339 time. The default is the genesis.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = |text: &str| parse_time(text, 0))]
    from: Option<u64>,
    /// The last day (UTC), or an RFC 3339 time, which is excluded. The default is the latest finalized block.
    #[arg(long, value_name = "YYYY-MM-DD", value_parser = |text: &str| parse_time(text, 1))]
    to: Option<u64>,
    /// Write the CSV to this file, which appears only once it reconciles, and print a summary.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    #[command(flatten)]
    network: NetworkArguments,
}

/// Parses a time, or a date plus `day_offset`, into Unix milliseconds.
fn parse_time(text: &str, day_offset: i64) -> Result<u64, &'static str> {
    let parse_date = || {
        let date = Date::strptime("%Y-%m-%d", text).ok().filter(|date| date.year() >= 1970)?;
        Some(date.checked_add(day_offset.days()).ok()?.to_zoned(TimeZone::UTC).ok()?.timestamp())
    };
    let timestamp = text.parse::<Timestamp>().ok().or_else(parse_date);
    let timestamp_ms = timestamp.and_then(|timestamp| timestamp.as_millisecond().try_into().ok());
    timestamp_ms.ok_or("expected a date such as 2027-01-31 or a time such as 2027-01-31T17:00:00+01:00")
}

#[derive(serde::Serialize)]
struct Summary {
    wallet: WalletId,
    asset: String,
    finalized_slot: Slot,
    opening_balance: String,
    credits: String,
    debits: String,
    closing_balance: String,
    row_count: u64,
    /// Present when no CSV is written.
    #[serde(skip_serializing_if = "Option::is_none")]
    rows: Option<Vec<PostingRow>>,
}

/// An account's history up to one finalized block.
struct Ledger<'a> {
    client: &'a Client,
    asset: &'a AssetInfo,
    latest: Response<AccountInfo>,
}

impl Ledger<'_> {
    fn get_options(&self) -> ReadOptions {
        ReadOptions::FINALIZED.with_min_slot(self.latest.context.slot)
    }

    /// Returns the first height at or after `timestamp_ms`, or the height after the latest block.
    async fn find_height(&self, timestamp_ms: Option<u64>) -> anyhow::Result<u64> {
        let end_height = self.latest.context.height + 1;
        let Some(timestamp_ms) = timestamp_ms else { return Ok(end_height) };
        let height = self.client.read(&FindHeight { timestamp_ms }, self.get_options()).await?.value;
        Ok(height.unwrap_or(end_height).min(end_height))
    }

    fn build_request(&self, heights: std::ops::Range<u64>, limit: usize) -> GetHistory {
        let (min_height, max_height) = (Some(heights.start), Some(heights.end.saturating_sub(1)));
        GetHistory {
            account: self.latest.value.id,
            min_height,
            max_height,
            oldest_first: true,
            cursor: None,
            limit: Some(limit as u32),
        }
    }

    async fn read_balance_before(&self, height: u64) -> anyhow::Result<i128> {
        let request = self.build_request(height..self.latest.context.height + 1, 1);
        let page = self.client.read(&request, self.get_options()).await?.value;
        let next_posting = page.items.iter().flat_map(|record| list_postings(record, request.account)).next();
        Ok(next_posting
            .map_or(self.latest.value.balance.into(), |posting| i128::from(posting.balance) - posting.amount))
    }

    /// Passes each row to `write_row`, checking every running balance and the closing balance against the chain's.
    async fn export_rows(
        &self,
        arguments: &Arguments,
        mut write_row: impl FnMut(PostingRow) -> anyhow::Result<()>,
    ) -> anyhow::Result<Summary> {
        let first_height = if arguments.from.is_some() { self.find_height(arguments.from).await? } else { 1 };
        let end_height = self.find_height(arguments.to).await?.max(first_height);
        let format = |amount: i128| format_amount(amount, self.asset.decimals);
        let build_balance_row =
            |kind, balance| PostingRow { kind, balance: format(balance), ..PostingRow::default() };
        let (opening, closing) =
            (self.read_balance_before(first_height).await?, self.read_balance_before(end_height).await?);
        write_row(build_balance_row("opening_balance", opening))?;
        let (mut credits, mut debits, mut row_count) = (0, 0, 0);
        let mut request = self.build_request(first_height..end_height, MAX_PAGE_ITEMS);
        loop {
            let page = self.client.read(&request, self.get_options()).await?.value;
            let mut postings: Vec<_> =
                page.items.iter().flat_map(|record| list_postings(record, request.account)).collect();
            resolve_counterparties(self.client, &mut postings).await?;
            for posting in postings {
                *(if posting.amount < 0 { &mut debits } else { &mut credits }) += posting.amount.abs();
                let (actual, expected) = (i128::from(posting.balance), opening + credits - debits);
                let id = posting.record.receipt.id;
                ensure!(
                    actual == expected,
                    "the balance after transaction {id} is {}, expected {}",
                    format(actual),
                    format(expected)
                );
                write_row(posting.to_row(self.asset.decimals))?;
                row_count += 1;
            }
            request.cursor = page.next_cursor;
            if request.cursor.is_none() {
                break;
            }
        }
        let expected = opening + credits - debits;
        ensure!(
            closing == expected,
            "the closing balance is {}, expected {}",
            format(closing),
            format(expected)
        );
        write_row(build_balance_row("closing_balance", closing))?;
        let [opening_balance, credits, debits, closing_balance] =
            [opening, credits, debits, closing].map(format);
        let (wallet, asset, finalized_slot) =
            (self.latest.value.wallet, self.asset.symbol.clone(), self.latest.context.slot);
        Ok(Summary {
            wallet,
            asset,
            finalized_slot,
            opening_balance,
            credits,
            debits,
            closing_balance,
            row_count,
            rows: None,
        })
    }

    async fn export_csv(&self, arguments: &Arguments, destination: impl Write) -> anyhow::Result<Summary> {
        let mut writer = csv::Writer::from_writer(destination);
        let write_row = |row: PostingRow| {
            Ok(writer.serialize(PostingRow { reference: escape_for_spreadsheet(&row.reference), ..row })?)
        };
        let summary = self.export_rows(arguments, write_row).await?;
        writer.flush()?;
        Ok(summary)
    }
}

pub fn run(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    ensure!(arguments.from.zip(arguments.to).is_none_or(|(from, to)| from < to), "--from is later than --to");
    run_future(async {
        let (wallet, client) = (arguments.owner.get_wallet()?, arguments.network.connect_client().await?);
        let catalog = Catalog::read(&client).await?;
        let asset = catalog.find_asset(arguments.asset.as_deref())?;
        let account = find_account(&client, wallet, asset).await?.id;
        let latest =
            client.call(&GetBalance { account }).await.context("cannot read the finalized balance")?;
        let ledger = Ledger { client: &client, asset, latest };
        let summary = match (&arguments.out, output) {
            (Some(path), _) => {
                let mut file = PendingFile::create(path)?;
                let summary = ledger.export_csv(&arguments, file.get_writer()).await?;
                file.commit_file().map(|()| summary)?
            }
            (None, OutputFormat::Json) => {
                let mut rows = Vec::new();
                let collect_row = |row| {
                    rows.push(row);
                    Ok(())
                };
                let summary = ledger.export_rows(&arguments, collect_row).await?;
                Summary { rows: Some(rows), ..summary }
            }
            (None, OutputFormat::Text) => {
                eprintln!("{}", format_summary(&ledger.export_csv(&arguments, std::io::stdout()).await?));
                return Ok(());
            }
        };
        output.print_result(&summary, || format_summary(&summary))
    })
}

fn format_summary(summary: &Summary) -> String {
    let Summary { wallet, asset, opening_balance, credits, debits, closing_balance, row_count, .. } = summary;
    format!(
        "Wallet {wallet}, {row_count} postings in {asset}: opening {opening_balance} + credits {credits} - debits {debits} = closing {closing_balance}"
    )
}
