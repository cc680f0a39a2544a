//! Restarts around a change of the validator set.

use std::sync::mpsc::{RecvTimeoutError, sync_channel};
use std::time::Duration;

use mesa_consensus::Message;
use mesa_crypto::KeyFile;
use mesa_network::{Channel, NetworkHandle, RunningTransport, Transport, TransportConfig};
use mesa_storage::{read_set_proofs, write_set_proofs};
use mesa_testnet::ChainParameters;
use mesa_types::ValidatorId;

use super::*;
use crate::replacement::wait_for_set;

fn start_network(validator_count: usize) -> PaymentCluster {
    start_tuned_network(validator_count, build_tuning())
}

fn start_tuned_network(validator_count: usize, tuning: Tuning) -> PaymentCluster {
    let parameters = ChainParameters { epoch_length_windows: Some(16), ..Default::default() };
    let network = TestNetwork { parameters, tuning, ..TestNetwork::new_local(validator_count) };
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

/// Resumes the chain without validator 1, whose disk keeps the proof of a set that the restart has abandoned.
fn abandon_set_of_validator_1(mut network: PaymentCluster) -> PaymentCluster {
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
    network
}

#[test]
fn consensus_ignores_the_proof_of_an_abandoned_set_from_a_peer() {
    let mut network = abandon_set_of_validator_1(start_network(VALIDATOR_COUNT));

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

/// Connects to the other validators as the stopped validator `index`, and discards their frames.
fn start_transport(network: &PaymentCluster, index: usize) -> (NetworkHandle, RunningTransport) {
    let (cluster, genesis) = (&network.cluster, network.cluster.get_directory().read_genesis().unwrap());
    let config = TransportConfig {
        chain_id: genesis.compute_chain_id(),
        own_id: ValidatorId(index as u16),
        key_seed: KeyFile::read(&cluster.get_config(index).key_file).unwrap().key.get_seed(),
        validator_keys: genesis.validators.iter().map(|validator| validator.key).collect(),
        addresses: (0..VALIDATOR_COUNT)
            .map(|peer| Some(cluster.get_config(peer).peer_listen.to_string()))
            .collect(),
        neighbors: None,
        options: Default::default(),
    };
    let listener = std::net::TcpListener::bind(cluster.get_config(index).peer_listen).unwrap();
    let transport = Transport::new(config, listener).unwrap();
    (transport.get_handle(), transport.start(|_, _, _| {}).unwrap())
}

/// The replay starts at the genesis, so its finalized state does not contradict the proof for the first 1,000 blocks.
#[test]
fn consensus_ignores_the_proof_of_an_abandoned_set_during_a_replay() {
    let mut network = start_tuned_network(VALIDATOR_COUNT, build_replay_tuning());
    (0..5).for_each(|_| network.wait_for_blocks(0, 200));
    let mut network = abandon_set_of_validator_1(network);
    network.cluster.kill_all().unwrap();
    let proof = read_set_proofs(&network.get_data_path(1)).unwrap().remove(0);
    let (start_slot, frame) = (proof.set.start_slot, Message::encode_list(&[Message::SetProof(proof)]));
    let ((peer, _transport), (stop_sender, stop_receiver)) =
        (start_transport(&network, 1), sync_channel::<()>(0));
    let sender = std::thread::spawn(move || {
        while stop_receiver.recv_timeout(Duration::from_millis(1)) == Err(RecvTimeoutError::Timeout) {
            peer.send_frame(ValidatorId(0), Channel::Consensus, frame.clone());
        }
    });
    network.cluster.restart_validator(0).unwrap();
    let (data_path, log_path) = (network.get_data_path(0), network.cluster.get_log_path(0));
    let has_replayed = |status: &Status| {
        let has_adopted = !read_set_proofs(&data_path).unwrap().is_empty()
            || std::fs::read_to_string(&log_path).unwrap().contains("to drop validator set 1");
        assert!(!has_adopted, "validator 0 adopted the abandoned set");
        status.finalized_slot >= start_slot
    };
    network.cluster.wait_until_status(0, has_replayed).unwrap();
    drop(stop_sender);
    sender.join().unwrap();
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

#[test]
fn the_remedies_for_damaged_set_proofs_keep_every_block() {
    let mut network = start_tuned_network(1, build_replay_tuning());
    let cluster = &mut network.cluster;
    let joined = cluster.add_validator().unwrap();
    cluster.start_stopped().unwrap();
    let config = cluster.get_config(joined);
    let key = KeyFile::read(&config.key_file).unwrap().key.get_public_key();
    let member = format!("address = '{}'\nstake = 100\nkey = '{key}'", config.peer_listen);
    std::fs::write(cluster.get_directory().get_path().join("member.toml"), member).unwrap();
    schedule_change(cluster, "addition", "--add member.toml", &[0]);
    let start_slot = wait_for_set(cluster, 1);
    cluster.wait_until_status(joined, |status| status.finalized_slot > start_slot).unwrap();
    network.confirm_payments(0);
    network.wait_for_blocks(0, 1);
    network.cluster.kill_all().unwrap();
    let [genesis_path, joined_path] = [0, joined].map(|index| network.get_data_path(index));

    corrupt_file(&joined_path.join("validator-sets"), |_| 40);
    assert_refused(network.try_recover(joined, "export", "1.json"), "copy that file");
    std::fs::copy(genesis_path.join("validator-sets"), joined_path.join("validator-sets")).unwrap();
    network.try_recover(joined, "export", "1.json").unwrap();

    // No other copy remains, but the log has the block that scheduled the set.
    network.cluster.wipe_validator(joined).unwrap();
    corrupt_file(&genesis_path.join("validator-sets"), |_| 40);
    assert_refused(network.try_recover(0, "apply", &network.export_validators([0])), "until it has rebuilt");
    network.cluster.restart_validator(0).unwrap();
    network.cluster.wait_until_status(0, |_| !read_set_proofs(&genesis_path).unwrap().is_empty()).unwrap();
    network.cluster.kill_all().unwrap();
    // With its signer state, validator 0 would be a quorum.
    damage_log(&network, 0, 0.0);
    network.restart_from_exports();
    start_validators(&mut network, &[0, joined]);
    network.assert_has_payments(joined);
}
