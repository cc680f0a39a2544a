//! Compares a file's rows with the total that the payer states.
//!
//! Nothing in a file tells a payment from a subtotal that has an address, or from a row that was not approved. A total
//! from the payer's own records does, so no payout starts without one.

use std::io::IsTerminal;

use anyhow::{Context, bail, ensure};

use super::cell::{infer_decimal_separator, parse_cell_amount};
use super::results::{Totals, sum_rows};
use super::sheet::{MAX_REPORTED_ERRORS, Row};
use crate::wallet::catalog::Catalog;

/// Asks for the total of each asset without showing the file's, which the user would only repeat.
fn prompt_for_totals(actual: &Totals, catalog: &Catalog) -> anyhow::Result<Vec<String>> {
    let symbols = actual.keys().map(|asset| Ok(&catalog.get_asset(*asset)?.symbol));
    let symbols = symbols.collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(
        std::io::stdin().is_terminal(),
        "a payout needs its total from your own records, so that no subtotal or stray row is paid; add {}",
        Vec::from_iter(symbols.iter().map(|symbol| format!("--expect-total AMOUNT:{symbol}"))).join(" ")
    );
    let read_total = |symbol| {
        eprint!("Total of the {symbol} payments, from your own records: ");
        let mut answer = String::new();
        std::io::stdin().read_line(&mut answer)?;
        ensure!(!answer.trim().is_empty(), "no total was entered, so this run paid nothing");
        Ok(format!("{}:{symbol}", answer.trim()))
    };
    symbols.into_iter().map(read_total).collect()
}

fn add_total(text: &str, expected: &mut Totals, actual: &Totals, catalog: &Catalog) -> anyhow::Result<()> {
    let (amount, asset) = match (text.split_once(':'), actual.first_key_value()) {
        (Some((amount, name)), _) => (amount, catalog.find_asset(Some(name))?),
        (None, Some((asset, _))) if actual.len() == 1 => (text, catalog.get_asset(*asset)?),
        (None, _) => bail!("the file has {} assets; give AMOUNT:ASSET for each", actual.len()),
    };
    // A wrong --decimal-separator would misread the file and its control total alike.
    ensure!(
        infer_decimal_separator(amount).is_ok(),
        "amount {amount} is ambiguous; write it like 1250 or 1.2500"
    );
    let amount = parse_cell_amount(amount, asset, None)?;
    ensure!(expected.insert(asset.id, amount.into()).is_none(), "{} has another total already", asset.symbol);
    Ok(())
}

/// Fails unless `rows` add up to `total_texts`, each of the form `AMOUNT[:ASSET]`. Without any, it asks the user.
pub fn check_control_totals(rows: &[Row], total_texts: &[String], catalog: &Catalog) -> anyhow::Result<()> {
    let (actual, mut expected) = (sum_rows(rows), Totals::new());
    let total_texts =
        if total_texts.is_empty() { &prompt_for_totals(&actual, catalog)? } else { total_texts };
    for text in total_texts {
        add_total(text, &mut expected, &actual, catalog)
            .with_context(|| format!("the expected total {text} is invalid"))?;
    }
    if actual == expected {
        return Ok(());
    }
    let [actual_text, expected_text] = [&actual, &expected].map(|totals| {
        Vec::from_iter(totals.iter().map(|(asset, total)| catalog.format_funds(*asset, *total))).join(" and ")
    });
    let is_excess = |Row { payment, .. }: &&Row| {
        expected.get(&payment.asset) == Some(&(actual[&payment.asset] - i128::from(payment.amount)))
    };
    let describe_row = |row: &Row| format!("\n  line {}: the row has exactly the difference", row.line);
    let hints: String = rows.iter().filter(is_excess).take(MAX_REPORTED_ERRORS).map(describe_row).collect();
    bail!("the file's total is {actual_text}, expected {expected_text}, so this run paid nothing{hints}")
}
