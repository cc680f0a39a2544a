//! A payment that follows a payout's search stops its row, or is reported if that row was in flight.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};

use mesa_api::ReadOptions;
use serde_json::{Value, json};

use super::other_payers::open_wallet;
use super::{get_state_path, interrupt_payout, write_list};
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const PAY: &str = "payout pay.csv --key alice";

type Interceptor = fn(&str, &mut Value) -> Option<Value>;

/// The command that precedes the next submission, by the address of its validator.
static COMMANDS: Mutex<BTreeMap<String, Command>> = Mutex::new(BTreeMap::new());

fn run_before_submission(address: &str, request: &mut Value) -> Option<Value> {
    let command = (request["method"] == "submitAndWait").then(|| COMMANDS.lock().unwrap().remove(address));
    let output = command??.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    None
}

/// Returns the request interceptor of a proxy of validator 0 that runs `command` before the next submission.
pub fn run_before_next_submission(shell: &Shell, command: &str) -> Option<Interceptor> {
    COMMANDS.lock().unwrap().insert(shell.cluster.get_rpc_address(0), shell.build_command(command));
    Some(run_before_submission)
}

/// Returns a command that pays bob from alice's account, and consumes none of her nonces.
pub fn sign_settlement(shell: &Shell, amount: u32, reference: &str) -> &'static str {
    std::fs::remove_file(shell.directory.path().join("deal.json")).ok();
    shell.run_text(&format!(
        "settle create deal.json --leg alice,bob,{amount},EUR --sender bob --reference {reference}"
    ));
    shell.run_text("settle sign deal.json --key alice --yes");
    shell.run_text("settle sign deal.json --key bob --yes");
    "settle submit deal.json --state-dir other"
}

/// Runs a payout that must fail with `expected`, because `command` runs directly before its first submission.
fn assert_failure_after(shell: &Shell, command: &str, expected: &str) {
    assert_payout_failure(shell, PAY, command, expected);
}

fn assert_payout_failure(shell: &Shell, payout: &str, command: &str, expected: &str) {
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults {
        intercept_request: run_before_next_submission(shell, command),
        ..Faults::default()
    });
    shell.assert_failure(&format!("{payout} --trust-node --rpc {}", proxy.address), expected);
}

#[test]
fn settlement_during_the_run_stops_a_row_of_a_later_round() {
    let shell = Shell::start(1);
    let rows = Vec::from_iter((0..2048).map(|index| format!("2,0.01,EUR,row-{index}")));
    write_list(&shell, "pay.csv", &[&rows.join("\n"), "2,500,EUR,last"]);
    let command = sign_settlement(&shell, 500, "last");
    assert_failure_after(&shell, command, "match 1 of the 1 unpaid rows:\n  line 2050: paid at");
    assert_eq!(shell.run_json(&format!("{PAY} --skip-paid"))["already_paid"], 2049);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000520.48");
}

#[test]
fn double_payment_is_reported_once_although_it_fails_the_round() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,400000,EUR,a", "2,600000,EUR,b"]);
    let command = sign_settlement(&shell, 400_000, "a");
    assert_failure_after(&shell, command, "May be paid twice: line 2: paid at");
    shell.run_text("transfer --key bob --to alice --amount 400000 --asset EUR");
    assert_eq!(shell.run_json(PAY)["paid"], 1);
}

#[test]
fn double_payment_of_a_killed_run_is_reported_once_by_the_next() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    let address = shell.cluster.get_rpc_address(0);
    let proxy = Proxy::start(&address, None);
    COMMANDS.lock().unwrap().insert(address, shell.build_command(sign_settlement(&shell, 1, "a")));
    proxy.set_faults(Faults {
        intercept_request: Some(run_before_submission),
        dropped_method: Some("getReceiptProof"),
        ..Faults::default()
    });
    let mut child =
        shell.build_command(&format!("{PAY} --trust-node --rpc {}", proxy.address)).spawn().unwrap();
    while shell.run_json("wallet show alice")["nonce"] == 0 {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    shell.assert_failure(PAY, "1 rows that this payout paid may be paid twice");
    shell.run_text(PAY);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000022.00");
}

const REPEAT_FIRST_ROW: &str =
    "transfer --key alice --to bob --amount 1 --asset EUR --reference a --state-dir other";

