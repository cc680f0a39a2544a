//! Typed calls to one validator, multiplexed on one WebSocket.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use futures_util::SinkExt;
use mesa_api::limits::MAX_REQUEST_BYTES;
use mesa_api::methods::GetSlot;
use mesa_api::{Method, ReadMethod, ReadOptions, Response, RpcError, ServedResponse, ServerMessage};
use mesa_types::{Hash, Slot};
use parking_lot::Mutex;
use serde::de::{DeserializeOwned, IgnoredAny};
use serde::{Deserialize, Serialize};
use tokio::sync::{Semaphore, mpsc, oneshot};
use tokio::time::Instant;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};

use crate::ClientError;
use crate::access::{Authenticator, TokenScope, Transport};
use crate::response_signers::ResponseSigners;
use crate::routing::ProbeReply;
use crate::socket::transfer_meter::TransferMeter;
use crate::socket::{SocketReader, SocketWriter, open_socket};

const DEFAULT_TIMEOUT: Duration = Duration::from_secs(130);
const QUEUED_REQUEST_LIMIT: usize = 256;
/// The silence after which a waiting caller sends a probe.
const PROBE_INTERVAL: Duration = Duration::from_millis(100);
/// A probe's timeout is this plus the duration of the handshake, which is at least two round trips.
const MIN_PROBE_TIMEOUT: Duration = Duration::from_millis(150);
const MAX_PROBE_TIMEOUT: Duration = Duration::from_secs(1);
/// After this long without a call, a probe precedes the next, because a router may have dropped the socket.
const IDLE_DURATION: Duration = Duration::from_secs(2);
/// Further reads of a client wait, and their timeouts start later.
const MAX_CONCURRENT_READS: usize = 1024;
/// No call has this id, so the response is discarded.
pub(crate) const PROBE_ID: u64 = 0;

/// The calls that await a response, or the error that ended the connection.
type CallTable = Mutex<Result<HashMap<u64, oneshot::Sender<Utf8Bytes>>, ClientError>>;

/// A connection to one validator. Clones share the socket, and calls run concurrently. It does not reconnect.
#[derive(Clone)]
pub struct Connection {
    address: Arc<str>,
    requests: mpsc::Sender<String>,
    calls: Arc<CallTable>,
    next_id: Arc<AtomicU64>,
    timeout: Duration,
    meter: TransferMeter,
    /// When the latest probe was sent.
    probe_time: Arc<Mutex<Option<Instant>>>,
    read_permits: Option<Arc<Semaphore>>,
    probe_timeout: Duration,
    /// The `minContextSlot` of a read that has none.
    default_min_slot: Option<Slot>,
    authenticator: Arc<Authenticator>,
    /// If present, each request asks for a signed response.
    signers: Option<Arc<ResponseSigners>>,
}

#[derive(Serialize)]
pub(crate) struct Request<P> {
    jsonrpc: &'static str,
    id: u64,
    method: &'static str,
    params: P,
    #[serde(skip_serializing_if = "Option::is_none")]
    challenge: Option<Hash>,
}

impl<P: Serialize> Request<P> {
    pub(crate) fn encode(id: u64, method: &'static str, params: P) -> String {
        Self::encode_with_challenge(id, method, params, None)
    }

    fn encode_with_challenge(id: u64, method: &'static str, params: P, challenge: Option<Hash>) -> String {
        serde_json::to_string(&Self { jsonrpc: "2.0", id, method, params, challenge })
            .expect("parameters are valid JSON")
    }
}

#[derive(Serialize)]
pub(crate) struct ReadParams<'a, M> {
    #[serde(flatten)]
    pub method: &'a M,
    #[serde(flatten)]
    pub options: ReadOptions,
}

/// Refuses a `request` for which the server would close the connection, which other calls share.
pub(crate) fn check_request_length(method: &str, request: &str) -> Result<(), ClientError> {
    if request.len() > MAX_REQUEST_BYTES {
        let message =
            format!("the {method} request has {} bytes, expected at most {MAX_REQUEST_BYTES}", request.len());
        return Err(ClientError::InvalidInput(message));
    }
    Ok(())
}

