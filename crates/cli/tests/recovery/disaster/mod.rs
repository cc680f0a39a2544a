//! Disaster recovery on real processes (`docs/recovery.md`). `crates/recovery/tests` has the cases of damaged and lying sources.

mod membership;
mod procedure;
mod random;
mod sealed_archive;

use std::time::{Duration, Instant};

use mesa_client::Connection;
use mesa_client::api::methods::{GetBalance, GetTransaction};
use mesa_client::api::{Commitment, ReadOptions, TransactionRecord};
use mesa_types::Slot;

use crate::replacement::schedule_change;
use crate::support::*;

/// Checks that the predecessor's archive in `output_directory` serves every payment of `network`.
fn assert_archive_has_payments(network: &PaymentCluster, output_directory: &str) {
    let path =
        network.cluster.get_directory().get_path().join(output_directory).join("predecessor/archive.toml");
    let port = mesa_testnet::PortReservation::reserve_ports(1).unwrap();
    let address = format!("127.0.0.1:{}", port.base_port);
    std::fs::write(&path, std::fs::read_to_string(&path).unwrap().replace("127.0.0.1:8890", &address))
        .unwrap();
    make_node_public(&path);
    let mut command = std::process::Command::new(PROGRAM);
    command.args(["archive", "--config"]).arg(path).env("RUST_LOG", "warn");
    let mut child = mesa_testnet::spawn_child(command).unwrap();
    let options = ReadOptions::FINALIZED.with_min_slot(Slot::GENESIS);
    let read_balance =
        async || Connection::connect(&address).await?.read(&GetBalance { account: BOB_USD }, options).await;
    let deadline = Instant::now() + Duration::from_secs(90);
    while let Err(error) = network.runtime.block_on(read_balance()) {
        assert!(child.try_wait().unwrap().is_none() && Instant::now() < deadline, "{error}");
        std::thread::sleep(Duration::from_millis(25));
    }
    let read_record =
        async |id| Connection::connect(&address).await?.read(&GetTransaction { id }, options).await;
    for (id, expected) in &network.payments {
        let actual = network.runtime.block_on(read_record(*id)).unwrap().value;
        assert_eq!(actual, Some(TransactionRecord { commitment: Commitment::Finalized, ..expected.clone() }));
    }
    child.kill().and_then(|()| child.wait()).unwrap();
}

/// Returns the number of payments that validator `index` has confirmed, on this chain and its predecessors.
fn count_payments(network: &PaymentCluster, index: usize) -> usize {
    let (address, options) =
        (network.cluster.get_rpc_address(index), ReadOptions::CONFIRMED.with_min_slot(Slot(0)));
    let account = network.runtime.block_on(async {
        Connection::connect(&address).await?.read(&GetBalance { account: BOB_USD }, options).await
    });
    (account.unwrap().value.balance - INITIAL_BALANCE) as usize
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, String>, expected: &str) {
    assert!(
        result.as_ref().is_err_and(|message| message.contains(expected)),
        "{result:?}, expected {expected:?}"
    );
}

#[test]
fn a_surviving_validator_with_a_snapshot_above_its_log_keeps_its_earlier_records_and_the_later_payments() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1);
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    // No sidecar's headers reach the surviving validator's last block.
    (0..10).for_each(|_| network.wait_for_blocks(1, 180));
    network.cluster.kill_all().unwrap();
    // A state sync has installed a snapshot, and has fetched no block yet.
    copy_directory(&network.get_data_path(1).join("snapshots"), &network.get_data_path(0).join("snapshots"));
    (1..4).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let report = network.accept_losses("next", &network.format_sources([0]), "was certified");
    assert!(
        matches!(&report.missing_heights[..], [heights] if heights.contains(&network.get_last_payment_height())),
        "{report:?}"
    );
    network.payments.truncate(PAYMENTS_PER_BATCH);
    assert_archive_has_payments(&network, "next");
    let mut successor = network.start_successor("next");
    successor.confirm_payments(1);
    assert_eq!(count_payments(&successor, 1), 3 * PAYMENTS_PER_BATCH);
}

