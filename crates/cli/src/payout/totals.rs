//! Refuses a row that may be the total row of a spreadsheet or a bank file, unless the user confirms its line.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use csv::StringRecord;
use mesa_types::{AssetId, WalletId};

use super::columns::is_listed;
use super::sheet::{Payment, parse_wallet_cell};

const TOTAL_LABELS: &str = "total totals subtotal summe gesamt gesamtsumme gesamtbetrag zwischensumme totale totaal totalt \
                            итого всего 合計 合计 总计 小計";
/// The labels that are also given names or common words of a reference.
const AMBIGUOUS_LABELS: &str = "sum count trailer somme suma soma";

/// A single sum of at least this many times the greatest common divisor of its terms is no coincidence.
const MIN_SUBTOTAL_MULTIPLE: u128 = 20;
/// A sum of any adjacent rows is no coincidence if their mean is at least this many times their greatest common divisor
/// for each row of the file. That bounds the share of files that are refused by chance, whatever their length.
const MIN_MEAN_MULTIPLE_PER_ROW: u128 = 100;

fn split_words(cell: &str) -> Vec<String> {
    let words = cell.split(|character: char| !character.is_alphabetic()).filter(|word| !word.is_empty());
    words.map(str::to_lowercase).collect()
}

fn is_label_word(word: &str) -> bool {
    is_listed(TOTAL_LABELS, word) || is_listed(AMBIGUOUS_LABELS, word)
}

/// Whether `cell` is a label such as `Total` or `Grand total:`, and not a text that mentions one.
pub fn is_total_label(cell: &str) -> bool {
    let words = split_words(cell);
    words.len() <= 2 && words.iter().any(|word| is_label_word(word))
}

/// A cell that has a label word.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Label {
    /// The cell's words, without numbers and the asset's symbol.
    words: Vec<String>,
    /// Whether the cell is only a label, as `Grand total EUR` is, and `Total SA` and `Soma` are not.
    is_unambiguous: bool,
}

impl Label {
    fn parse_cell(cell: &str, symbol: &str) -> Option<Self> {
        let mut words = split_words(cell);
        words.retain(|word| !word.eq_ignore_ascii_case(symbol));
        let is_unambiguous = !cell.contains(char::is_numeric)
            && words.iter().any(|word| is_listed(TOTAL_LABELS, word))
            && words.iter().all(|word| is_label_word(word) || word == "grand" || word == "sub");
        // The letters between two digits of an address may spell `sum`.
        let is_label = words.iter().any(|word| is_label_word(word)) && parse_wallet_cell(cell).is_err();
        is_label.then_some(Self { words, is_unambiguous })
    }
}

/// What distinguishes a total row from a payment.
pub struct RowShape {
    line: u64,
    wallet: WalletId,
    asset: AssetId,
    amount: u128,
    has_address: bool,
    labels: Vec<Label>,
    /// Covers the row's words, without its numbers and addresses.
    text_hash: u64,
    filled_cell_count: usize,
}

impl RowShape {
    pub fn new(line: u64, record: &StringRecord, payment: &Payment, symbol: &str, has_address: bool) -> Self {
        let words = record.iter().filter(|cell| parse_wallet_cell(cell).is_err()).flat_map(split_words);
        Self {
            line,
            wallet: payment.wallet,
            asset: payment.asset,
            amount: payment.amount.into(),
            has_address,
            labels: record.iter().filter_map(|cell| Label::parse_cell(cell, symbol)).collect(),
            text_hash: BuildHasherDefault::<DefaultHasher>::new().hash_one(Vec::from_iter(words)),
            filled_cell_count: record.iter().filter(|cell| !cell.is_empty()).count(),
        }
    }
}

/// Sums and counts over rows of one asset.
#[derive(Default)]
struct Totals<'a> {
    amount: u128,
    /// The value of `amount` before each row.
    partial_sums: HashSet<u128>,
    row_count: u64,
    id_sum: u64,
    address_count: u64,
    labels: HashSet<&'a Label>,
    min_cell_count: Option<usize>,
    wallets: HashSet<WalletId>,
    last_row: Option<&'a RowShape>,
}

