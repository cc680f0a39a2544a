//! The auditor's balances and nonces at each height that the server can name, readable without the auditor's thread.
//!
//! A record comes from the newest retained block that wrote it, or else from the base. That holds each seat and trade
//! sequence, and keyed hashes of recent transaction ids. Of wallets and accounts it holds only sums, against which it
//! verifies the records of a [`RecordSource`].

use std::collections::{HashMap, VecDeque};
use std::hash::BuildHasher;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytemuck::{Pod, pod_read_unaligned};
use foldhash::quality::RandomState;
use mesa_api::{AccountInfo, Commitment, Context, ErrorCode, RpcError, SeatInfo, WalletInfo};
use mesa_auditor::records::{Account, NONE, Seat, TRADE_NONCES, TradeSequence, Wallet};
use mesa_auditor::{Auditor, Hash, Head, Receipt, Table, TableChanges};
use parking_lot::{Mutex, RwLock};
use serde::Deserialize;
use serde_json::json;

use crate::block::AuditedBlock;
use crate::expected::encode_seat;
use crate::extensions::ExtensionTables;
use crate::messages::check_finality;
use crate::postings::AuditedOwner;
use crate::record_sums::{Group, LoadedSums, RecordSource, RecordSums, SummedRecord};
use crate::verdict::{CheckResult, Failure, Mismatch, compare_json, ensure_correct, require_known};

/// A finalized read can be checked until this many later blocks are finalized.
pub(crate) const RETAINED_FINALIZED_BLOCKS: u64 = 4;
/// Together the queues hold the last 4M executed ids. With few queues, a block's writes are sequential.
const ID_QUEUE_COUNT: usize = 64;
const ID_QUEUE_CAPACITY: usize = 1 << 16;
/// The ids before the first head are loaded from at most this many blocks, and until there are this many.
const MAX_EARLIER_BLOCKS: usize = 1 << 14;
const EARLIER_ID_TARGET: usize = 1 << 20;

/// The retained blocks write about 100,000 records at 100,000 tx/s, so few others share an element with one of those.
const WRITE_HEIGHT_COUNT: usize = 1 << 20;

const SEAT_SUBJECT: &str = "a deposit";

/// The auditor's seat of one wallet in one market, if it has one.
pub struct AuditedSeat(Option<Seat>);

/// Receives each answer that was refused, on the thread that checked it.
pub type MismatchHandler = Box<dyn Fn(Mismatch) + Send + Sync>;

/// The state after `head`.
struct Base {
    head: Head,
    wallets: RecordSums<Wallet>,
    accounts: RecordSums<Account>,
    /// By wallet, each with its index.
    trade_sequences: HashMap<u32, (u32, TradeSequence)>,
    /// The hashes of executed ids, by their low bits.
    id_hashes: Vec<VecDeque<u64>>,
    /// Keyed by market and wallet.
    seats: HashMap<(u32, u32), Seat>,
    extensions: ExtensionTables,
}

impl Base {
    fn insert_id_hashes(&mut self, hashes: Vec<u64>) {
        for hash in hashes {
            let queue = &mut self.id_hashes[hash as usize % ID_QUEUE_COUNT];
            if queue.len() == ID_QUEUE_CAPACITY {
                queue.pop_front();
            }
            queue.push_back(hash);
        }
    }
}

/// Checks answers before they are sent. A wrong one fails with `internal_error`, and one whose height is not retained
/// with `timeout`.
pub struct Reference {
    pub(crate) chain_id: Hash,
    pub(crate) hasher: RandomState,
    base: RwLock<Base>,
    source: Box<dyn RecordSource>,
    /// The confirmed blocks above the base, oldest first. A reader clones the `Arc`, so its search holds no lock.
    blocks: Mutex<Arc<VecDeque<Arc<AuditedBlock>>>>,
    /// The last height that wrote a wallet or an account with this [`locate_write_height`]. It is set before `blocks` has that block.
    write_heights: Vec<AtomicU64>,
    finalized_height: AtomicU64,
    /// The height of the first head, or 0 after [`Self::load_earlier_ids`].
    unloaded_height: Mutex<u64>,
    handle_mismatch: MismatchHandler,
}

