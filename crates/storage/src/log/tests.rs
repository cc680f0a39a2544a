//! Crash and damage tests. They are unit tests because they need small segments and the batch boundaries.

use std::collections::BTreeMap;
use std::fs;

use mesa_types::ChainId;
use tempfile::TempDir;

use super::format::SECTOR_BYTES;
use super::*;
use crate::file_system::simulated::{DiskFault, SimulatedFileSystem};

const CHAIN_ID: ChainId = ChainId([7; 32]);

fn build_proposal(height: u64, length: usize) -> LogRecord {
    let bytes = (0..length).map(|index| (index as u64 * 31 + height) as u8 | 1).collect();
    LogRecord::Proposal { block_id: BlockId([height as u8; 32]), height, bytes }
}

fn build_state(height: u64) -> Bytes {
    format!("state {height}").into()
}

type Files = BTreeMap<String, Vec<u8>>;

struct Recovered {
    safety_state: StoredSafetyState,
    records: Vec<LogRecord>,
}

struct Fixture {
    directory: DataDirectory,
    _temporary: Option<TempDir>,
}

impl Fixture {
    fn new() -> Self {
        // A memory file system, where there is one, keeps thousands of fsyncs fast.
        let temporary = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        Self {
            directory: DataDirectory::open(temporary.path(), CHAIN_ID).unwrap(),
            _temporary: Some(temporary),
        }
    }

    fn from_simulated(file_system: &SimulatedFileSystem) -> Self {
        Self {
            directory: DataDirectory::open(&file_system.get_root().join("data"), CHAIN_ID).unwrap(),
            _temporary: None,
        }
    }

    /// Appends one batch per height to segments of `segment_bytes`. Returns the files after each batch, with the
    /// batch's byte range in the last segment.
    fn write_batches(&self, batch_count: u64, segment_bytes: u64) -> Vec<(Files, std::ops::Range<usize>)> {
        BlockLog::initialize(&self.directory).unwrap();
        let (mut log, _) = self.open(0);
        log.segment_bytes = segment_bytes;
        let append_batch = |height| {
            log.append_records(&[build_proposal(height, 1200), LogRecord::SafetyState(build_state(height))])
                .unwrap();
            let end = log.segment.length as usize;
            (self.read_files(), end - 3 * SECTOR_BYTES..end)
        };
        (1..=batch_count).map(append_batch).collect()
    }

    fn open(&self, above_height: u64) -> (BlockLog, Recovered) {
        let (log, RecoveredLog { safety_state, records, .. }) =
            BlockLog::open(&self.directory, above_height).unwrap();
        (log, Recovered { safety_state, records: records.map(Result::unwrap).collect() })
    }

    fn read_files(&self) -> Files {
        let path = self.directory.get_log_path();
        let names = crate::files::list_names(&path).unwrap();
        names
            .into_iter()
            .map(|name| (name.clone(), crate::files::read_file(&path.join(name)).unwrap()))
            .collect()
    }

    fn replace_files(&self, files: &Files) {
        let path = self.directory.get_log_path();
        fs::remove_dir_all(&path).unwrap();
        fs::create_dir(&path).unwrap();
        files.iter().for_each(|(name, bytes)| fs::write(path.join(name), bytes).unwrap());
    }

    fn recover_from(&self, files: &Files) -> Recovered {
        self.replace_files(files);
        self.open(0).1
    }

    /// Returns the state with which a signer would start from `files`.
    fn recover_signer_state(&self, files: &Files) -> Option<Bytes> {
        self.replace_files(files);
        self.open_signer_state()
    }

    fn open_signer_state(&self) -> Option<Bytes> {
        match BlockLog::open_for_signer(&self.directory, 0).unwrap().1.safety_state {
            StoredSafetyState::Intact(bytes) => Some(bytes),
            StoredSafetyState::Lost { .. } => None,
            StoredSafetyState::Genesis => panic!("the state of the genesis is outdated"),
        }
    }
}

fn get_last_segment(files: &mut Files) -> &mut Vec<u8> {
    files.iter_mut().rfind(|(name, _)| name.ends_with(".segment")).unwrap().1
}

