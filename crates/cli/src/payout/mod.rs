//! The parts of `mesa payout`: reading the CSV file, and the journal that prevents a second payment.

mod cell;
pub mod journal;
pub mod sheet;

pub use cell::DecimalSeparator;
