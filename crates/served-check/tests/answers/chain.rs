//! A one-validator chain of random blocks, with both executors and the real store and server. It has no consensus.

use std::io::{self, Write};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::thread::JoinHandle;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use mesa_api::NodeStatus;
use mesa_auditor::Auditor;
use mesa_crypto::{Committee, ValidatorKeys};
use mesa_differential::{Chain, Generator, Profile, Signing};
use mesa_executor::{Executor, PreparedBlock, Strategy};
use mesa_rpc::{Admission, InternalSession, Node, PendingStatus, Refusal, RpcConfig, RpcServer, Unavailable};
use mesa_served_check::{Checker, Connection, Feed, Reference};
use mesa_storage::{BlockLog, ChainStore, DataDirectory, Snapshot, SnapshotHeader, StoreConfig, StoreHooks};
use mesa_types::state::{AccountProof, ProofQuery, StateTables};
use mesa_types::*;
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::{Handle, Runtime};

const ROOT_DEPTH: u64 = 6;
/// The time between a block's execution and its confirmation.
const BLOCK_INTERVAL: Duration = Duration::from_millis(4);
const PROFILE: Profile = Profile {
    wallet_count: 8,
    max_entry_count: 0,
    error_rate: 3,
    block_cost_limit: u64::MAX,
    signing: Signing::Simulated,
};

/// Changes a block between the guard and the store.
pub type StoreFault = fn(&mut ExecutedBlock);
/// Receives the last request, and may replace a message on its way to the checker.
pub type MessageFilter = Box<dyn FnMut(&serde_json::Value, Bytes) -> Bytes + Send>;

struct TestNode {
    chain_id: ChainId,
    store: Arc<ChainStore>,
    executor: Mutex<Executor>,
    tables: StateTables,
    barrier_count: Arc<AtomicU64>,
}

struct Producer {
    node: Arc<TestNode>,
    chain: Chain,
    auditor: Auditor,
    genesis: Genesis,
    server: RpcServer,
    feed: Arc<Feed>,
    random: StdRng,
    fault: StoreFault,
}

pub struct TestChain {
    pub feed: Arc<Feed>,
    /// Whether the reference has refused an answer.
    pub has_refused: Arc<AtomicBool>,
    /// The read barriers that new checkers observe.
    pub barrier_count: Arc<AtomicU64>,
    server: RpcServer,
    genesis_json: Vec<u8>,
    genesis_snapshot: std::fs::File,
    runtime: Runtime,
    is_stopping: Arc<AtomicBool>,
    producer: Option<JoinHandle<()>>,
    _directory: tempfile::TempDir,
}

fn derive_keys() -> ValidatorKeys {
    ValidatorKeys::from_seed([1; 32])
}

