//! Builds blocks with every validator's key, and stores them as a validator would.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use crossbeam_channel::Receiver;
use mesa_consensus::window::get_window;
use mesa_consensus::{
    Ack, BlockCertificate, Proofs, Proposal, Protocol, SafetyState, Statement, Timeout, TimeoutCertificate,
};
use mesa_crypto::{Committee, KeyFile, ValidatorKeys};
use mesa_guard::{BaseState, Guard, GuardConfig, GuardEvent};
use mesa_recovery::{
    RecoveryOptions, RecoveryReport, RetirementOptions, RetirementReport, UnconfirmedBlocks,
    retire_predecessor, write_successor,
};
use mesa_storage::*;
use mesa_testnet::{NetworkDirectory, TestNetwork};
use mesa_types::{
    Block, BlockHeader, BlockId, ChainId, Confirmation, ExecutedBlock, Genesis, GenesisValidators, Hash,
    PayloadBuilder, QuorumSignature, SigningDomain, Slot, ValidatorId, Vote,
};
use mesa_validator::Config;
use tempfile::TempDir;

/// A confirmation finalizes the block that is this far below its own.
pub const ROOT_DISTANCE: usize = 32;
const START_TIME_MS: u64 = 1_700_000_000_000;

#[derive(Clone)]
pub struct TestBlock {
    pub proposal: Proposal,
    pub executed: Arc<ExecutedBlock>,
    /// A source stores the block without any certificate if this is `None`.
    pub confirmation: Option<Confirmation>,
}

impl TestBlock {
    pub fn get_id(&self) -> BlockId {
        self.proposal.block.get_id()
    }

    pub fn get_header(&self) -> BlockHeader {
        *self.proposal.block.get_header()
    }
}

pub struct Network {
    pub directory: NetworkDirectory,
    pub genesis: Genesis,
    pub chain_id: ChainId,
    keys: Vec<ValidatorKeys>,
    committee: Committee,
    guard: Guard,
    events: Receiver<GuardEvent>,
    /// Makes payloads and paths distinct.
    next_number: Cell<u64>,
    _temporary: TempDir,
}

impl Network {
    pub fn new(validator_count: usize) -> Self {
        Self::with_genesis(validator_count, |genesis| genesis)
    }

    pub fn with_genesis(validator_count: usize, edit_genesis: impl FnOnce(Genesis) -> Genesis) -> Self {
        let temporary = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap();
        let directory = NetworkDirectory::new(temporary.path());
        let genesis = edit_genesis(TestNetwork::new_local(validator_count).write_all(&directory).unwrap());
        let (snapshot_path, chain_id) = (&directory.get_snapshot_path(), genesis.compute_chain_id());
        let snapshot = Snapshot {
            header: SnapshotHeader::from_genesis(&genesis),
            ..Snapshot::read(snapshot_path).unwrap()
        };
        let genesis_json = &serde_json::to_vec(&genesis).unwrap();
        snapshot.write(snapshot_path).unwrap();
        std::fs::write(directory.get_genesis_path(), genesis_json).unwrap();
        let take_key = |index| {
            let path = directory.get_validator_path(index);
            std::fs::remove_dir_all(path.join("data")).unwrap();
            ValidatorKeys::new(KeyFile::read(&path.join("key.json")).unwrap().key)
        };
        let config = GuardConfig {
            uses_library_verifier: false,
            strategy: mesa_validator::Tuning::default().execution_strategy,
            incident_directory: temporary.path().join("incidents"),
        };
        let (validators, result) = (&GenesisValidators::new(&genesis), genesis.compute_result());
        let base = BaseState {
            genesis: validators,
            genesis_json,
            tables: &snapshot.tables,
            result,
            open_diff: mesa_storage::open_diff_snapshot,
            snapshot_path,
        };
        let (sender, events) = crossbeam_channel::bounded(16);
        Self {
            keys: (0..validator_count).map(take_key).collect(),
            guard: Guard::start(config, chain_id, base, move |event| drop(sender.send(event))).unwrap(),
            committee: Committee::new(&genesis).unwrap(),
            next_number: Cell::new(0),
            directory,
            genesis,
            chain_id,
            events,
            _temporary: temporary,
        }
    }

