//! Reads of the auditor's state, against which served answers are checked. They describe the head block unless
//! they take a block id, and each takes time in proportion to its result.

use crate::auditor::{Auditor, UnknownBlock};
use crate::records::{Account, Asset, Global, Hold, Market, Order, Seat, Wallet};
use crate::state::{RecordChange, StateChanges, Table};
use crate::{Hash, records};

/// The resting orders of one side of a book at one price.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BookLevel {
    /// Quote units per lot.
    pub price: u64,
    /// The sum of the orders' remaining lots.
    pub quantity: u128,
    /// The number of orders.
    pub order_count: u32,
}

impl Auditor {
    /// Returns a record's bytes (specification section 2), or `None` if it does not exist.
    pub fn get_record(&self, table: Table, index: u32) -> Option<&[u8]> {
        let (bytes, record_size) = self.state.get_table_bytes(table);
        bytes.chunks_exact(record_size).nth(index as usize)
    }

    /// Like [`Self::get_record`], as of the last finalized block or a block executed after it.
    pub fn get_record_at(
        &self,
        block_id: &Hash,
        table: Table,
        index: u32,
    ) -> Result<Option<&[u8]>, UnknownBlock> {
        for changes in self.iter_changes_after(block_id)? {
            if let Some(changes) = changes.find_table(table)
                && let Some((before, _)) = changes.find_record(index)
            {
                return Ok((index < changes.old_length).then_some(before));
            }
        }
        Ok(self.get_record(table, index))
    }

    /// Returns the number of records in `table`, vacant ones included.
    pub fn get_table_length(&self, table: Table) -> u32 {
        let (bytes, record_size) = self.state.get_table_bytes(table);
        (bytes.len() / record_size) as u32
    }

    /// Returns the records of `table`. The tables of an unknown market are empty.
    pub fn get_table_bytes(&self, table: Table) -> &[u8] {
        self.state.get_table_bytes(table).0
    }

    /// Lists the records that the head block wrote, with their prior values. It is empty once that block is finalized.
    pub fn list_last_changes(&self) -> Vec<RecordChange> {
        let mut list = Vec::new();
        for changes in self.get_last_changes().into_iter().flat_map(StateChanges::iter_tables) {
            list.extend(changes.iter_records().map(|(index, before, after)| RecordChange {
                table: changes.table,
                index,
                before: (index < changes.old_length).then(|| before.to_vec()),
                after: after.to_vec(),
            }));
        }
        list
    }

    /// Returns the global record.
    pub fn get_global(&self) -> &Global {
        &self.state.global
    }

    /// Returns the record of `wallet`, or `None` if it does not exist.
    pub fn find_wallet(&self, wallet: u32) -> Option<&Wallet> {
        self.state.wallets.find_record(wallet)
    }

    /// Returns the record of `account`, or `None` if it does not exist.
    pub fn find_account(&self, account: u32) -> Option<&Account> {
        self.state.accounts.find_record(account)
    }

    /// Returns the record of `asset`, or `None` if it does not exist.
    pub fn find_asset(&self, asset: u32) -> Option<&Asset> {
        self.state.assets.find_record(asset)
    }

    /// Returns the record of `market`, or `None` if it does not exist.
    pub fn find_market(&self, market: u32) -> Option<&Market> {
        self.state.markets.find_record(market)
    }

    /// Returns the balance of `account`, or `None` if it does not exist.
    pub fn get_balance(&self, account: u32) -> Option<u64> {
        self.find_account(account).map(|account| account.balance)
    }

    /// Returns the next nonce of `wallet`, or `None` if it does not exist.
    pub fn get_nonce(&self, wallet: u32) -> Option<u64> {
        self.find_wallet(wallet).map(|wallet| wallet.nonce)
    }

    /// Yields the id and the record of each account of `wallet`, by descending id.
    pub fn iter_wallet_accounts(&self, wallet: u32) -> impl Iterator<Item = (u32, &Account)> {
        let find_account = |id: u32| Some((id, self.find_account(id)?));
        let last_account = self.find_wallet(wallet).map_or(records::NONE, |wallet| wallet.last_account);
        std::iter::successors(find_account(last_account), move |(_, account)| {
            find_account(account.previous_account)
        })
    }

    /// Yields the table index and the record of each live hold whose `from` is `account`, by (`to`, `hold_id`).
    pub fn iter_outgoing_holds(&self, account: u32) -> impl Iterator<Item = (u32, &Hold)> {
        let holds = &self.state.holds;
        let entries = holds.get_lookup().by_id.range((account, 0, 0)..=(account, u32::MAX, u64::MAX));
        entries.map(|(_, &index)| (index, &holds[index as usize]))
    }

    /// Yields the table index and the record of each live hold whose `to` is `account`, by table index.
    pub fn iter_incoming_holds(&self, account: u32) -> impl Iterator<Item = (u32, &Hold)> {
        let holds = &self.state.holds;
        let entries = holds.get_lookup().by_payee.range((account, 0)..=(account, u32::MAX));
        entries.map(|&(_, index)| (index, &holds[index as usize]))
    }

    /// Returns the table index and the record of the seat of `wallet` in `market`.
    pub fn find_seat(&self, market: u32, wallet: u32) -> Option<(u32, &Seat)> {
        let seats = &self.state.books.get(market as usize)?.seats;
        let index = *seats.get_lookup().by_wallet.get(&wallet)?;
        Some((index, &seats[index as usize]))
    }

    /// Yields the resting orders of `wallet` in `market`, by ascending `client_order_id`.
    pub fn iter_seat_orders(&self, market: u32, wallet: u32) -> impl Iterator<Item = &Order> {
        self.find_seat(market, wallet).into_iter().flat_map(move |(seat, _)| {
            let orders = &self.state.books[market as usize].orders;
            orders.get_lookup().iter_seat(seat).map(|index| &orders[index as usize])
        })
    }

    /// Yields the resting orders of `side` in `market`, the best first.
    pub fn iter_book_orders(&self, market: u32, side: u8) -> impl Iterator<Item = &Order> {
        let book = self.state.books.get(market as usize).filter(|_| side <= records::SELL);
        book.into_iter().flat_map(move |book| {
            let indexes = book.orders.get_lookup().get_side(side).iter_by_priority();
            indexes.map(|index| &book.orders[index as usize])
        })
    }

    /// Returns the best `depth` levels of `side` in `market`. The time is proportional to their orders.
    pub fn list_book_levels(&self, market: u32, side: u8, depth: usize) -> Vec<BookLevel> {
        let mut levels: Vec<BookLevel> = Vec::new();
        for order in self.iter_book_orders(market, side) {
            if let Some(level) = levels.last_mut().filter(|level| level.price == order.price) {
                level.quantity += u128::from(order.quantity);
                level.order_count += 1;
            } else if levels.len() < depth {
                levels.push(BookLevel {
                    price: order.price,
                    quantity: order.quantity.into(),
                    order_count: 1,
                });
            } else {
                break;
            }
        }
        levels
    }
}
