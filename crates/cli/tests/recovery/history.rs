//! Damage to the history of each validator in turn, with no client reading it meanwhile, and deleted or foreign files.

mod second_volume;

use std::path::Path;
use std::time::{Duration, Instant};

use mesa_client::Connection;
use mesa_client::api::ReadOptions;
use mesa_client::api::methods::GetRawBlocks;
use mesa_storage::{BlockLog, DataDirectory};
use mesa_testnet::{LocalCluster, TestNetwork};

use crate::support::*;

/// Starts a network whose payments are in a full log segment, below every validator's newest snapshot.
fn start_with_old_payments() -> PaymentCluster {
    let mut network = PaymentCluster::start(build_tuning());
    network.wait_for_blocks(0, 100);
    (0..4).for_each(|_| network.confirm_payments(0));
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_for_blocks(index, 1));
    network.cluster.kill_all().unwrap();
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    for index in 0..VALIDATOR_COUNT {
        let directory = DataDirectory::open(&network.get_data_path(index), chain_id).unwrap();
        BlockLog::open(&directory, 0).unwrap().0.start_segment().unwrap();
    }
    network.cluster.start_stopped().unwrap();
    for index in 0..VALIDATOR_COUNT {
        let data_path = network.get_data_path(index);
        let parse_height = |path: &Path| -> u64 {
            path.file_stem().unwrap().to_str().unwrap().rsplit('-').next().unwrap().parse().unwrap()
        };
        let last_old_height = parse_height(&list_files(&data_path.join("log"), "segment")[1]);
        let has_newer_snapshot = |_: &_| {
            list_files(&data_path.join("snapshots"), "snapshot")
                .iter()
                .any(|path| parse_height(path) > last_old_height)
        };
        network.cluster.wait_until_status(index, has_newer_snapshot).unwrap();
    }
    network
}

fn build_fetcher(network: &PaymentCluster, index: usize, path: &str) -> impl Fn() -> String + use<> {
    let url = format!("http://{}{path}", network.cluster.get_config(index).monitoring_listen.unwrap());
    move || {
        let request = ureq::get(&url).config().proxy(None).http_status_as_error(false).build();
        request.call().unwrap().body_mut().read_to_string().unwrap()
    }
}

