//! Runs the real consensus core and mempool on virtual time, with a simulated network, disk and executors.
//!
//! A [`Scenario`] fixes everything, so a run is reproducible from its seed and the commit. Named checkers watch
//! every run and return a [`Violation`]. The [`model`] module explores small configurations exhaustively.

mod byzantine;
mod checkers;
mod clients;
mod disk;
mod faults;
mod generator;
mod guard;
mod load;
mod mempool;
pub mod model;
mod network;
mod overlay;
mod process;
mod scenario;
mod signatures;
mod simulation;

pub use byzantine::BehaviorKind;
pub use checkers::Violation;
pub use generator::{Size, generate_scenario};
pub use scenario::{Fault, LinkQuality, Scenario, StallScope};
pub use simulation::{Report, Simulation};

/// A generator whose output is the same on every platform and in every release.
type Random = rand_xoshiro::Xoshiro256PlusPlus;

/// Converts milliseconds to virtual time.
pub const fn from_millis(count: u64) -> std::time::Duration {
    std::time::Duration::from_millis(count)
}
