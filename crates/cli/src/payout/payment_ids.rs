//! Stores a row's `payment_id` at the end of its reference, so that the ledger alone shows which ids are paid.

use std::collections::HashMap;

use anyhow::{Context, ensure};

use super::references::check_notation;
use super::sheet::Row;
use crate::wallet::arguments::parse_reference;
use crate::wallet::journal::RowKey;

const ID_PREFIX: &str = "id=";

/// Returns the ledger's reference for a row with `reference` and `payment_id`.
pub fn append_payment_id(reference: &str, payment_id: &str) -> anyhow::Result<String> {
    ensure!(!payment_id.is_empty(), "payment_id is empty, expected one in every row");
    ensure!(
        !payment_id.contains(|character: char| character.is_whitespace() || character.is_control()),
        "payment_id is {payment_id:?}, expected no space or control character"
    );
    let text = format!("{reference} {ID_PREFIX}{payment_id}").trim_start().to_owned();
    let result = parse_reference(&text).map_err(anyhow::Error::msg);
    result.with_context(|| format!("with its payment_id, the reference is {text:?}"))?;
    Ok(text)
}

/// Reverses [`append_payment_id`], or returns `None` if `text` has no id.
pub fn split_payment_id(text: &str) -> Option<(&str, &str)> {
    let (reference, last_word) = text.rsplit_once(' ').unwrap_or(("", text));
    Some((reference, last_word.strip_prefix(ID_PREFIX)?))
}

/// Refuses a `row` whose reference or id has lost its value. It is no check of the file, because a row that an earlier
/// release has sent must remain in it.
pub fn check_identifiers(row: &RowKey) -> anyhow::Result<()> {
    let text = &row.payment.reference;
    let Some((reference, id)) = split_payment_id(text).filter(|_| row.payment_id.is_some()) else {
        return check_notation("reference", text);
    };
    // Such as `#REF!`, `#NAME?`, `#N/A` and `####`, but not the order number `#1001`.
    let is_error_value = id.strip_prefix('#').is_some_and(|name| {
        name.ends_with(['!', '?']) || name.contains(['/', '#']) && !name.contains(char::is_numeric)
    });
    ensure!(!is_error_value, "payment_id {id:?} is a spreadsheet's error value; fill in the row's id");
    check_notation("reference", reference).and(check_notation("payment_id", id))
}

/// Returns an error for each of `rows` that has the id of an earlier one.
pub fn find_repeated_ids(rows: &[Row]) -> Vec<(u64, String)> {
    let mut first_lines = HashMap::new();
    let ids = rows.iter().filter_map(|row| Some((row.line, row.payment_id.as_ref()?)));
    Vec::from_iter(ids.filter_map(|(line, payment_id)| {
        let first_line = *first_lines.entry(payment_id).or_insert(line);
        (first_line != line)
            .then(|| (line, format!("payment_id {payment_id:?} is also on line {first_line}")))
    }))
}
