//! What the payouts and queues of earlier releases have paid is not paid again. `fixtures/create-d772463a` has written
//! their files with release 0.5.0.

use std::process::Output;

use serde_json::{Value, json};
use sqlx::{AnyConnection, AssertSqlSafe, Connection};
use tokio::runtime::Runtime;

use crate::released_network::{Fixture, Nodes};

const NODES: Nodes = [("validator-0", 0), ("validator-1", 1), ("gateway", 6)];

fn start_upgraded_network() -> Fixture {
    let mut fixture = Fixture::unpack_network("d772463a", "network", NODES);
    fixture.activate_latest_rules(NODES);
    fixture
}

fn run_mesa(fixture: &Fixture, wallet: &str, arguments: &str) -> Output {
    let mut command = std::process::Command::new(crate::support::PROGRAM);
    command.args(arguments.split(' ')).args(["--output", "json", "--trust-node", "--allow-wallet-ids"]);
    command.env("MESA_KEY", format!("wallets/{wallet}.json")).env("MESA_STATE_DIR", "state");
    command.env("MESA_RPC", format!("127.0.0.1:{}", fixture.ports.base_port));
    command.current_dir(fixture.get_path("")).output().unwrap()
}

#[track_caller]
fn run_json(fixture: &Fixture, wallet: &str, arguments: &str, expected_status: i32) -> Value {
    let Output { status, stdout, stderr } = run_mesa(fixture, wallet, arguments);
    assert_eq!(status.code(), Some(expected_status), "{arguments}: {}", String::from_utf8_lossy(&stderr));
    serde_json::from_slice(&stdout).unwrap()
}

#[track_caller]
fn assert_failure(fixture: &Fixture, wallet: &str, arguments: &str, expected: &str) {
    let Output { status, stderr, .. } = run_mesa(fixture, wallet, arguments);
    let message = String::from_utf8_lossy(&stderr);
    assert!(status.code() == Some(1) && message.contains(expected), "{arguments}: {message}");
}

fn read_balance(fixture: &Fixture, wallet: &str) -> Value {
    run_json(fixture, wallet, "balance --asset EUR", 0)["accounts"][0]["balance"].take()
}

/// Returns the result of the last of `statements`, whose rows have one column of text.
fn run_sql(url: &str, statements: &[&str]) -> Vec<String> {
    sqlx::any::install_default_drivers();
    Runtime::new().unwrap().block_on(async {
        let (mut connection, mut rows) = (AnyConnection::connect(url).await.unwrap(), Vec::new());
        for statement in statements {
            rows = sqlx::raw_sql(AssertSqlSafe(*statement)).fetch_all(&mut connection).await.unwrap();
        }
        rows.iter().filter_map(|row| sqlx::Row::try_get(row, 0).ok()).collect()
    })
}

#[test]
fn payouts_of_release_0_5_0_continue_without_paying_a_row_again() {
    let fixture = start_upgraded_network();
    let pay = |arguments: &str, status| {
        let summary = run_json(&fixture, "carol", &format!("payout {arguments}"), status);
        json!([summary["paid"], summary["already_paid"]])
    };
    let february = "february.csv --id february --expect-total 224";
    // Neither another machine nor a transfer can know what the journals have.
    assert_failure(
        &fixture,
        "carol",
        &format!("payout {february} --state-dir other"),
        "`mesa migrate --finish`",
    );
    let suppliers = "suppliers.csv --id suppliers --expect-total 24 --state-dir other";
    assert_failure(&fixture, "carol", &format!("payout {suppliers}"), "`mesa migrate --finish`");
    assert_failure(
        &fixture,
        "carol",
        "transfer --to 2 --amount 32 --asset EUR",
        "payout february of an earlier release",
    );
    assert_failure(&fixture, "carol", &format!("payout {february} --dry-run"), "run `mesa migrate` first");

    let text = std::fs::read_to_string(fixture.get_path("february.csv")).unwrap();
    std::fs::write(fixture.get_path("edited.csv"), text.replace("128,EUR,wage", "128,EUR,salary")).unwrap();
    assert_failure(&fixture, "carol", "payout edited.csv --id february --expect-total 224", "no longer has");
    assert_eq!(pay(&format!("{february} --state-dir other"), 0), json!([2, 1]));
    assert_eq!(pay(february, 3), json!([0, 3]));
    assert_failure(
        &fixture,
        "carol",
        "payout edited.csv --id february --expect-total 224 --amend",
        "cannot be amended",
    );
    assert_eq!(pay(suppliers, 3), json!([0, 2]));

    let report = run_json(&fixture, "carol", "migrate --finish", 0);
    let mut names = report["payouts"].as_array().unwrap().iter().map(|payout| payout["id"].as_str().unwrap());
    let january_name = names.find(|name| name.ends_with("/network/january.csv")).unwrap();
    assert_failure(
        &fixture,
        "carol",
        "payout january.csv --id january --expect-total 7",
        "has paid 3 equal rows",
    );
    assert_eq!(pay(&format!("january.csv --id {january_name} --expect-total 7"), 3), json!([0, 3]));
    let transfer = "transfer --to 2 --amount 8 --asset EUR --reference rent --payment-id INV-1";
    assert_eq!(run_json(&fixture, "carol", transfer, 0)["is_repeated"], true);
    assert_eq!(read_balance(&fixture, "carol"), "999745.00");
}

