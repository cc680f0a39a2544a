//! The methods that read blocks and receipts. Each may read the disk.

use std::sync::Arc;

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::{MAX_PAGE_ITEMS, RAW_BLOCKS_TARGET_BYTES};
use mesa_api::methods::{
    FindHeight, FindTransactions, GetBalance, GetBlock, GetGenesisBalance, GetHeaders, GetHistory,
    GetRawBlocks, GetTransaction, GetTransactionByNonce,
};
use mesa_api::{
    Amount, BlockSummary, Commitment, Context, EncodedConfirmation, ErrorCode, Page, RawBlock, ReadMethod,
    Response, RpcError, TransactionRecord,
};
use mesa_storage::{PageRequest, ReceiptLocation};
use mesa_types::TransactionId;
use mesa_types::instruction::MAX_REFERENCE_BYTES;

use crate::backend::{Backend, RpcResult, build_not_found_error, retry_outdated, to_level};
use crate::client::ClientConnection;
use crate::page_completeness::check_page;
use crate::records::EventBudget;
use crate::state::{read_state, resolve_page_size};

/// A page ends once the old blocks that are hashed for it have this many receipts.
pub(crate) const PAGE_HASHED_RECEIPT_TARGET: usize = 1 << 20;

/// A read of the chain up to the block `context`.
pub(crate) trait HistoryRead: ReadMethod {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output>;
}

pub(crate) fn read_history<M: HistoryRead>(
    backend: &Backend,
    method: M,
    commitment: Commitment,
) -> RpcResult<Response<M::Output>> {
    retry_outdated(|| {
        let context = backend.get_context(commitment);
        backend.reference.check_context(context)?;
        Ok(Response { context, value: method.read_chain(backend, context)? })
    })
}

pub(crate) fn build_page_request(
    backend: &Backend,
    context: Context,
    cursor: Option<&str>,
    limit: Option<u32>,
) -> RpcResult<PageRequest> {
    Ok(PageRequest {
        level: to_level(context.commitment),
        heights: 0..=context.height,
        cursor: backend.parse_cursor(cursor)?.map(|(height, index)| ReceiptLocation { height, index }),
        is_descending: true,
        limit: resolve_page_size("limit", limit)?,
    })
}

pub(crate) fn convert_page(
    backend: &Backend,
    page: mesa_storage::Result<mesa_storage::Page>,
) -> RpcResult<Page<TransactionRecord>> {
    let mesa_storage::Page { records, mut next_cursor, .. } =
        page.map_err(|error| backend.convert_storage_error(error))?;
    let (mut items, mut budget) = (Vec::new(), EventBudget::new());
    for record in &records {
        let (item, block_receipt_count) = backend.build_checked_record(record)?;
        budget.charge_hashing(item.height, block_receipt_count);
        budget.charge_events(item.receipt.events.len());
        items.push(item);
        if budget.is_spent() {
            next_cursor = Some(record.get_location());
            break;
        }
    }
    Ok(Page::new(items, next_cursor.map(|location| backend.format_cursor((location.height, location.index)))))
}

/// Ends a page that would be the last, although `error` says that earlier records are unavailable. As at a gap in the
/// history, the page keeps its records, and the next call reports the error.
pub(crate) fn defer_page_error(
    backend: &Backend,
    page: &mut Page<TransactionRecord>,
    error: RpcError,
) -> RpcResult<()> {
    let last_item = page.items.last().ok_or(error)?;
    page.next_cursor = Some(backend.format_cursor((last_item.height, last_item.entry_index)));
    Ok(())
}

/// Fails on a restored chain, whose history cannot show that no transaction applied before its genesis.
pub(crate) fn check_not_restored(backend: &Backend) -> RpcResult<()> {
    let Some(chain_id) = mesa_api::parse_predecessor(&backend.genesis) else { return Ok(()) };
    let message = format!(
        "this chain has no further such transaction, but one may have applied before the restore, so ask an archive of chain {chain_id}"
    );
    Err(RpcError::from_permanent_gap(message))
}

impl HistoryRead for GetTransaction {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let record = find_transaction(backend, context, self.id)?;
        record.map(|record| Ok(backend.build_checked_record(&record)?.0)).transpose()
    }
}

/// Returns the record of transaction `id` up to the block `context`. Fails if this node cannot know that there is none.
pub(crate) fn find_transaction(
    backend: &Backend,
    context: Context,
    id: TransactionId,
) -> RpcResult<Option<mesa_storage::TransactionRecord>> {
    // A transaction leaves the mempool after the store has confirmed it, so this order misses neither.
    let is_pending = backend.node.find_pending(&id).is_some();
    let record = backend.store.find_transaction(&id).map_err(|error| backend.convert_storage_error(error))?;
    // Only a complete history shows an absence, whatever the lookup says.
    if record.is_none()
        && let Some(gap) = backend.store.list_history_gaps().first()
    {
        let message = format!("the history lacks heights {gap:?}, which may hold transaction {id}");
        return Err(RpcError::new(ErrorCode::HistoryUnavailable, message));
    }
    let is_of_this_chain = is_pending || record.is_some();
    match record.filter(|record| record.block.height <= context.height) {
        Some(record) if record.get_receipt().get_id() != id => {
            Err(backend.report_contradiction(format!("the lookup of {id} returned another transaction")))
        }
        Some(record) => Ok(Some(record)),
        None => {
            // An id covers the chain id, so no other chain has a transaction that this one has admitted.
            if !is_of_this_chain {
                check_not_restored(backend)?;
            }
            load_earlier_ids(backend)?;
            backend.reference.check_not_executed(context.height, &id.0).map(|()| None)
        }
    }
}

