//! A heavy connection delays and exhausts only itself. Every client here has the same address.

use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::join_all;
use futures_util::{SinkExt, StreamExt};
use mesa_api::methods::{GetBalances, GetBlock, GetGenesisBalance, GetSlot, Submit};
use mesa_api::{Commitment, ErrorCode, ReadOptions, TransactionStatus};
use mesa_client::{StreamEvent, open_stream};
use mesa_rpc::{Resource, RpcConfig};
use mesa_types::{AccountId, Envelope, Slot};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

use crate::chain::INVALID_SIGNATURE;
use crate::support::*;

/// Holds the submission threads at `gate`, and returns the senders of each batch that reaches the node.
fn record_batches(fixture: &Fixture, gate: &Gate) -> Arc<Mutex<Vec<Vec<u32>>>> {
    let batches = Arc::new(Mutex::new(Vec::new()));
    let (gate, hook_batches) = (gate.clone(), batches.clone());
    fixture.chain.controls.lock().submit_hook = Some(Arc::new(move |_, transactions| {
        hook_batches
            .lock()
            .push(transactions.iter().map(|bytes| Envelope::peek(bytes).unwrap().wallet.0).collect());
        gate.wait_until_open();
    }));
    batches
}

/// Returns whether the subscription was accepted.
async fn subscribe_slots(socket: &mut Socket, subscription: u32) -> bool {
    let params = json!({ "subscription": subscription, "topic": { "type": "slots" } });
    let request = json!({ "jsonrpc": "2.0", "id": 1, "method": "subscribe", "params": params });
    socket.send(request.to_string().into()).await.unwrap();
    receive_json(socket).await.get("error").is_none()
}

/// Submits `backlog` on 8 connections, and then one transfer of wallet 2. Returns the batches after the first.
async fn submit_behind_backlog(fixture: &Fixture, backlog: &[Bytes]) -> Vec<Vec<u32>> {
    let gate = Gate::new();
    let batches = record_batches(fixture, &gate);
    let job_bytes = |batch: &[Bytes]| batch.iter().map(|bytes| bytes.len() as u64 + 64).sum::<u64>() + 64;
    let connections = join_all((0..8).map(|_| fixture.open_connection())).await;
    let request = Submit { transactions: encode_all(backlog) };
    let submit_light = async {
        wait_until(|| fixture.get_usage(Resource::SubmissionBytes) == 8 * job_bytes(backlog)).await;
        wait_until(|| !batches.lock().is_empty()).await;
        let batch = [fixture.sign_transfer(2, 0, 1)];
        let open_gate = async {
            wait_until(|| fixture.get_usage(Resource::SubmissionBytes) > 8 * job_bytes(backlog)).await;
            // The job is queued right after it is charged, so long before this round trip ends.
            fixture.connection.call(&GetSlot {}).await.unwrap();
            gate.open();
        };
        tokio::join!(fixture.submit_transactions(&batch), open_gate).0
    };
    let (heavy, light) =
        tokio::join!(join_all(connections.iter().map(|connection| connection.call(&request))), submit_light);
    assert!(heavy.into_iter().all(|response| response.unwrap().value.len() == backlog.len()));
    assert_eq!(light, [TransactionStatus::Pending { missing_nonce: None }]);
    batches.lock().split_off(1)
}

#[tokio::test]
async fn light_submission_passes_a_backlog() {
    let fixture = Fixture::start_with(RpcConfig { submission_threads: 1, ..build_config() }).await;
    let backlog: Vec<_> = (0..2048).map(|nonce| fixture.sign_transfer(1, nonce, 1)).collect();
    let batches = submit_behind_backlog(&fixture, &backlog).await;
    let preceding_count = batches.iter().flatten().position(|wallet| *wallet == 2).unwrap();
    assert!(preceding_count <= 7 * 32, "{preceding_count} of {} transactions came first", 8 * backlog.len());
    // Only a connection with a backlog gets a longer batch, which it has alone.
    assert!(batches.iter().all(|batch| batch.len() <= if batch.contains(&2) { 256 } else { 1024 }));
}

