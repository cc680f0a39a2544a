//! Runs every block through the primary executor and the auditor, and releases a result only if they agree
//! (`docs/guard.md`).
//!
//! [`Guard`] takes commands without blocking and reports [`GuardEvent`]s. Signature checks run on the global
//! rayon pool and overlap the execution of earlier blocks, which has its own threads.
//!
//! `guard` is the handle, `pipeline` owns the queued and running commands, `engine` passes them to `decisions`, which
//! owns the agreed blocks, `runner` carries those out, and `executors` owns both states. Each uses only those after it.

mod arrival;
mod comparison;
mod corruption;
pub mod decisions;
mod division;
mod engine;
mod executors;
#[cfg(feature = "fault-injection")]
mod fault;
mod guard;
pub mod incident;
mod interface;
mod pipeline;
mod runner;
mod status;
mod verification;

pub use arrival::ArrivalVerifier;
pub use corruption::CorruptionHandler;
pub use division::{DEFAULT_MIN_DIVIDED_SIGNATURES, DivisionConfig};
#[cfg(feature = "fault-injection")]
pub use fault::{Fault, FaultKind, OutputFault, UnknownFault};
pub use guard::Guard;
pub use interface::{
    AuditObserver, BaseState, CommandError, ConfirmedResult, DiffOpener, GuardConfig, GuardEvent,
    SharedState, StartError, load_auditor,
};
pub use mesa_executor::Strategy;
pub use status::{GuardStatus, StageTimes};
