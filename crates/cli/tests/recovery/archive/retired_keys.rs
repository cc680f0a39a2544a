//! A second network with the same genesis and keys stands for a retired quorum whose keys have leaked.

use mesa_storage::{read_set_proofs, write_set_proofs};
use mesa_testnet::ChainParameters;

use super::*;
use crate::replacement::{schedule_change, wait_for_set};

fn start_network() -> PaymentCluster {
    let parameters = ChainParameters { epoch_length_windows: Some(16), ..Default::default() };
    let network =
        TestNetwork { seed: "leak".into(), parameters, tuning: build_tuning(), ..TestNetwork::new_local(1) };
    PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new())
}

#[test]
#[should_panic(expected = "the archive serves payments that only retired keys have confirmed")]
fn known_issue_retired_keys_forge_blocks_below_the_trusted_set() {
    let (mut forged, mut source) = (start_network(), Archive::new());
    forged.confirm_payments(0);
    source.start_process(&forged.cluster, &[]);
    source.assert_has_payments(&forged);
    forged.cluster.kill_all().unwrap();
    let forged_slot = source.wait_until_status(&forged, |_| true).confirmed_slot;

    // The genuine chain has no payment, and set 0 retires above every forged block.
    let mut genuine = start_network();
    genuine.cluster.wait_until_status(0, |status| status.finalized_slot.0 > forged_slot.0 + 100).unwrap();
    schedule_change(&genuine.cluster, "change", "--min-fee 2", &[0]);
    wait_for_set(&mut genuine.cluster, 1);
    genuine.cluster.kill_all().unwrap();

    // The archive has fetched the genuine proof, and its validator has stopped since.
    let (proofs, mut archive) = (read_set_proofs(&genuine.get_data_path(0)).unwrap(), Archive::new());
    std::fs::create_dir(archive.get_path("data")).unwrap();
    write_set_proofs(&archive.get_path("data"), &proofs).unwrap();
    archive.extra_settings = format!("trusted_set = '{}'\n", proofs[0].set.compute_hash());
    archive.start_process(&genuine.cluster, &[source.get_address()]);
    archive.wait_until_status(&genuine, |status| status.confirmed_height >= forged.get_last_payment_height());
    let options = ReadOptions::CONFIRMED.with_min_slot(Slot::GENESIS);
    assert_eq!(
        archive.read_value(&genuine, &GetBalance { account: BOB_USD }, options).unwrap().balance,
        INITIAL_BALANCE,
        "the archive serves payments that only retired keys have confirmed"
    );
}
