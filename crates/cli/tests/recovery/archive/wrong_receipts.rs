//! Wrong receipts that an earlier build has stored below the snapshots of every validator.

use mesa_storage::{
    BlockLog, ChainStore, DataDirectory, Snapshot, SnapshotHeader, StoreConfig, StoreHooks, StoredBlock,
};
use mesa_types::ReceiptList;

use super::*;

const ROW_BYTES: usize = 109;

/// Starts one validator, and returns once its snapshots are above a batch of payments.
fn start_with_old_payments(tuning: Tuning) -> PaymentCluster {
    let cluster = LocalCluster::create(PROGRAM, TestNetwork { tuning, ..TestNetwork::new_local(1) });
    let mut network = PaymentCluster::resume(cluster.unwrap(), Vec::new());
    network.wait_for_blocks(0, 40);
    network.confirm_payments(0);
    let (height, path) = (network.get_last_payment_height(), network.get_data_path(0).join("snapshots"));
    let has_later_snapshots = |_: &Status| {
        let header = list_files(&path, "snapshot").first().map(|path| SnapshotHeader::read(path));
        header.is_some_and(|header| header.is_ok_and(|header| header.height > height))
    };
    network.cluster.wait_until_status(0, has_later_snapshots).unwrap();
    network
}

fn damage_row(network: &PaymentCluster, height: u64) {
    corrupt_file(&network.get_data_path(0).join(FIRST_VOLUME).join("rows"), |_| {
        (height as usize - 1) * ROW_BYTES
    });
}

/// Removes the events of the last payment's block with valid checksums, in the directory of the stopped validator.
fn store_wrong_receipts(network: &PaymentCluster) {
    let chain_id = network.cluster.get_directory().read_genesis().unwrap().compute_chain_id();
    let directory = DataDirectory::open(&network.get_data_path(0), chain_id).unwrap();
    let stored = directory.list_snapshots().unwrap().remove(0);
    let log = BlockLog::open(&directory, stored.header.height).unwrap().0.get_reader();
    let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
    let config = StoreConfig { scrub_bytes_per_second: 0, ..StoreConfig::default() };
    let snapshot = Snapshot::read(&stored.path).unwrap();
    let store = ChainStore::open(&directory, log, snapshot, Some(&stored.sidecar), config, hooks).unwrap();
    let height = network.get_last_payment_height();
    let (block, mut receipts) = (store.read_block(height).unwrap().unwrap(), ReceiptList::default());
    block.receipts.iter().for_each(|receipt| receipts.push(receipt.get_id(), receipt.get_code(), 0, &[]));
    assert!(receipts != block.receipts);
    damage_row(network, height);
    store.read_block(height).unwrap_err();
    let block = StoredBlock { receipts, ..block };
    store.backfill_blocks(std::slice::from_ref(&block)).unwrap();
    assert!(store.read_block(height) == Ok(Some(block)));
}

/// Starts the validator, and waits until it serves the last payment's block.
fn wait_for_right_receipts(network: &mut PaymentCluster) {
    network.cluster.start_stopped().unwrap();
    let method = GetRawBlocks {
        first_height: network.get_last_payment_height(),
        limit: Some(1),
        omit_receipts: false,
    };
    let address = network.cluster.get_rpc_address(0);
    let read_block =
        || async { Connection::connect(&address).await?.read(&method, ReadOptions::CONFIRMED).await };
    network.cluster.wait_until_status(0, |_| network.runtime.block_on(read_block()).is_ok()).unwrap();
}

#[test]
fn wrong_receipts_below_every_snapshot_are_recomputed_by_a_new_archive() {
    let mut archive = Archive::new();
    let mut network =
        start_with_old_payments(Tuning { archive_addresses: vec![archive.get_address()], ..build_tuning() });
    network.cluster.kill_all().unwrap();
    store_wrong_receipts(&network);
    archive.start_process(&network.cluster, &[]);
    wait_for_right_receipts(&mut network);
    network.cluster.wait_until_status(0, |status| !status.is_repairing).unwrap();
    network.assert_has_payments(0);
}

#[test]
fn wrong_receipts_that_no_replay_reaches_are_copied_from_an_archive() {
    let mut archive = Archive::new();
    let tuning = Tuning { archive_addresses: vec![archive.get_address()], ..build_tuning() };
    let mut network = start_with_old_payments(tuning);
    archive.start_process(&network.cluster, &[]);
    archive.assert_has_payments(&network);
    network.cluster.kill_all().unwrap();
    store_wrong_receipts(&network);
    damage_row(&network, 1);
    wait_for_right_receipts(&mut network);
}
