//! Finds payments that are equal, or that differ only as a spreadsheet rewrites a reference.

use std::collections::HashMap;

use icu_normalizer::ComposingNormalizerBorrowed;
use jiff::ToSpan;
use mesa_types::{AssetId, WalletId};

use super::sheet::Payment;

/// A spreadsheet replaces further digits of a number with zeros.
const MAX_NUMBER_DIGITS: usize = 15;
/// Programs print a double with up to this many digits.
const MAX_DOUBLE_DIGITS: usize = 17;
/// The day counts since 1899-12-30 by which a spreadsheet stores the dates from 2000 to 2099.
const DATE_SERIALS: std::ops::Range<i64> = 36_526..73_051;
const MONTH_NAMES: &str =
    "january february march april may june july august september october november december";

#[derive(Clone, PartialEq, Eq, Hash)]
enum Key {
    /// Every reference has this key, and an empty one looks it up, because a list may lose its reference column.
    Any,
    Text(String),
    /// The text without the characters that a legacy encoding replaces.
    AsciiText(String),
    Number(String),
    /// The day, the month and the two-digit year, sorted, because their order depends on the locale.
    Date(Vec<u32>),
}

/// Two references match if they share a key, unless both have the same format for it: the key omits information, and
/// only a change of the format can have lost that.
type Reading = (Key, Option<String>);

/// Replaces Latin letters and common punctuation with ASCII. Other scripts remain, because their transliteration merges
/// distinct letters and words.
fn remove_latin_accents(text: &str) -> String {
    let (mut result, mut is_latin) = (String::new(), false);
    for character in text.chars() {
        is_latin = match character {
            // A combining mark belongs to the preceding letter.
            '\u{300}'..='\u{36f}' => is_latin,
            // The Latin blocks, punctuation, currency signs, ligatures and full-width ASCII.
            ..='\u{2ff}'
            | '\u{1e00}'..='\u{1eff}'
            | '\u{2000}'..='\u{206f}'
            | '\u{20a0}'..='\u{20cf}'
            | '\u{fb00}'..='\u{fb06}'
            | '\u{ff01}'..='\u{ff5e}' => true,
            _ => false,
        };
        match deunicode::deunicode_char(character).filter(|_| is_latin && !character.is_ascii()) {
            Some(replacement) => result.push_str(replacement),
            None => result.push(character),
        }
    }
    result
}

fn list_text_readings(text: &str) -> Vec<Reading> {
    let normalize = |text: &str| {
        let text = Vec::from_iter(text.to_lowercase().split_whitespace()).join(" ");
        ComposingNormalizerBorrowed::new_nfc().normalize(&text).into_owned()
    };
    let mut readings = vec![(Key::Text(normalize(text)), None)];
    // An export or an editor may drop the accents.
    if !text.is_ascii() {
        readings.push((Key::Text(normalize(&remove_latin_accents(text))), None));
    }
    let (bytes, _, has_errors) = encoding_rs::WINDOWS_1252.encode(text);
    if let Some(original) = str::from_utf8(&bytes).ok().filter(|_| !has_errors && !text.is_ascii()) {
        readings.push((Key::Text(normalize(original)), None));
    }
    let is_replaceable = |character: char| character == '?' || !character.is_ascii();
    if text.contains(is_replaceable) {
        let format = (!text.contains(['?', char::REPLACEMENT_CHARACTER])).then(String::new);
        readings.push((Key::AsciiText(normalize(&text.replace(is_replaceable, ""))), format));
    }
    readings
}

/// Lists what remains of `digits` in a program that keeps 15 of them, or stores them as a double.
fn list_roundings(digits: &str) -> Vec<String> {
    let pad = |prefix: u64| format!("{prefix}{}", "0".repeat(digits.len() - MAX_NUMBER_DIGITS));
    let prefix: u64 = digits[..MAX_NUMBER_DIGITS].parse().expect("15 digits fit");
    let carry = u64::from(digits.as_bytes()[MAX_NUMBER_DIGITS] >= b'5');
    let double: f64 = digits.parse().expect("digits are a number");
    let mut roundings = vec![pad(prefix), pad(prefix + carry), double.to_string(), format!("{double:.0}")];
    for precision in MAX_NUMBER_DIGITS - 1..MAX_DOUBLE_DIGITS.min(digits.len()) {
        let scientific = format!("{double:.precision$e}");
        let mantissa = scientific.split('e').next().unwrap_or_default().replace('.', "");
        roundings.push(format!("{mantissa:0<0$}", digits.len()));
    }
    roundings
}

