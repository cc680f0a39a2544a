//! Nodes whose history store ends below their first block.

use std::sync::Arc;

use bytes::Bytes;
use mesa_storage::*;

use crate::chain_model::*;
use crate::history::run_backfill;
use crate::history_store::{SteppedNode, list_answers};
use crate::memory_objects::MemoryObjects;

/// Returns a writer at height 100 that has pruned beyond its store, which was restored from a backup at height 20.
fn restore_old_backup(model: &ChainModel) -> (SteppedNode, Arc<MemoryObjects>) {
    let objects = MemoryObjects::new(0);
    let writer = SteppedNode::start_validator(model, &objects, true);
    writer.finalize_to(model, 20).seal_and_merge();
    let backup = objects.0.lock().objects.clone();
    assert!(matches!(writer.finalize_to(model, 100).prune_history(), (false, 21..)));
    objects.0.lock().objects = backup;
    objects.create_object("rollbacks/1", Bytes::new()).unwrap();
    (writer, objects)
}

fn seal_blocks(model: &ChainModel, volume_blocks: u64, last_height: u64) -> Arc<MemoryObjects> {
    let objects = MemoryObjects::new(0);
    SteppedNode::start_writer(model, objects.build_config(volume_blocks))
        .finalize_to(model, last_height)
        .seal_and_merge();
    objects
}

#[test]
fn a_failure_to_seal_names_only_the_heights_that_the_store_lacks() {
    let (writer, _) = restore_old_backup(&ChainModel::new(110, 3));
    let last_height = writer.stepped.store.list_history_gaps()[0].end - 1;
    assert_eq!(
        writer.stepped.run_sealing(),
        Err(StorageError::HistoryUnavailable { first_height: 21, last_height })
    );
}

#[test]
fn sealing_and_pruning_continue_after_a_store_backup_older_than_the_retention() {
    let model = ChainModel::new(210, 3);
    let (writer, objects) = restore_old_backup(&model);
    let store = &writer.stepped.store;
    let first_local_height = store.list_history_gaps()[0].end;
    let lagging = SteppedNode::start_validator(&model, &objects, false);
    lagging.finalize_to(&model, 200);

    // The writer asks its peers first, and they have the blocks from height 51.
    writer.stepped.run_sealing().unwrap_err();
    assert_eq!(store.list_backfill_heights(), std::slice::from_ref(&(21..first_local_height)));
    assert!(store.record_pruned_heights(21..51));
    writer.stepped.run_sealing().unwrap_err();
    run_backfill(store, &model);
    assert!(matches!(writer.finalize_to(&model, 200).prune_history(), (false, 101..)));
    writer.seal_and_merge();

    let start_reader = || {
        let reader = SteppedNode::start_reader(&model, &objects, 200);
        reader.stepped.run_sealing().unwrap();
        reader
    };
    let complete = SteppedNode::start_writer(&model, objects.build_config(5));
    let expected = list_answers(&complete.finalize_to(&model, 200).stepped.store, &model, 200);
    let reader = start_reader();
    let error = StorageError::HistoryUnavailable { first_height: 21, last_height: 50 };
    assert_eq!(reader.stepped.store.list_history_gaps(), std::slice::from_ref(&(21..51)));
    assert_eq!(reader.stepped.store.find_transaction(&mesa_types::TransactionId([7; 32])), Err(error));
    assert_eq!(reader.stepped.store.read_block(51), complete.stepped.store.read_block(51));
    for (actual, expected) in list_answers(&reader.stepped.store, &model, 200).iter().zip(&expected) {
        assert!(matches!(actual, Err(StorageError::HistoryUnavailable { .. })) || actual == expected);
    }

    // A node keeps the blocks that the store lacks, until a writer that has them fills the gap.
    assert!(matches!(lagging.prune_history(), (true, ..21)));
    complete.seal_and_merge();
    assert!(matches!(lagging.prune_history(), (false, 101..)));
    assert!(list_answers(&start_reader().stepped.store, &model, 200) == expected);
}

#[test]
fn an_empty_store_starts_with_a_gap_only_after_the_operator_has_accepted_that() {
    let (model, objects) = (ChainModel::new(210, 3), MemoryObjects::new(0));
    let writer = start_after_outage(&model, &objects, 0);
    writer.finalize_to(&model, 200);
    for has_accepted in [false, true] {
        for _ in 0..2 {
            writer.stepped.store.record_pruned_heights(1..101);
            _ = writer.stepped.run_sealing();
        }
        assert_eq!(objects.list_objects("catalogs").is_empty(), !has_accepted);
        _ = objects.create_object("rollbacks/1", Bytes::new());
    }
}

/// Starts a writer that has the blocks up to `last_local_height`, and the snapshot at height 100.
fn start_after_outage(
    model: &ChainModel,
    objects: &Arc<MemoryObjects>,
    last_local_height: u64,
) -> SteppedNode {
    let config = StoreConfig {
        history_store: Some(HistoryStoreConfig { serves_reads: false, ..objects.build_config(5) }),
        history_retention_blocks: Some(20),
        snapshot_interval_blocks: 6,
        ..build_config()
    };
    let writer = SteppedNode::start(model, 100, config);
    let blocks = Vec::from_iter((1..=last_local_height).map(|height| model.build_stored_block(height)));
    writer.stepped.store.backfill_blocks(&blocks).unwrap();
    writer
}

