//! A validator's signed statement of its latest block, by which an archive knows that it is current.

use mesa_types::{BlockId, ChainId, Hash, Signature};

use crate::{Commitment, Context};

define_objects! {
    /// The block at the height of the response's context.
    pub struct SignedHeight {
        /// The block's id.
        pub block_id: BlockId,
        /// The validator's signature in domain 9 of `K(nonce || is_finalized:u8 || height:u64 || block_id)`.
        pub signature: Signature,
    }
}

/// Computes the digest that the signature of a [`SignedHeight`] covers.
pub fn compute_height_digest(
    chain_id: &ChainId,
    nonce: Hash,
    context: Context,
    block_id: BlockId,
) -> [u8; 32] {
    let is_finalized = u8::from(context.commitment == Commitment::Finalized);
    chain_id.hash_keyed(&[&nonce.0[..], &[is_finalized], &context.height.to_le_bytes(), &block_id.0].concat())
}
