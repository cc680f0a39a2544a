//! The path of a shard: from the leader to a relay in its row, down that relay's column, and along every row.
//!
//! A mesh is one row, so its shards skip the second hop. In a grid, the slot and the shard's index fix the column.
//! No faulty validator can then make another column repeat the shard.

use mesa_crypto::Committee;
use mesa_types::{Slot, ValidatorId};

use super::Grid;
use super::encoder::list_peers;
use super::wire::ShardHeader;

/// The columns that may relay the shards of one slot. Each costs every validator a frame.
const MAX_RELAY_COLUMNS: usize = 16;

impl Grid {
    /// Returns the number of columns that may relay the shards of one slot.
    pub fn count_relay_columns(&self) -> usize {
        self.get_column_count().min(MAX_RELAY_COLUMNS)
    }

    /// Returns the column of the shard at `index`. They are evenly spaced, so that few are on one host.
    fn get_relay_column(&self, slot: Slot, index: usize) -> Option<usize> {
        let (column_count, relay_count) = (self.get_column_count(), self.count_relay_columns());
        let first_column = self.get_ranked_column(slot.0, 0);
        (index < relay_count).then(|| (first_column + index * column_count / relay_count) % column_count)
    }

    /// Lists the validators to which `leader` may send the shards of `slot`, by shard index. It may be one of them.
    pub fn list_shard_relays(&self, leader: ValidatorId, slot: Slot) -> Vec<ValidatorId> {
        let get_relay = |index| self.get_validator(self.get_row(leader), self.get_relay_column(slot, index)?);
        (0..).map_while(get_relay).collect()
    }
}

/// One validator's part in the paths of other leaders' shards.
#[derive(Clone, Copy)]
pub(super) struct ShardRoutes {
    pub own_id: ValidatorId,
    /// `None` in a mesh.
    pub grid: Option<Grid>,
}

impl ShardRoutes {
    /// Returns the most shards of one slot that can reach a validator.
    pub fn count_relays(&self, committee: &Committee) -> usize {
        let count_peers = || committee.get_stakes().iter().filter(|stake| **stake > 0).count() - 1;
        self.grid.map_or_else(count_peers, |grid| grid.count_relay_columns())
    }

    /// Whether we pass on the shard at `index`, which `sender` sent.
    pub fn is_relay(&self, sender: ValidatorId, header: &ShardHeader, index: usize) -> bool {
        match self.grid {
            None => sender == header.leader,
            Some(grid) => grid.get_relay_column(header.slot, index) == Some(grid.get_column(self.own_id)),
        }
    }

    /// Lists those of `validator_count` validators to which we pass a shard of `leader`.
    pub fn list_recipients(&self, leader: ValidatorId, validator_count: usize) -> Vec<ValidatorId> {
        let mut peers = match self.grid.map(|grid| grid.with_validator_count(validator_count)) {
            None => list_peers(self.own_id, validator_count),
            Some(grid) if grid.get_row(leader) == grid.get_row(self.own_id) => {
                [grid.list_column_peers(self.own_id), grid.list_row_peers(self.own_id)].concat()
            }
            Some(grid) => grid.list_row_peers(self.own_id),
        };
        peers.retain(|peer| *peer != leader);
        peers
    }
}
