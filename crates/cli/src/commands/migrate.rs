//! `mesa migrate`: records what the queues and payouts of earlier releases have paid.

use std::path::PathBuf;

use anyhow::Context;

use crate::migration::{journals, queue_store};
use crate::output::OutputFormat;
use crate::wallet::network::NetworkArguments;
use crate::wallet::run_future;
use crate::wallet::sender::KeyArguments;

#[derive(clap::Args)]
pub struct Arguments {
    /// A payment queue's store: the path of an SQLite file, or a postgres:// URL. Repeat it for several.
    #[arg(long, env = "MESA_QUEUE", hide_env_values = true, value_name = "STORE")]
    queue: Vec<String>,
    /// A file with one further paid id per line. A store that was restored from a backup needs it.
    #[arg(long, value_name = "FILE", requires = "queue")]
    paid_ids: Option<PathBuf>,
    /// A payout's journal that the first release wrote beside its CSV file. Repeat it for several.
    #[arg(long, value_name = "FILE.csv.journal")]
    journal: Vec<PathBuf>,
    /// State that the wallet has no other queue store, and no payout journals on other machines. That enables its payment ids.
    #[arg(long)]
    finish: bool,
    #[command(flatten)]
    signer: KeyArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(serde::Serialize)]
struct Report {
    payouts: Vec<journals::ImportedPayout>,
    queues: Vec<queue_store::ImportedQueue>,
    is_finished: bool,
}

impl Report {
    fn format_text(&self) -> String {
        let last_line = match self.is_finished {
            true => "The wallet can now pay with payment ids",
            false => {
                "Once every store and every machine's state directory is imported, repeat this with --finish"
            }
        };
        let payouts = self.payouts.iter().map(journals::ImportedPayout::format_text);
        let lines = payouts.chain(self.queues.iter().map(queue_store::ImportedQueue::format_text));
        Vec::from_iter(lines.chain([last_line.into()])).join("\n")
    }
}

pub fn run_command(arguments: Arguments, output: OutputFormat) -> anyhow::Result<()> {
    run_future(async {
        let read_text = |path: &PathBuf| {
            std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))
        };
        let paid_text = arguments.paid_ids.as_ref().map(read_text).transpose()?;
        let paid_ids = paid_text.as_ref().map(|text| {
            Vec::from_iter(text.trim_start_matches('\u{feff}').lines().filter(|line| !line.is_empty()))
        });
        let sender = arguments.signer.open_sender(&arguments.network).await?;
        sender.wallet.check_payment_support().await?;
        let (payouts, mut queues) = (journals::import_all(&sender, &arguments.journal).await?, Vec::new());
        for (number, store) in (1..).zip(&arguments.queue) {
            // The location may contain a password.
            let result = queue_store::import_store(&sender.wallet, store, paid_ids.as_deref()).await;
            queues
                .push(result.with_context(|| format!("cannot import the store of --queue number {number}"))?);
        }
        if arguments.finish {
            sender.wallet.finish_migration().await?;
        }
        let report = Report { payouts, queues, is_finished: arguments.finish };
        output.print_result(&report, || report.format_text())
    })
}
