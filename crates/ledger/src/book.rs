//! One market's seats and orders, with the indexes that matching needs.
//!
//! Every operation, its hashing and its undo cost time proportional to the records that it changes.

pub(crate) mod prefetch;

use std::collections::BTreeMap;

use mesa_memory::MappedVec;
use mesa_types::catalog::MarketOpening;
use mesa_types::state::{Market, MarketDelta, MarketTables, Order, Seat};
use mesa_types::{BlockClock, Hash, MarketId, Side, WalletId};

use crate::book_commit::refresh_leaves;
use crate::book_tree::{BookTree, ForestUpdate};
use crate::expiry_queue::ExpiryQueue;
use crate::order_queues::{OrderQueues, Predecessor};
use crate::undo::Journal;
use crate::vacancy::VacancySet;

/// The prior values of one market.
#[derive(Default)]
pub(crate) struct BookUndo {
    market: Market,
    seats: Journal<Seat>,
    orders: Journal<Order>,
    /// One per removal in `orders`.
    predecessors: Vec<Predecessor>,
    /// The seat of the last write in `seats`, unless a savepoint follows that. Its next write needs no prior value.
    last_saved_seat: Option<u32>,
}

/// A market's record, and the lengths of its tables and of their undo, at one point of a block.
pub(crate) struct Savepoint {
    market: Market,
    seat_count: usize,
    order_count: usize,
    seat_write_count: usize,
    order_write_count: usize,
}

#[derive(Default)]
pub(crate) struct Book {
    pub(crate) id: MarketId,
    market: Market,
    seats: MappedVec<Seat>,
    orders: MappedVec<Order>,
    seat_by_wallet: BTreeMap<WalletId, u32>,
    /// For each seat, its orders' indexes by `client_order_id`.
    orders_by_seat: MappedVec<BTreeMap<u64, u32>>,
    queues: OrderQueues,
    /// The seats that have a `cancel_at_slot`: those without resting orders, then those with.
    scheduled_cancels: [ExpiryQueue; 2],
    /// The indexes of the orders that have an `expiry_slot`.
    orders_by_expiry: ExpiryQueue,
    vacancies: VacancySet,
    seat_tree: BookTree,
    order_tree: BookTree,
    /// The market's leaf as of the last commit, and that of its masked opening.
    pub(crate) leaf: Hash,
    pub(crate) masked_leaf: Hash,
    undo: BookUndo,
}

impl Book {
    /// Indexes and hashes `tables`, whose orders refer to existing seats.
    pub(crate) fn new(id: MarketId, tables: &MarketTables) -> Self {
        let mut book = Self { id, market: tables.market, ..Self::default() };
        for seat in &tables.seats {
            let index = book.append_seat(seat.wallet);
            book.replace_seat(index, *seat);
        }
        book.orders.extend_from_slice(&tables.orders);
        let mut orders = Vec::from_iter((0..).zip(&tables.orders));
        orders.sort_by_key(|(_, order)| order.sequence);
        for (index, order) in orders {
            match order.quantity {
                0 => book.vacancies.set_vacant(index, true),
                _ => book.store_order(index, *order, None),
            }
        }
        let mut update = ForestUpdate::default();
        book.add_to_update(0..tables.seats.len() as u32, 0..tables.orders.len() as u32, &mut update);
        update.hash_trees();
        refresh_leaves(&mut [&mut book]);
        book.take_undo();
        book
    }

    pub(crate) fn get_market(&self) -> &Market {
        &self.market
    }

    pub(crate) fn is_cancel_only(&self) -> bool {
        self.market.is_cancel_only != 0
    }

    pub(crate) fn set_cancel_only(&mut self, is_cancel_only: bool) {
        self.market.is_cancel_only = is_cancel_only.into();
    }

    pub(crate) fn as_tables(&self) -> (&[Seat], &[Order]) {
        (&self.seats, &self.orders)
    }

    pub(crate) fn count_orders(&self) -> usize {
        self.queues.count_orders(Side::Buy) + self.queues.count_orders(Side::Sell)
    }

    pub(crate) fn find_seat(&self, wallet: WalletId) -> Option<u32> {
        self.seat_by_wallet.get(&wallet).copied()
    }

    pub(crate) fn get_seat(&self, index: u32) -> &Seat {
        &self.seats[index as usize]
    }

    pub(crate) fn get_order(&self, index: u32) -> Order {
        self.orders[index as usize]
    }

    pub(crate) fn find_order(&self, seat_index: u32, client_order_id: u64) -> Option<u32> {
        self.orders_by_seat[seat_index as usize].get(&client_order_id).copied()
    }

    /// Returns the indexes of a seat's orders by ascending `sequence`.
    pub(crate) fn list_seat_orders(&self, seat_index: u32) -> Vec<u32> {
        let mut indexes: Vec<u32> = self.orders_by_seat[seat_index as usize].values().copied().collect();
        indexes.sort_unstable_by_key(|index| self.orders[*index as usize].sequence);
        indexes
    }

