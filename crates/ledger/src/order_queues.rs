//! The resting orders of a market in price-time priority.
//!
//! Each price level is a doubly linked list, so the ordered map changes only when a level appears or empties.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use mesa_memory::MappedVec;
use mesa_types::Side;
use mesa_types::state::Order;

use crate::book::prefetch::prefetch_first_node;
use crate::memory::prefetch_for_write;

/// The end of a list.
const NONE: u32 = u32::MAX;
const PREVIOUS: usize = 0;
const NEXT: usize = 1;
/// In a level, the index of its first order, which follows the end of the list.
const FIRST: usize = NEXT;
const LAST: usize = PREVIOUS;

/// The order that preceded a removed order at its price.
#[derive(Clone, Copy)]
pub(crate) struct Predecessor(u32);

#[derive(Default)]
pub(crate) struct OrderQueues {
    /// For each side, the last and the first order index of each level, with the best price first.
    levels: [BTreeMap<u64, [u32; 2]>; 2],
    /// For each order index, the previous and the next one at its price.
    links: MappedVec<[u32; 2]>,
    order_counts: [usize; 2],
}

impl OrderQueues {
    pub(crate) fn count_orders(&self, side: Side) -> usize {
        self.order_counts[side as usize]
    }

    #[inline]
    pub(crate) fn prefetch_levels(&self) {
        self.levels.iter().for_each(prefetch_first_node);
    }

    #[inline]
    pub(crate) fn prefetch_links(&self, index: u32) {
        prefetch_for_write(self.links.as_ptr().wrapping_add(index as usize), 1);
    }

    /// Iterates over the order indexes of `side`, the best first.
    pub(crate) fn iter_indexes(&self, side: Side) -> impl Iterator<Item = u32> {
        let get_next = |index: &u32| Some(self.links[*index as usize][NEXT]).filter(|next| *next != NONE);
        (self.levels[side as usize].values())
            .flat_map(move |level| std::iter::successors(Some(level[FIRST]), get_next))
    }

    /// Returns the first of [`Self::iter_indexes`].
    pub(crate) fn find_best(&self, side: Side) -> Option<u32> {
        self.levels[side as usize].first_key_value().map(|(_, level)| level[FIRST])
    }

    /// Returns the last of [`Self::iter_indexes`].
    pub(crate) fn find_worst(&self, side: Side) -> Option<u32> {
        self.levels[side as usize].last_key_value().map(|(_, level)| level[LAST])
    }

    /// Inserts `order`, which is stored at `index`, after `predecessor`, or as the last of its price if that is `None`.
    pub(crate) fn insert_order(&mut self, index: u32, order: &Order, predecessor: Option<Predecessor>) {
        let side = order.get_side() as usize;
        self.order_counts[side] += 1;
        self.links.grow_zeroed(index as usize + 1);
        let level = self.levels[side].entry(compute_price_rank(order)).or_insert([NONE; 2]);
        let previous = predecessor.map_or(level[LAST], |predecessor| predecessor.0);
        let next = std::mem::replace(&mut get_links(&mut self.links, level, previous)[NEXT], index);
        get_links(&mut self.links, level, next)[PREVIOUS] = index;
        self.links[index as usize] = [previous, next];
    }

    /// Removes `order`, which is stored at `index`.
    pub(crate) fn remove_order(&mut self, index: u32, order: &Order) -> Predecessor {
        let (side, [previous, next]) = (order.get_side() as usize, self.links[index as usize]);
        self.order_counts[side] -= 1;
        let mut unlink = |level: &mut [u32; 2]| {
            get_links(&mut self.links, level, previous)[NEXT] = next;
            get_links(&mut self.links, level, next)[PREVIOUS] = previous;
        };
        if previous != NONE && next != NONE {
            // An interior order leaves its level's ends unchanged, which saves the search.
            unlink(&mut [NONE; 2]);
        } else if let Entry::Occupied(mut level) = self.levels[side].entry(compute_price_rank(order)) {
            unlink(level.get_mut());
            if level.get()[FIRST] == NONE {
                level.remove();
            }
        }
        Predecessor(previous)
    }
}

/// Returns the links of the order at `index`. Those of the end of the list are `level`.
fn get_links<'a>(links: &'a mut [[u32; 2]], level: &'a mut [u32; 2], index: u32) -> &'a mut [u32; 2] {
    if index == NONE { level } else { &mut links[index as usize] }
}

/// Computes a key that sorts the prices of one side with the best first.
fn compute_price_rank(order: &Order) -> u64 {
    if order.get_side() == Side::Buy { !order.price } else { order.price }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn assert_priority(queues: &OrderQueues, orders: &[Order], is_resting: &[bool]) {
        for side in [Side::Buy, Side::Sell] {
            let mut expected =
                Vec::from_iter((0..orders.len() as u32).filter(|index| {
                    is_resting[*index as usize] && orders[*index as usize].get_side() == side
                }));
            expected.sort_by_key(|index| {
                orders[*index as usize].price as i64 * if side == Side::Buy { -1 } else { 1 }
            });
            assert_eq!(Vec::from_iter(queues.iter_indexes(side)), expected);
            assert_eq!(
                (queues.find_best(side), queues.find_worst(side), queues.count_orders(side)),
                (expected.first().copied(), expected.last().copied(), expected.len())
            );
        }
    }

    #[test]
    fn removals_in_any_position_and_their_undo_keep_price_time_priority() {
        const ORDER_COUNT: usize = 31;
        let orders: [Order; ORDER_COUNT] = std::array::from_fn(|index| {
            let (side, price) = ([Side::Buy, Side::Sell][index % 2], 1 + index as u64 % 3);
            Order::new(
                0,
                Default::default(),
                &mesa_types::Quote { client_order_id: 0, side, price, quantity: 1 },
            )
        });
        let (mut queues, mut is_resting) = (OrderQueues::default(), [true; ORDER_COUNT]);
        (0..).zip(&orders).for_each(|(index, order)| queues.insert_order(index, order, None));
        // The count is prime, so each stride is a permutation.
        for stride in 1..ORDER_COUNT {
            let mut removals = Vec::new();
            for index in (1..=ORDER_COUNT).map(|step| step * stride % ORDER_COUNT) {
                removals.push((index, queues.remove_order(index as u32, &orders[index])));
                is_resting[index] = false;
                assert_priority(&queues, &orders, &is_resting);
            }
            for (index, predecessor) in removals.into_iter().rev() {
                queues.insert_order(index as u32, &orders[index], Some(predecessor));
                is_resting[index] = true;
                assert_priority(&queues, &orders, &is_resting);
            }
        }
    }
}
