//! A bug that every validator shares never confirms a wrong result (`docs/guard.md`).

use std::process::{Command, Output};

use mesa_client::api::encoding::Base64;
use mesa_client::api::methods::{GetBalance, GetBlock, Submit};
use mesa_client::api::{AuditorState, Commitment, ReadOptions, Readiness, Status};
use mesa_client::{Client, ClientOptions, Connection, SignedTransaction, Wallet};
use mesa_types::{AccountId, Instruction, Leg, Reference, Slot};
use mesa_validator::Tuning;
use mesa_validator::admin::AdminRequest;
use serde_json::{Value, json};

use crate::support::{
    BOB_USD, PROGRAM, PaymentCluster, VALIDATOR_COUNT, build_tuning, fetch_series, list_files,
};

const OPERATOR_EUR: AccountId = AccountId(1);
const CAROL_EUR: AccountId = AccountId(10);
const RESTART_MESSAGE: &str = "a restart is required to load the state from the disk";

fn start_cluster() -> PaymentCluster {
    let mut network = PaymentCluster::start(Tuning { core_count: Some(1), ..Tuning::default() });
    network.confirm_payments(0);
    (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
    network
}

/// Activates `kind` at once. The chain is idle, so it first affects the same block on each validator.
pub fn inject_fault(network: &PaymentCluster, kind: &str, indexes: std::ops::Range<usize>) {
    let request =
        AdminRequest::InjectFault { kind: kind.into(), slot: Slot(0), repeat_interval_transactions: None };
    indexes.for_each(|index| network.cluster.send_admin_request(index, &request).unwrap());
}

/// Signs a payment of one cent from carol. A halted validator may report no nonce, so tests sign before the halt.
fn sign_payment(network: &PaymentCluster) -> Base64 {
    sign_payments(network, 1).remove(0)
}

fn sign_payments(network: &PaymentCluster, count: usize) -> Vec<Base64> {
    let key_file = network.cluster.get_directory().read_wallet("carol").unwrap();
    let leg = Leg { from: CAROL_EUR, to: OPERATOR_EUR, amount: 1 };
    network.runtime.block_on(async {
        let client =
            Client::connect(&[network.cluster.get_rpc_address(0)], ClientOptions::default()).await.unwrap();
        let wallet = Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap();
        let transfer = Instruction::Transfer { leg, reference: Reference::default() };
        let transactions = wallet.sign_instructions(vec![transfer; count]).await.unwrap();
        transactions.iter().map(|transaction| Base64(transaction.bytes.clone())).collect()
    })
}

/// Submits `payment` without waiting, and returns the validator's answer as JSON.
fn submit_payment(network: &PaymentCluster, index: usize, payment: &Base64) -> String {
    network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(index)).await.unwrap();
        let response = connection.call(&Submit { transactions: vec![payment.clone()] }).await.unwrap();
        serde_json::to_string(&response.value).unwrap()
    })
}

/// Submits `payment` to validator 1, and waits until it is applied and finalized.
fn confirm_payment(network: &PaymentCluster, payment: Base64) {
    network.runtime.block_on(async {
        let client =
            Client::connect(&[network.cluster.get_rpc_address(1)], ClientOptions::default()).await.unwrap();
        let transaction = SignedTransaction::decode(&client.get_genesis().chain_id, payment.0).unwrap();
        let outcomes = client.submit_transactions(&[transaction], Commitment::Finalized).await.unwrap();
        assert!(outcomes[0].get_applied().is_some(), "{}", outcomes[0]);
    })
}

/// Returns whether a confirmed block at or above `first_height` has `slot`.
fn has_block_at(network: &PaymentCluster, first_height: u64, slot: Slot) -> bool {
    let connection =
        network.runtime.block_on(Connection::connect(&network.cluster.get_rpc_address(1))).unwrap();
    let read_slot = |height| {
        let method = GetBlock { height: Some(height) };
        network.runtime.block_on(connection.read(&method, ReadOptions::CONFIRMED)).unwrap().value.slot
    };
    (first_height..).map(read_slot).find(|actual| *actual >= slot) == Some(slot)
}

/// With `minContextSlot`, a halted validator returns its own state without asking a quorum.
fn read_operator_balance(network: &PaymentCluster) -> u64 {
    network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(1)).await.unwrap();
        connection
            .read(&GetBalance { account: OPERATOR_EUR }, ReadOptions::CONFIRMED.with_min_slot(Slot(0)))
            .await
            .unwrap()
            .value
            .balance
    })
}

