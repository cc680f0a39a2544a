//! What a start from a peer's snapshot finds of the history that was stored before it.

use std::path::Path;

use mesa_storage::*;

use crate::chain_model::*;
use crate::history::{assert_history_matches, run_backfill};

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
