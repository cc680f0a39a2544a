//! Lookup structures over holds, seats and orders. The maps are B-trees, which no input can degrade with hash
//! collisions and which never rehash to grow.

use std::collections::{BTreeMap, BTreeSet};

use crate::order_heap::OrderHeap;
use crate::records::{Account, BUY, Hold, Order, Seat, TradeSequence, is_vacant};
use crate::table::{CompactTable, Index};
use crate::vacancy_set::VacancySet;

/// A count for each id. Only those above zero are stored.
#[derive(Default)]
pub struct Counts(BTreeMap<u32, u32>);

impl Counts {
    pub fn get_count(&self, id: u32) -> u32 {
        self.0.get(&id).copied().unwrap_or(0)
    }

    pub fn increment_count(&mut self, id: u32) {
        *self.0.entry(id).or_default() += 1;
    }

    pub fn decrement_count(&mut self, id: u32) {
        match self.0.get_mut(&id) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(self.0.remove(&id)),
        }
    }
}

/// Yields the owner of the `from` account of each live hold.
pub fn iter_payer_wallets(holds: &[Hold], accounts: &CompactTable<Account>) -> impl Iterator<Item = u32> {
    let live_holds = holds.iter().filter(|hold| !is_vacant(*hold));
    live_holds.filter_map(|hold| Some(accounts.copy_record(hold.from)?.wallet))
}

#[derive(Default)]
pub struct HoldIndex {
    /// Keyed by (`from`, `to`, `hold_id`).
    pub by_id: BTreeMap<(u32, u32, u64), u32>,
    /// The number of live holds of each `from` account.
    pub count_by_payer: Counts,
    /// (`expiry_slot`, table index).
    pub by_expiry: BTreeSet<(u64, u32)>,
    pub vacant: VacancySet,
}

impl Index<Hold> for HoldIndex {
    fn insert(&mut self, index: u32, hold: &Hold) {
        if is_vacant(hold) {
            self.vacant.insert(index);
        } else {
            self.by_id.insert((hold.from, hold.to, hold.hold_id), index);
            self.count_by_payer.increment_count(hold.from);
            self.by_expiry.insert((hold.expiry_slot, index));
        }
    }

    fn remove(&mut self, index: u32, hold: &Hold) {
        if is_vacant(hold) {
            self.vacant.remove(index);
        } else {
            self.by_id.remove(&(hold.from, hold.to, hold.hold_id));
            self.count_by_payer.decrement_count(hold.from);
            self.by_expiry.remove(&(hold.expiry_slot, index));
        }
    }

    fn has_same_keys(old: &Hold, new: &Hold) -> bool {
        old == new
    }
}

#[derive(Default)]
pub struct TradeSequenceIndex {
    pub by_wallet: BTreeMap<u32, u32>,
}

impl Index<TradeSequence> for TradeSequenceIndex {
    fn insert(&mut self, index: u32, sequence: &TradeSequence) {
        self.by_wallet.insert(sequence.wallet, index);
    }

    fn remove(&mut self, _: u32, sequence: &TradeSequence) {
        self.by_wallet.remove(&sequence.wallet);
    }

    fn has_same_keys(old: &TradeSequence, new: &TradeSequence) -> bool {
        old.wallet == new.wallet
    }
}

#[derive(Default)]
pub struct SeatIndex {
    pub by_wallet: BTreeMap<u32, u32>,
    /// (`cancel_at_slot`, seat index) of the seats that have scheduled a cancellation.
    pub by_cancel_slot: BTreeSet<(u64, u32)>,
    /// The part of `by_cancel_slot` that has resting orders.
    pub with_orders_by_cancel_slot: BTreeSet<(u64, u32)>,
}

impl Index<Seat> for SeatIndex {
    fn insert(&mut self, index: u32, seat: &Seat) {
        self.by_wallet.insert(seat.wallet, index);
        if seat.cancel_at_slot != 0 {
            self.by_cancel_slot.insert((seat.cancel_at_slot, index));
            if seat.order_count > 0 {
                self.with_orders_by_cancel_slot.insert((seat.cancel_at_slot, index));
            }
        }
    }

    fn remove(&mut self, index: u32, seat: &Seat) {
        self.by_wallet.remove(&seat.wallet);
        self.by_cancel_slot.remove(&(seat.cancel_at_slot, index));
        self.with_orders_by_cancel_slot.remove(&(seat.cancel_at_slot, index));
    }

    fn has_same_keys(old: &Seat, new: &Seat) -> bool {
        (old.wallet, old.cancel_at_slot) == (new.wallet, new.cancel_at_slot)
            && (new.cancel_at_slot == 0 || (old.order_count == 0) == (new.order_count == 0))
    }
}

