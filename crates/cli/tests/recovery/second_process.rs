//! Two processes with the key of a validator that is a quorum alone.

use std::time::Duration;

use mesa_client::api::Readiness;
use mesa_testnet::{LocalCluster, TestNetwork};

use crate::support::*;

#[test]
fn a_second_process_of_a_validator_with_a_quorums_stake_signs_nothing() {
    let network = TestNetwork {
        stakes: vec![7_000],
        tuning: build_tuning(),
        ..TestNetwork::new_local(VALIDATOR_COUNT)
    };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    network.cluster.kill_all().unwrap();
    let second = network.cluster.add_validator().unwrap();
    std::fs::copy(&network.cluster.get_config(0).key_file, &network.cluster.get_config(second).key_file)
        .unwrap();
    copy_directory(&network.get_data_path(0), &network.get_data_path(second));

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
