//! Starts after a copy of a volume was put back beside the volumes that a backfill has written.

use std::ops::RangeInclusive;
use std::path::Path;

use mesa_storage::*;
use tempfile::TempDir;

use crate::chain_model::*;
use crate::fixture::read_files;
use crate::history::{assert_history_matches, run_backfill};

const LAST_HEIGHT: u64 = 60;

fn start_node(path: &Path, model: &ChainModel) -> Node {
    Node::start_with(path, model, build_config(), Some(LAST_HEIGHT), Box::new(|_| Ok(())))
}

/// Returns a data directory with one volume for each model and heights of `volumes`.
fn write_volumes(volumes: &[(&ChainModel, RangeInclusive<u64>)]) -> TempDir {
    let target = tempfile::tempdir().unwrap();
    drop(start_node(target.path(), volumes[0].0));
    for (model, heights) in volumes {
        let source = tempfile::tempdir().unwrap();
        let node = start_node(source.path(), model);
        let blocks = Vec::from_iter(heights.clone().map(|height| model.build_stored_block(height)));
        node.store.backfill_blocks(&blocks).unwrap();
        node.store.flush().unwrap();
        drop(node);
        let name = format!("history/{:016}", heights.start());
        std::fs::create_dir(target.path().join(&name)).unwrap();
        for (file_name, bytes) in read_files(&source.path().join(&name)) {
            std::fs::write(target.path().join(&name).join(file_name), bytes).unwrap();
        }
    }
    target
}

#[test]
fn overlapping_volumes_serve_every_block_once() {
    let model = ChainModel::new(70, 12);
    for volumes in [
        vec![1..=40, 23..=60],
        vec![1..=60, 23..=60],
        vec![1..=60, 23..=30],
        vec![1..=50, 11..=20, 21..=45, 46..=60],
        vec![1..=30, 11..=40, 21..=55],
    ] {
        let path = write_volumes(&Vec::from_iter(volumes.iter().map(|heights| (&model, heights.clone()))));
        let last_height = volumes.iter().map(|heights| *heights.end()).max().unwrap();
        let node = start_node(path.path(), &model);
        assert_eq!(node.store.get_health().missing_block_count, LAST_HEIGHT - last_height, "{volumes:?}");
        run_backfill(&node.store, &model);
        wait_until(|| node.store.get_health().is_complete());
        assert_history_matches(&node.store, &model, 1..=LAST_HEIGHT);
        drop(node);
        assert_history_matches(&start_node(path.path(), &model).store, &model, 1..=LAST_HEIGHT);
    }
}

#[test]
fn overlapping_volumes_of_different_forks_are_refused_and_kept() {
    let (model, fork) = (ChainModel::new(70, 3), ChainModel::new(30, 3).with_idle_blocks(40));
    let path = write_volumes(&[(&fork, 1..=40), (&model, 23..=60)]);
    let expected_files = read_files(&path.path().join("history"));
    let directory = DataDirectory::open(path.path(), CHAIN_ID).unwrap();
    let log = BlockLog::open(&directory, LAST_HEIGHT).unwrap().0.get_reader();
    let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
    let result =
        ChainStore::open(&directory, log, model.build_snapshot(LAST_HEIGHT), None, build_config(), hooks);
    let message = result.map(drop).unwrap_err().to_string();
    for expected in ["0000000000000001", "0000000000000023", "different blocks"] {
        assert!(message.contains(expected), "{message}");
    }
    assert!(read_files(&path.path().join("history")) == expected_files);
}
