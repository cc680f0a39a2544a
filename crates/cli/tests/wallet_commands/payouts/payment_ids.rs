//! A `payment_id` is paid once, whatever the file, the options and the state directory.

use serde_json::json;

use super::write_list;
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
    assert_eq!(shell.run_json(&build_command(&shell, &rows[3..]))["paid"], 2);
    for option in ["", "--pay-again"] {
        let summary = shell.run_json(&format!("{} {option}", build_command(&shell, &rows)));
        assert_eq!(json!([summary["paid"], summary["already_paid"]]), json!([0, 5]));
        let results = shell.read_file(summary["result_file"].as_str().unwrap());
        assert!(results.contains(",rent id=A-5,paid,") && results.ends_with(",A-5\n"), "{results}");
        for row in ["A-2,2,11,EUR,rent", "A-2,3,10,EUR,rent", "A-2,2,10,ACME,rent", "A-2,2,10,EUR,lease"] {
            shell.assert_failure(
                &format!("{} {option}", build_command(&shell, &[row])),
                "other terms; if the row is a new payment, give it a new payment_id\nNo option pays a payment_id twice",
            );
        }
    }
    shell.assert_failure(&build_command(&shell, &["7,2,10,EUR,rent"]), "line 2: paid at");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000050.00");
}

#[test]
fn list_that_gains_or_loses_its_ids_matches_its_payments() {
    let shell = Shell::start(1);
    shell.run_text(&build_command(&shell, &["A-1,2,1,EUR,rent"]));
    for row in ["2,1,EUR,rent", "2,1,EUR,A-1", "2,1,EUR,"] {
        write_list(&shell, "pay.csv", &[row]);
        shell.assert_failure("payout pay.csv --key alice", "line 2: paid at");
    }
    write_list(&shell, "pay.csv", &["2,20,EUR,rent", "2,300,EUR,A-3", "2,4000,EUR,tenant id=9"]);
    shell.run_text("payout pay.csv --key alice");
    for row in ["A-2,2,20,EUR,rent", "A-3,2,300,EUR,rent", "A-4,2,4000,EUR,tenant id=9"] {
        shell.assert_failure(&build_command(&shell, &[row]), "line 2: paid at");
    }
    shell.run_text(&format!("{} --pay-again", build_command(&shell, &["A-2,2,20,EUR,rent"])));
    assert_eq!(shell.read_balance("bob", "EUR"), "1004341.00");
}

#[test]
fn ids_and_batches_need_upgraded_payers_on_a_network_of_an_earlier_release() {
    let mut network = mesa_testnet::TestNetwork::new_local(1);
    network.parameters.name = Some("test under rules version 5".into());
    (network.parameters.has_genesis_version_1, network.parameters.slot_duration_ms) = (true, Some(4));
    let shell = Shell::start_network(network);
    shell.write_file("pay.csv", "payment_id,to,amount,asset,ref\nA,2,1,EUR,a\nB,2,2,EUR,b\nC,2,4,EUR,c\n");
    shell.assert_failure("payout pay.csv --key alice", "would pay a row with a payment_id again");
    assert_eq!(shell.run_json("payout pay.csv --key alice --ignore-column payment_id")["paid"], 3);
    assert!(shell.read_file("pay.result.csv").contains(",c,paid,"));
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 3);
    let command = build_command(&shell, &["D,2,10,EUR,d", "E,2,20,EUR,e", "F,2,40,EUR,f"]);
    assert_eq!(shell.run_json(&format!("{command} --payers-upgraded"))["paid"], 3);
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 5);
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
        (&"x".repeat(57), "line 3: with its payment_id, the reference is"),
    ] {
        let command = build_command(&shell, &["A-1,2,1,EUR,rent", &format!("{payment_id},2,20,EUR,rent")]);
        shell.assert_failure(&format!("{command} --no-comments"), expected);
    }
    write_list(&shell, "pay.csv", &["2,5.00,EUR,1.23457E+15"]);
    shell.assert_failure("payout pay.csv --key alice", "reference \"1.23457E+15\" is in scientific notation");
    let command = build_command(&shell, &["#1001,2,1,EUR,", "12E3,2,20,EUR,"]);
    assert_eq!(shell.run_json(&format!("{command} --no-comments"))["paid"], 2);
}

#[test]
fn rewritten_or_replaced_id_matches_its_payment_and_its_row() {
    let shell = Shell::start(1);
    let ids = [
        ("=\"0071\"", "0071"),
        ("1134567890123456789", "1134567890123456800"),
        ("NULL", "PAY-7"),
        ("0", "PAY-2"),
    ];
    for (amount, (first, second)) in (1..).zip(ids) {
        shell.run_text(&build_command(&shell, &[&format!("{first},2,{amount},EUR,rent")]));
        let command = build_command(&shell, &[&format!("{second},2,{amount},EUR,rent")]);
        shell.assert_failure(&command, "line 2: paid at");
    }
    let command = build_command(&shell, &["0801,2,10,EUR,", "801,2,10,EUR,"]);
    shell.assert_failure(&command, "line 3: matches line 2");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000010.00");
    assert_eq!(shell.run_json(&format!("{command} --pay-again=3"))["paid"], 2);
}