#[track_caller]
fn assert_intact_through(recovered: &Recovered, height: u64) {
    assert_eq!(recovered.safety_state, StoredSafetyState::Intact(build_state(height)));
    assert_eq!(
        recovered.records,
        (1..=height).map(|height| build_proposal(height, 1200)).collect::<Vec<_>>()
    );
}

fn is_lost(recovered: &Recovered) -> bool {
    matches!(recovered.safety_state, StoredSafetyState::Lost { .. })
}

#[test]
fn only_initialize_yields_a_genesis_disk() {
    let empty = Fixture::new();
    assert!(is_lost(&empty.open(0).1));
    assert!(is_lost(&empty.open(0).1), "the loss is reported until a state is appended");
    assert!(matches!(BlockLog::initialize(&empty.directory), Err(StorageError::AlreadyInitialized { .. })));
    empty.open(0).0.append_records(&[LogRecord::SafetyState(build_state(1))]).unwrap();
    assert_eq!(empty.open(0).1.safety_state, StoredSafetyState::Intact(build_state(1)));

    let genesis = Fixture::new();
    BlockLog::initialize(&genesis.directory).unwrap();
    assert_eq!(genesis.open(0).1.safety_state, StoredSafetyState::Genesis);
}

#[test]
fn every_torn_form_of_every_batch_is_intact_and_accepts_appends() {
    let fixture = Fixture::new();
    let steps = fixture.write_batches(6, 4000);
    for (height, pair) in (1..).zip(steps.windows(2)) {
        let (mut files, range) = pair[1].clone();
        files.insert(WATERMARK_FILE.into(), pair[0].0[WATERMARK_FILE].clone());
        assert_intact_through(&fixture.recover_from(&files), height + 1);
        let mut torn_forms = Vec::new();
        // The batch has 1,273 bytes before its padding.
        for length in range.start..range.start + 1273 {
            torn_forms.push(get_last_segment(&mut files)[..length].to_vec());
        }
        for absent_sectors in 1..8 {
            let mut segment = get_last_segment(&mut files).clone();
            for (index, sector) in segment[range.clone()].chunks_mut(SECTOR_BYTES).enumerate() {
                if absent_sectors & (1 << index) != 0 {
                    sector.fill(0);
                }
            }
            torn_forms.push(segment);
        }
        for segment in torn_forms {
            *get_last_segment(&mut files) = segment;
            assert_intact_through(&fixture.recover_from(&files), height);
        }
        let next = [build_proposal(height + 1, 1200), LogRecord::SafetyState(build_state(height + 1))];
        fixture.open(0).0.append_records(&next).unwrap();
        assert_intact_through(&fixture.open(0).1, height + 1);
    }
}

#[test]
fn a_changed_byte_is_reported_or_harmless_even_without_the_watermark() {
    let fixture = Fixture::new();
    let (mut files, range) = fixture.write_batches(4, 4000).pop().unwrap();
    files.remove(WATERMARK_FILE);
    files.values_mut().for_each(|segment| segment.truncate(range.end + 16));
    let mut lost_count = 0;
    for (name, segment) in &files {
        for (offset, byte) in segment.iter().enumerate() {
            let mut damaged = files.clone();
            damaged.get_mut(name).unwrap()[offset] ^= 0x10;
            let recovered = fixture.recover_from(&damaged);
            if is_lost(&recovered) {
                lost_count += 1;
            } else {
                assert_eq!(*byte, 0, "only padding may change unnoticed, at {name}:{offset}");
                assert_intact_through(&recovered, 4);
            }
        }
    }
    assert!(lost_count > 4 * 1200);
}

