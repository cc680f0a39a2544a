//! Opens a WebSocket and reads its text messages.

use std::net::SocketAddr;
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures_util::StreamExt;
use futures_util::stream::{FuturesUnordered, SplitSink, SplitStream};
use tokio::net::TcpStream;
use tokio_tungstenite::tungstenite::client::IntoClientRequest;
use tokio_tungstenite::tungstenite::protocol::WebSocketConfig;
use tokio_tungstenite::tungstenite::{Message, Utf8Bytes};
use tokio_tungstenite::{Connector, MaybeTlsStream, WebSocketStream};

use crate::ClientError;
use crate::access::fetch_process_token;

pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(3);
/// How long one address of a name is tried before the next one is too, as in RFC 8305.
const NEXT_ADDRESS_DELAY: Duration = Duration::from_millis(250);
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
pub async fn connect_websocket(address: &str) -> Result<Socket, ClientError> {
    // The query may select another protocol than JSON-RPC.
    let token = fetch_process_token(address.split_once('?').map_or(address, |parts| parts.0)).await?;
    open_websocket(address, token).await
}

async fn open_websocket(address: &str, token: Option<String>) -> Result<Socket, ClientError> {
    let (scheme, location) = address.split_once("://").unwrap_or(("ws", address));
    let (scheme, connector) = match scheme {
        "http" | "ws" => ("ws", Connector::Plain),
        "https" | "wss" => {
            let config = TLS_CONFIG.clone().map_err(|cause| ClientError::from_transport(address, cause))?;
            ("wss", Connector::Rustls(config))
        }
        _ => {
            let cause = "the scheme is unknown, expected http, https, ws or wss";
            return Err(ClientError::from_transport(address, cause));
        }
    };
    let config = WebSocketConfig::default()
        .read_buffer_size(READ_BUFFER_BYTES)
        .max_message_size(Some(MAX_RESPONSE_BYTES))
        .max_frame_size(Some(MAX_RESPONSE_BYTES));
    let handshake = async {
        let mut request = format!("{scheme}://{location}").into_client_request()?;
        if let Some(token) = token {
            request.headers_mut().insert("authorization", format!("Bearer {token}").parse()?);
        }
        let host = request.uri().host().unwrap_or_default().trim_matches(['[', ']']);
        let port = request.uri().port_u16().unwrap_or(if scheme == "wss" { 443 } else { 80 });
        let addresses = Vec::from_iter(tokio::net::lookup_host((host, port)).await?);
        let stream = connect_first(addresses).await?;
        stream.set_nodelay(true)?;
        tokio_tungstenite::client_async_tls_with_config(request, stream, Some(config), Some(connector)).await
    };
    let (socket, _) = tokio::time::timeout(CONNECT_TIMEOUT, handshake)
        .await
        .map_err(|_| {
            ClientError::from_transport(address, format!("no handshake within {CONNECT_TIMEOUT:?}"))
        })?
        .map_err(|error| ClientError::from_transport(address, error))?;
    Ok(socket)
}

pub(crate) async fn open_socket(address: &str) -> Result<(SocketWriter, SocketReader), ClientError> {
    Ok(split_socket(address, open_websocket(address, None).await?))
}

pub(crate) fn split_socket(address: &str, socket: Socket) -> (SocketWriter, SocketReader) {
    let (writer, messages) = socket.split();
    (writer, SocketReader { address: address.to_owned(), messages })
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
