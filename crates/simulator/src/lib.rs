//! Runs the validator's replica, router, shard coding, overlay and mempool on virtual time, with a simulated network,
//! disk, executors and CPU.
//!
//! A [`Scenario`] fixes everything, so a run is reproducible from its seed and the commit. Named checkers watch
//! every run and return a [`Violation`]. The [`model`] module explores small configurations exhaustively.

mod busy_sender;
mod byzantine;
mod checkers;
mod clients;
mod costs;
mod deployment;
mod disk;
mod effects;
mod faults;
mod forwarding;
mod generator;
mod guard;
mod latency;
mod ledger;
mod load;
mod mempool;
pub mod model;
mod network;
mod overload;
mod process;
mod receipts;
mod report;
mod scenario;
mod schedule;
mod signatures;
mod simulation;
mod state_sync;
mod store;
mod system_clocks;
mod threads;
mod transport;
mod validator_sets;

pub use busy_sender::BusySender;
pub use byzantine::{BehaviorKind, RelayFault};
pub use checkers::Violation;
pub use costs::{Costs, PayloadCosts};
pub use deployment::{Deployment, Machine, Prediction, Processor};
pub use generator::{Size, generate_changing_scenario, generate_scenario};
pub use latency::LatencySummary;
pub use mesa_emulation::{PacketLoss, SiteMap};
pub use mesa_network::forwarding::ForwardingOptions;
pub use overload::{FloodReport, FloodingClients};
pub use report::{Report, get_percentile};
pub use scenario::{Fault, LinkQuality, Scenario, StallScope};
pub use simulation::Simulation;

/// A generator whose output is the same on every platform and in every release.
type Random = rand_xoshiro::Xoshiro256PlusPlus;

/// Converts milliseconds to virtual time.
pub const fn from_millis(count: u64) -> std::time::Duration {
    std::time::Duration::from_millis(count)
}
