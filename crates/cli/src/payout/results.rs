//! The summary and the result file of a payout.

use std::collections::{BTreeMap, HashMap};
use std::io::Write;
use std::path::Path;

use indicatif::{ProgressBar, ProgressStyle};
use mesa_types::{AssetId, Slot, TransactionId, WalletId};

use crate::wallet::PendingFile;
use crate::wallet::amount::format_amount;
use crate::wallet::catalog::Catalog;
use crate::wallet::format::{BYTE_ORDER_MARK, escape_for_spreadsheet};
use crate::wallet::journal::{Attempt, FinalOutcome, JournalState, RowKey};

#[derive(Default, serde::Serialize)]
pub struct Summary {
    pub row_count: usize,
    /// Paid before this run, or by a transaction from an earlier run.
    pub already_paid: usize,
    pub paid: usize,
    /// In a dry run, the rows that a real run would send.
    pub unpaid: usize,
    /// Sent without a known outcome, or matched by a payment that another run or command made.
    pub unresolved: usize,
    /// The amounts of the rows that `paid` counts, and the fees of the executed rows. A dry run has those of `unpaid`.
    pub totals: Vec<String>,
    pub fees: String,
    pub result_file: Option<String>,
}

/// The detail of a row that no run has signed, and the start of that of a row which matches an earlier payment.
const UNSENT_DETAIL: &str = "not sent";
const MATCH_DETAIL: &str = "the ledger shows it as";
/// The detail of each row of a payout that failed before it signed any. Its search may be incomplete.
pub const REFUSAL_DETAIL: &str = "the payout stopped before it sent any row";

/// The amounts and the fees of some rows, in minor units.
#[derive(Default)]
pub struct Totals {
    pub amounts: BTreeMap<AssetId, i128>,
    pub fees: i128,
}

impl Totals {
    pub fn add_row(&mut self, row: &RowKey) {
        *self.amounts.entry(row.payment.asset).or_default() += i128::from(row.payment.amount);
    }
}

impl Summary {
    pub fn set_totals(&mut self, catalog: &Catalog, Totals { amounts, fees }: &Totals) {
        self.totals = amounts.iter().map(|(asset, amount)| catalog.format_funds(*asset, *amount)).collect();
        self.fees = catalog.format_funds(AssetId::FEE, *fees);
    }
}

#[derive(Default, serde::Serialize)]
struct ResultRow<'a> {
    line: Option<u64>,
    wallet: Option<WalletId>,
    amount: String,
    asset: String,
    reference: String,
    status: &'static str,
    detail: &'a str,
    slot: Option<Slot>,
    transaction_id: Option<TransactionId>,
    address: Option<mesa_api::WalletAddress>,
    /// Every row of a file has one, or none has.
    #[serde(skip_serializing_if = "Option::is_none")]
    payment_id: Option<String>,
}

pub fn format_summary(summary: &Summary) -> String {
    let Summary { row_count, already_paid, paid, unpaid, unresolved, totals, fees, result_file } = summary;
    let mut text = format!(
        "{row_count} rows: {paid} paid now, {already_paid} already paid, {unpaid} unpaid, {unresolved} unresolved"
    );
    text.extend(
        (!totals.is_empty())
            .then(|| format!("\nTotal of this run: {}, plus {fees} in fees", totals.join(", "))),
    );
    text.extend(result_file.iter().map(|path| format!("\nResults: {path}")));
    text
}

/// Returns the slot of the payout's latest payment on the current chain.
pub fn find_last_paid_slot(journal_state: &JournalState) -> Option<Slot> {
    let paid_slots = journal_state.attempts.iter().filter_map(|attempt| match attempt.ending {
        Some(FinalOutcome::Applied { slot }) if attempt.earlier_chain_id.is_none() => Some(slot),
        _ => None,
    });
    paid_slots.max()
}