    fn take_number(&self) -> u64 {
        self.next_number.replace(self.next_number.get() + 1)
    }

    pub fn create_path(&self) -> PathBuf {
        self.directory.get_path().join(format!("directory-{}", self.take_number()))
    }

    pub fn sign_statement<S: Statement>(&self, statement: &S) -> QuorumSignature {
        let digest = statement.compute_digest(&self.chain_id);
        let shares = self.keys.iter().map(|keys| keys.sign_share(self.genesis.scheme, S::DOMAIN, &digest));
        self.committee.aggregate_shares(&Vec::from_iter((0..).map(ValidatorId).zip(shares))).unwrap()
    }

    pub fn sign_block(&self, block: Block, leader: ValidatorId) -> Proposal {
        let signature = self.keys[leader.to_index()]
            .get_signing_key()
            .sign_digest(SigningDomain::Proposal, &block.get_id().0);
        Proposal { block, leader, signature, proofs: Arc::default() }
    }

    /// Returns `chain` with an unconfirmed block in the next slot, whose header `edit_header` may change.
    pub fn append_block(
        &self,
        chain: &[TestBlock],
        has_payload: bool,
        edit_header: impl FnOnce(&mut BlockHeader),
    ) -> Vec<TestBlock> {
        let build_entry = |_| Hash::digest(&[&self.take_number().to_le_bytes()]).0.to_vec();
        let entries = Vec::from_iter((0..3).filter(|_| has_payload).map(build_entry));
        self.append_entries(chain, &entries, edit_header)
    }

    /// Like [`Self::append_block`], with `entries` as the payload.
    pub fn append_entries(
        &self,
        chain: &[TestBlock],
        entries: &[Vec<u8>],
        edit_header: impl FnOnce(&mut BlockHeader),
    ) -> Vec<TestBlock> {
        let parent_id = chain.last().map_or(BlockId(self.chain_id.0), TestBlock::get_id);
        let slot = Slot(chain.last().map_or(Slot::GENESIS, |parent| parent.get_header().slot).0 + 1);
        let mut header = BlockHeader {
            rules_version: chain
                .last()
                .map_or(self.genesis.get_initial_rules_version(), |parent| parent.get_header().rules_version),
            slot,
            height: chain.len() as u64 + 1,
            parent_id,
            confirmed_id: parent_id,
            timestamp_ms: START_TIME_MS + 10 * slot.0,
            payload_hash: Hash::ZERO,
        };
        edit_header(&mut header);
        let mut payload = PayloadBuilder::default();
        entries.iter().for_each(|entry| payload.push(entry));
        let block = Block::from_payload(&self.chain_id, header, payload.finish()).unwrap();
        self.guard.execute_block(block.clone()).unwrap();
        let GuardEvent::Executed(executed) = self.events.recv().unwrap() else {
            panic!("the block did not execute")
        };
        let (protocol, window) = (Protocol::new(&self.genesis), get_window(header.slot));
        let leader =
            if window == 1 { protocol.get_base_leader(window) } else { protocol.get_shuffled_leader(window) };
        [chain, &[TestBlock { proposal: self.sign_block(block, leader), executed, confirmation: None }]]
            .concat()
    }

    /// Returns `chain` with `block_count` unconfirmed blocks, each signed by the validator after its scheduled leader.
    pub fn append_substitute_blocks(&self, chain: &[TestBlock], block_count: usize) -> Vec<TestBlock> {
        (0..block_count).fold(chain.to_vec(), |chain, _| {
            let mut chain = self.append_block(&chain, true, |_| ());
            let proposal = &mut chain.last_mut().unwrap().proposal;
            let signer = ValidatorId((proposal.leader.0 + 1) % self.keys.len() as u16);
            *proposal = self.sign_block(proposal.block.clone(), signer);
            chain
        })
    }

