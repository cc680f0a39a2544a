//! A one-validator chain with both executors and the real store, and no consensus. It verifies no signature.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures_util::future::BoxFuture;
use mesa_api::NodeStatus;
use mesa_auditor::Auditor;
use mesa_auditor::segments::StateUpdate;
use mesa_crypto::{Committee, SigningKey, ValidatorKeys};
use mesa_executor::{Executor, MaskedStates, PreparedBlock, Strategy};
use mesa_rpc::{Admission, Node, PendingStatus, Refusal, RpcConfig, RpcServer, Unavailable};
use mesa_served_check::{Feed, Mismatch, Reference};
use mesa_storage::segments::{Manifest, Page};
use mesa_storage::{
    BlockLog, ChainStore, DataDirectory, ReadLevel, Snapshot, SnapshotHeader, StateAuditor, StoreConfig,
    StoreHooks,
};
use mesa_types::masked_state::MaskedState;
use mesa_types::state::{
    Account, AccountProof, Asset, Global, Market, MarketTables, ProofQuery, Seat, StateTables, Wallet,
};
use mesa_types::*;
use parking_lot::Mutex;

/// The number of blocks from the finalized block to the confirmed one.
pub const ROOT_DEPTH: u64 = 3;
pub const INITIAL_BALANCE: u64 = 1_000_000_000;
/// The only signature that the node refuses.
pub const INVALID_SIGNATURE: Signature = Signature([0; 64]);
const SEAT_COUNT: u32 = 4;

/// Runs inside `Node::submit`, after admission.
pub type SubmitHook = Arc<dyn Fn(&TestChain, &[Bytes]) + Send + Sync>;

/// What a test changes about the node's behavior.
#[derive(Default)]
pub struct Controls {
    pub submit_hook: Option<SubmitHook>,
    /// Runs where a real node checks the signatures.
    pub check_hook: Option<SubmitHook>,
    pub is_congested: bool,
    pub backlogged_transactions: Vec<Bytes>,
    pub urgent_transactions: Vec<Bytes>,
    /// Runs on the read thread that answers `getGenesisBalance`.
    pub read_hook: Option<Arc<dyn Fn() + Send + Sync>>,
    pub refusal: Option<Refusal>,
    /// Whether admission checks the sender's signature and key, in the order of a real node.
    pub checks_keys: bool,
    /// Receives one sender per read barrier, which resolves when the test uses it. Without this, barriers resolve at once.
    pub barriers: Option<tokio::sync::mpsc::UnboundedSender<tokio::sync::oneshot::Sender<()>>>,
    /// The next account proof is made on a block with these entries, which is then abandoned.
    pub abandoned_entries: Option<Vec<Bytes>>,
    /// The next mempool lookup first confirms a block with these entries.
    pub entries_during_lookup: Option<Vec<Bytes>>,
    pub unavailable: Option<Unavailable>,
    /// A block with these entries is confirmed before the next account proof.
    pub entries_before_proof: Option<Vec<Bytes>>,
    /// With this, account proofs never resolve, and each holds a clone of it.
    pub stalled_proofs: Option<Arc<()>>,
    /// Changes each block between the executors and the store.
    pub store_fault: Option<fn(&mut ExecutedBlock)>,
    /// Replaces `ROOT_DEPTH`.
    pub root_depth: Option<u64>,
    /// That of the next blocks. The default is 1.
    pub rules_version: Option<u8>,
    /// What is added to the timestamps of the next blocks.
    pub clock_offset_ms: u64,
    /// What the node reports as every wallet's nonce in the genesis.
    pub genesis_nonce: u64,
}

/// The auditor's updates by height, from which the store writes its snapshots.
#[derive(Default)]
struct AuditedUpdates(Mutex<BTreeMap<u64, StateUpdate>>);

impl StateAuditor for AuditedUpdates {
    fn take_update(&self, height: u64, _: &BlockResult) -> Option<StateUpdate> {
        self.0.lock().remove(&height)
    }

    fn export_page(&self, _: Page, _: &mut [u8]) -> u64 {
        unreachable!("no test corrupts a segment")
    }
}