/// Only the longer side of a full market needs its worst order, so a side shorter than this does not track it.
const MIN_LONG_SIDE_ORDERS: usize = 2048;
const PAGE_SEAT_COUNT: usize = 256;
type SeatPage = [BTreeMap<u64, u32>; PAGE_SEAT_COUNT];

#[derive(Default)]
pub struct OrderIndex {
    by_priority: [OrderHeap; 2],
    /// The worst order first, for each side that has been long since it was last empty.
    by_reverse_priority: [OrderHeap; 2],
    /// For each seat, its orders keyed by `client_order_id`. A page is allocated when a seat in it has an order.
    by_seat: Vec<Option<Box<SeatPage>>>,
    /// (`expiry_slot`, table index) of the orders that expire.
    pub by_expiry: BTreeSet<(u64, u32)>,
    pub vacant: VacancySet,
}

/// The best order of a side has the lowest value.
fn compute_priority(order: &Order) -> u128 {
    let price_rank = if order.side == BUY { !order.price } else { order.price };
    u128::from(price_rank) << 64 | u128::from(order.sequence)
}

impl OrderIndex {
    pub fn count_orders(&self) -> usize {
        self.by_priority.iter().map(OrderHeap::count_orders).sum()
    }

    pub fn get_side(&self, side: u8) -> &OrderHeap {
        &self.by_priority[usize::from(side)]
    }

    /// Returns the worst order of a side that has at least `MIN_LONG_SIDE_ORDERS`.
    pub fn find_worst_order(&self, side: u8) -> Option<u32> {
        self.by_reverse_priority[usize::from(side)].find_best()
    }

    fn find_seat_orders(&self, seat: u32) -> Option<&BTreeMap<u64, u32>> {
        let page = self.by_seat.get(seat as usize / PAGE_SEAT_COUNT)?.as_ref()?;
        Some(&page[seat as usize % PAGE_SEAT_COUNT])
    }

    #[inline]
    fn get_seat_orders(&mut self, seat: u32) -> &mut BTreeMap<u64, u32> {
        let page_index = seat as usize / PAGE_SEAT_COUNT;
        if self.by_seat.len() <= page_index {
            self.by_seat.resize_with(page_index + 1, || None);
        }
        let create_page = || Box::new([const { BTreeMap::new() }; PAGE_SEAT_COUNT]);
        &mut self.by_seat[page_index].get_or_insert_with(create_page)[seat as usize % PAGE_SEAT_COUNT]
    }

    pub fn find_order(&self, seat: u32, client_order_id: u64) -> Option<u32> {
        self.find_seat_orders(seat)?.get(&client_order_id).copied()
    }

    pub fn iter_seat(&self, seat: u32) -> impl Iterator<Item = u32> {
        self.find_seat_orders(seat).into_iter().flat_map(|orders| orders.values().copied())
    }
}

impl Index<Order> for OrderIndex {
    #[inline]
    fn insert(&mut self, index: u32, order: &Order) {
        if is_vacant(order) {
            return self.vacant.insert(index);
        }
        let (side, priority) = (usize::from(order.side), compute_priority(order));
        let (heap, reverse_heap) = (&mut self.by_priority[side], &mut self.by_reverse_priority[side]);
        heap.insert(index, priority);
        if reverse_heap.count_orders() > 0 {
            reverse_heap.insert(index, !priority);
        } else if heap.count_orders() >= MIN_LONG_SIDE_ORDERS {
            heap.iter_nodes().for_each(|(index, priority)| reverse_heap.insert(index, !priority));
        }
        self.get_seat_orders(order.seat).insert(order.client_order_id, index);
        if order.get_expiry_slot() != 0 {
            self.by_expiry.insert((order.get_expiry_slot(), index));
        }
    }

    #[inline]
    fn remove(&mut self, index: u32, order: &Order) {
        if is_vacant(order) {
            return self.vacant.remove(index);
        }
        self.by_priority[usize::from(order.side)].remove(index);
        let reverse_heap = &mut self.by_reverse_priority[usize::from(order.side)];
        if reverse_heap.count_orders() > 0 {
            reverse_heap.remove(index);
        }
        self.get_seat_orders(order.seat).remove(&order.client_order_id);
        if order.get_expiry_slot() != 0 {
            self.by_expiry.remove(&(order.get_expiry_slot(), index));
        }
    }

    fn has_same_keys(old: &Order, new: &Order) -> bool {
        Order { quantity: new.quantity, ..*old } == *new
    }
}
