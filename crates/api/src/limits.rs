//! The limits that every server enforces. `docs/api.md` lists them.

use std::time::Duration;

/// The maximum length of an HTTP body or a WebSocket message from a client.
pub const MAX_REQUEST_BYTES: usize = 1 << 20;
/// The maximum number of calls in a JSON-RPC batch.
pub const MAX_BATCH_CALLS: usize = 100;
/// The maximum number of transactions in one submission.
pub const MAX_BATCH_TRANSACTIONS: usize = 2048;
/// The maximum number of ids in one request, and of items in one page.
pub const MAX_PAGE_ITEMS: usize = 1000;
/// The maximum number of ids in one `getPayments`.
pub const MAX_LOOKUP_PAYMENT_IDS: usize = 4096;
/// The maximum number of records in one `getPaymentRecords`.
pub const MAX_PAGE_PAYMENT_RECORDS: usize = 16_384;
/// A page of `getPostings` takes no further receipt once it has this many rows.
pub const MAX_PAGE_POSTINGS: usize = 20_000;
/// `getRawBlocks` adds no block to a response that has reached this many bytes before base64.
pub const RAW_BLOCKS_TARGET_BYTES: usize = 4 << 20;
/// A response takes no further receipt once its receipts hold this many events.
pub const RESPONSE_EVENT_TARGET: usize = 50_000;
/// The maximum number of subscriptions on one connection.
pub const MAX_CONNECTION_SUBSCRIPTIONS: usize = 64;
/// The maximum number of access tokens in one call.
pub const MAX_CALL_TOKENS: usize = 256;
/// The maximum number of keys for which one connection holds a token.
pub const MAX_CONNECTION_TOKENS: usize = 4096;
/// The default wait of `submitAndWait`.
pub const DEFAULT_WAIT_MS: u64 = 30_000;
/// The maximum wait of `submitAndWait`.
pub const MAX_WAIT_MS: u64 = 120_000;
/// How long a read may wait on the server, unless [`READ_TIMEOUT_SLOTS`] take longer.
pub const MIN_READ_TIMEOUT: Duration = Duration::from_secs(5);
/// Three times the 32 slots that finalization takes at least. A finalized proof waits for that.
pub const READ_TIMEOUT_SLOTS: u64 = 96;

/// Computes how long a read may wait on the server of a chain with `slot_duration_ms`.
pub fn compute_read_timeout(slot_duration_ms: u64) -> Duration {
    MIN_READ_TIMEOUT.max(Duration::from_millis(slot_duration_ms.saturating_mul(READ_TIMEOUT_SLOTS)))
}
