//! A retention that is set on a volume that is longer than it, such as the only one that release 0.3.0 wrote.

use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::Duration;

use mesa_storage::*;
use mesa_types::Transaction;

use crate::chain_model::*;
use crate::history::{assert_history_matches, invert_bytes, list_volume_files, run_backfill};

const SNAPSHOT_HEIGHT: u64 = 300;
const FIRST_VOLUME: &str = "history/0000000000000001";

/// Writes one volume, and a log whose first segment ends at height 100.
fn write_directory(model: &ChainModel) -> tempfile::TempDir {
    write_directory_with(model, build_config())
}

fn write_directory_with(model: &ChainModel, config: StoreConfig) -> tempfile::TempDir {
    let path = tempfile::tempdir().unwrap();
    // A block with a confirmation is not derived.
    let is_compact = model.get_block(1).block.get_header().rules_version >= 3;
    let config = StoreConfig {
        snapshot_interval_blocks: SNAPSHOT_HEIGHT,
        empty_confirmation_interval: if is_compact { 128 } else { 1 },
        ..config
    };
    let mut node = Node::start(path.path(), model, config);
    node.advance_to(model, 100);
    node.store.flush().unwrap();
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
    // The second start keeps the trim.
    for _ in 0..2 {
        let mut node = Node::start(path.path(), &model, build_retention_config(40));
        assert_pruned_below(&node.store, &model, 260);
        assert!(node.store.get_pruned_time(1..=259).is_some());
        wait_until(|| count_allocated_bytes(path.path()) < byte_count / 2);
        assert!(!path.path().join("log/000000000000-0000000000000000.segment").exists());
        node.store.backfill_blocks(&[model.build_stored_block(1), model.build_stored_block(2)]).unwrap();
        node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
        assert_history_matches(&node.store, &model, 260..=SNAPSHOT_HEIGHT + ROOT_DEPTH);
    }
}

/// Writes one volume, and trims it at height 260.
fn write_trimmed_directory(model: &ChainModel) -> tempfile::TempDir {
    let path = write_directory(model);
    let node = Node::start(path.path(), model, build_retention_config(40));
    wait_until(|| !has_run_below(path.path(), 260));
    assert_eq!(node.store.list_history_gaps().as_slice(), std::slice::from_ref(&(1..260)));
    path
}

/// Stores what `list_backfill_heights` returns, ascending and in batches of 24 blocks, as a validator does.
fn run_backfill_step(store: &ChainStore, model: &ChainModel) {
    for heights in store.list_backfill_heights() {
        let blocks: Vec<_> = heights.map(|height| model.build_stored_block(height)).collect();
        blocks.chunks(24).for_each(|batch| store.backfill_blocks(batch).unwrap());
    }
}

fn complete_backfill(store: &ChainStore, model: &ChainModel) {
    while let count @ 1.. = store.get_health().missing_block_count {
        run_backfill_step(store, model);
        assert!(store.get_health().missing_block_count < count, "a step stored none of {count} blocks");
    }
}

#[test]
fn trimmed_heights_within_a_longer_retention_are_missing_until_they_are_backfilled() {
    let idle_model = ChainModel::with_rules_version(3, 100, 20).with_idle_blocks(SNAPSHOT_HEIGHT - 90);
    for model in [ChainModel::new(SNAPSHOT_HEIGHT + 10, 20), idle_model] {
        let path = write_trimmed_directory(&model);
        // Each retention is started twice, and the last ones trim the backfilled blocks.
        for (block_count, missing_count, first_height) in [
            (200, 159, 101),
            (200, 0, 101),
            (1000, 100, 1),
            (1000, 0, 1),
            (150, 0, 150),
            (150, 0, 150),
            (1000, 149, 1),
        ] {
            let node = Node::start(path.path(), &model, build_retention_config(block_count));
            assert_eq!(node.store.get_health().missing_block_count, missing_count, "retention {block_count}");
            complete_backfill(&node.store, &model);
            let gaps = Vec::from_iter((first_height > 1).then_some(1..first_height));
            assert_eq!(node.store.list_history_gaps(), gaps, "retention {block_count}");
            assert_no_transaction_absent(&node.store, &model, "backfilled");
            for height in first_height..=SNAPSHOT_HEIGHT {
                let (actual, expected) = (node.store.read_block(height), model.get_block(height));
                assert_eq!(actual.unwrap().unwrap().receipts, expected.receipts);
            }
            let pass_count = node.store.get_health().scrub_pass_count;
            wait_until(|| node.store.get_health().scrub_pass_count >= pass_count + 2);
            assert_eq!(node.store.get_health().detected_damage_count, 0, "retention {block_count}");
        }
    }
}

