//! Plants one violation at a time in the recorded history of a real cluster, and expects its check to fail.

use std::path::Path;

use mesa_checker::history::{Entry, Header, HistoryWriter, Reply, read_history};
use mesa_checker::{Report, check_entries, check_history};
use mesa_types::Transaction;
use serde_json::{Value, json};

const FIXTURE_PATH: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/data/history-v1.jsonl.gz");

struct History {
    header: Header,
    entries: Vec<Entry>,
}

impl History {
    fn load() -> Self {
        let (header, entries) = read_history(Path::new(FIXTURE_PATH)).unwrap();
        Self { header, entries: entries.collect::<Result<_, _>>().unwrap() }
    }

    fn check_history(self) -> Report {
        check_entries(self.header, self.entries.into_iter().map(Ok)).unwrap()
    }

    /// Iterates over the parameters and results of the successful calls of `name`, the newest first.
    fn iter_results(&mut self, name: &str) -> impl Iterator<Item = (&mut Value, &mut Value)> {
        self.entries.iter_mut().rev().filter_map(move |entry| match entry {
            Entry::Call { method, params, reply: Reply::Body(body), .. } if method == name => {
                Some((params, body.get_mut("result")?))
            }
            _ => None,
        })
    }

    /// Returns the newest value of the method `name` that satisfies `condition`.
    fn find_value(&mut self, name: &str, condition: impl Fn(&Value) -> bool) -> &mut Value {
        self.iter_results(name)
            .map(|(_, result)| &mut result["value"])
            .find(|value| condition(value))
            .unwrap()
    }

    /// Returns the newest result of `submitAndWait` with this `status`.
    fn find_submission(&mut self, status: &str) -> &mut Value {
        &mut self.find_value("submitAndWait", |results| results[0]["status"] == status)[0]
    }

    /// Returns the index of the first WebSocket message whose `params` satisfy `condition`.
    fn find_message_index(&self, condition: impl Fn(&Value) -> bool) -> usize {
        let is_match = |entry: &Entry| matches!(entry, Entry::SocketMessage { message, .. } if condition(&message["params"]));
        self.entries.iter().position(is_match).unwrap()
    }

    fn find_message(&mut self, condition: impl Fn(&Value) -> bool) -> &mut Value {
        let index = self.find_message_index(condition);
        let Entry::SocketMessage { message, .. } = &mut self.entries[index] else { unreachable!() };
        &mut message["params"]
    }

    fn find_update(&mut self, update_type: &str) -> &mut Value {
        &mut self.find_message(|params| params["update"]["type"] == update_type)["update"]
    }

    /// Returns the statuses of the final audit's last call.
    fn get_audit_statuses(&mut self) -> &mut Vec<Value> {
        self.find_value("getTransactionStatuses", |_| true).as_array_mut().unwrap()
    }

    fn find_audit_record(&mut self, condition: impl Fn(&Value) -> bool) -> &mut Value {
        let mut statuses = self.get_audit_statuses().iter_mut();
        statuses.find(|status| status["status"] == "executed" && condition(status)).unwrap()
    }

    fn find_audit_index(&self) -> usize {
        self.entries.iter().position(|entry| matches!(entry, Entry::AuditStarted { .. })).unwrap()
    }
}

/// Adds `addend` to a number or to a decimal string.
fn add_to_number(value: &mut Value, addend: i64) {
    *value = match value.as_str() {
        Some(text) => json!((text.parse::<i64>().unwrap() + addend).to_string()),
        None => json!(value.as_i64().unwrap() + addend),
    };
}

/// Changes one character of a hexadecimal or base64 string.
fn corrupt_text(value: &mut Value) {
    let mut text = value.as_str().unwrap().to_owned();
    text.replace_range(20..21, if &text[20..21] == "0" { "1" } else { "0" });
    *value = text.into();
}

fn build_refusal(name: &str, code: i32) -> Value {
    json!({ "code": code, "message": "", "data": { "name": name } })
}

fn is_nonempty(list: &Value) -> bool {
    list.as_array().is_some_and(|items| !items.is_empty())
}

fn list_failed_checks(report: &Report) -> Vec<&'static str> {
    report.checks.iter().filter(|check| check.violation_count > 0).map(|check| check.name).collect()
}

