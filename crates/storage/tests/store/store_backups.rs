//! Nodes whose history store is an incomplete or an older copy.

use std::sync::Arc;

use bytes::Bytes;
use mesa_storage::*;
use mesa_types::Confirmation;

use crate::chain_model::*;
use crate::history_store::SteppedNode;
use crate::memory_objects::MemoryObjects;

/// Starts a writer without local blocks from the state at `height`, in the data directory `directory`.
fn open_writer(
    directory: &DataDirectory,
    model: &ChainModel,
    height: u64,
    objects: &Arc<MemoryObjects>,
    location: &str,
) -> SteppedStore {
    let history_store = HistoryStoreConfig { location: location.into(), ..objects.build_config(5) };
    let config = StoreConfig { history_store: Some(history_store), ..build_config() };
    let log = BlockLog::open(directory, height).unwrap().0.get_reader();
    let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
    SteppedStore::open(directory, log, model.build_snapshot(height), None, config, hooks).unwrap()
}

#[test]
fn a_rollback_is_detected_after_a_restart_with_another_location() {
    let (model, objects) = (ChainModel::new(30, 3), MemoryObjects::new(0));
    SteppedNode::start_writer(&model, objects.build_config(5)).finalize_to(&model, 20).seal_and_merge();
    let path = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
    let poll_store = |objects, location| open_writer(&directory, &model, 0, objects, location).run_sealing();
    poll_store(&objects, "/node/store").unwrap();
    // A complete copy needs no marker.
    poll_store(&objects, "/copy").unwrap();

    let empty_objects = MemoryObjects::new(0);
    let message = poll_store(&empty_objects, "/node/../copy").unwrap_err().to_string();
    assert!(message.ends_with(&format!(" /node/../copy/{CHAIN_ID}/rollbacks/1")), "{message}");
    empty_objects.create_object("rollbacks/1", Bytes::new()).unwrap();
    poll_store(&empty_objects, "/node/../copy").unwrap();
}

#[test]
fn a_restarted_writer_serves_an_older_copy_before_the_rollback_is_accepted() {
    let (model, objects) = (ChainModel::new(290, 1), MemoryObjects::new(0));
    let sealer = SteppedNode::start_writer(&model, objects.build_config(20));
    sealer.finalize_to(&model, 260).seal_and_merge();
    let backup = objects.0.lock().objects.clone();
    sealer.finalize_to(&model, 280).seal_and_merge();
    let path = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
    open_writer(&directory, &model, 280, &objects, "").run_sealing().unwrap();

    objects.0.lock().objects = backup.clone();
    let writer = open_writer(&directory, &model, 280, &objects, "");
    writer.store.get_checkpoints().store_hashes([(256, model.get_block(256).result.compute_hash())]);
    assert!(writer.run_sealing().unwrap_err().to_string().ends_with("rollbacks/1"));
    assert_eq!(writer.store.read_block(5).unwrap().unwrap().result, model.get_block(5).result);
    assert!(objects.0.lock().objects == backup);
}

/// Returns a new reader that has polled a backup whose catalogs end at height 8,400, and whose `incomplete_prefixes` end at
/// 4,800. It trusts the results at `trusted_heights`.
fn start_reader_of_incomplete_backup(
    incomplete_prefixes: &[&str],
    trusted_heights: &[u64],
) -> (ChainModel, SteppedNode) {
    let (model, objects) = (ChainModel::new(10, 3).with_idle_blocks(8_500), MemoryObjects::new(0));
    let config =
        HistoryStoreConfig { page_bytes: 1 << 14, pack_bytes: 1 << 20, ..objects.build_config(1_200) };
    let writer = SteppedNode::start_writer(&model, config);
    writer.finalize_to(&model, 4_800).seal_and_merge();
    let copied_names = objects.list_objects("");
    writer.finalize_to(&model, 8_400).seal_and_merge();
    let is_complete = |name: &str| !incomplete_prefixes.iter().any(|prefix| name.starts_with(prefix));
    objects.0.lock().objects.retain(|name, _| is_complete(name) || copied_names.contains(name));

    let find_entry = |height: &u64| (*height, model.get_block(*height).result.compute_hash());
    let trusted_results = trusted_heights.iter().map(find_entry).collect();
    let history_store =
        Some(HistoryStoreConfig { trusted_results, cache_bytes: 0, ..HistoryStoreConfig::new(objects) });
    let reader = SteppedNode::start(&model, 8_500, StoreConfig { history_store, ..build_config() });
    reader.stepped.store.get_checkpoints().store_hashes([4_096, 8_192].iter().map(find_entry));
    reader.stepped.run_sealing().unwrap();
    (model, reader)
}

