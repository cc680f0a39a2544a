//! A seeded chain of executed blocks with its expected states, and a store in a temporary directory.
//!
//! Storage does not execute or verify, so the receipts and deltas are random and the signatures are zero.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, LazyLock, OnceLock};
use std::time::{Duration, Instant};

use bytemuck::Pod;
use crossbeam_channel::Receiver;
use mesa_storage::segments::{ModelAuditor, ModelStates};
use mesa_storage::*;
use mesa_types::confirmation::SignatureData;
use mesa_types::receipt::BalanceChange;
use mesa_types::state::*;
use mesa_types::transaction::Authorization;
use mesa_types::*;

pub const CHAIN_ID: ChainId = ChainId([9; 32]);
pub const ACCOUNT_COUNT: u32 = 20;
/// The number of blocks between a confirmed block and its root.
pub const ROOT_DEPTH: u64 = 5;

/// A generator whose output never changes, because the committed fixtures depend on it.
struct Random(u64);

impl Random {
    fn draw_below(&mut self, bound: u32) -> u32 {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) as u32 % bound
    }

    /// Changes a few of `length` records and appends at most one.
    fn draw_delta<R: Pod>(
        &mut self,
        length: usize,
        mut build_record: impl FnMut(&mut Self, u32) -> R,
    ) -> TableDelta<R> {
        let mut records = BTreeMap::new();
        for _ in 0..self.draw_below(5) {
            let index = self.draw_below(length as u32 + 2).min(length as u32);
            records.insert(index, build_record(self, index));
        }
        TableDelta(records.into_iter().collect())
    }
}

pub fn compute_receipts_hash(receipts: &ReceiptList) -> Hash {
    merkle::compute_root(receipts.iter().map(|receipt| Hash::digest(&[receipt.as_bytes()])).collect())
}

pub struct ChainModel {
    /// `blocks[height - 1]`.
    blocks: Vec<Arc<ExecutedBlock>>,
    /// `states[height]`.
    pub states: Vec<StateTables>,
    audited_states: OnceLock<Arc<ModelStates>>,
}

impl ChainModel {
    pub fn new(block_count: u64, max_entry_count: u32) -> Self {
        Self::with_rules_version(1, block_count, max_entry_count)
    }

    pub fn with_rules_version(rules_version: u8, block_count: u64, max_entry_count: u32) -> Self {
        Self::with_genesis(StateTables::default(), rules_version, block_count, max_entry_count)
    }

    pub fn with_genesis(
        tables: StateTables,
        rules_version: u8,
        block_count: u64,
        max_entry_count: u32,
    ) -> Self {
        let mut model = Self { blocks: Vec::new(), states: vec![tables], audited_states: OnceLock::new() };
        let (mut random, mut nonce) = (Random(1), 0);
        for height in 1..=block_count {
            let (mut payload, mut receipts) = (PayloadBuilder::default(), ReceiptList::default());
            for _ in 0..random.draw_below(max_entry_count + 1) {
                nonce += 1;
                let (from, to) =
                    (AccountId(random.draw_below(3)), AccountId(random.draw_below(ACCOUNT_COUNT)));
                let (id, entry) = build_transfer(from, to, nonce);
                payload.push(&entry);
                let change = |account| BalanceChange { account, amount: 1, balance: nonce };
                let events =
                    [Event::Fee(change(from)), Event::Debit(change(from)), Event::Credit(change(to))];
                match random.draw_below(10) {
                    0 => receipts.push(id, Code::WrongNonce, 0, &[]),
                    1 => receipts.push(id, Code::InsufficientFunds, 0, &events[..1]),
                    _ => receipts.push(id, Code::Applied, 0, &events),
                }
            }
            let (parent, payload) = (model.get_result(height - 1), payload.finish());
            let header = BlockHeader {
                rules_version,
                slot: Slot(3 + 2 * height),
                height,
                parent_id: parent.block_id,
                confirmed_id: model.get_result(height.saturating_sub(2)).block_id,
                // The leader of height 50 has a wrong clock.
                timestamp_ms: if height == 50 { u64::MAX } else { 1000 + 20 * height },
                payload_hash: Hash::digest(&[&payload]),
            };
            let block = Block::new(&CHAIN_ID, header, payload).unwrap();
            let treasury = BalanceChange { account: AccountId(5), amount: 1, balance: height };
            receipts.push(TransactionId(block.get_id().0), Code::Applied, 0, &[Event::Credit(treasury)]);
            let mut state = model.states[height as usize - 1].clone();
            let delta = draw_state_delta(&mut random, &state, height);
            state.apply_delta(&delta);
            let result =
                BlockResult { parent_result_hash: parent.compute_hash(), block_id: block.get_id(), ..parent };
            model.blocks.push(Arc::new(ExecutedBlock { block, result, receipts, delta: Arc::new(delta) }));
            model.states.push(state);
        }
        model
    }

