//! A second network with the same genesis and keys stands for a retired quorum whose keys have leaked.

use std::fs::File;
use std::path::Path;
use std::process::{Child, Output};

use mesa_storage::read_set_proofs;
use mesa_testnet::{PortReservation, spawn_child};
use mesa_types::ValidatorSet;
use mesa_validator::Config;

use super::*;

/// Starts a network of one validator, and returns it with its set 1, which has `min_fee`.
fn start_network(min_fee: u64) -> (LocalCluster, ValidatorSet) {
    let parameters = ChainParameters { epoch_length_windows: Some(16), ..Default::default() };
    let network =
        TestNetwork { seed: "leak".into(), parameters, tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::start(PROGRAM, network).unwrap();
    schedule_change(&cluster, "change", &format!("--min-fee {min_fee}"), &[0]);
    wait_for_set(&mut cluster, 1);
    let set = read_set_proofs(&cluster.get_config(0).data_directory).unwrap()[0].set.clone();
    (cluster, set)
}

fn run_join(cluster: &LocalCluster, options: &[&str]) -> Output {
    let mut command = Command::new(PROGRAM);
    command.args(["join", "--address", "127.0.0.1:1", "--stake", "1", "--data-dir"]);
    command.arg(cluster.get_directory().get_path()).args(options).output().unwrap()
}

struct Node(Child);

impl Drop for Node {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

/// Runs `subcommand` with `config_path`, first while only `forged` answers, and then while `genuine` does too. Returns
/// the first set that it stores.
fn get_stored_set(
    subcommand: &str,
    config_path: &Path,
    genuine: &mut LocalCluster,
    forged: &mut LocalCluster,
) -> ValidatorSet {
    let (log_path, data_path) = (config_path.with_file_name("log"), config_path.with_file_name("data"));
    let read_set = || Some(read_set_proofs(&data_path).ok()?.first()?.set.clone());
    genuine.kill_all().unwrap();
    let mut command = Command::new(PROGRAM);
    command.args([subcommand, "--config"]).arg(config_path).stderr(File::create(&log_path).unwrap());
    let _node = Node(spawn_child(command).unwrap());
    let is_waiting = || std::fs::read_to_string(&log_path).unwrap().contains("trusted_set");
    forged.wait_until_status(0, |_| is_waiting() || read_set().is_some()).unwrap();
    genuine.start_stopped().unwrap();
    forged.wait_until_status(0, |_| read_set().is_some()).unwrap();
    read_set().unwrap()
}

#[test]
fn retired_keys_give_no_forged_set_to_a_joining_validator_or_an_archive() {
    let ((mut genuine, set), (mut forged, forged_set)) = (start_network(2), start_network(3));
    let directory = genuine.get_directory().clone();
    assert_eq!(directory.read_genesis().unwrap(), forged.get_directory().read_genesis().unwrap());
    assert_ne!(set, forged_set);
    let addresses = [&forged, &genuine].map(|cluster| cluster.get_config(0).peer_listen.to_string());

    let output = run_join(&genuine, &["--bootstrap-peers", &addresses.join(",")]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("prove different validator sets"), "{output:?}");
    assert!(run_join(&genuine, &[]).status.success());
    let config_path = directory.get_config_path(1);
    let config = Config { bootstrap_peers: addresses.to_vec(), ..Config::load(&config_path).unwrap() };
    Config { trusted_set: None, ..config.clone() }.save(&config_path).unwrap();
    for _ in 0..2 {
        let output =
            Command::new(PROGRAM).args(["validator", "--config"]).arg(&config_path).output().unwrap();
        assert!(String::from_utf8_lossy(&output.stderr).contains("--trusted-set HASH"), "{output:?}");
        assert_eq!(
            read_set_proofs(&config.data_directory).unwrap(),
            [],
            "a start without trusted_set took a set"
        );
    }
    config.save(&config_path).unwrap();
    assert_eq!(get_stored_set("validator", &config_path, &mut genuine, &mut forged), set);

    let (config_path, port) =
        (directory.get_path().join("archive.toml"), PortReservation::reserve_ports(1).unwrap());
    let config = format!(
        "genesis_file = 'genesis.json'\ngenesis_snapshot_file = 'genesis.snapshot'\ndata_directory = 'data'\n\
         rpc_listen = '127.0.0.1:{}'\nvalidator_addresses = {:?}\nsource_addresses = {:?}\ntrusted_set = '{}'\n\
         tuning = {{ core_count = 1, rpc.access = 'public' }}",
        port.base_port,
        genuine.list_rpc_addresses(),
        forged.list_rpc_addresses(),
        set.compute_hash(),
    );
    std::fs::write(&config_path, config).unwrap();
    assert_eq!(get_stored_set("archive", &config_path, &mut genuine, &mut forged), set);

    genuine.kill_all().unwrap();
    let output = run_join(&genuine, &[]);
    assert!(String::from_utf8_lossy(&output.stderr).contains("--trusted-set"), "{output:?}");
    assert!(run_join(&genuine, &["--trusted-set", &set.compute_hash().to_string()]).status.success());
    assert_eq!(Config::load(&directory.get_config_path(2)).unwrap().trusted_set, Some(set.compute_hash()));
}

#[test]
fn retired_keys_give_no_forged_set_to_an_archive_without_a_trusted_set() {
    let ((mut genuine, set), (mut forged, _)) = (start_network(2), start_network(3));
    let (config_path, port) =
        (genuine.get_directory().get_path().join("archive.toml"), PortReservation::reserve_ports(1).unwrap());
    let config = format!(
        "genesis_file = 'genesis.json'\ngenesis_snapshot_file = 'genesis.snapshot'\ndata_directory = 'data'\n\
         rpc_listen = '127.0.0.1:{}'\nvalidator_addresses = {:?}\nsource_addresses = {:?}\ntuning = {{ core_count = 1, rpc.access = 'public' }}",
        port.base_port,
        genuine.list_rpc_addresses(),
        forged.list_rpc_addresses(),
    );
    std::fs::write(&config_path, config).unwrap();
    assert_eq!(get_stored_set("archive", &config_path, &mut genuine, &mut forged), set);
}

#[test]
fn a_trusted_set_of_another_chain_fails_at_once_with_the_remedy() {
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut cluster = LocalCluster::start(PROGRAM, network).unwrap();
    let (directory, hash) = (cluster.get_directory().clone(), mesa_types::Hash::digest(&[b"old set"]));

    let (config_path, log_path) =
        (directory.get_path().join("archive.toml"), directory.get_path().join("log"));
    let port = PortReservation::reserve_ports(1).unwrap();
    let config = format!(
        "genesis_file = 'genesis.json'\ngenesis_snapshot_file = 'genesis.snapshot'\ndata_directory = 'data'\n\
         rpc_listen = '127.0.0.1:{}'\nvalidator_addresses = {:?}\ntrusted_set = '{hash}'\ntuning = {{ core_count = 1, rpc.access = 'public' }}",
        port.base_port,
        cluster.list_rpc_addresses(),
    );
    std::fs::write(&config_path, config).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["archive", "--config"]).arg(&config_path).stderr(File::create(&log_path).unwrap());
    let mut archive = Node(spawn_child(command).unwrap());
    let has_remedy = || std::fs::read_to_string(&log_path).unwrap().contains("remove trusted_set");
    cluster.wait_until_status(0, |_| has_remedy()).unwrap();
    assert!(!archive.0.wait().unwrap().success());

    cluster.wipe_validator(0).unwrap();
    let config_path = directory.get_config_path(0);
    let run_initialize = |hash| {
        Config { trusted_set: Some(hash), ..Config::load(&config_path).unwrap() }.save(&config_path).unwrap();
        Command::new(PROGRAM)
            .args(["validator", "--initialize", "--config"])
            .arg(&config_path)
            .output()
            .unwrap()
    };
    let output = run_initialize(hash);
    assert!(!output.status.success(), "{output:?}");
    assert!(String::from_utf8_lossy(&output.stderr).contains("remove trusted_set"), "{output:?}");
    let output =
        run_initialize(ValidatorSet::from_genesis(&directory.read_genesis().unwrap()).compute_hash());
    assert!(output.status.success(), "{output:?}");
}

/// Validator 0 is a quorum of the genesis set, and continues that set's chain after it has retired.
#[test]
fn an_empty_validator_replays_no_block_that_only_retired_keys_have_confirmed() {
    let parameters = ChainParameters { epoch_length_windows: Some(16), ..Default::default() };
    // Without snapshots, the validator must replay the genuine blocks of the retired set.
    let tuning = mesa_validator::Tuning { core_count: Some(1), ..Default::default() };
    let layout = TestNetwork { stakes: vec![98, 1, 1], parameters, tuning, ..TestNetwork::new_local(3) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, layout).unwrap(), Vec::new());
    let (data_path, copy_path) = (network.get_data_path(0), network.get_data_path(0).with_file_name("copy"));
    network.cluster.kill_all().unwrap();
    copy_directory(&data_path, &copy_path);
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    schedule_change(&network.cluster, "change", "--stake 0=1 --stake 1=98", &[0]);
    let start_slot = wait_for_set(&mut network.cluster, 1);
    network.cluster.wait_until_status(1, |status| status.finalized_slot > start_slot).unwrap();
    network.cluster.kill_all().unwrap();

    std::fs::remove_dir_all(&data_path).unwrap();
    std::fs::rename(&copy_path, &data_path).unwrap();
    network.cluster.wipe_validator(2).unwrap();
    let proofs = read_set_proofs(&network.get_data_path(1)).unwrap();
    mesa_storage::write_set_proofs(&network.get_data_path(2), &proofs).unwrap();
    network.cluster.restart_validator(0).unwrap();
    network.wait_for_blocks(0, 50);
    // Only the start on the empty directory gets `--trusted-set`.
    for start_index in 0..2 {
        network.cluster.restart_validator(2).unwrap();
        network.cluster.wait_until_status(2, |status| status.node.current_slot.0 > 50).unwrap();
        network.wait_for_blocks(0, 100);
        let height = network.cluster.fetch_status(2).unwrap().confirmed_height;
        assert_eq!(height, 0, "start {start_index} has replayed forged blocks");
    }

    network.cluster.kill_all().unwrap();
    network.cluster.wipe_validator(2).unwrap();
    (1..3).for_each(|index| network.cluster.restart_validator(index).unwrap());
    network.cluster.wait_until_status(2, |status| status.finalized_slot > start_slot).unwrap();
}

