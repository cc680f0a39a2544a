//! What a start from a peer's snapshot finds of the history that was stored before it.

use std::path::Path;

use mesa_storage::*;

use crate::chain_model::*;
use crate::history::{assert_history_matches, build_request, run_backfill};

const SNAPSHOT_HEIGHT: u64 = 60;

fn start_from_snapshot(path: &Path, model: &ChainModel) -> Node {
    let config = StoreConfig { index_memory_entries: usize::MAX, ..build_config() };
    Node::start_with(path, model, config, Some(SNAPSHOT_HEIGHT), Box::new(|_| Ok(())))
}

#[test]
fn a_flush_below_a_snapshot_keeps_every_confirmed_block() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(70, 12));
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 25);
    node.store.flush_below_snapshot(SNAPSHOT_HEIGHT).unwrap();
    drop(node);
    let node = start_from_snapshot(path.path(), &model);
    assert_eq!(node.store.list_history_gaps().as_slice(), std::slice::from_ref(&(26..SNAPSHOT_HEIGHT + 1)));
    for height in 1..=25 {
        assert_eq!(node.store.read_block(height), Ok(Some(model.build_stored_block(height))));
        assert!(node.store.read_confirmation_proof(height).unwrap().is_some(), "height {height}");
    }
}

#[test]
fn no_search_finds_an_unlinked_block_in_a_volume_whose_first_blocks_are_linked() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(70, 12));
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 25);
    node.store.flush_below_snapshot(SNAPSHOT_HEIGHT).unwrap();
    let (account, request) = (mesa_types::AccountId(5), build_request(0..=u64::MAX, false, 10_000));
    let (linked, unlinked): (Vec<_>, Vec<_>) =
        (node.store.list_by_account(account, &request).unwrap().records)
            .into_iter()
            .partition(|record| record.block.height <= 10);
    assert!(!linked.is_empty() && !unlinked.is_empty());
    drop(node);

    let node = start_from_snapshot(path.path(), &model);
    node.store.hide_unlinked_blocks(vec![(10, model.get_block(10).result.compute_hash())]).unwrap();
    let unavailable = StorageError::HistoryUnavailable { first_height: 11, last_height: SNAPSHOT_HEIGHT };
    let page = node.store.list_by_account(account, &request).unwrap();
    assert_eq!(page.records, linked);
    let request = PageRequest { cursor: page.next_cursor, ..request };
    assert_eq!(node.store.list_by_account(account, &request), Err(unavailable.clone()));
    for receipt in (11..=25).flat_map(|height| model.get_block(height).receipts.iter()) {
        assert_eq!(node.store.find_transaction(&receipt.get_id()), Err(unavailable.clone()));
    }
    run_backfill(&node.store, &model);
    assert_history_matches(&node.store, &model, 1..=SNAPSHOT_HEIGHT);
}

#[test]
fn the_chain_advances_after_a_flush_below_a_snapshot() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(70, 12));
    let mut node = Node::start(path.path(), &model, build_config());
    for height in [25, 26, 40] {
        node.advance_to(&model, height);
        node.store.flush_below_snapshot(SNAPSHOT_HEIGHT).unwrap();
        assert_history_matches(&node.store, &model, 1..=height);
    }
    drop(node);
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 70);
    assert_history_matches(&node.store, &model, 1..=70);
}

#[test]
fn a_complete_backfill_is_durable_before_a_later_block_is_finalized() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(70, 12));
    let node = start_from_snapshot(path.path(), &model);
    run_backfill(&node.store, &model);
    assert!(node.store.get_health().is_complete());
    drop(node);
    assert_eq!(start_from_snapshot(path.path(), &model).store.list_history_gaps(), []);
}

