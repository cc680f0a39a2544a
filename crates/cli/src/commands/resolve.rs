//! `mesa resolve`: drives interrupted transactions to a proven end.

use std::collections::BTreeSet;

use anyhow::{Context, ensure};
use mesa_api::methods::{GetTransactionByNonce, GetWallet};
use mesa_api::{ReadOptions, Receipt, Response};
use mesa_client::{Client, ClientOptions, Resolution};
use mesa_types::{ChainId, Code, Slot, TransactionId};

use crate::output::OutputFormat;
use crate::payout::duplicates::select_action;
use crate::user::execution::{KeyArguments, Sender};
use crate::user::format::format_name;
use crate::user::journal::{Action, Attempt, Journal};
use crate::user::network::NetworkArguments;
use crate::user::run_future;

#[derive(clap::Args)]
pub struct Arguments {
    /// The transaction id. The default is every interrupted transaction of the wallet.
    id: Option<TransactionId>,
    /// Consume the nonce with a noop instead of sending the transaction again. It may still apply first.
    #[arg(long)]
    cancel: bool,
    /// After a restore, the RPC address of the old chain's archive.
    #[arg(long, value_name = "HOST:PORT")]
    old_archive: Option<String>,
    #[command(flatten)]
    signer: KeyArguments,
    #[command(flatten)]
    network: NetworkArguments,
}

#[derive(serde::Serialize)]
struct Report {
    id: TransactionId,
    /// `applied`, `failed`, `superseded`, `expired`, or `discarded` if it was never sent or was lost in a restore.
    status: &'static str,
    slot: Option<Slot>,
    /// The proven receipt of the transaction that consumed the nonce.
    receipt: Option<Receipt>,
}

impl Report {
    fn new((id, resolution): (TransactionId, Option<Resolution>)) -> Self {
        let (status, Response { context, value }) = match resolution {
            Some(Resolution::Executed(proven)) if proven.value.code == Code::Applied => ("applied", proven),
            Some(Resolution::Executed(proven)) => ("failed", proven),
            Some(Resolution::Superseded(proven)) => ("superseded", proven),
            Some(Resolution::Expired(context)) => {
                return Self { id, status: "expired", slot: Some(context.slot), receipt: None };
            }
            None => return Self { id, status: "discarded", slot: None, receipt: None },
        };
        Self { id, status, slot: Some(context.slot), receipt: Some(value) }
    }

    fn format_text(&self) -> String {
        let Self { id, status, slot: Some(slot), receipt: Some(receipt) } = self else {
            let cause =
                if self.status == "expired" { "it has expired" } else { "it did not reach this chain" };
            return format!("Transaction {} will never apply: {cause}", self.id);
        };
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
async fn resolve_unjournaled(
    sender: &Sender,
    id: TransactionId,
    action: Action,
) -> anyhow::Result<Resolution> {
    if let Some(transaction) = sender.state.find_transaction(id)? {
        let (actual, expected) = (transaction.envelope.wallet, sender.wallet.get_id());
        ensure!(
            actual == expected,
            "the sender of transaction {id} is wallet {actual}, expected wallet {expected}; if it is a draft, submit that again"
        );
        ensure!(action == Action::Cancel, "the command that sent transaction {id} is still running");
        return Ok(sender.wallet.cancel_transaction(&transaction, sender.commitment).await?);
    }
    let proven = sender.get_client().get_verified_receipt(id, sender.commitment.into()).await;
    proven.map(Resolution::Executed).with_context(|| {
        format!("transaction {id} has no record in the state directory and no proven receipt; run this where it was sent")
    })
}

/// Omits the rows that a payout skipped because another wallet's transaction had paid them.
fn list_own_attempts<'a>(sender: &Sender, journal: &'a Journal) -> Vec<&'a Attempt> {
    let attempts = journal.get_contents().attempts.iter();
    attempts.filter(|attempt| attempt.transaction.envelope.wallet == sender.wallet.get_id()).collect()
}

/// Proves that the restored state had not consumed `nonce`, by a receipt on this chain with that nonce or a lower one.
/// This may cost a `noop`.
async fn prove_unconsumed_before_restore(sender: &Sender, nonce: u64) -> anyhow::Result<()> {
    let (client, wallet) = (sender.get_client(), sender.wallet.get_id());
    let chain_nonce = client.read(&GetWallet { wallet }, ReadOptions::CONFIRMED).await?.value.nonce;
    sender.wallet.prove_nonces(&[nonce.min(chain_nonce)], sender.commitment).await?;
    Ok(())
}

/// Reports the transactions that `journal` sent before a restore as discarded, if the restored state lacks them.
async fn resolve_before_restore(sender: &Sender, journal: &Journal) -> anyhow::Result<Vec<Report>> {
    let attempts = list_own_attempts(sender, journal);
    let Some(nonce) = attempts.iter().map(|attempt| attempt.transaction.envelope.nonce).min() else {
        return Ok(Vec::new());
    };
    // The lookup fails if the nonce was consumed before this chain's genesis.
    sender.get_client().call(&GetTransactionByNonce { wallet: sender.wallet.get_id(), nonce }).await?;
    prove_unconsumed_before_restore(sender, nonce).await?;
    Ok(attempts.iter().map(|attempt| Report::new((attempt.transaction.id, None))).collect())
}

