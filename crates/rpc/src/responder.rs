//! Encodes responses and notifications, and charges them to their connection until they are written.

use std::sync::Arc;

use bytes::Bytes;
use mesa_api::{Notification, Response, RpcError, ServedResponse, ServerMessage, Staleness};
use serde::Serialize;
use serde_json::value::RawValue;

use crate::access::rules::AccessRule;
use crate::backend::{Backend, RpcResult};
use crate::client::{Charge, ClientConnection, Resource};
use crate::freshness::ReadSemantics;
use crate::large_messages::LargeMessage;
use crate::method_metrics::CallTimer;

/// A result up to this length is sent even if the connection has used its share of the response memory.
const SMALL_RESPONSE_BYTES: usize = 8 << 10;

struct ChargedBuffer {
    buffer: Vec<u8>,
    _charge: Charge,
    _large_message: Option<LargeMessage>,
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

/// Charges `buffer` to `client` until the result is dropped.
pub(crate) fn charge_buffer(client: &Arc<ClientConnection>, buffer: Vec<u8>) -> Bytes {
    let large_message = LargeMessage::register_message(client, buffer.len());
    wrap_buffer(client, buffer, large_message)
}

fn wrap_buffer(
    client: &Arc<ClientConnection>,
    buffer: Vec<u8>,
    large_message: Option<LargeMessage>,
) -> Bytes {
    Bytes::from_owner(ChargedBuffer {
        _charge: client.force_charge(Resource::ResponseBytes, buffer.capacity()),
        _large_message: large_message,
        buffer,
    })
}

fn encode_json(value: &impl Serialize) -> Vec<u8> {
    let mut buffer = serde_json::to_vec(value).expect("API types are valid JSON");
    if buffer.len() > SMALL_RESPONSE_BYTES {
        buffer.shrink_to_fit();
    }
    buffer
}

fn encode_server_message(message: &ServerMessage) -> Vec<u8> {
    #[derive(Serialize)]
    struct Envelope<'a> {
        jsonrpc: &'static str,
        #[serde(flatten)]
        message: &'a ServerMessage,
    }
    encode_json(&Envelope { jsonrpc: "2.0", message })
}

/// Charges `buffer` to `client`, or fails if it is large and beyond the client's share.
fn try_charge_buffer(client: &Arc<ClientConnection>, buffer: Vec<u8>) -> RpcResult<Bytes> {
    if buffer.len() > SMALL_RESPONSE_BYTES {
        client.check_share(Resource::ResponseBytes, buffer.len())?;
    }
    Ok(charge_buffer(client, buffer))
}

/// Encodes a subscription's update, whose size depends on the chain and not on a request.
pub(crate) fn encode_update(client: &Arc<ClientConnection>, notification: Notification) -> RpcResult<Bytes> {
    let buffer = encode_server_message(&ServerMessage::Subscription(notification.into()));
    try_charge_buffer(client, buffer)
}

pub(crate) fn encode_notification(client: &Arc<ClientConnection>, message: &ServerMessage) -> Bytes {
    let buffer = encode_server_message(message);
    match message {
        // Streams keep the runtime's priority. These are far shorter than the transactions that they answer.
        ServerMessage::Outcomes(_) | ServerMessage::Refusals(_) => wrap_buffer(client, buffer, None),
        _ => charge_buffer(client, buffer),
    }
}

/// Where a response goes.
#[derive(Clone)]
pub(crate) struct Responder {
    pub client: Arc<ClientConnection>,
    /// `None` if the request's id could not be read.
    id: Option<Box<RawValue>>,
    timer: Option<CallTimer>,
}

impl Responder {
    pub fn new(client: &Arc<ClientConnection>, id: Option<&RawValue>) -> Self {
        Self { client: client.clone(), id: id.map(ToOwned::to_owned), timer: None }
    }

    /// Like [`Self::new`], and counts the response in the metrics of the method of `call`.
    pub fn from_call(client: &Arc<ClientConnection>, call: &crate::request::Call<'_>) -> Self {
        Self { timer: Some(CallTimer::start(&call.method)), ..Self::new(client, call.id) }
    }

