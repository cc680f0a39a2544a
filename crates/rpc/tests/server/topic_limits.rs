//! Feeds are right whatever the size of a block, the lag of the node and the state of its store, and their memory is bounded.

use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::SinkExt;
use mesa_rpc::{Resource, RpcConfig};
use mesa_types::{Code, ExecutedBlock, ReceiptList, Side};
use serde_json::{Value, json};

use crate::chain::ROOT_DEPTH;
use crate::support::*;

/// Returns the response to `subscribe` on `socket`.
async fn subscribe_to_topic(
    socket: &mut Socket,
    number: u64,
    topic: &Value,
    after_height: Option<u64>,
) -> Value {
    let params = json!({ "subscription": number, "topic": topic, "commitment": "confirmed", "afterHeight": after_height });
    socket.send(encode_call("subscribe", params).into()).await.unwrap();
    receive_json(socket).await
}

/// Returns the first notification or termination of a replay of `topic` that is not a heartbeat.
async fn receive_first_update(fixture: &Fixture, topic: &Value) -> Value {
    let mut socket = open_socket(fixture).await;
    assert_eq!(subscribe_to_topic(&mut socket, 1, topic, Some(0)).await.get("error"), None);
    loop {
        let mut message = receive_json(&mut socket).await;
        if message["params"]["update"]["type"] != "slot" {
            return message["params"].take();
        }
    }
}

#[tokio::test]
async fn last_page_of_postings_is_never_below_its_cursor() {
    for params in [json!({ "afterHeight": 20 }), json!({ "afterHeight": 0, "cursor": "20:4294967295" })] {
        let fixture = Fixture::start().await;
        // The empty page with which a client checks its cursor does not wait.
        let probe = json!({ "afterHeight": 20, "maxHeight": 0, "commitment": "confirmed" });
        assert_eq!(fixture.call_json("getPostings", probe).await["result"]["context"]["height"], 0);
        let response = fixture.run_with_blocks(fixture.call_json("getPostings", params)).await;
        assert!(response["result"]["context"]["height"].as_u64() >= Some(20), "{response}");
    }
}

#[tokio::test]
async fn market_updates_from_a_wrong_receipt_are_refused_at_every_age() {
    fn fail_last_entry(block: &mut ExecutedBlock) {
        let mut receipts = ReceiptList::with_capacity(4, 0);
        for (index, receipt) in block.receipts.iter().enumerate() {
            match index {
                2 => receipts.push(receipt.get_id(), Code::InsufficientFunds, 0, &[]),
                _ => receipts.push_encoded(receipt),
            }
        }
        block.receipts = receipts;
    }
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().store_fault = Some(fail_last_entry);
    fixture.chain.confirm_block(&[
        fixture.sign_instruction(1, 0, build_order(0, Side::Buy, 1, 5)),
        fixture.sign_instruction(2, 0, build_order(0, Side::Sell, 1, 1)),
        fixture.sign_instruction(2, 1, build_order(1, Side::Sell, 1, 1)),
    ]);
    fixture.chain.controls.lock().store_fault = None;
    for _ in 0..2 {
        for topic in [
            json!({ "type": "orders", "wallet": 2 }),
            json!({ "type": "fills", "wallet": 2 }),
            json!({ "type": "trades", "market": 0 }),
            json!({ "type": "book", "market": 0 }),
        ] {
            let update = receive_first_update(&fixture, &topic).await;
            assert_eq!(update["error"]["data"]["name"], "internal_error", "{topic}: {update}");
            assert!(fixture.chain.mismatches.lock().pop().is_some(), "{topic}");
        }
        fixture.confirm_empty_blocks(ROOT_DEPTH + 10);
    }
}

#[tokio::test]
async fn postings_pass_a_block_that_takes_longer_than_many_new_ones() {
    const PAYMENT_COUNT: u64 = 5_000;
    let fixture = Fixture::start().await;
    // Only the last row names wallet 2.
    let payments = (1..PAYMENT_COUNT).map(|nonce| fixture.sign_transfer(1, nonce - 1, 1));
    fixture.chain.confirm_block(&Vec::from_iter(payments.chain([fixture.sign_transfer(2, 0, 1)])));
    let (chain, is_done) = (fixture.chain.clone(), std::sync::Arc::new(AtomicBool::new(false)));
    let is_producer_done = is_done.clone();
    let producer = std::thread::spawn(move || {
        while !is_producer_done.load(Ordering::Relaxed) {
            chain.confirm_block(&[]);
            std::thread::sleep(std::time::Duration::from_micros(200));
        }
    });
    let update = receive_first_update(&fixture, &json!({ "type": "postings" })).await;
    is_done.store(true, Ordering::Relaxed);
    producer.join().unwrap();
    assert_eq!(update.get("error"), None);
    let postings = update["update"]["postings"].as_array().unwrap();
    assert_eq!(postings.iter().filter(|posting| posting["type"] == "debit").count() as u64, PAYMENT_COUNT);
}

#[tokio::test]
async fn subscribed_accounts_hold_request_memory_but_leave_some_to_calls() {
    let fixture = Fixture::start_with(RpcConfig { request_memory_bytes: 1 << 20, ..build_config() }).await;
    let build_topic = |count: u32| json!({ "type": "accounts", "accounts": Vec::from_iter(0..count) });
    let (mut socket, mut errors) = (open_socket(&fixture).await, Vec::new());
    for number in 0..20 {
        let mut response = subscribe_to_topic(&mut socket, number, &build_topic(1000), None).await;
        errors.extend(response.get_mut("error").map(|error| error["data"]["name"].take()));
    }
    assert!((1..=10).contains(&errors.len()) && errors.iter().all(|name| name == "overloaded"), "{errors:?}");
    assert!(fixture.get_usage(Resource::RequestBytes) >= 10 * 32_000);
    assert_eq!(subscribe_to_topic(&mut socket, 20, &build_topic(16), None).await.get("error"), None);
    drop(socket);
    wait_until(|| fixture.get_usage(Resource::RequestBytes) == 0).await;
}