    /// Appends `block_count` blocks that change nothing.
    pub fn with_idle_blocks(mut self, block_count: u64) -> Self {
        for height in (self.blocks.len() as u64 + 1..).take(block_count as usize) {
            let parent = self.get_result(height - 1);
            let header = BlockHeader {
                slot: Slot(3 + 2 * height),
                height,
                parent_id: parent.block_id,
                confirmed_id: self.get_result(height - 1 - height % 3).block_id,
                timestamp_ms: 1000 + 20 * height,
                ..*self.get_block(height - 1).block.get_header()
            };
            let block = Block::from_payload(&CHAIN_ID, header, Default::default()).unwrap();
            let (block_id, mut receipts) = (block.get_id(), ReceiptList::default());
            receipts.push(TransactionId(block_id.0), Code::Applied, 0, &[]);
            let leaf = Hash::digest(&[receipts.as_bytes()]);
            let receipts_hash = merkle::MerklePath::from_leaves(vec![leaf], 0).compute_root(0, leaf);
            let result =
                BlockResult { parent_result_hash: parent.compute_hash(), block_id, receipts_hash, ..parent };
            self.blocks.push(Arc::new(ExecutedBlock { block, result, receipts, delta: Arc::default() }));
            self.states.push(self.states[height as usize - 1].clone());
        }
        self
    }

    /// Gives each result the hash of its receipts.
    pub fn with_receipts_hashes(mut self) -> Self {
        for index in 0..self.blocks.len() {
            let (parent_result_hash, executed) =
                (self.get_result(index as u64).compute_hash(), &self.blocks[index]);
            let receipts_hash = compute_receipts_hash(&executed.receipts);
            let result = BlockResult { parent_result_hash, receipts_hash, ..executed.result };
            self.blocks[index] = Arc::new(ExecutedBlock { result, ..(**executed).clone() });
        }
        self
    }

    /// Replaces the events of the block receipt at `height`. No result changes.
    pub fn with_block_events(mut self, height: u64, events: &[Event]) -> Self {
        let (executed, mut receipts) = (self.get_block(height), ReceiptList::default());
        for receipt in executed.receipts.iter().take(executed.block.get_entry_count()) {
            receipts.push(receipt.get_id(), receipt.get_code(), 0, &Vec::from_iter(receipt.iter_events()));
        }
        receipts.push(TransactionId(executed.block.get_id().0), Code::Applied, 0, events);
        self.blocks[height as usize - 1] = Arc::new(ExecutedBlock { receipts, ..(**executed).clone() });
        self
    }

    pub fn get_block(&self, height: u64) -> &Arc<ExecutedBlock> {
        &self.blocks[height as usize - 1]
    }

    fn get_result(&self, height: u64) -> BlockResult {
        let (zero, block_id) = (Hash::ZERO, BlockId(CHAIN_ID.0));
        let genesis =
            BlockResult { parent_result_hash: zero, block_id, state_hash: zero, receipts_hash: zero };
        if height == 0 { genesis } else { self.get_block(height).result }
    }

