//! One WebSocket: reads requests, writes the send queue, and owns the connection's stream and subscriptions.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::poll_immediate;
use futures_util::{FutureExt, Sink, Stream, StreamExt};
use mesa_api::limits::MAX_REQUEST_BYTES;
use mesa_api::methods::{StreamTransactions, Subscribe, Unsubscribe};
use mesa_api::{Commitment, ErrorCode, Method, Response, RpcError, ServerMessage, Termination};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::task::JoinSet;
use tokio::time::timeout;
use tokio_tungstenite::tungstenite::protocol::frame::coding::CloseCode;
use tokio_tungstenite::tungstenite::{Error as SocketError, Message as Frame};

use crate::backend::{Backend, RpcResult};
use crate::client::{ClientConnection, Resource};
use crate::dispatch::{SmallRead, handle_message, start_small_read};
use crate::finalized_reads::FinalizedReads;
use crate::large_messages::{
    LargeMessage, count_call, has_large_message, leave_runtime, run_connection_task, wait_for_runtime_turn,
};
use crate::request::{Call, Message};
use crate::responder::{Responder, encode_notification};
use crate::send_queue::SendQueue;
use crate::stream::TransactionStream;
use crate::subscription_table::{QueuedCall, SubscriptionTable};
use crate::websocket::{MessageWriter, WriteError};

/// The session stops reading while this many bytes of its requests are in progress.
const CONNECTION_REQUEST_BYTES: usize = 8 << 20;
/// The session lets other connections' tasks run after it has started requests of this total cost.
const YIELD_INTERVAL_BYTES: u32 = 64 << 10;
/// How long an evicted connection has to accept the message that tells it why.
const EVICTION_TIMEOUT: Duration = Duration::from_millis(100);

struct Session {
    backend: Arc<Backend>,
    client: Arc<ClientConnection>,
    cost_since_yield: u32,
    send_queue: Arc<SendQueue>,
    finalized_reads: Arc<FinalizedReads>,
    request_bytes: Arc<Semaphore>,
    /// Dropping the session aborts these.
    tasks: JoinSet<()>,
    subscription_calls: mpsc::UnboundedSender<QueuedCall>,
    stream: Option<Arc<TransactionStream>>,
    /// The last request, if it was large and not streamed. The length of the next one is known only after it is read.
    large_request: Option<LargeMessage>,
}

pub(crate) trait FrameReader: Stream<Item = Result<Frame, SocketError>> + Unpin {}

impl<T: Stream<Item = Result<Frame, SocketError>> + Unpin> FrameReader for T {}

pub(crate) async fn run_session(
    backend: Arc<Backend>,
    client: Arc<ClientConnection>,
    reader: impl FrameReader + Send + 'static,
    writer: impl Sink<Frame> + Unpin + Send + 'static,
) {
    let session = serve_session(backend.clone(), client.clone(), reader, writer);
    run_connection_task(&backend.message_pool, &client, session).await
}

async fn serve_session(
    backend: Arc<Backend>,
    client: Arc<ClientConnection>,
    reader: impl FrameReader,
    writer: impl Sink<Frame> + Unpin,
) {
    let mut writer = MessageWriter::new(writer, backend.config.write_timeout);
    let (subscription_calls, subscription_queue) = mpsc::unbounded_channel();
    let send_queue = Arc::new(SendQueue::new(client.clone()));
    let finalized_reads = Arc::new(FinalizedReads::default());
    let session = Session {
        backend: backend.clone(),
        client: client.clone(),
        cost_since_yield: 0,
        send_queue: send_queue.clone(),
        finalized_reads: finalized_reads.clone(),
        request_bytes: Arc::new(Semaphore::new(CONNECTION_REQUEST_BYTES)),
        tasks: JoinSet::new(),
        subscription_calls,
        stream: None,
        large_request: None,
    };
    let idle_timeout = Duration::from_millis(backend.config.idle_timeout_ms);
    let termination = tokio::select! {
        // `answer_reads` must be polled after `read_requests`, which queues reads without a wake-up.
        biased;
        error = client.eviction.wait() => Some((error.clone(), CloseCode::Again)),
        error = session.read_requests(reader) => error.map(convert_socket_error),
        never = finalized_reads.answer_reads(&backend, &send_queue) => never,
        () = SubscriptionTable::new(backend.clone(), send_queue.clone()).answer_calls(subscription_queue) => None,
        error = write_send_queue(&backend, &send_queue, &mut writer) => error.zip(Some(CloseCode::Policy)),
        () = send_queue.wait_for_overflow() => {
            Some((build_slow_consumer_error("its backlog exceeded the limit"), CloseCode::Policy))
        }
        error = client.wait_until_drained() => Some((error, CloseCode::Away)),
        error = client.wait_until_idle(idle_timeout), if !client.table.is_internal => Some((error, CloseCode::Away)),
    };
    drop(finalized_reads);
    send_queue.close();
    let close = async {
        let Some((error, code)) = termination else { return writer.close_socket().await };
        let message = ServerMessage::Termination(Termination { subscription: None, error });
        writer.terminate_socket(encode_notification(&client, &message), code).await
    };
    // The client may be gone or may never read again.
    tokio::select! {
        biased;
        _ = timeout(backend.config.write_timeout, close) => {}
        () = client.eviction.wait().then(|_| tokio::time::sleep(EVICTION_TIMEOUT)) => {}
    }
}

