//! Signs the response to a request that has a `challenge`.

use std::sync::Arc;

use bytes::Bytes;
use mesa_api::{Attestation, compute_response_digest};
use serde_json::{Map, Value, json};

use crate::backend::{Backend, RpcResult};
use crate::client::ClientConnection;
use crate::request::{Call, parse_params};
use crate::responder::charge_buffer;

/// Returns `response` with an [`Attestation`] if `call` asks for one and the node has a key.
pub(crate) async fn sign_response(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    call: &Call<'_>,
    response: Bytes,
) -> RpcResult<Bytes> {
    let Some(challenge) = call.challenge else { return Ok(response) };
    let (method, params, job_client) =
        (call.method.to_string(), call.get_params().to_owned(), client.clone());
    let add_attestation = move |backend: &Backend| {
        // The id is the client's text, which need not fit a `Value`.
        let mut members: Map<String, Value> = parse_params(&String::from_utf8_lossy(&response))?;
        let digest =
            compute_response_digest(&backend.chain_id, challenge, &method, &parse_params(&params)?, &members);
        let Some(attestation) = backend.node.sign_response(&digest) else { return Ok(response) };
        members.insert(Attestation::MEMBER_NAME.into(), json!(attestation));
        Ok(charge_buffer(&job_client, Value::from(members).to_string().into()))
    };
    backend.run_read(client, add_attestation).await
}
