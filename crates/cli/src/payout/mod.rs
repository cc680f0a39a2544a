//! The parts of `mesa payout`: reading the CSV file, the ledger search and the rule that prevent a second payment, the
//! rounds that send the rows, and the results.

pub mod accounts;
mod cell;
mod columns;
mod conditions;
mod control_total;
mod dates;
pub mod duplicates;
pub mod earlier_chains;
pub mod earlier_payments;
pub mod earlier_runs;
pub mod file_arguments;
mod ignored;
pub mod later_payments;
mod matching;
mod misreads;
pub mod node_searches;
pub mod own_transactions;
pub mod payment_ids;
mod records;
mod references;
mod restrictions;
pub mod results;
pub mod rounds;
pub mod sheet;
mod total_lines;
pub mod wallet_list;
