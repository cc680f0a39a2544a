//! `mesa resolve` compares a transfer with the journals of payouts.

use mesa_api::encoding::Base64;
use mesa_client::SignedTransaction;
use mesa_types::{ChainId, TransactionId};
use serde_json::json;

use crate::interruptions::{interrupt_command, refuse_transfer, start_pruned_proxy};
use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const TRANSFER: &str = "transfer --key alice --to bob --amount 5 --reference INV-1";

fn read_chain_id(shell: &Shell) -> ChainId {
    shell.cluster.get_directory().read_genesis().unwrap().compute_chain_id()
}

/// Kills a payout whose first submission is lost, and returns the id of its first transaction.
pub fn interrupt_payout(shell: &Shell, arguments: &str) -> TransactionId {
    let proxy = Proxy::start(&shell.cluster.get_rpc_address(0), None);
    proxy.set_faults(Faults { dropped_method: Some("submitAndWait"), ..Faults::default() });
    let mut child = shell.build_command(&format!("{arguments} --rpc {}", proxy.address)).spawn().unwrap();
    while proxy.list_parameters("submitAndWait").is_empty() {
        assert_eq!(child.try_wait().unwrap(), None);
    }
    child.kill().unwrap();
    child.wait().unwrap();
    let bytes: Base64 =
        serde_json::from_value(proxy.list_parameters("submitAndWait")[0]["transactions"][0].take()).unwrap();
    SignedTransaction::decode(&read_chain_id(shell), bytes.0).unwrap().id
}

/// Writes `rows.csv` with `other_row_count` rows to wallet 1, and then the row that equals the transfer.
fn write_rows(shell: &Shell, other_row_count: usize) {
    let rows = String::from_iter((0..other_row_count).map(|index| format!("1,0.01,USD,A{index}\n")));
    shell.write_file("rows.csv", format!("wallet,amount,asset,reference\n{rows}2,5,USD,INV-1\n"));
}

#[test]
fn row_resolved_by_its_id_and_its_equal_transfer_are_reported_once() {
    let shell = Shell::start(1);
    interrupt_command(&shell, TRANSFER);
    shell.run_text("transfer --key alice --to carol --amount 1");
    write_rows(&shell, 0);
    let row_id = interrupt_payout(&shell, "payout rows.csv --key alice");
    assert_eq!(shell.run_json(&format!("resolve {row_id} --key alice --cancel"))[0]["status"], "superseded");
    assert_eq!(shell.run_json("resolve --key alice"), json!([]));
}

#[test]
fn damaged_payout_journal_stops_only_transfers_until_it_is_moved_away() {
    let shell = Shell::start(1);
    shell.write_file("rows.csv", "wallet,amount,asset,reference\n3,1,USD,A\n");
    shell.run_text("payout rows.csv --key alice");
    let directory = shell.directory.path().join("state").join(read_chain_id(&shell).to_string());
    let mut paths = std::fs::read_dir(directory).unwrap().map(|entry| entry.unwrap().path());
    let path = paths.find(|path| path.extension().is_some_and(|extension| extension == "ended")).unwrap();
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("\"signed\"", "\"sigmed\""))
        .unwrap();

    interrupt_command(&shell, "hold place --key alice --to bob --amount 100 --expires-in 1h");
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    interrupt_command(&shell, TRANSFER);
    shell.assert_failure("resolve --key alice", "can be moved away");
    std::fs::rename(path, shell.directory.path().join("damaged")).unwrap();
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
}

#[test]
#[should_panic(expected = "an earlier, unsent row cancels the transfer")]
fn known_issue_unsent_row_cancels_a_later_transfer() {
    let shell = Shell::start(1);
    shell.run_text("keygen dave.json");
    shell.run_text("wallet open --key alice --new-key dave.json");
    shell.run_text("transfer --key alice --to dave.json --amount 20");
    write_rows(&shell, 4);
    interrupt_payout(&shell, "payout rows.csv --key dave.json --single-transfers");
    shell.run_text("transfer --key dave.json --to carol --amount 1");
    interrupt_command(&shell, &TRANSFER.replace("alice", "dave.json"));
    let output = shell.build_command("resolve --key dave.json").output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(!message.contains("go by the result of payout"), "an earlier, unsent row cancels the transfer");
    assert_eq!(shell.read_balance("bob", "USD"), "1000005.00");
}

