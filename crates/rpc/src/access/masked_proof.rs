//! Links a state proof and a block summary to the masked state, so that they depend on no hidden record.

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use mesa_api::{BlockSummary, ErrorCode, Response, RpcError, StateProofInfo};
use mesa_types::{BlockHeader, Hash};

use crate::backend::{Backend, RpcResult};
use crate::proofs::encode_state;

/// Clients compare the validators' hashes, so all must mask the same blocks. Release 0.4.0 masks none, and cannot run
/// this version.
const MASKED_STATE_RULES_VERSION: u8 = 6;

/// Tells which blocks' states are masked. A node that starts with that version active masks all.
pub(crate) struct StateMask {
    first_height: AtomicU64,
}

impl StateMask {
    pub fn new(rules_version: u8) -> Self {
        Self { first_height: if rules_version >= MASKED_STATE_RULES_VERSION { 0 } else { u64::MAX }.into() }
    }

    pub fn record_header(&self, header: &BlockHeader) {
        if header.rules_version >= MASKED_STATE_RULES_VERSION {
            self.first_height.fetch_min(header.height, Relaxed);
        }
    }

    fn covers_height(&self, height: u64) -> bool {
        height >= self.first_height.load(Relaxed)
    }
}

pub(super) fn mask_state_proof(backend: &Backend, response: &mut Response<StateProofInfo>) -> RpcResult<()> {
    if !backend.state_mask.covers_height(response.context.height) {
        return Ok(());
    }
    let proof = &mut response.value;
    let state_hash = Hash::digest(&[b"mesa-state", &proof.state.0]);
    let masked = backend.node.find_masked_state(&state_hash).ok_or_else(|| {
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
pub(super) fn mask_block_hashes(backend: &Backend, block: &mut BlockSummary) {
    if backend.state_mask.covers_height(block.height) {
        let masked = backend.node.find_masked_state(&block.state_hash);
        block.state_hash = masked.map_or(Hash::ZERO, |masked| masked.commitment.compute_hash());
    }
    (block.receipts_hash, block.result_hash) = (Hash::ZERO, Hash::ZERO);
}
