//! One order book, as a list of orders in time order.

use std::collections::BTreeMap;

use mesa_api::{AccountInfo, Book, EventInfo, OrderEvent, OrderInfo, OrderUpdateKind, PriceLevel, SeatInfo};
use mesa_types::{AccountId, Code, Funding, Quote, SelfTrade, Side, Slot, TimeInForce, WalletId};

use super::{NewOrder, State, require_condition};

/// Indexes into pairs of amounts.
const BASE: usize = 0;
const QUOTE: usize = 1;

#[derive(Clone, Copy, Default)]
pub(super) struct Seat {
    free: [u64; 2],
    locked: [u64; 2],
    pub is_frozen: [bool; 2],
    pub cancel_at_slot: Option<Slot>,
}

#[derive(Clone, Copy)]
pub(super) struct Order {
    pub wallet: WalletId,
    pub quote: Quote,
    pub expiry_slot: Option<Slot>,
    pub table_index: usize,
    sequence: u64,
}

#[derive(Clone, Default)]
pub struct OrderBook {
    pub(super) seats: BTreeMap<WalletId, Seat>,
    pub(super) orders: Vec<Order>,
    next_sequence: u64,
}

impl OrderBook {
    pub fn list_levels(&self) -> Book {
        let list_side = |side| {
            let mut levels = BTreeMap::<u64, u64>::new();
            for order in self.orders.iter().filter(|order| order.quote.side == side) {
                *levels.entry(order.quote.price).or_default() += order.quote.quantity;
            }
            levels.into_iter().map(|(price, quantity)| PriceLevel { price, quantity })
        };
        Book { bids: list_side(Side::Buy).rev().collect(), asks: list_side(Side::Sell).collect() }
    }

    pub fn describe_seat(&self, wallet: WalletId) -> Option<SeatInfo> {
        let Seat {
            free: [base_free, quote_free],
            locked: [base_locked, quote_locked],
            is_frozen: [is_base_frozen, is_quote_frozen],
            cancel_at_slot,
        } = *self.seats.get(&wallet)?;
        let orders = self.orders.iter().filter(|order| order.wallet == wallet).map(|order| {
            let Quote { client_order_id, side, price, quantity } = order.quote;
            let Order { sequence, expiry_slot, .. } = *order;
            OrderInfo { client_order_id, side, price, quantity, sequence, expiry_slot, deadline_ms: None }
        });
        Some(SeatInfo {
            cancel_at_ms: None,
            is_base_frozen,
            is_quote_frozen,
            base_free,
            base_locked,
            quote_free,
            quote_locked,
            cancel_at_slot,
            orders: orders.collect(),
        })
    }

    pub(super) fn get_seat(&mut self, wallet: WalletId) -> Result<&mut Seat, Code> {
        self.seats.get_mut(&wallet).ok_or(Code::NoSeat)
    }

    pub(super) fn find_order(&self, wallet: WalletId, client_order_id: u64) -> Option<usize> {
        (self.orders.iter())
            .position(|order| (order.wallet, order.quote.client_order_id) == (wallet, client_order_id))
    }

    /// Returns the index of the best order that `quote` crosses.
    pub(super) fn find_match(&self, quote: Quote) -> Option<usize> {
        let crossed = self.orders.iter().enumerate().filter(|(_, order)| is_crossing(quote, order.quote));
        let best =
            crossed.min_by_key(|(_, order)| (!order.quote.price.abs_diff(quote.price), order.sequence));
        best.map(|(index, _)| index)
    }
}

fn is_crossing(first: Quote, second: Quote) -> bool {
    match (first.side, second.side) {
        (Side::Buy, Side::Sell) => first.price >= second.price,
        (Side::Sell, Side::Buy) => second.price >= first.price,
        _ => false,
    }
}

/// Returns the indexes of the assets that an order of `side` pays and receives.
fn select_assets(side: Side) -> (usize, usize) {
    if side == Side::Buy { (QUOTE, BASE) } else { (BASE, QUOTE) }
}

impl State {
    fn compute_amounts(&self, quote: Quote) -> [u64; 2] {
        [quote.quantity * self.market.lot_size, quote.quantity * quote.price]
    }

    pub(super) fn build_order_event(&self, wallet: WalletId, quote: Quote) -> OrderEvent {
        let Quote { client_order_id, side, price, quantity } = quote;
        OrderEvent { market: self.market.id, wallet, client_order_id, side, price, quantity }
    }

