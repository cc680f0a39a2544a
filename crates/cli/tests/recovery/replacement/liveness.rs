//! After any change that the commands accept, every member can start, and the ledger keeps its history.

use std::path::Path;

use mesa_types::SigningDomain;
use mesa_types::validator_set::Member;

use super::*;

fn start_network(validator_count: usize) -> PaymentCluster {
    let parameters =
        ChainParameters { slot_duration_ms: Some(4), epoch_length_windows: Some(16), ..Default::default() };
    let network =
        TestNetwork { parameters, tuning: build_tuning(), ..TestNetwork::new_local(validator_count) };
    PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new())
}

fn read_key(cluster: &LocalCluster, index: usize) -> SigningKey {
    KeyFile::read(&cluster.get_config(index).key_file).unwrap().key
}

/// Writes `member-INDEX.toml` for validator `index`, and returns the option that adds it.
fn write_member(cluster: &LocalCluster, index: usize, stake: u64) -> String {
    let (address, key) = (cluster.get_config(index).peer_listen, read_key(cluster, index).get_public_key());
    let (name, text) =
        (format!("member-{index}.toml"), format!("address = '{address}'\nstake = {stake}\nkey = '{key}'"));
    std::fs::write(cluster.get_directory().get_path().join(&name), text).unwrap();
    format!("--add {name}")
}

/// Waits until validator `index` has stored the proof of set `number`, and has finalized a block of that set.
fn wait_for_set_start(cluster: &mut LocalCluster, index: usize, number: usize) {
    let path = cluster.get_config(index).data_directory.clone();
    let has_started = |status: &mesa_client::api::Status| {
        let proofs = mesa_storage::read_set_proofs(&path).unwrap();
        proofs.get(number - 1).is_some_and(|proof| status.finalized_slot > proof.set.start_slot)
    };
    cluster.wait_until_status(index, has_started).unwrap();
}

/// Starts a network of one validator with stake 1,000, and adds a second one with stake 400.
fn start_network_with_joiner() -> PaymentCluster {
    let mut network = start_network(1);
    network.confirm_payments(0);
    let cluster = &mut network.cluster;
    let index = cluster.add_validator().unwrap();
    cluster.start_stopped().unwrap();
    schedule_change(cluster, "addition", &write_member(cluster, index, 400), &[0]);
    wait_for_set_start(cluster, index, 1);
    cluster.wait_until_status(index, |status| !status.is_repairing).unwrap();
    cluster.wait_until_ready().unwrap();
    network
}

fn wait_for_retirement(cluster: &mut LocalCluster, index: usize) {
    let error = cluster.wait_until_status(index, |_| false).unwrap_err();
    assert!(cluster.is_retired(index), "{error}");
}

