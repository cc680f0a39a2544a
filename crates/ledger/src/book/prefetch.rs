//! Loads what a group of market instructions will read, one level of pointers at a time.
//!
//! With hundreds of markets, an instruction takes about 30 cache misses that depend on each other. Those of different
//! instructions are independent, so each pass over the group overlaps them (`journal/many-markets.md`).

use std::collections::BTreeMap;

use mesa_types::{Instruction, MarketId, WalletId};

use super::Book;
use crate::entry::Entry;
use crate::memory::{prefetch_bytes, prefetch_for_write};
use crate::state::State;

/// The books of fewer markets stay in the cache.
const MIN_MARKET_COUNT: usize = 64;
/// The most orders of one seat that are loaded.
const MAX_ORDER_COUNT: usize = 8;
/// The hardware loads the rest of a longer journal.
const MAX_JOURNAL_BYTES: usize = 1024;

fn find_market(entry: &Entry) -> Option<(MarketId, WalletId)> {
    let body = &entry.as_transaction().filter(|transaction| transaction.is_declared)?.body;
    match body.instruction {
        Instruction::ReplaceQuotes { market, .. }
        | Instruction::PlaceOrder { market, .. }
        | Instruction::PlaceExpiringOrder { market, .. }
        | Instruction::PlaceTimedOrder { market, .. }
        | Instruction::ReduceOrder { market, .. }
        | Instruction::CancelOrder { market, .. } => Some((market, body.envelope.wallet)),
        _ => None,
    }
}

/// Starts loading the keys and the values of the first node of `map`, which in most books is the only one.
#[inline]
pub(crate) fn prefetch_first_node<K: Ord, V>(map: &BTreeMap<K, V>) {
    if let Some((key, value)) = map.first_key_value() {
        prefetch_for_write(key, 128);
        prefetch_for_write(value, 128);
    }
}

impl State {
    /// Starts loading the books that `entries` access. No other thread may access those books meanwhile.
    pub fn prefetch_books<'a>(&self, entries: impl Iterator<Item = &'a Entry>) {
        if self.books.len() < MIN_MARKET_COUNT {
            return;
        }
        let targets = Vec::from_iter(entries.filter_map(|entry| {
            let (market, wallet) = find_market(entry)?;
            let book = self.books.get(market.to_index())?;
            prefetch_for_write(book, size_of_val(book) + 64);
            Some((book, wallet))
        }));
        // A repeated book is locked already. Taking a lock waits for earlier loads, so all are taken before the passes.
        let mut books = Vec::from_iter(
            targets.into_iter().filter_map(|(book, wallet)| Some((book.try_lock()?, wallet, None))),
        );
        books.iter().for_each(|(book, ..)| book.prefetch_indexes());
        for (book, wallet, seat_index) in &mut books {
            *seat_index = book.find_seat(*wallet).map(|index| index as usize);
            if let Some(index) = *seat_index {
                prefetch_for_write(&book.seats[index], 128);
                prefetch_for_write(&book.orders_by_seat[index], 1);
            }
        }
        let iter_seats =
            || books.iter().filter_map(|(book, _, index)| Some((book, &book.orders_by_seat[(*index)?])));
        iter_seats().for_each(|(_, orders)| prefetch_first_node(orders));
        for (book, orders) in iter_seats() {
            for index in orders.values().take(MAX_ORDER_COUNT) {
                prefetch_for_write(&book.orders[*index as usize], 128);
                book.queues.prefetch_links(*index);
            }
        }
    }
}

impl Book {
    /// Starts loading the journals and the trees' addresses.
    #[inline]
    pub(crate) fn prefetch_journals(&self) {
        let (seats, orders) = (&self.undo.seats.priors, &self.undo.orders.priors);
        prefetch_for_write(seats.as_ptr(), size_of_val(&seats[..]).min(MAX_JOURNAL_BYTES));
        prefetch_for_write(orders.as_ptr(), size_of_val(&orders[..]).min(MAX_JOURNAL_BYTES));
        self.seat_tree.prefetch_levels();
        self.order_tree.prefetch_levels();
    }

    /// Starts loading the first written records.
    #[inline]
    pub(crate) fn prefetch_written(&self) {
        for (index, _) in self.undo.seats.priors.iter().take(MAX_ORDER_COUNT) {
            prefetch_bytes(&self.seats[*index as usize]);
        }
        for (index, _) in self.undo.orders.priors.iter().take(2 * MAX_ORDER_COUNT) {
            prefetch_bytes(&self.orders[*index as usize]);
        }
    }

    #[inline]
    fn prefetch_indexes(&self) {
        prefetch_first_node(&self.seat_by_wallet);
        self.queues.prefetch_levels();
        self.vacancies.prefetch_first_words();
    }
}