/// What is known about the rows that the payout has not paid.
pub enum UnpaidRows {
    /// Any of them may be paid, for this cause.
    Unknown(&'static str),
    /// The lines whose row matches a payment in the ledger, each with a description of it.
    Matched(HashMap<u64, String>),
}

impl UnpaidRows {
    /// Returns why the row on `line` may be paid.
    fn find_doubt(&self, line: u64) -> Option<String> {
        match self {
            Self::Unknown(cause) => Some((*cause).into()),
            Self::Matched(payments) => Some(format!("{MATCH_DETAIL} {}", payments.get(&line)?)),
        }
    }
}

/// Adds the state of each of `rows` to `summary`, whose `paid` is already set.
pub fn count_rows(
    rows: &[(u64, RowKey)],
    attempts: &HashMap<&RowKey, &Attempt>,
    unpaid_rows: &UnpaidRows,
    summary: &mut Summary,
) {
    for (line, row) in rows {
        match attempts.get(row).map(|attempt| &attempt.ending) {
            Some(Some(FinalOutcome::Applied { .. })) => summary.already_paid += 1,
            Some(None) => summary.unresolved += 1,
            _ if unpaid_rows.find_doubt(*line).is_some() => summary.unresolved += 1,
            Some(Some(FinalOutcome::Unapplied { .. })) | None => summary.unpaid += 1,
        }
    }
    summary.row_count = rows.len();
    summary.already_paid -= summary.paid;
}

/// Whether the result file at `path` may have a row whose outcome was unknown. A spreadsheet may have saved it with
/// another delimiter or with further rows, so any unreadable row counts.
pub fn has_unresolved_row(path: &Path) -> anyhow::Result<bool> {
    let mut reader = csv::Reader::from_path(path)?;
    let Some(index) = reader.byte_headers()?.iter().position(|title| title == b"status") else {
        return Ok(true);
    };
    Ok(!reader.byte_records().all(|record| record.is_ok_and(|record| &record[index] != b"unresolved")))
}

/// Whether the result file at `path` is that of a payout which stopped before it signed any row.
pub fn is_refusal(path: &Path) -> anyhow::Result<bool> {
    #[derive(serde::Deserialize)]
    struct Row {
        detail: String,
        transaction_id: String,
    }
    let mut has_refused_row = false;
    for row in csv::Reader::from_path(path)?.deserialize() {
        match row {
            Ok(Row { detail, transaction_id })
                if transaction_id.is_empty()
                    && ([UNSENT_DETAIL, REFUSAL_DETAIL].contains(&&*detail)
                        || detail.starts_with(MATCH_DETAIL)) =>
            {
                has_refused_row |= detail != UNSENT_DETAIL
            }
            _ => return Ok(false),
        }
    }
    Ok(has_refused_row)
}

/// Writes the result file, with one line for each of `rows`.
pub fn write_results(
    rows: &[(u64, RowKey)],
    catalog: &Catalog,
    attempts: &HashMap<&RowKey, &Attempt>,
    path: &Path,
    unpaid_rows: &UnpaidRows,
) -> anyhow::Result<()> {
    write_result_file(path, |writer| {
        for &(line, ref row) in rows {
            let (attempt, asset) = (attempts.get(row), catalog.get_asset(row.payment.asset)?);
            let doubt = unpaid_rows.find_doubt(line).map(|doubt| escape_for_spreadsheet(&doubt));
            let (status, detail, slot) = match attempt {
                Some(Attempt { ending: Some(FinalOutcome::Applied { slot }), .. }) => {
                    ("paid", "", Some(*slot))
                }
                _ if doubt.is_some() => ("unresolved", doubt.as_deref().unwrap_or_default(), None),
                Some(Attempt { ending: Some(FinalOutcome::Unapplied { cause }), .. }) => {
                    ("unpaid", cause.as_str(), None)
                }
                Some(_) => ("unresolved", "", None),
                None => ("unpaid", UNSENT_DETAIL, None),
            };
            let (amount, reference) = (
                format_amount(row.payment.amount, asset.decimals),
                escape_for_spreadsheet(&row.payment.reference),
            );
            let (wallet, transaction_id) =
                (row.payment.wallet, attempt.map(|attempt| attempt.transaction.id));
            writer.serialize(ResultRow {
                line: Some(line),
                wallet: Some(wallet),
                amount,
                asset: catalog.format_symbol(asset),
                reference,
                status,
                detail,
                slot,
                transaction_id,
                address: Some(catalog.get_address(wallet)),
                payment_id: row.payment_id.as_deref().map(escape_for_spreadsheet),
            })?;
        }
        Ok(())
    })
}

/// Writes the result file of a payout that failed before it had its rows. Its one row keeps a check that all rows are
/// paid from passing.
pub fn write_early_refusal(path: &Path) -> anyhow::Result<()> {
    let row = ResultRow { status: "unresolved", detail: REFUSAL_DETAIL, ..ResultRow::default() };
    write_result_file(path, |writer| Ok(writer.serialize(row)?))
}

fn write_result_file(
    path: &Path,
    write_rows: impl FnOnce(&mut csv::Writer<&mut dyn Write>) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let mut file = PendingFile::create(path)?;
    file.get_writer().write_all(BYTE_ORDER_MARK)?;
    let mut writer = csv::Writer::<&mut dyn Write>::from_writer(file.get_writer());
    write_rows(&mut writer)?;
    writer.flush()?;
    drop(writer);
    file.commit_file()
}

pub fn start_progress_bar(action: &'static str, count: usize) -> ProgressBar {
    let style = ProgressStyle::with_template("{msg} {wide_bar} {pos}/{len}, {eta} left")
        .expect("the template is valid");
    ProgressBar::new(count as u64).with_style(style).with_message(action)
}
