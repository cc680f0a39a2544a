//! The seats and orders of one market that a block touches, as its events describe them. Amounts are exact.

use std::collections::hash_map::Entry;

use foldhash::HashMap;

use super::deadlines::{is_past, is_reached};
use super::priority::{Assertions, Rank};
use super::{Execution, MarketExcerpt, Verdict, ensure_invariant, violate_invariant};
use crate::block::BlockHeader;
use crate::book_changes::BookChanges;
use crate::book_copies::BookCopy;
use crate::events::OrderEvent;
use crate::records::{BUY, Deadline, Market, Order, SELL, Seat, is_vacant};
use crate::rules::Rules;

pub struct ExpectedSeat {
    index: u32,
    /// The free funds that each side pays with: quote, then base.
    free: [i128; 2],
    pub order_count: u32,
    /// The frozen flags, in the order of `free`.
    pub frozen_flags: [u8; 2],
    pub cancel_deadline: Deadline,
    /// False until the deposit that appends it.
    pub exists: bool,
}

impl ExpectedSeat {
    fn new(index: u32, seat: &Seat) -> Self {
        let free = [seat.quote.free, seat.base.free].map(i128::from);
        let frozen_flags = [seat.is_quote_frozen, seat.is_base_frozen];
        Self {
            index,
            free,
            frozen_flags,
            order_count: seat.get_order_count().into(),
            cancel_deadline: seat.get_cancel_deadline(),
            exists: true,
        }
    }

    /// Like `add_funds`, for an order's payment, which a frozen seat must not make.
    #[inline]
    pub fn spend_funds(&mut self, side: u8, amount: i128) -> Verdict {
        ensure_invariant!(5, self.frozen_flags == [0; 2], "frozen seat {} traded", self.index);
        self.add_funds(side, -amount)
    }

    #[inline]
    pub fn add_funds(&mut self, side: u8, amount: i128) -> Verdict {
        let free = &mut self.free[usize::from(side)];
        *free += amount;
        ensure_invariant!(
            5,
            u64::try_from(*free).is_ok(),
            "seat {} has {free} free for side {side}",
            self.index
        );
        Ok(())
    }
}

struct RestingOrder {
    order: Order,
    /// The first assertion about its side that was made while it rested.
    first_assertion: u32,
}

pub struct ExpectedBook<'a> {
    execution: Execution<'a, &'a MarketExcerpt<'a>>,
    /// After the block.
    copy: &'a BookCopy,
    changes: &'a BookChanges<'a>,
    pub id: u32,
    pub market: Market,
    seats: HashMap<u32, ExpectedSeat>,
    /// By wallet and `client_order_id`.
    orders: HashMap<(u32, u64), RestingOrder>,
    unwritten_order_count: usize,
    assertions: [Assertions; 2],
}

impl<'a> ExpectedBook<'a> {
    pub fn new(
        execution: Execution<'a, &'a MarketExcerpt<'a>>,
        copy: &'a BookCopy,
        changes: &'a BookChanges<'a>,
    ) -> Verdict<Self> {
        let (id, mut market) = (changes.market, execution.state.markets[changes.market as usize]);
        if let Ok(position) = execution.changes.markets.indexes.binary_search(&id) {
            let is_new = id >= execution.changes.markets.old_length;
            market =
                if is_new { market.get_initial_record() } else { execution.changes.markets.before[position] };
        }
        let (mut seats, mut orders) = (HashMap::default(), HashMap::default());
        seats.reserve(changes.seats.indexes.len());
        for (index, before, after) in changes.seats.iter_pairs() {
            let exists = index < changes.seats.old_length;
            let is_owner = if exists {
                before.wallet == after.wallet
            } else {
                copy.find_seat(after.wallet) == Some(index)
            };
            let is_unique = seats
                .insert(after.wallet, ExpectedSeat { exists, ..ExpectedSeat::new(index, before) })
                .is_none();
            ensure_invariant!(5, is_owner && is_unique, "a seat changed from {before:?} to {after:?}");
        }
        orders.reserve(2 * changes.orders.indexes.len());
        for &order in changes.orders.before.iter().filter(|order| !is_vacant(*order)) {
            orders.insert((order.wallet, order.client_order_id), RestingOrder { order, first_assertion: 0 });
        }
        let unwritten_order_count =
            copy.order_count - changes.orders.after.iter().filter(|order| !is_vacant(*order)).count();
        Ok(Self {
            execution,
            copy,
            changes,
            id,
            market,
            seats,
            orders,
            unwritten_order_count,
            assertions: Default::default(),
        })
    }

