//! The full-state check of invariants 1 to 4, and of the references between records that execution relies on.

use bytemuck::{Pod, Zeroable};
use rustc_hash::FxHashMap;

use super::SnapshotError;
use crate::ZERO;
use crate::column::Column;
use crate::invariants::ensure_invariant;
use crate::records::{
    ACTIVE, Account, Asset, BUY, FROZEN, Global, Hold, MAX_ASSETS, MAX_TABLE_LENGTH, Market, NONE, Order,
    Policy, SELL, Seat, TRADE_NONCES, TradeSequence, Wallet, is_vacant,
};

/// Each asset with a lower id has a bitmap of its owners.
const BITMAP_ASSET_COUNT: usize = 64;

/// Returns [`SnapshotError::Inconsistent`] unless the condition holds.
macro_rules! ensure_consistent {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(SnapshotError::Inconsistent(format!($($message)+)));
        }
    };
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct AccountList {
    last_account: u32,
    latest_visited: u32,
}

/// Visit the wallets first, and the accounts before the holds.
pub struct Scan {
    global: Global,
    slot: u64,
    lists: Column<AccountList>,
    /// By asset, one bit per wallet that has an account in it. The bitmap of an asset without accounts is empty.
    owner_bitmaps: [Column<u64>; BITMAP_ASSET_COUNT],
    /// (wallet, asset) of the accounts that `owner_bitmaps` does not cover.
    high_asset_accounts: Vec<(u32, u32)>,
    account_count: u32,
    /// The funds in each asset; the length is one more than the highest asset id referred to.
    totals: Vec<u128>,
    /// For each account, `held` less the holds visited so far.
    unexplained_held: FxHashMap<u32, i128>,
    hold_keys: Vec<(u32, u32, u64)>,
    /// (`policy`, id) of each wallet that has a policy.
    policy_owners: Vec<(u32, u32)>,
    /// The ascending ids of the wallets that have a trade key.
    trade_key_owners: Vec<u32>,
}

fn find_duplicate<T: Copy + Ord>(mut items: Vec<T>) -> Option<T> {
    items.sort_unstable();
    items.windows(2).find(|pair| pair[0] == pair[1]).map(|pair| pair[0])
}

impl Scan {
    pub fn new(global: Global, slot: u64) -> Self {
        Self {
            global,
            slot,
            lists: Column::new(MAX_TABLE_LENGTH),
            owner_bitmaps: std::array::from_fn(|_| Column::new(0)),
            high_asset_accounts: Vec::new(),
            account_count: 0,
            totals: Vec::new(),
            unexplained_held: FxHashMap::default(),
            hold_keys: Vec::new(),
            policy_owners: Vec::new(),
            trade_key_owners: Vec::new(),
        }
    }

    #[inline]
    fn add_funds(&mut self, asset: u32, amount: u128) -> Result<(), SnapshotError> {
        let asset = asset as usize;
        if asset >= self.totals.len() {
            ensure_consistent!(
                asset < MAX_ASSETS,
                "a record refers to asset {asset}, expected an id below {MAX_ASSETS}"
            );
            self.totals.resize(asset + 1, 0);
        }
        self.totals[asset] += amount;
        Ok(())
    }

    pub fn visit_wallets(
        &mut self,
        wallets: impl ExactSizeIterator<Item = Wallet>,
    ) -> Result<(), SnapshotError> {
        let start = self.lists.len();
        self.lists.try_resize(start + wallets.len())?;
        for (id, wallet) in (start..).zip(wallets) {
            if wallet.policy != 0 {
                self.policy_owners.push((wallet.policy, id as u32));
            }
            if wallet.trade_key != ZERO {
                self.trade_key_owners.push(id as u32);
            }
            self.lists[id] = AccountList { last_account: wallet.last_account, latest_visited: NONE };
        }
        Ok(())
    }