    /// Iterates over the orders of `side` by price-time priority.
    pub(crate) fn iter_orders(&self, side: Side) -> impl Iterator<Item = (u32, Order)> {
        self.queues.iter_indexes(side).map(|index| (index, self.get_order(index)))
    }

    /// Returns the first of [`Self::iter_orders`].
    #[inline]
    pub(crate) fn find_best_order(&self, side: Side) -> Option<(u32, Order)> {
        self.queues.find_best(side).map(|index| (index, self.get_order(index)))
    }

    /// Returns the last order of the side that has more orders, or of `side` if both have equally many.
    pub(crate) fn find_eviction_candidate(&self, side: Side) -> Option<(u32, Order)> {
        let has_more_orders =
            |other: &Side| self.queues.count_orders(*other) > self.queues.count_orders(side);
        let longer_side = [Side::Buy, Side::Sell].into_iter().find(has_more_orders).unwrap_or(side);
        self.queues.find_worst(longer_side).map(|index| (index, self.get_order(index)))
    }

    /// Returns the first seat whose scheduled cancel is due in the block of `clock`. A seat without resting orders counts only
    /// if `includes_empty_seats`.
    pub(crate) fn find_due_cancel(&self, clock: BlockClock, includes_empty_seats: bool) -> Option<u32> {
        let [empty, occupied] = self.scheduled_cancels.each_ref().map(|queue| queue.find_due(clock));
        let first = empty.filter(|_| includes_empty_seats).into_iter().chain(occupied).min();
        first.map(|(_, index)| index)
    }

    /// Returns the first order that is due in the block of `clock`.
    pub(crate) fn find_expired_order(&self, clock: BlockClock) -> Option<u32> {
        self.orders_by_expiry.find_due(clock).map(|(_, index)| index)
    }

    pub(crate) fn append_seat(&mut self, wallet: WalletId) -> u32 {
        let index = self.seats.len() as u32;
        self.seats.push(Seat::new(wallet));
        self.orders_by_seat.push(BTreeMap::new());
        self.seat_by_wallet.insert(wallet, index);
        self.undo.seats.priors.push((index, Seat::default()));
        index
    }

    pub(crate) fn update_seat(&mut self, index: u32, update: impl FnOnce(&mut Seat)) {
        let mut seat = *self.get_seat(index);
        if self.undo.last_saved_seat.replace(index) != Some(index) {
            self.undo.seats.priors.push((index, seat));
        }
        update(&mut seat);
        self.replace_seat(index, seat);
    }

    /// Stores `order` at the lowest vacant index, with the next sequence number.
    pub(crate) fn insert_order(&mut self, mut order: Order) {
        order.sequence = self.market.get_next_sequence();
        self.market.set_next_sequence(order.sequence + 1);
        let index = self.vacancies.find_lowest().unwrap_or_else(|| {
            self.orders.push(Order::default());
            self.orders.len() as u32 - 1
        });
        self.undo.orders.priors.push((index, Order::default()));
        self.store_order(index, order, None);
    }

    /// Sets the remaining quantity of a resting order; 0 removes it.
    pub(crate) fn set_order_quantity(&mut self, index: u32, quantity: u64) {
        self.undo.orders.priors.push((index, self.get_order(index)));
        match quantity {
            0 => {
                let predecessor = self.remove_order(index);
                self.undo.predecessors.push(predecessor);
            }
            _ => self.orders[index as usize].quantity = quantity,
        }
    }

    fn replace_seat(&mut self, index: u32, seat: Seat) {
        let prior = std::mem::replace(&mut self.seats[index as usize], seat);
        let get_key =
            |seat: &Seat| Some((usize::from(seat.get_order_count() > 0), seat.get_scheduled_cancel()?));
        if prior.cancel_field | seat.cancel_field != 0 && get_key(&prior) != get_key(&seat) {
            if let Some((queue_index, expiry)) = get_key(&prior) {
                self.scheduled_cancels[queue_index].remove_index(expiry, index);
            }
            if let Some((queue_index, expiry)) = get_key(&seat) {
                self.scheduled_cancels[queue_index].insert_index(expiry, index);
            }
        }
    }

    /// Stores `order` at the vacant `index`. Without a `predecessor`, it is the last of its price.
    fn store_order(&mut self, index: u32, order: Order, predecessor: Option<Predecessor>) {
        self.orders[index as usize] = order;
        self.queues.insert_order(index, &order, predecessor);
        self.orders_by_seat[order.seat as usize].insert(order.client_order_id, index);
        if let Some(expiry) = order.get_expiry() {
            self.orders_by_expiry.insert_index(expiry, index);
        }
        self.vacancies.set_vacant(index, false);
    }

