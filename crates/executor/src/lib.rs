//! The primary executor.
//!
//! [`PreparedBlock::new`] does everything that needs no state: it decodes entries, verifies signatures and
//! builds the lock queues. [`Executor::execute_block`] then runs the block, serially or on the current rayon pool,
//! with the same result either way.

mod dispatch;
mod executor;
mod locks;
mod pool;
mod prepare;
mod schedule;
#[cfg(test)]
mod scheduler_tests;

pub use executor::{ExecutionReport, Executor};
pub use prepare::PreparedBlock;
pub use schedule::{Strategy, count_execution_threads};
