//! `replace_quotes`, whose rules version 1 shares with the later ones only the checks of each quote.

use bytemuck::Zeroable;

use super::book::{MarketContext, crosses_price, get_opposite};
use super::{EVENT_COST, Interpreter, Outcome, require_condition};
use crate::receipts::{Code, EventTag};
use crate::records::{BUY, Deadline, MAX_MARKET_ORDERS, Order, SELL, Seat};
use crate::transaction::Quote;

/// The stale orders that one instruction cancels, for all of its quotes together.
const MAX_STALE_CANCELLATIONS: usize = 4096;

/// The position of the failing quote, and its code.
type QuoteFailure = (usize, Code);

impl Interpreter<'_> {
    pub(super) fn replace_quotes(&mut self, sender: u32, market_id: u32, quotes: &[Quote]) -> Outcome {
        let mut context = self.get_market_context(market_id)?;
        let (seat_index, seat) = context.find_seat(sender)?;
        require_condition(!seat.is_frozen() || quotes.is_empty(), Code::Frozen)?;
        let result = if context.rules.replaces_quotes_individually {
            replace_individually(&mut context, seat_index, quotes)
        } else {
            replace_atomically(&mut context, seat_index, quotes).map(|()| Code::Applied)
        };
        match result {
            Ok(first_skip_code) => self.receipt_index = first_skip_code as u16,
            Err((position, code)) => {
                self.receipt_index = position as u16;
                if code == Code::WouldCross {
                    self.block_cost += EVENT_COST * u64::from(seat.get_order_count());
                }
                return Err(code);
            }
        }
        Ok(())
    }
}

/// Returns the requirement of the quote at `position`.
fn check_listed_quote(context: &MarketContext, quotes: &[Quote], position: usize) -> Outcome<u64> {
    let requirement = context.check_quote(&quotes[position])?;
    let id = quotes[position].client_order_id;
    require_condition(
        quotes[..position].iter().all(|earlier| earlier.client_order_id != id),
        Code::DuplicateOrderId,
    )?;
    Ok(requirement)
}

/// From version 2. Returns the code of the first skipped quote, or `Applied`.
fn replace_individually(
    context: &mut MarketContext,
    seat_index: u32,
    quotes: &[Quote],
) -> Result<Code, QuoteFailure> {
    for position in 0..quotes.len() {
        check_listed_quote(context, quotes, position).map_err(|code| (position, code))?;
    }
    let seat = &context.book.seats[seat_index as usize];
    if context.exceeds_event_limit(usize::from(seat.get_order_count()).saturating_sub(quotes.len())) {
        return Err((0, Code::LimitExceeded));
    }
    let (is_suspended, is_cancel_only) = (context.is_suspended(seat), context.market.is_cancel_only != 0);
    // Bit `i` is set if quote `i` is kept. There are at most 32.
    let mut kept_mask = 0u32;
    context.cancel_seat_orders(seat_index, |order @ &Order { client_order_id, price, quantity, .. }| {
        let resting = Quote { client_order_id, side: order.get_side(), price, quantity };
        let position = quotes
            .iter()
            .position(|quote| *quote == resting)
            .filter(|_| !is_suspended && order.get_expiry().value == 0);
        kept_mask |= position.map_or(0, |position| 1 << position);
        position.is_none()
    });
    let (mut first_skip_code, mut stale_count) = (None, 0);
    for (_, &quote) in quotes.iter().enumerate().filter(|(position, _)| kept_mask >> position & 1 == 0) {
        while !is_suspended
            && !is_cancel_only
            && !context.exceeds_event_limit(0)
            && stale_count < MAX_STALE_CANCELLATIONS
            && let Some(index) = context.find_crossed_order(&quote)
            && context.is_removable_by_maker(index)
        {
            context.cancel_order(index);
            stale_count += 1;
        }
        let mut seat = context.book.seats[seat_index as usize];
        let Quote { client_order_id, side, price, quantity } = quote;
        let skip_code = if is_cancel_only {
            Code::CancelOnly
        } else if is_suspended {
            Code::SeatSuspended
        } else if let Some(index) = context.find_crossed_order(&quote) {
            if context.is_removable_by_maker(index) { Code::LimitExceeded } else { Code::WouldCross }
        } else if !context.can_fit(&quote) {
            Code::LimitExceeded
        } else if seat.get_funds_mut(side).free < context.compute_payment(side, price, quantity) {
            Code::InsufficientFunds
        } else {
            context.rest_quote(seat_index, quote, Deadline::NONE);
            continue;
        };
        first_skip_code.get_or_insert(skip_code);
        let side_and_expiry = Order::pack_fields(side, Deadline::NONE);
        let order = Order { client_order_id, side_and_expiry, price, wallet: seat.wallet, ..Order::zeroed() };
        context.receipts.emit_order(EventTag::OrderCancelled, context.market_id, &order, &[0]);
    }
    Ok(first_skip_code.unwrap_or(Code::Applied))
}

/// Version 1.
fn replace_atomically(
    context: &mut MarketContext,
    seat_index: u32,
    quotes: &[Quote],
) -> Result<(), QuoteFailure> {
    check_replacement(context, context.book.seats[seat_index as usize], quotes)?;
    context.cancel_seat_orders(seat_index, |_| true);
    quotes.iter().for_each(|quote| context.rest_quote(seat_index, *quote, Deadline::NONE));
    Ok(())
}

/// Runs both passes of version 1.
fn check_replacement(context: &MarketContext, mut seat: Seat, quotes: &[Quote]) -> Result<(), QuoteFailure> {
    seat.base.free += seat.base.locked;
    seat.quote.free += seat.quote.locked;
    let other_order_count = context.book.orders.get_lookup().count_orders() - seat.get_order_count() as usize;
    let mut reserve_funds = |position: usize| {
        let requirement = check_listed_quote(context, quotes, position)?;
        require_condition(other_order_count + position < MAX_MARKET_ORDERS, Code::LimitExceeded)?;
        let funds = seat.get_funds_mut(quotes[position].side);
        funds.free = funds.free.checked_sub(requirement).ok_or(Code::InsufficientFunds)?;
        Ok(())
    };
    for position in 0..quotes.len() {
        reserve_funds(position).map_err(|code| (position, code))?;
    }

    let mut best_prices = [BUY, SELL].map(|side| context.find_best_price(side, seat.wallet));
    for (position, quote) in quotes.iter().enumerate() {
        if best_prices[usize::from(get_opposite(quote.side))].is_some_and(|price| crosses_price(quote, price))
        {
            return Err((position, Code::WouldCross));
        }
        let best_price = best_prices[usize::from(quote.side)].get_or_insert(quote.price);
        *best_price =
            if quote.side == BUY { quote.price.max(*best_price) } else { quote.price.min(*best_price) };
    }
    Ok(())
}
