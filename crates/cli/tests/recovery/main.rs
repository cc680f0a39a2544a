//! Crashes and disk faults on clusters of real validator processes (rules R1 to R4).

mod archive;
mod block_times;
mod catch_up;
#[path = "../control_total/mod.rs"]
mod control_total;
mod disaster;
mod ended_cursors;
mod gateway;
#[cfg(feature = "fault-injection")]
mod guard;
mod history;
mod log_damage;
mod long_predecessor;
mod migration;
mod released_network;
mod replacement;
mod second_process;
mod stored_reports;
mod successor_clients;
mod support;
mod trimming;
mod upgrade;
mod upgrade_5375cf57;
mod upgrade_ff3b092f;

use std::path::Path;
use std::process::Command;

use mesa_client::Connection;
use mesa_client::api::methods::GetTransaction;
use mesa_client::api::{ErrorCode, ReadOptions};
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::{Slot, TransactionId};
use mesa_validator::Tuning;

use self::support::*;

#[test]
fn killing_every_validator_loses_no_confirmed_payment() {
    let mut network = PaymentCluster::start(build_tuning());
    for index in 0..3 {
        network.confirm_payments(index);
        network.cluster.kill_all().unwrap();
        network.cluster.start_stopped().unwrap();
        (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
    }
}

#[test]
fn a_wiped_validator_replays_the_chain_and_votes() {
    let mut network = PaymentCluster::start(Tuning { core_count: Some(1), ..Tuning::default() });
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1);
    network.cluster.wipe_validator(3).unwrap();
    network.cluster.restart_validator(3).unwrap();
    network.wait_for_log_line(3, "the signer state is lost");
    network.assert_votes(3);
}

#[test]
fn a_wiped_validator_syncs_a_snapshot_when_peers_have_pruned() {
    let program_directory = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    let program = program_directory.path().join("mesa");
    std::fs::hard_link(PROGRAM, &program).unwrap();
    let tuning =
        Tuning { history_retention_blocks: Some(400), prunes_without_archive: true, ..build_tuning() };
    let cluster =
        LocalCluster::create(&program, TestNetwork { tuning, ..TestNetwork::new_local(VALIDATOR_COUNT) });
    let mut network = PaymentCluster::resume(cluster.unwrap(), Vec::new());
    network.cluster.wipe_validator(3).unwrap();
    let first_volume = network.get_data_path(0).join("history/0000000000000001");
    network.cluster.wait_until_status(0, |_| !first_volume.exists()).unwrap();
    network.wait_for_blocks(0, 100);
    network.cluster.restart_validator(3).unwrap();
    // An upgrade unlinks the running program, which the restart after the download must not need.
    std::fs::remove_file(program).unwrap();
    network.wait_for_log_line(3, "a restart is required");
    network.cluster.wait_until_ready().unwrap();
    let lookup = network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await?;
        connection
            .read(
                &GetTransaction { id: TransactionId([1; 32]) },
                ReadOptions::CONFIRMED.with_min_slot(Slot(0)),
            )
            .await
    });
    assert_eq!(lookup.unwrap_err().get_code(), Some(ErrorCode::HistoryUnavailable));
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(3);
}

#[test]
fn the_rules_version_is_known_from_a_snapshot_without_history() {
    let mut network = PaymentCluster::start(build_tuning());
    let expected = network.cluster.wait_until_status(3, |status| status.rules_version > 1).unwrap();
    let snapshot_directory = network.get_data_path(3).join("snapshots");
    let has_snapshot = |_: &_| {
        let paths = list_files(&snapshot_directory, "snapshot");
        let mut headers = paths.iter().flat_map(|path| mesa_storage::SnapshotHeader::read(path));
        headers.any(|header| header.height >= expected.confirmed_height)
    };
    network.cluster.wait_until_status(3, has_snapshot).unwrap();
    (0..VALIDATOR_COUNT).for_each(|index| network.cluster.kill_validator(index).unwrap());
    // As after a state sync, no stored block tells the version.
    for name in ["history", "log"] {
        std::fs::remove_dir_all(network.get_data_path(3).join(name)).unwrap();
    }
    network.cluster.restart_validator(3).unwrap();
    assert!(network.cluster.wait_until_status(3, |_| true).unwrap().rules_version >= expected.rules_version);
}

#[test]
fn missing_history_is_backfilled() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.wait_for_blocks(3, 300);
    network.wait_for_log_line(3, "snapshot published");
    network.cluster.kill_validator(3).unwrap();
    std::fs::remove_dir_all(network.get_data_path(3).join("history")).unwrap();
    network.cluster.restart_validator(3).unwrap();
    network.wait_for_log_line(3, "history backfilled");
    network.assert_votes(3);
}

