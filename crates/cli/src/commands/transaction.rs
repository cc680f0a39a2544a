//! `mesa transaction`: looks up transactions by id or by payment reference.

use anyhow::{Context, ensure};
use mesa_api::methods::{FindTransactions, GetTransaction};
use mesa_api::{ReadOptions, TransactionRecord};
use mesa_client::Client;
use mesa_types::TransactionId;

use crate::output::OutputFormat;
use crate::user::catalog::Catalog;
use crate::user::format::{
    escape_for_terminal, format_events, format_name, format_time, get_instruction_name,
};
use crate::user::network::NetworkArguments;
use crate::user::run_future;

#[derive(clap::Args)]
pub struct Arguments {
    /// The transaction id.
    #[arg(required_unless_present = "reference")]
    id: Option<TransactionId>,
    /// Check the receipt against a Merkle proof and a confirmation.
    #[arg(long, conflicts_with = "reference")]
    verify: bool,
    /// Find the transactions with this payment reference, newest first. Anyone can use any reference.
    #[arg(long, conflicts_with = "id")]
    reference: Option<String>,
    /// Continue a search by reference.
    #[arg(long, conflicts_with = "id")]
    cursor: Option<String>,
    #[command(flatten)]
    network: NetworkArguments,
}

pub fn run(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let network = &arguments.network;
        let client = if arguments.verify {
            network.connect_with_trusted_chain().await?
        } else {
            network.connect_client().await?
        };
        let catalog = Catalog::read(&client).await?;
        if let Some(id) = arguments.id {
            let record = client.read(&GetTransaction { id }, ReadOptions::CONFIRMED).await?.value;
            let record = record.with_context(|| format!("transaction {id} is not in a confirmed block"))?;
            if arguments.verify {
                let options = ReadOptions::from(record.commitment).with_min_slot(record.slot);
                let proven = client.get_verified_receipt(id, options).await?;
                ensure!(
                    (&proven.value, proven.context.slot) == (&record.receipt, record.slot),
                    "the validator's receipt differs from the proven one"
                );
                eprintln!("The receipt is verified against the signatures of over 2/3 of the stake");
            }
            let text = format_record(&client, &catalog, &record).await?;
            return output.print_result(&record, || text);
        }
        let reference = arguments.reference.unwrap_or_default();
        let method = FindTransactions { reference, cursor: arguments.cursor, limit: None };
        let page = client.read(&method, ReadOptions::CONFIRMED).await?.value;
        ensure!(
            !page.items.is_empty() || method.cursor.is_some(),
            "no confirmed transaction has reference {:?}",
            method.reference
        );
        let mut paragraphs = Vec::new();
        for record in &page.items {
            paragraphs.push(format_record(&client, &catalog, record).await?);
        }
        paragraphs.extend(page.next_cursor.iter().map(|cursor| format!("Continue with --cursor {cursor}")));
        output.print_result(&page, || paragraphs.join("\n\n"))
    })
}

async fn format_record(
    client: &Client,
    catalog: &Catalog,
    record: &TransactionRecord,
) -> anyhow::Result<String> {
    let TransactionRecord { slot, commitment, receipt, .. } = record;
    let (code, time) = (format_name(&receipt.code), format_time(record.timestamp_ms));
    let mut text = format!(
        "Transaction {} {code} in slot {slot}, {commitment}\n{} at {time}",
        receipt.id,
        get_instruction_name(record)
    );
    text.extend(
        record.wallet.zip(record.nonce).map(|(wallet, nonce)| format!(" by wallet {wallet}, nonce {nonce}")),
    );
    if !record.reference.is_empty() {
        text += &format!(", reference {}", escape_for_terminal(&record.reference));
    }
    Ok(text + &format_events(client, catalog, record).await?)
}
