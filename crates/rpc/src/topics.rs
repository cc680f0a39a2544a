//! Derives a topic's update from a block and its receipts. No state is needed, so any stored height can be replayed.

pub(crate) mod former_customers;
pub(crate) mod orders;
mod postings;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use mesa_api::{BlockSummary, Commitment, LevelChange, Topic, Trade, Update, list_event_accounts};
use mesa_served_check::Execution;
use mesa_storage::{ChainStore, ReceiptLocation, StoredBlock};
use mesa_types::{
    AccountId, Block, BlockHeader, BlockId, BlockResult, Envelope, Event, ExecutedBlock, Instruction,
    MarketId, ReceiptList, Side, Transaction, WalletId,
};
use parking_lot::Mutex;

use crate::backend::{Backend, RpcResult, retry_outdated};
use crate::records::verify_receipts;

/// Covers the distance from the confirmed tip to the finalized one.
const CACHED_BLOCK_COUNT: usize = 64;

/// An update from more bytes of receipts is built and encoded on a read thread.
const MAX_INLINE_RECEIPT_BYTES: usize = 8 << 10;

/// What the ids mean by which the dispatcher matches topics with blocks.
#[derive(Clone, Copy)]
pub(crate) enum KeyKind {
    Account,
    /// A sender, or the owner of an order.
    Wallet,
    /// A market with a trade or a changed price level.
    Market,
}

impl KeyKind {
    pub const ALL: [Self; 3] = [Self::Account, Self::Wallet, Self::Market];
}

/// Returns the keys of which a block must have one to concern `topic`, or `None` if any block can.
pub(crate) fn list_topic_keys(topic: &Topic) -> Option<(KeyKind, Vec<u32>)> {
    match topic {
        Topic::Slots | Topic::Blocks | Topic::Postings(_) => None,
        Topic::Accounts { accounts } => Some((KeyKind::Account, accounts.iter().map(|id| id.0).collect())),
        Topic::Fills { wallet } | Topic::Orders { wallet } => Some((KeyKind::Wallet, vec![wallet.0])),
        Topic::Book { market } | Topic::Trades { market } => Some((KeyKind::Market, vec![market.0])),
    }
}

/// Returns the confirmed block at `height`. This may read the disk.
pub(crate) fn read_block(backend: &Backend, height: u64) -> RpcResult<Arc<IndexedBlock>> {
    if let Some(block) = backend.block_cache.get_recent_block(&backend.store, height) {
        return Ok(block);
    }
    let stored = backend.store.read_block(height).map_err(|error| backend.convert_storage_error(error))?;
    let build_error =
        || backend.report_contradiction(format!("the confirmed block at height {height} is not stored"));
    Ok(Arc::new(stored.ok_or_else(build_error)?.into()))
}

enum BlockSource {
    Recent(Arc<ExecutedBlock>),
    Stored(Box<StoredBlock>),
}

/// A block with indexes that are built on first use and shared by all subscriptions.
pub(crate) struct IndexedBlock {
    source: BlockSource,
    /// The position of each entry in the payload.
    entry_ranges: OnceLock<Vec<Range<u32>>>,
    /// Pairs of an account and a receipt that concerns it, sorted and distinct.
    account_receipts: OnceLock<Vec<(AccountId, u32)>>,
    /// Pairs of a wallet and a receipt that it sent or that names its order, sorted and distinct.
    wallet_receipts: OnceLock<Vec<(WalletId, u32)>>,
    trades: OnceLock<Vec<Trade>>,
    level_changes: OnceLock<BTreeMap<MarketId, Vec<LevelChange>>>,
    /// Set once all receipts have passed the comparison with the auditor.
    receipt_check: OnceLock<()>,
}

/// The indexes of the latest blocks.
pub(crate) struct BlockCache(Mutex<[Option<Arc<IndexedBlock>>; CACHED_BLOCK_COUNT]>);

impl BlockCache {
    pub fn new() -> Self {
        Self(Mutex::new([const { None }; CACHED_BLOCK_COUNT]))
    }

