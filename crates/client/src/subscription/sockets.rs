//! The sockets that a client's subscriptions share.
//!
//! They are apart from the connection for calls, so that a long replay delays no payment. A subscription that is not
//! read must not block the others, so it leaves its socket when its buffer is full, and later resumes from its cursor.

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, Weak};

use mesa_api::limits::MAX_CONNECTION_SUBSCRIPTIONS;
use mesa_api::methods::{GetGenesis, Subscribe, Unsubscribe};
use mesa_api::{Context, ErrorCode, GenesisInfo, Method, Notification, ServerMessage};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::AbortHandle;
use tokio_tungstenite::tungstenite::Utf8Bytes;

use crate::ClientError;
use crate::access::{Authenticator, Keyring, TokenScope, Transport};
use crate::chain_selection::SelectedChain;
use crate::connection::{Request, check_request_length, decode_response, find_response_id, write_requests};
use crate::socket::backoff::ConnectBackoff;
use crate::socket::transfer_meter::TransferMeter;
use crate::socket::{SocketReader, open_socket};

/// A subscription takes no further message while it has this many unread bytes.
const MAX_BUFFERED_BYTES: usize = 4 << 20;
const QUEUED_REQUEST_LIMIT: usize = 4 * MAX_CONNECTION_SUBSCRIPTIONS;

struct Route {
    messages: mpsc::UnboundedSender<Utf8Bytes>,
    /// The length of the messages in the channel, which bounds it.
    buffered_bytes: Arc<AtomicUsize>,
}

/// The subscriptions by number, or the error that ended the socket.
type RouteTable = Mutex<Result<HashMap<u64, Route>, ClientError>>;

/// It closes with its last subscription.
struct SharedSocket {
    requests: mpsc::Sender<String>,
    routes: Arc<RouteTable>,
    next_number: AtomicU64,
    /// One permit per subscription. It is closed once the socket takes no new ones.
    capacity: Arc<Semaphore>,
    authenticator: Authenticator,
    meter: TransferMeter,
    task: AbortHandle,
}

