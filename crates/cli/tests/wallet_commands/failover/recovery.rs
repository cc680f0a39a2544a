//! Calls and subscriptions recover from faults, stay on their chain, and end within their timeouts.

use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};

use futures_util::future::join_all;
use mesa_api::ReadOptions;
use serde_json::{Value, json};

use super::*;
use crate::proxy::Alteration;

fn replace_result(response: &mut Value, code: i32, name: &str) {
    let error = json!({ "code": code, "message": name, "data": { "name": name } });
    *response = json!({ "jsonrpc": "2.0", "id": response["id"], "error": error });
}

fn alter_responses(proxy: &Proxy, method: &'static str, alter: Alteration) {
    proxy.set_faults(Faults { response_alteration: Some((method, alter)), ..Faults::default() });
}

#[test]
fn polled_subscription_reconnects_over_a_slow_link() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let mut updates =
            wallet.get_client().subscribe(Topic::Slots, Commitment::Confirmed, None).await.unwrap();
        alter_responses(&proxies[0], "subscription", |message| {
            message["params"]["previousHeight"] = json!(1u64 << 40)
        });
        while updates.receive_notification().await.is_ok() {}
        proxies[0].set_faults(Faults { delay: Duration::from_millis(100), ..Faults::default() });
        let cursor = updates.get_cursor();
        while updates.get_cursor() == cursor {
            tokio::time::timeout(Duration::from_millis(20), updates.receive_notification()).await.ok();
        }
    });
}

#[test]
fn request_passes_a_validator_of_an_earlier_release() {
    let shell = Shell::start(1);
    let proxies: [_; 2] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let client = wallet.get_client();
        alter_responses(&proxies[0], "getBalance", |response| {
            replace_result(response, -32601, "method_not_found")
        });
        client.call(&GetBalance { account: BOB_EUR }).await.unwrap();
        alter_responses(&proxies[0], "subscribe", |response| {
            replace_result(response, -32602, "invalid_params")
        });
        let mut updates = client.subscribe(Topic::Slots, Commitment::Confirmed, None).await.unwrap();
        updates.receive_notification().await.unwrap();
    });
}

#[test]
fn connection_to_a_validator_without_a_quorum_is_replaced() {
    static HAS_RECONNECTED: AtomicBool = AtomicBool::new(false);
    let shell = Shell::start(1);
    let [proxy] = start_proxies(&shell);
    run_test(async {
        let options = ClientOptions { retry_timeout: TEST_TIMEOUT / 2, ..ClientOptions::default() };
        let client = Client::connect(&[&proxy.address], options).await.unwrap();
        proxy.set_faults(Faults {
            alteration: Some(("getGenesis", |_| HAS_RECONNECTED.store(true, Ordering::Relaxed))),
            response_alteration: Some(("getBalance", |response| {
                if !HAS_RECONNECTED.load(Ordering::Relaxed) {
                    replace_result(response, 2003, "quorum_unavailable");
                }
            })),
            ..Faults::default()
        });
        client.call(&GetBalance { account: BOB_EUR }).await.unwrap();
    });
}

#[test]
fn concurrent_signers_fail_together_in_an_outage() {
    let shell = Shell::start(1);
    let [proxy] = start_proxies(&shell);
    run_test(async {
        let options = ClientOptions { retry_timeout: Duration::from_secs(1), ..ClientOptions::default() };
        let client = Client::connect(&[&proxy.address], options).await.unwrap();
        alter_responses(&proxy, "getSlot", |response| replace_result(response, 2000, "overloaded"));
        // One after another, they would exceed the test's timeout.
        let results = join_all((0..600).map(|_| client.estimate_slot_after(Duration::ZERO))).await;
        assert!(results.iter().all(Result::is_err));
    });
}

