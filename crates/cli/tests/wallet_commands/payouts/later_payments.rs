//! A payment that follows a payout's search stops its row, or is reported if that row was in flight.

use std::collections::BTreeMap;
use std::process::Command;
use std::sync::Mutex;

use serde_json::Value;

use super::{get_state_path, interrupt_payout, write_list};
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const PAY: &str = "payout pay.csv --key alice";

/// The command that precedes the next submission, by the address of its validator.
static COMMANDS: Mutex<BTreeMap<String, Command>> = Mutex::new(BTreeMap::new());

fn run_before_submission(address: &str, request: &mut Value) -> Option<Value> {
    let command = (request["method"] == "submitAndWait").then(|| COMMANDS.lock().unwrap().remove(address));
    let output = command??.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    None
}

/// Returns a command that pays bob from alice's account, and consumes none of her nonces.
fn sign_settlement(shell: &Shell, amount: u32, reference: &str) -> &'static str {
    shell.run_text(&format!(
        "settle create deal.json --leg alice,bob,{amount},EUR --sender bob --reference {reference}"
    ));
    shell.run_text("settle sign deal.json --key alice --yes");
    shell.run_text("settle sign deal.json --key bob --yes");
    "settle submit deal.json --state-dir other"
}

/// Runs a payout that must fail with `expected`, because `command` runs directly before its first submission.
fn assert_failure_after(shell: &Shell, command: &str, expected: &str) {
    let address = shell.cluster.get_rpc_address(0);
    let proxy = Proxy::start(&address, None);
    COMMANDS.lock().unwrap().insert(address, shell.build_command(command));
    proxy.set_faults(Faults { intercept_request: Some(run_before_submission), ..Faults::default() });
    shell.assert_failure(&format!("{PAY} --trust-node --rpc {}", proxy.address), expected);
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
    shell.assert_failure(PAY, "1 rows that an earlier run paid may be paid twice");
    shell.run_text(PAY);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000022.00");
}

#[test]
#[should_panic(expected = "the double payment is not reported")]
fn known_issue_rerun_omits_a_repetition_of_a_paid_row() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    interrupt_payout(&shell, "pay.csv", true);
    shell.run_text("transfer --key alice --to bob --amount 1 --asset EUR --reference a --state-dir other");
    let error = String::from_utf8(shell.build_command(PAY).output().unwrap().stderr).unwrap();
    assert!(error.contains("May be paid twice: line 2:"), "the double payment is not reported: {error}");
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
        ("2,2,EUR,a", "--expect-total 3", "--expect-total"),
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
