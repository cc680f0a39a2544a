//! The parts of `mesa payout`: reading the CSV file, the ledger search and the rule that prevent a second payment, and
//! the results.

mod cell;
mod columns;
mod conditions;
mod dates;
pub mod duplicates;
pub mod earlier_chains;
pub mod earlier_payments;
pub mod file_arguments;
mod ignored;
mod misreads;
pub mod node_searches;
pub mod own_transactions;
mod references;
pub mod results;
pub mod sheet;
mod totals;
pub mod wallet_list;
