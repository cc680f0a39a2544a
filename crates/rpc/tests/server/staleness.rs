//! A validator that is halted, behind or stalled presents nothing old as current.

use std::time::{Duration, Instant};

use futures_util::SinkExt;
use mesa_api::Commitment;
use mesa_client::{StreamEvent, open_stream};
use mesa_rpc::{Refusal, RpcConfig, Unavailable};
use mesa_types::{PublicKey, WalletId};
use serde_json::{Value, json};
use tokio::sync::mpsc::UnboundedReceiver;
use tokio::sync::oneshot;

use crate::chain::{INITIAL_BALANCE, ROOT_DEPTH, TestChain};
use crate::support::*;

const STALL_TIMEOUT: Duration = Duration::from_millis(500);

fn get_error_name(response: &Value) -> Option<&str> {
    response["error"]["data"]["name"].as_str()
}

/// Reads whose answer says that something does not exist.
fn list_absent_reads() -> Vec<(&'static str, Value)> {
    let id = "00".repeat(32);
    vec![
        ("getTransaction", json!({ "id": id })),
        ("getReceiptProof", json!({ "id": id })),
        ("getTransactionByNonce", json!({ "wallet": 1, "nonce": 9 })),
        ("findTransactions", json!({ "reference": "absent" })),
        ("getHistory", json!({ "account": 5 })),
        ("findHeight", json!({ "timestampMs": 1u64 << 50 })),
        ("getBlock", json!({ "height": 99 })),
        ("getBalance", json!({ "account": 99 })),
        ("getBalances", json!({ "accounts": [7, 99] })),
        ("getNonces", json!({ "wallets": [99] })),
        ("getAccountListProof", json!({ "wallets": [1, 99], "asset": 0, "commitment": "confirmed" })),
        ("getWallet", json!({ "wallet": 99 })),
        ("getOrders", json!({ "market": 0, "wallet": 99 })),
        ("getBook", json!({ "market": 9 })),
        ("getHolds", json!({ "account": 99 })),
    ]
}

#[tokio::test]
async fn stale_validator_denies_no_existence_and_marks_old_state() {
    let fixture = Fixture::start().await;
    let transaction = fixture.sign_transfer(1, 0, 5);
    fixture.chain.confirm_block(std::slice::from_ref(&transaction));
    let halted = Unavailable::Halted { reason: "test".into() };
    for (unavailable, name, cause) in
        [(halted, "halted", "halted"), (Unavailable::CatchingUp, "catching_up", "behind")]
    {
        fixture.chain.controls.lock().unavailable = Some(unavailable);
        for (method, params) in list_absent_reads() {
            for options in [json!({}), json!({ "commitment": "confirmed" }), json!({ "minContextSlot": 0 })] {
                let mut params = params.clone();
                params.as_object_mut().unwrap().extend(options.as_object().unwrap().clone());
                let response = fixture.call_json(method, params).await;
                assert_eq!(get_error_name(&response), Some(name), "{method} with {options}: {response}");
            }
        }
        let params = json!({ "id": fixture.compute_key(&transaction).id, "commitment": "confirmed", "minContextSlot": 0 });
        let result = &fixture.call_json("getTransaction", params).await["result"];
        assert_eq!((&result["value"]["height"], &result["stale"]["cause"]), (&json!(1), &json!(cause)));
        let result =
            &fixture.call_json("getBalance", json!({ "account": 7, "minContextSlot": 0 })).await["result"];
        assert_eq!(result["stale"]["cause"], cause);
        for (max_height, expected) in [(1, None), (2, Some(name))] {
            let params = json!({ "account": 5, "maxHeight": max_height, "commitment": "confirmed", "minContextSlot": 0 });
            assert_eq!(get_error_name(&fixture.call_json("getHistory", params).await), expected);
        }
    }
    fixture.chain.controls.lock().unavailable = None;
    for (method, params) in list_absent_reads() {
        let response = fixture.call_json(method, params).await;
        assert!(matches!(get_error_name(&response), None | Some("not_found")), "{method}: {response}");
        assert_eq!(response["result"].get("stale"), None);
    }
}

