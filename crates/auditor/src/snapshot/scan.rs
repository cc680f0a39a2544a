//! The full-state check of invariants 1 to 4, and of the references between records that execution relies on.

use super::SnapshotError;
use super::account_lists::AccountLists;
use super::wallet_set::{WalletSet, find_duplicate};
use crate::ZERO;
use crate::invariants::{ensure_invariant, violate_invariant};
use crate::records::{
    ACTIVE, Account, Asset, BUY, FROZEN, Global, Hold, MAX_ASSETS, MAX_TABLE_LENGTH, Market, NONE, Order,
    Policy, SELL, Seat, TRADE_NONCES, TradeSequence, Wallet, is_vacant,
};

/// Returns [`SnapshotError::Inconsistent`] unless the condition holds.
macro_rules! ensure_consistent {
    ($condition:expr, $($message:tt)+) => {
        if !$condition {
            return Err(SnapshotError::Inconsistent(format!($($message)+)));
        }
    };
}

#[derive(Default)]
struct AssetTotals {
    funds: u128,
    owners: WalletSet,
}

/// Visit the wallets first, and the accounts before the holds. Each table may come in pieces, in index order.
pub struct Scan {
    global: Global,
    slot: u64,
    wallet_count: u32,
    account_count: u32,
    policy_count: u32,
    lists: AccountLists,
    /// The length is one more than the highest asset id referred to.
    totals: Vec<AssetTotals>,
    /// The ascending ids of the accounts whose `held` is not 0.
    holding_accounts: Vec<u32>,
    /// For each of `holding_accounts`, `held` less the holds visited so far.
    unexplained_held: Vec<u64>,
    hold_keys: Vec<(u32, u32, u64)>,
    /// (`policy`, id) of each wallet that has a policy. The first policy sorts them.
    policy_owners: Vec<(u32, u32)>,
    /// One bit per wallet, which is set if it has a trade key. Trailing zeros are omitted.
    trade_key_bitmap: Vec<u64>,
    trade_sequence_owners: WalletSet,
}

impl Scan {
    pub fn new(global: Global, slot: u64) -> Self {
        Self {
            global,
            slot,
            wallet_count: 0,
            account_count: 0,
            policy_count: 0,
            lists: AccountLists::with_random_points(),
            totals: Vec::new(),
            holding_accounts: Vec::new(),
            unexplained_held: Vec::new(),
            hold_keys: Vec::new(),
            policy_owners: Vec::new(),
            trade_key_bitmap: Vec::new(),
            trade_sequence_owners: WalletSet::default(),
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
            self.totals.resize_with(asset + 1, AssetTotals::default);
        }
        self.totals[asset].funds += amount;
        Ok(())
    }

    pub fn visit_wallets(&mut self, wallets: impl Iterator<Item = Wallet>) -> Result<(), SnapshotError> {
        for wallet in wallets {
            let id = self.wallet_count;
            ensure_consistent!((id as usize) < MAX_TABLE_LENGTH, "there are more than {id} wallets");
            if wallet.policy != 0 {
                self.policy_owners.push((wallet.policy, id));
            }
            if wallet.trade_key != ZERO {
                self.trade_key_bitmap.resize(id as usize / 64 + 1, 0);
                self.trade_key_bitmap[id as usize / 64] |= 1 << (id % 64);
            }
            self.lists.add_wallet(id, wallet.last_account);
            self.wallet_count += 1;
        }
        Ok(())
    }

    pub fn visit_accounts(&mut self, accounts: impl Iterator<Item = Account>) -> Result<(), SnapshotError> {
        for account in accounts {
            let (id, Account { wallet, asset, balance, held, previous_account, status }) =
                (self.account_count, account);
            ensure_consistent!((id as usize) < MAX_TABLE_LENGTH, "there are more than {id} accounts");
            ensure_consistent!(
                matches!(status, ACTIVE | FROZEN) && wallet < self.wallet_count,
                "account {id} is invalid: {account:?}"
            );
            ensure_consistent!(
                id != self.global.treasury || asset == 0,
                "treasury account {id} holds asset {asset}, expected 0"
            );
            ensure_consistent!(
                previous_account < id || previous_account == NONE,
                "account {id} has previous_account {previous_account}, expected a lower id"
            );
            self.lists.add_account(wallet, id, previous_account);
            self.add_funds(asset, balance.into())?;
            self.totals[asset as usize].owners.insert(wallet, self.wallet_count);
            if held > 0 {
                ensure_invariant!(2, held <= balance, "account {id} has held {held} above balance {balance}");
                self.holding_accounts.push(id);
                self.unexplained_held.push(held);
            }
            self.account_count += 1;
        }
        Ok(())
    }

