//! Opens a WebSocket and reads its text messages.

pub(crate) mod backoff;
pub(crate) mod transfer_meter;

use std::net::SocketAddr;
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{FuturesUnordered, SplitSink, SplitStream};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::http::Uri;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Error as SocketError, Message, Utf8Bytes};
use tokio_tungstenite::{MaybeTlsStream, WebSocketStream};

use self::backoff::classify_handshake_error;
use self::transfer_meter::{MeteredStream, TransferMeter};
use crate::ClientError;
use crate::access::fetch_process_token;
use crate::tls::get_tls_config;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one address of a name is tried before the next one is too, as in RFC 8305.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
const MAX_RESPONSE_BYTES: usize = 128 << 20;
/// The WebSocket library zeroes this many bytes before each read.
const READ_BUFFER_BYTES: usize = 32 << 10;

/// A TCP connection to a node, with or without TLS.
pub type NodeStream = MaybeTlsStream<TcpStream>;
type Socket = WebSocketStream<MeteredStream>;
pub(crate) type SocketWriter = SplitSink<Socket, Message>;

pub(crate) struct SocketReader {
    address: String,
    messages: SplitStream<Socket>,
    meter: TransferMeter,
}

/// A node's address, which is `host:port` or an `http`, `https`, `ws` or `wss` URL.
pub(crate) struct NodeUrl {
    /// The URL with the scheme `ws` or `wss`.
    uri: Uri,
    has_tls: bool,
    /// In lower case, and without brackets.
    pub host: String,
    pub port: u16,
}

impl NodeUrl {
    pub fn parse(address: &str) -> Result<Self, ClientError> {
        let (scheme, location) = address.split_once("://").unwrap_or(("ws", address));
        let (scheme, default_port) = match scheme {
            "http" | "ws" => ("ws", 80),
            "https" | "wss" => ("wss", 443),
            _ => {
                let cause = "the scheme is unknown, expected http, https, ws or wss";
                return Err(ClientError::from_transport(address, cause));
            }
        };
        let uri = Uri::try_from(format!("{scheme}://{location}"))
            .map_err(|error| ClientError::from_transport(address, error))?;
        let host = uri.host().unwrap_or_default().trim_matches(['[', ']']).to_ascii_lowercase();
        Ok(Self { has_tls: scheme == "wss", host, port: uri.port_u16().unwrap_or(default_port), uri })
    }

    async fn connect_stream(&self) -> std::io::Result<NodeStream> {
        let config = self.has_tls.then(|| get_tls_config(self)).transpose().map_err(std::io::Error::other)?;
        let addresses = Vec::from_iter(tokio::net::lookup_host((&*self.host, self.port)).await?);
        let stream = connect_first(addresses).await?;
        stream.set_nodelay(true)?;
        let Some(config) = config else { return Ok(MaybeTlsStream::Plain(stream)) };
        let name = ServerName::try_from(self.host.clone()).map_err(std::io::Error::other)?;
        TlsConnector::from(config).connect(name, stream).await.map(MaybeTlsStream::Rustls)
    }
}

/// Connects to `address`, with TLS if its scheme is `https` or `wss`. It has no timeout.
pub async fn connect_stream(address: &str) -> Result<NodeStream, ClientError> {
    NodeUrl::parse(address)?
        .connect_stream()
        .await
        .map_err(|error| ClientError::from_transport(address, error))
}

/// Connects to the first of `addresses` that accepts. One that drops packets delays the next only briefly.
async fn connect_first(addresses: impl IntoIterator<Item = SocketAddr>) -> std::io::Result<TcpStream> {
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    let mut last_error = std::io::Error::other("the name has no address");
    loop {
        attempts.extend(addresses.next().map(TcpStream::connect));
        match tokio::time::timeout(NEXT_ADDRESS_DELAY, attempts.next()).await {
            Ok(Some(Ok(stream))) => return Ok(stream),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) => return Err(last_error),
            Err(_) => {}
        }
    }
}