    /// Confirms the last block of `chain`.
    pub fn confirm_tip(&self, mut chain: Vec<TestBlock>) -> Vec<TestBlock> {
        let root = chain
            .iter()
            .nth_back(ROOT_DISTANCE)
            .map_or(self.genesis.compute_result(), |root| root.executed.result);
        let tip = chain.last_mut().unwrap();
        let vote = Vote {
            slot: tip.get_header().slot,
            block_id: tip.get_id(),
            result_hash: tip.executed.result.compute_hash(),
            root_id: root.block_id,
            root_result_hash: root.compute_hash(),
        };
        tip.confirmation = Some(Confirmation { vote, signature: self.sign_statement(&vote) });
        chain
    }

    /// Returns `chain` with `block_count` further confirmed blocks. Each fifth height has a payload.
    pub fn extend_chain(&self, chain: &[TestBlock], block_count: usize) -> Vec<TestBlock> {
        (0..block_count).fold(chain.to_vec(), |chain, _| {
            self.confirm_tip(self.append_block(&chain, chain.len() % 5 == 4, |_| ()))
        })
    }

    /// Builds the proofs with which a block of the window after `window` may extend the confirmed `parent`.
    pub fn build_switch_proofs(&self, window: u64, parent: &TestBlock) -> Arc<Proofs> {
        let (high_slot, certificate) =
            (parent.get_header().slot, BlockCertificate::Votes(parent.confirmation.clone().unwrap()));
        let groups = vec![(high_slot, self.sign_statement(&Timeout { window, high_slot }))];
        Arc::new(Proofs {
            timeout_certificate: Some(Arc::new(TimeoutCertificate { window, groups, certificate })),
            ..Proofs::default()
        })
    }

    /// Returns a child of the last block of `chain`, whose proposal has the ACK certificate of that block.
    pub fn append_certifying_block(&self, chain: &[TestBlock]) -> TestBlock {
        let (parent, mut child) =
            (chain.last().unwrap(), self.append_block(chain, false, |_| ()).pop().unwrap());
        let ack = Ack { slot: parent.get_header().slot, block_id: parent.get_id() };
        let certificate = Some(Arc::new(BlockCertificate::Acks(ack, self.sign_statement(&ack))));
        child.proposal.proofs = Arc::new(Proofs { certificate, ..Proofs::default() });
        child
    }

    pub fn open_directory(&self, path: &Path) -> DataDirectory {
        DataDirectory::open(path, self.chain_id).unwrap()
    }

    /// Creates a data directory whose log has `blocks`.
    pub fn write_source(&self, blocks: &[TestBlock]) -> PathBuf {
        let path = self.create_path();
        self.append_to_log(&path, blocks);
        path
    }

    /// Creates a data directory whose log has `blocks`, and whose signer's last ACK is for `acked`.
    pub fn write_acking_source(&self, blocks: &[TestBlock], acked: &TestBlock) -> PathBuf {
        let encode_ack = |slot, block_id| borsh::to_vec(&Ack { slot, block_id }).unwrap();
        let genesis_ack = encode_ack(Slot::GENESIS, BlockId(self.chain_id.0));
        let (path, mut state) = (self.create_path(), SafetyState::for_genesis(&self.chain_id).encode());
        let offset = state.windows(genesis_ack.len()).position(|bytes| bytes == genesis_ack).unwrap();
        state[offset..][..genesis_ack.len()]
            .copy_from_slice(&encode_ack(acked.get_header().slot, acked.get_id()));
        self.append_to_log(&path, blocks).append_records(&[LogRecord::SafetyState(state.into())]).unwrap();
        path
    }

    /// Records that the data directory at `path` belongs to validator `id`, and returns `path`.
    pub fn bind_owner(&self, path: PathBuf, id: u16) -> PathBuf {
        self.open_directory(&path).bind_owner(DirectoryOwner::Validator(ValidatorId(id))).unwrap();
        path
    }

    /// Creates a data directory whose log had `blocks`, and has lost all but the first `readable_count`.
    pub fn write_truncated_source(&self, blocks: &[TestBlock], readable_count: usize) -> PathBuf {
        let source = self.write_source(&blocks[..readable_count]);
        let path = find_file(&source, ".segment");
        drop(self.open_store(&source));
        let length = std::fs::metadata(&path).unwrap().len();
        self.append_to_log(&source, &blocks[readable_count..]);
        edit_file(&path, |bytes| bytes.truncate(length as usize));
        source
    }