impl TestChain {
    pub fn start(configure: fn(&mut StateTables), fault: StoreFault) -> Self {
        let mut chain = Chain::new(PROFILE.wallet_count, configure);
        chain.rules_version = RuleSet::MAX_VERSION;
        chain.rules_version = RuleSet::MAX_VERSION;
        let genesis = Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: "test".into(),
            state_hash: chain.result.state_hash,
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: 4,
            window_timeout_ms: 100,
            epoch_length_windows: 100,
            max_block_bytes: 4 << 20,
            validators: vec![derive_keys().to_validator_info(1, SignatureScheme::Ed25519)],
        };
        chain.genesis = mesa_types::GenesisValidators::new(&genesis);
        let (chain_id, temporary_directory) = (genesis.compute_chain_id(), tempfile::tempdir().unwrap());
        chain.result = genesis.compute_result();
        let mut snapshot_bytes = chain.encode_snapshot();
        snapshot_bytes[12..44].copy_from_slice(&chain_id.0);
        let mut genesis_snapshot = tempfile::tempfile().unwrap();
        genesis_snapshot.write_all(&snapshot_bytes).unwrap();
        let directory = DataDirectory::open(temporary_directory.path(), chain_id).unwrap();
        let (log, _) = BlockLog::open(&directory, 0).unwrap();
        let snapshot =
            Snapshot { header: SnapshotHeader::from_genesis(&genesis), tables: chain.tables.clone() };
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        let store =
            ChainStore::open(&directory, log.get_reader(), snapshot, None, StoreConfig::default(), hooks)
                .unwrap();
        let executor = Executor::new(
            mesa_ledger::State::new(&chain.tables, chain.genesis.clone()).unwrap(),
            chain.result,
        )
        .into();
        let barrier_count = Arc::<AtomicU64>::default();
        let node = Arc::new(TestNode {
            chain_id,
            store: store.clone(),
            executor,
            tables: chain.tables.clone(),
            barrier_count: barrier_count.clone(),
        });
        let config = RpcConfig { stall_timeout: Duration::from_secs(600), ..RpcConfig::default() };
        let (genesis_json, mut auditor) =
            (serde_json::to_vec(&genesis).unwrap(), Auditor::load_snapshot(&snapshot_bytes[..]).unwrap());
        auditor.set_genesis(&mesa_auditor::GenesisValidators::parse_json(&genesis_json).unwrap());
        let (has_refused, is_stopping) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicBool::new(false)));
        let flag = has_refused.clone();
        let source = Box::new(mesa_rpc::StoreRecords(store.clone()));
        let reference =
            Reference::new(&auditor, source, Box::new(move |_| flag.store(true, Ordering::Relaxed)));
        let feed = Feed::from_reference(reference.clone(), true);
        let server = RpcServer::new(config, genesis.clone(), store, node.clone(), reference, None);
        let random = StdRng::seed_from_u64(1);
        let mut producer = Producer {
            node,
            chain,
            auditor,
            genesis,
            server: server.clone(),
            feed: feed.clone(),
            random,
            fault,
        };
        let stop_flag = is_stopping.clone();
        let producer = std::thread::spawn(move || {
            while !stop_flag.load(Ordering::Relaxed) {
                producer.append_block();
            }
        });
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        Self {
            feed,
            has_refused,
            barrier_count,
            server,
            genesis_json,
            genesis_snapshot,
            runtime,
            is_stopping,
            producer: Some(producer),
            _directory: temporary_directory,
        }
    }

    pub fn create_checker(&self, filter: MessageFilter) -> Checker {
        let session = self.runtime.block_on(async { self.server.open_internal_session() });
        let connection = TestConnection {
            server: self.server.clone(),
            session,
            runtime: self.runtime.handle().clone(),
            request: Default::default(),
            filter,
            barrier_count: self.barrier_count.clone(),
        };
        let mut checker = Checker::new(self.feed.clone(), &self.genesis_json, Box::new(connection)).unwrap();
        checker.set_genesis_snapshot(self.genesis_snapshot.try_clone().unwrap());
        checker
    }
}

impl Drop for TestChain {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        self.producer.take().unwrap().join().unwrap();
    }
}

impl Producer {
    /// Runs a random child of the tip on both executors.
    fn execute_block(&mut self) -> ExecutedBlock {
        self.chain.time_ms = 1000 * (self.chain.height + 1);
        self.chain.time_ms = 1000 * (self.chain.height + 1);
        let entry_count = self.random.random_range(0..12);
        let entries = Generator::new(&mut self.random, PROFILE, &self.chain).generate_entries(entry_count);
        let draft = self.chain.build_block(&entries);
        let header = *draft.get_header();
        let block = Block::new(&self.node.chain_id, header, draft.get_payload().clone()).unwrap();
        let checker = self.auditor.get_checker();
        let checked = checker.check_block_with_verdicts(
            &header.encode(),
            block.get_payload(),
            &vec![true; entry_count],
        );
        let result = Arc::new(self.auditor.execute_block(&checked.unwrap()).unwrap());
        self.feed.observe_block(&self.auditor, &header.encode(), block.get_payload().clone(), result);
        let accept_all = |checks: &[_]| vec![true; checks.len()];
        let prepared = PreparedBlock::with_verifier(&self.node.chain_id, block, Strategy::Serial, accept_all);
        self.node.executor.lock().execute_block(&prepared, true).0
    }

