//! A subscription that resumes on another validator without gaps or repeats.

use std::sync::Arc;

use futures_util::SinkExt;
use mesa_api::methods::{GetBlock, GetGenesis, GetSlot, Subscribe};
use mesa_api::{
    Commitment, Context, ErrorCode, Method, Notification, ReadMethod, ReadOptions, Response, RpcError,
    ServerMessage, Topic,
};
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout};
use tokio_tungstenite::tungstenite::Message;

use crate::checks::{check_notification, require, require_equal};
use crate::connection::{ReadParams, Request, decode_response};
use crate::failover::{RETRY_DELAY, check_chain, compute_deadline};
use crate::socket::{SocketReader, SocketWriter, open_socket};
use crate::{Client, ClientError, Cursor};

/// The notifications of one topic, in block order. It has its own socket.
pub struct Subscription {
    cursor: Option<Cursor>,
    receiver: Arc<Mutex<NotificationReceiver>>,
    /// The wait for the next notification. It outlives a cancelled call, so its timeouts and reconnections do too.
    wait: Option<JoinHandle<Result<Notification, ClientError>>>,
}

struct NotificationReceiver {
    client: Client,
    topic: Topic,
    commitment: Commitment,
    cursor: Option<Cursor>,
    /// The validator that sent the last notification.
    endpoint_index: usize,
    /// One entry per validator. Several are open only while that one is unresponsive, and all are at the cursor.
    sockets: Vec<Mutex<Option<OpenSocket>>>,
}

struct OpenSocket {
    writer: SocketWriter,
    reader: SocketReader,
}

impl OpenSocket {
    async fn call_method<M: Method>(
        &mut self,
        address: &str,
        method: &M,
    ) -> Result<Response<M::Output>, ClientError> {
        self.send_request::<M>(address, Request::encode(0, M::NAME, method)).await
    }

    async fn read_method<M: ReadMethod>(
        &mut self,
        address: &str,
        method: &M,
        options: ReadOptions,
    ) -> Result<Response<M::Output>, ClientError> {
        self.send_request::<M>(address, Request::encode(0, M::NAME, ReadParams { method, options })).await
    }

    async fn send_request<M: Method>(
        &mut self,
        address: &str,
        request: String,
    ) -> Result<Response<M::Output>, ClientError> {
        let sent = self.writer.send(Message::text(request)).await;
        sent.map_err(|error| ClientError::from_transport(address, error))?;
        decode_response(&self.reader.read_text().await?)
    }

    /// Fails unless the validator's chain has the block of `cursor`, after which `request` resumes.
    async fn check_cursor(
        &mut self,
        address: &str,
        cursor: Cursor,
        request: &Subscribe,
    ) -> Result<(), ClientError> {
        let Cursor { height, slot, block_id } = cursor;
        if height == 0 || cursor == Cursor::from_height(height) {
            return Ok(());
        }
        let tip = self.read_method(address, &GetSlot {}, ReadOptions::CONFIRMED).await?.context;
        if tip.height >= height {
            let options = ReadOptions { min_context_slot: Some(tip.slot), ..ReadOptions::CONFIRMED };
            let block = self.read_method(address, &GetBlock { height: Some(height) }, options).await?.value;
            if slot.is_none_or(|slot| slot == block.slot) && block_id.is_none_or(|id| id == block.id) {
                return Ok(());
            }
        } else if slot.is_none_or(|slot| tip.slot < slot) {
            // The validator may only lag. It refuses `request` if the cursor is too far ahead for that.
            self.call_method(address, request).await?;
            let message =
                format!("the height of {address} is {}, expected at least the cursor's {height}", tip.height);
            return Err(RpcError::new(ErrorCode::CatchingUp, message).into());
        }
        Err(ClientError::AbandonedCursor { address: address.to_owned(), height })
    }
}

impl Client {
    /// Subscribes to the blocks above `after_height`, or to future blocks if that is `None`. A height does not
    /// identify a block after the restart procedure, so resume with [`Self::subscribe_after`].
    pub async fn subscribe(
        &self,
        topic: Topic,
        commitment: Commitment,
        after_height: Option<u64>,
    ) -> Result<Subscription, ClientError> {
        self.subscribe_after(topic, commitment, after_height.map(Cursor::from_height)).await
    }

    /// Like [`Self::subscribe`], but fails with [`ClientError::AbandonedCursor`] if the chain lacks the block of `cursor`.
    pub async fn subscribe_after(
        &self,
        topic: Topic,
        commitment: Commitment,
        cursor: Option<Cursor>,
    ) -> Result<Subscription, ClientError> {
        let endpoints = self.get_endpoints();
        let sockets = (0..endpoints.get_count()).map(|_| Mutex::new(None)).collect();
        let mut subscription = NotificationReceiver {
            client: self.clone(),
            topic,
            commitment,
            cursor,
            endpoint_index: 0,
            sockets,
        };
        let deadline = compute_deadline(self.get_options().retry_timeout);
        let (index, (socket, start)) = loop {
            match endpoints
                .race_attempts(endpoints.get_active_index(), |index| subscription.subscribe_at(index))
                .await
            {
                Err(error)
                    if error.is_retryable() && !error.is_contradiction() && Instant::now() < deadline =>
                {
                    tokio::time::sleep(RETRY_DELAY).await
                }
                result => break result?,
            }
        };
        // A topic with a snapshot has no cursor until that arrives.
        if !subscription.topic.has_snapshot() {
            subscription
                .cursor
                .get_or_insert(Cursor { slot: Some(start.slot), ..Cursor::from_height(start.height) });
        }
        (subscription.endpoint_index, *subscription.sockets[index].get_mut()) = (index, Some(socket));
        Ok(Subscription { cursor: subscription.cursor, receiver: Arc::new(subscription.into()), wait: None })
    }
}

