//! Sources that serve the true blocks without their confirmations.

use std::sync::atomic::{AtomicUsize, Ordering};

use mesa_client::api::methods::GetReceiptProof;
use serde_json::Value;

use super::forged_reports::proxy::Proxy;
use super::history_loss::read_first_stored_height;
use super::*;

/// Longer than the gap at which a validator stops pruning.
const STRIPPED_BLOCK_COUNT: u64 = 4400;

fn strip_confirmations(page: &mut Value) {
    for block in page.as_array_mut().unwrap() {
        let header = serde_json::from_value::<mesa_api::RawBlock>(block.clone()).unwrap().header;
        if header.height <= STRIPPED_BLOCK_COUNT {
            block["confirmation"] = Value::Null;
        }
    }
}

/// An archive starts with a random source, so the one that it asks first lies.
fn strip_first_two_pages(page: &mut Value) {
    static PAGE_COUNT: AtomicUsize = AtomicUsize::new(0);
    if PAGE_COUNT.fetch_add(1, Ordering::Relaxed) < 2 {
        strip_confirmations(page);
    }
}

#[test]
fn an_archive_prefers_a_source_with_confirmations_and_permits_no_pruning_without_them() {
    let (mut archive, mut listed_archive) = (Archive::new(), Archive::new());
    let archive_addresses = vec![listed_archive.get_address()];
    let tuning = Tuning { history_retention_blocks: Some(100), archive_addresses, ..build_tuning() };
    let parameters = mesa_testnet::ChainParameters { slot_duration_ms: Some(2), ..Default::default() };
    let network = TestNetwork { tuning, parameters, ..TestNetwork::new_local(1) };
    let mut network = PaymentCluster::resume(LocalCluster::create(PROGRAM, network).unwrap(), Vec::new());
    network.confirm_payments(0);
    let (id, payment_height) = (network.payments[0].0, network.get_last_payment_height());
    for height in (0..=STRIPPED_BLOCK_COUNT).step_by(400) {
        network.cluster.wait_until_status(0, |status| status.finalized_height > height).unwrap();
    }
    let proxy = Proxy::start(&network.cluster.get_rpc_address(0), None);
    let addresses = [proxy.address.clone()];
    proxy.alter_values("getRawBlocks", strip_first_two_pages);
    archive.start_with_validators(&network.cluster, &addresses, &addresses);
    archive.wait_until_status(&network, |status| status.finalized_height > STRIPPED_BLOCK_COUNT);
    let options = ReadOptions::FINALIZED.with_min_slot(Slot::GENESIS);
    let proof = archive.read_value(&network, &GetReceiptProof { id }, options).unwrap();
    assert!(proof.block.results.len() <= 256, "the proof has {} results", proof.block.results.len());
    archive.kill_process();

    // Its only source has no confirmations, which delays the archive but does not stop it.
    proxy.alter_values("getRawBlocks", strip_confirmations);
    listed_archive.start_with_validators(&network.cluster, &addresses, &[]);
    listed_archive.wait_until_status(&network, |status| status.finalized_height > STRIPPED_BLOCK_COUNT);
    // A validator logs only the first of consecutive failures.
    network.cluster.restart_validator(0).unwrap();
    network.wait_for_log_line(0, "blocks have no confirmation");
    assert!(read_first_stored_height(&network.get_data_path(0)) <= payment_height);
}
