//! WebSocket connections. Every message is recorded.

use std::collections::HashMap;
use std::time::Duration;

use anyhow::Context;
use futures_util::{SinkExt, StreamExt};
use mesa_api::{Method, ReadMethod, ReadOptions};
use mesa_client::NodeStream;
use serde_json::{Value, json};
use tokio::time::{Instant, timeout, timeout_at};
use tokio_tungstenite::WebSocketStream;
use tokio_tungstenite::tungstenite::Message;

use super::transport::{
    CONNECT_TIMEOUT, Transport, build_read_params, connect_stream, encode_request, get_authority, parse_body,
};
use crate::history::{Entry, Reply};

const FIRST_REQUEST_ID: u64 = 1;

/// A read to send on the connection that delivered a notification, and therefore to the same process.
pub struct SocketRead {
    method: &'static str,
    params: Value,
}

impl SocketRead {
    pub fn new<M: ReadMethod>(method: &M, options: ReadOptions) -> Self {
        Self { method: M::NAME, params: build_read_params(method, options) }
    }
}

impl Transport {
    /// Sends `method` on a new WebSocket, and passes each message to `handle_message`, which may append reads to send.
    /// Ends once that has returned false and the reads are answered, the connection fails or `lifetime` has passed.
    pub async fn run_socket<M: Method>(
        &self,
        validator: usize,
        method: &M,
        lifetime: Duration,
        mut handle_message: impl FnMut(&Value, &mut Vec<SocketRead>) -> bool,
    ) {
        let connection = self.allocate_connection_id();
        let (time_us, params) = (self.get_time_us(), json!(method));
        let request = encode_request(FIRST_REQUEST_ID, M::NAME, &params);
        let method = M::NAME.to_owned();
        self.record_entry(Entry::SocketOpened { connection, validator, time_us, method, params }).await;
        let deadline = Instant::now() + lifetime;
        let exchange = async {
            let opening = open_socket(&self.addresses[validator], request);
            let mut socket = timeout(CONNECT_TIMEOUT, opening).await.context("handshake timeout")??;
            let (mut pending_reads, mut last_id, mut should_continue) =
                (HashMap::new(), FIRST_REQUEST_ID, true);
            while should_continue || !pending_reads.is_empty() {
                let frame = timeout_at(deadline, socket.next()).await.context("lifetime ended")?;
                let Message::Text(text) = frame.context("closed by the server")?? else { continue };
                let (time_us, message) = (self.get_time_us(), parse_body(text.as_bytes()));
                if let Some((invoked_us, SocketRead { method, params })) =
                    message["id"].as_u64().and_then(|id| pending_reads.remove(&id))
                {
                    let (method, reply, connection) =
                        (method.to_owned(), Reply::Body(message), Some(connection));
                    let completed_us = time_us;
                    self.record_entry(Entry::Call {
                        validator,
                        invoked_us,
                        completed_us,
                        method,
                        params,
                        reply,
                        connection,
                    })
                    .await;
                    continue;
                }
                let mut reads = Vec::new();
                should_continue &= handle_message(&message, &mut reads);
                self.record_entry(Entry::SocketMessage { connection, time_us, message }).await;
                for read in reads {
                    last_id += 1;
                    let request = Message::text(encode_request(last_id, read.method, &read.params));
                    pending_reads.insert(last_id, (self.get_time_us(), read));
                    timeout_at(deadline, socket.send(request)).await.context("lifetime ended")??;
                }
            }
            anyhow::Ok(())
        };
        let cause = exchange.await.map_or_else(|error| format!("{error:#}"), |()| "completed".into());
        self.record_entry(Entry::SocketClosed { connection, time_us: self.get_time_us(), cause }).await;
    }
}

async fn open_socket(address: &str, request: String) -> anyhow::Result<WebSocketStream<NodeStream>> {
    let stream = connect_stream(address).await?;
    let (mut socket, _) =
        tokio_tungstenite::client_async(format!("ws://{}/", get_authority(address)), stream).await?;
    socket.send(Message::text(request)).await?;
    Ok(socket)
}
