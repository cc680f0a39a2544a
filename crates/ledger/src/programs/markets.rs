//! The checks and funding of market instructions.

use mesa_types::limits::MAX_SEAT_ORDERS;
use mesa_types::state::{Account, Market, Order};
use mesa_types::{AccountId, Code, Event, Expiry, Funding, MarketId, Quote, SelfTrade, Side, TimeInForce};
use parking_lot::MutexGuard;

use super::matching::{
    self, compute_payment, find_crossed_order, find_evicted_order, get_funds, get_opposite,
};
use super::{Context, require_condition};
use crate::book::Book;
use crate::fault::LedgerFault;

/// Where a taker pays from and receives into.
#[derive(Clone, Copy)]
enum Source {
    Seat(u32),
    Accounts { paying: AccountId, receiving: AccountId },
}

/// Validates `quote` and returns its requirement.
pub(super) fn check_quote(market: &Market, quote: &Quote) -> Result<u64, Code> {
    require_condition(quote.quantity != 0, Code::InvalidAmount)?;
    require_condition(quote.price != 0 && quote.price.is_multiple_of(market.tick_size), Code::InvalidPrice)?;
    quote.quantity.checked_mul(quote.price.max(market.lot_size)).ok_or(Code::Overflow)?;
    Ok(compute_payment(market, quote.side, quote.price, quote.quantity))
}