    pub fn visit_holds(&mut self, holds: impl Iterator<Item = Hold>) -> Result<(), SnapshotError> {
        for hold in holds.filter(|hold| !is_vacant(hold)) {
            ensure_consistent!(
                hold.amount > 0 && hold.from.max(hold.to) < self.account_count,
                "{hold:?} is invalid"
            );
            let position = self.holding_accounts.binary_search(&hold.from).ok();
            let Some(position) = position.filter(|position| self.unexplained_held[*position] >= hold.amount)
            else {
                violate_invariant!(2, "held of account {} is below the sum of its holds", hold.from);
            };
            self.unexplained_held[position] -= hold.amount;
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
                seat.wallet < self.wallet_count,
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

    pub fn visit_policies(&mut self, policies: impl Iterator<Item = Policy>) -> Result<(), SnapshotError> {
        for policy in policies {
            if self.policy_count == 0 {
                self.policy_owners.sort_unstable();
            }
            let (index, owner) = (self.policy_count, self.policy_owners.get(self.policy_count as usize));
            self.policy_count += 1;
            let wallet = owner.filter(|owner| owner.0 == self.policy_count).map_or(NONE, |owner| owner.1);
            ensure_consistent!(wallet != NONE, "the wallets do not refer to each policy up to {index} once");
            let unused_guardians = policy.guardians.get(policy.guardian_count.into()..);
            let is_valid = unused_guardians.is_some_and(|ids| ids.iter().all(|id| *id == 0))
                && policy.pad == 0
                && (policy.guardian_count.min(1)..=policy.guardian_count).contains(&policy.threshold)
                && policy.requires_approval <= policy.guardian_count.min(1)
                && policy.iter_guardians().all(|id| id < self.wallet_count)
                && find_duplicate(policy.iter_guardians().chain([wallet]).collect()).is_none();
            ensure_consistent!(is_valid, "the policy of wallet {wallet} is invalid: {policy:?}");
        }
        Ok(())
    }

    pub fn visit_trade_sequences(
        &mut self,
        sequences: impl Iterator<Item = TradeSequence>,
    ) -> Result<(), SnapshotError> {
        for sequence @ TradeSequence { wallet, is_granted, pad, nonce, end_pad } in sequences {
            let is_valid = wallet < self.wallet_count
                && is_granted <= 1
                && (TRADE_NONCES.start..=TRADE_NONCES.end).contains(&nonce)
                && (pad, end_pad) == ([0; 3], [0; 16]);
            ensure_consistent!(is_valid, "{sequence:?} is invalid");
            let word = self.trade_key_bitmap.get(wallet as usize / 64).copied().unwrap_or(0);
            ensure_invariant!(
                6,
                is_granted == 0 || word >> (wallet % 64) & 1 == 1,
                "wallet {wallet} has is_granted 1 without a trade key"
            );
            self.trade_sequence_owners.insert(wallet, self.wallet_count);
        }
        Ok(())
    }

    /// Completes the scan.
    pub fn check_totals(mut self, assets: &[Asset]) -> Result<(), SnapshotError> {
        let Global { operator, treasury, .. } = self.global;
        ensure_consistent!(operator < self.wallet_count, "operator wallet {operator} does not exist");
        ensure_consistent!(treasury < self.account_count, "treasury account {treasury} does not exist");
        ensure_consistent!(
            self.totals.len() <= assets.len(),
            "a record refers to unknown asset {}",
            self.totals.len() - 1
        );
        if let Some(ids) = self.lists.find_wrong_wallets() {
            return Err(SnapshotError::Inconsistent(format!(
                "a wallet with an id in {ids:?} has a wrong last_account, or an account with a wrong previous_account"
            )));
        }
        for (asset, totals) in self.totals.iter_mut().enumerate() {
            let duplicate = std::mem::take(&mut totals.owners).find_duplicate();
            ensure_consistent!(duplicate.is_none(), "wallet {duplicate:?} has two accounts in asset {asset}");
        }
        let (owner_count, policy_count) = (self.policy_owners.len(), self.policy_count as usize);
        ensure_consistent!(
            owner_count == policy_count,
            "{owner_count} wallets refer to {policy_count} policies"
        );
        let duplicate = self.trade_sequence_owners.find_duplicate();
        ensure_consistent!(duplicate.is_none(), "two trade sequences have wallet {duplicate:?}");
        let duplicate = find_duplicate(self.hold_keys);
        ensure_consistent!(duplicate.is_none(), "two holds have from, to and hold_id {duplicate:?}");
        for (id, asset) in assets.iter().enumerate() {
            ensure_consistent!(
                asset.pad == [0; 2]
                    && asset.is_freezable <= u8::from(id != 0)
                    && asset.issuer < self.wallet_count,
                "asset {id} is invalid: {asset:?}"
            );
            let total = self.totals.get(id).map_or(0, |totals| totals.funds);
            ensure_invariant!(
                1,
                total == asset.supply.into(),
                "the funds of asset {id} sum to {total}, expected supply {}",
                asset.supply
            );
        }
        for (id, difference) in self.holding_accounts.iter().zip(self.unexplained_held) {
            ensure_invariant!(
                2,
                difference == 0,
                "held of account {id} exceeds the sum of its holds by {difference}"
            );
        }
        Ok(())
    }
}
