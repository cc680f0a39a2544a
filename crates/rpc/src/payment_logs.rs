//! The methods that read a payment log: its header, and its records from the state or from the history.

use std::ops::{ControlFlow, Range, RangeInclusive};
use std::time::{Duration, Instant};

use mesa_api::encoding::Base64;
use mesa_api::limits::MAX_PAGE_PAYMENT_RECORDS;
use mesa_api::methods::{GetLimits, GetPaymentLog, GetPaymentRecords, GetTemporaryNonce};
use mesa_api::{
    Commitment, Context, ErrorCode, LimitsInfo, PaymentLogInfo, PaymentRecords, PositionInfo, Response,
    RpcError,
};
use mesa_served_check::{Execution, Reference};
use mesa_storage::{PageRequest, ReceiptGroup, ReceiptLocation, StateView, TransactionRecord};
use mesa_types::payment_id::{ChainValue, PaymentRecord};
use mesa_types::{Event, WalletId};

use crate::backend::{
    Backend, RpcResult, build_not_found_error, check_limit, retry_outdated, to_context, to_level,
};
use crate::records::build_execution;
use crate::state::StateRead;

/// An answer that may end early reads no further history after this time.
pub(crate) const TURN_DURATION: Duration = Duration::from_millis(100);
/// One search reads at most this many pages of receipts. Only a key that collides with a frequent one needs more.
const MAX_SEARCH_PAGES: usize = 64;
const MAX_PRUNING_RETRIES: usize = 3;

impl StateRead for GetLimits {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<LimitsInfo> {
        Ok(LimitsInfo::new(&view.get_limits(), view.count_payment_pages(), view.get_global().min_fee))
    }

    fn check_value(&self, reference: &Reference, height: u64, value: Option<&LimitsInfo>) -> RpcResult<()> {
        value.map_or(Ok(()), |limits| reference.check_limits(height, limits))
    }
}

impl StateRead for GetTemporaryNonce {
    fn read_view(&self, _: &Backend, view: &StateView<'_>) -> RpcResult<Option<u64>> {
        view.get_wallet(self.wallet).ok_or_else(|| build_not_found_error("wallet", self.wallet))?;
        Ok(view.get_temporary_nonce(self.wallet, self.sequence))
    }

    fn check_value(&self, reference: &Reference, height: u64, value: Option<&Option<u64>>) -> RpcResult<()> {
        reference.check_temporary_nonce(height, self.wallet.0, self.sequence.0, value.copied().flatten())
    }
}

impl StateRead for GetPaymentLog {
    fn read_view(&self, backend: &Backend, view: &StateView<'_>) -> RpcResult<Self::Output> {
        view.get_wallet(self.wallet).ok_or_else(|| build_not_found_error("wallet", self.wallet))?;
        let Some(log) = view.get_payment_log(self.wallet) else { return Ok(None) };
        let pages = view.read_payment_pages(&log, log.first_index..log.first_index);
        let first = pages.map_err(|error| backend.convert_storage_error(error))?.0.into();
        Ok(Some(PaymentLogInfo {
            page_count: log.page_count,
            deposit: log.deposit,
            first,
            end: log.get_end().into(),
        }))
    }

    fn check_value(&self, reference: &Reference, height: u64, value: Option<&Self::Output>) -> RpcResult<()> {
        reference.check_payment_log(height, self.wallet.0, value.and_then(Option::as_ref))
    }
}

/// A payment log and some of its retained records, from one state. All are compared with the auditor's.
pub(crate) struct RetainedRecords {
    pub context: Context,
    pub log: PaymentLogInfo,
    /// The position of the first of `records`, unless the selected one is not retained.
    pub start: Option<PositionInfo>,
    pub records: Vec<PaymentRecord>,
}

/// Reads the records at the indexes that `select_indexes` returns, up to the log's end. It returns `Break` for a
/// wallet without a log.
pub(crate) fn read_retained_records(
    backend: &Backend,
    wallet: WalletId,
    commitment: Commitment,
    select_indexes: impl Fn(&PaymentLogInfo) -> Range<u64>,
) -> RpcResult<ControlFlow<Context, RetainedRecords>> {
    let (view, reference) = (backend.store.read_state(to_level(commitment)), &backend.reference);
    let context = to_context(view.get_position(), commitment);
    reference.check_context(context)?;
    let info = GetPaymentLog { wallet }.read_view(backend, &view)?;
    reference.check_payment_log(context.height, wallet.0, info.as_ref())?;
    let Some((info, log)) = info.zip(view.get_payment_log(wallet)) else {
        return Ok(ControlFlow::Break(context));
    };
    let indexes = select_indexes(&info);
    if !(info.first.index..=info.end.index).contains(&indexes.start) {
        return Ok(ControlFlow::Continue(RetainedRecords {
            context,
            log: info,
            start: None,
            records: Vec::new(),
        }));
    }
    let (page_start, mut records) = view
        .read_payment_pages(&log, indexes.clone())
        .map_err(|error| backend.convert_storage_error(error))?;
    let end = reference.audit_position(context.height, wallet.0, page_start.index + records.len() as u64)?;
    drop(view);
    let skipped = records.drain(..(indexes.start - page_start.index) as usize);
    let chain_value = skipped.fold(page_start.chain_value, |value, record| value.compute_next(&record));
    let start = PositionInfo { index: indexes.start, chain_value };
    reference.check_payment_chain(start, bytemuck::cast_slice(&records), &end)?;
    records.truncate(indexes.end.saturating_sub(indexes.start) as usize);
    Ok(ControlFlow::Continue(RetainedRecords { context, log: info, start: Some(start), records }))
}