fn parse_output(output: &Output) -> Value {
    serde_json::from_slice(&output.stdout)
        .unwrap_or_else(|error| panic!("{error}: {}", String::from_utf8_lossy(&output.stderr)))
}

fn wait_until_halted(network: &mut PaymentCluster, index: usize) -> Status {
    network.wait_for_log_line(index, "the guard halted");
    network.cluster.wait_until_status(index, |status| status.node.readiness == Readiness::Halted).unwrap()
}

/// Halts every validator at a payment.
pub fn halt_validators(network: &mut PaymentCluster) {
    let payment = sign_payment(network);
    inject_fault(network, "lost-write", 0..VALIDATOR_COUNT);
    assert!(submit_payment(network, 0, &payment).contains("pending"));
    (0..VALIDATOR_COUNT).for_each(|index| drop(wait_until_halted(network, index)));
}

/// Halts every validator at a payment, and resumes them. Returns whether the vetoed block is in the chain.
fn halt_and_resume(network: &mut PaymentCluster) -> bool {
    let payment = sign_payment(network);
    inject_fault(network, "lost-write", 0..VALIDATOR_COUNT);
    let initial_balance = read_operator_balance(network);
    assert!(submit_payment(network, 0, &payment).contains("pending"));
    let statuses: Vec<_> = (0..VALIDATOR_COUNT).map(|index| wait_until_halted(network, index)).collect();
    assert_eq!(read_operator_balance(network), initial_balance);
    assert!(submit_payment(network, 1, &payment).contains("halted"));

    // Step 1 of the procedure: examine the bundle with the corrected build.
    let [bundle] = &list_files(&network.get_data_path(0).join("incidents"), "incident")[..] else {
        panic!("expected one incident bundle");
    };
    let report = parse_output(
        &Command::new(PROGRAM).args(["incident", "--output", "json"]).arg(bundle).output().unwrap(),
    );
    assert_eq!(report["first_differing_transaction"]["index"], 0);
    assert_eq!(report["replay_matches_auditor"], true);
    let vetoed_slot = Slot(report["slot"].as_u64().unwrap());
    for status in &statuses {
        assert!(status.node.halt_reason.is_some());
        assert!(status.confirmed_slot < vetoed_slot);
    }

    // Step 2: restart on it. An injected fault ends with its process, so the same binary is a correct build.
    network.cluster.kill_all().unwrap();
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(2);
    (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
    let assert_applied_once = |network: &PaymentCluster| {
        assert_eq!(
            read_operator_balance(network),
            initial_balance + 1,
            "the vetoed block's payment applies once"
        )
    };
    let has_vetoed_block = has_block_at(network, statuses[0].confirmed_height, vetoed_slot);
    if has_vetoed_block {
        assert_applied_once(network);
    }
    confirm_payment(network, payment);
    assert_applied_once(network);
    has_vetoed_block
}

#[test]
fn a_logic_bug_halts_the_network_and_a_correct_build_resumes_it() {
    // About 3% of halts precede the vetoed block's certificate, and may abandon it. Those must pass every other check,
    // but the test passes only once the replayed block itself has applied the payment.
    assert!((0..6).any(|_| halt_and_resume(&mut start_cluster())), "every vetoed block was abandoned");
}

#[test]
fn halted_validators_give_a_successor_with_the_right_result_of_the_vetoed_block() {
    let mut network = start_cluster();
    let (payment, balance) = (sign_payment(&network), read_operator_balance(&network));
    inject_fault(&network, "lost-write", 0..VALIDATOR_COUNT);
    submit_payment(&network, 0, &payment);
    (0..VALIDATOR_COUNT).for_each(|index| drop(wait_until_halted(&mut network, index)));
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    // A veto can precede the block's write.
    let is_logged = (0..2).any(|index| {
        let log =
            std::fs::read(&list_files(&network.get_data_path(index).join("log"), "segment")[0]).unwrap();
        log.windows(payment.0.len()).any(|window| window == payment.0)
    });
    network.keep_unconfirmed_blocks("next", &network.format_sources(0..2));
    let mut successor = network.start_successor("next");
    successor.confirm_payments(0);
    assert_eq!(read_operator_balance(&successor), balance + u64::from(is_logged));
}

#[test]
fn a_veto_with_the_right_result_causes_a_rerun_only_if_the_signature_checks_were_divided() {
    for (min_divided_signatures, is_rerun_expected) in [(1, true), (1_000_000, false)] {
        let tuning = Tuning { core_count: Some(1), min_divided_signatures, ..Tuning::default() };
        let mut network = PaymentCluster::start(tuning);
        // A validator with an even id vetoes each block with the result that it votes for.
        inject_fault(&network, "false-veto", 2..3);
        network.cluster.wait_until_status(0, |status| !status.node.vetoes.is_empty()).unwrap();
        // Without validator 3, no block is confirmed before the vetoer has executed it.
        network.cluster.kill_validator(3).unwrap();
        network.confirm_payments(0);
        network.wait_for_blocks(0, 1);
        let has_rerun = read_log(&network, 0).contains("re-running a block that another validator disputes");
        assert_eq!(has_rerun, is_rerun_expected);
    }
}

#[test]
fn a_forged_signature_is_not_confirmed_when_the_signature_checks_are_divided() {
    let tuning = Tuning { core_count: Some(1), min_divided_signatures: 1, ..Tuning::default() };
    let mut network = PaymentCluster::start(tuning);
    network.confirm_payments(0);
    // Each validator queues the forgery once this slot is confirmed, which leaves time to activate the fault on all.
    let slot = Slot(network.cluster.wait_until_status(0, |_| true).unwrap().confirmed_slot.0 + 300);
    let kind = "forged-signature".into();
    let request = AdminRequest::InjectFault { kind, slot, repeat_interval_transactions: None };
    (0..VALIDATOR_COUNT).for_each(|index| network.cluster.send_admin_request(index, &request).unwrap());
    // One of the four verifies it with the primary's library alone. It halts in the re-run that the vetoes cause.
    for index in 0..VALIDATOR_COUNT {
        let status = wait_until_halted(&mut network, index);
        let bundles = list_files(&network.get_data_path(index).join("incidents"), "incident");
        let mut command = Command::new(PROGRAM);
        let report =
            parse_output(&command.args(["incident", "--output", "json"]).arg(&bundles[0]).output().unwrap());
        assert!(status.confirmed_slot.0 < report["slot"].as_u64().unwrap());
    }

    network.cluster.kill_all().unwrap();
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(2);
    (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
}

#[test]
fn a_validator_with_a_local_bug_stops_alone_and_recovers() {
    let mut network = start_cluster();
    let payment = sign_payment(&network);
    inject_fault(&network, "wrong-receipt", 3..4);
    network.confirm_payments(0);
    assert_eq!(wait_until_halted(&mut network, 3).node.auditor, AuditorState::Mismatch);
    assert!(submit_payment(&network, 3, &payment).contains("halted"));
    network.confirm_payments(1);
    network.wait_for_blocks(1, 1);

    network.cluster.kill_validator(3).unwrap();
    network.cluster.restart_validator(3).unwrap();
    network.assert_votes(3);
}

#[test]
fn a_halt_by_consensus_is_not_reported_as_a_mismatch_of_the_auditor() {
    let mut network = start_cluster();
    // The guard passes the wrong result, so only the other validators' votes halt this one.
    ["remove-gate", "wrong-receipt"].into_iter().for_each(|kind| inject_fault(&network, kind, 3..4));
    network.confirm_payments(0);
    let status = network.cluster.wait_until_status(3, |status| status.node.halt_reason.is_some()).unwrap();
    assert!(status.node.halt_reason.unwrap().contains("voted for another result"));
    assert_eq!(status.node.auditor, AuditorState::Agreeing);
}

#[test]
fn a_transient_fault_on_every_validator_is_settled_without_an_operator() {
    let mut network = start_cluster();
    inject_fault(&network, "transient-lost-write", 0..VALIDATOR_COUNT);
    network.confirm_payments(0);
    for index in 0..VALIDATOR_COUNT {
        network.assert_has_payments(index);
        network
            .cluster
            .wait_until_status(index, |status| status.node.auditor == AuditorState::Serial)
            .unwrap();
        network.cluster.send_admin_request(index, &AdminRequest::EnableParallel).unwrap();
        network
            .cluster
            .wait_until_status(index, |status| status.node.auditor == AuditorState::Agreeing)
            .unwrap();
    }
}

fn read_log(network: &PaymentCluster, index: usize) -> String {
    std::fs::read_to_string(network.cluster.get_log_path(index)).unwrap()
}

#[test]
fn a_wrong_delta_is_vetoed_before_any_client_sees_it() {
    let mut network = start_cluster();
    let payment = sign_payment(&network);
    inject_fault(&network, "delta-missing-record", 0..VALIDATOR_COUNT);
    assert!(submit_payment(&network, 0, &payment).contains("pending"));
    for index in 0..VALIDATOR_COUNT {
        wait_until_halted(&mut network, index);
        assert!(read_log(&network, index).contains("a delta without record"));
    }
}

#[test]
fn a_wrong_committer_on_every_validator_serves_no_wrong_balance_and_causes_restarts() {
    let mut network = PaymentCluster::start(build_tuning());
    let (payments, balance) = (sign_payments(&network, 10), read_operator_balance(&network));
    let incident_directory = network.get_data_path(0).join("incidents");
    inject_fault(&network, "store:delta-missing-record", 0..VALIDATOR_COUNT);
    network.confirm_payments(0);
    let answer = network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await?;
        connection.read(&GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED).await
    });
    assert_eq!(answer.unwrap_err().get_code(), Some(mesa_client::api::ErrorCode::InternalError));
    let (height, path) = (network.get_last_payment_height(), network.get_data_path(0).join("snapshots"));
    let is_above_payments = |path: &std::path::PathBuf| {
        mesa_storage::SnapshotHeader::read(path).is_ok_and(|header| header.height > height)
    };
    network
        .cluster
        .wait_until_status(0, |_| list_files(&path, "snapshot").iter().any(is_above_payments))
        .unwrap();

    // The fault ends with its process, and no snapshot derives from the base, so the restart repairs that.
    assert_payments_cause_restarts(&mut network, &payments, balance);
    network.wait_for_log_line(0, "rebuilding the chain store");
    assert!(!list_files(&incident_directory, "json").is_empty());
}

