//! Parses the values of options that several commands have.

use mesa_types::Reference;

pub fn parse_reference(text: &str) -> Result<Reference, String> {
    Reference::try_from_iter(text.bytes())
        .map_err(|error| format!("reference has {} bytes, expected at most {}", error.actual, error.limit))
}

/// Parses a duration such as `30s`, `15m` or `48h`.
pub fn parse_duration(text: &str) -> Result<std::time::Duration, String> {
    let duration = text.parse::<jiff::SignedDuration>().ok().and_then(|duration| duration.try_into().ok());
    duration.ok_or_else(|| "expected a duration such as 30s, 15m or 48h".to_owned())
}
