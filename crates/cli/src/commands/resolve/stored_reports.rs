//! Keeps the report of an applied transaction for its other parties, which may share the state directory. The report of
//! an unapplied one is not kept, because each copy would permit a payment.

use std::path::Path;

use anyhow::Context;
use mesa_api::Receipt;
use mesa_types::{ChainId, Slot, TransactionId};
use serde::{Deserialize, Serialize};

use super::{Report, resolve_unjournaled};
use crate::wallet::journal::{Action, Journal, StateDirectory};
use crate::wallet::sender::Sender;

/// The content of a report's file, whose extension has the format's version.
#[derive(Serialize, Deserialize)]
struct StoredReport {
    id: TransactionId,
    is_partial: bool,
    slot: Slot,
    receipt: Receipt,
    earlier_chain_id: Option<ChainId>,
}

/// If one of `reports` says that the command of `journal` has applied, stores it for each party but the `sender`.
pub(super) fn store_report(sender: &Sender, journal: &Journal, reports: &[Report]) -> anyhow::Result<()> {
    let transaction = journal.get_transaction();
    let Some(&Report {
        id,
        status: status @ ("applied" | "partial"),
        slot: Some(slot),
        receipt: Some(ref receipt),
        earlier_chain_id,
    }) = reports.iter().find(|report| report.id == transaction.id)
    else {
        return Ok(());
    };
    let stored = StoredReport {
        id,
        is_partial: status == "partial",
        slot,
        receipt: receipt.clone(),
        earlier_chain_id,
    };
    for wallet in StateDirectory::list_parties(transaction, false)? {
        if wallet != sender.wallet.get_id() {
            let path = sender.state.get_report_path(wallet, id);
            mesa_files::create_directory(mesa_files::get_parent(&path))?;
            mesa_files::replace_file(&path, &serde_json::to_vec(&stored)?)
                .with_context(|| format!("cannot write {}", path.display()))?;
        }
    }
    Ok(())
}

/// Reads the report at `path` in `directory`. That of an earlier chain is proven again, because a recovery can lose blocks.
pub(super) async fn load_report(
    sender: &Sender,
    directory: &StateDirectory,
    path: &Path,
) -> anyhow::Result<Report> {
    let read_report = || anyhow::Ok(serde_json::from_slice(&std::fs::read(path)?)?);
    let StoredReport { id, is_partial, slot, receipt, mut earlier_chain_id } =
        read_report().with_context(|| format!("cannot read {}", path.display()))?;
    if directory.chain_id != sender.state.chain_id {
        let proven = resolve_unjournaled(sender, receipt.id, Action::Resend).await.with_context(|| {
            format!(
                "transaction {id} applied before the recovery, which may have lost it; do not pay again until your \
                 statement shows how it ended, and then remove {}",
                path.display()
            )
        })?;
        earlier_chain_id = proven.earlier_chain_id;
    }
    let status = if is_partial { "partial" } else { "applied" };
    Ok(Report { id, status, slot: Some(slot), receipt: Some(receipt), earlier_chain_id })
}
