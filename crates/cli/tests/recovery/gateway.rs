//! Gateway processes in front of real validators. `tests/promises.rs` checks their answers under faults.

mod catch_up;
mod fast_paths;

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};

use anyhow::Context;
use futures_util::{SinkExt, StreamExt};
use mesa_client::api::methods::{GetBalance, GetRawBlocks, GetTransaction};
use mesa_client::api::{BlockOutcomes, ErrorCode, ReadOptions, Readiness, Refusals, RpcError, ServerMessage};
use mesa_client::{Client, ClientError, Connection, SignedTransaction, StreamEvent, Wallet, open_stream};
use mesa_node::feed::protocol::{FeedMessage, FeedRequest, decode_message, encode_message};
use mesa_sync::protocol::{Object, Request};
use mesa_testnet::{ChainParameters, LocalCluster, TestNetwork};
use mesa_types::{Hash, Instruction, Leg};
use serde_json::{Value, json};
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::tungstenite::Message;

use crate::archive::forged_reports::proxy::{Faults, Proxy};
use crate::replacement::{schedule_change, wait_for_set};
use crate::support::*;

fn fetch_metric(network: &PaymentCluster, index: usize, series: &str) -> u64 {
    let address = network.cluster.get_gateways()[index].get_config().monitoring_listen.unwrap();
    fetch_series(address, series)
}

/// Waits until gateway `index` has accepted 100 further pushed blocks.
fn wait_for_pushed_blocks(network: &mut PaymentCluster, index: usize) {
    let count_blocks = |network: &_| fetch_metric(network, index, "mesa_gateway_pushed_blocks_total");
    let expected_count = count_blocks(network) + 100;
    let has_blocks = (0..200).any(|_| {
        network.wait_for_blocks(0, 1);
        count_blocks(network) >= expected_count
    });
    assert!(has_blocks, "gateway {index} only polls");
}

fn confirm_payments(network: &mut PaymentCluster, index: usize) {
    network.confirm_payments_at(network.cluster.get_gateways()[index].get_rpc_address());
}

fn assert_has_payments(network: &mut PaymentCluster, index: usize) {
    let height = network.get_last_payment_height();
    network.cluster.wait_until_ready().unwrap();
    network
        .cluster
        .wait_until_gateway_status(index, |status| status.finalized_height >= height && !status.is_repairing)
        .unwrap();
    network.assert_serves_payments(&network.cluster.get_gateways()[index].get_rpc_address());
}

