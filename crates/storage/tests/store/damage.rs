//! Damage is found at start or by the scrub, without any reader, and is repaired.

use std::path::{Path, PathBuf};
use std::time::Duration;

use mesa_storage::*;

use crate::chain_model::*;
use crate::history::{assert_history_matches, invert_bytes, list_volume_files, run_backfill};

const SNAPSHOT_HEIGHT: u64 = 80;

/// Writes a directory with a snapshot and three log segments. The first two lie below the snapshot.
fn write_directory(model: &ChainModel, snapshot_height: u64) -> tempfile::TempDir {
    let path = tempfile::tempdir().unwrap();
    let config = StoreConfig { snapshot_interval_blocks: snapshot_height, ..build_config() };
    let mut node = Node::start(path.path(), model, config);
    for height in [snapshot_height / 4, snapshot_height / 2] {
        node.advance_to(model, height);
        node.log.start_segment().unwrap();
    }
    node.advance_to(model, snapshot_height + 6);
    assert!(matches!(node.receive_event(), StorageEvent::SnapshotPublished { .. }));
    path
}

fn build_scrub_config(scrub_interval: Duration) -> StoreConfig {
    StoreConfig { scrub_bytes_per_second: u64::MAX, scrub_interval, ..build_config() }
}

/// Returns a file of the first volume, or the log segment whose sequence is `name`.
fn find_file(path: &Path, name: &str) -> PathBuf {
    let Ok(sequence) = name.parse::<usize>() else {
        return list_volume_files(path, name).into_iter().min().unwrap();
    };
    let mut paths: Vec<_> =
        std::fs::read_dir(path.join("log")).unwrap().map(|entry| entry.unwrap().path()).collect();
    paths.sort();
    paths.remove(sequence)
}

/// Waits for a pass of the scrub that starts after this call.
fn wait_for_scrub(store: &ChainStore) {
    let pass_count = store.get_health().scrub_pass_count;
    wait_until(|| store.get_health().scrub_pass_count >= pass_count + 2);
}

fn repair_and_check(node: &mut Node, model: &ChainModel) {
    wait_until(|| {
        run_backfill(&node.store, model);
        node.store.get_health().is_complete()
    });
    assert!(node.store.get_health().detected_damage_count > 0);
    node.advance_to(model, 100);
    assert_history_matches(&node.store, model, 1..=100);
}

#[test]
fn a_truncated_or_deleted_file_is_found_at_start() {
    let model = ChainModel::new(100, 12);
    for name in ["data", "rows", ".run", "manifest", "0", "1"] {
        for is_deleted in [false, true] {
            let path = write_directory(&model, SNAPSHOT_HEIGHT);
            let file_path = find_file(path.path(), name);
            let mut bytes = std::fs::read(&file_path).unwrap();
            while bytes.pop_if(|byte| *byte == 0).is_some() {}
            match is_deleted {
                true => std::fs::remove_file(file_path).unwrap(),
                false => std::fs::write(file_path, &bytes[..bytes.len() / 2]).unwrap(),
            }
            // The second start finds padded files, and must remember the damage.
            let is_index = [".run", "manifest"].contains(&name);
            if !is_index {
                drop(Node::start(path.path(), &model, build_config()));
            }
            let mut node = Node::start(path.path(), &model, build_config());
            let (health, damaged) = (node.store.get_health(), node.store.list_backfill_heights());
            assert_eq!(
                (health.damaged_block_count == 0, health.missing_block_count),
                (is_index, 0),
                "{name}"
            );
            assert!(
                is_deleted || health.damaged_block_count < SNAPSHOT_HEIGHT * 3 / 4,
                "the rest of {name} is kept"
            );
            for height in
                (1..=SNAPSHOT_HEIGHT).filter(|height| !damaged.iter().any(|range| range.contains(height)))
            {
                assert_eq!(
                    node.store.read_block(height),
                    Ok(Some(model.build_stored_block(height))),
                    "{name}"
                );
            }
            repair_and_check(&mut node, &model);
        }
    }
}

