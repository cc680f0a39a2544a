//! Reads of the state through a secondary index. Each entry that is used is checked against the record that it names.

use std::fmt::Debug;

use mesa_types::state::{Hold, Order, Seat, TableDelta};
use mesa_types::{AccountId, MarketId, Side, StateDelta, WalletId};
use parking_lot::MutexGuard;

use super::Table;
use super::indexes::{LevelOrders, OrderIndex};
use super::table_index::{IndexState, RecordIndex, TableIndex};
use super::view::{StateView, find_market_delta, get_record};
use crate::error::{Result, StorageError};
use crate::{OrderBook, PriceLevel};

/// A locked index and its table, both at the height of a view.
pub(super) struct IndexReader<'a, I: RecordIndex> {
    pub state: MutexGuard<'a, IndexState<I>>,
    table: &'a Table<I::Record>,
    /// Newest first.
    deltas: Vec<&'a TableDelta<I::Record>>,
}

impl<I: RecordIndex<Record: Debug>> IndexReader<'_, I> {
    /// Returns the record at `index`, which the index lists under `key`, if `has_key` holds for it.
    pub fn read_record(
        &self,
        index: u32,
        key: impl Debug,
        has_key: impl FnOnce(&I::Record) -> bool,
    ) -> Result<I::Record> {
        let record = get_record(self.table, self.deltas.iter().copied(), index);
        record.filter(has_key).ok_or_else(|| StorageError::Inconsistent {
            reason: format!(
                "at height {}, the index lists record {index} under {key:?}, but it is {record:?}",
                self.state.height
            ),
        })
    }
}