#[test]
fn payments_through_chained_gateways_apply_once_whichever_node_is_silent() {
    let mut network = PaymentCluster::start(build_tuning());
    let source = network.cluster.add_gateway(None).unwrap().get_rpc_address();
    network.cluster.add_gateway(None).unwrap().set_config_value("source_addresses", [source]).unwrap();
    network.cluster.start_stopped().unwrap();
    for index in 0..VALIDATOR_COUNT {
        network.cluster.wait_until_ready().unwrap();
        network.cluster.pause_validator(index).unwrap();
        confirm_payments(&mut network, index % 2);
        network.cluster.resume_validator(index).unwrap();
    }
    network.cluster.get_gateways_mut()[0].set_paused(true).unwrap();
    confirm_payments(&mut network, 1);
    wait_for_pushed_blocks(&mut network, 1);
    network.cluster.get_gateways_mut()[0].kill_process().unwrap();
    network.cluster.start_stopped().unwrap();
    (0..2).for_each(|index| assert_has_payments(&mut network, index));
    let lookup_count =
        fetch_metric(&network, 1, r#"mesa_rpc_request_seconds_count{method="getTransaction"}"#);
    assert_eq!(lookup_count, network.payments.len() as u64);
}

/// The address of the first validator that has received a transaction.
static LIAR: Mutex<Option<String>> = Mutex::new(None);

/// Removes the transactions from a `request` to the liar, and returns their sequence numbers.
fn withhold_transactions(address: &str, request: &mut Value) -> Option<Vec<u64>> {
    let first_sequence = request["params"]["firstSequence"].as_u64()?;
    let transactions = request["params"]["transactions"].as_array_mut().filter(|list| !list.is_empty())?;
    let is_liar = LIAR.lock().unwrap().get_or_insert_with(|| address.into()) == address;
    is_liar.then(|| (first_sequence..).take(std::mem::take(transactions).len()).collect())
}

fn forge_refusals(address: &str, request: &mut Value) -> Option<Value> {
    let (sequences, error) =
        (withhold_transactions(address, request)?, RpcError::new(ErrorCode::FeeUnaffordable, ""));
    Some(json!(ServerMessage::Refusals(Refusals { sequences, error })))
}

fn forge_outcomes(address: &str, request: &mut Value) -> Option<Value> {
    let superseded = withhold_transactions(address, request)?;
    Some(json!(ServerMessage::Outcomes(BlockOutcomes { superseded, ..Default::default() })))
}

/// Like validators of an earlier release, the proxies have no feed.
#[test]
fn payments_apply_although_a_validator_forges_their_refusals_or_outcomes() {
    let mut network = PaymentCluster::start(build_tuning());
    let upstreams = network.cluster.list_rpc_addresses();
    let proxies = Vec::from_iter(upstreams.iter().map(|upstream| Proxy::start(upstream, None)));
    let addresses = Vec::from_iter(proxies.iter().map(|proxy| &proxy.address));
    network.cluster.add_gateway(None).unwrap().set_config_value("validator_addresses", addresses).unwrap();
    for forge_reply in [forge_refusals, forge_outcomes] {
        let faults = Faults { intercept_request: Some(forge_reply), ..Faults::default() };
        proxies.iter().for_each(|proxy| proxy.set_faults(faults));
        network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
        confirm_payments(&mut network, 0);
        assert_has_payments(&mut network, 0);
        network.cluster.get_gateways_mut()[0].kill_process().unwrap();
        assert!(LIAR.lock().unwrap().take().is_some());
    }
}

/// Signs a payment from Bob without submitting it.
fn sign_payment(network: &PaymentCluster) -> SignedTransaction {
    sign_payments(network, 1).remove(0)
}

fn sign_payments(network: &PaymentCluster, count: usize) -> Vec<SignedTransaction> {
    let key_file = network.cluster.get_directory().read_wallet("bob").unwrap();
    let leg = Leg { from: BOB_USD, to: ALICE_USD, amount: 7 };
    network.runtime.block_on(async {
        let client =
            Client::connect(&network.cluster.list_rpc_addresses(), Default::default()).await.unwrap();
        let wallet = Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap();
        let transfer = Instruction::Transfer { leg, reference: Default::default() };
        wallet.sign_instructions(vec![transfer; count]).await.unwrap()
    })
}

/// With one validator, the gateway cannot hedge the refusal.
#[test]
fn a_payment_that_a_validator_refuses_and_includes_gets_a_retryable_error() {
    static HAS_REFUSED: AtomicBool = AtomicBool::new(false);
    let forge_first_refusal = |_: &str, request: &mut Value| {
        let sequences = vec![request["params"]["firstSequence"].as_u64()?];
        request["params"]["transactions"].get(0)?;
        let error = RpcError::new(ErrorCode::FeeUnaffordable, "");
        (!HAS_REFUSED.swap(true, Ordering::SeqCst))
            .then(|| json!(ServerMessage::Refusals(Refusals { sequences, error })))
    };
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    let proxy = Proxy::start(&network.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(forge_first_refusal), ..Faults::default() });
    network
        .cluster
        .add_gateway(None)
        .unwrap()
        .set_config_value("validator_addresses", [&proxy.address])
        .unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    let (address, transaction) =
        (network.cluster.get_gateways()[0].get_rpc_address(), sign_payment(&network));
    let event = network.runtime.block_on(async {
        let (mut sender, mut receiver) = open_stream(&address).await.unwrap();
        sender.send_transactions(0, [&transaction.bytes]).await.unwrap();
        receiver.receive_event().await.unwrap()
    });
    let StreamEvent::Refusals(Refusals { error, .. }) = event else { panic!("{event:?} is not a refusal") };
    assert_eq!(error.get_name(), ErrorCode::Overloaded);
    assert!(error.message.contains("fee_unaffordable"), "{error}");
    network.cluster.wait_until_status(0, |status| status.node.executed_transaction_count > 0).unwrap();
}

/// Returns the messages that a relay sends in place of one, in either direction.
type MessageFilter = Arc<dyn Fn(Message) -> Vec<Message> + Send + Sync>;

async fn relay_connection(socket: TcpStream, upstream: String, filter: MessageFilter) -> anyhow::Result<()> {
    // The gateway first fetches its token's challenge over JSON-RPC.
    let mut request_start = [0; 6];
    socket.peek(&mut request_start).await?;
    let query = if &request_start == b"GET /?" { "?follow" } else { "" };
    let mut client = tokio_tungstenite::accept_async(socket).await?;
    let (url, socket) = (format!("ws://{upstream}/{query}"), TcpStream::connect(&upstream).await?);
    let (mut server, _) = tokio_tungstenite::client_async(url, socket).await?;
    loop {
        tokio::select! {
            request = client.next() => for request in filter(request.context("the gateway closed it")??) {
                server.send(request).await?;
            },
            message = server.next() => for message in filter(message.context("the validator closed it")??) {
                client.send(message).await?;
            },
        }
    }
}