    /// Encodes the result of `read`, which a stale validator marks, or withholds if it denies an existence.
    pub fn encode_read<M: ReadSemantics>(
        &self,
        backend: &Backend,
        max_height: Option<u64>,
        read: impl FnOnce() -> RpcResult<Response<M::Output>>,
    ) -> Bytes {
        // Before the read, because a validator that catches up meanwhile has not read its new state.
        let staleness = backend.get_staleness();
        self.encode_read_result::<M>(backend, max_height, staleness, read())
    }

    /// Like [`Self::encode_read`], for a read that began with `staleness`.
    pub fn encode_read_result<M: ReadSemantics>(
        &self,
        backend: &Backend,
        max_height: Option<u64>,
        staleness: Option<Staleness>,
        result: RpcResult<Response<M::Output>>,
    ) -> Bytes {
        let result = result.and_then(|response| self.restrict_response::<M>(backend, response));
        let result = backend.check_absence::<M>(result, staleness, max_height);
        let staleness = staleness.or_else(|| backend.get_end_staleness());
        self.encode_response(backend.check_available(M::NAME).and(result), staleness)
    }

    /// Removes from `response` what the client may not see.
    pub fn restrict_response<M: AccessRule>(
        &self,
        backend: &Backend,
        mut response: Response<M::Output>,
    ) -> RpcResult<Response<M::Output>> {
        backend.apply_rule(&self.client, |viewer| M::restrict_output(&mut response.value, viewer))?;
        Ok(response)
    }

    pub fn encode_error(&self, error: RpcError) -> Bytes {
        self.encode_response::<()>(Err(error), None)
    }

    pub fn encode_response<T: Serialize>(
        &self,
        result: RpcResult<Response<T>>,
        stale: Option<Staleness>,
    ) -> Bytes {
        #[derive(Serialize)]
        struct Envelope<'a, T> {
            jsonrpc: &'static str,
            id: Option<&'a RawValue>,
            #[serde(skip_serializing_if = "Option::is_none")]
            result: Option<&'a T>,
            #[serde(skip_serializing_if = "Option::is_none")]
            error: Option<&'a RpcError>,
        }
        let result = result.map(|Response { context, value }| ServedResponse { context, value, stale });
        let (result, error) = (result.as_ref().ok(), result.as_ref().err());
        let buffer = encode_json(&Envelope { jsonrpc: "2.0", id: self.id.as_deref(), result, error });
        let response = match result {
            Some(_) => try_charge_buffer(&self.client, buffer),
            None => Ok(charge_buffer(&self.client, buffer)),
        };
        if let (Ok(_), Some(timer)) = (&response, self.timer) {
            timer.record_response(&self.client.table.method_metrics, error);
        }
        response.unwrap_or_else(|error| self.encode_error(error))
    }
}

/// The response to one JSON-RPC message.
pub(crate) enum Reply {
    Single(Bytes),
    /// Not empty.
    Batch(Vec<Bytes>),
}

impl Reply {
    /// Returns the JSON objects.
    pub fn as_responses(&self) -> &[Bytes] {
        match self {
            Self::Single(response) => std::slice::from_ref(response),
            Self::Batch(responses) => responses,
        }
    }

    /// Returns consecutive parts of the JSON text, without a copy.
    pub fn into_parts(self) -> Vec<Bytes> {
        match self {
            Self::Single(response) => vec![response],
            Self::Batch(responses) => {
                let prefixes = std::iter::once("[").chain(std::iter::repeat(",")).map(Bytes::from);
                prefixes.zip(responses).flat_map(<[_; 2]>::from).chain(["]".into()]).collect()
            }
        }
    }

    /// Returns the JSON text. A batch is copied once, and each of its responses is freed as it is copied.
    pub fn into_message(self, client: &Arc<ClientConnection>) -> Bytes {
        if let Self::Single(response) = self {
            return response;
        }
        let parts = self.into_parts();
        let mut buffer = Vec::with_capacity(parts.iter().map(Bytes::len).sum());
        parts.into_iter().for_each(|part| buffer.extend_from_slice(&part));
        charge_buffer(client, buffer)
    }
}
