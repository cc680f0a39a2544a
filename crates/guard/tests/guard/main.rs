//! Tests of the guard through its public interface.

#[cfg(feature = "fault-injection")]
mod faults;
mod forks;
mod incidents;
mod support;
