//! Consistent reads of the state after one block: the base state under the deltas of the blocks above it.

use std::collections::BTreeMap;

use std::sync::Arc;

use bytemuck::Pod;
use mesa_types::state::{Account, Asset, Global, Hold, Market, MarketDelta, Order, Seat, TableDelta, Wallet};
use mesa_types::{AccountId, AssetId, MarketId, Side, StateDelta, WalletId};
use parking_lot::RwLockReadGuard;

use super::BaseState;
use super::change_index::ChangeIndexes;
use crate::chain::Chain;
use crate::{ChainPosition, OrderBook, PriceLevel, ReadLevel};

/// The state after one block. It holds a read lock, so drop it promptly and never hold two on one thread.
pub struct StateView<'a> {
    base: RwLockReadGuard<'a, BaseState>,
    chain: Arc<Chain>,
    changes: &'a ChangeIndexes,
    position: ChainPosition,
}

impl<'a> StateView<'a> {
    /// `chain` must have been loaded after `base` was locked, so that it has every block above the base.
    pub(crate) fn new(
        base: RwLockReadGuard<'a, BaseState>,
        chain: Arc<Chain>,
        changes: &'a ChangeIndexes,
        level: ReadLevel,
    ) -> Self {
        Self { position: chain.get_position(level), base, chain, changes }
    }

    /// Returns the block that the view reflects.
    pub fn get_position(&self) -> ChainPosition {
        self.position
    }

    /// Returns the global record.
    pub fn get_global(&self) -> Global {
        self.base.global
    }

    /// Returns the length of the wallet table.
    pub fn get_wallet_count(&self) -> usize {
        count_records(&self.base.wallets.records, self.iter_deltas().map(|delta| &delta.wallets))
    }

    /// Returns the length of the account table.
    pub fn get_account_count(&self) -> usize {
        count_records(&self.base.accounts.records, self.iter_deltas().map(|delta| &delta.accounts))
    }

    /// Returns a wallet.
    pub fn get_wallet(&self, id: WalletId) -> Option<Wallet> {
        let deltas = self.iter_deltas_from(self.changes.wallets.get_last_change_bound(id.0));
        get_record(&self.base.wallets.records, deltas.map(|delta| &delta.wallets), id.0)
    }

    /// Returns the next nonce of each of `wallets`.
    pub fn get_nonces(&self, wallets: &[WalletId]) -> Vec<Option<u64>> {
        wallets.iter().map(|id| Some(self.get_wallet(*id)?.nonce)).collect()
    }

    /// Returns an account.
    pub fn get_account(&self, id: AccountId) -> Option<Account> {
        let deltas = self.iter_deltas_from(self.changes.accounts.get_last_change_bound(id.0));
        get_record(&self.base.accounts.records, deltas.map(|delta| &delta.accounts), id.0)
    }

    /// Returns the accounts of `wallet`, oldest first.
    pub fn list_accounts(&self, wallet: WalletId) -> Vec<(AccountId, Account)> {
        let load_account = |id| Some((id, self.get_account(id)?));
        let last = self.get_wallet(wallet).and_then(|wallet| load_account(wallet.last_account));
        let mut accounts: Vec<_> =
            std::iter::successors(last, |(_, account)| load_account(account.previous_account)).collect();
        accounts.reverse();
        accounts
    }

    /// Returns an asset.
    pub fn get_asset(&self, id: AssetId) -> Option<Asset> {
        get_record(&self.base.assets.records, self.iter_deltas().map(|delta| &delta.assets), id.0)
    }

    /// Returns the assets by id.
    pub fn list_assets(&self) -> Vec<Asset> {
        (0..).map_while(|id| self.get_asset(AssetId(id))).collect()
    }

    /// Returns a market.
    pub fn get_market(&self, id: MarketId) -> Option<Market> {
        let changed = self.iter_market_deltas(id).next().map(|delta| delta.market);
        changed.or_else(|| Some(self.base.markets.get(id.to_index())?.market))
    }

    /// Returns the markets by id.
    pub fn list_markets(&self) -> Vec<Market> {
        (0..).map_while(|id| self.get_market(MarketId(id))).collect()
    }

    /// Returns the seat of `wallet` in `market`.
    pub fn get_seat(&self, market: MarketId, wallet: WalletId) -> Option<Seat> {
        let mut deltas = self.iter_market_deltas(market).map(|delta| &delta.seats);
        let state = self.base.markets.get(market.to_index());
        match state.and_then(|state| Some((state, *state.seat_indexes.get(&wallet)?))) {
            Some((state, index)) => get_record(&state.seats.records, deltas, index),
            None => deltas
                .find_map(|delta| delta.0.iter().map(|entry| entry.1).find(|seat| seat.wallet == wallet)),
        }
    }