#[test]
fn truncated_zeroed_or_deleted_synced_data_is_reported() {
    let fixture = Fixture::new();
    let (files, range) = fixture.write_batches(6, 4000).pop().unwrap();
    for name in files.keys().filter(|name| name.ends_with(".segment")) {
        let mut damaged = files.clone();
        damaged.remove(name);
        assert!(is_lost(&fixture.recover_from(&damaged)), "{name} is deleted");
        for offset in (0..range.end).step_by(SECTOR_BYTES) {
            damaged.insert(name.clone(), files[name][..offset].to_vec());
            assert!(is_lost(&fixture.recover_from(&damaged)), "{name} is cut at {offset}");
            damaged.insert(name.clone(), files[name].clone());
            damaged.get_mut(name).unwrap()[offset..offset + SECTOR_BYTES].fill(0);
            assert!(is_lost(&fixture.recover_from(&damaged)), "{name} has a zero sector at {offset}");
        }
    }
}

#[test]
fn damage_keeps_the_other_batches_and_is_reported_until_a_new_state_is_appended() {
    let fixture = Fixture::new();
    let steps = fixture.write_batches(3, SEGMENT_BYTES);
    let mut files = steps[2].0.clone();
    get_last_segment(&mut files)[steps[1].1.start] ^= 1;
    let recovered = fixture.recover_from(&files);
    assert!(is_lost(&recovered));
    assert_eq!(recovered.records, [build_proposal(1, 1200), build_proposal(3, 1200)]);

    let (mut log, recovered) = fixture.open(0);
    assert!(is_lost(&recovered));
    log.append_records(&[build_proposal(2, 1200), LogRecord::SafetyState(build_state(9))]).unwrap();
    let (_, recovered) = fixture.open(0);
    assert_eq!(recovered.safety_state, StoredSafetyState::Intact(build_state(9)));
    assert_eq!(recovered.records.iter().map(LogRecord::get_height).collect::<Vec<_>>(), [1, 3, 2]);
}

#[test]
fn a_damaged_segment_header_costs_the_safety_state_and_no_record() {
    let fixture = Fixture::new();
    let (files, _) = fixture.write_batches(6, 4000).pop().unwrap();
    let expected = Vec::from_iter((1..=6).map(|height| build_proposal(height, 1200)));
    let names = Vec::from_iter(files.keys().filter(|name| name.ends_with(".segment")));
    for (index, name) in names.iter().enumerate() {
        let mut damaged = files.clone();
        damaged.get_mut(*name).unwrap()[..SECTOR_BYTES].fill(0xFF);
        assert_eq!(fixture.recover_signer_state(&damaged).is_none(), index + 1 == names.len(), "{name}");
        assert!(is_lost(&fixture.recover_from(&damaged)));
        assert_eq!(fixture.open(0).1.records, expected, "{name}");
    }
}

#[test]
fn the_records_of_a_segment_that_an_earlier_open_skipped_do_not_return() {
    let fixture = Fixture::new();
    let mut files = fixture.write_batches(2, 4000).pop().unwrap().0;
    let (mut log, _) = fixture.open(0);
    log.start_segment().unwrap();
    log.append_records(&[build_proposal(3, 1200)]).unwrap();
    let state = StoredSafetyState::Lost { reason: "skipped".into() };
    ActiveSegment::create_first(&fixture.directory, 2, 2, &state, &mut AppendBuffer::default()).unwrap();
    files.extend(fixture.read_files());
    files.values_mut().nth(1).unwrap()[0] ^= 1;
    assert_eq!(fixture.recover_from(&files).records, [1, 2].map(|height| build_proposal(height, 1200)));
}

#[test]
fn a_damaged_header_keeps_records_below_the_prior_height_of_their_segment() {
    for has_successor in [false, true] {
        let fixture = Fixture::new();
        let (mut log, _) = fixture.open(0);
        let expected = [9, 3].map(|height| build_proposal(height, 1200));
        log.append_records(&expected[..1]).unwrap();
        log.start_segment().unwrap();
        log.append_records(&expected[1..]).unwrap();
        let path = log.segment.name.get_path(&log.path);
        if has_successor {
            log.start_segment().unwrap();
        }
        let mut bytes = fs::read(&path).unwrap();
        bytes[0] ^= 1;
        fs::write(path, bytes).unwrap();
        for _ in 0..2 {
            assert_eq!(fixture.open(0).1.records, expected);
        }
    }
}