/// Submits `payments` in separate blocks until every validator has restarted by itself. They use the first group of accounts,
/// whose reads may be refused meanwhile. Each must then apply once to the operator's `balance`.
fn assert_payments_cause_restarts(network: &mut PaymentCluster, payments: &[Base64], balance: u64) {
    let payment_count = (1..=payments.len()).find(|count| {
        // A restart can close the connection, or drop an earlier payment.
        drop(network.runtime.block_on(async {
            let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await?;
            connection.call(&Submit { transactions: payments[..*count].to_vec() }).await
        }));
        (0..VALIDATOR_COUNT).for_each(|index| network.wait_for_blocks(index, 10));
        (0..VALIDATOR_COUNT).all(|index| read_log(network, index).contains(RESTART_MESSAGE))
    });
    let payments = &payments[..payment_count.expect("every validator restarts")];
    network.cluster.wait_until_ready().unwrap();
    payments.iter().for_each(|payment| confirm_payment(network, payment.clone()));
    assert_eq!(read_operator_balance(network), balance + payments.len() as u64);
    network.confirm_payments(2);
    (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
    assert_audit_passes(network);
}

fn assert_base_fault_causes_restarts(kind: &str) {
    let mut network = start_cluster();
    let (payments, balance) = (sign_payments(&network, 10), read_operator_balance(&network));
    inject_fault(&network, kind, 0..VALIDATOR_COUNT);
    assert_payments_cause_restarts(&mut network, &payments, balance);
}

/// Activates `kind` on every validator, and confirms payments until each has logged `message`. Then all must serve the right
/// balance and records.
fn assert_overlay_fault_is_survived(kind: &str, message: &str) {
    let mut network = start_cluster();
    inject_fault(&network, kind, 0..VALIDATOR_COUNT);
    let has_occurred = (0..100).any(|_| {
        // An overlay matters only to a block that closely follows another.
        (0..2).for_each(|_| network.confirm_payments(0));
        (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
        (0..VALIDATOR_COUNT).all(|index| read_log(&network, index).contains(message))
    });
    assert!(has_occurred, "{kind} has not occurred on every validator");
    assert_audit_passes(&network);
}

/// Checks that an auditor with its own copy of the state accepts the finalized chain.
fn assert_audit_passes(network: &PaymentCluster) {
    let mut command = Command::new(PROGRAM);
    command.args(["audit", "--output", "json", "--rpc", &network.cluster.get_rpc_address(0), "--genesis"]);
    let output = command.arg(network.cluster.get_directory().get_genesis_path()).output().unwrap();
    assert!(output.status.success(), "{}", parse_output(&output));
}

#[test]
fn a_wrong_balance_in_every_base_causes_restarts_and_no_wrong_result() {
    assert_base_fault_causes_restarts("base:wrong-balance");
}

#[test]
fn a_sibling_that_changes_after_its_verification_in_every_base_causes_restarts_and_no_wrong_result() {
    assert_base_fault_causes_restarts("base:changed-sibling");
}

#[test]
fn an_early_release_in_every_auditor_causes_restarts_and_no_wrong_result() {
    assert_overlay_fault_is_survived("auditor-early-release", RESTART_MESSAGE);
}

#[test]
fn a_wrong_overlay_in_every_auditor_causes_restarts_and_no_wrong_result() {
    assert_overlay_fault_is_survived("auditor-wrong-overlay", RESTART_MESSAGE);
}

#[test]
fn an_early_release_in_every_primary_is_settled_by_the_tie_break() {
    assert_overlay_fault_is_survived("transient-early-release", "the tie-break settled a veto");
}

#[test]
fn an_audit_reports_a_wrong_wallet_beside_correct_blocks() {
    let mut network = PaymentCluster::start(Tuning {
        core_count: Some(1),
        served_check_cpu_percent: 0.0,
        ..Tuning::default()
    });
    inject_fault(&network, "store:wrong-trade-key", 0..1);
    network.confirm_payments(1);
    network.wait_for_blocks(0, 40);
    let run_audit = |index| {
        let mut command = Command::new(PROGRAM);
        command.args([
            "audit",
            "--output",
            "json",
            "--rpc",
            &network.cluster.get_rpc_address(index),
            "--genesis",
        ]);
        let output = command.arg(network.cluster.get_directory().get_genesis_path()).output().unwrap();
        (output.status.success(), parse_output(&output))
    };
    let (is_success, report) = run_audit(0);
    assert!(!is_success && report["finding"].is_null(), "{report}");
    assert!(report["wrong_answer"]["difference"].as_str().unwrap().contains("tradeKey"), "{report}");
    let (is_success, report) = run_audit(1);
    assert!(is_success, "{report}");
}

fn run_benchmark(faults: &[&str]) -> (bool, Value) {
    let mut command = Command::new(PROGRAM);
    command.args("bench --local 4 --workload one-sender --rate 500 --seconds 6 --fault-at-ms 500".split(' '));
    command.args("--wallets 1000 --timeout-ms 60000 --tuning core_count=1 --output json".split(' '));
    let output = command.args(faults.iter().flat_map(|fault| ["--fault", fault])).output().unwrap();
    (output.status.success(), parse_output(&output))
}

#[test]
fn a_shared_scheduler_race_loses_no_transaction() {
    let (is_success, report) = run_benchmark(&["scheduler-race"]);
    assert_eq!((is_success, &report["violations"], &report["vetoes"]), (true, &json!([]), &json!(1)));
    assert_eq!(report["finalized"], report["submitted"]);
}

#[test]
fn without_the_gate_the_same_race_is_finalized_and_the_checker_reports_it() {
    let (is_success, report) = run_benchmark(&["remove-gate", "scheduler-race"]);
    let violations = report["violations"].as_array().unwrap();
    assert!(!is_success && report["vetoes"] == 0);
    assert!(
        violations.iter().any(|violation| violation["kind"] == "wrong_finalized_result"),
        "{violations:?}"
    );
}

/// The first run of that block treats the forgery as valid, and the check of served answers observes that run too.
#[test]
fn a_catch_up_without_signature_checks_rejects_a_forgery_that_the_quorum_rejected() {
    let tuning = Tuning { core_count: Some(1), min_divided_signatures: 0, ..Tuning::default() };
    let mut network = PaymentCluster::start(tuning);
    let fetch_count = |network: &PaymentCluster, index, series| {
        fetch_series(network.cluster.get_config(index).monitoring_listen.unwrap(), series)
    };
    // Validator 1 forges successors of the entries that are pending when a slot starts.
    inject_fault(&network, "forge-lane", 1..2);
    let has_forgery = (0..2_000).any(|_| {
        network.confirm_payments(0);
        fetch_count(&network, 0, "mesa_lane_bans_total") > 0
    });
    assert!(has_forgery, "no block has a forgery of validator 1");
    network.wait_for_blocks(0, 40);
    network.cluster.wipe_validator(3).unwrap();
    network.cluster.restart_validator(3).unwrap();
    network.assert_has_payments(3);
    for series in ["mesa_replayed_blocks_total", "mesa_uncached_signatures_total"] {
        assert_ne!(fetch_count(&network, 3, series), 0, "{series}");
    }
    network.assert_votes(3);
    assert_eq!(fetch_count(&network, 3, "mesa_served_check_mismatches_total"), 0);
}
