//! Reads and proofs on a chain that has ended. Its last blocks may have no confirmation, and no vote has finalized them.

use mesa_api::methods::{FindHeight, GetTransaction, GetTransactionByNonce};
use mesa_api::{Commitment, Method, ReadOptions, ResultProof};

use crate::backend::{Backend, RpcResult, build_not_found_error};
use crate::freshness::ReadSemantics;
use crate::proofs::prove_by_confirmation;

/// This many of the last blocks are always linked to the last one, which needs no validator set.
const LINKED_BLOCK_COUNT: u64 = 64;
/// The longest link for a block that no stored confirmation covers.
const MAX_LINKED_BLOCK_COUNT: u64 = 8192;

impl Backend {
    /// Without `minContextSlot`, a read asks for the current ledger. An ended chain refuses it if the successor can outdate
    /// the answer, which includes a null.
    pub fn check_chain_end<M: ReadSemantics>(&self, method: &M, options: ReadOptions) -> RpcResult<()> {
        let Some(end) = self.node.get_chain_end().filter(|_| options.min_context_slot.is_none()) else {
            return Ok(());
        };
        let is_nullable =
            [GetTransaction::NAME, GetTransactionByNonce::NAME, FindHeight::NAME].contains(&M::NAME);
        if method.is_immutable() && !is_nullable { Ok(()) } else { Err(end.build_error()) }
    }
}

/// Links the block at `height`, which has reached `commitment`, to a confirmation or to the last block of an ended chain.
pub(crate) fn prove_result(backend: &Backend, height: u64, commitment: Commitment) -> RpcResult<ResultProof> {
    if backend.node.get_chain_end().is_none() {
        return prove_by_confirmation(backend, height, commitment);
    }
    let last_height = backend.get_context(Commitment::Finalized).height;
    if last_height - height >= LINKED_BLOCK_COUNT {
        let proof = prove_by_confirmation(backend, height, commitment);
        if proof.is_ok() || last_height - height >= MAX_LINKED_BLOCK_COUNT {
            return proof;
        }
    }
    let read_summary = |height| {
        let summary =
            backend.store.read_summary(height).map_err(|error| backend.convert_storage_error(error))?;
        summary.ok_or_else(|| build_not_found_error("block", height))
    };
    let summaries = (height..=last_height).map(read_summary).collect::<RpcResult<Vec<_>>>()?;
    let results = summaries.iter().map(|summary| summary.result).collect();
    Ok(ResultProof { header: summaries[0].header, results, confirmation: None })
}
