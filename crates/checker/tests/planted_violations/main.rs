//! Plants one violation at a time in the recorded history of a real cluster, and expects its check to fail.

mod editing;
mod header_times;
mod trade_keys;

use std::path::Path;

use mesa_api::encoding::Base64;
use mesa_checker::check_history;
use mesa_checker::history::{Entry, Header, HistoryWriter, Reply};
use mesa_types::Transaction;
use serde_json::{Value, json};

use self::editing::{
    FIXTURE_PATH, History, add_to_number, build_refusal, corrupt_text, has_codes, is_finalized_read,
    is_nonempty, list_failed_checks, move_first_sequence,
};

macro_rules! define_violation_tests {
    ($($check:ident: { $($test:ident => $plant:expr,)+ })+) => {
        $(mod $check {
            use super::*;
            $(#[test]
            fn $test() {
                let (mut history, plant_violation): (_, fn(&mut History)) = (History::load_file(FIXTURE_PATH), $plant);
                plant_violation(&mut history);
                let report = history.check_history();
                assert!(list_failed_checks(&report).contains(&stringify!($check)) && !report.passed, "{report}");
            })+
        })+

        const TESTED_CHECKS: &[&str] = &[$(stringify!($check)),+];
    };
}

mod version_3;

#[test]
fn the_recorded_history_passes_and_every_check_has_a_planted_violation() {
    let report = check_history(Path::new(FIXTURE_PATH)).unwrap();
    assert!(report.passed, "{report}");
    let names: Vec<_> = report.checks.iter().map(|check| check.name).collect();
    assert_eq!(names, TESTED_CHECKS);
}

