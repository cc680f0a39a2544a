//! An archive that stores blocks which a restart has abandoned (rule R4).

use super::*;

#[test]
fn an_archive_halts_instead_of_serving_abandoned_blocks_as_current() {
    let (mut network, mut archive) = (PaymentCluster::start(build_tuning()), Archive::new());
    network.cluster.kill_validator(0).unwrap();
    network.confirm_payments(1);
    network.wait_for_blocks(1, 300);
    archive.start_process(&network.cluster, &[]);
    let min_height = network.get_last_payment_height() + 300;
    archive.wait_until_status(&network, |status| status.finalized_height >= min_height);
    network.cluster.kill_all().unwrap();
    (1..VALIDATOR_COUNT).for_each(|index| network.cluster.wipe_validator(index).unwrap());
    network.restart_from_exports();
    network.cluster.start_stopped().unwrap();
    network.cluster.wait_until_ready().unwrap();
    network.wait_for_blocks(0, 1);

    let result = archive.read_value(&network, &GetBalance { account: BOB_USD }, ReadOptions::FINALIZED);
    assert!(result.is_err(), "{result:?}");
    archive.wait_until_status(&network, |status| status.node.readiness == Readiness::Halted);
}