    /// Runs step 3 on the disk at `path`, with a key that has retired nothing.
    pub fn retire_disk(&self, path: &Path, options: &RetirementOptions) -> anyhow::Result<RetirementReport> {
        self.retire_owner(0, path, options)
    }

    /// Like [`Self::retire_disk`], with the key of validator `index`.
    pub fn retire_owner(
        &self,
        index: usize,
        path: &Path,
        options: &RetirementOptions,
    ) -> anyhow::Result<RetirementReport> {
        let config = Config::load(&self.directory.get_config_path(index)).unwrap();
        let record_path = config.key_file.with_added_extension("retirements");
        let report =
            retire_predecessor(&Config { data_directory: path.to_owned(), ..config }, options, &|_| ())?;
        std::fs::remove_file(record_path).unwrap();
        Ok(report)
    }

    /// Logs one batch per block.
    pub fn append_to_log(&self, path: &Path, blocks: &[TestBlock]) -> BlockLog {
        let (mut log, _) = BlockLog::open(&self.open_directory(path), 0).unwrap();
        for block in blocks {
            let height = block.get_header().height;
            let mut records = vec![LogRecord::Proposal {
                block_id: block.get_id(),
                height,
                bytes: block.proposal.encode(),
            }];
            records.extend(
                block
                    .confirmation
                    .clone()
                    .map(|confirmation| LogRecord::Confirmation { height, confirmation }),
            );
            records.push(LogRecord::SafetyState(SafetyState::for_genesis(&self.chain_id).encode().into()));
            log.append_records(&records).unwrap();
        }
        log
    }

    /// Opens the log and the store at `path`, as the start of a validator without a snapshot does.
    pub fn open_store(&self, path: &Path) -> Arc<ChainStore> {
        let directory = self.open_directory(path);
        let log = BlockLog::open_for_signer(&directory, 0).unwrap().0.get_reader();
        let config =
            StoreConfig { min_compaction_bytes: 0, scrub_bytes_per_second: 0, ..StoreConfig::default() };
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        ChainStore::open(
            &directory,
            log,
            Snapshot::read(&self.directory.get_snapshot_path()).unwrap(),
            None,
            config,
            hooks,
        )
        .unwrap()
    }

    /// Finalizes `chain` in the history at `path`, durably.
    pub fn write_history(&self, path: &Path, chain: &[TestBlock]) -> Arc<ChainStore> {
        let store = self.open_store(path);
        for block in chain {
            store.confirm_block(block.executed.clone()).unwrap();
            block.confirmation.iter().for_each(|confirmation| store.record_confirmation(confirmation));
            store.finalize_block(&block.get_id()).unwrap();
        }
        store.flush().unwrap();
        store
    }

    /// Publishes the snapshot at `height` of `chain`, and returns its file.
    pub fn write_snapshot(&self, path: &Path, chain: &[TestBlock], height: usize) -> PathBuf {
        let (directory, last) = (self.open_directory(path), &chain[height - 1]);
        let mut snapshot = Snapshot::read(&self.directory.get_snapshot_path()).unwrap();
        chain[..height].iter().for_each(|block| snapshot.tables.apply_delta(&block.executed.delta));
        snapshot.header =
            SnapshotHeader::new(self.chain_id, last.get_header().slot, height as u64, &last.executed.result);
        snapshot.write(&path.join("snapshot")).unwrap();
        let ancestors = chain[height - 10..height].iter();
        let sidecar = SnapshotSidecar {
            finality: chain[height - 1 + ROOT_DISTANCE].confirmation.clone().unwrap(),
            ancestors: ancestors
                .map(|block| BlockSummary { header: block.get_header(), result: block.executed.result })
                .collect(),
        };
        directory.publish_snapshot(&path.join("snapshot"), sidecar).unwrap().path
    }