pub struct TestChain {
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub store: Arc<ChainStore>,
    pub controls: Mutex<Controls>,
    pub pending: Mutex<BTreeMap<(WalletId, u64), (Admission, Bytes)>>,
    pub servers: Mutex<Vec<RpcServer>>,
    pub reference: Arc<Reference>,
    /// The answers that were refused. A test that expects some takes them.
    pub mismatches: Arc<Mutex<Vec<Mismatch>>>,
    executor: Mutex<Executor>,
    masked_states: Arc<MaskedStates>,
    pub auditor: Mutex<Auditor>,
    /// `None` if the store prunes nothing, and so needs no snapshot.
    updates: Option<Arc<AuditedUpdates>>,
    pub feed: Arc<Feed>,
    genesis_account_count: u32,
    committee: Committee,
    _directory: tempfile::TempDir,
}

pub fn derive_key(wallet: u32) -> SigningKey {
    SigningKey::from_seed(Hash::digest(&[&wallet.to_le_bytes()]).0)
}

/// Wallet `w` owns the accounts `2 * w` and `2 * w + 1`, in assets 0 and 1. The first four have seats in market 0.
fn build_tables(wallet_count: u32) -> StateTables {
    let global =
        Global { operator: WalletId(0), treasury: AccountId(0), min_fee: 1, block_cost_limit: u64::MAX };
    let asset = Asset {
        supply: u64::from(wallet_count + SEAT_COUNT) * INITIAL_BALANCE,
        symbol: [b'A'; 16],
        ..Asset::default()
    };
    let build_seat = |index| Seat {
        wallet: WalletId(index),
        base_free: INITIAL_BALANCE,
        quote_free: INITIAL_BALANCE,
        ..Seat::default()
    };
    let market = Market {
        base_asset: AssetId(1),
        quote_asset: AssetId(0),
        tick_size: 1,
        lot_size: 1,
        ..Market::default()
    };
    let markets =
        vec![MarketTables { market, seats: (0..SEAT_COUNT).map(build_seat).collect(), orders: Vec::new() }];
    let mut tables = StateTables { global, assets: vec![asset; 2], markets, ..StateTables::default() };
    for index in 0..wallet_count {
        tables.accounts.push(Account::new(WalletId(index), AssetId(0), INITIAL_BALANCE, AccountId::NONE));
        tables.accounts.push(Account::new(
            WalletId(index),
            AssetId(1),
            INITIAL_BALANCE,
            AccountId(2 * index),
        ));
        tables.wallets.push(Wallet {
            key: derive_key(index).get_public_key(),
            last_account: AccountId(2 * index + 1),
            ..Wallet::default()
        });
    }
    tables
}

fn derive_validator_keys() -> ValidatorKeys {
    ValidatorKeys::from_seed([1; 32])
}

impl TestChain {
    pub fn new(name: &str, wallet_count: u32) -> Arc<Self> {
        Self::with_first_nonce(name, wallet_count, 0)
    }

    /// No history exists for the nonces below `first_nonce`, as if the index had lost them.
    pub fn with_first_nonce(name: &str, wallet_count: u32, first_nonce: u64) -> Arc<Self> {
        Self::with_load_fault(name, wallet_count, first_nonce, |_| {})
    }

    /// `load_fault` changes the tables that the store starts from.
    pub fn with_load_fault(
        name: &str,
        wallet_count: u32,
        first_nonce: u64,
        load_fault: fn(&mut StateTables),
    ) -> Arc<Self> {
        Self::with_store_config(name, wallet_count, first_nonce, load_fault, StoreConfig::default())
    }

    pub fn with_store_config(
        name: &str,
        wallet_count: u32,
        first_nonce: u64,
        load_fault: fn(&mut StateTables),
        store_config: StoreConfig,
    ) -> Arc<Self> {
        Self::with_stakes(name, wallet_count, first_nonce, load_fault, store_config, &[1])
    }

    /// The first of the `stakes` must be a quorum.
    pub fn with_stakes(
        name: &str,
        wallet_count: u32,
        first_nonce: u64,
        load_fault: fn(&mut StateTables),
        store_config: StoreConfig,
        stakes: &[u64],
    ) -> Arc<Self> {
        let mut tables = build_tables(wallet_count);
        tables.wallets.iter_mut().for_each(|wallet| wallet.nonce = first_nonce);
        Self::from_tables(name, tables, None, load_fault, store_config, stakes)
    }

