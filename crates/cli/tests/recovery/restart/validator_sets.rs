//! Restarts around a change of the validator set.

use mesa_storage::{read_set_proofs, write_set_proofs};
use mesa_testnet::ChainParameters;

use super::*;
use crate::replacement::wait_for_set;

fn start_network(validator_count: usize) -> PaymentCluster {
    let parameters = ChainParameters { epoch_length_windows: Some(16), ..Default::default() };
    let network =
        TestNetwork { parameters, tuning: build_tuning(), ..TestNetwork::new_local(validator_count) };
    PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new())
}

#[test]
fn a_removed_validator_contributes_the_blocks_that_only_it_holds() {
    let mut network = start_network(5);
    schedule_change(&network.cluster, "removal", "--remove 4", &[0, 1, 2, 3]);
    let start_slot = wait_for_set(&mut network.cluster, 1);
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    let height = network.get_last_payment_height();
    let has_left = |status: &Status| status.confirmed_slot > start_slot && status.finalized_height >= height;
    network.cluster.wait_until_status(4, has_left).unwrap();
    network.cluster.kill_all().unwrap();
    (1..4).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    assert!(network.restart_from_exports() > start_slot);
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_status(0, |status| status.finalized_height >= height).unwrap();
    wait_for_history(&mut network, 0);
    network.assert_votes(0);
}

#[test]
fn the_proof_of_an_abandoned_set_is_dropped() {
    let mut network = start_network(VALIDATOR_COUNT);
    network.cluster.kill_validator(0).unwrap();
    schedule_change(&network.cluster, "abandoned", "--stake 3=1", &[1, 2, 3]);
    let path = network.get_data_path(1);
    network.cluster.wait_until_status(1, |_| !read_set_proofs(&path).unwrap().is_empty()).unwrap();
    network.cluster.kill_all().unwrap();
    let proofs = read_set_proofs(&path).unwrap();
    (1..4).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let paths = Vec::from_iter((0..VALIDATOR_COUNT).map(|index| network.get_data_path(index)));
    let has_no_proof = || paths.iter().all(|path| read_set_proofs(path).unwrap().is_empty());

    // A survivor and a lost validator have fetched it without its blocks.
    paths[..2].iter().for_each(|path| write_set_proofs(path, &proofs).unwrap());
    assert_refused(network.try_recover(2, "apply", &network.export_validators([0])), "--accept-slot");
    assert!(read_set_proofs(&paths[2]).unwrap().is_empty());
    network.restart_from_exports();
    assert!(has_no_proof());

    // A validator that applied nothing still has it, and its peers can fetch it.
    write_set_proofs(&paths[3], &proofs).unwrap();
    network.cluster.start_stopped().unwrap();
    network.wait_for_log_line(3, "to drop validator set 1");
    network.cluster.wait_until_status(3, |status| status.finalized_slot > proofs[0].set.start_slot).unwrap();
    wait_for_history(&mut network, 3);
    network.assert_votes(3);
    assert!(has_no_proof());
}

#[test]
fn consensus_ignores_the_proof_of_an_abandoned_set_from_a_peer() {
    let mut network = start_network(VALIDATOR_COUNT);
    network.cluster.kill_validator(0).unwrap();
    schedule_change(&network.cluster, "abandoned", "--stake 3=1", &[1, 2, 3]);
    let path = network.get_data_path(1);
    network.cluster.wait_until_status(1, |_| !read_set_proofs(&path).unwrap().is_empty()).unwrap();
    network.cluster.kill_all().unwrap();
    let start_slot = read_set_proofs(&path).unwrap()[0].set.start_slot;
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());
    let (exports, resumed) = (network.export_validators([0]), [0, 2, 3]);
    for index in resumed {
        network.try_recover(index, "apply", &exports).unwrap();
        network.cluster.restart_validator(index).unwrap();
    }
    for index in resumed {
        network.cluster.wait_until_status(index, |status| status.finalized_slot > start_slot).unwrap();
    }

    // Validator 1 returns with the proof, and a stalled window makes its peers request the next set.
    network.cluster.restart_validator(1).unwrap();
    get_status(&mut network, 1);
    network.cluster.kill_validator(3).unwrap();
    std::thread::sleep(std::time::Duration::from_secs(5));
    for index in [0, 2] {
        let log = std::fs::read_to_string(network.cluster.get_log_path(index)).unwrap();
        assert!(!log.contains("to drop validator set 1"), "validator {index} adopted the abandoned set");
        assert!(read_set_proofs(&network.get_data_path(index)).unwrap().is_empty());
    }
}

#[test]
fn apply_drops_an_abandoned_set_whose_proof_is_below_the_plan() {
    let mut network = start_network(VALIDATOR_COUNT);
    network.cluster.kill_validator(0).unwrap();
    schedule_change(&network.cluster, "abandoned", "--stake 3=1", &[1, 2, 3]);
    let path = network.get_data_path(1);
    network.cluster.wait_until_status(1, |_| !read_set_proofs(&path).unwrap().is_empty()).unwrap();
    network.cluster.kill_all().unwrap();
    let proofs = read_set_proofs(&path).unwrap();
    (1..4).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    network
        .cluster
        .wait_until_status(0, |status| status.finalized_slot > proofs[0].confirmation.vote.slot)
        .unwrap();
    network.cluster.kill_all().unwrap();

    write_set_proofs(&network.get_data_path(0), &proofs).unwrap();
    (1..4).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    network.restart_from_exports();
    for index in 0..VALIDATOR_COUNT {
        assert!(
            read_set_proofs(&network.get_data_path(index)).unwrap().is_empty(),
            "the abandoned set is kept"
        );
    }
}