impl<'a> Totals<'a> {
    fn add_row(&mut self, row: &'a RowShape) {
        self.partial_sums.insert(self.amount);
        self.amount += row.amount;
        self.row_count += 1;
        self.id_sum += u64::from(row.wallet.0);
        self.address_count += u64::from(row.has_address);
        self.labels.extend(&row.labels);
        self.min_cell_count = self.min_cell_count.into_iter().chain([row.filled_cell_count]).min();
        self.wallets.insert(row.wallet);
        self.last_row = Some(row);
    }

    fn has_new_label(&self, row: &RowShape) -> bool {
        row.labels.iter().any(|label| !self.labels.contains(label))
    }

    /// Whether `row` has the sum of all of these rows, or of the last ones, and differs from them as a total row does.
    fn is_total_row(&self, row: &RowShape) -> bool {
        let is_subtotal =
            self.amount.checked_sub(row.amount).is_some_and(|sum| self.partial_sums.contains(&sum));
        let is_count = [self.row_count, self.id_sum].contains(&row.wallet.0.into());
        let has_unusual_id =
            self.address_count == self.row_count || is_count && !self.wallets.contains(&row.wallet);
        // A wallet column that was filled down repeats the adjacent payee beside another name.
        let is_filled_down =
            self.last_row.is_some_and(|last| last.wallet == row.wallet && last.text_hash != row.text_hash);
        let is_unusual = !row.has_address && has_unusual_id
            || is_filled_down
            || self.min_cell_count > Some(row.filled_cell_count);
        is_subtotal && self.has_new_label(row)
            || self.amount == row.amount && self.row_count >= 2 && is_unusual
    }
}

/// Whether the last of `rows` has the sum `preceding_sum` of the two or more others, and other words than its neighbor.
fn ends_with_sum(rows: &[&RowShape], preceding_sum: u128) -> bool {
    matches!(rows, [_, .., neighbor, last] if last.amount == preceding_sum && last.text_hash != neighbor.text_hash)
}

fn compute_gcd(first: u128, second: u128) -> u128 {
    if second == 0 { first } else { compute_gcd(second, first % second) }
}

/// Returns the greatest common divisor of the amounts of `rows`.
fn compute_divisor(rows: &[&RowShape]) -> u128 {
    rows.iter().fold(0, |divisor, row| compute_gcd(divisor, row.amount))
}

/// Whether `amount` has at most two significant digits, or three that end in 5, as 3,300 and 1,250 have.
fn is_round_amount(amount: u128) -> bool {
    match amount % 10 {
        0 if amount > 0 => is_round_amount(amount / 10),
        5 => amount < 1000,
        _ => amount < 100,
    }
}

/// Lists the lines of `rows`, which have one asset, that may be totals under any label: a last row with the sum of
/// the others, and the subtotals of the first groups. A single sum of round amounts before further rows, such as
/// 1,000, 1,000 and 2,000, is taken as a coincidence.
fn find_sum_lines(rows: &[&RowShape]) -> Vec<u64> {
    let (mut lines, mut group_start, mut group_sum) = (Vec::new(), 0, 0);
    for (index, row) in rows.iter().enumerate() {
        if ends_with_sum(&rows[group_start..=index], group_sum) {
            lines.push(row.line);
            (group_start, group_sum) = (index + 1, 0);
        } else {
            group_sum += row.amount;
        }
    }
    if let [_] = lines[..] {
        let (sum, terms) = rows[..group_start].split_last().expect("the group ends with its sum");
        let divisor = compute_divisor(terms);
        if sum.amount < MIN_SUBTOTAL_MULTIPLE * divisor && is_round_amount(divisor) {
            lines.clear();
        }
    }
    if let [others @ .., last] = rows
        && ends_with_sum(rows, others.iter().map(|row| row.amount).sum())
    {
        lines.push(last.line);
    }
    lines
}

