//! `mesa resolve`: drives interrupted transactions to a proven end.

use anyhow::Context;
use mesa_api::{Receipt, Response};
use mesa_client::Resolution;
use mesa_types::{Code, Slot, TransactionId};

use crate::output::OutputFormat;
use crate::user::execution::SignerArguments;
use crate::user::format::format_name;
use crate::user::network::NetworkArguments;
use crate::user::run_future;

#[derive(clap::Args)]
pub struct Arguments {
    /// The transaction id. The default is every interrupted transaction of the wallet.
    id: Option<TransactionId>,
    /// Consume the nonce with a noop instead of sending the transaction again. It may still apply first.
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    signer: SignerArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(serde::Serialize)]
struct Report {
    id: TransactionId,
    /// `applied`, `failed` or `superseded`.
    status: &'static str,
    slot: Slot,
    /// The proven receipt of the transaction that consumed the nonce.
    receipt: Receipt,
}

impl Report {
    fn new(id: TransactionId, resolution: Resolution) -> Self {
        let (status, Response { context, value: receipt }) = match resolution {
            Resolution::Executed(proven) if proven.value.code == Code::Applied => ("applied", proven),
            Resolution::Executed(proven) => ("failed", proven),
            Resolution::Superseded(proven) => ("superseded", proven),
        };
        Self { id, status, slot: context.slot, receipt }
    }

    fn format_text(&self) -> String {
        let Self { id, status, slot, receipt } = self;
        match *status {
            "applied" => format!("Transaction {id} applied in slot {slot}"),
            "failed" => format!(
                "Transaction {id} failed with {} in slot {slot}, and will never apply",
                format_name(&receipt.code)
            ),
            _ => format!(
                "Transaction {id} will never apply: transaction {} consumed its nonce in slot {slot}",
                receipt.id
            ),
        }
    }
}

pub fn run(Arguments { id, cancel, signer, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let sender = signer.open_sender(&network).await?;
        let (wallet, commitment, mut reports) = (&sender.wallet, sender.commitment, Vec::new());
        let transactions = match id.map(|id| sender.sent.find_transaction(id)).transpose()? {
            Some(transaction) => Vec::from_iter(transaction),
            None => sender.sent.list_interrupted(wallet.get_id())?,
        };
        if let Some(id) = id.filter(|_| transactions.is_empty()) {
            let proven = sender.get_client().get_verified_receipt(id, commitment.into()).await;
            let proven = proven.with_context(|| {
                format!("transaction {id} has no record in the state directory and no proven receipt; run this where it was sent")
            })?;
            reports.push(Report::new(id, Resolution::Executed(proven)));
        }
        for transaction in &transactions {
            eprintln!("Resolving transaction {}", transaction.id);
            let resolution = if cancel {
                wallet.cancel_transaction(transaction, commitment).await
            } else {
                wallet.resolve_transaction(transaction, commitment).await
            };
            let resolution = resolution.with_context(|| {
                format!(
                    "transaction {} is unresolved; do not pay again, and repeat this command",
                    transaction.id
                )
            })?;
            reports.push(Report::new(transaction.id, resolution));
        }
        output.print_result(&reports, || match &reports[..] {
            [] => format!("Wallet {} has no interrupted transaction in the state directory", wallet.get_id()),
            reports => reports.iter().map(Report::format_text).collect::<Vec<_>>().join("\n"),
        })?;
        transactions.iter().for_each(|transaction| sender.sent.remove_record(transaction.id));
        Ok(())
    })
}
