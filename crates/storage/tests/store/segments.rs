//! Batches, rotations and repairs, under crashes, damage and planted bugs.

use std::path::{Path, PathBuf};
use std::sync::{Arc, LazyLock};

use crossbeam_channel::Receiver;
use mesa_storage::segments::{Manifest, SegmentId, SegmentReader};
use mesa_storage::*;
use mesa_types::state::*;
use mesa_types::{AccountId, AssetId, ExecutedBlock, WalletId};

use crate::chain_model::*;
use crate::diff_snapshots::assert_content;

const INTERVAL_BLOCKS: u64 = 6;

/// Every table grows, and all but the wallets get their first record after the genesis.
static MODEL: LazyLock<ChainModel> = LazyLock::new(|| {
    let wallets = (0..300).map(|nonce| Wallet { nonce, ..Wallet::default() }).collect();
    ChainModel::with_genesis(StateTables { wallets, ..StateTables::default() }, 1, 130, 2)
});

/// Returns the settings of a small state and of a large one. A rotation is due after three batches.
fn list_configs(model: &ChainModel) -> [StoreConfig; 2] {
    let genesis_bytes = size_of_val(&model.states[0].wallets[..]) as u64;
    [u64::MAX, 0].map(|max_duplicated_state_bytes| StoreConfig {
        snapshot_interval_blocks: INTERVAL_BLOCKS,
        rotation_bytes_per_block: genesis_bytes / (2 * INTERVAL_BLOCKS + 1),
        max_duplicated_state_bytes,
        scrub_bytes_per_second: u64::MAX,
        scrub_interval: std::time::Duration::ZERO,
        ..build_config()
    })
}

struct Process<'a> {
    stepped: SteppedStore,
    _log: BlockLog,
    directory: DataDirectory,
    events: Receiver<StorageEvent>,
    model: &'a ChainModel,
    /// Changes each block before the store gets it.
    change_block: fn(&mut ExecutedBlock),
}

impl<'a> Process<'a> {
    fn start(disk: &SimulatedFileSystem, model: &'a ChainModel, mut config: StoreConfig) -> Result<Self> {
        let directory = DataDirectory::open(&disk.get_root().join("data"), CHAIN_ID)?;
        let (snapshot, sidecar) = model.load_state(&directory, &mut config)?;
        let (log, (sender, events)) =
            (BlockLog::open(&directory, snapshot.header.height)?.0, crossbeam_channel::unbounded());
        let verify_snapshot = Box::new(|path: &Path| Snapshot::read(path).map(drop));
        let hooks =
            StoreHooks { verify_snapshot, handle_event: Box::new(move |event| _ = sender.send(event)) };
        let stepped =
            SteppedStore::open(&directory, log.get_reader(), snapshot, sidecar.as_ref(), config, hooks)?;
        Ok(Self { stepped, _log: log, directory, events, model, change_block: |_| () })
    }

    fn get_height(&self) -> u64 {
        self.stepped.store.get_position(ReadLevel::Finalized).height
    }

    /// Calls `run_step` after each block, until `last_height` is finalized.
    fn run_blocks(&self, last_height: u64, run_step: fn(&SteppedStore) -> Result<()>) -> Result<()> {
        let store = &self.stepped.store;
        for height in store.get_position(ReadLevel::Confirmed).height + 1..=last_height + ROOT_DEPTH {
            let mut executed = self.model.get_block(height).clone();
            (self.change_block)(Arc::make_mut(&mut executed));
            store.confirm_block(executed)?;
            if let Some(confirmation) = self.model.build_confirmation(height) {
                store.record_confirmation(&confirmation);
                self.stepped.finalize_block(&confirmation.vote.root_id)?;
                run_step(&self.stepped)?;
            }
        }
        Ok(())
    }

    fn advance_to(&self, last_height: u64) -> Result<()> {
        self.run_blocks(last_height, SteppedStore::finish_snapshot)
    }

    fn list_heights(&self) -> Vec<u64> {
        self.directory.list_snapshot_heights().unwrap()
    }

    /// Returns the heights that have a segment file.
    fn list_file_heights(&self) -> Vec<u64> {
        self.directory.get_segments().list_files().unwrap().count_segments_by_height().into_keys().collect()
    }

    fn take_last_published_height(&self) -> Option<u64> {
        let get_height = |event| {
            if let StorageEvent::SnapshotPublished { height, .. } = event { Some(height) } else { None }
        };
        self.events.try_iter().filter_map(get_height).last()
    }
}