/// Loads the earlier ids if [`find_transaction`] will need them for `id`, so that no read thread waits for that.
pub(crate) async fn prepare_lookup(
    backend: &Arc<Backend>,
    client: &Arc<ClientConnection>,
    id: TransactionId,
    commitment: mesa_api::Commitment,
) -> RpcResult<()> {
    let is_absent = move |backend: &Backend| {
        let height = backend.store.get_position(to_level(commitment)).height;
        let lookup = backend.store.find_transaction(&id);
        Ok(lookup.is_ok_and(|record| record.is_none_or(|record| record.block.height > height)))
    };
    if !backend.earlier_id_load.initialized() && backend.run_read(client, is_absent).await? {
        let job_backend = backend.clone();
        let load_ids = async || {
            let result = tokio::task::spawn_blocking(move || load_earlier_ids(&job_backend)).await;
            result.unwrap_or_else(|_| Err(RpcError::new(ErrorCode::Timeout, "the node is stopping")))
        };
        backend.earlier_id_load.get_or_try_init(load_ids).await?;
    }
    Ok(())
}

/// Returns the ids that consumed a nonce at `height`. It reads them without any index.
fn read_executed_ids(backend: &Backend, height: u64) -> RpcResult<Vec<[u8; 32]>> {
    let stored = backend.store.read_receipts(height).map_err(|error| backend.convert_storage_error(error))?;
    let entry_receipts =
        stored.iter().flat_map(|(_, receipts)| receipts.iter().take(receipts.len().saturating_sub(1)));
    let executed = entry_receipts.filter(|receipt| !receipt.get_code().is_rejection());
    Ok(executed.map(|receipt| receipt.get_id().0).collect())
}

/// Gives the reference the ids that consumed a nonce before the start. It reads a history store's blocks concurrently.
fn load_earlier_ids(backend: &Backend) -> RpcResult<()> {
    const PREFETCHED_BLOCK_COUNT: usize = 256;
    let prefetched = parking_lot::Mutex::new(std::collections::HashMap::new());
    backend.reference.load_earlier_ids(|height| {
        if !backend.store.has_local_block(height) && !prefetched.lock().contains_key(&height) {
            let heights = (1..=height).rev().take(PREFETCHED_BLOCK_COUNT);
            backend.store.prefetch_blocks(
                heights,
                |height| *height,
                |height| {
                    let ids = read_executed_ids(backend, height);
                    prefetched.lock().insert(height, ids);
                },
            );
        }
        let ids = prefetched.lock().remove(&height);
        ids.unwrap_or_else(|| read_executed_ids(backend, height))
    })
}

impl HistoryRead for GetTransactionByNonce {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let view = backend.store.read_state(to_level(context.commitment));
        let sequence = mesa_types::SequenceId::from_nonce(self.wallet, self.nonce);
        let (height, next_nonce) = (view.get_position().height, view.get_nonce(sequence));
        drop(view);
        backend.reference.check_nonce(height, self.wallet.0, sequence.is_trade(), next_nonce)?;
        if next_nonce <= Some(self.nonce) {
            return Ok(None);
        }
        let lookup = backend.store.find_by_nonce(self.wallet, self.nonce);
        let record = backend.check_nonce_record((sequence, self.nonce), lookup)?;
        (record.block.height <= context.height)
            .then(|| Ok(backend.build_checked_record(&record)?.0))
            .transpose()
    }
}

impl HistoryRead for GetHistory {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let request = PageRequest {
            heights: self.min_height.unwrap_or(0)..=self.max_height.unwrap_or(u64::MAX).min(context.height),
            is_descending: !self.oldest_first,
            ..build_page_request(backend, context, self.cursor.as_deref(), self.limit)?
        };
        let latest = read_state(backend, GetBalance { account: self.account }, context.commitment)?;
        let page = backend
            .store
            .list_by_account(self.account, &request)
            .map_err(|error| backend.convert_storage_error(error))?;
        check_page(backend, &request, &page, &latest)?;
        let mut page = convert_page(backend, Ok(page))?;
        if let Some(chain_id) =
            mesa_api::parse_predecessor(&backend.genesis).filter(|_| self.min_height.is_none())
        {
            let genesis_balance = GetGenesisBalance { account: self.account }.read_chain(backend, context)?;
            page.previous_chain_id = genesis_balance.map(|_| chain_id);
        }
        Ok(page)
    }
}

