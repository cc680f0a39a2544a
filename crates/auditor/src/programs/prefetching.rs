//! Loads into the cache what the next entries are likely to use. It has no effect on results.

use crate::block::{CheckedBlock, MarketUse};
use crate::book_table::Book;
use crate::prefetch::{prefetch_item, prefetch_slice, prefetch_struct};
use crate::records::{BUY, SELL};
use crate::state::State;
use crate::table::Storage;
use crate::transaction::{Instruction, Transaction};

/// The records of this many entries are prefetched together, so that their page table walks overlap.
pub const PREFETCH_ENTRY_COUNT: usize = 32;

/// `indexes` are part of `CheckedBlock::likely_records`.
pub fn prefetch_records(state: &State, indexes: &[[u32; 4]]) {
    let (wallets, accounts) = (state.wallets.get_storage(), state.accounts.get_storage());
    for &[wallet, account_ids @ ..] in indexes {
        wallets.prefetch_location(wallet as usize);
        account_ids.into_iter().for_each(|id| accounts.prefetch_location(id as usize));
    }
    for &[wallet, account_ids @ ..] in indexes {
        wallets.prefetch_record(wallet as usize);
        account_ids.into_iter().for_each(|id| accounts.prefetch_record(id as usize));
    }
}

/// A requote follows five pointers in turn. Each pass follows one of them for all of `uses`, so that their misses overlap.
pub fn prefetch_books(state: &State, block: &CheckedBlock, uses: &[MarketUse]) {
    let mut books: [Option<(&Book, u32)>; PREFETCH_ENTRY_COUNT] = [None; _];
    let books = &mut books[..uses.len()];
    for (book, &MarketUse { entry_index, market, sender }) in books.iter_mut().zip(uses) {
        *book = state
            .books
            .get(market as usize)
            .inspect(|book| prefetch_struct(*book))
            .map(|book| (book, sender));
        prefetch_struct(&block.entries[entry_index as usize]);
    }
    for (&(book, sender), market_use) in
        books.iter().zip(uses).filter_map(|(book, market_use)| Some((book.as_ref()?, market_use)))
    {
        book.seats.get_lookup().prefetch_seat(sender);
        book.orders.get_lookup().prefetch_roots();
        if let Some(Transaction { instruction: Instruction::ReplaceQuotes { quotes, .. }, .. }) =
            &block.entries[market_use.entry_index as usize].transaction
        {
            prefetch_slice(quotes);
        }
    }
    // From here on, each book is paired with the sender's seat.
    for entry in books.iter_mut() {
        let Some((book, sender)) = *entry else { continue };
        let lookup = book.orders.get_lookup();
        for index in [BUY, SELL].into_iter().filter_map(|side| lookup.get_side(side).find_best()) {
            prefetch_item(&book.orders, index as usize);
        }
        *entry = book.seats.get_lookup().find_seat(sender).map(|seat| {
            prefetch_item(&book.seats, seat as usize);
            lookup.find_seat_orders(seat).into_iter().for_each(prefetch_struct);
            (book, seat)
        });
    }
    let visit_orders = |visit: fn(&Book, u32)| {
        for &(book, seat) in books.iter().flatten() {
            let indexes = book
                .orders
                .get_lookup()
                .find_seat_orders(seat)
                .map_or(&[][..], |orders| orders.get_inline_indexes());
            indexes.iter().for_each(|index| visit(book, *index));
        }
    };
    visit_orders(|book, index| {
        prefetch_item(&book.orders, index as usize);
        [BUY, SELL]
            .into_iter()
            .for_each(|side| book.orders.get_lookup().get_side(side).prefetch_position(index));
    });
    visit_orders(|book, index| {
        book.orders.get_lookup().get_side(book.orders[index as usize].get_side()).prefetch_node(index)
    });
}