define_violation_tests! {
    confirmed_durability: {
        lost_transaction => |history| *history.find_audit_record(|_| true) = json!({ "status": "unknown" }),
        moved_transaction => |history| add_to_number(&mut history.find_submission("executed")["entryIndex"], 1),
        failed_transaction_that_applied => |history| {
            let is_applied = |results: &Value| results[0]["receipt"]["code"] == "applied";
            history.find_value("submitAndWait", is_applied)[0]["receipt"]["code"] = json!("insufficient_funds");
        },
    }
    block_agreement: {
        different_state_hash => |history| corrupt_text(&mut history.find_update("block")["stateHash"]),
        different_slot => |history| add_to_number(&mut history.find_message(|params| params["codes"].is_array())["slot"], 1),
    }
    block_chain: {
        reverted_parent => |history| {
            for (_, result) in history.iter_results("getBlock") {
                corrupt_text(&mut result["value"]["parentId"]);
            }
        },
    }
    commitment_depth: {
        finalized_before_its_descendants_exist => |history| {
            let is_confirmed = |params: &Value| params["update"]["type"] == "block" && params["context"]["commitment"] == "confirmed";
            for entry in &mut history.entries {
                if let Entry::SocketMessage { message, .. } = entry && is_confirmed(&message["params"]) {
                    message["params"]["context"]["commitment"] = json!("finalized");
                }
            }
        },
        confirmed_before_it_exists => |history| add_to_number(&mut history.find_outcomes(true, "codes")["height"], 100),
    }
    serial_execution: {
        wrong_balance_in_receipt => |history| {
            add_to_number(&mut history.find_audit_record(|_| true)["receipt"]["events"][0]["balance"], 1);
        },
        overdraft => |history| {
            let record = history.find_audit_record(|record| record["receipt"]["code"] == "insufficient_funds");
            record["receipt"]["code"] = json!("applied");
        },
        wrapped_product_that_applied => |history| {
            history.find_audit_record(|record| record["receipt"]["code"] == "overflow")["receipt"]["code"] = json!("applied");
        },
        amounts_rounded_in_every_response => |history| history.round_amounts("amount"),
        order_ids_rounded_in_every_response => |history| history.round_amounts("clientOrderId"),
        quantities_rounded_in_every_response => |history| history.round_amounts("quantity"),
        version_1_results_under_version_2_headers => |history| history.replace_rules_versions(2),
        version_2_results_under_version_1_headers => |history| history.replace_rules_versions(1),
        order_on_a_suspended_seat => |history| {
            history.find_audit_record(|record| record["receipt"]["code"] == "seat_suspended")["receipt"]["code"] = json!("applied");
        },
        unreported_skipped_quote => |history| {
            let has_skipped_quote = |record: &Value| record["receipt"]["code"] == "applied" && record["receipt"]["index"] != 0;
            history.find_audit_record(has_skipped_quote)["receipt"]["index"] = json!(0);
        },
        failed_unpaid_exit => |history| {
            let is_unpaid = |record: &Value| record["receipt"]["events"][0]["type"] == "order_cancelled";
            let receipt = &mut history.find_audit_record(is_unpaid)["receipt"];
            (receipt["code"], receipt["events"]) = (json!("insufficient_fee_funds"), json!([]));
        },
    }
    nonce_order: {
        reordered_nonces => |history| {
            let first_height = history.header.initial_height + 1;
            history.find_audit_record(|record| record["nonce"].as_u64() > Some(10))["height"] = json!(first_height);
        },
        nonce_consumed_twice => |history| {
            let (params, result) = history.iter_results("getTransactionStatuses").next().unwrap();
            let statuses = result["value"].as_array().unwrap().clone();
            let index = statuses.iter().rposition(|status| status["status"] == "superseded").unwrap();
            let mut record = statuses.into_iter().rfind(|status| status["status"] == "executed").unwrap();
            record["receipt"]["id"] = params["transactions"][index]["id"].clone();
            add_to_number(&mut record["entryIndex"], 100);
            result["value"][index] = record;
        },
    }
    final_statuses: {
        expired_transaction_that_executed => |history| history.find_submission("executed")["status"] = json!("expired"),
        superseded_transaction_that_executed => |history| history.find_submission("executed")["status"] = json!("superseded"),
        lookup_that_denies_a_later_execution => |history| {
            for (_, result) in history.iter_results("lookUpTransaction").filter(|(_, result)| result["value"]["status"] == "pending") {
                result["value"]["status"] = json!("expired");
            }
        },
        expiry_refusal_of_executed_transaction => |history| {
            let result = history.find_submission("executed");
            (result["status"], result["error"]) = (json!("refused"), build_refusal("expired", 1002));
        },
    }
    invalid_transactions: {
        forged_transaction_that_executed => |history| {
            let (id, chain_id) = (history.find_audit_record(|_| true)["receipt"]["id"].clone(), history.header.genesis.chain_id);
            for entry in &mut history.entries {
                if let Entry::Signed { transaction, defect } = entry
                    && json!(Transaction::decode(&transaction.0).unwrap().compute_id(&chain_id)) == id
                {
                    *defect = Some(mesa_checker::history::Defect::CorruptSignature);
                }
            }
        },
    }
    idempotent_retries: {
        retry_that_executed_again => |history| add_to_number(&mut history.find_submission("executed")["height"], 1),
    }
    linearizable_reads: {
        stale_read => |history| {
            let is_finalized_read = |entry: &&Entry| {
                matches!(entry, Entry::Call { method, params, reply: Reply::Body(body), .. }
                    if method == "getSlot" && params["commitment"] == "finalized" && body["result"].is_object())
            };
            let mut early_read = history.entries.iter().find(is_finalized_read).unwrap().clone();
            let Entry::Call { invoked_us, completed_us, .. } = &mut early_read else { unreachable!() };
            (*invoked_us, *completed_us) = (*invoked_us + 1_000_000_000, *completed_us + 1_000_000_000);
            history.entries.push(early_read);
        },
        stale_proof_in_a_recent_context => |history| _ = history.plant_stale_proof(),
    }
    read_context: {
        slot_below_minimum => |history| history.iter_results("getBalances").next().unwrap().0["minContextSlot"] = json!(1u64 << 40),
        proof_below_minimum => |history| {
            let (params, result) = history.plant_stale_proof();
            params["minContextSlot"] = result["context"]["slot"].clone();
        },
        lower_commitment => |history| history.iter_results("getBalances").next().unwrap().1["context"]["commitment"] = json!("confirmed"),
    }
    snapshot_reads: {
        half_of_a_transfer => |history| add_to_number(&mut history.find_value("getBalances", |_| true)[1]["balance"], 1),
        state_of_another_height => |history| {
            let height = history.header.initial_height;
            history.iter_results("getBalances").next().unwrap().1["context"]["height"] = json!(height);
        },
        balances_rounded_in_every_response => |history| history.round_amounts("balance"),
        wrong_balance => |history| add_to_number(&mut history.find_value("getBalance", |_| true)["held"], 1),
        missing_trade_key => |history| history.find_value("getWallet", |wallet| wallet["tradeKey"].is_string())["tradeKey"] = Value::Null,
        wrong_supply => |history| {
            let assets = history.find_value("getAssets", |_| true).as_array_mut().unwrap();
            add_to_number(&mut assets.last_mut().unwrap()["supply"], 1);
        },
        missing_market => |history| drop(history.find_value("getMarkets", |_| true).as_array_mut().unwrap().pop()),
        wrong_nonce => |history| add_to_number(&mut history.find_value("getNonces", |_| true)[0], 1),
        wrong_wallet => |history| add_to_number(&mut history.find_value("getWallet", |_| true)["nonce"], 1),
        missing_price_level => |history| history.find_value("getBook", |book| is_nonempty(&book["bids"]))["bids"] = json!([]),
        wrong_seat => |history| add_to_number(&mut history.find_value("getOrders", Value::is_object)["baseFree"], 1),
        missing_hold => |history| {
            history.find_value("getHolds", |page| is_nonempty(&page["items"]))["items"] = json!([]);
        },
    }
    transaction_lookups: {
        missing_transaction => |history| *history.find_value("getTransaction", Value::is_object) = Value::Null,
        missing_nonce => |history| *history.find_value("getTransactionByNonce", Value::is_object) = Value::Null,
        missing_reference => |history| history.find_value("findTransactions", |page| is_nonempty(&page["items"]))["items"] = json!([]),
        pending_after_nonce_was_consumed => |history| {
            let status = history.iter_audit_statuses().find(|status| status["status"] == "superseded");
            *status.unwrap() = json!({ "status": "pending" });
        },
    }
    history_pages: {
        missing_record => |history| drop(history.find_value("getHistory", |_| true)["items"].as_array_mut().unwrap().remove(1)),
        cursor_that_does_not_advance => |history| {
            let (params, result) = history.iter_results("getHistory").find(|(params, _)| params["cursor"].is_string()).unwrap();
            result["value"] = json!({ "items": [], "nextCursor": params["cursor"] });
        },
    }
    proofs: {
        wrong_account_record => |history| corrupt_text(&mut history.find_value("getAccountProof", |_| true)["record"]),
        forged_confirmation => |history| corrupt_text(&mut history.find_value("getAccountProof", |_| true)["block"]["confirmation"]),
        wrong_receipt => |history| corrupt_text(&mut history.find_value("getReceiptProof", |_| true)["receipt"]),
    }
    subscription_continuity: {
        lost_notification => |history| drop(history.entries.remove(history.find_message_index(|params| params["update"]["type"] == "block"))),
        repeated_notification => |history| {
            let index = history.find_message_index(|params| params["update"]["type"] == "transactions");
            history.entries.insert(index, history.entries[index].clone());
        },
    }
    subscription_content: {
        omitted_transactions => |history| *history.find_update("transactions") = json!({ "type": "slot" }),
        omitted_trades => |history| *history.find_update("trades") = json!({ "type": "slot" }),
        wrong_book_delta => |history| add_to_number(&mut history.find_update("book_delta")["changes"][0]["added"], 1),
    }
    stream_outcomes: {
        wrong_code => |history| add_to_number(&mut history.find_outcomes(false, "codes")["codes"][0], 1),
        repeated_outcome => |history| history.repeat_outcomes(false),
        executed_transaction_reported_as_expired => |history| move_first_sequence(history.find_outcomes(false, "codes"), "expired"),
        superseded_transaction_reported_as_expired => |history| {
            let params = history.find_outcomes(false, "superseded").as_object_mut().unwrap();
            let sequences = params.remove("superseded").unwrap();
            let ids = params.remove("supersededIds").unwrap();
            params.extend([("expired".into(), sequences), ("expiredIds".into(), ids)]);
        },
        id_of_another_transaction => |history| corrupt_text(&mut history.find_outcomes(false, "codes")["ids"][0]),
        missing_superseded_id => |history| history.find_outcomes(false, "superseded")["supersededIds"] = json!([]),
        valid_signature_refused => |history| {
            let index = history.find_stream(false, 1, has_codes).1[0];
            let params = json!({ "sequences": history.get_params(index)["sequences"], "error": build_refusal("invalid_signature", 1001) });
            let Entry::SocketMessage { message, .. } = &mut history.entries[index] else { unreachable!() };
            (message["method"], message["params"]) = (json!("refusals"), params);
        },
    }
    valid_responses: {
        amount_as_number => |history| history.find_value("getBalances", |_| true)[0]["balance"] = json!(1),
        valid_signature_refused => |history| {
            let result = history.find_submission("executed");
            (result["status"], result["error"]) = (json!("refused"), build_refusal("invalid_signature", 1001));
        },
    }
    recovery: {
        unreachable_validator => |history| {
            history.remove_audit_entries(|entry| matches!(entry, Entry::Call { validator: 2, method, .. } if method == "getBalances"));
        },
    }
    early_outcomes: {
        wrong_code => |history| add_to_number(&mut history.find_outcomes(true, "codes")["codes"][0], 1),
        id_of_another_transaction => |history| corrupt_text(&mut history.find_outcomes(true, "codes")["ids"][0]),
        wrong_entry_index => |history| add_to_number(&mut history.find_outcomes(true, "codes")["entryIndexes"][0], 1),
        repeated_after_own_execution => |history| history.repeat_outcomes(true),
        executed_transaction_reported_as_superseded => |history| move_first_sequence(history.find_outcomes(true, "codes"), "superseded"),
        superseded_before_its_nonce_is_consumed => |history| {
            let height = history.header.initial_height;
            history.find_outcomes(true, "superseded")["height"] = json!(height);
        },
    }
    stream_order: {
        unrequested_early_outcome => |history| history.rewind_stream_reads(false, false),
        early_finalized_notification => |history| history.rewind_stream_reads(true, true),
        blocks_out_of_order => |history| history.reverse_outcomes(false),
        two_notifications_for_a_block => |history| history.split_outcomes(false, &[&[0], &[1, 2]]),
        three_early_notifications_for_a_block => |history| history.split_outcomes(true, &[&[0], &[1], &[2]]),
    }
    rules_version: {
        version_that_falls => |history| history.set_rules_version(1, 1),
        unknown_version => |history| history.set_rules_version(1, 255),
        wrong_version_in_status => |history| history.find_value("getStatus", |_| true)["rulesVersion"] = json!(1),
    }
    block_times: {
        record_with_another_time => |history| add_to_number(&mut history.find_audit_record(|_| true)["timestampMs"], 1),
        time_that_falls_on_every_validator => |history| {
            let height = history.header.initial_height + 2;
            history.set_block_time(height, 1);
        },
        height_found_too_late => |history| add_to_number(history.find_value("findHeight", Value::is_number), 1),
        height_found_too_early => |history| add_to_number(history.find_value("findHeight", Value::is_number), -1),
        height_not_found => |history| *history.find_value("findHeight", Value::is_number) = Value::Null,
    }
    lookup_verdicts: {
        pending_after_execution => |history| history.find_lookup("executed")["status"] = json!("pending"),
        pending_after_nonce_was_consumed => |history| history.find_lookup("superseded")["status"] = json!("pending"),
        superseded_while_it_can_apply => |history| history.find_lookup("pending")["status"] = json!("superseded"),
        no_verdict => |history| history.find_lookup("pending")["status"] = json!("unknown"),
        id_of_another_transaction => |history| corrupt_text(&mut history.find_lookup("pending")["id"]),
    }
    absence: {
        null_from_a_stale_validator => |history| {
            let (_, result) = history.iter_results("getTransactionByNonce").find(|(_, result)| result["value"].is_null()).unwrap();
            result["stale"] = json!({ "cause": "halted", "ageMs": 45_000 });
        },
        existing_account_not_found => |history| history.fail_call("getBalance", is_finalized_read, build_refusal("not_found", 3000)),
        finalized_block_not_found => |history| history.fail_call("getBlock", is_finalized_read, build_refusal("not_found", 3000)),
        receipt_below_min_context_slot_not_found => |history| {
            history.iter_results("getReceiptProof").next().unwrap().0["minContextSlot"] = json!(1u64 << 40);
            history.fail_call("getReceiptProof", |_| true, build_refusal("not_found", 3000));
        },
    }
    heartbeats: {
        silent_topic => |history| history.remove_audit_entries(|entry| matches!(entry, Entry::SocketMessage { .. })),
    }
    history_repair: {
        repair_that_never_ends => |history| {
            history.remove_audit_entries(|entry| matches!(entry, Entry::Call { validator: 2, method, .. } if method == "getTransactionStatuses"));
        },
        missing_history_beside_a_retired_validator => |history| {
            history.header.addresses.extend(vec!["retired:8900".to_owned(); 29]);
            history.header.max_unreachable_count = 29;
            history.remove_audit_entries(|entry| matches!(entry, Entry::Call { validator: 2, method, .. } if method == "getTransactionStatuses"));
        },
        damage_that_only_a_reader_finds => |history| {
            history.fail_call("getHistory", |_| true, build_refusal("history_unavailable", 2005));
        },
    }
}

