//! Reads the payments in a CSV file as spreadsheets save it.

use std::collections::BTreeSet;

use anyhow::{bail, ensure};
use csv::StringRecord;
use mesa_api::{AddressError, AssetInfo, WalletName};
use mesa_types::{AssetId, WalletId};
use serde::Deserialize;

use super::cell::{DecimalSeparator, parse_cell_amount};
use super::columns::{Columns, Role};
use super::conditions::{check_conditions, check_row_start};
use super::ignored::{contains_text, format_option};
use super::misreads::{
    check_alignment, check_extra_cells, check_hidden_rows, check_implied_asset, check_text_line,
    resembles_payment,
};
use super::records::{RawRecord, iter_raw_records};
use super::restrictions::PaymentTerms;
use super::total_lines::{check_total_lines, is_total_line};
use crate::wallet::arguments::parse_reference;
use crate::wallet::catalog::Catalog;

#[cfg(test)]
mod tests;

pub const MAX_REPORTED_ERRORS: usize = 20;

/// The content of one row, which is the same however the file is saved or sorted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Deserialize)]
pub struct Payment {
    pub wallet: WalletId,
    pub asset: AssetId,
    pub amount: u64,
    pub reference: String,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Row {
    pub line: u64,
    pub payment: Payment,
    pub payment_id: Option<String>,
    /// Whether a cell has the payee's address.
    pub has_address: bool,
}

/// What the file does not state itself.
pub struct SheetOptions<'a> {
    pub catalog: &'a Catalog,
    pub payer: WalletId,
    pub today: jiff::civil::Date,
    pub asset: Option<&'a AssetInfo>,
    pub decimal_separator: Option<DecimalSeparator>,
    pub ignored_columns: &'a [String],
    pub ignored_lines: &'a [String],
    pub may_have_comments: bool,
}

pub(super) fn parse_wallet_cell(cell: &str) -> Result<WalletName, AddressError> {
    // Data frames write an integer column with gaps as 42.0.
    cell.strip_suffix(".0").unwrap_or(cell).parse()
}

fn parse_payment(
    record: &StringRecord,
    columns: &Columns,
    options: &SheetOptions<'_>,
) -> anyhow::Result<Payment> {
    let get_cell = |index: Option<usize>| index.and_then(|index| record.get(index)).unwrap_or_default();
    let may_be_split =
        columns.delimiter == b',' && get_cell(Some(columns.amount + 1)).starts_with(char::is_numeric);
    if record.len() > columns.count
        && (may_be_split || record.iter().skip(columns.count).any(|cell| !cell.is_empty()))
    {
        let delimiter = char::from(columns.delimiter);
        bail!(
            "the row has {} cells, expected {}; quote a value that contains {delimiter:?}",
            record.len(),
            columns.count
        );
    }
    let wallet = options.catalog.resolve_wallet(parse_wallet_cell(get_cell(Some(columns.wallet)))?)?;
    let asset = match (get_cell(columns.asset), options.asset) {
        ("", Some(asset)) => check_implied_asset(record, columns, asset, options).map(|()| asset)?,
        ("", None) => bail!("asset is empty; fill it in or set --asset"),
        (name, expected) => {
            let asset = options.catalog.find_asset(Some(name))?;
            if let Some(expected) = expected {
                ensure!(
                    expected.id == asset.id,
                    "asset is {name}, expected {} from --asset",
                    expected.symbol
                );
            }
            asset
        }
    };
    let amount = parse_cell_amount(get_cell(Some(columns.amount)), asset, options.decimal_separator)?;
    check_alignment(record, columns, asset, options)?;
    check_extra_cells(record, columns, asset, options)?;
    check_conditions(record, columns, asset, options)?;
    let reference = get_cell(columns.reference);
    parse_reference(reference).map_err(anyhow::Error::msg)?;
    Ok(Payment { wallet, asset: asset.id, amount, reference: reference.to_owned() })
}