/// Returns the scheme, the host and the port of `address` for a message. Its other parts may be secrets. So may the
/// apparent host, if a password has an unescaped delimiter.
pub fn redact_address(address: &str) -> String {
    let is_scheme = |(scheme, _): &(&str, _)| scheme.bytes().all(|byte| byte.is_ascii_alphanumeric());
    let scheme_length = address.split_once("://").filter(is_scheme).map_or(0, |(scheme, _)| scheme.len() + 3);
    let (scheme, location) = address.split_at(scheme_length);
    let (authority, rest) = location.split_at(location.find(['/', '?', '#']).unwrap_or(location.len()));
    let host = authority.rsplit('@').next().unwrap_or_default();
    let port = host.rsplit(']').next().unwrap_or_default().split_once(':').map_or("", |(_, port)| port);
    if rest.contains('@') || !port.bytes().all(|byte| byte.is_ascii_digit()) {
        return format!("{scheme}...");
    }
    format!("{scheme}{host}{}", if matches!(rest, "" | "/") { rest } else { "/..." })
}

/// Connects to `address`, which is `host:port` or an `http`, `https`, `ws` or `wss` URL. The handshake has a token of
/// the first key from [`crate::add_process_key`], if any. Nothing renews it.
pub async fn connect_websocket(address: &str) -> Result<WebSocketStream<NodeStream>, ClientError> {
    // The query may select another protocol than JSON-RPC.
    let token = fetch_process_token(address.split_once('?').map_or(address, |parts| parts.0)).await?;
    open_websocket(address, token, std::convert::identity).await
}

async fn open_websocket<S: AsyncRead + AsyncWrite + Unpin>(
    address: &str,
    token: Option<String>,
    wrap_stream: impl FnOnce(NodeStream) -> S,
) -> Result<WebSocketStream<S>, ClientError> {
    let url = NodeUrl::parse(address)?;
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_RESPONSE_BYTES))
        .max_frame_size(Some(MAX_RESPONSE_BYTES));
    let handshake = async {
        let mut request = (&url.uri).into_client_request()?;
        if let Some(token) = token {
            request.headers_mut().insert("authorization", format!("Bearer {token}").parse()?);
        }
        tokio_tungstenite::client_async_with_config(
            request,
            wrap_stream(url.connect_stream().await?),
            Some(config),
        )
        .await
    };
    let (socket, _) = tokio::time::timeout(CONNECT_TIMEOUT, handshake)
        .await
        .map_err(|_| {
            ClientError::from_transport(address, format!("no handshake within {CONNECT_TIMEOUT:?}"))
        })?
        .map_err(|error| {
            classify_handshake_error(
                &error,
                ClientError::from_transport(address, format_handshake_error(&error)),
            )
        })?;
    Ok(socket)
}

/// A node's refusal has its reason in the body.
fn format_handshake_error(error: &SocketError) -> String {
    let body = if let SocketError::Http(response) = error { response.body().as_deref() } else { None };
    match body.map(String::from_utf8_lossy).filter(|text| !text.is_empty()) {
        Some(text) => format!("{error}: {:.300}", text.replace(char::is_control, " ")),
        None => error.to_string(),
    }
}

pub(crate) async fn open_socket(address: &str) -> Result<(SocketWriter, SocketReader), ClientError> {
    open_socket_with_token(address, None).await
}

pub(crate) async fn open_socket_with_token(
    address: &str,
    token: Option<String>,
) -> Result<(SocketWriter, SocketReader), ClientError> {
    let meter = TransferMeter::new();
    let socket = open_websocket(address, token, |stream| MeteredStream(stream, meter.clone())).await?;
    meter.record_message_end();
    let (writer, messages) = socket.split();
    Ok((writer, SocketReader { address: address.to_owned(), messages, meter }))
}

impl SocketReader {
    pub(crate) fn get_meter(&self) -> &TransferMeter {
        &self.meter
    }

    /// Returns the next text message. It is safe to cancel.
    pub(crate) async fn read_text(&mut self) -> Result<Utf8Bytes, ClientError> {
        loop {
            match self.messages.next().await {
                Some(Ok(Message::Text(text))) => {
                    self.meter.record_message_end();
                    return Ok(text);
                }
                Some(Ok(Message::Close(_))) | None => {
                    return Err(ClientError::from_transport(&self.address, "the server closed it"));
                }
                Some(Ok(_)) => {}
                Some(Err(error)) => return Err(ClientError::from_transport(&self.address, error)),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::net::{TcpListener, TcpSocket};

    use super::*;

    #[tokio::test]
    async fn address_that_drops_packets_does_not_hide_the_next() {
        // The kernel drops each SYN while the accept queue is full.
        let socket = TcpSocket::new_v4().unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let full_listener = socket.listen(0).unwrap();
        let full_address = full_listener.local_addr().unwrap();
        let _queued = TcpStream::connect(full_address).await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        assert_eq!(connect_first([full_address, address]).await.unwrap().peer_addr().unwrap(), address);
    }
}