#[test]
fn a_validator_with_higher_abandoned_blocks_does_not_disturb_the_successor() {
    let mut network = PaymentCluster::start(build_tuning());
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    network.wait_for_blocks(1, 300);
    let abandoned_slot = network.cluster.fetch_status(1).unwrap().confirmed_slot;
    network.cluster.pause_validator(1).unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    network.write_successor("next", &network.format_sources([0])).unwrap();
    [0, 2, 3].into_iter().for_each(|index| drop(network.retire_validator(index, "next").unwrap()));
    let mut successor = PaymentCluster::resume(network.initialize_successor("next").cluster, Vec::new());
    // Its process outlives the procedure, and then starts again. Every validator of the successor is needed.
    network.cluster.resume_validator(1).unwrap();
    successor.wait_for_blocks(0, 100);
    network.cluster.restart_validator(1).unwrap();
    network.cluster.wait_until_status(1, |_| true).unwrap();
    successor.confirm_payments(0);
    for index in 0..3 {
        let status = successor
            .cluster
            .wait_until_status(index, |status| status.finalized_slot > abandoned_slot)
            .unwrap();
        assert_eq!(status.node.halt_reason, None);
    }
    assert_eq!(count_payments(&successor, 0), PAYMENTS_PER_BATCH);
    network.cluster.kill_validator(1).unwrap();
    assert_refused(network.retire_validator(1, "next"), "--discard-height");
}

#[test]
fn a_successor_keeps_every_payment_after_half_of_the_disks_are_lost() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.cluster.kill_validator(0).unwrap();
    network.wait_for_blocks(1, 200);
    network.confirm_payments(1);
    assert_refused(network.write_successor("next", &network.format_sources([1])), "stop every node");
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());

    // The operator of the omitted disk notices.
    network
        .write_successor("partial", &format!("--unconfirmed-blocks keep {}", network.format_sources([0])))
        .unwrap();
    assert_refused(network.retire_validator(1, "partial"), "--discard-height");

    // The log of validator 0 could be an old copy, so it does not decide on the last payments.
    let report = network.keep_unconfirmed_blocks("next", &network.format_sources(0..4));
    assert_eq!(report.missing_heights, []);
    for step in ["export --config c.toml 0.json", "apply --lost 1,2 0.json", "from-archive"] {
        assert_refused(network.try_command(&format!("recover {step}")), "`mesa recover successor` and");
    }
    let reordered = format!("--skip-history {}", network.format_sources([1, 0]));
    assert_eq!(network.keep_unconfirmed_blocks("reordered", &reordered).chain_id, report.chain_id);
    let config_path = std::path::Path::new("next/validator-0/config.toml");
    for index in 0..3 {
        network.retire_validator(index, "next").unwrap();
        if index < 2 {
            assert_refused(network.try_initialize(config_path), "has retired chain");
        }
    }
    network.retire_validator(3, "next").unwrap();
    let mut successor = PaymentCluster::resume(network.initialize_successor("next").cluster, Vec::new());
    successor.confirm_payments(2);
    assert_eq!(count_payments(&successor, 2), 3 * PAYMENTS_PER_BATCH);

    successor.cluster.wipe_validator(0).unwrap();
    assert_refused(network.try_initialize(config_path), "has initialized chain");
    network.cluster.wipe_validator(0).unwrap();
    for arguments in ["", "--initialize"] {
        let command = format!("validator --config validator-0/config.toml {arguments}");
        assert_refused(network.try_command(&command), &format!("for its successor {}", report.chain_id));
    }
}

#[test]
fn a_running_validator_retires_nothing_through_another_configuration() {
    let mut network = PaymentCluster::start(build_tuning());
    network.cluster.kill_all().unwrap();
    let sources = network.format_sources(0..4);
    let height = network.write_successor("first", &sources).unwrap().predecessor.height;
    (0..3).for_each(|index| drop(network.retire_validator(index, "first").unwrap()));
    let directory = network.initialize_successor("first").cluster.get_directory().clone();
    // Validator 3 joins on an empty directory.
    network.retire_validator(3, "first").unwrap();
    let mut first =
        PaymentCluster::resume(mesa_testnet::LocalCluster::open(PROGRAM, directory).unwrap(), Vec::new());
    first.confirm_payments(3);
    first.wait_for_blocks(0, 5);
    network.write_successor("second", &format!("--supersede first/genesis.json {sources}")).unwrap();
    assert_refused(network.retire_validator(3, "second"), "stop every validator");

    first.cluster.kill_all().unwrap();
    let command =
        format!("recover retire --config first/validator-0/config.toml --accept-height {height} second");
    assert_refused(network.try_command(&command), "instead of superseding it");
}

