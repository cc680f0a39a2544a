//! The secondary indexes of holds, seats and orders. All are B-trees, which grow without being copied.

use std::collections::{BTreeMap, BTreeSet};

use mesa_types::state::{Hold, Order, Seat};
use mesa_types::{AccountId, Side, WalletId};

use super::table_index::RecordIndex;

/// Each live hold under both of its accounts, as `(account, hold_id, from, table index)`.
#[derive(Default)]
pub(crate) struct HoldIndex(pub BTreeSet<(AccountId, u64, AccountId, u32)>);

fn list_hold_keys(index: u32, hold: &Hold) -> impl Iterator<Item = (AccountId, u64, AccountId, u32)> {
    let accounts = (hold.amount != 0).then_some([hold.get_from(), hold.get_to()]).into_iter().flatten();
    accounts.map(move |account| (account, hold.hold_id, hold.get_from(), index))
}

impl RecordIndex for HoldIndex {
    type Record = Hold;

    fn insert_record(&mut self, index: u32, hold: &Hold) {
        self.0.extend(list_hold_keys(index, hold));
    }

    fn remove_record(&mut self, index: u32, hold: &Hold) {
        list_hold_keys(index, hold).for_each(|key| _ = self.0.remove(&key));
    }
}

/// Each seat as `(wallet, table index)`.
#[derive(Default)]
pub(crate) struct SeatIndex(pub BTreeSet<(WalletId, u32)>);

impl RecordIndex for SeatIndex {
    type Record = Seat;

    fn insert_record(&mut self, index: u32, seat: &Seat) {
        self.0.insert((seat.wallet, index));
    }

    fn remove_record(&mut self, index: u32, seat: &Seat) {
        self.0.remove(&(seat.wallet, index));
    }
}

/// Each resting order as `(wallet, client_order_id, table index)`. Admission reads it, so it shares no lock with the
/// index from which pages are read.
#[derive(Default)]
pub(crate) struct ClientOrderIndex(pub BTreeSet<(WalletId, u64, u32)>);

impl RecordIndex for ClientOrderIndex {
    type Record = Order;

    fn insert_record(&mut self, index: u32, order: &Order) {
        self.0.extend((order.quantity != 0).then_some((order.wallet, order.client_order_id, index)));
    }

    fn remove_record(&mut self, index: u32, order: &Order) {
        self.0.remove(&(order.wallet, order.client_order_id, index));
    }
}

/// The resting orders of one side at one price.
#[derive(Default)]
pub(crate) struct LevelOrders {
    pub quantity: u128,
    pub indexes: BTreeSet<u32>,
}

#[derive(Default)]
pub(crate) struct OrderIndex {
    pub bids: BTreeMap<u64, LevelOrders>,
    pub asks: BTreeMap<u64, LevelOrders>,
    /// Each resting order as `(wallet, sequence, table index)`.
    pub wallet_orders: BTreeSet<(WalletId, u64, u32)>,
}

impl OrderIndex {
    fn get_levels(&mut self, side: Side) -> &mut BTreeMap<u64, LevelOrders> {
        match side {
            Side::Buy => &mut self.bids,
            Side::Sell => &mut self.asks,
        }
    }
}

impl RecordIndex for OrderIndex {
    type Record = Order;

    fn insert_record(&mut self, index: u32, order: &Order) {
        if order.quantity != 0 {
            self.wallet_orders.insert((order.wallet, order.sequence, index));
            let level = self.get_levels(order.get_side()).entry(order.price).or_default();
            level.quantity += u128::from(order.quantity);
            level.indexes.insert(index);
        }
    }

    fn remove_record(&mut self, index: u32, order: &Order) {
        if order.quantity != 0 {
            self.wallet_orders.remove(&(order.wallet, order.sequence, index));
            let levels = self.get_levels(order.get_side());
            let level = levels.get_mut(&order.price).expect("an indexed order has a level");
            level.quantity -= u128::from(order.quantity);
            level.indexes.remove(&index);
            if level.indexes.is_empty() {
                levels.remove(&order.price);
            }
        }
    }
}
