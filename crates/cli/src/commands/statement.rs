//! `mesa statement`: exports an account's finalized postings as CSV, reconciled from opening to closing balance.

mod chains;
mod period;
mod reconciliation;

use std::io::{IsTerminal, Seek, Write};
use std::path::PathBuf;

use anyhow::{Context as _, ensure};
use mesa_api::methods::{GetAssets, GetBlock, GetSlot, GetStatus, GetWallet};
use mesa_api::{AssetInfo, Commitment, ReadOptions};
use mesa_client::Client;
use mesa_types::{Slot, WalletId};

use self::reconciliation::Reconciliation;
use crate::output::OutputFormat;
use crate::wallet::account_history::{AccountHistory, parse_time};
use crate::wallet::amount::{format_amount, parse_decimal};
use crate::wallet::catalog::{Catalog, describe_missing_account};
use crate::wallet::format::{
    BYTE_ORDER_MARK, escape_for_display_in_spreadsheet, escape_for_spreadsheet, escape_for_terminal,
};
use crate::wallet::keys::OwnerArguments;
use crate::wallet::network::NetworkArguments;
use crate::wallet::postings::{Posting, PostingRow, resolve_counterparties};
use crate::wallet::stored_reads::find_stale_archive_options;
use crate::wallet::{PendingFile, run_future};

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
    /// On the archive of a chain that a restore replaced, end at its last block. The successor starts with that balance.
    #[arg(long, conflicts_with = "to")]
    until_restore: bool,
    /// Start at the genesis of this successor chain, which needs no --old-archive.
    #[arg(long, conflicts_with = "from")]
    since_restore: bool,
    /// Write the CSV to this file, which appears only once it reconciles, and print a summary.
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
    /// Write --out for programs, as on stdout: no byte order mark, and no ' before a reference such as 007.
    #[arg(long)]
    plain: bool,
    /// Write --out for a spreadsheet that uses decimal commas, with semicolons between the cells.
    #[arg(long, requires = "out", conflicts_with = "plain")]
    decimal_comma: bool,
    /// The previous statement's closing balance, if the validator no longer has the posting before --from.
    #[arg(long, value_name = "AMOUNT")]
    opening_balance: Option<String>,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(serde::Serialize)]
struct Summary {
    wallet: WalletId,
    address: mesa_api::WalletAddress,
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

impl Summary {
    fn check_totals(&self, reconciliation: &Reconciliation) -> anyhow::Result<()> {
        let amounts = [&self.opening_balance, &self.credits, &self.debits, &self.closing_balance];
        reconciliation.check_totals(amounts.map(String::as_str), self.row_count)
    }
}

/// An account's history up to one finalized block.
struct Ledger<'a> {
    history: AccountHistory<'a>,
    asset: &'a AssetInfo,
    asset_name: String,
    finalized_slot: Slot,
}

impl Ledger<'_> {
    /// Passes each row to `write_row`. The rows' text must lead from the opening balance, which comes from before
    /// the period, to the closing balance, which comes from after it.
    async fn export_rows(
        &self,
        arguments: &Arguments,
        mut write_row: impl FnMut(PostingRow) -> anyhow::Result<()>,
    ) -> anyhow::Result<Summary> {
        let (history, decimals) = (&self.history, self.asset.decimals);
        let mut reconciliation = Reconciliation::new(decimals);
        let mut write_row = |row: PostingRow| {
            reconciliation.check_row(row.kind, row.amount.as_deref().unwrap_or_default(), &row.balance)?;
            write_row(row)
        };
        let segments = chains::list_segments(history, arguments).await?;
        let period = arguments.from.unwrap_or(0)..arguments.to.unwrap_or(u64::MAX);
        let format = |amount: i128| format_amount(amount, decimals);
        let build_balance_row =
            |kind, balance| PostingRow { kind, balance: format(balance), ..PostingRow::default() };
        let opening = match &arguments.opening_balance {
            Some(text) => parse_decimal(text, decimals)?.into(),
            None => (segments[0].read_opening_balance().await)
                .context("cannot read the balance before the period; pass --opening-balance")?,
        };
        write_row(build_balance_row("opening_balance", opening))?;
        let (mut credits, mut debits, mut row_count) = (0, 0, 0);
        let mut write_postings = async |mut postings: Vec<Posting<'_>>| {
            resolve_counterparties(history.client, &mut postings).await?;
            for posting in postings {
                let (id, row) = (posting.record.receipt.id, posting.to_row(decimals));
                ensure!(
                    period.contains(&posting.record.timestamp_ms),
                    "transaction {id} is dated {}, outside the period, between blocks within it; block times are disordered, so widen the period or omit --from and --to",
                    row.time
                );
                *(if posting.amount < 0 { &mut debits } else { &mut credits }) += posting.amount.abs();
                write_row(row)?;
                row_count += 1;
            }
            Ok(())
        };
        let mut closing = opening;
        for segment in &segments {
            closing = segment
                .get_history()
                .visit_postings(segment.heights.clone(), closing, &mut write_postings)
                .await?;
        }
        write_row(build_balance_row("closing_balance", closing))?;
        let [opening_balance, credits, debits, closing_balance] =
            [opening, credits, debits, closing].map(format);
        let (wallet, asset, finalized_slot) =
            (history.latest.value.wallet, self.asset_name.clone(), self.finalized_slot);
        let summary = Summary {
            wallet,
            address: history.client.get_wallet_address(wallet),
            asset,
            finalized_slot,
            opening_balance,
            credits,
            debits,
            closing_balance,
            row_count,
            rows: None,
        };
        summary.check_totals(&reconciliation).map(|()| summary)
    }

    async fn export_csv(
        &self,
        arguments: &Arguments,
        mut destination: impl Write,
    ) -> anyhow::Result<Summary> {
        let is_for_spreadsheet = arguments.out.is_some() && !arguments.plain;
        if is_for_spreadsheet {
            destination.write_all(BYTE_ORDER_MARK)?;
        }
        let is_for_terminal = arguments.out.is_none() && std::io::stdout().is_terminal();
        let escape = |text: &str| match (is_for_spreadsheet, is_for_terminal) {
            (true, _) => escape_for_display_in_spreadsheet(text),
            (_, true) => escape_for_terminal(&escape_for_spreadsheet(text)),
            _ => escape_for_spreadsheet(text),
        };
        let (delimiter, decimal_separator) = if arguments.decimal_comma { (b';', ",") } else { (b',', ".") };
        let mut writer = csv::WriterBuilder::new().delimiter(delimiter).from_writer(destination);
        let localize = |amount: String| amount.replace('.', decimal_separator);
        let write_row = |row: PostingRow| {
            let (reference, amount, balance) =
                (escape(&row.reference), row.amount.map(localize), localize(row.balance));
            Ok(writer.serialize(PostingRow {
                reference,
                amount,
                balance,
                counterparty_address: None,
                payment_id: None,
                ..row
            })?)
        };
        let summary = self.export_rows(arguments, write_row).await?;
        writer.flush()?;
        Ok(summary)
    }
}