/// Decodes a JSON-RPC response.
pub(crate) fn decode_response<T: DeserializeOwned>(text: &str) -> Result<Response<T>, ClientError> {
    decode_result(text)
}

fn decode_result<T: DeserializeOwned>(text: &str) -> Result<T, ClientError> {
    #[derive(Deserialize)]
    struct Reply<T> {
        result: Option<T>,
        error: Option<RpcError>,
    }
    match serde_json::from_str(text)? {
        Reply { error: Some(error), .. } => Err(error.into()),
        Reply { result: Some(response), .. } => Ok(response),
        Reply { .. } => Err(ClientError::InvalidResponse("it has neither result nor error".into())),
    }
}

/// Returns the parameters of a `getSlot` that a validator answers at once in every state, with its confirmed height.
fn build_probe_params() -> ReadParams<'static, GetSlot> {
    ReadParams { method: &GetSlot {}, options: ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS) }
}

pub(crate) fn encode_probe() -> String {
    Request::encode(PROBE_ID, GetSlot::NAME, build_probe_params())
}

/// Decodes the response to a probe. An error counts as the reply of a stale validator.
pub(crate) fn decode_probe_reply(text: &str) -> ProbeReply {
    match decode_result::<ServedResponse<IgnoredAny>>(text) {
        Ok(response) => ProbeReply { height: response.context.height, is_stale: response.stale.is_some() },
        Err(_) => ProbeReply { height: 0, is_stale: true },
    }
}

/// Removes a call from the table when its future completes or is dropped.
struct CallGuard<'a>(&'a CallTable, u64);

impl Drop for CallGuard<'_> {
    fn drop(&mut self) {
        if let Ok(calls) = &mut *self.0.lock() {
            calls.remove(&self.1);
        }
    }
}

impl Connection {
    /// Connects to `address`, which is `host:port` or an `http`, `https`, `ws` or `wss` URL. TLS uses the
    /// [`crate::TlsOptions`] of the process.
    pub async fn connect(address: &str) -> Result<Self, ClientError> {
        let start = Instant::now();
        let (writer, reader) = open_socket(address).await?;
        let probe_timeout = MAX_PROBE_TIMEOUT.min(MIN_PROBE_TIMEOUT + start.elapsed());
        let meter = reader.get_meter().clone();
        let (requests, request_queue) = mpsc::channel(QUEUED_REQUEST_LIMIT);
        let calls = Arc::new(Mutex::new(Ok(HashMap::new())));
        let address: Arc<str> = address.into();
        let (task_address, task_calls) = (address.clone(), calls.clone());
        tokio::spawn(async move {
            let error = tokio::select! {
                error = route_responses(reader, &task_calls) => error,
                cause = write_requests(writer, request_queue) => ClientError::from_transport(&task_address, cause),
            };
            *task_calls.lock() = Err(error);
        });
        Ok(Self {
            address: address.clone(),
            requests,
            calls,
            next_id: Arc::new((PROBE_ID + 1).into()),
            timeout: DEFAULT_TIMEOUT,
            meter,
            probe_time: Arc::default(),
            read_permits: None,
            probe_timeout,
            default_min_slot: None,
            authenticator: Authenticator::new(&address, TokenScope::Process).into(),
            signers: None,
        })
    }

    /// Sets the longest wait for a response. The default exceeds the server's longest wait. The download of a
    /// large message does not count.
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    pub(crate) fn with_token_scope(self, scope: TokenScope) -> Self {
        Self { authenticator: Authenticator::new(&self.address, scope).into(), ..self }
    }

    pub(crate) fn with_default_min_slot(self, default_min_slot: Option<Slot>) -> Self {
        Self { default_min_slot, ..self }
    }

    pub(crate) fn with_read_limit(self) -> Self {
        Self { read_permits: Some(Semaphore::new(MAX_CONCURRENT_READS).into()), ..self }
    }