    #[inline]
    pub fn find_seat(&mut self, wallet: u32) -> Option<&mut ExpectedSeat> {
        Some(match self.seats.entry(wallet) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let index = self.copy.find_seat(wallet)?;
                entry.insert(ExpectedSeat::new(index, self.copy.seats.get(index as usize)?))
            }
        })
    }

    #[inline]
    pub fn get_seat(&mut self, wallet: u32) -> Verdict<&mut ExpectedSeat> {
        let id = self.id;
        match self.find_seat(wallet) {
            Some(seat) => Ok(seat),
            None => violate_invariant!(8, "wallet {wallet} has no seat in market {id}"),
        }
    }

    #[inline]
    pub fn get_rules(&self) -> &'static Rules {
        self.execution.block.header.get_rules()
    }

    #[inline]
    pub fn is_suspended(&mut self, wallet: u32) -> Verdict<bool> {
        let deadline = self.get_seat(wallet)?.cancel_deadline;
        Ok(self.get_rules().has_suspension && is_reached(self.get_header(), deadline))
    }

    /// Returns the number of orders that rest now.
    pub fn count_orders(&self) -> usize {
        self.unwritten_order_count + self.orders.len()
    }

    /// Returns an order that rests now, if the block wrote it. The programs also write one that they keep.
    #[inline]
    pub fn find_order(&self, wallet: u32, client_order_id: u64) -> Option<Order> {
        self.orders.get(&(wallet, client_order_id)).map(|resting| resting.order)
    }

    /// Returns what a buyer and what a seller pays for `quantity` lots at `price`, if both products fit in 64 bits.
    #[inline]
    pub fn compute_amounts(&self, price: u64, quantity: u64) -> Option<[i128; 2]> {
        let [quote, base] = [price, self.market.lot_size].map(|unit| u128::from(unit) * u128::from(quantity));
        ((quote | base) >> 64 == 0).then_some([quote as i128, base as i128])
    }

    #[inline]
    pub fn get_amounts(&self, price: u64, quantity: u64) -> Verdict<[i128; 2]> {
        match self.compute_amounts(price, quantity) {
            Some(amounts) if price.min(quantity) > 0 => Ok(amounts),
            _ => violate_invariant!(7, "{quantity} lots at price {price} are 0 or overflow 64 bits"),
        }
    }

    /// Asserts that no order that rests on `side` now outranks `rank`.
    #[inline]
    pub fn assert_best(&mut self, side: u8, rank: Rank) {
        self.assertions[usize::from(side)].assert_best(side, rank);
    }

    /// Checks that the market permits `event`, which places or fills an order.
    #[inline]
    pub fn check_trading(&self, event: &OrderEvent) -> Verdict {
        ensure_invariant!(
            11,
            self.market.is_cancel_only == 0,
            "{event:?} was placed or filled with is_cancel_only 1"
        );
        Ok(())
    }

    /// Follows `order_placed`.
    #[inline]
    pub fn add_order(&mut self, event: OrderEvent, expiry: Deadline) -> Verdict {
        let OrderEvent { wallet, client_order_id, side, price, quantity, .. } = event;
        self.check_trading(&event)?;
        let requirement = self.get_amounts(price, quantity)?[usize::from(side)];
        let seat = self.get_seat(wallet)?;
        seat.spend_funds(side, requirement)?;
        seat.order_count += 1;
        let (seat, sequence) = (seat.index, self.market.take_sequence());
        self.assert_best(side ^ 1, Rank::from_limit(price));
        let side_and_expiry = Order::pack_fields(side, expiry);
        let order = Order { price, quantity, sequence, client_order_id, seat, wallet, side_and_expiry };
        let resting = RestingOrder { order, first_assertion: self.assertions[usize::from(side)].get_count() };
        let is_unique = self.orders.insert((wallet, client_order_id), resting).is_none();
        ensure_invariant!(8, is_unique, "{event:?} repeats the id of a resting order");
        Ok(())
    }

    pub fn get_header(&self) -> &'a BlockHeader {
        &self.execution.block.header
    }

    /// Returns the deadline of the order that `event` names, or none if the block did not change such an order.
    pub fn get_expiry(&self, event: &OrderEvent) -> Deadline {
        self.orders
            .get(&(event.wallet, event.client_order_id))
            .map_or(Deadline::NONE, |resting| resting.order.get_expiry())
    }

    /// Whether the order that `event` names is stale, and so must not be filled.
    #[inline]
    pub fn is_stale(&mut self, event: &OrderEvent) -> Verdict<bool> {
        let expiry = self.get_expiry(event);
        let is_expired = expiry.value != 0 && is_past(self.get_header(), expiry);
        Ok(is_expired || (self.get_rules().are_suspended_orders_stale && self.is_suspended(event.wallet)?))
    }

    /// Lowers the order that `event` names to `remaining` lots, and returns its rank. Its owner's free funds gain what
    /// `funds_side` would pay for the event's lots.
    #[inline]
    pub fn reduce_order(&mut self, event: OrderEvent, remaining: u64, funds_side: u8) -> Verdict<Rank> {
        let Entry::Occupied(mut entry) = self.orders.entry((event.wallet, event.client_order_id)) else {
            violate_invariant!(8, "{event:?} names no order that the block changed");
        };
        let RestingOrder { order, first_assertion } = entry.get_mut();
        ensure_invariant!(
            8,
            (event.market, event.side, event.price) == (self.id, order.get_side(), order.price)
                && event.quantity.checked_add(remaining) == Some(order.quantity),
            "{event:?} with {remaining} lots remaining differs from {order:?}"
        );
        let rank = Rank::from_order(order);
        order.quantity = remaining;
        if remaining == 0 {
            self.assertions[usize::from(event.side)].check_order(order, *first_assertion)?;
            entry.remove();
        }
        let amount = self.get_amounts(event.price, event.quantity)?[usize::from(funds_side)];
        let seat = self.get_seat(event.wallet)?;
        seat.order_count = seat.order_count.wrapping_sub((remaining == 0).into());
        seat.add_funds(funds_side, amount).map(|()| rank)
    }

    /// Ends the block: the records equal what the events imply, and no order that is left was passed over.
    pub fn compare_records(&self) -> Verdict {
        let (state, slot, id) = (self.execution.state, self.execution.block.header.slot, self.id);
        let market = state.markets[id as usize];
        ensure_invariant!(8, market == self.market, "market {id} is {market:?}, expected {:?}", self.market);
        for expected in self.seats.values() {
            let seat = &self.copy.seats[expected.index as usize];
            let ExpectedSeat { free, frozen_flags, cancel_deadline, .. } =
                ExpectedSeat::new(expected.index, seat);
            ensure_invariant!(
                8,
                frozen_flags == expected.frozen_flags,
                "no event explains the frozen flags of {seat:?}"
            );
            ensure_invariant!(
                if free[0] < expected.free[0] || free[1] < expected.free[1] { 5 } else { 8 },
                free == expected.free,
                "{seat:?} of market {id} differs from the free quote and base funds {:?} of its events",
                expected.free
            );
            let has_fired = is_reached(self.get_header(), expected.cancel_deadline)
                && seat.get_order_count() == 0
                && !self.get_rules().has_suspension;
            ensure_invariant!(
                10,
                cancel_deadline == expected.cancel_deadline
                    || (cancel_deadline == Deadline::NONE && has_fired),
                "market {id} has {seat:?} after slot {slot}, and its deadline was {:?}",
                expected.cancel_deadline
            );
        }
        let (indexes, orders) = (&self.changes.orders.indexes, &self.changes.orders.after);
        let mut order_count = 0;
        for order in orders.iter().filter(|order| !is_vacant(*order)) {
            let resting = self.orders.get(&(order.wallet, order.client_order_id));
            let Some(resting) = resting.filter(|resting| resting.order == *order) else {
                violate_invariant!(
                    5,
                    "market {id} has {order:?}, expected {:?}",
                    resting.map(|resting| resting.order)
                );
            };
            self.assertions[usize::from(order.get_side())].check_order(order, resting.first_assertion)?;
            order_count += 1;
        }
        let expected = self.orders.len();
        ensure_invariant!(
            8,
            order_count == expected,
            "market {id} has {order_count} written orders, expected {expected}"
        );
        for side in [BUY, SELL] {
            let assertions = &self.assertions[usize::from(side)];
            let find_better =
                |rank| self.copy.summaries.find_better_order(&self.copy.orders, (side, rank), indexes);
            if let Some(order) = assertions.find_worst().and_then(find_better) {
                assertions.check_order(order, 0)?;
            }
        }
        Ok(())
    }
}
