//! The total and subtotal lines of a spreadsheet, which have an amount and no wallet.

use std::collections::HashMap;

use anyhow::{Context, ensure};
use csv::StringRecord;
use mesa_api::AddressError;
use mesa_types::AssetId;

use super::cell::parse_cell_amount;
use super::columns::{Columns, is_listed};
use super::sheet::{Row, SheetOptions, parse_wallet_cell};

const TOTAL_LABELS: &str = "total totals subtotal sum count trailer summe gesamt gesamtsumme gesamtbetrag zwischensumme \
                            totale totaal totalt somme suma soma итого всего 合計 合计 总计 小計";

/// Whether `cell` is a label such as `Total` or `Grand total:`, and not a text that mentions one.
pub fn is_total_label(cell: &str) -> bool {
    let words = cell.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty());
    let words = Vec::from_iter(words.map(str::to_lowercase));
    words.len() <= 3 && words.iter().any(|word| is_listed(TOTAL_LABELS, word))
}

/// Whether `record` has an amount and no wallet, and either a total's label or no other text than an asset.
pub fn is_total_line(record: &StringRecord, columns: &Columns) -> bool {
    let get_cell = |index| record.get(index).unwrap_or_default();
    let is_blank =
        |index| index == columns.amount || Some(index) == columns.asset || record[index].is_empty();
    matches!(parse_wallet_cell(get_cell(columns.wallet)), Err(AddressError::Prefix(_)))
        && get_cell(columns.amount).contains(char::is_numeric)
        && (record.iter().any(is_total_label) || (0..record.len()).all(is_blank))
}

/// The running sums of one asset's rows.
#[derive(Default)]
struct Sums {
    file: u128,
    preceding: u128,
    since_total_line: u128,
}

/// Lists an error for each of `total_lines` that has neither the sum of its asset's rows since the previous one, nor
/// of those above it, nor of all. Such a line is outdated, or a payment without its wallet.
pub fn check_total_lines(
    total_lines: &[(u64, StringRecord)],
    rows: &[Row],
    columns: &Columns,
    options: &SheetOptions<'_>,
) -> Vec<(u64, String)> {
    let mut asset_sums = HashMap::<AssetId, Sums>::new();
    for Row { payment, .. } in rows {
        asset_sums.entry(payment.asset).or_default().file += u128::from(payment.amount);
    }
    let (mut remaining_rows, mut last_asset) = (rows.iter().peekable(), rows[0].payment.asset);
    let mut check_line = |line: u64, record: &StringRecord| {
        while let Some(Row { payment, .. }) = remaining_rows.next_if(|row| row.line < line) {
            let sums = asset_sums.entry(payment.asset).or_default();
            sums.preceding += u128::from(payment.amount);
            sums.since_total_line += u128::from(payment.amount);
            last_asset = payment.asset;
        }
        let asset =
            match columns.asset.and_then(|index| record.get(index)).filter(|cell| !is_total_label(cell)) {
                None | Some("") => options.catalog.get_asset(last_asset)?,
                name => options.catalog.find_asset(name)?,
            };
        let amount = parse_cell_amount(&record[columns.amount], asset, options.decimal_separator)?;
        let sums = asset_sums.get_mut(&asset.id).with_context(|| format!("no row pays {}", asset.symbol))?;
        let since_total_line = std::mem::take(&mut sums.since_total_line);
        ensure!(
            [since_total_line, sums.preceding, sums.file].contains(&amount.into()),
            "the line has no wallet, and its {} is not the sum of the rows, which add up to {}; correct or remove it",
            options.catalog.format_funds(asset.id, i128::from(amount)),
            options.catalog.format_funds(asset.id, sums.file as i128)
        );
        Ok(())
    };
    let find_error =
        |(line, record): &(u64, _)| Some((*line, format!("{:#}", check_line(*line, record).err()?)));
    total_lines.iter().filter_map(find_error).collect()
}
