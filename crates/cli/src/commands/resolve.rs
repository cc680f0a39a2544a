//! `mesa resolve`: drives interrupted transactions to a proven end.

mod stored_reports;

use std::cmp::Reverse;
use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use mesa_api::{Commitment, ReadOptions, Receipt};
use mesa_client::{Outcome, Resolution, SignedTransaction};
use mesa_types::{ChainId, Slot, TransactionId};

use crate::output::{OutputFormat, print_diagnostic};
use crate::wallet::execution_report::get_receipt_status;
use crate::wallet::format::{describe_failed_payments, format_name};
use crate::wallet::journal::{Action, Journal, StateDirectory};
use crate::wallet::network::NetworkArguments;
use crate::wallet::predecessors::find_earlier_record;
use crate::wallet::run_future;
use crate::wallet::sender::{KeyArguments, Sender};

#[derive(clap::Args)]
pub struct Arguments {
    /// The transaction id. The default is every interrupted transaction of the wallet.
    id: Option<TransactionId>,
    /// Consume the nonce with a noop instead of sending the transaction again. It may still apply first.
    #[arg(long)]
    cancel: bool,
    #[command(flatten)]
    signer: KeyArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(serde::Serialize)]
struct Report {
    id: TransactionId,
    /// `applied`, `partial`, `failed`, `superseded` or `expired`. If a repetition of
    /// the command has applied instead of the transaction, this is the status of that repetition, which `receipt` names.
    status: &'static str,
    slot: Option<Slot>,
    /// The proven receipt of the transaction that consumed the nonce.
    receipt: Option<Receipt>,
    /// The chain of the transaction and of `slot`, if a recovery has ended it.
    #[serde(skip_serializing_if = "Option::is_none")]
    earlier_chain_id: Option<ChainId>,
}

impl Report {
    fn new(id: TransactionId, resolution: Resolution) -> Self {
        let slot = Some(resolution.get_context().slot);
        let (status, receipt) = match resolution {
            Resolution::Executed(proven) => (get_receipt_status(&proven.value), Some(proven.value)),
            Resolution::Superseded(proven) => ("superseded", Some(proven.value)),
            Resolution::Expired(_) => ("expired", None),
        };
        Self { id, status, slot, receipt, earlier_chain_id: None }
    }

    /// Makes the report of a command's superseded transaction that of its applied repetition. If the transaction itself
    /// has executed, removes the journals that it repeats.
    async fn merge_repetition(
        &mut self,
        sender: &Sender,
        journal: &Journal,
        directory: &StateDirectory,
    ) -> anyhow::Result<()> {
        let (client, Some(slot), Some(receipt)) = (sender.get_client(), self.slot, &self.receipt) else {
            return Ok(());
        };
        let (client, commitment) = match self.earlier_chain_id {
            Some(chain_id) => (client.connect_ancestor(chain_id).await?, Commitment::Finalized),
            None => (client.clone(), sender.commitment),
        };
        if receipt.id == self.id {
            directory.remove_repeated(&client, journal, Some(slot)).await;
        } else if let Some(status) =
            journal.find_repetition_status(&client, receipt, slot, commitment).await?
        {
            self.status = status;
        }
        Ok(())
    }

