//! The options that name a column or a line as ignorable.
//!
//! They name it by its text and not by its position, so that a script cannot ignore another one in a later file.

/// Replaces each run of white space and control characters with a space, so that `text` can be typed.
fn normalize_text(text: &str) -> String {
    let words = text.split(|character: char| character.is_whitespace() || character.is_control());
    Vec::from_iter(words.filter(|word| !word.is_empty())).join(" ")
}

/// Whether one of an option's `values` names `text`, in any letter case.
pub fn contains_text(values: &[String], text: &str) -> bool {
    values.iter().any(|value| normalize_text(value).to_lowercase() == normalize_text(text).to_lowercase())
}

/// Formats `option` with the value `text` for a POSIX shell.
pub fn format_option(option: &str, text: &str) -> String {
    format!("--{option}='{}'", normalize_text(text).replace('\'', r"'\''"))
}
