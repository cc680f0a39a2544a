//! Converts between decimal text and minor units, exactly.

use anyhow::{Context, bail, ensure};

/// Whether the separator between `whole` and `fraction` may also group thousands, as in 1.500.
pub fn is_separator_ambiguous(whole: &str, fraction: &str) -> bool {
    fraction.len() == 3 && (1..=3).contains(&whole.len()) && !whole.starts_with('0')
}

/// Parses an amount that a user typed, and refuses one that has two readings.
pub fn parse_amount(text: &str, decimals: u8) -> anyhow::Result<u64> {
    let minor_units = parse_decimal(text, decimals)?;
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    ensure!(
        !is_separator_ambiguous(whole, fraction),
        "amount {text} is ambiguous: '.' may mark decimals or thousands; write {text}0 or {whole}{fraction}"
    );
    Ok(minor_units)
}

/// Parses digits with an optional decimal point. Nothing is rounded.
pub fn parse_decimal(text: &str, decimals: u8) -> anyhow::Result<u64> {
    let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
    let digits = || whole.bytes().chain(fraction.bytes());
    if digits().next().is_none() || !digits().all(|digit| digit.is_ascii_digit()) {
        bail!("amount is {text:?}, expected digits with an optional decimal point, such as 1234.50");
    }
    let (fraction, decimals) = (fraction.trim_end_matches('0'), usize::from(decimals));
    ensure!(
        fraction.len() <= decimals,
        "amount {text} has {} decimals, expected at most {decimals}",
        fraction.len()
    );
    format!("0{whole}{fraction:0<decimals$}").parse().ok().with_context(|| {
        format!("amount is {text}, expected at most {}", format_amount(u64::MAX, decimals as u8))
    })
}

/// Formats minor units with exactly `decimals` decimals.
pub fn format_amount(minor_units: impl Into<i128>, decimals: u8) -> String {
    let (minor_units, width): (i128, _) = (minor_units.into(), usize::from(decimals));
    let mut text = format!("{:0>width$}", minor_units.unsigned_abs(), width = width + 1);
    if width > 0 {
        text.insert(text.len() - width, '.');
    }
    if minor_units < 0 {
        text.insert(0, '-');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn amounts_convert_exactly() {
        let cases = [
            ("12.5", 2, 1250),
            (".05", 2, 5),
            ("7", 0, 7),
            ("0.125", 3, 125),
            ("1.2340", 3, 1234),
            ("1234.500", 3, 1_234_500),
            ("7.00", 0, 7),
            ("18.446744073709551615", 18, u64::MAX),
        ];
        for (text, decimals, expected) in cases {
            assert_eq!(parse_amount(text, decimals).unwrap(), expected);
            assert_eq!(parse_decimal(&format_amount(expected, decimals), decimals).unwrap(), expected);
        }
        assert_eq!(format_amount(-5, 2), "-0.05");
    }

    #[test]
    fn amounts_of_every_length_survive_a_round_trip() {
        let powers = (0..20).map(|exponent| 10u64.pow(exponent));
        for amount in powers.flat_map(|power| [power - 1, power, power + 1, u64::MAX / power]) {
            for decimals in 0..=18 {
                let text = format_amount(amount, decimals);
                let (whole, fraction) = text.split_once('.').unwrap_or((&text, ""));
                assert_eq!(
                    (format!("{whole}{fraction}").parse(), fraction.len()),
                    (Ok(amount), decimals.into())
                );
                assert_eq!(parse_decimal(&text, decimals).unwrap(), amount);
            }
        }
    }

    #[test]
    fn amount_with_two_readings_is_refused() {
        for (text, decimals) in [("1.000", 0), ("1.500", 2), ("250.125", 3)] {
            assert!(parse_amount(text, decimals).unwrap_err().to_string().contains("ambiguous"), "{text}");
        }
    }

    #[test]
    fn inexact_and_malformed_amounts_are_refused() {
        for text in ["", ".", "-1", "+1", "1,5", "1e3", "1.2.3", "0.001", "184467440737095516.16"] {
            assert!(parse_amount(text, 2).is_err(), "{text:?}");
        }
    }
}
