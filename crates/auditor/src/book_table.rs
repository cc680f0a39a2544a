//! The seats and orders as the programs see them. Each write goes into one journal for all markets, from which other
//! threads maintain the copies that are hashed and checked (`book_copies`).

use std::ops::Deref;

use bytemuck::Pod;

use crate::column::Column;
use crate::indexes::{OrderIndex, SeatIndex};
use crate::records::{Order, Record, Seat};
use crate::table::{Index, IndexedTable};

/// The seats and orders of one market.
pub struct Book {
    pub seats: IndexedTable<Seat, SeatIndex>,
    pub orders: IndexedTable<Order, OrderIndex>,
}

impl Book {
    pub fn create_empty() -> Self {
        Self::new(Column::new(Seat::MAX_COUNT), Column::new(Order::MAX_COUNT))
    }

    pub fn new(seats: Column<Seat>, orders: Column<Order>) -> Self {
        Self { seats: IndexedTable::new(seats), orders: IndexedTable::new(orders) }
    }

    /// Whether a seat has scheduled a cancellation, or an order expires.
    pub fn has_deadline(&self) -> bool {
        !self.seats.get_lookup().by_cancel_slot.is_empty() || !self.orders.get_lookup().by_expiry.is_empty()
    }
}

#[derive(Clone, Copy)]
pub struct Write<T> {
    pub market: u32,
    pub index: u32,
    pub record: T,
}

/// The writes of a block to the seats or to the orders.
pub struct Journal<T> {
    /// The new values, in order. Of consecutive writes to one record only the last is kept, unless the savepoint lies
    /// between them.
    pub writes: Vec<Write<T>>,
    /// The length of `writes` at the savepoint, if one is set.
    savepoint: Option<usize>,
    /// The values that were overwritten since the savepoint, or `None` for an appended record.
    overwritten: Vec<Write<Option<T>>>,
}

impl<T> Default for Journal<T> {
    fn default() -> Self {
        Self { writes: Vec::new(), savepoint: None, overwritten: Vec::new() }
    }
}

impl<T: Pod> Journal<T> {
    #[inline(always)]
    fn add_write(&mut self, market: u32, index: u32, old: Option<T>, record: T) {
        match self.writes[self.savepoint.unwrap_or(0)..].last_mut() {
            Some(last) if (last.market, last.index) == (market, index) => last.record = record,
            _ => {
                self.writes.push(Write { market, index, record });
                if self.savepoint.is_some() {
                    self.overwritten.push(Write { market, index, record: old });
                }
            }
        }
    }

    fn end_savepoint<I: Index<T>>(
        &mut self,
        is_reverted: bool,
        books: &mut [Book],
        get_table: fn(&mut Book) -> &mut IndexedTable<T, I>,
    ) {
        let length = self.savepoint.take().expect("a savepoint is set");
        if is_reverted {
            self.writes.truncate(length);
            for &Write { market, index, record } in self.overwritten.iter().rev() {
                let table = get_table(&mut books[market as usize]);
                match record {
                    Some(old) => table.update_record(index, |stored| *stored = old),
                    None => table.truncate_records(index as usize),
                }
            }
        }
        self.overwritten.clear();
    }

    /// Ends a block, and keeps its capacity for the next one.
    fn take_writes(&mut self) -> Self {
        let capacity = self.writes.len() + self.writes.len() / 4;
        std::mem::replace(self, Self { writes: Vec::with_capacity(capacity), ..Self::default() })
    }
}

#[derive(Default)]
pub struct BookJournal {
    pub seats: Journal<Seat>,
    pub orders: Journal<Order>,
}

impl BookJournal {
    pub fn set_savepoint(&mut self) {
        self.seats.savepoint = Some(self.seats.writes.len());
        self.orders.savepoint = Some(self.orders.writes.len());
    }

    /// Undoes the writes to `books` since `set_savepoint` if `is_reverted`, and otherwise keeps them.
    pub fn end_savepoint(&mut self, is_reverted: bool, books: &mut [Book]) {
        self.seats.end_savepoint(is_reverted, books, |book| &mut book.seats);
        self.orders.end_savepoint(is_reverted, books, |book| &mut book.orders);
    }

    pub fn take_writes(&mut self) -> Self {
        Self { seats: self.seats.take_writes(), orders: self.orders.take_writes() }
    }
}

/// The only way in which a program changes a seat or an order.
pub struct TableWriter<'a, T, I> {
    market: u32,
    table: &'a mut IndexedTable<T, I>,
    journal: &'a mut Journal<T>,
}

impl<T: Pod, I: Index<T>> TableWriter<'_, T, I> {
    #[inline]
    pub fn get_lookup(&self) -> &I {
        self.table.get_lookup()
    }

    /// Changes an existing record and returns what `change` returns.
    #[inline]
    pub fn update_record<R>(&mut self, index: u32, change: impl FnOnce(&mut T) -> R) -> R {
        self.table.update_record(index, |record| {
            let (old, output) = (*record, change(record));
            self.journal.add_write(self.market, index, Some(old), *record);
            output
        })
    }

    /// Writes a record without changing it. The invariants know no other order than the written ones.
    pub fn touch_record(&mut self, index: u32) {
        self.update_record(index, |_| ());
    }

    /// Writes `record` at `index`, or appends it if that is `None`. Returns its index.
    #[inline]
    pub fn store_record(&mut self, index: Option<u32>, record: T) -> u32 {
        let Some(index) = index else {
            let index = self.table.append_record(record);
            self.journal.add_write(self.market, index, None, record);
            return index;
        };
        self.update_record(index, |stored| *stored = record);
        index
    }
}

impl<T: Pod, I> Deref for TableWriter<'_, T, I> {
    type Target = [T];

    #[inline]
    fn deref(&self) -> &[T] {
        self.table
    }
}

pub struct BookWriter<'a> {
    pub seats: TableWriter<'a, Seat, SeatIndex>,
    pub orders: TableWriter<'a, Order, OrderIndex>,
}

impl<'a> BookWriter<'a> {
    #[inline]
    pub fn new(market: u32, books: &'a mut [Book], journal: &'a mut BookJournal) -> Self {
        let Book { seats, orders } = &mut books[market as usize];
        Self {
            seats: TableWriter { market, table: seats, journal: &mut journal.seats },
            orders: TableWriter { market, table: orders, journal: &mut journal.orders },
        }
    }
}
