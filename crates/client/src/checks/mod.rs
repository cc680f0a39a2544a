//! Checks each answer against its request and against itself. These checks detect a defect between the executors
//! and the caller; only a proof detects a Byzantine validator whose answers are consistent.

#[cfg(test)]
mod decoding_tests;
mod receipts;
mod responses;
mod sequences;

pub(crate) use receipts::check_record;
pub(crate) use responses::{check_book, check_notification, check_response};
pub(crate) use sequences::{SentSequences, SentTransaction, peek_envelope, peek_transaction};

use crate::ClientError;

/// Returns [`ClientError::InvalidResponse`] with the formatted message unless the condition holds.
macro_rules! require {
    ($condition:expr, $($message:tt)+) => {{
        let holds: bool = $condition;
        if !holds {
            return Err($crate::ClientError::InvalidResponse(format!($($message)+)));
        }
    }};
}
pub(crate) use require;

pub(crate) fn require_equal<T: PartialEq + std::fmt::Debug>(
    subject: &str,
    actual: T,
    expected: T,
) -> Result<(), ClientError> {
    require!(actual == expected, "{subject} is {actual:?}, expected {expected:?}");
    Ok(())
}
