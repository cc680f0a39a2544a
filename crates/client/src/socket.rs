//! Opens a WebSocket and reads its text messages.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{SplitSink, SplitStream};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream};

use crate::ClientError;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// The WebSocket library zeroes this many bytes before each read.
const READ_BUFFER_BYTES: usize = 32 << 10;

type Socket = WebSocketStream<MaybeTlsStream<TcpStream>>;
pub(crate) type SocketWriter = SplitSink<Socket, Message>;

pub(crate) struct SocketReader {
    address: String,
    messages: SplitStream<Socket>,
}

/// Trusts the system's roots, or those in `SSL_CERT_FILE` and `SSL_CERT_DIR` if either is set.
static TLS_CONFIG: LazyLock<Result<Arc<rustls::ClientConfig>, String>> = LazyLock::new(|| {
    let (loaded, mut roots) = (rustls_native_certs::load_native_certs(), rustls::RootCertStore::empty());
    roots.add_parsable_certificates(loaded.certs);
    if roots.is_empty() {
        let cause: String = loaded.errors.iter().map(|error| format!(" ({error})")).collect();
        return Err(format!("no root certificate is installed{cause}; set SSL_CERT_FILE to a PEM file"));
    }
    let builder =
        rustls::ClientConfig::builder_with_provider(rustls::crypto::aws_lc_rs::default_provider().into());
    let builder = builder.with_safe_default_protocol_versions().map_err(|error| error.to_string())?;
    Ok(builder.with_root_certificates(roots).with_no_client_auth().into())
});

/// Connects to `address`, which is `host:port` or an `http`, `https`, `ws` or `wss` URL.
pub async fn connect_websocket(address: &str) -> Result<Socket, ClientError> {
    let (scheme, location) = address.split_once("://").unwrap_or(("ws", address));
    let (scheme, connector) = match scheme {
        "http" | "ws" => ("ws", Connector::Plain),
        "https" | "wss" => {
            let config = TLS_CONFIG.clone().map_err(|cause| ClientError::from_transport(address, cause))?;
            ("wss", Connector::Rustls(config))
        }
        _ => {
            let cause = format!("the scheme is {scheme:?}, expected http, https, ws or wss");
            return Err(ClientError::from_transport(address, cause));
        }
    };
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_RESPONSE_BYTES))
        .max_frame_size(Some(MAX_RESPONSE_BYTES));
    let handshake = tokio_tungstenite::connect_async_tls_with_config(
        format!("{scheme}://{location}"),
        Some(config),
        true,
        Some(connector),
    );
    let (socket, _) = tokio::time::timeout(CONNECT_TIMEOUT, handshake)
        .await
        .map_err(|_| {
            ClientError::from_transport(address, format!("no handshake within {CONNECT_TIMEOUT:?}"))
        })?
        .map_err(|error| ClientError::from_transport(address, error))?;
    Ok(socket)
}

pub(crate) async fn open_socket(address: &str) -> Result<(SocketWriter, SocketReader), ClientError> {
    let (writer, messages) = connect_websocket(address).await?.split();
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
