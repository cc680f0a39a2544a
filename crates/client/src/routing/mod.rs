//! Decides which validator gets a transaction, and when a second one does. It performs no I/O and reads no clock, so the
//! client, the forwarder and the simulator share it. Times are durations since any fixed instant.
//!
//! `journal/validator-selection.md` has the measurements behind the constants.

mod hedge_budget;
mod router;
mod selector;
#[cfg(test)]
mod tests;

pub use router::{Batch, RefusalAction, Router, RouterStatistics, TransactionKey};
pub use selector::{DEFAULT_HEDGE_DELAY, ProbeReply, Selector, compute_home_index, hash_to_index};