#[test]
fn early_outcomes_may_be_reordered_split_and_ahead_of_the_state() {
    let recorded_count = History::load().check_history().early_notification_count;
    let mut history = History::load();
    history.split_outcomes(true, &[&[0], &[1, 2]]);
    history.reverse_outcomes(true);
    history.rewind_stream_reads(true, false);
    let report = history.check_history();
    assert!(report.passed && report.early_notification_count > recorded_count, "{report}");
}

#[test]
fn a_network_that_stops_fails_only_the_recovery_check() {
    let entry_count = History::load().find_audit_index();
    for quarter in 1..=4 {
        let mut history = History::load();
        history.entries.truncate(entry_count * quarter / 4);
        assert_eq!(list_failed_checks(&history.check_history()), ["recovery"], "after {quarter} quarters");
    }
}

#[test]
fn a_check_without_observations_fails_the_report() {
    let mut history = History::load();
    history.entries.retain(|entry| !matches!(entry, Entry::Call { method, .. } if method.ends_with("Proof")));
    let report = history.check_history();
    assert!(list_failed_checks(&report).is_empty() && !report.passed, "{report}");
    assert!(report.to_string().contains("not exercised"));
}

#[test]
fn an_unknown_version_is_refused() {
    let file = tempfile::NamedTempFile::new().unwrap();
    let header = Header { promise_history_version: 2, ..History::load().header };
    HistoryWriter::new(file.reopen().unwrap(), &header).unwrap().finish_history().unwrap();
    let error = format!("{:#}", check_history(file.path()).unwrap_err());
    assert!(error.ends_with("line 1: promise_history_version is 2, expected 3"), "{error}");
}
