//! What the API states about a chain that a disaster recovery has ended, and about cursors on its successor.

use mesa_types::{BlockId, ChainId, Genesis};

use crate::{ErrorCode, ResultProof, RpcError};

define_objects! {
    /// How a chain ended. Nobody signs `successor`, so trust it only if you trust its chain id.
    pub struct ChainEnd {
        /// The hash of `successor`.
        pub successor_chain_id: ChainId,
        /// The genesis of the chain that continues this one. It has the height and the result hash of the last block.
        pub successor: Genesis,
        /// The highest block with a stored confirmation, that confirmation, and the results from that block to the last.
        pub last_confirmed: Option<ResultProof>,
    }
}

impl ChainEnd {
    /// Builds the error for a request that needs a later block.
    pub fn build_error(&self) -> RpcError {
        build_chain_ended_error(self.successor_chain_id)
    }

    /// Returns the height up to which a height identifies a block. The recovery may have lost others at the later heights.
    pub fn get_confirmed_height(&self) -> u64 {
        self.last_confirmed.as_ref().map_or(0, |proof| proof.header.height)
    }

    /// Returns the id of the kept block at `height`, if that is from [`Self::get_confirmed_height`] to the last.
    pub fn find_block_id(&self, height: u64) -> Option<BlockId> {
        let index = height.checked_sub(self.get_confirmed_height())?;
        Some(self.last_confirmed.as_ref()?.results.get(usize::try_from(index).ok()?)?.block_id)
    }

    /// Builds the error for a cursor at `height` whose block may be lost.
    pub fn build_cursor_error(&self, height: u64) -> RpcError {
        let (confirmed_height, last_height) =
            (self.get_confirmed_height(), self.successor.get_predecessor_tip().map_or(0, |tip| tip.height));
        let message = format!(
            "the cursor at height {height} does not name a block that the recovery has kept, and the chain ends at height \
             {last_height}; discard what was read above height {confirmed_height}, and resume after that height"
        );
        let mut error = RpcError::new(ErrorCode::InvalidParams, message);
        (error.data.expected, error.data.actual) =
            (Some(confirmed_height.to_string()), Some(height.to_string()));
        error
    }
}

/// Builds the error `chain_ended`.
pub fn build_chain_ended_error(successor: ChainId) -> RpcError {
    let message = format!("this chain has ended, and chain {successor} continues it");
    let mut error = RpcError::new(ErrorCode::ChainEnded, message);
    error.data.actual = Some(successor.to_string());
    error
}

/// Whether a cursor must name its chain. A successor reuses the heights of its predecessor. A chain with a version 1
/// genesis is exempt, because its nodes and clients may be of a release whose cursors have no chain id.
pub fn requires_cursor_chain(genesis: &Genesis) -> bool {
    genesis.predecessor.is_some()
}

/// Whether a cursor that names `cursor_chain_id`, or no chain, belongs to the chain of `genesis` and `chain_id`.
pub fn is_own_cursor(genesis: &Genesis, chain_id: ChainId, cursor_chain_id: Option<ChainId>) -> bool {
    cursor_chain_id.map_or(!requires_cursor_chain(genesis), |id| id == chain_id)
}
