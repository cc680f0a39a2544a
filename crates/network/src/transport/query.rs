//! One request and its reply on a connection of their own, for a validator that may not know the server's key.
//!
//! Neither key is checked, so the reply must be public, and the client must verify it. After a TLS handshake that selects
//! [`QUERY_PROTOCOL`], the client sends `request:u64` and the server sends `length:u32 || reply`, in little endian.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use mesa_types::PublicKey;
use rustls::pki_types::ServerName;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio_rustls::{TlsConnector, TlsStream};

use super::socket::open_socket;
use super::tls::{TlsIdentity, get_peer_key};

/// The ALPN name, which carries the version of the exchange.
pub(super) const QUERY_PROTOCOL: &[u8] = b"mesa-query/1";
/// The longest reply that a client reads.
const MAX_QUERY_REPLY_BYTES: usize = 16 << 20;

/// Returns the reply to a request. It runs on the connector thread, and must not block.
pub(super) type QueryHandler = Box<dyn Fn(u64, IpAddr) -> Vec<u8> + Send + Sync>;

/// Sends `request` to whichever validator listens at `address`, and returns its authenticated key and its reply.
pub async fn query_peer(address: &str, request: u64, timeout: Duration) -> io::Result<(PublicKey, Vec<u8>)> {
    let identity = TlsIdentity::new(rand::random()).map_err(io::Error::other)?;
    let mut config = Arc::unwrap_or_clone(identity.client_config);
    config.alpn_protocols = vec![QUERY_PROTOCOL.to_vec()];
    let connector = TlsConnector::from(Arc::new(config));
    let exchange = async {
        let socket = open_socket(address, timeout).await?;
        socket.set_nodelay(true)?;
        let mut stream = connector.connect(ServerName::from(socket.peer_addr()?.ip()), socket).await?;
        stream.write_u64_le(request).await?;
        stream.flush().await?;
        let length = stream.read_u32_le().await? as usize;
        if length > MAX_QUERY_REPLY_BYTES {
            let cause = format!("the reply has {length} bytes, expected at most {MAX_QUERY_REPLY_BYTES}");
            return Err(io::Error::other(cause));
        }
        let mut reply = vec![0; length];
        stream.read_exact(&mut reply).await?;
        Ok((get_peer_key(stream.get_ref().1).map_err(io::Error::other)?, reply))
    };
    tokio::time::timeout(timeout, exchange).await?
}

pub(super) async fn answer_query(mut stream: TlsStream<TcpStream>, handler: &QueryHandler) -> io::Result<()> {
    let reply = handler(stream.read_u64_le().await?, stream.get_ref().0.peer_addr()?.ip());
    stream.write_u32_le(reply.len() as u32).await?;
    stream.write_all(&reply).await?;
    stream.flush().await
}