#[test]
fn a_damaged_header_and_first_batch_hide_no_record_from_a_recovery_even_after_a_start() {
    let fixture = Fixture::new();
    let (mut log, _) = fixture.open(0);
    // As in a validator's proposal, the height is at offset 10.
    let bytes = Bytes::from([&[1; 10][..], &1u64.to_le_bytes(), &[1; 1200]].concat());
    log.append_records(&[LogRecord::Proposal {
        block_id: BlockId([1; 32]),
        height: 1,
        bytes: bytes.clone(),
    }])
    .unwrap();
    let (mut files, mut actual) = (fixture.read_files(), Vec::new());
    files.values_mut().next().unwrap()[..2 * SECTOR_BYTES].fill(0);
    fixture.recover_from(&files);
    let mut collect_proposal = |item: crate::salvage::SalvagedItem<'_>| {
        if let crate::salvage::SalvagedItem::Proposal { bytes, .. } = item {
            actual.push(bytes);
        }
        Ok::<_, StorageError>(())
    };
    salvage::salvage_log(fixture.directory.get_path(), CHAIN_ID, 0, &mut collect_proposal).unwrap();
    assert!(actual == [bytes], "the intact batches of the segment are unreadable");
}

#[test]
fn open_does_not_read_segments_below_the_height() {
    let fixture = Fixture::new();
    let (files, _) = fixture.write_batches(8, 4000).pop().unwrap();
    for name in files.keys().take(2) {
        fs::write(fixture.directory.get_log_path().join(name), "overwritten").unwrap();
    }
    let (log, recovered) = fixture.open(5);
    assert_eq!(recovered.safety_state, StoredSafetyState::Intact(build_state(8)));
    assert_eq!(recovered.records.iter().map(LogRecord::get_height).collect::<Vec<_>>(), [6, 7, 8]);
    log.get_reader().prune_segments(5).unwrap();
    assert_eq!(SegmentName::list_segments(&log.path).unwrap().len(), 2);
    assert_eq!(fixture.open(5).1.records, recovered.records);
}

#[test]
fn reader_finds_forks_and_detects_later_damage() {
    let fixture = Fixture::new();
    let (mut log, _) = fixture.open(0);
    let reader = log.get_reader();
    let ids = [BlockId([1; 32]), BlockId([2; 32])];
    log.append_records(&ids.map(|block_id| LogRecord::Proposal {
        block_id,
        height: 5,
        bytes: block_id.0.to_vec().into(),
    }))
    .unwrap();
    assert_eq!(reader.read_proposal(&ids[0]), Ok(Some(vec![1; 32].into())));
    assert_eq!(reader.read_proposal(&ids[1]), Ok(Some(vec![2; 32].into())));
    assert_eq!(reader.read_proposal(&BlockId::ZERO), Ok(None));
    NamedFile::open_writable(&log.segment.file.path)
        .unwrap()
        .write_at(&[0], reader.get_location(&ids[1]).unwrap().get_suffix_offset(1).unwrap())
        .unwrap();
    assert!(matches!(reader.read_proposal(&ids[1]), Err(StorageError::Corrupt { .. })));
}

#[test]
#[cfg(target_os = "linux")]
fn a_full_disk_is_a_permanent_error() {
    let fixture = Fixture::new();
    fixture.write_batches(1, SEGMENT_BYTES);
    let (mut log, _) = fixture.open(0);
    let full_device = fs::OpenOptions::new().write(true).open("/dev/full").unwrap();
    let segment_file = std::mem::replace(&mut log.segment.file.file, Box::new(full_device));
    let error = log.append_records(&[build_proposal(2, 10)]).unwrap_err();
    assert!(matches!(error, StorageError::Io { kind: std::io::ErrorKind::StorageFull, .. }), "{error}");
    log.segment.file.file = segment_file;
    assert_eq!(log.append_records(&[build_proposal(2, 10)]), Err(error));
    assert_intact_through(&fixture.open(0).1, 1);
}

