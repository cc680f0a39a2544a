//! Supplies the control totals and the names of the payouts in tests that have another subject.

use std::collections::BTreeMap;
use std::path::Path;

/// Returns the `--expect-total` options if `arguments` are a payout without them, and its file has a header and only
/// plain amounts. Without `--id`, the file name is the payout's name.
pub fn list_total_options(directory: &Path, arguments: &str) -> Vec<String> {
    let words = Vec::from_iter(arguments.split_whitespace());
    let totals = match words[..] {
        ["payout", name, ..] if !words.contains(&"--expect-total") => sum_amounts(&directory.join(name)),
        _ => None,
    };
    let id_option = match words[..] {
        ["payout", name, ..] if !words.contains(&"--id") => Some(format!("--id={name}")),
        _ => None,
    };
    let total_options =
        totals.iter().flatten().map(|(suffix, total)| format!("--expect-total={total:.4}{suffix}"));
    total_options.chain(id_option).collect()
}

/// Returns the sum for each `:ASSET` suffix, which is empty if the file has no asset column.
fn sum_amounts(path: &Path) -> Option<BTreeMap<String, f64>> {
    let text = std::fs::read_to_string(path).ok()?.to_uppercase();
    let delimiter = if text.contains(';') { ';' } else { ',' };
    let mut rows = text.lines().map(|line| Vec::from_iter(line.split(delimiter)));
    let header = rows.next()?;
    let amount_index = header.iter().position(|title| *title == "AMOUNT")?;
    let asset_index = header.iter().position(|title| ["ASSET", "CCY"].contains(title));
    let mut totals = BTreeMap::new();
    for cells in rows {
        let suffix = asset_index.map_or(String::new(), |index| format!(":{}", cells[index]));
        *totals.entry(suffix).or_default() += cells[amount_index].replace(',', ".").parse::<f64>().ok()?;
    }
    Some(totals)
}