/// The executors stop below the new set, so its first blocks are certified while the preceding ones are unconfirmed.
#[cfg(feature = "fault-injection")]
#[test]
fn a_returning_validator_with_the_new_trusted_set_votes_for_the_last_blocks_of_the_old_one() {
    use mesa_validator::admin::AdminRequest;

    let parameters = ChainParameters { epoch_length_windows: Some(16), ..Default::default() };
    let layout = TestNetwork { parameters, tuning: build_tuning(), ..TestNetwork::new_local(4) };
    let cluster = &mut LocalCluster::start(PROGRAM, layout).unwrap();
    schedule_change(cluster, "change", "--stake 0=1001", &[0, 1, 2]);
    let start_slot = wait_for_set(cluster, 1);
    let slot = Slot(start_slot.0 - 8);
    let request =
        AdminRequest::InjectFault { kind: "stall:3600000".into(), slot, repeat_interval_transactions: None };
    (0..3).for_each(|index| cluster.send_admin_request(index, &request).unwrap());
    let proofs = read_set_proofs(&cluster.get_config(0).data_directory).unwrap();
    cluster.kill_validator(3).unwrap();
    cluster.wait_until_status(0, |status| status.node.current_slot.0 > start_slot.0 + 8).unwrap();
    cluster.kill_all().unwrap();

    let path = cluster.get_directory().get_config_path(3);
    Config { trusted_set: Some(proofs[0].set.compute_hash()), ..Config::load(&path).unwrap() }
        .save(&path)
        .unwrap();
    [0, 1, 3].into_iter().for_each(|index| cluster.restart_validator(index).unwrap());
    cluster.wait_until_status(3, |status| status.finalized_slot > start_slot).unwrap();
}
