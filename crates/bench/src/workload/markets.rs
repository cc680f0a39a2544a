//! Draws the actions of market makers and takers.

use mesa_testnet::StateLayout;
use mesa_types::{MarketId, Side, TimeInForce, WalletId};
use rand::Rng;
use rand_distr::Zipf;

use super::Random;
use super::wallets::ZIPF_EXPONENT;
use crate::operation::{Action, OrderTerms};

const BASE_PRICE: u64 = 10_000;
/// The mid price stays within this many ticks of `BASE_PRICE`. It equals the least half spread, so a stale
/// quote occasionally crosses a new one.
const MID_PRICE_RANGE: u64 = 2;
const MID_PRICE_STEP_PROBABILITY: f64 = 0.005;
const MAX_QUOTE_LEVEL_COUNT: i64 = 3;
/// Among the actions other than requotes.
const TAKER_SHARE_OF_ORDERS: f64 = 30.0 / 55.0;
/// The deep-book workload concentrates on this many markets, with this many makers that accumulate orders.
const DEEP_MARKET_COUNT: u32 = 2;
const DEEP_MAKER_COUNT: u32 = 8;
const DEEP_LEVEL_COUNT: u64 = 1_000;
/// A mass cancel removes 1,000 to 8,000 orders, and a sweep fills about 500.
const MASS_CANCEL_ORDER_COUNTS: std::ops::RangeInclusive<u32> = 1_000..=8_000;
const SWEEP_QUANTITY: u64 = 1_000;
const DEEP_TAKER_SHARE: f64 = 0.1;
const SWEEP_SHARE_OF_TAKERS: f64 = 0.005;

#[derive(Clone, Default)]
struct MakerState {
    /// An order that the maker placed and has not cancelled. It may have been filled.
    cancellable_order_id: Option<u64>,
    /// Starts at 0, so a maker's first deep-book action removes the orders of an earlier run.
    placements_until_mass_cancel: u32,
}

pub(super) struct MarketModel {
    layout: StateLayout,
    /// With a value, makers prefer some markets, and quote 1 to 3 levels per side instead of 3.
    popularity: Option<Zipf<f64>>,
    mid_prices: Vec<u64>,
    /// Indexed by market and then by maker.
    makers: Vec<Vec<MakerState>>,
    last_order_id: u64,
}

fn draw_side(random: &mut Random) -> Side {
    if random.random() { Side::Buy } else { Side::Sell }
}

fn build_order_action(market: MarketId, terms: OrderTerms, time_in_force: TimeInForce) -> Action {
    let OrderTerms { client_order_id, side, price, quantity } = terms;
    Action::PlaceOrder { market, client_order_id, side, price, quantity, time_in_force }
}

impl MarketModel {
    pub(super) fn new(layout: StateLayout, is_skewed: bool, random: &mut Random) -> Self {
        let market_count = layout.market_count as usize;
        let popularity = Zipf::new(market_count as f64, ZIPF_EXPONENT).expect("the layout has a market");
        Self {
            layout,
            popularity: is_skewed.then_some(popularity),
            mid_prices: vec![BASE_PRICE; market_count],
            makers: vec![vec![MakerState::default(); layout.market_maker_count as usize]; market_count],
            last_order_id: u64::from(random.random::<u16>()) << 32,
        }
    }

    /// Builds an order `distance` ticks behind the mid price. A negative distance crosses it.
    fn build_terms(&mut self, market: MarketId, side: Side, distance: i64, quantity: u64) -> OrderTerms {
        self.last_order_id += 1;
        let offset = if side == Side::Buy { -distance } else { distance };
        let price = self.mid_prices[market.to_index()].saturating_add_signed(offset);
        OrderTerms { client_order_id: self.last_order_id, side, price, quantity }
    }

    /// Draws an `ioc` order in a market whose base asset `taker` holds.
    fn draw_taker_order(&mut self, taker: WalletId, random: &mut Random) -> Action {
        let position = random.random_range(1..self.layout.count_accounts(taker));
        let market = MarketId(self.layout.get_asset(taker, position).0 - 1);
        let terms = self.build_terms(market, draw_side(random), -8, random.random_range(1..=30));
        build_order_action(market, terms, TimeInForce::Ioc)
    }