#[tokio::test]
async fn stale_validator_of_a_restored_chain_denies_no_transaction() {
    let name = format!("second, after height 9 of chain {0} with result {0}", "1".repeat(64));
    let fixture = Fixture::start_on(TestChain::with_first_nonce(&name, 4, 5), build_config()).await;
    fixture.chain.controls.lock().unavailable = Some(Unavailable::CatchingUp);
    for (method, mut params) in [
        ("getTransaction", json!({ "id": "00".repeat(32) })),
        ("findTransactions", json!({ "reference": "absent" })),
        ("getFills", json!({ "wallet": 1 })),
    ] {
        params["minContextSlot"] = json!(0);
        assert_eq!(get_error_name(&fixture.call_json(method, params).await), Some("catching_up"), "{method}");
    }
}

#[tokio::test]
async fn halted_validator_shows_a_balance_only_if_a_quorum_has_nothing_newer() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().unavailable = Some(Unavailable::Halted { reason: "test".into() });
    let params = json!({ "account": 7, "commitment": "confirmed" });
    let response = fixture.call_json("getBalance", params.clone()).await;
    assert_eq!(response["result"]["value"]["balance"], INITIAL_BALANCE.to_string());
    let (sender, mut barriers) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().barriers = Some(sender);
    let (response, ()) =
        tokio::join!(fixture.call_json("getBalance", params), async { drop(barriers.recv().await) });
    assert_eq!(get_error_name(&response), Some("halted"));
}

#[tokio::test]
async fn stall_lasts_until_a_barrier_that_began_after_it_passes() {
    let fixture =
        Fixture::start_with(RpcConfig { stall_timeout: Duration::from_millis(300), ..build_config() }).await;
    let server = fixture.get_server();
    wait_until(|| server.get_staleness().is_some()).await;
    let (sender, mut barriers) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().barriers = Some(sender);
    // These could be old blocks from the socket buffers of a validator that was paused.
    fixture.confirm_empty_blocks(2);
    let barrier = barriers.recv().await.unwrap();
    let params = json!({ "id": "00".repeat(32), "commitment": "confirmed" });
    assert_eq!(get_error_name(&fixture.call_json("getTransaction", params).await), Some("catching_up"));
    fixture.chain.controls.lock().barriers = None;
    // The server abandons a barrier after the stall timeout.
    barrier.send(()).ok();
    fixture.run_with_blocks(wait_until(|| server.get_staleness().is_none())).await;
}

/// Starts a server with a short stall timeout, and returns its read barriers, which pass only when the test sends.
async fn start_with_held_barriers() -> (Fixture, UnboundedReceiver<oneshot::Sender<()>>) {
    let fixture = Fixture::start_with(RpcConfig { stall_timeout: STALL_TIMEOUT, ..build_config() }).await;
    let (sender, barriers) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().barriers = Some(sender);
    (fixture, barriers)
}

#[tokio::test]
async fn barrier_alone_ends_no_stall_because_it_omits_confirmed_blocks() {
    let (fixture, mut barriers) = start_with_held_barriers().await;
    let server = fixture.get_server();
    fixture.confirm_empty_blocks(2 * ROOT_DEPTH);
    wait_until(|| server.get_staleness().is_some()).await;
    fixture.confirm_empty_blocks(1);
    barriers.recv().await.unwrap().send(()).ok();
    fixture.chain.controls.lock().barriers = None;
    let assert_stale = async || {
        let response = fixture.call_json("getSlot", json!({ "commitment": "confirmed" })).await;
        assert_eq!(response["result"]["stale"]["cause"], "stalled", "{response}");
        let params = json!({ "id": "00".repeat(32), "commitment": "confirmed" });
        assert_eq!(get_error_name(&fixture.call_json("getTransaction", params).await), Some("catching_up"));
    };
    assert_stale().await;
    // Neither a block with the same root, nor a higher root whose block is not stored, shows that none is missing.
    fixture.chain.controls.lock().root_depth = Some(ROOT_DEPTH + 1);
    fixture.confirm_empty_blocks(1);
    tokio::time::sleep(STALL_TIMEOUT / 10).await;
    assert_stale().await;
    fixture.chain.controls.lock().root_depth = None;
    fixture.chain.finalize_early();
    tokio::time::sleep(STALL_TIMEOUT / 10).await;
    assert_stale().await;
}

