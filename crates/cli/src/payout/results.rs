//! The summary and the result file of a payout.

use std::collections::BTreeMap;
use std::io::{BufWriter, Write};
use std::path::Path;

use mesa_client::{PaymentCosts, PaymentKey, PaymentOutcome};
use mesa_types::{AssetId, Code, PaymentId, TransactionId, WalletId};

use super::sheet::Row;
use crate::wallet::PendingFile;
use crate::wallet::amount::format_amount;
use crate::wallet::catalog::Catalog;
use crate::wallet::format::{BYTE_ORDER_MARK, escape_for_spreadsheet, format_name};

#[derive(Default, serde::Serialize)]
pub struct Summary {
    pub row_count: usize,
    /// Paid by an earlier transaction.
    pub already_paid: usize,
    pub paid: usize,
    /// Failed or cancelled. In a dry run, also the rows that a real run would send.
    pub unpaid: usize,
    /// Without a known outcome.
    pub unresolved: usize,
    /// The amounts of the rows that `paid` counts. A dry run has those that it would send.
    pub totals: Vec<String>,
    pub fees: String,
    /// What the growth of the payment log has locked.
    pub deposit: String,
    pub result_file: Option<String>,
}

/// The amounts of some rows, in minor units.
pub type Totals = BTreeMap<AssetId, i128>;

pub fn sum_rows<'a>(rows: impl IntoIterator<Item = &'a Row>) -> Totals {
    let mut totals = Totals::new();
    for Row { payment, .. } in rows {
        *totals.entry(payment.asset).or_default() += i128::from(payment.amount);
    }
    totals
}

impl Summary {
    /// Counts `outcomes`, which has one item per row.
    pub fn new(
        outcomes: &[Option<PaymentOutcome>],
        catalog: &Catalog,
        totals: &Totals,
        costs: PaymentCosts,
    ) -> Self {
        let mut summary = Self {
            row_count: outcomes.len(),
            totals: totals.iter().map(|(asset, amount)| catalog.format_funds(*asset, *amount)).collect(),
            fees: catalog.format_funds(AssetId::FEE, costs.fees),
            deposit: catalog.format_funds(AssetId::FEE, costs.deposit),
            ..Self::default()
        };
        for outcome in outcomes {
            *match outcome {
                Some(PaymentOutcome { code: Code::Applied, is_repeated: true, .. }) => {
                    &mut summary.already_paid
                }
                Some(PaymentOutcome { code: Code::Applied, .. }) => &mut summary.paid,
                Some(_) => &mut summary.unpaid,
                None => &mut summary.unresolved,
            } += 1;
        }
        summary
    }

    pub fn format_text(&self) -> String {
        let Self { row_count, already_paid, paid, unpaid, unresolved, totals, fees, deposit, result_file } =
            self;
        let mut text = format!(
            "{row_count} rows: {paid} paid now, {already_paid} already paid, {unpaid} unpaid, {unresolved} unresolved"
        );
        text.extend((!totals.is_empty()).then(|| {
            let totals = totals.join(", ");
            format!(
                "\nTotal of this run: {totals}, plus {fees} in fees and a refundable deposit of {deposit}"
            )
        }));
        text.extend(result_file.iter().map(|path| format!("\nResults: {path}")));
        text
    }
}

#[derive(Default, serde::Serialize)]
struct ResultRow {
    line: Option<u64>,
    wallet: Option<WalletId>,
    amount: String,
    asset: String,
    reference: String,
    status: &'static str,
    detail: String,
    height: Option<u64>,
    transaction_id: Option<TransactionId>,
    address: Option<mesa_api::WalletAddress>,
    /// The id in the payer's log.
    log_id: Option<PaymentId>,
    /// Every row of a file has one, or none has.
    #[serde(skip_serializing_if = "Option::is_none")]
    payment_id: Option<String>,
}

/// Writes the result file, with one line for each of `rows`.
pub fn write_results(
    path: &Path,
    catalog: &Catalog,
    rows: &[Row],
    keys: &[PaymentKey],
    outcomes: &[Option<PaymentOutcome>],
) -> anyhow::Result<()> {
    let build_row = |((row, key), outcome): ((&Row, &PaymentKey), &Option<PaymentOutcome>)| {
        let (payment, asset) = (&row.payment, catalog.get_asset(row.payment.asset)?);
        let (status, detail) = match outcome.as_ref().map(|outcome| outcome.code) {
            Some(Code::Applied) => ("paid", String::new()),
            Some(Code::PaymentCancelled) => ("unpaid", "cancelled".into()),
            Some(Code::PaymentConflict) => ("unpaid", "its id is recorded with other terms".into()),
            Some(code) => ("unpaid", format!("failed with {}", format_name(&code))),
            None => ("unresolved", "the payout stopped, and the row may still apply".into()),
        };
        Ok(ResultRow {
            line: Some(row.line),
            wallet: Some(payment.wallet),
            amount: format_amount(payment.amount, asset.decimals),
            asset: catalog.format_symbol(asset),
            reference: escape_for_spreadsheet(&payment.reference),
            status,
            detail,
            height: outcome.as_ref().map(|outcome| outcome.height),
            transaction_id: outcome.as_ref().and_then(|outcome| outcome.transaction_id),
            address: Some(catalog.get_address(payment.wallet)),
            log_id: Some(key.id),
            payment_id: row.payment_id.as_deref().map(escape_for_spreadsheet),
        })
    };
    write_rows(path, rows.iter().zip(keys).zip(outcomes).map(build_row))
}

/// Whether `path` is a result file of release 0.5.0 or earlier with a paid row. Those have no `log_id` column.
pub fn has_old_paid_rows(path: &Path) -> bool {
    let Ok(mut reader) = csv::Reader::from_path(path) else { return false };
    let columns = reader.headers().cloned().unwrap_or_default();
    let Some(status_index) = columns.iter().position(|name| name == "status") else { return false };
    !columns.iter().any(|name| name == "log_id")
        && reader.records().flatten().any(|record| record.get(status_index) == Some("paid"))
}

/// Replaces an existing result file, which may be another payout's. Its one row keeps a check that all rows are paid
/// from passing.
pub fn clear_results(path: &Path) -> anyhow::Result<()> {
    let detail = "the payout is running, or stopped before it had its results".into();
    write_rows(
        path,
        path.exists().then(|| Ok(ResultRow { status: "unresolved", detail, ..ResultRow::default() })),
    )
}

fn write_rows(path: &Path, rows: impl IntoIterator<Item = anyhow::Result<ResultRow>>) -> anyhow::Result<()> {
    let mut rows = rows.into_iter().peekable();
    if rows.peek().is_none() {
        return Ok(());
    }
    let mut file = PendingFile::create(path)?;
    file.get_writer().write_all(BYTE_ORDER_MARK)?;
    let mut writer = csv::Writer::from_writer(BufWriter::new(file.get_writer()));
    rows.try_for_each(|row| anyhow::Ok(writer.serialize(row?)?))?;
    writer.flush()?;
    drop(writer);
    file.commit_file()
}
