//! Nodes whose history store ends below their first block.

use std::sync::Arc;

use bytes::Bytes;
use mesa_storage::*;

use crate::chain_model::*;
use crate::history::run_backfill;
use crate::history_store::SteppedNode;
use crate::memory_objects::MemoryObjects;

/// Returns a writer at height 100 that has pruned beyond its store, which was restored from a backup at height 20.
fn restore_old_backup(model: &ChainModel) -> SteppedNode {
    let objects = MemoryObjects::new(0);
    let writer = SteppedNode::start_validator(model, &objects, true);
    writer.finalize_to(model, 20).seal_and_merge();
    let backup = objects.0.lock().objects.clone();
    assert!(matches!(writer.finalize_to(model, 100).prune_history(), (false, 21..)));
    objects.0.lock().objects = backup;
    objects.create_object("rollbacks/1", Bytes::new()).unwrap();
    writer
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
    let writer = restore_old_backup(&ChainModel::new(110, 3));
    let last_height = writer.stepped.store.list_history_gaps()[0].end - 1;
    assert_eq!(
        writer.stepped.run_sealing(),
        Err(StorageError::HistoryUnavailable { first_height: 21, last_height })
    );
}

#[test]
#[should_panic(expected = "no block is pruned after the restore")]
fn known_issue_a_store_backup_older_than_the_retention_stops_sealing_and_pruning() {
    let model = ChainModel::new(210, 3);
    let (_, pruned_height) = restore_old_backup(&model).finalize_to(&model, 200).prune_history();
    assert!(
        pruned_height > 100,
        "no block is pruned after the restore: the pruned height is {pruned_height}"
    );
}

/// A writer whose store ends at height 20 returns by a state sync, and its peers lack the heights below `first_peer_height`.
fn assert_prunes_after_outage(first_peer_height: u64) {
    let model = ChainModel::new(210, 3);
    let config = StoreConfig {
        history_store: Some(HistoryStoreConfig {
            serves_reads: false,
            ..seal_blocks(&model, 5, 20).build_config(5)
        }),
        history_retention_blocks: Some(20),
        snapshot_interval_blocks: 6,
        ..build_config()
    };
    let writer = SteppedNode::start(&model, 100, config);
    writer.stepped.store.record_pruned_heights(1..first_peer_height);
    _ = writer.stepped.run_sealing();
    writer.stepped.store.record_pruned_heights(21..first_peer_height);
    // A gateway of another store would supply every block that the validator still requests.
    run_backfill(&writer.stepped.store, &model);
    let (_, pruned_height) = writer.finalize_to(&model, 200).prune_history();
    assert!(pruned_height > 100, "no block is pruned after the outage: the pruned height is {pruned_height}");
}

#[test]
fn an_operators_own_store_continues_after_an_outage_whose_blocks_the_peers_have() {
    assert_prunes_after_outage(21);
}

#[test]
#[should_panic(expected = "no block is pruned after the outage")]
fn known_issue_an_operators_own_store_stops_after_an_outage_longer_than_the_retention() {
    assert_prunes_after_outage(81);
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