#[tokio::test]
async fn invalid_signatures_are_checked_in_small_batches() {
    let fixture = Fixture::start_with(RpcConfig { submission_threads: 1, ..build_config() }).await;
    let mut bytes = fixture.sign_transfer(1, 0, 1).to_vec();
    bytes.splice(bytes.len() - 64.., INVALID_SIGNATURE.0);
    let batches = submit_behind_backlog(&fixture, &vec![bytes.into(); 200]).await;
    assert_eq!(fixture.get_server().get_statistics().invalid_signature_count, 8 * 200);
    // Only the first slice of each new connection is larger.
    assert_eq!(batches.iter().filter(|batch| batch.len() > 9).count(), 7);
}

#[tokio::test]
async fn retry_that_waits_for_the_history_delays_no_submission() {
    let fixture =
        Fixture::start_with(RpcConfig { submission_threads: 1, read_threads: 1, ..build_config() }).await;
    let executed: Vec<_> = (0..500).map(|nonce| fixture.sign_transfer(1, nonce, 1)).collect();
    fixture.chain.confirm_block(&executed);
    let gate = Gate::new();
    let read_count = block_reads(&fixture, &gate);
    let retry = async {
        wait_until(|| *read_count.lock() == 1).await;
        let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
        sender.send_transactions(0, &executed).await.unwrap();
        wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 500).await;
        let batch = [fixture.sign_transfer(2, 0, 1)];
        let statuses =
            fixture.run_with_blocks(fixture.submit_and_wait(&batch, Commitment::Confirmed, 60_000)).await;
        assert!(matches!(statuses[..], [TransactionStatus::Executed(_)]));
        gate.open();
        let mut sequences = Vec::new();
        while sequences.len() < executed.len() {
            if let StreamEvent::Outcomes(outcomes) = receiver.receive_event().await.unwrap() {
                sequences.extend(outcomes.sequences);
            }
        }
        assert!(sequences.into_iter().eq(0..500));
    };
    let (balance, ()) =
        tokio::join!(fixture.connection.call(&GetGenesisBalance { account: AccountId(7) }), retry);
    assert_eq!(balance.unwrap().value, Some(mesa_api::Amount(crate::chain::INITIAL_BALANCE)));
}

#[tokio::test]
async fn slow_reads_of_one_connection_leave_threads_and_memory_to_others() {
    let fixture = Fixture::start_with(RpcConfig { request_memory_bytes: 100 * 2048, ..build_config() }).await;
    fixture.confirm_empty_blocks(1);
    let (gate, heavy) = (Gate::new(), fixture.open_connection().await);
    let read_count = block_reads(&fixture, &gate);
    let read_light = async {
        let count_refusals =
            || fixture.get_server().get_statistics().resources[Resource::RequestBytes as usize].refusal_count;
        wait_until(|| count_refusals() >= 149 && *read_count.lock() == 2).await;
        let block =
            fixture.connection.read(&GetBlock { height: None }, ReadOptions::CONFIRMED).await.unwrap();
        assert_eq!((block.value.height, *read_count.lock()), (1, 2));
        gate.open();
    };
    let request = GetGenesisBalance { account: AccountId(7) };
    let (results, ()) = tokio::join!(join_all((0..200).map(|_| heavy.call(&request))), read_light);
    let errors: Vec<_> = results.into_iter().filter_map(Result::err).collect();
    assert!(
        errors.len() <= 150 && errors.iter().all(|error| error.get_code() == Some(ErrorCode::Overloaded))
    );
}

