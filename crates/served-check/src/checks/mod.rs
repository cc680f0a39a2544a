//! The requests for each part of the API, and their expected answers.
//!
//! The session has already compared every record in an answer with the receipt at its position, so a check only has
//! to name the positions that it expects.

pub(crate) mod blocks;
pub(crate) mod genesis_balances;
pub(crate) mod history;
pub(crate) mod lookups;
pub(crate) mod payments;
pub(crate) mod postings;
pub(crate) mod proofs;
pub(crate) mod state;
pub(crate) mod subscriptions;
pub(crate) mod transactions;
