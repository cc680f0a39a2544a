//! The seats and the orders that a block wrote. All markets share the same six lists, because a block writes a few records in
//! each of hundreds of markets, and another thread frees them much later.

use std::ops::Range;

use crate::records::{Order, Seat};
use crate::table::{ChangeLists, ChangeSlices};

/// One market's part of [`MarketChanges`].
#[derive(Clone, Copy, Debug)]
pub struct BookChanges<'a> {
    pub market: u32,
    pub seats: ChangeSlices<'a, Seat>,
    pub orders: ChangeSlices<'a, Order>,
}

impl<'a> BookChanges<'a> {
    /// Returns those of the seats and of the orders.
    pub fn get_indexes(self) -> [&'a [u32]; 2] {
        [self.seats.indexes, self.orders.indexes]
    }
}

/// The written seats or orders, by ascending market and index.
#[derive(Debug, PartialEq, Eq)]
pub struct WrittenRecords<T> {
    pub indexes: Vec<u32>,
    pub before: Vec<T>,
    pub after: Vec<T>,
}

/// Locates one market's part of [`WrittenRecords`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TablePart {
    pub old_length: u32,
    pub positions: Range<usize>,
}

impl<T> WrittenRecords<T> {
    fn get_part(&self, TablePart { old_length, positions }: &TablePart) -> ChangeSlices<'_, T> {
        ChangeLists {
            old_length: *old_length,
            indexes: &self.indexes[positions.clone()],
            before: &self.before[positions.clone()],
            after: &self.after[positions.clone()],
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub struct MarketChanges {
    /// Each market whose record, seats or orders were written, by ascending id, with its parts of `seats` and of `orders`.
    pub markets: Vec<(u32, [TablePart; 2])>,
    pub seats: WrittenRecords<Seat>,
    pub orders: WrittenRecords<Order>,
}

impl MarketChanges {
    pub fn iter_markets(&self) -> impl Iterator<Item = u32> {
        self.markets.iter().map(|(market, _)| *market)
    }

    pub fn iter_books(&self) -> impl Iterator<Item = BookChanges<'_>> {
        self.markets.iter().map(|(market, [seats, orders])| BookChanges {
            market: *market,
            seats: self.seats.get_part(seats),
            orders: self.orders.get_part(orders),
        })
    }
}
