//! A session without a socket, for the validator's own checks of what it serves.

use std::sync::Arc;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio_tungstenite::tungstenite::Message as Frame;

use crate::backend::Backend;
use crate::client_table::ClientTable;
use crate::session::run_session;

/// The messages that wait in each direction, as in a socket's buffer.
const QUEUE_CAPACITY: usize = 16;

/// Runs the code of a WebSocket session, with streams and subscriptions. Dropping it ends the session.
pub struct InternalSession {
    requests: mpsc::Sender<Bytes>,
    messages: mpsc::Receiver<Bytes>,
}

impl InternalSession {
    pub(crate) fn open(backend: Arc<Backend>) -> Self {
        let (requests, mut request_queue) = mpsc::channel(QUEUE_CAPACITY);
        let (message_sender, messages) = mpsc::channel(QUEUE_CAPACITY);
        let reader = futures_util::stream::poll_fn(move |context| {
            request_queue.poll_recv(context).map(|request| Some(Ok(Frame::Binary(request?))))
        });
        let join_fragments = |(sender, mut message): (mpsc::Sender<Bytes>, Vec<u8>), frame: Frame| async move {
            if frame.is_close() {
                return Ok((sender, message));
            }
            let is_final = !matches!(&frame, Frame::Frame(fragment) if !fragment.header().is_final);
            message.extend_from_slice(&frame.into_data());
            if is_final {
                sender.send(std::mem::take(&mut message).into()).await?;
            }
            Ok::<_, mpsc::error::SendError<_>>((sender, message))
        };
        let writer = futures_util::sink::unfold((message_sender, Vec::new()), join_fragments);
        tokio::spawn(run_session(backend, ClientTable::build_internal_client(), reader, Box::pin(writer)));
        Self { requests, messages }
    }

    /// Sends one JSON-RPC message. Returns false if the session has ended.
    pub async fn send_message(&self, message: Bytes) -> bool {
        self.requests.send(message).await.is_ok()
    }

    /// Returns the next response or notification, or `None` once the session has ended. It is safe to cancel.
    pub async fn receive_message(&mut self) -> Option<Bytes> {
        self.messages.recv().await
    }
}
