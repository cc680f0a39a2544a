//! Lookup structures over the tables. Most maps are B-trees, which no input can degrade with hash
//! collisions and which never rehash to grow.

use std::collections::{BTreeMap, BTreeSet};

use bytemuck::{Pod, Zeroable};

use crate::deadline::{Deadline, DeadlineQueue};
use crate::order_heap::OrderHeap;
use crate::prefetch::prefetch_value;
use crate::probe_table::{ProbeTable, TableEntry, hash_index};
use crate::records::{
    BUY, Hold, HoldTerms, Order, PaymentLog, PaymentPage, Seat, TemporarySequence, TradeSequence, is_vacant,
};
use crate::seat_orders::SeatOrders;
use crate::table::Index;
use crate::vacancy_set::VacancySet;

/// A count for each id. Only those above zero are stored.
#[derive(Debug, Default, PartialEq)]
pub struct Counts(BTreeMap<u32, u32>);

impl Counts {
    pub fn get_count(&self, id: u32) -> u32 {
        self.0.get(&id).copied().unwrap_or(0)
    }

    pub fn increment_count(&mut self, id: u32) {
        *self.0.entry(id).or_default() += 1;
    }

    fn change_count(&mut self, id: u32, is_increment: bool) {
        if is_increment { self.increment_count(id) } else { self.decrement_count(id) }
    }

    pub fn decrement_count(&mut self, id: u32) {
        match self.0.get_mut(&id) {
            Some(count) if *count > 1 => *count -= 1,
            _ => drop(self.0.remove(&id)),
        }
    }
}

/// The number of live holds on all accounts of each wallet. A hold does not name the wallet, so `HoldIndex` cannot keep it.
#[derive(Default)]
pub struct WalletHoldCounts {
    pub counts: Counts,
    /// Since the start of the block, each wallet whose count changed, and whether it rose.
    pub log: Vec<(u32, bool)>,
}

impl WalletHoldCounts {
    pub fn change_count(&mut self, wallet: u32, is_increment: bool) {
        self.counts.change_count(wallet, is_increment);
        self.log.push((wallet, is_increment));
    }

    /// Undoes the latest block that has not been undone, whose log was `changes`.
    pub fn revert_changes(&mut self, changes: &[(u32, bool)]) {
        changes
            .iter()
            .rev()
            .for_each(|&(wallet, is_increment)| self.counts.change_count(wallet, !is_increment));
    }
}

#[derive(Default)]
pub struct HoldIndex {
    /// Keyed by (`from`, `to`, `hold_id`).
    pub by_id: BTreeMap<(u32, u32, u64), u32>,
    /// The number of live holds of each `from` account.
    pub count_by_payer: Counts,
    pub by_expiry: DeadlineQueue,
    pub vacant: VacancySet,
}

impl Index<Hold> for HoldIndex {
    fn insert(&mut self, index: u32, hold: &Hold) {
        if is_vacant(hold) {
            self.vacant.insert(index);
        } else {
            self.by_id.insert(hold.get_key(), index);
            self.count_by_payer.increment_count(hold.get_from());
            self.by_expiry.insert(hold.get_expiry(), index);
        }
    }