#[test]
#[cfg(target_os = "linux")]
fn a_second_trim_frees_the_backfilled_blocks_and_no_kept_one() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let path = write_trimmed_directory(&model);
    let count_data_bytes = || path.path().join(FIRST_VOLUME).join("data").metadata().unwrap().blocks() * 512;
    let trimmed_count = count_data_bytes();
    complete_backfill(&Node::start(path.path(), &model, build_config()).store, &model);
    let backfilled_count = count_data_bytes() - trimmed_count;
    // The first trim ends within the backfilled blocks.
    for block_count in [150, 40, 40] {
        let mut node = Node::start(path.path(), &model, build_retention_config(block_count));
        assert_pruned_below(&node.store, &model, SNAPSHOT_HEIGHT - block_count);
        node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
        assert_history_matches(
            &node.store,
            &model,
            SNAPSHOT_HEIGHT - block_count..=SNAPSHOT_HEIGHT + ROOT_DEPTH,
        );
    }
    let actual = count_data_bytes().saturating_sub(trimmed_count);
    assert!(actual < backfilled_count / 2, "{actual} of {backfilled_count} backfilled bytes remain");
    complete_backfill(&Node::start(path.path(), &model, build_config()).store, &model);
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
    assert_history_matches(&node.store, &model, 1..=SNAPSHOT_HEIGHT + ROOT_DEPTH);
}

/// Only the rows name the ranges of the backfilled blocks in `data`. The crash follows each operation of the trim in turn.
#[test]
fn a_start_completes_an_interrupted_trim_of_backfilled_blocks() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let run_crash = |operation_count| {
        let file_system = SimulatedFileSystem::new(operation_count);
        let path = file_system.get_root().join("data");
        let count_data_bytes = || file_system.count_allocated_bytes(&path.join(FIRST_VOLUME).join("data"));
        let trim_config =
            StoreConfig { history_retention_blocks: Some(40), prunes_only_archived: true, ..build_config() };
        let run_trim = |node: &Node| {
            set_archived_height(&node.store, SNAPSHOT_HEIGHT);
            node.store.prune_history()
        };
        let config = StoreConfig {
            snapshot_interval_blocks: SNAPSHOT_HEIGHT,
            index_memory_entries: 1 << 20,
            ..build_config()
        };
        Node::start(&path, &model, config).advance_to_snapshot(&model, SNAPSHOT_HEIGHT);
        run_trim(&Node::start(&path, &model, trim_config.clone())).unwrap();
        let trimmed_count = count_data_bytes();
        complete_backfill(&Node::start(&path, &model, build_config()).store, &model);
        let backfilled_count = count_data_bytes() - trimmed_count;

        let node = Node::start(&path, &model, trim_config.clone());
        file_system.schedule_fault(DiskFault::Crash, operation_count);
        let _ = run_trim(&node);
        drop(node);
        let has_crashed = create_directory(&path).is_err();
        file_system.clear_fault();
        file_system.cut_power();
        let node = Node::start(&path, &model, trim_config);
        run_trim(&node).unwrap();
        assert_eq!(node.store.list_history_gaps().as_slice(), std::slice::from_ref(&(1..260)));
        assert_history_matches(&node.store, &model, 260..=SNAPSHOT_HEIGHT);
        let actual = count_data_bytes().saturating_sub(trimmed_count);
        assert!(
            actual < backfilled_count / 2,
            "after operation {operation_count}, {actual} of {backfilled_count} backfilled bytes remain"
        );
        has_crashed
    };
    assert!((0..).take_while(|operation_count| run_crash(*operation_count)).count() > 10);
}

