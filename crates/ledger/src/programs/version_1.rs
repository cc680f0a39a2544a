//! The programs that only blocks of rules version 1 run (specification, section 8).

use mesa_types::cost::EVENT_COST;
use mesa_types::limits::MAX_MARKET_ORDERS;
use mesa_types::{Code, Quote, Side};

use super::matching::{self, crosses_price};
use super::quotes::check_listed_quote;
use super::{Context, Failure, Outcome, require_condition};
use crate::book::Book;

impl Context<'_> {
    /// Runs `replace_quotes`, which rests either all of `quotes` or none.
    pub(super) fn replace_quotes_atomically(
        &mut self,
        book: &mut Book,
        seat_index: u32,
        quotes: &[Quote],
    ) -> Outcome {
        let seat = *book.get_seat(seat_index);
        let other_order_count = book.count_orders() - seat.get_order_count() as usize;
        let mut funds_by_side = [seat.quote_free + seat.quote_locked, seat.base_free + seat.base_locked];
        for (index, quote) in quotes.iter().enumerate() {
            let mut reserve_funds = || {
                let requirement = check_listed_quote(book.get_market(), quotes, index)?;
                require_condition(other_order_count + index < MAX_MARKET_ORDERS, Code::LimitExceeded)?;
                let funds = &mut funds_by_side[quote.side as usize];
                *funds = funds.checked_sub(requirement).ok_or(Code::InsufficientFunds)?;
                Ok(())
            };
            reserve_funds().map_err(|code| Failure { code, index: index as u16 })?;
        }
        if let Some(index) = find_crossing_quote(book, seat_index, quotes) {
            self.output.cost += EVENT_COST * u64::from(seat.get_order_count());
            return Err(Failure { code: Code::WouldCross, index: index as u16 });
        }
        matching::cancel_all(book, seat_index, &mut self.output.events);
        quotes.iter().for_each(|quote| self.rest_quote(book, seat_index, *quote, None));
        Ok(())
    }
}

/// Finds the first quote that crosses an earlier quote or an order of another seat.
fn find_crossing_quote(book: &Book, seat_index: u32, quotes: &[Quote]) -> Option<usize> {
    let [mut best_buy, mut best_sell] = [Side::Buy, Side::Sell].map(|side| {
        book.iter_orders(side).find(|(_, order)| order.seat != seat_index).map(|(_, order)| order.price)
    });
    quotes.iter().position(|quote| {
        let opposite_price = if quote.side == Side::Buy {
            best_buy = best_buy.max(Some(quote.price));
            best_sell
        } else {
            best_sell = Some(best_sell.map_or(quote.price, |price| price.min(quote.price)));
            best_buy
        };
        opposite_price.is_some_and(|price| crosses_price(quote, price))
    })
}
