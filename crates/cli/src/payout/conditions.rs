//! Checks what a file states besides its payments: their unit, payer, direction, status and date.
//!
//! Each list here holds the values that permit a payment. Any other value stops the payout.

use anyhow::{anyhow, ensure};
use csv::StringRecord;
use jiff::civil::Date;
use mesa_api::AssetInfo;

use super::cell::is_unit_of;
use super::columns::{Columns, Role, is_listed};
use super::dates::{check_reached_date, is_time, parse_first_month};
use super::ignored::format_option;
use super::sheet::{SheetOptions, parse_wallet_cell};

/// The directions that credit the row's wallet.
const CREDIT_DIRECTIONS: &str = "credit c cr crdt";
const PAYABLE_STATUSES: &str = "approved authorized authorised ready payable due unpaid";
/// The words of a title, a comment or a footer that state no unit, payer, direction or status in any combination.
const NEUTRAL_WORDS: &str = "payroll payout payouts payment payments salary salaries wage wages bonus bonuses \
    supplier suppliers vendor vendors invoice invoices expenses list report batch run export exported generated created \
    details values date year month monthly weekly period amount amounts currency are in for of on and the";
const WORD_PUNCTUATION: [char; 11] = ['#', ',', ';', ':', '.', '(', ')', '-', '–', '—', '"'];
/// The characters besides letters and digits with which a name or a reference may begin a row.
const TEXT_PREFIXES: &str = "'\"«„“‘(@+=$€£";

fn check_listed(list: &str, cell: &str) -> anyhow::Result<()> {
    ensure!(is_listed(list, &cell.to_lowercase()), "expected one of: {}", list.replace(' ', ", "));
    Ok(())
}

fn check_cell(role: Role, cell: &str, asset: &AssetInfo, options: &SheetOptions<'_>) -> anyhow::Result<()> {
    match role {
        Role::Direction => check_listed(CREDIT_DIRECTIONS, cell)?,
        Role::Status => check_listed(PAYABLE_STATUSES, cell)?,
        Role::Date => check_reached_date(cell, options.today)?,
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
        // An unknown column is reported once, on the header's line.
        Role::Wallet
        | Role::Amount
        | Role::Asset
        | Role::Reference
        | Role::PaymentId
        | Role::Identifier
        | Role::Ignored
        | Role::Unknown => {}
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
        check_cell(role, cell, asset, options).map_err(|error| {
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

/// Returns the first word of a title, a comment or a footer that may restrict the payments. `is_common_unit`
/// tells whether a word names the asset of every row.
pub fn find_unknown_word(text: &str, is_common_unit: impl Fn(&str) -> bool, today: Date) -> Option<&str> {
    let words = text.split_whitespace().map(|word| word.trim_matches(WORD_PUNCTUATION));
    let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
    let parse_year = |word: &str| word.parse().ok().filter(|year| (2001..=today.year()).contains(year));
    // A month or a quarter without a year may be in the current one.
    let is_past_year =
        words.iter().filter_map(|word| parse_year(word)).max().is_some_and(|year| year < today.year());
    let is_known = |word: &str| {
        is_listed(NEUTRAL_WORDS, &word.to_lowercase())
            || is_common_unit(word)
            || parse_year(word).is_some()
            || parse_first_month(word).is_some_and(|month| is_past_year || month <= today.month())
            || is_time(word)
            || check_reached_date(word, today).is_ok()
    };
    let mut rest = match &words[..] {
        // Anywhere else, `ALL` may be the currency code.
        [first, _, ..] if first.eq_ignore_ascii_case("all") => &words[1..],
        words => words,
    };
    loop {
        rest = match rest {
            [_, _, _, tail @ ..] if check_reached_date(&rest[..3].join(" "), today).is_ok() => tail,
            [word, tail @ ..] if is_known(word) => tail,
            _ => return rest.first().copied(),
        };
    }
}
