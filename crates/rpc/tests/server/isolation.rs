//! Slow work delays only the call that needs it, and does not fail for being slow.

use std::sync::Arc;
use std::time::Duration;

use futures_util::{SinkExt, StreamExt};
use mesa_api::methods::GetGenesisBalance;
use mesa_api::{Commitment, TransactionStatus};
use mesa_rpc::{Resource, RpcConfig};
use mesa_types::{AccountId, AssetId, Instruction, MarketId};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::AsyncReadExt;

use crate::support::*;

/// Runs `test` while the only read thread is blocked. `test` opens the gate.
async fn run_with_blocked_reads(fixture: &Fixture, test: impl AsyncFnOnce(&Gate)) {
    let gate = Gate::new();
    let read_count = block_reads(fixture, &gate);
    let run_test = async {
        wait_until(|| *read_count.lock() == 1).await;
        test(&gate).await;
    };
    let (connection, request) =
        (fixture.open_connection().await, GetGenesisBalance { account: AccountId(7) });
    tokio::join!(connection.call(&request), run_test).0.unwrap();
}

async fn start_with_one_read_thread() -> Fixture {
    Fixture::start_with(RpcConfig { read_threads: 1, ..build_config() }).await
}

async fn send_call(socket: &mut Socket, id: u32, method: &str, params: Value) {
    let call = json!({ "jsonrpc": "2.0", "id": id, "method": method, "params": params });
    socket.send(call.to_string().into()).await.unwrap();
}

#[tokio::test]
async fn waiting_subscribe_delays_no_other_call_and_keeps_its_order() {
    let fixture = start_with_one_read_thread().await;
    run_with_blocked_reads(&fixture, async |gate| {
        let mut socket = open_socket(&fixture).await;
        let params = json!({ "subscription": 1, "topic": { "type": "book", "market": 0 } });
        send_call(&mut socket, 1, "subscribe", params.clone()).await;
        send_call(&mut socket, 2, "unsubscribe", json!({ "subscription": 1 })).await;
        send_call(&mut socket, 3, "subscribe", params).await;
        send_call(&mut socket, 4, "getSlot", json!({ "commitment": "confirmed" })).await;
        assert_eq!(receive_json(&mut socket).await["id"], 4);
        gate.open();
        let mut results = Vec::new();
        while results.len() < 3 {
            let message = receive_json(&mut socket).await;
            results.extend(message.get("result").map(|result| json!([message["id"], result["value"]])));
        }
        assert_eq!(json!(results), json!([[1, null], [2, true], [3, null]]));
    })
    .await;
}

#[tokio::test]
async fn only_a_small_response_to_a_submission_is_built_on_the_runtime() {
    let fixture = start_with_one_read_thread().await;
    fixture.rest_orders(1000);
    let large = [fixture.sign_cancel_all(1000)];
    run_with_blocked_reads(&fixture, async |gate| {
        let mut socket = open_socket(&fixture).await;
        let params = json!({ "transactions": encode_all(&large), "commitment": "confirmed" });
        send_call(&mut socket, 1, "submitAndWait", params).await;
        wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 1).await;
        fixture.chain.confirm_block(&large);
        for nonce in 0..10 {
            let small = [fixture.sign_transfer(2, nonce, 1)];
            let payment = fixture.submit_and_wait(&small, Commitment::Confirmed, 60_000);
            // A transaction that executes before it is watched is looked up in the history, on a read thread.
            let confirm_payment = async {
                wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 1).await;
                fixture.chain.confirm_block(&small);
            };
            wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 0).await;
            let (statuses, ()) = tokio::join!(payment, confirm_payment);
            assert!(matches!(statuses[..], [TransactionStatus::Executed(_)]));
        }
        send_call(&mut socket, 2, "getSlot", json!({ "commitment": "confirmed" })).await;
        assert_eq!(receive_json(&mut socket).await["id"], 2);
        gate.open();
        let response = receive_json(&mut socket).await;
        assert_eq!(response["result"]["value"][0]["receipt"]["events"].as_array().unwrap().len(), 1001);
    })
    .await;
}

