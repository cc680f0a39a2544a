//! Signs one instruction, submits it, and reports its outcome with the confirmation and finality times.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, bail};
use futures_util::future::try_join_all;
use mesa_api::methods::{GetSlot, GetStatus};
use mesa_api::{AssetInfo, Commitment, EventInfo, ReadOptions, TransactionRecord, WalletAddress};
use mesa_client::{Client, Outcome, SignedTransaction, Wallet};
use mesa_types::{
    AccountId, Code, Envelope, Instruction, PublicKey, Reference, Slot, Transaction, TransactionId, WalletId,
};

use super::catalog::{Catalog, find_verified_account};
use super::format::{describe_failed_payments, format_events};
use super::journal::{Journal, StateDirectory};
use super::keys::{IdPolicy, WalletArgument, read_cosigner, read_wallet_key};
use super::network::{CommitmentArgument, NetworkArguments};
use super::terms::create_draft_file;
use super::wallet_key::WalletKey;
use crate::output::OutputFormat;

/// The longest wait for a lagging validator to reach the wallet's last transaction.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// Twice the usual distance from the finalized slot to the confirmed one.
const MAX_UNFINALIZED_SLOTS: u64 = 64;

#[derive(clap::Args)]
pub struct SignerArguments {
    #[command(flatten)]
    keys: KeyArguments,
    /// Send nothing, and write the transaction to this file for `mesa draft sign`.
    #[arg(long, value_name = "FILE")]
    draft: Option<PathBuf>,
    /// The approximate time for which the draft's signatures are valid.
    #[arg(long, value_parser = parse_duration, default_value = "1h", value_name = "DURATION", requires = "draft")]
    draft_expires_in: Duration,
}

/// The signers of a command that cannot write a draft.
#[derive(clap::Args)]
pub struct KeyArguments {
    /// The sender's key file, or the name of a demo wallet.
    #[arg(long, env = "MESA_KEY", value_name = "FILE")]
    key: PathBuf,
    /// The wallet that pays the fee: its key file or, in a draft, its address.
    #[arg(long, value_name = "WALLET")]
    sponsor: Option<String>,
    /// A guardian that approves: its key file or, in a draft, its address. Repeat it for several.
    #[arg(long, value_name = "WALLET")]
    cosigner: Vec<String>,
    /// The commitment to wait for.
    #[arg(long, value_enum, default_value = "finalized")]
    commitment: CommitmentArgument,
}

/// A connected wallet.
pub struct Sender {
    pub wallet: Wallet,
    pub catalog: Catalog,
    pub commitment: Commitment,
    pub state: StateDirectory,
    pub id_policy: IdPolicy,
    /// The file that receives the transaction instead of a validator, and the transaction's lifetime.
    pub draft: Option<(PathBuf, Duration)>,
}

impl SignerArguments {
    pub async fn open_sender(&self, network: &NetworkArguments) -> anyhow::Result<Sender> {
        let draft = self.draft.clone().map(|path| (path, self.draft_expires_in));
        Ok(Sender { draft, ..self.keys.open_sender(network).await? })
    }
}

impl KeyArguments {
    pub async fn open_sender(&self, network: &NetworkArguments) -> anyhow::Result<Sender> {
        let open_signer = |key: WalletKey| key.into_signer(network.signer_command.as_deref());
        let (id, key) = read_wallet_key(&self.key)?;
        let key = open_signer(key)?;
        let client = network.connect_for_key(&self.key).await?;
        let state = network.open_state_directory(&client)?;
        if let Some(slot) = state.read_last_slot(id) {
            // After a timeout the nonce may be stale, and the transaction is then superseded without an effect.
            let options = ReadOptions::CONFIRMED.with_min_slot(slot);
            tokio::time::timeout(CATCH_UP_TIMEOUT, client.read(&GetSlot {}, options)).await.ok();
        }
        let catalog = Catalog::read_verified(&client).await?;
        let mut wallet = Wallet::open(client.clone(), id, key).await?;
        if let Some(text) = &self.sponsor {
            let (sponsor, key) = read_cosigner(text, &client).await?;
            wallet.set_sponsor_with_signer(sponsor, key.map(open_signer).transpose()?).await?;
        }
        for text in &self.cosigner {
            let (cosigner, key) = read_cosigner(text, &client).await?;
            wallet.add_cosigner_with_signer(cosigner, key.map(open_signer).transpose()?)?;
        }
        let id_policy = IdPolicy::new(network.allow_wallet_ids, Some(&self.key));
        Ok(Sender { state, id_policy, wallet, catalog, commitment: self.commitment.into(), draft: None })
    }
}

