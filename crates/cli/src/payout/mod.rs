//! The parts of `mesa payout`: reading the CSV file, the ledger search that prevents a second payment, and the results.

mod cell;
pub mod earlier_payments;
mod misreads;
pub mod results;
pub mod sheet;

pub use cell::DecimalSeparator;