    /// Every third block lacks a confirmation of its own.
    pub fn build_confirmation(&self, height: u64) -> Option<Confirmation> {
        let (result, root) = (self.get_result(height), self.get_result(height.saturating_sub(ROOT_DEPTH)));
        let vote = Vote {
            slot: Slot(3 + 2 * height),
            block_id: result.block_id,
            result_hash: result.compute_hash(),
            root_id: root.block_id,
            root_result_hash: root.compute_hash(),
        };
        let signature = QuorumSignature { signers: SignerSet::new(1), data: SignatureData::Ed25519(vec![]) };
        (!height.is_multiple_of(3)).then_some(Confirmation { vote, signature })
    }

    pub fn build_stored_block(&self, height: u64) -> StoredBlock {
        let ExecutedBlock { block, result, receipts, .. } = (**self.get_block(height)).clone();
        StoredBlock { block, result, receipts, confirmation: self.build_confirmation(height) }
    }

    pub fn build_proposal(&self, height: u64) -> bytes::Bytes {
        [b"prefix".as_slice(), self.get_block(height).block.get_payload()].concat().into()
    }

    pub fn build_snapshot(&self, height: u64) -> Snapshot {
        let header = SnapshotHeader::new(CHAIN_ID, Slot(3 + 2 * height), height, &self.get_result(height));
        Snapshot { header, tables: self.states[height as usize].clone() }
    }

    pub fn build_auditor(&self, height: u64) -> ModelAuditor {
        ModelAuditor::new(
            self.audited_states.get_or_init(|| ModelStates::new(self.states.clone())).clone(),
            height,
        )
    }

    /// Reads a snapshot, and compares it with the model as the auditor compares it with its hash.
    pub fn read_verified_snapshot(&self, path: &Path) -> Result<Snapshot> {
        let snapshot = Snapshot::read(path)?;
        let height = snapshot.header.height;
        match height < self.states.len() as u64 && snapshot == self.build_snapshot(height) {
            true => Ok(snapshot),
            false => Err(StorageError::Corrupt { path: path.into(), reason: "the state differs".into() }),
        }
    }

    /// Loads the newest snapshot or the genesis as a node does, and gives `config` the auditor of that state.
    pub fn load_state(
        &self,
        directory: &DataDirectory,
        config: &mut StoreConfig,
    ) -> Result<(Snapshot, Option<SnapshotSidecar>)> {
        let read_snapshot = |path: &Path| self.read_verified_snapshot(path);
        let (snapshot, sidecar) =
            match directory.load_newest_snapshot(u64::MAX, ModelAuditor::accept_manifest, read_snapshot)? {
                Some((snapshot, stored)) => (snapshot, Some(stored.sidecar)),
                None => {
                    if read_snapshot(&directory.get_segments().get_manifest_path(0)).is_err() {
                        ModelAuditor::import_snapshot(directory, &self.build_snapshot(0), None)?;
                    }
                    (self.build_snapshot(0), None)
                }
            };
        config.auditor.get_or_insert_with(|| Arc::new(self.build_auditor(snapshot.header.height)));
        Ok((snapshot, sidecar))
    }
}

fn build_transfer(from: AccountId, to: AccountId, nonce: u64) -> (TransactionId, Vec<u8>) {
    let envelope =
        Envelope { wallet: WalletId(from.0), nonce, expiry: Slot(0).into(), fee: 1, fee_account: from };
    let reference = Reference::try_from_iter(format!("invoice {}", nonce % 7).bytes()).unwrap();
    let instruction = Instruction::Transfer { leg: Leg { from, to, amount: 1 }, reference };
    TransactionBody::new(envelope, ShortList::default(), instruction).encode_signed(&CHAIN_ID, |_, _| {
        Authorization { public_key: PublicKey([1; 32]), signature: Signature::ZERO }
    })
}