/// An archive serves a period that ended in its finalized history without a quorum, which a replaced chain no longer has.
async fn select_read_options(client: &Client, to: Option<u64>) -> anyhow::Result<ReadOptions> {
    if client.get_chain_tip().is_some() {
        return Ok(ReadOptions::FINALIZED);
    }
    let status = client.call(&GetStatus {}).await?.value;
    if let Some(timestamp_ms) = to.filter(|_| status.node.is_archive && status.finalized_height > 0) {
        // Its account proofs are for its last block, which may never be finalized.
        let options = ReadOptions::CONFIRMED.with_min_slot(status.finalized_slot);
        let block = client.read(&GetBlock { height: Some(status.finalized_height) }, options).await?.value;
        if block.timestamp_ms >= timestamp_ms {
            return Ok(options);
        }
    }
    if let Some(timestamp_ms) = to {
        if let Some(slot) = period::wait_until_closed(client, timestamp_ms).await? {
            return Ok(ReadOptions::FINALIZED.with_min_slot(slot));
        }
        eprintln!("warning: the period is still open, so this statement may lack later postings");
    }
    Ok(ReadOptions::FINALIZED.with_min_slot(client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value))
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    ensure!(arguments.from.zip(arguments.to).is_none_or(|(from, to)| from < to), "--from is later than --to");
    run_future(async {
        let client = arguments.network.connect_for_history().await?;
        let options = match arguments.until_restore && client.get_chain_tip().is_none() {
            true => find_stale_archive_options(&client)
                .await?
                .context("--until-restore needs an archive whose validators are gone")?,
            false => {
                select_read_options(&client, arguments.to).await.context("cannot read the finalized slot")?
            }
        };
        let wallet = arguments.owner.get_wallet()?.resolve_wallet_with(&client, options).await?;
        let assets = client.read(&GetAssets {}, options).await?.value;
        let catalog = Catalog {
            chain_id: client.get_genesis().chain_id,
            inherited_addresses: Default::default(),
            assets,
            markets: Vec::new(),
        };
        let asset = catalog.find_asset(arguments.asset.as_deref())?;
        let info = client.read(&GetWallet { wallet }, options).await?.value;
        let account =
            info.find_account(asset.id).with_context(|| describe_missing_account(wallet, asset))?.id;
        let latest = client
            .get_verified_balance(account, options)
            .await
            .context("cannot read the finalized balance")?;
        ensure!(
            (latest.value.wallet, latest.value.asset) == (wallet, asset.id),
            "account {account} belongs to wallet {} in asset {}, expected wallet {wallet} in asset {}",
            latest.value.wallet,
            latest.value.asset,
            asset.id
        );
        let finalized_slot = match options.commitment {
            Commitment::Finalized => latest.context.slot,
            Commitment::Confirmed => options.min_context_slot.unwrap_or_default(),
        };
        let ledger = Ledger {
            history: AccountHistory { client: &client, latest },
            asset,
            asset_name: catalog.format_symbol(asset),
            finalized_slot,
        };
        let summary = match (&arguments.out, output) {
            (Some(path), _) => {
                let mut file = PendingFile::create(path)?;
                let summary = ledger.export_csv(&arguments, file.get_writer()).await?;
                file.get_writer().rewind()?;
                summary.check_totals(&Reconciliation::read_csv(
                    file.get_writer(),
                    asset.decimals,
                    arguments.decimal_comma,
                )?)?;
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
    let Summary {
        wallet, address, asset, opening_balance, credits, debits, closing_balance, row_count, ..
    } = summary;
    format!(
        "Wallet {wallet} ({address}), {row_count} postings in {asset}: opening {opening_balance} + credits {credits} - debits {debits} = closing {closing_balance}"
    )
}
