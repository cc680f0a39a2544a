//! Runs the wallet commands and the Rust client against a cluster of validator processes, as a user would.

mod addresses;
mod ambiguous_input;
mod banks;
mod batches;
mod catalog;
#[path = "../control_total/mod.rs"]
mod control_total;
mod exports;
mod failover;
mod faulty_validators;
mod freezes;
mod full_disk;
mod holds;
mod interruptions;
mod later_versions;
mod payees;
mod payment_ids;
mod payouts;
mod postings;
mod private_nodes;
mod proxy;
mod shell;
mod text_output;
mod trade_keys;
mod wrong_answers;

use crate::shell::Shell;

fn list_code_blocks<'a>(page: &'a str, language: &'a str) -> impl Iterator<Item = &'a str> {
    page.split("```")
        .skip(1)
        .step_by(2)
        .filter_map(move |block| block.strip_prefix(language)?.strip_prefix('\n'))
}

#[test]
fn manual_runs_from_top_to_bottom() {
    run_manual(&Shell::start(1));
}

#[test]
fn manual_runs_through_a_gateway() {
    run_manual(&Shell::start(1).with_gateway());
}

fn run_manual(shell: &Shell) {
    let page = concat!(
        include_str!("../../../../docs/payments.md"),
        include_str!("../../../../docs/payouts.md"),
        include_str!("../../../../docs/statements.md"),
        include_str!("../../../../docs/trading.md"),
        include_str!("../../../../docs/wallets.md"),
    );
    shell.write_file("payroll.csv", list_code_blocks(page, "csv").next().unwrap());
    for line in list_code_blocks(page, "sh").flat_map(str::lines) {
        assert!(!shell.run_text(line.strip_prefix("mesa ").unwrap()).is_empty());
    }
    // 12.50 + 74.20 + 1,100 + 1,250.50 in, 301.50 and two fees out.
    assert_eq!(shell.read_balance("bob", "USD"), "1002135.68");
    assert_eq!(shell.read_balance("bob", "EUR"), "999040.00");
    assert_eq!(shell.read_balance("bob", "ACME"), "10003");
    assert_eq!(shell.read_balance("carol", "GOLD"), "499.875");
    assert!(shell.read_file("statement.csv").ends_with(",,closing_balance,,,,1002437.19,\n"));
    shell.assert_failure("transfer --key dave.json --to bob --amount 1", "unauthorized_key");
    shell.assert_failure("order book", "select one with --market");
}

#[test]
fn hold_pays_the_given_fee() {
    let shell = Shell::start(1);
    shell.run_text("hold place --key alice --to bob --amount 1 --asset EUR --expires-in 1h --fee 0.25");
    assert_eq!(shell.read_balance("alice", "USD"), "999999.75");
}

#[test]
fn failures_name_their_cause_and_move_no_funds() {
    let shell = Shell::start(1);
    shell.run_text("keygen trading.json");
    shell.assert_failure("keygen trading.json", "already exists");
    shell.assert_failure("transfer --key trading.json --to bob --amount 1", "has no wallet");
    shell.run_text("wallet set-trade-key --key alice --new-key trading.json");
    shell.run_text("order deposit --key alice --amount 5 --asset ACME");
    shell.run_text("order place --key trading.json --side sell --quantity 5 --price 1");
    shell.run_text("settle create deal.json --leg alice,bob,5,EUR --leg bob,alice,1000006,EUR");
    shell.run_text("settle sign deal.json --key alice --yes");
    for (arguments, expected) in [
        ("transfer --key alice --to bob --amount 0.001", "has 3 decimals"),
        ("transfer --key alice --to bob --amount -1", "expected digits"),
        ("transfer --key alice --to 99 --amount 1", "wallet 99 does not exist"),
        ("transfer --key alice --to bob --amount 1 --asset XYZ", "expected one of: USD, EUR, ACME"),
        ("transfer --key bob --to alice --amount 1000000.01 --asset EUR", "insufficient_funds"),
        ("transfer --key trading.json --to bob --amount 1", "unauthorized_key"),
        ("order withdraw --key trading.json --amount 1 --asset ACME", "unauthorized_key"),
        ("order place --key bob --side buy --quantity 1 --price 1", "mesa order deposit"),
        ("asset mint --key bob --amount 1 --asset EUR", "not_authorized"),
        ("hold place --key alice --to bob --amount 1 --expires-in 746h", "expected at most 745h"),
        ("hold void --key bob --from alice --id 0", "no live hold 0"),
        ("wallet open --key alice --new-key trading.json", "already belongs to wallet 1"),
        ("wallet link trading.json 2", "already belongs to wallet 1"),
        ("settle sign deal.json --key carol --yes", "expected wallet 1, wallet 2"),
        ("settle sign deal.json --key bob", "pass --yes"),
        ("settle submit deal.json", "missing signatures: wallet 2"),
        (&format!("balance bob --verify --chain-id {}", "0".repeat(64)), "serves chain"),
    ] {
        shell.assert_failure(arguments, expected);
    }
    shell.run_text("settle sign deal.json --key bob --yes");
    shell.assert_failure("settle submit deal.json", "insufficient_funds at index 1");
    assert_eq!([shell.read_balance("alice", "EUR"), shell.read_balance("bob", "EUR")], ["1000000.00"; 2]);
}

