//! Snapshot files, and the publication of manifests.

use std::collections::BTreeSet;
use std::path::Path;

use mesa_storage::*;
use mesa_types::state::{Account, Wallet};
use mesa_types::tables::MAX_SNAPSHOT_VERSION;
use mesa_types::{AccountId, ChainId, WalletId};

use crate::chain_model::*;

const LATER_VERSION: u32 = MAX_SNAPSHOT_VERSION + 1;

#[test]
fn a_file_round_trips_and_every_other_length_is_an_error() {
    let (directory, snapshot) = (tempfile::tempdir().unwrap(), ChainModel::new(24, 0).build_snapshot(24));
    let path = directory.path().join("state.snapshot");
    snapshot.write(&path).unwrap();
    assert_eq!(Snapshot::read(&path), Ok(snapshot));
    let mut bytes = std::fs::read(&path).unwrap();
    let length = bytes.len();
    bytes.push(0);
    for length in (0..length).chain([length + 1]) {
        std::fs::write(&path, &bytes[..length]).unwrap();
        assert!(matches!(Snapshot::read(&path), Err(StorageError::Corrupt { .. })), "length {length}");
    }
    bytes[8] = LATER_VERSION as u8;
    std::fs::write(&path, &bytes).unwrap();
    assert!(matches!(
        Snapshot::read(&path),
        Err(StorageError::Version { expected: MAX_SNAPSHOT_VERSION, actual: LATER_VERSION, .. })
    ));
}

#[test]
fn a_table_that_is_read_in_parallel_round_trips() {
    let (directory, mut snapshot) = (tempfile::tempdir().unwrap(), ChainModel::new(0, 0).build_snapshot(0));
    snapshot.tables.accounts =
        (0..100_000).map(|balance| Account { balance, held: balance % 2, ..Account::default() }).collect();
    let path = directory.path().join("state.snapshot");
    snapshot.write(&path).unwrap();
    let accounts = PackedSnapshot::read(&path).unwrap().tables.base.accounts;
    assert!((0..).map_while(|index| accounts.get_record(index)).eq(snapshot.tables.accounts));
}

#[test]
fn the_last_two_snapshots_are_kept_with_valid_sidecars() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(200, 3));
    let config = StoreConfig {
        snapshot_interval_blocks: 10,
        snapshot_period_slots: 120,
        snapshot_phase_slots: 63,
        ancestor_slot_span: 20,
        ..build_config()
    };
    let mut node = Node::start(path.path(), &model, config);
    for expected in [30, 90, 150] {
        node.advance_to(&model, expected + 45);
        assert!(
            matches!(node.receive_event(), StorageEvent::SnapshotPublished { height, .. } if height == expected)
        );
        node.store.maintain_segments().unwrap();
    }
    let stored = node.directory.list_snapshots().unwrap();
    let count_segments =
        |stored: &StoredSnapshot| segments::Manifest::read(&stored.path).unwrap().list_segments().len();
    // Two manifests, two sidecars, the batch between them, and two generations.
    let expected = 5 + count_segments(&stored[0]) + count_segments(&stored[1]);
    assert_eq!(std::fs::read_dir(path.path().join("snapshots")).unwrap().count(), expected);
    for (stored, height) in stored.iter().zip([150, 90]) {
        assert_eq!(Snapshot::read(&stored.path), Ok(model.build_snapshot(height)));
        // The block's `confirmed_id` is 2 blocks below it, the tower has 32, and 20 slots hold 10.
        assert_eq!(stored.sidecar.ancestors[0].header.height, height - 2 - 32 - 10);
    }

    let mut forged = stored[0].sidecar.clone();
    forged.ancestors[3].header.timestamp_ms += 1;
    assert!(forged.check_ancestors(&stored[0].header).is_err());
    assert!(stored[1].sidecar.check_ancestors(&stored[0].header).is_err());
    std::fs::write(stored[0].path.with_extension("sidecar"), "damaged").unwrap();
    assert_eq!(node.directory.list_snapshots().unwrap(), stored[1..]);
}

#[test]
fn a_manifest_with_another_state_hash_is_reported_and_not_published() {
    struct HashingAuditor(segments::ModelAuditor);
    impl StateAuditor for HashingAuditor {
        fn take_update(
            &self,
            height: u64,
            result: &mesa_types::BlockResult,
        ) -> Option<mesa_auditor::segments::StateUpdate> {
            self.0.take_update(height, result)
        }

        fn export_page(&self, page: segments::Page, records: &mut [u8]) -> u64 {
            self.0.export_page(page, records)
        }
    }
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(20, 3));
    let auditor = Some(std::sync::Arc::new(HashingAuditor(model.build_auditor(0))) as _);
    let mut node = Node::start(
        path.path(),
        &model,
        StoreConfig { snapshot_interval_blocks: 12, auditor, ..build_config() },
    );
    node.advance_to(&model, 20);
    let event = node.receive_event();
    assert!(
        matches!(&event, StorageEvent::SnapshotRejected { height: 12, reason } if reason.contains("state_hash")),
        "{event:?}"
    );
    assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![]));
}

