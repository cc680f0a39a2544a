//! `mesa payment`: looks up and cancels payment ids, and sizes the wallet's payment log.

use anyhow::{Context, ensure};
use mesa_api::ReadOptions;
use mesa_api::methods::GetPaymentLog;
use mesa_client::PaymentKey;
use mesa_types::payment_id::RECORDS_PER_PAGE;
use mesa_types::{AssetId, Instruction, PaymentId};

use crate::migration::journals::import_new_journals;
use crate::output::OutputFormat;
use crate::wallet::network::NetworkArguments;
use crate::wallet::payment_ids::{PaymentReport, parse_payment_name};
use crate::wallet::run_future;
use crate::wallet::sender::{KeyArguments, Sender};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Show how a payment id has ended. It sends nothing, and fails unless the payment has applied.
    Status(IdArguments),
    /// Make sure that a payment id is never paid. It fails if the payment has applied.
    Cancel(IdArguments),
    /// Show or change the number of ids that the ledger keeps for the wallet.
    Log {
        /// Grow or shrink the log to this many records. Shrinking refunds the deposit, and evicts the oldest records.
        #[arg(long, value_name = "COUNT")]
        records: Option<u32>,
        #[command(flatten)]
        signer: KeyArguments,
    },
}

#[derive(clap::Args)]
struct IdArguments {
    /// The id, as given to --payment-id or in a payout's payment_id column.
    #[arg(value_parser = parse_payment_name)]
    id: String,
    /// Read ID as the 40 hexadecimal digits of a log_id in a payout's result file.
    #[arg(long)]
    log_id: bool,
    #[command(flatten)]
    signer: KeyArguments,
}

impl IdArguments {
    fn parse_key(&self) -> anyhow::Result<PaymentKey> {
        Ok(match self.log_id {
            true => self.id.parse::<PaymentId>().context("a log_id has 40 hexadecimal digits")?.into(),
            false => PaymentKey::from_name(&self.id),
        })
    }
}

async fn resize_log(sender: &Sender, record_count: Option<u32>, output: OutputFormat) -> anyhow::Result<()> {
    let Sender { wallet, catalog, .. } = sender;
    let method = GetPaymentLog { wallet: wallet.get_id() };
    wallet.check_payment_support().await?;
    if let Some(record_count) = record_count.filter(|count| *count > 0) {
        wallet.reserve_payment_log(record_count.into()).await?;
    }
    let mut log = sender.get_client().read(&method, ReadOptions::CONFIRMED).await?.value;
    let page_count = record_count.map_or(u32::MAX, |count| count.div_ceil(RECORDS_PER_PAGE));
    if let Some(excess @ 1..) = log.map(|log| log.page_count.saturating_sub(page_count)) {
        let account = sender.find_own_account(catalog.get_asset(AssetId::FEE)?).await?;
        let releases = (0..excess).step_by(u8::MAX.into()).map(|first_index| {
            let max_step = (excess - first_index).min(u8::MAX.into()) as u8;
            Instruction::ReleasePaymentLog { account, page_count, max_step }
        });
        let transactions = wallet.sign_instructions(releases).await?;
        for outcome in wallet.submit_transactions(&transactions, sender.commitment).await? {
            ensure!(outcome.get_applied().is_some(), "the release of the log's pages: {outcome}");
        }
        log = sender.get_client().read(&method, ReadOptions::CONFIRMED).await?.value;
    }
    output.print_result(&log, || match log {
        None => format!("Wallet {} has no payment log", wallet.get_id()),
        Some(log) => format!(
            "{} records, of which {} are evicted\nCapacity {}, for a deposit of {}",
            log.end.index,
            log.first.index,
            log.get_capacity(),
            catalog.format_funds(AssetId::FEE, log.deposit)
        ),
    })
}

pub fn run_command(Arguments { action, network }: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let (arguments, is_cancellation) = match action {
            Action::Status(arguments) => (arguments, false),
            Action::Cancel(arguments) => (arguments, true),
            Action::Log { records, signer } => {
                return resize_log(&signer.open_sender(&network).await?, records, output).await;
            }
        };
        let (key, sender) = (arguments.parse_key()?, arguments.signer.open_sender(&network).await?);
        let outcome = match is_cancellation {
            true => {
                sender.wallet.check_payment_support().await?;
                import_new_journals(&sender).await?;
                Some(sender.wallet.cancel_payment(key, sender.commitment).await?)
            }
            false => sender.wallet.get_payment_status(key, sender.commitment).await?,
        };
        let (report, name) = (PaymentReport::new(&arguments.id, key, outcome.as_ref()), &arguments.id);
        output.print_result(&report, || report.format_text())?;
        let is_applied = outcome.is_some_and(|outcome| outcome.is_applied());
        ensure!(is_applied || is_cancellation, "payment {name:?} has not applied");
        ensure!(!is_applied || !is_cancellation, "payment {name:?} has applied, so it cannot be cancelled");
        Ok(())
    })
}