/// A volume can hold blocks above the snapshot, which only the replay repairs.
#[test]
fn a_damaged_row_above_the_confirmed_height_fails_no_page() {
    let model = ChainModel::new(100, 12);
    let path = write_directory(&model, SNAPSHOT_HEIGHT);
    let mut node = Node::start(path.path(), &model, build_config());
    node.advance_to(&model, 100);
    node.store.flush().unwrap();
    drop(node);
    invert_bytes(&find_file(path.path(), "rows"), [109 * SNAPSHOT_HEIGHT as usize]);
    let node = Node::start(path.path(), &model, build_config());
    assert_history_matches(&node.store, &model, 1..=SNAPSHOT_HEIGHT);
}

#[test]
fn the_scrub_finds_a_flipped_byte_in_each_file_of_a_running_store() {
    let model = ChainModel::new(100, 12);
    let path = write_directory(&model, SNAPSHOT_HEIGHT);
    let mut node = Node::start(path.path(), &model, build_scrub_config(Duration::from_millis(1)));
    wait_for_scrub(&node.store);
    assert_eq!(node.store.get_health().detected_damage_count, 0);
    for name in ["data", "rows", ".run", "manifest", "0"] {
        let (file_path, damage_count) =
            (find_file(path.path(), name), node.store.get_health().detected_damage_count);
        let bytes = std::fs::read(&file_path).unwrap();
        let offset = match name {
            "0" => bytes.windows(6).rposition(|window| window == b"prefix").unwrap(),
            _ => bytes.len() / 2,
        };
        let file = std::fs::File::options().write(true).open(file_path).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &[!bytes[offset]], offset as u64).unwrap();
        wait_until(|| node.store.get_health().detected_damage_count > damage_count);
        wait_until(|| {
            run_backfill(&node.store, &model);
            node.store.get_health().is_complete()
        });
        wait_for_scrub(&node.store);
        assert_eq!(node.store.get_health().detected_damage_count, damage_count + 1, "{name}");
    }
    repair_and_check(&mut node, &model);
}

#[test]
fn the_scrub_covers_every_byte_of_the_rows_and_the_data() {
    let model = ChainModel::new(20, 3);
    let path = write_directory(&model, 9);
    let node = Node::start(path.path(), &model, build_scrub_config(Duration::ZERO));
    for name in ["rows", "data"] {
        let file = std::fs::File::options().write(true).open(find_file(path.path(), name)).unwrap();
        let bytes = std::fs::read(find_file(path.path(), name)).unwrap();
        // The stride is coprime to the sizes of the records, so it meets every field.
        for (offset, byte) in bytes.into_iter().enumerate().step_by(41) {
            for (value, expected) in [(!byte, 1), (byte, 0)] {
                std::os::unix::fs::FileExt::write_all_at(&file, &[value], offset as u64).unwrap();
                wait_until(|| node.store.get_health().damaged_block_count == expected);
            }
        }
    }
}

/// At its configured rate, the pass would take days.
#[test]
fn the_scrub_exceeds_its_rate_to_end_a_pass_in_time() {
    let model = ChainModel::new(100, 12);
    let path = write_directory(&model, SNAPSHOT_HEIGHT);
    invert_bytes(&find_file(path.path(), "rows"), [109 * (SNAPSHOT_HEIGHT as usize - 2)]);
    let config = StoreConfig {
        scrub_bytes_per_second: 1,
        max_scrub_duration: Duration::from_millis(200),
        ..build_config()
    };
    let node = Node::start(path.path(), &model, config);
    wait_until(|| node.store.get_health().scrub_pass_count == 1);
    assert_eq!(node.store.get_health().damaged_block_count, 1);
}

#[test]
fn a_read_that_finds_damage_directs_the_scrub_to_it() {
    let model = ChainModel::new(100, 12);
    let path = write_directory(&model, SNAPSHOT_HEIGHT);
    let mut node = Node::start(path.path(), &model, build_scrub_config(Duration::from_secs(3600)));
    wait_until(|| node.store.get_health().scrub_pass_count == 1);
    let rows_path = find_file(path.path(), "rows");
    std::fs::write(&rows_path, vec![0; rows_path.metadata().unwrap().len() as usize]).unwrap();
    assert_eq!(
        node.store.read_block(1),
        Err(StorageError::HistoryUnavailable { first_height: 1, last_height: 1 })
    );
    wait_until(|| node.store.get_health().damaged_block_count == SNAPSHOT_HEIGHT);
    repair_and_check(&mut node, &model);
}

