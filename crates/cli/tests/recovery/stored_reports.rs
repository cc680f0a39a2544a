//! A report that `mesa resolve` has stored for another party counts after a recovery only if the archive proves it.

use std::process::Command;

use serde_json::{Value, json};

use crate::successor_clients::{SealedArchive, start_validator, write_early_successor};
use crate::support::PROGRAM;

#[test]
fn stored_report_of_a_lost_transaction_is_not_reported_as_applied() {
    let mut first = start_validator();
    let (directory, rpc_address) =
        (first.cluster.get_directory().get_path().to_owned(), first.cluster.get_rpc_address(0));
    let build_command = |arguments: &str| {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).current_dir(&directory);
        command.envs([("MESA_RPC", &*rpc_address), ("MESA_STATE_DIR", "state")]);
        command
    };
    let resolve_as_sponsor = || {
        let transfer = "transfer --key wallets/alice.json --sponsor wallets/carol.json --to 2 --amount 1";
        let (_, closed_pipe) = std::io::pipe().unwrap();
        let output = build_command(transfer).stdout(closed_pipe).output().unwrap();
        let message = String::from_utf8(output.stderr).unwrap();
        let id = message.split_once("Submitting transaction ").expect(&message).1[..64].to_owned();
        let output = build_command(&format!("resolve {id} --key wallets/carol.json")).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        id
    };
    let kept_id = resolve_as_sponsor();
    let successor_directory = write_early_successor(&mut first, "second");
    let lost_id = resolve_as_sponsor();
    first.cluster.kill_all().unwrap();
    let _second = first.start_successor("second");
    let archive = SealedArchive::start(&successor_directory, &successor_directory, &[]).unwrap();

    let mut command = build_command("resolve --key wallets/alice.json --output json");
    let output = command.env("MESA_OLD_ARCHIVE", &archive.address).output().unwrap();
    let reports: Vec<Value> = serde_json::from_slice(&output.stdout).unwrap();
    let [report] = &reports[..] else { panic!("expected one report: {output:?}") };
    assert_eq!([&report["id"], &report["status"]], [&*kept_id, "applied"]);
    assert_ne!(report["earlier_chain_id"], json!(null));
    let expected = format!("transaction {lost_id} applied before the recovery, which may have lost it");
    assert!(
        !output.status.success() && String::from_utf8_lossy(&output.stderr).contains(&expected),
        "{output:?}"
    );
}