#[test]
fn a_directory_has_one_process_and_one_chain() {
    let Fixture { directory, _temporary: temporary } = Fixture::new();
    let temporary = temporary.unwrap();
    BlockLog::initialize(&directory).unwrap();
    assert!(matches!(DataDirectory::open(temporary.path(), CHAIN_ID), Err(StorageError::Locked { .. })));
    drop(directory);
    let other = DataDirectory::open(temporary.path(), ChainId::ZERO).unwrap();
    assert!(matches!(BlockLog::open(&other, 0), Err(StorageError::WrongChain { actual: CHAIN_ID, .. })));
}

/// Compacts every segment without a record above `height`, and continues after a failure.
fn compact_segments(fixture: &Fixture, height: u64) {
    let (reader, mut next_sequence) = (LogReader::new(&fixture.directory), 0);
    while reader.compact_next_segment(&mut next_sequence, height, 0, &Default::default()) != Ok(false) {}
}

fn list_extensions(files: &Files) -> Vec<&str> {
    files.keys().filter_map(|name| Some(name.split_once('.')?.1)).collect()
}

#[test]
fn a_crash_at_any_step_of_a_compaction_loses_nothing() {
    let fixture = Fixture::new();
    let (before, _) = fixture.write_batches(6, 4000).pop().unwrap();
    compact_segments(&fixture, 3);
    let after = fixture.read_files();
    assert_eq!(list_extensions(&after), ["compacted", "segment", "segment"]);
    let (name, bytes) = after.first_key_value().unwrap();
    let temporary_files =
        [0, bytes.len() / 2, bytes.len()].map(|length| ("compaction.tmp", &bytes[..length]));
    for (name, bytes) in temporary_files.into_iter().chain([(name.as_str(), &bytes[..])]) {
        let mut files = before.clone();
        files.insert(name.into(), bytes.into());
        assert_intact_through(&fixture.recover_from(&files), 6);
        compact_segments(&fixture, 3);
        assert!(fixture.read_files() == after, "the crash left {} bytes of {name}", bytes.len());
        assert_intact_through(&fixture.open(0).1, 6);
    }
    fixture.open(4).0.get_reader().prune_segments(4).unwrap();
    assert_eq!(list_extensions(&fixture.read_files()), ["segment"]);
}

#[test]
fn a_segment_stays_if_it_is_damaged_or_has_large_blocks_or_the_write_fails() {
    let fixture = Fixture::new();
    let (files, range) = fixture.write_batches(4, 4000).pop().unwrap();
    let name = files.keys().next().unwrap();
    for offset in (0..range.end).step_by(SECTOR_BYTES) {
        let mut changed = files[name].clone();
        changed[offset] ^= 1;
        for segment in [changed, files[name][..offset + 300].to_vec()] {
            let mut damaged = files.clone();
            damaged.insert(name.clone(), segment);
            fs::write(fixture.directory.get_log_path().join(name), &damaged[name]).unwrap();
            compact_segments(&fixture, 4);
            assert!(fixture.read_files() == damaged, "the damage is at offset {offset}");
        }
    }
    fixture.recover_from(&files);
    let temporary_path = fixture.directory.get_log_path().join("compaction.tmp");
    fs::create_dir(&temporary_path).unwrap();
    compact_segments(&fixture, 4);
    fs::remove_dir(temporary_path).unwrap();
    assert!(fixture.read_files() == files);

    let (mut log, _) = fixture.open(0);
    log.append_records(&[build_proposal(5, 100_000)]).unwrap();
    log.start_segment().unwrap();
    compact_segments(&fixture, 5);
    assert_eq!(list_extensions(&fixture.read_files()), ["compacted", "segment", "segment"]);
}

#[test]
fn any_damage_to_a_compacted_segment_is_reported() {
    let fixture = Fixture::new();
    fixture.write_batches(4, 4000);
    compact_segments(&fixture, 4);
    let mut files = fixture.read_files();
    let (name, bytes) = files.pop_first().unwrap();
    for offset in 0..bytes.len() {
        let mut changed = bytes.clone();
        changed[offset] ^= 0x10;
        for damaged in [changed, bytes[..offset].to_vec()] {
            files.insert(name.clone(), damaged);
            let recovered = fixture.recover_from(&files);
            assert!(is_lost(&recovered), "the damage is at offset {offset}");
            assert_eq!(recovered.records, [3, 4].map(|height| build_proposal(height, 1200)));
        }
    }
}