impl<'a> Context<'a> {
    pub(super) fn lock_book(&self, market: MarketId) -> Result<MutexGuard<'a, Book>, Code> {
        Ok(self.state.books.get(market.to_index()).ok_or(Code::UnknownMarket)?.lock())
    }

    pub(super) fn find_seat(&self, book: &Book) -> Result<u32, Code> {
        book.find_seat(self.get_sender()).ok_or(Code::NoSeat)
    }

    pub(super) fn is_suspended(&self, book: &Book, seat_index: u32) -> bool {
        self.rules.has_suspension && book.get_seat(seat_index).is_cancel_due(self.clock)
    }

    /// Whether the market has room for `quote`, or an order that `quote` can evict.
    pub(super) fn fits_market(&self, book: &Book, quote: &Quote) -> bool {
        find_evicted_order(book, quote.side).is_none_or(|(_, candidate)| {
            let has_better_price = match quote.side {
                Side::Buy => quote.price > candidate.price,
                Side::Sell => quote.price < candidate.price,
            };
            self.rules.has_eviction && (candidate.get_side() != quote.side || has_better_price)
        })
    }

    /// Returns the account of a deposit or withdrawal, and the side that pays with its asset.
    fn check_seat_transfer(&self, book: &Book, id: AccountId, amount: u64) -> Result<(Account, Side), Code> {
        require_condition(amount != 0, Code::InvalidAmount)?;
        let account = self.state.get_account(id)?;
        require_condition(account.wallet == self.get_sender(), Code::NotAuthorized)?;
        let Market { base_asset, quote_asset, .. } = *book.get_market();
        require_condition(account.asset == base_asset || account.asset == quote_asset, Code::AssetMismatch)?;
        let is_seat_frozen = self.find_seat(book).is_ok_and(|seat_index| {
            book.get_seat(seat_index).is_asset_frozen(book.get_market(), account.asset)
        });
        require_condition(!account.is_frozen() && !is_seat_frozen, Code::Frozen)?;
        Ok((account, if account.asset == base_asset { Side::Sell } else { Side::Buy }))
    }

    pub(super) fn deposit_funds(&mut self, market: MarketId, id: AccountId, amount: u64) -> Result<(), Code> {
        let mut book = self.lock_book(market)?;
        let (account, side) = self.check_seat_transfer(&book, id, amount)?;
        require_condition(account.get_available() >= amount, Code::InsufficientFunds)?;
        let seat_index = book.find_seat(account.wallet);
        let has_capacity = || {
            let max_seat_count = self.state.get_limits().capacity.max_seats as usize / self.state.books.len();
            !self.rules.has_capacities || book.as_tables().0.len() < max_seat_count
        };
        require_condition(seat_index.is_some() || has_capacity(), Code::CapacityExhausted)?;
        self.emit_event(self.state.debit_account(id, amount));
        let seat_index = seat_index.unwrap_or_else(|| book.append_seat(account.wallet));
        book.update_seat(seat_index, |seat| *get_funds(seat, side).0 += amount);
        Ok(())
    }

    pub(super) fn withdraw_funds(
        &mut self,
        market: MarketId,
        id: AccountId,
        amount: u64,
    ) -> Result<(), Code> {
        let mut book = self.lock_book(market)?;
        let (_, side) = self.check_seat_transfer(&book, id, amount)?;
        let seat_index = self.find_seat(&book)?;
        require_condition(get_free(&book, seat_index, side) >= amount, Code::InsufficientFunds)?;
        book.update_seat(seat_index, |seat| *get_funds(seat, side).0 -= amount);
        self.emit_event(self.state.credit_account(id, amount));
        Ok(())
    }

    /// Returns the source of an order's funds and the amount that it can pay.
    fn check_funding(
        &self,
        book: &Book,
        side: Side,
        time_in_force: TimeInForce,
        funding: Funding,
    ) -> Result<(Source, u64), Code> {
        let Funding::Accounts { base_account, quote_account } = funding else {
            let seat_index = self.find_seat(book)?;
            require_condition(!book.get_seat(seat_index).is_frozen(), Code::Frozen)?;
            return Ok((Source::Seat(seat_index), get_free(book, seat_index, side)));
        };
        require_condition(!time_in_force.can_rest(), Code::InvalidParameter)?;
        let (base, quote) = (self.state.get_account(base_account)?, self.state.get_account(quote_account)?);
        require_condition(
            base.wallet == self.get_sender() && quote.wallet == self.get_sender(),
            Code::NotAuthorized,
        )?;
        let market = book.get_market();
        require_condition(
            base.asset == market.base_asset && quote.asset == market.quote_asset,
            Code::AssetMismatch,
        )?;
        require_condition(!base.is_frozen() && !quote.is_frozen(), Code::Frozen)?;
        Ok(match side {
            Side::Buy => {
                (Source::Accounts { paying: quote_account, receiving: base_account }, quote.get_available())
            }
            Side::Sell => {
                (Source::Accounts { paying: base_account, receiving: quote_account }, base.get_available())
            }
        })
    }

    pub(super) fn place_order(
        &mut self,
        market: MarketId,
        quote: Quote,
        time_in_force: TimeInForce,
        self_trade: SelfTrade,
        funding: Funding,
        expiry: Option<Expiry>,
    ) -> Result<(), Code> {
        let book = &mut *self.lock_book(market)?;
        require_condition(!book.is_cancel_only(), Code::CancelOnly)?;
        let can_rest = time_in_force.can_rest();
        if let Some(expiry) = expiry {
            require_condition(
                can_rest && (1..=Order::MAX_EXPIRY_VALUE).contains(&expiry.get_value()),
                Code::InvalidParameter,
            )?;
            require_condition(!expiry.has_passed(self.clock), Code::OrderExpired)?;
        }
        let requirement = check_quote(book.get_market(), &quote)?;
        let (source, funds) = self.check_funding(book, quote.side, time_in_force, funding)?;
        if can_rest && let Source::Seat(seat_index) = source {
            require_condition(!self.is_suspended(book, seat_index), Code::SeatSuspended)?;
            require_condition(
                book.find_order(seat_index, quote.client_order_id).is_none(),
                Code::DuplicateOrderId,
            )?;
            let has_capacity = self.fits_market(book, &quote)
                && book.get_seat(seat_index).get_order_count() < MAX_SEAT_ORDERS;
            require_condition(has_capacity, Code::LimitExceeded)?;
        }
        require_condition(funds >= requirement, Code::InsufficientFunds)?;
        let staleness = self.get_staleness();
        if time_in_force == TimeInForce::PostOnly && find_crossed_order(book, &quote).is_some() {
            require_condition(self.rules.removes_stale_orders, Code::WouldCross)?;
            matching::check_only_stale_crossed(book, staleness, &quote, self.rules.max_post_only_steps)?;
        } else if time_in_force == TimeInForce::Fok {
            let can_fill = matching::can_fill_quote(book, staleness, self.get_sender(), &quote, self_trade);
            require_condition(can_fill, Code::NotFilled)?;
        }

        let result = matching::match_quote(
            book,
            staleness,
            self.get_sender(),
            &quote,
            self_trade,
            &mut self.output.events,
            self.event_limit,
        );
        match source {
            _ if result.paid == 0 => {}
            Source::Seat(seat_index) => book.update_seat(seat_index, |seat| {
                *get_funds(seat, quote.side).0 -= result.paid;
                *get_funds(seat, get_opposite(quote.side)).0 += result.received;
            }),
            Source::Accounts { paying, receiving } => {
                self.emit_event(self.state.debit_account(paying, result.paid));
                self.emit_event(self.state.credit_account(receiving, result.received));
            }
        }
        if can_rest
            && result.remainder > 0
            && let Source::Seat(seat_index) = source
        {
            self.rest_quote(book, seat_index, Quote { quantity: result.remainder, ..quote }, expiry);
        }
        Ok(())
    }

    /// Rests a quote that fits the market.
    pub(super) fn rest_quote(
        &mut self,
        book: &mut Book,
        seat_index: u32,
        mut quote: Quote,
        expiry: Option<Expiry>,
    ) {
        if let Some((order_index, _)) = find_evicted_order(book, quote.side) {
            self.emit_event(matching::cancel_order(book, order_index));
        }
        if quote.quantity > 1 && self.state.fault.try_fire(LedgerFault::WrongRemainder) {
            quote.quantity -= 1;
        }
        self.emit_event(matching::rest_quote(book, seat_index, &quote, expiry));
    }

    fn find_own_order(&self, book: &Book, client_order_id: u64) -> Result<u32, Code> {
        let seat_index = book.find_seat(self.get_sender());
        seat_index.and_then(|index| book.find_order(index, client_order_id)).ok_or(Code::UnknownOrder)
    }

    pub(super) fn reduce_order(
        &mut self,
        market: MarketId,
        client_order_id: u64,
        remaining: u64,
    ) -> Result<(), Code> {
        let mut book = self.lock_book(market)?;
        require_condition(remaining != 0, Code::InvalidAmount)?;
        let order_index = self.find_own_order(&book, client_order_id)?;
        if remaining < book.get_order(order_index).quantity {
            let order = matching::release_order(&mut book, order_index, remaining);
            self.emit_event(Event::OrderReduced { order, remaining });
        }
        Ok(())
    }

    pub(super) fn cancel_order(&mut self, market: MarketId, client_order_id: u64) -> Result<(), Code> {
        let mut book = self.lock_book(market)?;
        let order_index = self.find_own_order(&book, client_order_id)?;
        self.emit_event(matching::cancel_order(&mut book, order_index));
        Ok(())
    }

    pub(super) fn set_market_status(&mut self, market: MarketId, is_cancel_only: bool) -> Result<(), Code> {
        let mut book = self.lock_book(market)?;
        self.require_signer(self.state.global.operator)?;
        book.set_cancel_only(is_cancel_only);
        self.emit_event(Event::MarketStatusSet { market, is_cancel_only });
        Ok(())
    }

    pub(super) fn schedule_cancel(&mut self, market: MarketId, expiry: Expiry) -> Result<(), Code> {
        let mut book = self.lock_book(market)?;
        let seat_index = self.find_seat(&book)?;
        // Otherwise orders that are due for cancellation could be filled again.
        let has_stale_orders =
            self.is_suspended(&book, seat_index) && book.get_seat(seat_index).get_order_count() > 0;
        require_condition(!self.rules.removes_stale_orders || !has_stale_orders, Code::SeatSuspended)?;
        book.update_seat(seat_index, |seat| seat.set_scheduled_cancel(Some(expiry)));
        Ok(())
    }
}

pub(super) fn get_free(book: &Book, seat_index: u32, side: Side) -> u64 {
    let seat = book.get_seat(seat_index);
    if side == Side::Buy { seat.quote_free } else { seat.base_free }
}