/// Refuses a row in which another column holds the address of a wallet other than `payee`. Returns whether any
/// column has that of `payee`.
fn check_other_addresses(
    record: &StringRecord,
    columns: &Columns,
    payee: WalletId,
    catalog: &Catalog,
) -> anyhow::Result<bool> {
    let mut has_address = false;
    for (role, title, cell) in columns.iter_cells(record) {
        if cell.get(..5).is_some_and(|prefix| prefix.eq_ignore_ascii_case("mesa1"))
            && !matches!(role, Role::Reference | Role::PaymentId | Role::Payer | Role::Ignored)
        {
            let wallet = catalog.resolve_wallet(parse_wallet_cell(cell)?)?;
            ensure!(
                wallet == payee,
                "column {title:?} names wallet {wallet}, but column {:?} names wallet {payee}",
                &columns.titles[columns.wallet]
            );
            has_address = true;
        }
    }
    Ok(has_address)
}

fn parse_row(
    line: u64,
    record: &StringRecord,
    columns: &Columns,
    options: &SheetOptions<'_>,
) -> anyhow::Result<Row> {
    if options.may_have_comments {
        check_row_start(record, columns)?;
    }
    let payment = parse_payment(record, columns, options)?;
    let has_address = check_other_addresses(record, columns, payment.wallet, options.catalog)?
        || matches!(parse_wallet_cell(&record[columns.wallet]), Ok(WalletName::Address(_)));
    let payment_id = columns.payment_id.map(|index| record.get(index).unwrap_or_default().to_owned());
    Ok(Row { line, payment, payment_id, has_address })
}

/// Whether `record` has a wallet or an amount, even an invalid one, or fills both cells, as a failed lookup does.
fn has_payment_cell(record: &StringRecord, columns: &Columns) -> bool {
    let get_cell = |index| record.get(index).unwrap_or_default();
    let fills_both_cells = [columns.wallet, columns.amount].iter().all(|index| !get_cell(*index).is_empty());
    fills_both_cells && !record[0].starts_with("# ")
        || get_cell(columns.amount).contains(char::is_numeric)
        || !matches!(parse_wallet_cell(get_cell(columns.wallet)), Err(AddressError::Prefix(_)))
}

/// Fails with the first few of `errors`, each under its line, unless there is none.
pub fn report_line_errors(errors: &[(u64, String)]) -> anyhow::Result<()> {
    let lines: String = errors
        .iter()
        .take(MAX_REPORTED_ERRORS)
        .map(|(line, cause)| format!("\n  line {line}: {cause}"))
        .collect();
    ensure!(errors.is_empty(), "invalid rows ({}), so this run paid nothing:{lines}", errors.len());
    Ok(())
}

/// What the records of a file contain.
#[derive(Default)]
struct Sheet {
    rows: Vec<Row>,
    total_lines: Vec<(u64, StringRecord)>,
    /// The titles, comments and footers that no option names, with their lines.
    text_lines: Vec<(u64, String)>,
    errors: Vec<(u64, String)>,
}