    fn format_text(&self) -> String {
        let Self { id, status, slot: Some(slot), receipt: Some(receipt), earlier_chain_id } = self else {
            let cause = match (self.earlier_chain_id, self.status) {
                (Some(chain_id), _) => format!("chain {chain_id} ended without it"),
                (None, "expired") => "it has expired".into(),
                (None, _) => "another transaction consumed its nonce".into(),
            };
            return format!("Transaction {} will never apply: {cause}", self.id);
        };
        let slot =
            earlier_chain_id.map_or(slot.to_string(), |chain_id| format!("{slot} of chain {chain_id}"));
        let id = match *status == "superseded" || *id == receipt.id {
            true => id.to_string(),
            false => format!("{id} was repeated as transaction {}, which", receipt.id),
        };
        if let Some(failures) = describe_failed_payments(receipt).filter(|_| *status == "partial") {
            return format!("Transaction {id} executed in slot {slot}, but {failures}");
        }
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

/// Reports a transaction that no interrupted command sent.
async fn resolve_unjournaled(sender: &Sender, id: TransactionId, action: Action) -> anyhow::Result<Report> {
    if let Some(transaction) = sender.state.find_transaction(id)? {
        let (actual, expected) = (transaction.envelope.wallet, sender.wallet.get_id());
        ensure!(
            actual == expected,
            "the sender of transaction {id} is wallet {actual}, expected wallet {expected}; if it is a draft, submit that again"
        );
        ensure!(action == Action::Cancel, "the command that sent transaction {id} is still running");
        return Ok(Report::new(id, sender.wallet.cancel_transaction(&transaction, sender.commitment).await?));
    }
    let proven = sender.get_client().get_verified_receipt(id, sender.commitment.into()).await;
    let build_report = |proven| Report::new(id, Resolution::Executed(proven));
    if proven.is_err()
        && let Some((archive, _)) = find_earlier_record(sender.get_client(), id).await?
    {
        let report = build_report(archive.get_verified_receipt(id, ReadOptions::FINALIZED).await?);
        return Ok(Report { earlier_chain_id: Some(archive.get_genesis().chain_id), ..report });
    }
    proven.map(build_report).with_context(|| {
        format!("transaction {id} has no record in the state directory and no proven receipt; run this where it was sent, unless its command was repeated there, which replaces that record")
    })
}

/// Sends another wallet's `transaction` again. Only that wallet could consume its nonce.
async fn resolve_cosigned(
    sender: &Sender,
    transaction: &SignedTransaction,
    action: Action,
) -> anyhow::Result<Report> {
    let (client, id, wallet) = (sender.get_client(), transaction.id, transaction.envelope.wallet);
    if action == Action::Cancel {
        let proven =
            client.get_verified_nonce_receipt(wallet, transaction.envelope.nonce, sender.commitment.into());
        let proven = proven.await.with_context(|| {
            format!("only wallet {wallet} can cancel transaction {id}; `mesa resolve {id}` sends it again")
        })?;
        let build_resolution =
            if proven.value.id == id { Resolution::Executed } else { Resolution::Superseded };
        return Ok(Report::new(id, build_resolution(proven)));
    }
    let mut tracker = client.track_transactions(std::slice::from_ref(transaction), true);
    tracker.wait_for_outcomes(sender.commitment).await?;
    let (outcomes, result) = tracker.prove_or_replace_outcomes(sender.commitment).await;
    match (tracker.get_states()[0].get_resolution(), &outcomes[0]) {
        (Some(resolution), _) => return Ok(Report::new(id, resolution.clone())),
        (None, Outcome::Executed(_)) => result?,
        (None, _) => {}
    }
    client.confirm_unexecuted(transaction).await.with_context(|| {
        format!(
            "only wallet {wallet} can cancel transaction {id}, which a validator reports as {}",
            outcomes[0]
        )
    })?;
    let status = if outcomes[0] == Outcome::Superseded { "superseded" } else { "expired" };
    Ok(Report { id, status, slot: None, receipt: None, earlier_chain_id: None })
}

/// Ends the wallet's own transaction of `journal`.
async fn resolve_own(sender: &Sender, journal: &mut Journal, action: Action) -> anyhow::Result<Report> {
    let (id, chain_id, path) =
        (journal.get_transaction().id, journal.get_chain_id(), journal.get_path().display().to_string());
    if chain_id != sender.state.chain_id {
        let resolution = journal.resolve_on_archive(sender.get_client()).await;
        let resolution = resolution
            .with_context(|| format!("{path} may have applied before the recovery, so do not pay again"))?;
        return Ok(Report { earlier_chain_id: Some(chain_id), ..Report::new(id, resolution) });
    }
    let resolution = journal.resolve_transaction(&sender.wallet, action, sender.commitment).await.with_context(|| {
        format!(
            "{path} is unresolved; do not pay again, and repeat this command, with an archive in --rpc if history is \
             pruned. If its noop is refused, repeat it once the transaction has expired"
        )
    })?;
    Ok(Report::new(id, resolution))
}

/// Returns those of `journals` that have the unresolved transaction `id`, repeat it or are repeated by it.
fn select_journals(journals: Vec<Journal>, id: TransactionId) -> Vec<Journal> {
    let has_id = |journal: &Journal| journal.get_transaction().id == id;
    let (mut selected, mut others): (Vec<_>, Vec<_>) = journals.into_iter().partition(has_id);
    others.retain(|other| selected.iter().any(|journal| journal.is_same_payment(other)));
    selected.extend(others);
    selected
}

/// Returns the last of `errors`, and prints the others.
fn report_errors(mut errors: Vec<anyhow::Error>) -> anyhow::Result<()> {
    let Some(last_error) = errors.pop() else { return Ok(()) };
    errors.iter().for_each(|error| print_diagnostic(format_args!("error: {error:#}")));
    Err(last_error)
}

pub fn run_command(
    Arguments { id, cancel, signer, network }: Arguments,
    output: OutputFormat,
) -> anyhow::Result<()> {
    run_future(async {
        let sender = signer.open_sender(&network).await?;
        let (Sender { wallet, state, .. }, mut reports) = (&sender, Vec::<Report>::new());
        let action = if cancel { Action::Cancel } else { Action::Resend };
        let (mut locks, mut resolved_journals) = (Vec::new(), Vec::<Journal>::new());
        let mut errors = Vec::from_iter(state.check_interrupted_payouts(wallet.get_id()).err());
        for directory in state.predecessors.iter().chain([state]) {
            if let Some(id) = id {
                directory.reopen_unproven(wallet.get_id(), id)?;
            }
            let (lock, mut journals) = directory.open_interrupted(wallet.get_id())?;
            locks.push(lock);
            directory.check_idle(wallet.get_id(), &journals, id)?;
            journals.extend(directory.open_cosigned(wallet.get_id(), id)?);
            if let Some(id) = id {
                journals = select_journals(journals, id);
            }
            // A repetition comes first, because the `noop` of an expired transaction would cancel it.
            journals.sort_by_key(|journal| {
                (journal.get_transaction().envelope.nonce, Reverse(journal.get_state().repeated_ids.len()))
            });
            for mut journal in journals {
                let (path, transaction) =
                    (journal.get_path().display().to_string(), journal.get_transaction());
                eprintln!("Resolving {path}");
                let mut report = if directory.chain_id == state.chain_id
                    && transaction.envelope.wallet != wallet.get_id()
                {
                    match resolve_cosigned(&sender, transaction, action).await {
                        Ok(report) => report,
                        // The wallet's own transactions do not depend on it.
                        Err(error) => {
                            errors.push(error.context(format!("{path} is unresolved; do not pay again")));
                            continue;
                        }
                    }
                } else {
                    resolve_own(&sender, &mut journal, action).await?
                };
                let result = report.merge_repetition(&sender, &journal, directory).await;
                result.with_context(|| {
                    format!("a repetition of {path} may have applied, so do not pay again")
                })?;
                report.id = id.unwrap_or(report.id);
                // A second report would permit a second payment.
                if !resolved_journals.iter().any(|other| other.is_same_payment(&journal)) {
                    reports.push(report);
                }
                resolved_journals.push(journal);
            }
        }
        let mut report_paths = Vec::new();
        for directory in state.predecessors.iter().chain([state]) {
            for path in directory.list_report_paths(wallet.get_id(), id)? {
                match stored_reports::load_report(&sender, directory, &path).await {
                    Ok(report) => {
                        if reports.iter().all(|other| other.id != report.id) {
                            reports.push(report);
                        }
                        report_paths.push(path);
                    }
                    Err(error) => errors.push(error),
                }
            }
        }
        if resolved_journals.is_empty() && reports.is_empty() && !errors.is_empty() {
            return report_errors(errors);
        }
        if let Some(id) = id.filter(|_| reports.is_empty()) {
            reports.push(resolve_unjournaled(&sender, id, action).await?);
        }
        let remaining_work =
            BTreeSet::from_iter(resolved_journals.iter().filter_map(Journal::describe_remaining_work));
        if output == OutputFormat::Json {
            remaining_work.iter().for_each(|line| eprintln!("{line}"));
        }
        let lines: Vec<_> = reports.iter().map(Report::format_text).chain(remaining_work).collect();
        output.print_result(&reports, || match &lines[..] {
            [] => format!("Wallet {} has no interrupted transaction in the state directory", wallet.get_id()),
            lines => lines.join("\n"),
        })?;
        for journal in resolved_journals {
            match stored_reports::store_report(&sender, &journal, &reports) {
                Ok(()) => journal.mark_reported(),
                Err(error) => print_diagnostic(format_args!(
                    "warning: {} stays interrupted for the other signers: {error:#}",
                    journal.get_path().display()
                )),
            }
        }
        for path in report_paths {
            mesa_files::remove_durably(&path).ok();
        }
        report_errors(errors)
    })
}
