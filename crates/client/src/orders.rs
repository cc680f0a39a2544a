//! A local copy of a wallet's resting orders, maintained from an `orders` subscription.

use std::collections::BTreeMap;

use mesa_api::{MarketSeat, OrderInfo, OrderUpdate, OrderUpdateKind, Update};
use mesa_types::{MarketId, Quote};

use crate::ClientError;
use crate::checks::require;

/// Resting orders that follow a snapshot and its events.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LocalOrders(BTreeMap<(MarketId, u64), Quote>);

impl LocalOrders {
    /// Applies a snapshot or order events, and ignores other updates. It fails if an event contradicts its order, or its
    /// kind is unknown.
    pub fn apply_update(&mut self, update: &Update) -> Result<(), ClientError> {
        match update {
            Update::OrdersSnapshot { seats } => {
                self.0.clear();
                for MarketSeat { market, seat } in seats {
                    for &OrderInfo { client_order_id, side, price, quantity, .. } in &seat.orders {
                        self.0.insert(
                            (*market, client_order_id),
                            Quote { client_order_id, side, price, quantity },
                        );
                    }
                }
                Ok(())
            }
            Update::Orders { events } => events.iter().try_for_each(|event| self.apply_event(event)),
            _ => Ok(()),
        }
    }

    fn apply_event(&mut self, event: &OrderUpdate) -> Result<(), ClientError> {
        let OrderUpdate { market, client_order_id, side, price, quantity, remaining, .. } = *event;
        let build_quote = |quantity| Quote { client_order_id, side, price, quantity };
        let expected = match event.kind {
            OrderUpdateKind::TakerFill | OrderUpdateKind::Discarded => return Ok(()),
            OrderUpdateKind::Placed => None,
            OrderUpdateKind::Unknown => {
                return Err(ClientError::InvalidInput(format!(
                    "cannot apply {event:?}, whose kind is unknown; upgrade the client"
                )));
            }
            _ => Some(build_quote(quantity.saturating_add(remaining))),
        };
        let previous = self.0.remove(&(market, client_order_id));
        require!(previous == expected, "{event:?} does not apply to the order {previous:?}");
        if remaining > 0 {
            self.0.insert((market, client_order_id), build_quote(remaining));
        }
        Ok(())
    }

    /// Iterates over the orders in `market` by ascending id, each with its remaining lots.
    pub fn iter_orders(&self, market: MarketId) -> impl Iterator<Item = Quote> {
        self.0.range((market, 0)..=(market, u64::MAX)).map(|(_, quote)| *quote)
    }
}
