//! Gateways that restart or fall behind.

use super::*;
use crate::replacement::schedule_delayed_change;

/// Starts validators with `stakes`, and a gateway.
fn start_network(stakes: &[u64], tuning: mesa_validator::Tuning) -> PaymentCluster {
    let parameters =
        ChainParameters { slot_duration_ms: Some(4), epoch_length_windows: Some(16), ..Default::default() };
    let network =
        TestNetwork { parameters, tuning, stakes: stakes.into(), ..TestNetwork::new_local(stakes.len()) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    network.cluster.add_gateway(None).unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    network
}

fn build_pruning_tuning() -> mesa_validator::Tuning {
    mesa_validator::Tuning {
        history_retention_blocks: Some(200),
        prunes_without_archive: true,
        ..build_tuning()
    }
}

fn fetch_confirmed_height(network: &mut PaymentCluster) -> u64 {
    network.cluster.wait_until_status(0, |_| true).unwrap().confirmed_height
}

#[test]
fn a_gateway_that_restarts_before_a_scheduled_change_takes_pushed_blocks() {
    let mut network = start_network(&[1000], build_tuning());
    schedule_delayed_change(&network.cluster, "change", "--delay 1h --min-fee 2", &[0]);
    network.wait_for_blocks(0, 100);
    network.cluster.get_gateways_mut()[0].kill_process().unwrap();
    network.cluster.start_stopped().and_then(|()| network.cluster.wait_until_ready()).unwrap();
    wait_for_pushed_blocks(&mut network, 0);
}

#[test]
fn a_gateway_that_misses_a_change_installs_a_snapshot_while_half_of_the_validators_are_down() {
    let mut network = start_network(&[2500, 2500, 2500, 100, 100, 100], build_pruning_tuning());
    wait_for_pushed_blocks(&mut network, 0);
    network.cluster.get_gateways_mut()[0].kill_process().unwrap();
    schedule_change(&network.cluster, "change", "--min-fee 2", &[0, 1, 2]);
    let start_slot = wait_for_set(&mut network.cluster, 1);
    network.cluster.kill_together(3..6).unwrap();
    for index in 0..3 {
        let address = network.cluster.get_rpc_address(index);
        wait_until_pruned(&mut network, &address, start_slot.0);
    }
    network.cluster.get_gateways_mut()[0].start_process().unwrap();
    let is_current = |status: &mesa_api::Status| {
        status.node.readiness == Readiness::Ready && status.finalized_slot > start_slot
    };
    network.cluster.wait_until_gateway_status(0, is_current).unwrap();
}

#[test]
fn a_gateway_that_lags_does_not_accuse_a_validator_of_a_true_report() {
    let mut network =
        start_network(&[1000], mesa_validator::Tuning { core_count: Some(1), ..Default::default() });
    let key_file = network.cluster.get_directory().read_wallet("bob").unwrap();
    let (validator, gateway) =
        (network.cluster.get_rpc_address(0), network.cluster.get_gateways()[0].get_rpc_address());
    let transactions = network.runtime.block_on(async {
        let client = Client::connect(&[&validator], Default::default()).await.unwrap();
        let wallet = Wallet::open(client, key_file.wallet.unwrap(), key_file.key).await.unwrap();
        wallet.sign_instructions(vec![Instruction::Noop; 2]).await.unwrap()
    });
    let submit_transaction = |network: &PaymentCluster, address: &str, index: usize| {
        let transactions = vec![mesa_api::encoding::Base64(transactions[index].bytes.clone())];
        let submit = async {
            Connection::connect(address).await?.call(&mesa_api::methods::Submit { transactions }).await
        };
        network.runtime.block_on(submit).unwrap();
    };
    // A gateway that is not current refuses the transaction.
    while network.cluster.wait_until_status(0, |_| true).unwrap().node.pending_transaction_count == 0 {
        submit_transaction(&network, &gateway, 1);
    }
    network.cluster.get_gateways_mut()[0].set_paused(true).unwrap();
    network.wait_for_blocks(0, 800);
    submit_transaction(&network, &validator, 0);
    network.wait_for_blocks(0, 20);
    network.cluster.get_gateways_mut()[0].set_paused(false).unwrap();
    let height = fetch_confirmed_height(&mut network);
    network.cluster.wait_until_gateway_status(0, |status| status.finalized_height > height).unwrap();
    let log = std::fs::read_to_string(network.cluster.get_gateways()[0].get_log_path()).unwrap();
    assert!(!log.contains("an outcome that the chain lacks"), "{log}");
}

#[cfg(feature = "fault-injection")]
#[test]
fn a_halted_gateway_installs_no_snapshot_above_the_disputed_block() {
    let mut network = start_network(&[1000], build_pruning_tuning());
    for kind in ["remove-gate", "wrong-receipt"] {
        crate::guard::inject_fault(&network, kind, 0..1);
    }
    let (address, transaction) = (network.cluster.get_rpc_address(0), sign_payment(&network));
    let transactions = vec![mesa_api::encoding::Base64(transaction.bytes)];
    let submit = async {
        Connection::connect(&address).await?.call(&mesa_api::methods::Submit { transactions }).await
    };
    network.runtime.block_on(submit).unwrap();
    let status =
        network.cluster.wait_until_gateway_status(0, |status| status.node.halt_reason.is_some()).unwrap();
    let disputed_height = status.confirmed_height + 1;
    wait_until_pruned(&mut network, &address, disputed_height);
    network.cluster.get_gateways_mut()[0].kill_process().unwrap();
    network.cluster.get_gateways_mut()[0].start_process().unwrap();
    network.cluster.wait_until_gateway_status(0, |_| true).unwrap();
    network.wait_for_blocks(0, 1_500);
    let status = network.cluster.wait_until_gateway_status(0, |_| true).unwrap();
    assert!(status.confirmed_height < disputed_height, "{status:?}");

    // Only the record has prevented the snapshot.
    let gateway = &mut network.cluster.get_gateways_mut()[0];
    gateway.kill_process().unwrap();
    std::fs::remove_file(gateway.get_config().data_directory.join("disputed-block")).unwrap();
    gateway.start_process().unwrap();
    network.cluster.wait_until_gateway_status(0, |status| status.confirmed_height > disputed_height).unwrap();
}
