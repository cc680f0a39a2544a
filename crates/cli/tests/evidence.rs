//! Real validators name the peer that misbehaves or fails, and keep a proof that anyone can verify.

#![cfg(feature = "fault-injection")]

use std::path::Path;
use std::process::{Command, Output};

use mesa_api::{Status, ValidatorCondition, ValidatorFinding};
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::{Slot, ValidatorId};
use mesa_validator::admin::AdminRequest;
use serde_json::{Value, json};

const PROGRAM: &str = env!("CARGO_BIN_EXE_mesa");
/// An equivocating leader sends its second block to the odd validators.
const OBSERVER: usize = 1;
const OFFENDER: u16 = 3;

fn start_cluster() -> LocalCluster {
    let mut network = TestNetwork::new_local(4);
    network.tuning.core_count = Some(1);
    LocalCluster::start(PROGRAM, network).unwrap()
}

fn inject_fault(cluster: &LocalCluster, kind: &str) {
    let request =
        AdminRequest::InjectFault { kind: kind.into(), slot: Slot(0), repeat_interval_transactions: None };
    cluster.send_admin_request(OFFENDER.into(), &request).unwrap();
}

fn fetch_path(cluster: &LocalCluster, index: usize, path: &str) -> (u16, String) {
    let address = cluster.get_config(index).monitoring_listen.unwrap();
    let request = ureq::get(format!("http://{address}{path}")).config();
    let mut response = request.proxy(None).http_status_as_error(false).build().call().unwrap();
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

fn has_finding(status: &Status, condition: ValidatorCondition) -> bool {
    status.node.findings.contains(&ValidatorFinding { validator: ValidatorId(OFFENDER), condition })
}

/// Waits for the finding, and checks that the log, the metrics and `mesa status` name the offender too.
fn wait_for_finding(cluster: &mut LocalCluster, condition: ValidatorCondition) {
    cluster.wait_until_status(OBSERVER, |status| has_finding(status, condition)).unwrap();
    let name = condition.get_name();
    let log = std::fs::read_to_string(cluster.get_log_path(OBSERVER)).unwrap();
    assert!(log.contains(&format!("validator 3 is {name}")), "{log}");
    let sample = format!("mesa_validator_condition{{validator=\"3\",condition=\"{name}\"}} 1\n");
    assert!(fetch_path(cluster, OBSERVER, "/metrics").1.contains(&sample));
    let output = Command::new(PROGRAM).args(["status", "--rpc", &cluster.get_rpc_address(OBSERVER)]).output();
    let text = String::from_utf8(output.unwrap().stdout).unwrap();
    assert!(text.contains(&format!("{name}: validator 3")) && text.contains(" GB free"), "{text}");
}

fn verify_proof(proof: &str, genesis_path: &Path) -> Output {
    let directory = tempfile::tempdir().unwrap();
    std::fs::copy(genesis_path, directory.path().join("genesis.json")).unwrap();
    std::fs::write(directory.path().join("proof.json"), proof).unwrap();
    Command::new(PROGRAM).args(["evidence", "proof.json"]).current_dir(directory.path()).output().unwrap()
}

/// Fetches and verifies the proof of `offense`, and checks that no validator holds one against an honest validator.
fn fetch_valid_proof(cluster: &LocalCluster, offense: &str, description: &str) -> String {
    for index in 0..4 {
        let names: Vec<String> = serde_json::from_str(&fetch_path(cluster, index, "/evidence").1).unwrap();
        assert!(names.iter().all(|name| name.starts_with("validator-3-")), "{names:?}");
    }
    let (code, proof) = fetch_path(cluster, OBSERVER, &format!("/evidence/validator-3-{offense}.json"));
    assert_eq!(code, 200, "{proof}");
    let output = verify_proof(&proof, &cluster.get_directory().get_genesis_path());
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.starts_with("Validator 3 (key "), "{output:?}");
    assert!(text.contains(description), "{text}");
    proof
}

#[test]
fn an_equivocation_leaves_a_proof_that_survives_a_restart_and_cannot_be_altered() {
    let mut cluster = start_cluster();
    inject_fault(&cluster, "equivocate");
    wait_for_finding(&mut cluster, ValidatorCondition::Equivocating);
    let proof = fetch_valid_proof(&cluster, "double_proposal", "signed two blocks in slot");

    let original: Value = serde_json::from_str(&proof).unwrap();
    let hex = original["proof"].as_str().unwrap();
    let changed_signature = format!("{}{}", &hex[..hex.len() - 128], "01".repeat(64));
    for (field, value, expected_error) in [
        ("validators", json!([0]), "by validators [0] in slot"),
        ("version", json!(2), "version is 2, expected 1"),
        ("chainId", json!("00".repeat(32)), "chainId is 0000"),
        ("proof", json!(changed_signature), "the signature of statement 1 is invalid"),
        ("proof", json!(hex[..100]), "proof is malformed"),
    ] {
        let mut changed = original.clone();
        changed[field] = value;
        let output = verify_proof(&changed.to_string(), &cluster.get_directory().get_genesis_path());
        let error = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && error.contains(expected_error), "{field}: {output:?}");
    }
    assert_eq!(fetch_path(&cluster, OBSERVER, "/evidence/..%2Flock").0, 404);

    cluster.kill_together([OBSERVER, OFFENDER.into()].into_iter()).unwrap();
    cluster.restart_validator(OBSERVER).unwrap();
    wait_for_finding(&mut cluster, ValidatorCondition::Equivocating);
    let name = "validator-3-double_proposal.json";
    assert_eq!(fetch_path(&cluster, OBSERVER, &format!("/evidence/{name}")).1, proof);
    std::fs::remove_file(cluster.get_config(OBSERVER).data_directory.join("evidence").join(name)).unwrap();
    cluster
        .wait_until_status(OBSERVER, |status| !has_finding(status, ValidatorCondition::Equivocating))
        .unwrap();
}

#[test]
fn a_wrong_hash_and_a_false_veto_leave_proofs() {
    let mut cluster = start_cluster();
    inject_fault(&cluster, "wrong-hash");
    wait_for_finding(&mut cluster, ValidatorCondition::Dissenting);
    fetch_valid_proof(&cluster, "wrong_vote", "voted for another result than the confirmed one");
    inject_fault(&cluster, "false-veto");
    let path = cluster.get_config(OBSERVER).data_directory.join("evidence/validator-3-wrong_veto.json");
    let is_reported = |status: &Status| path.exists() && has_finding(status, ValidatorCondition::Vetoing);
    cluster.wait_until_status(OBSERVER, is_reported).unwrap();
    fetch_valid_proof(&cluster, "wrong_veto", "vetoed a block with another result");
}

#[test]
fn a_stalled_and_a_stopped_validator_are_named_until_they_return() {
    let mut cluster = start_cluster();
    inject_fault(&cluster, "consensus-stall:600000");
    for condition in [ValidatorCondition::Lagging, ValidatorCondition::Demoted] {
        cluster.wait_until_status(OBSERVER, |status| has_finding(status, condition)).unwrap();
    }
    cluster.kill_validator(OFFENDER.into()).unwrap();
    wait_for_finding(&mut cluster, ValidatorCondition::Down);
    cluster.restart_validator(OFFENDER.into()).unwrap();
    cluster.wait_until_status(OBSERVER, |status| !has_finding(status, ValidatorCondition::Down)).unwrap();
    for index in 0..3 {
        assert_eq!(fetch_path(&cluster, index, "/evidence").1, "[]");
    }
}