    fn remove_order(&mut self, index: u32) -> Predecessor {
        let order = std::mem::take(&mut self.orders[index as usize]);
        self.orders_by_seat[order.seat as usize].remove(&order.client_order_id);
        if let Some(expiry) = order.get_expiry() {
            self.orders_by_expiry.remove_index(expiry, index);
        }
        self.vacancies.set_vacant(index, true);
        self.queues.remove_order(index, &order)
    }

    /// Returns the number of writes since the last commit.
    pub(crate) fn count_writes(&self) -> usize {
        self.undo.seats.priors.len()
            + self.undo.orders.priors.len()
            + usize::from(self.market != self.undo.market)
    }

    /// Adds the changes since the last commit to `update`, and returns them with their undo. Returns `None` if the market
    /// existed before, and every record has its prior value.
    pub(crate) fn take_changes<'a>(
        &'a mut self,
        is_new: bool,
        update: &mut ForestUpdate<'a>,
    ) -> Option<(MarketDelta, BookUndo)> {
        let undo = self.take_undo();
        let seats = undo.seats.compute_delta(|index| *self.get_seat(index));
        let orders = undo.orders.compute_delta(|index| self.get_order(index));
        let is_changed = is_new || self.market != undo.market || !seats.0.is_empty() || !orders.0.is_empty();
        let delta = MarketDelta { id: self.id, market: self.market, seats, orders };
        self.add_to_update(
            delta.seats.0.iter().map(|(index, _)| *index),
            delta.orders.0.iter().map(|(index, _)| *index),
            update,
        );
        is_changed.then_some((delta, undo))
    }

    /// Reverts the latest commit, and adds the restored records to `update`.
    pub(crate) fn roll_back<'a>(&'a mut self, undo: BookUndo, update: &mut ForestUpdate<'a>) {
        let (seats, orders) = (undo.seats.list_written(), undo.orders.list_written());
        let savepoint = Savepoint {
            market: undo.market,
            seat_count: undo.seats.length as usize,
            order_count: undo.orders.length as usize,
            seat_write_count: 0,
            order_write_count: 0,
        };
        self.undo = undo;
        self.revert_to_savepoint(&savepoint);
        self.take_undo();
        self.add_to_update(seats, orders, update);
    }

    /// Marks the current records, for [`Self::revert_to_savepoint`] before the next commit.
    pub(crate) fn create_savepoint(&mut self) -> Savepoint {
        self.undo.last_saved_seat = None;
        Savepoint {
            market: self.market,
            seat_count: self.seats.len(),
            order_count: self.orders.len(),
            seat_write_count: self.undo.seats.priors.len(),
            order_write_count: self.undo.orders.priors.len(),
        }
    }

    /// Reverts the writes since `savepoint`, and removes them from the undo.
    pub(crate) fn revert_to_savepoint(&mut self, savepoint: &Savepoint) {
        let Savepoint { market, seat_count, order_count, seat_write_count, order_write_count } = *savepoint;
        for (index, prior) in self.undo.orders.priors.split_off(order_write_count).into_iter().rev() {
            if prior.quantity == 0 {
                self.remove_order(index);
            } else if self.get_order(index).quantity == 0 {
                let predecessor = self.undo.predecessors.pop();
                self.store_order(index, prior, predecessor);
            } else {
                self.orders[index as usize] = prior;
            }
        }
        for index in order_count..self.orders.len() {
            self.vacancies.set_vacant(index as u32, false);
        }
        for seat in &self.seats[seat_count..] {
            self.seat_by_wallet.remove(&seat.wallet);
        }
        for (index, prior) in self.undo.seats.priors.split_off(seat_write_count).into_iter().rev() {
            self.replace_seat(index, prior);
        }
        (self.market, self.undo.last_saved_seat) = (market, None);
        self.orders.truncate(order_count);
        self.seats.truncate(seat_count);
        self.orders_by_seat.truncate(seat_count);
    }

    pub(crate) fn get_opening(&self) -> MarketOpening {
        let (seats, orders) = (self.seat_tree.get_commitment(), self.order_tree.get_commitment());
        MarketOpening { market: self.market, seats, orders }
    }

    fn take_undo(&mut self) -> BookUndo {
        let Self { market, seats, orders, .. } = self;
        let empty = BookUndo {
            market: *market,
            seats: Journal::new(seats.len()),
            orders: Journal::new(orders.len()),
            ..BookUndo::default()
        };
        std::mem::replace(&mut self.undo, empty)
    }

    fn add_to_update<'a>(
        &'a mut self,
        changed_seats: impl IntoIterator<Item = u32>,
        changed_orders: impl IntoIterator<Item = u32>,
        update: &mut ForestUpdate<'a>,
    ) {
        update.add_tree(&mut self.seat_tree, &self.seats, changed_seats);
        update.add_tree(&mut self.order_tree, &self.orders, changed_orders);
    }
}