    /// Draws a maker's replacement of its quotes with probability `requote_share`. The other actions are takers' orders,
    /// and makers' single orders or their cancellations.
    pub(super) fn draw_action(
        &mut self,
        taker: WalletId,
        requote_share: f64,
        random: &mut Random,
    ) -> (WalletId, Action) {
        let is_requote = random.random_bool(requote_share);
        if !is_requote && random.random_bool(TAKER_SHARE_OF_ORDERS) {
            return (taker, self.draw_taker_order(taker, random));
        }
        let market = match self.popularity {
            Some(popularity) => MarketId(random.sample(popularity) as u32 - 1),
            None => MarketId(random.random_range(0..self.layout.market_count)),
        };
        self.draw_maker_action(market, is_requote, random)
    }

    /// Draws a requote of a burst, which affects all markets equally.
    pub(super) fn draw_burst_requote(&mut self, random: &mut Random) -> (WalletId, Action) {
        self.draw_maker_action(MarketId(random.random_range(0..self.layout.market_count)), true, random)
    }

    /// Draws a maker's replacement of its quotes if `is_requote`, or else a single order or its cancellation.
    fn draw_maker_action(
        &mut self,
        market: MarketId,
        is_requote: bool,
        random: &mut Random,
    ) -> (WalletId, Action) {
        let maker = WalletId(random.random_range(0..self.layout.market_maker_count));
        if random.random_bool(MID_PRICE_STEP_PROBABILITY) {
            let mid_price = &mut self.mid_prices[market.to_index()];
            *mid_price = (*mid_price + random.random_range(0..=2) - 1)
                .clamp(BASE_PRICE - MID_PRICE_RANGE, BASE_PRICE + MID_PRICE_RANGE);
        }
        let half_spread = MID_PRICE_RANGE as i64 + random.random_range(0..4);
        let order_id = self.makers[market.to_index()][maker.to_index()].cancellable_order_id.take();
        let action = if is_requote {
            let level_count = match self.popularity {
                Some(_) => random.random_range(1..=MAX_QUOTE_LEVEL_COUNT),
                None => MAX_QUOTE_LEVEL_COUNT,
            };
            let levels = (0..level_count).flat_map(|level| [(Side::Buy, level), (Side::Sell, level)]);
            let orders = levels.map(|(side, level)| {
                self.build_terms(market, side, half_spread + level, random.random_range(5..=50))
            });
            Action::ReplaceQuotes { market, orders: orders.collect() }
        } else if let Some(client_order_id) = order_id {
            Action::CancelOrder { market, client_order_id }
        } else {
            let terms = self.build_terms(market, draw_side(random), half_spread, random.random_range(5..=50));
            self.makers[market.to_index()][maker.to_index()].cancellable_order_id =
                Some(terms.client_order_id);
            build_order_action(market, terms, TimeInForce::Gtc)
        };
        (maker, action)
    }

    /// Draws a small resting order, a small `ioc` order, a sweep or a mass cancel. The last maker is the taker.
    pub(super) fn draw_deep_book_action(&mut self, random: &mut Random) -> (WalletId, Action) {
        let market = MarketId(random.random_range(0..DEEP_MARKET_COUNT));
        let side = draw_side(random);
        let last_maker = WalletId(self.layout.market_maker_count - 1);
        if random.random_bool(DEEP_TAKER_SHARE) {
            let quantity = if random.random_bool(SWEEP_SHARE_OF_TAKERS) { SWEEP_QUANTITY } else { 1 };
            let terms = self.build_terms(market, side, -2 * DEEP_LEVEL_COUNT as i64, quantity);
            return (last_maker, build_order_action(market, terms, TimeInForce::Ioc));
        }
        let maker = WalletId(random.random_range(0..DEEP_MAKER_COUNT.min(last_maker.0)));
        let placement_count =
            &mut self.makers[market.to_index()][maker.to_index()].placements_until_mass_cancel;
        if *placement_count == 0 {
            *placement_count = random.random_range(MASS_CANCEL_ORDER_COUNTS);
            return (maker, Action::ReplaceQuotes { market, orders: Vec::new() });
        }
        *placement_count -= 1;
        let distance = (MID_PRICE_RANGE + random.random_range(1..=DEEP_LEVEL_COUNT)) as i64;
        let terms = self.build_terms(market, side, distance, random.random_range(1..=3));
        (maker, build_order_action(market, terms, TimeInForce::PostOnly))
    }
}
