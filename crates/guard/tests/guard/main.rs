//! Tests of the guard through its public interface.

mod arrival;
mod base;
mod division;
#[cfg(feature = "fault-injection")]
mod faults;
mod forks;
mod incidents;
mod replay;
mod support;