    pub(crate) fn is_idle(&self) -> bool {
        self.meter.get_read_time().elapsed() >= IDLE_DURATION
            && self.calls.lock().as_ref().is_ok_and(HashMap::is_empty)
    }

    /// Whether the validator answers a new probe in time.
    pub(crate) async fn check_liveness(&self) -> bool {
        *self.probe_time.lock() = Some(Instant::now());
        let connection =
            Self { timeout: self.probe_timeout, signers: None, read_permits: None, ..self.clone() };
        (&connection).exchange_messages(GetSlot::NAME, &build_probe_params()).await.is_ok()
    }

    pub(crate) fn get_address(&self) -> &str {
        &self.address
    }

    pub(crate) fn with_signers(self, signers: Option<Arc<ResponseSigners>>) -> Self {
        Self { signers, ..self }
    }

    /// Whether the socket has not failed so far.
    pub fn is_open(&self) -> bool {
        self.calls.lock().is_ok()
    }

    /// Whether a probe has timed out and nothing has arrived since.
    pub(crate) fn is_unresponsive(&self) -> bool {
        let probe_time = *self.probe_time.lock();
        probe_time
            .is_some_and(|time| time > self.meter.get_read_time() && time.elapsed() >= self.probe_timeout)
    }

    /// Probes the validator whenever it is silent, and returns when a probe times out. Concurrent callers share the
    /// probes, and it is safe to cancel.
    pub(crate) async fn wait_until_unresponsive(&self) {
        while !self.is_unresponsive() {
            let wake_time = {
                let (mut probe_time, read_time, now) =
                    (self.probe_time.lock(), self.meter.get_read_time(), Instant::now());
                match probe_time.filter(|time| *time > read_time) {
                    None if now < read_time + PROBE_INTERVAL => read_time + PROBE_INTERVAL,
                    None => {
                        // If the queue is full, the response to any queued request serves as the probe's.
                        self.requests.try_send(encode_probe()).ok();
                        *probe_time = Some(now);
                        now + PROBE_INTERVAL
                    }
                    Some(time) => (time + self.probe_timeout).min(now + PROBE_INTERVAL),
                }
            };
            tokio::time::sleep_until(wake_time).await;
        }
    }

    pub(crate) async fn exchange_probe(mut self) -> Result<ProbeReply, ClientError> {
        self.read_permits = None;
        Ok(decode_probe_reply(&self.send_request(GetSlot::NAME, build_probe_params()).await?))
    }

    /// Calls a method. A read uses the default options, which request finalized state.
    pub async fn call<M: Method>(&self, method: &M) -> Result<Response<M::Output>, ClientError> {
        decode_response(&self.send_request(M::NAME, method).await?)
    }

    /// Calls a read method with `options`.
    pub async fn read<M: ReadMethod>(
        &self,
        method: &M,
        options: ReadOptions,
    ) -> Result<Response<M::Output>, ClientError> {
        decode_response(&self.send_read(method, options).await?)
    }

    /// Like [`Self::read`], and also returns whether the validator is stale.
    pub async fn read_with_staleness<M: ReadMethod>(
        &self,
        method: &M,
        options: ReadOptions,
    ) -> Result<ServedResponse<M::Output>, ClientError> {
        decode_result(&self.send_read(method, options).await?)
    }

    /// Like [`Self::call`], and also returns whether the validator is stale.
    pub(crate) async fn call_with_staleness<M: Method>(
        &self,
        method: &M,
    ) -> Result<ServedResponse<M::Output>, ClientError> {
        decode_result(&self.send_request(M::NAME, method).await?)
    }

    async fn send_read<M: ReadMethod>(
        &self,
        method: &M,
        mut options: ReadOptions,
    ) -> Result<Utf8Bytes, ClientError> {
        options.min_context_slot = options.min_context_slot.or(self.default_min_slot);
        self.send_request(M::NAME, ReadParams { method, options }).await
    }

    async fn send_request(
        &self,
        method: &'static str,
        params: impl Serialize + Sync,
    ) -> Result<Utf8Bytes, ClientError> {
        self.authenticator.send_request(&mut &*self, method, &params).await
    }
}

