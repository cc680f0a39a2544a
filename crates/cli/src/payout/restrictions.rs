//! Finds a statement against paying in the parts of a file that a payout does not read: titles and remarks.
//!
//! The control total covers a wrong row or scale. It cannot cover a whole file that has another currency, is not
//! approved, or is due later.

use jiff::civil::Date;
use mesa_api::AssetInfo;

use super::cell::is_unit_of;
use super::columns::{Columns, is_listed};
use super::dates::{DateOrder, check_reached_date, is_future_date, parse_first_month};
use super::sheet::SheetOptions;

const RESTRICTING_WORDS: &str = "draft cancelled canceled void rejected pending paid hold stop skip debit debits entwurf storniert \
    brouillon annulé cent cents pence thousand thousands tausend million millions";
const RESTRICTING_PHRASES: &str = "not pay,don't pay,not approved,approval,on hold,already paid,been paid,was paid,\
    paid by,paid on,paid in,duplicate,credit note";
/// ISO 4217.
const CURRENCY_CODES: &str = "AED AFN ALL AMD AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP BYN \
    BZD CAD CDF CHF CLP CNY COP CRC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD \
    HNL HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA \
    MKD MMK MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RON RSD RUB RWF \
    SAR SBD SCR SDG SEK SGD SHP SLE SOS SRD SSP STN SVC SYP SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD UYU UZS VES \
    VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG";
const WORD_PUNCTUATION: [char; 14] = ['#', ',', ';', ':', '.', '!', '(', ')', '[', ']', '-', '–', '—', '"'];
/// A month without a year is a coming one if it is at most this far ahead.
const MAX_FUTURE_MONTHS: i8 = 5;

/// What a text must not contradict.
pub struct PaymentTerms<'a> {
    known_assets: &'a [AssetInfo],
    paid_assets: &'a [&'a AssetInfo],
    today: Date,
    date_order: DateOrder,
}

fn find_phrase(text: &str) -> Option<&'static str> {
    let text = text.to_lowercase();
    RESTRICTING_PHRASES.split(',').find(|phrase| text.contains(phrase))
}

impl<'a> PaymentTerms<'a> {
    pub fn new(paid_assets: &'a [&'a AssetInfo], columns: &Columns, options: &SheetOptions<'a>) -> Self {
        Self {
            known_assets: &options.catalog.assets,
            paid_assets,
            today: options.today,
            date_order: columns.date_order,
        }
    }

    fn is_restricting_word(&self, word: &str) -> bool {
        let is_sign = matches!(Vec::from_iter(word.chars())[..], ['$' | '¢'..='¥' | '\u{20a0}'..='\u{20c0}']);
        let is_unit = is_sign
            || is_listed(CURRENCY_CODES, word)
            || self.known_assets.iter().any(|asset| asset.symbol == word);
        is_unit && !self.paid_assets.iter().all(|asset| is_unit_of(word, asset))
            || is_listed(RESTRICTING_WORDS, &word.to_lowercase())
            || is_future_date(word, self.today, self.date_order)
    }

    /// Returns the part of a cell that speaks against paying its row. A word within a longer remark does not.
    pub fn find_cell_restriction<'t>(&self, cell: &'t str) -> Option<&'t str> {
        find_phrase(cell).or((!cell.is_empty() && self.is_restricting_word(cell)).then_some(cell))
    }

    /// Returns the part of a title, a comment or a footer that speaks against paying the file.
    pub fn find_title_restriction(&self, text: &str) -> Option<String> {
        let words = text.split_whitespace().map(|word| word.trim_matches(WORD_PUNCTUATION));
        let words = Vec::from_iter(words.filter(|word| !word.is_empty()));
        let parse_year = |word: &&str| word.parse::<i16>().ok().filter(|year| (2000..2100).contains(year));
        let is_future_month = |month: i8| match words.iter().filter_map(parse_year).max() {
            Some(year) => (year, month) > (self.today.year(), self.today.month()),
            None => (1..=MAX_FUTURE_MONTHS).contains(&(month - self.today.month()).rem_euclid(12)),
        };
        let is_restriction = |(index, word): &(usize, &&str)| {
            let follows_in = *index > 0 && words[index - 1].eq_ignore_ascii_case("in");
            let ends_period =
                words[..*index].iter().rfind(|word| !word.eq_ignore_ascii_case("to")).is_some_and(|start| {
                    check_reached_date(start, self.today, self.date_order).is_ok()
                        && is_future_date(word, self.today, self.date_order)
                });
            // In a title, `ALL` is more often the English word.
            (follows_in || **word != "ALL") && !ends_period && self.is_restricting_word(word)
                || follows_in && word.ends_with("000")
                || parse_year(word).is_some_and(|year| year > self.today.year())
                || parse_first_month(word).is_some_and(is_future_month)
        };
        let mut dates = words.windows(3).map(|words| words.join(" "));
        let word = words.iter().enumerate().find(is_restriction).map(|(_, word)| *word);
        let date = dates.find(|date| is_future_date(date, self.today, self.date_order));
        find_phrase(text).or(word).map(str::to_owned).or(date)
    }
}
