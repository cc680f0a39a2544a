//! A null or a last page never hides a record.

use mesa_api::methods::GetFills;
use mesa_api::{ErrorCode, ReadOptions};
use mesa_client::{Client, ClientOptions};
use mesa_types::{AccountId, AssetId, Instruction, Leg, Side, Slot, WalletId};
use serde_json::{Value, json};

use crate::chain::{ROOT_DEPTH, TestChain, derive_key};
use crate::support::*;

async fn read_confirmed(fixture: &Fixture, method: &str, mut params: Value) -> Value {
    params["commitment"] = "confirmed".into();
    let mut response = fixture.call_json(method, params).await;
    match response.get_mut("result") {
        Some(result) => result["value"].take(),
        None => response["error"]["data"]["name"].take(),
    }
}

#[tokio::test]
async fn hold_that_closed_before_the_index_is_not_reported_as_never_placed() {
    let fixture = Fixture::start().await;
    let (from, to) = (AccountId(3), AccountId(5));
    let place = Instruction::PlaceHold {
        leg: Leg { from, to, amount: 1 },
        expiry_slot: Slot(1000),
        reference: Default::default(),
    };
    for (nonce, rules_version) in [(0, 2), (1, 3)] {
        fixture.chain.controls.lock().rules_version = Some(rules_version);
        fixture.chain.confirm_block(&[
            fixture.sign_instruction(1, nonce, place.clone()),
            fixture.sign_instruction(2, nonce, Instruction::VoidHold { from, to, hold_id: nonce }),
        ]);
    }
    fixture.chain.confirm_block(&[fixture.sign_transfer(1, 2, 1)]);
    let read_hold = async |from: u32, id: u64| {
        read_confirmed(&fixture, "getHold", json!({ "from": from, "holdId": id })).await
    };
    assert_eq!(read_hold(3, 0).await, "history_unavailable");
    assert_eq!(read_hold(3, 1).await["ending"]["height"], 2);
    // The hold is of another account, the nonce placed none, and the nonce is unconsumed.
    for (from, id) in [(2, 0), (3, 2), (3, 3)] {
        assert_eq!(read_hold(from, id).await, json!({ "hold": null, "ending": null }));
    }
}

#[tokio::test]
async fn hold_of_a_previous_chain_is_not_reported_as_never_placed() {
    let fixture = Fixture::start_on(TestChain::with_first_nonce("test", 4, 5), build_config()).await;
    fixture.chain.controls.lock().genesis_nonce = 5;
    assert_eq!(
        read_confirmed(&fixture, "getHold", json!({ "from": 3, "holdId": 4 })).await,
        "history_unavailable"
    );
}

#[tokio::test]
async fn fills_before_the_index_are_not_reported_as_absent() {
    let fixture = Fixture::start().await;
    let trade = |(maker, maker_nonce), (taker, taker_nonce)| {
        fixture.chain.confirm_block(&[
            fixture.sign_instruction(maker, maker_nonce, build_order(maker_nonce, Side::Buy, 1, 1)),
            fixture.sign_instruction(taker, taker_nonce, build_order(taker_nonce, Side::Sell, 1, 1)),
        ])
    };
    trade((1, 0), (2, 0));
    fixture.chain.controls.lock().rules_version = Some(3);
    trade((1, 1), (3, 0));
    let read_fills = async |wallet: u32, cursor: &Value| {
        read_confirmed(&fixture, "getFills", json!({ "wallet": wallet, "cursor": cursor })).await
    };
    let page = read_fills(1, &Value::Null).await;
    assert_eq!(page["items"][0]["height"], 2);
    assert_eq!(read_fills(1, &page["nextCursor"]).await, "history_unavailable");
    assert_eq!(read_fills(2, &Value::Null).await, "history_unavailable");
    // These wallets sent nothing before the index began.
    for (wallet, expected_count) in [(3, 1), (0, 0)] {
        let page = read_fills(wallet, &Value::Null).await;
        assert_eq!(
            (page["items"].as_array().unwrap().len(), &page["nextCursor"]),
            (expected_count, &Value::Null)
        );
    }
}

