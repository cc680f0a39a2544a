//! A retention that is set on a volume that is longer than it, such as the only one that release 0.3.0 wrote.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use mesa_storage::*;

use crate::chain_model::*;
use crate::history::{assert_history_matches, invert_bytes, run_backfill};

const SNAPSHOT_HEIGHT: u64 = 300;
const FIRST_VOLUME: &str = "history/0000000000000001";

/// Writes one volume, and a log whose first segment ends at height 100.
fn write_directory(model: &ChainModel) -> tempfile::TempDir {
    let path = tempfile::tempdir().unwrap();
    // A block with a confirmation is not derived.
    let is_compact = model.get_block(1).block.get_header().rules_version >= 3;
    let config = StoreConfig {
        snapshot_interval_blocks: SNAPSHOT_HEIGHT,
        empty_confirmation_interval: if is_compact { 128 } else { 1 },
        ..build_config()
    };
    let mut node = Node::start(path.path(), model, config);
    node.advance_to(model, 100);
    node.log.start_segment().unwrap();
    node.advance_to_snapshot(model, SNAPSHOT_HEIGHT);
    path
}

fn build_retention_config(block_count: u64) -> StoreConfig {
    StoreConfig {
        history_retention_blocks: Some(block_count),
        scrub_bytes_per_second: u64::MAX,
        scrub_interval: Duration::from_millis(1),
        ..build_config()
    }
}

fn count_allocated_bytes(path: &Path) -> u64 {
    let entries = std::fs::read_dir(path.join(FIRST_VOLUME)).unwrap().flatten();
    entries.flat_map(|entry| entry.metadata()).map(|metadata| metadata.blocks() * 512).sum()
}

/// Checks that exactly the blocks below `first_height` are pruned, and that the scrub finds no damage.
fn assert_pruned_below(store: &ChainStore, model: &ChainModel, first_height: u64) {
    assert_eq!(store.list_history_gaps().as_slice(), std::slice::from_ref(&(1..first_height)));
    let expected = StorageError::HistoryUnavailable { first_height: 1, last_height: first_height - 1 };
    for height in 1..first_height {
        assert_eq!(store.read_block(height), Err(expected.clone()));
        for receipt in model.get_block(height).receipts.iter() {
            assert_eq!(store.find_transaction(&receipt.get_id()), Err(expected.clone()));
        }
    }
    let pass_count = store.get_health().scrub_pass_count;
    wait_until(|| store.get_health().scrub_pass_count >= pass_count + 2);
    assert_eq!((store.get_health().detected_damage_count, store.list_backfill_heights()), (0, Vec::new()));
}

#[test]
#[cfg(target_os = "linux")]
fn a_new_retention_frees_the_expired_blocks_of_a_single_volume() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let path = write_directory(&model);
    let byte_count = count_allocated_bytes(path.path());
    // The later starts keep the trim, and a longer retention backfills nothing into the volume's holes.
    for block_count in [40, 40, 1000] {
        let mut node = Node::start(path.path(), &model, build_retention_config(block_count));
        assert_pruned_below(&node.store, &model, 260);
        assert!(node.store.get_pruned_time(1..=259).is_some() || block_count > 40);
        wait_until(|| count_allocated_bytes(path.path()) < byte_count / 2);
        assert!(!path.path().join("log/000000000000-0000000000000000.segment").exists());
        node.store.backfill_blocks(&[model.build_stored_block(1), model.build_stored_block(2)]).unwrap();
        node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
        assert_history_matches(&node.store, &model, 260..=SNAPSHOT_HEIGHT + ROOT_DEPTH);
    }
}

#[test]
fn a_trim_keeps_the_anchors_of_derived_blocks() {
    let model = ChainModel::with_rules_version(3, 100, 20).with_idle_blocks(SNAPSHOT_HEIGHT - 90);
    let path = write_directory(&model);
    // The pages that a trim frees end at different distances from the first kept row.
    for block_count in [185, 147, 110, 72, 35] {
        let node = Node::start(path.path(), &model, build_retention_config(block_count));
        let first_height = SNAPSHOT_HEIGHT - block_count;
        assert_pruned_below(&node.store, &model, first_height);
        for height in first_height..=SNAPSHOT_HEIGHT {
            let actual = node.store.read_block(height).unwrap().unwrap();
            assert_eq!(actual.result, model.get_block(height).result);
        }
    }
}

/// A repair appends its block at the end of `data`, so that row's offset says nothing about the later rows.
#[test]
fn a_trim_at_repaired_blocks_keeps_the_later_ones() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let path = write_directory(&model);
    invert_bytes(&path.path().join(FIRST_VOLUME).join("rows"), (200..265).map(|index| index * 109));
    let node = Node::start(path.path(), &model, build_config());
    (201..266).for_each(|height| assert!(node.store.read_block(height).is_err()));
    run_backfill(&node.store, &model);
    drop(node);
    // The first pass of the scrub has yet to clear the record of that damage.
    let _ = std::fs::remove_file(path.path().join("history/scrub"));
    let node = Node::start(path.path(), &model, build_retention_config(40));
    assert_pruned_below(&node.store, &model, 260);
    assert_history_matches(&node.store, &model, 260..=SNAPSHOT_HEIGHT);
}

#[test]
fn a_trim_stops_at_the_blocks_that_the_archives_have_served() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 3);
    let path = write_directory(&model);
    let config = StoreConfig { prunes_only_archived: true, ..build_retention_config(40) };
    let node = Node::start(path.path(), &model, config);
    assert_eq!(node.store.list_history_gaps(), []);
    assert_eq!(node.store.find_expired_heights(&HeightSet::default(), 150), Ok(Some(1..151)));
    node.store.set_archived_heights(vec![(1..261).into(), (1..151).into()]);
    node.store.prune_history().unwrap();
    assert_pruned_below(&node.store, &model, 150);
    assert_eq!(node.store.find_expired_heights(&(1..151).into(), 300), Ok(Some(151..261)));
}