fn find_changes(block: &AuditedBlock, table: Table) -> Option<TableChanges<'_>> {
    block.get_state()?.result.iter_changes().find(|changes| changes.table == table)
}

fn find_written<R: Pod>(block: &AuditedBlock, table: Table, id: u32) -> Option<R> {
    Some(pod_read_unaligned(find_changes(block, table)?.find_record(id)?.1))
}

fn locate_write_height(table: Table, id: u32) -> usize {
    (2 * id as usize + usize::from(table == Table::Wallets)) % WRITE_HEIGHT_COUNT
}

/// Returns the ids of the transactions that consumed a nonce in `block`.
fn iter_executed_ids(block: &AuditedBlock) -> impl Iterator<Item = &Hash> {
    let receipts = block.get_state().into_iter().flat_map(|state| state.result.iter_receipts());
    let executed = receipts.filter_map(Receipt::decode).filter(|receipt| !receipt.is_rejected());
    executed.map(|receipt| receipt.id).filter(|id| **id != block.head.block_id)
}

fn key_trade_sequence(index: u32, bytes: &[u8]) -> (u32, (u32, TradeSequence)) {
    let sequence: TradeSequence = pod_read_unaligned(bytes);
    (sequence.wallet, (index, sequence))
}

/// An account's id, wallet, asset, balance and held amount, and whether it is frozen.
type AccountFields = (u32, u32, u32, u64, u64, bool);

fn list_account_fields(id: u32, account: &Account) -> AccountFields {
    (id, account.wallet, account.asset, account.balance, account.held, account.is_frozen())
}

/// Returns the fields of `account` as a client reads them from its JSON.
fn parse_served_account(account: &AccountInfo) -> Option<AccountFields> {
    #[derive(Deserialize)]
    struct Fields<'a> {
        id: u32,
        wallet: u32,
        asset: u32,
        balance: &'a str,
        held: &'a str,
        #[serde(default, rename = "isFrozen")]
        is_frozen: bool,
    }
    let text = serde_json::to_string(account).ok()?;
    let Fields { id, wallet, asset, balance, held, is_frozen } = serde_json::from_str(&text).ok()?;
    Some((id, wallet, asset, balance.parse().ok()?, held.parse().ok()?, is_frozen))
}

impl Reference {
    /// Starts at the head of `auditor`, which counts as finalized. `source` must finalize each later block after the feed.
    pub fn new(
        auditor: &Auditor,
        source: Box<dyn RecordSource>,
        handle_mismatch: MismatchHandler,
    ) -> Arc<Self> {
        Self::with_sums(auditor, LoadedSums::from_auditor(auditor), source, handle_mismatch)
    }

    /// Like [`Self::new`], with the sums that were computed while `auditor` was loaded.
    pub fn with_sums(
        auditor: &Auditor,
        LoadedSums { wallets, accounts }: LoadedSums,
        source: Box<dyn RecordSource>,
        handle_mismatch: MismatchHandler,
    ) -> Arc<Self> {
        let lengths = [Table::Wallets, Table::Accounts].map(|table| auditor.get_table_length(table));
        assert_eq!([wallets.get_length(), accounts.get_length()], lengths, "the sums are of another state");
        let (head, hasher, mut seats) = (auditor.get_head(), RandomState::default(), HashMap::new());
        for market in 0..auditor.get_table_length(Table::Markets) {
            let bytes = auditor.get_table_bytes(Table::Seats(market));
            let records = bytes.chunks_exact(size_of::<Seat>());
            seats.extend(records.map(pod_read_unaligned).map(|seat: Seat| ((market, seat.wallet), seat)));
        }
        let bytes = auditor.get_table_bytes(Table::TradeSequences);
        let records = bytes.chunks_exact(size_of::<TradeSequence>());
        let trade_sequences =
            (0..).zip(records).map(|(index, bytes)| key_trade_sequence(index, bytes)).collect();
        let id_hashes =
            Vec::from_iter((0..ID_QUEUE_COUNT).map(|_| VecDeque::with_capacity(ID_QUEUE_CAPACITY)));
        Arc::new(Self {
            chain_id: head.chain_id,
            hasher,
            base: Base {
                head,
                wallets,
                accounts,
                trade_sequences,
                id_hashes,
                seats,
                extensions: ExtensionTables::new(auditor),
            }
            .into(),
            source,
            blocks: Mutex::default(),
            write_heights: (0..WRITE_HEIGHT_COUNT).map(|_| 0.into()).collect(),
            finalized_height: head.height.into(),
            unloaded_height: head.height.into(),
            handle_mismatch,
        })
    }

