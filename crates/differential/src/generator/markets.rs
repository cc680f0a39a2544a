//! Random market instructions.

use mesa_types::instruction::MAX_QUOTES;
use mesa_types::state::{Market, Order};
use mesa_types::{Funding, Instruction, MarketId, Quote, SelfTrade, ShortList, Side, Slot, TimeInForce};
use rand::RngCore;

use super::Generator;

impl<R: RngCore> Generator<'_, R> {
    pub(super) fn draw_market(&mut self) -> (MarketId, Market) {
        let bound = self.draw_item([2, 2, 2, self.tables.markets.len()]);
        let id = self.draw_below(bound);
        (MarketId(self.perturb_id(id as u32, self.tables.markets.len())), self.tables.markets[id].market)
    }

    /// `crossing_ticks` is how far the price may reach past the middle of the book.
    fn draw_quote(&mut self, market: &Market, client_order_id: u64, crossing_ticks: u64) -> Quote {
        let (side, distance) = (self.draw_item([Side::Buy, Side::Sell]), 1 + self.draw_below(12) as u64);
        let ticks =
            if side == Side::Buy { 100 + crossing_ticks - distance } else { 100 - crossing_ticks + distance };
        let price = self.perturb_value(market.tick_size.wrapping_mul(ticks));
        let quantity = match self.draw_error() {
            // The largest quantity whose amount fits in `u64`, or the next one, whose amount wraps to a small one.
            true => (u64::MAX / self.draw_item([price, market.lot_size]).max(2)) + self.draw_item([0, 1]),
            false => self.draw_amount(20),
        };
        Quote { client_order_id, side, price, quantity }
    }

    /// Lists some of the sender's resting orders as quotes, most of them unchanged.
    fn draw_resting_quotes(&mut self, market: MarketId) -> Vec<Quote> {
        let (sender, tables) = (self.sender, self.tables);
        let orders = tables.markets.get(market.to_index()).map_or(&[][..], |tables| &tables.orders);
        let own_orders =
            orders.iter().take(4096).filter(|order| order.quantity != 0 && order.wallet == sender);
        let quotes = own_orders.take(self.draw_item([0, 0, 2, 8])).map(|order| Quote {
            client_order_id: order.client_order_id,
            side: order.get_side(),
            price: self.perturb_value(order.price),
            quantity: order.quantity.wrapping_add(self.draw_item([0, 0, 0, 1])),
        });
        quotes.collect()
    }

    pub(super) fn draw_market_instruction(&mut self) -> Instruction {
        let (market, record) = self.draw_market();
        let asset = self.draw_item([record.base_asset, record.quote_asset]);
        let (account, client_order_id) = (self.find_account(self.sender, asset), self.draw_below(24) as u64);
        match self.draw_below(20) {
            0..4 => Instruction::Deposit { market, account, amount: self.draw_amount(100_000) },
            4 => Instruction::Withdraw { market, account, amount: self.draw_amount(200_000) },
            5..14 => {
                let time_in_force = match self.draw_version_3(6) {
                    true => TimeInForce::Fok,
                    false => self.draw_item([TimeInForce::Gtc, TimeInForce::Ioc, TimeInForce::PostOnly]),
                };
                let funding = match !time_in_force.can_rest() && self.draw_below(2) == 0 || self.draw_error()
                {
                    true => Funding::Accounts {
                        base_account: self.find_account(self.sender, record.base_asset),
                        quote_account: self.find_account(self.sender, record.quote_asset),
                    },
                    false => Funding::Seat,
                };
                let self_trade = self.draw_item([SelfTrade::CancelResting, SelfTrade::CancelTaking]);
                let quote = self.draw_quote(&record, client_order_id, 5);
                if (time_in_force.can_rest() || self.draw_error()) && self.draw_version_3(3) {
                    let choices = [
                        self.draw_slot(),
                        self.draw_slot(),
                        Slot(self.perturb_value(Order::MAX_EXPIRY_VALUE)),
                    ];
                    let expiry_slot = self.draw_item(choices);
                    return Instruction::PlaceExpiringOrder {
                        market,
                        quote,
                        time_in_force,
                        self_trade,
                        expiry_slot,
                    };
                }
                Instruction::PlaceOrder { market, quote, time_in_force, self_trade, funding }
            }
            14..16 if self.draw_version_3(2) => {
                let order = self.draw_resting_quotes(market).pop();
                let client_order_id = order.map_or(client_order_id, |order| order.client_order_id);
                Instruction::ReduceOrder { market, client_order_id, quantity: self.draw_amount(12) }
            }
            14..16 => Instruction::CancelOrder { market, client_order_id },
            16..19 => {
                let (count, crossing_ticks) =
                    (self.draw_item([0, 1, 2, 4, 4, 8, 32]), self.draw_item([0, 0, 0, 3]));
                let mut quotes = self.draw_resting_quotes(market);
                let first_id = if quotes.is_empty() { client_order_id } else { self.slot << 8 };
                quotes.extend((0..count).map(|index| {
                    let id = self.perturb_value(first_id + index);
                    self.draw_quote(&record, id, crossing_ticks)
                }));
                quotes.truncate(MAX_QUOTES);
                Instruction::ReplaceQuotes {
                    market,
                    quotes: ShortList::try_from_iter(quotes).expect("at most 32 quotes"),
                }
            }
            _ => {
                // Most values end a suspension, so that most seats can quote.
                let choices = [self.draw_slot(), Slot(0), Slot(self.slot + 1_000)];
                Instruction::ScheduleCancel { market, cancel_at_slot: self.draw_item(choices) }
            }
        }
    }
}