#[test]
fn a_malformed_address_is_refused_by_the_commands_and_stops_no_start() {
    let mut network = start_network_with_joiner();
    let cluster = &mut network.cluster;
    for id in [0, 1] {
        let error = call_admin(cluster, &format!("propose-change bad --address {id}=host")).unwrap_err();
        assert!(error.contains("expected HOST:PORT"), "{error}");
    }
    let error = call_admin(cluster, "propose-change empty --address 1=").unwrap_err();
    assert!(error.contains(r#"has address "", expected HOST:PORT"#), "{error}");
    run_admin(cluster, "propose-change stake --stake 0=1001");

    network.runtime.block_on(async {
        let client = Client::connect(&[cluster.get_rpc_address(0)], ClientOptions::default()).await.unwrap();
        let set = client.refresh_sets().await.unwrap().get_set().clone();
        let build_member = |(member, address): (Member, &str)| Member {
            address: mesa_types::ShortList::try_from_iter(address.bytes()).unwrap(),
            ..member
        };
        let members = set.members.into_iter().zip(["no port", ""]).map(build_member);
        let change = ValidatorChange {
            number: 2,
            proposal_slot: set.start_slot,
            delay_windows: 128,
            min_fee: set.min_fee,
            removed: Default::default(),
            members: mesa_types::ShortList::try_from_iter(members).unwrap(),
        };
        let digest = change.compute_digest(&client.get_genesis().chain_id);
        let signature = read_key(cluster, 0).sign_digest(SigningDomain::Change, &digest);
        let approval = ChangeApproval { change, validator: ValidatorId(0), signature };
        let key_file = cluster.get_directory().read_wallet("carol").unwrap();
        let wallet = Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap();
        let outcome =
            wallet.execute_instruction(Instruction::ApproveChange(approval.into()), Commitment::Finalized);
        assert!(outcome.await.unwrap().get_applied().is_some());
    });
    wait_for_set_start(cluster, 1, 2);
    cluster.kill_all().unwrap();
    cluster.start_stopped().unwrap();
    cluster.wait_until_ready().unwrap();
    network.confirm_payments(1);
}

#[test]
fn validators_reach_each_other_until_they_move_to_their_new_addresses() {
    let mut network = start_network(2);
    let cluster = &mut network.cluster;
    let ports = mesa_testnet::PortReservation::reserve_ports(2).unwrap();
    let addresses = [0, 1].map(|index| format!("127.0.0.1:{}", ports.base_port + index));
    schedule_change(
        cluster,
        "move",
        &format!("--address 0={} --address 1={}", addresses[0], addresses[1]),
        &[0, 1],
    );
    wait_for_set_start(cluster, 1, 1);
    for (index, address) in addresses.iter().enumerate() {
        network.cluster.restart_validator(index).unwrap();
        network.cluster.wait_until_ready().unwrap();
        let old_address = network.cluster.get_config(index).peer_listen.to_string();
        replace_text(&network.cluster.get_directory().get_config_path(index), &old_address, address);
        network.cluster.restart_validator(index).unwrap();
        network.cluster.wait_until_ready().unwrap();
        network.confirm_payments(index);
    }
}

fn replace_text(path: &Path, old: &str, new: &str) {
    let text = std::fs::read_to_string(path).unwrap();
    assert!(text.contains(old), "{text}");
    std::fs::write(path, text.replace(old, new)).unwrap();
}

#[test]
fn a_change_is_refused_while_an_earlier_joiner_has_not_started() {
    let mut network = start_network(1);
    let cluster = &mut network.cluster;
    let [first, second] = [(); 2].map(|()| cluster.add_validator().unwrap());
    schedule_change(cluster, "first", &write_member(cluster, first, 400), &[0]);
    wait_for_set_start(cluster, 0, 1);
    let has_down_peer = |status: &mesa_client::api::Status| {
        status
            .node
            .findings
            .iter()
            .any(|finding| finding.condition == mesa_client::api::ValidatorCondition::Down)
    };
    cluster.wait_until_status(0, has_down_peer).unwrap();
    run_admin(cluster, &format!("propose-change second --delay 1s {}", write_member(cluster, second, 400)));
    run_admin(cluster, "approve-change second second-0 --validator-key validator-0/key.json");
    let submission = "submit-approvals second-0 --key wallets/carol.json";
    let error = call_admin(cluster, submission).unwrap_err();
    assert!(error.contains("validators 1 joined earlier and are down"), "{error}");

    cluster.restart_validator(first).unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.wait_until_status(0, |status| !has_down_peer(status)).unwrap();
    run_admin(cluster, submission);
    wait_for_set_start(cluster, 0, 2);
    cluster.restart_validator(second).unwrap();
    cluster.wait_until_ready().unwrap();
    network.confirm_payments(second);
}

#[test]
fn a_removed_validator_serves_history_while_its_successor_lacks_it() {
    let mut network = start_network_with_joiner();
    schedule_change(&network.cluster, "removal", "--remove 0", &[0]);
    wait_for_retirement(&mut network.cluster, 0);
    network.wait_for_blocks(1, 600);
    network.cluster.kill_validator(1).unwrap();
    std::fs::remove_dir_all(network.get_data_path(1).join("history")).unwrap();
    let cluster = &mut network.cluster;
    cluster.restart_validator(1).unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.wait_until_status(1, |status| status.is_repairing).unwrap();

    // The removed validator would exit if a joiner took its id.
    let index = cluster.add_validator().unwrap();
    run_admin(cluster, &format!("propose-change reuse {}", write_member(cluster, index, 100)));
    run_admin(cluster, "approve-change reuse reuse-1 --validator-key validator-1/key.json");
    let error = call_admin(cluster, "submit-approvals reuse-1 --key wallets/carol.json").unwrap_err();
    assert!(error.contains("validator 1 is repairing"), "{error}");

    cluster.restart_validator(0).unwrap();
    let (address, height) = (cluster.get_rpc_address(1), network.get_last_payment_height());
    let has_block = |_: &_| {
        network.runtime.block_on(async {
            let connection = mesa_client::Connection::connect(&address).await.unwrap();
            let request = mesa_client::api::methods::GetBlock { height: Some(height) };
            connection.read(&request, mesa_client::api::ReadOptions::FINALIZED).await.is_ok()
        })
    };
    network.cluster.wait_until_status(1, has_block).unwrap();
    network.assert_serves_payments(&address);
    assert!(!network.cluster.is_retired(0));
}

#[test]
fn a_process_exits_when_its_peers_have_accepted_another_with_its_key() {
    let mut network = start_network(4);
    let cluster = &mut network.cluster;
    let second = cluster.add_validator().unwrap();
    std::fs::copy(&cluster.get_config(3).key_file, &cluster.get_config(second).key_file).unwrap();
    cluster.pause_validator(3).unwrap();
    cluster.restart_validator(second).unwrap();
    cluster.wait_until_ready().unwrap();
    cluster.resume_validator(3).unwrap();
    let error = cluster.wait_until_status(0, |_| false).unwrap_err().to_string();
    assert!(error.contains("validator 3 exited") && error.contains("run only one of the two"), "{error}");
    network.cluster.restart_validator(0).unwrap();
    network.confirm_payments(second);
}

#[test]
fn a_genesis_key_is_readmitted_under_another_id_with_its_disk_or_without() {
    let mut network = start_network(2);
    let cluster = &mut network.cluster;
    schedule_change(cluster, "removal", "--remove 1", &[0, 1]);
    wait_for_retirement(cluster, 1);
    let successor = cluster.add_validator().unwrap();
    cluster.start_stopped().unwrap();
    schedule_change(cluster, "successor", &write_member(cluster, successor, 100), &[0]);
    wait_for_set_start(cluster, successor, 2);
    schedule_change(cluster, "readmission", &write_member(cluster, 1, 100), &[0]);
    wait_for_set_start(cluster, 0, 3);
    for is_wiped in [false, true] {
        if is_wiped {
            network.cluster.wipe_validator(1).unwrap();
        }
        network.cluster.restart_validator(1).unwrap();
        wait_for_set_start(&mut network.cluster, 1, 3);
        network.cluster.wait_until_ready().unwrap();
        assert_eq!(network.cluster.fetch_status(1).unwrap().node.validator, ValidatorId(2));
        network.confirm_payments(1);
    }
}

#[test]
fn a_removed_key_with_an_empty_directory_waits_for_its_readmission() {
    let mut network = start_network(2);
    let cluster = &mut network.cluster;
    schedule_change(cluster, "removal", "--remove 1", &[0, 1]);
    wait_for_retirement(cluster, 1);
    cluster.wipe_validator(1).unwrap();
    cluster.restart_validator(1).unwrap();
    let log_path = cluster.get_log_path(1);
    let is_waiting =
        |_: &_| std::fs::read_to_string(&log_path).unwrap().contains("waiting for a validator set");
    cluster.wait_until_status(0, is_waiting).unwrap();
    schedule_change(cluster, "readmission", &write_member(cluster, 1, 100), &[0]);
    wait_for_set_start(cluster, 1, 2);
}

#[test]
fn a_validator_that_was_paused_while_all_its_peers_were_replaced_catches_up() {
    let mut network = start_network(2);
    let cluster = &mut network.cluster;
    schedule_change(cluster, "stake", "--stake 1=10", &[0, 1]);
    wait_for_set_start(cluster, 1, 1);
    cluster.pause_validator(1).unwrap();
    let successor = cluster.add_validator().unwrap();
    cluster.start_stopped().unwrap();
    schedule_change(cluster, "addition", &write_member(cluster, successor, 400), &[0]);
    wait_for_set_start(cluster, successor, 2);
    // Findings are refreshed once a second, and the removal is refused while they report the successor as down.
    let is_successor_up = |status: &mesa_client::api::Status| {
        status.node.findings.iter().all(|finding| {
            finding.validator.to_index() != successor
                || finding.condition != mesa_client::api::ValidatorCondition::Down
        })
    };
    cluster.wait_until_status(0, is_successor_up).unwrap();
    schedule_change(cluster, "removal", "--remove 0", &[0]);
    wait_for_retirement(cluster, 0);
    cluster.resume_validator(1).unwrap();
    wait_for_set_start(cluster, 1, 3);
}
