//! The `replace_quotes` instruction.

use mesa_types::instruction::MAX_QUOTES;
use mesa_types::receipt::OrderChange;
use mesa_types::state::{Market, Order};
use mesa_types::{Code, Event, MarketId, Quote};

use super::markets::{check_quote, get_free};
use super::matching::{MAX_MATCH_STEPS, cancel_order, compute_payment, find_crossed_order};
use super::{Context, Failure, Outcome, require_condition};
use crate::book::Book;

/// Validates `quotes[index]` against `market` and the earlier quotes, and returns its requirement.
pub(super) fn check_listed_quote(market: &Market, quotes: &[Quote], index: usize) -> Result<u64, Code> {
    let (quote, earlier_quotes) = (&quotes[index], &quotes[..index]);
    let requirement = check_quote(market, quote)?;
    let is_unique = earlier_quotes.iter().all(|earlier| earlier.client_order_id != quote.client_order_id);
    require_condition(is_unique, Code::DuplicateOrderId)?;
    Ok(requirement)
}

/// Returns the index of the seat's resting order that equals `quote`.
fn find_equal_order(book: &Book, seat_index: u32, quote: &Quote) -> Option<u32> {
    book.find_order(seat_index, quote.client_order_id).filter(|order_index| {
        let order = book.get_order(*order_index);
        (order.get_side(), order.price, order.quantity) == (quote.side, quote.price, quote.quantity)
            && order.get_expiry().is_none()
    })
}

impl Context<'_> {
    pub(super) fn replace_quotes(&mut self, market: MarketId, quotes: &[Quote]) -> Outcome {
        let book = &mut *self.lock_book(market)?;
        let seat_index = self.find_seat(book)?;
        require_condition(quotes.is_empty() || !book.get_seat(seat_index).is_frozen(), Code::Frozen)?;
        if !self.rules.skips_quotes {
            return self.replace_quotes_atomically(book, seat_index, quotes);
        }
        let is_suspended = self.is_suspended(book, seat_index);
        let kept_orders = &mut [None; MAX_QUOTES][..quotes.len()];
        for (index, quote) in quotes.iter().enumerate() {
            check_listed_quote(book.get_market(), quotes, index)
                .map_err(|code| Failure { code, index: index as u16 })?;
            kept_orders[index] = find_equal_order(book, seat_index, quote).filter(|_| !is_suspended);
        }
        self.check_event_limit(
            usize::from(book.get_seat(seat_index).get_order_count()).saturating_sub(quotes.len()),
        )?;
        for order_index in book.list_seat_orders(seat_index) {
            if !kept_orders.contains(&Some(order_index)) {
                self.emit_event(cancel_order(book, order_index));
            }
        }
        let mut stale_count = 0;
        for (quote, _) in quotes.iter().zip(kept_orders).filter(|(_, kept_order)| kept_order.is_none()) {
            // The clients of release 0.3.0 accept another wallet's `order_cancelled` here, but no `order_expired`.
            while !is_suspended
                && !book.is_cancel_only()
                && stale_count < MAX_MATCH_STEPS
                && let Some((order_index, order)) = find_crossed_order(book, quote)
                && self.is_removable(book, &order)
            {
                self.check_event_limit(1)?;
                self.emit_event(cancel_order(book, order_index));
                stale_count += 1;
            }
            match self.check_resting(book, seat_index, quote) {
                Ok(()) => self.rest_quote(book, seat_index, *quote, None),
                Err(code) => self.skip_quote(market, quote, code),
            }
        }
        Ok(())
    }

    /// Whether a quote that crosses `order` cancels it.
    fn is_removable(&self, book: &Book, order: &Order) -> bool {
        self.rules.removes_stale_orders && self.get_staleness().is_stale(book, order)
    }

    /// Checks that a valid `quote` can rest in the current state.
    fn check_resting(&self, book: &Book, seat_index: u32, quote: &Quote) -> Result<(), Code> {
        require_condition(!book.is_cancel_only(), Code::CancelOnly)?;
        require_condition(!self.is_suspended(book, seat_index), Code::SeatSuspended)?;
        if let Some((_, order)) = find_crossed_order(book, quote) {
            return Err(if self.is_removable(book, &order) { Code::LimitExceeded } else { Code::WouldCross });
        }
        require_condition(self.fits_market(book, quote), Code::LimitExceeded)?;
        let requirement = compute_payment(book.get_market(), quote.side, quote.price, quote.quantity);
        require_condition(get_free(book, seat_index, quote.side) >= requirement, Code::InsufficientFunds)
    }

    fn skip_quote(&mut self, market: MarketId, quote: &Quote, code: Code) {
        let (wallet, Quote { client_order_id, side, price, .. }) = (self.get_sender(), *quote);
        self.emit_event(Event::OrderCancelled(OrderChange {
            market,
            wallet,
            client_order_id,
            side,
            price,
            quantity: 0,
        }));
        self.output.first_skip_code.get_or_insert(code);
    }
}
