//! Reads an amount as a spreadsheet displays it, and refuses one that has two readings.

use anyhow::{bail, ensure};
use mesa_api::AssetInfo;

use crate::wallet::amount::{is_separator_ambiguous, parse_decimal};

const CURRENCY_SIGNS: [(&str, &str); 5] =
    [("USD", "$"), ("EUR", "€"), ("GBP", "£"), ("JPY", "¥"), ("INR", "₹")];
/// The other currencies that a title may name by `$`.
const DOLLAR_CODES: [&str; 7] = ["AUD", "CAD", "HKD", "MXN", "NZD", "SGD", "TWD"];
/// The characters besides `.` and `,` that locales use to group thousands.
const GROUP_SEPARATORS: [char; 6] = [' ', '\u{a0}', '\u{202f}', '\u{2009}', '\'', '’'];

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum DecimalSeparator {
    /// 1,234.50
    Point,
    /// 1.234,50
    Comma,
}

/// Whether `text` is the symbol or the sign of `asset`.
pub fn is_unit_of(text: &str, asset: &AssetInfo) -> bool {
    let symbol = asset.symbol.as_str();
    text.eq_ignore_ascii_case(symbol)
        || CURRENCY_SIGNS.contains(&(symbol, text))
        || text == "$" && DOLLAR_CODES.contains(&symbol)
}

/// Removes the asset's own symbol or sign. Another currency's stays and is refused as a stray character.
fn strip_unit<'a>(text: &'a str, symbol: &str) -> &'a str {
    let sign = CURRENCY_SIGNS.iter().find(|entry| entry.0 == symbol).map(|entry| entry.1);
    // A symbol may begin or end with a digit, which must not be taken from the number.
    let is_delimited = !symbol.starts_with(char::is_numeric) && !symbol.ends_with(char::is_numeric);
    let mut units = sign.into_iter().chain(is_delimited.then_some(symbol));
    units.find_map(|unit| text.strip_prefix(unit).or(text.strip_suffix(unit))).unwrap_or(text).trim()
}

pub fn infer_decimal_separator(number: &str) -> anyhow::Result<char> {
    let Some(index) = number.rfind(['.', ',']) else { return Ok('.') };
    let (whole, last, fraction) =
        (&number[..index], char::from(number.as_bytes()[index]), &number[index + 1..]);
    if whole.contains(last) {
        return Ok(if last == '.' { ',' } else { '.' });
    }
    ensure!(
        !is_separator_ambiguous(whole, fraction),
        "amount {number} is ambiguous: {last:?} may mark decimals or thousands; set --decimal-separator point or comma"
    );
    Ok(last)
}

/// Converts the text of a cell to minor units of `asset`.
pub fn parse_cell_amount(
    text: &str,
    asset: &AssetInfo,
    separator: Option<DecimalSeparator>,
) -> anyhow::Result<u64> {
    let uppercase = text.to_uppercase();
    let number = strip_unit(uppercase.trim_start_matches('+'), &asset.symbol);
    ensure!(!number.is_empty(), "amount is empty");
    ensure!(
        !number.contains(['-', '−', '(']) || number.contains('E'),
        "amount is {text:?}, expected a positive number"
    );
    let is_separator = |character| matches!(character, '.' | ',') || GROUP_SEPARATORS.contains(&character);
    if let Some(stray) =
        number.chars().find(|character| !character.is_ascii_digit() && !is_separator(*character))
    {
        if stray == 'E' && number.contains(['+', '-']) {
            bail!(
                "amount {text:?} is in scientific notation, which may have lost digits; format the cell as a number"
            );
        }
        bail!("amount is {text:?}, expected a number in {}", asset.symbol);
    }
    let decimal_separator = match separator {
        Some(DecimalSeparator::Point) => '.',
        Some(DecimalSeparator::Comma) => ',',
        None => infer_decimal_separator(number)?,
    };
    let (whole, fraction) = number.split_once(decimal_separator).unwrap_or((number, ""));
    let groups: Vec<_> = whole.split(is_separator).collect();
    // Groups of two occur in the Indian system: 12,34,567.
    let is_grouping_valid = match groups[..] {
        [first, ref middle @ .., last] => {
            (1..=3).contains(&first.len())
                && !first.starts_with('0')
                && last.len() == 3
                && [2, 3].iter().any(|length| middle.iter().all(|group| group.len() == *length))
        }
        _ => true,
    };
    ensure!(
        is_grouping_valid && !fraction.contains(is_separator),
        "amount {text:?} has misplaced separators, expected thousands in groups and {decimal_separator:?} before the decimals"
    );
    let amount =
        parse_decimal(format!("{}.{fraction}", groups.concat()).trim_end_matches('.'), asset.decimals)?;
    ensure!(amount > 0, "amount is {text}, expected more than 0");
    Ok(amount)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse_usd(text: &str, separator: Option<DecimalSeparator>) -> Result<u64, String> {
        let asset = AssetInfo {
            id: Default::default(),
            symbol: "USD".into(),
            decimals: 2,
            issuer: Default::default(),
            supply: 0,
            is_freezable: false,
        };
        parse_cell_amount(text, &asset, separator).map_err(|error| error.to_string())
    }

    #[test]
    fn every_locale_gives_the_same_amount() {
        for text in [
            "1234.5",
            "1234,50",
            "1,234.50",
            "1.234,50",
            "1 234,5",
            "1\u{202f}234,50",
            "1'234.50",
            "$1,234.50",
            "1234.500 usd",
            "+1234.5",
        ] {
            assert_eq!(parse_usd(text, None), Ok(123_450), "{text}");
        }
        for text in ["1,234,567", "1.234.567", "12,34,567"] {
            assert_eq!(parse_usd(text, None), Ok(123_456_700), "{text}");
        }
    }

    #[test]
    fn ambiguous_amount_needs_the_option() {
        for text in ["1,500", "1.500"] {
            assert!(parse_usd(text, None).unwrap_err().contains("ambiguous"));
        }
        assert_eq!(parse_usd("1,500", Some(DecimalSeparator::Point)), Ok(150_000));
        assert_eq!(parse_usd("1,500", Some(DecimalSeparator::Comma)), Ok(150));
        assert!(parse_usd("12,50", Some(DecimalSeparator::Point)).unwrap_err().contains("misplaced"));
        assert!(parse_usd("0.500", Some(DecimalSeparator::Comma)).unwrap_err().contains("misplaced"));
    }

    #[test]
    fn each_refusal_names_its_cause() {
        let cases = [
            ("", "empty"),
            ("0,00", "more than 0"),
            ("-5", "positive"),
            ("(5.00)", "positive"),
            ("1.23E+11", "scientific"),
            ("€5", "in USD"),
            ("5 EUR", "in USD"),
            ("0.125", "3 decimals"),
            ("1,2,3", "misplaced"),
            ("12 50", "misplaced"),
        ];
        for (text, cause) in cases {
            assert!(parse_usd(text, None).unwrap_err().contains(cause), "{text}");
        }
    }
}
