//! Two processes with one validator's key.

use std::time::Duration;

use mesa_client::Connection;
use mesa_client::api::methods::GetBalance;
use mesa_client::api::{NodeState, ReadOptions, Readiness};
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::Slot;
use mesa_validator::Config;

use crate::support::*;

/// Returns a stopped network whose validator 0 has `stake` beside 3,000, and the index of a copy of that validator.
fn create_network_with_copy(stake: u64) -> (PaymentCluster, usize) {
    let network = TestNetwork {
        stakes: vec![stake],
        tuning: build_tuning(),
        ..TestNetwork::new_local(VALIDATOR_COUNT)
    };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    network.cluster.kill_all().unwrap();
    let second = network.cluster.add_validator().unwrap();
    std::fs::copy(&network.cluster.get_config(0).key_file, &network.cluster.get_config(second).key_file)
        .unwrap();
    copy_directory(&network.get_data_path(0), &network.get_data_path(second));
    (network, second)
}

#[test]
fn a_second_process_of_a_validator_with_a_quorums_stake_signs_nothing() {
    let (mut network, second) = create_network_with_copy(7_000);

    // It needs no peer to start.
    network.cluster.restart_validator(0).unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(0);
    (1..VALIDATOR_COUNT).for_each(|index| network.cluster.restart_validator(index).unwrap());
    (1..VALIDATOR_COUNT).for_each(|index| network.assert_has_payments(index));

    network.cluster.restart_validator(second).unwrap();
    network.cluster.wait_until_status(second, |_| true).unwrap();
    // Load can only make this sleep miss a second chain.
    std::thread::sleep(Duration::from_secs(5));
    let status = network.cluster.wait_until_status(second, |_| true).unwrap();
    assert_ne!(status.node.readiness, Readiness::Ready, "the second process runs its own chain");
}

#[test]
fn an_isolated_second_process_with_two_thirds_of_the_stake_signs_nothing() {
    let (mut network, second) = create_network_with_copy(6_000);
    network.cluster.restart_validator(second).unwrap();
    network.cluster.wait_until_status(second, |_| true).unwrap();
    // Load can only make this sleep miss a second chain.
    std::thread::sleep(Duration::from_secs(3));
    let condition = network.cluster.fetch_status(second).unwrap().node.condition.unwrap();
    assert_eq!(condition.state, NodeState::Starting);
}

/// A stated limit: the process cannot tell its peers' outage from a partition.
#[test]
fn an_isolated_second_process_with_over_two_thirds_of_the_stake_runs_its_own_chain() {
    let (mut network, second) = create_network_with_copy(6_001);
    network.cluster.restart_validator(0).unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.confirm_payments(0);
    network.assert_has_payments(0);

    network.cluster.restart_validator(second).unwrap();
    let height = network.get_last_payment_height();
    network.cluster.wait_until_status(second, |status| status.finalized_height >= height).unwrap();
    let read_account = async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(second)).await?;
        let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
        connection.read(&GetBalance { account: BOB_USD }, options).await
    };
    assert_eq!(network.runtime.block_on(read_account).unwrap().value.balance, INITIAL_BALANCE);
}

/// Makes the validator at `index` dial `address` for validator `peer`.
fn redirect_peer(cluster: &LocalCluster, index: usize, peer: usize, address: String) {
    let config = cluster.get_config(index).clone();
    let mut addresses: Vec<String> =
        serde_json::from_slice(&std::fs::read(&config.peers_file).unwrap()).unwrap();
    addresses[peer] = address;
    let peers_file = config.key_file.with_file_name("peers.json");
    std::fs::write(&peers_file, serde_json::to_vec(&addresses).unwrap()).unwrap();
    Config { peers_file, ..config }.save(&cluster.get_directory().get_config_path(index)).unwrap();
}

/// Of 65 validators, seven have nearly all stake. Validator 0 has the neighbors 1 to 4, and 4 also has 10 and 16.
#[test]
fn one_neighbor_does_not_let_a_second_process_sign_in_an_overlay() {
    let mut stakes = vec![1; 65];
    stakes[..5].fill(1_000_000);
    (stakes[10], stakes[16]) = (10_000_000, 10_000_000);
    let network = TestNetwork { stakes, tuning: build_tuning(), ..TestNetwork::new_local(65) };
    let mut cluster = LocalCluster::create(PROGRAM, network).unwrap();
    let second = cluster.add_validator().unwrap();
    std::fs::copy(&cluster.get_config(0).key_file, &cluster.get_config(second).key_file).unwrap();
    copy_directory(&cluster.get_config(0).data_directory, &cluster.get_config(second).data_directory);
    // Validator 4 is connected only to the second process. Validator 5 is down.
    redirect_peer(&cluster, 0, 4, cluster.get_config(5).peer_listen.to_string());
    redirect_peer(&cluster, 4, 0, cluster.get_config(second).peer_listen.to_string());
    [0, 1, 2, 3, 4, 10, 16].into_iter().for_each(|index| cluster.restart_validator(index).unwrap());
    for index in 0..4 {
        cluster.wait_until_status(index, |status| !status.node.tower.is_empty()).unwrap();
    }

    cluster.restart_validator(second).unwrap();
    cluster.wait_until_status(second, |_| true).unwrap();
    let height = cluster.wait_until_status(10, |_| true).unwrap().confirmed_height;
    cluster.wait_until_status(10, |status| status.confirmed_height > height + 200).unwrap();
    let status = cluster.wait_until_status(second, |_| true).unwrap();
    assert!(status.node.tower.is_empty(), "the second process votes although 3 of 4 neighbors refuse it");

    cluster.kill_validator(0).unwrap();
    cluster.wait_until_status(second, |status| !status.node.tower.is_empty()).unwrap();
}
