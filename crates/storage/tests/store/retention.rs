//! Pruning that is switched on later, and damage in a volume that is partly unavailable.

use std::os::unix::fs::FileExt;
use std::path::Path;

use mesa_storage::*;

use crate::chain_model::*;
use crate::history::assert_history_matches;

const ROW_BYTES: u64 = 109;

/// Zeroes the rows of `heights` in the first volume.
fn zero_rows(path: &Path, heights: &std::ops::Range<u64>) {
    let file = std::fs::File::options().write(true).open(path.join("history/0000000000000001/rows")).unwrap();
    let zeros = vec![0; ((heights.end - heights.start) * ROW_BYTES) as usize];
    file.write_all_at(&zeros, (heights.start - 1) * ROW_BYTES).unwrap();
}

/// Writes a directory with one volume and a snapshot at height 90.
fn write_directory(model: &ChainModel) -> tempfile::TempDir {
    let path = tempfile::tempdir().unwrap();
    let config = StoreConfig { snapshot_interval_blocks: 90, ..build_config() };
    Node::start(path.path(), model, config).advance_to_snapshot(model, 90);
    path
}

/// Returns the result of a lookup of each executed transaction at `height`, as the height that it finds.
fn find_heights(store: &ChainStore, model: &ChainModel, height: u64) -> Vec<Result<Option<u64>>> {
    let executed = model.get_block(height);
    let receipts = executed.receipts.iter().take(executed.block.get_entry_count());
    let ids = receipts.filter(|receipt| !receipt.get_code().is_rejection()).map(|receipt| receipt.get_id());
    ids.map(|id| Ok(store.find_transaction(&id)?.map(|record| record.block.height))).collect()
}

#[test]
fn a_damaged_row_fails_no_search_by_time_once_it_is_known() {
    let model = ChainModel::new(100, 6);
    let path = write_directory(&model);
    zero_rows(path.path(), &(20..22));
    let node = Node::start(path.path(), &model, build_config());
    wait_until(|| node.store.find_repeated_times(2500, 90).is_ok_and(|times| times.is_some()));
}

#[test]
fn damaged_rows_fail_only_the_lookups_of_their_blocks() {
    let model = ChainModel::new(100, 6);
    for damaged in [[45..46, 46..47], [1..30, 30..60], [30..50, 50..91], [10..50, 51..70]] {
        let path = write_directory(&model);
        damaged.iter().for_each(|heights| zero_rows(path.path(), heights));
        let node = Node::start(path.path(), &model, build_config());
        for height in 1..=90 {
            for actual in find_heights(&node.store, &model, height) {
                match damaged.iter().any(|heights| heights.contains(&height)) {
                    true => {
                        assert!(matches!(actual, Err(StorageError::HistoryUnavailable { .. })), "{actual:?}")
                    }
                    false => assert_eq!(actual, Ok(Some(height)), "the rows of {damaged:?} are damaged"),
                }
            }
        }
    }
}

#[test]
fn a_new_retention_prunes_when_the_store_opens() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(4, 1).with_idle_blocks(4400));
    let config = StoreConfig { snapshot_interval_blocks: 4290, ..build_config() };
    let mut node = Node::start(path.path(), &model, config);
    // The proposals are not logged, because each would take an fdatasync.
    (1..=4290).for_each(|height| node.store.confirm_block(model.get_block(height).clone()).unwrap());
    node.advance_to_snapshot(&model, 4290);
    drop(node);
    let node = Node::start(
        path.path(),
        &model,
        StoreConfig { history_retention_blocks: Some(100), ..build_config() },
    );
    assert_eq!(node.store.list_history_gaps().as_slice(), std::slice::from_ref(&(1..4190)));
}

