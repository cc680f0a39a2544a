//! Batches, card holds and cancel-only markets, through the commands and the indexes that they read.

use serde_json::{Value, json};

use crate::shell::Shell;

/// Returns the type, counterparty, reference and amount of each posting in a statement.
fn list_postings(shell: &Shell, arguments: &str) -> Value {
    let statement = shell.run_json(&format!("statement {arguments}"));
    let rows = statement["rows"].as_array().unwrap().iter().filter(|row| !row["amount"].is_null());
    rows.map(|row| json!([row["type"], row["counterparty"], row["reference"], row["amount"]])).collect()
}

#[test]
fn manual_of_batches_runs_from_top_to_bottom() {
    let shell = Shell::start(1);
    for line in
        crate::list_code_blocks(include_str!("../../../../docs/batches.md"), "sh").flat_map(str::lines)
    {
        assert!(!shell.run_text(line.strip_prefix("mesa ").unwrap()).is_empty());
    }
    assert_eq!(
        list_postings(&shell, "carol --asset EUR"),
        json!([
            ["transfer", 1, "INV-2", "7.00"],
            ["capture_hold", 2, "HOTEL-7", "-40.00"],
            ["capture_hold", 2, "HOTEL-7", "-70.00"]
        ])
    );
    assert_eq!(
        list_postings(&shell, "alice --asset ACME"),
        json!([["place_order", null, "", "3"], ["transfer", 3, "FX-1", "-3"]])
    );
    let feed = shell.run_text("export postings");
    let rows = feed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let credits = rows.filter(|row| row["type"] == "credit" && row["wallet"] != 0);
    assert_eq!(
        Value::from_iter(credits.map(|row| json!([row["wallet"], row["counterparty"], row["reference"]]))),
        json!([
            [2, 1, "INV-1"],
            [3, 1, "INV-2"],
            [1, null, ""],
            [3, 1, "FX-1"],
            [2, 3, "HOTEL-7"],
            [2, 3, "HOTEL-7"]
        ])
    );
    assert_eq!(shell.run_json("transaction --reference FX-1")["items"][0]["reference"], "FX-1");
}

#[test]
fn a_failed_payment_is_in_no_statement_and_a_search_reports_it_as_failed() {
    let shell = Shell::start(1);
    let command = "transfer-batch --key alice --asset EUR";
    shell.assert_failure(&format!("{command} --payment bob,1,50"), "may be one amount");
    shell.assert_failure(&format!("{command} --payment bob"), "expected TO,AMOUNT");
    shell.assert_failure(
        &format!("{command} --payment bob,1,first --payment bob,2000000,second --payment bob,3,third"),
        "1 of the batch's payments failed (index 1 with insufficient_funds;",
    );
    assert_eq!(
        list_postings(&shell, "bob --asset EUR"),
        json!([["transfer", 1, "first", "1.00"], ["transfer", 1, "third", "3.00"]])
    );
    assert!(shell.run_text("transaction --reference third").contains("payment 1 failed: insufficient_funds"));
    let id = &shell.run_json("transaction --reference third")["items"][0]["receipt"]["id"];
    shell.assert_failure(
        "transaction --reference second",
        &format!("failed in batch {}", id.as_str().unwrap()),
    );
    shell.assert_failure("transaction --reference fourth", "has reference \"fourth\"; one that was sent");
}

#[test]
fn no_command_reports_a_batch_with_a_failed_payment_as_applied() {
    let shell = Shell::start(1);
    let command = "transfer-batch --key alice --payment bob,1 --payment bob,2000000 --output json";
    let output = shell.build_command(command).output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!((output.status.code(), report["status"].as_str()), (Some(1), Some("partial")));
    let id = report["id"].as_str().unwrap();
    assert_eq!(shell.run_json(&format!("resolve {id} --key alice"))[0]["status"], "partial");
    assert!(shell.run_text(&format!("resolve {id} --key alice")).contains("index 1 with insufficient_funds"));
    assert!(shell.run_text(&format!("transaction {id}")).contains(&format!("{id} partial")));
}

