//! One order book, as a list of orders in time order.

use std::collections::BTreeMap;

use mesa_api::{Book, EventInfo, OrderEvent, OrderInfo, PriceLevel, SeatInfo};
use mesa_types::{AccountId, Code, Funding, Quote, SelfTrade, Side, Slot, TimeInForce, WalletId};

use super::{State, require_condition};

/// Indexes into pairs of amounts.
const BASE: usize = 0;
const QUOTE: usize = 1;

#[derive(Clone, Copy, Default)]
pub(super) struct Seat {
    free: [u64; 2],
    locked: [u64; 2],
    pub cancel_at_slot: Option<Slot>,
}

#[derive(Clone, Copy)]
pub(super) struct Order {
    pub wallet: WalletId,
    pub quote: Quote,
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
        let Seat { free: [base_free, quote_free], locked: [base_locked, quote_locked], cancel_at_slot } =
            *self.seats.get(&wallet)?;
        let orders = self.orders.iter().filter(|order| order.wallet == wallet).map(|order| {
            let Quote { client_order_id, side, price, quantity } = order.quote;
            OrderInfo { client_order_id, side, price, quantity, sequence: order.sequence, expiry_slot: None }
        });
        Some(SeatInfo {
            is_base_frozen: false,
            is_quote_frozen: false,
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

    fn find_asset_index(&mut self, account: AccountId) -> Result<usize, Code> {
        let asset = self.get_account(account)?.asset;
        let assets = [self.market.base_asset, self.market.quote_asset];
        assets.iter().position(|traded| *traded == asset).ok_or(Code::AssetMismatch)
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

    pub(super) fn rest_quote(&mut self, wallet: WalletId, quote: Quote) -> Result<(), Code> {
        let (paid, _) = select_assets(quote.side);
        let amount = self.compute_amounts(quote)[paid];
        let seat = self.book.get_seat(wallet)?;
        seat.free[paid] = seat.free[paid].checked_sub(amount).ok_or(Code::InsufficientFunds)?;
        seat.locked[paid] += amount;
        self.book.orders.push(Order { wallet, quote, sequence: self.book.next_sequence });
        self.book.next_sequence += 1;
        self.events.push(EventInfo::OrderPlaced(self.build_order_event(wallet, quote)));
        Ok(())
    }

    pub(super) fn remove_order(&mut self, index: usize) {
        let Order { wallet, quote, .. } = self.book.orders.remove(index);
        let (paid, _) = select_assets(quote.side);
        let amount = self.compute_amounts(quote)[paid];
        let seat = self.book.seats.entry(wallet).or_default();
        seat.locked[paid] -= amount;
        seat.free[paid] += amount;
        self.events.push(EventInfo::OrderCancelled(self.build_order_event(wallet, quote)));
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
        amounts
    }

    pub(super) fn place_order(
        &mut self,
        wallet: WalletId,
        mut quote: Quote,
        time_in_force: TimeInForce,
        self_trade: SelfTrade,
        funding: Funding,
        slot: Slot,
    ) -> Result<(), Code> {
        self.check_quote(quote)?;
        let (paid, received) = select_assets(quote.side);
        let accounts = match funding {
            Funding::Seat => None,
            Funding::Accounts { base_account, quote_account } => Some([base_account, quote_account]),
        };
        let available_amount = match accounts {
            None => self.book.get_seat(wallet)?.free[paid],
            Some(accounts) => {
                self.get_account(accounts[paid]).map(|account| account.balance - account.held)?
            }
        };
        let mut should_rest = time_in_force != TimeInForce::Ioc;
        require_condition(!should_rest || !self.is_suspended(wallet, slot), Code::SeatSuspended)?;
        let is_duplicate = should_rest && self.book.find_order(wallet, quote.client_order_id).is_some();
        require_condition(!is_duplicate, Code::DuplicateOrderId)?;
        require_condition(available_amount >= self.compute_amounts(quote)[paid], Code::InsufficientFunds)?;
        let is_post_only = time_in_force == TimeInForce::PostOnly;
        require_condition(!is_post_only || self.book.find_match(quote).is_none(), Code::WouldCross)?;
        let mut totals = [0; 2];
        while let Some(index) = self.book.find_match(quote).filter(|_| quote.quantity > 0) {
            let order = self.book.orders[index];
            if order.wallet != wallet {
                let quantity = quote.quantity.min(order.quote.quantity);
                let amounts = self.fill_order(index, quantity);
                totals = [totals[BASE] + amounts[BASE], totals[QUOTE] + amounts[QUOTE]];
                quote.quantity -= quantity;
            } else if self_trade == SelfTrade::CancelResting {
                self.remove_order(index);
            } else {
                should_rest = false;
                break;
            }
        }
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
        if should_rest && quote.quantity > 0 { self.rest_quote(wallet, quote) } else { Ok(()) }
    }

    pub(super) fn cancel_order(&mut self, wallet: WalletId, client_order_id: u64) -> Result<(), Code> {
        self.remove_order(self.book.find_order(wallet, client_order_id).ok_or(Code::UnknownOrder)?);
        Ok(())
    }
}
