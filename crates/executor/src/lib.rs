//! The primary executor.
//!
//! [`PreparedBlock::new`] does everything that needs no state: it decodes entries, verifies signatures and
//! partitions the block into tasks that share no resource. [`Executor::execute_block`] then runs the block, serially
//! or on the current rayon pool, with the same result either way.

mod accesses;
mod executor;
mod first_pass;
mod masked_states;
mod prepare;
mod schedule;
#[cfg(test)]
mod scheduler_tests;
mod sort;
mod tasks;
mod verdict_cache;

pub use executor::{ExecutionReport, Executor};
pub use masked_states::MaskedStates;
pub use prepare::{PreparedBlock, SignatureFilter};
pub use schedule::{Strategy, count_execution_threads};
pub use verdict_cache::VerdictCache;
