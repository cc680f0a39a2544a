//! Checks that a page of `getHistory` omits no posting, by the balances that the postings state
//! (`journal/page-completeness.md`).

use std::ops::Range;

use mesa_api::{AccountInfo, Response};
use mesa_storage::{Page, PageRequest, ReadLevel, ReceiptLocation, StorageError, TransactionRecord};
use mesa_types::{AccountId, Event};

use crate::backend::{Backend, RpcResult};

/// Yields the balances before and after each posting of `account`. The first is `None` if it is out of range.
pub(crate) fn iter_postings(
    account: AccountId,
    record: &TransactionRecord,
) -> impl Iterator<Item = (Option<u64>, u64)> {
    record.get_receipt().iter_events().filter_map(move |event| {
        let (change, previous_balance) = match event {
            Event::Fee(change) | Event::Debit(change) => (change, change.balance.checked_add(change.amount)),
            Event::Credit(change) => (change, change.balance.checked_sub(change.amount)),
            _ => return None,
        };
        (change.account == account).then_some((previous_balance, change.balance))
    })
}

/// Fails unless the postings of `page` lead from the balance before the locations that it covers to the balance after
/// them. `latest` is the audited account at or above the last height of `request`.
pub(crate) fn check_page(
    backend: &Backend,
    request: &PageRequest,
    page: &Page,
    latest: &Response<AccountInfo>,
) -> RpcResult<()> {
    let (account, Range { start, end }) = (latest.value.id, compute_covered_locations(request, page));
    if start >= end && page.records.is_empty() {
        return Ok(());
    }
    let accept_gap = |result| match result {
        Err(StorageError::HistoryUnavailable { .. }) => Ok(None),
        result => result.map_err(|error| backend.convert_storage_error(error)),
    };
    // Each is `None` if a gap in the history or the loss of the genesis snapshot hides it.
    let mut balance = accept_gap(read_opening_balance(backend, account, start))?;
    let closing_balance = accept_gap(read_closing_balance(backend, latest, end))?;
    let mut records = Vec::from_iter(&page.records);
    if request.is_descending {
        records.reverse();
    }
    let compare_balances = |actual: Option<u64>, expected: Option<u64>, height| {
        match actual {
        Some(actual) if Some(actual) != expected => Err(backend.report_contradiction(format!(
            "the history of account {account} reaches height {height} with balance {actual}, expected {expected:?}"
        ))),
        _ => Ok(()),
    }
    };
    for record in records {
        for (before, after) in iter_postings(account, record) {
            compare_balances(balance.replace(after), before, record.block.height)?;
        }
    }
    compare_balances(balance, closing_balance.or(balance), end.height)
}

/// Returns the locations in which a client takes `page` to have every record.
fn compute_covered_locations(request: &PageRequest, page: &Page) -> Range<ReceiptLocation> {
    let get_next =
        |location: ReceiptLocation| ReceiptLocation { index: location.index.saturating_add(1), ..location };
    let (cursor_start, cursor_end) = match request.is_descending {
        true => (page.next_cursor, request.cursor),
        false => (request.cursor.map(get_next), page.next_cursor.map(get_next)),
    };
    let start = ReceiptLocation { height: *request.heights.start(), index: 0 };
    let end = ReceiptLocation { height: request.heights.end() + 1, index: 0 };
    start.max(cursor_start.unwrap_or(start))..end.min(cursor_end.unwrap_or(end))
}

/// Returns the balance that the last posting before `start` or the genesis left.
fn read_opening_balance(
    backend: &Backend,
    account: AccountId,
    start: ReceiptLocation,
) -> mesa_storage::Result<Option<u64>> {
    let (level, heights) = (ReadLevel::Confirmed, 0..=start.height);
    let request = PageRequest { level, heights, cursor: Some(start), is_descending: true, limit: 1 };
    match backend.store.list_by_account(account, &request)?.records.pop() {
        Some(record) => Ok(iter_postings(account, &record).last().map(|(_, after)| after)),
        None => match backend.node.read_genesis_balance(account) {
            Err(error) if error.is_damage() || error == mesa_storage::StorageError::NoGenesisSnapshot => {
                Ok(None)
            }
            result => Ok(Some(result?.unwrap_or(0))),
        },
    }
}

/// Returns the balance at which the first posting from `end` on starts, or else that of `latest`.
fn read_closing_balance(
    backend: &Backend,
    latest: &Response<AccountInfo>,
    end: ReceiptLocation,
) -> mesa_storage::Result<Option<u64>> {
    let (level, heights) = (ReadLevel::Confirmed, end.height..=latest.context.height);
    let cursor = end.index.checked_sub(1).map(|index| ReceiptLocation { index, ..end });
    let request = PageRequest { level, heights, cursor, is_descending: false, limit: 1 };
    Ok(match backend.store.list_by_account(latest.value.id, &request)?.records.pop() {
        Some(record) => iter_postings(latest.value.id, &record).next().and_then(|(before, _)| before),
        None => Some(latest.value.balance),
    })
}
