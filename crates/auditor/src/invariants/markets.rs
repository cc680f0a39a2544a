//! Invariants 7 to 10 within the markets: each order event is one that a transaction or a deadline accounts for, and
//! the events explain every change to a seat or order.

use super::book::ExpectedBook;
use super::deadlines::{is_past, is_reached};
use super::market_steps::Step;
use super::priority::Rank;
use super::{
    Execution, MarketExcerpt, MarketSteps, Verdict, ensure_invariant, expect_event, expect_no_event,
    violate_invariant,
};
use crate::book_copies::BookCopy;
use crate::events::{Event, Events, OrderEvent, Receipt};

use crate::book_changes::BookChanges;
use crate::records::{BUY, Deadline, MAX_MARKET_ORDERS, SELL};
use crate::transaction::{Instruction, NewOrder, Quote, TimeInForce};

/// The fills and cancellations after which a taker may stop early.
const MATCH_QUOTA: usize = 4096;

pub fn check_skip_code(index: u16, has_skipped: bool) -> Verdict {
    ensure_invariant!(7, has_skipped == (index != 0), "index {index} disagrees with the skipped quotes");
    Ok(())
}

/// A seat that exists is named, which gives `events`. Once frozen, it has no order or is suspended.
fn follow_wallet_freeze(
    book: &mut ExpectedBook,
    wallet: u32,
    asset: u32,
    is_frozen: bool,
    events: Option<Events>,
) -> Verdict {
    let (id, slot, side) = (book.id, book.get_header().slot, usize::from(asset == book.market.base_asset));
    let is_suspended = book.is_suspended(wallet)?;
    let seat = book.get_seat(wallet)?;
    ensure_invariant!(
        7,
        events.is_some() == seat.exists,
        "the freeze of wallet {wallet} disagrees with its seat in market {id}"
    );
    let Some(mut events) = events else { return Ok(()) };
    seat.frozen_flags[side] = is_frozen.into();
    if is_frozen && matches!(events.peek_event(), Some(Event::OrderCancelled(_))) {
        for _ in 0..seat.order_count {
            follow_cancellation(book, wallet, |_| true, &mut events)?;
        }
    } else if is_frozen && seat.order_count > 0 && !is_suspended {
        seat.cancel_deadline = Deadline::from_slot(slot);
    }
    match events.peek_event() {
        Some(Event::SeatFrozen { .. }) => Ok(()),
        _ => expect_no_event(events),
    }
}

pub fn check_market<'a>(
    execution: Execution<'a, &'a MarketExcerpt<'a>>,
    copy: &'a BookCopy,
    changes: &'a BookChanges<'a>,
    steps: &MarketSteps,
) -> Verdict {
    let (steps, removals) = steps.get_market(changes.market);
    let mut book = ExpectedBook::new(execution, copy, changes)?;
    for (position, step) in steps.iter().enumerate() {
        steps.get(position + 1).into_iter().for_each(|next| next.prefetch_inputs(execution.receipts));
        execution.check_entry(step.entry_index as usize, |receipt| match *step.instruction {
            _ if receipt.code != 0 => check_overflow(&book, step, receipt.index.into()),
            Instruction::FreezeWallet { asset, account, is_frozen } => follow_wallet_freeze(
                &mut book,
                execution.state.get_account(account)?.wallet,
                asset,
                is_frozen,
                step.own_events,
            ),
            _ => follow_instruction(execution.state, &mut book, step, receipt),
        })?;
    }
    for &(order, is_expiry) in removals {
        let deadline =
            if is_expiry { book.get_expiry(&order) } else { book.get_seat(order.wallet)?.cancel_deadline };
        let is_due = is_reached(book.get_header(), deadline);
        ensure_invariant!(10, is_due, "{order:?} was removed before its deadline {deadline:?}");
        book.reduce_order(order, 0, order.side)?;
    }
    book.compare_records()
}

/// The code `overflow` names a quote whose exact amounts do overflow.
fn check_overflow(book: &ExpectedBook, step: &Step, receipt_index: usize) -> Verdict {
    let quotes = match step.instruction {
        Instruction::PlaceOrder(order) => std::slice::from_ref(&order.quote),
        Instruction::PlaceExpiringOrder { order, .. } => std::slice::from_ref(&order.quote),
        Instruction::ReplaceQuotes { quotes, .. } if step.own_events.is_some() => quotes,
        Instruction::ReplaceQuotes { quotes, .. } => {
            quotes.get(receipt_index..=receipt_index).unwrap_or_default()
        }
        _ => &[],
    };
    let overflows = quotes.iter().any(|quote| book.compute_amounts(quote.price, quote.quantity).is_none());
    ensure_invariant!(7, overflows, "{quotes:?} failed with overflow, but the amounts fit in 64 bits");
    Ok(())
}