/// Lists the lines of `rows`, which have one asset, that end the first groups with one text and each group's sum. A
/// group may have one row, unless all have.
fn find_group_sum_lines(rows: &[&RowShape]) -> Vec<u64> {
    // By `text_hash`: the sum up to the last group's end, and the index of each group's end.
    let (mut groups, mut sum) = (HashMap::<u64, (u128, Vec<usize>)>::new(), 0);
    for (index, row) in rows.iter().enumerate() {
        let start_sum = groups.get(&row.text_hash).map_or(0, |(end_sum, _)| *end_sum);
        if index > 0 && row.amount == sum - start_sum && row.text_hash != rows[index - 1].text_hash {
            let (end_sum, end_indexes) = groups.entry(row.text_hash).or_default();
            *end_sum = sum + row.amount;
            end_indexes.push(index);
        }
        sum += row.amount;
    }
    let end_indexes = groups.into_values().map(|(_, end_indexes)| end_indexes);
    let subtotals =
        end_indexes.filter(|indexes| matches!(indexes[..], [_, .., last] if last >= 2 * indexes.len()));
    subtotals.flatten().map(|index| rows[index].line).collect()
}

/// Rounds up an amount that ends as the prices 49.99 and 19.95 do.
fn round_price(amount: u128) -> u128 {
    if matches!(amount % 100, 90 | 95 | 99) { amount.next_multiple_of(100) } else { amount }
}

/// Lists the lines of `rows`, which have one asset, with an improbable sum of the rows that directly precede them.
/// Prices, and the shares of a round amount, have such sums more often than their divisor suggests.
fn find_inner_sum_lines(rows: &[&RowShape]) -> Vec<u64> {
    let (mut lines, mut start_indexes, mut sum) = (Vec::new(), HashMap::new(), 0u128);
    for (index, row) in rows.iter().enumerate() {
        if let Some(&start) = sum.checked_sub(row.amount).and_then(|start_sum| start_indexes.get(&start_sum))
            && ends_with_sum(&rows[start..=index], row.amount)
        {
            let (terms, min_multiple) = (&rows[start..index], MIN_MEAN_MULTIPLE_PER_ROW * rows.len() as u128);
            let price_divisor =
                terms.iter().fold(0, |divisor, term| compute_gcd(divisor, round_price(term.amount)));
            let divisor = compute_divisor(terms).max(price_divisor);
            let is_improbable =
                row.amount / terms.len() as u128 >= min_multiple * divisor && !is_round_amount(row.amount);
            lines.extend(is_improbable.then_some(row.line));
        }
        start_indexes.insert(sum, index);
        sum += row.amount;
    }
    lines
}