#[test]
fn damaged_rows_that_begin_below_the_retention_are_repaired_above_it() {
    let model = ChainModel::new(100, 6);
    for damaged in [1..91, 20..70] {
        let path = write_directory(&model);
        zero_rows(path.path(), &damaged);
        let config = StoreConfig { history_retention_blocks: Some(60), ..build_config() };
        let node = Node::start(path.path(), &model, config);
        (1..=90).for_each(|height| drop(node.store.read_block(height)));
        // A peer answers in batches of at most 4 blocks.
        for _ in 0..60 {
            let heights = Vec::from_iter(node.store.list_backfill_heights().into_iter().flatten());
            for heights in heights.chunks(4) {
                let blocks = Vec::from_iter(heights.iter().map(|height| model.build_stored_block(*height)));
                node.store.backfill_blocks(&blocks).unwrap();
            }
        }
        assert!(node.store.get_health().is_complete(), "the rows of {damaged:?} are damaged");
        for height in 31..=90 {
            assert!(
                find_heights(&node.store, &model, height).iter().all(|actual| *actual == Ok(Some(height)))
            );
        }
    }
}

#[test]
fn the_retained_heights_of_damaged_runs_are_served_without_a_damaged_expired_block() {
    let model = ChainModel::new(100, 6);
    // The run of block 2 ends below the first retained height 11, or above it.
    for checkpoint_height in [8, 40] {
        let path = tempfile::tempdir().unwrap();
        let config =
            StoreConfig { snapshot_interval_blocks: 90, index_memory_entries: 1 << 16, ..build_config() };
        let mut node = Node::start(path.path(), &model, config);
        node.advance_to(&model, checkpoint_height + ROOT_DEPTH);
        node.store.flush().unwrap();
        node.advance_to_snapshot(&model, 90);
        drop(node);
        zero_rows(path.path(), &(2..3));
        for entry in std::fs::read_dir(path.path().join("history/0000000000000001")).unwrap() {
            let path = entry.unwrap().path();
            if path.extension().is_some_and(|extension| extension == "run") {
                std::fs::remove_file(path).unwrap();
            }
        }
        let config = StoreConfig { history_retention_blocks: Some(80), ..build_config() };
        let node = Node::start(path.path(), &model, config);
        wait_until(|| node.store.get_health().is_complete());
        assert_history_matches(&node.store, &model, 11..=90);
        for height in 1..11 {
            assert!(!find_heights(&node.store, &model, height).contains(&Ok(None)), "height {height}");
        }
        drop(node);

        let node = Node::start(path.path(), &model, build_config());
        node.store.read_block(2).unwrap_err();
        node.store.backfill_blocks(&[model.build_stored_block(2)]).unwrap();
        wait_until(|| node.store.get_health().is_complete());
        assert_history_matches(&node.store, &model, 1..=90);
    }
}

#[test]
fn the_pruned_time_is_unknown_if_a_state_sync_skipped_blocks() {
    let model = ChainModel::new(200, 1);
    for stored_height in [0, 25] {
        let path = tempfile::tempdir().unwrap();
        let config = StoreConfig {
            history_retention_blocks: Some(40),
            snapshot_interval_blocks: 90,
            ..build_config()
        };
        let mut node = Node::start(path.path(), &model, config.clone());
        node.advance_to(&model, stored_height);
        node.store.flush().unwrap();
        drop(node);
        let mut node = Node::start_with(path.path(), &model, config.clone(), Some(90), Box::new(|_| Ok(())));
        assert_eq!(node.store.get_pruned_time(1..=50), None);
        node.advance_to_snapshot(&model, 180);
        wait_until(|| node.store.list_history_gaps()[0].end > 120);
        drop(node);
        // The second start has only the file that 0.3.0 reads.
        for _ in 0..2 {
            let node = Node::start(path.path(), &model, config.clone());
            assert!(node.store.is_pruned(&(1..=120)));
            assert_eq!(node.store.get_pruned_time(1..=120), None);
            let _ = std::fs::remove_file(path.path().join("history/pruned-range"));
        }
    }
}