#[tokio::test]
async fn unread_responses_do_not_refuse_other_clients() {
    let fixture = Fixture::start_with(RpcConfig { response_memory_bytes: 64 << 20, ..build_config() }).await;
    fixture.chain.confirm_block(&Vec::from_iter((0..3000).map(|nonce| fixture.sign_transfer(1, nonce, 1))));
    let params = json!({ "firstHeight": 1, "commitment": "confirmed" });
    let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "getRawBlocks", "params": params });
    let body = Value::from(vec![call; 100]).to_string();
    let mut sockets = Vec::new();
    for _ in 0..8 {
        let mut socket = tokio::net::TcpStream::connect(&fixture.server.address).await.unwrap();
        let request =
            format!("POST / HTTP/1.1\r\nHost: localhost\r\nContent-Length: {}\r\n\r\n{body}", body.len());
        socket.write_all(request.as_bytes()).await.unwrap();
        socket.peek(&mut [0]).await.ok();
        sockets.push(socket);
        let request = GetBalances { accounts: vec![AccountId(7); 1000] };
        assert_eq!(fixture.connection.call(&request).await.unwrap().value.len(), 1000);
        let request = mesa_api::methods::GetRawBlocks { first_height: 1, limit: None, omit_receipts: false };
        assert_eq!(fixture.connection.read(&request, ReadOptions::CONFIRMED).await.unwrap().value.len(), 1);
    }
    assert!(fixture.get_server().get_statistics().eviction_count > 0);
    drop(sockets);
    wait_until(|| fixture.get_usage(Resource::ResponseBytes) == 0).await;
}

#[tokio::test]
async fn greedy_subscribers_leave_a_reserve_to_each_connection() {
    let fixture =
        Fixture::start_with(RpcConfig { max_subscriptions: 128, max_connections: 32, ..build_config() })
            .await;
    let (mut sockets, mut counts) = (Vec::new(), Vec::new());
    for _ in 0..5 {
        let (mut socket, mut count) = (open_socket(&fixture).await, 0);
        while subscribe_slots(&mut socket, count).await {
            count += 1;
        }
        sockets.push(socket);
        counts.push(count);
    }
    assert_eq!(counts, [64, 32, 7, 4, 4]);
}

#[tokio::test]
async fn new_connection_replaces_an_idle_one() {
    let fixture = Fixture::start_with(RpcConfig { max_connections: 2, ..build_config() }).await;
    let mut idle = open_socket(&fixture).await;
    fixture.connection.call(&GetSlot {}).await.unwrap();
    assert!(fixture.open_connection().await.call(&GetSlot {}).await.is_ok());
    assert_eq!(receive_json(&mut idle).await["params"]["error"]["data"]["name"], "overloaded");
    assert!(fixture.connection.call(&GetSlot {}).await.is_ok());
}

#[tokio::test]
async fn only_a_connection_without_work_times_out() {
    let fixture = Fixture::start_with(RpcConfig { idle_timeout_ms: 3000, ..build_config() }).await;
    let mut subscriber = open_socket(&fixture).await;
    assert!(subscribe_slots(&mut subscriber, 0).await);
    let mut idle = open_socket(&fixture).await;
    assert_eq!(receive_json(&mut idle).await["params"]["error"]["data"]["name"], "timeout");
    assert!(subscribe_slots(&mut subscriber, 1).await);
}

#[tokio::test]
async fn every_awaited_transaction_of_a_large_table_expires_or_is_released() {
    let fixture = Fixture::start().await;
    let sign = |nonce, expiry_slot: Slot| {
        fixture.sign_envelope(
            Envelope { expiry: expiry_slot.into(), ..build_envelope(1, nonce) },
            build_transfer(1, 1),
        )
    };
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    sender.send_transactions(0, (1..=10_000).map(|nonce| sign(nonce, Slot(5)))).await.unwrap();
    sender
        .send_transactions(10_000, (10_001..=10_100).map(|nonce| sign(nonce, Slot(1 << 40))))
        .await
        .unwrap();
    wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 10_100).await;
    fixture.confirm_empty_blocks(3);
    let mut expired = Vec::new();
    while expired.len() < 10_000 {
        if let StreamEvent::Outcomes(outcomes) = receiver.receive_event().await.unwrap() {
            assert!(outcomes.expired.len() < 5000, "one block's sweep is bounded");
            expired.extend(outcomes.expired);
        }
    }
    expired.sort_unstable();
    assert!(expired.into_iter().eq(0..10_000));
    drop((sender, receiver));
    fixture.run_with_blocks(wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 0)).await;
}