fn prepare_disk(seed: u64, config: &StoreConfig, height: u64) -> SimulatedFileSystem {
    let disk = SimulatedFileSystem::new(seed);
    Process::start(&disk, &MODEL, config.clone()).unwrap().advance_to(height).unwrap();
    disk
}

fn list_state_files(disk: &SimulatedFileSystem) -> Vec<PathBuf> {
    disk.list_files()
        .into_iter()
        .filter(|path| path.parent().is_some_and(|parent| parent.ends_with("snapshots")))
        .collect()
}

#[test]
fn a_small_state_keeps_two_generations_and_a_large_one_lags_by_one_batch() {
    let expected = [(vec![36, 54], vec![66, 60, 54, 48, 42, 36], 36), (vec![54], vec![66, 60, 54], 60)];
    for (config, expected) in list_configs(&MODEL).into_iter().zip(expected) {
        let disk = prepare_disk(0, &config, 24);
        let process = Process::start(&disk, &MODEL, config).unwrap();
        process.advance_to(66).unwrap();
        let older_height = process.directory.find_older_snapshot_height().unwrap();
        assert_eq!((process.list_file_heights(), process.list_heights(), older_height), expected);
        for height in process.list_heights() {
            MODEL.read_verified_snapshot(&process.directory.get_snapshot_path(height)).unwrap();
        }
    }
}

/// The start also finds the history up to its snapshot, whose receipts it cannot compute again.
#[test]
fn a_fault_at_any_write_of_a_batch_or_a_rotation_loses_no_published_snapshot() {
    use DiskFault::*;
    let check_fault = |config: &StoreConfig, fault, operation_count: u64| {
        let disk = prepare_disk(operation_count, config, 30);
        let process = Process::start(&disk, &MODEL, config.clone()).unwrap();
        disk.schedule_fault(fault, operation_count);
        let result = process.advance_to(42);
        let is_complete =
            result.is_ok() && process.events.len() == 2 && process.list_file_heights().last() == Some(&36);
        let published_height = process.take_last_published_height().unwrap_or(30);
        drop(process);
        disk.clear_fault();
        if !operation_count.is_multiple_of(3) {
            disk.cut_power();
        }
        let process = Process::start(&disk, &MODEL, config.clone()).unwrap();
        let (height, context) =
            (process.get_height(), format!("{fault:?} after {operation_count} operations"));
        assert!(height >= published_height, "{context}: height {height}, expected {published_height}");
        for height in 1..=height {
            let stored = process.stepped.store.read_block(height).unwrap().unwrap();
            assert_eq!(stored.receipts, MODEL.get_block(height).receipts, "{context}");
        }
        process.advance_to(78).unwrap();
        assert!(process.list_heights()[0] == 78 && process.list_file_heights()[0] >= 36, "{context}");
        assert_eq!(process.stepped.store.get_health().detected_damage_count, 0, "{context}");
        is_complete
    };
    std::thread::scope(|scope| {
        for config in list_configs(&MODEL) {
            for fault in [Crash, NoSpace, FailedWrite, FailedSync] {
                let config = config.clone();
                scope.spawn(move || {
                    let operation_count = (0..).find(|count| check_fault(&config, fault, *count)).unwrap();
                    assert!(operation_count > 20, "{fault:?} ends after {operation_count} operations");
                });
            }
        }
    });
}

/// Each damages the file at a path.
const DAMAGES: [fn(&SimulatedFileSystem, &Path); 4] = [
    |disk, path| disk.flip_bits(path, 14, 1),
    |disk, path| disk.flip_bits(path, disk.read_file(path).len() as u64 - 14, 1),
    |disk, path| disk.add_unreadable_block(path, 0),
    |disk, path| disk.remove_file(path),
];

fn parse_height(path: &Path) -> u64 {
    path.file_name().unwrap().to_str().unwrap()[..16].parse().unwrap()
}

#[test]
fn a_start_finds_any_damaged_or_missing_file_and_loads_the_highest_state_that_remains() {
    for config in list_configs(&MODEL) {
        for index in 0..list_state_files(&prepare_disk(0, &config, 48)).len() {
            for damage_file in DAMAGES {
                let disk = prepare_disk(0, &config, 48);
                let path = &list_state_files(&disk)[index];
                damage_file(&disk, path);
                let expected = match (path.extension().unwrap().to_str().unwrap(), parse_height(path)) {
                    ("records", _) if config.max_duplicated_state_bytes == 0 => 0,
                    ("changes", height @ 37..) | ("snapshot" | "sidecar", height @ 48) => {
                        height - INTERVAL_BLOCKS
                    }
                    _ => 48,
                };
                let process = Process::start(&disk, &MODEL, config.clone()).unwrap();
                assert_eq!(process.get_height(), expected, "{}", path.display());
                process.advance_to(72).unwrap();
                drop(process);
                let height = Process::start(&disk, &MODEL, config.clone()).unwrap().get_height();
                assert!(height + INTERVAL_BLOCKS > 72, "{}: height {height}", path.display());
            }
        }
    }
}