#[test]
fn a_damaged_snapshot_is_withdrawn_and_replaced() {
    let model = ChainModel::new(100, 3);
    for is_truncated in [false, true] {
        let path = write_directory(&model, SNAPSHOT_HEIGHT);
        let states = model.states.clone();
        let verifier = Box::new(move |path: &Path| match Snapshot::read(path) {
            Ok(snapshot) if snapshot.tables == states[snapshot.header.height as usize] => Ok(()),
            _ => Err(StorageError::Corrupt { path: path.into(), reason: "the tables differ".into() }),
        });
        let config = build_scrub_config(Duration::from_millis(1));
        let mut node = Node::start_with(path.path(), &model, config, None, verifier);
        let snapshot_path = node.directory.get_snapshot_path(SNAPSHOT_HEIGHT);
        let damaged_path = snapshot_path.with_extension("copy");
        std::fs::copy(&snapshot_path, &damaged_path).unwrap();
        match is_truncated {
            true => std::fs::File::options().write(true).open(&damaged_path).unwrap().set_len(300).unwrap(),
            false => invert_bytes(&damaged_path, [300]),
        }
        std::fs::rename(damaged_path, snapshot_path).unwrap();
        wait_until(|| node.store.get_health().detected_damage_count == 1);
        wait_for_scrub(&node.store);
        node.advance_to(&model, 100);
        let StorageEvent::SnapshotPublished { height, .. } = node.receive_event() else {
            panic!("expected a snapshot")
        };
        assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![height]));
    }
}

#[test]
fn deleting_a_file_in_use_stops_the_store() {
    let model = ChainModel::new(100, 3);
    let path = write_directory(&model, SNAPSHOT_HEIGHT);
    let node = Node::start(path.path(), &model, build_scrub_config(Duration::from_millis(1)));
    let path = find_file(path.path(), "data");
    std::fs::remove_file(&path).unwrap();
    assert_eq!(node.receive_event(), StorageEvent::Failed(StorageError::Deleted { path }));
}

#[test]
fn zeroed_data_is_never_served_or_cached() {
    let model = ChainModel::new(20, 3);
    let path = write_directory(&model, 9);
    let read_records = |store: &ChainStore| {
        let locations = (1..=9).flat_map(|height| {
            (0..model.get_block(height).receipts.len() as u32)
                .map(move |index| ReceiptLocation { height, index })
        });
        locations.map(|location| store.read_record(location)).collect::<Vec<_>>()
    };
    let expected = read_records(&Node::start(path.path(), &model, build_config()).store);
    let data_path = find_file(path.path(), "data");
    // A chunk's two extents of 12 bytes directly precede the receipts.
    let mut heights = (1..=9).filter(|height| model.get_block(*height).block.get_entry_count() > 0);
    for zeroed in [0..24, 0..12, 12..24] {
        let height = heights.next().unwrap();
        let (mut bytes, receipts) =
            (std::fs::read(&data_path).unwrap(), model.get_block(height).receipts.as_bytes());
        let chunk_offset = bytes.windows(receipts.len()).position(|window| window == receipts).unwrap() - 24;
        bytes[chunk_offset..][zeroed].fill(0);
        std::fs::write(&data_path, bytes).unwrap();
        let node = Node::start(path.path(), &model, build_config());
        assert_eq!(
            node.store.read_record(ReceiptLocation { height, index: 0 }),
            Err(StorageError::HistoryUnavailable { first_height: height, last_height: height })
        );
        run_backfill(&node.store, &model);
        assert_eq!(read_records(&node.store), expected);
    }
}

#[test]
fn the_time_of_damage_outlasts_its_repair_and_a_restart() {
    let model = ChainModel::new(100, 3);
    let path = write_directory(&model, SNAPSHOT_HEIGHT);
    let start_node = || Node::start(path.path(), &model, build_config());
    assert_eq!(start_node().directory.read_last_damage_time(), Ok(None));
    std::fs::remove_file(find_file(path.path(), "data")).unwrap();
    repair_and_check(&mut start_node(), &model);
    assert!(start_node().directory.read_last_damage_time().unwrap().is_some());
}