#[test]
fn repetition_between_two_runs_is_reported_once() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    interrupt_payout(&shell, "pay.csv", true);
    shell.run_text(REPEAT_FIRST_ROW);
    shell.assert_failure(PAY, "May be paid twice: line 2:");
    shell.run_text(PAY);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000022.00");
    // A complete payout compares no row with a later payment.
    shell.run_text(REPEAT_FIRST_ROW);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b", "2,300,EUR,c"]);
    assert_eq!(shell.run_json(PAY)["paid"], 1);
}

#[test]
fn repetition_during_the_third_run_is_reported_once() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,600000,EUR,b"]);
    for _ in 0..2 {
        assert_failure_after(
            &shell,
            sign_settlement(&shell, 500_000, "unrelated"),
            "failed with insufficient_funds",
        );
        shell.run_text("transfer --key bob --to alice --amount 500000 --asset EUR");
    }
    assert_failure_after(&shell, sign_settlement(&shell, 1, "a"), "May be paid twice: line 2:");
    assert_eq!(shell.run_json(PAY)["already_paid"], 2);
}

fn build_pruned_response(request: &Value) -> Value {
    let data = json!({ "name": "history_unavailable", "isPermanent": true });
    json!({ "jsonrpc": "2.0", "id": request["id"], "error": { "code": 2005, "message": "pruned", "data": data } })
}

#[test]
fn payout_that_stops_after_its_first_record_pays_no_skipped_row_after_pruning() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a"]);
    shell.run_text(REPEAT_FIRST_ROW);
    shell.run_text(&format!("{PAY} --skip-paid"));
    let mut paths =
        std::fs::read_dir(get_state_path(&shell, "state")).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension() == Some("ended".as_ref())).unwrap();
    let text = std::fs::read_to_string(&path).unwrap();
    // The header is written with the first record.
    std::fs::write(&path, String::from_iter(text.split_inclusive('\n').take(2))).unwrap();
    let prune_first_block = |_: &str, request: &mut Value| {
        (request["method"] == "getRawBlocks" && request["params"]["firstHeight"] == 1)
            .then(|| build_pruned_response(request))
    };
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(prune_first_block), ..Faults::default() });
    assert_eq!(shell.run_json(&format!("{PAY} --skip-paid --rpc {}", proxy.address))["already_paid"], 1);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000001.00");
}

#[test]
fn failed_run_on_a_pruned_node_leaves_the_comparison_to_the_next() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    interrupt_payout(&shell, "pay.csv", true);
    shell.run_text("resolve --key alice");
    shell.run_text(REPEAT_FIRST_ROW);
    let prune_blocks = |_: &str, request: &mut Value| {
        (request["method"] == "getRawBlocks").then(|| build_pruned_response(request))
    };
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(prune_blocks), ..Faults::default() });
    // Its wallet does not exist, so the run fails after the comparison.
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b", "999,300,EUR,c"]);
    shell.assert_failure(&format!("{PAY} --rpc {}", proxy.address), "were not compared");
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    shell.assert_failure(PAY, "May be paid twice: line 2:");
}

#[test]
fn resolve_reports_the_row_of_a_payout_that_skipped_the_settlement_of_another_sender() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    let settlement = shell.run_json(sign_settlement(&shell, 1, "a"));
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { dropped_method: Some("submitAndWait"), ..Faults::default() });
    let mut child =
        shell.build_command(&format!("{PAY} --skip-paid --rpc {}", proxy.address)).spawn().unwrap();
    while proxy.list_parameters("submitAndWait").is_empty() {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    let report = shell.run_json("resolve --key alice --cancel")[0].take();
    assert!(report["id"] != settlement["id"] && report["status"] == "superseded", "{report}");
    assert_eq!(shell.run_json("resolve --key alice"), json!([]));
}