fn follow_instruction(
    excerpt: &MarketExcerpt,
    book: &mut ExpectedBook,
    step: &Step,
    receipt: Receipt,
) -> Verdict {
    let (sender, mut events) = (step.sender, step.own_events.unwrap_or(receipt.iter_events()));
    if let Some(Event::Fee(_)) = events.peek_event() {
        events.next();
    }
    let mut move_funds = |account: u32, amount: i128| {
        let side = if excerpt.get_account(account)?.asset == book.market.base_asset { SELL } else { BUY };
        let seat = book.get_seat(sender)?;
        ensure_invariant!(
            5,
            seat.frozen_flags[usize::from(side)] == 0,
            "wallet {sender} moved frozen seat funds"
        );
        seat.exists = true;
        seat.add_funds(side, amount)
    };
    match *step.instruction {
        // `payments` checks the posting, and invariant 1 its asset.
        Instruction::Deposit { account, amount, .. } => return move_funds(account, amount.into()),
        Instruction::Withdraw { account, amount, .. } => return move_funds(account, -i128::from(amount)),
        Instruction::SetMarketStatus { is_cancel_only, .. } => {
            // `payments` checks `market_status_set` and the operator's signature.
            events.next();
            book.market.is_cancel_only = is_cancel_only.into();
        }
        Instruction::PlaceOrder(ref order) => follow_taker(book, sender, order, Deadline::NONE, &mut events)?,
        Instruction::PlaceExpiringOrder { ref order, expiry } => {
            let is_valid = !is_past(book.get_header(), expiry) && expiry.value < 1 << 56;
            ensure_invariant!(10, is_valid, "{expiry:?} has passed, or does not fit in an order");
            follow_taker(book, sender, order, expiry, &mut events)?
        }
        Instruction::ReduceOrder { client_order_id, quantity, .. } => {
            follow_reduction(book, sender, client_order_id, quantity, &mut events)?
        }
        Instruction::FreezeSeat { asset, wallet, is_frozen, .. } => {
            let side = [book.market.quote_asset, book.market.base_asset].iter().position(|id| *id == asset);
            let Some(side) = side else { violate_invariant!(7, "market {} lacks asset {asset}", book.id) };
            // `payments` checks `seat_frozen` and the issuer's signature.
            events.next();
            let seat = book.get_seat(wallet)?;
            seat.frozen_flags[side] = is_frozen.into();
            for _ in 0..if is_frozen { seat.order_count } else { 0 } {
                follow_cancellation(book, wallet, |_| true, &mut events)?;
            }
        }
        Instruction::CancelOrder { client_order_id, .. } => {
            follow_cancellation(book, sender, |id| id == client_order_id, &mut events)?
        }
        Instruction::ReplaceQuotes { ref quotes, .. } => {
            let has_skipped = follow_replacement(book, sender, quotes, &mut events)?;
            if step.own_events.is_none() {
                check_skip_code(receipt.index, has_skipped)?;
            }
        }
        Instruction::ScheduleCancel { deadline, .. } => {
            let must_be_empty = book.get_rules().are_suspended_orders_stale && book.is_suspended(sender)?;
            let seat = book.get_seat(sender)?;
            ensure_invariant!(
                10,
                !must_be_empty || seat.order_count == 0,
                "wallet {sender} changed the cancel_at_slot of a suspended seat that has orders"
            );
            seat.cancel_deadline = if deadline.value == 0 { Deadline::NONE } else { deadline }
        }
        _ => {}
    }
    expect_no_event(events)
}

/// The next event cancels an order of `wallet` whose `client_order_id` satisfies `is_expected`.
#[inline]
fn follow_cancellation(
    book: &mut ExpectedBook,
    wallet: u32,
    is_expected: impl Fn(u64) -> bool,
    events: &mut Events,
) -> Verdict {
    match events.next() {
        Some(Event::OrderCancelled(order))
            if order.wallet == wallet && is_expected(order.client_order_id) =>
        {
            book.reduce_order(order, 0, order.side).map(drop)
        }
        event => violate_invariant!(7, "the next event is {event:?}, expected a cancellation of {wallet}"),
    }
}