    /// Returns a chain that continues this one's genesis, as after a recovery that lost every block.
    pub fn create_successor(&self) -> Arc<Self> {
        let (chain_id, result, wallet_count) =
            (self.chain_id, self.genesis.compute_result(), self.genesis_account_count / 2);
        let predecessor = predecessor::Predecessor {
            chain_id,
            height: 0,
            slot: Slot::GENESIS,
            block_id: result.block_id,
            result_hash: result.compute_hash(),
            block_time_ms: 0,
            inherited_wallets: vec![predecessor::InheritedWallets {
                chain_prefix: chain_id.into(),
                wallet_count,
            }],
            retirement_quorums: Vec::new(),
            destroyed_keys: Vec::new(),
        };
        Self::from_tables(
            "successor",
            build_tables(wallet_count),
            Some(predecessor),
            |_| {},
            StoreConfig::default(),
            &[1],
        )
    }

    fn from_tables(
        name: &str,
        tables: StateTables,
        predecessor: Option<predecessor::Predecessor>,
        load_fault: fn(&mut StateTables),
        store_config: StoreConfig,
        stakes: &[u64],
    ) -> Arc<Self> {
        let build_validator = |(seed, stake): (u8, &u64)| {
            ValidatorKeys::from_seed([seed; 32]).to_validator_info(*stake, SignatureScheme::Ed25519)
        };
        let genesis_account_count = tables.accounts.len() as u32;
        let genesis = Genesis {
            version: 1 + u32::from(predecessor.is_some()),
            rules_version: predecessor.is_some().then_some(4),
            predecessor,
            name: name.into(),
            state_hash: mesa_ledger::compute_state_hash(&tables),
            scheme: SignatureScheme::Ed25519,
            slot_duration_ms: 1,
            window_timeout_ms: 100,
            epoch_length_windows: 100,
            max_block_bytes: 4 << 20,
            validators: (1..).zip(stakes).map(build_validator).collect(),
        };
        let (chain_id, temporary_directory) = (genesis.compute_chain_id(), tempfile::tempdir().unwrap());
        let state = mesa_ledger::State::new(&tables, mesa_types::GenesisValidators::new(&genesis));
        let executor = Executor::new(state.unwrap(), genesis.compute_result());
        let directory = DataDirectory::open(temporary_directory.path(), chain_id).unwrap();
        let (log, _) = BlockLog::open(&directory, 0).unwrap();
        let mut snapshot = Snapshot { header: SnapshotHeader::from_genesis(&genesis), tables };
        let snapshot_path = temporary_directory.path().join("genesis.snapshot");
        snapshot.write(&snapshot_path).unwrap();
        load_fault(&mut snapshot.tables);
        let auditor = Auditor::load_snapshot_file(&snapshot_path).unwrap();
        let mismatches = Arc::<Mutex<Vec<_>>>::default();
        let reported = mismatches.clone();
        let updates = store_config.history_retention_blocks.map(|_| Arc::<AuditedUpdates>::default());
        if updates.is_some() {
            directory.import_snapshot(&snapshot_path, None, Manifest::verify).unwrap();
        }
        let store_config = StoreConfig {
            block_time_rule: mesa_storage::BlockTimeRule::new(&genesis),
            auditor: updates.clone().map(|updates| updates as _),
            ..store_config
        };
        let hooks = StoreHooks { verify_snapshot: Box::new(|_| Ok(())), handle_event: Box::new(drop) };
        let store =
            ChainStore::open(&directory, log.get_reader(), snapshot, None, store_config, hooks).unwrap();
        let source = Box::new(mesa_rpc::StoreRecords(store.clone()));
        let reference =
            Reference::new(&auditor, source, Box::new(move |mismatch| reported.lock().push(mismatch)));
        Arc::new(Self {
            store,
            committee: Committee::new(&genesis).unwrap(),
            genesis,
            chain_id,
            controls: Mutex::default(),
            pending: Mutex::default(),
            servers: Mutex::default(),
            masked_states: executor.get_masked_states(),
            executor: executor.into(),
            auditor: auditor.into(),
            updates,
            feed: Feed::from_reference(reference.clone(), false),
            reference,
            mismatches,
            genesis_account_count,
            _directory: temporary_directory,
        })
    }

    /// Serves the chain on a free port, on a runtime of its own whose threads are named `rpc`.
    pub fn start_server(self: &Arc<Self>, config: RpcConfig) -> TestServer {
        self.start_tls_server(config, None)
    }