/// Returns when the socket fails, or with the error for a slow consumer.
async fn write_send_queue(
    backend: &Backend,
    send_queue: &SendQueue,
    writer: &mut MessageWriter<impl Sink<Frame> + Unpin>,
) -> Option<RpcError> {
    let write_timeout = backend.config.write_timeout;
    loop {
        let messages = send_queue.take_messages().await;
        leave_runtime(&send_queue.client).await;
        let write = async {
            for json in messages.iter().filter(|json| !json.is_empty()) {
                backend.observe_answer(&send_queue.client, json);
                writer.feed_message(json.clone()).await?;
            }
            writer.flush_messages().await
        };
        match write.await {
            Ok(()) => {}
            Err(WriteError::Closed) => return None,
            Err(WriteError::Timeout) => {
                return Some(build_slow_consumer_error(&format!("a write took over {write_timeout:?}")));
            }
        }
        // The pool has no cooperative budget, so this bounds one poll.
        if has_large_message(&send_queue.client) {
            drop(messages);
            tokio::task::yield_now().await;
        }
    }
}

fn build_slow_consumer_error(cause: &str) -> RpcError {
    RpcError::new(ErrorCode::SlowConsumer, format!("the client reads too slowly: {cause}"))
}

fn convert_socket_error(error: SocketError) -> (RpcError, CloseCode) {
    let (code, expected) = match error {
        SocketError::Capacity(_) => {
            (CloseCode::Size, format!("messages of at most {MAX_REQUEST_BYTES} bytes"))
        }
        SocketError::Utf8(_) => (CloseCode::Invalid, "text in UTF-8".into()),
        _ => (CloseCode::Protocol, "frames of RFC 6455".into()),
    };
    (RpcError::new(ErrorCode::InvalidRequest, format!("{error}; expected WebSocket {expected}")), code)
}

impl Session {
    /// Returns when the client closes the socket, or with the error for an unreadable frame.
    async fn read_requests(mut self, mut reader: impl FrameReader) -> Option<SocketError> {
        loop {
            self.send_queue.wait_for_capacity().await;
            let frame = match poll_immediate(reader.next()).await {
                Some(frame) if self.cost_since_yield < YIELD_INTERVAL_BYTES => frame?,
                Some(frame) => {
                    tokio::task::yield_now().await;
                    self.start_turn().await;
                    frame?
                }
                None => {
                    let frame = reader.next().await?;
                    self.start_turn().await;
                    frame
                }
            };
            self.client.record_activity();
            match frame {
                Ok(Frame::Text(text)) => self.handle_text(text.into()).await,
                Ok(Frame::Binary(bytes)) => self.handle_text(bytes).await,
                Ok(Frame::Close(_)) => return None,
                // The library buffers a Pong. The empty message subjects it to the backlog and the write timeout.
                Ok(Frame::Ping(_)) => self.send_queue.push_message(Bytes::new()),
                Ok(Frame::Pong(_) | Frame::Frame(_)) => {}
                Err(error) => return Some(error),
            }
            while self.tasks.try_join_next().is_some() {}
        }
    }

