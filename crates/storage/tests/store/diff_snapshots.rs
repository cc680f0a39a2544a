//! Snapshots that store only their differences from the previous one.

use std::io::Read;
use std::path::Path;

use mesa_storage::*;
use mesa_types::state::{StateTables, Wallet};

use crate::chain_model::*;

const INTERVAL_BLOCKS: u64 = 6;

/// Its wallets span several extents, and every table grows.
fn build_model() -> ChainModel {
    let wallets = (0..14_000).map(|nonce| Wallet { nonce, ..Wallet::default() }).collect();
    ChainModel::with_genesis(StateTables { wallets, ..StateTables::default() }, 1, 70, 12)
}

/// A full snapshot is due after 24 blocks.
fn build_diff_config() -> StoreConfig {
    StoreConfig {
        snapshot_interval_blocks: INTERVAL_BLOCKS,
        full_snapshot_bytes_per_block: 50_000,
        ..build_config()
    }
}

fn advance_to_snapshot(node: &mut Node, model: &ChainModel, last_height: u64) {
    let first_height = node.store.get_position(ReadLevel::Finalized).height + INTERVAL_BLOCKS;
    for height in (first_height..=last_height).step_by(INTERVAL_BLOCKS as usize) {
        node.advance_to_snapshot(model, height);
    }
}

/// Returns the heights of the diffs and of the full snapshots.
fn list_heights(node: &Node) -> (Vec<u64>, Vec<u64>) {
    let heights = node.directory.list_snapshot_heights().unwrap();
    heights.into_iter().partition(|height| is_diff_snapshot(&node.directory.get_snapshot_path(*height)))
}

fn assert_content(path: &Path, expected: &Snapshot) {
    let directory = tempfile::tempdir().unwrap();
    let full_path = directory.path().join("full.snapshot");
    expected.write(&full_path).unwrap();
    let (bytes, content) = (std::fs::read(full_path).unwrap(), SnapshotContent::open_direct(path).unwrap());
    let mut actual = vec![0xff; content.get_length() as usize];
    for (offset, part) in (0..).step_by(1_001).zip(actual.chunks_mut(1_001)) {
        content.read_into(part, offset).unwrap();
    }
    assert!(actual == bytes);
    for offset in bytes.len() - 1_000..bytes.len() - 3 {
        content.read_into(&mut actual[..3], offset as u64).unwrap();
        assert_eq!(actual[..3], bytes[offset..][..3]);
    }
    actual.clear();
    content.into_reader().read_to_end(&mut actual).unwrap();
    assert!(actual == bytes && Snapshot::read(path).as_ref() == Ok(expected));
}

#[test]
fn diffs_read_like_full_files_across_a_restart_and_two_full_snapshots_are_kept() {
    let (path, model) = (tempfile::tempdir().unwrap(), build_model());
    for (height, diffs, full) in
        [(18, vec![18, 12], vec![6]), (48, vec![48, 42, 36], vec![30, 6]), (60, vec![60], vec![54, 30])]
    {
        let mut node = Node::start(path.path(), &model, build_diff_config());
        advance_to_snapshot(&mut node, &model, height);
        assert_eq!(list_heights(&node), (diffs.clone(), full));
        for height in diffs {
            let stored = node.directory.read_stored_snapshot(height).unwrap();
            assert_content(&stored.path, &model.build_snapshot(height));
            assert!(std::fs::metadata(&stored.path).unwrap().len() < 20_000);
        }
    }
}

#[test]
fn a_short_retention_makes_full_snapshots_more_frequent() {
    let (path, model) = (tempfile::tempdir().unwrap(), build_model());
    let config = StoreConfig { history_retention_blocks: Some(24), ..build_diff_config() };
    let mut node = Node::start(path.path(), &model, config);
    advance_to_snapshot(&mut node, &model, 36);
    assert_eq!(list_heights(&node), (vec![36], vec![30, 18]));
}

#[test]
fn damage_to_an_ancestor_spoils_no_later_snapshot() {
    let (path, model) = (tempfile::tempdir().unwrap(), build_model());
    let mut node = Node::start(path.path(), &model, build_diff_config());
    let paths = [6, 12, 18].map(|height| node.directory.get_snapshot_path(height));
    advance_to_snapshot(&mut node, &model, 12);
    let mut bytes = std::fs::read(&paths[0]).unwrap();
    bytes[600_000] ^= 1;
    std::fs::write(&paths[0], bytes).unwrap();
    advance_to_snapshot(&mut node, &model, 18);
    assert_content(&paths[2], &model.build_snapshot(18));

    let bytes = std::fs::read(&paths[1]).unwrap();
    for length in 0..bytes.len() {
        std::fs::write(&paths[1], &bytes[..length]).unwrap();
        assert!(Snapshot::read(&paths[2]).is_err_and(|error| error.is_damage()), "length {length}");
    }
    advance_to_snapshot(&mut node, &model, 24);
    assert_eq!(list_heights(&node), (vec![], vec![24, 6]));
}

#[test]
fn a_quarantined_diff_is_readable_and_a_truncation_during_a_read_is_damage() {
    let (path, model) = (tempfile::tempdir().unwrap(), build_model());
    let mut node = Node::start(path.path(), &model, build_diff_config());
    advance_to_snapshot(&mut node, &model, 18);
    let get_quarantine_path =
        |height: u64| path.path().join(format!("snapshots/damaged-{height:016}.snapshot"));
    node.directory.quarantine_snapshot(6).unwrap();
    assert_eq!(list_heights(&node), (vec![], vec![]));
    assert_content(&get_quarantine_path(18), &model.build_snapshot(18));

    let mut reader = open_diff_snapshot(&get_quarantine_path(18)).unwrap().unwrap();
    std::fs::write(get_quarantine_path(6), "").unwrap();
    let error = reader.read_to_end(&mut Vec::new()).unwrap_err();
    assert!(StorageError::from_read_error(path.path(), error).is_damage());
}

/// The sidecar is compared with the first header, and the state with the second.
#[test]
fn a_diff_with_the_header_of_another_snapshot_is_damaged() {
    let (path, model) = (tempfile::tempdir().unwrap(), build_model());
    let mut node = Node::start(path.path(), &model, build_diff_config());
    advance_to_snapshot(&mut node, &model, 18);
    let [content, header] =
        [12, 18].map(|height| std::fs::read(node.directory.get_snapshot_path(height)).unwrap());
    let path = node.directory.get_download_path();
    std::fs::write(&path, [&header[..188], &content[188..]].concat()).unwrap();
    assert_eq!(SnapshotHeader::read(&path).unwrap().height, 18);
    assert!(Snapshot::read(&path).is_err_and(|error| error.is_damage()));
}

#[test]
fn the_scrub_keeps_the_diffs_above_a_damaged_sidecar() {
    let (path, model) = (tempfile::tempdir().unwrap(), build_model());
    let mut node = Node::start(path.path(), &model, build_diff_config());
    advance_to_snapshot(&mut node, &model, 18);
    std::fs::write(node.directory.get_snapshot_path(6).with_extension("sidecar"), "").unwrap();
    drop(node);
    let node = Node::start(
        path.path(),
        &model,
        StoreConfig { scrub_bytes_per_second: u64::MAX, ..build_diff_config() },
    );
    wait_until(|| node.store.get_health().scrub_pass_count > 0);
    assert_eq!(
        (list_heights(&node), node.store.get_health().detected_damage_count),
        ((vec![18, 12], vec![6]), 1)
    );
}