    pub(crate) fn get_base_height(&self) -> u64 {
        self.base.read().head.height
    }

    /// Appends a confirmed block, on one thread at a time. After a gap, no later height can be checked.
    pub(crate) fn push_block(&self, block: &Arc<AuditedBlock>) {
        // A reader takes the lock of `blocks` while it holds that of `base`.
        let tip = self.blocks.lock().back().map(|tip| tip.head);
        if block.header.parent_id == tip.unwrap_or_else(|| self.base.read().head).block_id {
            for table in [Table::Wallets, Table::Accounts] {
                for id in find_changes(block, table).map_or(&[][..], |changes| changes.indexes) {
                    self.write_heights[locate_write_height(table, *id)]
                        .store(block.head.height, Ordering::Relaxed);
                }
            }
            Arc::make_mut(&mut self.blocks.lock()).push_back(block.clone());
        }
    }

    /// Moves the blocks that are no longer retained into the base.
    pub(crate) fn finalize_height(&self, height: u64) {
        // The store answers at `previous_height` until this call returns, however far `height` is above it.
        let previous_height = self.finalized_height.swap(height, Ordering::AcqRel);
        let blocks = self.blocks.lock().clone();
        let is_outdated =
            |block: &&Arc<AuditedBlock>| block.head.height + RETAINED_FINALIZED_BLOCKS <= previous_height + 1;
        for block in blocks.iter().take_while(is_outdated) {
            let id_hashes = iter_executed_ids(block).map(|id| self.hasher.hash_one(id)).collect();
            let mut base = self.base.write();
            base.insert_id_hashes(id_hashes);
            base.head = block.head;
            base.extensions.apply_block(block);
            for changes in block.get_state().iter().flat_map(|state| state.result.iter_changes()) {
                match changes.table {
                    Table::Accounts => base.accounts.apply_changes(changes),
                    Table::Wallets => base.wallets.apply_changes(changes),
                    Table::TradeSequences => base.trade_sequences.extend(
                        changes.iter_records().map(|(index, _, after)| key_trade_sequence(index, after)),
                    ),
                    Table::Seats(market) => {
                        base.seats.extend(iter_seats(changes).map(|seat| ((market, seat.wallet), seat)));
                    }
                    _ => {}
                }
            }
            drop(base);
            Arc::make_mut(&mut self.blocks.lock()).pop_front();
        }
    }

    pub(crate) fn find_block(&self, height: u64) -> Option<Arc<AuditedBlock>> {
        let blocks = self.blocks.lock();
        blocks.get(height.checked_sub(blocks.front()?.head.height)? as usize).cloned()
    }

    /// Returns the newest value that `find_in_block` has up to `height`, or else that of the base.
    fn find_value<T>(
        &self,
        height: u64,
        find_in_block: impl Fn(&AuditedBlock) -> Option<T>,
        read_base: impl FnOnce(&Base) -> T,
    ) -> CheckResult<T> {
        // A block enters the base before it leaves the list, so this order misses none.
        let blocks = self.blocks.lock().clone();
        let value = blocks
            .iter()
            .rev()
            .skip_while(|block| block.head.height > height)
            .find_map(|block| find_in_block(block));
        let base = self.base.read();
        let tip_height = blocks.back().map_or(base.head.height, |tip| tip.head.height);
        let is_retained = (base.head.height..=tip_height).contains(&height);
        require_known(is_retained.then(|| value.unwrap_or_else(|| read_base(&base))))
    }

