//! Selects between text and JSON results. Results go to stdout; progress goes to stderr.

use std::io::Write;

/// The format of a command's result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum OutputFormat {
    /// Text for people.
    Text,
    /// One JSON value on one line.
    Json,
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
            Self::Json => serde_json::to_string(value)?,
        };
        Ok(writeln!(std::io::stdout(), "{text}")?)
    }
}