impl Transport for &Connection {
    async fn exchange_messages(
        &mut self,
        method: &'static str,
        params: &(impl Serialize + Sync),
    ) -> Result<Utf8Bytes, ClientError> {
        let (mut timeout, mut _permit) = (self.timeout, None);
        if let Some(permits) =
            self.read_permits.as_ref().filter(|_| method.starts_with("get") || method.starts_with("find"))
        {
            let start_time = Instant::now();
            _permit = permits.acquire().await.ok();
            // The wait for a permit counts only while the validator is unresponsive. It is also silent while a slow
            // caller has not yet sent its next requests.
            if let Some(read_time) = self.meter.find_read_time_before_timeout() {
                timeout = timeout.saturating_sub(start_time.max(read_time).elapsed());
            }
        }
        let id = self.next_id.fetch_add(1, Ordering::Relaxed);
        let challenge = self.signers.as_ref().map(|_| Hash(rand::random()));
        let request = Request::encode_with_challenge(id, method, params, challenge);
        check_request_length(method, &request)?;
        let (sender, response) = oneshot::channel();
        self.calls.lock().as_mut().map_err(|error| error.clone())?.insert(id, sender);
        let _guard = CallGuard(&self.calls, id);
        let exchange = async {
            self.requests.send(request).await.ok()?;
            response.await.ok()
        };
        let cause = match self.meter.limit_wait(timeout, exchange).await {
            Some(Some(text)) => {
                let Some((signers, challenge)) = self.signers.as_ref().zip(challenge) else {
                    return Ok(text);
                };
                return signers.record_response(challenge, method, &serde_json::to_value(params)?, &text);
            }
            Some(None) => "it is closed".to_owned(),
            None => format!("no response to {method} within {:?}", self.timeout),
        };
        let connection_error = self.calls.lock().as_ref().err().cloned();
        Err(connection_error.unwrap_or_else(|| ClientError::from_transport(&self.address, cause)))
    }
}

/// Writes requests until the socket fails or every clone is dropped, and returns the cause.
pub(crate) async fn write_requests(mut writer: SocketWriter, mut queue: mpsc::Receiver<String>) -> String {
    let mut batch = Vec::new();
    while queue.recv_many(&mut batch, QUEUED_REQUEST_LIMIT).await > 0 {
        let mut messages = futures_util::stream::iter(batch.drain(..).map(|text| Ok(Message::text(text))));
        if let Err(error) = writer.send_all(&mut messages).await {
            return error.to_string();
        }
    }
    writer.close().await.err().map_or("it is closed".to_owned(), |error| error.to_string())
}

/// Hands each response to its call until the connection fails, and returns the cause.
async fn route_responses(mut reader: SocketReader, calls: &CallTable) -> ClientError {
    loop {
        let routed = reader.read_text().await.and_then(|text| Ok((find_response_id(&text)?, text)));
        match routed {
            Ok((id, text)) => {
                if let Some(call) = calls.lock().as_mut().ok().and_then(|calls| calls.remove(&id)) {
                    // The caller may have timed out.
                    call.send(text).ok();
                }
            }
            Err(error) => return error,
        }
    }
}

/// Returns the id of a response. A message without one reports why the connection ends.
pub(crate) fn find_response_id(text: &str) -> Result<u64, ClientError> {
    #[derive(Deserialize)]
    struct Header {
        id: Option<u64>,
    }
    // Mesa's server writes the id first, which saves a pass over a large result.
    let leading_id =
        text.strip_prefix(r#"{"jsonrpc":"2.0","id":"#).and_then(|rest| rest.split_once(',')?.0.parse().ok());
    if let Some(id) = leading_id {
        return Ok(id);
    }
    if let Some(id) = serde_json::from_str::<Header>(text)?.id {
        return Ok(id);
    }
    if let Ok(ServerMessage::Termination(termination)) = serde_json::from_str(text) {
        return Err(termination.error.into());
    }
    decode_response::<IgnoredAny>(text)?;
    Err(ClientError::InvalidResponse("it has no id".into()))
}