#[test]
fn node_that_lacks_the_trusted_set_answers_no_call() {
    let (shell, other_shell) = (Shell::start(1), Shell::start(2));
    let [proxy] = start_proxies(&shell);
    run_test(async {
        let client = Client::connect(&[&proxy.address], ClientOptions::default()).await.unwrap();
        let trusted_set = Some(client.get_committee().get_set().compute_hash());
        let addresses = [&other_shell.cluster.list_rpc_addresses()[0], &proxy.address];
        let client =
            Client::connect(&addresses, ClientOptions { trusted_set, ..Default::default() }).await.unwrap();
        alter_responses(&proxy, "getBalance", |response| replace_result(response, 2000, "overloaded"));
        assert!(client.read_once(&GetBalance { account: BOB_EUR }, ReadOptions::CONFIRMED).await.is_err());
    });
}

#[test]
fn abandoned_set_is_dropped_unless_it_has_signed() {
    let mut shell = Shell::start(1);
    let data_directory = shell.cluster.get_config(0).data_directory.clone();
    let backup_directory = shell.directory.path().join("backup");
    let copy_directory = |source: &Path, target: &Path| {
        std::fs::remove_dir_all(target).ok();
        assert!(Command::new("cp").arg("-a").args([source, target]).status().unwrap().success());
    };
    shell.cluster.kill_validator(0).unwrap();
    copy_directory(&data_directory, &backup_directory);
    shell.cluster.restart_validator(0).unwrap();
    shell.cluster.wait_until_ready().unwrap();
    shell.run_text("admin propose-change change --delay 1ms --min-fee 9");
    shell.run_text("admin approve-change change approval --validator-key mesa-data/validator-0/key.json");
    shell.run_text("admin submit-approvals approval --key carol");
    run_test(async {
        let addresses = shell.cluster.list_rpc_addresses();
        let options = ClientOptions { retry_timeout: TEST_TIMEOUT, ..ClientOptions::default() };
        let idle_client = Client::connect(&addresses, options).await.unwrap();
        let client = Client::connect(&addresses, options).await.unwrap();
        let start_slot = idle_client.refresh_sets().await.unwrap().get_set().start_slot;
        let options = ReadOptions::CONFIRMED.with_min_slot(start_slot);
        client.get_verified_balance(BOB_EUR, options).await.unwrap();

        shell.cluster.kill_validator(0).unwrap();
        copy_directory(&backup_directory, &data_directory);
        shell.cluster.restart_validator(0).unwrap();
        idle_client.get_verified_balance(BOB_EUR, options).await.unwrap();
        assert_eq!(idle_client.read_min_fee().await, Ok(1));
        assert!(client.get_verified_balance(BOB_EUR, options).await.unwrap_err().is_contradiction());
    });
}

#[test]
fn oversized_request_leaves_the_shared_connection_open() {
    let shell = Shell::start(1);
    run_test(async {
        let connection = mesa_client::Connection::connect(&shell.cluster.get_rpc_address(0)).await.unwrap();
        let request = mesa_api::methods::GetBalances { accounts: vec![AccountId(u32::MAX); 100_000] };
        let error = connection.call(&request).await.unwrap_err();
        connection.call(&GetBalance { account: BOB_EUR }).await.unwrap();
        assert!(!error.is_retryable() && error.to_string().contains("expected at most 1048576"), "{error}");
    });
}

#[test]
fn read_reports_that_its_validator_is_stale() {
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let response_alteration = |response: &mut serde_json::Value| {
            response["result"]["stale"] = serde_json::json!({ "cause": "halted", "ageMs": 45 })
        };
        proxies[0].set_faults(Faults {
            response_alteration: Some(("getBalance", response_alteration)),
            ..Faults::default()
        });
        let (method, options) = (GetBalance { account: BOB_EUR }, mesa_api::ReadOptions::CONFIRMED);
        let response = wallet.get_client().read_with_staleness(&method, options).await.unwrap();
        assert_eq!(response.stale.map(|stale| stale.age_ms), Some(45));
    });
}
