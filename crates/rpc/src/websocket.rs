//! The WebSocket handshake, and the writing of messages in fragments.
//!
//! The library copies each frame into a buffer that never shrinks and that no capacity counts. Fragments bound that
//! buffer, and let the write timeout measure progress instead of a whole message.

use std::future::poll_fn;
use std::time::Duration;

use axum::body::Body;
use axum::extract::Request;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures_util::{Sink, SinkExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use mesa_api::limits::MAX_REQUEST_BYTES;
use tokio::time::timeout;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::handshake::server::create_response_with_body;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{CloseCode, Data, OpCode};
use tokio_tungstenite::tungstenite::protocol::{CloseFrame, Role, WebSocketConfig};

/// The library zeroes this many bytes before each read.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// The longest frame, and the length above which the library writes its buffer.
const FRAGMENT_BYTES: usize = 64 << 10;

/// Answers a handshake, and then runs `serve_socket` in a new task.
pub(crate) fn accept_websocket<F: Future<Output = ()> + Send>(
    mut request: Request,
    serve_socket: impl FnOnce(WebSocketStream<TokioIo<Upgraded>>) -> F + Send + 'static,
) -> Response {
    let response = match create_response_with_body(&request, Body::empty) {
        Ok(response) => response,
        Err(error) => return (StatusCode::BAD_REQUEST, error.to_string()).into_response(),
    };
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .write_buffer_size(FRAGMENT_BYTES)
        .max_message_size(Some(MAX_REQUEST_BYTES))
        .max_frame_size(Some(MAX_REQUEST_BYTES));
    let upgrade = hyper::upgrade::on(&mut request);
    tokio::spawn(async move {
        if let Ok(socket) = upgrade.await {
            serve_socket(
                WebSocketStream::from_raw_socket(TokioIo::new(socket), Role::Server, Some(config)).await,
            )
            .await;
        }
    });
    response
}

pub(crate) enum WriteError {
    Closed,
    /// The client accepted no fragment within the write timeout.
    Timeout,
}

/// Writes text messages. Its methods are safe to cancel: a message that has begun is completed before the next one.
pub(crate) struct MessageWriter<S> {
    sink: S,
    write_timeout: Duration,
    /// The unwritten end of the message that has begun. It keeps that message charged.
    remainder: Option<Bytes>,
}

async fn wait_for_write<E>(
    write_timeout: Duration,
    write: impl Future<Output = Result<(), E>>,
) -> Result<(), WriteError> {
    timeout(write_timeout, write).await.map_err(|_| WriteError::Timeout)?.map_err(|_| WriteError::Closed)
}

impl<S: Sink<Message> + Unpin> MessageWriter<S> {
    pub fn new(sink: S, write_timeout: Duration) -> Self {
        Self { sink, write_timeout, remainder: None }
    }

    /// Passes the first fragment of `bytes` to the sink, and keeps the rest as the remainder.
    async fn feed_fragment(&mut self, data_type: Data, mut bytes: Bytes) -> Result<(), WriteError> {
        wait_for_write(self.write_timeout, poll_fn(|context| self.sink.poll_ready_unpin(context))).await?;
        self.remainder = (bytes.len() > FRAGMENT_BYTES).then(|| bytes.split_off(FRAGMENT_BYTES));
        let frame = Frame::message(bytes, OpCode::Data(data_type), self.remainder.is_none());
        self.sink.start_send_unpin(Message::Frame(frame)).map_err(|_| WriteError::Closed)
    }

    async fn feed_remainder(&mut self) -> Result<(), WriteError> {
        while let Some(remainder) = self.remainder.clone() {
            self.feed_fragment(Data::Continue, remainder).await?;
        }
        Ok(())
    }

    /// Passes `json` to the sink, which may buffer its end.
    pub async fn feed_message(&mut self, json: Bytes) -> Result<(), WriteError> {
        self.feed_remainder().await?;
        self.feed_fragment(Data::Text, json).await?;
        self.feed_remainder().await
    }

    pub async fn flush_messages(&mut self) -> Result<(), WriteError> {
        wait_for_write(self.write_timeout, self.sink.flush()).await
    }

    /// Sends the last message, `json`, and a Close frame with `code`.
    pub async fn terminate_socket(&mut self, json: Bytes, code: CloseCode) -> Result<(), WriteError> {
        self.feed_message(json).await?;
        let frame = Message::Close(Some(CloseFrame { code, reason: "".into() }));
        wait_for_write(self.write_timeout, self.sink.feed(frame)).await?;
        self.close_socket().await
    }

    pub async fn close_socket(&mut self) -> Result<(), WriteError> {
        self.feed_remainder().await?;
        wait_for_write(self.write_timeout, self.sink.close()).await
    }
}