#[test]
fn a_state_before_a_compacted_segment_is_never_the_latest() {
    let fixture = Fixture::new();
    let (mut before, _) = fixture.write_batches(6, 4000).pop().unwrap();
    compact_segments(&fixture, 4);
    let second_segment = fixture.read_files().into_iter().nth(1).unwrap();
    let files = Files::from([before.pop_first().unwrap(), second_segment]);
    assert_eq!(list_extensions(&files), ["segment", "compacted"]);
    let recovered = fixture.recover_from(&files);
    assert!(is_lost(&recovered));
    assert_eq!(recovered.records.len(), 4);
}

/// The fixture is the log of `write_batches(4, 4000)` after `compact_segments`. Every later release must read it.
#[test]
fn the_committed_compacted_segment_is_read() {
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures/compacted-log-version-1");
    let names = crate::files::list_names(&path).unwrap();
    let files = names.iter().map(|name| (name.clone(), fs::read(path.join(name)).unwrap())).collect();
    assert_eq!(list_extensions(&files), ["compacted", "segment"]);
    assert_intact_through(&Fixture::new().recover_from(&files), 4);
}

#[test]
fn compaction_keeps_the_signed_header_of_an_empty_block_in_under_90_bytes() {
    use mesa_consensus::{Proofs, Proposal};
    use mesa_types::confirmation::SignatureData;
    use mesa_types::*;

    let (fixture, block_count) = (Fixture::new(), 2048);
    let (mut log, _) = fixture.open(0);
    let (mut ids, mut expected) = (vec![BlockId::ZERO; 3], Vec::new());
    for height in 1..=block_count {
        let header = BlockHeader {
            rules_version: 1 + u8::from(height > 700),
            slot: Slot(height + height / 1000 * 100_000),
            height,
            parent_id: ids[ids.len() - 1],
            confirmed_id: ids[ids.len() - 3],
            timestamp_ms: if height == 50 { u64::MAX } else { 10 * height + height % 3 },
            payload_hash: Hash::ZERO,
        };
        let payload: &[u8] = if height == 300 { &[1, 0, 9] } else { &[] };
        let block = Block::from_payload(&CHAIN_ID, header, payload.into()).unwrap();
        let (block_id, hash) = (block.get_id(), Hash(rand::random()));
        ids.push(block_id);
        let vote = Vote {
            slot: header.slot,
            block_id,
            result_hash: hash,
            root_id: block_id,
            root_result_hash: hash,
        };
        let data = SignatureData::Ed25519((0..27).map(|_| Signature(rand::random())).collect());
        let confirmation =
            Confirmation { vote, signature: QuorumSignature { signers: SignerSet::new(40), data } };
        let proofs = Proofs { confirmation: Some(confirmation.clone()), ..Proofs::default() }.into();
        let (leader, signature) = (ValidatorId(height as u16 / 4 % 40), Signature(rand::random()));
        let mut proposal = Proposal { block, leader, signature, proofs };
        let confirmation = LogRecord::Confirmation { height, confirmation };
        log.append_records(&[
            LogRecord::Proposal { block_id, height, bytes: proposal.encode() },
            confirmation.clone(),
        ])
        .unwrap();
        if payload.is_empty() {
            proposal.proofs = Default::default();
        }
        expected.push(LogRecord::Proposal { block_id, height, bytes: proposal.encode() });
        expected.extend((height % thinning::CONFIRMATION_INTERVAL == 1).then_some(confirmation));
    }
    log.start_segment().unwrap();
    compact_segments(&fixture, block_count);
    let (name, bytes) = fixture.read_files().pop_first().unwrap();
    assert!(bytes.len() < 90 * block_count as usize, "{name} has {} bytes", bytes.len());
    assert!(fixture.open(0).1.records == expected);
    let served = log.get_reader().read_proposal(&ids[1500]).unwrap().unwrap();
    assert_eq!(Proposal::decode(&CHAIN_ID, served).unwrap().block.get_id(), ids[1500]);
}

