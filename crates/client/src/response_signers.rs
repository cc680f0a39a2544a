//! Finds the validator that gave a series of responses. Any node can relay a request, so only a signature shows that.

use std::collections::BTreeSet;
use std::sync::Arc;

use mesa_api::methods::GetSignedHeight;
use mesa_api::{Attestation, Commitment, ErrorCode, RpcError, compute_response_digest};
use mesa_crypto::Committee;
use mesa_types::{Hash, SigningDomain, ValidatorId};
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Map, Value};
use tokio_tungstenite::tungstenite::Utf8Bytes;

use crate::{ClientError, Connection};

/// The signers of the responses on the connections that share it.
pub(crate) struct ResponseSigners {
    committee: Arc<Committee>,
    /// `None` stands for a response without a valid signature.
    signers: Mutex<BTreeSet<Option<ValidatorId>>>,
}

impl ResponseSigners {
    pub(crate) fn new(committee: Arc<Committee>) -> Arc<Self> {
        Arc::new(Self { committee, signers: Mutex::default() })
    }

    /// Records the signer of the response `text`. Returns the text that the signature covers, which has no duplicate member.
    pub(crate) fn record_response(
        &self,
        challenge: Hash,
        method: &str,
        params: &Value,
        text: &str,
    ) -> Result<Utf8Bytes, ClientError> {
        let mut response: Map<String, Value> = serde_json::from_str(text)?;
        let digest =
            compute_response_digest(&self.committee.get_chain_id(), challenge, method, params, &response);
        let attestation =
            response.remove(Attestation::MEMBER_NAME).and_then(|value| Attestation::deserialize(value).ok());
        let signer = attestation.and_then(|Attestation { validator, signature }| {
            self.committee
                .verify_signature(validator, SigningDomain::Response, &digest, &signature)
                .then_some(validator)
        });
        // An overloaded validator signs nothing, and that error states nothing about the chain.
        let error = response.get("error").and_then(|error| RpcError::deserialize(error).ok());
        if error.is_none_or(|error| error.get_name() != ErrorCode::Overloaded) {
            self.signers.lock().insert(signer);
        }
        Ok(Value::from(response).to_string().into())
    }

    /// Returns the validator that has signed every recorded response, if it has stake and is not stale. `connection`
    /// records its responses here. Release 0.4.0 signs only a height, which any node can relay, so it does not count.
    pub(crate) async fn identify_validator(
        &self,
        connection: &Connection,
    ) -> Result<Option<ValidatorId>, ClientError> {
        // A stale validator, a gateway and an archive refuse this.
        let method = GetSignedHeight { nonce: Hash(rand::random()), commitment: Commitment::Confirmed };
        match connection.call(&method).await {
            Err(error) if error.is_unsupported() => return Ok(None),
            response => response?,
        };
        let signers = Vec::from_iter(self.signers.lock().iter().copied());
        let validator = match signers[..] {
            [Some(validator)] => Some(validator),
            _ => None,
        };
        Ok(validator.filter(|validator| self.committee.get_stake(*validator) > 0))
    }
}
