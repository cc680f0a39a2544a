//! Runs the promise checker against validator processes under seeded faults.

use std::process::{Command, Output};

use serde_json::Value;

fn run_checker(history: &std::path::Path, arguments: &str) -> Output {
    let mut command = Command::new(env!("CARGO_BIN_EXE_mesa"));
    command.args(["check-promises", "--output", "json", "--history"]).arg(history);
    command.args(arguments.split_whitespace()).output().unwrap()
}

fn assert_promises_hold(faults: &str) {
    let directory = tempfile::tempdir().unwrap();
    let history = directory.path().join("history.jsonl.gz");
    let settings = "--local 4 --seed 7 --seconds 0 --max-fault-ms 1200 --wallets 6 --read-interval-ms 20";
    let output = run_checker(&history, &format!("{settings} --tuning core_count=2 --faults {faults}"));
    let (stdout, stderr) = (String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    let report: Value = serde_json::from_str(&stdout).unwrap();
    assert_eq!(report["passed"], true);
    assert_ne!(report["errors_by_name"]["transport"], 0, "no client noticed a fault");
    assert_eq!(run_checker(&history, "").stdout, output.stdout, "the offline report differs");
}

#[test]
fn promises_hold_under_kills_pauses_and_a_lost_disk() {
    assert_promises_hold("kill,kill-all,pause,wipe");
}

#[test]
fn promises_hold_through_gateways_under_faults_of_both_kinds_of_node() {
    assert_promises_hold("kill,pause,kill-gateway,pause-gateway,wipe-gateway,partition-gateway --gateways 2");
}

#[cfg(feature = "fault-injection")]
#[test]
fn promises_hold_under_shared_bugs_and_byzantine_validators() {
    assert_promises_hold(
        "stall-minority,scheduler-race,program-bug,forged-signature,equivocate,wrong-hash,false-veto",
    );
}

/// One round takes about 2 s.
#[cfg(feature = "fault-injection")]
#[test]
fn a_run_with_a_forged_signature_may_outlast_its_first_round_of_faults() {
    let directory = tempfile::tempdir().unwrap();
    let arguments = "--local 1 --seconds 5 --max-fault-ms 100 --wallets 6 --faults forged-signature";
    let output = run_checker(&directory.path().join("history.jsonl.gz"), arguments);
    assert!(output.status.success(), "{output:?}");
}

/// The control: without the auditor's gate, a shared bug is finalized, and the checker must say so.
#[cfg(feature = "fault-injection")]
#[test]
fn a_finalized_wrong_receipt_is_reported() {
    use mesa_testnet::{LocalCluster, TestNetwork};
    use mesa_validator::admin::AdminRequest;

    let mut cluster = LocalCluster::start(env!("CARGO_BIN_EXE_mesa"), TestNetwork::new_local(1)).unwrap();
    let slot = cluster.fetch_status(0).unwrap().node.current_slot;
    for kind in ["remove-gate", "wrong-receipt"] {
        let request =
            AdminRequest::InjectFault { kind: kind.into(), slot, repeat_interval_transactions: Some(1) };
        cluster.send_admin_request(0, &request).unwrap();
    }
    let (directory, address) = (cluster.get_directory(), cluster.get_rpc_address(0));
    let key_path = directory.get_wallet_path("operator");
    let arguments = format!("--rpc {address} --operator-key {} --seconds 0", key_path.display());
    let output = run_checker(&directory.get_path().join("history.jsonl.gz"), &arguments);
    cluster.check_processes().unwrap();
    assert!(!output.status.success());
    let report: Value = serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{output:?}"));
    let checks = report["checks"].as_array().unwrap();
    let failed_checks: Vec<_> =
        checks.iter().filter(|check| check["violation_count"] != 0).map(|check| &check["name"]).collect();
    assert_eq!(failed_checks, ["serial_execution"]);
}

#[test]
fn an_existing_history_is_not_overwritten() {
    let history = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(history.path(), "evidence").unwrap();
    let output = run_checker(history.path(), "--local 1");
    assert!(String::from_utf8_lossy(&output.stderr).contains("cannot create"), "{output:?}");
    assert_eq!(std::fs::read(history.path()).unwrap(), b"evidence");
}