#[test]
fn a_corrupt_log_and_snapshot_are_repaired_from_peers() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.wait_for_blocks(3, 100);
    network.wait_for_log_line(3, "snapshot published");
    network.confirm_payments(3);
    let (data_path, last_payment) = (network.get_data_path(3), network.get_last_transaction());
    let segment = &list_files(&data_path.join("log"), "segment")[0];
    let find_payment =
        |bytes: &[u8]| bytes.windows(last_payment.len()).position(|window| window == last_payment);
    // The other three can confirm a block before this validator has logged it.
    network
        .cluster
        .wait_until_status(3, |_| find_payment(&std::fs::read(segment).unwrap()).is_some())
        .unwrap();
    network.cluster.kill_validator(3).unwrap();
    corrupt_file(segment, |bytes| find_payment(bytes).unwrap());
    corrupt_file(list_files(&data_path.join("snapshots"), "snapshot").last().unwrap(), |_| 300);
    network.cluster.restart_validator(3).unwrap();
    network.wait_for_log_line(3, "withdrawing a damaged snapshot");
    network.wait_for_log_line(3, ".segment is corrupt");
    network.assert_votes(3);
}

#[test]
fn a_stale_disk_catches_up_and_votes() {
    let mut network = PaymentCluster::start(build_tuning());
    let (data_path, backup) = (network.get_data_path(3), tempfile::tempdir().unwrap());
    network.cluster.kill_validator(3).unwrap();
    copy_directory(&data_path, backup.path());
    network.cluster.restart_validator(3).unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(3);
    network.cluster.wipe_validator(3).unwrap();
    copy_directory(backup.path(), &data_path);
    network.cluster.restart_validator(3).unwrap();
    network.assert_votes(3);
}

#[test]
fn a_failed_log_write_stops_the_validator_and_a_restart_resumes_it() {
    let mut network = PaymentCluster::start(Tuning { core_count: Some(1), ..Tuning::default() });
    network.confirm_payments(3);
    network.cluster.kill_validator(3).unwrap();
    // A file size limit makes writes fail as a full disk does, without privileges. The unit is 512 bytes.
    let segment = &list_files(&network.get_data_path(3).join("log"), "segment")[0];
    let script =
        format!("trap '' XFSZ; ulimit -f {}; exec \"$@\"", segment.metadata().unwrap().len() / 512 + 100);
    let mut command = Command::new("sh");
    command.args(["-c", &script, "sh", PROGRAM, "validator", "--config"]);
    let output = command.arg(network.cluster.get_directory().get_config_path(3)).output().unwrap();
    let message = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1), "{message}");
    assert!(message.contains("cannot write the block log, so the validator signs nothing more"), "{message}");

    network.confirm_payments(0);
    network.cluster.restart_validator(3).unwrap();
    network.assert_votes(3);
    assert!(
        !std::fs::read_to_string(network.cluster.get_log_path(3))
            .unwrap()
            .contains("the signer state is lost")
    );
}

#[test]
fn clear_halt_refuses_a_validator_that_runs_or_is_not_halted() {
    let mut network = PaymentCluster::start(build_tuning());
    let expect_error = |output: std::process::Output, text: &str| {
        let message = String::from_utf8_lossy(&output.stderr);
        assert!(!output.status.success() && message.contains(text), "{message}");
    };
    expect_error(network.run_recover(0, "clear-halt", &[]), "stop the validator first");
    network.cluster.kill_all().unwrap();
    expect_error(network.run_recover(0, "clear-halt", &[]), "not halted");
}

/// The fixture is the disk of a one-validator network that was killed after two batches of payments, the second of
/// them above its newest snapshot. Every later release must resume it.
#[test]
fn a_data_directory_of_the_first_release_resumes() {
    let network = TestNetwork { seed: "fixture".into(), tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    cluster.wipe_validator(0).unwrap();
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recovery/fixtures/version-1");
    copy_directory(&fixture.join("genesis"), cluster.get_directory().get_path());
    copy_directory(&fixture.join("data"), &cluster.get_config(0).data_directory);
    let payments = serde_json::from_slice(&std::fs::read(fixture.join("payments.json")).unwrap()).unwrap();
    let mut network = PaymentCluster::resume(cluster, payments);
    network.confirm_payments(0);
    network.assert_has_payments(0);
    assert!(!std::fs::read_to_string(network.cluster.get_log_path(0)).unwrap().contains("damaged"));
}
