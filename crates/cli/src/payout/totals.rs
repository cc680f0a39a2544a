//! Refuses the total row of a spreadsheet or a bank file, whose payee count would be read as a wallet id.

use std::collections::{HashMap, HashSet};

use csv::StringRecord;
use mesa_types::{AssetId, WalletId};

use super::sheet::Payment;

const TOTAL_LABELS: &str = "total totals subtotal sum count trailer summe gesamt gesamtsumme zwischensumme totale totaal somme suma soma итого 合計 合计";

/// Whether `cell` is a label such as `Total` or `Grand total:`, and not a text that mentions one.
pub fn is_total_label(cell: &str) -> bool {
    let text = cell.to_lowercase();
    let words = Vec::from_iter(
        text.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty()),
    );
    words.len() <= 2 && words.iter().any(|word| TOTAL_LABELS.split(' ').any(|label| label == *word))
}

/// What distinguishes a total row from a payment.
pub struct RowShape {
    line: u64,
    wallet: WalletId,
    asset: AssetId,
    amount: u128,
    has_address: bool,
    has_label: bool,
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
        self.amount == row.amount
            && (row.has_label && self.label_count == 0
                || self.row_count >= 2 && !row.has_address && is_unusual)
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