#[tokio::test]
async fn validator_that_falls_behind_without_a_stall_becomes_stale() {
    let (fixture, _barriers) = start_with_held_barriers().await;
    let (server, deadline) = (fixture.get_server(), Instant::now() + TEST_TIMEOUT / 4);
    // The blocks arrive without a pause, but all were proposed at one time, as through a slow link.
    for height in 1.. {
        fixture.chain.controls.lock().clock_offset_ms = 1000 * (1_000_000 - height);
        fixture.confirm_empty_blocks(1);
        tokio::time::sleep(STALL_TIMEOUT / 30).await;
        if server.get_staleness().is_some() {
            break;
        }
        assert!(Instant::now() < deadline, "the validator is not stale at height {height}");
    }
    fixture.chain.controls.lock().barriers = None;
    fixture.run_with_blocks(wait_until(|| server.get_staleness().is_none())).await;
}

#[tokio::test]
async fn long_catch_up_needs_a_barrier_although_blocks_never_paused() {
    let (fixture, mut barriers) = start_with_held_barriers().await;
    let server = fixture.get_server();
    fixture.chain.controls.lock().unavailable = Some(Unavailable::CatchingUp);
    fixture.run_with_blocks(tokio::time::sleep(3 * STALL_TIMEOUT)).await;
    fixture.chain.controls.lock().unavailable = None;
    let barrier = fixture.run_with_blocks(barriers.recv()).await;
    fixture.run_with_blocks(wait_until(|| server.get_staleness().is_some())).await;
    fixture.chain.controls.lock().barriers = None;
    drop(barrier);
    fixture.run_with_blocks(wait_until(|| server.get_staleness().is_none())).await;
}

#[tokio::test]
async fn stale_validator_blames_no_transaction_for_its_state() {
    let fixture = Fixture::start_with(RpcConfig { stall_timeout: Duration::ZERO, ..build_config() }).await;
    fixture.confirm_empty_blocks(1);
    wait_until(|| fixture.get_server().get_staleness().is_some()).await;
    let (batch, wallet, key) = ([fixture.sign_transfer(1, 0, 5)], WalletId(1), PublicKey::ZERO);
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    for (refusal, expected) in [
        (Refusal::UnknownSigner { wallet }, "catching_up"),
        (Refusal::UnauthorizedKey { wallet, expected: key, actual: key }, "catching_up"),
        (Refusal::FeeUnaffordable { fee: 1, available: 0 }, "catching_up"),
        (Refusal::FeeTooLow { fee: 1, min_fee: 2 }, "catching_up"),
        (Refusal::ApprovalRequired { wallet }, "catching_up"),
        (Refusal::NonceTooFarAhead { nonce: 0, max_nonce: 0 }, "catching_up"),
        (Refusal::Malformed { reason: "a later rules version".into() }, "catching_up"),
        (Refusal::InvalidSignature, "invalid_signature"),
    ] {
        fixture.chain.controls.lock().refusal = Some(refusal);
        for method in ["submit", "submitAndWait"] {
            let params = json!({ "transactions": encode_all(&[batch[0].clone(), "malformed".into()]) });
            let result = fixture.call_json(method, params).await["result"].take();
            assert_eq!(get_error_name(&result["value"][0]), Some(expected), "{result}");
            assert_ne!(get_error_name(&result["value"][1]), Some("catching_up"));
            assert_eq!(result["stale"]["cause"], "stalled");
        }
        sender.send_transactions(0, &batch).await.unwrap();
        let event = receiver.receive_event().await.unwrap();
        assert!(
            matches!(&event, StreamEvent::Refusals(refusals) if refusals.error.get_name().to_string() == expected)
        );
    }
    // The network may have stalled too, so the validator still admits.
    fixture.chain.controls.lock().refusal = None;
    assert!(matches!(
        fixture.submit_transactions(&batch).await[..],
        [mesa_api::TransactionStatus::Pending { .. }]
    ));
    assert_eq!(fixture.call_json("getGenesis", json!({})).await["result"]["stale"]["cause"], "stalled");
}

#[tokio::test]
async fn latest_block_of_a_stale_validator_needs_a_quorum_round() {
    let fixture = Fixture::start().await;
    fixture.confirm_empty_blocks(1);
    let (sender, mut barriers) = tokio::sync::mpsc::unbounded_channel();
    fixture.chain.controls.lock().barriers = Some(sender);
    fixture.chain.controls.lock().unavailable = Some(Unavailable::Halted { reason: "test".into() });
    let response = fixture.call_json("getBlock", json!({ "height": 1, "commitment": "confirmed" })).await;
    assert_eq!(response["result"]["value"]["height"], 1);
    let fail_barriers = async { while barriers.recv().await.is_some() {} };
    tokio::select! {
        response = fixture.call_json("getBlock", json!({ "commitment": "confirmed" })) => {
            assert_eq!(get_error_name(&response), Some("halted"))
        }
        () = fail_barriers => unreachable!(),
    }
}

