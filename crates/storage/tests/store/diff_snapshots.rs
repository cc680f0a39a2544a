//! The migration of the full snapshots and diffs that releases up to 0.5.0 wrote.

use std::io::Read;
use std::path::{Path, PathBuf};

use mesa_storage::segments::{ModelAuditor, is_manifest};
use mesa_storage::*;
use mesa_types::state::{StateTables, Wallet};

use crate::chain_model::*;

/// The fixture has its full snapshot at height 6, and its diffs at 12 and 18.
fn build_model() -> ChainModel {
    let wallets = (0..200).map(|nonce| Wallet { nonce, ..Wallet::default() }).collect();
    ChainModel::with_genesis(StateTables { wallets, ..StateTables::default() }, 1, 70, 1)
}

/// Returns a data directory under `root` with the fixture's files.
fn copy_fixture(root: &Path) -> PathBuf {
    let (path, fixture_path) =
        (root.join("data"), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/diff-snapshots"));
    drop(DataDirectory::open(&path, CHAIN_ID).unwrap());
    for (name, bytes) in crate::fixture::read_files(&fixture_path) {
        replace_file(&path.join("snapshots").join(name), &bytes).unwrap();
    }
    path
}

/// Checks that the snapshot at `path` has the specification's encoding of `expected`, at any offset.
pub fn assert_content(content: SnapshotContent, expected: &Snapshot) {
    let directory = tempfile::tempdir().unwrap();
    let full_path = directory.path().join("full.snapshot");
    expected.write(&full_path).unwrap();
    let (bytes, mut actual) = (std::fs::read(full_path).unwrap(), vec![0xff; content.get_length() as usize]);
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
    assert!(actual == bytes);
}

#[test]
fn diffs_read_like_full_files_and_are_removed_after_their_import() {
    for (max_duplicated_state_bytes, expected) in
        [(u64::MAX, [vec![18, 12, 6], vec![24, 18]]), (0, [vec![18], vec![24, 18]])]
    {
        let (root, model) = (tempfile::tempdir().unwrap(), build_model());
        let path = copy_fixture(root.path());
        for height in [6, 12, 18] {
            let content =
                SnapshotContent::open_direct(&path.join(format!("snapshots/{height:016}.snapshot")));
            assert_content(content.unwrap(), &model.build_snapshot(height));
        }
        let config =
            StoreConfig { snapshot_interval_blocks: 6, max_duplicated_state_bytes, ..build_config() };
        let mut node = Node::start(&path, &model, config);
        assert_eq!(node.store.get_position(ReadLevel::Finalized).height, 18);
        assert!(is_manifest(&node.directory.get_snapshot_path(18)));
        node.store.maintain_segments().unwrap();
        let heights = node.directory.list_snapshot_heights().unwrap();
        node.advance_to_snapshot(&model, 24);
        assert_eq!([heights, node.directory.list_snapshot_heights().unwrap()], expected);
    }
}

#[test]
fn a_crash_or_a_full_disk_at_any_write_of_the_import_loses_no_snapshot() {
    let model = build_model();
    let load_height = |path: &Path| {
        let directory = DataDirectory::open(path, CHAIN_ID)?;
        model.load_state(&directory, &mut build_config()).map(|(snapshot, _)| snapshot.header.height)
    };
    for fault in [DiskFault::Crash, DiskFault::NoSpace, DiskFault::FailedWrite, DiskFault::FailedSync] {
        for operation_count in 0.. {
            let disk = SimulatedFileSystem::new(operation_count);
            let path = copy_fixture(disk.get_root());
            disk.schedule_fault(fault, operation_count);
            let result = load_height(&path);
            disk.clear_fault();
            disk.cut_power();
            assert_eq!(load_height(&path), Ok(18), "{fault:?} after {operation_count} operations");
            if result.is_ok() {
                assert!(
                    result == Ok(18) && operation_count > 5,
                    "{result:?} after {operation_count} operations"
                );
                break;
            }
        }
    }
}

#[test]
fn an_import_takes_the_space_of_the_older_full_snapshot_or_reports_its_shortage() {
    let (disk, model) = (SimulatedFileSystem::new(0), build_model());
    let directory = DataDirectory::open(&copy_fixture(disk.get_root()), CHAIN_ID).unwrap();
    let load_state =
        || directory.load_newest_snapshot(u64::MAX, ModelAuditor::accept_manifest, Snapshot::read);
    disk.set_capacity(Some(disk.count_used_bytes() + 4096));
    assert!(load_state().unwrap_err().is_out_of_space() && directory.find_shortage().unwrap().is_some());
    assert_eq!(directory.list_snapshot_heights(), Ok(vec![18, 12, 6]));

    disk.set_capacity(None);
    replace_file(&directory.get_snapshot_path(3), &vec![1; 1 << 20]).unwrap();
    disk.set_capacity(Some(disk.count_used_bytes() + 4096));
    assert!(load_state().unwrap().unwrap().0 == model.build_snapshot(18));
    assert_eq!(directory.list_snapshot_heights(), Ok(vec![18, 12, 6]));
}

#[test]
fn a_truncated_ancestor_is_damage_and_the_start_uses_a_lower_snapshot() {
    let (root, model) = (tempfile::tempdir().unwrap(), build_model());
    let directory = DataDirectory::open(&copy_fixture(root.path()), CHAIN_ID).unwrap();
    let paths = [12, 18].map(|height| directory.get_snapshot_path(height));
    let bytes = std::fs::read(&paths[0]).unwrap();
    for length in 0..bytes.len() {
        std::fs::write(&paths[0], &bytes[..length]).unwrap();
        assert!(Snapshot::read(&paths[1]).is_err_and(|error| error.is_damage()), "length {length}");
    }
    assert_eq!(model.load_state(&directory, &mut build_config()).unwrap().0.header.height, 6);
}

#[test]
fn a_quarantined_diff_is_readable_and_a_truncation_during_a_read_is_damage() {
    let (root, model) = (tempfile::tempdir().unwrap(), build_model());
    let directory = DataDirectory::open(&copy_fixture(root.path()), CHAIN_ID).unwrap();
    let get_quarantine_path =
        |height: u64| directory.get_path().join(format!("snapshots/damaged-{height:016}.snapshot"));
    directory.quarantine_snapshot(6).unwrap();
    assert_eq!(directory.list_snapshot_heights(), Ok(vec![]));
    assert_content(SnapshotContent::open(&get_quarantine_path(18)).unwrap(), &model.build_snapshot(18));

    let mut reader = open_diff_snapshot(&get_quarantine_path(18)).unwrap().unwrap();
    std::fs::write(get_quarantine_path(6), "").unwrap();
    let error = reader.read_to_end(&mut Vec::new()).unwrap_err();
    assert!(StorageError::from_read_error(root.path(), error).is_damage());
}

/// The sidecar is compared with the first header, and the state with the second.
#[test]
fn a_diff_with_the_header_of_another_snapshot_is_damaged() {
    let root = tempfile::tempdir().unwrap();
    let directory = DataDirectory::open(&copy_fixture(root.path()), CHAIN_ID).unwrap();
    let [content, header] =
        [12, 18].map(|height| std::fs::read(directory.get_snapshot_path(height)).unwrap());
    let path = directory.get_download_path();
    std::fs::write(&path, [&header[..188], &content[188..]].concat()).unwrap();
    assert_eq!(SnapshotHeader::read(&path).unwrap().height, 18);
    assert!(Snapshot::read(&path).is_err_and(|error| error.is_damage()));
}