    /// Keeps the unconfirmed blocks, because a source has no stake without [`Self::bind_owner`].
    pub fn build_options(&self, sources: &[&PathBuf]) -> RecoveryOptions {
        RecoveryOptions {
            genesis_file: self.directory.get_genesis_path(),
            source_paths: sources.iter().copied().cloned().collect(),
            output_directory: self.create_path(),
            unconfirmed_blocks: Some(UnconfirmedBlocks::Keep),
            ..RecoveryOptions::default()
        }
    }

    /// Permits `--unconfirmed-blocks` only if `chain` has entries above its last confirmation.
    pub fn build_minimal_options(&self, sources: &[&PathBuf], chain: &[TestBlock]) -> RecoveryOptions {
        let mut unconfirmed = chain.iter().rev().take_while(|block| block.confirmation.is_none());
        let needs_decision = unconfirmed.any(|block| block.proposal.block.get_entry_count() > 0);
        let unconfirmed_blocks = needs_decision.then_some(UnconfirmedBlocks::Keep);
        RecoveryOptions { unconfirmed_blocks, ..self.build_options(sources) }
    }

    /// Checks that `sources` need no further option, and give a successor of `chain` with a complete archive.
    #[track_caller]
    pub fn assert_recovers(&self, sources: &[&PathBuf], chain: &[TestBlock]) {
        assert_eq!(assert_tip(&self.build_minimal_options(sources, chain), chain).missing_heights, []);
    }

    /// Checks that `sources` are refused with `expected`, and give a successor of `chain` with `--accept-height`.
    #[track_caller]
    pub fn assert_loses(&self, sources: &[&PathBuf], chain: &[TestBlock], expected: &str) -> RecoveryReport {
        let (options, height) = (self.build_minimal_options(sources, chain), chain.len() as u64);
        assert_refused(run_recovery(&options), expected);
        assert_refused(
            run_recovery(&RecoveryOptions { accepted_height: Some(height + 1), ..options.clone() }),
            &format!("expected {height}"),
        );
        assert_tip(&RecoveryOptions { accepted_height: Some(height), ..options }, chain)
    }
}

pub fn build_retirement_options(successor: &Path) -> RetirementOptions {
    RetirementOptions { successor_directory: successor.to_owned(), ..RetirementOptions::default() }
}

/// Also checks that no source changes, and that a refusal writes nothing.
pub fn run_recovery(options: &RecoveryOptions) -> anyhow::Result<RecoveryReport> {
    let read_sources = || Vec::from_iter(options.source_paths.iter().map(|path| read_files(path)));
    let (expected, result) = (read_sources(), write_successor(options, &|_| ()));
    assert!(read_sources() == expected, "a source has changed");
    assert_eq!(options.output_directory.exists(), result.is_ok());
    result
}

#[track_caller]
pub fn assert_tip(options: &RecoveryOptions, chain: &[TestBlock]) -> RecoveryReport {
    let report = run_recovery(options).unwrap();
    assert_eq!(report.predecessor.height, chain.len() as u64);
    assert!(
        chain.last().is_none_or(|tip| tip.executed.result.compute_hash() == report.predecessor.result_hash)
    );
    report
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: anyhow::Result<T>, expected: &str) {
    let message = format!("{:#}", result.unwrap_err());
    assert!(message.contains(expected), "{message}, expected {expected:?}");
}

pub fn read_files(path: &Path) -> BTreeMap<PathBuf, Vec<u8>> {
    match path.read_dir() {
        Ok(entries) => entries.flat_map(|entry| read_files(&entry.unwrap().path())).collect(),
        Err(_) => BTreeMap::from([(path.to_owned(), std::fs::read(path).unwrap())]),
    }
}

/// Returns the first file under `path` whose name ends with `suffix`.
pub fn find_file(path: &Path, suffix: &str) -> PathBuf {
    let has_suffix =
        |(path, bytes): &(PathBuf, Vec<u8>)| path.to_str().unwrap().ends_with(suffix) && !bytes.is_empty();
    read_files(path).into_iter().find(has_suffix).unwrap().0
}

pub fn edit_file(path: &Path, edit_bytes: impl FnOnce(&mut Vec<u8>)) {
    let mut bytes = std::fs::read(path).unwrap();
    edit_bytes(&mut bytes);
    std::fs::write(path, bytes).unwrap();
}
