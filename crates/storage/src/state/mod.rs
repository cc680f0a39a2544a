//! The read-only copy of the state, which follows the finalized chain.

pub(crate) mod change_index;
pub(crate) mod table;
pub(crate) mod view;

use std::collections::BTreeSet;

use mesa_types::state::{Account, Asset, Global, Hold, Market, Order, Seat, StateTables, Wallet};
use mesa_types::{AccountId, StateDelta, WalletId};
use rustc_hash::FxHashMap;

use self::table::Table;

#[derive(Default)]
pub(crate) struct MarketState {
    pub market: Market,
    pub seats: Table<Seat>,
    pub orders: Table<Order>,
    seat_indexes: FxHashMap<WalletId, u32>,
}

/// The state after the block at `height`, which is at most the finalized height.
pub(crate) struct BaseState {
    pub height: u64,
    pub global: Global,
    pub wallets: Table<Wallet>,
    pub accounts: Table<Account>,
    pub assets: Table<Asset>,
    pub holds: Table<Hold>,
    pub markets: Vec<MarketState>,
    /// The table index of each live hold, under both of its accounts.
    hold_indexes: BTreeSet<(AccountId, u32)>,
}

fn list_hold_keys(index: u32, hold: &Hold) -> impl Iterator<Item = (AccountId, u32)> + use<> {
    (hold.amount != 0).then_some([(hold.from, index), (hold.to, index)]).into_iter().flatten()
}

impl BaseState {
    pub fn new(height: u64, tables: StateTables) -> Self {
        let markets = tables.markets.into_iter().map(|tables| MarketState {
            market: tables.market,
            seat_indexes: tables.seats.iter().map(|seat| seat.wallet).zip(0..).collect(),
            seats: Table::new(tables.seats),
            orders: Table::new(tables.orders),
        });
        Self {
            height,
            global: tables.global,
            hold_indexes: (0..)
                .zip(&tables.holds)
                .flat_map(|(index, hold)| list_hold_keys(index, hold))
                .collect(),
            wallets: Table::new(tables.wallets),
            accounts: Table::new(tables.accounts),
            assets: Table::new(tables.assets),
            holds: Table::new(tables.holds),
            markets: markets.collect(),
        }
    }

    /// Advances the state by one block.
    pub fn apply_delta(&mut self, delta: &StateDelta) {
        self.height += 1;
        for (index, hold) in &delta.holds.0 {
            for key in list_hold_keys(*index, self.holds.records.get(*index as usize).unwrap_or(hold)) {
                self.hold_indexes.remove(&key);
            }
            self.hold_indexes.extend(list_hold_keys(*index, hold));
        }
        self.wallets.apply_delta(&delta.wallets);
        self.accounts.apply_delta(&delta.accounts);
        self.assets.apply_delta(&delta.assets);
        self.holds.apply_delta(&delta.holds);
        for changes in &delta.markets {
            self.markets.resize_with(self.markets.len().max(changes.id.to_index() + 1), MarketState::default);
            let state = &mut self.markets[changes.id.to_index()];
            let new_seats =
                changes.seats.0.iter().filter(|(index, _)| *index as usize >= state.seats.records.len());
            state.seat_indexes.extend(new_seats.map(|(index, seat)| (seat.wallet, *index)));
            state.market = changes.market;
            state.seats.apply_delta(&changes.seats);
            state.orders.apply_delta(&changes.orders);
        }
    }
}