#[tokio::test]
async fn cursor_above_the_context_skips_no_record() {
    for (method, params) in [
        ("getHistory", json!({ "account": 3 })),
        ("findTransactions", json!({ "reference": "invoice" })),
        ("getFills", json!({ "wallet": 1 })),
    ] {
        let fixture = Fixture::start().await;
        fixture.chain.controls.lock().rules_version = Some(3);
        for nonce in 0..ROOT_DEPTH {
            fixture.chain.confirm_block(&[
                fixture.sign_transfer(1, 2 * nonce, 1),
                fixture.sign_instruction(1, 2 * nonce + 1, build_order(nonce, Side::Buy, 1, 1)),
                fixture.sign_instruction(2, nonce, build_order(nonce, Side::Sell, 1, 1)),
            ]);
        }
        let (mut first_params, mut next_params) = (params.clone(), params);
        first_params["limit"] = 1.into();
        next_params["cursor"] = read_confirmed(&fixture, method, first_params).await["nextCursor"].take();
        // No block is finalized yet.
        let response = fixture.run_with_blocks(fixture.call_json(method, next_params)).await;
        assert_eq!(
            response["result"]["value"]["items"].as_array().unwrap().len() as u64,
            ROOT_DEPTH - 1,
            "{method}"
        );
    }
}

#[tokio::test]
async fn records_of_a_previous_chain_are_not_reported_as_absent() {
    let name = format!("second, after height 9 of chain {0} with result {0}", "1".repeat(64));
    let fixture = Fixture::start_on(TestChain::with_first_nonce(&name, 4, 5), build_config()).await;
    fixture.chain.controls.lock().genesis_nonce = 5;
    fixture.chain.controls.lock().rules_version = Some(3);
    fixture.chain.confirm_block(&[
        fixture.sign_transfer(1, 5, 1),
        fixture.sign_instruction(1, 6, build_order(0, Side::Buy, 1, 1)),
        fixture.sign_instruction(2, 5, build_order(0, Side::Sell, 1, 1)),
    ]);
    let mut actual = Vec::new();
    for (method, mut params) in
        [("findTransactions", json!({ "reference": "invoice" })), ("getFills", json!({ "wallet": 1 }))]
    {
        let mut page = read_confirmed(&fixture, method, params.clone()).await;
        assert_eq!(page["items"].as_array().unwrap().len(), 1, "{method}");
        params["cursor"] = page["nextCursor"].take();
        actual.push(read_confirmed(&fixture, method, params).await == "history_unavailable");
    }
    actual.push(read_confirmed(&fixture, "getFills", json!({ "wallet": 3 })).await == "history_unavailable");
    assert_eq!(actual, [true; 3]);
    // A wallet that sent nothing before the restore has not traded.
    fixture.chain.controls.lock().genesis_nonce = 0;
    let page = read_confirmed(&fixture, "getFills", json!({ "wallet": 1 })).await;
    assert_eq!((page["items"].as_array().unwrap().len(), &page["nextCursor"]), (1, &Value::Null));
}

/// `mesa balances --at` exports the state before this height. Release 0.3.0 stored such times under one wrong clock.
#[tokio::test]
async fn time_that_the_blocks_reach_twice_has_no_height() {
    for (offset_ms, last_offset_ms) in [(3_600_000, 0), (0, 0), (3_600_000, 7_200_000)] {
        let fixture = Fixture::start().await;
        let mut times = Vec::new();
        for height in 1..=200 {
            fixture.chain.controls.lock().clock_offset_ms = match height {
                80..120 => offset_ms,
                190.. => last_offset_ms,
                _ => 0,
            };
            fixture.chain.confirm_block(&[]);
            let block = read_confirmed(&fixture, "getBlock", json!({ "height": height })).await;
            times.push(block["timestampMs"].as_u64().unwrap());
        }
        for time_ms in times.iter().flat_map(|time_ms| [*time_ms, time_ms + 1]) {
            let expected = match times.iter().position(|time| *time >= time_ms) {
                _ if times[199] < time_ms => Value::Null,
                Some(index) if times[index..].iter().all(|time| *time >= time_ms) => json!(index + 1),
                _ => json!("history_unavailable"),
            };
            let actual = read_confirmed(&fixture, "findHeight", json!({ "timestampMs": time_ms })).await;
            assert_eq!(actual, expected, "time {time_ms} with the offsets {offset_ms} and {last_offset_ms}");
        }
    }
}

