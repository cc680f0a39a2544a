//! A store whose log is intact lets a peer at any height reach its tip, with a snapshot and the proposals above it.

use std::path::Path;

use mesa_storage::*;
use rand::prelude::*;

use crate::chain_model::*;
use crate::history::run_backfill;

/// Well above the 32 finalized blocks that stay in memory.
const SNAPSHOT_INTERVAL: u64 = 90;

fn assert_serves_peers(node: &Node, model: &ChainModel, context: &str) {
    let read_snapshot_height =
        || node.directory.list_snapshots().unwrap().first().map_or(0, |stored| stored.header.height);
    // A snapshot may be published, and the blocks below it pruned, at any time. So each is listed after the read.
    assert!(node.store.get_first_proposal_height() <= read_snapshot_height() + 1, "{context}");
    for height in read_snapshot_height() + 1..=node.store.get_position(ReadLevel::Finalized).height {
        let (actual, expected) = (node.store.read_proposal(height), Ok(Some(model.build_proposal(height))));
        assert!(
            actual == expected || height <= read_snapshot_height(),
            "height {height}, {context}: {actual:?}"
        );
    }
}

/// Logs the proposals that [`Node::advance_to`] omits, as if they had been finalized before they were logged.
fn log_late_proposals(node: &mut Node, model: &ChainModel, last_height: u64) {
    let first_height = node.directory.list_snapshot_heights().unwrap().last().map_or(1, |height| height + 1);
    for height in (first_height..=last_height).filter(|height| height % 7 == 0) {
        let (block_id, bytes) = (model.get_block(height).block.get_id(), model.build_proposal(height));
        node.log.append_records(&[LogRecord::Proposal { block_id, height, bytes }]).unwrap();
    }
}

/// Zeroes a random part of the rows or the data of the last volume.
fn damage_history(path: &Path, random: &mut StdRng) {
    let entries = std::fs::read_dir(path.join("history")).unwrap().map(|entry| entry.unwrap().path());
    let Some(volume_path) = entries.filter(|path| path.is_dir() && path.extension().is_none()).max() else {
        return;
    };
    let file_path = volume_path.join(["rows", "data"].choose(random).unwrap());
    let file = std::fs::File::options().write(true).open(file_path).unwrap();
    let length = file.metadata().unwrap().len();
    let offset = random.random_range(0..=length);
    std::os::unix::fs::FileExt::write_all_at(&file, &vec![0; (length - offset) as usize], offset).unwrap();
}

#[test]
fn every_block_above_the_snapshot_is_served_after_random_pruning_compaction_and_repair() {
    let model = ChainModel::with_rules_version(3, 40, 4).with_idle_blocks(340);
    for seed in 0..12 {
        // A memory file system, where there is one, keeps thousands of fsyncs fast.
        let path = tempfile::tempdir_in("/dev/shm").or_else(|_| tempfile::tempdir()).unwrap();
        let mut random = StdRng::seed_from_u64(seed);
        let config = StoreConfig {
            snapshot_interval_blocks: SNAPSHOT_INTERVAL,
            history_retention_blocks: *[None, Some(8), Some(50)].choose(&mut random).unwrap(),
            empty_confirmation_interval: 16,
            min_compaction_bytes: 0,
            ..build_config()
        };
        let (mut node, mut height) = (Node::start(path.path(), &model, config.clone()), 0);
        while height < 320 {
            height += random.random_range(6..50);
            node.advance_to(&model, height);
            node.store.flush().unwrap();
            log_late_proposals(&mut node, &model, height);
            match random.random_range(0..4) {
                0 => node.log.start_segment().unwrap(),
                1 => damage_history(path.path(), &mut random),
                _ => {
                    drop(node);
                    damage_history(path.path(), &mut random);
                    node = Node::start(path.path(), &model, config.clone());
                    node.advance_to(&model, height);
                    node.store.flush().unwrap();
                }
            }
            let context = format!("seed {seed}, confirmed height {height}");
            assert_serves_peers(&node, &model, &context);
            (1..=height).for_each(|height| drop(node.store.read_block(height)));
            run_backfill(&node.store, &model);
            assert_serves_peers(&node, &model, &context);
        }
    }
}

#[test]
fn a_repair_keeps_the_proposal_of_a_block_below_the_snapshot() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(100, 3));
    let config = StoreConfig { snapshot_interval_blocks: SNAPSHOT_INTERVAL, ..build_config() };
    Node::start(path.path(), &model, config.clone()).advance_to_snapshot(&model, SNAPSHOT_INTERVAL);
    std::fs::remove_file(path.path().join("history/0000000000000001/data")).unwrap();
    let node = Node::start(path.path(), &model, config);
    run_backfill(&node.store, &model);
    assert_eq!(node.store.get_health().repaired_block_count, SNAPSHOT_INTERVAL);
    assert_eq!(node.store.read_proposal(20), Ok(Some(model.build_proposal(20))));
}

#[test]
fn a_snapshot_follows_the_repair_of_a_block_that_the_log_has_lost() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(100, 3));
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 10);
    node.log.start_segment().unwrap();
    node.advance_to(&model, 80);
    node.store.flush().unwrap();
    std::fs::write(path.path().join("log/000000000000-0000000000000000.segment"), []).unwrap();
    assert!(node.store.read_proposal(2).is_err());
    run_backfill(&node.store, &model);
    node.advance_to(&model, 100);
    assert!(matches!(node.receive_event(), StorageEvent::SnapshotPublished { .. }));
}