    /// Returns the block at `height` if the store has it in memory.
    pub fn get_recent_block(&self, store: &ChainStore, height: u64) -> Option<Arc<IndexedBlock>> {
        let entry = &mut self.0.lock()[height as usize % CACHED_BLOCK_COUNT];
        if entry.as_ref().is_none_or(|block| block.get_header().height != height) {
            *entry = Some(Arc::new(IndexedBlock::new(BlockSource::Recent(store.get_recent_block(height)?))));
        }
        entry.clone()
    }
}

impl From<StoredBlock> for IndexedBlock {
    fn from(block: StoredBlock) -> Self {
        Self::new(BlockSource::Stored(block.into()))
    }
}

impl IndexedBlock {
    fn new(source: BlockSource) -> Self {
        Self {
            source,
            entry_ranges: OnceLock::new(),
            account_receipts: OnceLock::new(),
            wallet_receipts: OnceLock::new(),
            trades: OnceLock::new(),
            level_changes: OnceLock::new(),
            receipt_check: OnceLock::new(),
        }
    }

    fn get_parts(&self) -> (&Block, &ReceiptList, &BlockResult) {
        match &self.source {
            BlockSource::Recent(executed) => (&executed.block, &executed.receipts, &executed.result),
            BlockSource::Stored(stored) => (&stored.block, &stored.receipts, &stored.result),
        }
    }

    pub fn get_header(&self) -> &BlockHeader {
        self.get_parts().0.get_header()
    }

    pub fn get_id(&self) -> BlockId {
        self.get_parts().0.get_id()
    }

    /// Returns the entry of the receipt at `index`. The block receipt has an empty one.
    fn get_entry(&self, index: u32) -> &[u8] {
        let block = self.get_parts().0;
        let ranges = self.entry_ranges.get_or_init(|| {
            let locate_entry = |entry: &[u8]| {
                let start = (entry.as_ptr().addr() - block.get_payload().as_ptr().addr()) as u32;
                start..start + entry.len() as u32
            };
            block.iter_entries().map(locate_entry).collect()
        });
        let range = ranges.get(index as usize).cloned().unwrap_or_default();
        &block.get_payload()[range.start as usize..range.end as usize]
    }

    /// Calls `visit` with each key of `kind` that the block has, perhaps repeatedly.
    pub fn visit_keys(&self, kind: KeyKind, visit: impl FnMut(u32)) {
        fn iter_keys<K: Copy + PartialEq>(pairs: &[(K, u32)]) -> impl Iterator<Item = K> {
            pairs.chunk_by(|left, right| left.0 == right.0).map(|pairs| pairs[0].0)
        }
        match kind {
            KeyKind::Account => iter_keys(self.get_account_receipts()).map(|id| id.0).for_each(visit),
            KeyKind::Wallet => iter_keys(self.get_wallet_receipts()).map(|id| id.0).for_each(visit),
            KeyKind::Market => {
                let traded_markets = self.get_trades().iter().map(|trade| &trade.market);
                self.get_level_changes()
                    .keys()
                    .chain(BTreeSet::from_iter(traded_markets))
                    .map(|id| id.0)
                    .for_each(visit)
            }
        }
    }

    /// Whether the update for `topic` takes less time than a switch to a read thread.
    pub fn is_update_cheap(&self, topic: &Topic) -> bool {
        let is_small = self.get_parts().1.as_bytes().len() <= MAX_INLINE_RECEIPT_BYTES;
        match topic {
            Topic::Slots => true,
            // Each record is compared with the auditor's, which may read the disk.
            Topic::Accounts { accounts } => {
                (is_small || self.account_receipts.get().is_some())
                    && self.find_account_receipts(accounts).is_empty()
            }
            Topic::Postings(_) => false,
            _ => is_small,
        }
    }

    fn get_trades(&self) -> &[Trade] {
        self.trades.get_or_init(|| self.collect_trades())
    }

    fn get_level_changes(&self) -> &BTreeMap<MarketId, Vec<LevelChange>> {
        self.level_changes.get_or_init(|| self.collect_level_changes())
    }

