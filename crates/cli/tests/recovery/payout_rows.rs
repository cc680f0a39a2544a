//! `mesa resolve` compares a transfer of an ended chain with the payout rows that the successor has.

use std::path::Path;
use std::process::Command;

use serde_json::Value;

use crate::successor_clients::{SealedArchive, start_validator, write_early_successor};
use crate::support::PROGRAM;

fn build_wallet_command(directory: &Path, rpc_address: &str, arguments: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(arguments.split(' ')).current_dir(directory).env("MESA_ALLOW_WALLET_IDS", "true");
    command.args(crate::control_total::list_total_options(directory, arguments));
    command.envs([("MESA_RPC", rpc_address), ("MESA_STATE_DIR", "state"), ("MESA_KEY", "dave.json")]);
    command
}

fn run_command(command: &mut Command) -> String {
    let output = command.output().unwrap();
    assert!(output.status.success(), "{output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn refused_transfer_names_a_payout_of_the_successor_but_not_a_lost_row() {
    let mut first = start_validator();
    let (directory, rpc_address) =
        (first.cluster.get_directory().get_path().to_owned(), first.cluster.get_rpc_address(0));
    let build_command = |arguments: &str| build_wallet_command(&directory, &rpc_address, arguments);
    run_command(&mut build_command("keygen dave.json"));
    run_command(&mut build_command("wallet open --key wallets/alice.json --new-key dave.json"));
    let [lost_id, paid_id] = ["LOST", "PAID"].map(|reference| {
        let rows = format!("wallet,amount,asset,reference\n2,5,USD,{reference}\n");
        std::fs::write(directory.join(format!("{reference}.csv")), rows).unwrap();
        let transfer = format!("transfer --to 2 --amount 5 --reference {reference} --output json");
        let report: Value =
            serde_json::from_slice(&build_command(&transfer).output().unwrap().stdout).unwrap();
        assert_eq!(report["status"], "refused");
        report["id"].as_str().unwrap().to_owned()
    });
    run_command(&mut build_command("transfer --key wallets/alice.json --to dave.json --amount 20"));
    let successor_directory = write_early_successor(&mut first, "second");
    run_command(&mut build_command("transfer --to 3 --amount 1 --state-dir other"));
    run_command(&mut build_command("payout LOST.csv"));
    first.cluster.kill_all().unwrap();
    let _second = first.start_successor("second");
    let archive = SealedArchive::start(&successor_directory, &successor_directory, &[]).unwrap();
    let build_successor_command = |arguments: &str| {
        let mut command = build_command(arguments);
        command.env("MESA_OLD_ARCHIVE", &archive.address);
        command
    };

    run_command(&mut build_successor_command("payout PAID.csv --id wages --trust-old-archive"));
    let output = build_successor_command(&format!("resolve {paid_id} --cancel")).output().unwrap();
    let expected = "do not pay again, and go by the result of payout wages";
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(expected),
        "{output:?}"
    );
    let text = run_command(&mut build_successor_command(&format!("resolve {lost_id} --cancel")));
    assert!(text.contains("ended without it"), "{text}");
}

#[test]
#[should_panic(expected = "the rerun of an earlier payout counts as a repetition")]
fn known_issue_rerun_of_a_lost_row_hides_a_later_transfer() {
    let mut first = start_validator();
    let (directory, rpc_address) =
        (first.cluster.get_directory().get_path().to_owned(), first.cluster.get_rpc_address(0));
    let build_command = |arguments: &str| build_wallet_command(&directory, &rpc_address, arguments);
    run_command(&mut build_command("keygen dave.json"));
    run_command(&mut build_command("wallet open --key wallets/alice.json --new-key dave.json"));
    run_command(&mut build_command("transfer --key wallets/alice.json --to dave.json --amount 7"));
    let successor_directory = write_early_successor(&mut first, "second");
    std::fs::write(directory.join("rows.csv"), "wallet,amount,asset,reference\n2,5,USD,A\n").unwrap();
    run_command(&mut build_command("payout rows.csv"));
    // This leaves no balance for a fee.
    run_command(&mut build_command("transfer --to 3 --amount 1.98"));
    let output = build_command("transfer --to 2 --amount 5 --reference A --output json").output().unwrap();
    let report: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(report["status"], "refused");
    first.cluster.kill_all().unwrap();
    let _second = first.start_successor("second");
    let archive = SealedArchive::start(&successor_directory, &successor_directory, &[]).unwrap();

    run_command(
        build_command("payout rows.csv --trust-old-archive").env("MESA_OLD_ARCHIVE", &archive.address),
    );
    let resolve = format!("resolve {}", report["id"].as_str().unwrap());
    let output = build_command(&resolve).env("MESA_OLD_ARCHIVE", &archive.address).output().unwrap();
    assert!(
        !String::from_utf8_lossy(&output.stderr).contains("go by the result of payout"),
        "the rerun of an earlier payout counts as a repetition"
    );
    assert!(String::from_utf8_lossy(&output.stdout).contains("ended without it"), "{output:?}");
}
