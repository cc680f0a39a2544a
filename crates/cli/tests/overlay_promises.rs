//! Runs the promise checker against an overlay.

use std::collections::HashSet;
use std::process::Command;

use mesa_checker::history::{Entry, read_history};
use mesa_testnet::{LocalCluster, TestNetwork, parse_tuning};

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");
const RUNNING_COUNT: usize = 4;
const ADDRESS_COUNT: usize = 160;

/// Four of 65 validators have nearly all stake. Their repeated addresses stand for those of a large network.
#[test]
fn the_audit_of_an_overlay_reads_every_validator_and_runs_quorum_rounds_on_16() {
    let mut stakes = vec![1; 65];
    stakes[..RUNNING_COUNT].fill(1_000_000);
    let tuning = parse_tuning(&["core_count=1".to_owned()]).unwrap();
    let mut cluster =
        LocalCluster::create(PROGRAM, TestNetwork { stakes, tuning, ..TestNetwork::new_local(65) }).unwrap();
    (0..RUNNING_COUNT).for_each(|index| cluster.restart_validator(index).unwrap());
    let addresses: Vec<_> =
        (0..ADDRESS_COUNT).map(|index| cluster.get_rpc_address(index % RUNNING_COUNT).to_string()).collect();
    let history_path = cluster.get_directory().get_path().join("history.jsonl.gz");
    let output = Command::new(PROGRAM)
        .args(["check-promises", "--seconds", "1", "--wallets", "4", "--rpc", &addresses.join(",")])
        .arg("--operator-key")
        .arg(cluster.get_directory().get_wallet_path("operator"))
        .arg("--history")
        .arg(&history_path)
        .output()
        .unwrap();
    assert!(output.status.success(), "{output:?}");

    let entries = read_history(&history_path).unwrap().1.map(Result::unwrap);
    let (mut audited_validators, mut quorum_validators) = (HashSet::new(), HashSet::new());
    for entry in entries.skip_while(|entry| !matches!(entry, Entry::AuditStarted { .. })) {
        if let Entry::Call { validator, params, .. } = entry
            && params["commitment"] == "finalized"
        {
            audited_validators.insert(validator);
            quorum_validators.extend(params["minContextSlot"].is_null().then_some(validator));
        }
    }
    assert_eq!((audited_validators.len(), quorum_validators.len()), (ADDRESS_COUNT, 16));
}
