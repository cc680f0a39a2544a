//! `mesa payout` pays each row once.

mod checks;
mod duplicates;
mod holds;
mod later_payments;
mod model;
mod omissions;
pub mod other_payers;
mod payment_ids;
mod reservations;

use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use mesa_api::encoding::Base64;
use mesa_types::{AccountId, Envelope, Instruction, Leg, Slot, TransactionBody, WalletId};
use serde_json::json;

use crate::interruptions::interrupt_command;
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

fn write_list(shell: &Shell, name: &str, rows: &[&str]) {
    shell.write_file(name, format!("wallet,amount,asset,reference\n{}\n", rows.join("\n")));
}

/// Returns the chain's part of the state directory `state`.
fn get_state_path(shell: &Shell, state: &str) -> PathBuf {
    let chain_id = shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    shell.directory.path().join(format!("{state}/{chain_id}"))
}

fn count_journaled_batches(shell: &Shell, state: &str) -> usize {
    let count_batches = |entry: std::fs::DirEntry| match std::fs::read_to_string(entry.path()) {
        Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
        text => {
            let text = text.unwrap_or_default();
            let lines = text.split_inclusive('\n');
            Some(lines.filter(|line| line.starts_with("{\"signed\"") && line.ends_with('\n')).count())
        }
    };
    // A running payout renames its journal, which would otherwise be missing from the count.
    loop {
        let entries = std::fs::read_dir(get_state_path(shell, state));
        if let Some(count) = entries.into_iter().flatten().flatten().map(count_batches).sum() {
            return count;
        }
    }
}

/// Kills a payout of alice that has journaled a batch, before or after its first row applies.
fn interrupt_payout(shell: &Shell, arguments: &str, applies_first_row: bool) {
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    let dropped_method = Some(if applies_first_row { "getReceiptProof" } else { "submitAndWait" });
    proxy.set_faults(Faults { dropped_method, ..Faults::default() });
    let read_progress = || {
        (
            count_journaled_batches(shell, "state"),
            shell.run_json("wallet show alice")["nonce"].as_u64().unwrap(),
        )
    };
    let ((batch_count, nonce), deadline) = (read_progress(), Instant::now() + Duration::from_secs(120));
    let mut child = shell
        .build_command(&format!("payout {arguments} --key alice --trust-node --rpc {}", proxy.address))
        .spawn()
        .unwrap();
    while read_progress() != (batch_count + 1, nonce + u64::from(applies_first_row)) {
        assert!(Instant::now() < deadline, "the payout made no progress");
    }
    child.kill().unwrap();
    child.wait().unwrap();
}

#[test]
fn payout_pays_each_row_once_through_kills_and_a_failover() {
    const ROW_COUNT: usize = 9000;
    let mut shell = Shell::start(4);
    let rows: String = (0..ROW_COUNT).map(|index| format!("2,0.01,EUR,row {index}\n")).collect();
    shell.write_file("pay.csv", format!("wallet,amount,asset,reference\n{rows}"));
    for kill_count in 0..3 {
        let (initial_count, deadline) =
            (count_journaled_batches(&shell, "state"), Instant::now() + Duration::from_secs(120));
        let mut child = shell
            .build_command("payout pay.csv --key alice")
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .spawn()
            .unwrap();
        // Kills the command once it has journaled another batch, which may or may not have been sent.
        while count_journaled_batches(&shell, "state") == initial_count && child.try_wait().unwrap().is_none()
        {
            assert!(Instant::now() < deadline, "the payout made no progress");
            std::thread::sleep(Duration::from_millis(1 + 10 * kill_count));
        }
        child.kill().unwrap();
        child.wait().unwrap();
    }
    shell.cluster.kill_validator(0).unwrap();
    let summary = shell.run_json("payout pay.csv --key alice");
    assert_eq!(
        summary["paid"].as_u64().unwrap() + summary["already_paid"].as_u64().unwrap(),
        ROW_COUNT as u64
    );
    assert_eq!(shell.read_balance("bob", "EUR"), "1000090.00");
    assert_eq!(shell.read_file("pay.result.csv").matches(",paid,").count(), ROW_COUNT);

    let statement = shell.run_json("statement bob --asset EUR");
    assert_eq!((&statement["row_count"], &statement["credits"]), (&json!(ROW_COUNT), &json!("90.00")));
    let id = statement["rows"][1]["transaction_id"].as_str().unwrap();
    assert_eq!(shell.run_json(&format!("transaction {id} --verify"))["reference"], "row 0");
}