    /// Returns at most `limit` of the live holds from or to `account`.
    pub fn list_holds(&self, account: AccountId, limit: usize) -> Vec<Hold> {
        let changes = merge_deltas(self.iter_deltas().map(|delta| &delta.holds));
        let unchanged = self.base.hold_indexes.range((account, 0)..=(account, u32::MAX));
        let unchanged = unchanged.filter(|(_, index)| changes.get(*index).is_none());
        let changed = changes.0.iter().map(|entry| entry.1);
        unchanged
            .map(|(_, index)| self.base.holds.records[*index as usize])
            .chain(changed.filter(|hold| hold.amount != 0 && (hold.from == account || hold.to == account)))
            .take(limit)
            .collect()
    }

    /// Returns the best `depth` price levels of each side. It scans the market's orders.
    pub fn get_order_book(&self, market: MarketId, depth: usize) -> Option<OrderBook> {
        self.get_market(market)?;
        let (mut bids, mut asks) = (BestLevels::new(depth), BestLevels::new(depth));
        self.visit_orders(market, |order| match order.get_side() {
            Side::Buy => bids.add_order(!order.price, order),
            Side::Sell => asks.add_order(order.price, order),
        });
        Some(OrderBook {
            bids: bids.levels.into_values().collect(),
            asks: asks.levels.into_values().collect(),
        })
    }

    /// Returns the resting orders of `wallet` in `market`, oldest first.
    pub fn list_orders(&self, market: MarketId, wallet: WalletId) -> Vec<Order> {
        let mut orders = Vec::new();
        if self.get_seat(market, wallet).is_some_and(|seat| seat.order_count > 0) {
            self.visit_orders(market, |order| orders.extend((order.wallet == wallet).then_some(*order)));
        }
        orders.sort_unstable_by_key(|order| order.sequence);
        orders
    }

    fn visit_orders(&self, market: MarketId, visit: impl FnMut(&Order)) {
        let base = self.base.markets.get(market.to_index()).map_or(&[][..], |state| &state.orders.records);
        let deltas = || self.iter_market_deltas(market).map(|delta| &delta.orders);
        let mut is_visited = vec![false; count_records(base, deltas())];
        let changed = deltas().flat_map(|delta| &delta.0).map(|(index, order)| (*index as usize, order));
        changed
            .chain(base.iter().enumerate())
            .filter(|(index, order)| !std::mem::replace(&mut is_visited[*index], true) && order.quantity != 0)
            .map(|(_, order)| order)
            .for_each(visit);
    }

    /// Iterates over the deltas above the base state, newest first.
    fn iter_deltas(&self) -> impl Iterator<Item = &StateDelta> {
        self.iter_deltas_from(self.position.height)
    }

    /// Like [`Self::iter_deltas`], without the blocks above `height`.
    fn iter_deltas_from(&self, height: u64) -> impl Iterator<Item = &StateDelta> {
        let entries =
            self.chain.get_entries(self.base.height, height.clamp(self.base.height, self.position.height));
        entries.iter().rev().map(|entry| &*entry.executed.delta)
    }

    fn iter_market_deltas(&self, id: MarketId) -> impl Iterator<Item = &MarketDelta> {
        self.iter_deltas().filter_map(move |delta| {
            delta.markets.get(delta.markets.binary_search_by_key(&id, |market| market.id).ok()?)
        })
    }
}

fn get_record<'a, R: Pod>(
    base: &'a [R],
    mut deltas: impl Iterator<Item = &'a TableDelta<R>>,
    index: u32,
) -> Option<R> {
    deltas.find_map(|delta| delta.get(index)).or_else(|| base.get(index as usize)).copied()
}

fn count_records<'a, R: Pod>(base: &[R], deltas: impl Iterator<Item = &'a TableDelta<R>>) -> usize {
    deltas.filter_map(|delta| delta.0.last()).map(|entry| entry.0 as usize + 1).fold(base.len(), usize::max)
}

/// Combines `deltas`, which are ordered newest first.
fn merge_deltas<'a, R: Pod>(deltas: impl Iterator<Item = &'a TableDelta<R>>) -> TableDelta<R> {
    let mut records: Vec<_> = deltas.flat_map(|delta| delta.0.iter().copied()).collect();
    records.sort_by_key(|entry| entry.0);
    records.dedup_by_key(|entry| entry.0);
    TableDelta(records)
}

/// The `depth` levels with the lowest rank among the orders added so far.
struct BestLevels {
    levels: BTreeMap<u64, PriceLevel>,
    depth: usize,
    max_rank: u64,
}

impl BestLevels {
    fn new(depth: usize) -> Self {
        Self { levels: BTreeMap::new(), depth, max_rank: u64::MAX }
    }

    fn add_order(&mut self, rank: u64, order: &Order) {
        if rank > self.max_rank {
            return;
        }
        let level =
            self.levels.entry(rank).or_insert(PriceLevel { price: order.price, quantity: 0, order_count: 0 });
        level.quantity = level.quantity.saturating_add(order.quantity);
        level.order_count += 1;
        if self.levels.len() > self.depth {
            self.levels.pop_last();
            self.max_rank = self.levels.last_key_value().map_or(0, |(rank, _)| *rank);
        }
    }
}
