//! Links a block's result to what the client trusts: a quorum's signatures, or the last block of an ended chain.

use mesa_api::{Commitment, Context, EncodedConfirmation, ReadOptions, ResultProof};
use mesa_crypto::Committee;
use mesa_types::BlockResult;
use mesa_types::predecessor::PredecessorTip;

use crate::ClientError;
use crate::proof::require_condition;

/// What a proof must lead to.
#[derive(Clone, Copy)]
pub enum ProofRoot<'a> {
    /// A confirmation by these validators.
    Committee(&'a Committee),
    /// The last block of an ended chain, from the trusted genesis of its successor.
    Tip(&'a PredecessorTip),
}

impl<'a, T: std::borrow::Borrow<Committee>> From<&'a T> for ProofRoot<'a> {
    fn from(committee: &'a T) -> Self {
        Self::Committee(committee.borrow())
    }
}

/// Returns the proven block's result and its position, which satisfies `options`.
pub(crate) fn verify_result(
    root: ProofRoot<'_>,
    proof: &ResultProof,
    options: ReadOptions,
) -> Result<(BlockResult, Context), ClientError> {
    let ResultProof { header, results, confirmation } = proof;
    let result = *results.first().ok_or_else(|| ClientError::InvalidProof("results is empty".into()))?;
    let chain_id = match root {
        ProofRoot::Committee(committee) => committee.get_chain_id(),
        ProofRoot::Tip(tip) => tip.chain_id,
    };
    require_condition(result.block_id == header.compute_id(&chain_id), "the header is another block's")?;
    let mut result_hash = result.compute_hash();
    for descendant in &results[1..] {
        require_condition(descendant.parent_result_hash == result_hash, "results is not a chain")?;
        result_hash = descendant.compute_hash();
    }
    let commitment = match (root, confirmation) {
        (ProofRoot::Tip(tip), _) => {
            require_condition(
                result_hash == tip.result_hash,
                "the successor's genesis names another last result",
            )?;
            Commitment::Finalized
        }
        (ProofRoot::Committee(_), None) => {
            return Err(ClientError::InvalidProof("confirmation is missing".into()));
        }
        (ProofRoot::Committee(committee), Some(EncodedConfirmation(confirmation))) => {
            let is_finalized = result_hash == confirmation.vote.root_result_hash;
            require_condition(
                is_finalized || result_hash == confirmation.vote.result_hash,
                "the confirmation names another result",
            )?;
            // Otherwise a retired set could sign a later block at one of its own slots.
            require_condition(
                header.slot <= confirmation.vote.slot,
                "the block is later than the confirmation",
            )?;
            committee
                .verify_confirmation(confirmation)
                .map_err(|error| ClientError::InvalidProof(error.to_string()))?;
            if is_finalized { Commitment::Finalized } else { Commitment::Confirmed }
        }
    };
    require_condition(commitment >= options.commitment, "the block is confirmed, expected finalized")?;
    require_condition(
        Some(header.slot) >= options.min_context_slot,
        "the block is older than minContextSlot",
    )?;
    Ok((result, Context { slot: header.slot, height: header.height, commitment }))
}