impl Drop for SharedSocket {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Returns the subscription of a notification, or the id of a response, which is the number of its subscription too.
fn find_route_number(text: &str) -> Result<u64, ClientError> {
    #[derive(Deserialize)]
    struct Header {
        params: Params,
    }
    #[derive(Deserialize)]
    struct Params {
        subscription: u64,
    }
    // Mesa's server writes the number first, which saves a pass over a large update.
    let rest = text.strip_prefix(r#"{"jsonrpc":"2.0","method":"subscription","params":{"subscription":"#);
    let number = rest.and_then(|rest| rest.split_once(',')?.0.parse().ok());
    let number = number.or_else(|| Some(serde_json::from_str::<Header>(text).ok()?.params.subscription));
    number.map_or_else(|| find_response_id(text), Ok)
}

/// Ends the subscription `number` unless it has ended. A socket whose requests are not written fails by a timeout.
fn remove_route(routes: &RouteTable, requests: &mpsc::Sender<String>, number: u64) {
    if routes.lock().as_mut().is_ok_and(|routes| routes.remove(&number).is_some()) {
        requests
            .try_send(Request::encode(number, Unsubscribe::NAME, Unsubscribe { subscription: number }))
            .ok();
    }
}

/// Hands each message to its subscription until the socket fails.
async fn route_messages(
    mut reader: SocketReader,
    routes: &RouteTable,
    requests: &mpsc::Sender<String>,
) -> Result<std::convert::Infallible, ClientError> {
    loop {
        let text = reader.read_text().await?;
        let number = find_route_number(&text)?;
        let deliver_message = |route: &Route| {
            route.buffered_bytes.fetch_add(text.len(), Ordering::Relaxed) < MAX_BUFFERED_BYTES
                && route.messages.send(text).is_ok()
        };
        if !routes.lock().as_ref().is_ok_and(|routes| routes.get(&number).is_some_and(deliver_message)) {
            remove_route(routes, requests, number);
        }
    }
}

impl SharedSocket {
    /// Connects to `address`, which must serve `chain`.
    async fn connect(
        address: &str,
        chain: SelectedChain,
        keyring: Arc<Keyring>,
    ) -> Result<Arc<Self>, ClientError> {
        let (writer, reader) = open_socket(address).await?;
        let meter = reader.get_meter().clone();
        let (requests, request_queue) = mpsc::channel(QUEUED_REQUEST_LIMIT);
        let routes = Arc::new(Mutex::new(Ok(HashMap::new())));
        let (task_address, task_routes, task_requests) =
            (address.to_owned(), routes.clone(), requests.clone());
        let task = tokio::spawn(async move {
            let error = tokio::select! {
                Err(error) = route_messages(reader, &task_routes, &task_requests) => error,
                cause = write_requests(writer, request_queue) => ClientError::from_transport(&task_address, cause),
            };
            *task_routes.lock() = Err(error);
        });
        let capacity = Arc::new(Semaphore::new(MAX_CONNECTION_SUBSCRIPTIONS));
        let socket = Arc::new(Self {
            requests,
            routes,
            next_number: 0.into(),
            capacity,
            authenticator: Authenticator::new(address, TokenScope::Client(chain.chain_id, keyring)),
            meter,
            task: task.abort_handle(),
        });
        let mut channel = socket.open_channel().expect("a new socket has capacity");
        let info: GenesisInfo = channel.call_method(&GetGenesis {}).await?.value;
        // That was no subscription, so it needs no `unsubscribe` and its number is free.
        _ = socket.routes.lock().as_mut().map(HashMap::clear);
        socket.next_number.store(0, Ordering::Relaxed);
        chain.check_node(address, &info).map(|()| socket)
    }

    /// Returns `None` if the socket takes no further subscription.
    fn open_channel(self: &Arc<Self>) -> Option<Channel> {
        let _permit = self.capacity.clone().try_acquire_owned().ok()?;
        let number = self.next_number.fetch_add(1, Ordering::Relaxed);
        let ((sender, messages), buffered_bytes) = (mpsc::unbounded_channel(), Arc::<AtomicUsize>::default());
        if let Ok(routes) = &mut *self.routes.lock() {
            routes.insert(number, Route { messages: sender, buffered_bytes: buffered_bytes.clone() });
        }
        Some(Channel { socket: self.clone(), number, messages, buffered_bytes, key_count: 0, _permit })
    }
}

/// One subscription's part of a socket. Dropping it unsubscribes.
pub(super) struct Channel {
    socket: Arc<SharedSocket>,
    number: u64,
    messages: mpsc::UnboundedReceiver<Utf8Bytes>,
    buffered_bytes: Arc<AtomicUsize>,
    /// The number of keys that the socket had presented before the last request.
    key_count: usize,
    _permit: OwnedSemaphorePermit,
}

impl Drop for Channel {
    fn drop(&mut self) {
        remove_route(&self.socket.routes, &self.socket.requests, self.number);
    }
}

impl Transport for Channel {
    async fn exchange_messages(
        &mut self,
        method: &'static str,
        params: &(impl Serialize + Sync),
    ) -> Result<Utf8Bytes, ClientError> {
        let request = Request::encode(self.number, method, params);
        check_request_length(method, &request)?;
        // The read reports a failed socket.
        self.socket.requests.send(request).await.ok();
        Ok(self.read_text().await?.unwrap_or_default())
    }
}

impl Channel {
    pub fn get_meter(&self) -> TransferMeter {
        self.socket.meter.clone()
    }

    async fn read_text(&mut self) -> Result<Option<Utf8Bytes>, ClientError> {
        let Some(text) = self.messages.recv().await else {
            return self.socket.routes.lock().as_ref().map(|_| None).map_err(Clone::clone);
        };
        self.buffered_bytes.fetch_sub(text.len(), Ordering::Relaxed);
        Ok(Some(text))
    }

    async fn call_method<M: Method>(
        &mut self,
        method: &M,
    ) -> Result<mesa_api::Response<M::Output>, ClientError> {
        let (text, key_count) =
            self.socket.clone().authenticator.send_counted_request(self, M::NAME, method).await?;
        self.key_count = key_count;
        decode_response(&text)
    }

    /// Sends `request` under this channel's number, and returns the validator's latest block.
    pub async fn start_subscription(&mut self, request: Subscribe) -> Result<Context, ClientError> {
        Ok(self.call_method(&Subscribe { subscription: self.number, ..request }).await?.context)
    }

    /// Returns `None` after the last notification that the buffer had room for, when a token expires, or when the
    /// client has a key for which the node may have hidden something. It is safe to cancel.
    pub async fn read_notification(&mut self) -> Result<Option<Notification>, ClientError> {
        let Some(text) = self.read_text().await? else { return Ok(None) };
        if self.socket.authenticator.has_later_keys(self.key_count) {
            return Ok(None);
        }
        match serde_json::from_str(&text)? {
            ServerMessage::Subscription(notification) => Ok(Some(*notification)),
            ServerMessage::Termination(termination)
                if termination.error.get_name() == ErrorCode::Unauthorized =>
            {
                Ok(None)
            }
            ServerMessage::Termination(termination) => Err(termination.error.into()),
            _ => Err(ClientError::InvalidResponse("a subscription received a stream message".into())),
        }
    }

    /// After a retryable `error`, later subscriptions use a new socket. That has its own share of the server, and a load
    /// balancer may connect it to another node.
    pub fn report_error(&self, error: &ClientError) {
        if error.is_retryable() || error.get_code() == Some(ErrorCode::LimitExceeded) {
            self.socket.capacity.close();
        }
    }
}

/// The open sockets of one validator. The lock is held while one connects.
type SocketList = tokio::sync::Mutex<Vec<Weak<SharedSocket>>>;

/// The sockets of each validator, by address.
#[derive(Default)]
pub(crate) struct SocketPool(Mutex<HashMap<String, Arc<SocketList>>>);

impl SocketPool {
    /// Takes a part of a socket to `address`, and connects if none has capacity.
    pub(super) async fn open_channel(
        &self,
        address: &str,
        chain: SelectedChain,
        keyring: &Arc<Keyring>,
        backoff: &ConnectBackoff,
    ) -> Result<Channel, ClientError> {
        let sockets = self.0.lock().entry(address.into()).or_default().clone();
        let mut sockets = sockets.lock().await;
        sockets.retain(|socket| socket.upgrade().is_some_and(|socket| socket.routes.lock().is_ok()));
        if let Some(channel) = sockets.iter().find_map(|socket| socket.upgrade()?.open_channel()) {
            return Ok(channel);
        }
        let socket = backoff.run_attempt(SharedSocket::connect(address, chain, keyring.clone())).await?;
        sockets.push(Arc::downgrade(&socket));
        Ok(socket.open_channel().expect("a new socket has capacity"))
    }
}