    pub fn start_tls_server(
        self: &Arc<Self>,
        config: RpcConfig,
        tls: Option<Arc<mesa_rpc::ServerTls>>,
    ) -> TestServer {
        let server = RpcServer::new(
            config,
            self.genesis.clone(),
            self.store.clone(),
            self.clone(),
            self.reference.clone(),
            None,
        );
        tls.into_iter().for_each(|tls| server.set_tls(tls));
        self.servers.lock().push(server.clone());
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap().to_string();
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(2)
            .thread_name("rpc")
            .enable_all()
            .build()
            .unwrap();
        runtime.spawn(async { server.serve_connections(listener.try_into().unwrap()).await });
        TestServer { address, runtime: Some(runtime) }
    }

    /// Executes a child of the confirmed block. Its slot is two above its parent's.
    fn execute_block(&self, executor: &mut Executor, entries: &[Bytes]) -> ExecutedBlock {
        let parent = self.store.get_position(ReadLevel::Confirmed);
        let mut builder = PayloadBuilder::default();
        entries.iter().for_each(|entry| builder.push(entry));
        let payload = builder.finish();
        let clock_offset_ms = self.controls.lock().clock_offset_ms;
        let header = BlockHeader {
            rules_version: self.controls.lock().rules_version.unwrap_or(1),
            slot: Slot(parent.slot.0 + 2),
            height: parent.height + 1,
            parent_id: parent.block_id,
            confirmed_id: parent.block_id,
            timestamp_ms: 1000 * (parent.height + 1) + clock_offset_ms,
            payload_hash: Hash::digest(&[&payload]),
        };
        let block = Block::new(&self.chain_id, header, payload).unwrap();
        let prepared = PreparedBlock::with_verifier(&self.chain_id, block, Strategy::Serial, |checks| {
            vec![true; checks.len()]
        });
        executor.execute_block(&prepared, true).0
    }

    /// Runs `block` on the auditor, and confirms it in the feed.
    fn audit_block(&self, block: &Block) {
        let (mut auditor, header, payload) = (self.auditor.lock(), block.get_header(), block.get_payload());
        let verdicts = vec![true; block.get_entry_count()];
        let checked = auditor.get_checker().check_block_with_verdicts(&header.encode(), payload, &verdicts);
        let result = Arc::new(auditor.execute_block(&checked.unwrap()).unwrap());
        if let Some(updates) = &self.updates {
            updates.0.lock().insert(header.height, result.get_state_update());
        }
        self.feed.observe_block(&auditor, &header.encode(), payload.clone(), result.clone());
        self.feed.confirm_block(result.block_id, header.height, result.result_hash);
        auditor.finalize_block(&result.block_id).unwrap();
    }

    /// Confirms a block of `entries` in the store, and finalizes its ancestor at `ROOT_DEPTH`, without telling the servers.
    pub fn store_block(&self, entries: &[Bytes]) -> Arc<ExecutedBlock> {
        let mut executor = self.executor.lock();
        let mut executed = self.execute_block(&mut executor, entries);
        self.audit_block(&executed.block);
        self.controls.lock().store_fault.inspect(|fault| fault(&mut executed));
        let executed = Arc::new(executed);
        self.store.confirm_block(executed.clone()).unwrap();
        executor.finalize_block(self.finalize_root(&executed));
        executed
    }

    /// Finalizes the root of the next block, which the store does not get.
    pub fn finalize_early(&self) {
        let executed = self.execute_block(&mut self.executor.lock(), &[]);
        self.finalize_root(&executed);
        self.servers.lock().iter().for_each(RpcServer::notify_finalized);
    }

    /// Records a confirmation of `executed` and finalizes its root in the store. Returns the root.
    fn finalize_root(&self, executed: &ExecutedBlock) -> mesa_types::BlockId {
        let header = executed.block.get_header();
        let root_depth = self.controls.lock().root_depth.unwrap_or(ROOT_DEPTH);
        let root = self.store.get_recent_block(header.height.saturating_sub(root_depth));
        let root = root.map_or(self.genesis.compute_result(), |block| block.result);
        let vote = Vote {
            slot: header.slot,
            block_id: executed.block.get_id(),
            result_hash: executed.result.compute_hash(),
            root_id: root.block_id,
            root_result_hash: root.compute_hash(),
        };
        let share = derive_validator_keys().sign_share(
            self.genesis.scheme,
            SigningDomain::Vote,
            &vote.compute_digest(&self.chain_id),
        );
        let signature = self.committee.aggregate_shares(&[(ValidatorId(0), share)]).unwrap();
        self.store.record_confirmation(&Confirmation { vote, signature });
        self.feed.finalize_block(&root.block_id.0);
        self.store.finalize_block(&root.block_id).unwrap();
        root.block_id
    }

