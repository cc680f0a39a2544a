//! The methods that read blocks and receipts. Each may read the disk.

use bytes::Bytes;
use mesa_api::encoding::Base64;
use mesa_api::limits::{MAX_PAGE_ITEMS, RAW_BLOCKS_TARGET_BYTES};
use mesa_api::methods::{
    FindHeight, FindTransactions, GetBlock, GetHistory, GetRawBlocks, GetTransaction, GetTransactionByNonce,
};
use mesa_api::{
    BlockSummary, Commitment, Context, EncodedConfirmation, ErrorCode, Page, RawBlock, ReadMethod, Response,
    RpcError, TransactionRecord,
};
use mesa_storage::{PageRequest, ReceiptLocation};
use mesa_types::instruction::MAX_REFERENCE_BYTES;

use crate::backend::{Backend, RpcResult, build_not_found_error, convert_storage_error, to_level};
use crate::outcomes::EventBudget;
use crate::state::{format_cursor, parse_cursor, resolve_page_size};

/// A read of the chain up to the block `context`.
pub(crate) trait HistoryRead: ReadMethod {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output>;
}

pub(crate) fn read_history<M: HistoryRead>(
    backend: &Backend,
    method: M,
    commitment: Commitment,
) -> RpcResult<Response<M::Output>> {
    let context = backend.get_context(commitment);
    Ok(Response { context, value: method.read_chain(backend, context)? })
}

fn build_page_request(context: Context, cursor: Option<&str>, limit: Option<u32>) -> RpcResult<PageRequest> {
    Ok(PageRequest {
        level: to_level(context.commitment),
        heights: 0..=context.height,
        cursor: parse_cursor(cursor)?.map(|(height, index)| ReceiptLocation { height, index }),
        is_descending: true,
        limit: resolve_page_size("limit", limit)?,
    })
}

fn convert_page(
    backend: &Backend,
    page: mesa_storage::Result<mesa_storage::Page>,
) -> RpcResult<Page<TransactionRecord>> {
    let mesa_storage::Page { records, mut next_cursor, .. } = page.map_err(convert_storage_error)?;
    let (mut items, mut budget) = (Vec::new(), EventBudget::new());
    for record in &records {
        let item = backend.convert_record(record);
        budget.charge_record(&item);
        items.push(item);
        if budget.is_spent() {
            next_cursor = Some(record.get_location());
            break;
        }
    }
    Ok(Page {
        items,
        next_cursor: next_cursor.map(|location| format_cursor((location.height, location.index))),
    })
}

impl HistoryRead for GetTransaction {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let record = backend.store.find_transaction(&self.id).map_err(convert_storage_error)?;
        Ok(record
            .filter(|record| record.block.height <= context.height)
            .map(|record| backend.convert_record(&record)))
    }
}

impl HistoryRead for GetTransactionByNonce {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let wallet = backend.store.read_state(to_level(context.commitment)).get_wallet(self.wallet);
        if wallet.is_none_or(|wallet| wallet.nonce <= self.nonce) {
            return Ok(None);
        }
        let record = backend.store.find_by_nonce(self.wallet, self.nonce).map_err(convert_storage_error)?;
        Ok(record
            .filter(|record| record.block.height <= context.height)
            .map(|record| backend.convert_record(&record)))
    }
}

impl HistoryRead for GetHistory {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let request = PageRequest {
            heights: self.min_height.unwrap_or(0)..=self.max_height.unwrap_or(u64::MAX).min(context.height),
            is_descending: !self.oldest_first,
            ..build_page_request(context, self.cursor.as_deref(), self.limit)?
        };
        let account = backend.store.read_state(request.level).get_account(self.account);
        account.ok_or_else(|| build_not_found_error("account", self.account))?;
        convert_page(backend, backend.store.list_by_account(self.account, &request))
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
        let request = build_page_request(context, self.cursor.as_deref(), self.limit)?;
        convert_page(backend, backend.store.list_by_reference(self.reference.as_bytes(), &request))
    }
}

impl HistoryRead for GetBlock {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<BlockSummary> {
        let height = self.height.unwrap_or(context.height);
        if !(1..=context.height).contains(&height) {
            return Err(RpcError::from_values(ErrorCode::NotFound, "height", height, "1 to", context.height));
        }
        let summary = backend.store.read_summary(height).map_err(convert_storage_error)?;
        let summary = summary.ok_or_else(|| build_not_found_error("block", height))?;
        Ok(BlockSummary::new(&summary.header, &summary.result))
    }
}

impl HistoryRead for FindHeight {
    fn read_chain(&self, backend: &Backend, context: Context) -> RpcResult<Self::Output> {
        let height = backend.store.find_height_by_time(self.timestamp_ms).map_err(convert_storage_error)?;
        Ok(height.filter(|height| *height <= context.height))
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
            let stored = match backend.store.read_block(height) {
                Ok(Some(stored)) => stored,
                // The next call starts at the unreadable block and reports it.
                Err(error) if blocks.is_empty() => return Err(convert_storage_error(error)),
                _ => break,
            };
            let receipts = if self.omit_receipts {
                Bytes::new()
            } else {
                Bytes::copy_from_slice(stored.receipts.as_bytes())
            };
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
