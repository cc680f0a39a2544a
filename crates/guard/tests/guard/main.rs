//! Tests of the guard through its public interface.

mod division;
#[cfg(feature = "fault-injection")]
mod faults;
mod forks;
mod incidents;
mod support;
