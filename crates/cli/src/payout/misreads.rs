//! Refuses a file in which a row could be read in two ways: dropped, merged, shifted or in another currency.

use anyhow::{bail, ensure};
use csv::StringRecord;
use mesa_api::{AddressError, AssetInfo, WalletName};

use super::cell::{DecimalSeparator, is_unit_of, parse_cell_amount};
use super::columns::{Columns, DELIMITERS, Role};
use super::records::RawRecord;
use super::sheet::{SheetOptions, parse_wallet_cell};

fn is_symbol(cell: &str, options: &SheetOptions<'_>) -> bool {
    cell.contains(char::is_alphabetic)
        && options.catalog.assets.iter().any(|asset| asset.symbol.eq_ignore_ascii_case(cell))
}

/// Whether `cells` have the form of a payment, even an invalid one.
pub fn resembles_payment(cells: &[&str], columns: &Columns, options: &SheetOptions<'_>) -> bool {
    let get_cell = |index: usize| cells.get(index).map_or("", |cell| cell.trim().trim_matches('"'));
    get_cell(columns.amount).contains(char::is_numeric)
        && (!matches!(parse_wallet_cell(get_cell(columns.wallet)), Err(AddressError::Prefix(_)))
            || columns.asset.is_some_and(|index| is_symbol(get_cell(index), options)))
}

/// Whether the `cells` of a line have a wallet, and an amount without other words than a unit.
fn has_wallet_and_amount(cells: &[String], columns: &Columns, options: &SheetOptions<'_>) -> bool {
    let amount = &cells[columns.amount];
    let word = amount.trim_matches(|character: char| !character.is_alphabetic());
    !matches!(parse_wallet_cell(&cells[columns.wallet]), Err(AddressError::Prefix(_)))
        && amount.contains(char::is_numeric)
        && (word.is_empty() || options.catalog.assets.iter().any(|asset| is_unit_of(word, asset)))
}

/// Refuses a record of several lines that contains another row, or joins two, as stray quotation marks cause.
pub fn check_hidden_rows(
    record: &RawRecord<'_>,
    columns: &Columns,
    options: &SheetOptions<'_>,
) -> anyhow::Result<()> {
    if !record.is_multiline() {
        return Ok(());
    }
    for line in record.iter_quoted_lines() {
        let cells: Vec<_> = line.split(char::from(columns.delimiter)).collect();
        ensure!(
            !resembles_payment(&cells, columns, options),
            "a quoted cell is not closed, so it would hide the row {line:?}"
        );
    }
    let (mut long_line_count, mut payment_count) = (0, 0);
    for cells in record.iter_line_cells().filter(|cells| cells.len() > columns.wallet.max(columns.amount)) {
        long_line_count += 1;
        payment_count += usize::from(has_wallet_and_amount(&cells, columns, options));
    }
    // The amount may then be that of another row, even if one of the two rows is invalid.
    let is_split = record.count_lines_before(columns.wallet) != record.count_lines_before(columns.amount);
    ensure!(
        long_line_count < 2 || payment_count < if is_split { 1 } else { 2 },
        "a quoted cell is not closed on this line, so it would join two rows; remove its quotation marks or its line break"
    );
    Ok(())
}

/// Refuses a title, a comment or a footer that may be a payment whose cells are shifted or joined, because
/// `--ignore-line` would drop it.
pub fn check_text_line(
    record: &StringRecord,
    columns: &Columns,
    options: &SheetOptions<'_>,
) -> anyhow::Result<()> {
    let is_payee_address = |word: &str| match word.parse() {
        Ok(name @ WalletName::Address(_)) => options.catalog.resolve_wallet(name).ok() != Some(options.payer),
        _ => false,
    };
    let has_payment = |cell: &str| {
        let split_cell = |delimiter| Vec::from_iter(cell.split(char::from(delimiter)));
        cell.split(|character: char| !character.is_alphanumeric()).any(is_payee_address)
            || DELIMITERS.iter().any(|delimiter| resembles_payment(&split_cell(*delimiter), columns, options))
    };
    ensure!(
        !record.iter().any(has_payment),
        "the line may be a payment whose cells are not under the titles {:?} and {:?}; correct or remove it",
        &columns.titles[columns.wallet],
        &columns.titles[columns.amount]
    );
    Ok(())
}