    /// Like [`Self::find_value`], for the extension tables.
    pub(crate) fn find_extension<T>(
        &self,
        height: u64,
        find_in_block: impl Fn(&AuditedBlock) -> Option<T>,
        read_base: impl FnOnce(&ExtensionTables) -> T,
    ) -> CheckResult<T> {
        self.find_value(height, find_in_block, |base| read_base(&base.extensions))
    }

    pub(crate) fn read_base_extensions<T>(&self, read: impl FnOnce(&ExtensionTables) -> T) -> T {
        read(&self.base.read().extensions)
    }

    /// Returns the auditor's record `id` at `height`, or `None` if it does not exist there.
    fn find_record<R: SummedRecord>(
        &self,
        height: u64,
        id: u32,
        get_sums: fn(&Base) -> &RecordSums<R>,
    ) -> CheckResult<Option<R::Fields>> {
        let write_height = &self.write_heights[locate_write_height(R::TABLE, id)];
        let find_in_block = |block: &AuditedBlock| {
            (block.head.height <= write_height.load(Ordering::Relaxed)).then_some(())?;
            Some(Ok(Some(find_written::<R>(block, R::TABLE, id)?.get_fields())))
        };
        self.find_value(height, find_in_block, |base| {
            let sums = get_sums(base);
            (id < sums.get_length()).then(|| self.read_base_record(base.head.height, sums, id)).transpose()
        })?
    }

    /// Takes the record's group from the source, and returns it to the base, whose lock the caller holds.
    fn read_base_record<R: SummedRecord>(
        &self,
        base_height: u64,
        sums: &RecordSums<R>,
        id: u32,
    ) -> CheckResult<R::Fields> {
        let mut group = Group::read(&*self.source, id);
        if let Some(record) = sums.verify_record(&group, id) {
            return Ok(record);
        }
        for height in (base_height + 1..=group.height).rev() {
            let block = require_known(self.find_block(height))?;
            find_changes(&block, R::TABLE).into_iter().for_each(|changes| group.revert_changes(changes));
        }
        require_known((group.height >= base_height).then_some(()))?;
        sums.verify_record(&group, id).ok_or_else(|| {
            Failure::Wrong(format!(
                "the group of record {id} in {:?} at height {} does not have the auditor's sum",
                R::TABLE,
                group.height
            ))
        })
    }

    fn find_account(&self, height: u64, id: u32) -> CheckResult<Option<Account>> {
        self.find_record(height, id, |base| &base.accounts)
    }

    /// Returns `None` if `wallet` does not exist at `height`.
    pub(crate) fn find_nonce(&self, wallet: u32, is_trade: bool, height: u64) -> CheckResult<Option<u64>> {
        let nonce = self.find_record(height, wallet, |base| &base.wallets)?.map(|record| record.nonce);
        if nonce.is_none() || !is_trade {
            return Ok(nonce);
        }
        Ok(Some(
            self.find_trade_sequence(wallet, height)?.map_or(TRADE_NONCES.start, |sequence| sequence.nonce),
        ))
    }

    fn find_trade_sequence(&self, wallet: u32, height: u64) -> CheckResult<Option<TradeSequence>> {
        let base = self.base.read();
        let (index, base_length) =
            (base.trade_sequences.get(&wallet).map(|entry| entry.0), base.trade_sequences.len());
        drop(base);
        let find_in_block = |block: &AuditedBlock| {
            let read_record = |index| find_written::<TradeSequence>(block, Table::TradeSequences, index);
            let indexes = find_changes(block, Table::TradeSequences)?.indexes.iter().rev();
            let appended = indexes.take_while(|index| **index as usize >= base_length);
            match index {
                Some(index) => read_record(index),
                None => appended
                    .filter_map(|index| read_record(*index))
                    .find(|sequence| sequence.wallet == wallet),
            }
            .map(Some)
        };
        self.find_value(height, find_in_block, |base| base.trade_sequences.get(&wallet).map(|entry| entry.1))
    }

