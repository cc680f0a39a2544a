//! Resting, cancelling and filling orders. Callers have validated the quotes.

use mesa_types::limits::MAX_MARKET_ORDERS;
use mesa_types::receipt::OrderChange;
use mesa_types::state::{Market, Order, Seat};
use mesa_types::{BlockClock, Code, Event, Expiry, Quote, SelfTrade, Side, WalletId};

use super::require_condition;
use crate::book::Book;

/// The maximum number of resting orders that one order fills, cancels or expires, and of stale orders that one
/// `replace_quotes` cancels.
pub(super) const MAX_MATCH_STEPS: usize = 4096;
/// The same for a fill-or-kill order, which reads them even if it fails.
const MAX_PREVIEW_STEPS: usize = 256;

/// Decides which resting orders are stale, and can no longer be filled.
#[derive(Clone, Copy)]
pub(super) struct Staleness {
    pub(super) clock: BlockClock,
    pub(super) includes_suspended_seats: bool,
}

impl Staleness {
    pub(super) fn is_stale(self, book: &Book, order: &Order) -> bool {
        order.get_expiry().is_some_and(|expiry| expiry.has_passed(self.clock))
            || self.includes_suspended_seats && book.get_seat(order.seat).is_cancel_due(self.clock)
    }
}

pub(super) fn get_opposite(side: Side) -> Side {
    if side == Side::Buy { Side::Sell } else { Side::Buy }
}

/// Whether `quote` crosses an order of the other side at `resting_price`.
pub(super) fn crosses_price(quote: &Quote, resting_price: u64) -> bool {
    if quote.side == Side::Buy { quote.price >= resting_price } else { quote.price <= resting_price }
}

/// Returns the best order that `quote` crosses.
pub(super) fn find_crossed_order(book: &Book, quote: &Quote) -> Option<(u32, Order)> {
    book.find_best_order(get_opposite(quote.side)).filter(|(_, order)| crosses_price(quote, order.price))
}

fn iter_crossed_orders(book: &Book, quote: &Quote) -> impl Iterator<Item = Order> {
    let orders = book.iter_orders(get_opposite(quote.side)).map(|(_, order)| order);
    orders.take_while(|order| crosses_price(quote, order.price))
}

/// Returns the order that must be cancelled before a quote of `side` rests, if the market is full.
pub(super) fn find_evicted_order(book: &Book, side: Side) -> Option<(u32, Order)> {
    (book.count_orders() >= MAX_MARKET_ORDERS).then(|| book.find_eviction_candidate(side))?
}

/// Computes what `side` pays for `quantity` lots: the quote amount for a buy, the base amount for a sell.
pub(super) fn compute_payment(market: &Market, side: Side, price: u64, quantity: u64) -> u64 {
    quantity * if side == Side::Buy { price } else { market.lot_size }
}

/// Returns the free and locked funds in the asset that `side` pays with.
pub(super) fn get_funds(seat: &mut Seat, side: Side) -> (&mut u64, &mut u64) {
    match side {
        Side::Buy => (&mut seat.quote_free, &mut seat.quote_locked),
        Side::Sell => (&mut seat.base_free, &mut seat.base_locked),
    }
}

fn describe_order(book: &Book, order: &Order, quantity: u64) -> OrderChange {
    let Order { wallet, client_order_id, price, .. } = *order;
    OrderChange { market: book.id, wallet, client_order_id, side: order.get_side(), price, quantity }
}

pub(super) fn rest_quote(book: &mut Book, seat_index: u32, quote: &Quote, expiry: Option<Expiry>) -> Event {
    let Quote { side, price, quantity, .. } = *quote;
    let requirement = compute_payment(book.get_market(), side, price, quantity);
    book.update_seat(seat_index, |seat| {
        let (free, locked) = get_funds(seat, side);
        *free -= requirement;
        *locked += requirement;
        seat.set_order_count(seat.get_order_count() + 1);
    });
    let wallet = book.get_seat(seat_index).wallet;
    let mut order = Order::new(seat_index, wallet, quote);
    order.set_expiry(expiry);
    book.insert_order(order);
    Event::OrderPlaced(describe_order(book, &order, quantity))
}

pub(super) fn cancel_order(book: &mut Book, order_index: u32) -> Event {
    Event::OrderCancelled(release_order(book, order_index, 0))
}

