//! Compares a validator's API answers with the auditor's state and receipts (`docs/guard.md`).
//!
//! A [`Feed`] receives the auditor's result for each block. The [`Checker`] picks receipts of every kind from the
//! confirmed ones, requests everything that the API says about them, and compares the JSON with what it derives itself.
//!
//! The expected side uses only `mesa-auditor`. `mesa-api` supplies method names and the clients' decoder, which is
//! under test too. An answer is compared only at the height that it names, and only with what is known at that height.
#![forbid(unsafe_code)]

mod block;
mod budget;
mod checker;
mod checks;
mod clock;
mod expected;
mod feed;
mod kinds;
mod messages;
mod session;
mod targets;
mod verdict;
mod window;

pub use checker::Checker;
pub use feed::{Counters, Feed, Source};
pub use session::Connection;
pub use verdict::Mismatch;