fn list_number_readings(text: &str) -> Vec<Reading> {
    let digits = text.trim_start_matches(['+', '0']);
    if digits.len() > MAX_NUMBER_DIGITS && digits.bytes().all(|byte| byte.is_ascii_digit()) {
        let build_reading = |rounded: String| {
            let format = (rounded != digits).then(String::new);
            (Key::Number(rounded), format)
        };
        return list_roundings(digits).into_iter().chain([digits.into()]).map(build_reading).collect();
    }
    let is_grouped = text.split(['.', ',', ' ']).skip(1).all(|group| group.len() == 3);
    let spellings = [Some(text.replace(',', ".")), is_grouped.then(|| text.replace(['.', ',', ' '], ""))];
    let numbers = spellings.into_iter().flatten().filter_map(|spelling| spelling.parse::<f64>().ok());
    let numbers = numbers.filter(|number| number.is_finite());
    numbers.map(|number| (Key::Number(number.to_string()), None)).collect()
}

/// Returns the numbers of a date in their order, with its format.
fn parse_date(text: &str) -> Option<(Vec<u32>, String)> {
    if let Some(serial) = text.parse::<i64>().ok().filter(|serial| DATE_SERIALS.contains(serial)) {
        let date = jiff::civil::date(1899, 12, 30) + serial.days();
        return Some((vec![date.year() as u32 % 100, date.month() as u32, date.day() as u32], "0".into()));
    }
    let parse_field = |field: &str| {
        let is_month = |name: &str| field.len() >= 3 && name.starts_with(field);
        let number =
            field.parse::<u32>().ok().filter(|number| *number < 100 || (1900..2100).contains(number));
        number
            .map(|number| number % 100)
            .or_else(|| Some(MONTH_NAMES.split(' ').position(is_month)? as u32 + 1))
    };
    let text = text.to_lowercase();
    // A time of day may follow, after a space or the T of ISO 8601.
    let date = text
        .split_once(':')
        .map_or(&*text, |(date, _)| date.trim_end_matches(char::is_numeric).trim_end_matches([' ', 't']));
    let fields = date.split(['-', '/', '.', ',', ' ']).filter(|field| !field.is_empty());
    let numbers = fields.map(parse_field).collect::<Option<Vec<_>>>()?;
    let mut format = Vec::from_iter(text.chars().map(|character| match character {
        '0'..='9' => '0',
        'a'..='z' => 'a',
        separator => separator,
    }));
    format.dedup();
    (2..=3).contains(&numbers.len()).then(|| (numbers, String::from_iter(format)))
}

fn list_date_readings(text: &str) -> Vec<Reading> {
    let Some((numbers, format)) = parse_date(text) else { return Vec::new() };
    // Within one format, only leading zeros and the century may differ.
    let ordered_key = Key::Text(format!("{format}{numbers:?}"));
    let mut readings = Vec::from_iter((!text.contains(':')).then_some((ordered_key, None)));
    // A month becomes its first day.
    let first_day = (numbers.len() == 2).then(|| [&numbers[..], &[1]].concat());
    for mut numbers in first_day.into_iter().chain([numbers]) {
        numbers.sort_unstable();
        readings.push((Key::Date(numbers), Some(format.clone())));
    }
    readings
}

fn list_readings(reference: &str) -> Vec<Reading> {
    // Exports put an apostrophe before a formula or a number, or write it as the formula `="0071"`.
    let text = reference.replace('\'', "");
    let text = text.trim();
    let text = text.strip_prefix("=\"").and_then(|text| text.strip_suffix('"')).unwrap_or(text);
    [list_text_readings(text), list_number_readings(text), list_date_readings(text)].concat()
}

/// Refuses the `cell` of the column `name` if a program has rounded it to scientific notation.
pub fn check_notation(name: &str, cell: &str) -> anyhow::Result<()> {
    // `12E3` is also a hexadecimal id.
    let has_exponent = cell.contains(['e', 'E']) && cell.trim_start_matches('+').contains(['+', '.', ',']);
    anyhow::ensure!(
        !has_exponent || cell.replace(',', ".").parse::<f64>().is_err(),
        "{name} {cell:?} is in scientific notation, which has lost digits; format the cell as text"
    );
    Ok(())
}

/// The latest item of each format.
type Bucket = Vec<(Option<String>, usize)>;

/// Maps payments to the caller's indexes.
#[derive(Default)]
pub struct PaymentIndex(HashMap<(WalletId, AssetId, u64, Key), Bucket>);

impl PaymentIndex {
    pub fn insert_payment(&mut self, payment: &Payment, index: usize) {
        for (key, format) in list_readings(&payment.reference).into_iter().chain([(Key::Any, None)]) {
            let bucket = self.0.entry((payment.wallet, payment.asset, payment.amount, key)).or_default();
            bucket.retain(|item| item.0 != format);
            bucket.push((format, index));
        }
    }

