//! Log damage that a start is the first to find.

use std::path::Path;

use mesa_client::Connection;
use mesa_client::api::methods::GetBalance;
use mesa_client::api::{ReadOptions, Readiness, Status};
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::Slot;
use mesa_validator::Tuning;

use crate::support::*;

/// Settings with which every start replays the whole log.
fn build_replay_tuning() -> Tuning {
    Tuning { core_count: Some(1), ..Tuning::default() }
}

fn get_status(network: &mut PaymentCluster, index: usize) -> Status {
    network.cluster.wait_until_status(index, |_| true).unwrap()
}

/// Waits until validator `index` is ready, and has backfilled the blocks that a state sync may have skipped.
fn wait_for_history(network: &mut PaymentCluster, index: usize) {
    let is_complete = |status: &Status| status.node.readiness == Readiness::Ready && !status.is_repairing;
    network.cluster.wait_until_status(index, is_complete).unwrap();
}

/// Changes a byte of the last copy of `content` in the log of validator `index`.
fn damage_record(network: &PaymentCluster, index: usize, content: &[u8]) {
    corrupt_file(&list_files(&network.get_data_path(index).join("log"), "segment")[0], |bytes| {
        bytes.windows(content.len()).rposition(|window| window == content).unwrap()
    });
}

#[test]
fn earlier_log_damage_and_one_lost_disk_do_not_halt_the_ledger() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    network.confirm_payments(0);
    (0..VALIDATOR_COUNT).for_each(|index| network.wait_for_blocks(index, 100));
    network.cluster.kill_all().unwrap();
    damage_record(&network, 0, &network.get_last_transaction());
    network.cluster.wipe_validator(1).unwrap();
    network.cluster.start_stopped().unwrap();
    wait_for_history(&mut network, 0);
    network.assert_votes(0);
}

#[test]
fn three_logs_with_different_holes_and_one_lost_disk_resume_without_a_disaster_recovery() {
    let mut network = PaymentCluster::start(build_replay_tuning());
    let payments = [0, 1, 2].map(|index| {
        network.confirm_payments(index);
        (0..3).for_each(|index| network.wait_for_blocks(index, 50));
        network.get_last_transaction()
    });
    network.cluster.kill_all().unwrap();
    (0..3).for_each(|index| damage_record(&network, index, &payments[index]));
    network.cluster.wipe_validator(3).unwrap();
    network.cluster.start_stopped().unwrap();
    (0..VALIDATOR_COUNT).for_each(|index| wait_for_history(&mut network, index));
    network.assert_votes(0);
}

#[test]
fn a_sole_validator_does_not_continue_below_a_hole_in_its_log() {
    let cluster = TestNetwork { tuning: build_replay_tuning(), ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, cluster).unwrap(), Vec::new());
    network.confirm_payments(0);
    network.wait_for_blocks(0, 100);
    network.cluster.kill_all().unwrap();
    damage_record(&network, 0, &network.get_last_transaction());
    network.cluster.start_stopped().unwrap();
    network.wait_for_log_line(0, "continues in a new segment");
    for _ in 0..100 {
        let status = get_status(&mut network, 0);
        assert!(status.confirmed_height < network.get_last_payment_height(), "{status:?}");
        assert_ne!(status.node.readiness, Readiness::Ready);
        let read_balance = async {
            let connection = Connection::connect(&network.cluster.get_rpc_address(0)).await?;
            connection.read(&GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED).await
        };
        let result = network.runtime.block_on(read_balance);
        assert!(result.is_err(), "{result:?}");
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
}

/// The fixture is the disk of validator 1 of 2, which release 0.3.0 rebuilt from an export. Its log has the export's
/// acked block before that block's ancestors, and then a batch of payments.
#[test]
fn a_log_that_an_earlier_restart_left_misordered_opens_whole() {
    let network =
        TestNetwork { seed: "fixture".into(), tuning: build_replay_tuning(), ..TestNetwork::new_local(2) };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    (0..2).for_each(|index| cluster.wipe_validator(index).unwrap());
    let fixture = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/recovery/fixtures/misordered-4bffb0f");
    copy_directory(&fixture.join("genesis"), cluster.get_directory().get_path());
    copy_directory(&fixture.join("data"), &cluster.get_config(1).data_directory);
    let payments = serde_json::from_slice(&std::fs::read(fixture.join("payments.json")).unwrap()).unwrap();
    let mut network = PaymentCluster::from_stopped(cluster, payments);
    let height = network.get_last_payment_height();
    network.cluster.restart_validator(1).unwrap();
    network.cluster.wait_until_status(1, |status| status.finalized_height >= height).unwrap();
    let read_balance = async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(1)).await?;
        connection.read(&GetBalance { account: BOB_USD }, ReadOptions::CONFIRMED.with_min_slot(Slot(0))).await
    };
    assert_eq!(
        network.runtime.block_on(read_balance).unwrap().value.balance,
        INITIAL_BALANCE + PAYMENTS_PER_BATCH as u64
    );
}