#[test]
fn a_sponsor_counts_toward_the_size_of_a_batch() {
    let shell = Shell::start(1);
    let payments = format!(" --payment bob,1,{}", "r".repeat(64)).repeat(104);
    shell.assert_failure(&format!("transfer-batch --key alice --sponsor carol{payments}"), "only 103 fit");
}

#[test]
fn no_payment_leaves_without_its_conversion() {
    let shell = Shell::start(1);
    let command =
        "order convert --key alice --side buy --quantity 3 --price 20 --to carol --amount 3 --asset ACME";
    shell.assert_failure(command, "not_filled at index 0");
    shell.assert_failure("market set-status 0 cancel-only --key alice", "not_authorized");
    shell.run_text("market set-status 0 cancel-only --key operator");
    assert_eq!(shell.run_json("market list")[0]["isCancelOnly"], true);
    shell.assert_failure(command, "cancel_only at index 0");
    assert_eq!(shell.read_balance("carol", "ACME"), "10000");
}

/// The benchmark learns of the failed payment from the submission stream's `partial`.
#[test]
fn benchmark_counts_only_batches_without_a_failed_payment() {
    let header = json!({
        "trace_version": 1, "wallet_count": 8, "account_count": 16, "asset_count": 2, "market_count": 1,
        "market_maker_count": 1, "initial_balance": 100, "market_maker_balance": 100,
    });
    let batches = [[1, 2, 3], [1, 200, 3], [4, 5, 6]].map(|amounts| {
        let payments = amounts.map(|amount| json!({ "to": 3, "amount": amount, "reference": amount }));
        json!({ "time_us": 0, "wallet": 2, "op": "transfer_batch", "asset": 0, "payments": payments })
            .to_string()
    });
    let trace = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&trace, format!("{header}\n{}\n", batches.join("\n"))).unwrap();
    let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_mesa"));
    let output =
        command.args(["bench", "--local=1", "--output=json", "--trace"]).arg(trace.path()).output().unwrap();
    assert!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!([&report["confirmed"], &report["failed"], &report["batch_payments"]], [3, 0, 6]);
}

#[test]
fn a_reference_that_names_another_asset_is_refused() {
    let shell = Shell::start(1);
    for payment in ["bob,100,EUR", "bob,100.00,eur,INV-9", "bob,100,id:1"] {
        shell.assert_failure(&format!("transfer-batch --key alice --payment {payment}"), "pass --asset");
    }
    shell.run_text(
        "transfer-batch --key alice --payment bob,1,USD --payment bob,2,EUR-7 --payment bob,4.00,1",
    );
    assert_eq!(
        [shell.read_balance("bob", "USD"), shell.read_balance("bob", "EUR")],
        ["1000007.00", "1000000.00"]
    );
}

#[test]
fn each_credit_of_a_batch_is_shown_with_its_own_reference() {
    let shell = Shell::start(1);
    let payments =
        "--payment bob,900,INV-1 --payment bob,2000000,INV-3 --payment bob,0.01,INV-2 --payment bob,7";
    shell.assert_failure(&format!("transfer-batch --key alice --asset EUR {payments}"), "payments failed");
    let text = shell.run_text("transaction --reference INV-2");
    let credits = text.lines().filter(|line| line.starts_with("  credit") && line.contains(" EUR"));
    let fields = Vec::from_iter(
        credits.map(|line| (line.split_once(':').unwrap().0, line.rsplit_once(", ").unwrap().1)),
    );
    let expected = [
        ("  credit 900.00 EUR", "reference INV-1"),
        ("  credit 0.01 EUR", "reference INV-2"),
        ("  credit 7.00 EUR", "no reference"),
    ];
    assert_eq!(fields, expected);
    assert_eq!(text.matches("INV-2").count(), 1, "{text}");
}