#[test]
fn payout_recognizes_paid_rows_in_a_resaved_file_and_refuses_edits() {
    let shell = Shell::start(1);
    let pay = "payout pay.csv --key alice";
    shell.write_file("pay.csv", "wallet,amount,asset\n2,1000000.01,EUR\n");
    shell.assert_failure(pay, "has 1000000.00 EUR available, expected at least 1000000.01 EUR");
    shell.write_file("pay.csv", "wallet,amount,asset\n2,1,EUR\n99,1,EUR\n");
    shell.assert_failure(pay, "line 3: wallet 99 does not exist");
    shell.write_file("pay.csv", "wallet,amount,asset,reference\n2,1250.5,EUR,=Café\n2,1,EUR,\n2,1,EUR,\n");
    shell.assert_failure(pay, "line 4: matches line 3");
    assert_eq!(shell.run_json(&format!("{pay} --pay-again=4 --dry-run"))["totals"], json!(["1252.50 EUR"]));
    assert_eq!(shell.run_json(&format!("{pay} --pay-again=4"))["paid"], 3);
    assert!(shell.read_file("pay.result.csv").contains(",'=Café,paid,"));

    let resaved = "\u{feff}Payroll\r\nTo;Currency;Memo;Amount\r\n2;eur;;1,00\r\n2;eur;=Café;1.250,50 €\r\n2;eur;;1,00\r\n2;eur;new;7\r\n";
    shell.write_file("pay.csv", Vec::from_iter(resaved.encode_utf16().flat_map(u16::to_le_bytes)));
    let summary = shell.run_json(&format!("{pay} --expect-total 1259.50"));
    assert_eq!((&summary["paid"], &summary["already_paid"]), (&json!(1), &json!(3)));

    shell.write_file("pay.csv", resaved.replace(";7", ";8"));
    shell
        .assert_failure(&format!("{pay} --expect-total 1260.50"), "an earlier run sent 7.00 EUR to wallet 2");
    shell.write_file("pay.csv", resaved);
    shell.assert_failure(
        "payout pay.csv --key carol --expect-total 1259.50",
        "no journal of this file for wallet 3",
    );
    shell.assert_failure("payout pay.result.csv --key alice --expect-total 1259.50", "result file");
    std::fs::remove_dir_all(shell.directory.path().join("state")).unwrap();
    shell.assert_failure(&format!("{pay} --expect-total 1259.50"), "rows may be paid already");
    assert_eq!(shell.read_balance("bob", "EUR"), "1001259.50");
}

#[test]
fn payout_signs_a_row_again_once_its_journaled_transaction_is_proven_unpaid() {
    let shell = Shell::start(1);
    shell.write_file("pay.csv", "wallet,amount,asset\n2,1,EUR\n2,20,EUR\n");
    let (alice, chain_id) = (
        shell.cluster.get_directory().read_wallet("alice").unwrap(),
        shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id(),
    );
    // As if a run had died before sending: the first nonce is then taken, and the second transaction expires.
    let mut journal =
        format!("{}\n", json!({ "header": { "version": 1, "chain_id": chain_id, "payer": 1 } }));
    for (nonce, amount) in [(0, 100), (1, 2000)] {
        let envelope = Envelope {
            wallet: WalletId(1),
            nonce,
            expiry: Slot(4).into(),
            fee: 1,
            fee_account: AccountId(3),
        };
        let transfer = Instruction::Transfer {
            leg: Leg { from: AccountId(4), to: AccountId(7), amount },
            reference: Default::default(),
        };
        let (_, bytes) = TransactionBody::new(envelope, Default::default(), transfer)
            .encode_signed(&chain_id, |_, id| alice.key.authorize_transaction(id));
        let row = json!({ "payment": { "wallet": 2, "asset": 1, "amount": amount, "reference": "" }, "occurrence": 0 });
        journal += &format!("{}\n", json!({ "signed": { "row": row, "transaction": Base64(bytes.into()) } }));
    }
    shell.write_file("pay.csv.journal", journal);
    shell.run_text("transfer --key alice --to carol --amount 1 --asset EUR");
    assert_eq!(shell.run_json("payout pay.csv --key alice --dry-run")["unresolved"], 2);
    assert_eq!(shell.run_json("payout pay.csv --key alice")["paid"], 2);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000021.00");
    // The transfer, one noop and the two payments.
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 4);
}

