//! Nodes without `genesis.snapshot`, and one whose blocks are on a second volume.

use std::fs;

use mesa_client::Connection;
use mesa_client::api::methods::{GetGenesisBalance, GetTransaction};
use mesa_client::api::{ErrorCode, ReadOptions, Status};
use mesa_testnet::{LocalCluster, TestNetwork};
use mesa_types::AccountId;
use mesa_validator::Config;

use crate::support::*;

#[test]
fn validator_runs_on_two_volumes_without_the_genesis_file_and_survives_the_loss_of_its_blocks() {
    let network = TestNetwork { tuning: build_tuning(), ..TestNetwork::new_local(VALIDATOR_COUNT) };
    let (cluster, volume) = (LocalCluster::create(PROGRAM, network).unwrap(), tempfile::tempdir().unwrap());
    let genesis_path = cluster.get_directory().get_path().join("own.snapshot");
    fs::copy(cluster.get_directory().get_snapshot_path(), &genesis_path).unwrap();
    let config = Config {
        block_directory: Some(volume.path().into()),
        genesis_snapshot_file: genesis_path.clone(),
        ..cluster.get_config(3).clone()
    };
    config.save(&cluster.get_directory().get_config_path(3)).unwrap();
    let block_path =
        volume.path().join(cluster.get_directory().read_genesis().unwrap().compute_chain_id().to_string());
    fs::create_dir(&block_path).unwrap();
    for name in ["log", "history"].into_iter().filter(|name| config.data_directory.join(name).exists()) {
        fs::rename(config.data_directory.join(name), block_path.join(name)).unwrap();
    }
    let mut network = PaymentCluster::resume(cluster, Vec::new());
    network.confirm_payments(3);
    let snapshots_path = config.data_directory.join("snapshots");
    network.cluster.wait_until_status(3, |_| !list_files(&snapshots_path, "snapshot").is_empty()).unwrap();
    network.cluster.kill_validator(3).unwrap();
    fs::remove_file(genesis_path).unwrap();
    network.cluster.restart_validator(3).unwrap();
    network.assert_has_payments(3);
    let error = network.runtime.block_on(async {
        let connection = Connection::connect(&network.cluster.get_rpc_address(3)).await.unwrap();
        connection
            .read(&GetGenesisBalance { account: AccountId(0) }, ReadOptions::CONFIRMED)
            .await
            .unwrap_err()
    });
    assert_eq!(error.get_code(), Some(ErrorCode::HistoryUnavailable), "{error}");

    network.cluster.kill_validator(3).unwrap();
    fs::remove_dir_all(&block_path).unwrap();
    network.cluster.restart_validator(3).unwrap();
    super::assert_exits(&mut network.cluster, 3, "mount that volume");
    ["log", "history"].iter().for_each(|name| fs::remove_file(config.data_directory.join(name)).unwrap());
    network.cluster.restart_validator(3).unwrap();
    let (address, id) = (network.cluster.get_rpc_address(3), network.payments.last().unwrap().0);
    let find_payment = async || {
        let connection = Connection::connect(&address).await.ok()?;
        connection.read(&GetTransaction { id }, ReadOptions::CONFIRMED).await.ok()?.value
    };
    network.cluster.wait_until_status(3, |_| network.runtime.block_on(find_payment()).is_some()).unwrap();
    network.assert_votes(3);
    assert!(block_path.join("log").read_dir().unwrap().next().is_some());
}

#[test]
fn an_empty_validator_and_a_new_gateway_start_without_the_genesis_file() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.cluster.wipe_validator(3).unwrap();
    fs::remove_file(network.cluster.get_directory().get_snapshot_path()).unwrap();
    network.wait_for_blocks(0, 100);
    network.cluster.add_gateway(None).unwrap();
    network.cluster.start_stopped().unwrap();
    network.wait_for_log_line(3, "downloads a state from its peers");
    let height = network.get_last_payment_height();
    let is_complete = |status: &Status| status.finalized_height >= height && !status.is_repairing;
    network.cluster.wait_until_gateway_status(0, is_complete).unwrap();
    network.assert_serves_payments(&network.cluster.get_gateways()[0].get_rpc_address());
    network.cluster.wait_until_status(3, is_complete).unwrap();
    network.assert_votes(3);
}