    pub fn visit_accounts(&mut self, accounts: impl Iterator<Item = Account>) -> Result<(), SnapshotError> {
        for account in accounts {
            let (id, Account { wallet, asset, balance, held, previous_account, status }) =
                (self.account_count, account);
            ensure_consistent!(
                matches!(status, ACTIVE | FROZEN) && (wallet as usize) < self.lists.len(),
                "account {id} is invalid: {account:?}"
            );
            ensure_consistent!(
                id != self.global.treasury || asset == 0,
                "treasury account {id} holds asset {asset}, expected 0"
            );
            let list = &mut self.lists[wallet as usize];
            let expected = std::mem::replace(&mut list.latest_visited, id);
            ensure_consistent!(
                previous_account == expected,
                "account {id} has previous_account {previous_account}, expected {expected}"
            );
            if let Some(bitmap) = self.owner_bitmaps.get_mut(asset as usize) {
                if bitmap.is_empty() {
                    bitmap.try_resize(self.lists.len().div_ceil(64))?;
                }
                let (word, bit) = (&mut bitmap[wallet as usize / 64], 1 << (wallet % 64));
                ensure_consistent!(*word & bit == 0, "wallet {wallet} has two accounts in asset {asset}");
                *word |= bit;
            } else {
                self.high_asset_accounts.push((wallet, asset));
            }
            self.add_funds(asset, balance.into())?;
            if held > 0 {
                ensure_invariant!(2, held <= balance, "account {id} has held {held} above balance {balance}");
                self.unexplained_held.insert(id, held.into());
            }
            self.account_count += 1;
        }
        Ok(())
    }

    pub fn visit_holds(&mut self, holds: &[Hold]) -> Result<(), SnapshotError> {
        for hold in holds.iter().filter(|hold| !is_vacant(*hold)) {
            ensure_consistent!(
                hold.amount > 0 && hold.from.max(hold.to) < self.account_count,
                "{hold:?} is invalid"
            );
            *self.unexplained_held.entry(hold.from).or_default() -= i128::from(hold.amount);
            self.hold_keys.push((hold.from, hold.to, hold.hold_id));
        }
        Ok(())
    }

    pub fn visit_market(
        &mut self,
        id: usize,
        market: &Market,
        seats: &[Seat],
        orders: &[Order],
    ) -> Result<(), SnapshotError> {
        let is_valid = market.base_asset != market.quote_asset
            && market.tick_size != 0
            && market.lot_size != 0
            && market.is_cancel_only <= 1;
        ensure_consistent!(is_valid, "market {id} is invalid: {market:?}");
        // For each seat, the count, base amount and quote amount of its orders.
        let mut order_totals = vec![[0u128; 3]; seats.len()];
        let iter_live_orders = || orders.iter().filter(|order| !is_vacant(*order));
        for order in iter_live_orders() {
            let is_valid = order.side <= SELL
                && order.sequence < market.get_next_sequence()
                && order.price.min(order.quantity) > 0
                && order.quantity.checked_mul(order.price.max(market.lot_size)).is_some()
                && seats.get(order.seat as usize).is_some_and(|seat| seat.wallet == order.wallet);
            ensure_consistent!(is_valid, "an order of market {id} is invalid: {order:?}");
            let (column, unit_amount) =
                if order.side == BUY { (2, order.price) } else { (1, market.lot_size) };
            order_totals[order.seat as usize][0] += 1;
            order_totals[order.seat as usize][column] += u128::from(order.quantity * unit_amount);
        }
        let (mut base_total, mut quote_total) = (0, 0);
        for (index, (seat, expected)) in seats.iter().zip(order_totals).enumerate() {
            ensure_consistent!(
                (seat.wallet as usize) < self.lists.len(),
                "seat {index} of market {id} has unknown wallet {}",
                seat.wallet
            );
            ensure_consistent!(
                seat.is_base_frozen | seat.is_quote_frozen <= 1,
                "seat {index} of market {id} is invalid: {seat:?}"
            );
            ensure_invariant!(
                5,
                !seat.is_frozen() || seat.order_count == 0 || seat.is_cancel_due(self.slot),
                "frozen seat {index} of market {id} has orders, and is not suspended"
            );
            let actual: [u128; 3] =
                [seat.order_count.into(), seat.base.locked.into(), seat.quote.locked.into()];
            ensure_invariant!(
                3,
                actual == expected,
                "seat {index} of market {id} has order_count, base_locked and quote_locked {actual:?}, expected {expected:?}"
            );
            base_total += u128::from(seat.base.free) + actual[1];
            quote_total += u128::from(seat.quote.free) + actual[2];
        }
        self.add_funds(market.base_asset, base_total)?;
        self.add_funds(market.quote_asset, quote_total)?;

        let duplicate = find_duplicate(seats.iter().map(|seat| seat.wallet).collect());
        ensure_consistent!(duplicate.is_none(), "market {id} has two seats of wallet {duplicate:?}");
        let duplicate = find_duplicate(iter_live_orders().map(|order| order.sequence).collect());
        ensure_consistent!(duplicate.is_none(), "market {id} has two orders with sequence {duplicate:?}");
        let duplicate =
            find_duplicate(iter_live_orders().map(|order| (order.seat, order.client_order_id)).collect());
        ensure_consistent!(
            duplicate.is_none(),
            "market {id} has two orders with seat and client_order_id {duplicate:?}"
        );

        let iter_prices =
            |side| iter_live_orders().filter(move |order| order.side == side).map(|order| order.price);
        if let (Some(buy_price), Some(sell_price)) = (iter_prices(BUY).max(), iter_prices(SELL).min()) {
            ensure_invariant!(
                4,
                buy_price < sell_price,
                "market {id} has a buy at {buy_price} and a sell at {sell_price}"
            );
        }
        Ok(())
    }

