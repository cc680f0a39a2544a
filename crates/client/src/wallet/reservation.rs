//! Keeps the batches of transfers that several machines send from one wallet from interleaving.
//!
//! A batch's first transfer reserves the nonces of the others until their common expiry slot, and the others are sent
//! only once a proof shows that it applied. A batch starts only at a nonce that is not reserved, so its sender knows
//! every transfer of another batch that can precede it.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt};
use mesa_api::limits::{MAX_BATCH_TRANSACTIONS, MAX_PAGE_ITEMS};
use mesa_api::methods::{GetHistory, GetSlot, GetTransactionByNonce, GetWallet};
use mesa_api::{ErrorCode, ReadOptions, Response, TransactionRecord, WalletInfo};
use mesa_types::{Code, Instruction, Transaction, WalletId, is_trade_nonce};
use tokio::time::Instant;

use crate::checks::peek_transaction;
use crate::failover::RETRY_DELAY;
use crate::{Client, ClientError, SignedTransaction};

/// The lifetime of every batch.
pub(crate) const BATCH_LIFETIME: Duration = Duration::from_secs(30);
/// A search for a reservation fails if the history of this many recent blocks is unavailable.
const MIN_SEARCH_BLOCKS: u64 = 128;
/// A search that takes this long to find pruned history may have waited for a faulty node.
const SLOW_SEARCH_DURATION: Duration = Duration::from_secs(1);
const CONCURRENT_LOOKUPS: usize = 16;
/// A page of history costs about as much as this many lookups.
const MIN_NONCES_PER_PAGE: usize = 100;

/// Returns the nonces whose transactions could reserve the next one of `wallet`.
fn list_reserving_nonces(wallet: &WalletInfo) -> std::ops::Range<u64> {
    wallet.nonce.saturating_sub(MAX_BATCH_TRANSACTIONS as u64 - 1)..wallet.nonce
}

/// Whether a search of the last `block_count` blocks that failed with `error` may succeed with fewer.
fn can_narrow_search(error: &ClientError, block_count: u64) -> bool {
    error.get_code() == Some(ErrorCode::HistoryUnavailable) && block_count > MIN_SEARCH_BLOCKS
}

impl Client {
    /// Returns a current state of `wallet` whose next nonce no batch has reserved. See [`crate::Wallet::sign_batch`].
    /// If the history of the last minute is incomplete, this waits until any reservation in the missing part has expired.
    pub async fn wait_until_unreserved(&self, wallet: WalletId) -> Result<Response<WalletInfo>, ClientError> {
        // A block takes at least one slot. The factor covers the error of an estimated expiry slot.
        let block_count = self.count_slots(2 * BATCH_LIFETIME);
        // No reservation in these blocks is in force, and none comes into force again.
        let mut checked_heights = 0..0;
        let mut history_client = self.clone();
        loop {
            let mut state = self.read_current_wallet(wallet).await?;
            let min_height = state.context.height.saturating_sub(block_count).max(1);
            if let Some(first_height) =
                self.find_unreserved_height(&mut history_client, &mut state, min_height).await?
            {
                let is_contiguous = checked_heights.contains(&(first_height - 1));
                let start = if is_contiguous { checked_heights.start } else { first_height };
                if start <= min_height {
                    return Ok(state);
                }
                checked_heights = start..state.context.height + 1;
            }
            tokio::time::sleep(RETRY_DELAY).await;
        }
    }

    async fn read_current_wallet(&self, wallet: WalletId) -> Result<Response<WalletInfo>, ClientError> {
        // The quorum round excludes the state of a halted or lagging validator.
        let slot = self.read(&GetSlot {}, ReadOptions::FINALIZED).await?.value;
        self.read(&GetWallet { wallet }, ReadOptions::CONFIRMED.with_min_slot(slot)).await
    }

    /// Returns a low height from `min_height` on whose history up to `state` is available, or `None` if that history
    /// reserves the next nonce. After a slow search, this removes the faulty nodes from `history_client`, and renews
    /// `state`, whose blocks may be pruned by then.
    async fn find_unreserved_height(
        &self,
        history_client: &mut Client,
        state: &mut Response<WalletInfo>,
        min_height: u64,
    ) -> Result<Option<u64>, ClientError> {
        let (mut first_height, mut has_reconnected) = (min_height, false);
        loop {
            let (block_count, start_time) =
                (state.context.height.saturating_sub(first_height), Instant::now());
            match history_client.is_next_nonce_reserved(state, first_height).await {
                Err(error) if can_narrow_search(&error, block_count) => {
                    first_height += block_count / 8;
                    if !has_reconnected && start_time.elapsed() >= SLOW_SEARCH_DURATION {
                        *history_client = self.connect_responsive_nodes().await?;
                        *state = self.read_current_wallet(state.value.id).await?;
                        has_reconnected = true;
                    }
                }
                result => return Ok((!result?).then_some(first_height)),
            }
        }
    }