    fn remove(&mut self, index: u32, hold: &Hold) {
        if is_vacant(hold) {
            self.vacant.remove(index);
        } else {
            self.by_id.remove(&hold.get_key());
            self.count_by_payer.decrement_count(hold.get_from());
            self.by_expiry.remove(hold.get_expiry(), index);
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
pub struct HoldTermsIndex {
    /// Keyed by the hold's table index.
    pub by_hold: BTreeMap<u32, u32>,
    pub vacant: VacancySet,
}

impl Index<HoldTerms> for HoldTermsIndex {
    fn insert(&mut self, index: u32, terms: &HoldTerms) {
        match terms.hold.checked_sub(1) {
            Some(hold) => drop(self.by_hold.insert(hold, index)),
            None => self.vacant.insert(index),
        }
    }

    fn remove(&mut self, index: u32, terms: &HoldTerms) {
        match terms.hold.checked_sub(1) {
            Some(hold) => drop(self.by_hold.remove(&hold)),
            None => self.vacant.remove(index),
        }
    }

    fn has_same_keys(old: &HoldTerms, new: &HoldTerms) -> bool {
        old.hold == new.hold
    }
}

#[derive(Default)]
pub struct TemporarySequenceIndex {
    /// Keyed by (`wallet`, `name`).
    pub by_name: BTreeMap<(u32, [u8; 16]), u32>,
    pub by_deadline: DeadlineQueue,
    pub vacant: VacancySet,
}

impl Index<TemporarySequence> for TemporarySequenceIndex {
    fn insert(&mut self, index: u32, sequence: &TemporarySequence) {
        if is_vacant(sequence) {
            return self.vacant.insert(index);
        }
        self.by_name.insert((sequence.wallet, sequence.name), index);
        self.by_deadline.insert(Deadline::from_time(sequence.get_deadline_ms()), index);
    }

    fn remove(&mut self, index: u32, sequence: &TemporarySequence) {
        if is_vacant(sequence) {
            return self.vacant.remove(index);
        }
        self.by_name.remove(&(sequence.wallet, sequence.name));
        self.by_deadline.remove(Deadline::from_time(sequence.get_deadline_ms()), index);
    }

    fn has_same_keys(old: &TemporarySequence, new: &TemporarySequence) -> bool {
        (old.wallet, old.name, old.get_deadline_ms()) == (new.wallet, new.name, new.get_deadline_ms())
    }
}

#[derive(Default)]
pub struct PaymentLogIndex {
    pub by_wallet: BTreeMap<u32, u32>,
}

impl Index<PaymentLog> for PaymentLogIndex {
    fn insert(&mut self, index: u32, log: &PaymentLog) {
        self.by_wallet.insert(log.wallet, index);
    }

    fn remove(&mut self, _: u32, log: &PaymentLog) {
        self.by_wallet.remove(&log.wallet);
    }

    fn has_same_keys(old: &PaymentLog, new: &PaymentLog) -> bool {
        old.wallet == new.wallet
    }
}

#[derive(Default)]
pub struct PaymentPageIndex {
    /// Keyed by (`wallet`, `first_index`).
    pub used_pages: BTreeMap<(u32, u64), u32>,
    /// (`wallet`, table index).
    pub spare_pages: BTreeSet<(u32, u32)>,
    pub vacant: VacancySet,
}

impl PaymentPageIndex {
    /// Yields the spare pages of `wallet` by ascending table index.
    pub fn iter_spare_pages(&self, wallet: u32) -> impl DoubleEndedIterator<Item = u32> {
        self.spare_pages.range((wallet, 0)..=(wallet, u32::MAX)).map(|(_, index)| *index)
    }
}

impl Index<PaymentPage> for PaymentPageIndex {
    fn insert(&mut self, index: u32, page: &PaymentPage) {
        match page.status {
            PaymentPage::USED => drop(self.used_pages.insert((page.wallet, page.get_first_index()), index)),
            PaymentPage::SPARE => drop(self.spare_pages.insert((page.wallet, index))),
            _ => self.vacant.insert(index),
        }
    }

    fn remove(&mut self, index: u32, page: &PaymentPage) {
        match page.status {
            PaymentPage::USED => drop(self.used_pages.remove(&(page.wallet, page.get_first_index()))),
            PaymentPage::SPARE => drop(self.spare_pages.remove(&(page.wallet, index))),
            _ => self.vacant.remove(index),
        }
    }

    fn has_same_keys(old: &PaymentPage, new: &PaymentPage) -> bool {
        old == new
    }
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct SeatEntry {
    wallet: u32,
    /// The seat's index plus 1.
    seat_number: u32,
}

impl TableEntry for SeatEntry {
    fn get_hash(&self) -> u32 {
        hash_index(self.wallet)
    }

    fn is_free(&self) -> bool {
        self.seat_number == 0
    }
}

#[derive(Default)]
pub struct SeatIndex {
    by_wallet: ProbeTable<SeatEntry>,
    /// The seats that have scheduled a cancellation.
    pub by_cancel_slot: DeadlineQueue,
    /// The part of `by_cancel_slot` that has resting orders.
    pub with_orders_by_cancel_slot: DeadlineQueue,
}

impl SeatIndex {
    #[inline]
    pub fn find_seat(&self, wallet: u32) -> Option<u32> {
        self.by_wallet
            .find_entry(hash_index(wallet), |entry| entry.wallet == wallet)
            .map(|entry| entry.seat_number - 1)
    }

    #[inline]
    pub fn prefetch_seat(&self, wallet: u32) {
        self.by_wallet.prefetch_slot(hash_index(wallet));
    }
}

impl Index<Seat> for SeatIndex {
    fn insert(&mut self, index: u32, seat: &Seat) {
        self.by_wallet.insert(SeatEntry { wallet: seat.wallet, seat_number: index + 1 });
        if seat.get_cancel_deadline().value != 0 {
            self.by_cancel_slot.insert(seat.get_cancel_deadline(), index);
            if seat.get_order_count() > 0 {
                self.with_orders_by_cancel_slot.insert(seat.get_cancel_deadline(), index);
            }
        }
    }

    fn remove(&mut self, index: u32, seat: &Seat) {
        self.by_wallet.remove(hash_index(seat.wallet), |entry| entry.seat_number == index + 1);
        self.by_cancel_slot.remove(seat.get_cancel_deadline(), index);
        self.with_orders_by_cancel_slot.remove(seat.get_cancel_deadline(), index);
    }

    fn has_same_keys(old: &Seat, new: &Seat) -> bool {
        (old.wallet, old.get_cancel_deadline()) == (new.wallet, new.get_cancel_deadline())
            && (new.get_cancel_deadline().value == 0
                || (old.get_order_count() == 0) == (new.get_order_count() == 0))
    }
}

/// Only the longer side of a full market needs its worst order, so a side shorter than this does not track it.
const MIN_LONG_SIDE_ORDERS: usize = 2048;
const PAGE_SEAT_COUNT: usize = 16;

#[repr(align(64))]
struct SeatPage([SeatOrders; PAGE_SEAT_COUNT]);

#[derive(Default)]
pub struct OrderIndex {
    by_priority: [OrderHeap; 2],
    /// The worst order first, for each side that has been long since it was last empty.
    by_reverse_priority: [Option<Box<OrderHeap>>; 2],
    /// For each seat, its orders. A page is allocated when a seat in it has an order.
    by_seat: Vec<Option<Box<SeatPage>>>,
    /// The orders that expire.
    pub by_expiry: DeadlineQueue,
    pub vacant: VacancySet,
}

/// The best order of a side has the lowest value.
fn compute_priority(order: &Order) -> u128 {
    let price_rank = if order.get_side() == BUY { !order.price } else { order.price };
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
        self.by_reverse_priority[usize::from(side)].as_ref()?.find_best()
    }

    #[inline]
    pub fn prefetch_roots(&self) {
        self.by_priority.iter().for_each(OrderHeap::prefetch_ends);
        self.by_seat.first().into_iter().for_each(prefetch_value);
    }

    #[inline]
    pub fn find_seat_orders(&self, seat: u32) -> Option<&SeatOrders> {
        let page = self.by_seat.get(seat as usize / PAGE_SEAT_COUNT)?.as_ref()?;
        Some(&page.0[seat as usize % PAGE_SEAT_COUNT])
    }

    #[inline]
    fn get_seat_orders(&mut self, seat: u32) -> &mut SeatOrders {
        let page_index = seat as usize / PAGE_SEAT_COUNT;
        if self.by_seat.len() <= page_index {
            self.by_seat.resize_with(page_index + 1, || None);
        }
        let create_page = || Box::new(SeatPage([SeatOrders::EMPTY; PAGE_SEAT_COUNT]));
        &mut self.by_seat[page_index].get_or_insert_with(create_page).0[seat as usize % PAGE_SEAT_COUNT]
    }

    pub fn find_order(&self, seat: u32, client_order_id: u64) -> Option<u32> {
        self.find_seat_orders(seat)?.find_order(client_order_id)
    }
}

impl Index<Order> for OrderIndex {
    #[inline]
    fn insert(&mut self, index: u32, order: &Order) {
        if is_vacant(order) {
            return self.vacant.insert(index);
        }
        let (side, priority) = (usize::from(order.get_side()), compute_priority(order));
        let (heap, reverse_heap) = (&mut self.by_priority[side], &mut self.by_reverse_priority[side]);
        heap.insert(index, priority);
        if let Some(reverse_heap) = reverse_heap {
            reverse_heap.insert(index, !priority);
        } else if heap.count_orders() >= MIN_LONG_SIDE_ORDERS {
            let reverse_heap = reverse_heap.insert(Box::default());
            heap.iter_nodes().for_each(|(index, priority)| reverse_heap.insert(index, !priority));
        }
        self.get_seat_orders(order.seat).insert(order.client_order_id, index);
        if order.get_expiry().value != 0 {
            self.by_expiry.insert(order.get_expiry(), index);
        }
    }

    #[inline]
    fn remove(&mut self, index: u32, order: &Order) {
        if is_vacant(order) {
            return self.vacant.remove(index);
        }
        self.by_priority[usize::from(order.get_side())].remove(index);
        let reverse_heap = &mut self.by_reverse_priority[usize::from(order.get_side())];
        if let Some(heap) = reverse_heap {
            heap.remove(index);
            reverse_heap.take_if(|heap| heap.count_orders() == 0);
        }
        self.get_seat_orders(order.seat).remove(order.client_order_id);
        if order.get_expiry().value != 0 {
            self.by_expiry.remove(order.get_expiry(), index);
        }
    }

    fn has_same_keys(old: &Order, new: &Order) -> bool {
        Order { quantity: new.quantity, ..*old } == *new
    }
}