/// These methods may wait for another reader of the same index. They take time in proportion to their result, plus the
/// records of the table that changed since the preceding read. A contradiction is [`StorageError::Inconsistent`].
impl StateView<'_> {
    /// Returns the first `limit` live holds from or to `account` whose `(hold_id, from)` is above `after`, ascending.
    pub fn list_holds(
        &self,
        account: AccountId,
        after: Option<(u64, AccountId)>,
        limit: usize,
    ) -> Result<Vec<Hold>> {
        let reader = self
            .open_index(&self.shared.base.holds, &self.shared.base.hold_index, |delta| Some(&delta.holds));
        let start = after.map_or((account, 0, AccountId(0), 0), |(id, from)| (account, id, from, u32::MAX));
        let keys = reader.state.index.0.range(start..).take_while(|key| key.0 == account).take(limit);
        let read_hold = |key @ &(_, hold_id, from, index)| {
            reader.read_record(index, key, |hold| {
                hold.amount != 0
                    && (hold.hold_id, hold.get_from()) == (hold_id, from)
                    && [hold.get_from(), hold.get_to()].contains(&account)
            })
        };
        keys.map(read_hold).collect()
    }

    /// Returns the seat of `wallet` in `market`.
    pub fn get_seat(&self, market: MarketId, wallet: WalletId) -> Result<Option<Seat>> {
        let Some(book) = self.shared.base.get_book(market) else { return Ok(None) };
        let reader = self.open_index(&book.seats, &book.seat_index, |delta| {
            Some(&find_market_delta(delta, market)?.seats)
        });
        let key = reader.state.index.0.range((wallet, 0)..=(wallet, u32::MAX)).next();
        key.map(|&(_, index)| reader.read_record(index, wallet, |seat| seat.wallet == wallet)).transpose()
    }

    /// Returns the best `depth` price levels of each side, or `None` if `market` does not exist.
    pub fn get_order_book(&self, market: MarketId, depth: usize) -> Result<Option<OrderBook>> {
        self.read_orders(market, |reader| {
            let read_level = |side: Side, (&price, level): (&u64, &LevelOrders)| {
                let order_count = level.indexes.len() as u32;
                // One order stands for the level, because a level can hold the whole book.
                let index = *level.indexes.first().expect("a level has an order");
                reader.read_record(index, (side, price, level.quantity), |order| {
                    let other_quantity = level.quantity.checked_sub(order.quantity.into());
                    (order.get_side(), order.price) == (side, price)
                        && order.quantity != 0
                        && other_quantity.is_some_and(|quantity| (quantity == 0) == (order_count == 1))
                })?;
                Ok(PriceLevel { price, quantity: level.quantity.try_into().unwrap_or(u64::MAX), order_count })
            };
            let OrderIndex { bids, asks, .. } = &reader.state.index;
            Ok(OrderBook {
                bids: bids
                    .iter()
                    .rev()
                    .take(depth)
                    .map(|level| read_level(Side::Buy, level))
                    .collect::<Result<_>>()?,
                asks: asks
                    .iter()
                    .take(depth)
                    .map(|level| read_level(Side::Sell, level))
                    .collect::<Result<_>>()?,
            })
        })
    }

    /// Returns the oldest `limit` resting orders of `wallet` in `market` whose sequence is above `after_sequence`.
    /// A complete list is checked against the seat's `order_count`.
    pub fn list_orders(
        &self,
        market: MarketId,
        wallet: WalletId,
        after_sequence: Option<u64>,
        limit: usize,
    ) -> Result<Vec<Order>> {
        let start = after_sequence.map_or((wallet, 0, 0), |sequence| (wallet, sequence, u32::MAX));
        let orders = self.read_orders(market, |reader| {
            let keys = reader.state.index.wallet_orders.range(start..).take_while(|key| key.0 == wallet);
            let read_order = |key @ &(_, sequence, index)| {
                reader.read_record(index, key, |order| {
                    order.quantity != 0 && (order.wallet, order.sequence) == (wallet, sequence)
                })
            };
            keys.take(limit).map(read_order).collect::<Result<Vec<_>>>()
        })?;
        let orders = orders.unwrap_or_default();
        if after_sequence.is_none() && orders.len() < limit {
            let expected = self.get_seat(market, wallet)?.map_or(0, |seat| seat.get_order_count() as usize);
            if orders.len() != expected {
                let (height, actual) = (self.get_position().height, orders.len());
                return Err(StorageError::Inconsistent {
                    reason: format!(
                        "at height {height}, wallet {wallet} has {actual} indexed orders in market {market}, expected {expected}"
                    ),
                });
            }
        }
        Ok(orders)
    }

    /// Returns a resting order of `wallet` in `market` that has `client_order_id`.
    pub fn find_order(
        &self,
        market: MarketId,
        wallet: WalletId,
        client_order_id: u64,
    ) -> Result<Option<Order>> {
        let Some(book) = self.shared.base.get_book(market) else { return Ok(None) };
        let reader = self.open_index(&book.orders, &book.client_order_index, |delta| {
            Some(&find_market_delta(delta, market)?.orders)
        });
        let mut keys =
            reader.state.index.0.range((wallet, client_order_id, 0)..=(wallet, client_order_id, u32::MAX));
        let has_key = |order: &Order| {
            order.quantity != 0 && (order.wallet, order.client_order_id) == (wallet, client_order_id)
        };
        keys.next().map(|key| reader.read_record(key.2, key, has_key)).transpose()
    }

    fn read_orders<T>(
        &self,
        market: MarketId,
        read: impl FnOnce(&IndexReader<'_, OrderIndex>) -> Result<T>,
    ) -> Result<Option<T>> {
        let book = self.get_market(market).and_then(|_| self.shared.base.get_book(market));
        book.map(|book| {
            read(&self.open_index(&book.orders, &book.order_index, |delta| {
                Some(&find_market_delta(delta, market)?.orders)
            }))
        })
        .transpose()
    }

    /// Locks the `index` of `table` and moves it to this view's height.
    pub(super) fn open_index<'a, I: RecordIndex>(
        &'a self,
        table: &'a Table<I::Record>,
        index: &'a TableIndex<I>,
        select_delta: impl Fn(&StateDelta) -> Option<&TableDelta<I::Record>>,
    ) -> IndexReader<'a, I> {
        let (mut state, mut indexes) = index.lock_index(self.level);
        let height = self.get_position().height;
        let mut add_changes = |delta: &StateDelta| {
            indexes.extend(select_delta(delta).into_iter().flat_map(|delta| &delta.0).map(|entry| entry.0))
        };
        if state.height <= height {
            self.iter_deltas()
                .take((height - state.height.max(self.base_height)) as usize)
                .for_each(add_changes);
        } else {
            // A newer view was here first. The pin keeps the blocks above this view in the chain.
            let chain = self.shared.load_chain();
            chain
                .get_entries(height, state.height)
                .iter()
                .for_each(|entry| add_changes(&entry.executed.delta));
        }
        indexes.sort_unstable();
        indexes.dedup();
        let deltas: Vec<_> = self.iter_deltas().filter_map(select_delta).collect();
        for index in indexes {
            state.update_record(index, get_record(table, deltas.iter().copied(), index));
        }
        state.height = height;
        IndexReader { state, table, deltas }
    }
}