    /// Returns the block's update for `topic`, or `None` if the block does not concern it.
    pub fn build_update(
        &self,
        backend: &Backend,
        topic: &Topic,
        commitment: Commitment,
    ) -> RpcResult<Option<Update>> {
        let select_trades = |is_selected: &dyn Fn(&Trade) -> bool| {
            let trades: Vec<_> = self.get_trades().iter().copied().filter(is_selected).collect();
            (!trades.is_empty()).then_some(Update::Trades { trades })
        };
        let (header, result) = (self.get_header(), self.get_parts().2);
        let update = match topic {
            Topic::Slots => Some(Update::Slot),
            Topic::Blocks => {
                Some(Update::Block(BlockSummary::new(header, result, backend.get_block_time(header.height)?)))
            }
            Topic::Accounts { accounts } => self.select_transactions(backend, accounts, commitment)?,
            Topic::Book { market } => {
                let changes = self.get_level_changes().get(market);
                changes.map(|changes| Update::BookDelta { changes: changes.clone() })
            }
            Topic::Trades { market } => select_trades(&|trade| trade.market == *market),
            Topic::Fills { wallet } => {
                select_trades(&|trade| [trade.maker_wallet, trade.taker_wallet].contains(wallet))
            }
            Topic::Orders { wallet } => self.select_order_updates(*wallet),
            Topic::Postings(filter) => {
                let (postings, _) = self.select_postings(backend, *filter, commitment, 0, usize::MAX)?;
                (!postings.is_empty()).then_some(Update::Postings { postings })
            }
        };
        // Records and postings are checked one by one.
        if matches!(update, Some(Update::BookDelta { .. } | Update::Trades { .. } | Update::Orders { .. })) {
            self.check_receipts(backend)?;
        }
        Ok(update)
    }

    /// Compares all receipts with the auditor's, once for all subscriptions. This does not read the disk.
    fn check_receipts(&self, backend: &Backend) -> RpcResult<()> {
        if self.receipt_check.get().is_none() {
            let ((_, receipts, result), header, reference) =
                (self.get_parts(), self.get_header(), &backend.reference);
            retry_outdated(|| match reference.needs_verified_receipts(header.height) {
                true => verify_receipts(reference, header, result, receipts, result.compute_hash()).map(drop),
                false => reference.check_retained_receipts(
                    header.height,
                    receipts.iter().map(|receipt| receipt.as_bytes()),
                ),
            })?;
            self.receipt_check.set(()).ok();
        }
        Ok(())
    }

    fn get_wallet_receipts(&self) -> &[(WalletId, u32)] {
        let (block, receipts, _) = self.get_parts();
        self.wallet_receipts.get_or_init(|| {
            let (mut pairs, mut entries) = (Vec::new(), block.iter_entries());
            for (index, receipt) in (0..).zip(receipts.iter()) {
                let envelope =
                    entries.next().and_then(Envelope::peek).filter(|_| !receipt.get_code().is_rejection());
                let owners = receipt.iter_events().filter_map(orders::get_order).map(|order| order.wallet);
                pairs.extend(
                    owners.chain(envelope.map(|envelope| envelope.wallet)).map(|wallet| (wallet, index)),
                );
            }
            pairs.sort_unstable();
            pairs.dedup();
            pairs
        })
    }

    fn select_order_updates(&self, wallet: WalletId) -> Option<Update> {
        let (receipts, pairs) = (self.get_parts().1, self.get_wallet_receipts());
        let (mut events, start) = (Vec::new(), pairs.partition_point(|pair| pair.0 < wallet));
        for &(_, index) in pairs[start..].iter().take_while(|pair| pair.0 == wallet) {
            let entry = self.get_entry(index);
            let receipt = receipts.get(index as usize).expect("the index is a receipt's");
            orders::append_updates(&mut events, wallet, entry, receipt);
        }
        (!events.is_empty()).then_some(Update::Orders { events })
    }

    fn get_account_receipts(&self) -> &[(AccountId, u32)] {
        let receipts = self.get_parts().1;
        self.account_receipts.get_or_init(|| {
            let mut pairs = Vec::new();
            for (index, receipt) in (0..).zip(receipts.iter()) {
                let accounts = receipt.iter_events().flat_map(|event| list_event_accounts(&event.into()));
                pairs.extend(accounts.map(|account| (account, index)));
            }
            pairs.sort_unstable();
            pairs.dedup();
            pairs
        })
    }