    /// Returns the index of the asset that `account` can deposit or withdraw.
    fn find_asset_index(&mut self, account: AccountId) -> Result<usize, Code> {
        let AccountInfo { asset, wallet, is_frozen, .. } = *self.get_account(account)?;
        let assets = [self.market.base_asset, self.market.quote_asset];
        let index = assets.iter().position(|traded| *traded == asset).ok_or(Code::AssetMismatch)?;
        let is_seat_frozen = self.book.seats.get(&wallet).is_some_and(|seat| seat.is_frozen[index]);
        require_condition(!is_frozen && !is_seat_frozen, Code::Frozen).map(|()| index)
    }

    pub(super) fn deposit_funds(
        &mut self,
        wallet: WalletId,
        account: AccountId,
        amount: u64,
    ) -> Result<(), Code> {
        require_condition(amount > 0, Code::InvalidAmount)?;
        let asset_index = self.find_asset_index(account)?;
        self.debit_account(account, amount)?;
        self.book.seats.entry(wallet).or_default().free[asset_index] += amount;
        Ok(())
    }

    pub(super) fn withdraw_funds(
        &mut self,
        wallet: WalletId,
        account: AccountId,
        amount: u64,
    ) -> Result<(), Code> {
        require_condition(amount > 0, Code::InvalidAmount)?;
        let asset_index = self.find_asset_index(account)?;
        let free = &mut self.book.get_seat(wallet)?.free[asset_index];
        *free = free.checked_sub(amount).ok_or(Code::InsufficientFunds)?;
        self.credit_account(account, amount)
    }

    pub(super) fn check_quote(&self, quote: Quote) -> Result<(), Code> {
        require_condition(quote.quantity > 0, Code::InvalidAmount)?;
        require_condition(
            quote.price > 0 && quote.price.is_multiple_of(self.market.tick_size),
            Code::InvalidPrice,
        )?;
        let largest_amount = u128::from(quote.quantity) * u128::from(quote.price.max(self.market.lot_size));
        require_condition(largest_amount <= u128::from(u64::MAX), Code::Overflow)
    }

    pub(super) fn rest_quote(
        &mut self,
        wallet: WalletId,
        quote: Quote,
        expiry_slot: Option<Slot>,
    ) -> Result<(), Code> {
        let (paid, _) = select_assets(quote.side);
        let amount = self.compute_amounts(quote)[paid];
        let seat = self.book.get_seat(wallet)?;
        seat.free[paid] = seat.free[paid].checked_sub(amount).ok_or(Code::InsufficientFunds)?;
        seat.locked[paid] += amount;
        let orders = &mut self.book.orders;
        let is_vacant = |index: &usize| orders.iter().all(|order| order.table_index != *index);
        let table_index = (0..orders.len()).find(is_vacant).unwrap_or(orders.len());
        orders.push(Order { wallet, quote, expiry_slot, table_index, sequence: self.book.next_sequence });
        self.book.next_sequence += 1;
        self.events.push(EventInfo::OrderPlaced(self.build_order_event(wallet, quote)));
        self.push_order_update(wallet, OrderUpdateKind::Placed, None, quote, quote.quantity);
        Ok(())
    }

    pub(super) fn unlock_funds(&mut self, wallet: WalletId, quote: Quote) {
        let (paid, _) = select_assets(quote.side);
        let amount = self.compute_amounts(quote)[paid];
        let seat = self.book.seats.entry(wallet).or_default();
        seat.locked[paid] -= amount;
        seat.free[paid] += amount;
    }

    /// Cancels or expires the order at `index`. `cause` is that of its order event.
    pub(super) fn remove_order(&mut self, index: usize, cause: &str) {
        let build_event =
            if cause == "expired" { EventInfo::OrderExpired } else { EventInfo::OrderCancelled };
        self.remove_order_with_event(index, cause, build_event);
    }

    pub(super) fn remove_order_with_event(
        &mut self,
        index: usize,
        cause: &str,
        build_event: fn(OrderEvent) -> EventInfo,
    ) {
        let Order { wallet, quote, .. } = self.book.orders.remove(index);
        self.unlock_funds(wallet, quote);
        self.events.push(build_event(self.build_order_event(wallet, quote)));
        self.push_order_update(wallet, OrderUpdateKind::Cancelled, Some(cause), quote, 0);
    }

    /// Fills `quantity` lots of the order at `index`, and returns the base and quote amounts.
    fn fill_order(&mut self, index: usize, quantity: u64) -> [u64; 2] {
        let Order { wallet, quote, .. } = self.book.orders[index];
        let (filled, remaining) = (Quote { quantity, ..quote }, quote.quantity - quantity);
        let ((paid, received), amounts) = (select_assets(quote.side), self.compute_amounts(filled));
        let seat = self.book.seats.entry(wallet).or_default();
        seat.locked[paid] -= amounts[paid];
        seat.free[received] += amounts[received];
        self.book.orders[index].quote.quantity = remaining;
        self.book.orders.retain(|order| order.quote.quantity > 0);
        self.events.push(EventInfo::Fill { maker: self.build_order_event(wallet, filled), remaining });
        self.push_order_update(wallet, OrderUpdateKind::MakerFill, None, filled, remaining);
        amounts
    }

