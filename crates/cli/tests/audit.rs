//! Runs `mesa audit` against validator processes.

#[allow(dead_code, reason = "this file alters only values")]
#[path = "wallet_commands/proxy.rs"]
mod proxy;

use std::path::Path;
use std::process::Command;

use mesa_testnet::{LocalCluster, TestNetwork};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");

/// Returns the exit code and the report.
fn run_audit(address: &str, genesis_path: &Path, snapshot_path: Option<&Path>) -> (Option<i32>, Value) {
    let mut command = Command::new(PROGRAM);
    command.args(["audit", "--output", "json", "--rpc", address, "--genesis"]).arg(genesis_path);
    if let Some(path) = snapshot_path {
        command.arg("--snapshot").arg(path);
    }
    let output = command.output().unwrap();
    let report = serde_json::from_slice(&output.stdout);
    (output.status.code(), report.unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&output.stderr))))
}

/// Writes one of the validator's snapshots as a whole file, before it is replaced by a later one.
fn copy_snapshot(snapshot_directory: &Path, destination: &Path) -> bool {
    let paths = std::fs::read_dir(snapshot_directory).unwrap().map(|entry| entry.unwrap().path());
    paths.filter(|path| path.extension() == Some("snapshot".as_ref())).any(|path| {
        mesa_storage::Snapshot::read(&path).is_ok_and(|snapshot| snapshot.write(destination).is_ok())
    })
}

#[test]
fn audit_verifies_a_cluster_and_refuses_another_chain() {
    let mut network = TestNetwork::new_local(4);
    (network.tuning.snapshot_interval_blocks, network.tuning.snapshot_min_interval_s) = (40, 0);
    let mut cluster = LocalCluster::start(PROGRAM, network).unwrap();
    let genesis_path = cluster.get_directory().get_genesis_path();
    let snapshot_path = cluster.get_directory().get_path().join("copy.snapshot");
    let snapshot_directory = cluster.get_directory().get_validator_path(0).join("data/snapshots");
    cluster.wait_until_status(0, |_| copy_snapshot(&snapshot_directory, &snapshot_path)).unwrap();
    let confirmed_height = cluster.fetch_status(0).unwrap().confirmed_height;

    for snapshot_path in [None, Some(snapshot_path.as_path())] {
        let (exit_code, report) = run_audit(&cluster.get_rpc_address(0), &genesis_path, snapshot_path);
        assert_eq!(exit_code, Some(0), "{report}");
        assert_eq!(report["start_height"] == 0, snapshot_path.is_none(), "{report}");
        assert!(report["confirmed_height"].as_u64().unwrap() >= confirmed_height, "{report}");
        assert!(report["answer_count"].as_u64().unwrap() > 0, "{report}");
    }

    let other_cluster = LocalCluster::create(PROGRAM, TestNetwork::new_local(4)).unwrap();
    let (exit_code, report) =
        run_audit(&cluster.get_rpc_address(0), &other_cluster.get_directory().get_genesis_path(), None);
    assert_eq!((exit_code, report["finding"]["height"].as_u64()), (Some(1), Some(1)), "{report}");
    assert!(report["error"].as_str().unwrap().contains("another genesis"), "{report}");
}

/// A validator refuses a wrong balance of its own store, so a proxy changes it.
#[test]
fn audit_reports_a_wrong_balance_beside_correct_blocks() {
    let mut cluster = LocalCluster::start(PROGRAM, TestNetwork::new_local(4)).unwrap();
    cluster.wait_until_status(0, |status| status.finalized_height >= 40).unwrap();
    let genesis_path = cluster.get_directory().get_genesis_path();
    let proxy = proxy::Proxy::start(&cluster.get_rpc_address(0), None);
    let (exit_code, report) = run_audit(&proxy.address, &genesis_path, None);
    assert_eq!(exit_code, Some(0), "{report}");

    proxy.alter_values("getBalance", |account| account["balance"] = "987654321".into());
    let (exit_code, report) = run_audit(&proxy.address, &genesis_path, None);
    assert!(exit_code == Some(1) && report["finding"].is_null(), "{report}");
    assert!(report["wrong_answer"]["difference"].as_str().unwrap().contains("balance"), "{report}");

    fn raise_field(response: &mut Value, name: &str, value: u64) {
        response
            .pointer_mut(&format!("/result/context/{name}"))
            .into_iter()
            .for_each(|field| *field = value.into());
    }
    let raise_height: fn(&mut Value) = |response| raise_field(response, "height", 1 << 30);
    let raise_height_and_slot = |response: &mut Value| {
        raise_field(response, "height", 1 << 30);
        raise_field(response, "slot", 1 << 31);
    };
    for alter_response in [raise_height, raise_height_and_slot] {
        proxy.set_faults(proxy::Faults {
            response_alteration: Some(("getBalance", alter_response)),
            ..Default::default()
        });
        let (exit_code, report) = run_audit(&proxy.address, &genesis_path, None);
        assert_eq!(exit_code, Some(1), "{report}");
        assert!(
            report["wrong_answer"]["difference"].as_str().unwrap().contains("context.height"),
            "{report}"
        );
    }
}

#[test]
fn a_parallel_audit_signs_no_token_for_another_chain_and_reports_a_finding_in_its_first_range() {
    let (store_directory, mut network) = (tempfile::tempdir().unwrap(), TestNetwork::new_local(1));
    (network.tuning.snapshot_interval_blocks, network.tuning.snapshot_min_interval_s) = (40, 0);
    // A writer stores a snapshot after its first volume, whose length is a quarter of the retention.
    network.tuning.history_retention_blocks = Some(400);
    network.tuning.rpc.access = Some(mesa_node::Access::Private);
    network.tuning.history_store = Some(mesa_objects::HistoryStoreOptions {
        location: store_directory.path().display().to_string(),
        is_writer: true,
        snapshot_interval_blocks: 40,
        ..Default::default()
    });
    let mut cluster = LocalCluster::start(PROGRAM, network).unwrap();
    let chain_id = cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let options = cluster.get_config(0).tuning.history_store.clone().unwrap();
    let snapshots = mesa_storage::SealedSnapshots::new(options.build_config(chain_id).unwrap());
    cluster
        .wait_until_status(0, |_| snapshots.list_heights().is_ok_and(|heights| !heights.is_empty()))
        .unwrap();
    let run_parallel_audit = |address: &str| {
        let mut command = Command::new(PROGRAM);
        command.args(["audit", "--output", "json", "--rpc", address, "--history-store", &options.location]);
        command.arg("--genesis").arg(cluster.get_directory().get_genesis_path());
        let output = command.arg("--access-key").arg(&cluster.get_config(0).key_file).output().unwrap();
        assert_eq!(output.status.code(), Some(1), "{output:?}");
        output.stdout
    };

    let proxy = proxy::Proxy::start(&cluster.get_rpc_address(0), None);
    proxy.alter_values("getChallenge", |challenge| challenge["aud"] = "ab".repeat(32).into());
    run_parallel_audit(&proxy.address);
    assert!(!proxy.list_parameters("getChallenge").is_empty());
    assert_eq!(proxy.list_parameters("authenticate"), Vec::<Value>::new());

    let mut other_cluster = LocalCluster::start(PROGRAM, TestNetwork::new_local(1)).unwrap();
    other_cluster.wait_until_status(0, |status| status.finalized_height > 0).unwrap();
    let report: Value =
        serde_json::from_slice(&run_parallel_audit(&other_cluster.get_rpc_address(0))).unwrap();
    assert_eq!(report["finding"]["height"], 1, "{report}");
}
