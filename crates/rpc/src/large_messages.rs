//! Moves a connection's tasks off the runtime while it has a large message (`journal/rpc-fairness.md`).
//!
//! Reading, parsing, copying and writing a message cost time in proportion to its length, and the runtime's threads
//! serve tasks in FIFO order. So while a connection has a large message, each poll of its tasks is a job of a
//! low-priority pool, whose time is divided fairly. Its requests in progress count as one message, and so do those of
//! the busy connections of one address. A flood of short calls counts as one too. Sockets and timers stay registered with the runtime.

use std::cell::Cell;
use std::future::poll_fn;
use std::panic::{AssertUnwindSafe, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll, Wake, Waker};

use futures_util::FutureExt;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::client::ClientConnection;
use crate::read_pool::ReadPool;

/// A longer message is large. One of this length costs about as much as moving a poll to another thread.
const MAX_SMALL_MESSAGE_BYTES: usize = 32 << 10;
/// A connection with at most this many bytes in progress, such as a few payments, ignores the others of its address.
const MAX_LIGHT_CONNECTION_BYTES: usize = 2 << 10;
/// The runtime serves the calls of one address at this mean interval, which takes about a quarter of a core.
const CALL_INTERVAL_US: u64 = 50;
/// How far an address may be ahead of that rate. It counts as flooding in the second half.
const MAX_CALL_LEAD_US: u64 = 200_000;
/// The connections of one address that may be in the runtime's queue with new requests.
pub(crate) const SOURCE_TURN_LIMIT: usize = 8;

thread_local! {
    /// Whether this is a runtime thread within a poll by [`run_connection_task`].
    static IS_RUNTIME_POLL: Cell<bool> = const { Cell::new(false) };
}

/// Adds to the message bytes of a connection until it is dropped.
pub(crate) struct LargeMessage {
    client: Arc<ClientConnection>,
    byte_count: usize,
}

impl LargeMessage {
    /// Counts a request of any length, because concurrent requests cost as much as one of their total length.
    pub fn register_part(client: &Arc<ClientConnection>, byte_count: usize) -> Self {
        client.change_message_bytes(|counter| counter.fetch_add(byte_count, Relaxed));
        Self { client: client.clone(), byte_count }
    }

    /// Returns `None` if `byte_count` is small. It takes effect with the next poll of each task.
    pub fn register_message(client: &Arc<ClientConnection>, byte_count: usize) -> Option<Self> {
        (byte_count > MAX_SMALL_MESSAGE_BYTES).then(|| Self::register_part(client, byte_count))
    }

    /// Like [`Self::register_message`], and continues the calling task of `client` on the pool if the message is large.
    pub async fn move_task(client: &Arc<ClientConnection>, byte_count: usize) -> Option<Self> {
        let message = Self::register_message(client, byte_count)?;
        leave_runtime(client).await;
        Some(message)
    }
}

impl Drop for LargeMessage {
    fn drop(&mut self) {
        self.client.change_message_bytes(|counter| counter.fetch_sub(self.byte_count, Relaxed));
    }
}

/// Counts the last request of `client` against the call rate of its source. Above that rate, the
/// connection stays on the pool until its next request.
pub(crate) fn count_call(client: &ClientConnection) {
    let now_us = client.get_activity_time_us();
    let advance_time =
        |time_us: u64| Some((time_us.max(now_us) + CALL_INTERVAL_US).min(now_us + MAX_CALL_LEAD_US));
    let time_us = client.get_source().call_time_us.fetch_update(Relaxed, Relaxed, advance_time);
    client.is_flooding.store(time_us.is_ok_and(|time_us| time_us > now_us + MAX_CALL_LEAD_US / 2), Relaxed);
}

pub(crate) fn has_large_message(client: &ClientConnection) -> bool {
    client.is_flooding.load(Relaxed)
        || (client.message_bytes.load(Relaxed) > MAX_LIGHT_CONNECTION_BYTES
            && client.get_source().message_bytes.load(Relaxed) > MAX_SMALL_MESSAGE_BYTES)
}

/// Admits the connections of one address to the runtime's queue a few at a time. However many of them have requests,
/// another address then waits behind only those few.
pub(crate) async fn wait_for_runtime_turn(client: &ClientConnection) {
    let source = client.get_source();
    // A connection holds one or two references.
    if Arc::strong_count(source) > 2 * SOURCE_TURN_LIMIT && !has_large_message(client) {
        let _permit = source.runtime_turns.acquire().await;
        tokio::task::yield_now().await;
    }
}

/// Ends the current poll if it runs on the runtime although `client` has a large message.
pub(crate) async fn leave_runtime(client: &ClientConnection) {
    poll_fn(|context| {
        if !(IS_RUNTIME_POLL.get() && has_large_message(client)) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await
}

/// The waker of a poll on the pool.
#[derive(Default)]
struct WakeSignal(Notify);

impl Wake for WakeSignal {
    fn wake(self: Arc<Self>) {
        self.0.notify_one();
    }
}

/// Polls `task` on the current runtime, or on `pool` while `client` has a large message. `task` must not block.
pub(crate) async fn run_connection_task<T: Send + 'static>(
    pool: &ReadPool,
    client: &Arc<ClientConnection>,
    task: impl Future<Output = T> + Send + 'static,
) -> T {
    // A panic must end the task, and not a thread of the pool.
    let mut task = Box::pin(AssertUnwindSafe(task).catch_unwind());
    let result = loop {
        let poll_on_runtime = |context: &mut Context<'_>| {
            if has_large_message(client) {
                return Poll::Ready(None);
            }
            IS_RUNTIME_POLL.set(true);
            let poll = task.poll_unpin(context);
            IS_RUNTIME_POLL.set(false);
            poll.map(Some)
        };
        if let Some(result) = poll_fn(poll_on_runtime).await {
            break result;
        }
        let signal = Arc::new(WakeSignal::default());
        let (runtime, waker) = (Handle::current(), Waker::from(signal.clone()));
        let poll_on_pool = move || {
            let _runtime_context = runtime.enter();
            (task.poll_unpin(&mut Context::from_waker(&waker)), task)
        };
        match pool.run_job(client, poll_on_pool).await {
            (Poll::Ready(result), _) => break result,
            (Poll::Pending, pending_task) => task = pending_task,
        }
        signal.0.notified().await;
    };
    result.unwrap_or_else(|panic| resume_unwind(panic))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::RpcConfig;
    use crate::client_table::ClientTable;

    #[test]
    fn flood_of_calls_moves_the_calling_connections_of_its_address_to_the_pool() {
        let table = ClientTable::new(&RpcConfig::default());
        let clients = [1, 1, 1, 2].map(|host| table.register_client([10, 0, 0, host].into()));
        let list_pool_flags = || clients.each_ref().map(|client| has_large_message(&client.0));
        // No time passes for a client without `record_activity`.
        let send_calls = |index: usize, count: u64| (0..count).for_each(|_| count_call(&clients[index].0));
        send_calls(1, 2000);
        assert_eq!(list_pool_flags(), [false; 4]);
        send_calls(1, 100_000);
        send_calls(0, 1);
        send_calls(3, 1);
        assert_eq!(list_pool_flags(), [true, true, false, false]);
        std::thread::sleep(std::time::Duration::from_micros(MAX_CALL_LEAD_US / 2));
        clients[1].0.record_activity();
        send_calls(1, 1);
        assert_eq!(list_pool_flags(), [true, false, false, false]);
    }
}