impl Sheet {
    fn add_record(
        &mut self,
        raw_record: RawRecord<'_>,
        columns: &Columns,
        options: &SheetOptions<'_>,
    ) -> anyhow::Result<()> {
        check_hidden_rows(&raw_record, columns, options)?;
        let may_span_rows =
            raw_record.may_span_rows(columns.wallet) || raw_record.may_span_rows(columns.amount);
        let may_have_dittos = raw_record.has_quoted_delimiter();
        let (line, ref record) = raw_record.into_trimmed();
        // A report repeats the header on each page.
        if *record == columns.titles {
            return Ok(());
        }
        if line > columns.line && has_payment_cell(record, columns) {
            ensure!(
                !may_span_rows,
                "a quoted cell is not closed on this line, so the wallet or the amount would come from another row; \
                 remove its quotation marks or its line break"
            );
            match is_total_line(record, columns) {
                true => self.total_lines.push((line, record.clone())),
                false => self.rows.push(parse_row(line, record, columns, options)?),
            }
        } else {
            ensure!(
                !resembles_payment(&Vec::from_iter(record), columns, options),
                "a payment is above the header on line {}; move the header above every row",
                columns.line
            );
            ensure!(
                line < columns.line || !may_have_dittos,
                "the quotation marks may be ditto marks; write out the row's values, or remove the line"
            );
            check_text_line(record, columns, options)?;
            let text = Vec::from_iter(record.iter().filter(|cell| !cell.is_empty())).join(" ");
            // `sep=;` tells Excel the delimiter, and DOS programs end a file with SUB.
            if !["", "sep=", "\u{1a}"].contains(&text.trim_end_matches(char::from(columns.delimiter)))
                && !contains_text(options.ignored_lines, &text)
            {
                self.text_lines.push((line, text));
            }
        }
        Ok(())
    }

    /// Adds an error for each column title and text line that states a restriction, and returns the options that
    /// ignore them.
    fn refuse_restrictions(&mut self, columns: &Columns, options: &SheetOptions<'_>) -> BTreeSet<String> {
        let asset_ids = BTreeSet::from_iter(self.rows.iter().map(|row| row.payment.asset));
        let assets =
            Vec::from_iter(options.catalog.assets.iter().filter(|asset| asset_ids.contains(&asset.id)));
        let terms = PaymentTerms::new(&assets, columns, options);
        let titles = columns.iter_cells(&columns.titles).filter(|(role, ..)| *role == Role::Unknown);
        let titles = titles.map(|(_, title, _)| (columns.line, "ignore-column", title));
        let texts = titles.chain(self.text_lines.iter().map(|(line, text)| (*line, "ignore-line", &**text)));
        let restrictions = texts.filter_map(|(line, option, text)| {
            Some((line, option, text, terms.find_title_restriction(text)?))
        });
        let mut remedies = BTreeSet::new();
        for (line, option, text, part) in restrictions.take(MAX_REPORTED_ERRORS) {
            self.errors.push((line, format!("{part:?} in {text:?} may restrict the payments")));
            remedies.insert(format_option(option, text));
        }
        remedies
    }
}

/// Parses every row of `text`, or reports each row that is invalid and each part that states a restriction.
pub fn parse_sheet(text: &str, options: &SheetOptions<'_>) -> anyhow::Result<Vec<Row>> {
    let text = text.replace("\r\n", "\n").replace('\r', "\n");
    let columns = Columns::find_header(&text, options)?;
    ensure!(
        columns.asset.is_some() || options.asset.is_some(),
        "the file has no asset column; add one or set --asset"
    );
    let (has_unpaired_quote, mut sheet) = (text.matches('"').count() % 2 == 1, Sheet::default());
    for record in iter_raw_records(&text, columns.delimiter) {
        let line = record.line;
        if has_unpaired_quote && record.is_multiline() {
            sheet
                .errors
                .push((line, "a quoted cell is not closed, so it would hide the following rows".into()));
        } else if let Err(error) = sheet.add_record(record, &columns, options) {
            sheet.errors.push((line, format!("{error:#}")));
        }
    }
    if sheet.errors.is_empty() && !sheet.rows.is_empty() {
        sheet.errors = check_total_lines(&sheet.total_lines, &sheet.rows, &columns, options);
    }
    let remedies = Vec::from_iter(sheet.refuse_restrictions(&columns, options)).join(" ");
    sheet.errors.sort();
    match report_line_errors(&sheet.errors) {
        Err(error) if !remedies.is_empty() => bail!(
            "{error}\nIf those parts change no payment's unit, payer, direction, status or date, add:\n  {remedies}"
        ),
        result => result?,
    }
    ensure!(!sheet.rows.is_empty(), "the file has no rows below its header");
    Ok(sheet.rows)
}
