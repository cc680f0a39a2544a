//! Reads a date as spreadsheets write it, to decide whether it has been reached.

use anyhow::ensure;
use jiff::Timestamp;
use jiff::civil::Date;
use jiff::tz::TimeZone;

/// A two-digit year is in this century.
const DATE_FORMATS: [&str; 15] = [
    "%Y-%m-%d",
    "%Y/%m/%d",
    "%Y%m%d",
    "%d.%m.%Y",
    "%d/%m/%Y",
    "%m/%d/%Y",
    "%d-%m-%Y",
    "%m-%d-%Y",
    "%d-%b-%Y",
    "%d %b %Y",
    "%d %B %Y",
    "%b %d, %Y",
    "%B %d, %Y",
    "%b %d %Y",
    "%B %d %Y",
];

/// How a file writes dates such as `05/01/2027`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DateOrder {
    DayFirst,
    MonthFirst,
    Unknown,
}

impl DateOrder {
    /// Returns the only order in which all of `dates` are valid, if there is one.
    pub fn infer_from_dates(dates: impl Iterator<Item = String>) -> Self {
        let (mut has_day_first, mut has_month_first) = (false, false);
        for date in dates {
            // After two digits of a year, the order is unknown too.
            if let [first, second, year] = Vec::from_iter(date.splitn(3, ['/', '-']))[..]
                && year.bytes().take_while(u8::is_ascii_digit).count()
                    >= if date.contains('/') { 2 } else { 4 }
                && let (Ok(first @ 1..=31), Ok(second @ 1..=31)) = (first.parse::<u8>(), second.parse::<u8>())
            {
                has_day_first |= first > 12;
                has_month_first |= second > 12;
            }
        }
        match (has_day_first, has_month_first) {
            (true, false) => Self::DayFirst,
            (false, true) => Self::MonthFirst,
            _ => Self::Unknown,
        }
    }

    fn list_readings(self, text: &str) -> Vec<Date> {
        let is_excluded = |format: &str| match self {
            Self::DayFirst => format.starts_with("%m"),
            Self::MonthFirst => format.starts_with("%d/%m") || format.starts_with("%d-%m"),
            Self::Unknown => false,
        };
        let formats = DATE_FORMATS.iter().filter(|format| !is_excluded(format));
        formats.filter_map(|format| parse_date(format, text)).collect()
    }
}

fn parse_date(format: &str, text: &str) -> Option<Date> {
    let date = Date::strptime(format, text).ok()?;
    match date.year() {
        year @ 0..100 => date.with().year(2000 + year).build().ok(),
        2000.. => Some(date),
        _ => None,
    }
}

/// Returns the first month of the period that `word` names, such as `March`, `Mar` or `Q2`.
pub fn parse_first_month(word: &str) -> Option<i8> {
    match word.as_bytes() {
        [b'Q' | b'q', quarter @ b'1'..=b'4'] => Some((quarter - b'1') as i8 * 3 + 1),
        _ => ["%B", "%b"].iter().find_map(|format| jiff::fmt::strtime::parse(format, word).ok()?.month()),
    }
}

/// Whether `text` is a time of day such as `18:30` or `18:30:00.000`.
fn is_time(text: &str) -> bool {
    text.contains(':') && text.bytes().all(|byte| byte.is_ascii_digit() || b":.".contains(&byte))
}

/// Whether `text` is a date, other than a plain number, of which every reading is after `today`.
pub fn is_future_date(text: &str, today: Date, order: DateOrder) -> bool {
    let has_date_form =
        text.bytes().filter(u8::is_ascii_digit).count() >= 3 && text.contains(['-', '/', '.', ' ']);
    has_date_form && order.list_readings(text).into_iter().min().is_some_and(|date| date > today)
}

/// Fails unless every reading of `text` is `today` or earlier. A time of day other than midnight needs an earlier day.
pub fn check_reached_date(text: &str, today: Date, order: DateOrder) -> anyhow::Result<()> {
    // An ISO date has one reading, and each format that fails allocates an error.
    if text.len() == 10 && text.parse().is_ok_and(|date: Date| date.year() >= 2000 && date <= today) {
        return Ok(());
    }
    if let Ok(timestamp) = text.replace(" UTC", "Z").parse::<Timestamp>() {
        return check_reached_date(&TimeZone::system().to_datetime(timestamp).to_string(), today, order);
    }
    let text = &text.replace(" 12:00:00 AM", "").replace(" 12:00 AM", "");
    let parts = text.trim_end_matches(" AM").trim_end_matches(" PM").rsplit_once([' ', 'T']);
    let parts = parts.filter(|(_, time)| is_time(time));
    let (date_text, time) = parts.unwrap_or((text, ""));
    // A spreadsheet's serial number, such as 46400, has a false reading without separators.
    let is_serial_number = date_text.len() != 8 && date_text.bytes().all(|byte| byte.is_ascii_digit());
    ensure!(
        date_text.is_empty() || !is_serial_number,
        "expected a date such as {today}, not a spreadsheet's day number, whose origin differs between programs"
    );
    let dates = order.list_readings(date_text);
    ensure!(!dates.is_empty(), "expected a date such as {today}");
    let is_midnight = !time.contains(|digit| ('1'..='9').contains(&digit));
    let reached_count = dates.iter().filter(|date| **date < today || **date == today && is_midnight).count();
    ensure!(reached_count > 0, "expected {today} or earlier, because a payout pays now");
    ensure!(
        reached_count == dates.len(),
        "which is ambiguous and may be after {today}; write it as YYYY-MM-DD"
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn date_is_reached_only_if_every_reading_is() {
        let today = jiff::civil::date(2027, 3, 15);
        let reached = "2027-03-15;2027/3/1;20270315;15.03.2027;04.03.27;15/03/2027;3/15/27;02/03/2027;15-Mar-27;\
                       15 March 2027;Mar 15, 2027;2027-03-15 00:00:00;2027-03-14T18:30:00;2027-03-13T18:30:00Z;\
                       3/15/2027 12:00:00 AM;3/14/2027 6:30 PM;2027-03-12 10:00:00+01;2027-03-12 10:00:00 UTC";
        for text in reached.split(';') {
            assert!(check_reached_date(text, today, DateOrder::Unknown).is_ok(), "{text}");
        }
        for (texts, expected) in [
            ("2027-03-16;16.03.2027;31/01/99;20990131;1 Apr 2027;2027-03-15 18:00", "or earlier"),
            ("3/15/2027 12:00 PM;2027-03-17T00:00:00+01:00", "or earlier"),
            ("04/03/2027;27-04-01", "ambiguous"),
            (";tomorrow;46400;200199;01022099;2027-02-30;2027-03-01 or later", "expected a date"),
        ] {
            for text in texts.split(';') {
                let error = check_reached_date(text, today, DateOrder::Unknown).expect_err(text).to_string();
                assert!(error.contains(expected), "{text}: {error}");
            }
        }
    }
}