    async fn start_turn(&mut self) {
        self.cost_since_yield = 0;
        if self.stream.is_none() {
            wait_for_runtime_turn(&self.client).await;
        }
    }

    async fn handle_text(&mut self, text: Bytes) {
        self.cost_since_yield += (text.len() as u32).max(YIELD_INTERVAL_BYTES / 64);
        if self.stream.is_none() {
            self.large_request = LargeMessage::move_task(&self.client, text.len()).await;
        }
        let is_streamed = self.start_request(&text).await;
        self.large_request =
            if is_streamed { None } else { LargeMessage::register_message(&self.client, text.len()) };
        match is_streamed {
            true => self.client.is_flooding.store(false, Relaxed),
            false => count_call(&self.client),
        }
    }

    /// Returns whether `text` was a valid call of `streamTransactions`.
    async fn start_request(&mut self, text: &[u8]) -> bool {
        let message = match Message::parse(text) {
            Ok(message) => message,
            Err(error) => {
                self.send_queue.push_message(Responder::new(&self.client, None).encode_error(error));
                return false;
            }
        };
        let permit = self.request_bytes.clone().acquire_many_owned(message.estimate_cost(text.len())).await;
        let permit = permit.expect("the semaphore is never closed");
        let Message::Single(call) = &message else {
            self.spawn_call(text, permit);
            return false;
        };
        let result = match &*call.method {
            StreamTransactions::NAME => self.stream_transactions(call, permit),
            Subscribe::NAME | Unsubscribe::NAME => QueuedCall::parse(&self.client, call, text.len(), permit)
                .map(|call| drop(self.subscription_calls.send(call))),
            _ => {
                self.start_call(call, text, permit);
                Ok(())
            }
        };
        let is_streamed = result.is_ok() && call.method == StreamTransactions::NAME;
        // An invalid notification gets an error too, or its sender would wait for outcomes forever.
        if let Err(error) = result {
            self.send_queue.push_message(Responder::new(&self.client, call.id).encode_error(error));
        }
        is_streamed
    }

    fn start_call(&mut self, call: &Call<'_>, text: &[u8], permit: OwnedSemaphorePermit) {
        let has_share = self.client.has_share(Resource::RequestBytes, permit.num_permits());
        match has_share.then(|| start_small_read(&self.backend, &self.client, call)).flatten() {
            Some(SmallRead::Answered(response)) => self.send_queue.push_message(response),
            Some(SmallRead::AwaitsBarrier(respond)) => {
                let charge = self.client.force_charge(Resource::RequestBytes, permit.num_permits());
                self.finalized_reads.push_read(respond, (permit, charge));
            }
            None => self.spawn_call(text, permit),
        }
    }

    fn spawn_call(&mut self, text: &[u8], permit: OwnedSemaphorePermit) {
        // A copy, because `text` would keep the socket's whole read buffer allocated.
        let (backend, send_queue, text) = (self.backend.clone(), self.send_queue.clone(), text.to_vec());
        let answer_call = async move {
            if let Some(reply) = handle_message(&backend, &send_queue.client, &text).await {
                send_queue.push_message(reply.into_message(&send_queue.client));
            }
            drop(permit);
        };
        let (backend, client) = (self.backend.clone(), self.client.clone());
        self.tasks
            .spawn(async move { run_connection_task(&backend.message_pool, &client, answer_call).await });
    }

    fn send_response<T: serde::Serialize>(
        &self,
        call: &Call<'_>,
        build_response: impl FnOnce() -> Response<T>,
    ) {
        if call.id.is_some() {
            self.send_queue.push_message(
                Responder::new(&self.client, call.id).encode_response(Ok(build_response()), None),
            );
        }
    }

    fn stream_transactions(&mut self, call: &Call<'_>, permit: OwnedSemaphorePermit) -> RpcResult<()> {
        let stream = self
            .stream
            .get_or_insert_with(|| TransactionStream::start(&self.backend, self.send_queue.clone()));
        stream.submit_batch(&self.backend, call.parse_params()?, permit)?;
        self.send_response(call, || Response {
            context: self.backend.get_context(Commitment::Confirmed),
            value: (),
        });
        Ok(())
    }
}