#[test]
fn a_backup_without_its_last_volumes_is_linked_at_a_lower_checkpoint() {
    let (model, reader) = start_reader_of_incomplete_backup(&["blocks", "results"], &[]);
    let store = &reader.stepped.store;
    // Later polls report the damage, and keep the link.
    assert!(reader.stepped.run_sealing().unwrap_err().is_damage());
    assert_eq!(store.get_history_store_status().unwrap().height, 4_096);
    for height in [5, 4_096] {
        assert_eq!(store.read_block(height).unwrap().unwrap().result, model.get_block(height).result);
    }
}

#[test]
fn the_result_copies_or_a_trusted_result_link_the_last_blocks_of_a_backup() {
    for (prefixes, trusted_heights) in [(&["blocks"][..], &[][..]), (&["blocks", "results"], &[4_800])] {
        let (model, reader) = start_reader_of_incomplete_backup(prefixes, trusted_heights);
        let store = &reader.stepped.store;
        for height in [4_097, 4_800] {
            assert_eq!(store.read_block(height).unwrap().unwrap().result, model.get_block(height).result);
        }
        assert!(matches!(store.read_block(4_801), Err(StorageError::HistoryUnavailable { .. })));
    }
}

#[test]
fn a_writer_rebuilds_an_index_whose_pages_it_has_cached() {
    [true, false].into_iter().for_each(assert_rebuilds_cached_index);
}

fn assert_rebuilds_cached_index(is_removed: bool) {
    let (model, objects) = (ChainModel::new(30, 3), MemoryObjects::new(0));
    SteppedNode::start_writer(&model, objects.build_config(5)).finalize_to(&model, 20).seal_and_merge();
    let config = StoreConfig { history_store: Some(objects.build_config(5)), ..build_config() };
    let (writer, id) = (SteppedNode::start(&model, 20, config), mesa_types::TransactionId([7; 32]));
    writer.seal_and_merge();
    writer.stepped.store.find_transaction(&id).unwrap();
    if is_removed {
        objects.remove_objects("index").unwrap();
    } else {
        // Only a lookup finds changed bytes.
        let name = objects.list_objects("index").pop().unwrap();
        let length = objects.0.lock().objects[&name].len();
        objects.corrupt_object(&name, length - 1);
        writer.seal_and_merge();
        writer.stepped.store.find_transaction(&id).unwrap_err();
    }
    writer.seal_and_merge();

    let reader = SteppedNode::start_reader(&model, &objects, 20);
    reader.stepped.run_sealing().unwrap();
    let error = reader.stepped.store.find_transaction(&id).err();
    assert!(error.is_none(), "the writer has not rebuilt the lost index: {error:?}");
}

#[test]
fn a_writer_indexes_the_blocks_of_a_backup_that_lacks_a_merged_index_and_its_last_blocks() {
    let (model, objects) = (ChainModel::new(30, 6), MemoryObjects::new(0));
    let build_store_config =
        || HistoryStoreConfig { volume_index_entries: 1 << 20, ..objects.build_config(5) };
    let sealer = SteppedNode::start_writer(&model, build_store_config());
    sealer.finalize_to(&model, 15).seal_and_merge();
    let copied_names = objects.list_objects("");
    sealer.finalize_to(&model, 20).seal_and_merge();
    let is_copied_last = |name: &str| name.starts_with("catalogs") || name.starts_with("results");
    objects.0.lock().objects.retain(|name, _| is_copied_last(name) || copied_names.contains(name));

    let config = StoreConfig { history_store: Some(build_store_config()), ..build_config() };
    assert!(SteppedNode::start(&model, 20, config).stepped.run_merges().unwrap_err().is_damage());
    let reader = SteppedNode::start_reader(&model, &objects, 20);
    reader.stepped.run_sealing().unwrap();
    let receipts = (1..=15)
        .map(|height| model.get_block(height))
        .flat_map(|executed| executed.receipts.iter().take(executed.block.get_entry_count()));
    for receipt in receipts.filter(|receipt| !receipt.get_code().is_rejection()) {
        assert!(reader.stepped.store.find_transaction(&receipt.get_id()).unwrap().is_some());
    }
}