/// The order is left with at most `quantity` lots.
fn follow_reduction(
    book: &mut ExpectedBook,
    sender: u32,
    client_order_id: u64,
    quantity: u64,
    events: &mut Events,
) -> Verdict {
    let resting = book.find_order(sender, client_order_id);
    let Some((side, price, old_quantity)) =
        resting.map(|order| (order.get_side(), order.price, order.quantity))
    else {
        violate_invariant!(7, "wallet {sender} has no order {client_order_id} to reduce");
    };
    if old_quantity > quantity {
        let order = describe_quote(
            book,
            sender,
            Quote { client_order_id, side, price, quantity: old_quantity - quantity },
        );
        expect_event(events, Event::OrderReduced { order, remaining: quantity })?;
        book.reduce_order(order, quantity, side)?;
    }
    Ok(())
}

/// The seat is left with no order that differs from its quotes. Returns whether a quote was skipped.
fn follow_replacement(
    book: &mut ExpectedBook,
    sender: u32,
    quotes: &[Quote],
    events: &mut Events,
) -> Verdict<bool> {
    let (is_atomic, is_suspended) =
        (!book.get_rules().replaces_quotes_individually, book.is_suspended(sender)?);
    // Bit `i` is set if quote `i` rests already. There are at most 32.
    let mut resting_mask = 0u32;
    if !is_atomic && !is_suspended {
        for (position, quote) in quotes.iter().enumerate() {
            let is_resting = book.find_order(sender, quote.client_order_id).is_some_and(|order| {
                (order.get_side(), order.price, order.quantity) == (quote.side, quote.price, quote.quantity)
                    && order.get_expiry().value == 0
            });
            resting_mask |= u32::from(is_resting) << position;
        }
    }
    let iter_quotes = |is_resting: bool| {
        let positions =
            (0..quotes.len()).filter(move |position| (resting_mask >> position & 1 == 1) == is_resting);
        positions.map(|position| quotes[position])
    };
    let is_kept = |id: u64| resting_mask != 0 && iter_quotes(true).any(|quote| quote.client_order_id == id);
    for _ in resting_mask.count_ones()..book.get_seat(sender)?.order_count {
        follow_cancellation(book, sender, |id| !is_kept(id), events)?;
    }
    let mut has_skipped = false;
    for quote in iter_quotes(false) {
        if book.get_rules().can_makers_remove_stale_orders && !is_suspended {
            follow_stale_cancellations(book, quote, events)?;
        }
        let skipped = describe_quote(book, sender, Quote { quantity: 0, ..quote });
        if !is_atomic && matches!(events.peek_event(), Some(Event::OrderCancelled(order)) if order == skipped)
        {
            events.next();
            has_skipped = true;
        } else {
            follow_placement(book, sender, quote, Deadline::NONE, is_suspended, events)?;
        }
    }
    Ok(has_skipped)
}

/// Each cancelled order that `quote` crosses is stale, and is the best of its side.
#[inline]
fn follow_stale_cancellations(book: &mut ExpectedBook, quote: Quote, events: &mut Events) -> Verdict {
    while let Some(Event::OrderCancelled(order)) = events.peek_event()
        && crosses_order(quote, &order)
    {
        events.next();
        ensure_invariant!(10, book.is_stale(&order)?, "{quote:?} cancelled {order:?}, which is not stale");
        let rank = book.reduce_order(order, 0, order.side)?;
        book.assert_best(order.side, rank);
    }
    Ok(())
}

#[inline]
fn crosses_order(quote: Quote, order: &OrderEvent) -> bool {
    order.side == quote.side ^ 1
        && !Rank::from_limit(quote.price).outranks(Rank::from_limit(order.price), order.side)
}

fn describe_quote(book: &ExpectedBook, wallet: u32, quote: Quote) -> OrderEvent {
    let Quote { client_order_id, side, price, quantity } = quote;
    OrderEvent { market: book.id, wallet, client_order_id, side, price, quantity }
}

#[inline]
fn follow_placement(
    book: &mut ExpectedBook,
    wallet: u32,
    quote: Quote,
    expiry: Deadline,
    is_suspended: bool,
    events: &mut Events,
) -> Verdict {
    let tick_size = book.market.tick_size;
    ensure_invariant!(7, quote.price.is_multiple_of(tick_size), "{quote:?} is off tick_size {tick_size}");
    ensure_invariant!(10, !is_suspended, "{quote:?} rested on the suspended seat of wallet {wallet}");
    if book.count_orders() >= MAX_MARKET_ORDERS && book.get_rules().has_eviction {
        let Some(Event::OrderCancelled(order)) = events.next() else {
            violate_invariant!(7, "{quote:?} rested in a full market without an eviction");
        };
        let rank = book.reduce_order(order, 0, order.side)?;
        let is_worse = order.side != quote.side || Rank::from_limit(quote.price).outranks(rank, order.side);
        ensure_invariant!(9, is_worse, "{quote:?} evicted {order:?}, which outranks it");
    }
    let event = describe_quote(book, wallet, quote);
    expect_event(events, Event::OrderPlaced(event))?;
    book.add_order(event, expiry)
}