    /// Gives each server a proof of the subtrees that it awaits, changed by `edit_proof`. The confirmation is that of
    /// the last of `descendants`, or else of `block`.
    pub fn notify_early_receipts(
        &self,
        ExecutedBlock { block, result, receipts, .. }: &ExecutedBlock,
        descendants: &[mesa_types::BlockResult],
        edit_proof: impl Fn(&mut mesa_types::ReceiptProof),
    ) {
        let roots = mesa_ledger::compute_subtree_roots(receipts);
        for server in self.servers.lock().iter() {
            let subtrees =
                mesa_ledger::select_subtrees(receipts, &roots, &server.find_awaited_subtrees(block));
            let mut proof =
                mesa_types::ReceiptProof { result: *result, descendants: descendants.into(), subtrees };
            edit_proof(&mut proof);
            server.notify_early_receipts(block, &proof, descendants.last().unwrap_or(result).compute_hash());
        }
    }

    pub fn notify_servers(&self, block: &Arc<ExecutedBlock>) {
        for server in self.servers.lock().iter() {
            server.notify_confirmed(block.clone());
            server.notify_finalized();
        }
    }

    /// Confirms a block of `entries` and returns its height.
    pub fn confirm_block(&self, entries: &[Bytes]) -> u64 {
        let block = self.store_block(entries);
        self.notify_servers(&block);
        block.block.get_header().height
    }

    /// Removes and returns the pending transactions that follow their wallets' nonces without a gap.
    pub fn take_ready_transactions(&self) -> Vec<Bytes> {
        let (mut pending, view) = (self.pending.lock(), self.store.read_state(ReadLevel::Confirmed));
        let (mut entries, mut next) = (Vec::new(), None);
        pending.retain(|&(wallet, nonce), (_, bytes)| {
            let expected = next
                .filter(|(previous, _)| *previous == wallet)
                .map_or(view.get_wallet(wallet).unwrap().nonce, |next| next.1);
            if nonce == expected {
                entries.push(bytes.clone());
                next = Some((wallet, nonce + 1));
            }
            nonce > expected
        });
        entries
    }
}

impl Node for TestChain {
    fn sign_height(&self, digest: &[u8; 32]) -> Option<mesa_types::Signature> {
        Some(derive_key(0).sign_digest(mesa_types::SigningDomain::Height, digest))
    }

    fn is_congested(&self) -> bool {
        self.controls.lock().is_congested
    }

    fn find_backlogged(&self, transactions: &[Bytes]) -> Vec<bool> {
        let controls = self.controls.lock();
        transactions.iter().map(|bytes| controls.backlogged_transactions.contains(bytes)).collect()
    }

    fn find_urgent(&self, transactions: &[Bytes]) -> Vec<bool> {
        let controls = self.controls.lock();
        transactions.iter().map(|bytes| controls.urgent_transactions.contains(bytes)).collect()
    }

    fn submit(
        &self,
        transactions: &[Bytes],
        wait_for_predecessors: &dyn Fn(),
        _refuses_gap: &dyn Fn(usize) -> bool,
    ) -> Vec<Result<Admission, Refusal>> {
        let check_hook = self.controls.lock().check_hook.clone();
        check_hook.inspect(|hook| hook(self, transactions));
        wait_for_predecessors();
        let (refusal, hook, checks_keys) = {
            let controls = self.controls.lock();
            (controls.refusal.clone(), controls.submit_hook.clone(), controls.checks_keys)
        };
        let (mut pending, view) = (self.pending.lock(), self.store.read_state(ReadLevel::Confirmed));
        let admit = |bytes: &Bytes| {
            refusal.clone().map_or(Ok(()), Err)?;
            let transaction = Transaction::decode(bytes)
                .map_err(|error| Refusal::Malformed { reason: error.to_string() })?;
            let admission =
                Admission { id: transaction.compute_id(&self.chain_id), summary: transaction.get_summary() };
            let Envelope { wallet, nonce, fee, .. } = transaction.body.envelope;
            let record = view.get_wallet(wallet).ok_or(Refusal::UnknownSigner { wallet })?;
            let (next_nonce, authorization) = (record.nonce, &transaction.authorizations[0]);
            let (public_key, signature) = (authorization.public_key, authorization.signature);
            let check = mesa_crypto::SignatureCheck {
                public_key,
                signature,
                domain: mesa_types::SigningDomain::Transaction,
                digest: admission.id.0,
            };
            if checks_keys && !mesa_crypto::verify_signature(&check) {
                return Err(Refusal::InvalidSignature);
            }
            if nonce < next_nonce {
                return Err(Refusal::NonceConsumed { nonce, next_nonce });
            }
            if checks_keys && public_key != record.key {
                return Err(Refusal::UnauthorizedKey { wallet, expected: record.key, actual: public_key });
            }
            if signature == INVALID_SIGNATURE {
                return Err(Refusal::InvalidSignature);
            }
            if fee == 0 {
                return Err(Refusal::FeeTooLow { fee, min_fee: 1 });
            }
            let pending_id = pending.entry((wallet, nonce)).or_insert((admission, bytes.clone())).0.id;
            if pending_id == admission.id {
                Ok(admission)
            } else {
                Err(Refusal::NonceConflict { nonce, pending_id })
            }
        };
        let results = transactions.iter().map(admit).collect();
        drop((view, pending));
        hook.inspect(|hook| hook(self, transactions));
        results
    }