/// Lowers an order's quantity to `remaining`, frees the funds of the removed lots, and describes those.
#[inline]
pub(super) fn release_order(book: &mut Book, order_index: u32, remaining: u64) -> OrderChange {
    let order = book.get_order(order_index);
    let quantity = order.quantity - remaining;
    let amount = compute_payment(book.get_market(), order.get_side(), order.price, quantity);
    book.update_seat(order.seat, |seat| {
        let (free, locked) = get_funds(seat, order.get_side());
        *free += amount;
        *locked -= amount;
        seat.set_order_count(seat.get_order_count() - u16::from(remaining == 0));
    });
    book.set_order_quantity(order_index, remaining);
    describe_order(book, &order, quantity)
}

pub(super) fn cancel_all(book: &mut Book, seat_index: u32, events: &mut Vec<Event>) {
    events.extend(book.list_seat_orders(seat_index).into_iter().map(|index| cancel_order(book, index)));
}

/// Checks that [`match_quote`] would only expire orders for the post-only `quote`.
pub(super) fn check_only_stale_crossed(
    book: &Book,
    staleness: Staleness,
    quote: &Quote,
    max_steps: usize,
) -> Result<(), Code> {
    iter_crossed_orders(book, quote).enumerate().try_for_each(|(index, order)| {
        require_condition(index < max_steps, Code::LimitExceeded)?;
        require_condition(staleness.is_stale(book, &order), Code::WouldCross)
    })
}

/// Whether [`match_quote`] would fill all of `quote` within the step limit of a fill-or-kill order.
pub(super) fn can_fill_quote(
    book: &Book,
    staleness: Staleness,
    taker: WalletId,
    quote: &Quote,
    self_trade: SelfTrade,
) -> bool {
    let mut remainder = quote.quantity;
    (iter_crossed_orders(book, quote).take(MAX_PREVIEW_STEPS))
        .filter(|order| !staleness.is_stale(book, order))
        .take_while(|order| order.wallet != taker || self_trade == SelfTrade::CancelResting)
        .filter(|order| order.wallet != taker)
        .any(|order| {
            remainder = remainder.saturating_sub(order.quantity);
            remainder == 0
        })
}

/// The taker's side of a match.
#[derive(Default)]
pub(super) struct MatchResult {
    pub(super) paid: u64,
    pub(super) received: u64,
    /// The quantity that was neither filled nor discarded.
    pub(super) remainder: u64,
}

/// Fills `quote` against the book and settles with the makers. The caller settles with the taker.
/// It stops once there are more than `event_limit` events, and the caller then reverts the transaction.
pub(super) fn match_quote(
    book: &mut Book,
    staleness: Staleness,
    taker: WalletId,
    quote: &Quote,
    self_trade: SelfTrade,
    events: &mut Vec<Event>,
    event_limit: usize,
) -> MatchResult {
    let (market, maker_side) = (*book.get_market(), get_opposite(quote.side));
    let mut result = MatchResult { remainder: quote.quantity, ..MatchResult::default() };
    for step_count in 0.. {
        let continues = result.remainder > 0 && events.len() <= event_limit;
        let Some((index, order)) = find_crossed_order(book, quote).filter(|_| continues) else {
            break;
        };
        if step_count < MAX_MATCH_STEPS && staleness.is_stale(book, &order) {
            events.push(Event::OrderExpired(release_order(book, index, 0)));
        } else if step_count == MAX_MATCH_STEPS
            || order.wallet == taker && self_trade == SelfTrade::CancelTaking
        {
            result.remainder = 0;
        } else if order.wallet == taker {
            events.push(cancel_order(book, index));
        } else {
            let quantity = order.quantity.min(result.remainder);
            let remaining = order.quantity - quantity;
            let taker_payment = compute_payment(&market, quote.side, order.price, quantity);
            let maker_payment = compute_payment(&market, maker_side, order.price, quantity);
            book.update_seat(order.seat, |seat| {
                *get_funds(seat, maker_side).1 -= maker_payment;
                *get_funds(seat, quote.side).0 += taker_payment;
                seat.set_order_count(seat.get_order_count() - u16::from(remaining == 0));
            });
            book.set_order_quantity(index, remaining);
            events.push(Event::Fill { maker: describe_order(book, &order, quantity), remaining });
            result.paid += taker_payment;
            result.received += maker_payment;
            result.remainder -= quantity;
        }
    }
    result
}
