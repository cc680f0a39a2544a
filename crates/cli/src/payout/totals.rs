//! Refuses the total row of a spreadsheet or a bank file, whose payee count would be read as a wallet id.

use std::collections::{HashMap, HashSet};

use csv::StringRecord;
use mesa_types::{AssetId, WalletId};

use super::sheet::Payment;

const TOTAL_LABELS: &str = "total totals subtotal sum count trailer summe gesamt gesamtsumme zwischensumme totale totaal somme suma soma итого 合計 合计";
/// The labels that are also common given names.
const AMBIGUOUS_LABELS: [&str; 2] = ["soma", "suma"];

fn split_words(cell: &str) -> Vec<String> {
    let words = cell.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty());
    words.map(str::to_lowercase).collect()
}

fn is_label_word(word: &str) -> bool {
    TOTAL_LABELS.split(' ').any(|label| label == word)
}

/// Whether `cell` is a label such as `Total` or `Grand total:`, and not a text that mentions one.
pub fn is_total_label(cell: &str) -> bool {
    let words = split_words(cell);
    words.len() <= 2 && words.iter().any(|word| is_label_word(word))
}

/// Whether `cell` is a label that is unlikely to be a name or a reference, as `Soma Das` and `Lump sum` are.
fn is_unambiguous_label(cell: &str) -> bool {
    let is_allowed = |word: &String| {
        word == "grand" || word == "sub" || is_label_word(word) && !AMBIGUOUS_LABELS.contains(&word.as_str())
    };
    let words = split_words(cell);
    let has_total_word = words.iter().any(|word| ["total", "totals", "subtotal"].contains(&word.as_str()));
    is_total_label(cell) && (has_total_word || words.iter().all(is_allowed))
}

/// What distinguishes a total row from a payment.
pub struct RowShape {
    line: u64,
    wallet: WalletId,
    asset: AssetId,
    amount: u128,
    has_address: bool,
    has_label: bool,
    has_unambiguous_label: bool,
    filled_cell_count: usize,
}

impl RowShape {
    pub fn new(line: u64, record: &StringRecord, payment: &Payment, has_address: bool) -> Self {
        Self {
            line,
            wallet: payment.wallet,
            asset: payment.asset,
            amount: payment.amount.into(),
            has_address,
            has_label: record.iter().any(is_total_label),
            has_unambiguous_label: record.iter().any(is_unambiguous_label),
            filled_cell_count: record.iter().filter(|cell| !cell.is_empty()).count(),
        }
    }
}

/// Sums and counts over rows of one asset.
#[derive(Default)]
struct Totals {
    amount: u128,
    row_count: u64,
    id_sum: u64,
    address_count: u64,
    label_count: u64,
    min_cell_count: Option<usize>,
    wallets: HashSet<WalletId>,
}

impl Totals {
    fn add_row(&mut self, row: &RowShape) {
        self.amount += row.amount;
        self.row_count += 1;
        self.id_sum += u64::from(row.wallet.0);
        self.address_count += u64::from(row.has_address);
        self.label_count += u64::from(row.has_label);
        self.min_cell_count = self.min_cell_count.into_iter().chain([row.filled_cell_count]).min();
        self.wallets.insert(row.wallet);
    }

    /// Whether `row` has the sum of these rows, and differs from them as a total row does.
    fn is_total_row(&self, row: &RowShape) -> bool {
        let is_count = [self.row_count, self.id_sum].contains(&row.wallet.0.into());
        let is_unusual = self.address_count == self.row_count
            || self.min_cell_count > Some(row.filled_cell_count)
            || is_count && !self.wallets.contains(&row.wallet);
        // An address has a checksum, so it is never a count.
        let has_label = if row.has_address { row.has_unambiguous_label } else { row.has_label };
        self.amount == row.amount
            && (has_label && self.label_count == 0 || self.row_count >= 2 && !row.has_address && is_unusual)
    }
}

/// Lists an error for each of `rows` that may be the total of the rows above it, or the first if it may be that of the
/// rows below it.
pub fn find_total_rows(rows: &[RowShape]) -> Vec<(u64, String)> {
    let (mut totals, mut lines) = (HashMap::<AssetId, Totals>::new(), Vec::new());
    for (index, row) in rows.iter().enumerate() {
        let totals = totals.entry(row.asset).or_default();
        // A subtotal, or a total of several assets, has another sum.
        let is_labeled_count = row.has_label && !row.has_address && u64::from(row.wallet.0) <= index as u64;
        if totals.is_total_row(row) || is_labeled_count && totals.label_count == 0 {
            lines.push(row.line);
        } else {
            totals.add_row(row);
        }
    }
    if let [first, others @ ..] = rows {
        let mut totals = Totals::default();
        others.iter().filter(|row| row.asset == first.asset).for_each(|row| totals.add_row(row));
        lines.extend(totals.is_total_row(first).then_some(first.line));
    }
    let cause = "the row may be a total, with a count in its wallet column; remove it or, if it is a payment, \
                 give it an address and no label such as Total";
    lines.into_iter().map(|line| (line, cause.into())).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn build_row(line: u64, name: &str, has_address: bool) -> RowShape {
        let payment =
            Payment { wallet: WalletId(7), asset: AssetId::FEE, amount: 500, reference: String::new() };
        RowShape::new(line, &StringRecord::from(vec![name, "7", "500"]), &payment, has_address)
    }

    #[test]
    #[should_panic(expected = "total rows with an address are paid")]
    fn known_issue_some_total_rows_with_an_address_are_paid() {
        let cases = [["Ann Lee", "Grand Total EUR"], ["Ann Lee", "Summe EUR"], ["Soma Das", "Total"]];
        let is_refused = |[name, label]: [&str; 2]| {
            !find_total_rows(&[build_row(2, name, true), build_row(3, label, true)]).is_empty()
        };
        assert!(cases.into_iter().all(is_refused), "total rows with an address are paid");
    }

    #[test]
    fn row_with_an_address_is_a_total_only_with_an_unambiguous_label() {
        let is_refused = |name, has_address| {
            !find_total_rows(&[build_row(2, "Ann Lee", true), build_row(3, name, has_address)]).is_empty()
        };
        for name in ["Soma Das", "Soma", "Suma", "Lump sum"] {
            assert!(!is_refused(name, true), "{name}");
            assert!(is_refused(name, false), "{name}");
        }
        for name in ["Total", "Grand total:", "Sub-total", "Sum total", "Total EUR", "Batch total", "合計"]
        {
            assert!(is_refused(name, true), "{name}");
        }
    }
}