/// The result of a command that sends a transaction.
#[derive(serde::Serialize)]
pub struct ExecutionReport {
    id: TransactionId,
    /// `applied`, `partial`, `failed`, `superseded`, `expired` or `refused`.
    status: &'static str,
    confirm_ms: Option<f64>,
    finalize_ms: Option<f64>,
    record: Option<TransactionRecord>,
    error: Option<mesa_api::RpcError>,
    /// That of the wallet which the transaction opened.
    #[serde(skip_serializing_if = "Option::is_none")]
    address: Option<WalletAddress>,
    /// The revocation of the trade key that a key change sent first, if it applied.
    #[serde(skip_serializing_if = "Option::is_none")]
    revocation: Option<RevocationReport>,
    #[serde(skip)]
    outcome: Outcome,
    #[serde(skip)]
    journal: Journal,
    #[serde(skip)]
    envelope: Envelope,
    #[serde(skip)]
    is_proven: bool,
}

#[derive(Clone, Copy, serde::Serialize)]
struct RevocationReport {
    id: TransactionId,
    is_applied: bool,
}

/// Returns `applied`, `failed`, or `partial` for a batch that has a failed payment.
pub fn get_receipt_status(receipt: &mesa_api::Receipt) -> &'static str {
    match receipt.code {
        Code::Applied if describe_failed_payments(receipt).is_some() => "partial",
        Code::Applied => "applied",
        _ => "failed",
    }
}

pub fn get_outcome_name(outcome: &Outcome) -> &'static str {
    match outcome {
        Outcome::Executed(record) => get_receipt_status(&record.receipt),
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
        Code::Frozen => "; `mesa balance` and `mesa order list` show what the issuer has frozen",
        Code::CancelOnly => "; the operator lets this market accept only cancellations",
        Code::InvalidPrice => "; `mesa market list` shows the tick size",
        Code::SeatSuspended => {
            "; the scheduled cancel is due, so renew or clear it with `mesa order schedule-cancel`"
        }
        _ => "",
    }
}

/// Fails unless a validator proves the receipt and the position of `record`.
pub async fn check_against_proof(client: &Client, record: &TransactionRecord) -> anyhow::Result<()> {
    client.verify_record(record).await.map(drop).with_context(|| describe_missing_proof(record.receipt.id))
}

fn describe_missing_proof(id: TransactionId) -> String {
    format!("no validator supplied a valid proof of transaction {id}")
}

impl ExecutionReport {
    /// Records `transaction` durably, submits it and times both commitments. Anyone may have submitted a draft.
    pub async fn submit_transaction(
        client: &Client,
        state: &StateDirectory,
        transaction: SignedTransaction,
        commitment: Commitment,
        is_draft: bool,
    ) -> anyhow::Result<Self> {
        let (id, wallet) = (transaction.id, transaction.envelope.wallet);
        let (journal, is_retry) = state.record_transaction(&transaction).context("nothing was sent")?;
        eprintln!("Submitting transaction {id}");
        let report =
            Self::wait_for_outcome(client, transaction, commitment, is_retry, is_draft, journal).await;
        let report = report.with_context(|| {
            format!("the transaction is unresolved; do not pay again, and run `mesa resolve {id}`")
        })?;
        if let Some(record) = &report.record {
            state.write_last_slot(wallet, record.slot);
            state.log_nonce(record);
        }
        Ok(report)
    }