/// Proves how the transactions that `journal` sent before a restore ended, with the archive of chain `chain_id`.
async fn resolve_on_archive(
    sender: &Sender,
    journal: &Journal,
    address: &str,
    chain_id: ChainId,
) -> anyhow::Result<Vec<Report>> {
    let archive =
        Client::connect(&[address], ClientOptions { chain_id: Some(chain_id), ..ClientOptions::default() })
            .await?;
    // The old chain has no quorum, and a read with a minimum slot needs none.
    let (wallet, options) = (sender.wallet.get_id(), ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS));
    let Response { context, value: state } = archive.read(&GetWallet { wallet }, options).await?;
    let (height, name) = (context.height, &sender.get_client().get_genesis().genesis.name);
    ensure!(
        name.contains(&format!("after height {height} of chain {chain_id}")),
        "--old-archive ends at height {height}, expected the height in {name:?}"
    );
    let (attempts, mut reports) = (list_own_attempts(sender, journal), Vec::new());
    let nonces = attempts.iter().map(|attempt| attempt.transaction.envelope.nonce);
    if let Some(nonce) = nonces.filter(|nonce| *nonce >= state.nonce).min() {
        prove_unconsumed_before_restore(sender, nonce).await?;
    }
    for Attempt { transaction, row, ending } in attempts {
        let (id, nonce) = (transaction.id, transaction.envelope.nonce);
        if nonce >= state.nonce {
            reports.push(Report::new((id, None)));
        } else if row.is_none() || ending.is_none() {
            let proven = archive.get_verified_nonce_receipt(wallet, nonce, options).await?;
            let build_resolution =
                if proven.value.id == id { Resolution::Executed } else { Resolution::Superseded };
            reports.push(Report::new((id, Some(build_resolution(proven)))));
        }
    }
    Ok(reports)
}

pub fn run_command(
    Arguments { id, cancel, old_archive, signer, network }: Arguments,
    output: OutputFormat,
) -> anyhow::Result<()> {
    run_future(async {
        let sender = signer.open_sender(&network).await?;
        let (Sender { wallet, state, commitment, .. }, mut reports) = (&sender, Vec::new());
        let action = if cancel { Action::Cancel } else { Action::Resend };
        let (mut locks, mut resolved_journals) = (Vec::new(), Vec::new());
        for (index, directory) in [state].into_iter().chain(&state.predecessors).enumerate() {
            if let Some(id) = id {
                directory.reopen_unproven(wallet.get_id(), id)?;
            }
            let (lock, journals) = directory.open_interrupted(wallet.get_id())?;
            locks.push(lock);
            if id.is_none() {
                directory.check_idle(wallet.get_id(), &journals)?;
            }
            for mut journal in journals {
                if id.is_some_and(|id| {
                    journal.get_contents().list_unresolved().iter().all(|found| found.id != id)
                }) {
                    continue;
                }
                let path = journal.get_path().display().to_string();
                eprintln!("Resolving {path}");
                if directory.chain_id == state.chain_id {
                    let resolve_journal = async {
                        let action = if cancel {
                            action
                        } else {
                            select_action(&sender, journal.get_contents()).await?
                        };
                        journal.resolve_transactions(wallet, action, *commitment).await
                    };
                    let results = resolve_journal.await.with_context(|| {
                        format!("{path} is unresolved; do not pay again, and repeat this command, with an archive in --rpc if history is pruned. \
                            If its noop is refused, repeat it once the transaction has expired")
                    })?;
                    reports.extend(results.into_iter().map(Report::new));
                } else if let (Some(address), 1) = (&old_archive, index) {
                    // The genesis names the last height of its direct predecessor only.
                    reports.extend(resolve_on_archive(&sender, &journal, address, directory.chain_id).await?);
                } else {
                    let remedy = if index == 1 { "repeat this command with --old-archive, or " } else { "" };
                    reports.extend(resolve_before_restore(&sender, &journal).await.with_context(|| {
                        format!("{path} may have applied before the restore; {remedy}look it up yourself and remove that file")
                    })?);
                }
                resolved_journals.push(journal);
            }
        }
        if let Some(id) = id.filter(|_| reports.is_empty()) {
            reports.push(Report::new((id, Some(resolve_unjournaled(&sender, id, action).await?))));
        }
        let remaining_work = BTreeSet::from_iter(
            resolved_journals.iter().filter_map(|journal| journal.get_contents().describe_remaining_work()),
        );
        if output == OutputFormat::Json {
            remaining_work.iter().for_each(|line| eprintln!("{line}"));
        }
        let lines: Vec<_> = reports.iter().map(Report::format_text).chain(remaining_work).collect();
        output.print_result(&reports, || match &lines[..] {
            [] => format!(
                "Wallet {} has no interrupted transaction or payout in the state directory",
                wallet.get_id()
            ),
            lines => lines.join("\n"),
        })?;
        resolved_journals.into_iter().for_each(|journal| journal.mark_reported(state));
        Ok(())
    })
}
