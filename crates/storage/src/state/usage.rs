//! How much of each capacity the state uses (specification, "Capacity").

use mesa_types::MarketId;
use mesa_types::capacity::Capacity;

use super::view::{StateView, count_records, find_market_delta};

impl StateView<'_> {
    /// Returns the capacities at which no table could grow. Each market has an equal share of the seats, so that one is the
    /// most seats of any market, times the number of markets.
    pub fn compute_used_capacity(&self) -> Capacity {
        let base = &self.shared.base;
        let markets = (0..self.list_markets().len() as u32).map(MarketId);
        let count_seats = |market| {
            let deltas =
                self.iter_deltas().filter_map(|delta| Some(&find_market_delta(delta, market)?.seats));
            base.get_book(market).map_or(0, |book| count_records(&book.seats, deltas))
        };
        let seat_count = markets.len() * markets.map(count_seats).max().unwrap_or(0);
        Capacity {
            max_wallets: self.get_wallet_count() as u32,
            max_accounts: self.get_account_count() as u32,
            max_policies: count_records(&base.policies, self.iter_deltas().map(|delta| &delta.policies))
                as u32,
            max_payment_logs: count_records(
                &base.payment_logs,
                self.iter_deltas().map(|delta| &delta.payment_logs),
            ) as u32,
            max_payment_pages: self.count_payment_pages(),
            max_seats: seat_count.try_into().unwrap_or(u32::MAX),
        }
    }
}