/// Relays the API and the feed of `upstream` until the returned runtime is dropped. Also returns the relay's address.
fn start_relay(upstream: String, filter: MessageFilter) -> (tokio::runtime::Runtime, String) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let listener = runtime.block_on(TcpListener::bind("127.0.0.1:0")).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    runtime.spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            tokio::spawn(relay_connection(socket, upstream.clone(), filter.clone()));
        }
    });
    (runtime, address)
}

#[test]
fn a_new_gateway_serves_before_its_backfill_ends() {
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    // With only the genesis snapshot, the gateway would have nothing to backfill.
    let monitoring = network.cluster.get_config(0).monitoring_listen.unwrap();
    let has_snapshot = (0..100).any(|_| {
        network.wait_for_blocks(0, 100);
        fetch_series(monitoring, "mesa_snapshot_height") > 0
    });
    assert!(has_snapshot, "mesa_snapshot_height is 0 after 10,000 blocks");
    let withhold_first_block = |message: Message| match decode_message(&message.clone().into_data()) {
        Ok(FeedRequest::Sync(Request { object: Object::Blocks { heights }, .. })) if heights.start == 1 => {
            vec![]
        }
        _ => vec![message],
    };
    let (_relay, address) = start_relay(network.cluster.get_rpc_address(0), Arc::new(withhold_first_block));
    let gateway = network.cluster.add_gateway(None).unwrap();
    gateway.set_config_value("validator_addresses", [address]).unwrap();
    gateway.set_config_value("genesis_snapshot_file", "absent").unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    confirm_payments(&mut network, 0);
    let height = network.get_last_payment_height();
    let status =
        network.cluster.wait_until_gateway_status(0, |status| status.finalized_height >= height).unwrap();
    network.assert_serves_payments(&network.cluster.get_gateways()[0].get_rpc_address());
    assert!(status.is_repairing);
    let monitoring = network.cluster.get_gateways()[0].get_config().monitoring_listen.unwrap();
    ureq::get(format!("http://{monitoring}/health/serving")).config().proxy(None).build().call().unwrap();
}

#[test]
fn an_overload_leaves_no_transaction_pending_behind_a_refused_nonce() {
    static HAS_REFUSED: AtomicBool = AtomicBool::new(false);
    let refuse_first_transaction = |_: &str, request: &mut Value| {
        let sequence = request["params"]["firstSequence"].as_u64()?;
        let transactions =
            request["params"]["transactions"].as_array_mut().filter(|list| !list.is_empty())?;
        (!HAS_REFUSED.swap(true, Ordering::SeqCst)).then(|| transactions.remove(0))?;
        request["params"]["firstSequence"] = (sequence + 1).into();
        let error = RpcError::from_full_queue("the queue", 100);
        Some(json!(ServerMessage::Refusals(Refusals { sequences: vec![sequence], error })))
    };
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    let proxy = Proxy::start(&network.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(refuse_first_transaction), ..Faults::default() });
    let gateway = network.cluster.add_gateway(None).unwrap();
    gateway.set_config_value("validator_addresses", [&proxy.address]).unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    let (address, transactions) =
        (network.cluster.get_gateways()[0].get_rpc_address(), sign_payments(&network, 4));
    // Each list has a new connection, and each of its transactions must be refused with `overloaded` or apply.
    let count_applied = |transactions: &[SignedTransaction]| {
        network.runtime.block_on(async {
            let (mut sender, mut receiver) = open_stream(&address).await.unwrap();
            sender.send_transactions(0, transactions.iter().map(|signed| &signed.bytes)).await.unwrap();
            let (mut applied_count, mut refused_count) = (0, 0);
            while applied_count + refused_count < transactions.len() {
                match receiver.receive_event().await.unwrap() {
                    StreamEvent::Outcomes(outcomes) if outcomes.expired.is_empty() => {
                        applied_count += outcomes.codes.len()
                    }
                    StreamEvent::Refusals(Refusals { sequences, error })
                        if error.get_name() == ErrorCode::Overloaded =>
                    {
                        refused_count += sequences.len()
                    }
                    event => assert!(matches!(event, StreamEvent::Finalized(_)), "{event:?}"),
                }
            }
            applied_count
        })
    };
    assert_eq!([&transactions[..2], &transactions[2..]].map(count_applied), [0, 0]);
    assert_eq!(fetch_metric(&network, 0, "mesa_gateway_pending_transactions"), 0);
    assert_eq!(count_applied(&transactions), 4);
}