    fn find_pending(&self, id: &TransactionId) -> Option<PendingStatus> {
        let entries = self.controls.lock().entries_during_lookup.take();
        entries.inspect(|entries| _ = self.confirm_block(entries));
        let pending = self.pending.lock();
        let (&(wallet, nonce), _) = pending.iter().find(|(_, (admission, _))| admission.id == *id)?;
        let next_nonce = self.store.read_state(ReadLevel::Confirmed).get_wallet(wallet)?.nonce;
        Some(PendingStatus {
            missing_nonce: (next_nonce..nonce).find(|earlier| !pending.contains_key(&(wallet, *earlier))),
        })
    }

    fn wait_for_read_barrier(&self) -> BoxFuture<'_, Result<(), Unavailable>> {
        let (sender, receiver) = tokio::sync::oneshot::channel();
        match &self.controls.lock().barriers {
            Some(barriers) => barriers.send(sender).unwrap(),
            None => sender.send(()).unwrap(),
        }
        Box::pin(async { receiver.await.map_err(|_| Unavailable::QuorumUnavailable) })
    }

    fn prove_account(&self, query: ProofQuery) -> BoxFuture<'_, Result<Option<AccountProof>, Unavailable>> {
        if let Some(counter) = self.controls.lock().stalled_proofs.clone() {
            return Box::pin(async move {
                let _counter = counter;
                std::future::pending().await
            });
        }
        let entries = self.controls.lock().entries_before_proof.take();
        entries.inspect(|entries| _ = self.confirm_block(entries));
        let mut executor = self.executor.lock();
        let confirmed_id = executor.get_tip().block_id;
        let abandoned_entries = self.controls.lock().abandoned_entries.take();
        if let Some(entries) = abandoned_entries {
            self.execute_block(&mut executor, &entries);
        }
        let proof = executor.as_state().prove_account(query, *executor.get_tip());
        executor.roll_back_to(confirmed_id);
        Box::pin(async { Ok(proof) })
    }

    fn find_masked_state(&self, state_hash: &mesa_types::Hash) -> Option<MaskedState> {
        self.masked_states.find_state(state_hash)
    }

    fn read_genesis_balance(&self, account: AccountId) -> mesa_storage::Result<Option<u64>> {
        let hook = self.controls.lock().read_hook.clone();
        hook.inspect(|hook| hook());
        Ok((account.0 < self.genesis_account_count).then_some(INITIAL_BALANCE))
    }

    fn read_genesis_nonce(&self, _: mesa_types::SequenceId) -> mesa_storage::Result<u64> {
        Ok(self.controls.lock().genesis_nonce)
    }

    fn check_readable(&self) -> Result<(), Unavailable> {
        self.controls.lock().unavailable.clone().map_or(Ok(()), Err)
    }

    fn get_status(&self) -> NodeStatus {
        NodeStatus { readiness: mesa_api::Readiness::Ready, ..NodeStatus::default() }
    }
}

/// Dropping it closes the listener and every connection.
pub struct TestServer {
    pub address: String,
    runtime: Option<tokio::runtime::Runtime>,
}

impl Drop for TestServer {
    fn drop(&mut self) {
        let runtime = self.runtime.take();
        // A runtime cannot be dropped inside another.
        std::thread::spawn(|| drop(runtime)).join().unwrap();
    }
}

impl TestChain {
    /// Stops the store's threads and breaks the reference cycle with the servers, which frees the directory.
    pub fn close_server(&self) {
        self.servers.lock().clear();
        self.store.close();
    }
}
