//! Reads a date as spreadsheets write it, to decide whether it has been reached.

use anyhow::ensure;
use jiff::civil::Date;

/// A two-digit year is in this century.
const DATE_FORMATS: [&str; 13] = [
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
];

fn parse_date(format: &str, text: &str) -> Option<Date> {
    let date = Date::strptime(format, text).ok()?;
    match date.year() {
        year @ 0..100 => date.with().year(2000 + year).build().ok(),
        2000.. => Some(date),
        _ => None,
    }
}

/// Whether `text` is a time of day such as `18:30` or `18:30:00.000`.
pub fn is_time(text: &str) -> bool {
    text.contains(':') && text.bytes().all(|byte| byte.is_ascii_digit() || b":.".contains(&byte))
}

/// Fails unless every reading of `text` is `today` or earlier. A time of day has no zone, so it needs an earlier day,
/// unless it is midnight.
pub fn check_reached_date(text: &str, today: Date) -> anyhow::Result<()> {
    let parts = text.trim_end_matches('Z').rsplit_once([' ', 'T']).filter(|(_, time)| is_time(time));
    let (date_text, time) = parts.unwrap_or((text, ""));
    // A spreadsheet's serial number, such as 46400, has a false reading without separators.
    let is_serial_number = date_text.len() != 8 && date_text.bytes().all(|byte| byte.is_ascii_digit());
    let dates = Vec::from_iter(DATE_FORMATS.iter().filter_map(|format| parse_date(format, date_text)));
    ensure!(!dates.is_empty() && !is_serial_number, "expected a date such as {today}");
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
                       15 March 2027;Mar 15, 2027;2027-03-15 00:00:00;2027-03-14T18:30:00Z";
        for text in reached.split(';') {
            assert!(check_reached_date(text, today).is_ok(), "{text}");
        }
        for (texts, expected) in [
            ("2027-03-16;16.03.2027;31/01/99;20990131;1 Apr 2027;2027-03-15 18:00", "or earlier"),
            ("04/03/2027;27-04-01", "ambiguous"),
            (";tomorrow;46400;200199;01022099;2027-02-30;2027-03-01 or later", "expected a date"),
        ] {
            for text in texts.split(';') {
                let error = check_reached_date(text, today).expect_err(text).to_string();
                assert!(error.contains(expected), "{text}: {error}");
            }
        }
    }
}