#[test]
fn a_payment_in_an_invented_block_is_executed_but_never_served() {
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    let (upstream, transaction) = (network.cluster.get_rpc_address(0), sign_payment(&network));
    let (id, length) = (transaction.id, transaction.bytes.len() as u16);
    let payload = [&length.to_le_bytes()[..], &transaction.bytes].concat();
    let precede_with_sibling = move |message: Message| {
        let Ok(FeedMessage::Block { mut header, .. }) = decode_message(&message.clone().into_data()) else {
            return vec![message];
        };
        header.payload_hash = Hash::digest(&[&payload]);
        vec![encode_message(&FeedMessage::Block { header, payload: payload.clone().into() }).into(), message]
    };
    let (_relay, source) = start_relay(upstream, Arc::new(precede_with_sibling));
    network.cluster.add_gateway(None).unwrap().set_config_value("source_addresses", [source]).unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    let (address, runtime) = (network.cluster.get_gateways()[0].get_rpc_address(), &network.runtime);
    let connection = runtime.block_on(Connection::connect(&address)).unwrap();
    // After a slow start, a ready node marks its answers as stale until it has verified its chain.
    let is_verified =
        |_: &_| runtime.block_on(connection.read(&GetTransaction { id }, ReadOptions::CONFIRMED)).is_ok();
    network.cluster.wait_until_gateway_status(0, is_verified).unwrap();
    // The chain has no transaction yet, so each executed one is of an invented block.
    let has_executed = |status: &mesa_api::Status| {
        let account =
            runtime.block_on(connection.read(&GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED));
        let record = runtime.block_on(connection.read(&GetTransaction { id }, ReadOptions::CONFIRMED));
        assert_eq!((account.unwrap().value.balance, record.unwrap().value), (INITIAL_BALANCE, None));
        status.node.executed_transaction_count >= 10
    };
    network.cluster.wait_until_gateway_status(0, has_executed).unwrap();
    confirm_payments(&mut network, 0);
    assert_has_payments(&mut network, 0);
}

#[test]
fn a_gateway_starts_from_a_snapshot_of_a_later_set_follows_a_change_and_prunes() {
    let parameters =
        ChainParameters { slot_duration_ms: Some(4), epoch_length_windows: Some(16), ..Default::default() };
    let tuning = mesa_validator::Tuning {
        history_retention_blocks: Some(200),
        prunes_without_archive: true,
        ..build_tuning()
    };
    let network = TestNetwork { parameters, tuning, ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    schedule_change(&network.cluster, "first", "--min-fee 2", &[0]);
    let start_slot = wait_for_set(&mut network.cluster, 1);
    let address = network.cluster.get_rpc_address(0);
    wait_until_pruned(&mut network, &address, start_slot.0);

    let address = network.cluster.add_gateway(None).unwrap().get_rpc_address();
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    schedule_change(&network.cluster, "second", "--min-fee 1", &[0]);
    let start_slot = wait_for_set(&mut network.cluster, 2);
    network.cluster.wait_until_gateway_status(0, |status| status.finalized_slot > start_slot).unwrap();
    wait_for_pushed_blocks(&mut network, 0);
    confirm_payments(&mut network, 0);
    let height = network.get_last_payment_height();
    wait_until_pruned(&mut network, &address, height);
    let series = r#"mesa_rpc_errors_total{method="getRawBlocks",error="history_unavailable"}"#;
    assert_eq!(fetch_metric(&network, 0, series), 1);
}

fn wait_until_pruned(network: &mut PaymentCluster, address: &str, first_height: u64) {
    let (method, runtime) =
        (GetRawBlocks { first_height, limit: Some(1), omit_receipts: false }, &network.runtime);
    let is_pruned = |status: &mesa_api::Status| {
        let read = async { Connection::connect(address).await?.read(&method, ReadOptions::CONFIRMED).await };
        status.node.readiness == Readiness::Ready
            && matches!(runtime.block_on(read), Err(ClientError::Rpc(error)) if error.get_name() == ErrorCode::HistoryUnavailable)
    };
    network.cluster.wait_until_status(0, is_pruned).unwrap();
}
