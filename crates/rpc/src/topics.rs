//! Derives a topic's update from a block and its receipts. No state is needed, so any stored height can be replayed.

pub(crate) mod orders;

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use mesa_api::{BlockSummary, Commitment, LevelChange, Topic, Trade, Update, list_event_accounts};
use mesa_served_check::Execution;
use mesa_storage::{ChainStore, StoredBlock};
use mesa_types::{
    AccountId, Block, BlockHeader, BlockResult, Envelope, Event, ExecutedBlock, Instruction, MarketId,
    ReceiptList, Side, Transaction, WalletId,
};
use parking_lot::Mutex;

use crate::backend::{Backend, RpcResult};

/// Covers the distance from the confirmed tip to the finalized one.
const CACHED_BLOCK_COUNT: usize = 64;

enum BlockSource {
    Recent(Arc<ExecutedBlock>),
    Stored(Box<StoredBlock>),
}

/// A block with indexes that are built on first use and shared by all subscriptions.
pub(crate) struct IndexedBlock {
    source: BlockSource,
    /// Pairs of an account and a receipt that concerns it, sorted and distinct.
    account_receipts: OnceLock<Vec<(AccountId, u32)>>,
    /// Pairs of a wallet and a receipt that it sent or that names its order, sorted and distinct.
    wallet_receipts: OnceLock<Vec<(WalletId, u32)>>,
    trades: OnceLock<Vec<Trade>>,
    level_changes: OnceLock<BTreeMap<MarketId, Vec<LevelChange>>>,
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
            account_receipts: OnceLock::new(),
            wallet_receipts: OnceLock::new(),
            trades: OnceLock::new(),
            level_changes: OnceLock::new(),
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

    pub fn count_receipt_bytes(&self) -> usize {
        self.get_parts().1.as_bytes().len()
    }

    /// Returns the block's update for `topic`, or `None` if the block does not concern it.
    pub fn build_update(
        &self,
        backend: &Backend,
        topic: &Topic,
        commitment: Commitment,
    ) -> RpcResult<Option<Update>> {
        let select_trades = |is_selected: &dyn Fn(&Trade) -> bool| {
            let trades = self.trades.get_or_init(|| self.collect_trades());
            let trades: Vec<_> = trades.iter().copied().filter(is_selected).collect();
            (!trades.is_empty()).then_some(Update::Trades { trades })
        };
        let (header, result) = (self.get_header(), self.get_parts().2);
        Ok(match topic {
            Topic::Slots => Some(Update::Slot),
            Topic::Blocks => {
                Some(Update::Block(BlockSummary::new(header, result, backend.get_block_time(header.height)?)))
            }
            Topic::Accounts { accounts } => self.select_transactions(backend, accounts, commitment)?,
            Topic::Book { market } => {
                let changes = self.level_changes.get_or_init(|| self.collect_level_changes()).get(market);
                changes.map(|changes| Update::BookDelta { changes: changes.clone() })
            }
            Topic::Trades { market } => select_trades(&|trade| trade.market == *market),
            Topic::Fills { wallet } => {
                select_trades(&|trade| [trade.maker_wallet, trade.taker_wallet].contains(wallet))
            }
            Topic::Orders { wallet } => self.select_order_updates(*wallet),
        })
    }

    fn select_order_updates(&self, wallet: WalletId) -> Option<Update> {
        let (block, receipts, _) = self.get_parts();
        let pairs = self.wallet_receipts.get_or_init(|| {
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
        });
        let (mut events, start) = (Vec::new(), pairs.partition_point(|pair| pair.0 < wallet));
        for &(_, index) in pairs[start..].iter().take_while(|pair| pair.0 == wallet) {
            let entry = block.iter_entries_from(index as usize).next().unwrap_or_default();
            let receipt = receipts.get(index as usize).expect("the index is a receipt's");
            orders::append_updates(&mut events, wallet, entry, receipt);
        }
        (!events.is_empty()).then_some(Update::Orders { events })
    }

    /// Returns the ascending indexes of the receipts that concern any of `accounts`, which are distinct.
    pub fn find_account_receipts(&self, accounts: &[AccountId]) -> Vec<u32> {
        let receipts = self.get_parts().1;
        let pairs = self.account_receipts.get_or_init(|| {
            let mut pairs = Vec::new();
            for (index, receipt) in (0..).zip(receipts.iter()) {
                let accounts = receipt.iter_events().flat_map(|event| list_event_accounts(&event));
                pairs.extend(accounts.map(|account| (account, index)));
            }
            pairs.sort_unstable();
            pairs.dedup();
            pairs
        });
        let mut indexes = Vec::new();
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
        let (mut entries, mut next_index) = (block.iter_entries(), 0);
        let transactions = indexes.into_iter().map(|index| {
            // The block receipt has no entry.
            let entry = entries.nth((index - next_index) as usize).unwrap_or_default();
            next_index = index + 1;
            let receipt = receipts.get(index as usize).expect("the index is a receipt's");
            let record = position.build_record(index, entry, receipt);
            let execution =
                Execution { slot: slot.0, height, entry_index: index, entry, receipt: receipt.as_bytes() };
            backend.run_receipt_check(height, |verified| {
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
            let (Instruction::PlaceOrder { quote, .. } | Instruction::PlaceExpiringOrder { quote, .. }) =
                body.instruction
            else {
                continue;
            };
            trades.extend(receipt.iter_events().filter_map(|event| {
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
