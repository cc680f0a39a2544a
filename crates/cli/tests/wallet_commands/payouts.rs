//! `mesa payout` pays each row once.

mod checks;
mod other_payers;
mod payment_ids;

use std::process::{Output, Stdio};

use serde_json::{Value, json};

use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

fn write_list(shell: &Shell, name: &str, rows: &[&str]) {
    shell.write_file(name, format!("wallet,amount,asset,reference\n{}\n", rows.join("\n")));
}

/// Writes `row_count` rows that each pay bob 0.01 EUR, with the reference and the id `INV-INDEX`.
pub fn write_invoices(shell: &Shell, name: &str, row_count: usize) {
    let rows = String::from_iter((0..row_count).map(|index| format!("2,0.01,EUR,INV-{index},INV-{index}\n")));
    shell.write_file(name, format!("wallet,amount,asset,reference,payment_id\n{rows}"));
}

/// Runs a payout that must find every row paid, and returns its summary.
#[track_caller]
pub fn run_paid_payout(shell: &Shell, arguments: &str) -> Value {
    let Output { status, stdout, stderr } =
        shell.build_command(&format!("{arguments} --output json")).output().unwrap();
    assert_eq!(status.code(), Some(3), "mesa {arguments}: {}", String::from_utf8_lossy(&stderr));
    let summary: Value = serde_json::from_slice(&stdout).unwrap();
    assert_eq!(summary["already_paid"], summary["row_count"]);
    summary
}