#[test]
fn the_downgrade_marker_of_earlier_releases_is_no_segment() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::with_rules_version(3, 100, 1));
    let config =
        StoreConfig { history_retention_blocks: Some(20), snapshot_interval_blocks: 90, ..build_config() };
    let mut node = Node::start(path.path(), &model, config);
    node.advance_to(&model, 20);
    node.log.start_segment().unwrap();
    node.log.append_records(&[LogRecord::SafetyState("state".into())]).unwrap();
    node.advance_to_snapshot(&model, 90);
    wait_until(|| !path.path().join("log/000000000000-0000000000000000.segment").exists());
    node.store.close();
    std::fs::write(path.path().join("log/0000000000000-0.segment"), "").unwrap();
    let recovered = BlockLog::open(&node.directory, 90).unwrap().1;
    assert_eq!(recovered.safety_state, StoredSafetyState::Intact("state".into()));
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_loses_the_data_of_expired_volumes_before_the_pruning_is_recorded() {
    let (file_system, model) = (SimulatedFileSystem::new(0), ChainModel::new(100, 3));
    let path = file_system.get_root().join("data");
    let config = StoreConfig {
        history_retention_blocks: Some(40),
        prunes_only_archived: true,
        snapshot_interval_blocks: 90,
        ..build_config()
    };
    let mut node = Node::start(&path, &model, config.clone());
    node.advance_to_snapshot(&model, 90);
    file_system.schedule_fault(DiskFault::NoSpace, 0);
    set_archived_height(&node.store, 90);
    assert!(matches!(node.receive_event(), StorageEvent::Failed(_)));
    assert_eq!(file_system.read_file(&path.join("history/0000000000000001/data")).len(), 0);
    drop(node);
    file_system.clear_fault();
    let mut node = Node::start(&path, &model, StoreConfig { prunes_only_archived: false, ..config });
    let last_pruned_height = node.store.list_history_gaps()[0].end - 1;
    assert!(node.store.get_pruned_time(1..=last_pruned_height).is_some());
    node.advance_to(&model, 100);
    crate::history::assert_history_matches(&node.store, &model, 56..=100);
}

#[test]
fn heights_without_a_holder_stay_pruned_after_a_restart() {
    let model = ChainModel::new(100, 6);
    let path = write_directory(&model);
    zero_rows(path.path(), &(1..20));
    let config =
        || StoreConfig { history_retention_blocks: Some(10), prunes_only_archived: true, ..build_config() };
    let node = Node::start(path.path(), &model, config());
    (1..20).for_each(|height| assert!(node.store.read_block(height).is_err()));
    assert!(node.store.record_pruned_heights(1..20), "{:?}", node.store.list_backfill_heights());
    drop(node);
    let node = Node::start(path.path(), &model, config());
    (1..20).for_each(|height| assert!(node.store.read_block(height).is_err()));
    assert_eq!(node.store.list_backfill_heights(), []);
}

#[test]
fn backfilled_blocks_below_verified_ones_are_pruned_only_once_every_archive_has_served_them() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 1));
    let config = StoreConfig {
        history_retention_blocks: Some(40),
        prunes_only_archived: true,
        snapshot_interval_blocks: 90,
        ..build_config()
    };
    let mut node = Node::start_with(path.path(), &model, config, Some(90), Box::new(|_| Ok(())));
    node.advance_to_snapshot(&model, 180);
    let store = &node.store;
    let verify_expired = |verified: &mut ReadBack| {
        while let Some(heights) = store.find_expired_heights(verified, 180).unwrap() {
            verified.record_heights(heights, read_clock()..read_clock());
        }
    };
    // The second archive is down, so the blocks that the state sync skipped are backfilled.
    let mut verified = vec![ReadBack::default(); 2];
    verify_expired(&mut verified[0]);
    store.set_archived_heights(verified.clone());
    crate::history::run_backfill(store, &model);
    verify_expired(&mut verified[1]);
    store.set_archived_heights(verified.clone());
    store.prune_history().unwrap();
    assert_eq!(store.list_history_gaps(), [], "the first archive has not served the backfilled blocks");

    verify_expired(&mut verified[0]);
    store.set_archived_heights(verified);
    store.prune_history().unwrap();
    assert!(store.list_history_gaps()[0].end > 120);
}