impl Subscription {
    /// Returns the height up to which blocks have been reported.
    pub fn get_cursor(&self) -> Option<u64> {
        self.cursor.map(|cursor| cursor.height)
    }

    /// Returns the last reported block. Store it, and pass it to [`Client::subscribe_after`] in another process.
    pub fn get_block_cursor(&self) -> Option<Cursor> {
        self.cursor
    }

    /// Waits for the next notification, reconnecting as needed. It is safe to cancel, and to call again after
    /// an error.
    pub async fn receive_notification(&mut self) -> Result<Notification, ClientError> {
        let wait = self.wait.get_or_insert_with(|| {
            let receiver = self.receiver.clone();
            tokio::spawn(async move { receiver.lock().await.receive_notification().await })
        });
        let result = wait.await;
        self.wait = None;
        let notification = result.map_err(|error| ClientError::from_transport("a validator", error))??;
        self.cursor = Some(Cursor::from_notification(&notification));
        Ok(notification)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.wait.iter().for_each(JoinHandle::abort);
    }
}

impl NotificationReceiver {
    async fn receive_notification(&mut self) -> Result<Notification, ClientError> {
        let options = *self.client.get_options();
        let deadline = compute_deadline(options.request_timeout.saturating_add(options.retry_timeout));
        loop {
            let endpoints = self.client.get_endpoints();
            if self.sockets[self.endpoint_index].get_mut().is_none() {
                self.endpoint_index = endpoints.get_active_index();
            }
            match endpoints.race_attempts(self.endpoint_index, |index| self.receive_at(index)).await {
                Ok((index, notification)) => {
                    let socket = self.sockets[index].get_mut().take();
                    self.sockets.iter_mut().for_each(|socket| *socket.get_mut() = None);
                    (self.endpoint_index, *self.sockets[index].get_mut()) = (index, socket);
                    self.cursor = Some(Cursor::from_notification(&notification));
                    return Ok(notification);
                }
                // Some validator has accepted the topic, and may be restarting.
                Err(error)
                    if !(error.is_retryable() || error.is_unsupported())
                        || error.is_contradiction()
                        || Instant::now() >= deadline =>
                {
                    return Err(error);
                }
                Err(_) => tokio::time::sleep(RETRY_DELAY).await,
            }
        }
    }

    /// Returns the notification after the cursor from the validator at `index`, subscribing first if needed.
    async fn receive_at(&self, index: usize) -> Result<Notification, ClientError> {
        let (endpoints, genesis) = (self.client.get_endpoints(), self.client.get_genesis());
        let mut entry = self.sockets[index].lock().await;
        // The shared connection carries the probes.
        let result = endpoints.call_endpoint(index, genesis.chain_id, |_| async {
            let socket = match &mut *entry {
                Some(socket) => socket,
                entry => entry.insert(self.subscribe_at(index).await?.0),
            };
            // The server reports its cursor periodically, so silence means that it has stalled.
            let silence_timeout =
                self.client.get_options().compute_call_timeout(genesis.genesis.slot_duration_ms);
            let text = timeout(silence_timeout, socket.reader.read_text()).await.map_err(|_| {
                let cause = format!("no notification within {silence_timeout:?}");
                ClientError::from_transport(endpoints.get_address(index), cause)
            })??;
            self.decode_notification(&text)
        });
        result.await.inspect_err(|_| *entry = None)
    }

    fn decode_notification(&self, text: &str) -> Result<Notification, ClientError> {
        let notification = match serde_json::from_str(text)? {
            ServerMessage::Subscription(notification) => *notification,
            ServerMessage::Termination(termination) => return Err(termination.error.into()),
            _ => return Err(ClientError::InvalidResponse("a subscription received a stream message".into())),
        };
        let Self { topic, commitment, cursor, .. } = self;
        match cursor {
            Some(cursor) => require_equal("previousHeight", notification.previous_height, cursor.height)?,
            None => {
                require!(notification.update.is_snapshot(), "the first update of {topic:?} is not a snapshot")
            }
        }
        check_notification(&self.client.get_genesis().chain_id, topic, *commitment, &notification)?;
        Ok(notification)
    }

    /// Returns a subscribed socket and the validator's latest block.
    async fn subscribe_at(&self, index: usize) -> Result<(OpenSocket, Context), ClientError> {
        let address = self.client.get_endpoints().get_address(index);
        let subscribe = async {
            let (writer, reader) = open_socket(address).await?;
            let mut socket = OpenSocket { writer, reader };
            let info = socket.call_method(address, &GetGenesis {}).await?.value;
            check_chain(address, &info, Some(self.client.get_genesis().chain_id))?;
            let (topic, after_height) = (self.topic.clone(), self.cursor.map(|cursor| cursor.height));
            let request = Subscribe { subscription: 0, topic, commitment: self.commitment, after_height };
            // On this socket, because another one may reach another validator or process.
            if let Some(cursor) = self.cursor {
                socket.check_cursor(address, cursor, &request).await?;
            }
            let start = socket.call_method(address, &request).await?.context;
            Ok((socket, start))
        };
        let result = timeout(self.client.get_options().request_timeout, subscribe).await;
        result.map_err(|error| ClientError::from_transport(address, error))?
    }
}