/// Returns the length of each answer that the server writes, and whether a message thread wrote it.
fn record_writes(fixture: &Fixture) -> Arc<Mutex<Vec<(usize, bool)>>> {
    let writes = Arc::new(Mutex::new(Vec::new()));
    let observer_writes = writes.clone();
    fixture.get_server().set_answer_observer(Box::new(move |answer| {
        let is_on_pool = std::thread::current().name().is_some_and(|name| name.starts_with("rpc-message"));
        observer_writes.lock().push((answer.len(), is_on_pool));
    }));
    writes
}

#[tokio::test]
async fn only_large_messages_leave_the_runtime() {
    let fixture = Fixture::start().await;
    let writes = record_writes(&fixture);
    let build_call = |account_count: usize| {
        let params = json!({ "accounts": vec![7; account_count], "commitment": "confirmed" });
        json!({ "jsonrpc": "2.0", "id": 1, "method": "getBalances", "params": params })
    };
    let build_batch = |call_count, account_count| Value::from(vec![build_call(account_count); call_count]);
    let cases = [
        (build_call(1).to_string(), false),
        (build_batch(3, 1).to_string(), false),
        (build_call(1000).to_string(), true),
        (build_batch(10, 200).to_string(), true),
        (build_batch(100, 1000).to_string(), true),
        (build_call(1).to_string() + &" ".repeat(500_000), true),
    ];
    for (index, (request, is_large)) in cases.into_iter().enumerate() {
        let expected = fixture.get_server().handle_message(request.as_bytes()).await.unwrap();
        let mut socket = open_socket(&fixture).await;
        socket.send(request.as_str().into()).await.unwrap();
        assert!(socket.next().await.unwrap().unwrap().into_data() == expected, "case {index}");
        let (mut http, mut response) =
            (tokio::net::TcpStream::connect(&fixture.server.address).await.unwrap(), Vec::new());
        let headers = format!("Host: localhost\r\nConnection: close\r\nContent-Length: {}", request.len());
        http.write_all(format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n{request}").as_bytes()).await.unwrap();
        http.read_to_end(&mut response).await.unwrap();
        assert!(response.ends_with(&expected), "case {index}");
        let case_writes = std::mem::take(&mut *writes.lock());
        assert!(
            case_writes.len() >= 2 && case_writes.iter().all(|write| write.1 == is_large),
            "case {index}: {case_writes:?}"
        );
    }
}

#[tokio::test]
async fn concurrent_small_requests_leave_the_runtime_while_their_total_is_large() {
    let fixture = Fixture::start().await;
    let writes = record_writes(&fixture);
    let is_answered_on_pool = async |socket: &mut Socket| {
        let call = json!({ "jsonrpc": "2.0", "id": 0, "method": "getStatus" });
        socket.send(call.to_string().into()).await.unwrap();
        socket.next().await.unwrap().unwrap();
        writes.lock().last().unwrap().1
    };
    let (mut heavy_socket, mut light_socket) = (open_socket(&fixture).await, open_socket(&fixture).await);
    let transactions: Vec<_> = (0..320).map(|nonce| fixture.sign_transfer(1, nonce, 1)).collect();
    for (range, expected) in [(0..32, false), (32..320, true)] {
        for batch in transactions[range.clone()].chunks(8) {
            let params = json!({ "transactions": encode_all(batch), "commitment": "confirmed" });
            let call = json!({ "jsonrpc": "2.0", "id": 1, "method": "submitAndWait", "params": params });
            heavy_socket.send(call.to_string().into()).await.unwrap();
        }
        wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == range.end as u64).await;
        assert_eq!(is_answered_on_pool(&mut heavy_socket).await, expected, "transactions {range:?}");
        assert!(!is_answered_on_pool(&mut light_socket).await);
    }
    fixture.chain.confirm_block(&transactions);
    for batch in transactions.chunks(8) {
        let response = heavy_socket.next().await.unwrap().unwrap();
        assert_eq!(response.to_text().unwrap().matches(r#""executed""#).count(), batch.len());
    }
    assert!(!is_answered_on_pool(&mut heavy_socket).await);
}

#[tokio::test]
async fn heavy_client_with_many_connections_leaves_the_runtime() {
    let fixture = Fixture::start().await;
    let (writes, mut sockets) = (record_writes(&fixture), Vec::new());
    // On one connection, these requests leave the runtime, whose FIFO queue every other client shares.
    let transactions: Vec<_> = (0..320).map(|nonce| fixture.sign_transfer(1, nonce, 1)).collect();
    for batch in transactions.chunks(32) {
        let mut socket = open_socket(&fixture).await;
        let params = json!({ "transactions": encode_all(batch), "commitment": "confirmed" });
        socket.send(encode_call("submitAndWait", params).into()).await.unwrap();
        sockets.push(socket);
    }
    wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == transactions.len() as u64).await;
    writes.lock().clear();
    for socket in &mut sockets {
        socket.send(encode_call("getStatus", json!({})).into()).await.unwrap();
        receive_json(socket).await;
    }
    let is_any_on_pool = writes.lock().iter().any(|(_, is_on_pool)| *is_on_pool);
    assert!(is_any_on_pool, "the runtime answered all {} connections", sockets.len());
}

#[tokio::test]
async fn stream_with_large_batches_and_outcomes_stays_on_the_runtime() {
    let fixture = Fixture::start().await;
    let writes = record_writes(&fixture);
    let transactions: Vec<_> = (0..4000).map(|nonce| fixture.sign_transfer(1, nonce, 1)).collect();
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    sender.send_transactions(0, &transactions[..1]).await.unwrap();
    sender.send_transactions(1, &transactions[1..]).await.unwrap();
    wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 4000).await;
    fixture.chain.confirm_block(&transactions);
    assert!(matches!(receiver.receive_event().await.unwrap(), StreamEvent::Outcomes(_)));
    let writes = writes.lock();
    assert!(
        matches!(writes.last(), Some((50_000.., _))) && writes.iter().all(|write| !write.1),
        "{writes:?}"
    );
}

