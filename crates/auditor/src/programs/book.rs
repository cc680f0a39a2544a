//! The operations on one market that its instructions are composed of: rest, cancel and match.

use bytemuck::Zeroable;

use super::{Outcome, require_condition};
use crate::book_table::BookWriter;
use crate::deadline::{Clock, Deadline};
use crate::prefetch::prefetch_item;
use crate::receipts::{Code, EventTag, Receipts};
use crate::records::{BUY, MAX_MARKET_ORDERS, Market, Order, SELL, Seat};
use crate::rules::Rules;
use crate::table::LoggedTable;
use crate::transaction::{NewOrder, Quote};

const MAX_MATCH_STEPS: usize = 4096;
const MAX_FILL_OR_KILL_STEPS: usize = 256;

pub fn get_opposite(side: u8) -> u8 {
    side ^ 1
}

/// Whether `quote` crosses an order of the other side at `price`.
pub fn crosses_price(quote: &Quote, price: u64) -> bool {
    if quote.side == BUY { quote.price >= price } else { price >= quote.price }
}

/// What the taker of one order traded.
#[derive(Default)]
pub struct MatchResult {
    pub paid: u64,
    pub received: u64,
    /// The quantity that was neither filled nor discarded.
    pub remainder: u64,
}

pub struct MarketContext<'a> {
    pub rules: &'static Rules,
    pub clock: Clock,
    pub market_id: u32,
    /// The record as of the start of the instruction; only `next_sequence` can be stale.
    pub market: Market,
    pub markets: &'a mut LoggedTable<Market>,
    pub book: BookWriter<'a>,
    pub receipts: &'a mut Receipts,
    pub max_event_count: u32,
}

