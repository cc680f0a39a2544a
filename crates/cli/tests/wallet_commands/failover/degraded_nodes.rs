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
fn pruned_history_is_reported_in_any_order_of_failing_nodes() {
    fn replace_result(response: &mut Value, code: ErrorCode, pruned_timestamp_ms: Option<u64>) {
        let mut error = RpcError::new(code, "injected");
        error.data.pruned_timestamp_ms = pruned_timestamp_ms;
        *response = json!({ "jsonrpc": "2.0", "id": response["id"], "error": error });
    }
    let alterations: [crate::proxy::Alteration; 3] = [
        |response| replace_result(response, ErrorCode::HistoryUnavailable, Some(7)),
        |response| replace_result(response, ErrorCode::HistoryUnavailable, None),
        |response| replace_result(response, ErrorCode::Timeout, None),
    ];
    let shell = Shell::start(1);
    let proxies: [_; 3] = start_proxies(&shell);
    run_test(async {
        let wallet = open_wallet(&shell, &proxies, TEST_TIMEOUT).await;
        for offset in 0..proxies.len() {
            for (proxy, alter) in proxies.iter().cycle().skip(offset).zip(alterations) {
                proxy.set_faults(Faults {
                    response_alteration: Some(("getSlot", alter)),
                    ..Faults::default()
                });
            }
            let error = wallet.get_client().read_once(&GetSlot {}, ReadOptions::CONFIRMED).await.unwrap_err();
            assert!(
                matches!(&error, mesa_client::ClientError::Rpc(error) if error.data.pruned_timestamp_ms == Some(7)),
                "offset {offset} gives {error}"
            );
        }
    });
}
