//! Reduced and expiring orders, and the events of the topic `orders`.

use mesa_api::{EventInfo, OrderUpdate, OrderUpdateKind};
use mesa_types::{Code, Funding, Instruction, Quote, SelfTrade, Slot, TimeInForce, WalletId};

use super::market::Order;
use super::{State, require_condition};

/// The fields of `place_order` and `place_expiring_order`.
#[derive(Clone, Copy)]
pub struct NewOrder {
    pub quote: Quote,
    pub time_in_force: TimeInForce,
    pub self_trade: SelfTrade,
    pub funding: Funding,
    pub expiry_slot: Option<Slot>,
}

impl NewOrder {
    pub fn from_instruction(instruction: &Instruction) -> Option<Self> {
        match *instruction {
            Instruction::PlaceOrder { quote, time_in_force, self_trade, funding, .. } => {
                Some(Self { quote, time_in_force, self_trade, funding, expiry_slot: None })
            }
            Instruction::PlaceExpiringOrder { quote, time_in_force, self_trade, expiry_slot, .. } => {
                let (funding, expiry_slot) = (Funding::Seat, Some(expiry_slot));
                Some(Self { quote, time_in_force, self_trade, funding, expiry_slot })
            }
            _ => None,
        }
    }
}

impl State {
    /// Appends an order event of `quote.quantity` lots.
    pub(super) fn push_order_update(
        &mut self,
        wallet: WalletId,
        kind: OrderUpdateKind,
        cause: Option<&str>,
        quote: Quote,
        remaining: u64,
    ) {
        let Quote { client_order_id, side, price, quantity } = quote;
        let (market, transaction_id) = (self.market.id, self.transaction_id);
        let cause = cause.map(|cause| cause.to_owned().into());
        let update = OrderUpdate {
            kind,
            cause,
            market,
            client_order_id,
            side,
            price,
            quantity,
            remaining,
            transaction_id,
        };
        self.order_updates.push((wallet, update));
    }

    pub(super) fn reduce_order(
        &mut self,
        wallet: WalletId,
        client_order_id: u64,
        remaining: u64,
    ) -> Result<(), Code> {
        require_condition(remaining > 0, Code::InvalidAmount)?;
        let index = self.book.find_order(wallet, client_order_id).ok_or(Code::UnknownOrder)?;
        let quote = &mut self.book.orders[index].quote;
        if quote.quantity > remaining {
            let removed = Quote { quantity: quote.quantity - remaining, ..*quote };
            quote.quantity = remaining;
            self.unlock_funds(wallet, removed);
            self.events
                .push(EventInfo::OrderReduced { order: self.build_order_event(wallet, removed), remaining });
            self.push_order_update(wallet, OrderUpdateKind::Reduced, None, removed, remaining);
        }
        Ok(())
    }

    /// Returns the index and the expiry slot of the order that expires first.
    pub(super) fn find_next_expiry(&self) -> Option<(usize, Slot)> {
        let get_rank = |(index, order): (usize, &Order)| Some((order.expiry_slot?, order.table_index, index));
        self.book.orders.iter().enumerate().filter_map(get_rank).min().map(|(slot, _, index)| (index, slot))
    }
}