/// A dated statement is refused unless the pruned time precedes its period.
#[test]
fn a_partial_backfill_lowers_the_pruned_time() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let path = write_directory(&model);
    // The median of three excludes the wrong clock at height 50.
    let block_time_rule = BlockTimeRule { window: 3, slot_duration_ms: 0 };
    let prune_history = |retention_blocks| {
        let config = StoreConfig { block_time_rule, ..build_retention_config(retention_blocks) };
        let node = Node::start(path.path(), &model, config);
        node.store.prune_history().unwrap();
        node.store.get_pruned_time(1..=100).unwrap()
    };
    let expected = prune_history(150);
    prune_history(40);
    let node = Node::start(path.path(), &model, build_retention_config(200));
    complete_backfill(&node.store, &model);
    assert_pruned_below(&node.store, &model, 101);
    let actual = node.store.get_pruned_time(1..=100).unwrap();
    assert!(actual < model.get_block(200).block.get_header().timestamp_ms);
    assert_eq!(actual, expected);
}

#[test]
fn every_step_of_a_backfill_of_trimmed_heights_is_readable_and_survives_a_restart() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let (path, mut first_height) = (write_trimmed_directory(&model), 260);
    while first_height > 1 {
        let mut node = Node::start(path.path(), &model, build_config());
        assert_eq!(node.store.get_health().missing_block_count, first_height - 1);
        assert!(node.store.get_pruned_time(1..=first_height - 1).is_some());
        (0..6).for_each(|_| run_backfill_step(&node.store, &model));
        let previous_height =
            std::mem::replace(&mut first_height, node.store.get_health().missing_block_count + 1);
        assert!(first_height < previous_height);
        assert_no_transaction_absent(&node.store, &model, "during the backfill");
        node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
        assert_history_matches(&node.store, &model, first_height..=SNAPSHOT_HEIGHT + ROOT_DEPTH);
    }
}

/// A crash just before the record is lowered leaves this state.
#[test]
#[cfg(target_os = "linux")]
fn an_outdated_trim_record_deletes_no_block_of_a_partial_backfill() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let path = write_trimmed_directory(&model);
    let record_path = path.path().join(FIRST_VOLUME).join("trimmed");
    let record_bytes = std::fs::read(&record_path).unwrap();
    complete_backfill(&Node::start(path.path(), &model, build_retention_config(200)).store, &model);
    std::fs::write(record_path, record_bytes).unwrap();
    let mut node = Node::start(path.path(), &model, build_retention_config(200));
    assert_pruned_below(&node.store, &model, 101);
    node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
    assert_history_matches(&node.store, &model, 101..=SNAPSHOT_HEIGHT + ROOT_DEPTH);
}

/// A trim of so few blocks frees no row.
#[test]
fn a_repair_before_a_trim_does_not_invalidate_its_record() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let path = write_directory(&model);
    invert_bytes(&path.path().join(FIRST_VOLUME).join("rows"), [0]);
    let node = Node::start(path.path(), &model, build_config());
    assert!(node.store.read_block(1).is_err());
    run_backfill(&node.store, &model);
    drop(node);
    // The first pass of the scrub has yet to clear the record of that damage.
    let _ = std::fs::remove_file(path.path().join("history/scrub"));
    drop(Node::start(path.path(), &model, build_retention_config(236)));
    // No archive has served a block, so this start cannot trim again.
    let config = StoreConfig { prunes_only_archived: true, ..build_retention_config(236) };
    assert_pruned_below(&Node::start(path.path(), &model, config).store, &model, 64);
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
    assert_eq!(node.store.find_expired_heights(&mut ReadBack::default(), 150), Ok(Some(1..151)));
    node.store.set_archived_heights([260, 150].map(|height| build_read_back(&node.store, height)).into());
    node.store.prune_history().unwrap();
    assert_pruned_below(&node.store, &model, 150);
    assert_eq!(
        node.store.find_expired_heights(&mut build_read_back(&node.store, 150), 300),
        Ok(Some(151..261))
    );
}

/// Checks that no lookup of a finalized transaction up to `SNAPSHOT_HEIGHT` returns a definite absence.
fn assert_no_transaction_absent(store: &ChainStore, model: &ChainModel, case: &str) {
    for height in 1..=SNAPSHOT_HEIGHT {
        let block = model.get_block(height);
        for (entry, receipt) in block.block.iter_entries().zip(block.receipts.iter()) {
            if receipt.get_code().is_rejection() {
                continue;
            }
            let envelope = Transaction::decode(entry).unwrap().body.envelope;
            for actual in [
                store.find_transaction(&receipt.get_id()),
                store.find_by_nonce(envelope.wallet, envelope.nonce),
            ] {
                assert!(
                    matches!(actual, Ok(Some(_)) | Err(StorageError::HistoryUnavailable { .. })),
                    "{case}: a lookup at height {height} returned {actual:?}"
                );
            }
        }
    }
}