#[test]
fn old_result_file_stops_a_payout_whose_journal_is_not_imported() {
    let fixture = start_upgraded_network();
    let command = "payout suppliers.csv --id suppliers --expect-total 24 --state-dir other";
    assert_failure(&fixture, "carol", command, "on every machine");
    run_json(&fixture, "carol", "migrate --finish --state-dir other", 0);
    for _ in 0..2 {
        assert_failure(&fixture, "carol", command, "on the machine that paid them");
    }
    run_json(&fixture, "carol", "migrate", 0);
    assert_eq!(run_json(&fixture, "carol", command, 3)["already_paid"], 2);
}

#[test]
fn evicted_log_needs_the_marker_among_its_evicted_records() {
    let fixture = start_upgraded_network();
    let transfer = "transfer --to 2 --amount 1 --payment-id new";
    for command in ["migrate", "payment log --records 0"] {
        run_json(&fixture, "carol", command, 0);
    }
    assert_failure(&fixture, "carol", transfer, "`mesa migrate --finish`");
    for command in ["migrate --finish", "payment log --records 0", transfer] {
        run_json(&fixture, "carol", command, 0);
    }
}

/// The transfer stands in for a payout of release 0.5.0, which sends its rows without ids.
#[test]
#[should_panic(expected = "the row is paid twice")]
fn known_issue_old_payout_after_the_migration_is_paid_again() {
    let fixture = start_upgraded_network();
    run_json(&fixture, "carol", "migrate --finish", 0);
    run_json(&fixture, "carol", "transfer --to 2 --amount 3 --asset EUR --reference march", 0);
    std::fs::write(fixture.get_path("march.csv"), "wallet,amount,asset,reference\n2,3,EUR,march\n").unwrap();
    let output =
        run_mesa(&fixture, "carol", "payout march.csv --id march --expect-total 3 --state-dir other");
    assert!(!output.status.success(), "the row is paid twice");
}

#[test]
#[should_panic(expected = "the rows are paid twice")]
fn known_issue_payout_whose_journal_was_omitted_is_paid_again() {
    let fixture = start_upgraded_network();
    run_json(&fixture, "carol", "migrate --finish --state-dir other", 0);
    std::fs::remove_file(fixture.get_path("suppliers.result.csv")).unwrap();
    let output = run_mesa(
        &fixture,
        "carol",
        "payout suppliers.csv --id suppliers --expect-total 24 --state-dir other",
    );
    assert!(!output.status.success(), "the rows are paid twice");
}

