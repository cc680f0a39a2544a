//! The market instructions other than `replace_quotes`, scheduled cancellations and the expiry of orders.

use bytemuck::Zeroable;

use super::book::{MarketContext, get_opposite};
use super::{Interpreter, Outcome, require_condition};
use crate::book_table::{Book, BookWriter};
use crate::receipts::{Code, EventTag};
use crate::records::{Account, BUY, Deadline, SELL, Seat};
use crate::transaction::{NewOrder, Quote, TimeInForce, Transaction};

const MAX_SEAT_ORDERS: u16 = 20_000;
/// No further scheduled cancellation or expiry starts once the block receipt has this many events.
const MAX_BLOCK_EVENTS: u32 = 50_000;

impl Interpreter<'_> {
    pub(super) fn get_market_context(&mut self, market_id: u32) -> Outcome<MarketContext<'_>> {
        Ok(MarketContext {
            rules: self.rules,
            clock: self.clock,
            market_id,
            market: *self.state.markets.find_record(market_id).ok_or(Code::UnknownMarket)?,
            markets: &mut self.state.markets,
            book: BookWriter::new(market_id, &mut self.state.books, &mut self.state.book_journal),
            receipts: &mut self.receipts,
            max_event_count: self.max_event_count,
        })
    }

    /// Like `get_market_context`, for a market that accepts new orders.
    fn get_trading_context(&mut self, market_id: u32) -> Outcome<MarketContext<'_>> {
        let context = self.get_market_context(market_id)?;
        require_condition(context.market.is_cancel_only == 0, Code::CancelOnly)?;
        Ok(context)
    }

    pub(super) fn set_market_status(
        &mut self,
        transaction: &Transaction,
        market_id: u32,
        is_cancel_only: bool,
    ) -> Outcome {
        self.get_market_context(market_id)?;
        require_condition(transaction.has_signer(self.state.global.operator), Code::NotAuthorized)?;
        self.state.markets.update_record(market_id, |market| market.is_cancel_only = is_cancel_only.into());
        self.receipts.emit_flag(EventTag::MarketStatusSet, &[market_id], is_cancel_only);
        Ok(())
    }

    /// Runs the checks common to `deposit` and `withdraw`. Returns the account and the side that pays in its asset.
    fn check_seat_transfer(
        &self,
        sender: u32,
        market_id: u32,
        account_id: u32,
        amount: u64,
    ) -> Outcome<(Account, u8)> {
        let market = self.state.markets.find_record(market_id).ok_or(Code::UnknownMarket)?;
        require_condition(amount != 0, Code::InvalidAmount)?;
        let account = self.get_account(account_id)?;
        require_condition(account.wallet == sender, Code::NotAuthorized)?;
        require_condition(
            [market.base_asset, market.quote_asset].contains(&account.asset),
            Code::AssetMismatch,
        )?;
        let (is_base, seats) =
            (account.asset == market.base_asset, &self.state.books[market_id as usize].seats);
        let seat = seats.get_lookup().find_seat(sender).map(|index| &seats[index as usize]);
        let seat_flag =
            seat.map_or(0, |seat| if is_base { seat.is_base_frozen } else { seat.is_quote_frozen });
        require_condition(!account.is_frozen() && seat_flag == 0, Code::Frozen)?;
        Ok((account, if is_base { SELL } else { BUY }))
    }

    pub(super) fn deposit_funds(
        &mut self,
        sender: u32,
        market_id: u32,
        account_id: u32,
        amount: u64,
    ) -> Outcome {
        let (account, side) = self.check_seat_transfer(sender, market_id, account_id, amount)?;
        require_condition(account.get_available() >= amount, Code::InsufficientFunds)?;
        let (seats, market_count) =
            (&self.state.books[market_id as usize].seats, self.state.markets.len() as u32);
        if seats.get_lookup().find_seat(sender).is_none() {
            self.check_capacity(seats.len(), |capacity| capacity.max_seats / market_count)?;
        }
        let mut context = self.get_market_context(market_id)?;
        let seat_index = match context.find_seat(sender) {
            Ok((index, _)) => index,
            Err(_) => context.book.seats.store_record(None, Seat { wallet: sender, ..Seat::zeroed() }),
        };
        context.book.seats.update_record(seat_index, |seat| seat.get_funds_mut(side).free += amount);
        self.debit_account(account_id, amount);
        Ok(())
    }

    pub(super) fn withdraw_funds(
        &mut self,
        sender: u32,
        market_id: u32,
        account_id: u32,
        amount: u64,
    ) -> Outcome {
        let (_, side) = self.check_seat_transfer(sender, market_id, account_id, amount)?;
        let mut context = self.get_market_context(market_id)?;
        let (seat_index, mut seat) = context.find_seat(sender)?;
        require_condition(seat.get_funds_mut(side).free >= amount, Code::InsufficientFunds)?;
        context.book.seats.update_record(seat_index, |seat| seat.get_funds_mut(side).free -= amount);
        self.credit_account(account_id, amount);
        Ok(())
    }

    pub(super) fn place_expiring_order(
        &mut self,
        sender: u32,
        order: &NewOrder,
        expiry: Deadline,
    ) -> Outcome {
        self.get_trading_context(order.market)?;
        require_condition(
            order.time_in_force.can_rest() && (1..1 << 56).contains(&expiry.value),
            Code::InvalidParameter,
        )?;
        require_condition(!self.clock.has_expired(expiry), Code::OrderExpired)?;
        self.state.deadline_markets.insert(order.market);
        self.place_order(sender, order, expiry)
    }

    pub(super) fn place_order(&mut self, sender: u32, order: &NewOrder, expiry: Deadline) -> Outcome {
        let requirement = self.get_trading_context(order.market)?.check_quote(&order.quote)?;
        match order.funding_accounts {
            None => self.place_seat_order(sender, order, requirement, expiry),
            Some(accounts) => self.place_account_order(sender, order, requirement, accounts),
        }
    }

    fn place_seat_order(
        &mut self,
        sender: u32,
        order: &NewOrder,
        requirement: u64,
        expiry: Deadline,
    ) -> Outcome {
        let mut context = self.get_market_context(order.market)?;
        let quote = order.quote;
        let (seat_index, mut seat) = context.find_seat(sender)?;
        require_condition(!seat.is_frozen(), Code::Frozen)?;
        let can_rest = order.time_in_force.can_rest();
        if can_rest {
            require_condition(!context.is_suspended(&seat), Code::SeatSuspended)?;
            require_condition(
                context.find_order(sender, quote.client_order_id).is_none(),
                Code::DuplicateOrderId,
            )?;
            require_condition(
                context.can_fit(&quote) && seat.get_order_count() < MAX_SEAT_ORDERS,
                Code::LimitExceeded,
            )?;
        }
        require_condition(seat.get_funds_mut(quote.side).free >= requirement, Code::InsufficientFunds)?;
        check_time_in_force(&context, sender, order)?;
        let result = context.match_order(sender, order);
        if result.paid > 0 {
            context.book.seats.update_record(seat_index, |seat| {
                seat.get_funds_mut(quote.side).free -= result.paid;
                seat.get_funds_mut(get_opposite(quote.side)).free += result.received;
            });
        }
        if can_rest && result.remainder > 0 {
            context.rest_quote(seat_index, Quote { quantity: result.remainder, ..quote }, expiry);
        }
        Ok(())
    }

    fn place_account_order(
        &mut self,
        sender: u32,
        order: &NewOrder,
        requirement: u64,
        [base_id, quote_id]: [u32; 2],
    ) -> Outcome {
        require_condition(!order.time_in_force.can_rest(), Code::InvalidParameter)?;
        let (base, quote) = (self.get_account(base_id)?, self.get_account(quote_id)?);
        require_condition(base.wallet == sender && quote.wallet == sender, Code::NotAuthorized)?;
        let mut context = self.get_market_context(order.market)?;
        require_condition(
            (base.asset, quote.asset) == (context.market.base_asset, context.market.quote_asset),
            Code::AssetMismatch,
        )?;
        require_condition(!base.is_frozen() && !quote.is_frozen(), Code::Frozen)?;
        let (source, source_id, destination_id) =
            if order.quote.side == BUY { (quote, quote_id, base_id) } else { (base, base_id, quote_id) };
        require_condition(source.get_available() >= requirement, Code::InsufficientFunds)?;
        check_time_in_force(&context, sender, order)?;
        let result = context.match_order(sender, order);
        if result.paid > 0 {
            self.debit_account(source_id, result.paid);
            self.credit_account(destination_id, result.received);
        }
        Ok(())
    }

    pub(super) fn cancel_order(&mut self, sender: u32, market_id: u32, client_order_id: u64) -> Outcome {
        let mut context = self.get_market_context(market_id)?;
        let index = context.find_order(sender, client_order_id).ok_or(Code::UnknownOrder)?;
        context.cancel_order(index);
        Ok(())
    }

    pub(super) fn reduce_order(
        &mut self,
        sender: u32,
        market_id: u32,
        client_order_id: u64,
        quantity: u64,
    ) -> Outcome {
        let mut context = self.get_market_context(market_id)?;
        require_condition(quantity != 0, Code::InvalidAmount)?;
        let index = context.find_order(sender, client_order_id).ok_or(Code::UnknownOrder)?;
        context.reduce_order(index, quantity);
        Ok(())
    }

    pub(super) fn schedule_cancel(&mut self, sender: u32, market_id: u32, deadline: Deadline) -> Outcome {
        let mut context = self.get_market_context(market_id)?;
        let (seat_index, seat) = context.find_seat(sender)?;
        let has_stale_orders = context.rules.are_suspended_orders_stale
            && context.is_suspended(&seat)
            && seat.get_order_count() > 0;
        require_condition(!has_stale_orders, Code::SeatSuspended)?;
        context.book.seats.update_record(seat_index, |seat| seat.set_cancel_deadline(deadline));
        self.state.deadline_markets.insert(market_id);
        Ok(())
    }

    /// Runs steps 3 and 4 of the end of a block.
    pub(super) fn run_market_deadlines(&mut self) {
        let mut market_ids = std::mem::take(&mut self.state.deadline_markets);
        market_ids.retain(|id| self.state.books.get(*id as usize).is_some_and(Book::has_deadline));
        for run_step in [run_scheduled_cancels, expire_orders] {
            market_ids.iter().for_each(|id| self.get_market_context(*id).into_iter().for_each(run_step));
        }
        self.state.deadline_markets = market_ids;
    }
}