/// Waits as an operator does between two restarts.
fn wait_for_ready_state(network: &mut PaymentCluster, index: usize) {
    let fetch_state = build_fetcher(network, index, "/health/ready");
    network.cluster.wait_until_status(index, |_| fetch_state().contains(r#""state":"ready""#)).unwrap();
}

/// Removes the second half of a log segment, and every payment before that.
fn halve_file(network: &PaymentCluster, path: &Path) {
    let bytes = std::fs::read(path).unwrap();
    let length = bytes.iter().rposition(|byte| *byte != 0).unwrap();
    let end = network.find_first_payment(&bytes[..length]).unwrap_or(length).min(length / 2);
    std::fs::write(path, &bytes[..end]).unwrap();
}

#[test]
fn a_halved_segment_on_each_validator_in_turn_loses_no_payment() {
    let mut network = start_with_old_payments();
    let last_payment = network.get_last_transaction();
    for index in 0..VALIDATOR_COUNT {
        network.cluster.kill_validator(index).unwrap();
        let segment = &list_files(&network.get_data_path(index).join("log"), "segment")[0];
        halve_file(&network, segment);
        let remainder = std::fs::read(segment).unwrap();
        assert!(!remainder.windows(last_payment.len()).any(|window| window == last_payment));
        network.cluster.restart_validator(index).unwrap();
        wait_for_ready_state(&mut network, index);
        network.wait_for_log_line(index, "the history is damaged");
    }
    (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
}

#[test]
fn a_flipped_byte_on_each_validator_in_turn_is_found_by_the_scrub() {
    let mut network = start_with_old_payments();
    let last_payment = network.get_last_transaction();
    for index in 0..VALIDATOR_COUNT {
        network.cluster.kill_validator(index).unwrap();
        let data_path = network.get_data_path(index);
        let segment = &list_files(&data_path.join("log"), "segment")[0];
        // A validator that had not logged the block when it was finalized keeps the payload in `data`.
        for path in [segment, &data_path.join("history/0000000000000001/data")] {
            let bytes = std::fs::read(path).unwrap();
            if let Some(offset) = bytes.windows(last_payment.len()).rposition(|window| window == last_payment)
            {
                corrupt_file(path, |_| offset);
            }
        }
        network.cluster.restart_validator(index).unwrap();
        network.wait_for_log_line(index, "the scrub found damaged history");
        wait_for_ready_state(&mut network, index);
    }
    (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
}

#[test]
fn a_validator_is_not_ready_while_no_peer_can_repair_it() {
    let mut network = start_with_old_payments();
    network.cluster.kill_all().unwrap();
    let segments: Vec<_> = (0..VALIDATOR_COUNT)
        .map(|index| list_files(&network.get_data_path(index).join("log"), "segment").remove(0))
        .collect();
    let backup = std::fs::read(&segments[1]).unwrap();
    segments.iter().for_each(|segment| halve_file(&network, segment));
    network.cluster.start_stopped().unwrap();
    network.wait_for_log_line(0, "no connected peer supplies");
    let fetch_state = build_fetcher(&network, 0, "/health/ready");
    network.cluster.wait_until_status(0, |_| fetch_state().contains(r#""state":"repairing""#)).unwrap();

    network.cluster.kill_validator(1).unwrap();
    std::fs::write(&segments[1], backup).unwrap();
    network.cluster.restart_validator(1).unwrap();
    (0..VALIDATOR_COUNT).for_each(|index| wait_for_ready_state(&mut network, index));
    (0..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));
}

#[test]
fn a_block_that_is_damaged_on_every_peer_hides_no_later_block_from_a_backfill() {
    const ROW_BYTES: usize = 109;
    let mut network = PaymentCluster::start(build_tuning());
    // The empty blocks below the damage then have no confirmation of their own.
    network.confirm_payments(0);
    let damaged_height = network.get_last_payment_height() + 3;
    network.wait_for_blocks(0, 3);
    network.confirm_payments(0);
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_for_blocks(index, if index == 0 { 2_200 } else { 1 }));
    network.cluster.kill_all().unwrap();
    for index in 0..3 {
        let path = network.get_data_path(index).join("history/0000000000000001/rows");
        corrupt_file(&path, |_| (damaged_height as usize - 1) * ROW_BYTES + 20);
    }
    std::fs::remove_dir_all(network.get_data_path(3).join("history")).unwrap();
    network.cluster.start_stopped().unwrap();
    let (address, height) = (network.cluster.get_rpc_address(3), network.get_last_payment_height());
    let has_block = |_: &_| {
        network.runtime.block_on(async {
            let connection = Connection::connect(&address).await.unwrap();
            let request = GetRawBlocks { first_height: height, limit: Some(1), omit_receipts: false };
            connection
                .read(&request, ReadOptions::FINALIZED)
                .await
                .is_ok_and(|blocks| blocks.value.len() == 1)
        })
    };
    network.cluster.wait_until_status(3, has_block).unwrap();

    // A replay from the genesis ends just below the damage, where no peer can prove a block.
    network.cluster.wipe_validator(3).unwrap();
    network.cluster.restart_validator(3).unwrap();
    network.cluster.wait_until_ready().unwrap();
}

/// Waits until validator `index` fails with `expected` in its log.
fn assert_exits(cluster: &mut LocalCluster, index: usize, expected: &str) {
    let start_time = Instant::now();
    while cluster.take_exit_status(index).unwrap().is_none() {
        assert!(start_time.elapsed() < Duration::from_secs(120), "validator {index} still runs");
        std::thread::sleep(Duration::from_millis(10));
    }
    let log = cluster.read_log_tail(index);
    assert!(log.contains(expected), "the log is {log:?}, expected {expected:?}");
}

#[test]
fn a_validator_exits_on_deleted_or_foreign_files() {
    let mut network = PaymentCluster::start(build_tuning());
    let [first_path, second_path, third_path] = [0, 1, 2].map(|index| network.get_data_path(index));
    let cluster = &mut network.cluster;
    cluster
        .wait_until_status(2, |_| !list_files(&third_path.join("snapshots"), "snapshot").is_empty())
        .unwrap();
    std::fs::remove_dir_all(first_path.join("log")).unwrap();
    assert_exits(cluster, 0, "was deleted or replaced");

    cluster.kill_all().unwrap();
    std::fs::remove_dir_all(&first_path).unwrap();
    std::fs::rename(second_path, first_path).unwrap();
    cluster.restart_validator(0).unwrap();
    assert_exits(cluster, 0, "belongs to validator-1, expected validator-0");

    let other_cluster = LocalCluster::create(PROGRAM, TestNetwork::new_local(1)).unwrap();
    let [source, target] =
        [&other_cluster, &*cluster].map(|cluster| cluster.get_directory().get_snapshot_path());
    std::fs::copy(source, target).unwrap();
    cluster.restart_validator(2).unwrap();
    assert_exits(cluster, 2, "is not the genesis snapshot");
}
