//! The options and the report of a command that pays with a payment id.

use std::time::Instant;

use anyhow::{Context, bail, ensure};
use mesa_api::{Commitment, TransactionRecord};
use mesa_client::{ClientError, PaymentKey, PaymentOutcome};
use mesa_types::{Code, Instruction, PaymentId, TransactionId};

use super::format::{format_events, format_name};
use super::sender::Sender;
use crate::output::{OutputFormat, print_diagnostic};

const MAX_NAME_BYTES: usize = 128;

/// Checks the name of a payment id.
pub fn parse_payment_name(name: &str) -> Result<String, String> {
    if !(1..=MAX_NAME_BYTES).contains(&name.len()) {
        return Err(format!("the payment id has {} bytes, expected 1 to {MAX_NAME_BYTES}", name.len()));
    } else if name.contains(char::is_control) {
        return Err(format!("the payment id is {name:?}, expected no control character"));
    }
    Ok(name.to_owned())
}

#[derive(clap::Args)]
pub struct PaymentIdArguments {
    /// Pay at most once for this id, from any machine. A repetition reports the first outcome, and other terms fail.
    #[arg(long, value_name = "ID", value_parser = parse_payment_name, conflicts_with = "draft")]
    payment_id: Option<String>,
    /// Try the payment id again if its earlier attempt has failed.
    #[arg(long, requires = "payment_id")]
    retry_failed: bool,
}

#[derive(serde::Serialize)]
pub struct PaymentReport {
    /// The transaction that recorded the outcome, if it is known.
    id: Option<TransactionId>,
    /// `applied`, `failed`, `cancelled` or `not_found`.
    status: &'static str,
    payment_id: String,
    /// The id in the wallet's log.
    log_id: PaymentId,
    code: Option<Code>,
    /// Whether the outcome was recorded before this command's transaction.
    is_repeated: bool,
    height: Option<u64>,
    confirm_ms: Option<f64>,
    finalize_ms: Option<f64>,
    /// This command's transaction, if it recorded the outcome.
    record: Option<TransactionRecord>,
}

impl PaymentReport {
    pub fn new(name: &str, key: PaymentKey, outcome: Option<&PaymentOutcome>) -> Self {
        let code = outcome.map(|outcome| outcome.code);
        let record =
            outcome.filter(|outcome| !outcome.is_repeated).and_then(|outcome| outcome.transaction.as_deref());
        Self {
            id: outcome.and_then(|outcome| outcome.transaction_id),
            status: match code {
                Some(Code::Applied) => "applied",
                Some(Code::PaymentCancelled) => "cancelled",
                Some(_) => "failed",
                None => "not_found",
            },
            payment_id: name.to_owned(),
            log_id: key.id,
            code,
            is_repeated: outcome.is_some_and(|outcome| outcome.is_repeated),
            height: outcome.map(|outcome| outcome.height),
            confirm_ms: None,
            finalize_ms: None,
            record: record.cloned(),
        }
    }

    pub fn format_text(&self) -> String {
        let (name, earlier) = (&self.payment_id, if self.is_repeated { "already " } else { "" });
        let outcome = match self.code {
            Some(Code::Applied) => format!("has {earlier}applied"),
            Some(Code::PaymentCancelled) => format!("is {earlier}cancelled, and will never apply"),
            Some(code) => format!("has {earlier}failed with {}", format_name(&code)),
            None => "has no record, and may still apply unless it is cancelled".into(),
        };
        let mut text = format!("Payment {name:?} {outcome}");
        text.extend(self.height.map(|height| format!("\nHeight {height}")));
        text.extend(self.id.map(|id| format!(", transaction {id}")));
        text
    }
}

impl PaymentIdArguments {
    /// Like [`Sender::execute_instruction`], with the payment id if there is one.
    pub async fn execute_payment(
        &self,
        sender: &Sender,
        instruction: Instruction,
        output: OutputFormat,
    ) -> anyhow::Result<()> {
        let Some(name) = &self.payment_id else {
            return sender.execute_instruction(instruction, output).await;
        };
        let (wallet, key, start) = (&sender.wallet, PaymentKey::from_name(name), Instant::now());
        let get_elapsed_ms = || Some((start.elapsed().as_secs_f64() * 1e4).round() / 10.0);
        wallet.check_payment_support().await?;
        crate::migration::journals::import_new_journals(sender).await?;
        sender.state.check_unresolved(wallet.get_id(), [&instruction].into_iter())?;
        print_diagnostic(format_args!("Submitting payment {name:?}"));
        // A repetition then costs no fee. If the lookup fails, the ledger answers.
        let earlier = wallet.get_payment_status(key, Commitment::Confirmed).await.ok().flatten();
        let is_final = |outcome: &PaymentOutcome| {
            matches!(outcome.code, Code::Applied | Code::PaymentCancelled) || !self.retry_failed
        };
        let (terms_hash, payments) = (instruction.compute_terms_hash(None), vec![(key, instruction)]);
        let outcome = match earlier.filter(is_final) {
            Some(outcome) => outcome,
            None if self.retry_failed => {
                wallet.retry_payments(payments, Commitment::Confirmed).await?.remove(0)
            }
            None => wallet.submit_payments(payments, Commitment::Confirmed).await?.remove(0),
        };
        if outcome.code == Code::PaymentConflict || outcome.has_other_terms(terms_hash) {
            return Err(ClientError::PaymentConflict { id: key.id })
                .with_context(|| format!("`mesa payment status` shows the outcome of {name:?}"));
        }
        let mut report =
            PaymentReport { confirm_ms: get_elapsed_ms(), ..PaymentReport::new(name, key, Some(&outcome)) };
        if sender.commitment == Commitment::Finalized {
            let slot = match &outcome.transaction {
                Some(record) => record.slot,
                None => sender.get_client().read_bounded_slot().await?,
            };
            wallet
                .wait_until_finalized(slot)
                .await
                .context("the payment is confirmed, but not yet finalized")?;
            report.finalize_ms = get_elapsed_ms();
        }
        let mut text = report.format_text();
        if let (Some(record), OutputFormat::Text) = (&report.record, output) {
            // The payment has ended, so a failed read must not make the command look failed.
            text +=
                &format_events(sender.get_client(), &sender.catalog, record, true).await.unwrap_or_default();
        }
        output.print_result(&report, || text)?;
        ensure!(outcome.code != Code::PaymentCancelled, "payment {name:?} is cancelled, so it was not made");
        if !outcome.is_applied() {
            bail!(
                "payment {name:?} failed with {}; pass --retry-failed to try it again",
                format_name(&outcome.code)
            );
        }
        Ok(())
    }
}