#[test]
fn damage_that_a_running_log_has_isolated_does_not_cost_the_safety_state() {
    for (segment_bytes, is_found_by_scrub) in [(SEGMENT_BYTES, false), (SEGMENT_BYTES, true), (4000, false)] {
        let fixture = Fixture::new();
        fixture.write_batches(4, segment_bytes);
        let (mut log, _) = fixture.open(0);
        let (reader, segment_count) = (log.get_reader(), list_extensions(&fixture.read_files()).len());
        let location = reader.get_location(&BlockId([2; 32])).unwrap();
        let file = NamedFile::open_writable(&location.segment.get_path(&log.path)).unwrap();
        file.write_at(&[0], location.get_suffix_offset(1).unwrap()).unwrap();
        // Damage that is found again starts no further segment.
        for _ in 0..2 {
            let error = match is_found_by_scrub {
                true => SequentialLogReader::new(reader.clone()).verify_record(&location).unwrap_err(),
                false => reader.read_at(&location).unwrap_err(),
            };
            assert!(error.is_damage());
            log.isolate_damage().unwrap();
            assert_eq!(list_extensions(&fixture.read_files()).len(), segment_count + 1);
        }
        let mut files = fixture.read_files();
        let recovered = fixture.open(0).1;
        assert_eq!(recovered.safety_state, StoredSafetyState::Intact(build_state(4)));
        assert_eq!(recovered.records, [1, 3, 4].map(|height| build_proposal(height, 1200)));
        get_last_segment(&mut files)[SECTOR_BYTES + 10] ^= 1;
        assert!(is_lost(&fixture.recover_from(&files)), "damage in the new segment is reported");
    }
}

#[test]
fn an_unreadable_block_of_a_segment_is_damage_and_the_other_batches_are_kept() {
    for offset in [4096, 8192, 12_288] {
        let file_system = SimulatedFileSystem::new(0);
        let fixture = Fixture::from_simulated(&file_system);
        let steps = fixture.write_batches(8, SEGMENT_BYTES);
        let log_path = fixture.directory.get_log_path();
        file_system.add_unreadable_block(&SegmentName::default().get_path(&log_path), offset as u64);
        file_system.add_unreadable_block(&log_path.join(WATERMARK_FILE), 0);
        let is_readable =
            |batch: &std::ops::Range<usize>| batch.end <= offset || batch.start >= offset + 4096;
        let heights = (1..).zip(&steps).filter(|(_, (_, batch))| is_readable(batch));
        let expected = Vec::from_iter(heights.map(|(height, _)| build_proposal(height, 1200)));
        let (mut log, recovered) = fixture.open(0);
        assert!(is_lost(&recovered) && recovered.records == expected, "offset {offset}");
        log.append_records(&[LogRecord::SafetyState(build_state(9))]).unwrap();
        assert_eq!(fixture.open(0).1.safety_state, StoredSafetyState::Intact(build_state(9)));
    }
}

#[test]
fn a_batch_whose_sync_failed_is_durable_once_a_start_has_read_it() {
    for has_watermark in [true, false] {
        let file_system = SimulatedFileSystem::new(0);
        let fixture = Fixture::from_simulated(&file_system);
        fixture.write_batches(2, SEGMENT_BYTES);
        let mut log = fixture.open(0).0;
        let records = [build_proposal(3, 20_000), LogRecord::SafetyState(build_state(3))];
        file_system.schedule_fault(DiskFault::FailedSync, 0);
        assert!(log.append_records(&records).is_err());
        if !has_watermark {
            crate::files::remove_file(&log.watermark_file.path).unwrap();
        }
        drop(log);
        let expected = fixture.open(0).1;
        assert_eq!(expected.safety_state, StoredSafetyState::Intact(build_state(3)));
        file_system.cut_power();
        let actual = fixture.open(0).1;
        assert_eq!((actual.safety_state, actual.records), (expected.safety_state, expected.records));
    }
}

