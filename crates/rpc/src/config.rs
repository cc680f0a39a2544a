//! The limits that an operator may change. `mesa_api::limits` holds the fixed ones.

use std::time::Duration;

/// The resource limits of a server.
#[derive(Clone, Copy, Debug)]
pub struct RpcConfig {
    /// Further connections get HTTP status 503.
    pub max_connections: usize,
    /// The limit on subscriptions over all connections.
    pub max_subscriptions: usize,
    /// The threads that call [`Node::submit`](crate::Node::submit).
    pub submission_threads: usize,
    /// The bytes of transactions that may wait for a submission thread.
    pub submission_queue_bytes: usize,
    /// The limit on transactions whose outcome a client awaits.
    pub max_awaited_transactions: usize,
    /// The bytes of requests that may be in progress. A request counts as at least 2 KiB.
    pub request_memory_bytes: usize,
    /// Reads of history and large results are refused while this many bytes of responses are unsent.
    pub response_memory_bytes: usize,
    /// The reads of history that run at once.
    pub history_read_threads: usize,
    /// The longest wait of a read for a quorum, for `minContextSlot` or for a proof's block.
    pub read_timeout: Duration,
    /// A validator that confirms no block for this long counts as stale.
    pub stall_timeout: Duration,
    /// A WebSocket that accepts no message for this long is closed as a slow consumer.
    pub write_timeout: Duration,
}

impl Default for RpcConfig {
    fn default() -> Self {
        Self {
            max_connections: 512,
            max_subscriptions: 2048,
            submission_threads: 2,
            submission_queue_bytes: 8 << 20,
            max_awaited_transactions: 500_000,
            request_memory_bytes: 128 << 20,
            response_memory_bytes: 256 << 20,
            history_read_threads: 4,
            read_timeout: mesa_api::limits::MIN_READ_TIMEOUT,
            stall_timeout: Duration::from_secs(2),
            write_timeout: Duration::from_secs(10),
        }
    }
}
