//! Violations of the promises that rules version 3 adds.

use super::*;

/// A recording of three validators, during which a change of stake starts validator set 1.
const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/version-3.jsonl.gz");

fn apply_failed_transaction(history: &mut History, code: &str) {
    history.find_audit_record(|record| record["receipt"]["code"] == code)["receipt"]["code"] =
        json!("applied");
}

fn remove_last_event(history: &mut History, event_type: &str) {
    let has_event = |record: &Value| record["receipt"]["events"][1]["type"] == event_type;
    history.find_audit_record(has_event)["receipt"]["events"].as_array_mut().unwrap().pop();
}

/// Inverts the byte of the newest set proof whose index `select_index` derives from the length.
fn corrupt_set_proof(history: &mut History, select_index: fn(usize) -> usize) {
    let proof = &mut history.find_value("getSetProofs", is_nonempty)[0];
    let mut bytes = serde_json::from_value::<Base64>(proof.take()).unwrap().0.to_vec();
    let index = select_index(bytes.len());
    bytes[index] = !bytes[index];
    *proof = json!(Base64(bytes.into()));
}

define_violation_tests! {
    serial_execution: {
        frozen_funds_that_moved => |history| apply_failed_transaction(history, "frozen"),
        unfilled_fill_or_kill_order_that_applied => |history| apply_failed_transaction(history, "not_filled"),
        order_placed_after_its_expiry => |history| apply_failed_transaction(history, "order_expired"),
        instruction_authorized_by_a_sponsor => |history| {
            let is_match = |record: &Value| record["sponsor"].is_number() && record["receipt"]["code"] == "not_authorized";
            history.find_audit_record(is_match)["receipt"]["code"] = json!("applied");
        },
        ignored_reduction => |history| remove_last_event(history, "order_reduced"),
        ignored_recovery => |history| remove_last_event(history, "wallet_recovered"),
    }
    nonce_order: {
        omitted_sponsor => |history| history.find_audit_record(|record| record["sponsor"].is_number())["sponsor"] = Value::Null,
    }
    snapshot_reads: {
        wrong_past_balance => |history| add_to_number(&mut history.find_value("getBalancesAtHeight", |_| true)[0][0]["balance"], 1),
        past_balances_without_progress => |history| *history.find_value("getBalancesAtHeight", |_| true) = json!([]),
        missing_policy => |history| history.find_value("getWallet", |wallet| wallet["policy"].is_object())["policy"] = Value::Null,
        missing_hold_ending => |history| history.find_value("getHold", |state| state["ending"].is_object())["ending"] = Value::Null,
    }
    history_pages: {
        missing_fills => |history| {
            *history.find_value("getFills", |page| is_nonempty(&page["items"])) = json!({ "items": [], "nextCursor": null });
        },
    }
    subscription_content: {
        omitted_order_events => |history| *history.find_update("orders") = json!({ "type": "slot" }),
        wrong_cause => |history| {
            let params = history.find_message(|params| params["update"]["events"][0]["cause"] == "unfilled");
            params["update"]["events"][0]["cause"] = json!("skipped");
        },
        outdated_orders_snapshot => |history| {
            let context = history.iter_results("getBalances").next().unwrap().1["context"].clone();
            history.find_message(|params| params["update"]["type"] == "orders_snapshot")["context"] = context;
        },
    }
    proofs: {
        confirmation_of_an_unproven_set => |history| history.iter_results("getSetProofs").for_each(|(_, result)| result["value"] = json!([])),
    }
    validator_sets: {
        unproven_stake => |history| corrupt_set_proof(history, |_| 25),
        forged_signature => |history| corrupt_set_proof(history, |length| length - 10),
        missing_proof => |history| *history.find_value("getSetProofs", is_nonempty) = json!([]),
        outdated_set => |history| history.find_value("getValidators", |_| true)["current"]["number"] = json!(0),
        wrong_next_set => |history| {
            add_to_number(&mut history.find_value("getValidators", |sets| sets["next"].is_object())["next"]["members"][0]["stake"], 1);
        },
    }
    cancel_priority: {
        blocks_in_reverse_order => |history| {
            for record in history.iter_audit_statuses().filter(|status| status["status"] == "executed") {
                record["entryIndex"] = json!(1_000 - record["entryIndex"].as_u64().unwrap());
            }
        },
    }
}

#[test]
fn the_recorded_history_passes_and_every_check_has_a_planted_violation() {
    let report = check_history(Path::new(FIXTURE_PATH)).unwrap();
    assert!(report.passed, "{report}");
    for name in report.checks.iter().map(|check| check.name) {
        assert!(TESTED_CHECKS.contains(&name) || super::TESTED_CHECKS.contains(&name), "{name} has no test");
    }
}
