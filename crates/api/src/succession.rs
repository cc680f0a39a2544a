//! What the API states about a chain that a disaster recovery has ended, and about cursors on its successor.

use mesa_types::{ChainId, Genesis};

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