#[tokio::test]
async fn fills_are_complete_if_no_unindexed_transaction_is_an_order() {
    let fixture = Fixture::start().await;
    let sign_transfers =
        |wallet, count| Vec::from_iter((0..count).map(|nonce| fixture.sign_transfer(wallet, nonce, 1)));
    let sign_order =
        |wallet, nonce, side| fixture.sign_instruction(wallet, nonce, build_order(nonce, side, 1, 1));
    fixture
        .chain
        .confirm_block(&[sign_transfers(1, 64), sign_transfers(2, 70), sign_transfers(0, 5)].concat());
    fixture.chain.confirm_block(&[sign_order(0, 5, Side::Buy), sign_order(2, 70, Side::Sell)]);
    fixture.chain.controls.lock().rules_version = Some(3);
    fixture.chain.confirm_block(&[sign_order(1, 64, Side::Buy), sign_order(3, 0, Side::Sell)]);
    let page = read_confirmed(&fixture, "getFills", json!({ "wallet": 1 })).await;
    assert_eq!((page["items"].as_array().unwrap().len(), &page["nextCursor"]), (1, &Value::Null));
    // A client that retried would exceed the timeout.
    let options = ClientOptions { retry_timeout: 100 * TEST_TIMEOUT, ..build_options() };
    let client = Client::connect(&[&fixture.server.address], options).await.unwrap();
    for wallet in [0, 2] {
        let method = GetFills { wallet: WalletId(wallet), cursor: None, limit: None };
        let result = tokio::time::timeout(TEST_TIMEOUT, client.read(&method, ReadOptions::CONFIRMED)).await;
        assert_eq!(result.unwrap().unwrap_err().get_code(), Some(ErrorCode::HistoryUnavailable));
    }
}

#[tokio::test]
async fn restored_chain_reports_the_absence_of_its_own_open_transaction() {
    let name = format!("second, after height 9 of chain {0} with result {0}", "1".repeat(64));
    let fixture = Fixture::start_on(TestChain::with_first_nonce(&name, 4, 5), build_config()).await;
    let transactions = [fixture.sign_transfer(1, 5, 1)];
    let params = json!({ "id": fixture.compute_key(&transactions[0]).id, "commitment": "finalized" });
    let read_transaction = async || fixture.call_json("getTransaction", params.clone()).await;
    assert_eq!(read_transaction().await["error"]["data"]["isPermanent"], true);
    fixture.submit_transactions(&transactions).await;
    assert_eq!(read_transaction().await["result"].get("value"), Some(&Value::Null));
    fixture.chain.confirm_block(&transactions);
    assert_eq!(read_transaction().await["result"].get("value"), Some(&Value::Null));
    fixture.confirm_empty_blocks(ROOT_DEPTH);
    assert_eq!(read_transaction().await["result"]["value"]["nonce"], 5);
}

#[tokio::test]
async fn list_proof_has_an_account_that_was_opened_after_the_lookup() {
    let fixture = Fixture::start().await;
    let wallet = WalletId(4);
    let opening = Instruction::OpenWallet { key: derive_key(wallet.0).get_public_key() };
    fixture.chain.confirm_block(&[fixture.sign_instruction(1, 0, opening)]);
    let opening = Instruction::OpenAccount { wallet, asset: AssetId(1) };
    fixture.chain.controls.lock().entries_before_proof = Some(vec![fixture.sign_instruction(1, 1, opening)]);

    let params = json!({ "wallets": [1, wallet], "asset": 1 });
    let value = read_confirmed(&fixture, "getAccountListProof", params).await;
    let proof: mesa_api::AccountListProofInfo = serde_json::from_value(value).unwrap();
    assert_eq!(Vec::from_iter(proof.list.leaves.iter().map(|(id, _)| *id)), [3, 9]);
}