    async fn is_next_nonce_reserved(
        &self,
        state: &Response<WalletInfo>,
        first_height: u64,
    ) -> Result<bool, ClientError> {
        let Response { context, value: wallet } = state;
        let options = ReadOptions::CONFIRMED.with_min_slot(context.slot);
        let first_nonce = list_reserving_nonces(wallet).start;
        let (mut listed_nonces, mut may_skip_history) = (HashSet::new(), true);
        for account in wallet.accounts.iter().filter(|_| wallet.nonce > 0) {
            let mut request = GetHistory {
                account: account.id,
                min_height: Some(first_height),
                max_height: Some(context.height),
                oldest_first: false,
                cursor: None,
                limit: Some(MAX_PAGE_ITEMS as u32),
            };
            'pages: loop {
                let page = match self.read_history_page(&request, options, true).await {
                    Err(error)
                        if error.get_code() == Some(ErrorCode::HistoryUnavailable)
                            && !can_narrow_search(&error, context.height.saturating_sub(first_height)) =>
                    {
                        self.read_history_page(&request, options, false).await?.value
                    }
                    response => response?.value,
                };
                let listed_count = listed_nonces.len();
                let records = page.items.into_iter().filter(|record| record.wallet == Some(wallet.id));
                for record in records.filter(|record| !record.nonce.is_some_and(is_trade_nonce)) {
                    if record.nonce < Some(first_nonce) {
                        break 'pages;
                    }
                    if self.reserves_next_nonce(&record, state) {
                        return Ok(true);
                    }
                    listed_nonces.extend(record.nonce);
                }
                request.cursor = page.next_cursor;
                if request.cursor.is_none() {
                    break;
                }
                // Trades or credits fill the history, so a lookup per nonce is faster.
                if listed_nonces.len() - listed_count < MIN_NONCES_PER_PAGE
                    && std::mem::take(&mut may_skip_history)
                {
                    let lookup = self.look_up_reservation(state, first_height, &listed_nonces, |_| true);
                    if let Some(is_reserved) = lookup.await? {
                        return Ok(is_reserved);
                    }
                }
            }
        }
        // A `noop` is in none of these histories if its fee is sponsored or 0.
        let is_noop = |record: &TransactionRecord| {
            Transaction::decode(&record.transaction.0)
                .is_ok_and(|transaction| transaction.body.instruction == Instruction::Noop)
        };
        Ok(self.look_up_reservation(state, first_height, &listed_nonces, is_noop).await? == Some(true))
    }

    /// Whether a record from `first_height` on reserves the next nonce and satisfies `is_candidate`. It omits
    /// `listed_nonces`, and returns `None` if it reaches a pruned record.
    async fn look_up_reservation(
        &self,
        state: &Response<WalletInfo>,
        first_height: u64,
        listed_nonces: &HashSet<u64>,
        is_candidate: fn(&TransactionRecord) -> bool,
    ) -> Result<Option<bool>, ClientError> {
        let (wallet, options) = (state.value.id, ReadOptions::CONFIRMED.with_min_slot(state.context.slot));
        let nonces = list_reserving_nonces(&state.value).rev().filter(|nonce| !listed_nonces.contains(nonce));
        let mut records = futures_util::stream::iter(Vec::from_iter(nonces))
            .map(|nonce| self.read_unpruned_record(GetTransactionByNonce { wallet, nonce }, options))
            .buffered(CONCURRENT_LOOKUPS);
        while let Some(record) = records.try_next().await? {
            let Some(record) = record else { return Ok(None) };
            if record.height < first_height {
                break;
            } else if is_candidate(&record) && self.reserves_next_nonce(&record, state) {
                return Ok(Some(true));
            }
        }
        Ok(Some(false))
    }

    /// Returns `None` once one node has pruned the record, so that a frozen node does not delay each search.
    async fn read_unpruned_record(
        &self,
        method: GetTransactionByNonce,
        options: ReadOptions,
    ) -> Result<Option<TransactionRecord>, ClientError> {
        let method = &method;
        self.retry_call(|connection| async move {
            match self.read_checked(connection, method, options).await {
                Err(error) if error.get_code() == Some(ErrorCode::HistoryUnavailable) => Ok(None),
                response => Ok(response?.value),
            }
        })
        .await
    }

    /// Whether `record`, which the wallet of `state` sent, reserves that wallet's next nonce.
    fn reserves_next_nonce(&self, record: &TransactionRecord, state: &Response<WalletInfo>) -> bool {
        let bytes = record.transaction.0.clone();
        peek_transaction(&self.get_genesis().chain_id, &bytes).is_some_and(|(id, envelope)| {
            record.receipt.code == Code::Applied
                && envelope.expiry.get_last_slot() > state.context.slot
                && SignedTransaction { id, envelope, bytes }.get_reserved_count()
                    >= state.value.nonce.saturating_sub(envelope.nonce)
        })
    }
}
