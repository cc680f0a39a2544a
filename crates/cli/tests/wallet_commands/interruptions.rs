//! An interrupted payment reaches a definite end, and equal payments stay distinct.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use serde_json::Value;

use crate::proxy::{Faults, Proxy};
use crate::shell::Shell;

const TRANSFER: &str = "transfer --key alice --to bob --amount 5 --asset EUR";

/// Kills a transfer whose submission is lost, and returns its transaction id.
fn interrupt_transfer(shell: &Shell) -> String {
    let proxy = Proxy::start(&shell.cluster.list_rpc_addresses()[0], None);
    proxy.set_faults(Faults { dropped_method: Some("submitAndWait"), ..Faults::default() });
    let mut command = shell.build_command(&format!("{TRANSFER} --rpc {}", proxy.address));
    let mut child = command.stderr(Stdio::piped()).spawn().unwrap();
    let line = BufReader::new(child.stderr.take().unwrap()).lines().next().unwrap().unwrap();
    child.kill().unwrap();
    child.wait().unwrap();
    line.strip_prefix("Submitting transaction ").expect(&line).to_owned()
}

#[test]
fn interrupted_transfer_blocks_its_repetition_until_it_is_resolved() {
    let shell = Shell::start(1);
    let id = interrupt_transfer(&shell);
    shell.assert_failure(&format!("transaction {id}"), "can still apply");
    shell.assert_failure(&format!("transaction {id} --state-dir other"), "it may still apply");
    shell.assert_failure(TRANSFER, &format!("`mesa resolve {id}`"));
    shell.assert_failure(&format!("resolve {id} --key bob"), "is wallet 1, expected wallet 2");
    assert_eq!(shell.run_json("resolve --key alice")[0]["status"], "applied");
    assert_eq!(shell.run_json(&format!("resolve {id} --key alice --cancel"))[0]["status"], "applied");
    assert_eq!(shell.run_json("resolve --key alice"), Value::Array(Vec::new()));
    assert_eq!(shell.read_balance("bob", "EUR"), "1000005.00");

    let id = interrupt_transfer(&shell);
    assert!(shell.run_text("resolve --key alice --cancel").contains(&format!("{id} will never apply")));
    let id = interrupt_transfer(&shell);
    shell.run_text("transfer --key alice --to carol --amount 1");
    shell.assert_failure(&format!("transaction {id}"), "will never apply: superseded");
    assert_eq!(shell.run_json(&format!("resolve {id} --key alice"))[0]["status"], "superseded");
    shell.run_text(TRANSFER);
    assert_eq!(shell.read_balance("bob", "EUR"), "1000010.00");

    shell.write_file("file", "");
    shell.assert_failure(&format!("{TRANSFER} --state-dir file"), "set --state-dir");
    assert_eq!(shell.read_balance("bob", "EUR"), "1000010.00");
}

#[test]
fn lookup_without_a_quorum_does_not_report_an_absence() {
    let mut shell = Shell::start(4);
    let id = interrupt_transfer(&shell);
    (2..4).for_each(|index| shell.cluster.kill_validator(index).unwrap());
    let rpc = &shell.cluster.list_rpc_addresses()[0];
    shell.assert_failure(
        &format!("transaction {id} --rpc {rpc}"),
        &format!("the status of transaction {id} is unknown"),
    );
}

#[test]
fn each_successful_one_of_concurrent_equal_transfers_pays() {
    let shell = Shell::start(1);
    let mut success_count = 0;
    for _ in 0..10 {
        let start_transfer =
            |_| shell.build_command(TRANSFER).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap();
        success_count += [0; 3]
            .map(start_transfer)
            .iter_mut()
            .filter_map(|child| child.wait().unwrap().success().then_some(()))
            .count();
    }
    assert!(success_count >= 10);
    assert_eq!(shell.read_balance("bob", "EUR"), format!("{}.00", 1_000_000 + 5 * success_count));
}