/// Kills a command at its submission number `submission_count`. The node receives that only if `is_delivered`.
pub fn interrupt_submission(shell: &Shell, arguments: &str, submission_count: usize, is_delivered: bool) {
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.freeze_at_submission(submission_count, is_delivered);
    let mut child =
        shell.build_command(&format!("{arguments} --trust-node --rpc {}", proxy.address)).spawn().unwrap();
    while proxy.list_parameters("submitAndWait").len() < submission_count {
        assert_eq!(
            child.try_wait().unwrap(),
            None,
            "mesa {arguments} has ended before submission {submission_count}"
        );
        std::thread::sleep(std::time::Duration::from_millis(5));
    }
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn payout_pays_each_row_once_through_kills_and_a_failover() {
    const ROW_COUNT: usize = 9000;
    let mut shell = Shell::start(4);
    write_invoices(&shell, "pay.csv", ROW_COUNT);
    // The runs reach the reservation, each record of the manifest, and the first rounds of rows.
    for (submission_count, is_delivered) in
        [(1, true), (1, true), (1, false), (1, true), (1, false), (3, true)]
    {
        let command = format!("payout pay.csv --key alice --state-dir state-{}", rand::random::<u64>());
        interrupt_submission(&shell, &command, submission_count, is_delivered);
    }
    shell.cluster.kill_validator(0).unwrap();
    // The proxy may have delivered every concurrent round of the last run.
    let output = shell.build_command("payout pay.csv --key alice --output json").output().unwrap();
    assert!(matches!(output.status.code(), Some(0 | 3)), "{}", String::from_utf8_lossy(&output.stderr));
    let summary: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(
        summary["paid"].as_u64().unwrap() + summary["already_paid"].as_u64().unwrap(),
        ROW_COUNT as u64
    );
    assert_eq!(shell.read_balance("bob", "EUR"), "1000090.00");
    let results = shell.read_file("pay.result.csv");
    assert_eq!(results.matches(",paid,").count(), ROW_COUNT);

    let statement = shell.run_json("statement bob --asset EUR");
    assert_eq!((&statement["row_count"], &statement["credits"]), (&json!(ROW_COUNT), &json!("90.00")));
    let id = results.lines().nth(1).unwrap().split(',').nth(8).unwrap();
    assert!(shell.run_text(&format!("transaction {id} --verify")).contains("INV-0"));
    let balance = shell.read_balance("alice", "USD");
    assert_eq!(run_paid_payout(&shell, "payout pay.csv --key alice --state-dir other")["fees"], "0.00 USD");
    assert_eq!((shell.read_file("pay.result.csv"), shell.read_balance("alice", "USD")), (results, balance));
}

#[test]
fn payout_recognizes_paid_rows_in_a_resaved_file_and_needs_amend_for_edits() {
    let shell = Shell::start(1);
    let pay = "payout pay.csv --key alice --id may";
    for (rows, expected) in [
        (&["2,1000000.01,EUR,"][..], "has 1000000.00 EUR available, expected at least 1000000.01 EUR"),
        (&["2,1,EUR,", "99,1,EUR,"], "line 3: wallet 99 does not exist"),
        (&["2,1,EUR,a", "2,5,EUR,b"], "line 3: line 2 has the same wallet and asset"),
    ] {
        write_list(&shell, "pay.csv", rows);
        shell.assert_failure(pay, expected);
    }
    write_list(&shell, "pay.csv", &["2,1250.5,EUR,=Café", "3,1,EUR,"]);
    let output =
        shell.build_command("").args("payout pay.csv --key alice --expect-total 1251.50".split(' ')).output();
    assert!(String::from_utf8(output.unwrap().stderr).unwrap().contains("a payout needs a name"));
    assert_eq!(shell.run_json(&format!("{pay} --dry-run"))["totals"], json!(["1251.50 EUR"]));
    assert_eq!(shell.run_json(pay)["paid"], 2);
    assert!(shell.read_file("pay.result.csv").contains(",'=Café,paid,"));

    let resaved = "\u{feff}Payroll\r\nTo;Currency;Memo;Amount\r\n3;eur;;1,00\r\n2;eur;=Café;1.250,50 €\r\n";
    let write_resaved = |text: String| {
        shell.write_file("pay.csv", Vec::from_iter(text.encode_utf16().flat_map(u16::to_le_bytes)))
    };
    write_resaved(resaved.into());
    run_paid_payout(&shell, &format!("{pay} --expect-total 1251.50 --state-dir other"));
    write_resaved(format!("{resaved}0;eur;new;7\r\n"));
    shell.assert_failure(&format!("{pay} --expect-total 1258.50"), "pass --amend");
    assert!(!shell.read_file("pay.result.csv").contains(",paid,"));
    let summary = shell.run_json(&format!("{pay} --expect-total 1258.50 --amend"));
    assert_eq!((&summary["paid"], &summary["already_paid"]), (&json!(1), &json!(2)));
    run_paid_payout(&shell, &format!("{pay} --expect-total 1258.50"));

    write_resaved(format!("{resaved}0;eur;new;8\r\n"));
    shell.assert_failure(
        &format!("{pay} --expect-total 1259.50 --amend"),
        "line 5: its id is paid with another",
    );
    shell.assert_failure("payout pay.result.csv --key alice --expect-total 1259.50", "result file");
    assert_eq!(shell.read_balance("bob", "EUR"), "1001250.50");
}

#[test]
fn equal_rows_under_another_name_need_pay_again() {
    let shell = Shell::start(1);
    write_list(&shell, "may.csv", &["2,100,EUR,wage", "3,5,EUR,wage"]);
    shell.write_file("june.csv", "Ref;To;Amount;Ccy\r\nwage;3;5,00;eur\r\nwage;2;100,00;eur\r\n");
    shell.run_text("payout may.csv --key alice");
    for option in ["", "--dry-run", "--amend"] {
        shell.assert_failure(
            &format!("payout june.csv --key alice --state-dir other {option}"),
            "pass --pay-again",
        );
    }
    assert_eq!(shell.run_json("payout june.csv --key alice --pay-again")["paid"], 2);
    for option in ["", "--pay-again"] {
        run_paid_payout(&shell, &format!("payout june.csv --key alice {option}"));
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000200.00");
}

#[test]
fn node_that_hides_the_records_causes_no_second_payment() {
    let shell = Shell::start(1);
    write_list(&shell, "may.csv", &["2,100,EUR,wage"]);
    write_list(&shell, "edited.csv", &["2,100,EUR,wage", "3,5,EUR,wage"]);
    shell.run_text("payout may.csv --key alice");
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.alter_values("getPayments", |items| {
        items.as_array_mut().unwrap().fill(json!({"status": "not_found"}))
    });
    let options = format!("--key alice --rpc {}", proxy.address);
    run_paid_payout(&shell, &format!("payout may.csv {options}"));
    shell.assert_failure(&format!("payout may.csv --id june {options}"), "pass --pay-again");
    shell.assert_failure(&format!("payout edited.csv --id may.csv {options}"), "pass --amend");
    assert_eq!(["bob", "carol"].map(|name| shell.read_balance(name, "EUR")), ["1000100.00", "1000000.00"]);
}

#[test]
fn concurrent_runs_of_one_list_in_different_orders_pay_it_once() {
    let shell = Shell::start(1);
    let mut rows: Vec<_> = (0..3000).map(|index| format!("2,0.01,EUR,row-{index}\n")).collect();
    let children = ["first.csv", "second.csv", "third.csv"].map(|name| {
        rows.rotate_left(1000);
        shell.write_file(name, format!("wallet,amount,asset,payment_id\n{}", rows.concat()));
        let command = format!("payout {name} --id may --key alice --state-dir {name}.state --output json");
        shell.build_command(&command).stdout(Stdio::piped()).spawn().unwrap()
    });
    let paid_counts = children.map(|child| {
        let Output { status, stdout, .. } = child.wait_with_output().unwrap();
        assert!(matches!(status.code(), Some(0 | 3)));
        serde_json::from_slice::<Value>(&stdout).unwrap()["paid"].as_u64().unwrap()
    });
    assert!(paid_counts.iter().sum::<u64>() <= 3000);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000030.00");
}

#[test]
fn failed_row_is_paid_only_on_request_and_a_cancelled_one_never() {
    let shell = Shell::start(1);
    shell.assert_failure(
        "transfer --key alice --to bob --amount 2000000 --asset EUR --payment-id A",
        "insufficient",
    );
    shell.run_text("payment cancel B --key alice");
    shell.write_file("pay.csv", "payment_id,wallet,amount,asset\nA,2,1,EUR\nB,2,20,EUR\nC,2,300,EUR\n");
    shell.assert_failure("payout pay.csv --key alice", "2 rows are not paid");
    let results = shell.read_file("pay.result.csv");
    assert!(
        results.contains(",unpaid,failed with insufficient_funds,") && results.contains(",unpaid,cancelled,")
    );
    shell.assert_failure("payout pay.csv --key alice --retry-failed", "1 rows are not paid");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000301.00");
    let log_id = results.lines().nth(1).unwrap().split(',').nth(10).unwrap();
    assert_eq!(shell.run_json(&format!("payment status {log_id} --log-id --key alice"))["status"], "applied");
}

#[test]
fn costs_are_those_of_the_dry_run_on_a_slow_link() {
    let shell = Shell::start(1);
    write_invoices(&shell, "pay.csv", 600);
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { delay: std::time::Duration::from_millis(100), ..Faults::default() });
    let parse_cents =
        |text: &Value| text.as_str().unwrap().replace(['.', ' '], "").replace("USD", "").parse::<u64>();
    let [estimated, spent] = ["--dry-run", ""].map(|option| {
        let summary = shell.run_json(&format!("payout pay.csv --key alice --rpc {} {option}", proxy.address));
        ["fees", "deposit"].map(|name| parse_cents(&summary[name]).unwrap())
    });
    assert!(
        spent[0] <= estimated[0] && spent[1] <= estimated[1],
        "{spent:?}, expected at most {estimated:?}"
    );
    assert_eq!(parse_cents(&shell.read_balance("alice", "USD")), Ok(100_000_000 - spent[0] - spent[1]));
}