fn follow_taker(
    book: &mut ExpectedBook,
    sender: u32,
    taker: &NewOrder,
    expiry: Deadline,
    events: &mut Events,
) -> Verdict {
    let (quote, maker_side) = (taker.quote, taker.quote.side ^ 1);
    let limit = Rank::from_limit(quote.price);
    book.get_amounts(quote.price, quote.quantity)?;
    // What each side has paid: the buyer in the quote asset and the seller in the base asset.
    let (mut totals, mut unfilled, mut step_count) = ([0i128; 2], quote.quantity, 0);
    while let Some(
        event @ (Event::Fill { order, .. } | Event::OrderCancelled(order) | Event::OrderExpired(order)),
    ) = events.peek_event()
    {
        let is_within_limit = crosses_order(quote, &order);
        if !is_within_limit && matches!(event, Event::OrderCancelled(_)) {
            // It can only be an eviction.
            break;
        }
        events.next();
        let is_stale = book.is_stale(&order)?;
        let is_timely = is_stale == matches!(event, Event::OrderExpired(_));
        ensure_invariant!(10, is_timely, "{event:?} names an order with is_stale = {is_stale}");
        let rank = if let Event::Fill { remaining, .. } = event {
            book.check_trading(&order)?;
            let is_largest = order.quantity == unfilled || (order.quantity < unfilled && remaining == 0);
            ensure_invariant!(
                9,
                is_largest && order.wallet != sender,
                "{event:?} does not fit {unfilled} lots of {sender}"
            );
            unfilled -= order.quantity;
            let amounts = book.get_amounts(order.price, order.quantity)?;
            totals = [totals[0] + amounts[0], totals[1] + amounts[1]];
            book.reduce_order(order, remaining, quote.side)?
        } else {
            let is_permitted =
                (is_stale || (order.wallet == sender && !taker.cancels_taking)) && unfilled > 0;
            ensure_invariant!(7, is_permitted, "{event:?} is no self-trade of {taker:?}");
            book.reduce_order(order, 0, order.side)?
        };

        let may_take = taker.time_in_force != TimeInForce::PostOnly
            || (is_stale && book.get_rules().can_makers_remove_stale_orders);
        ensure_invariant!(9, is_within_limit && may_take, "{event:?} is outside the limits of {taker:?}");
        book.assert_best(maker_side, rank);
        step_count += 1;
    }
    let [paid, received] = [quote.side, maker_side].map(|side| totals[usize::from(side)]);
    match taker.funding_accounts {
        None => {
            book.get_seat(sender)?.spend_funds(quote.side, paid)?;
            book.get_seat(sender)?.add_funds(maker_side, received)?;
        }
        Some([base_account, quote_account]) if paid > 0 => {
            let get_account = |side| if side == BUY { quote_account } else { base_account };
            let expected = [(get_account(quote.side), paid), (get_account(maker_side), received)];
            let actual = (events.next(), events.next());
            let is_settled = matches!(actual, (Some(Event::Debit(debit)), Some(Event::Credit(credit)))
                if [debit, credit].map(|posting| (posting.account, posting.amount.into())) == expected);
            ensure_invariant!(7, is_settled, "the taker's postings are {actual:?}, expected {expected:?}");
        }
        Some(_) => {}
    }
    let must_fill = taker.time_in_force == TimeInForce::FillOrKill;
    ensure_invariant!(7, unfilled == 0 || !must_fill, "{unfilled} lots of {taker:?} were not filled");
    let has_own_order = book.find_seat(sender).is_some_and(|seat| seat.order_count > 0);
    let may_discard = step_count >= MATCH_QUOTA || (taker.cancels_taking && has_own_order);
    if unfilled == 0 || (may_discard && events.is_exhausted()) {
        Ok(())
    } else if taker.time_in_force == TimeInForce::ImmediateOrCancel {
        book.assert_best(maker_side, limit);
        Ok(())
    } else {
        let is_suspended = book.is_suspended(sender)?;
        follow_placement(book, sender, Quote { quantity: unfilled, ..quote }, expiry, is_suspended, events)
    }
}
