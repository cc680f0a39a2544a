//! The parts of `mesa payout`: reading the CSV file, the journal that prevents a second payment, and the results.

mod cell;
pub mod journal;
pub mod results;
pub mod sheet;

pub use cell::DecimalSeparator;