/// Refuses a row whose cells may lie under the wrong titles.
pub fn check_alignment(
    record: &StringRecord,
    columns: &Columns,
    asset: &AssetInfo,
    options: &SheetOptions<'_>,
) -> anyhow::Result<()> {
    let (cell_count, last_index) = (record.len(), columns.wallet.max(columns.amount));
    let is_confirmed_after = |index: usize| {
        columns.asset.is_some_and(|asset| {
            asset > index && record.get(asset).is_some_and(|cell| is_symbol(cell, options))
        })
    };
    ensure!(
        cell_count >= columns.count || last_index == 1 || is_confirmed_after(last_index),
        "the row has {cell_count} cells, expected {}; add the missing {:?}",
        columns.count,
        char::from(columns.delimiter)
    );
    if columns.delimiter != b',' || is_confirmed_after(columns.amount) {
        return Ok(());
    }
    let separators = options
        .decimal_separator
        .map_or(vec![DecimalSeparator::Point, DecimalSeparator::Comma], |one| vec![one]);
    let mut joined = record[columns.amount].to_owned();
    for cell in
        record.iter().skip(columns.amount + 1).take_while(|cell| cell.starts_with(char::is_numeric)).take(2)
    {
        joined = format!("{joined},{cell}");
        if separators.iter().any(|separator| parse_cell_amount(&joined, asset, Some(*separator)).is_ok()) {
            bail!("the cells {joined} may be one amount; quote it, or write the amount with a decimal point");
        }
    }
    Ok(())
}

/// Refuses a row with more cells than the header if an unquoted delimiter in a text cell explains them as well as a
/// trailing delimiter does, and the row would then pay differently.
pub fn check_extra_cells(
    record: &StringRecord,
    columns: &Columns,
    asset: &AssetInfo,
    options: &SheetOptions<'_>,
) -> anyhow::Result<()> {
    let get_cell = |index: usize| record.get(index).unwrap_or_default();
    let has_address = matches!(parse_wallet_cell(get_cell(columns.wallet)), Ok(WalletName::Address(_)));
    let is_text =
        |index: &usize| ![Some(columns.wallet), Some(columns.amount), columns.asset].contains(&Some(*index));
    let last_index = columns.wallet.max(columns.amount);
    // Only the first text column after each of the others gives a new reading.
    let text_indexes =
        (0..last_index).filter(|index| is_text(index) && (*index == 0 || !is_text(&(index - 1))));
    for text_index in text_indexes.filter(|index| !has_address || *index > columns.wallet) {
        for shift in 1..=record.len().saturating_sub(columns.count) {
            let get_shifted = |index: usize| get_cell(if index > text_index { index + shift } else { index });
            let (wallet, amount) = (get_shifted(columns.wallet), get_shifted(columns.amount));
            let is_asset =
                |cell: &str| is_symbol(cell, options) || cell.is_empty() && options.asset.is_some();
            ensure!(
                parse_wallet_cell(wallet).is_err()
                    || parse_cell_amount(amount, asset, options.decimal_separator).is_err()
                    || !columns.asset.map(get_shifted).is_none_or(is_asset),
                "the row has {} cells, expected {}, so it may pay {amount} to wallet {wallet}; quote a value that \
                 contains {2:?}, or remove the last {2:?}",
                record.len(),
                columns.count,
                char::from(columns.delimiter)
            );
        }
    }
    Ok(())
}

/// Refuses a row that takes its asset from `--asset` while one of its other cells names another.
pub fn check_implied_asset(
    record: &StringRecord,
    columns: &Columns,
    asset: &AssetInfo,
    options: &SheetOptions<'_>,
) -> anyhow::Result<()> {
    for (_, _, cell) in
        columns.iter_cells(record).filter(|(role, ..)| !matches!(role, Role::Ignored | Role::Currency))
    {
        let is_other_symbol = is_symbol(cell, options) && !cell.eq_ignore_ascii_case(&asset.symbol);
        let remedy =
            if columns.asset.is_some() { "fill in the asset" } else { "name that column asset, or add one" };
        ensure!(!is_other_symbol, "a cell says {cell}, expected {} from --asset; {remedy}", asset.symbol);
    }
    Ok(())
}
