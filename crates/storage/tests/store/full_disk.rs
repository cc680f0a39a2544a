//! A store on a disk that lacks the space for a snapshot, a merge or a start.

use std::path::PathBuf;

use mesa_storage::*;
use mesa_types::state::{Account, StateTables};

use crate::chain_model::*;
use crate::history::assert_history_matches;

const ACCOUNTS: segments::SegmentId = segments::SegmentId { table: 1, index: 0 };

struct Disk {
    file_system: SimulatedFileSystem,
    path: PathBuf,
}

impl Disk {
    fn new() -> Self {
        let file_system = SimulatedFileSystem::new(0);
        Self { path: file_system.get_root().join("data"), file_system }
    }

    fn set_free_bytes(&self, byte_count: u64) {
        self.file_system.set_capacity(Some(self.file_system.count_used_bytes() + byte_count));
    }

    fn count_log_bytes(&self) -> u64 {
        let paths =
            self.file_system.list_files().into_iter().filter(|path| path.starts_with(self.path.join("log")));
        paths.map(|path| self.file_system.count_allocated_bytes(&path)).sum()
    }
}

/// Returns a model whose segments take 800 KB, far more than its blocks. Nearly all of that is one segment.
fn build_large_state_model() -> ChainModel {
    let build_account =
        |index: u32| bytemuck::cast::<_, Account>(mesa_types::Hash::digest(&[&index.to_le_bytes()]));
    let accounts = (0..25_000).map(build_account).collect();
    ChainModel::with_genesis(StateTables { accounts, ..StateTables::default() }, 1, 130, 1)
}

fn build_snapshot_config() -> StoreConfig {
    StoreConfig { snapshot_interval_blocks: 30, rotation_bytes_per_block: u64::MAX, ..build_config() }
}

#[test]
fn snapshots_continue_while_a_rotation_does_not_fit() {
    let (disk, model) = (Disk::new(), build_large_state_model());
    let mut node = Node::start(&disk.path, &model, build_snapshot_config());
    disk.set_free_bytes(512 << 10);
    node.advance_to_snapshot(&model, 30);
    let event = node.receive_event();
    assert!(
        matches!(&event, StorageEvent::RotationFailed { height: 30, error } if error.is_out_of_space()),
        "{event:?}"
    );
    node.advance_to(&model, 60 + ROOT_DEPTH);
    wait_until(|| node.directory.list_snapshot_heights() == Ok(vec![60, 30]));
    assert_eq!(Snapshot::read(&node.directory.get_snapshot_path(60)), Ok(model.build_snapshot(60)));
    disk.set_free_bytes(2 << 20);
    wait_until(|| {
        node.store.maintain_segments().unwrap();
        node.directory.get_segments().list_files().unwrap().find_segment_height(ACCOUNTS, 60) == Some(60)
    });
}

#[test]
fn the_older_generation_is_removed_if_a_third_does_not_fit() {
    let (disk, model) = (Disk::new(), build_large_state_model());
    let mut node = Node::start(&disk.path, &model, build_snapshot_config());
    [30, 60].into_iter().for_each(|height| node.advance_to_snapshot(&model, height));
    disk.set_free_bytes(512 << 10);
    [90, 120].into_iter().for_each(|height| node.advance_to_snapshot(&model, height));
    assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![120, 90]));
    assert_eq!(
        node.directory.get_segments().list_files().unwrap().find_segment_height(ACCOUNTS, 120),
        Some(120)
    );
}

#[test]
fn pruning_continues_on_a_disk_that_fits_only_one_generation() {
    let (disk, model) = (Disk::new(), build_large_state_model());
    let config = StoreConfig { history_retention_blocks: Some(20), ..build_snapshot_config() };
    let mut node = Node::start(&disk.path, &model, config);
    disk.set_free_bytes(512 << 10);
    for height in [30, 60, 90, 120] {
        node.advance_to(&model, height + ROOT_DEPTH);
        while !matches!(node.receive_event(), StorageEvent::SnapshotPublished { .. }) {}
        node.store.maintain_segments().unwrap();
    }
    node.store.prune_history().unwrap();
    let gaps = node.store.list_history_gaps();
    assert!(gaps[0].end > 61, "pruning has stopped at the segments: {gaps:?}");
}

