//! `mesa history`: shows the latest changes of one balance.

use mesa_api::methods::GetHistory;
use serde_json::json;

use crate::output::OutputFormat;
use crate::user::account_history::check_running_balance;
use crate::user::catalog::{Catalog, find_account};
use crate::user::format::{escape_for_terminal, format_table};
use crate::user::keys::OwnerArguments;
use crate::user::network::NetworkArguments;
use crate::user::postings::{PostingRow, list_postings, resolve_counterparties};
use crate::user::run_future;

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
        let client = network.connect_client().await?;
        let wallet = owner.resolve_wallet(&client).await?;
        let catalog = Catalog::read(&client).await?;
        let asset = catalog.find_asset(asset.as_deref())?;
        let account = find_account(&client, wallet, asset).await?.id;
        let method = GetHistory {
            account,
            min_height: None,
            max_height: None,
            oldest_first: false,
            cursor,
            limit: Some(limit),
        };
        let page = client.call(&method).await?.value;
        let mut postings: Vec<_> =
            page.items.iter().flat_map(|record| list_postings(record, account).into_iter().rev()).collect();
        if let Some(oldest) = postings.last() {
            check_running_balance(i128::from(oldest.balance) - oldest.amount, postings.iter().rev())?;
        }
        resolve_counterparties(&client, &mut postings).await?;
        let rows: Vec<_> = postings.iter().map(|posting| posting.to_row(asset.decimals)).collect();
        output.print_result(
            &json!({ "asset": catalog.format_symbol(asset), "rows": rows, "next_cursor": page.next_cursor }),
            || {
                let header = ["TIME", "TYPE", ">WALLET", "REFERENCE", ">AMOUNT", ">BALANCE", "TRANSACTION"];
                let continuation =
                    page.next_cursor.map(|cursor| format!("\nContinue with --cursor {cursor}"));
                format_table(header, rows.into_iter().map(|row| format_cells(&catalog, row)))
                    + &continuation.unwrap_or_default()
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