macro_rules! define_violation_tests {
    ($($check:ident: { $($test:ident => $plant:expr,)+ })+) => {
        $(mod $check {
            use super::*;
            $(#[test]
            fn $test() {
                let (mut history, plant_violation): (_, fn(&mut History)) = (History::load(), $plant);
                plant_violation(&mut history);
                let report = history.check_history();
                assert!(list_failed_checks(&report).contains(&stringify!($check)) && !report.passed, "{report}");
            })+
        })+

        #[test]
        fn the_recorded_history_passes_and_every_check_has_a_planted_violation() {
            let report = check_history(Path::new(FIXTURE_PATH)).unwrap();
            assert!(report.passed, "{report}");
            let names: Vec<_> = report.checks.iter().map(|check| check.name).collect();
            assert_eq!(names, [$(stringify!($check)),+]);
        }
    };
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
    serial_execution: {
        wrong_balance_in_receipt => |history| {
            add_to_number(&mut history.find_audit_record(|_| true)["receipt"]["events"][0]["balance"], 1);
        },
        overdraft => |history| {
            let record = history.find_audit_record(|record| record["receipt"]["code"] == "insufficient_funds");
            record["receipt"]["code"] = json!("applied");
        },
    }
    nonce_order: {
        reordered_nonces => |history| {
            let first_height = history.header.initial_height + 1;
            history.find_audit_record(|record| record["nonce"].as_u64() > Some(10))["height"] = json!(first_height);
        },
        nonce_consumed_twice => |history| {
            let statuses = history.get_audit_statuses().clone();
            let index = statuses.iter().rposition(|status| status["status"] == "superseded").unwrap();
            let (params, result) = history.iter_results("getTransactionStatuses").next().unwrap();
            let mut record = statuses.into_iter().rfind(|status| status["status"] == "executed").unwrap();
            record["receipt"]["id"] = params["transactions"][index]["id"].clone();
            add_to_number(&mut record["entryIndex"], 100);
            result["value"][index] = record;
        },
    }
    final_statuses: {
        expired_transaction_that_executed => |history| history.find_submission("executed")["status"] = json!("expired"),
        superseded_transaction_that_executed => |history| history.find_submission("executed")["status"] = json!("superseded"),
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
    }
    read_context: {
        slot_below_minimum => |history| history.iter_results("getBalances").next().unwrap().0["minContextSlot"] = json!(1u64 << 40),
        lower_commitment => |history| history.iter_results("getBalances").next().unwrap().1["context"]["commitment"] = json!("confirmed"),
    }
    snapshot_reads: {
        half_of_a_transfer => |history| add_to_number(&mut history.find_value("getBalances", |_| true)[1]["balance"], 1),
        state_of_another_height => |history| {
            let height = history.header.initial_height;
            history.iter_results("getBalances").next().unwrap().1["context"]["height"] = json!(height);
        },
        wrong_balance => |history| add_to_number(&mut history.find_value("getBalance", |_| true)["held"], 1),
        missing_trade_key => |history| history.find_value("getWallet", |wallet| wallet["tradeKey"].is_string())["tradeKey"] = Value::Null,
        wrong_nonce => |history| add_to_number(&mut history.find_value("getNonces", |_| true)[0], 1),
        wrong_wallet => |history| add_to_number(&mut history.find_value("getWallet", |_| true)["nonce"], 1),
        missing_price_level => |history| history.find_value("getBook", |book| is_nonempty(&book["bids"]))["bids"] = json!([]),
        wrong_seat => |history| add_to_number(&mut history.find_value("getOrders", Value::is_object)["baseFree"], 1),
        missing_hold => |history| history.find_value("getHolds", |page| is_nonempty(&page["items"]))["items"] = json!([]),
    }
    transaction_lookups: {
        missing_transaction => |history| *history.find_value("getTransaction", Value::is_object) = Value::Null,
        missing_nonce => |history| *history.find_value("getTransactionByNonce", Value::is_object) = Value::Null,
        missing_reference => |history| history.find_value("findTransactions", |page| is_nonempty(&page["items"]))["items"] = json!([]),
        pending_after_nonce_was_consumed => |history| {
            let status = history.get_audit_statuses().iter_mut().find(|status| status["status"] == "superseded");
            *status.unwrap() = json!({ "status": "pending" });
        },
    }
    history_pages: {
        missing_record => |history| drop(history.find_value("getHistory", |_| true)["items"].as_array_mut().unwrap().remove(1)),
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
        wrong_code => |history| add_to_number(&mut history.find_message(|params| is_nonempty(&params["codes"]))["codes"][0], 1),
        repeated_outcome => |history| {
            let index = history.find_message_index(|params| is_nonempty(&params["codes"]));
            history.entries.insert(index, history.entries[index].clone());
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
            let audit = history.entries.split_off(history.find_audit_index());
            let is_kept = |entry: &Entry| !matches!(entry, Entry::Call { validator: 2, method, .. } if method == "getBalances");
            history.entries.extend(audit.into_iter().filter(is_kept));
        },
    }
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
    assert!(error.ends_with("line 1: promise_history_version is 2, expected 1"), "{error}");
}
