//! A `payment_id` is paid once, whatever the file, the options and the state directory.

use super::{run_paid_payout, write_list};
use crate::shell::Shell;

/// Writes a new file with `rows`, and returns a command that pays it with a new state directory.
fn build_command(shell: &Shell, rows: &[&str]) -> String {
    let name = rand::random::<u64>();
    shell
        .write_file(&format!("{name}.csv"), format!("Payment ID,to,amount,asset,ref\n{}\n", rows.join("\n")));
    format!("payout {name}.csv --key alice --state-dir state-{name}")
}

#[test]
fn repeated_id_is_already_paid_and_changed_terms_are_refused() {
    let shell = Shell::start(1);
    let rows =
        ["007,2,10,EUR,rent", "A-2,2,10,EUR,rent", "A-3,2,10,EUR,", "A-4,2,10,EUR,rent", "A-5,2,10,EUR,rent"];
    assert_eq!(shell.run_json(&build_command(&shell, &rows[..3]))["paid"], 3);
    assert_eq!(shell.run_json(&build_command(&shell, &rows[1..]))["paid"], 2);
    for option in ["", "--pay-again"] {
        let summary = run_paid_payout(&shell, &format!("{} {option}", build_command(&shell, &rows)));
        let results = shell.read_file(summary["result_file"].as_str().unwrap());
        assert!(results.contains(",rent,paid,") && results.ends_with(",A-5\n"), "{results}");
        for row in ["A-2,2,11,EUR,rent", "A-2,3,10,EUR,rent", "A-2,2,10,ACME,rent", "A-2,2,10,EUR,lease"] {
            shell.assert_failure(
                &format!("{} {option}", build_command(&shell, &[row])),
                "line 2: its id is paid with another",
            );
        }
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000050.00");
}

#[test]
fn list_that_gains_loses_or_rewrites_its_ids_is_refused() {
    let shell = Shell::start(1);
    shell.run_text(&format!("{} --id may", build_command(&shell, &["007,2,1,EUR,rent"])));
    write_list(&shell, "pay.csv", &["2,1,EUR,rent"]);
    let rewritten = build_command(&shell, &["7,2,1,EUR,rent"]);
    shell.assert_failure("payout pay.csv --key alice --id may --amend", "began with a payment_id column");
    shell.assert_failure(&format!("{rewritten} --id may"), "pass --amend");
    for command in ["payout pay.csv --key alice", &rewritten] {
        shell.assert_failure(command, "pass --pay-again");
    }
    shell.run_text("payout pay.csv --key alice --id june --pay-again");
    shell.assert_failure(&format!("{rewritten} --id june --amend"), "began without a payment_id column");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000002.00");
}

#[test]
fn invalid_ids_are_refused_by_line() {
    let shell = Shell::start(1);
    for (payment_id, expected) in [
        ("A-1", "line 3: payment_id \"A-1\" is also on line 2"),
        ("", "line 3: payment_id is empty"),
        ("A 2", "expected no space"),
        ("1.2E+17", "payment_id \"1.2E+17\" is in scientific notation"),
        ("1.13457e+18", "payment_id \"1.13457e+18\" is in scientific notation"),
        ("#N/A", "line 3: payment_id \"#N/A\" is a spreadsheet's error value"),
        ("#DIV/0!", "error value"),
        (&"x".repeat(129), "line 3: the payment id has 129 bytes"),
    ] {
        let command = build_command(&shell, &["A-1,2,1,EUR,rent", &format!("{payment_id},2,20,EUR,rent")]);
        shell.assert_failure(&format!("{command} --no-comments"), expected);
    }
    write_list(&shell, "pay.csv", &["2,5.00,EUR,1.23457E+15"]);
    shell.assert_failure("payout pay.csv --key alice", "reference \"1.23457E+15\" is in scientific notation");
    let command = build_command(&shell, &["#1001,2,1,EUR,", "12E3,2,20,EUR,"]);
    assert_eq!(shell.run_json(&format!("{command} --no-comments"))["paid"], 2);
}