    /// Confirms a block. Every fifth one replaces a sibling that was executed first.
    fn append_block(&mut self) {
        if self.chain.height % 5 == 4 {
            self.execute_block();
            std::thread::sleep(BLOCK_INTERVAL);
            self.auditor.rollback_to(&self.chain.result.block_id.0).unwrap();
            self.node.executor.lock().roll_back_to(self.chain.result.block_id);
        }
        let mut executed = self.execute_block();
        std::thread::sleep(BLOCK_INTERVAL);
        self.chain.advance_chain(&executed);
        let (store, result) = (&self.node.store, executed.result);
        self.feed.confirm_block(result.block_id.0, self.chain.height, result.compute_hash().0);
        (self.fault)(&mut executed);
        let executed = Arc::new(executed);
        store.confirm_block(executed.clone()).unwrap();
        let root = store.get_recent_block(self.chain.height.saturating_sub(ROOT_DEPTH));
        let root = root.map_or(self.genesis.compute_result(), |block| block.result);
        let vote = Vote {
            slot: self.chain.slot,
            block_id: result.block_id,
            result_hash: result.compute_hash(),
            root_id: root.block_id,
            root_result_hash: root.compute_hash(),
        };
        let share = derive_keys().sign_share(
            self.genesis.scheme,
            SigningDomain::Vote,
            &vote.compute_digest(&self.node.chain_id),
        );
        let signature =
            Committee::new(&self.genesis).unwrap().aggregate_shares(&[(ValidatorId(0), share)]).unwrap();
        store.record_confirmation(&Confirmation { vote, signature });
        self.server.notify_confirmed(executed);
        self.feed.finalize_block(&root.block_id.0);
        store.finalize_block(&root.block_id).unwrap();
        self.server.notify_finalized();
        self.auditor.finalize_block(&root.block_id.0).unwrap();
        self.node.executor.lock().finalize_block(root.block_id);
    }
}

impl Node for TestNode {
    fn submit(
        &self,
        transactions: &[Bytes],
        _: &dyn Fn(),
        _: &dyn Fn(usize) -> bool,
    ) -> Vec<Result<Admission, Refusal>> {
        vec![Err(Refusal::ReadOnly); transactions.len()]
    }

    fn find_pending(&self, _: &TransactionId) -> Option<PendingStatus> {
        None
    }

    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        self.barrier_count.fetch_add(1, Ordering::Relaxed);
        Box::pin(async { Ok(()) })
    }

    fn prove_account(&self, query: ProofQuery) -> BoxFuture<'_, Result<Option<AccountProof>, Unavailable>> {
        let executor = self.executor.lock();
        let proof = executor.as_state().prove_account(query, *executor.get_tip());
        Box::pin(async { Ok(proof) })
    }

    fn read_genesis_balance(&self, account: AccountId) -> mesa_storage::Result<Option<u64>> {
        Ok(self.tables.accounts.get(account.to_index()).map(|account| account.balance))
    }

    fn check_readable(&self) -> Result<(), Unavailable> {
        Ok(())
    }

    fn get_status(&self) -> NodeStatus {
        NodeStatus::default()
    }
}

struct TestConnection {
    server: RpcServer,
    session: InternalSession,
    runtime: Handle,
    request: serde_json::Value,
    filter: MessageFilter,
    barrier_count: Arc<AtomicU64>,
}

impl Connection for TestConnection {
    fn send_text(&mut self, text: String) -> io::Result<()> {
        self.request = serde_json::from_str(&text)?;
        assert!(self.runtime.block_on(self.session.send_message(text.into())));
        Ok(())
    }

    fn count_contradictions(&self) -> u64 {
        self.server.get_statistics().contradiction_count
    }

    fn count_read_barriers(&self) -> Option<u64> {
        Some(self.barrier_count.load(Ordering::Relaxed))
    }

    fn receive_text(&mut self, timeout: Duration) -> io::Result<Option<Bytes>> {
        let message = self
            .runtime
            .block_on(async { tokio::time::timeout(timeout, self.session.receive_message()).await });
        Ok(message.ok().map(|text| (self.filter)(&self.request, text.unwrap())))
    }
}