/// Lists an error for each of `rows` that may be a total and is not in `confirmed_lines`, and for each confirmed line
/// that needs no confirmation, so that a script cannot keep one for a later file.
pub fn find_total_rows(rows: &[RowShape], confirmed_lines: &[u64]) -> Vec<(u64, String)> {
    let confirmed_lines = BTreeSet::from_iter(confirmed_lines.iter().copied());
    let mut label_counts = HashMap::<&Label, usize>::new();
    for label in rows.iter().flat_map(|row| HashSet::<_>::from_iter(&row.labels)) {
        *label_counts.entry(label).or_default() += 1;
    }
    // A label of most rows is their reference.
    let is_rare = |label: &Label| label_counts[label] * 2 <= rows.len();
    let (mut totals, mut lines) = (HashMap::<AssetId, Totals<'_>>::new(), BTreeSet::new());
    for (index, row) in rows.iter().enumerate() {
        let totals = totals.entry(row.asset).or_default();
        // An outdated total, or one of several assets, has another sum. An address has a checksum, so it is no count.
        let is_count = !row.has_address && u64::from(row.wallet.0) <= index as u64;
        let is_labeled = row.labels.iter().any(|label| {
            label.is_unambiguous && is_rare(label)
                || is_count && label.words.len() <= 2 && totals.labels.is_empty()
        });
        let is_total = is_labeled || totals.is_total_row(row);
        lines.extend(is_total.then_some(row.line));
        if !is_total || confirmed_lines.contains(&row.line) {
            totals.add_row(row);
        }
    }
    if let [first, others @ ..] = rows {
        let mut totals = Totals::default();
        others.iter().rev().filter(|row| row.asset == first.asset).for_each(|row| totals.add_row(row));
        lines.extend(totals.is_total_row(first).then_some(first.line));
    }
    let mut asset_rows = HashMap::<_, Vec<_>>::new();
    rows.iter().for_each(|row| asset_rows.entry(row.asset).or_default().push(row));
    for mut rows in asset_rows.into_values() {
        // A total may also precede its rows.
        for _ in 0..2 {
            lines.extend(find_sum_lines(&rows).into_iter().chain(find_inner_sum_lines(&rows)));
            lines.extend(find_group_sum_lines(&rows));
            rows.reverse();
        }
    }
    let describe_line = |line: &u64| match lines.contains(line) {
        true => format!("the row may be a total; remove it or, if it is a payment, pass --not-total={line}"),
        false => {
            "--not-total names this line, which does not resemble a total; remove it from the option".into()
        }
    };
    lines.symmetric_difference(&confirmed_lines).map(|line| (*line, describe_line(line))).collect()
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    /// Returns the refused lines of `name,wallet,amount` rows with addresses, which begin on line 2.
    fn find_refused_lines(text: &str, confirmed_lines: &[u64]) -> Vec<u64> {
        let build_row = |(line, text): (u64, &str)| {
            let record = StringRecord::from_iter(text.split(','));
            let (wallet, amount) = (WalletId(record[1].parse().unwrap()), record[2].parse().unwrap());
            let payment = Payment { wallet, asset: AssetId::FEE, amount, reference: String::new() };
            RowShape::new(line, &record, &payment, "EUR", true)
        };
        let rows: Vec<_> = (2..).zip(text.split(';')).map(build_row).collect();
        find_total_rows(&rows, confirmed_lines).into_iter().map(|(line, _)| line).collect()
    }

    #[test]
    fn total_row_with_an_address_is_refused() {
        let labels = "Total;Grand total:;Sub-total;Sum total;Total EUR;Batch total;合計;Grand Total EUR;Summe EUR;\
                      Sum EUR;Suma;Total to pay;Totaal bedrag;Subtotal Jan 2027";
        for (label, payee) in labels
            .split(';')
            .flat_map(|label| ["Ann Lee", "Soma Das", "Total SA"].map(|payee| (label, payee)))
        {
            assert_eq!(
                find_refused_lines(&format!("{payee},7,10;B,8,20;{label},9,30"), &[]),
                [4],
                "{label}, {payee}"
            );
            assert!(
                find_refused_lines(&format!("{payee},7,10;{label},9,10"), &[]).contains(&3),
                "{label}, {payee}"
            );
        }
        for (rows, line) in [
            ("A,7,10;B,8,20;Razem,8,30", 4),
            ("A,7,10;A,7,20;A,7,5;Razem,7,35", 5),
            ("Razem,7,30;A,7,10;B,8,20", 2),
            ("A,7,10;B,8,20;,9,30", 4),
            ("A,7,1;B,8,10;C,9,20;Sales total,6,30;D,5,4", 5),
            ("A,7,10;B,8,25;Grand total EUR,9,30", 4),
        ] {
            assert_eq!(find_refused_lines(rows, &[]), [line], "{rows}");
        }
    }

    #[test]
    fn total_row_with_an_unknown_label_and_its_own_address_is_refused() {
        for (rows, expected) in [
            ("A,7,10;B,8,20;Razem,9,30", &[4][..]),
            ("Razem,9,30;A,7,10;B,8,20", &[2]),
            ("A,7,11;B,8,21;Razem,9,32;C,6,7", &[4]),
            ("A,7,123456;B,8,123456;Razem,9,246912;C,6,700", &[4]),
            ("A,7,1999;B,8,3998;Razem,9,5997;C,6,700", &[4]),
            ("C,6,555;A,7,1137;B,8,2114;Razem,9,3251;D,5,700", &[5]),
            ("C,6,555;Razem,9,3251;A,7,1137;B,8,2114;D,5,700", &[3]),
            ("C,6,7;Razem,9,32;A,7,11;B,8,21", &[3]),
            ("A,7,10;B,8,20;C,6,30;D,5,1;Yhteensä,9,61", &[6]),
            ("A,7,10;B,8,20;Toplam,9,30;C,6,1;D,5,3;Toplam,9,4;E,4,2", &[4, 7]),
            ("Toplam,9,30;A,7,10;B,8,20;Toplam,9,4;C,6,1;D,5,3", &[2, 5]),
        ] {
            assert_eq!(find_refused_lines(rows, &[]), expected, "{rows}");
            assert_eq!(find_refused_lines(rows, expected), [0; 0], "{rows}");
        }
    }

    #[test]
    fn subtotals_after_a_group_of_one_row_are_refused() {
        for (rows, expected) in [
            ("A,7,55510;Razem,9,55510;B,8,123456;C,6,123456;Razem,9,246912", &[3, 6][..]),
            ("A,7,55510;Razem,9,55510;B,8,13490;C,6,24595;Razem,9,38085;D,5,7;Razem,9,7", &[3, 6, 8]),
            ("A,7,10;B,8,10;A,7,25;B,8,25", &[]),
        ] {
            assert_eq!(find_refused_lines(rows, &[]), expected, "{rows}");
            assert_eq!(find_refused_lines(rows, expected), [0; 0], "{rows}");
        }
    }

    #[test]
    fn label_word_or_sum_alone_is_a_payment() {
        for name in [
            "Soma Das",
            "Soma",
            "Suma",
            "Lump sum",
            "Total SA",
            "Invoice 4711 total",
            "Total 2026",
            "38 total",
            "Trailer",
        ] {
            assert_eq!(find_refused_lines(&format!("A,7,10;B,8,20;{name},9,31"), &[]), [0; 0], "{name}");
        }
        for rows in [
            "A,7,10;B,8,20;TotalEnergies,9,30;C,6,7",
            "A,7,10;B,8,20;A,7,30;C,6,7",
            "A,7,330000;B,8,330000;C,9,660000;D,6,700",
            "A,7,125000;B,8,125000;C,9,250000;D,6,700",
            "Invoice 1,7,10;Invoice 2,8,20;Invoice 3,9,30",
            "D,6,700;A,7,120000;B,8,130000;C,9,250000;E,5,900",
            "D,6,55510;A,7,4999;B,8,5000;C,9,9999;E,5,70035",
            "D,6,55510;A,7,33333;B,8,33333;C,9,33334;Rent,4,100000;E,5,70035",
            "A,7,1;B 1,8,5;B 2,8,6",
            "Total,7,10;Total,8,10;Total,9,20",
        ] {
            assert_eq!(find_refused_lines(rows, &[]), [0; 0], "{rows}");
        }
    }

    #[test]
    fn few_files_have_an_inner_sum_by_chance() {
        let mut generator = StdRng::seed_from_u64(1);
        for (row_count, max_amount) in [(10, 3_000), (50, 15_000), (50, 500_000), (300, 90_000), (300, 500)] {
            let is_refused = |_: &usize| {
                let rows = (0..row_count).map(|index| {
                    format!(
                        "{},{},{}",
                        ["A", "B"][index % 2],
                        index + 1000,
                        generator.random_range(1..=max_amount)
                    )
                });
                !find_refused_lines(&Vec::from_iter(rows).join(";"), &[]).is_empty()
            };
            let refused_count = (0..500).filter(is_refused).count();
            assert!(refused_count <= 5, "{refused_count} of 500 files with {row_count} rows are refused");
        }
    }

    #[test]
    fn address_that_spells_a_label_is_a_payment() {
        let mut addresses = (0..)
            .map(|id| mesa_api::WalletAddress::new(&mesa_types::ChainId::ZERO, WalletId(id)).to_string());
        let address = addresses.find(|address| split_words(address).contains(&"sum".into())).unwrap();
        assert_eq!(find_refused_lines(&format!("A,7,10;{address},8,10"), &[]), [0; 0]);
    }

    #[test]
    fn confirmation_covers_only_its_line() {
        let rows = "A,7,10;B,8,20;Soma Das,9,30";
        assert_eq!(find_refused_lines(rows, &[]), [4]);
        assert_eq!(find_refused_lines(rows, &[4]), [0; 0]);
        assert_eq!(find_refused_lines(rows, &[3, 4]), [3]);
        assert_eq!(find_refused_lines(&format!("{rows};Razem,9,60"), &[4]), [5]);
    }
}
