//! Selects between text and JSON results. Results go to stdout; progress goes to stderr.

use std::io::Write;

use crate::wallet::format::is_terminal_control;

/// The format of a command's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputFormat {
    /// Text for people.
    Text,
    /// One JSON value on one line.
    Json,
}

/// JSON requires escapes only for some of the characters that a terminal interprets.
pub fn escape_json(json: &str) -> String {
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        match is_terminal_control(character) {
            true => escaped += &format!("\\u{:04x}", u32::from(character)),
            false => escaped.push(character),
        }
    }
    escaped
}

/// Writes a line to the standard error, and ignores a failure, such as that of a full disk. A report whose loss must stop
/// the command uses `eprintln!`, which panics.
pub fn print_diagnostic(message: impl std::fmt::Display) {
    writeln!(std::io::stderr(), "{message}").ok();
}

impl OutputFormat {
    /// Prints `value` as JSON, or the result of `format_text`.
    pub fn print_result(
        self,
        value: &impl serde::Serialize,
        format_text: impl FnOnce() -> String,
    ) -> anyhow::Result<()> {
        let text = match self {
            Self::Text => format_text(),
            Self::Json => escape_json(&serde_json::to_string(value)?),
        };
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }
}