#[test]
fn a_log_that_is_deleted_or_replaced_accepts_no_record() {
    for is_replaced in [false, true] {
        let path = tempfile::tempdir().unwrap();
        let (mut log, _) = BlockLog::open(&DataDirectory::open(path.path(), CHAIN_ID).unwrap(), 0).unwrap();
        let (records, segment_path) = ([LogRecord::SafetyState("state".into())], find_file(path.path(), "0"));
        log.append_records(&records).unwrap();
        std::fs::remove_dir_all(path.path()).unwrap();
        if is_replaced {
            BlockLog::initialize(&DataDirectory::open(path.path(), CHAIN_ID).unwrap()).unwrap();
        }
        assert_eq!(log.append_records(&records), Err(StorageError::Deleted { path: segment_path }));
    }
}

#[test]
fn a_directory_belongs_to_its_first_owner() {
    let path = tempfile::tempdir().unwrap();
    let bind_owner = |owner| DataDirectory::open(path.path(), CHAIN_ID).unwrap().bind_owner(owner);
    let [first, second] = [1, 11].map(|index| DirectoryOwner::Validator(mesa_types::ValidatorId(index)));
    bind_owner(first).unwrap();
    for owner in [second, DirectoryOwner::Archive] {
        let message = bind_owner(owner).unwrap_err().to_string();
        assert!(message.contains("belongs to validator-1, expected"), "{message}");
    }
    bind_owner(first).unwrap();
}

#[test]
fn compacted_segments_serve_every_read_and_their_damage_is_repaired() {
    // The second segment has several groups.
    let model = ChainModel::with_rules_version(3, 100, 300);
    for damage in ["deleted", "truncated", "flipped"] {
        let path = write_directory(&model, SNAPSHOT_HEIGHT);
        let segment_path = find_file(path.path(), "1");
        let config = StoreConfig { min_compaction_bytes: 0, ..build_scrub_config(Duration::from_millis(1)) };
        // The first start compacts while it reads and scrubs, and the second one finds compacted segments.
        for _ in 0..2 {
            let node = Node::start(path.path(), &model, config.clone());
            wait_until(|| {
                let is_compacted = !segment_path.exists();
                for height in (1..=SNAPSHOT_HEIGHT).filter(|height| height % 7 != 0) {
                    assert_eq!(node.store.read_proposal(height), Ok(Some(model.build_proposal(height))));
                    assert_eq!(node.store.read_block(height), Ok(Some(model.build_stored_block(height))));
                }
                is_compacted
            });
            wait_for_scrub(&node.store);
            assert_eq!(node.store.get_health().detected_damage_count, 0);
        }
        let file_path = segment_path.with_extension("compacted");
        let bytes = std::fs::read(&file_path).unwrap();
        match damage {
            "deleted" => std::fs::remove_file(file_path).unwrap(),
            "truncated" => std::fs::write(file_path, &bytes[..bytes.len() - 1]).unwrap(),
            _ => invert_bytes(&file_path, [bytes.len() - 1]),
        }
        let needs_scrub = damage == "flipped";
        let mut node = Node::start(path.path(), &model, if needs_scrub { config } else { build_config() });
        if needs_scrub {
            wait_for_scrub(&node.store);
        }
        let damaged = node.store.list_backfill_heights();
        assert_eq!(damaged.last().unwrap().end, SNAPSHOT_HEIGHT / 2 + 1, "{damage}");
        assert_eq!(damaged[0].start == SNAPSHOT_HEIGHT / 4 + 2, damage == "deleted", "{damage}: {damaged:?}");
        repair_and_check(&mut node, &model);
    }
}

