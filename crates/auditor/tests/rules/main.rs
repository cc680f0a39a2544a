//! The specification's rules, one group per module. Codes are the numbers in its sections 4 and 5.

#[path = "../support/mod.rs"]
mod support;

mod acceptance;
mod admission;
mod authority;
mod batches;
mod capacity;
mod confirmations;
mod deadlines;
mod history;
mod markets;
mod payment_ids;
mod payments;
mod pipeline;
mod queries;
mod sequences;
mod signatures;
mod snapshots;
mod validator_changes;
mod version_2;
mod version_3;
mod version_4;
mod version_5;
mod version_6;
mod version_7_encoding;