#[test]
fn a_background_write_failure_stops_the_store() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(20, 3));
    let mut node =
        Node::start(path.path(), &model, StoreConfig { snapshot_interval_blocks: 12, ..build_config() });
    std::fs::create_dir(
        path.path().join(format!("snapshots/0000000000000012.changes{}", mesa_files::TEMPORARY_SUFFIX)),
    )
    .unwrap();
    node.advance_to(&model, 17);
    let StorageEvent::Failed(error) = node.receive_event() else { panic!("expected a failure") };
    assert_eq!(node.store.confirm_block(model.get_block(18).clone()), Err(error));
}

#[test]
fn genesis_records_are_read_only_from_the_verified_bytes() {
    let (directory, mut snapshot) = (tempfile::tempdir().unwrap(), ChainModel::new(0, 0).build_snapshot(0));
    snapshot.tables.wallets = vec![Wallet { nonce: 7, ..Wallet::default() }];
    snapshot.tables.accounts = (0..2000).map(|balance| Account { balance, ..Account::default() }).collect();
    snapshot.tables.trade_sequences =
        (0..300).rev().map(WalletId).map(mesa_types::state::TradeSequence::new).collect();
    snapshot.tables.trade_sequences[299].nonce += 5;
    let path = directory.path().join("genesis.snapshot");
    snapshot.write(&path).unwrap();
    let open_snapshot = |header: &SnapshotHeader, verdict: std::result::Result<(), String>| {
        GenesisSnapshot::open(&path, header, |file| {
            std::io::copy(file, &mut std::io::sink()).unwrap();
            verdict
        })
    };
    assert!(open_snapshot(&SnapshotHeader { chain_id: ChainId::ZERO, ..snapshot.header }, Ok(())).is_err());
    let rejected = open_snapshot(&snapshot.header, Err("wrong state hash".into())).unwrap();
    assert!(rejected.read_nonce(WalletId(0).into()).unwrap_err().is_damage());

    let genesis = open_snapshot(&snapshot.header, Ok(())).unwrap();
    assert_eq!([0, 1].map(|index| genesis.read_nonce(WalletId(index).into())), [Ok(7), Ok(0)]);
    let sequences = [0, 300].map(|index| mesa_types::SequenceId::new_permanent(WalletId(index), true));
    assert_eq!(
        sequences.map(|sequence| genesis.read_nonce(sequence).unwrap() - mesa_types::FIRST_TRADE_NONCE),
        [5, 0]
    );
    for index in 0..=2000 {
        assert_eq!(genesis.read_balance(AccountId(index)), Ok((index < 2000).then_some(index.into())));
    }
    std::fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
    assert!(genesis.read_balance(AccountId(5)).unwrap_err().is_damage());
    assert!(genesis.read_nonce(WalletId(0).into()).unwrap_err().is_damage());
}

/// Starts a node that writes a snapshot every 30 blocks, and waits for those at `heights`.
pub fn start_with_snapshots(path: &Path, model: &ChainModel, config: StoreConfig, heights: &[u64]) -> Node {
    let mut node = Node::start(path, model, StoreConfig { snapshot_interval_blocks: 30, ..config });
    heights.iter().for_each(|height| node.advance_to_snapshot(model, *height));
    node
}

#[test]
fn a_verifier_without_memory_withdraws_no_snapshot() {
    let (disk, model) = (SimulatedFileSystem::new(0), ChainModel::new(100, 3));
    let path = disk.get_root().join("data");
    drop(start_with_snapshots(&path, &model, build_config(), &[30, 60]));
    let config = StoreConfig {
        snapshot_interval_blocks: 30,
        scrub_bytes_per_second: u64::MAX,
        scrub_interval: std::time::Duration::from_millis(1),
        min_free_disk_bytes: Some(1 << 20),
        ..build_config()
    };
    let verifier = Box::new(|path: &Path| {
        Err(StorageError::from_read_error(path, std::io::ErrorKind::OutOfMemory.into()))
    });
    let mut node = Node::start_with(&path, &model, config, None, verifier);
    disk.set_capacity(Some(disk.count_used_bytes() + (900 << 10)));
    wait_until(|| node.store.get_health().scrub_pass_count >= 3);
    node.store.prune_history().unwrap();
    assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![60, 30]));
    node.advance_to_snapshot(&model, 90);
}

