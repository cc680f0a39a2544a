//! The settings that follow from the number of validators.

use mesa_consensus::{MAX_FULL_MESH_VALIDATORS, Protocol};

use crate::Grid;

/// Arranges the genesis validators, and appends the rows of later sets as extra columns.
pub fn build_grid(protocol: &Protocol) -> Grid {
    Grid::new(protocol.get_set(0).members.len()).with_validator_count(protocol.get_latest_set().members.len())
}

/// The genesis defaults of a network that uses the overlay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NetworkParameters {
    /// It covers a relay's sends to one row, and two BLS verifications per validator
    /// when several validators share a core.
    pub slot_duration_ms: u64,
    /// The leader sends the whole block to each member of its row.
    pub max_block_bytes: u32,
}

/// Returns the defaults for `validator_count` validators, or `None` for a full mesh.
pub fn derive_parameters(validator_count: usize) -> Option<NetworkParameters> {
    (validator_count > MAX_FULL_MESH_VALIDATORS).then(|| {
        let slot_duration_ms = 100 + 4 * ((validator_count - 1).isqrt() as u64 + 1);
        NetworkParameters { slot_duration_ms, max_block_bytes: 512 << 10 }
    })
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