#[test]
fn a_running_store_replaces_any_damaged_or_missing_file_with_or_without_the_scrub() {
    for config in list_configs(&MODEL) {
        for index in 0..list_state_files(&prepare_disk(0, &config, 48)).len() {
            for (damage_file, pass_count) in
                DAMAGES.into_iter().flat_map(|damage_file| [(damage_file, 0), (damage_file, 2)])
            {
                let disk = prepare_disk(0, &config, 48);
                let (process, path) =
                    (Process::start(&disk, &MODEL, config.clone()).unwrap(), &list_state_files(&disk)[index]);
                damage_file(&disk, path);
                process.stepped.run_scrub(pass_count).unwrap();
                process.advance_to(if pass_count == 0 { 84 } else { 60 }).unwrap();
                let (height, context) =
                    (process.list_heights()[0], format!("{} after {pass_count} passes", path.display()));
                assert!(
                    height + INTERVAL_BLOCKS > process.get_height(),
                    "{context}: the last snapshot has height {height}"
                );
                assert!(
                    !process
                        .events
                        .try_iter()
                        .any(|event| matches!(event, StorageEvent::SnapshotRejected { .. })),
                    "{context}"
                );
                drop(process);
                disk.cut_power();
                assert_eq!(
                    Process::start(&disk, &MODEL, config.clone()).unwrap().get_height(),
                    height,
                    "{context}"
                );
            }
        }
    }
}

#[test]
fn a_bug_in_a_batch_a_segment_or_a_removal_is_reported_and_loses_no_state() {
    use SnapshotBug::*;
    for config in list_configs(&MODEL) {
        for bug in [LostWord, WrongWord, WrongPage, RemovedSegment, RemovedBatch] {
            let disk = prepare_disk(0, &config, 30);
            let process =
                Process::start(&disk, &MODEL, StoreConfig { planted_bug: Some(bug), ..config.clone() })
                    .unwrap();
            process.advance_to(72).unwrap();
            let is_reported = |event| match event {
                StorageEvent::SnapshotRejected { reason, .. } if bug == WrongPage => {
                    reason.contains("the root")
                }
                StorageEvent::SnapshotRejected { reason, .. } => {
                    reason.contains("differs from the auditor's changes")
                }
                StorageEvent::RotationFailed { error, .. } => error.to_string().contains("no files restore"),
                _ => false,
            };
            assert!(process.events.try_iter().any(is_reported), "{bug:?}");
            let height = process.list_heights()[0];
            assert!(
                height == 30 || ![LostWord, WrongWord].contains(&bug),
                "{bug:?} is published at height {height}"
            );
            drop(process);
            let process = Process::start(&disk, &MODEL, config.clone()).unwrap();
            assert_eq!(process.get_height(), height, "{bug:?}");
            process.advance_to(120).unwrap();
            assert!(process.list_file_heights()[0] > 72, "{bug:?}");
        }
    }
}

#[test]
fn a_wrong_record_in_the_store_reaches_no_snapshot() {
    for config in list_configs(&MODEL) {
        let disk = SimulatedFileSystem::new(0);
        let mut process = Process::start(&disk, &MODEL, config.clone()).unwrap();
        process.change_block = |executed| {
            Arc::make_mut(&mut executed.delta).accounts.0.iter_mut().for_each(|entry| entry.1.balance += 1)
        };
        process.advance_to(42).unwrap();
        let balance =
            process.stepped.store.read_state(ReadLevel::Finalized).get_account(AccountId(0)).unwrap().balance;
        assert_eq!(balance, MODEL.states[42].accounts[0].balance + 1);
        drop(process);
        assert_eq!(Process::start(&disk, &MODEL, config).unwrap().get_height(), 42);
    }
}

/// Returns a model in which each block mints to both accounts, and from `first_wrong_height` on one unit beyond the supply.
fn build_minting_model(first_wrong_height: u64) -> ChainModel {
    let mut model = ChainModel::new(60, 1);
    for (height, state) in (0..).zip(&mut model.states) {
        let build_account =
            |wallet, balance| Account::new(WalletId(wallet), AssetId(0), balance, AccountId(u32::MAX));
        *state = StateTables {
            wallets: (0..2)
                .map(|index| Wallet { last_account: AccountId(index), ..Wallet::default() })
                .collect(),
            accounts: vec![
                build_account(0, height),
                build_account(1, height + u64::from(height >= first_wrong_height)),
            ],
            assets: vec![Asset { supply: 2 * height, ..Asset::default() }],
            ..StateTables::default()
        };
    }
    model
}

