//! Whatever clients send, the heap stays within the bound of `docs/api.md` ("Limits"), and their charges end with
//! their connections. The heap belongs to the process, so these tests run one at a time.

#[allow(dead_code, reason = "the other test target uses the rest")]
#[path = "../server/chain.rs"]
mod chain;
mod heap;
#[allow(dead_code, reason = "the other test target uses the rest")]
#[path = "../server/support.rs"]
mod support;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use mesa_api::methods::GetGenesisBalance;
use mesa_api::{Commitment, TransactionStatus};
use mesa_client::{StreamEvent, open_stream};
use mesa_rpc::{Resource, RpcConfig};
use mesa_types::AccountId;
use serde_json::json;
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tokio::sync::{Mutex, MutexGuard};

use crate::heap::HeapBaseline;
use crate::support::*;

const REQUEST_BYTES: usize = 2 << 20;
const SUBMISSION_BYTES: usize = 2 << 20;
const RESPONSE_BYTES: usize = 2 << 20;
const AWAITED_COUNT: usize = 10_000;
const CONNECTION_COUNT: usize = 32;
/// What the one read thread needs for the largest response of these tests.
const WORKING_BYTES: usize = 40 << 20;
/// No test sends large requests on many open connections, so each needs only its write buffer and a small read buffer.
const CONNECTION_BYTES: usize = 512 << 10;
const MAX_HEAP_GROWTH: usize = 4 * (REQUEST_BYTES + SUBMISSION_BYTES + RESPONSE_BYTES)
    + 1024 * AWAITED_COUNT
    + CONNECTION_BYTES * CONNECTION_COUNT
    + WORKING_BYTES;
/// Their cancellation has a receipt of 136 kB.
const ORDER_COUNT: u64 = 4000;

async fn start_fixture() -> (MutexGuard<'static, ()>, Fixture) {
    static HEAP_LOCK: Mutex<()> = Mutex::const_new(());
    let config = RpcConfig {
        request_memory_bytes: REQUEST_BYTES,
        submission_queue_bytes: SUBMISSION_BYTES,
        response_memory_bytes: RESPONSE_BYTES,
        max_awaited_transactions: AWAITED_COUNT,
        max_connections: CONNECTION_COUNT,
        read_threads: 1,
        submission_threads: 1,
        access: Some(mesa_rpc::Access::Public),
        ..build_config()
    };
    (HEAP_LOCK.lock().await, Fixture::start_with(config).await)
}

/// Call it after the test's connections are closed.
async fn assert_bounded_and_released(fixture: &Fixture, baseline: HeapBaseline) {
    let growth = baseline.get_peak_growth();
    assert!(growth <= MAX_HEAP_GROWTH, "the heap grew by {growth} bytes, expected at most {MAX_HEAP_GROWTH}");
    let is_released = || Resource::ALL.into_iter().all(|resource| fixture.get_usage(resource) == 0);
    fixture.run_with_blocks(wait_until(is_released)).await;
}

fn count_refusals(fixture: &Fixture) -> u64 {
    fixture.get_server().get_statistics().resources.iter().map(|resource| resource.refusal_count).sum()
}

/// Sends `call_count` calls that wait for a transaction behind a nonce gap, each until it waits or is refused.
async fn send_waiting_calls(fixture: &Fixture, transactions: &[Bytes], call_count: u64) -> Socket {
    let transactions = encode_all(&[transactions, &[fixture.sign_transfer(2, 1, 1)]].concat());
    let call = encode_call("submitAndWait", json!({ "transactions": transactions, "timeoutMs": 120_000 }));
    let mut socket = open_socket(fixture).await;
    for count in 1..=call_count {
        socket.send(call.as_str().into()).await.unwrap();
        wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) + count_refusals(fixture) == count)
            .await;
    }
    // The only read thread serves a connection's jobs in order.
    socket.send(encode_call("getAssets", json!({})).into()).await.unwrap();
    for _ in 0..=count_refusals(fixture) {
        receive_json(&mut socket).await;
    }
    socket
}

async fn post_request(fixture: &Fixture, address: &str, body: &str) -> TcpStream {
    let mut socket = TcpStream::connect(&fixture.server.address).await.unwrap();
    let headers = format!("Host: test\r\nX-Real-IP: {address}\r\nContent-Length: {}", body.len());
    socket.write_all(format!("POST / HTTP/1.1\r\n{headers}\r\n\r\n{body}").as_bytes()).await.unwrap();
    socket
}