#[test]
fn a_download_takes_the_space_of_the_older_snapshot_but_not_that_of_the_log() {
    let (disk, model) = (Disk::new(), build_large_state_model());
    let mut node = Node::start(&disk.path, &model, build_snapshot_config());
    [30, 60].into_iter().for_each(|height| node.advance_to_snapshot(&model, height));
    disk.set_free_bytes(256 << 10);
    node.store.reserve_download_space(500 << 10).unwrap();
    assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![60]));
    assert!(node.store.reserve_download_space(750 << 10).unwrap_err().is_out_of_space());
    let mut download = DownloadFile::new(&node.directory);
    let error = (0..).find_map(|index| download.write_chunk(index << 12, &[1; 1 << 12]).err()).unwrap();
    assert!(error.is_out_of_space());
    node.advance_to(&model, 67);
    node.store.flush().unwrap();
}

#[test]
fn a_start_on_a_full_disk_frees_the_expired_records_of_the_only_log_segment() {
    let (disk, model) = (Disk::new(), ChainModel::new(110, 20));
    let config = StoreConfig { snapshot_interval_blocks: 90, ..build_config() };
    let mut node = Node::start(&disk.path, &model, config);
    node.advance_to_snapshot(&model, 90);
    node.log.append_records(&[LogRecord::SafetyState("state".into())]).unwrap();
    drop(node);
    let byte_count = disk.count_log_bytes();
    disk.set_free_bytes(0);
    let config = StoreConfig { history_retention_blocks: Some(10), ..build_config() };
    let mut node = Node::start(&disk.path, &model, config.clone());
    assert_eq!(node.store.free_full_disk(&mut node.log), Ok(None));
    assert_eq!(node.store.list_history_gaps().as_slice(), std::slice::from_ref(&(1..80)));
    assert!(disk.count_log_bytes() < byte_count / 2, "pruning freed none of the log");
    drop(node);

    let recovered = BlockLog::open(&DataDirectory::open(&disk.path, CHAIN_ID).unwrap(), 90).unwrap().1;
    assert_eq!(recovered.safety_state, StoredSafetyState::Intact("state".into()));
    let expected_count = (91..=90 + ROOT_DEPTH).filter(|height| !height.is_multiple_of(7)).count();
    assert_eq!(recovered.records.map(Result::unwrap).count(), expected_count);
    let mut node = Node::start(&disk.path, &model, config);
    assert_history_matches(&node.store, &model, 80..=90);
    node.advance_to(&model, 100);
    node.store.flush().unwrap();
}

#[test]
fn a_start_with_nothing_to_free_reports_the_missing_space() {
    let (disk, model) = (Disk::new(), ChainModel::new(40, 20));
    Node::start(&disk.path, &model, build_snapshot_config()).advance_to_snapshot(&model, 30);
    // Below its reserve, the store removes the older generation as it opens.
    disk.set_free_bytes(1 << 20);
    let mut node = Node::start(
        &disk.path,
        &model,
        StoreConfig { min_free_disk_bytes: Some(u64::MAX), ..build_config() },
    );
    disk.set_free_bytes(0);
    let shortage = node.store.free_full_disk(&mut node.log).unwrap().unwrap();
    assert!(shortage.to_string().contains("the disk has 0 free bytes, expected at least"), "{shortage}");
    disk.set_free_bytes(1 << 20);
    assert_eq!(node.store.free_full_disk(&mut node.log), Ok(None));
}