#[tokio::test]
async fn records_of_a_subscription_are_not_checked_on_the_runtime() {
    let fixture = start_with_one_read_thread().await;
    run_with_blocked_reads(&fixture, async |gate| {
        let mut socket = open_socket(&fixture).await;
        let topics = [json!({ "type": "accounts", "accounts": vec![7; 1000] }), json!({ "type": "slots" })];
        for (id, topic) in (0..).zip(topics) {
            let params = json!({ "subscription": id, "topic": topic, "commitment": "confirmed" });
            send_call(&mut socket, id, "subscribe", params).await;
            assert_eq!(receive_json(&mut socket).await["id"], id);
        }
        for nonce in 0..10 {
            fixture.chain.confirm_block(&[fixture.sign_transfer(1, nonce, 1)]);
            assert_eq!(receive_json(&mut socket).await["params"]["subscription"], 1);
        }
        gate.open();
        let update = receive_json(&mut socket).await["params"]["update"].take();
        assert_eq!(update["transactions"].as_array().unwrap().len(), 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn large_snapshot_is_served_while_blocks_are_finalized() {
    let fixture = Arc::new(Fixture::start().await);
    fixture.rest_orders(20_000);
    // The second seat is read long after the snapshot's block was the latest.
    let (base_asset, quote_asset) = (AssetId(1), AssetId(0));
    fixture.chain.confirm_block(&[
        fixture.sign_instruction(
            0,
            0,
            Instruction::CreateMarket { base_asset, quote_asset, tick_size: 1, lot_size: 1 },
        ),
        fixture.sign_instruction(
            1,
            20_000,
            Instruction::Deposit { market: MarketId(1), account: AccountId(3), amount: 5 },
        ),
    ]);
    fixture.confirm_empty_blocks(crate::chain::ROOT_DEPTH);
    let producer_fixture = fixture.clone();
    let producer = tokio::spawn(async move {
        loop {
            producer_fixture.confirm_empty_blocks(1);
            tokio::time::sleep(Duration::from_millis(1)).await;
        }
    });
    let mut socket = open_socket(&fixture).await;
    let params = json!({ "subscription": 1, "topic": { "type": "orders", "wallet": 1 } });
    send_call(&mut socket, 1, "subscribe", params).await;
    assert_eq!(receive_json(&mut socket).await.get("error"), None);
    let snapshot = receive_json(&mut socket).await["params"]["update"].take();
    assert_eq!(snapshot["seats"][0]["orders"].as_array().unwrap().len(), 20_000);
    assert_eq!(snapshot["seats"][1]["baseFree"], "5");
    producer.abort();
    producer.await.unwrap_err();
}

/// The write timeout applies to each frame, so a reader needs a minimum rate and not a minimum time per message.
#[tokio::test]
async fn large_message_is_written_in_fragments() {
    let fixture = Fixture::start().await;
    fixture.rest_orders(5000);
    let mut socket = open_socket(&fixture).await;
    let params = json!({ "firstHeight": 1, "commitment": "confirmed" });
    send_call(&mut socket, 1, "getRawBlocks", params.clone()).await;
    let expected = socket.next().await.unwrap().unwrap().into_data();
    send_call(&mut socket, 1, "getRawBlocks", params).await;
    let (mut socket, mut message, mut is_final) = (socket.into_inner(), Vec::new(), false);
    while !is_final {
        is_final = socket.read_u8().await.unwrap() & 0x80 != 0;
        let length = match socket.read_u8().await.unwrap() {
            126 => socket.read_u16().await.unwrap().into(),
            127 => socket.read_u64().await.unwrap(),
            length => length.into(),
        };
        assert!(length <= 64 << 10, "a frame has {length} bytes");
        (&mut socket).take(length).read_to_end(&mut message).await.unwrap();
    }
    assert!(message.len() > 1 << 20 && message == expected);
}

/// A validator queues 256 proofs, and refuses further ones.
#[tokio::test]
async fn one_address_leaves_most_of_the_proof_queue_to_others() {
    let (fixture, counter) = (Fixture::start().await, Arc::new(()));
    fixture.chain.controls.lock().stalled_proofs = Some(counter.clone());
    let mut sockets = Vec::new();
    for _ in 0..20 {
        let mut socket = open_socket(&fixture).await;
        for id in 0..16 {
            send_call(&mut socket, id, "getAccountProof", json!({ "account": 7, "commitment": "confirmed" }))
                .await;
        }
        sockets.push(socket);
    }
    wait_until(|| fixture.get_usage(Resource::RequestBytes) == 20 * 16 * 2048).await;
    // The test and the controls hold the other two references.
    let count_proofs = || Arc::strong_count(&counter) - 2;
    wait_until(|| count_proofs() >= 64).await;
    assert_eq!(count_proofs(), 64);
}

/// A connection's jobs run in order, so at most one turn of the submission passes between two queued reads.
#[tokio::test]
async fn retried_batch_takes_a_turn_of_a_read_thread_per_slice() {
    let fixture = start_with_one_read_thread().await;
    let batch = Vec::from_iter((0..2048).map(|nonce| fixture.sign_transfer(1, nonce, 1)));
    fixture.chain.confirm_block(&batch);
    let (permit_sender, permits) = std::sync::mpsc::channel::<()>();
    let (permits, submitted_count) = (Mutex::new(permits), Arc::new(Mutex::new(0)));
    let hook_count = submitted_count.clone();
    fixture.chain.controls.lock().read_hook = Some(Arc::new(move || _ = permits.lock().recv()));
    fixture.chain.controls.lock().submit_hook =
        Some(Arc::new(move |_, transactions| *hook_count.lock() += transactions.len()));
    let mut socket = open_socket(&fixture).await;
    let queue_read = async |socket: &mut Socket| {
        send_call(socket, 1, "getGenesisBalance", json!({ "account": 7, "commitment": "confirmed" })).await;
        // The session answers a single `getSlot` itself, possibly before the read's task has queued its job. A batch
        // gets a task, which the only runtime thread and the only message thread poll after the read's.
        let call = encode_call("getSlot", json!({ "commitment": "confirmed" }));
        socket.send(format!("[{call}]").into()).await.unwrap();
        assert!(receive_json(socket).await.is_array(), "the submission ended in too few turns");
    };
    queue_read(&mut socket).await;
    send_call(&mut socket, 0, "submit", json!({ "transactions": encode_all(&batch) })).await;
    wait_until(|| *submitted_count.lock() == batch.len()).await;
    for _ in 0..25 {
        queue_read(&mut socket).await;
        permit_sender.send(()).unwrap();
        assert_eq!(receive_json(&mut socket).await["id"], 1, "the submission ended in too few turns");
    }
    drop(permit_sender);
    let mut responses = [receive_json(&mut socket).await, receive_json(&mut socket).await];
    responses.sort_by_key(|response| response["id"].as_u64());
    let [response, read_response] = responses;
    assert_eq!(read_response["id"], 1);
    let results = response["result"]["value"].as_array().unwrap();
    let nonces = Vec::from_iter(results.iter().map(|result| result["nonce"].as_u64()));
    assert_eq!(nonces, Vec::from_iter((0..2048).map(Some)));
}
