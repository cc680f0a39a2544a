//! Derives the core's settings from the topology.

use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::{Config, MAX_FULL_MESH_VALIDATORS, Protocol};
use mesa_overlay::{Grid, build_grid};
use mesa_types::{Hash, ValidatorId};

/// How consensus messages, proposals and transactions travel. Repair and state sync always go directly.
#[derive(Clone, Copy, Debug)]
pub enum Topology {
    /// Every validator is connected to every other.
    Mesh,
    /// A validator is connected to its row and its column.
    Overlay(Grid),
}

impl Topology {
    /// Returns the topology of the genesis, with the rows of the latest validator set.
    pub fn from_protocol(protocol: &Protocol) -> Self {
        match Self::from_validator_count(protocol.get_set(0).members.len()) {
            Self::Mesh => Self::Mesh,
            Self::Overlay(_) => Self::Overlay(build_grid(protocol)),
        }
    }

    /// Returns the grid of an overlay.
    pub fn get_grid(self) -> Option<Grid> {
        match self {
            Self::Mesh => None,
            Self::Overlay(grid) => Some(grid),
        }
    }

    /// Returns the topology of a network of `validator_count` validators.
    pub fn from_validator_count(validator_count: usize) -> Self {
        if validator_count > MAX_FULL_MESH_VALIDATORS {
            Self::Overlay(Grid::new(validator_count))
        } else {
            Self::Mesh
        }
    }
}

/// The settings that the simulator varies. A validator uses the defaults. None of them affects results.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConsensusTuning {
    /// Whether a mesh sends most ACKs and votes through collectors. `None` leaves it to the number of validators.
    pub uses_collectors: Option<bool>,
    /// Whether a mesh abandons the windows of late leaders early.
    pub uses_early_timeouts: bool,
    /// Replaces the default of [`Config::shared_read_interval`].
    pub shared_read_interval: Option<Duration>,
}

impl Default for ConsensusTuning {
    fn default() -> Self {
        Self { uses_collectors: None, uses_early_timeouts: true, shared_read_interval: None }
    }
}

/// Builds the settings of `validator`. `nonce_seed` must be fresh on every start.
pub fn build_core_config(
    protocol: Arc<Protocol>,
    slot_duration: Duration,
    validator: ValidatorId,
    nonce_seed: u64,
    topology: Topology,
    tuning: &ConsensusTuning,
) -> Config {
    let defaults = Config::new(protocol, validator, nonce_seed);
    let common = Config {
        shared_read_interval: tuning.shared_read_interval.unwrap_or(defaults.shared_read_interval),
        ..defaults
    };
    let mut config = match topology {
        Topology::Mesh => Config {
            uses_early_timeouts: tuning.uses_early_timeouts,
            uses_collectors: tuning.uses_collectors,
            coalesces_read_rounds: true,
            ..common
        },
        // Only neighbors are connected and see our signatures, and a read round is a broadcast through the grid.
        Topology::Overlay(grid) => Config {
            repair_peers: grid.list_neighbors(validator),
            startup_peers: Some(grid.list_neighbors(validator)),
            uses_early_timeouts: false,
            uses_idle_timeout: tuning.uses_early_timeouts,
            uses_collectors: Some(false),
            coalesces_read_rounds: false,
            read_round_interval: 2 * slot_duration,
            ..common
        },
    };
    // Peers are asked in this order, so faulty ones cannot arrange to receive consecutive requests.
    config
        .repair_peers
        .sort_by_cached_key(|peer| Hash::digest(&[&nonce_seed.to_le_bytes(), &peer.0.to_le_bytes()]));
    config
}