impl Backend {
    /// Returns the maximal ranges of heights up to `last_height` whose blocks this node serves, newest first.
    pub fn list_served_heights(&self, last_height: u64) -> Vec<RangeInclusive<u64>> {
        let (mut ranges, mut first_height) = (Vec::new(), 1);
        for gap in self.store.list_history_gaps() {
            ranges.push(first_height..=(gap.start - 1).min(last_height));
            first_height = gap.end;
        }
        ranges.push(first_height..=last_height);
        ranges.into_iter().rev().filter(|range| !range.is_empty()).collect()
    }

    /// Repeats `read`, which calls [`Self::list_served_heights`], if a pruning has outdated that list.
    pub fn retry_pruned<T>(&self, read: impl Fn() -> RpcResult<T>) -> RpcResult<T> {
        for _ in 0..MAX_PRUNING_RETRIES {
            let gaps = self.store.list_history_gaps();
            match retry_outdated(&read) {
                Err(error)
                    if error.get_name() == ErrorCode::HistoryUnavailable
                        && gaps != self.store.list_history_gaps() => {}
                result => return result,
            }
        }
        retry_outdated(read)
    }

    /// Passes each page of `list_page` from `request` on to `visit`, until that returns a value.
    pub fn search_history<T>(
        &self,
        mut request: PageRequest,
        list_page: impl Fn(&PageRequest) -> mesa_storage::Result<mesa_storage::Page>,
        mut visit: impl FnMut(Vec<TransactionRecord>) -> RpcResult<Option<T>>,
    ) -> RpcResult<Option<T>> {
        for _ in 0..MAX_SEARCH_PAGES {
            let page = list_page(&request).map_err(|error| self.convert_storage_error(error))?;
            match (visit(page.records)?, page.next_cursor) {
                (None, Some(cursor)) => request.cursor = Some(cursor),
                (value, _) => return Ok(value),
            }
        }
        let message =
            format!("the search has not ended after {MAX_SEARCH_PAGES} pages of the history's index");
        Err(RpcError::new(ErrorCode::HistoryUnavailable, message))
    }

    /// Returns the transactions in `heights` that appended the record at `index` of the log of `wallet`, and perhaps
    /// adjacent ones, oldest first.
    pub fn list_log_transactions(
        &self,
        wallet: WalletId,
        index: u64,
        heights: RangeInclusive<u64>,
    ) -> RpcResult<Vec<TransactionRecord>> {
        let request = PageRequest { is_descending: false, limit: 256, ..build_search(heights) };
        let mut transactions = Vec::new();
        self.search_history(
            request,
            |request| self.store.list_by_log_index(wallet, index, request),
            |records| {
                transactions.extend(records);
                Ok(None::<()>)
            },
        )?;
        Ok(transactions)
    }

    /// Returns the records that `transaction` has appended to the log of `wallet`. After a batch, it adds those of the
    /// following receipts in its group, because a search for each would read the whole group again.
    fn read_appended_records(
        &self,
        wallet: WalletId,
        transaction: &TransactionRecord,
    ) -> RpcResult<Vec<(u64, PaymentRecord)>> {
        let (execution, location) = (build_execution(transaction), transaction.get_location());
        let audit_receipt = |index, receipt| {
            self.run_receipt_check(ReceiptLocation { index, ..location }, |verified| {
                let execution = Execution { entry_index: index, receipt, ..execution };
                self.reference.audit_payment_records(
                    wallet,
                    execution,
                    transaction.block.timestamp_ms,
                    verified,
                )
            })
        };
        let mut records = audit_receipt(location.index, execution.receipt)?;
        let group = (records.len() > 1)
            .then(|| self.store.read_group_receipts(location))
            .flatten()
            .unwrap_or_default();
        let following_receipts = group.iter().skip(location.index as usize % ReceiptGroup::RECEIPT_COUNT + 1);
        for (index, receipt) in (location.index + 1..).zip(following_receipts) {
            records.extend(audit_receipt(index, receipt)?);
        }
        Ok(records)
    }

