//! What an overloaded server refuses, and in which order a busy connection's transactions reach the node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use mesa_api::methods::Submit;
use mesa_api::{ErrorCode, TransactionStatus};
use mesa_client::Connection;
use mesa_rpc::RpcConfig;
use mesa_types::Envelope;
use parking_lot::Mutex;

use crate::support::*;

/// Returns for each of `transactions` whether it was admitted. Any other must be `overloaded`, with a retry hint.
async fn submit_all(connection: &Connection, transactions: &[Bytes]) -> Vec<bool> {
    let results = connection.call(&Submit { transactions: encode_all(transactions) }).await.unwrap().value;
    let is_admitted = |status| match status {
        TransactionStatus::Pending { .. } => true,
        TransactionStatus::Refused { error } => {
            assert_eq!((error.get_name(), error.data.retry_after_ms), (ErrorCode::Overloaded, Some(100)));
            false
        }
        status => panic!("the status is {status:?}, expected pending or refused"),
    };
    results.into_iter().map(|result| is_admitted(result.status)).collect()
}

/// Returns the wallet and the nonce of each transaction that reaches the node.
fn record_keys(fixture: &Fixture) -> Arc<Mutex<Vec<(u32, u64)>>> {
    let keys = Arc::new(Mutex::new(Vec::new()));
    let hook_keys = keys.clone();
    fixture.chain.controls.lock().submit_hook = Some(Arc::new(move |_, transactions| {
        let envelopes = transactions.iter().filter_map(|bytes| Envelope::peek(bytes));
        hook_keys.lock().extend(envelopes.map(|envelope| (envelope.wallet.0, envelope.nonce)));
    }));
    keys
}

#[tokio::test]
async fn congested_node_refuses_the_heaviest_connection_without_a_check_except_for_urgent_transactions() {
    let fixture =
        Fixture::start_with(RpcConfig { overload_grace_period: Duration::ZERO, ..build_config() }).await;
    let heavy = fixture.open_connection().await;
    let first = Vec::from_iter((0..20).map(|nonce| fixture.sign_transfer(1, nonce, 1)));
    assert_eq!(submit_all(&heavy, &first).await, [true; 20]);
    let keys = record_keys(&fixture);
    let [refused, urgent, light] =
        [(1, 20), (2, 0), (3, 0)].map(|(wallet, nonce)| fixture.sign_transfer(wallet, nonce, 1));
    fixture.chain.controls.lock().urgent_transactions = vec![urgent.clone()];
    fixture.chain.controls.lock().is_congested = true;
    assert_eq!(submit_all(&heavy, &[refused, urgent]).await, [false, true]);
    assert_eq!(submit_all(&fixture.connection, &[light]).await, [true]);
    assert_eq!(keys.lock()[..], [(2, 0), (3, 0)]);
}

#[tokio::test]
async fn congested_node_only_delays_a_connection_within_the_grace_period() {
    let fixture = Fixture::start().await;
    fixture.chain.controls.lock().is_congested = true;
    let (keys, batch) = (record_keys(&fixture), [fixture.sign_transfer(1, 0, 1)]);
    let end_congestion = async {
        wait_until(|| fixture.get_usage(mesa_rpc::Resource::SubmissionBytes) > 0).await;
        tokio::time::sleep(Duration::from_millis(150)).await;
        assert!(keys.lock().is_empty());
        fixture.chain.controls.lock().is_congested = false;
    };
    assert_eq!(tokio::join!(submit_all(&fixture.connection, &batch), end_congestion).0, [true]);
}

#[tokio::test]
async fn refused_nonce_refuses_its_successors_only_on_its_own_connection() {
    let fixture = Fixture::start().await;
    let [first, second, third, other] =
        [(1, 0), (1, 1), (1, 2), (2, 0)].map(|(wallet, nonce)| fixture.sign_transfer(wallet, nonce, 1));
    fixture.chain.controls.lock().backlogged_transactions = vec![first.clone()];
    let batch = [first, second.clone(), other, third];
    assert_eq!(submit_all(&fixture.connection, &batch).await, [false, false, true, false]);
    assert_eq!(submit_all(&fixture.open_connection().await, &[second]).await, [true]);
    fixture.chain.controls.lock().backlogged_transactions.clear();
    assert_eq!(submit_all(&fixture.connection, &batch).await, [true; 4]);
}

#[tokio::test]
async fn batches_of_one_connection_are_checked_at_once_and_inserted_in_order() {
    let fixture = Fixture::start_with(RpcConfig { submission_threads: 4, ..build_config() }).await;
    let transactions = Vec::from_iter((0..2_500).map(|nonce| fixture.sign_transfer(1, nonce, 1)));
    submit_all(&fixture.connection, &transactions[..500]).await;
    let (keys, gate, checked_count) = (record_keys(&fixture), Gate::new(), Arc::new(Mutex::new(0)));
    let (hook_gate, hook_count) = (gate.clone(), checked_count.clone());
    fixture.chain.controls.lock().check_hook = Some(Arc::new(move |_, transactions| {
        *hook_count.lock() += 1;
        if Envelope::peek(&transactions[0]).unwrap().nonce == 500 {
            hook_gate.wait_until_open();
        }
    }));
    let open_gate = async {
        wait_until(|| *checked_count.lock() == 2).await;
        assert!(keys.lock().is_empty());
        gate.open();
    };
    assert_eq!(
        tokio::join!(submit_all(&fixture.connection, &transactions[500..]), open_gate).0,
        [true; 2_000]
    );
    assert!(keys.lock().iter().map(|(_, nonce)| *nonce).eq(500..2_500));
}
