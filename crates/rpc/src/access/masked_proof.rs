//! Links a state proof and a block summary to the masked state, so that they depend on no hidden record.

use mesa_api::{BlockSummary, ErrorCode, RpcError, StateProofInfo};
use mesa_types::Hash;

use crate::Node;
use crate::backend::RpcResult;
use crate::proofs::encode_state;

pub(super) fn mask_state_proof(node: &dyn Node, proof: &mut StateProofInfo) -> RpcResult<()> {
    let state_hash = Hash::digest(&[b"mesa-state", &proof.state.0]);
    let masked = node.find_masked_state(&state_hash).ok_or_else(|| {
        RpcError::new(ErrorCode::Timeout, "the proven state is no longer among the recent ones; retry")
    })?;
    proof.state = encode_state(&masked.commitment);
    if let Some(policy) = &mut proof.policy {
        policy.markets_root = masked.markets_root;
    }
    if let Some(catalog) = &mut proof.catalog {
        catalog.0.markets.iter_mut().for_each(|market| *market = market.to_masked());
    }
    if let Some(sequence) = &mut proof.trade_sequence {
        sequence.0.holds_root = Hash::ZERO;
    }
    Ok(())
}

/// The sender of a block's only payment knows all that `receipts_hash` and `result_hash` cover, except for two balances.
pub(super) fn mask_block_hashes(node: &dyn Node, block: &mut BlockSummary) {
    let masked = node.find_masked_state(&block.state_hash);
    block.state_hash = masked.map_or(Hash::ZERO, |masked| masked.commitment.compute_hash());
    (block.receipts_hash, block.result_hash) = (Hash::ZERO, Hash::ZERO);
}