    async fn wait_for_outcome(
        client: &Client,
        transaction: SignedTransaction,
        commitment: Commitment,
        is_retry: bool,
        is_draft: bool,
        journal: Journal,
    ) -> anyhow::Result<Self> {
        let (id, transactions) = (transaction.id, std::slice::from_ref(&transaction));
        let start = Instant::now();
        let get_elapsed_ms = || Some((start.elapsed().as_secs_f64() * 1e4).round() / 10.0);
        let mut tracker = client.track_transactions(transactions, is_retry);
        tracker.wait_for_outcomes(Commitment::Confirmed).await?;
        if is_draft && matches!(tracker.iter_outcomes().next(), Some(Outcome::Refused(_))) {
            // A lagging validator may refuse a transaction that has applied. The quorum round shows how far it lags.
            let slot = client.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
            client
                .read(&GetSlot {}, ReadOptions::CONFIRMED.with_min_slot(Slot(slot.0 + MAX_UNFINALIZED_SLOTS)))
                .await?;
            tracker = client.track_transactions(transactions, false);
            tracker.wait_for_outcomes(Commitment::Confirmed).await?;
        }
        let (mut confirm_ms, mut finalize_ms) = (None, None);
        if matches!(tracker.iter_outcomes().next(), Some(Outcome::Executed(_))) {
            confirm_ms = get_elapsed_ms();
            if commitment == Commitment::Finalized {
                let result = tracker.wait_for_outcomes(commitment).await;
                result.with_context(|| format!("transaction {id} is confirmed, but not yet finalized"))?;
                finalize_ms = get_elapsed_ms();
            }
        }
        let outcome = tracker.iter_outcomes().next().expect("the transaction is reported").clone();
        let (record, error) = match &outcome {
            Outcome::Executed(record) => (Some((**record).clone()), None),
            Outcome::Refused(error) => (None, Some((**error).clone())),
            Outcome::Superseded | Outcome::Expired => (None, None),
        };
        let result = tracker.prove_outcomes().await;
        let is_proven = match record {
            Some(_) => result.map(|()| true).with_context(|| describe_missing_proof(id))?,
            None => {
                tracker.get_states()[0].get_resolution().is_some_and(|resolution| !resolution.is_applied())
            }
        };
        let address =
            record.iter().flat_map(|record| &record.receipt.events).find_map(|event| match *event {
                EventInfo::WalletOpened { wallet } => Some(client.get_wallet_address(wallet)),
                _ => None,
            });
        Ok(Self {
            id,
            address,
            revocation: None,
            status: get_outcome_name(&outcome),
            confirm_ms,
            finalize_ms,
            record,
            error,
            outcome,
            journal,
            envelope: transactions[0].envelope,
            is_proven,
        })
    }

    /// Whether a proof shows that another transaction consumed the nonce.
    pub fn is_superseded(&self) -> bool {
        self.is_proven && self.outcome == Outcome::Superseded
    }

    /// Ends the report of a proven outcome without output.
    pub fn discard_outcome(self, state: &StateDirectory) {
        if self.record.is_some() {
            state.remove_unproven(&self.envelope);
        }
        self.journal.mark_reported(state);
    }

    /// Records that transaction `id` revoked the trade key before this one was signed.
    pub fn set_revocation(&mut self, id: TransactionId) {
        self.revocation = Some(RevocationReport { id, is_applied: true });
    }

    /// Returns the record if the transaction applied.
    pub fn get_applied(&self) -> Option<&TransactionRecord> {
        self.outcome.get_applied()
    }

    /// Ends the report without output if the transaction failed with `code`, and otherwise returns it.
    pub fn discard_failure(self, code: Code, state: &StateDirectory) -> Option<Self> {
        if self.record.as_ref().is_none_or(|record| record.receipt.code != code) {
            return Some(self);
        }
        self.discard_outcome(state);
        None
    }

