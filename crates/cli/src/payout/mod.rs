//! The parts of `mesa payout`: reading the CSV file, the ids that prevent a second payment, and the results.

pub mod accounts;
mod cell;
mod columns;
mod conditions;
mod control_total;
mod dates;
pub mod file_arguments;
mod ignored;
pub mod manifest;
mod misreads;
pub mod payment_ids;
mod records;
mod restrictions;
pub mod results;
pub mod sheet;
mod total_lines;
pub mod wallet_list;