#[tokio::test]
async fn only_a_trusted_proxy_names_the_client_address() {
    use tokio_tungstenite::tungstenite::client::IntoClientRequest;
    for (proxy, expected) in [([127, 0, 0, 1], [50, 25, 5, 1, 10]), ([192, 0, 2, 1], [50, 25, 5, 1, 1])] {
        let trusted_proxies = vec![proxy.into()];
        let config =
            RpcConfig { trusted_proxies, max_connections: 100, max_subscriptions: 100, ..build_config() };
        let fixture = Fixture::start_with(config).await;
        let (mut sockets, mut counts) = (Vec::new(), [0; 5]);
        for (count, client) in counts.iter_mut().zip(["1::1", "1::2", "1::3", "1::4", "2::1"]) {
            let mut request = format!("ws://{}", fixture.server.address).into_client_request().unwrap();
            request.headers_mut().insert("x-real-ip", format!("2001:db8:0:{client}").parse().unwrap());
            let mut socket = tokio_tungstenite::connect_async(request).await.unwrap().0;
            loop {
                let params = json!({"subscription": *count, "topic": {"type": "blocks"}});
                let call = json!({"jsonrpc": "2.0", "id": 1, "method": "subscribe", "params": params});
                socket.send(call.to_string().into()).await.unwrap();
                if socket.next().await.unwrap().unwrap().to_text().unwrap().contains("error") {
                    break;
                }
                *count += 1;
            }
            sockets.push(socket);
        }
        assert_eq!(counts, expected);
    }
}
