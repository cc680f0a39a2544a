//! Builds genesis files and runs clusters of validator processes.
//!
//! - [`InitialState`] builds the ledger's first state.
//! - [`TestNetwork`] and [`NetworkDescription`] write a [`NetworkDirectory`] for a test or a production network.
//! - [`LocalCluster`] runs the validators and gateways of such a directory as child processes.
//!
//! ```no_run
//! # use mesa_testnet::{LocalCluster, TestNetwork};
//! # fn main() -> anyhow::Result<()> {
//! let mut cluster = LocalCluster::start("target/release/mesa", TestNetwork::new_local(4))?;
//! let alice = cluster.get_directory().read_wallet("alice")?;
//! cluster.kill_validator(3)?;
//! cluster.restart_validator(3)?;
//! cluster.wait_until_ready()?;
//! # Ok(())
//! # }
//! ```

mod cluster;
mod description;
mod directory;
mod gateway;
mod hosts;
mod interrupt;
mod joining;
mod json_lines;
mod layout;
mod parameters;
mod ports;
mod process;
mod state;
mod temporary;
mod test_network;
mod tls;

pub use cluster::LocalCluster;
pub use description::NetworkDescription;
pub use directory::NetworkDirectory;
pub use gateway::{LocalGateway, PORTS_PER_GATEWAY};
pub use hosts::{parse_hosts, read_hosts_file};
pub use interrupt::{defer_interrupts, handle_interrupt, is_interrupted};
pub use joining::JoiningValidator;
pub use json_lines::JsonLinesReader;
pub use layout::{DEFAULT_MARKET_COUNT, StateLayout, TRACE_VERSION};
pub use parameters::{ChainParameters, parse_tuning};
pub use ports::PortReservation;
pub use process::spawn_child;
pub use state::{DEMO_WALLET_NAMES, InitialState, derive_wallet_key};
pub use temporary::remove_clusters_on_interrupt;
pub use test_network::TestNetwork;
pub use tls::TlsMode;