#[test]
fn ledger_stops_a_paid_list_however_it_is_reached() {
    let shell = Shell::start(1);
    let list = "wallet,amount,asset,reference\n2,100,EUR,Gebühr\n2,5,EUR,007\n";
    shell.write_file("pay.csv", list);
    assert_eq!(shell.run_json("payout pay.csv --key alice")["paid"], 2);
    let directory = shell.directory.path();
    std::os::unix::fs::symlink("pay.csv", directory.join("symbolic.csv")).unwrap();
    assert_eq!(shell.run_json("payout symbolic.csv --key alice")["already_paid"], 2);

    std::fs::hard_link(directory.join("pay.csv"), directory.join("hard.csv")).unwrap();
    shell.write_file("copy.csv", list);
    shell.write_file("saved.csv", "Ref;To;Amount;Ccy\r\n7;2;5,00;eur\r\nGeb?hr;2;100,00;eur\r\n");
    shell.write_file("bare.csv", "wallet,amount,asset\n2,100,EUR\n2,5,EUR\n");
    for arguments in
        ["bare.csv", "hard.csv", "copy.csv", "copy.csv --dry-run", "saved.csv", "saved.csv --skip-paid"]
    {
        shell.assert_failure(
            &format!("payout {arguments} --key alice"),
            "already shows 2 of the 2 unpaid rows",
        );
    }
    shell.assert_failure("payout /dev/stdin --key alice", "not a regular file");
    shell.write_file("twice.csv", "wallet,amount,asset\n2,1,EUR\n2,2,EUR\n2,1,EUR\n2,2,EUR\n");
    shell.assert_failure("payout twice.csv --key alice", "may hold the list twice");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000105.00");

    shell.write_file("longer.csv", format!("{list}2,5,EUR,007\n2,100,EUR,February\n"));
    shell.assert_failure("payout longer.csv --key alice", "already shows 3 of the 4 unpaid rows");
    shell.assert_failure("payout longer.csv --key alice --skip-paid", "line 4: paid at");
    let summary = shell.run_json("payout longer.csv --key alice --skip-paid --pay-again=4");
    assert_eq!((&summary["paid"], &summary["already_paid"]), (&json!(2), &json!(2)));
    shell.assert_failure(
        "payout hard.csv --key alice --since 2999-01-01",
        "--since is after the latest block",
    );
    assert_eq!(shell.run_json("payout copy.csv --key alice --pay-again")["paid"], 2);
    shell.assert_failure("payout copy.csv --key alice --pay-again", "which this payout has already sent");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000315.00");
}

#[test]
fn concurrent_runs_of_one_list_in_different_orders_pay_it_once() {
    let shell = Shell::start(1);
    let mut rows: Vec<_> = (0..3000).map(|index| format!("2,0.01,EUR,row {index}\n")).collect();
    let names = ["first.csv", "second.csv", "third.csv"];
    for name in names {
        rows.rotate_left(1000);
        shell.write_file(name, format!("wallet,amount,asset,reference\n{}", rows.concat()));
    }
    std::thread::scope(|scope| {
        for name in names {
            let mut command = shell.build_command(&format!("payout {name} --key alice"));
            scope.spawn(move || command.output().unwrap());
        }
    });
    shell.run_text("payout first.csv --key alice --skip-paid");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000030.00");
}

#[test]
fn payout_on_another_machine_waits_for_the_reserved_nonces() {
    let shell = Shell::start(1);
    write_list(&shell, "first.csv", &["2,1,EUR,a", "2,20,EUR,b", "2,300,EUR,shared"]);
    write_list(&shell, "second.csv", &["2,300,EUR,shared"]);
    interrupt_payout(&shell, "first.csv --skip-paid", true);
    let mut command = shell.build_command("payout second.csv --key alice --skip-paid --state-dir other");
    let mut child = command.stdout(Stdio::null()).spawn().unwrap();
    // Without the reservation, the shared row would now take nonce 1, and then apply again with nonce 2.
    std::thread::sleep(Duration::from_secs(1));
    shell.run_text("payout first.csv --key alice");
    assert!(child.wait().unwrap().success());
    assert_eq!(shell.read_balance("bob", "EUR"), "1000321.00");
}