    /// Returns the ascending indexes of the receipts that concern any of `accounts`, which are distinct.
    fn find_account_receipts(&self, accounts: &[AccountId]) -> Vec<u32> {
        let (pairs, mut indexes) = (self.get_account_receipts(), Vec::new());
        for account in accounts {
            let matches = pairs[pairs.partition_point(|pair| pair.0 < *account)..].iter();
            indexes.extend(matches.take_while(|pair| pair.0 == *account).map(|pair| pair.1));
        }
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }

    fn select_transactions(
        &self,
        backend: &Backend,
        accounts: &[AccountId],
        commitment: Commitment,
    ) -> RpcResult<Option<Update>> {
        let ((block, receipts, _), indexes) = (self.get_parts(), self.find_account_receipts(accounts));
        if indexes.is_empty() {
            return Ok(None);
        }
        let BlockHeader { slot, height, .. } = *block.get_header();
        let position = backend.locate_block(slot, height, commitment)?;
        let transactions = indexes.into_iter().map(|index| {
            let entry = self.get_entry(index);
            let receipt = receipts.get(index as usize).expect("the index is a receipt's");
            let record = position.build_record(index, entry, receipt);
            let execution =
                Execution { slot: slot.0, height, entry_index: index, entry, receipt: receipt.as_bytes() };
            backend.run_receipt_check(ReceiptLocation { height, index }, |verified| {
                backend.reference.check_record(&record, execution, verified)
            })?;
            Ok(record)
        });
        Ok(Some(Update::Transactions { transactions: transactions.collect::<RpcResult<_>>()? }))
    }

    fn collect_trades(&self) -> Vec<Trade> {
        let (block, receipts, _) = self.get_parts();
        let mut trades = Vec::new();
        for (entry, receipt) in block.iter_entries().zip(receipts.iter()) {
            if !receipt.iter_events().any(|event| matches!(event, Event::Fill { .. })) {
                continue;
            }
            let Ok(Transaction { body, .. }) = Transaction::decode(entry) else { continue };
            let events = Vec::from_iter(receipt.iter_events());
            for group in body.instruction.split_events(&events) {
                let (Instruction::PlaceOrder { quote, .. }
                | Instruction::PlaceExpiringOrder { quote, .. }
                | Instruction::PlaceTimedOrder { quote, .. }) = group.instruction
                else {
                    continue;
                };
                trades.extend(group.events.iter().filter_map(|&event| {
                    let Event::Fill { maker, remaining } = event else { return None };
                    Some(Trade {
                        market: maker.market,
                        transaction_id: receipt.get_id(),
                        price: maker.price,
                        quantity: maker.quantity,
                        maker_side: maker.side,
                        maker_wallet: maker.wallet,
                        maker_order_id: maker.client_order_id,
                        maker_remaining: remaining,
                        taker_wallet: body.envelope.wallet,
                        taker_order_id: quote.client_order_id,
                    })
                }));
            }
        }
        trades
    }

    fn collect_level_changes(&self) -> BTreeMap<MarketId, Vec<LevelChange>> {
        let mut net_lots: BTreeMap<(MarketId, bool, u64), i128> = BTreeMap::new();
        for event in self.get_parts().1.iter().flat_map(|receipt| receipt.iter_events()) {
            let Some(order) = orders::get_order(event) else { continue };
            let sign = if matches!(event, Event::OrderPlaced(_)) { 1 } else { -1 };
            *net_lots.entry((order.market, order.side == Side::Sell, order.price)).or_default() +=
                sign * i128::from(order.quantity);
        }
        let mut changes: BTreeMap<_, Vec<_>> = BTreeMap::new();
        for ((market, is_sell, price), lots) in net_lots.into_iter().filter(|(_, lots)| *lots != 0) {
            // A level's lots are backed by locked funds, so the level and any net change of it fit in `u64`.
            let (added, removed) = (lots.max(0) as u64, (-lots).max(0) as u64);
            let side = if is_sell { Side::Sell } else { Side::Buy };
            changes.entry(market).or_default().push(LevelChange { side, price, added, removed });
        }
        changes
    }
}