/// A writer whose store ends at height 20 returns by a state sync, and its peers lack the heights below `first_peer_height`.
fn assert_prunes_after_outage(last_local_height: u64, first_peer_height: u64) {
    let model = ChainModel::new(210, 3);
    let writer = start_after_outage(&model, &seal_blocks(&model, 5, 20), last_local_height);
    writer.stepped.store.record_pruned_heights(1..first_peer_height);
    _ = writer.stepped.run_sealing();
    writer.stepped.store.record_pruned_heights(last_local_height.max(20) + 1..first_peer_height);
    // A gateway of another store would supply every block that the validator still requests.
    run_backfill(&writer.stepped.store, &model);
    let (_, pruned_height) = writer.finalize_to(&model, 200).prune_history();
    assert!(pruned_height > 100, "no block is pruned after the outage: the pruned height is {pruned_height}");
}

#[test]
fn an_operators_own_store_continues_after_an_outage_whose_blocks_the_peers_have() {
    assert_prunes_after_outage(0, 21);
}

#[test]
fn an_operators_own_store_continues_after_an_outage_longer_than_the_retention() {
    assert_prunes_after_outage(0, 81);
    assert_prunes_after_outage(23, 81);
}

#[test]
fn an_ended_chain_links_its_store_by_the_checkpoints_on_which_the_sources_agree() {
    let [model, fork] = [10, 9].map(|block_count| ChainModel::new(block_count, 3).with_idle_blocks(300));
    let objects = seal_blocks(&model, 90, 270);
    let sources = [&model, &fork].map(|model| {
        let path = tempfile::tempdir().unwrap();
        let mut node = Node::start(path.path(), model, build_config());
        node.advance_to(model, 280);
        node.store.flush().unwrap();
        path
    });
    for (source_count, expected) in [(0, 0), (1, CHECKPOINT_INTERVAL), (2, 0)] {
        let path = tempfile::tempdir().unwrap();
        let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
        let source_paths =
            Vec::from_iter(sources[..source_count].iter().map(|source| source.path().to_owned()));
        Checkpoints::copy_from_sources(&directory, &source_paths, 300).unwrap();
        let history_store =
            HistoryStoreConfig { is_chain_ended: true, ..HistoryStoreConfig::new(objects.clone()) };
        let config = StoreConfig { history_store: Some(history_store), ..build_config() };
        let log = BlockLog::open(&directory, 300).unwrap().0.get_reader();
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        let stepped =
            SteppedStore::open(&directory, log, model.build_snapshot(300), None, config, hooks).unwrap();
        stepped.run_sealing().unwrap();
        let status = stepped.store.get_history_store_status().unwrap();
        assert_eq!((status.height, status.failure_count > 0), (expected, expected == 0));
        let result = stepped.store.read_block(5).ok().flatten().map(|stored| stored.result);
        assert_eq!(result, (expected > 0).then(|| model.get_block(5).result));
        // A repair from another node must not trust them.
        assert_eq!(stepped.store.get_checkpoints().find_hash(CHECKPOINT_INTERVAL), None);
    }
}

#[test]
fn a_wrong_trusted_result_is_not_stored_as_a_checkpoint() {
    let model = ChainModel::new(10, 3).with_idle_blocks(600);
    let (objects, path) = (seal_blocks(&model, 90, 540), tempfile::tempdir().unwrap());
    let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
    let compute_hash = |height| model.get_block(height).result.compute_hash();
    for hashed_height in [255, CHECKPOINT_INTERVAL] {
        let history_store = HistoryStoreConfig {
            is_chain_ended: true,
            trusted_results: vec![
                (CHECKPOINT_INTERVAL, compute_hash(hashed_height)),
                (540, compute_hash(540)),
            ],
            ..HistoryStoreConfig::new(objects.clone())
        };
        let config = StoreConfig { history_store: Some(history_store), ..build_config() };
        let log = BlockLog::open(&directory, 600).unwrap().0.get_reader();
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        let stepped =
            SteppedStore::open(&directory, log, model.build_snapshot(600), None, config, hooks).unwrap();
        stepped.run_sealing().unwrap();
        let result = stepped.store.read_block(5).ok().flatten().map(|stored| stored.result);
        assert_eq!(result, (hashed_height == CHECKPOINT_INTERVAL).then(|| model.get_block(5).result));
    }
}

/// Release 0.4.0 writes neither `source-checkpoints` nor `results`.
#[test]
fn an_ended_chain_without_checkpoints_derives_them_once_and_before_any_read() {
    let (model, objects) = (ChainModel::new(10, 3).with_idle_blocks(8_400), MemoryObjects::new(0));
    let config = HistoryStoreConfig {
        page_bytes: 1 << 14,
        volume_index_entries: 1 << 20,
        ..objects.build_config(1_200)
    };
    SteppedNode::start_writer(&model, config).finalize_to(&model, 8_400).stepped.run_sealing().unwrap();
    objects.remove_objects("results").unwrap();
    let path = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
    let start_archive = || {
        let history_store =
            HistoryStoreConfig { is_chain_ended: true, ..HistoryStoreConfig::new(objects.clone()) };
        let config = StoreConfig { history_store: Some(history_store), ..build_config() };
        let log = BlockLog::open(&directory, 8_400).unwrap().0.get_reader();
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        let stepped =
            SteppedStore::open(&directory, log, model.build_snapshot(8_400), None, config, hooks).unwrap();
        stepped.run_sealing().unwrap();
        stepped
    };
    drop(start_archive());

    objects.0.lock().objects.retain(|name, _| !name.starts_with("blocks/0000000000006001"));
    let archive = start_archive();
    for height in [5, 5_888, 7_201] {
        assert_eq!(archive.store.read_block(height).unwrap().unwrap().result, model.get_block(height).result);
    }
    assert_eq!(archive.store.get_checkpoints().find_hash(SHARED_CHECKPOINT_INTERVAL), None);
}
