//! Runs every block through the primary executor and the auditor, and releases a result only if they agree
//! (`docs/guard.md`).
//!
//! [`Guard`] takes commands without blocking and reports [`GuardEvent`]s. It has two threads: one checks the
//! signatures of the next block while the other executes the current one. Both use the global rayon pool.

mod engine;
mod executors;
#[cfg(feature = "fault-injection")]
mod fault;
mod guard;
pub mod incident;
mod status;
mod verification;

#[cfg(feature = "fault-injection")]
pub use fault::{Fault, FaultKind, UnknownFault};
pub use guard::{BaseState, CommandError, Guard, GuardConfig, GuardEvent, StartError};
pub use mesa_executor::Strategy;
pub use status::{GuardStatus, StageTimes};
