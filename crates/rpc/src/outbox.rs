//! The messages that wait for one WebSocket, and the memory of all unsent responses.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::Bytes;
use mesa_api::ServerMessage;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::Notify;

/// Producers that can wait do so above this backlog.
const PAUSE_BYTES: usize = 256 << 10;
/// A message counts as at least the length of a WebSocket Pong.
const MIN_MESSAGE_COST: usize = 128;
/// Above this backlog, a connection is a slow consumer.
const MAX_BACKLOG_BYTES: usize = 128 << 20;
/// The same, while the response budget is exhausted.
const MAX_BACKLOG_BYTES_UNDER_PRESSURE: usize = 1 << 20;

/// Counts the bytes of unsent responses over all connections.
#[derive(Clone)]
pub(crate) struct ResponseBudget {
    used_bytes: Arc<AtomicUsize>,
    capacity_bytes: usize,
}

struct ChargedBuffer {
    buffer: Vec<u8>,
    used_bytes: Arc<AtomicUsize>,
}

impl AsRef<[u8]> for ChargedBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for ChargedBuffer {
    fn drop(&mut self) {
        self.used_bytes.fetch_sub(self.buffer.capacity(), Ordering::Relaxed);
    }
}

impl ResponseBudget {
    pub fn new(capacity_bytes: usize) -> Self {
        Self { used_bytes: Arc::default(), capacity_bytes }
    }

    pub fn is_exhausted(&self) -> bool {
        self.used_bytes.load(Ordering::Relaxed) >= self.capacity_bytes
    }

    /// Counts `buffer` until the result is dropped.
    pub fn charge_buffer(&self, buffer: Vec<u8>) -> Bytes {
        self.used_bytes.fetch_add(buffer.capacity(), Ordering::Relaxed);
        Bytes::from_owner(ChargedBuffer { buffer, used_bytes: self.used_bytes.clone() })
    }

    pub fn encode_json(&self, value: &impl Serialize) -> Bytes {
        self.charge_buffer(serde_json::to_vec(value).expect("API types are valid JSON"))
    }

    pub fn encode_notification(&self, message: &ServerMessage) -> Bytes {
        #[derive(Serialize)]
        struct Envelope<'a> {
            jsonrpc: &'static str,
            #[serde(flatten)]
            message: &'a ServerMessage,
        }
        self.encode_json(&Envelope { jsonrpc: "2.0", message })
    }
}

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
pub(crate) struct Outbox {
    budget: ResponseBudget,
    backlog: Mutex<Backlog>,
    has_messages: Notify,
    has_capacity: Notify,
    has_closed: Notify,
}

impl Outbox {
    pub fn new(budget: ResponseBudget) -> Self {
        let [has_messages, has_capacity, has_closed] = Default::default();
        Self { budget, backlog: Mutex::default(), has_messages, has_capacity, has_closed }
    }

    /// Queues `message`, or closes the outbox if the backlog is over its limit.
    pub fn push_message(&self, message: Bytes) {
        let limit =
            if self.budget.is_exhausted() { MAX_BACKLOG_BYTES_UNDER_PRESSURE } else { MAX_BACKLOG_BYTES };
        let mut backlog = self.backlog.lock();
        if backlog.is_closed || backlog.byte_count > limit {
            *backlog = Backlog { is_closed: true, ..Backlog::default() };
            return self.has_closed.notify_one();
        }
        backlog.byte_count += get_cost(&message);
        backlog.messages.push_back(message);
        drop(backlog);
        self.has_messages.notify_one();
    }

    pub fn push_notification(&self, message: &ServerMessage) {
        self.push_message(self.budget.encode_notification(message));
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
                    self.has_capacity.notify_waiters();
                    return messages;
                }
            }
            self.has_messages.notified().await;
        }
    }
}