impl HistoryRead for FindTransactions {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let length = self.reference.len();
        if !(1..=MAX_REFERENCE_BYTES).contains(&length) {
            let expected = format!("1 to {MAX_REFERENCE_BYTES}");
            return Err(RpcError::from_values(
                ErrorCode::InvalidParams,
                "the byte length of reference",
                length,
                "",
                expected,
            ));
        }
        let request = build_page_request(backend, context, self.cursor.as_deref(), self.limit)?;
        let mut stored_page = backend.store.list_by_reference(self.reference.as_bytes(), &request);
        // By default, a record that has applied has paid the reference.
        if let (Ok(page), false) = (&mut stored_page, self.include_failed) {
            page.records.retain(|record| record.has_reference(self.reference.as_bytes(), false));
        }
        let mut page = convert_page(backend, stored_page)?;
        // A batch has no single reference, and clients require the requested one.
        page.items
            .iter_mut()
            .filter(|item| item.reference.is_empty())
            .for_each(|item| item.reference.clone_from(&self.reference));
        if page.next_cursor.is_none() {
            check_not_restored(backend).or_else(|error| defer_page_error(backend, &mut page, error))?;
        }
        Ok(page)
    }
}

impl HistoryRead for GetGenesisBalance {
    fn read_chain(&self, backend: &Backend, _: Context) -> RpcResult<Self::Output> {
        Ok(backend
            .node
            .read_genesis_balance(self.account)
            .map_err(|error| backend.convert_storage_error(error))?
            .map(Amount))
    }
}

impl HistoryRead for GetBlock {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<BlockSummary> {
        let height = self.height.unwrap_or(context.height);
        if !(1..=context.height).contains(&height) {
            return Err(RpcError::from_values(ErrorCode::NotFound, "height", height, "1 to", context.height));
        }
        let summary =
            backend.store.read_summary(height).map_err(|error| backend.convert_storage_error(error))?;
        let summary = summary.ok_or_else(|| build_not_found_error("block", height))?;
        Ok(BlockSummary::new(&summary.header, &summary.result, backend.get_block_time(height)?))
    }
}

impl HistoryRead for FindHeight {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let (store, time_ms) = (&backend.store, self.timestamp_ms);
        let convert_error = |error| backend.convert_storage_error(error);
        let height =
            backend.block_clock.find_height(store, time_ms, context.height).map_err(convert_error)?;
        let Some(height) = height else { return Ok(None) };
        let Some(times) = store.find_repeated_times(time_ms, context.height).map_err(convert_error)? else {
            return Ok(Some(height));
        };
        if backend.get_block_time(context.height)? < time_ms {
            return Ok(None);
        }
        let mut error = RpcError::from_permanent_gap(format!(
            "wrong clocks made block times reach timestampMs {time_ms} more than once, such as at height {height}; \
             name a height, or a time outside {} to {}",
            times.start(),
            times.end()
        ));
        error.data.actual = Some(height.to_string());
        Err(error)
    }
}

impl HistoryRead for GetHeaders {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        if self.first_height == 0 {
            return Err(RpcError::from_values(ErrorCode::InvalidParams, "firstHeight", 0, "at least", 1));
        }
        let heights = (self.first_height..=context.height).take(resolve_page_size("limit", self.limit)?);
        let summaries = heights.map_while(|height| backend.store.read_summary(height).transpose());
        let headers = summaries.map(|summary| Ok(mesa_api::EncodedHeader(summary?.header)));
        headers.collect::<Result<_, _>>().map_err(|error| backend.convert_storage_error(error))
    }
}

impl HistoryRead for GetRawBlocks {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        if self.first_height == 0 {
            return Err(RpcError::from_values(ErrorCode::InvalidParams, "firstHeight", 0, "at least", 1));
        }
        let limit = resolve_page_size("limit", self.limit.or(Some(MAX_PAGE_ITEMS as u32)))?;
        let (mut blocks, mut byte_count) = (Vec::new(), 0);
        for height in (self.first_height..=context.height).take(limit) {
            let stored = match self.omit_receipts {
                true => backend.store.read_block_without_receipts(height),
                false => backend.store.read_block(height),
            };
            let stored = match stored {
                Ok(Some(stored)) => stored,
                // The next call starts at the unreadable block and reports it.
                Err(error) if blocks.is_empty() => return Err(backend.convert_storage_error(error)),
                _ => break,
            };
            let receipts = Bytes::copy_from_slice(stored.receipts.as_bytes());
            byte_count += stored.block.get_payload().len() + receipts.len();
            blocks.push(RawBlock {
                header: *stored.block.get_header(),
                payload: Base64(stored.block.get_payload().clone()),
                receipts: Base64(receipts),
                result: stored.result,
                confirmation: stored.confirmation.map(EncodedConfirmation),
            });
            if byte_count >= RAW_BLOCKS_TARGET_BYTES {
                break;
            }
        }
        Ok(blocks)
    }
}
