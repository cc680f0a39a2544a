//! Opens a WebSocket and reads its text messages.

use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{SplitSink, SplitStream};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use crate::ClientError;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// The WebSocket library zeroes this many bytes before each read.
const READ_BUFFER_BYTES: usize = 32 << 10;

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;
pub(crate) type SocketWriter = SplitSink<Socket, Message>;

pub(crate) struct SocketReader {
    address: String,
    messages: SplitStream<Socket>,
}

/// Connects to `address`, which is `host:port` with an optional `http://` or `ws://` prefix.
pub(crate) async fn open_socket(address: &str) -> Result<(SocketWriter, SocketReader), ClientError> {
    let location = address.strip_prefix("http://").or(address.strip_prefix("ws://")).unwrap_or(address);
    if location.contains("://") {
        return Err(ClientError::from_transport(
            address,
            "the scheme is unsupported, expected http:// or ws://",
        ));
    }
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_RESPONSE_BYTES))
        .max_frame_size(Some(MAX_RESPONSE_BYTES));
    let handshake =
        tokio_tungstenite::connect_async_with_config(format!("ws://{location}"), Some(config), true);
    let (socket, _) = tokio::time::timeout(CONNECT_TIMEOUT, handshake)
        .await
        .map_err(|_| {
            ClientError::from_transport(address, format!("no handshake within {CONNECT_TIMEOUT:?}"))
        })?
        .map_err(|error| ClientError::from_transport(address, error))?;
    let (writer, messages) = socket.split();
    Ok((writer, SocketReader { address: address.to_owned(), messages }))
}

impl SocketReader {
    /// Returns the next text message. It is safe to cancel.
    pub(crate) async fn read_text(&mut self) -> Result<Utf8Bytes, ClientError> {
        loop {
            match self.messages.next().await {
                Some(Ok(Message::Text(text))) => return Ok(text),
                Some(Ok(Message::Close(_))) | None => {
                    return Err(ClientError::from_transport(&self.address, "the server closed it"));
                }
                Some(Ok(_)) => {}
                Some(Err(error)) => return Err(ClientError::from_transport(&self.address, error)),
            }
        }
    }
}