/// The first release kept the journal beside the file. This one has the transactions of a later release's journal.
#[test]
fn journal_of_version_1_is_imported_without_its_torn_last_line() {
    let fixture = start_upgraded_network();
    let chain_id = run_json(&fixture, "carol", "status", 0)["chainId"].take();
    let paths =
        std::fs::read_dir(fixture.get_path(&format!("state/{}", chain_id.as_str().unwrap()))).unwrap();
    let mut texts = paths.map(|entry| std::fs::read_to_string(entry.unwrap().path()).unwrap());
    let text = texts.find(|text| text.contains(r#""payout_id":"february""#)).unwrap();
    let mut records = text.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let entry = records.find(|record| record["signed"].is_array()).unwrap()["signed"][0].take();
    let header = json!({"header": {"version": 1, "chain_id": chain_id, "payer": 3}});
    let signed = json!({"signed": {"row": entry["row"], "transaction": entry["transaction"]}});
    let path = fixture.get_path("february.csv.journal");
    std::fs::write(&path, format!("{header}\n{signed}\n{{\"ended\":{{\"ro")).unwrap();

    let command = "payout february.csv --expect-total 224 --state-dir other";
    assert_failure(&fixture, "bob", command, "its payer is not wallet 2");
    let lock = std::fs::File::open(&path).unwrap();
    lock.lock().unwrap();
    assert_failure(&fixture, "carol", command, "its payout is running");
    drop(lock);
    assert_eq!(run_json(&fixture, "carol", command, 0)["already_paid"], 1);
    let marker = json!({"imported": chain_id});
    assert_eq!(std::fs::read_to_string(&path).unwrap(), format!("{header}\n{signed}\n{marker}\n"));
    assert_eq!(read_balance(&fixture, "carol"), "999745.00");
}

/// `.ci/with-postgres` sets the variable. Without it, only the SQLite stores are imported.
#[test]
fn queue_stores_of_release_0_5_0_stop_and_pay_no_id_again() {
    let fixture = start_upgraded_network();
    let format_sqlite_url = |name: &str| format!("sqlite:{}", fixture.get_path(name).display());
    let mut stores = Vec::from(
        ["rust", "python"].map(|name| (name, format!("{name}.db"), format_sqlite_url(&format!("{name}.db")))),
    );
    if let Ok(url) = std::env::var("MESA_TEST_POSTGRES_URL") {
        let url = format!("{url}/postgres");
        run_sql(&url, &[&std::fs::read_to_string(fixture.get_path("postgres.sql")).unwrap()]);
        stores.push(("postgres", url.clone(), url));
    }
    let format_transfer =
        |id: &str, cents| format!("transfer --to 2 --asset EUR --amount 0.0{cents} --payment-id {id}");
    assert_failure(&fixture, "alice", &format_transfer("rust-transfer", 1), "`mesa migrate --finish`");
    assert_failure(&fixture, "bob", "migrate --queue rust.db", "it belongs to wallet 1");
    assert_failure(&fixture, "alice", "migrate --queue missing.db --finish", "cannot import");

    // Release 0.4.0 cleared the encoding of an ended transaction, and had no checkpoint. A restored store has stopped.
    run_sql(
        &stores[0].2,
        &["UPDATE mesa_transactions SET encoding = NULL WHERE revision > 0; \
                             DELETE FROM mesa_transactions WHERE transaction_id = 'checkpoint'"],
    );
    run_sql(
        &stores[1].2,
        &["UPDATE mesa_transactions SET recovery_status = 'abcd' WHERE transaction_id = 'checkpoint'"],
    );
    assert_failure(&fixture, "alice", "migrate --queue python.db", "--paid-ids");
    std::fs::write(fixture.get_path("paid.txt"), "forgotten\r\n").unwrap();
    for (name, store, url) in &stores {
        let report = run_json(&fixture, "alice", &format!("migrate --queue {store} --paid-ids paid.txt"), 0)
            ["queues"][0]
            .take();
        let expected = if *name == "python" { json!([3, 1, ["python-open"]]) } else { json!([4, 1, []]) };
        assert_eq!(json!([report["paid"], report["cancelled"], report["unpaid_ids"]]), expected, "{name}");
        // These conditions are those of a worker's start, its lease and its renewal.
        let condition = "version = 1 OR length(chain_id) = 64 OR length(lease_token) IN (0, 32)";
        assert!(run_sql(url, &[&format!("SELECT chain_id FROM mesa_queue WHERE {condition}")]).is_empty());
        assert_eq!(run_sql(url, &["SELECT payment_id FROM mesa_payments"]).len(), 4);
    }
    assert_failure(&fixture, "alice", &format_transfer("python-open", 4), "`mesa migrate --finish`");
    assert_eq!(
        run_json(&fixture, "alice", "migrate --queue rust.db --finish", 0)["queues"][0]["is_repeated"],
        true
    );
    for (name, ..) in &stores {
        for (id, cents) in
            [(format!("{name}-transfer"), 1), (format!("{name}-open"), 4), ("forgotten".into(), 9)]
        {
            assert_eq!(
                run_json(&fixture, "alice", &format_transfer(&id, cents), 0)["is_repeated"],
                id != "python-open"
            );
        }
        assert_failure(&fixture, "alice", &format_transfer(&format!("{name}-settlement"), 2), "other terms");
        assert_failure(&fixture, "alice", &format_transfer(&format!("{name}-failed"), 1), "is cancelled");
    }
    assert_eq!(read_balance(&fixture, "alice"), "999999.79");
    // Bob has used no wallet nonce. Release 0.5.0 may have used the operator's, even after the activation.
    run_json(&fixture, "operator", "transfer --to 3 --amount 1", 0);
    let transfer = "transfer --to 3 --amount 1 --payment-id first";
    assert_failure(&fixture, "operator", transfer, "`mesa migrate --finish`");
    assert_failure(&fixture, "operator", "payment status first", "`mesa migrate --finish`");
    run_json(&fixture, "bob", transfer, 0);
}
