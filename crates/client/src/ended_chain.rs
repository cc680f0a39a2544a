//! Accepts only the proofs of an ended chain whose block its successor has inherited.
//!
//! A recovery can lose confirmed blocks, whose confirmations stay valid, and can end at an acked block that conflicts
//! with one of them. Confirmed blocks form one chain. So a confirmation counts up to the height of a confirmed block
//! that result hashes link to the last one.

use std::sync::atomic::{AtomicU64, Ordering};

use mesa_api::methods::GetGenesis;
use mesa_api::{ReadOptions, ResultProof};
use mesa_types::predecessor::PredecessorTip;

use crate::proof::require_condition;
use crate::result_proof::verify_result;
use crate::validator_sets::KnownSets;
use crate::{Client, ClientError, Connection, ProofRoot};

/// An archive searches this many blocks for the last confirmation.
const MAX_UNCONFIRMED_BLOCKS: u64 = 4_096;

pub(crate) struct EndedChain {
    tip: PredecessorTip,
    /// The highest confirmed block that is proven to be `tip` or its ancestor.
    confirmed_height: AtomicU64,
}

impl EndedChain {
    pub(crate) fn new(tip: PredecessorTip) -> Self {
        Self { tip, confirmed_height: 0.into() }
    }
}

impl Client {
    /// Returns the proven height up to which this ended chain has the blocks that were confirmed. A block above it may
    /// conflict with one that was finalized and lost.
    pub async fn prove_last_confirmed_height(&self) -> Result<u64, ClientError> {
        let tip = self.get_chain_tip().ok_or_else(|| {
            ClientError::InvalidInput(format!("chain {} has not ended", self.get_genesis().chain_id))
        })?;
        self.retry_call(|connection| async move {
            let height = self.get_known_sets().prove_confirmed_height(&connection, &tip).await?;
            let is_recent = tip.height <= height + MAX_UNCONFIRMED_BLOCKS;
            require_condition(is_recent, "the archive shows no recent confirmation").map(|()| height)
        })
        .await
    }
}

impl KnownSets {
    /// Calls `verify` with the root that `proof` must lead to.
    pub async fn verify_proof<T>(
        &self,
        connection: &Connection,
        proof: &ResultProof,
        verify: impl Fn(ProofRoot<'_>) -> Result<T, ClientError>,
    ) -> Result<T, ClientError> {
        if let Some(EndedChain { tip, confirmed_height }) = &self.ended_chain {
            if proof.confirmation.is_none() {
                return verify(ProofRoot::Tip(tip));
            }
            if proof.header.height > confirmed_height.load(Ordering::Relaxed) {
                let height = self.prove_confirmed_height(connection, tip).await?;
                confirmed_height.fetch_max(height, Ordering::Relaxed);
                require_condition(
                    proof.header.height <= height,
                    "the block is not linked to the chain's last block",
                )?;
            }
        }
        self.verify_signed_proof(connection, proof, verify).await
    }

    /// Returns the height of the node's `lastConfirmed`, which must be confirmed and lead to `tip`.
    async fn prove_confirmed_height(
        &self,
        connection: &Connection,
        tip: &PredecessorTip,
    ) -> Result<u64, ClientError> {
        let end = connection.call(&GetGenesis {}).await?.value.end;
        let Some(mut proof) = end.and_then(|end| end.last_confirmed) else { return Ok(0) };
        verify_result(ProofRoot::Tip(tip), &proof, ReadOptions::CONFIRMED)?;
        proof.results.truncate(1);
        let verify = |root: ProofRoot<'_>| verify_result(root, &proof, ReadOptions::CONFIRMED);
        Ok(self.verify_signed_proof(connection, &proof, verify).await?.1.height)
    }
}