/// The supply and the balances are in different segments, and agree only at one height.
#[test]
fn each_rotation_scans_the_invariants_at_its_own_height() {
    let model = build_minting_model(40);
    for config in list_configs(&model) {
        let (disk, mut auditor) = (SimulatedFileSystem::new(0), model.build_auditor(0));
        auditor.checks_invariants = true;
        let process =
            Process::start(&disk, &model, StoreConfig { auditor: Some(Arc::new(auditor)), ..config })
                .unwrap();
        process.advance_to(48).unwrap();
        let event =
            process.events.try_iter().find(|event| !matches!(event, StorageEvent::SnapshotPublished { .. }));
        let reason =
            "in the snapshot, invariant 1 is violated: the funds of asset 0 sum to 85, expected supply 84"
                .into();
        assert_eq!(event, Some(StorageEvent::InvariantViolated { height: 42, reason }));
    }
}

#[test]
fn an_open_snapshot_streams_the_specified_encoding_while_its_files_are_replaced() {
    for config in list_configs(&MODEL) {
        let disk = prepare_disk(0, &config, 48);
        let process = Process::start(&disk, &MODEL, config).unwrap();
        let content = SnapshotContent::open(&process.directory.get_snapshot_path(48)).unwrap();
        process.advance_to(120).unwrap();
        assert!(process.list_file_heights()[0] > 48);
        assert_content(content, &MODEL.build_snapshot(48));
    }
}

/// The store is always some blocks ahead of a manifest, and the peer's height lies within one of its batches.
#[test]
fn a_peers_changes_advance_one_segment_to_its_root_in_a_manifest() {
    let config = list_configs(&MODEL)[0].clone();
    let disks = [
        prepare_disk(0, &config, 48),
        prepare_disk(0, &StoreConfig { snapshot_interval_blocks: 39, ..config }, 39),
    ];
    let [source, target] =
        disks.each_ref().map(|disk| DataDirectory::open(&disk.get_root().join("data"), CHAIN_ID).unwrap());
    let stored = source.read_stored_snapshot(48).unwrap();
    let (manifest, directory) = (Manifest::read(&stored.path).unwrap(), target.get_segments());
    let (source_log, target_log) =
        (source.get_segments().open_changes(48).unwrap(), directory.open_changes(39).unwrap());
    let install = |segment, reader: SegmentReader| {
        directory.install_segment(&manifest, segment, |page, records| reader.read_page(page, records))
    };
    let wallets = SegmentId { table: 0, index: 0 };
    assert_eq!(source_log.read_changes(wallets, 17), Ok(None));
    assert!(matches!(
        install(wallets, target_log.open_segment(wallets).unwrap()),
        Err(StorageError::Inconsistent { .. })
    ));
    for segment in manifest.list_segments() {
        let mut reader = target_log.open_segment(segment).unwrap();
        reader.add_changes(&source_log.read_changes(segment, 39).unwrap().unwrap()).unwrap();
        install(segment, reader).unwrap();
    }
    target.publish_manifest(&manifest, &stored.sidecar).unwrap();
    MODEL.read_verified_snapshot(&target.get_snapshot_path(48)).unwrap();
}

#[test]
fn changes_that_exceed_their_memory_or_the_disk_reach_a_later_snapshot() {
    let config = StoreConfig {
        snapshot_interval_blocks: 30,
        rotation_bytes_per_block: 0,
        ..list_configs(&MODEL)[1].clone()
    };
    let disk = SimulatedFileSystem::new(0);
    let process =
        Process::start(&disk, &MODEL, StoreConfig { max_batch_words: 300, ..config.clone() }).unwrap();
    process.run_blocks(30, SteppedStore::publish_snapshot).unwrap();
    assert!(
        process.directory.get_segments().list_files().unwrap().batches.len() > 1
            && process.list_heights() == [30]
    );
    drop(process);

    let process = Process::start(&disk, &MODEL, config.clone()).unwrap();
    process.run_blocks(60, |_| Ok(())).unwrap();
    disk.set_capacity(Some(disk.count_used_bytes()));
    process.stepped.finish_snapshot().unwrap();
    assert!(matches!(process.events.try_recv(), Ok(StorageEvent::SnapshotSkipped { height: 60, .. })));
    disk.set_capacity(None);
    process.advance_to(90).unwrap();
    assert_eq!(process.stepped.store.get_health().detected_damage_count, 0);
    drop(process);
    assert_eq!(Process::start(&disk, &MODEL, config).unwrap().get_height(), 90);
}

