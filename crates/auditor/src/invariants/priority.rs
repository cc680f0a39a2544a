//! Price-time priority as a property of a block's history, without a sorted book.
//!
//! A fill asserts that no order of that side outranks the filled one. A taker that stops, and a quote that rests,
//! assert that none is within their limit. An order is checked once, when it leaves the book or the block ends,
//! against the worst-ranked assertion made while it rested.

use bytemuck::{Pod, Zeroable};

use super::{Verdict, ensure_invariant};
use crate::records::{BUY, Order};

/// A position in the priority order of one side. No order has price 0.
#[derive(Clone, Copy, Debug, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub struct Rank {
    pub price: u64,
    pub sequence: u64,
}

impl Rank {
    pub fn from_order(order: &Order) -> Self {
        Self { price: order.price, sequence: order.sequence }
    }

    /// Returns the rank behind every order at `price`.
    pub fn from_limit(price: u64) -> Self {
        Self { price, sequence: u64::MAX }
    }

    /// Whether an order of `side` with this rank must trade before one with `other`.
    #[inline]
    pub fn outranks(self, other: Self, side: u8) -> bool {
        let has_better_price = if side == BUY { self.price > other.price } else { self.price < other.price };
        has_better_price | (self.price == other.price) & (self.sequence < other.sequence)
    }
}

/// The assertions about one side of a book, numbered from 0.
#[derive(Default)]
pub struct Assertions {
    count: u32,
    /// Each assertion that is ranked worse than all later ones, oldest first.
    suffix_maxima: Vec<(u32, Rank)>,
}

impl Assertions {
    /// Returns the number of the next assertion.
    pub fn get_count(&self) -> u32 {
        self.count
    }

    pub fn find_worst(&self) -> Option<Rank> {
        self.suffix_maxima.first().map(|(_, rank)| *rank)
    }

    /// Asserts that no order that rests on `side` now outranks `rank`.
    #[inline]
    pub fn assert_best(&mut self, side: u8, rank: Rank) {
        while self.suffix_maxima.pop_if(|(_, earlier)| !rank.outranks(*earlier, side)).is_some() {}
        self.suffix_maxima.push((self.count, rank));
        self.count += 1;
    }

    /// Checks `order` against the assertions from `first_number` on.
    #[inline]
    pub fn check_order(&self, order: &Order, first_number: u32) -> Verdict {
        let is_outranked = |rank: &Rank| Rank::from_order(order).outranks(*rank, order.get_side());
        if self.find_worst().is_some_and(|rank| is_outranked(&rank)) {
            let position = self.suffix_maxima.partition_point(|(number, _)| *number < first_number);
            let rank = self.suffix_maxima.get(position).map(|(_, rank)| *rank).filter(is_outranked);
            ensure_invariant!(9, rank.is_none(), "matching reached {rank:?} without trading {order:?}");
        }
        Ok(())
    }
}