impl MarketContext<'_> {
    /// Whether the running `atomic_batch` fails if it emits `added_count` more events. The instruction may then stop
    /// anywhere, because its changes are discarded.
    pub fn exceeds_event_limit(&self, added_count: usize) -> bool {
        self.receipts.event_count as usize + added_count > self.max_event_count as usize
    }

    pub fn find_seat(&self, wallet: u32) -> Outcome<(u32, Seat)> {
        let index = self.book.seats.get_lookup().find_seat(wallet).ok_or(Code::NoSeat)?;
        Ok((index, self.book.seats[index as usize]))
    }

    pub fn find_order(&self, wallet: u32, client_order_id: u64) -> Option<u32> {
        self.book.orders.get_lookup().find_order(self.find_seat(wallet).ok()?.0, client_order_id)
    }

    /// Returns the best price of `side` among the orders that do not belong to `excluded_wallet`.
    pub fn find_best_price(&self, side: u8, excluded_wallet: u32) -> Option<u64> {
        let orders = &self.book.orders;
        let is_eligible = |index: u32| orders[index as usize].wallet != excluded_wallet;
        let index = orders.get_lookup().get_side(side).find_best_eligible(&is_eligible)?;
        Some(orders[index as usize].price)
    }

    /// Returns what `side` pays for `quantity` lots at `price`.
    pub fn compute_payment(&self, side: u8, price: u64, quantity: u64) -> u64 {
        quantity * if side == BUY { price } else { self.market.lot_size }
    }

    /// Returns the quote's requirement.
    pub fn check_quote(&self, quote: &Quote) -> Outcome<u64> {
        require_condition(quote.quantity != 0, Code::InvalidAmount)?;
        require_condition(
            quote.price != 0 && quote.price.is_multiple_of(self.market.tick_size),
            Code::InvalidPrice,
        )?;
        quote.quantity.checked_mul(quote.price.max(self.market.lot_size)).ok_or(Code::Overflow)?;
        Ok(self.compute_payment(quote.side, quote.price, quote.quantity))
    }

    pub fn is_suspended(&self, seat: &Seat) -> bool {
        self.rules.has_suspension && self.clock.is_due(seat.get_cancel_deadline())
    }

    /// Returns `None` unless the market is full.
    fn find_eviction_candidate(&self, quote: &Quote) -> Option<u32> {
        let lookup = self.book.orders.get_lookup();
        let [own_count, other_count] =
            [quote.side, get_opposite(quote.side)].map(|side| lookup.get_side(side).count_orders());
        let side = if other_count > own_count { get_opposite(quote.side) } else { quote.side };
        let find_worst = || lookup.find_worst_order(side).expect("the longer side of a full market is long");
        (own_count + other_count >= MAX_MARKET_ORDERS).then(find_worst)
    }

    pub fn can_fit(&self, quote: &Quote) -> bool {
        self.find_eviction_candidate(quote).is_none_or(|index| {
            let candidate = &self.book.orders[index as usize];
            let is_better = candidate.price != quote.price && crosses_price(quote, candidate.price);
            self.rules.has_eviction && (candidate.get_side() != quote.side || is_better)
        })
    }

    /// Returns the best opposite order if `quote` crosses it, whoever owns it.
    pub fn find_crossed_order(&self, quote: &Quote) -> Option<u32> {
        let best_index = self.book.orders.get_lookup().get_side(get_opposite(quote.side)).find_best();
        best_index.filter(|index| crosses_price(quote, self.book.orders[*index as usize].price))
    }

    /// Whether a quote that takes no liquidity may remove the order at `index`, which it crosses.
    pub fn is_removable_by_maker(&self, index: u32) -> bool {
        self.rules.can_makers_remove_stale_orders && self.is_stale(&self.book.orders[index as usize])
    }

    /// Check 5 of `place_order`. If it holds, `match_order` fills nothing and leaves no crossed order.
    pub fn check_post_only(&self, quote: &Quote) -> Outcome {
        // The common case does not allocate the iterator.
        if self.find_crossed_order(quote).is_none() {
            return Ok(());
        }
        let max_steps = self.rules.max_post_only_steps;
        let orders = &self.book.orders;
        let mut crossed_indexes = (orders.get_lookup().get_side(get_opposite(quote.side)).iter_by_priority())
            .take_while(|index| crosses_price(quote, orders[*index as usize].price));
        require_condition(
            crossed_indexes.by_ref().take(max_steps).all(|index| self.is_removable_by_maker(index)),
            Code::WouldCross,
        )?;
        require_condition(crossed_indexes.next().is_none(), Code::LimitExceeded)
    }

    pub fn rest_quote(&mut self, seat: u32, quote: Quote, expiry: Deadline) {
        if let Some(index) = self.find_eviction_candidate(&quote).filter(|_| self.rules.has_eviction) {
            self.cancel_order(index);
        }
        let Quote { client_order_id, side, price, quantity } = quote;
        let requirement = self.compute_payment(side, price, quantity);
        let wallet = self.book.seats.update_record(seat, |seat| {
            let funds = seat.get_funds_mut(side);
            funds.free -= requirement;
            funds.locked += requirement;
            seat.order_count_and_is_timed += 1;
            seat.wallet
        });
        let sequence = self.markets.update_record(self.market_id, Market::take_sequence);
        let side_and_expiry = Order::pack_fields(side, expiry);
        let order = Order { price, quantity, sequence, client_order_id, seat, wallet, side_and_expiry };
        let vacant_index = self.book.orders.get_lookup().vacant.find_lowest();
        self.book.orders.store_record(vacant_index, order);
        self.receipts.emit_order(EventTag::OrderPlaced, self.market_id, &order, &[quantity]);
    }

    pub fn cancel_order(&mut self, index: u32) {
        self.remove_order(index, EventTag::OrderCancelled);
    }

    pub fn expire_order(&mut self, index: u32) {
        self.remove_order(index, EventTag::OrderExpired);
    }

    /// Does nothing unless the order has more than `remaining` lots.
    pub fn reduce_order(&mut self, index: u32, remaining: u64) {
        let order = self.book.orders[index as usize];
        if order.quantity <= remaining {
            return self.book.orders.touch_record(index);
        }
        let removed_quantity = order.quantity - remaining;
        let amount = self.compute_payment(order.get_side(), order.price, removed_quantity);
        self.book.orders.update_record(index, |order| order.quantity = remaining);
        self.book.seats.update_record(order.seat, |seat| {
            let funds = seat.get_funds_mut(order.get_side());
            funds.locked -= amount;
            funds.free += amount;
        });
        self.receipts.emit_order(
            EventTag::OrderReduced,
            self.market_id,
            &order,
            &[removed_quantity, remaining],
        );
    }

    fn remove_order(&mut self, index: u32, tag: EventTag) {
        let order = self.book.orders.update_record(index, |order| std::mem::replace(order, Order::zeroed()));
        let locked_amount = self.compute_payment(order.get_side(), order.price, order.quantity);
        self.book.seats.update_record(order.seat, |seat| {
            let funds = seat.get_funds_mut(order.get_side());
            funds.locked -= locked_amount;
            funds.free += locked_amount;
            seat.order_count_and_is_timed -= 1;
        });
        self.receipts.emit_order(tag, self.market_id, &order, &[order.quantity]);
    }

    /// Cancels the orders of `seat` that `is_selected`, by ascending `sequence`.
    pub fn cancel_seat_orders(&mut self, seat: u32, mut is_selected: impl FnMut(&Order) -> bool) {
        let orders = &self.book.orders;
        let mut queue = Vec::with_capacity(self.book.seats[seat as usize].get_order_count() as usize);
        let Some(seat_orders) = orders.get_lookup().find_seat_orders(seat) else { return };
        // `prefetch_books` covers only a seat with few orders.
        let is_prefetched = !seat_orders.get_inline_indexes().is_empty();
        seat_orders.visit_indexes(|index| {
            if !is_prefetched {
                prefetch_item(orders, index as usize);
                [BUY, SELL]
                    .into_iter()
                    .for_each(|side| orders.get_lookup().get_side(side).prefetch_position(index));
            }
            queue.push((0, index));
        });
        for (sequence, index) in &mut queue {
            let order = &orders[*index as usize];
            if !is_prefetched {
                orders.get_lookup().get_side(order.get_side()).prefetch_node(*index);
            }
            *sequence = order.sequence;
        }
        queue.sort_unstable();
        for (_, index) in queue {
            if is_selected(&self.book.orders[index as usize]) {
                self.cancel_order(index);
            } else {
                self.book.orders.touch_record(index);
            }
        }
    }

    fn is_stale(&self, order: &Order) -> bool {
        let expiry = order.get_expiry();
        (expiry.value != 0 && self.clock.has_expired(expiry))
            || (self.rules.are_suspended_orders_stale
                && self.is_suspended(&self.book.seats[order.seat as usize]))
    }

    /// Whether `match_order` would fill all of `taker` within the step limit of `fok`.
    pub fn would_fill(&self, sender: u32, taker: &NewOrder) -> bool {
        let (orders, mut remainder) = (&self.book.orders, taker.quote.quantity);
        let indexes = orders.get_lookup().get_side(get_opposite(taker.quote.side)).iter_by_priority();
        for order in indexes.take(MAX_FILL_OR_KILL_STEPS).map(|index| &orders[index as usize]) {
            match order.wallet == sender {
                _ if !crosses_price(&taker.quote, order.price) => break,
                _ if self.is_stale(order) => {}
                true if taker.cancels_taking => break,
                true => {}
                false if order.quantity >= remainder => return true,
                false => remainder -= order.quantity,
            }
        }
        false
    }

    /// Runs the matching loop and settles the makers. The caller settles the taker.
    pub fn match_order(&mut self, sender: u32, taker: &NewOrder) -> MatchResult {
        let mut result = MatchResult { remainder: taker.quote.quantity, ..MatchResult::default() };
        let mut step_count = 0;
        while result.remainder > 0 {
            let best_index =
                self.book.orders.get_lookup().get_side(get_opposite(taker.quote.side)).find_best();
            let Some(index) = best_index else { break };
            let order = self.book.orders[index as usize];
            if !crosses_price(&taker.quote, order.price) {
                break;
            }
            if self.exceeds_event_limit(0) {
                result.remainder = 0;
            } else if step_count < MAX_MATCH_STEPS && self.is_stale(&order) {
                self.expire_order(index);
            } else if step_count == MAX_MATCH_STEPS || (order.wallet == sender && taker.cancels_taking) {
                result.remainder = 0;
            } else if order.wallet == sender {
                self.cancel_order(index);
            } else {
                self.fill_order(index, order, &mut result);
            }
            step_count += 1;
        }
        result
    }

    fn fill_order(&mut self, index: u32, order: Order, taker: &mut MatchResult) {
        let quantity = order.quantity.min(taker.remainder);
        let remaining = order.quantity - quantity;
        let maker_payment = self.compute_payment(order.get_side(), order.price, quantity);
        let taker_payment = self.compute_payment(get_opposite(order.get_side()), order.price, quantity);
        self.book.seats.update_record(order.seat, |seat| {
            seat.get_funds_mut(order.get_side()).locked -= maker_payment;
            seat.get_funds_mut(get_opposite(order.get_side())).free += taker_payment;
            seat.order_count_and_is_timed -= u16::from(remaining == 0);
        });
        let new_order = if remaining == 0 { Order::zeroed() } else { Order { quantity: remaining, ..order } };
        self.book.orders.update_record(index, |record| *record = new_order);
        self.receipts.emit_order(EventTag::Fill, self.market_id, &order, &[quantity, remaining]);
        taker.remainder -= quantity;
        taker.paid += taker_payment;
        taker.received += maker_payment;
    }
}