#[test]
fn checkpoints_are_restored_from_the_history_and_outlast_it() {
    const HEIGHT: u64 = 2 * SHARED_CHECKPOINT_INTERVAL + 10;
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(10, 6).with_idle_blocks(HEIGHT + 9));
    let get_hash = |height| Some(model.get_block(height).result.compute_hash());
    let expected =
        [None, get_hash(SHARED_CHECKPOINT_INTERVAL), get_hash(2 * SHARED_CHECKPOINT_INTERVAL), None];
    let start_node =
        || Node::start_with(path.path(), &model, build_config(), Some(HEIGHT), Box::new(|_| Ok(())));
    let read_hashes = |node: &Node| node.store.get_checkpoints().read_hashes(0..4);
    let backfill = |node: &Node, heights: std::ops::RangeInclusive<u64>| {
        node.store
            .backfill_blocks(&Vec::from_iter(heights.map(|height| model.build_stored_block(height))))
            .unwrap();
        node.store.flush().unwrap();
    };
    let node = start_node();
    assert_eq!(node.store.get_checkpoints().find_hash(HEIGHT), get_hash(HEIGHT));
    backfill(&node, 1..=5_000);
    backfill(&node, 6_000..=HEIGHT);
    assert_eq!(read_hashes(&node), expected);
    drop(node);

    // An earlier build kept no checkpoints, and did not link every block below a gap.
    let file_path = path.path().join("checkpoints");
    std::fs::remove_file(&file_path).unwrap();
    let node = start_node();
    wait_until(|| read_hashes(&node)[2] == expected[2]);
    assert_eq!(read_hashes(&node)[1], None);
    node.store.get_checkpoints().store_hashes([(SHARED_CHECKPOINT_INTERVAL, expected[1].unwrap())]);
    drop(node);

    std::fs::remove_dir_all(path.path().join("history")).unwrap();
    assert_eq!(read_hashes(&start_node()), expected);
    crate::history::invert_bytes(&file_path, [3, 16 * 36]);
    assert_eq!(read_hashes(&start_node()), [None, None, expected[2], None]);
}

#[test]
fn a_finalized_block_becomes_a_checkpoint() {
    let (path, model) =
        (tempfile::tempdir().unwrap(), ChainModel::new(10, 6).with_idle_blocks(CHECKPOINT_INTERVAL + 20));
    let mut node = Node::start_with(
        path.path(),
        &model,
        build_config(),
        Some(CHECKPOINT_INTERVAL - 5),
        Box::new(|_| Ok(())),
    );
    node.advance_to(&model, CHECKPOINT_INTERVAL + 20);
    node.store.flush().unwrap();
    let expected = model.get_block(CHECKPOINT_INTERVAL).result.compute_hash();
    assert_eq!(node.store.get_checkpoints().find_hash(CHECKPOINT_INTERVAL), Some(expected));
}

#[test]
fn the_first_start_after_an_upgrade_keeps_the_checkpoints_of_the_blocks_that_it_prunes() {
    const HEIGHT: u64 = SHARED_CHECKPOINT_INTERVAL + 100;
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(10, 6).with_idle_blocks(HEIGHT + 40));
    let config = StoreConfig { snapshot_interval_blocks: 30, ..build_config() };
    let mut node = Node::start_with(path.path(), &model, config, Some(HEIGHT), Box::new(|_| Ok(())));
    let blocks = Vec::from_iter((1..=HEIGHT).map(|height| model.build_stored_block(height)));
    node.store.backfill_blocks(&blocks).unwrap();
    node.advance_to_snapshot(&model, HEIGHT + 30);
    drop(node);
    std::fs::remove_file(path.path().join("checkpoints")).unwrap();

    let config = StoreConfig { history_retention_blocks: Some(10), ..build_config() };
    let node = Node::start(path.path(), &model, config);
    assert!(node.store.list_history_gaps()[0].contains(&SHARED_CHECKPOINT_INTERVAL));
    let expected = model.get_block(SHARED_CHECKPOINT_INTERVAL).result.compute_hash();
    assert_eq!(node.store.get_checkpoints().find_hash(SHARED_CHECKPOINT_INTERVAL), Some(expected));
}