    /// Checks the trade nonce of `wallet` at `height`, and whether its trade key is granted.
    pub fn check_trade_sequence(&self, height: u64, wallet: &WalletInfo) -> Result<(), RpcError> {
        self.run_check("a nonce", || {
            let sequence = self.find_trade_sequence(wallet.id.0, height)?;
            let expected = sequence
                .map_or((TRADE_NONCES.start, false), |sequence| (sequence.nonce, sequence.is_granted != 0));
            let actual = (wallet.trade_nonce, wallet.is_trade_key_granted);
            ensure_correct!(
                actual == expected,
                "wallet {} at height {height} has trade sequence {actual:?}, expected {expected:?}",
                wallet.id
            );
            Ok(())
        })
    }

    /// Runs `check`, and turns its failure into the error for the client.
    pub(crate) fn run_check<T>(
        &self,
        subject: &str,
        check: impl FnOnce() -> CheckResult<T>,
    ) -> Result<T, RpcError> {
        check().map_err(|failure| match failure {
            Failure::Inconclusive => RpcError::new(
                ErrorCode::Timeout,
                "the auditor's result at the answer's height is not retained; retry",
            ),
            Failure::Wrong(difference) => {
                (self.handle_mismatch)(Mismatch {
                    subject: subject.into(),
                    difference,
                    ..Mismatch::default()
                });
                let message = format!("{subject} differs from the auditor's, ask another validator");
                RpcError::new(ErrorCode::InternalError, message)
            }
        })
    }

    /// Checks that the block at the height of `context` has its slot and its commitment.
    pub fn check_context(&self, Context { slot, height, commitment }: Context) -> Result<(), RpcError> {
        self.run_check("a block's position", || {
            let expected = self.find_value(height, |block| Some(block.head.slot), |base| base.head.slot)?;
            ensure_correct!(slot.0 == expected, "height {height} has slot {slot}, expected {expected}");
            self.check_finality(commitment, height)
        })
    }

    pub(crate) fn check_finality(&self, commitment: Commitment, height: u64) -> CheckResult {
        check_finality(
            commitment == Commitment::Finalized,
            height,
            self.finalized_height.load(Ordering::Acquire),
        )
    }

    /// Checks the account `id` at `height`. `None` says that it does not exist.
    pub fn check_account(&self, height: u64, id: u32, actual: Option<&AccountInfo>) -> Result<(), RpcError> {
        self.run_check("a balance", || {
            let expected = self.find_account(height, id)?.map(|account| list_account_fields(id, &account));
            ensure_correct!(
                actual.map(parse_served_account) == expected.map(Some),
                "account {id} at height {height} is {}, expected the auditor's record",
                json!(actual)
            );
            Ok(())
        })
    }

    /// Checks `actual` at `height`, for an answer that has only its wallet and its asset.
    pub fn audit_owner(&self, height: u64, actual: &AccountInfo) -> Result<AuditedOwner, RpcError> {
        self.run_check("an account's owner", || {
            let (account, wallet, asset) = (actual.id.0, actual.wallet.0, actual.asset.0);
            let expected =
                self.find_account(height, account)?.map(|record| list_account_fields(account, &record));
            ensure_correct!(
                expected == Some((account, wallet, asset, actual.balance, actual.held, actual.is_frozen)),
                "account {account} at height {height} is {actual:?}, expected the auditor's record"
            );
            Ok(AuditedOwner { account, wallet, asset })
        })
    }

    /// Checks that `actual` lists exactly the accounts of `wallet` at `height`, by ascending asset.
    pub fn check_wallet_accounts(
        &self,
        height: u64,
        wallet: u32,
        actual: &[AccountInfo],
    ) -> Result<(), RpcError> {
        let expected = self.run_check("a balance", || {
            let record = self.find_record(height, wallet, |base| &base.wallets)?;
            let (mut accounts, mut id) = (Vec::new(), record.map_or(NONE, |record| record.last_account));
            while id != NONE {
                let account = require_known(self.find_account(height, id)?)?;
                accounts.push(Some(list_account_fields(id, &account)));
                id = account.previous_account;
            }
            accounts.sort_unstable_by_key(|account| account.map(|(_, _, asset, ..)| asset));
            Ok(accounts)
        })?;
        self.run_check("a wallet's list of accounts", || {
            ensure_correct!(
                actual.iter().map(parse_served_account).eq(expected.iter().copied()),
                "wallet {wallet} at height {height} has accounts {actual:?}, expected {expected:?}"
            );
            Ok(())
        })
    }

