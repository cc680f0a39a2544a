//! The ledger's tables, and the set of changes that one block makes to them.

use bytemuck::Pod;

use crate::column::Column;
use crate::indexes::{HoldIndex, OrderIndex, SeatIndex};
use crate::records::{Account, Asset, Global, Hold, Market, Order, Seat, Wallet};
use crate::table::{Changes, LoggedTable};

/// Names one of the state's tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    /// 80-byte wallet records.
    Wallets,
    /// 32-byte account records.
    Accounts,
    /// 32-byte asset records.
    Assets,
    /// 32-byte hold records.
    Holds,
    /// 32-byte market records.
    Markets,
    /// The 48-byte seat records of the market with this id.
    Seats(u32),
    /// The 48-byte order records of the market with this id.
    Orders(u32),
}

/// A record that a block wrote.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct RecordChange {
    /// The record's table.
    pub table: Table,
    /// The record's index in `table`.
    pub index: u32,
    /// The prior bytes, or `None` if the block appended the record.
    pub before: Option<Vec<u8>>,
    /// The bytes after the block.
    pub after: Vec<u8>,
}

/// The seats and orders of one market.
pub struct Book {
    pub seats: LoggedTable<Seat, SeatIndex>,
    pub orders: LoggedTable<Order, OrderIndex>,
}

impl Book {
    pub fn new(seats: Column<Seat>, orders: Column<Order>) -> Self {
        Self { seats: LoggedTable::new(seats), orders: LoggedTable::new(orders) }
    }
}

pub struct State {
    pub global: Global,
    pub wallets: LoggedTable<Wallet>,
    pub accounts: LoggedTable<Account>,
    pub assets: LoggedTable<Asset>,
    pub holds: LoggedTable<Hold, HoldIndex>,
    pub markets: LoggedTable<Market>,
    /// One per market.
    pub books: Vec<Book>,
}

pub struct BookChanges {
    pub market: u32,
    pub seats: Changes<Seat>,
    pub orders: Changes<Order>,
}

pub struct StateChanges {
    pub wallets: Changes<Wallet>,
    pub accounts: Changes<Account>,
    pub assets: Changes<Asset>,
    pub holds: Changes<Hold>,
    pub markets: Changes<Market>,
    /// One for each market whose record, seats or orders changed, by ascending id.
    pub books: Vec<BookChanges>,
}

impl State {
    pub fn take_changes(&mut self) -> StateChanges {
        let markets = self.markets.take_changes();
        let mut books = Vec::new();
        for (market, book) in (0..).zip(&mut self.books) {
            let write_count = book.seats.get_log_length() + book.orders.get_log_length();
            if write_count > 0 || markets.indexes.binary_search(&market).is_ok() {
                books.push(BookChanges {
                    market,
                    seats: book.seats.take_changes(),
                    orders: book.orders.take_changes(),
                });
            }
        }
        StateChanges {
            wallets: self.wallets.take_changes(),
            accounts: self.accounts.take_changes(),
            assets: self.assets.take_changes(),
            holds: self.holds.take_changes(),
            markets,
            books,
        }
    }

    pub fn revert_changes(&mut self, changes: &StateChanges) {
        self.wallets.revert_changes(&changes.wallets);
        self.accounts.revert_changes(&changes.accounts);
        self.assets.revert_changes(&changes.assets);
        self.holds.revert_changes(&changes.holds);
        self.markets.revert_changes(&changes.markets);
        for book_changes in &changes.books {
            let book = &mut self.books[book_changes.market as usize];
            book.seats.revert_changes(&book_changes.seats);
            book.orders.revert_changes(&book_changes.orders);
        }
        self.books.truncate(self.markets.len());
    }

    /// Returns a table's bytes and its record size. The tables of an unknown market are empty.
    pub fn get_table_bytes(&self, table: Table) -> (&[u8], usize) {
        fn view_records<T: Pod>(records: &[T]) -> (&[u8], usize) {
            (bytemuck::cast_slice(records), size_of::<T>())
        }
        let find_book = |market: u32| self.books.get(market as usize);
        match table {
            Table::Wallets => view_records(&self.wallets),
            Table::Accounts => view_records(&self.accounts),
            Table::Assets => view_records(&self.assets),
            Table::Holds => view_records(&self.holds),
            Table::Markets => view_records(&self.markets),
            Table::Seats(market) => view_records(find_book(market).map_or(&[][..], |book| &book.seats)),
            Table::Orders(market) => view_records(find_book(market).map_or(&[][..], |book| &book.orders)),
        }
    }

    /// Pairs the prior values in `changes`, which are the last block's, with the current ones.
    pub fn list_changes(&self, changes: &StateChanges) -> Vec<RecordChange> {
        fn add_table<T: Pod>(
            list: &mut Vec<RecordChange>,
            table: Table,
            changes: &Changes<T>,
            records: &[T],
        ) {
            list.extend(changes.iter_pairs(records).map(|(index, before, after)| RecordChange {
                table,
                index,
                before: (index < changes.old_length).then(|| bytemuck::bytes_of(before).to_vec()),
                after: bytemuck::bytes_of(after).to_vec(),
            }));
        }
        let mut list = Vec::new();
        add_table(&mut list, Table::Wallets, &changes.wallets, &self.wallets);
        add_table(&mut list, Table::Accounts, &changes.accounts, &self.accounts);
        add_table(&mut list, Table::Assets, &changes.assets, &self.assets);
        add_table(&mut list, Table::Holds, &changes.holds, &self.holds);
        add_table(&mut list, Table::Markets, &changes.markets, &self.markets);
        for BookChanges { market, seats, orders } in &changes.books {
            let book = &self.books[*market as usize];
            add_table(&mut list, Table::Seats(*market), seats, &book.seats);
            add_table(&mut list, Table::Orders(*market), orders, &book.orders);
        }
        list
    }
}