#[test]
fn an_idle_chain_rewrites_no_segment_and_is_still_pruned() {
    let model = ChainModel::with_genesis(MODEL.states[0].clone(), 1, 12, 2).with_idle_blocks(150);
    for config in list_configs(&model) {
        let disk = SimulatedFileSystem::new(0);
        let config = StoreConfig { history_retention_blocks: Some(20), ..config };
        let process = Process::start(&disk, &model, config.clone()).unwrap();
        process.advance_to(60).unwrap();
        drop(process);
        // This bug spoils every segment that is written.
        let process = Process::start(
            &disk,
            &model,
            StoreConfig { planted_bug: Some(SnapshotBug::WrongPage), ..config },
        )
        .unwrap();
        process.advance_to(150).unwrap();
        process.stepped.store.prune_history().unwrap();
        assert!(
            process.events.try_iter().all(|event| matches!(event, StorageEvent::SnapshotPublished { .. }))
        );
        assert!(
            process.list_file_heights()[0] > 120 && process.stepped.store.list_history_gaps()[0].end > 100
        );
    }
}

#[test]
fn a_table_grows_into_a_second_segment() {
    let accounts =
        Vec::from_iter((0..(1 << 20) - 2).map(|balance| Account { balance, ..Account::default() }));
    let mut model = ChainModel::with_genesis(StateTables { accounts, ..StateTables::default() }, 1, 11, 0);
    (0..).zip(&mut model.states).for_each(|(height, state)| {
        state.accounts.extend(vec![Account { held: 1, ..Account::default() }; height])
    });
    let (disk, config) =
        (SimulatedFileSystem::new(0), StoreConfig { snapshot_interval_blocks: 3, ..build_config() });
    let process = Process::start(&disk, &model, StoreConfig { max_change_log_bytes: 1, ..config }).unwrap();
    process.run_blocks(3, SteppedStore::publish_snapshot).unwrap();
    model.read_verified_snapshot(&process.directory.get_snapshot_path(3)).unwrap();
    process.advance_to(6).unwrap();
    assert!(
        process
            .directory
            .get_segments()
            .list_files()
            .unwrap()
            .segments
            .contains(&(SegmentId { table: 1, index: 1 }, 6))
    );
    model.read_verified_snapshot(&process.directory.get_snapshot_path(6)).unwrap();
}

#[test]
fn a_small_state_regains_its_second_generation_at_once() {
    let config = StoreConfig { snapshot_interval_blocks: 30, ..list_configs(&MODEL)[0].clone() };
    let disk = prepare_disk(0, &config, 60);
    let process =
        Process::start(&disk, &MODEL, StoreConfig { rotation_bytes_per_block: 0, ..config }).unwrap();
    for height in [30, 60] {
        disk.flip_bits(&process.directory.get_snapshot_path(height).with_extension("sidecar"), 14, 1);
    }
    process.stepped.run_scrub(1).unwrap();
    process.advance_to(72).unwrap();
    let heights = process.list_file_heights();
    assert!(heights.len() == 2 && heights[0] > 60, "{heights:?}");
}

#[test]
fn a_start_loads_the_withdrawn_snapshots_once_their_segment_is_back() {
    let config = list_configs(&MODEL)[1].clone();
    let disk = prepare_disk(0, &config, 48);
    let path =
        list_state_files(&disk).into_iter().find(|path| path.extension().unwrap() == "records").unwrap();
    let bytes = disk.read_file(&path);
    disk.flip_bits(&path, 14, 1);
    assert_eq!(Process::start(&disk, &MODEL, config.clone()).unwrap().list_heights(), [0; 0]);
    replace_file(&path, &bytes).unwrap();
    assert_eq!(Process::start(&disk, &MODEL, config).unwrap().get_height(), 48);
}

#[test]
fn an_interrupted_rotation_continues_at_its_own_height() {
    let config = list_configs(&MODEL)[0].clone();
    let disk = prepare_disk(0, &config, 36);
    let process = Process::start(&disk, &MODEL, config).unwrap();
    disk.remove_file(
        &process.directory.get_segments().get_segment_path(SegmentId { table: 1, index: 0 }, 36),
    );
    process.run_blocks(48, SteppedStore::publish_snapshot).unwrap();
    process.stepped.finish_snapshot().unwrap();
    assert_eq!(process.list_file_heights(), [18, 36]);
}