#[test]
fn payout_continues_its_search_after_its_start_is_pruned() {
    static PRUNED_HEIGHT: AtomicU64 = AtomicU64::new(0);
    // The search for reservations, which reads the latest records first, would wait for a minute of history.
    let report_pruned_blocks = |_: &str, request: &mut Value| {
        let parameters = &request["params"];
        let first_height = match request["method"].as_str()? {
            "getHistory" if parameters["oldestFirst"] == true => parameters["minHeight"].as_u64()?,
            "getRawBlocks" => parameters["firstHeight"].as_u64()?,
            _ => return None,
        };
        (first_height <= PRUNED_HEIGHT.load(Ordering::Relaxed)).then(|| build_pruned_response(request))
    };
    let shell = Shell::start(1);
    let rows = Vec::from_iter((0..16).map(|index| format!("2,0.01,EUR,row-{index}"))).join("\n");
    write_list(&shell, "pay.csv", &[&rows, "2,600000,EUR,last"]);
    let payout = format!("{PAY} --single-transfers");
    let spend_funds = sign_settlement(&shell, 500_000, "unrelated");
    assert_payout_failure(&shell, &payout, spend_funds, "failed with insufficient_funds");
    shell.run_text("transfer --key bob --to alice --amount 1000000 --asset EUR");
    let (runtime, wallet) = open_wallet(&shell);
    let first_receipt =
        wallet.get_client().get_verified_nonce_receipt(wallet.get_id(), 0, ReadOptions::CONFIRMED);
    PRUNED_HEIGHT.store(runtime.block_on(first_receipt).unwrap().context.height, Ordering::Relaxed);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(report_pruned_blocks), ..Faults::default() });
    let payout = format!("{payout} --rpc {}", proxy.address);

    // No run has searched the pruned blocks for a new row.
    write_list(&shell, "pay.csv", &[&rows, "2,600000,EUR,last", "2,7,EUR,new"]);
    shell.assert_failure(&payout, "cannot search the ledger for earlier payments");
    write_list(&shell, "pay.csv", &["2,600000,EUR,last", &rows]);
    shell.run_text("transfer --key alice --to bob --amount 600000 --asset EUR --reference last");
    shell.assert_failure(&payout, "line 2: paid at");
    assert_eq!(shell.run_json(&format!("{payout} --skip-paid"))["already_paid"], 17);
}

#[test]
fn payout_names_the_remedy_for_a_pruned_round() {
    let report_pruned_nonces = |_: &str, request: &mut Value| {
        (request["method"] == "getTransactionByNonce").then(|| build_pruned_response(request))
    };
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    interrupt_payout(&shell, "pay.csv", true);
    let address = shell.cluster.get_rpc_address(0);
    let proxy = Proxy::start(&address, None);
    proxy.set_faults(Faults { intercept_request: Some(report_pruned_nonces), ..Faults::default() });
    let payout = format!("{PAY} --trust-node --rpc {}", proxy.address);
    shell.assert_failure(&payout, "add an archive or another node that has the missing history to --rpc");
    shell.run_text(&format!("{payout},{address}"));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000021.00");
}

#[test]
fn resumed_row_is_not_sent_after_its_id_was_paid_with_the_amount_of_another_row() {
    let shell = Shell::start(1);
    shell.write_file("pay.csv", "to,amount,asset,payment_id\n2,1,EUR,P1\n2,20,EUR,P2\n2,300,EUR,P3\n");
    let command = sign_settlement(&shell, 20, "id=P3");
    interrupt_payout(&shell, "pay.csv", true);
    shell.run_text(command);
    shell.assert_failure(PAY, "which has its payment_id and other terms");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000021.00");
}

#[test]
fn unreadable_journal_of_another_command_fails_no_payout_that_has_paid() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a"]);
    let address = shell.cluster.get_rpc_address(0);
    let (proxy, mut command) = (Proxy::start(&address, None), Command::new("cp"));
    command
        .arg(shell.directory.path().join("pay.csv"))
        .arg(get_state_path(&shell, "state").join("1.other.pending"));
    COMMANDS.lock().unwrap().insert(address, command);
    proxy.set_faults(Faults { intercept_request: Some(run_before_submission), ..Faults::default() });
    assert_eq!(shell.run_json(&format!("{PAY} --trust-node --rpc {}", proxy.address))["paid"], 1);
}

#[test]
fn first_run_that_stops_at_matching_rows_replaces_the_result_file() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,wage"]);
    shell.run_text(&format!("{PAY} --id january"));
    write_list(&shell, "pay.csv", &["2,1,EUR,wage", "2,20,EUR,wage"]);
    shell.assert_failure(&format!("{PAY} --id february"), "line 2: paid at");
    let results = shell.read_file("pay.result.csv");
    assert_eq!(
        [",paid,", ",unresolved,", ",unpaid,"].map(|status| results.matches(status).count()),
        [0, 1, 1]
    );
    assert_eq!(shell.run_json(&format!("{PAY} --id february --pay-again=2"))["paid"], 2);
}

