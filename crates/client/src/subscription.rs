//! A subscription that resumes on another validator without gaps or repeats.

use futures_util::SinkExt;
use mesa_api::methods::{GetGenesis, Subscribe};
use mesa_api::{Commitment, Method, Notification, Response, ServerMessage, Topic};
use tokio::time::{Instant, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::client::{RETRY_DELAY, check_chain};
use crate::connection::{Request, decode_response};
use crate::socket::{SocketReader, SocketWriter, open_socket};
use crate::{Client, ClientError};

/// The notifications of one topic, in block order. It has its own socket and spawns no task.
pub struct Subscription {
    client: Client,
    /// `after_height` is the cursor.
    request: Subscribe,
    socket: Option<OpenSocket>,
}

struct OpenSocket {
    endpoint_index: usize,
    writer: SocketWriter,
    reader: SocketReader,
}

impl OpenSocket {
    async fn call_method<M: Method>(
        &mut self,
        address: &str,
        method: &M,
    ) -> Result<Response<M::Output>, ClientError> {
        let sent = self.writer.send(Message::text(Request::encode(0, M::NAME, method))).await;
        sent.map_err(|error| ClientError::from_transport(address, error))?;
        decode_response(&self.reader.read_text().await?)
    }
}

impl Client {
    /// Subscribes to the blocks above `after_height`, or to future blocks if that is `None`.
    pub async fn subscribe(
        &self,
        topic: Topic,
        commitment: Commitment,
        after_height: Option<u64>,
    ) -> Result<Subscription, ClientError> {
        let request = Subscribe { subscription: 0, topic, commitment, after_height };
        let mut subscription = Subscription { client: self.clone(), request, socket: None };
        subscription.reconnect_socket(Instant::now() + self.get_options().retry_timeout).await?;
        Ok(subscription)
    }
}

impl Subscription {
    /// Returns the height up to which blocks have been reported. Store it to resume in another process.
    pub fn get_cursor(&self) -> Option<u64> {
        self.request.after_height
    }

    /// Waits for the next notification, reconnecting as needed. It is safe to cancel, and to call again after
    /// an error.
    pub async fn receive_notification(&mut self) -> Result<Notification, ClientError> {
        let options = *self.client.get_options();
        let deadline = Instant::now() + options.request_timeout + options.retry_timeout;
        loop {
            let Some(socket) = &mut self.socket else {
                self.reconnect_socket(deadline).await?;
                continue;
            };
            let index = socket.endpoint_index;
            // The server reports its cursor periodically, so silence means that it has stalled.
            let text =
                timeout(options.request_timeout, socket.reader.read_text()).await.unwrap_or_else(|_| {
                    let cause = format!("no notification within {:?}", options.request_timeout);
                    Err(ClientError::from_transport(self.client.get_address(index), cause))
                });
            let error = match text.and_then(|text| self.accept_message(&text)) {
                Ok(notification) => return Ok(notification),
                Err(error) => error,
            };
            self.socket = None;
            self.client.fail_over(index);
            if !error.is_retryable() || Instant::now() >= deadline {
                return Err(error);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    fn accept_message(&mut self, text: &str) -> Result<Notification, ClientError> {
        let notification = match serde_json::from_str(text)? {
            ServerMessage::Subscription(notification) => *notification,
            ServerMessage::Termination(termination) => return Err(termination.error.into()),
            _ => return Err(ClientError::InvalidResponse("a subscription received a stream message".into())),
        };
        if let Some(cursor) =
            self.request.after_height.filter(|cursor| *cursor != notification.previous_height)
        {
            let actual = notification.previous_height;
            return Err(ClientError::InvalidResponse(format!(
                "previousHeight is {actual}, expected {cursor}"
            )));
        }
        self.request.after_height = Some(notification.context.height);
        Ok(notification)
    }

    async fn reconnect_socket(&mut self, deadline: Instant) -> Result<(), ClientError> {
        loop {
            let mut last_error = None;
            for index in self.client.iter_endpoint_indexes() {
                let result =
                    timeout(self.client.get_options().request_timeout, self.subscribe_at(index)).await;
                match result.unwrap_or_else(|error| {
                    Err(ClientError::from_transport(self.client.get_address(index), error))
                }) {
                    Err(error) if error.is_retryable() => last_error = Some(error),
                    result => return result,
                }
                self.client.fail_over(index);
            }
            if let Some(error) = last_error.filter(|_| Instant::now() >= deadline) {
                return Err(error);
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn subscribe_at(&mut self, endpoint_index: usize) -> Result<(), ClientError> {
        let address = self.client.get_address(endpoint_index);
        let (writer, reader) = open_socket(address).await?;
        let mut socket = OpenSocket { endpoint_index, writer, reader };
        let info = socket.call_method(address, &GetGenesis {}).await?.value;
        check_chain(address, &info, Some(self.client.get_genesis().chain_id))?;
        let start_height = socket.call_method(address, &self.request).await?.context.height;
        // A book has no cursor until its snapshot arrives.
        if !matches!(self.request.topic, Topic::Book { .. }) {
            self.request.after_height.get_or_insert(start_height);
        }
        self.socket = Some(socket);
        Ok(())
    }
}