fn draw_state_delta(random: &mut Random, state: &StateTables, height: u64) -> StateDelta {
    let accounts = random.draw_delta(state.accounts.len(), |_, index| {
        Account::new(WalletId(0), AssetId(index), height, AccountId(index.wrapping_sub(1)))
    });
    let last_account = AccountId((state.accounts.len() as u32).wrapping_sub(1));
    let wallets = random.draw_delta(state.wallets.len(), |_, _| Wallet {
        nonce: height,
        last_account,
        ..Wallet::default()
    });
    let assets = random.draw_delta(state.assets.len(), |_, _| Asset { supply: height, ..Asset::default() });
    let holds = random.draw_delta(state.holds.len(), |random, index| match random.draw_below(3) {
        0 => Hold::default(),
        to => {
            let from = AccountId(random.draw_below(3));
            Hold::new(from, AccountId(to), index.into(), height, mesa_types::Expiry::Slot(Slot(0)))
        }
    });
    let id = random.draw_below(3).min(state.markets.len() as u32);
    let tables = state.markets.get(id as usize).cloned().unwrap_or_default();
    let seats = random.draw_delta(tables.seats.len(), |_, index| Seat {
        wallet: WalletId(index),
        count_field: 1,
        base_free: height,
        ..Seat::default()
    });
    let orders = random.draw_delta(tables.orders.len(), |random, index| Order {
        price: 1 + u64::from(random.draw_below(6)),
        quantity: random.draw_below(4).into(),
        sequence: height * 1000 + u64::from(index),
        wallet: WalletId(random.draw_below(2)),
        side_field: random.draw_below(2) as u8,
        ..Order::default()
    });
    let mut market = Market::default();
    market.set_next_sequence(height);
    // The fixture's heights have no record of snapshot version 2.
    let is_due = |period| height > 20 && height.is_multiple_of(period);
    let sequence_index = (state.trade_sequences.len() as u32).min(height as u32 % 7);
    let mut sequence = mesa_types::state::TradeSequence::new(WalletId(6 - sequence_index));
    sequence.nonce += height;
    let policy = mesa_types::state::Policy::new(&[WalletId(height as u32)], 1, false);
    let set = ValidatorSet { number: height as u32, start_slot: Slot(0), min_fee: 0, members: Vec::new() };
    StateDelta {
        wallets,
        accounts,
        assets,
        holds,
        markets: vec![MarketDelta { id: MarketId(id), market, seats, orders }],
        trade_sequences: TableDelta(Vec::from_iter(is_due(2).then_some((sequence_index, sequence)))),
        policies: TableDelta(Vec::from_iter(
            is_due(3).then_some(((state.policies.len() as u32).min(height as u32 % 5), policy)),
        )),
        governance: is_due(11).then(|| Governance::new(set).into()),
        min_fee: is_due(13).then_some(height),
        ..StateDelta::default()
    }
}