    pub fn visit_policies(&mut self, policies: &[Policy]) -> Result<(), SnapshotError> {
        self.policy_owners.sort_unstable();
        let has_owners = self.policy_owners.iter().map(|owner| owner.0).eq(1..=policies.len() as u32);
        ensure_consistent!(
            has_owners,
            "the wallets do not refer to each of the {} policies once",
            policies.len()
        );
        for (policy, &(_, wallet)) in policies.iter().zip(&self.policy_owners) {
            let unused_guardians = policy.guardians.get(policy.guardian_count.into()..);
            let is_valid = unused_guardians.is_some_and(|ids| ids.iter().all(|id| *id == 0))
                && policy.pad == 0
                && (policy.guardian_count.min(1)..=policy.guardian_count).contains(&policy.threshold)
                && policy.requires_approval <= policy.guardian_count.min(1)
                && policy.iter_guardians().all(|id| (id as usize) < self.lists.len())
                && find_duplicate(policy.iter_guardians().chain([wallet]).collect()).is_none();
            ensure_consistent!(is_valid, "the policy of wallet {wallet} is invalid: {policy:?}");
        }
        Ok(())
    }

    pub fn visit_trade_sequences(&self, sequences: &[TradeSequence]) -> Result<(), SnapshotError> {
        for sequence @ TradeSequence { wallet, is_granted, pad, nonce, end_pad } in sequences {
            let is_valid = (*wallet as usize) < self.lists.len()
                && *is_granted <= 1
                && (TRADE_NONCES.start..=TRADE_NONCES.end).contains(nonce)
                && (*pad, *end_pad) == ([0; 3], [0; 16]);
            ensure_consistent!(is_valid, "{sequence:?} is invalid");
            ensure_invariant!(
                6,
                *is_granted == 0 || self.trade_key_owners.binary_search(wallet).is_ok(),
                "wallet {wallet} has is_granted 1 without a trade key"
            );
        }
        let duplicate = find_duplicate(sequences.iter().map(|sequence| sequence.wallet).collect());
        ensure_consistent!(duplicate.is_none(), "two trade sequences have wallet {duplicate:?}");
        Ok(())
    }

    /// Completes the scan.
    pub fn check_totals(self, assets: &[Asset]) -> Result<(), SnapshotError> {
        let Global { operator, treasury, .. } = self.global;
        ensure_consistent!(
            (operator as usize) < self.lists.len(),
            "operator wallet {operator} does not exist"
        );
        ensure_consistent!(treasury < self.account_count, "treasury account {treasury} does not exist");
        ensure_consistent!(
            self.totals.len() <= assets.len(),
            "a record refers to unknown asset {}",
            self.totals.len() - 1
        );
        for (id, AccountList { last_account, latest_visited }) in self.lists.iter().enumerate() {
            ensure_consistent!(
                last_account == latest_visited,
                "wallet {id} has last_account {last_account}, expected {latest_visited}"
            );
        }
        let duplicate = find_duplicate(self.high_asset_accounts);
        ensure_consistent!(duplicate.is_none(), "two accounts have wallet and asset {duplicate:?}");
        let duplicate = find_duplicate(self.hold_keys);
        ensure_consistent!(duplicate.is_none(), "two holds have from, to and hold_id {duplicate:?}");
        for (id, asset) in assets.iter().enumerate() {
            ensure_consistent!(
                asset.pad == [0; 2]
                    && asset.is_freezable <= u8::from(id != 0)
                    && (asset.issuer as usize) < self.lists.len(),
                "asset {id} is invalid: {asset:?}"
            );
            let total = self.totals.get(id).copied().unwrap_or(0);
            ensure_invariant!(
                1,
                total == asset.supply.into(),
                "the funds of asset {id} sum to {total}, expected supply {}",
                asset.supply
            );
        }
        for (id, difference) in self.unexplained_held {
            ensure_invariant!(
                2,
                difference == 0,
                "held of account {id} differs from the sum of its holds by {difference}"
            );
        }
        Ok(())
    }
}