    pub(super) fn place_order(&mut self, wallet: WalletId, order: NewOrder, slot: Slot) -> Result<(), Code> {
        let NewOrder { mut quote, time_in_force, self_trade, funding, expiry_slot } = order;
        require_condition(expiry_slot.is_none_or(|expiry_slot| expiry_slot >= slot), Code::OrderExpired)?;
        self.check_quote(quote)?;
        let (paid, received) = select_assets(quote.side);
        let accounts = match funding {
            Funding::Seat => None,
            Funding::Accounts { base_account, quote_account } => Some([base_account, quote_account]),
        };
        let available_amount = match accounts {
            None => {
                let seat = self.book.get_seat(wallet)?;
                require_condition(!seat.is_frozen.contains(&true), Code::Frozen)?;
                seat.free[paid]
            }
            Some(accounts) => {
                self.check_unfrozen(&accounts)?;
                self.get_account(accounts[paid]).map(|account| account.balance - account.held)?
            }
        };
        let mut should_rest = matches!(time_in_force, TimeInForce::Gtc | TimeInForce::PostOnly);
        require_condition(!should_rest || !self.is_suspended(wallet, slot), Code::SeatSuspended)?;
        let is_duplicate = should_rest && self.book.find_order(wallet, quote.client_order_id).is_some();
        require_condition(!is_duplicate, Code::DuplicateOrderId)?;
        require_condition(available_amount >= self.compute_amounts(quote)[paid], Code::InsufficientFunds)?;
        if time_in_force == TimeInForce::PostOnly {
            self.check_post_only(quote, slot)?;
        }
        let mut totals = [0; 2];
        while let Some(index) = self.book.find_match(quote).filter(|_| quote.quantity > 0) {
            let order = self.book.orders[index];
            if self.is_stale(&order, slot) {
                self.remove_order(index, "expired");
            } else if order.wallet != wallet {
                let quantity = quote.quantity.min(order.quote.quantity);
                let amounts = self.fill_order(index, quantity);
                totals = [totals[BASE] + amounts[BASE], totals[QUOTE] + amounts[QUOTE]];
                quote.quantity -= quantity;
                let filled = Quote { price: order.quote.price, quantity, ..quote };
                self.push_order_update(wallet, OrderUpdateKind::TakerFill, None, filled, quote.quantity);
            } else if self_trade == SelfTrade::CancelResting {
                self.remove_order(index, "self_trade");
            } else {
                should_rest = false;
                break;
            }
        }
        require_condition(time_in_force != TimeInForce::Fok || quote.quantity == 0, Code::NotFilled)?;
        match accounts {
            None => {
                let seat = self.book.get_seat(wallet)?;
                seat.free[paid] -= totals[paid];
                seat.free[received] += totals[received];
            }
            Some(accounts) if totals[BASE] > 0 => {
                self.debit_account(accounts[paid], totals[paid])?;
                self.credit_account(accounts[received], totals[received])?;
            }
            Some(_) => {}
        }
        match quote.quantity {
            0 => {}
            _ if should_rest => self.rest_quote(wallet, quote, expiry_slot)?,
            _ => self.push_order_update(wallet, OrderUpdateKind::Discarded, Some("unfilled"), quote, 0),
        }
        Ok(())
    }

    /// From rules version 4 on, `quote` may cross a limited number of stale orders.
    fn check_post_only(&self, quote: Quote, slot: Slot) -> Result<(), Code> {
        let max_count = if self.rules_version >= 6 { 16 } else { 256 };
        let mut crossed =
            Vec::from_iter(self.book.orders.iter().filter(|order| is_crossing(quote, order.quote)));
        crossed.sort_by_key(|order| std::cmp::Reverse(order.quote.price.abs_diff(quote.price)));
        let is_removable = |order: &&Order| self.rules_version >= 4 && self.is_stale(order, slot);
        require_condition(crossed.iter().take(max_count).all(is_removable), Code::WouldCross)?;
        require_condition(crossed.len() <= max_count, Code::LimitExceeded)
    }

    pub(super) fn cancel_order(&mut self, wallet: WalletId, client_order_id: u64) -> Result<(), Code> {
        let index = self.book.find_order(wallet, client_order_id).ok_or(Code::UnknownOrder)?;
        self.remove_order(index, "requested");
        Ok(())
    }
}