#[test]
fn idle_blocks_are_derived_from_their_rows_and_the_damage_of_an_anchor_is_repaired() {
    let (path, model) =
        (tempfile::tempdir().unwrap(), ChainModel::with_rules_version(3, 4, 1).with_idle_blocks(606));
    let config =
        StoreConfig { empty_confirmation_interval: 128, ..build_scrub_config(Duration::from_millis(1)) };
    let mut node = Node::start(path.path(), &model, config);
    node.advance_to(&model, 610);
    node.store.flush().unwrap();
    let data_path = find_file(path.path(), "data");
    let data_length = data_path.metadata().unwrap().len() as usize;
    assert!(data_length < 20 * 600, "data has {data_length} bytes");
    for (name, offset) in [("data", data_length / 2), ("rows", 109 * 50)] {
        let file = std::fs::File::options().write(true).open(find_file(path.path(), name)).unwrap();
        std::os::unix::fs::FileExt::write_all_at(&file, &[0xFF; 100], offset as u64).unwrap();
        wait_for_scrub(&node.store);
        let damaged_count = node.store.get_health().damaged_block_count;
        assert!((2..=64).contains(&damaged_count), "100 bytes of {name} damaged {damaged_count} blocks");
        run_backfill(&node.store, &model);
        wait_for_scrub(&node.store);
        assert!(node.store.get_health().is_complete());
        for height in 5..=600 {
            let (actual, expected) =
                (node.store.read_block(height).unwrap().unwrap(), model.build_stored_block(height));
            let record = node.store.read_record(ReceiptLocation { height, index: 0 }).unwrap().unwrap();
            assert_eq!(record.get_receipt().as_bytes(), expected.receipts.as_bytes());
            assert_eq!(actual, StoredBlock { confirmation: actual.confirmation.clone(), ..expected });
        }
    }
}

#[test]
fn rows_are_derived_and_segments_are_compacted_under_every_rules_version() {
    for rules_version in 1..=3 {
        let model = ChainModel::with_rules_version(rules_version, 4, 1).with_idle_blocks(96);
        let path = tempfile::tempdir().unwrap();
        let config = StoreConfig {
            empty_confirmation_interval: 128,
            min_compaction_bytes: 0,
            snapshot_interval_blocks: 60,
            ..build_config()
        };
        let mut node = Node::start(path.path(), &model, config.clone());
        node.advance_to(&model, 20);
        node.log.start_segment().unwrap();
        node.advance_to_snapshot(&model, 60);
        drop(node);
        // The maintenance thread compacts whenever it has no index to rebuild.
        let node = Node::start(path.path(), &model, config);
        (0..3).for_each(|_| wait_for_index_rebuild(&node, path.path()));
        wait_until(|| find_file(path.path(), "0").extension().unwrap() == "compacted");
        let rows = std::fs::read(find_file(path.path(), "rows")).unwrap();
        let has_derived_row = rows.chunks(109).any(|row| row[76] == 2);
        let is_compacted = find_file(path.path(), "0").extension().unwrap() == "compacted";
        assert_eq!([has_derived_row, is_compacted], [true; 2], "version {rules_version}");
    }
}

/// Damages the first run, and waits until the maintenance thread has rebuilt it.
fn wait_for_index_rebuild(node: &Node, path: &Path) {
    invert_bytes(&find_file(path, ".run"), [8]);
    let find_absent = || node.store.find_transaction(&mesa_types::TransactionId::ZERO);
    assert!(find_absent().is_err());
    wait_until(|| find_absent().is_ok());
}

#[test]
fn a_start_removes_the_temporary_files_of_interrupted_replacements() {
    let (root, chain_id) = (tempfile::tempdir().unwrap(), mesa_types::ChainId([1; 32]));
    drop(DataDirectory::open(root.path(), chain_id).unwrap());
    std::fs::write(root.path().join("operator-notes.tmp"), "").unwrap();
    let directories = ["", "log", "history", "snapshots"].map(|name| root.path().join(name));
    let count_entries = || directories.each_ref().map(|path| path.read_dir().unwrap().count());
    let expected = count_entries();
    for path in &directories {
        // A killed process runs no destructor.
        std::mem::forget(mesa_files::PendingFile::create(&path.join("metadata")).unwrap());
    }
    let directory = DataDirectory::open(root.path(), chain_id).unwrap();
    assert_eq!((count_entries(), directory.has_chain().unwrap()), (expected, false));
}