/// A later loss is equivalent to one after the pruning (`journal/bugs/stale-read-back-deletes-only-copy.md`).
#[test]
fn a_writer_keeps_the_blocks_that_the_store_has_lost_just_before_their_pruning() {
    let (model, objects) = (ChainModel::new(110, 3), MemoryObjects::new(0));
    let writer = SteppedNode::start_validator(&model, &objects, true);
    writer.finalize_to(&model, 100).stepped.run_sealing().unwrap();
    objects.remove_objects(&objects.list_objects("blocks/")[1]).unwrap();
    writer.stepped.store.prune_history().unwrap();
    assert_eq!(writer.stepped.store.list_history_gaps(), []);

    // The next read-backs find the loss, and seal those blocks again.
    assert!(writer.stepped.run_sealing().unwrap_err().is_damage());
    assert!((0..5).any(|_| writer.stepped.run_sealing().is_ok()));
    writer.stepped.store.prune_history().unwrap();
    assert_ne!(writer.stepped.store.list_history_gaps(), []);
}

/// Its current set starts at this height.
struct CurrentSet(u64);

impl ConfirmationVerifier for CurrentSet {
    fn is_signed_by_current_set(&self, confirmation: &Confirmation) -> bool {
        confirmation.vote.slot.0 >= 3 + 2 * self.0
    }
}

/// Returns a new reader at height 600 that has polled `objects`. It trusts the result at `trusted_height`.
fn start_anchoring_reader(
    model: &ChainModel,
    objects: &Arc<MemoryObjects>,
    trusted_height: u64,
    current_set: CurrentSet,
) -> SteppedNode {
    let history_store = Some(HistoryStoreConfig {
        trusted_results: vec![(trusted_height, model.get_block(trusted_height).result.compute_hash())],
        confirmation_verifier: Some(Arc::new(current_set)),
        ..HistoryStoreConfig::new(objects.clone())
    });
    let reader = SteppedNode::start(model, 600, StoreConfig { history_store, ..build_config() });
    _ = reader.stepped.run_sealing();
    reader
}

#[test]
fn a_confirmation_of_the_current_set_links_the_blocks_below_lost_ones() {
    let (model, objects) = (ChainModel::new(10, 3).with_idle_blocks(600), MemoryObjects::new(0));
    let config = HistoryStoreConfig { volume_index_entries: 1 << 20, ..objects.build_config(50) };
    SteppedNode::start_writer(&model, config).finalize_to(&model, 550).stepped.run_sealing().unwrap();
    // Release 0.4.0 writes no results.
    objects.remove_objects("results").unwrap();
    for first_height in [101, 301, 451, 501] {
        let prefix = format!("blocks/{first_height:016}");
        objects.0.lock().objects.retain(|name, _| !name.starts_with(&prefix));
    }
    // Blocks 300 and 450 have no confirmation, so no hash leads to them.
    let cases: [(u64, u64, &[_]); 4] = [
        (540, 0, &[1..=100, 151..=299, 351..=449]),
        (400, 0, &[1..=100, 151..=299, 351..=400]),
        (540, 200, &[151..=299, 351..=449]),
        (540, 500, &[]),
    ];
    for (trusted_height, first_set_height, expected) in cases {
        let reader = start_anchoring_reader(&model, &objects, trusted_height, CurrentSet(first_set_height));
        let is_served = |height: &u64| {
            let stored = reader.stepped.store.read_block(*height);
            stored
                .inspect(|stored| {
                    assert_eq!(stored.as_ref().unwrap().result, model.get_block(*height).result)
                })
                .is_ok()
        };
        let expected = Vec::from_iter(expected.iter().cloned().flatten());
        assert_eq!(Vec::from_iter((1..=550).filter(is_served)), expected);
    }
}

#[test]
fn intact_blocks_without_a_confirmation_between_two_losses_hide_no_lower_block() {
    let (model, objects) = (ChainModel::new(10, 3).with_idle_blocks(600), MemoryObjects::new(0));
    let writer = SteppedNode::start_writer(&model, objects.build_config(1));
    writer.finalize_to(&model, 30).stepped.run_sealing().unwrap();
    objects.remove_objects("results").unwrap();
    // Block 12 has no confirmation.
    for height in [11, 13] {
        objects.remove_objects(&format!("blocks/{height:016}")).unwrap();
    }
    let reader = start_anchoring_reader(&model, &objects, 30, CurrentSet(0));
    let served_heights = (1..=30).filter(|height| reader.stepped.store.read_block(*height).is_ok());
    assert_eq!(Vec::from_iter(served_heights), Vec::from_iter((1..=10).chain(14..=30)));
}
