//! The outcomes of a check, and the comparison of JSON values.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::Serialize;
use serde_json::Value;

const MAX_QUOTED_CHARACTERS: usize = 300;

/// An answer that contradicts the auditor.
#[derive(Clone, Debug, Default, Serialize, thiserror::Error)]
#[error("{subject}: {difference}")]
pub struct Mismatch {
    /// The result of [`format_subject`], or the kind of value that was refused.
    pub subject: String,
    /// The first differing field, with the actual and the expected value.
    pub difference: String,
    /// The last request, or null for a refused value.
    pub request: Value,
    /// The message that was checked.
    pub answer: String,
}

/// Returns what a wrong answer to `request` withdraws: its method, or for `subscribe` only its topic.
pub fn format_subject(request: &Value) -> String {
    let method = request["method"].as_str().unwrap_or_default();
    match request["params"]["topic"]["type"].as_str() {
        Some(topic) => format!("{method} to {topic}"),
        None => method.into(),
    }
}

/// Why a check did not pass.
#[derive(Debug)]
pub(crate) enum Failure {
    /// The server gave a retryable error or no answer, or the expected value is unknown at the answer's height.
    Inconclusive,
    Wrong(String),
}

pub(crate) type CheckResult<T = ()> = Result<T, Failure>;

/// Fails as wrong, with the formatted difference, unless the condition holds.
macro_rules! ensure_correct {
    ($condition:expr, $($difference:tt)+) => {
        if !$condition {
            return Err($crate::verdict::Failure::Wrong(format!($($difference)+)));
        }
    };
}
pub(crate) use ensure_correct;

pub(crate) fn require_known<T>(value: Option<T>) -> CheckResult<T> {
    value.ok_or(Failure::Inconclusive)
}

/// Lets the following checks run after an inconclusive one.
pub(crate) fn allow_inconclusive(result: CheckResult) -> CheckResult {
    match result {
        Err(Failure::Inconclusive) => Ok(()),
        result => result,
    }
}

pub(crate) fn describe_difference(path: &str, actual: &Value, expected: &str) -> Failure {
    let truncate = |text: &str| String::from_iter(text.chars().take(MAX_QUOTED_CHARACTERS));
    Failure::Wrong(format!("{path} is {}, expected {}", truncate(&actual.to_string()), truncate(expected)))
}

/// Compares every field of `expected`. An object may have further fields, which a later API may add.
pub(crate) fn compare_json(path: &str, actual: &Value, expected: &Value) -> CheckResult {
    match find_difference(actual, expected) {
        Some((suffix, actual, expected)) => {
            Err(describe_difference(&format!("{path}{suffix}"), actual, &expected.to_string()))
        }
        None => Ok(()),
    }
}

fn find_difference<'a>(actual: &'a Value, expected: &'a Value) -> Option<(String, &'a Value, &'a Value)> {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => fields.iter().find_map(|(name, expected)| {
            let (path, actual, expected) = find_difference(&actual[name], expected)?;
            Some((format!(".{name}{path}"), actual, expected))
        }),
        (Value::Array(actual_items), Value::Array(items)) if actual_items.len() == items.len() => {
            actual_items.iter().zip(items).enumerate().find_map(|(index, (actual, expected))| {
                let (path, actual, expected) = find_difference(actual, expected)?;
                Some((format!("[{index}]{path}"), actual, expected))
            })
        }
        _ => (actual != expected).then(|| (String::new(), actual, expected)),
    }
}

pub(crate) fn read_number(object: &Value, name: &str) -> CheckResult<u64> {
    object[name].as_u64().ok_or_else(|| describe_difference(name, &object[name], "a number"))
}

pub(crate) fn read_list<'a>(object: &'a Value, name: &str) -> CheckResult<&'a [Value]> {
    object[name]
        .as_array()
        .map(Vec::as_slice)
        .ok_or_else(|| describe_difference(name, &object[name], "a list"))
}

pub(crate) fn read_base64(object: &Value, name: &str) -> CheckResult<Vec<u8>> {
    let bytes = object[name].as_str().and_then(|text| BASE64_STANDARD.decode(text).ok());
    bytes.ok_or_else(|| describe_difference(name, &object[name], "base64"))
}

pub(crate) fn encode_base64(bytes: &[u8]) -> String {
    BASE64_STANDARD.encode(bytes)
}