/// Release 0.3.0 does not read `trimmed`, so the loss of that file also stands for a downgrade.
#[test]
fn trimmed_heights_are_unavailable_or_repaired_after_the_loss_of_any_file() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    for lost_suffix in [None, Some("manifest"), Some(".run"), Some("rows"), Some("data")] {
        // Only the checkpoints write runs, and no merge joins so few.
        let config = StoreConfig { index_memory_entries: 1 << 16, ..build_config() };
        let (path, case) = (write_directory_with(&model, config), format!("lost {lost_suffix:?}"));
        assert!(has_run_below(path.path(), 260));
        let remove_files = |suffix| {
            list_volume_files(path.path(), suffix).iter().for_each(|path| std::fs::remove_file(path).unwrap())
        };
        let node = Node::start(path.path(), &model, build_retention_config(40));
        node.store.flush().unwrap();
        wait_until(|| !has_run_below(path.path(), 260));
        drop(node);

        // A run that has heights on both sides of the trim is rebuilt from the kept blocks only.
        lost_suffix.into_iter().for_each(remove_files);
        let node = Node::start(path.path(), &model, build_retention_config(40));
        assert_no_transaction_absent(&node.store, &model, &case);
        repair_history(&node.store, &model, 261);
        assert_no_transaction_absent(&node.store, &model, &case);
        drop(node);

        remove_files("trimmed");
        let mut node = Node::start(path.path(), &model, build_config());
        assert_no_transaction_absent(&node.store, &model, &case);
        repair_history(&node.store, &model, 1);
        node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
        assert_history_matches(&node.store, &model, 1..=SNAPSHOT_HEIGHT + ROOT_DEPTH);
    }
}

/// Release 0.3.0 neither reads nor removes the trim record.
#[test]
#[cfg(target_os = "linux")]
fn an_outdated_trim_record_deletes_no_repaired_block() {
    let model = ChainModel::new(SNAPSHOT_HEIGHT + 10, 20);
    let path = write_directory(&model);
    let byte_count = count_allocated_bytes(path.path());
    let node = Node::start(path.path(), &model, build_retention_config(40));
    wait_until(|| count_allocated_bytes(path.path()) < byte_count / 2);
    drop(node);
    let [record_path, moved_path] =
        [&format!("{FIRST_VOLUME}/trimmed"), "moved"].map(|name| path.path().join(name));
    std::fs::rename(&record_path, &moved_path).unwrap();
    let node = Node::start(path.path(), &model, build_config());
    repair_history(&node.store, &model, 1);
    node.store.flush().unwrap();
    drop(node);
    std::fs::rename(&moved_path, &record_path).unwrap();
    let mut node = Node::start(path.path(), &model, build_config());
    assert_eq!(node.store.list_history_gaps(), []);
    node.advance_to(&model, SNAPSHOT_HEIGHT + ROOT_DEPTH);
    assert_history_matches(&node.store, &model, 1..=SNAPSHOT_HEIGHT + ROOT_DEPTH);
}

/// Whether a run file has only heights below `end_height`.
fn has_run_below(path: &Path, end_height: u64) -> bool {
    list_volume_files(path, ".run").iter().any(|path| {
        let (_, end) = path.file_stem().unwrap().to_str().unwrap().split_once('-').unwrap();
        end.parse::<u64>().unwrap() <= end_height
    })
}

/// Reads the blocks from `first_height` on, so that their damage is known, and repairs them and their index.
fn repair_history(store: &ChainStore, model: &ChainModel, first_height: u64) {
    let blocks: Vec<_> = (first_height - 1..=SNAPSHOT_HEIGHT)
        .filter(|height| *height > 0)
        .map(|height| {
            let _ = store.read_block(height);
            model.build_stored_block(height)
        })
        .collect();
    store.backfill_blocks(&blocks).unwrap();
    wait_until(|| store.get_health().is_complete());
}
