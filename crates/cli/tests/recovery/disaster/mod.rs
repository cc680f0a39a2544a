//! Disaster recovery on real processes (`docs/recovery.md`). `crates/recovery/tests` has the cases of damaged and lying sources.

mod procedure;

use mesa_client::Connection;
use mesa_client::api::ReadOptions;
use mesa_client::api::methods::GetBalance;
use mesa_types::Slot;

use crate::support::*;

/// Returns the number of payments that validator `index` has confirmed, on this chain and its predecessors.
fn count_payments(network: &PaymentCluster, index: usize) -> usize {
    let (address, options) =
        (network.cluster.get_rpc_address(index), ReadOptions::CONFIRMED.with_min_slot(Slot(0)));
    let account = network.runtime.block_on(async {
        Connection::connect(&address).await?.read(&GetBalance { account: BOB_USD }, options).await
    });
    (account.unwrap().value.balance - INITIAL_BALANCE) as usize
}

#[track_caller]
fn assert_refused<T: std::fmt::Debug>(result: Result<T, String>, expected: &str) {
    assert!(
        result.as_ref().is_err_and(|message| message.contains(expected)),
        "{result:?}, expected {expected:?}"
    );
}

#[test]
fn a_successor_keeps_every_payment_after_half_of_the_disks_are_lost() {
    let mut network = PaymentCluster::start(build_tuning());
    network.confirm_payments(0);
    network.cluster.kill_validator(0).unwrap();
    network.wait_for_blocks(1, 200);
    network.confirm_payments(1);
    assert_refused(network.write_successor("next", &network.format_sources([1])), "stop every node");
    network.cluster.kill_all().unwrap();
    [2, 3].into_iter().for_each(|index| network.cluster.wipe_validator(index).unwrap());

    // The operator of the omitted disk notices.
    network.write_successor("partial", &network.format_sources([0])).unwrap();
    assert_refused(network.retire_validator(1, "partial"), "was certified");

    let report = network.write_successor("next", &network.format_sources(0..4)).unwrap();
    assert_eq!(report.missing_heights, []);
    let reordered = format!("--skip-history {}", network.format_sources([1, 0]));
    assert_eq!(network.write_successor("reordered", &reordered).unwrap().chain_id, report.chain_id);
    let config_path = std::path::Path::new("next/validator-0/config.toml");
    for index in 0..3 {
        network.retire_validator(index, "next").unwrap();
        if index < 2 {
            assert_refused(network.try_initialize(config_path), "has retired chain");
        }
    }
    network.retire_validator(3, "next").unwrap();
    let mut successor = PaymentCluster::resume(network.initialize_successor("next").cluster, Vec::new());
    successor.confirm_payments(2);
    assert_eq!(count_payments(&successor, 2), 3 * PAYMENTS_PER_BATCH);

    successor.cluster.wipe_validator(0).unwrap();
    assert_refused(network.try_initialize(config_path), "has initialized chain");
    network.cluster.wipe_validator(0).unwrap();
    for arguments in ["", "--initialize"] {
        let command = format!("validator --config validator-0/config.toml {arguments}");
        assert_refused(network.try_command(&command), &format!("for its successor {}", report.chain_id));
    }
}