#[test]
fn adjacent_statements_join_without_gap_or_overlap() {
    let shell = Shell::start(1);
    let pay = |amount| {
        shell.run_json(&format!(
            "transfer --key alice --to bob --amount {amount} --asset EUR --reference @SUM(A1)"
        ))
    };
    pay(1);
    let boundary_ms = pay(20)["record"]["timestampMs"].as_i64().unwrap();
    pay(300);
    let boundary = jiff::Timestamp::from_millisecond(boundary_ms).unwrap();
    let read_balances = |period: &str| {
        let summary = shell.run_json(&format!("statement bob --asset EUR {period}"));
        [summary["opening_balance"].clone(), summary["closing_balance"].clone()]
    };
    assert_eq!(read_balances(&format!("--to {boundary}")), ["1000000.00", "1000001.00"]);
    assert_eq!(read_balances(&format!("--from {boundary}")), ["1000001.00", "1000321.00"]);
    shell.write_file("customers.csv", "name,wallet\nBob,2\nAlice,1\nBob again,2\n");
    let export = shell.run_json(&format!("balances customers.csv --asset EUR --at {boundary}"));
    assert_eq!(
        [&export["rows"][0]["balance"], &export["totals"][0]["balance"]],
        ["1000001.00", "2000000.00"]
    );
    shell.assert_failure("balances --at 2999-01-01", "no finalized block has reached");
    shell.write_file("customers.csv", "2\n99\n");
    shell.assert_failure("balances customers.csv", "wallet 99 does not exist");
    assert_eq!(read_balances("--to 2001-01-01"), ["1000000.00"; 2]);
    assert_eq!(read_balances("--from 2999-01-01"), ["1000321.00"; 2]);
    assert!(shell.run_text("statement bob --asset EUR").contains(",transfer,1,'@SUM(A1),20.00,1000021.00,"));
    shell.run_text("transfer --key alice --to bob --amount 0.5 --asset EUR --reference 007");
    shell.run_text("statement bob --asset EUR --out excel.csv --decimal-comma");
    let text = shell.read_file("excel.csv");
    assert!(
        text.starts_with("\u{feff}time;") && text.contains(";transfer;1;'007;0,50;1000321,50;"),
        "{text}"
    );
    shell.run_text("statement bob --asset EUR --out plain.csv --plain");
    assert_eq!(shell.read_file("plain.csv"), shell.run_text("statement bob --asset EUR"));
    let summary = shell.run_json("statement alice --asset EUR");
    let get_cells = |row: &serde_json::Value, names: &[&str]| {
        names.iter().map(|name| row[name].as_str().unwrap_or_default()).collect::<Vec<_>>().join(" ")
    };
    let rows = summary["rows"].as_array().unwrap().iter();
    assert_eq!(
        rows.map(|row| get_cells(row, &["type", "amount", "balance"])).collect::<Vec<_>>(),
        [
            "opening_balance  1000000.00",
            "transfer -1.00 999999.00",
            "transfer -20.00 999979.00",
            "transfer -300.00 999679.00",
            "transfer -0.50 999678.50",
            "closing_balance  999678.50"
        ]
    );
    let totals = get_cells(&summary, &["opening_balance", "credits", "debits", "closing_balance"]);
    assert_eq!((totals.as_str(), &summary["row_count"]), ("1000000.00 0.00 321.50 999678.50", &4.into()));
    shell.assert_failure("statement bob --asset EUR --opening-balance 5", "history is inconsistent");
    shell.assert_failure("statement bob --from 01/02/2027", "expected a date such as");
}

#[test]
fn quotes_are_kept_skipped_and_suspended() {
    let shell = Shell::start(1);
    shell.run_text("order deposit --key bob --amount 5 --asset ACME");
    shell.run_text("order place --key bob --side sell --quantity 5 --price 20");
    // Nothing remains for fees after this deposit and five more transactions.
    shell.run_text("order deposit --key alice --amount 999999.94 --asset USD");
    let list_orders = || shell.run_json("order list alice")["value"]["orders"].take();
    shell.run_text("order replace --key alice --bid 1@10 --bid 1@11");
    let first_order = list_orders()[0].take();
    shell.assert_failure("order replace --key alice --bid 1@20 --bid 1@10", "skipped with would_cross");
    assert_eq!(list_orders(), serde_json::json!([first_order]));
    shell.run_text("order schedule-cancel --key alice --after 0s");
    shell.assert_failure("order replace --key alice --bid 1@10", "skipped with seat_suspended");
    shell.assert_failure("order place --key alice --side buy --quantity 1 --price 10", "seat_suspended");
    assert_eq!(shell.read_balance("alice", "USD"), "0.00");
    shell.run_text("order withdraw --key alice --amount 999999.94 --asset USD");
    assert_eq!(shell.run_json("statement alice")["closing_balance"], "999999.94");
}
