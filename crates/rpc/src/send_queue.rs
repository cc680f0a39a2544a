//! The messages that wait for one WebSocket.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use mesa_api::ServerMessage;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::client::{ClientConnection, Resource};
use crate::responder::encode_notification;

/// Producers that can wait do so above this backlog.
const PAUSE_BYTES: usize = 256 << 10;
/// A message counts as at least the length of a WebSocket Pong.
const MIN_MESSAGE_COST: usize = 128;
/// Above this backlog, a connection is a slow consumer.
const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// The same, for a connection that has its share of the response memory.
const MAX_BACKLOG_BYTES_UNDER_PRESSURE: usize = 1 << 20;

fn get_cost(message: &Bytes) -> usize {
    message.len().max(MIN_MESSAGE_COST)
}

#[derive(Default)]
struct Backlog {
    messages: VecDeque<Bytes>,
    byte_count: usize,
    is_closed: bool,
}

/// A bounded queue of messages to one client. Pushing never blocks.
pub(crate) struct SendQueue {
    pub client: Arc<ClientConnection>,
    backlog: Mutex<Backlog>,
    has_messages: Notify,
    has_capacity: Notify,
    has_closed: Notify,
}

impl SendQueue {
    pub fn new(client: Arc<ClientConnection>) -> Self {
        let [has_messages, has_capacity, has_closed] = Default::default();
        Self { client, backlog: Mutex::default(), has_messages, has_capacity, has_closed }
    }

    /// Queues `message`, or closes the send queue if the backlog is over its limit.
    pub fn push_message(&self, message: Bytes) {
        let mut backlog = self.backlog.lock();
        let is_over_share = backlog.byte_count > MAX_BACKLOG_BYTES_UNDER_PRESSURE
            && !self.client.has_share(Resource::ResponseBytes, 0);
        if backlog.is_closed || backlog.byte_count > MAX_BACKLOG_BYTES || is_over_share {
            *backlog = Backlog { is_closed: true, ..Backlog::default() };
            return self.has_closed.notify_one();
        }
        backlog.byte_count += get_cost(&message);
        backlog.messages.push_back(message);
        drop(backlog);
        self.has_messages.notify_one();
    }

    pub fn push_notification(&self, message: &ServerMessage) {
        self.push_message(encode_notification(&self.client, message));
    }

    /// Reports that the connection's share of the response memory has no room for an update. If its own unsent messages
    /// fill that share, it is a slow consumer.
    pub fn handle_refused_update(&self) {
        if self.client.get_usage(Resource::ResponseBytes) > MAX_BACKLOG_BYTES_UNDER_PRESSURE {
            self.close();
            self.has_closed.notify_one();
        }
    }

    /// Drops the backlog and every later message.
    pub fn close(&self) {
        *self.backlog.lock() = Backlog { is_closed: true, ..Backlog::default() };
    }

    pub async fn wait_for_overflow(&self) {
        self.has_closed.notified().await;
    }

    /// Waits until the client has taken most of the backlog.
    pub async fn wait_for_capacity(&self) {
        loop {
            let notified = self.has_capacity.notified();
            if self.backlog.lock().byte_count < PAUSE_BYTES {
                return;
            }
            notified.await;
        }
    }

    /// Waits for messages and returns one write's worth.
    pub async fn take_messages(&self) -> Vec<Bytes> {
        loop {
            {
                let mut backlog = self.backlog.lock();
                let (mut messages, mut byte_count) = (Vec::new(), 0);
                while byte_count < PAUSE_BYTES
                    && let Some(message) = backlog.messages.pop_front()
                {
                    byte_count += get_cost(&message);
                    messages.push(message);
                }
                if !messages.is_empty() {
                    backlog.byte_count -= byte_count;
                    // Only the remaining messages are charged.
                    if backlog.messages.is_empty() {
                        backlog.messages.shrink_to(PAUSE_BYTES / MIN_MESSAGE_COST);
                    }
                    self.has_capacity.notify_waiters();
                    return messages;
                }
            }
            self.has_messages.notified().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::client_table::ClientTable;

    #[tokio::test]
    async fn drained_backlog_leaves_no_uncharged_capacity() {
        let queue = SendQueue::new(ClientTable::build_internal_client());
        (0..100_000).for_each(|_| queue.push_message(Bytes::new()));
        while queue.backlog.lock().byte_count > 0 {
            queue.take_messages().await;
        }
        assert!(queue.backlog.lock().messages.capacity() <= 2 * PAUSE_BYTES / MIN_MESSAGE_COST);
    }
}