    /// Prints the report, and fails unless the transaction applied.
    pub async fn print_outcome(
        self,
        client: &Client,
        catalog: &Catalog,
        state: &StateDirectory,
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
        output.print_result(&self, || text)?;
        if self.record.is_some() {
            state.remove_unproven(&self.envelope);
        }
        if !self.is_proven {
            self.journal.mark_unproven(state);
            bail!("a validator reports that the transaction had no effect: {}", self.outcome);
        }
        self.journal.mark_reported(state);
        if let Some(failures) =
            self.record.as_ref().and_then(|record| describe_failed_payments(&record.receipt))
        {
            bail!(failures);
        }
        match &self.record {
            Some(record) if record.receipt.code == Code::Applied => {
                match Code::from_number(record.receipt.index) {
                    Some(Code::Applied) | None => Ok(()),
                    Some(code) => bail!(
                        "the old orders are replaced, but a quote was skipped with {}{}",
                        super::format::format_name(&code),
                        get_failure_hint(code)
                    ),
                }
            }
            Some(record) => {
                let is_list = matches!(
                    super::format::get_instruction_name(record),
                    "settle" | "replace_quotes" | "atomic_batch"
                );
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

    /// Whether the rules version that a validator reports has `instruction`.
    pub async fn is_supported(&self, instruction: &Instruction) -> anyhow::Result<bool> {
        Ok(instruction.get_min_rules_version()
            <= self.get_client().call(&GetStatus {}).await?.value.rules_version)
    }

    /// Returns the wallet that `name` selects, or the sender's if there is none.
    pub async fn select_wallet(&self, name: Option<WalletArgument>) -> anyhow::Result<WalletId> {
        let Some(name) = name else { return Ok(self.wallet.get_id()) };
        name.resolve_wallet(self.get_client()).await
    }

    /// Returns the sender's account in `asset`. Without the proof, it could be another asset's or a cosigner's.
    pub async fn find_own_account(&self, asset: &AssetInfo) -> anyhow::Result<AccountId> {
        Ok(find_verified_account(self.get_client(), self.wallet.get_id(), asset).await?.id)
    }

    pub async fn submit_instruction(&self, instruction: Instruction) -> anyhow::Result<ExecutionReport> {
        // Repeating these changes nothing, and a cancellation or a revocation must never be delayed.
        let is_idempotent = matches!(
            instruction,
            Instruction::CancelOrder { .. }
                | Instruction::ReduceOrder { .. }
                | Instruction::ReplaceQuotes { .. }
                | Instruction::ScheduleCancel { .. }
                | Instruction::RevokeTradeKey { .. }
                | Instruction::SetTradeKey { key: PublicKey::ZERO }
        );
        if !is_idempotent {
            self.state
                .check_repetition(self.get_client(), self.wallet.get_id(), &instruction, None, None)
                .await?;
            self.state.end_interrupted(&self.wallet).await?;
        }
        let transaction = self.wallet.sign_instructions([instruction]).await?.remove(0);
        if !is_idempotent {
            let body = Transaction::decode(&transaction.bytes)?.body;
            self.state.check_unproven(self.get_client(), &body, None).await?;
        }
        ExecutionReport::submit_transaction(
            self.get_client(),
            &self.state,
            transaction,
            self.commitment,
            false,
        )
        .await
    }

    /// Submits `instructions` at the same time, with consecutive nonces. Repeating them must be harmless.
    pub async fn submit_together(
        &self,
        instructions: Vec<Instruction>,
    ) -> anyhow::Result<Vec<ExecutionReport>> {
        let submit_transaction = |transaction| {
            ExecutionReport::submit_transaction(
                self.get_client(),
                &self.state,
                transaction,
                self.commitment,
                false,
            )
        };
        try_join_all(self.wallet.sign_instructions(instructions).await?.into_iter().map(submit_transaction))
            .await
    }

    /// Submits `instruction`, prints the report, and fails unless it applied. With a draft, it only writes that.
    pub async fn execute_instruction(
        &self,
        instruction: Instruction,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        if let Some((path, lifetime)) = &self.draft {
            let draft = self.wallet.prepare_draft(instruction, *lifetime).await?;
            self.state.check_unproven(self.get_client(), draft.get_body(), None).await?;
            return create_draft_file(self.get_client(), &self.catalog, &draft, path, output).await;
        }
        self.submit_instruction(instruction)
            .await?
            .print_outcome(self.get_client(), &self.catalog, &self.state, output)
            .await
    }
}
