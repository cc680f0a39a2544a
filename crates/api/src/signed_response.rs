//! A validator's signature of a response, which shows who gave an answer that has no proof.

use mesa_types::{ChainId, Hash, Signature, ValidatorId};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

/// The member `attestation` of the response to a request that has the member `challenge`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Attestation {
    /// The signer.
    pub validator: ValidatorId,
    /// Its signature in domain 11 of the digest from [`compute_response_digest`].
    pub signature: Signature,
}

impl Attestation {
    /// The name of the response's member.
    pub const MEMBER_NAME: &str = "attestation";
}

/// Computes the digest that an [`Attestation`] covers. It is independent of white space and of the order of members,
/// which a proxy may change.
pub fn compute_response_digest(
    chain_id: &ChainId,
    challenge: Hash,
    method: &str,
    params: &Value,
    response: &Map<String, Value>,
) -> [u8; 32] {
    let mut exchange = json!([method, params, response.get("result"), response.get("error")]);
    exchange.sort_all_objects();
    chain_id.hash_keyed(&[&challenge.0[..], exchange.to_string().as_bytes()].concat())
}
