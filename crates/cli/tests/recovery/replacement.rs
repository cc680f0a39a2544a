//! Replaces validators through the operators' commands.

mod liveness;
mod trusted_set;

use std::process::Command;
use std::time::Duration;

use mesa_client::api::Commitment;
use mesa_client::{Client, ClientOptions, Wallet};
use mesa_crypto::{KeyFile, SigningKey};
use mesa_testnet::{ChainParameters, LocalCluster, TestNetwork};
use mesa_types::{ChangeApproval, Instruction, Signature, Slot, ValidatorChange, ValidatorId};

use crate::support::*;

fn call_admin(cluster: &LocalCluster, arguments: &str) -> Result<(), String> {
    let directory = cluster.get_directory().get_path();
    let mut command = Command::new(PROGRAM);
    command.arg("admin").args(arguments.split(' ')).args(["--rpc", &cluster.list_rpc_addresses().join(",")]);
    // A paused validator may leave the listed nodes without a majority.
    command.args(["--genesis", "genesis.json"]);
    let output =
        command.current_dir(directory).env("MESA_STATE_DIR", directory.join("state")).output().unwrap();
    output.status.success().then_some(()).ok_or_else(|| String::from_utf8_lossy(&output.stderr).into())
}

fn run_admin(cluster: &LocalCluster, arguments: &str) {
    call_admin(cluster, arguments).unwrap_or_else(|error| panic!("{arguments}: {error}"));
}

/// Schedules the change that `options` describe, with the approvals of the validators at `indexes`.
pub fn schedule_change(cluster: &LocalCluster, name: &str, options: &str, indexes: &[usize]) {
    schedule_delayed_change(cluster, name, &format!("--delay 1s {options}"), indexes);
}

/// Like [`schedule_change`], with the delay in `options`.
pub fn schedule_delayed_change(cluster: &LocalCluster, name: &str, options: &str, indexes: &[usize]) {
    run_admin(cluster, &format!("propose-change {name} {options}"));
    for index in indexes {
        run_admin(
            cluster,
            &format!(
                "approve-change {name} {name}-{index} --allow-dominant-stake --validator-key {}",
                cluster.get_config(*index).key_file.display()
            ),
        );
        run_admin(cluster, &format!("submit-approvals {name}-{index} --key wallets/carol.json"));
    }
}

/// Runs the removed validator 0 without a peer, until it has told the service manager that its start has ended.
fn assert_start_ends_as_leaving(cluster: &LocalCluster) {
    let socket_path = cluster.get_directory().get_path().join("notify.sock");
    let socket = std::os::unix::net::UnixDatagram::bind(&socket_path).unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(120))).unwrap();
    let mut command = Command::new(PROGRAM);
    command.args(["validator", "--config"]).arg(cluster.get_directory().get_config_path(0));
    command.env("NOTIFY_SOCKET", socket_path).stderr(std::process::Stdio::null());
    let (mut child, mut buffer) = (mesa_testnet::spawn_child(command).unwrap(), [0; 1024]);
    let receive_message = || {
        let length = socket.recv(&mut buffer).ok()?;
        Some(String::from_utf8_lossy(&buffer[..length]).into_owned())
    };
    let message = std::iter::from_fn(receive_message).find(|message| message.contains("STATUS=leaving"));
    child.kill().and_then(|()| child.wait()).unwrap();
    assert!(message.as_ref().is_some_and(|message| message.contains("READY=1")), "{message:?}");
}

#[test]
fn a_network_outlives_its_only_genesis_validator() {
    let parameters = ChainParameters {
        slot_duration_ms: Some(4),
        epoch_length_windows: Some(16),
        min_fee: Some(5),
        ..Default::default()
    };
    let network = TestNetwork { parameters, tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    network.confirm_payments(0);

    let cluster = &mut network.cluster;
    let index = cluster.add_validator().unwrap();
    cluster.start_stopped().unwrap();
    let config = cluster.get_config(index);
    let key = KeyFile::read(&config.key_file).unwrap().key.get_public_key();
    let member = format!("address = '{}'\nstake = 400\nkey = '{key}'", config.peer_listen);
    std::fs::write(cluster.get_directory().get_path().join("member.toml"), member).unwrap();
    schedule_change(cluster, "addition", "--add member.toml", &[0]);
    let start_slot = wait_for_set(cluster, 1);
    cluster
        .wait_until_status(index, |status| status.finalized_slot > start_slot && !status.is_repairing)
        .unwrap();
    cluster.wait_until_ready().unwrap();

    schedule_change(cluster, "removal", "--remove 0 --min-fee 3", &[0]);
    assert_retires(cluster);
    network.confirm_payments(index);

    network.cluster.kill_all().unwrap();
    assert_start_ends_as_leaving(&network.cluster);
    network.cluster.start_stopped().unwrap();
    network.cluster.restart_validator(0).unwrap();
    assert_retires(&mut network.cluster);
    network.confirm_payments(index);
    network.assert_has_payments(index);
}

#[test]
fn a_pending_change_admits_a_trade_key_at_the_current_fee_and_no_approval() {
    let parameters = ChainParameters { epoch_length_windows: Some(20_000), ..Default::default() };
    let network = TestNetwork { parameters, tuning: build_tuning(), ..TestNetwork::new_local(1) };
    let network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    schedule_change(&network.cluster, "increase", "--min-fee 9", &[0]);
    network.runtime.block_on(async {
        let options =
            ClientOptions { transaction_lifetime: Duration::from_secs(3_600), ..Default::default() };
        let client = Client::connect(&network.cluster.list_rpc_addresses(), options).await.unwrap();
        client.refresh_sets().await.unwrap();
        let key_file = KeyFile::read(&network.cluster.get_directory().get_wallet_path("alice")).unwrap();
        let (id, trade_key) = (key_file.wallet.unwrap(), SigningKey::from_seed([1; 32]));
        let execute_instruction = async |wallet: &Wallet, instruction| {
            wallet.execute_instruction(instruction, Commitment::Finalized).await.unwrap()
        };
        let owner = Wallet::open(client.clone(), id, key_file.key).await.unwrap();
        let (removed, members) = Default::default();
        let change = ValidatorChange {
            number: 2,
            proposal_slot: Slot(1),
            delay_windows: 128,
            min_fee: 1,
            removed,
            members,
        };
        let approval = ChangeApproval { change, validator: ValidatorId(0), signature: Signature::ZERO };
        let outcome = execute_instruction(&owner, Instruction::ApproveChange(approval.into())).await;
        assert!(outcome.to_string().contains(r#"would fail with "change_pending""#), "{outcome}");

        execute_instruction(&owner, Instruction::SetTradeKey { key: trade_key.get_public_key() }).await;
        let trader = Wallet::open(client, id, trade_key).await.unwrap();
        let outcome = execute_instruction(&trader, Instruction::Noop).await;
        assert!(outcome.get_applied().is_some(), "{outcome}");
    });
}

/// Waits until validator 0 has stored the proof of set `number`, and returns that set's first slot.
pub fn wait_for_set(cluster: &mut LocalCluster, number: usize) -> Slot {
    let path = cluster.get_config(0).data_directory.clone();
    let read_proofs = || mesa_storage::read_set_proofs(&path).unwrap();
    cluster.wait_until_status(0, |_| read_proofs().len() >= number).unwrap();
    read_proofs()[number - 1].set.start_slot
}

fn assert_retires(cluster: &mut LocalCluster) {
    let error = cluster.wait_until_status(0, |_| false).unwrap_err();
    assert!(cluster.is_retired(0), "{error}");
    assert!(cluster.read_log_tail(0).contains("validator set 2 runs without its key"));
}
