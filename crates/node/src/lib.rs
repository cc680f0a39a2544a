//! The parts that a validator, a gateway and an archive have in common. None of them votes.
//!
//! [`store`] loads the state, [`admission`] checks clients' transactions against it, and [`served_check`] compares the
//! answers with the auditor. [`threads`] and [`monitoring`] run and report on the process.

pub mod admission;
pub mod api;
pub mod feed;
pub mod full_disk;
pub mod incident_log;
pub mod monitoring;
pub mod prefault;
mod restart;
#[cfg(target_os = "linux")]
pub mod scheduling;
pub mod served_check;
mod settings;
pub mod store;
pub mod threads;
pub mod tls;
pub mod trusted_set;
mod tuning;

pub use mesa_rpc::Access;
pub use restart::RestartRequired;
pub use settings::{NodeSettings, get_default_genesis_snapshot_file, read_genesis, read_json};
pub use tuning::Tuning;