#[tokio::test]
async fn streamed_copies_share_their_receipt() {
    let (_lock, fixture) = start_fixture().await;
    fixture.rest_orders(ORDER_COUNT);
    let (cancel, baseline) = (fixture.sign_cancel_all(ORDER_COUNT), HeapBaseline::start());
    let (mut sender, mut receiver) = open_stream(&fixture.server.address).await.unwrap();
    // The first copies await the block, and the second ones are looked up in the history.
    for first_sequence in [0, 2000] {
        sender.send_transactions(first_sequence, vec![cancel.clone(); 2000]).await.unwrap();
        if first_sequence == 0 {
            wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 2000).await;
            fixture.chain.confirm_block(std::slice::from_ref(&cancel));
        }
        let mut sequences = Vec::new();
        while sequences.len() < 2000 {
            if let StreamEvent::Outcomes(outcomes) = receiver.receive_event().await.unwrap() {
                sequences.extend(outcomes.sequences);
            }
        }
        assert!(sequences.into_iter().eq(first_sequence..first_sequence + 2000));
    }
    drop((sender, receiver));
    assert_bounded_and_released(&fixture, baseline).await;
}

#[tokio::test]
async fn waiting_call_holds_no_receipt_of_a_later_block() {
    let (_lock, fixture) = start_fixture().await;
    fixture.rest_orders(ORDER_COUNT);
    let (cancel, baseline) = (fixture.sign_cancel_all(ORDER_COUNT), HeapBaseline::start());
    let transactions =
        encode_all(&[vec![cancel.clone(); 1000], vec![fixture.sign_transfer(2, 1, 1)]].concat());
    let mut socket = open_socket(&fixture).await;
    let call = encode_call("submitAndWait", json!({ "transactions": transactions, "timeoutMs": 120_000 }));
    socket.send(call.into()).await.unwrap();
    wait_until(|| fixture.get_usage(Resource::AwaitedTransactions) == 1001).await;
    fixture.chain.confirm_block(&[cancel]);
    drop(socket);
    assert_bounded_and_released(&fixture, baseline).await;
}

#[tokio::test]
async fn waiting_calls_hold_no_stored_receipt() {
    let (_lock, fixture) = start_fixture().await;
    fixture.rest_orders(ORDER_COUNT);
    let cancel = fixture.sign_cancel_all(ORDER_COUNT);
    fixture.chain.confirm_block(std::slice::from_ref(&cancel));
    let baseline = HeapBaseline::start();
    drop(send_waiting_calls(&fixture, &vec![cancel; 12], 60).await);
    assert_bounded_and_released(&fixture, baseline).await;
}

#[tokio::test]
async fn waiting_calls_are_charged_for_their_refusals() {
    let (_lock, fixture) = start_fixture().await;
    let baseline = HeapBaseline::start();
    drop(send_waiting_calls(&fixture, &vec![Bytes::new(); 2047], 150).await);
    assert_bounded_and_released(&fixture, baseline).await;
}

#[tokio::test]
async fn idle_sockets_keep_no_large_write_buffer() {
    let (_lock, fixture) = start_fixture().await;
    fixture.rest_orders(16_000);
    let (mut sockets, baseline) = (Vec::new(), HeapBaseline::start());
    for _ in 0..24 {
        let mut socket = open_socket(&fixture).await;
        let call = encode_call("getRawBlocks", json!({ "firstHeight": 1, "commitment": "confirmed" }));
        socket.send(call.into()).await.unwrap();
        assert!(socket.next().await.unwrap().unwrap().len() > 4 << 20);
        // This frees the client's buffers, and keeps the connection open.
        sockets.push(socket.into_inner());
        wait_until(|| fixture.get_usage(Resource::ResponseBytes) == 0).await;
    }
    drop(sockets);
    assert_bounded_and_released(&fixture, baseline).await;
}

