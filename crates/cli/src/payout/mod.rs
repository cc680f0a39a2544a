//! The parts of `mesa payout`: reading the CSV file, the journal and the ledger search that prevent a second payment, and the results.

mod cell;
pub mod earlier_payments;
pub mod journal;
mod misreads;
pub mod results;
pub mod sheet;

pub use cell::DecimalSeparator;