#[tokio::test]
async fn withdrawal_affects_only_its_method() {
    let fixture = Fixture::start().await;
    let (server, transactions) = (fixture.get_server(), [fixture.sign_transfer(1, 0, 5)]);
    let mut session = server.open_internal_session();
    let params =
        json!({ "subscription": 1, "topic": { "type": "slots" }, "commitment": Commitment::Confirmed });
    let request = json!({ "jsonrpc": "2.0", "id": 1, "method": "subscribe", "params": params });
    assert!(session.send_message(request.to_string().into()).await);
    let mut receive_json =
        async || Some(serde_json::from_slice::<Value>(&session.receive_message().await?).unwrap());
    assert_eq!(receive_json().await.unwrap()["id"], 1);
    fixture.confirm_empty_blocks(1);
    assert_eq!(receive_json().await.unwrap()["params"]["context"]["height"], 1);

    ["getBlock", "subscribe to slots", "getStatus"]
        .into_iter()
        .for_each(|method| server.withdraw_method(method));
    let payment = fixture.submit_and_wait(&transactions, Commitment::Finalized, 60_000);
    assert!(matches!(fixture.run_with_blocks(payment).await[..], [mesa_api::TransactionStatus::Executed(_)]));
    assert_eq!(get_error_name(&receive_json().await.unwrap()["params"]), Some("internal_error"));
    assert_eq!(get_error_name(&fixture.call_json("getBlock", json!({})).await), Some("internal_error"));
    let balance = fixture.call_json("getBalance", json!({ "account": 7 })).await;
    assert_eq!(balance["result"]["value"]["balance"], "1000000005");
    assert_eq!(get_error_name(&fixture.call_json("getStatus", json!({})).await), None);
}

#[tokio::test]
async fn withdrawal_of_a_topic_leaves_the_others_served() {
    let fixture = Fixture::start().await;
    let subscribe = async |topic: &Value| {
        let mut socket = open_socket(&fixture).await;
        let params = json!({ "subscription": 1, "topic": topic, "commitment": "confirmed" });
        socket.send(encode_call("subscribe", params).into()).await.unwrap();
        (receive_json(&mut socket).await, socket)
    };
    let topics = [json!({ "type": "slots" }), json!({ "type": "blocks" })];
    let (mut withdrawn, mut served) = (subscribe(&topics[0]).await.1, subscribe(&topics[1]).await.1);
    let request = json!({ "method": "subscribe", "params": { "topic": topics[0] } });
    fixture.get_server().withdraw_method(&mesa_served_check::format_subject(&request));
    fixture.confirm_empty_blocks(1);
    assert_eq!(get_error_name(&receive_json(&mut withdrawn).await["params"]), Some("internal_error"));
    assert_eq!(receive_json(&mut served).await["params"]["context"]["height"], 1);
    assert_eq!(get_error_name(&subscribe(&topics[0]).await.0), Some("internal_error"));
    assert_eq!(get_error_name(&subscribe(&topics[1]).await.0), None);
}

#[tokio::test]
async fn null_lookup_after_a_restart_is_compared_with_the_earlier_ids() {
    let fixture = Fixture::start().await;
    let (chain, batch) = (&fixture.chain, [fixture.sign_transfer(1, 7, 5), fixture.sign_transfer(2, 0, 5)]);
    chain.confirm_block(&batch);
    let [rejected_id, executed_id] = batch.map(|bytes| fixture.compute_key(&bytes).id);
    let source = Box::new(mesa_rpc::StoreRecords(chain.store.clone()));
    let reference = mesa_served_check::Reference::new(&chain.auditor.lock(), source, Box::new(drop));
    let (genesis, store) = (chain.genesis.clone(), chain.store.clone());
    chain.servers.lock()[0] =
        mesa_rpc::RpcServer::new(build_config(), genesis, store, chain.clone(), reference.clone(), None);
    let response =
        fixture.call_json("getTransaction", json!({ "id": rejected_id, "commitment": "confirmed" })).await;
    assert_eq!(response["result"].get("value"), Some(&Value::Null), "{response}");
    assert!(reference.check_not_executed(1, &executed_id.0).is_err());
}
