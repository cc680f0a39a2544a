//! One node's slot sets no deadline, and its failure does not hide another node's answer.

use mesa_api::methods::GetSlot;
use mesa_api::{ErrorCode, ReadOptions, RpcError};
use serde_json::{Value, json};

use super::*;

#[test]
fn unproven_slot_sets_no_deadline() {
    const FORGED_SLOT: u64 = 1_000_000_000;
    let shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    proxies[0].set_faults(Faults {
        response_alteration: Some(("getSlot", |response| {
            response["result"]["value"] = json!(FORGED_SLOT);
            response["result"]["context"]["slot"] = json!(FORGED_SLOT);
        })),
        ..Faults::default()
    });
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let slot = wallet.get_client().estimate_slot_after(Duration::ZERO).await.unwrap();
        assert!(slot.0 < FORGED_SLOT, "the estimate is {slot}");
    });
}

#[test]
fn old_slot_sets_no_deadline() {
    let mut shell = Shell::start(1);
    let proxies: [_; 1] = start_proxies(&shell);
    proxies[0].set_faults(Faults {
        response_alteration: Some(("getSlot", |response| {
            response["result"]["value"] = json!(1);
            response["result"]["context"]["slot"] = json!(1);
        })),
        ..Faults::default()
    });
    let slot_duration_ms = shell.cluster.get_directory().read_genesis().unwrap().slot_duration_ms;
    let min_slot = 6_000 / slot_duration_ms;
    shell.cluster.wait_until_status(0, |status| status.finalized_slot.0 >= min_slot).unwrap();
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        let slot = wallet.get_client().estimate_slot_after(Duration::ZERO).await.unwrap();
        assert!(slot.0 >= min_slot, "the estimate is {slot}");
    });
}

#[test]
fn most_useful_error_is_reported_in_any_order_of_failing_nodes() {
    fn replace_result(response: &mut Value, code: ErrorCode, name: &str) {
        let mut error = RpcError::new(code, name);
        error.data.pruned_timestamp_ms = (name == "pruned").then_some(7);
        error.data.is_permanent = (name == "permanent").then_some(true);
        *response = json!({ "jsonrpc": "2.0", "id": response["id"], "error": error });
    }
    let ranking: [(&str, crate::proxy::Alteration); 5] = [
        ("permanent", |response| replace_result(response, ErrorCode::HistoryUnavailable, "permanent")),
        ("busy", |response| replace_result(response, ErrorCode::Overloaded, "busy")),
        ("pruned", |response| replace_result(response, ErrorCode::HistoryUnavailable, "pruned")),
        ("missing", |response| replace_result(response, ErrorCode::HistoryUnavailable, "missing")),
        ("lagging", |response| replace_result(response, ErrorCode::Timeout, "lagging")),
    ];
    let shell = Shell::start(1);
    let proxies: [_; 2] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        for (pair, offset) in ranking.windows(2).flat_map(|pair| [(pair, 0), (pair, 1)]) {
            for (proxy, (_, alter)) in proxies.iter().cycle().skip(offset).zip(pair) {
                proxy.set_faults(Faults {
                    response_alteration: Some(("getSlot", *alter)),
                    ..Faults::default()
                });
            }
            let error = wallet.get_client().read_once(&GetSlot {}, ReadOptions::CONFIRMED).await.unwrap_err();
            assert!(error.to_string().starts_with(pair[0].0), "{error}, expected {}", pair[0].0);
        }
    });
}
