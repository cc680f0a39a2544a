//! The settings that follow from the number of validators.

use std::time::Duration;

use mesa_consensus::MAX_FULL_MESH_VALIDATORS;

use crate::Grid;

/// The genesis defaults of a network that uses the overlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NetworkParameters {
    /// It covers a relay's sends to one row, and two BLS verifications per validator
    /// when several validators share a core.
    pub slot_duration_ms: u64,
    /// Each relay sends the whole block to its column.
    pub max_block_bytes: u32,
}

/// Returns the defaults for `validator_count` validators, or `None` for a full mesh.
pub fn derive_parameters(validator_count: usize) -> Option<NetworkParameters> {
    (validator_count > MAX_FULL_MESH_VALIDATORS).then(|| {
        let slot_duration_ms = 100 + 4 * ((validator_count - 1).isqrt() as u64 + 1);
        NetworkParameters { slot_duration_ms, max_block_bytes: 256 << 10 }
    })
}

/// Makes the core ask only its neighbors for blocks and at a restart, and start fewer read rounds.
pub fn configure_core(config: &mut mesa_consensus::Config, grid: &Grid, slot_duration: Duration) {
    config.repair_peers = grid.list_neighbors(config.validator);
    config.restart_peers = Some(config.repair_peers.clone());
    config.skips_silent_leaders = false;
    config.uses_collectors = false;
    config.coalesces_read_rounds = false;
    config.read_round_interval = 2 * slot_duration;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slot_duration_grows_with_the_square_root() {
        let durations = [64, 65, 1_000, 3_000]
            .map(|count| derive_parameters(count).map(|derived| derived.slot_duration_ms));
        assert_eq!(durations, [None, Some(136), Some(228), Some(320)]);
    }
}