    /// Returns the index of a payment that matches `row`: the highest, if they were inserted in ascending order.
    pub fn find_match(&self, row: &Payment) -> Option<usize> {
        let readings =
            if row.reference.is_empty() { vec![(Key::Any, None)] } else { list_readings(&row.reference) };
        let matches = readings.into_iter().filter_map(|(key, format)| {
            let bucket = self.0.get(&(row.wallet, row.asset, row.amount, key))?;
            bucket.iter().rfind(|item| format.is_none() || item.0 != format).map(|item| item.1)
        });
        matches.max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_match(paid: &str, row: &str) -> bool {
        let build_payment = |reference: &str| Payment {
            wallet: WalletId(2),
            asset: AssetId(1),
            amount: 5,
            reference: reference.into(),
        };
        let mut index = PaymentIndex::default();
        index.insert_payment(&build_payment(paid), 0);
        assert_eq!(index.find_match(&Payment { amount: 6, ..build_payment(row) }), None);
        index.find_match(&build_payment(row)).is_some()
    }

    #[test]
    fn rewritten_references_match_in_both_directions() {
        for spellings in [
            &["0071", "71", "71.0", "71,00", "'0071", "+71", "=\"0071\""][..],
            &["1234567", "1,234,567", "1 234 567"],
            &["12E3", "12000"],
            &["1234567890123456789", "1234567890123450000"],
            &["1134567890123456789", "1134567890123456800", "1.1345678901234568e+18"],
            &["1134567890123456789", "1134567890123456768"],
            &["1134567890123456789", "1134567890123460000"],
            &["1134567890123456789", "1134567890123457000"],
            &["001234567890123456789", "1234567890123456789"],
            &["Gebühr 7", "Geb?hr 7", "GebÃ¼hr 7", "Geb\u{fffd}hr 7"],
            &["Gebühr März", "Gebuhr Marz", "Gebühr Marz", "GEBUHR MARZ"],
            &["Płace styczeń", "Place styczen"],
            &["Café 7", "Cafe\u{301} 7", "Cafe 7"],
            &["Tiền nhà – 王宇", "Tien nha - 王宇"],
            &["급여 7", "\u{1100}\u{1173}\u{11b8}\u{110b}\u{1167} 7"],
            &["ボーナス", "ホ\u{3099}ーナス"],
            &["Счёт за май", "Сче\u{308}т за маи\u{306}", "СЧЕ\u{308}Т ЗА МАЙ"],
            &["Μισθός", "Μισθο\u{301}ς"],
            &["أجر", "\u{627}\u{654}\u{62c}\u{631}"],
            &["Café май", "Cafe\u{301} маи\u{306}", "Cafe маи\u{306}"],
            &["INV 7", "inv  7", "INV\u{a0}7"],
            &["=A1", "'=A1"],
            &["2027-01-31", "31.01.2027", "1/31/27", "01/31/2027", "Jan 31, 2027", "31-Jan-27", "46418"],
            &["2027-10-31", "2027-10-31 00:00:00", "2027-10-31T00:00:00", "31 Oct 2027 0:00"],
            &["January 2027", "Jan-27", "2027-01", "01.01.2027"],
        ] {
            for (paid, row) in spellings.iter().flat_map(|paid| spellings.iter().map(move |row| (paid, row)))
            {
                assert!(is_match(paid, row), "{paid:?} and {row:?}");
            }
        }
        assert!(is_match("INV-7", ""));
    }

    #[test]
    fn references_of_a_recurring_payout_differ() {
        for (paid, row) in [
            ("January salary", "February salary"),
            ("January 2027", "February 2027"),
            ("Зарплата январь", "Зарплата март"),
            ("Płace styczeń", "Place luty"),
            ("一月工资", "二月工资"),
            ("学费 王宇", "学费 王雨"),
            ("王宇", "Wang Yu"),
            ("Счёт И-7", "Счёт Й-7"),
            ("Счёт И-7", "Счёт И\u{306}-7"),
            ("カス", "カ\u{3099}ス"),
            ("그", "\u{1100}\u{1173}\u{11b8}"),
            ("Дом 7", "Dom 7"),
            ("Τιμολόγιο Ο7", "Τιμολόγιο Ω7"),
            ("ห้อง ข", "ห้อง ค"),
            ("דירה ט", "דירה ת"),
            ("شقة س", "شقة ص"),
            ("Rent 2027-1-11", "Rent 2027-11-1"),
            ("2027-01-08", "2027-08-01"),
            ("1/11/2027", "11/1/2027"),
            ("2027-01", "2027-02"),
            ("1.11", "11.1"),
            ("0071", "0710"),
            ("202701000000000001", "202701000000000002"),
            ("1134567890123456789", "1134567890123456790"),
            ("", "INV-7"),
        ] {
            assert!(!is_match(paid, row), "{paid:?} and {row:?}");
        }
    }
}
