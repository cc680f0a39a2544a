//! Lookup structures over holds, seats and orders. Maps keyed by client-chosen values are ordered, so that no
//! input can degrade them with hash collisions.

use std::collections::{BTreeMap, BTreeSet};

use rustc_hash::FxHashMap;

use crate::records::{BUY, Hold, Order, Seat, is_vacant};
use crate::table::Index;

#[derive(Default)]
pub struct HoldIndex {
    /// Keyed by (`from`, `to`, `hold_id`).
    pub by_id: BTreeMap<(u32, u32, u64), u32>,
    /// (`expiry_slot`, table index).
    pub by_expiry: BTreeSet<(u64, u32)>,
    pub vacant: BTreeSet<u32>,
}

impl Index<Hold> for HoldIndex {
    fn insert(&mut self, index: u32, hold: &Hold) {
        if is_vacant(hold) {
            self.vacant.insert(index);
        } else {
            self.by_id.insert((hold.from, hold.to, hold.hold_id), index);
            self.by_expiry.insert((hold.expiry_slot, index));
        }
    }

    fn remove(&mut self, index: u32, hold: &Hold) {
        if is_vacant(hold) {
            self.vacant.remove(&index);
        } else {
            self.by_id.remove(&(hold.from, hold.to, hold.hold_id));
            self.by_expiry.remove(&(hold.expiry_slot, index));
        }
    }

    fn has_same_keys(old: &Hold, new: &Hold) -> bool {
        old == new
    }
}

#[derive(Default)]
pub struct SeatIndex {
    pub by_wallet: FxHashMap<u32, u32>,
    /// (`cancel_at_slot`, seat index) of the seats that have scheduled a cancellation.
    pub by_cancel_slot: BTreeSet<(u64, u32)>,
}

impl Index<Seat> for SeatIndex {
    fn insert(&mut self, index: u32, seat: &Seat) {
        self.by_wallet.insert(seat.wallet, index);
        if seat.cancel_at_slot != 0 {
            self.by_cancel_slot.insert((seat.cancel_at_slot, index));
        }
    }

    fn remove(&mut self, index: u32, seat: &Seat) {
        self.by_wallet.remove(&seat.wallet);
        self.by_cancel_slot.remove(&(seat.cancel_at_slot, index));
    }

    fn has_same_keys(old: &Seat, new: &Seat) -> bool {
        (old.wallet, old.cancel_at_slot) == (new.wallet, new.cancel_at_slot)
    }
}

#[derive(Default)]
pub struct OrderIndex {
    /// For each side, the orders from best to worst.
    by_priority: [BTreeMap<u128, u32>; 2],
    by_client_id: BTreeMap<u128, u32>,
    pub vacant: BTreeSet<u32>,
}

fn join_key(high: u64, low: u64) -> u128 {
    u128::from(high) << 64 | u128::from(low)
}

fn compute_priority(order: &Order) -> u128 {
    join_key(if order.side == BUY { !order.price } else { order.price }, order.sequence)
}

impl OrderIndex {
    pub fn count_orders(&self) -> usize {
        self.by_client_id.len()
    }

    /// Yields the table indexes of the orders of `side`, best first.
    pub fn iter_side(&self, side: u8) -> impl Iterator<Item = u32> {
        self.by_priority[usize::from(side)].values().copied()
    }

    pub fn find_order(&self, seat: u32, client_order_id: u64) -> Option<u32> {
        self.by_client_id.get(&join_key(seat.into(), client_order_id)).copied()
    }

    pub fn iter_seat(&self, seat: u32) -> impl Iterator<Item = u32> {
        self.by_client_id
            .range(join_key(seat.into(), 0)..=join_key(seat.into(), u64::MAX))
            .map(|entry| *entry.1)
    }
}

impl Index<Order> for OrderIndex {
    fn insert(&mut self, index: u32, order: &Order) {
        if is_vacant(order) {
            self.vacant.insert(index);
        } else {
            self.by_priority[usize::from(order.side)].insert(compute_priority(order), index);
            self.by_client_id.insert(join_key(order.seat.into(), order.client_order_id), index);
        }
    }

    fn remove(&mut self, index: u32, order: &Order) {
        if is_vacant(order) {
            self.vacant.remove(&index);
        } else {
            self.by_priority[usize::from(order.side)].remove(&compute_priority(order));
            self.by_client_id.remove(&join_key(order.seat.into(), order.client_order_id));
        }
    }

    fn has_same_keys(old: &Order, new: &Order) -> bool {
        Order { quantity: new.quantity, ..*old } == *new
    }
}
