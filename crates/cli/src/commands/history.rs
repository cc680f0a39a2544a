//! `mesa history`: shows the latest changes of one balance.

use anyhow::Context;
use mesa_api::ReadOptions;
use mesa_api::methods::{GetHistory, GetWallet};
use serde_json::json;

use crate::output::OutputFormat;
use crate::wallet::account_history::check_running_balance;
use crate::wallet::catalog::{Catalog, describe_missing_account};
use crate::wallet::format::{escape_for_terminal, format_table};
use crate::wallet::keys::OwnerArguments;
use crate::wallet::network::NetworkArguments;
use crate::wallet::postings::{PostingRow, list_postings, resolve_counterparties};
use crate::wallet::predecessors::{describe_continuation, read_page_across_chains};
use crate::wallet::run_future;
use crate::wallet::stored_reads::find_stale_archive_options;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    owner: OwnerArguments,
    /// A symbol or an id. The default is the fee asset.
    #[arg(long)]
    asset: Option<String>,
    /// The number of transactions, up to 1,000.
    #[arg(long, default_value = "20")]
    limit: u32,
    /// Continue with older transactions.
    #[arg(long)]
    cursor: Option<String>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run_command(
    Arguments { owner, asset, limit, cursor, network }: Arguments,
    output: OutputFormat,
) -> anyhow::Result<()> {
    run_future(async {
        let client = network.connect_for_history().await?;
        let options = find_stale_archive_options(&client).await?.unwrap_or(ReadOptions::CONFIRMED);
        let wallet = owner.get_wallet()?.resolve_wallet_with(&client, options).await?;
        let catalog = Catalog::read_with(&client, options).await?;
        let asset = catalog.find_asset(asset.as_deref())?;
        let info = client.read(&GetWallet { wallet }, options).await?.value;
        let account =
            info.find_account(asset.id).with_context(|| describe_missing_account(wallet, asset))?.id;
        let build_method = |cursor, limit| GetHistory {
            account,
            min_height: None,
            max_height: None,
            oldest_first: false,
            cursor,
            limit: Some(limit),
        };
        let page = read_page_across_chains(&client, options, cursor, limit, build_method).await?;
        let mut postings: Vec<_> =
            page.items.iter().flat_map(|record| list_postings(record, account).into_iter().rev()).collect();
        if let Some(oldest) = postings.last() {
            check_running_balance(i128::from(oldest.balance) - oldest.amount, postings.iter().rev())?;
        }
        resolve_counterparties(&client, &mut postings).await?;
        let rows: Vec<_> = postings.iter().map(|posting| posting.to_row(asset.decimals)).collect();
        output.print_result(
            &json!({ "asset": catalog.format_symbol(asset), "rows": rows, "next_cursor": page.next_cursor,
                "previous_chain_id": page.previous_chain_id }),
            || {
                let header = ["TIME", "TYPE", ">WALLET", "REFERENCE", ">AMOUNT", ">BALANCE", "TRANSACTION"];
                let continuation =
                    describe_continuation(&page).map_or(String::new(), |line| format!("\n{line}"));
                format_table(header, rows.into_iter().map(|row| format_cells(&catalog, row))) + &continuation
            },
        )
    })
}

fn format_cells(catalog: &Catalog, row: PostingRow) -> [String; 7] {
    let counterparty = row.counterparty.map(|wallet| catalog.format_wallet(wallet)).unwrap_or_default();
    let id = row.transaction_id.map(|id| id.to_string()).unwrap_or_default();
    [
        row.time,
        row.kind.into(),
        counterparty,
        escape_for_terminal(&row.reference),
        row.amount.unwrap_or_default(),
        row.balance,
        id,
    ]
}