thread_local! {
    static ELAPSED_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// Returns a time that only [`advance_clock`] on the same thread changes.
pub fn read_clock() -> Instant {
    static START_TIME: LazyLock<Instant> = LazyLock::new(Instant::now);
    *START_TIME + ELAPSED_TIME.get()
}

pub fn advance_clock(duration: Duration) {
    ELAPSED_TIME.set(ELAPSED_TIME.get() + duration);
}

/// Returns a current read-back of the heights up to `last_height`.
pub fn build_read_back(store: &ChainStore, last_height: u64) -> ReadBack {
    let mut read_back = ReadBack::default();
    // The call selects the round before an injected fault can fail it.
    let _ = store.find_expired_heights(&mut read_back, last_height);
    read_back.record_heights(1..last_height + 1, read_clock()..read_clock());
    read_back
}

/// Permits one pruning of the heights up to `last_height`.
pub fn set_archived_height(store: &ChainStore, last_height: u64) {
    store.set_archived_heights(vec![build_read_back(store, last_height)]);
}

/// Settings that never start a snapshot or a scrub, keep every confirmation and flush the index often.
pub fn build_config() -> StoreConfig {
    StoreConfig {
        snapshot_interval_blocks: u64::MAX,
        snapshot_period_slots: 1,
        empty_confirmation_interval: 1,
        index_memory_entries: 300,
        scrub_bytes_per_second: 0,
        read_clock,
        ..StoreConfig::default()
    }
}

/// A log and a store, driven as a validator drives them.
pub struct Node {
    pub store: Arc<ChainStore>,
    pub log: BlockLog,
    pub directory: DataDirectory,
    pub events: Receiver<StorageEvent>,
}

impl Node {
    /// Starts from the newest published snapshot, or from genesis.
    pub fn start(path: &Path, model: &ChainModel, config: StoreConfig) -> Self {
        Self::start_with(path, model, config, None, Box::new(|_| Ok(())))
    }

    /// Starts at `synced_height` if it is given, as after a state sync, but without a snapshot of that height.
    pub fn start_with(
        path: &Path,
        model: &ChainModel,
        mut config: StoreConfig,
        synced_height: Option<u64>,
        verify_snapshot: SnapshotVerifier,
    ) -> Self {
        let directory = DataDirectory::open(path, CHAIN_ID).unwrap();
        let synced_height = synced_height.filter(|_| !directory.has_snapshot().unwrap());
        let (snapshot, sidecar) = match synced_height {
            Some(height) => {
                config.auditor = Some(Arc::new(model.build_auditor(height)));
                ModelAuditor::import_snapshot(&directory, &model.build_snapshot(height), None).unwrap();
                (model.build_snapshot(height), None)
            }
            None => model.load_state(&directory, &mut config).unwrap(),
        };
        let (log, _) = BlockLog::open(&directory, snapshot.header.height).unwrap();
        let (sender, events) = crossbeam_channel::unbounded();
        let hooks =
            StoreHooks { verify_snapshot, handle_event: Box::new(move |event| _ = sender.send(event)) };
        let idle =
            ChainStore::open_idle(&directory, log.get_reader(), snapshot, sidecar.as_ref(), config, hooks)
                .unwrap();
        synced_height
            .into_iter()
            .for_each(|height| std::fs::remove_file(directory.get_snapshot_path(height)).unwrap());
        let store = idle.start_threads().unwrap();
        Self { store, log, directory, events }
    }

    /// Confirms the blocks up to `last_height`. The proposal of every seventh block is not logged.
    pub fn advance_to(&mut self, model: &ChainModel, last_height: u64) {
        for height in self.store.get_position(ReadLevel::Confirmed).height + 1..=last_height {
            let executed = model.get_block(height);
            if !height.is_multiple_of(7) {
                let (block_id, payload) = (executed.block.get_id(), executed.block.get_payload().clone());
                let record = match height % 2 {
                    0 => LogRecord::Proposal { block_id, height, bytes: model.build_proposal(height) },
                    _ => LogRecord::ProposalParts { block_id, height, prefix: b"prefix".into(), payload },
                };
                self.log.append_records(&[record]).unwrap();
            }
            self.store.confirm_block(executed.clone()).unwrap();
            if let Some(confirmation) = model.build_confirmation(height) {
                self.store.record_confirmation(&confirmation);
                self.store.finalize_block(&confirmation.vote.root_id).unwrap();
            }
        }
    }

    /// Confirms the blocks that finalize `height`, and waits for the snapshot that is due there.
    pub fn advance_to_snapshot(&mut self, model: &ChainModel, expected: u64) {
        self.advance_to(model, expected + ROOT_DEPTH);
        let event = self.receive_event();
        let is_expected =
            matches!(event, StorageEvent::SnapshotPublished { height, .. } if height == expected);
        assert!(is_expected, "the event is {event:?}, expected a snapshot at height {expected}");
        self.store.maintain_segments().unwrap();
    }

    pub fn receive_event(&self) -> StorageEvent {
        self.events.recv_timeout(Duration::from_secs(60)).expect("the store reports an event")
    }
}

/// Polls `condition`, which a background thread makes true.
pub fn wait_until(mut condition: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(60);
    while !condition() {
        assert!(Instant::now() < deadline, "the condition did not hold within the timeout");
        std::thread::sleep(Duration::from_millis(2));
    }
}