fn run_scheduled_cancels(mut context: MarketContext) {
    while context.receipts.event_count < MAX_BLOCK_EVENTS
        && let Some(seat_index) = find_due_seat(&context)
    {
        if !context.rules.has_suspension {
            context.book.seats.update_record(seat_index, |seat| seat.set_cancel_deadline(Deadline::NONE));
        }
        context.cancel_seat_orders(seat_index, |_| true);
    }
}

fn expire_orders(mut context: MarketContext) {
    while context.receipts.event_count < MAX_BLOCK_EVENTS
        && let Some(index) = context.book.orders.get_lookup().by_expiry.find_due(context.clock)
    {
        context.expire_order(index);
    }
}

fn check_time_in_force(context: &MarketContext, sender: u32, order: &NewOrder) -> Outcome {
    match order.time_in_force {
        TimeInForce::PostOnly => context.check_post_only(&order.quote),
        TimeInForce::FillOrKill => require_condition(context.would_fill(sender, order), Code::NotFilled),
        TimeInForce::GoodTillCancelled | TimeInForce::ImmediateOrCancel => Ok(()),
    }
}

fn find_due_seat(context: &MarketContext) -> Option<u32> {
    let lookup = context.book.seats.get_lookup();
    let seats = if context.rules.has_suspension {
        &lookup.with_orders_by_cancel_slot
    } else {
        &lookup.by_cancel_slot
    };
    seats.find_due(context.clock)
}
