//! The binary WebSocket on which a gateway follows this node. The node defines its messages.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use hyper::upgrade::Upgraded;
use hyper_util::rt::TokioIo;
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;
use tokio_tungstenite::tungstenite::protocol::frame::Frame;
use tokio_tungstenite::tungstenite::protocol::frame::coding::{Data, OpCode};

use crate::access::Audience;
use crate::backend::{Backend, RpcResult};
use crate::client::{ClientConnection, Resource};

/// The query string that selects a [`FollowerSocket`] instead of JSON-RPC.
pub const FOLLOWER_QUERY: &str = "follow";
/// Bounds the library's write buffer, which never shrinks.
const FRAGMENT_BYTES: usize = 256 << 10;
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A connection that counts against the server's limits like a subscription.
pub struct FollowerSocket {
    socket: WebSocketStream<TokioIo<Upgraded>>,
    backend: Arc<Backend>,
    client: Arc<ClientConnection>,
}

/// Fails unless `client` is now a participant.
pub(crate) fn check_follower(backend: &Backend, client: &ClientConnection) -> RpcResult<()> {
    backend.check_audience(client, "following it", Audience::Participants)
}

impl FollowerSocket {
    /// Returns the next binary message, or `None` at the end of the connection. It is safe to cancel.
    pub async fn receive_message(&mut self) -> Option<Bytes> {
        loop {
            match self.socket.next().await?.ok()? {
                Message::Binary(bytes) => return Some(bytes),
                Message::Ping(_) | Message::Pong(_) => {}
                _ => return None,
            }
        }
    }

    /// Sends the nonempty `bytes`. It fails if they exceed the connection's share, or if the follower stops reading
    /// or is no longer a participant.
    pub async fn send_message(&mut self, mut bytes: Bytes) -> io::Result<()> {
        check_follower(&self.backend, &self.client).map_err(io::Error::other)?;
        let _charge =
            self.client.try_charge(Resource::ResponseBytes, bytes.len()).map_err(io::Error::other)?;
        let mut data_type = Data::Binary;
        while !bytes.is_empty() {
            let fragment = bytes.split_to(bytes.len().min(FRAGMENT_BYTES));
            let frame = Message::Frame(Frame::message(fragment, OpCode::Data(data_type), bytes.is_empty()));
            tokio::time::timeout(self.backend.config.write_timeout, self.socket.send(frame))
                .await?
                .map_err(io::Error::other)?;
            data_type = Data::Continue;
        }
        Ok(())
    }
}

pub(crate) async fn serve_follower(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    socket: WebSocketStream<TokioIo<Upgraded>>,
) {
    let Ok(_charge) = client.try_charge(Resource::Subscriptions, 1) else { return };
    let socket = FollowerSocket { socket, backend: backend.clone(), client: client.clone() };
    let wait_for_expiry = async {
        while check_follower(backend, client).is_ok() {
            tokio::time::sleep(TOKEN_CHECK_INTERVAL).await;
        }
    };
    tokio::select! {
        () = wait_for_expiry => {}
        () = backend.node.serve_follower(socket) => {}
        _ = client.eviction.wait() => {}
        _ = client.table.endpoint.drain_start.wait() => {}
    }
}