#[tokio::test]
async fn unread_notifications_stay_within_the_response_capacity() {
    let (_lock, fixture) = start_fixture().await;
    fixture.rest_orders(20_000);
    let write_count = Arc::new(AtomicUsize::new(0));
    let observer_count = write_count.clone();
    fixture.get_server().set_answer_observer(Box::new(move |_| _ = observer_count.fetch_add(1, Relaxed)));
    for after_height in [Some(0), None] {
        let (mut sockets, baseline) = (Vec::new(), HeapBaseline::start());
        let params = json!({ "subscription": 1, "topic": { "type": "orders", "wallet": 1 },
            "commitment": "confirmed", "afterHeight": after_height });
        for _ in 0..24 {
            let mut socket = open_socket(&fixture).await;
            write_count.store(0, Relaxed);
            socket.send(encode_call("subscribe", params.clone()).into()).await.unwrap();
            // A notification or a termination follows the response.
            if receive_json(&mut socket).await.get("result").is_some() {
                wait_until(|| write_count.load(Relaxed) >= 2).await;
            }
            sockets.push(socket);
        }
        let usage = fixture.get_usage(Resource::ResponseBytes) as usize;
        assert!(
            usage <= 8 * RESPONSE_BYTES,
            "{usage} bytes are unsent, expected at most {}",
            8 * RESPONSE_BYTES
        );
        drop(sockets);
        assert_bounded_and_released(&fixture, baseline).await;
    }
}

#[tokio::test]
async fn closed_connections_leave_no_queued_read() {
    let (_lock, fixture) = start_fixture().await;
    let gate = Gate::new();
    let (read_count, baseline) = (block_reads(&fixture, &gate), HeapBaseline::start());
    let post_reads = async {
        wait_until(|| *read_count.lock() == 1).await;
        let params = format!(r#"{{"account":1{}}}"#, " ".repeat(900_000));
        let body = format!(r#"{{"jsonrpc":"2.0","id":1,"method":"getBalance","params":{params}}}"#);
        for _ in 0..200 {
            let socket = post_request(&fixture, "192.0.2.1", &body).await;
            wait_until(|| fixture.get_usage(Resource::RequestBytes) > 900_000).await;
            drop(socket);
            wait_until(|| fixture.get_usage(Resource::RequestBytes) < 900_000).await;
        }
        gate.open();
    };
    let request = GetGenesisBalance { account: AccountId(7) };
    tokio::join!(fixture.connection.call(&request), post_reads).0.unwrap();
    assert_bounded_and_released(&fixture, baseline).await;
}

#[tokio::test]
async fn closed_connections_of_one_address_displace_no_other_submission() {
    let (_lock, fixture) = start_fixture().await;
    let (gate, baseline) = (Gate::new(), HeapBaseline::start());
    let hook_gate = gate.clone();
    fixture.chain.controls.lock().submit_hook = Some(Arc::new(move |_, _| hook_gate.wait_until_open()));
    let count_connections = || fixture.get_server().get_statistics().connection_count;
    let submit_and_disconnect = async |address, transactions: &[Bytes]| {
        let get_state = || (fixture.get_usage(Resource::SubmissionBytes), count_refusals(&fixture));
        let (body, state) =
            (encode_call("submit", json!({ "transactions": encode_all(transactions) })), get_state());
        let socket = post_request(&fixture, address, &body).await;
        wait_until(|| get_state() != state).await;
        drop(socket);
        wait_until(|| count_connections() == 1).await;
    };
    submit_and_disconnect("192.0.2.2", &[fixture.sign_transfer(1, 0, 1)]).await;
    submit_and_disconnect("192.0.2.2", &[fixture.sign_transfer(1, 1, 1)]).await;
    // Each request is within a connection's reserve.
    for _ in 0..120 {
        submit_and_disconnect("192.0.2.1", &[vec![0; 60_000].into()]).await;
    }
    let usage = fixture.get_usage(Resource::SubmissionBytes);
    let open_gate = async {
        wait_until(|| fixture.get_usage(Resource::SubmissionBytes) != usage || count_refusals(&fixture) > 0)
            .await;
        gate.open();
    };
    let batch = [fixture.sign_transfer(2, 0, 1)];
    let (statuses, ()) = tokio::join!(fixture.submit_and_wait(&batch, Commitment::Confirmed, 0), open_gate);
    assert_eq!(statuses, [TransactionStatus::Pending { missing_nonce: None }]);
    assert!(usage <= SUBMISSION_BYTES as u64, "one address holds {usage} bytes of {SUBMISSION_BYTES}");
    // The address that submitted and disconnected has lost nothing.
    wait_until(|| fixture.chain.pending.lock().len() == 3).await;
    assert_bounded_and_released(&fixture, baseline).await;
}
