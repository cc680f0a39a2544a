//! Follows one signed transaction, and reports its outcome with the confirmation and finality times.

use std::time::Instant;

use anyhow::{Context, bail};
use mesa_api::methods::GetSlot;
use mesa_api::{Commitment, ErrorCode, EventInfo, ReadOptions, TransactionRecord, WalletAddress};
use mesa_client::{Client, Outcome, SignedTransaction};
use mesa_types::{Code, Envelope, Instruction, PublicKey, Slot, Transaction, TransactionId};

use super::catalog::Catalog;
use super::format::{describe_failed_payments, format_events};
use super::journal::{Journal, StateDirectory};
use crate::output::{OutputFormat, print_diagnostic};

/// Twice the usual distance from the finalized slot to the confirmed one.
const MAX_UNFINALIZED_SLOTS: u64 = 64;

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
    journal: Option<Journal>,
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

/// Whether repeating `instruction` changes nothing. These include cancellations and revocations, which must wait neither
/// for another command nor for disk space.
pub fn is_idempotent(instruction: &Instruction) -> bool {
    matches!(
        instruction,
        Instruction::CancelOrder { .. }
            | Instruction::ReduceOrder { .. }
            | Instruction::ReplaceQuotes { .. }
            | Instruction::ScheduleCancel { .. }
            | Instruction::ScheduleTimedCancel { .. }
            | Instruction::RevokeTradeKey { .. }
            | Instruction::SetTradeKey { key: PublicKey::ZERO }
    )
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
        let repeated_ids = state.list_repeated_ids(client, &transaction).await.context("nothing was sent")?;
        let (journal, is_retry) = match state.record_transaction(&transaction, repeated_ids) {
            Ok((journal, is_retry)) => {
                state.remove_repeated(client, &journal, None).await;
                (Some(journal), is_retry)
            }
            Err(error) if is_idempotent(&Transaction::decode(&transaction.bytes)?.body.instruction) => {
                print_diagnostic(format_args!("warning: the transaction is not recorded: {error:#}"));
                // Only a journal shows that no earlier command has sent a draft.
                (None, is_draft)
            }
            Err(error) => return Err(error.context("nothing was sent")),
        };
        print_diagnostic(format_args!("Submitting transaction {id}"));
        let has_journal = journal.is_some();
        let report =
            Self::wait_for_outcome(client, &transaction, commitment, is_retry, is_draft, journal).await;
        let report = report.with_context(|| match has_journal {
            true => format!("the transaction is unresolved; do not pay again, and run `mesa resolve {id}`"),
            false => "the transaction is unresolved; repeat the command".into(),
        })?;
        if let Some(record) = &report.record {
            if let Some(journal) = &report.journal {
                state.remove_repeated(client, journal, Some(record.slot)).await;
            }
            state.write_last_slot(wallet, record.slot);
        }
        Ok(report)
    }

    async fn wait_for_outcome(
        client: &Client,
        transaction: &SignedTransaction,
        commitment: Commitment,
        is_retry: bool,
        is_draft: bool,
        journal: Option<Journal>,
    ) -> anyhow::Result<Self> {
        let (id, transactions) = (transaction.id, std::slice::from_ref(transaction));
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
        let (mut outcomes, result) = tracker.prove_or_replace_outcomes(commitment).await;
        let outcome = outcomes.remove(0);
        let (record, error) = match &outcome {
            Outcome::Executed(record) => (Some((**record).clone()), None),
            Outcome::Refused(error) => (None, Some((**error).clone())),
            Outcome::Superseded | Outcome::Expired => (None, None),
        };
        let is_proven = match record {
            Some(_) => result.map(|()| true).with_context(|| describe_missing_proof(id))?,
            None if result.is_err_and(|error| error.get_code() == Some(ErrorCode::Forbidden)) => {
                client.confirm_unexecuted(transaction).await.is_ok()
            }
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
        if let Some(journal) = self.journal {
            journal.mark_reported();
        }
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
            text += &format_events(client, catalog, record, true).await.unwrap_or_default();
        }
        output.print_result(&self, || text)?;
        if self.record.is_some() {
            state.remove_unproven(&self.envelope);
        }
        if !self.is_proven {
            if let Some(journal) = self.journal {
                journal.mark_unproven(state);
            }
            bail!("a validator reports that the transaction had no effect: {}", self.outcome);
        }
        if let Some(journal) = self.journal {
            journal.mark_reported();
        }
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
                let position = if is_list {
                    format!(" at index {} (the first is 0)", record.receipt.index)
                } else {
                    String::new()
                };
                bail!("transaction {}{position}{}", self.outcome, get_failure_hint(record.receipt.code))
            }
            None => bail!("transaction had no effect: {}", self.outcome),
        }
    }
}