#[test]
fn a_gateway_does_not_count_the_successors_validators_as_a_quorum_of_its_own_chain() {
    let mut network = PaymentCluster::start(build_tuning());
    let data_path = network.cluster.add_gateway(None).unwrap().get_config().data_directory.clone();
    // The cluster would start it with an access key, whose tokens name the chain and so prevent the connection.
    let mut command = std::process::Command::new(PROGRAM);
    let config_path = network.cluster.get_directory().get_gateway_path(0).join("config.toml");
    command.args(["gateway", "--config"]).arg(config_path).env("RUST_LOG", "error");
    let mut gateway = mesa_testnet::spawn_child(command).unwrap();
    network.cluster.wait_until_gateway_status(0, |status| status.finalized_height > 0).unwrap();
    network.cluster.kill_together(0..4).unwrap();
    let report = network.write_successor("next", &network.format_sources(0..4)).unwrap();
    let mut successor = network.start_successor("next");
    successor
        .cluster
        .wait_until_status(0, |status| status.finalized_height > report.predecessor.height)
        .unwrap();
    // The gateway compares its last block with the validators' after a stall of 2 s, and then ever more rarely.
    (0..10).for_each(|_| successor.wait_for_blocks(0, 100));
    let status = network.cluster.wait_until_gateway_status(0, |_| true).unwrap();
    gateway.kill().and_then(|()| gateway.wait()).unwrap();
    assert_eq!(status.node.halt_reason, None);
    assert!(!data_path.join("abandoned-chain").exists());
}

#[test]
fn a_key_that_has_signed_for_a_successor_never_initializes_it() {
    let mut network = PaymentCluster::start(build_tuning());
    network.cluster.kill_all().unwrap();
    network.write_successor("next", &network.format_sources(0..4)).unwrap();
    (0..3).for_each(|index| drop(network.retire_validator(index, "next").unwrap()));
    let record_path = network.cluster.get_config(0).key_file.with_added_extension("retirements");
    let record = std::fs::read(&record_path).unwrap();
    let directory = network.initialize_successor("next").cluster.get_directory().clone();
    // The `--initialize` of validator 0 was killed before it wrote the record, and validator 3 joins without one.
    std::fs::write(&record_path, record).unwrap();
    network.retire_validator(3, "next").unwrap();
    let mut successor = PaymentCluster::resume(
        mesa_testnet::LocalCluster::open(PROGRAM, directory.clone()).unwrap(),
        Vec::new(),
    );
    successor.assert_votes(3);
    successor.cluster.kill_all().unwrap();
    for index in [0, 3] {
        successor.cluster.wipe_validator(index).unwrap();
        assert_refused(network.try_initialize(&directory.get_config_path(index)), "has initialized chain");
    }
}

#[test]
fn a_start_that_signs_nothing_does_not_prevent_the_initialization() {
    let mut network = PaymentCluster::start(build_tuning());
    network.cluster.kill_all().unwrap();
    network.write_successor("next", &network.format_sources(0..4)).unwrap();
    (0..4).for_each(|index| drop(network.retire_validator(index, "next").unwrap()));
    let directory =
        mesa_testnet::NetworkDirectory::new(network.cluster.get_directory().get_path().join("next"));
    let mut cluster = mesa_testnet::LocalCluster::open(PROGRAM, directory.clone()).unwrap();
    cluster.restart_validator(0).unwrap();
    cluster.wait_until_status(0, |_| true).unwrap();
    cluster.wipe_validator(0).unwrap();
    network.try_initialize(&directory.get_config_path(0)).unwrap();
}