/// Only a snapshot lets pruning continue, so without one the log would take the remaining space.
#[test]
fn a_small_snapshot_is_written_and_downloaded_within_the_headroom() {
    let (disk, model) = (Disk::new(), ChainModel::new(100, 1));
    let config = StoreConfig { history_retention_blocks: Some(10), ..build_snapshot_config() };
    let mut node = Node::start(&disk.path, &model, config);
    // This file raises the headroom above 1.6 MiB.
    let mut download = DownloadFile::new(&node.directory);
    download.write_chunk(64 << 20, &[1]).unwrap();
    disk.set_free_bytes(3 << 19);
    [30, 60, 90].into_iter().for_each(|height| node.advance_to_snapshot(&model, height));
    node.store.prune_history().unwrap();
    assert!(node.store.list_history_gaps()[0].end > 60);
    node.store.reserve_download_space(64 << 10).unwrap();
    download.write_chunk(0, &[1; 64 << 10]).unwrap();
}

#[test]
fn low_disk_space_keeps_the_older_snapshot_if_the_newest_is_damaged() {
    let (disk, model) = (Disk::new(), build_large_state_model());
    let verifier_model = build_large_state_model();
    let verify_snapshot = Box::new(move |path: &std::path::Path| {
        let snapshot = Snapshot::read(path)?;
        let is_intact = snapshot == verifier_model.build_snapshot(snapshot.header.height);
        let error = StorageError::Corrupt { path: path.into(), reason: "the state differs".into() };
        is_intact.then_some(()).ok_or(error)
    });
    let config = StoreConfig { min_free_disk_bytes: Some(8 << 20), ..build_snapshot_config() };
    let mut node = Node::start_with(&disk.path, &model, config, None, verify_snapshot);
    [30, 60].into_iter().for_each(|height| node.advance_to_snapshot(&model, height));
    // Otherwise the rotation repairs the segment, and may then remove the older generation.
    node.store.close();
    disk.file_system.flip_bits(&node.directory.get_segments().get_segment_path(ACCOUNTS, 60), 400_000, 1);
    disk.set_free_bytes(4 << 20);
    node.store.prune_history().unwrap();
    assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![60, 30]));
    assert_eq!(node.store.get_health().detected_damage_count, 1);
    drop(node);
    assert_eq!(
        Node::start(&disk.path, &model, build_config()).store.get_position(ReadLevel::Finalized).height,
        60
    );
}

#[test]
fn a_start_waits_for_the_space_of_the_blocks_that_it_replays() {
    let (disk, model) = (Disk::new(), ChainModel::new(400, 150));
    let config = StoreConfig { index_memory_entries: 1 << 20, ..build_config() };
    let mut node = Node::start(&disk.path, &model, config.clone());
    node.advance_to(&model, 400);
    let data_path = disk.path.join("history/0000000000000001/data");
    wait_until(|| disk.file_system.count_allocated_bytes(&data_path) >= 1 << 20);
    drop(node);
    disk.set_free_bytes(0);
    let mut node = Node::start(&disk.path, &model, config);
    assert!(node.store.free_full_disk(&mut node.log).unwrap().is_some());
    disk.set_free_bytes(16 << 20);
    assert_eq!(node.store.free_full_disk(&mut node.log), Ok(None));
}

#[test]
fn a_start_repeats_a_pruning_whose_records_did_not_fit() {
    let model = ChainModel::new(110, 6);
    let config = StoreConfig {
        history_retention_blocks: Some(40),
        prunes_only_archived: true,
        ..build_snapshot_config()
    };
    let mut node = crate::history_store::SteppedNode::start(&model, 0, config);
    node.finalize_to(&model, 100);
    let (store, disk) = (&node.stepped.store, &node.disk);
    store.flush().unwrap();
    set_archived_height(store, 100);
    disk.set_capacity(Some(disk.count_used_bytes()));
    disk.schedule_fault(DiskFault::NoSpace, 0);
    assert!(store.free_full_disk(&mut node.log).unwrap().is_some());
    disk.clear_fault();
    assert_eq!(store.free_full_disk(&mut node.log), Ok(None));
    assert!(store.list_history_gaps()[0].end > 40);
}