fn build_outage_config() -> StoreConfig {
    StoreConfig { history_retention_blocks: Some(20), snapshot_interval_blocks: 30, ..build_config() }
}

/// Writes a directory with its own snapshot at height 30, blocks up to height 50, and a peer's snapshot at height 90.
fn write_state_synced_directory(model: &ChainModel) -> tempfile::TempDir {
    let (path, peer_path) = (tempfile::tempdir().unwrap(), write_directory(model));
    let offer = DataDirectory::open(peer_path.path(), CHAIN_ID).unwrap().read_stored_snapshot(90).unwrap();
    let mut node = Node::start(path.path(), model, build_outage_config());
    node.advance_to_snapshot(model, 30);
    node.advance_to(model, 50);
    node.store.flush_below_snapshot(90).unwrap();
    Snapshot::read(&offer.path).unwrap().write(&node.directory.get_download_path()).unwrap();
    node.directory.publish_snapshot(&node.directory.get_download_path(), offer.sidecar).unwrap();
    path
}

/// Advances to height 100, where no snapshot is due, and prunes. Returns the heights up to 50 that are still stored.
fn prune_after_state_sync(path: &Path, model: &ChainModel) -> Vec<u64> {
    let mut node = Node::start(path, model, build_outage_config());
    node.advance_to(model, 100);
    node.store.flush().unwrap();
    node.store.prune_history().unwrap();
    assert_history_matches(&node.store, model, 91..=100);
    (1..=50).filter(|height| matches!(node.store.read_block(*height), Ok(Some(_)))).collect()
}

#[test]
fn a_state_sync_keeps_no_expired_history() {
    let model = ChainModel::new(100, 1);
    let path = write_state_synced_directory(&model);
    let heights = prune_after_state_sync(path.path(), &model);
    assert!(heights.is_empty(), "expired heights remain after the state sync: {heights:?}");
}

#[test]
fn the_snapshot_below_a_downloaded_one_stays_while_it_is_retained_or_an_archive_lags() {
    let model = ChainModel::new(100, 1);
    let path = write_state_synced_directory(&model);
    let retaining = StoreConfig { history_retention_blocks: Some(80), ..build_outage_config() };
    for config in [retaining, StoreConfig { prunes_only_archived: true, ..build_outage_config() }] {
        let node = Node::start(path.path(), &model, config);
        node.store.set_archive_tip_height(89);
        node.store.prune_history().unwrap();
        assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![90, 30]));
    }
}

#[test]
fn pruning_keeps_a_segment_with_a_damaged_start_while_the_history_reads_its_payloads() {
    let model = ChainModel::new(100, 6);
    let path = write_directory(&model);
    let segment_path = path.path().join("log/000000000000-0000000000000000.segment");
    let file = std::fs::File::options().write(true).open(&segment_path).unwrap();
    file.write_all_at(&[0; 4096], 0).unwrap();
    let config = StoreConfig { history_retention_blocks: Some(1000), ..build_config() };
    let node = Node::start(path.path(), &model, config);
    node.store.prune_history().unwrap();
    assert!(segment_path.exists(), "pruning has deleted a segment within the retention");
    for height in 20..=90 {
        assert_eq!(node.store.read_block(height), Ok(Some(model.build_stored_block(height))));
    }
}

#[test]
fn volumes_grow_while_pruning_waits_for_a_snapshot() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(600, 1));
    let config = StoreConfig { history_retention_blocks: Some(4), ..build_config() };
    let mut node = Node::start(path.path(), &model, config);
    node.advance_to(&model, 600);
    node.store.flush().unwrap();
    let entries = std::fs::read_dir(path.path().join("history")).unwrap();
    let volume_count = entries.filter(|entry| entry.as_ref().unwrap().path().is_dir()).count();
    assert!(volume_count <= 40, "the history has {volume_count} volumes");
}