    /// Adds the ids that executed shortly before the first head, once. `read_ids` returns those at a height.
    pub fn load_earlier_ids(
        &self,
        read_ids: impl Fn(u64) -> Result<Vec<Hash>, RpcError>,
    ) -> Result<(), RpcError> {
        let (mut unloaded_height, mut id_count) = (self.unloaded_height.lock(), 0);
        for height in (1..=*unloaded_height).rev().take(MAX_EARLIER_BLOCKS) {
            let id_hashes = Vec::from_iter(read_ids(height)?.iter().map(|id| self.hasher.hash_one(id)));
            id_count += id_hashes.len();
            self.base.write().insert_id_hashes(id_hashes);
            if id_count >= EARLIER_ID_TARGET {
                break;
            }
        }
        *unloaded_height = 0;
        Ok(())
    }

    /// Fails if transaction `id` is known to have executed up to `height`. Only recent ids are known.
    pub fn check_not_executed(&self, height: u64, id: &Hash) -> Result<(), RpcError> {
        self.run_check("a transaction's absence", || {
            let hash = self.hasher.hash_one(id);
            let has_id = |base: &Base| base.id_hashes[hash as usize % ID_QUEUE_COUNT].contains(&hash);
            {
                // A slow lookup outlasts the retained heights, but an absence at a later height implies this one.
                let base = self.base.read();
                if height < base.head.height && !has_id(&base) {
                    return Ok(());
                }
            }
            let is_executed = self.find_value(
                height,
                |block| iter_executed_ids(block).any(|other| other == id).then_some(true),
                has_id,
            )?;
            ensure_correct!(
                !is_executed,
                "transaction {} has no record at height {height}, expected one",
                hex::encode(id)
            );
            Ok(())
        })
    }

    /// Checks the next trade nonce or wallet nonce of `wallet` at `height`. `None` says that the wallet does not exist.
    pub fn check_nonce(
        &self,
        height: u64,
        wallet: u32,
        is_trade: bool,
        actual: Option<u64>,
    ) -> Result<(), RpcError> {
        self.run_check("a nonce", || {
            let expected = self.find_nonce(wallet, is_trade, height)?;
            ensure_correct!(
                actual == expected,
                "wallet {wallet} at height {height} has nonce {actual:?}, expected {expected:?}"
            );
            Ok(())
        })
    }

    /// Returns the deposit of `wallet` in `market` at `height`. Call it before a slow read, while the height is retained.
    pub fn find_seat(&self, height: u64, market: u32, wallet: u32) -> Result<AuditedSeat, RpcError> {
        self.run_check(SEAT_SUBJECT, || {
            let find_in_block = |block: &AuditedBlock| {
                iter_seats(find_changes(block, Table::Seats(market))?)
                    .find(|seat| seat.wallet == wallet)
                    .map(Some)
            };
            self.find_value(height, find_in_block, |base| base.seats.get(&(market, wallet)).copied())
                .map(AuditedSeat)
        })
    }

    /// Checks the deposit in `actual`. Its orders are not compared, so the caller adds them afterwards.
    pub fn check_seat(&self, expected: &AuditedSeat, actual: Option<&SeatInfo>) -> Result<(), RpcError> {
        self.run_check(SEAT_SUBJECT, || {
            compare_json("the seat", &json!(actual), &expected.0.as_ref().map(encode_seat).into())
        })
    }
}

fn iter_seats(changes: TableChanges<'_>) -> impl Iterator<Item = Seat> {
    changes.iter_records().map(|(_, _, after)| pod_read_unaligned(after))
}
