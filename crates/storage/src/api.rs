//! Signatures whose implementations follow in the next commits.
#![allow(unused_variables, missing_docs)]
use crate::*;
use bytes::Bytes;
use mesa_types::state::*;
use mesa_types::*;
use std::sync::Arc;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogRecord {
    /// `bytes` should END with the block's payload: history then refers to it instead of storing a copy.
    Proposal {
        block_id: BlockId,
        height: u64,
        bytes: Bytes,
    },
    SafetyState(Bytes),
    /// `height` is that of the confirmed block.
    Confirmation {
        height: u64,
        confirmation: Confirmation,
    },
}
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoredSafetyState {
    /// `initialize` was called and no state was appended since.
    Genesis,
    Intact(Bytes),
    /// The disk is empty or corrupt (rule R3). Every open returns this until a new state is appended.
    Lost {
        reason: String,
    },
}
pub struct RecoveredLog {
    pub safety_state: StoredSafetyState,
    /// The readable proposals and confirmations above the height, in append order.
    pub records: Vec<LogRecord>,
}
pub struct BlockLog;
impl BlockLog {
    pub fn initialize(directory: &DataDirectory) -> Result<()> {
        todo!()
    }
    pub fn open(directory: &DataDirectory, above_height: u64) -> Result<(Self, RecoveredLog)> {
        todo!()
    }
    /// One write and one fdatasync. An error is permanent.
    pub fn append(&mut self, records: &[LogRecord]) -> Result<()> {
        todo!()
    }
    pub fn get_reader(&self) -> LogReader {
        todo!()
    }
}
#[derive(Clone)]
pub struct LogReader;
impl LogReader {
    /// Recent proposals, forks included. Older ones: `ChainStore::read_proposal`.
    pub fn read_proposal(&self, block_id: &BlockId) -> Result<Option<Bytes>> {
        todo!()
    }
    pub fn list_block_ids(&self, height: u64) -> Vec<BlockId> {
        todo!()
    }
}
/// Holds a read lock: drop it promptly and never across an await.
pub struct StateView<'a>(std::marker::PhantomData<&'a ()>);
impl StateView<'_> {
    pub fn get_position(&self) -> ChainPosition {
        todo!()
    }
    pub fn get_global(&self) -> Global {
        todo!()
    }
    pub fn get_wallet_count(&self) -> usize {
        todo!()
    }
    pub fn get_account_count(&self) -> usize {
        todo!()
    }
    pub fn get_wallet(&self, id: WalletId) -> Option<Wallet> {
        todo!()
    }
    pub fn get_nonces(&self, wallets: &[WalletId]) -> Vec<Option<u64>> {
        todo!()
    }
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        todo!()
    }
    pub fn list_accounts(&self, wallet: WalletId) -> Vec<(AccountId, Account)> {
        todo!()
    }
    pub fn get_asset(&self, id: AssetId) -> Option<Asset> {
        todo!()
    }
    pub fn list_assets(&self) -> Vec<Asset> {
        todo!()
    }
    pub fn get_market(&self, id: MarketId) -> Option<Market> {
        todo!()
    }
    pub fn list_markets(&self) -> Vec<Market> {
        todo!()
    }
    pub fn get_seat(&self, market: MarketId, wallet: WalletId) -> Option<Seat> {
        todo!()
    }
    /// Live holds from or to `account`.
    pub fn list_holds(&self, account: AccountId, limit: usize) -> Vec<Hold> {
        todo!()
    }
    pub fn get_order_book(&self, market: MarketId, depth: usize) -> Option<OrderBook> {
        todo!()
    }
    pub fn list_orders(&self, market: MarketId, wallet: WalletId) -> Vec<Order> {
        todo!()
    }
}
pub struct ChainStore;
impl ChainStore {
    /// `sidecar` is `None` for the genesis snapshot.
    pub fn open(
        directory: &DataDirectory,
        log: LogReader,
        snapshot: Snapshot,
        sidecar: Option<&SnapshotSidecar>,
        config: StoreConfig,
        hooks: StoreHooks,
    ) -> Result<Arc<Self>> {
        todo!()
    }
    pub fn confirm(&self, block: Arc<ExecutedBlock>) -> Result<()> {
        todo!()
    }
    /// Call after `confirm` of the block that it names and before `finalize` of its root.
    pub fn record_confirmation(&self, confirmation: &Confirmation) {
        todo!()
    }
    /// Finalizes a confirmed block and its ancestors. An already finalized block is a no-op.
    pub fn finalize(&self, block_id: &BlockId) -> Result<()> {
        todo!()
    }
    pub fn close(&self) {
        todo!()
    }
    pub fn get_position(&self, level: ReadLevel) -> ChainPosition {
        todo!()
    }
    pub fn read_state(&self, level: ReadLevel) -> StateView<'_> {
        todo!()
    }
    /// From memory only; the last 64 or more blocks.
    pub fn get_recent_block(&self, height: u64) -> Option<Arc<ExecutedBlock>> {
        todo!()
    }
    // The following may read the disk. `Ok(None)` is a definite absence; a gap is `HistoryUnavailable`.
    pub fn read_block(&self, height: u64) -> Result<Option<StoredBlock>> {
        todo!()
    }
    pub fn read_summary(&self, height: u64) -> Result<Option<BlockSummary>> {
        todo!()
    }
    pub fn read_proposal(&self, height: u64) -> Result<Option<Bytes>> {
        todo!()
    }
    pub fn read_confirmation_proof(&self, height: u64) -> Result<Option<ConfirmationProof>> {
        todo!()
    }
    pub fn find_transaction(&self, id: &TransactionId) -> Result<Option<TransactionRecord>> {
        todo!()
    }
    pub fn find_by_nonce(&self, wallet: WalletId, nonce: u64) -> Result<Option<TransactionRecord>> {
        todo!()
    }
    pub fn list_by_reference(&self, reference: &[u8], request: &PageRequest) -> Result<Page> {
        todo!()
    }
    /// Receipts with a fee, debit or credit event of `account`.
    pub fn list_by_account(&self, account: AccountId, request: &PageRequest) -> Result<Page> {
        todo!()
    }
    /// The lowest confirmed height at or after the time.
    pub fn find_height_by_time(&self, timestamp_ms: u64) -> Result<Option<u64>> {
        todo!()
    }
    /// The lowest confirmed height at or after the slot.
    pub fn find_height_by_slot(&self, slot: Slot) -> Result<Option<u64>> {
        todo!()
    }
}