#[test]
#[should_panic(expected = "resolve permits a payment that the payout then makes")]
fn known_issue_resolve_ignores_an_unsigned_row() {
    let shell = Shell::start(1);
    let resolve = refuse_transfer(&shell);
    write_rows(&shell, 20);
    let payout = "payout rows.csv --key dave.json --single-transfers";
    interrupt_payout(&shell, payout);
    let text = String::from_utf8(shell.build_command(&resolve).output().unwrap().stdout).unwrap();
    shell.run_text(payout);
    assert_eq!(shell.read_balance("bob", "USD"), "1000005.00");
    assert!(!text.contains("will never apply"), "resolve permits a payment that the payout then makes");
}

/// Kills a transfer of a new wallet, which executes and fails. Then funds that wallet, and returns the transfer's id.
fn interrupt_failed_transfer(shell: &Shell) -> String {
    shell.run_text("keygen dave.json");
    shell.run_text("wallet open --key alice --new-key dave.json");
    shell.run_text("transfer --key alice --to dave.json --amount 1");
    let id = interrupt_command(shell, &TRANSFER.replace("alice", "dave.json"));
    // The state directory does not record the failure.
    let mut copy = std::process::Command::new("cp");
    assert!(copy.args(["-r", "state", "copy"]).current_dir(&shell.directory).status().unwrap().success());
    assert_eq!(shell.run_json("resolve --key dave.json --state-dir copy")[0]["status"], "failed");
    shell.run_text("transfer --key alice --to dave.json --amount 20");
    id
}

#[test]
#[should_panic(expected = "a resolved transfer blocks an equal one")]
fn known_issue_failed_transfer_that_a_payout_repeats_blocks_an_equal_one() {
    let shell = Shell::start(1);
    let (id, transfer) = (interrupt_failed_transfer(&shell), TRANSFER.replace("alice", "dave.json"));
    write_rows(&shell, 0);
    let payout = "payout rows.csv --key dave.json --id wages";
    interrupt_payout(&shell, payout);
    for _ in 0..2 {
        shell.assert_failure(&format!("resolve {id} --key dave.json"), "go by the result of payout wages");
    }
    shell.run_text(payout);

    let proxy = start_pruned_proxy(&shell);
    let output = shell.build_command(&format!("{transfer} --rpc {}", proxy.address)).output().unwrap();
    let message = String::from_utf8(output.stderr).unwrap();
    assert!(!message.contains("could pay twice"), "a resolved transfer blocks an equal one");
}

#[test]
#[should_panic(expected = "resolve permits a payment that the payout has made")]
fn known_issue_resolve_of_a_failed_transfer_ignores_a_complete_payout() {
    let shell = Shell::start(1);
    let id = interrupt_failed_transfer(&shell);
    write_rows(&shell, 0);
    shell.run_text("payout rows.csv --key dave.json");
    assert_eq!(shell.read_balance("bob", "USD"), "1000005.00");
    let output = shell.build_command(&format!("resolve {id} --key dave.json --cancel")).output().unwrap();
    let text = String::from_utf8(output.stdout).unwrap();
    assert!(!text.contains("will never apply"), "resolve permits a payment that the payout has made");
}

#[test]
#[should_panic(expected = "resolve permits one payment twice")]
fn known_issue_cancelled_row_and_its_refused_transfer_are_both_reported() {
    let shell = Shell::start(1);
    let resolve = refuse_transfer(&shell);
    write_rows(&shell, 0);
    interrupt_payout(&shell, "payout rows.csv --key dave.json");
    assert!(shell.run_text("resolve --key dave.json --cancel").contains("will never apply"));
    let text = String::from_utf8(shell.build_command(&resolve).output().unwrap().stdout).unwrap();
    assert!(!text.contains("will never apply"), "resolve permits one payment twice");
}
