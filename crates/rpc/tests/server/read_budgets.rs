//! One turn of a read thread does a bounded amount of work, whatever the history holds.

use mesa_storage::{PageRequest, ReadLevel};
use mesa_types::{AccountId, Instruction, Leg, Reference};
use serde_json::{Value, json};

use crate::support::*;

/// It has the CRC-32C of the reference of [`build_transfer`].
const COLLIDING_REFERENCE: &str = "cbcbbcbbccbccbbcccbcccbbccbcbcbcbbbbbbbbbbbbbbbb";
const ORDER_COUNT: u64 = 20_000;

fn build_page_request(limit: usize) -> PageRequest {
    PageRequest {
        level: ReadLevel::Confirmed,
        heights: 0..=u64::MAX,
        cursor: None,
        is_descending: true,
        limit,
    }
}

async fn read_value(fixture: &Fixture, method: &str, mut params: Value) -> Value {
    params["commitment"] = "confirmed".into();
    let mut response = fixture.call_json(method, params).await;
    assert!(response.get("result").is_some(), "{response}");
    response["result"]["value"].take()
}

#[tokio::test]
async fn colliding_references_neither_hold_a_thread_nor_hide_a_record() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().rules_version = Some(3);
    let leg = Leg { from: AccountId(5), to: AccountId(7), amount: 1 };
    let reference = Reference::try_from_iter(COLLIDING_REFERENCE.bytes()).unwrap();
    for nonce in 0..2 {
        let payment =
            fixture.sign_instruction(2, nonce, Instruction::Transfer { leg, reference: reference.clone() });
        let collisions = (3000 * nonce..3000 * (nonce + 1)).map(|nonce| fixture.sign_transfer(1, nonce, 1));
        fixture.chain.confirm_block(&Vec::from_iter([payment].into_iter().chain(collisions)));
    }
    // The blocks are first in memory, and then on disk.
    for _ in 0..2 {
        let page = fixture
            .chain
            .store
            .list_by_reference(COLLIDING_REFERENCE.as_bytes(), &build_page_request(1))
            .unwrap();
        assert!(
            page.records.is_empty() && page.next_cursor.is_some(),
            "one read of the store passed every collision"
        );
        for limit in [1, 100] {
            let (mut nonces, mut cursor) = (Vec::new(), Value::Null);
            loop {
                let params = json!({ "reference": COLLIDING_REFERENCE, "limit": limit, "cursor": cursor });
                let mut page = read_value(&fixture, "findTransactions", params).await;
                cursor = page["nextCursor"].take();
                let items = page["items"].as_array().unwrap();
                assert!(!items.is_empty() || cursor.is_null(), "an empty page has the cursor {cursor}");
                nonces.extend(items.iter().map(|item| item["nonce"].as_u64().unwrap()));
                if cursor.is_null() {
                    break;
                }
            }
            assert_eq!(nonces, [1, 0]);
        }
        fixture.confirm_empty_blocks(300);
    }
}

#[tokio::test]
async fn past_balances_end_early_beside_a_large_receipt() {
    let fixture = Fixture::start().await;
    fixture.rest_orders(ORDER_COUNT);
    fixture.chain.confirm_block(&[fixture.sign_cancel_all(ORDER_COUNT)]);
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, ORDER_COUNT + 1, 1)]);
    // The large receipt is the next record, the preceding one, and the one before that.
    for height in 1..=3 {
        let params = json!({ "wallets": vec![1; 20], "asset": 0, "height": height });
        let count = read_value(&fixture, "getBalancesAtHeight", params).await.as_array().unwrap().len();
        assert!((1..=4).contains(&count), "the answer for height {height} has {count} wallets");
    }
    let params = json!({ "wallets": vec![2; 1000], "asset": 0, "height": 1 });
    assert_eq!(read_value(&fixture, "getBalancesAtHeight", params).await.as_array().unwrap().len(), 1000);
}

#[tokio::test]
async fn page_reads_few_more_receipts_than_a_response_holds() {
    let fixture = Fixture::start().await;
    let legs =
        mesa_types::ShortList::try_from_iter([Leg { from: AccountId(3), to: AccountId(7), amount: 1 }; 64]);
    let settlement = Instruction::Settle { legs: legs.unwrap(), reference: Default::default() };
    let sign_settlement = |nonce| fixture.sign_instruction(1, nonce, settlement.clone());
    fixture.chain.confirm_block(&Vec::from_iter((0..1000).map(sign_settlement)));
    let (mut request, mut counts) = (build_page_request(1000), Vec::new());
    while counts.is_empty() || request.cursor.is_some() {
        let page = fixture.chain.store.list_by_account(AccountId(7), &request).unwrap();
        counts.push(page.records.len());
        request.cursor = page.next_cursor;
    }
    // Each receipt has 2,749 bytes, and a page ends at 2 MiB.
    assert_eq!(counts, [763, 237]);
}
