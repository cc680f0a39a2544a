//! Checks what a file states besides its payments: their unit, payer, direction, status and date.
//!
//! Each list here holds the values that permit a payment. Any other value stops the payout.

use anyhow::{anyhow, bail, ensure};
use csv::StringRecord;
use mesa_api::AssetInfo;

use super::cell::is_unit_of;
use super::columns::{Columns, Role, is_listed};
use super::dates::check_reached_date;
use super::ignored::format_option;
use super::restrictions::PaymentTerms;
use super::sheet::{SheetOptions, parse_wallet_cell};

/// The directions that credit the row's wallet.
const CREDIT_DIRECTIONS: &str = "credit c cr crdt";
const PAYABLE_STATUSES: &str = "approved authorized authorised ready payable due unpaid";
/// The characters besides letters and digits with which a name or a reference may begin a row.
const TEXT_PREFIXES: &str = "'\"«„“‘(@+=$€£";

fn check_listed(list: &str, cell: &str) -> anyhow::Result<()> {
    ensure!(is_listed(list, &cell.to_lowercase()), "expected one of: {}", list.replace(' ', ", "));
    Ok(())
}

fn check_cell(
    role: Role,
    cell: &str,
    columns: &Columns,
    asset: &AssetInfo,
    options: &SheetOptions<'_>,
) -> anyhow::Result<()> {
    match role {
        Role::Direction => check_listed(CREDIT_DIRECTIONS, cell)?,
        Role::Status => check_listed(PAYABLE_STATUSES, cell)?,
        Role::Date => check_reached_date(cell, options.today, columns.date_order)?,
        Role::Currency => ensure!(cell.is_empty() || is_unit_of(cell, asset), "expected {}", asset.symbol),
        Role::Payer => {
            let wallet = parse_wallet_cell(cell).and_then(|name| options.catalog.resolve_wallet(name));
            ensure!(
                cell.is_empty() || wallet.is_ok_and(|wallet| wallet == options.payer),
                "expected the sender, wallet {}",
                options.catalog.format_wallet(options.payer)
            );
        }
        Role::RowNumber => ensure!(cell.bytes().all(|byte| byte.is_ascii_digit()), "expected a row number"),
        Role::Untitled => ensure!(cell.is_empty(), "expected an empty cell"),
        Role::Unknown => ensure!(cell.is_empty(), "but the column's meaning is unknown"),
        Role::Remark => {
            if let Some(part) = PaymentTerms::new(&[asset], columns, options).find_cell_restriction(cell) {
                bail!("in which {part:?} may restrict the payment");
            }
        }
        Role::Wallet
        | Role::Amount
        | Role::Asset
        | Role::Reference
        | Role::PaymentId
        | Role::Identifier
        | Role::Ignored => {}
    }
    Ok(())
}

/// Fails unless the titles and the cells of `record` permit the sender to pay it now, in whole units of `asset`.
pub fn check_conditions(
    record: &StringRecord,
    columns: &Columns,
    asset: &AssetInfo,
    options: &SheetOptions<'_>,
) -> anyhow::Result<()> {
    ensure!(
        columns.amount_unit.is_empty() || is_unit_of(&columns.amount_unit, asset),
        "the amount's column is {:?}, expected no unit or {}",
        &columns.titles[columns.amount],
        asset.symbol
    );
    columns.iter_cells(record).try_for_each(|(role, title, cell)| {
        check_cell(role, cell, columns, asset, options).map_err(|error| {
            let option = format_option("ignore-column", title);
            anyhow!("column {title:?} has {cell:?}, {error}; correct or remove the row, or pay every row regardless with {option}")
        })
    })
}

/// Fails if `record` begins with a character that may comment it out, such as `#` or `//`.
pub fn check_row_start(record: &StringRecord, columns: &Columns) -> anyhow::Result<()> {
    let is_text = |character: char| character.is_alphanumeric() || TEXT_PREFIXES.contains(character);
    ensure!(
        columns.amount == 0 || record[0].chars().next().is_none_or(is_text),
        "the row begins with {:?}, so it may be a comment; remove it or, if such rows are payments, pass --no-comments",
        &record[0]
    );
    Ok(())
}
