//! Signs one instruction, submits it, and reports its outcome with the confirmation and finality times.

use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, bail};
use mesa_api::{AssetInfo, Commitment, TransactionRecord};
use mesa_client::{Client, Outcome, SignedTransaction, Wallet};
use mesa_types::{AccountId, Code, Instruction, Reference, TransactionId};

use super::catalog::{Catalog, find_account};
use super::format::format_events;
use super::keys::read_wallet_key;
use super::network::{CommitmentArgument, NetworkArguments};
use crate::output::OutputFormat;

#[derive(clap::Args)]
pub struct SignerArguments {
    /// The sender's key file, or the name of a demo wallet.
    #[arg(long, env = "MESA_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The commitment to wait for.
    #[arg(long, value_enum, default_value = "finalized")]
    commitment: CommitmentArgument,
}

/// A connected wallet.
pub struct Sender {
    pub wallet: Wallet,
    pub catalog: Catalog,
    pub commitment: Commitment,
}

impl SignerArguments {
    pub async fn open_sender(&self, network: &NetworkArguments) -> anyhow::Result<Sender> {
        let (id, key) = read_wallet_key(&self.key)?;
        let client = network.connect_client().await?;
        let catalog = Catalog::read(&client).await?;
        Ok(Sender {
            wallet: Wallet::open(client, id, key).await?,
            catalog,
            commitment: self.commitment.into(),
        })
    }
}

/// The result of a command that sends a transaction.
#[derive(serde::Serialize)]
pub struct ExecutionReport {
    id: TransactionId,
    /// `applied`, `failed`, `superseded`, `expired` or `refused`.
    status: &'static str,
    confirm_ms: Option<f64>,
    finalize_ms: Option<f64>,
    record: Option<TransactionRecord>,
    error: Option<mesa_api::RpcError>,
    #[serde(skip)]
    outcome: Outcome,
}

pub fn get_outcome_name(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Executed(record) if record.receipt.code == Code::Applied => "applied",
        Outcome::Executed(_) => "failed",
        Outcome::Superseded => "superseded",
        Outcome::Expired => "expired",
        Outcome::Refused(_) => "refused",
    }
}

pub fn parse_reference(text: &str) -> Result<Reference, String> {
    Reference::try_from_iter(text.bytes())
        .map_err(|error| format!("reference has {} bytes, expected at most {}", error.actual, error.limit))
}

/// Parses a duration such as `30s`, `15m` or `48h`.
pub fn parse_duration(text: &str) -> Result<std::time::Duration, String> {
    let duration = text.parse::<jiff::SignedDuration>().ok().and_then(|duration| duration.try_into().ok());
    duration.ok_or_else(|| "expected a duration such as 30s, 15m or 48h".to_owned())
}

/// Suggests the command that removes the cause of a failure.
fn get_failure_hint(code: Code) -> &'static str {
    match code {
        Code::NoSeat => "; fund the market with `mesa order deposit` first",
        Code::InsufficientFunds => "; `mesa balance` and `mesa order list` show the available funds",
        Code::InvalidPrice => "; `mesa market list` shows the tick size",
        _ => "",
    }
}

impl ExecutionReport {
    /// Submits `transaction` and times both commitments.
    pub async fn submit_transaction(
        client: &Client,
        transaction: SignedTransaction,
        commitment: Commitment,
    ) -> anyhow::Result<Self> {
        let (id, transactions) = (transaction.id, [transaction]);
        eprintln!("Submitting transaction {id}");
        let start = Instant::now();
        let get_elapsed_ms = || Some((start.elapsed().as_secs_f64() * 1e4).round() / 10.0);
        let mut outcome = client.submit_transactions(&transactions, Commitment::Confirmed).await?.remove(0);
        let (mut confirm_ms, mut finalize_ms) = (None, None);
        if matches!(outcome, Outcome::Executed(_)) {
            confirm_ms = get_elapsed_ms();
            if commitment == Commitment::Finalized {
                let outcomes = client.resubmit_transactions(&transactions, commitment).await;
                outcome = outcomes
                    .with_context(|| format!("transaction {id} is confirmed, but not yet finalized"))?
                    .remove(0);
                finalize_ms = get_elapsed_ms();
            }
        }
        let (record, error) = match &outcome {
            Outcome::Executed(record) => (Some((**record).clone()), None),
            Outcome::Refused(error) => (None, Some((**error).clone())),
            Outcome::Superseded | Outcome::Expired => (None, None),
        };
        Ok(Self { id, status: get_outcome_name(&outcome), confirm_ms, finalize_ms, record, error, outcome })
    }

    /// Returns the record if the transaction applied.
    pub fn get_applied(&self) -> Option<&TransactionRecord> {
        self.outcome.get_applied()
    }

    /// Prints the report, and fails unless the transaction applied.
    pub async fn print_outcome(
        &self,
        client: &Client,
        catalog: &Catalog,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        let mut text = format!("Transaction {} {}", self.id, self.status);
        if let (Some(record), Some(confirm_ms), OutputFormat::Text) = (&self.record, self.confirm_ms, output)
        {
            text += &format!(" in slot {}\nConfirmed in {confirm_ms:.0} ms", record.slot);
            text.extend(self.finalize_ms.map(|finalize_ms| format!(", finalized in {finalize_ms:.0} ms")));
            // The transaction has ended, so a failed read must not make the command look failed.
            text += &format_events(client, catalog, record).await.unwrap_or_default();
        }
        output.print_result(self, || text)?;
        match &self.record {
            Some(record) if record.receipt.code == Code::Applied => Ok(()),
            Some(record) => {
                let is_list =
                    matches!(super::format::get_instruction_name(record), "settle" | "replace_quotes");
                let position =
                    if is_list { format!(" at index {}", record.receipt.index) } else { String::new() };
                bail!("transaction {}{position}{}", self.outcome, get_failure_hint(record.receipt.code))
            }
            None => bail!("transaction had no effect: {}", self.outcome),
        }
    }
}

impl Sender {
    pub fn get_client(&self) -> &Client {
        self.wallet.get_client()
    }

    /// Returns the sender's account in `asset`.
    pub async fn find_own_account(&self, asset: &AssetInfo) -> anyhow::Result<AccountId> {
        Ok(find_account(self.get_client(), self.wallet.get_id(), asset).await?.id)
    }

    pub async fn submit_instruction(&self, instruction: Instruction) -> anyhow::Result<ExecutionReport> {
        let transaction = self.wallet.sign_instructions([instruction]).await?.remove(0);
        ExecutionReport::submit_transaction(self.get_client(), transaction, self.commitment).await
    }

    /// Submits `instruction`, prints the report, and fails unless it applied.
    pub async fn execute_instruction(
        &self,
        instruction: Instruction,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        self.submit_instruction(instruction)
            .await?
            .print_outcome(self.get_client(), &self.catalog, output)
            .await
    }
}