#[test]
fn interrupted_payout_is_ended_by_resolve_or_by_the_next_command() {
    let shell = Shell::start(1);
    write_list(&shell, "first.csv", &["2,1,EUR,a", "2,20,EUR,b"]);
    interrupt_payout(&shell, "first.csv", true);
    shell.assert_failure(
        "transfer --key alice --to 2 --amount 20 --asset EUR --reference b",
        "could pay twice",
    );
    assert_eq!(shell.run_json("resolve --key alice")[1]["status"], "applied");
    assert_eq!(shell.run_json("resolve --key alice"), json!([]));
    assert_eq!(shell.run_json("payout first.csv --key alice")["already_paid"], 2);

    write_list(&shell, "second.csv", &["2,300,EUR,c", "2,4000,EUR,d", "2,50000,EUR,shared"]);
    write_list(&shell, "third.csv", &["2,50000,EUR,shared"]);
    interrupt_payout(&shell, "second.csv", false);
    assert_eq!(shell.run_json("payout third.csv --key alice")["paid"], 1);
    // The first list, one noop for the whole second list, and the third list.
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 4);
    shell.assert_failure("payout second.csv --key alice", "already shows 1 of the 3 unpaid rows");
    assert_eq!(shell.run_json("payout second.csv --key alice --skip-paid")["paid"], 2);
    assert_eq!(shell.read_balance("bob", "EUR"), "1054321.00");
}

#[test]
fn cancelled_transfer_is_not_resolved_after_an_interrupted_payout_of_the_equal_row() {
    let shell = Shell::start(1);
    interrupt_command(&shell, "transfer --key alice --to bob --amount 1 --asset EUR --reference a");
    shell.run_text("wallet skip-nonce --key alice");
    write_list(&shell, "pay.csv", &["2,1,EUR,a"]);
    interrupt_payout(&shell, "pay.csv", false);
    let reports = shell.run_json("resolve --key alice");
    assert_eq!([&reports[0]["status"], &reports[1]], [&json!("applied"), &json!(null)]);
}

#[test]
fn interrupted_batch_refuses_a_transfer_of_its_row_and_is_resumed() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,a", "2,20,EUR,b", "2,300,EUR,c"]);
    interrupt_payout(&shell, "pay.csv", true);
    shell.assert_failure(
        "transfer --key alice --to 2 --amount 300 --asset EUR --reference c",
        "could pay twice",
    );
    assert_eq!(shell.run_json("payout pay.csv --key alice")["already_paid"], 3);
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 2);
    write_list(&shell, "single.csv", &["2,4,EUR,d", "2,50,EUR,e", "2,600,EUR,f"]);
    shell.run_text("payout single.csv --key alice --single-transfers");
    assert_eq!(shell.run_json("wallet show alice")["nonce"], 5);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000975.00");
}

#[test]
fn resumed_payout_keeps_its_identity_and_the_rows_that_it_pays_again() {
    let shell = Shell::start(1);
    write_list(&shell, "pay.csv", &["2,1,EUR,wage", "2,20,EUR,wage", "2,300,EUR,wage"]);
    shell.run_text("payout pay.csv --key alice");
    shell.assert_failure("payout pay.csv --key alice --pay-again", "give a new payout a new --id");
    interrupt_payout(&shell, "pay.csv --id february --pay-again", false);
    assert_eq!(shell.run_json("resolve --key alice --cancel")[1]["status"], "discarded");
    assert_eq!(shell.run_json("payout pay.csv --key alice --id february --skip-paid")["paid"], 3);

    let march = "payout pay.csv --key alice --id march";
    shell.assert_failure(&format!("{march} --pay-again=1"), "line 1, which has no row");
    shell.assert_failure(&format!("{march} --pay-again=2,4"), "line 3: paid at");
    assert_eq!(shell.run_json(&format!("{march} --pay-again=2,4 --skip-paid"))["paid"], 2);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000943.00");

    for date in ["2027-1-11", "2027-11-1"] {
        write_list(&shell, date, &[&format!("3,9,EUR,Rent {date}")]);
        assert_eq!(shell.run_json(&format!("payout {date} --key alice"))["paid"], 1);
    }
}

#[test]
fn interrupted_payout_is_not_restarted_without_its_journal() {
    let shell = Shell::start(1);
    for (name, id_option) in [("first.csv", ""), ("second.csv", "--id may")] {
        write_list(&shell, name, &["2,1,EUR,wage", "2,20,EUR,wage"]);
        let arguments = format!("{name} --pay-again {id_option}");
        interrupt_payout(&shell, &arguments, true);
        let command = format!("payout {arguments} --key alice");
        shell.assert_failure(&format!("{command} --state-dir other"), "rows may be paid already");
        for saved_text in ["line;status\n2;unresolved\n", "line,status\n2,unresolved,a note\n"] {
            shell.write_file(&name.replace(".csv", ".result.csv"), saved_text);
            shell.assert_failure(&format!("{command} --state-dir other"), "rows may be paid already");
        }
        shell.run_text(&command);
    }
    assert_eq!(shell.read_balance("bob", "EUR"), "1000042.00");
}
