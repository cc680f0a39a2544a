//! A subscription that resumes on another validator without gaps or repeats.

pub(crate) mod postings;
pub(crate) mod sockets;

use std::sync::Arc;

use mesa_api::methods::Subscribe;
use mesa_api::{Commitment, Context, Notification, Topic, requires_cursor_chain};
use mesa_types::ChainId;
use tokio::sync::Mutex;
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout_at};

use self::sockets::Channel;
use crate::checks::{check_notification, require, require_equal};
use crate::failover::{RETRY_DELAY, compute_deadline};
use crate::{Client, ClientError, Cursor};

/// The notifications of one topic, in block order. Up to 64 subscriptions of a client share one socket.
pub struct Subscription {
    chain_id: ChainId,
    cursor: Option<Cursor>,
    receiver: Arc<Mutex<NotificationReceiver>>,
    /// The wait for the next notification. It outlives a cancelled call, so its timeouts and reconnections do too.
    wait: Option<JoinHandle<Result<Notification, ClientError>>>,
}

struct NotificationReceiver {
    client: Client,
    topic: Topic,
    commitment: Commitment,
    /// The height of the last notification.
    cursor: Option<u64>,
    /// The validator that sent the last notification.
    endpoint_index: usize,
    /// One entry per validator. Several are open only while that one is unresponsive, and all are at the cursor.
    sockets: Vec<Mutex<Option<Channel>>>,
}

impl Client {
    /// Subscribes to the blocks above `after_height`, or to future blocks if that is `None`. A successor chain
    /// refuses a height above 0 without a chain id, so resume with [`Self::subscribe_after`].
    pub async fn subscribe(
        &self,
        topic: Topic,
        commitment: Commitment,
        after_height: Option<u64>,
    ) -> Result<Subscription, ClientError> {
        self.subscribe_after(topic, commitment, after_height.map(Cursor::from_height)).await
    }

    /// Like [`Self::subscribe`], but fails with [`ClientError::AbandonedCursor`] if `cursor` may be of another chain,
    /// and with `invalid_params` if it may be of a block that a recovery has lost.
    pub async fn subscribe_after(
        &self,
        topic: Topic,
        commitment: Commitment,
        cursor: Option<Cursor>,
    ) -> Result<Subscription, ClientError> {
        cursor.map_or(Ok(()), |cursor| cursor.check_chain(self.get_genesis()))?;
        let (endpoints, chain_id) = (self.get_endpoints(), self.get_genesis().chain_id);
        let sockets = (0..endpoints.get_count()).map(|_| Mutex::new(None)).collect();
        let mut subscription = NotificationReceiver {
            client: self.clone(),
            topic,
            commitment,
            cursor: cursor.map(|cursor| cursor.height),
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
            subscription.cursor.get_or_insert(start.height);
        }
        (subscription.endpoint_index, *subscription.sockets[index].get_mut()) = (index, Some(socket));
        Ok(Subscription {
            chain_id,
            cursor: match cursor {
                Some(cursor) => Some(Cursor { chain_id: Some(chain_id), ..cursor }),
                None => subscription.cursor.map(|height| Cursor::from_report(self.get_genesis(), height)),
            },
            receiver: Arc::new(subscription.into()),
            wait: None,
        })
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
        self.cursor = Some(Cursor {
            block_id: notification.block_id,
            ..Cursor::new(self.chain_id, notification.context.height)
        });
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
                    self.cursor = Some(notification.context.height);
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
        let result = endpoints.call_endpoint(index, self.client.get_chain(), |_| async {
            // The server reports its cursor periodically, so silence means that it has stalled.
            let silence_timeout =
                self.client.get_options().compute_call_timeout(genesis.genesis.slot_duration_ms);
            loop {
                let channel = match &mut *entry {
                    Some(channel) => channel,
                    entry => entry.insert(self.subscribe_at(index).await?.0),
                };
                let notification = channel
                    .get_meter()
                    .limit_wait(silence_timeout, channel.read_notification())
                    .await
                    .ok_or_else(|| {
                        let cause = format!("no notification within {silence_timeout:?}");
                        ClientError::from_transport(endpoints.get_address(index), cause)
                    })??;
                match notification {
                    Some(notification) => return self.accept_notification(notification),
                    None => *entry = None,
                }
            }
        });
        result.await.inspect_err(|error| entry.take().iter().for_each(|channel| channel.report_error(error)))
    }

    fn accept_notification(&self, notification: Notification) -> Result<Notification, ClientError> {
        let Self { topic, commitment, cursor, .. } = self;
        match cursor {
            Some(cursor) => require_equal("previousHeight", notification.previous_height, *cursor)?,
            None => {
                require!(notification.update.is_snapshot(), "the first update of {topic:?} is not a snapshot")
            }
        }
        check_notification(&self.client.get_genesis().chain_id, topic, *commitment, &notification)?;
        Ok(notification)
    }

    /// Returns a subscribed channel and the validator's latest block.
    async fn subscribe_at(&self, index: usize) -> Result<(Channel, Context), ClientError> {
        let (address, info) = (self.client.get_endpoints().get_address(index), self.client.get_genesis());
        let deadline = compute_deadline(self.client.get_options().request_timeout);
        let convert_timeout = |error| ClientError::from_transport(address, error);
        let open_channel = self.client.get_subscription_sockets().open_channel(
            address,
            self.client.get_chain(),
            &self.client.get_endpoints().keyring,
            self.client.get_endpoints().get_backoff(index),
        );
        let mut channel = timeout_at(deadline, open_channel).await.map_err(convert_timeout)??;
        let request = Subscribe {
            subscription: 0,
            topic: self.topic.clone(),
            commitment: self.commitment,
            after_height: self.cursor,
            after_chain_id: requires_cursor_chain(&info.genesis).then_some(info.chain_id),
        };
        let start = channel
            .get_meter()
            .limit_wait(deadline - Instant::now(), channel.start_subscription(request))
            .await;
        let start = start.ok_or_else(|| ClientError::from_transport(address, "no response to subscribe"));
        let start = start.flatten().inspect_err(|error| channel.report_error(error))?;
        Ok((channel, start))
    }
}
