//! Compares a validator's API answers with the auditor's state and receipts (`docs/guard.md`).
//!
//! A [`Feed`] receives the auditor's result for each block. The server has the [`Reference`] check every outcome and
//! balance before it sends them. The [`Checker`] samples the other answers: it picks confirmed receipts of every kind,
//! requests what the API says about them, and compares the JSON with what it derives itself.
//!
//! The expected side uses only `mesa-auditor`. `mesa-api` and `mesa-types` supply the types of the checked answers.
//! An answer is compared only at the height that it names, and only with what is known at that height.
#![forbid(unsafe_code)]

mod block;
mod budget;
mod checker;
mod checks;
mod clock;
mod endings;
mod expected;
mod extensions;
mod feed;
mod hold_copy;
mod kinds;
mod messages;
mod order_updates;
mod parts;
mod payments;
mod postings;
mod record_sums;
mod records;
mod reference;
mod session;
mod targets;
mod tokens;
#[cfg(test)]
mod vector_tests;
mod verdict;
mod window;

pub use budget::get_thread_cpu_time;
pub use checker::Checker;
pub use clock::Clock;
pub use endings::{AuditedStatus, Execution, Submission, VerifiedGroups, VerifiedReceipts};
pub use extensions::AuditedPosition;
pub use feed::{Counters, Feed, Source};
pub use payments::AuditedPayment;
pub use postings::AuditedOwner;
pub use record_sums::{LoadedSums, RecordSource};
pub use reference::{AuditedSeat, MismatchHandler, Reference};
pub use session::Connection;
pub use verdict::{Mismatch, format_subject};