#[test]
fn damage_before_the_latest_safety_state_does_not_cost_a_signer_that_state() {
    let fixture = Fixture::new();
    let steps = fixture.write_batches(6, 4000);
    let (files, last_batch) = &steps[5];
    let last_name = files.keys().rfind(|name| name.ends_with(".segment")).unwrap();
    for (name, segment) in files.iter().filter(|(name, _)| name.ends_with(".segment")) {
        for offset in (0..last_batch.end).step_by(SECTOR_BYTES) {
            let is_kept = name != last_name || (SECTOR_BYTES..last_batch.start).contains(&offset);
            let (mut changed, mut zeroed) = (segment.clone(), segment.clone());
            changed[offset + 9] ^= 1;
            zeroed[offset..offset + SECTOR_BYTES].fill(0);
            let truncated = (segment[..offset].to_vec(), name != last_name);
            for (damaged, is_kept) in [(changed, is_kept), (zeroed, is_kept), truncated] {
                // A killed process can leave the watermark of the preceding batch.
                for (watermark_files, _) in &steps[4 + usize::from(!is_kept)..] {
                    let mut files = files.clone();
                    files.insert(name.clone(), damaged.clone());
                    files.insert(WATERMARK_FILE.into(), watermark_files[WATERMARK_FILE].clone());
                    let expected = is_kept.then(|| build_state(6));
                    assert_eq!(fixture.recover_signer_state(&files), expected, "{name} at {offset}");
                    assert_eq!(fixture.open_signer_state(), expected, "{name} at {offset}, second start");
                }
            }
        }
    }
}

#[test]
fn a_signer_loses_its_state_if_a_damaged_log_may_lack_a_later_one() {
    let fixture = Fixture::new();
    let steps = fixture.write_batches(5, SEGMENT_BYTES);
    fixture.open(0).0.append_records(&[build_proposal(6, 1200)]).unwrap();
    let (mut files_with_proposal, mut files) = (fixture.read_files(), steps[4].0.clone());
    get_last_segment(&mut files_with_proposal)[steps[4].1.start + 9] ^= 1;
    assert_eq!(fixture.recover_signer_state(&files_with_proposal), None, "a batch without a state follows");

    get_last_segment(&mut files)[steps[0].1.start + 9] ^= 1;
    assert_eq!(fixture.recover_signer_state(&files), Some(build_state(5)));
    let (last_batch, get_watermark) = (&steps[4].1, |index: usize| steps[index].0[WATERMARK_FILE].clone());
    for (case, zeroed_range, watermark) in [
        ("a lost batch", last_batch.clone(), get_watermark(4)),
        ("a lost batch and no watermark", last_batch.clone(), Vec::new()),
        ("a lost batch and an old watermark", last_batch.clone(), get_watermark(1)),
        ("a torn batch", last_batch.start..last_batch.start + SECTOR_BYTES, get_watermark(3)),
    ] {
        let mut files = files.clone();
        get_last_segment(&mut files)[zeroed_range].fill(0);
        files.insert(WATERMARK_FILE.into(), watermark);
        assert_eq!(fixture.recover_signer_state(&files), None, "{case}");
    }
}

#[test]
fn a_signer_loses_its_state_if_an_older_segment_has_replaced_the_last_one() {
    let fixture = Fixture::new();
    let (mut files, _) = fixture.write_batches(6, 4000).pop().unwrap();
    *get_last_segment(&mut files) = files.values().nth(1).unwrap().clone();
    assert_eq!(fixture.recover_signer_state(&files), None);
}

#[test]
fn an_unreadable_block_costs_a_signer_its_state_only_after_that_state() {
    for (offset, expected) in [(4096, Some(build_state(8))), (12_288, None), (16_384, None)] {
        let file_system = SimulatedFileSystem::new(0);
        let fixture = Fixture::from_simulated(&file_system);
        fixture.write_batches(8, SEGMENT_BYTES);
        let path = SegmentName::default().get_path(&fixture.directory.get_log_path());
        file_system.add_unreadable_block(&path, offset);
        assert_eq!(fixture.open_signer_state(), expected, "offset {offset}");
    }
}
