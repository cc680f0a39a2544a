//! Adapts the size of pages and batches to a slow link, on which a full response exceeds the request timeout.

use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use mesa_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_PAGE_ITEMS};
use mesa_api::methods::GetHistory;
use mesa_api::{ErrorCode, Page, ReadOptions, Response, TransactionRecord};
use tokio::time::Instant;

use crate::{Client, ClientError};

/// One reduction suffices for single payments, and two for batches, whose records are up to 70 times as long.
const REDUCTION_DIVISOR: usize = 16;
/// The limit doubles after a full response that took less than the timeout divided by this.
const FAST_RESPONSE_DIVISOR: u32 = 8;
/// While the limit is reduced, a response that cannot be divided gets this many timeouts.
const BLOCK_TIMEOUT_FACTOR: u32 = 8;

/// The most records to request in one call.
pub(crate) struct ItemLimit {
    count: AtomicUsize,
    request_timeout: Duration,
}

impl ItemLimit {
    pub(crate) fn new(request_timeout: Duration) -> Self {
        Self { count: MAX_BATCH_TRANSACTIONS.into(), request_timeout }
    }

    pub(crate) fn get_count(&self) -> usize {
        self.count.load(Ordering::Relaxed)
    }

    /// Returns the timeout for the download of a block, if the link is slow.
    pub(crate) fn find_block_timeout(&self) -> Option<Duration> {
        (self.get_count() < MAX_BATCH_TRANSACTIONS)
            .then(|| self.request_timeout.saturating_mul(BLOCK_TIMEOUT_FACTOR))
    }

    /// Runs `call`, which requests `count` items, and adjusts the limit. `count_items` measures its response.
    pub(crate) async fn measure_call<T>(
        &self,
        count: usize,
        call: impl Future<Output = Result<T, ClientError>>,
        count_items: fn(&T) -> usize,
    ) -> Result<T, ClientError> {
        let (start_time, result) = (Instant::now(), call.await);
        match (&result, start_time.elapsed()) {
            (Ok(response), elapsed) if elapsed < self.request_timeout / FAST_RESPONSE_DIVISOR => {
                self.count
                    .fetch_max(MAX_BATCH_TRANSACTIONS.min(2 * count_items(response)), Ordering::Relaxed);
            }
            (Err(ClientError::Transport { .. }), elapsed) if elapsed >= self.request_timeout && count > 1 => {
                self.count.fetch_min(count.div_ceil(REDUCTION_DIVISOR), Ordering::Relaxed);
            }
            _ => {}
        }
        result
    }
}

impl Client {
    /// Returns how many transactions one request carries now. It falls after a timeout, and rises after a fast response.
    pub fn get_batch_limit(&self) -> usize {
        self.get_item_limit().get_count()
    }

    /// Like [`Self::read`], or with `is_stored` like [`Self::read_stored`], but requests a shorter page on a slow link.
    pub async fn read_history_page(
        &self,
        request: &GetHistory,
        options: ReadOptions,
        is_stored: bool,
    ) -> Result<Response<Page<TransactionRecord>>, ClientError> {
        let attempt = |connection| async move {
            let count =
                request.limit.map_or(MAX_PAGE_ITEMS, |limit| limit as usize).min(self.get_batch_limit());
            let request = GetHistory { limit: Some(count as u32), ..request.clone() };
            let call = self.read_checked(connection, &request, options);
            self.get_item_limit().measure_call(count, call, |response| response.value.items.len()).await
        };
        let is_final =
            |error: &ClientError| is_stored && error.get_code() == Some(ErrorCode::HistoryUnavailable);
        let initial_limit = self.get_batch_limit();
        match self.retry_race_until(attempt, is_final).await {
            // The default retry timeout allows only two attempts, so it ends with the second reduction.
            Err(ClientError::Transport { .. })
                if self.get_batch_limit() <= initial_limit / REDUCTION_DIVISOR.pow(2) =>
            {
                Ok(self.retry_race_until(attempt, is_final).await?.1)
            }
            result => Ok(result?.1),
        }
    }
}