#[test]
fn failure_before_the_journal_replaces_only_the_result_file_of_another_payout() {
    let shell = Shell::start(1);
    let other_chain = format!("--chain-id {}", "0".repeat(64));
    for (row, option, expected) in [
        ("2,#N/A,EUR,a", "", "line 2"),
        ("2,2,EUR,a", "--expect-total 3", "expected 3.00 EUR"),
        ("2,2,EUR,a", &other_chain, "serves chain"),
    ] {
        write_list(&shell, "pay.csv", &["2,1,EUR,a"]);
        shell.run_text(&format!("{PAY} --id january"));
        write_list(&shell, "pay.csv", &[row]);
        for (identity, is_kept) in
            [("--id january", true), ("--id february --dry-run", true), ("--id february", false)]
        {
            shell.assert_failure(&format!("{PAY} {identity} {option}"), expected);
            let results = shell.read_file("pay.result.csv");
            assert_eq!(
                [",paid,", ",unresolved,"].map(|status| results.contains(status)),
                [is_kept, !is_kept]
            );
        }
    }
    assert_eq!(shell.run_json(&format!("{PAY} --id february"))["paid"], 1);
}

#[test]
fn refused_first_run_replaces_the_result_file_of_an_earlier_payout() {
    let shell = Shell::start(1);
    let cases: [(&[&str], _); 3] =
        [(&["2,9000000,EUR,wage"], ""), (&["2,7,EUR,wage"; 2], ""), (&["2,7,EUR,wage"], "--pay-again=9")];
    for (index, (rows, option)) in cases.into_iter().enumerate() {
        write_list(&shell, "pay.csv", &[&format!("2,{},EUR,wage", index + 1)]);
        assert_eq!(shell.run_json(&format!("{PAY} --id paid-{index}"))["paid"], 1);
        write_list(&shell, "pay.csv", rows);
        shell.assert_failure(&format!("{PAY} --id refused --dry-run {option}"), "");
        assert!(shell.read_file("pay.result.csv").contains(",paid,"));
        shell.assert_failure(&format!("{PAY} --id refused {option}"), "");
        let results = shell.read_file("pay.result.csv");
        assert_eq!([",paid,", ",unresolved,"].map(|status| results.matches(status).count()), [0, rows.len()]);
    }
    assert_eq!(shell.run_json(&format!("{PAY} --id refused"))["paid"], 1);
}

#[test]
fn rerun_after_pruning_reports_a_retained_repetition_once() {
    static PRUNED_HEIGHT: AtomicU64 = AtomicU64::new(0);
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    interrupt_payout(&shell, "pay.csv", true);
    shell.run_text("resolve --key alice");
    let pruned_id = shell.run_json(REPEAT_FIRST_ROW)["id"].take();
    let record = shell.run_json("transfer --key carol --to bob --amount 1")["record"].take();
    PRUNED_HEIGHT.store(record["height"].as_u64().unwrap(), Ordering::Relaxed);
    let retained_id = shell.run_json(REPEAT_FIRST_ROW)["id"].take();
    let prune_blocks = |_: &str, request: &mut Value| {
        let first_height =
            request["params"]["firstHeight"].as_u64().filter(|_| request["method"] == "getRawBlocks")?;
        (first_height <= PRUNED_HEIGHT.load(Ordering::Relaxed)).then(|| build_pruned_response(request))
    };
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { intercept_request: Some(prune_blocks), ..Faults::default() });
    let run_payout = |arguments: &str| {
        let output = shell.build_command(arguments).output().unwrap();
        assert!(!output.status.success(), "{output:?}");
        String::from_utf8(output.stderr).unwrap()
    };
    let pruned_payout = format!("{PAY} --rpc {}", proxy.address);
    let error = run_payout(&pruned_payout);
    assert!(
        error.contains(&format!(
            "were not compared with the payments from there to height {}\n",
            record["height"]
        )),
        "{error}"
    );
    assert!(
        error.contains("May be paid twice: line 2:") && error.contains(retained_id.as_str().unwrap()),
        "{error}"
    );
    // Its wallet does not exist, so the run fails after the comparison.
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b", "999,300,EUR,c"]);
    let error = run_payout(&pruned_payout);
    assert!(error.contains("line 4") && !error.contains("paid twice"), "{error}");
    // A node that has the pruned blocks reveals only their payment.
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    let error = run_payout(PAY);
    assert!(
        error.contains("May be paid twice: line 2:") && error.contains(pruned_id.as_str().unwrap()),
        "{error}"
    );
    shell.run_text(PAY);
}