    /// Reads up to `limit` consecutive records from `first_index` on, as far as the blocks in `heights` have appended them.
    pub fn read_stored_payment_records(
        &self,
        wallet: WalletId,
        first_index: u64,
        limit: usize,
        mut heights: RangeInclusive<u64>,
    ) -> RpcResult<Vec<PaymentRecord>> {
        let (start_time, mut records) = (Instant::now(), Vec::new());
        loop {
            let known_count = records.len();
            let transactions =
                self.list_log_transactions(wallet, first_index + known_count as u64, heights.clone())?;
            self.prefetch_receipts(transactions.iter().map(TransactionRecord::get_location));
            for transaction in &transactions {
                // An earlier transaction's group may have included this one.
                let next_index = first_index + records.len() as u64;
                let has_next_record =
                    |event| matches!(event, Event::PaymentRecorded { index, .. } if index == next_index);
                if !transaction.get_receipt().iter_events().any(has_next_record) {
                    continue;
                }
                for (index, record) in self.read_appended_records(wallet, transaction)? {
                    records.extend(
                        (index == first_index + records.len() as u64 && records.len() < limit)
                            .then_some(record),
                    );
                }
                if records.len() == limit {
                    return Ok(records);
                }
                heights = transaction.block.height..=*heights.end();
            }
            if records.len() == known_count || start_time.elapsed() > TURN_DURATION {
                return Ok(records);
            }
        }
    }
}

/// Builds the request for the newest match in `heights`, which are confirmed.
pub(crate) fn build_search(heights: RangeInclusive<u64>) -> PageRequest {
    PageRequest {
        level: mesa_storage::ReadLevel::Confirmed,
        heights,
        cursor: None,
        is_descending: true,
        limit: 1,
    }
}

/// Explains why the history lacks the evicted record at `index`.
fn describe_missing_record(backend: &Backend, wallet: WalletId, index: u64) -> RpcError {
    let subject = format!("record {index} of the payment log of wallet {wallet} is evicted");
    match (backend.store.list_history_gaps().pop(), mesa_api::parse_predecessor(&backend.genesis)) {
        (Some(gap), _) => {
            let (first_height, last_height) = (gap.start, gap.end - 1);
            let error = mesa_storage::StorageError::HistoryUnavailable { first_height, last_height };
            let error = backend.convert_storage_error(error);
            RpcError { message: format!("{subject}, so ask an archive: {}", error.message), ..error }
        }
        (None, Some(chain_id)) => RpcError::from_permanent_gap(format!(
            "{subject} and precedes the restore, so ask an archive of chain {chain_id}"
        )),
        (None, None) => backend.report_contradiction(format!("{subject}, but the complete history lacks it")),
    }
}

/// Answers `getPaymentRecords`.
pub(crate) fn read_payment_records(
    backend: &Backend,
    GetPaymentRecords { wallet, first_index, limit }: GetPaymentRecords,
    commitment: Commitment,
) -> RpcResult<Response<PaymentRecords>> {
    let limit = limit.map_or(MAX_PAGE_PAYMENT_RECORDS, |limit| limit as usize);
    check_limit("limit", limit, MAX_PAGE_PAYMENT_RECORDS)?;
    backend.retry_pruned(|| {
        let select_indexes = |_: &_| first_index..first_index.saturating_add(limit as u64);
        let retained = read_retained_records(backend, wallet, commitment, select_indexes)?.continue_value();
        let RetainedRecords { context, log, start, mut records } =
            retained.ok_or_else(|| build_not_found_error("the payment log of wallet", wallet))?;
        if first_index > log.end.index {
            return Err(RpcError::from_values(
                ErrorCode::NotFound,
                "firstIndex",
                first_index,
                "at most",
                log.end.index,
            ));
        }
        if start.is_none() && limit > 0 {
            let evicted_count = (log.first.index - first_index).min(limit as u64) as usize;
            let ranges = backend.list_served_heights(context.height).into_iter();
            let mut pages = ranges.map(|heights| {
                backend.read_stored_payment_records(wallet, first_index, evicted_count, heights)
            });
            let page = pages.find(|page| !page.as_ref().is_ok_and(Vec::is_empty));
            records = page.ok_or_else(|| describe_missing_record(backend, wallet, first_index))??;
        }
        let chain_value =
            start.map(|start| start.chain_value).or((first_index == 0).then_some(ChainValue::ZERO));
        let records = Base64(bytemuck::cast_slice(&records).to_vec().into());
        Ok(Response { context, value: PaymentRecords { records, chain_value, log } })
    })
}