#[test]
fn a_snapshot_with_a_damaged_sidecar_does_not_displace_a_valid_one() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(130, 3));
    let mut node = start_with_snapshots(path.path(), &model, build_config(), &[30, 60]);
    std::fs::write(node.directory.get_snapshot_path(60).with_extension("sidecar"), "damaged").unwrap();
    node.advance_to_snapshot(&model, 90);
    assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![90, 30]));
    node.advance_to(&model, 125);
    wait_until(|| node.directory.list_snapshot_heights().unwrap().last() >= Some(&90));
}

#[test]
fn quarantined_snapshots_can_be_restored_until_a_newer_one_is_published() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(100, 3));
    let mut node = start_with_snapshots(path.path(), &model, build_config(), &[30, 60]);
    let (expected, snapshots_path) = (node.directory.list_snapshots(), path.path().join("snapshots"));
    let quarantine_both = || {
        assert_eq!([60, 30].map(|height| node.directory.quarantine_snapshot(height)), [Ok(true), Ok(true)])
    };
    let list_names = || {
        let entries = std::fs::read_dir(&snapshots_path).unwrap();
        BTreeSet::from_iter(entries.map(|entry| entry.unwrap().file_name().into_string().unwrap()))
    };
    quarantine_both();
    assert_eq!(node.directory.list_snapshots(), Ok(Vec::new()));
    for name in list_names().into_iter().filter(|name| name.starts_with("damaged-")) {
        let target = snapshots_path.join(name.strip_prefix("damaged-").unwrap());
        std::fs::rename(snapshots_path.join(name), target).unwrap();
    }
    assert_eq!(node.directory.list_snapshots(), expected);
    quarantine_both();
    node.advance_to_snapshot(&model, 90);
    assert!(list_names().iter().all(|name| name.starts_with("0000000000000090")), "{:?}", list_names());
}

#[test]
fn a_later_format_is_refused_and_a_changed_version_is_damage() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(40, 3));
    let node = start_with_snapshots(path.path(), &model, build_config(), &[30]);
    node.store.close();
    let snapshot_path = node.directory.get_snapshot_path(30);
    let mut manifest_bytes = std::fs::read(&snapshot_path).unwrap();
    manifest_bytes[8] += 1;
    std::fs::write(&snapshot_path, &manifest_bytes).unwrap();
    assert_eq!(node.directory.list_snapshots(), Ok(Vec::new()));
    let (framed, checksum) = manifest_bytes.split_last_chunk_mut().unwrap();
    *checksum = crc_fast::crc32_iscsi(framed).to_le_bytes();
    std::fs::write(&snapshot_path, &manifest_bytes).unwrap();
    assert!(matches!(node.directory.list_snapshots(), Err(StorageError::Version { actual: 2, .. })));

    model.build_snapshot(30).write(&snapshot_path).unwrap();
    let mut bytes = std::fs::read(&snapshot_path).unwrap();
    bytes[8] = LATER_VERSION as u8;
    std::fs::write(&snapshot_path, &bytes).unwrap();
    assert_eq!(node.directory.list_snapshots(), Ok(Vec::new()));
    bytes.extend(b"a further table");
    std::fs::write(&snapshot_path, &bytes).unwrap();
    assert!(matches!(
        node.directory.list_snapshots(),
        Err(StorageError::Version { actual: LATER_VERSION, .. })
    ));
}

/// A directory in place of a sidecar interrupts the removal at that file, as a kill can.
#[test]
fn an_interrupted_removal_leaves_no_snapshot_that_looks_damaged() {
    let (path, model) = (tempfile::tempdir().unwrap(), ChainModel::new(130, 1));
    let config = StoreConfig { snapshot_interval_blocks: 30, ..build_config() };
    let mut node = Node::start(path.path(), &model, config.clone());
    [30, 60].into_iter().for_each(|height| node.advance_to_snapshot(&model, height));
    let sidecar_path = node.directory.get_snapshot_path(30).with_extension("sidecar");
    std::fs::remove_file(&sidecar_path).unwrap();
    std::fs::create_dir(&sidecar_path).unwrap();
    node.advance_to(&model, 90 + ROOT_DEPTH);
    assert!(matches!(node.receive_event(), StorageEvent::SnapshotPublished { height: 90, .. }));
    assert!(matches!(node.receive_event(), StorageEvent::Failed(_)));
    assert_eq!(node.directory.list_snapshot_heights(), Ok(vec![90, 60]));
    drop(node);

    std::fs::remove_dir(&sidecar_path).unwrap();
    std::fs::write(&sidecar_path, "").unwrap();
    Node::start(path.path(), &model, config).advance_to_snapshot(&model, 120);
    assert!(!sidecar_path.exists());
}
