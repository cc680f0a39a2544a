//! The method `getSignedHeight`.

use mesa_api::methods::GetSignedHeight;
use mesa_api::{Commitment, ErrorCode, Response, RpcError, SignedHeight, compute_height_digest};

use crate::backend::{Backend, RpcResult, retry_outdated, to_context, to_level};

/// Call it once the store may answer a read at the method's commitment.
pub(crate) fn sign_height(
    backend: &Backend,
    method: &GetSignedHeight,
    is_stale: bool,
) -> RpcResult<Response<SignedHeight>> {
    let (context, block_id) = retry_outdated(|| {
        let position = backend.store.get_position(to_level(method.commitment));
        let context = to_context(position, method.commitment);
        backend.reference.check_context(context)?;
        Ok((context, position.block_id))
    })?;
    let digest = compute_height_digest(&backend.chain_id, method.nonce, context, block_id);
    let signature = backend.node.sign_height(&digest).ok_or_else(|| {
        RpcError::new(
            ErrorCode::MethodNotFound,
            "getSignedHeight needs a validator, and this node has no key",
        )
    })?;
    // A read barrier covers only finalized blocks, and the signature does not cover the `stale` field.
    if is_stale && method.commitment == Commitment::Confirmed {
        let message = "the validator is stale, so it signs no height at commitment confirmed; retry, or ask another validator";
        return Err(RpcError::new(ErrorCode::CatchingUp, message));
    }
    Ok(Response { context, value: SignedHeight { block_id, signature } })
}
