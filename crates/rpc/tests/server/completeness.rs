//! No page of `getHistory` omits a posting that the store has lost.

use bytes::Bytes;
use mesa_api::methods::GetHistory;
use mesa_api::{ErrorCode, ReadOptions};
use mesa_client::{ClientError, Connection};
use mesa_types::{AccountId, Instruction};

use crate::contradictions::fail_second_receipt;
use crate::support::*;

/// The account of wallet 2, which sends the second payment of each block.
const PAYER: AccountId = AccountId(5);
/// The account of wallet 3, which receives both payments.
const PAYEE: AccountId = AccountId(7);
const BLOCK_COUNT: u64 = 5;

/// Confirms a block with two `entries`. With `loses_second`, the store gets no posting of the second one.
fn confirm_entries(fixture: &Fixture, entries: [Bytes; 2], loses_second: bool) -> u64 {
    fixture.chain.controls.lock().store_fault = loses_second.then_some(fail_second_receipt);
    fixture.chain.confirm_block(&entries)
}

/// Returns the heights of the blocks. The store loses the second payment of the one with `lost_index`.
fn confirm_payments(fixture: &Fixture, lost_index: Option<u64>) -> Vec<u64> {
    let confirm_block = |nonce| {
        let entries = [1, 2].map(|wallet| fixture.sign_transfer(wallet, nonce, 5));
        confirm_entries(fixture, entries, lost_index == Some(nonce))
    };
    (0..BLOCK_COUNT).map(confirm_block).collect()
}

fn build_query(account: AccountId) -> GetHistory {
    GetHistory { account, min_height: None, max_height: None, oldest_first: false, cursor: None, limit: None }
}

/// Lists a query for each range of `heights`, each direction and three page sizes.
fn list_queries(account: AccountId, heights: &[u64]) -> Vec<GetHistory> {
    let (bounds, mut queries) = (heights.iter().copied().map(Some).chain([None]), Vec::new());
    for (min_height, max_height) in bounds.clone().flat_map(|min| bounds.clone().map(move |max| (min, max))) {
        for (oldest_first, limit) in
            [Some(1), Some(3), None].into_iter().flat_map(|limit| [(false, limit), (true, limit)])
        {
            queries.push(GetHistory { min_height, max_height, oldest_first, limit, ..build_query(account) });
        }
    }
    queries
}

/// Returns the `heights` that `query` asks for, in its order.
fn select_heights(query: &GetHistory, heights: impl IntoIterator<Item = u64>) -> Vec<u64> {
    let range = query.min_height.unwrap_or(0)..=query.max_height.unwrap_or(u64::MAX);
    let mut selected = Vec::from_iter(heights.into_iter().filter(|height| range.contains(height)));
    if !query.oldest_first {
        selected.reverse();
    }
    selected
}

/// Follows the cursors. Returns the heights of the records that were sent, and the error that ended the pages.
async fn read_pages(connection: &Connection, mut query: GetHistory) -> (Vec<u64>, Option<ClientError>) {
    let mut heights = Vec::new();
    loop {
        let page = match connection.read(&query, ReadOptions::CONFIRMED).await {
            Ok(response) => response.value,
            Err(error) => return (heights, Some(error)),
        };
        heights.extend(page.items.iter().map(|record| record.height));
        query.cursor = page.next_cursor;
        if query.cursor.is_none() {
            return (heights, None);
        }
    }
}

#[tokio::test]
async fn a_page_that_omits_a_record_is_refused() {
    let fixture = Fixture::start().await;
    confirm_entries(&fixture, [1, 2].map(|wallet| fixture.sign_transfer(wallet, 0, 5)), true);
    let (_, error) = read_pages(&fixture.open_connection().await, build_query(PAYER)).await;
    assert!(error.expect("the page omits a payment").to_string().contains("the history of account 5"));
}

#[tokio::test]
async fn no_range_or_cursor_skips_a_lost_posting() {
    for lost_index in 0..BLOCK_COUNT {
        let fixture = Fixture::start().await;
        let (heights, connection) =
            (confirm_payments(&fixture, Some(lost_index)), fixture.open_connection().await);
        let lost_height = heights[lost_index as usize];
        for query in list_queries(PAYER, &heights) {
            let expected = select_heights(&query, heights.clone());
            let (actual, error) = read_pages(&connection, query.clone()).await;
            assert!(expected.starts_with(&actual), "{query:?} gave {actual:?}, expected {expected:?}");
            let Some(error) = error else {
                assert_eq!(actual, expected, "{query:?}");
                continue;
            };
            assert_eq!(error.get_code(), Some(ErrorCode::InternalError), "{query:?}");
            // The balances show only that a posting between two records is lost.
            assert!(expected.iter().any(|height| height.abs_diff(lost_height) <= 1), "{query:?}: {error}");
        }
    }
}

#[tokio::test]
async fn complete_pages_are_sent_for_every_range_and_cursor() {
    let fixture = Fixture::start().await;
    let (heights, connection) = (confirm_payments(&fixture, None), fixture.open_connection().await);
    for query in list_queries(PAYEE, &heights) {
        let expected = select_heights(&query, heights.iter().flat_map(|height| [*height; 2]));
        let (actual, error) = read_pages(&connection, query.clone()).await;
        assert_eq!((actual, error.map(|error| error.to_string())), (expected, None), "{query:?}");
    }
}

/// The stated limit of the check: no record counts an account's postings.
#[tokio::test]
async fn consecutive_lost_postings_pass_only_if_they_sum_to_zero() {
    for remainder in [0, 1] {
        let fixture = Fixture::start().await;
        let mut refund = build_transfer(3, 5);
        let Instruction::Transfer { leg, .. } = &mut refund else { panic!("expected a transfer") };
        leg.to = PAYER;
        let credit = fixture.sign_transfer(2, 0, 5 + remainder);
        for (nonce, entry) in [(0, credit), (1, fixture.sign_instruction(3, 0, refund))] {
            confirm_entries(&fixture, [fixture.sign_instruction(1, nonce, Instruction::Noop), entry], true);
        }
        let (heights, error) = read_pages(&fixture.open_connection().await, build_query(PAYEE)).await;
        assert_eq!((heights, error.is_some()), (Vec::new(), remainder != 0));
    }
}
