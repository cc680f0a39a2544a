//! The full-state check of invariants 1 to 4 and 13, and of the references between records that execution relies on.

use super::account_lists::AccountLists;
use super::log_scan::LogScan;
use super::wallet_set::{WalletSet, find_duplicate};
use super::{SnapshotError, decode_records};
use crate::ZERO;
use crate::invariants::{ensure_invariant, violate_invariant};
use crate::records::{
    ACTIVE, Account, Asset, BUY, FROZEN, Global, Hold, HoldTerms, Limits, MAX_ASSETS, MAX_TABLE_LENGTH,
    Market, NONE, Order, PaymentLog, Policy, SELL, Seat, TRADE_NONCES, TemporarySequence, TradeSequence,
    Wallet, is_vacant,
};
use crate::state::Table;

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
    hold_count: u32,
    /// The ascending table indexes, plus 1, of the holds with `has_terms`.
    holds_with_terms: Vec<u32>,
    /// The `hold` of each terms record.
    terms_owners: Vec<u32>,
    limits_count: u32,
    sequence_keys: Vec<(u32, [u8; 16])>,
    log_owners: WalletSet,
    logs: LogScan,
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
            hold_count: 0,
            holds_with_terms: Vec::new(),
            terms_owners: Vec::new(),
            limits_count: 0,
            sequence_keys: Vec::new(),
            log_owners: WalletSet::default(),
            logs: LogScan::default(),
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

    /// Replaces the visit of the wallets. Only the markets may be visited afterwards.
    pub fn skip_wallets(&mut self, wallet_count: u32) {
        self.wallet_count = wallet_count;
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
        for hold in holds {
            self.hold_count += 1;
            if is_vacant(&hold) {
                continue;
            }
            self.holds_with_terms.extend(hold.has_terms().then_some(self.hold_count));
            ensure_consistent!(
                hold.amount > 0
                    && (hold.get_expiry().is_timed || !hold.has_terms())
                    && hold.get_from().max(hold.get_to()) < self.account_count,
                "{hold:?} is invalid"
            );
            let position = self.holding_accounts.binary_search(&hold.get_from()).ok();
            let Some(position) = position.filter(|position| self.unexplained_held[*position] >= hold.amount)
            else {
                violate_invariant!(2, "held of account {} is below the sum of its holds", hold.get_from());
            };
            self.unexplained_held[position] -= hold.amount;
            self.hold_keys.push(hold.get_key());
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
            let is_valid = order.get_side() <= SELL
                && (order.get_expiry().value != 0 || !order.get_expiry().is_timed)
                && order.sequence < market.get_next_sequence()
                && order.price.min(order.quantity) > 0
                && order.quantity.checked_mul(order.price.max(market.lot_size)).is_some()
                && seats.get(order.seat as usize).is_some_and(|seat| seat.wallet == order.wallet);
            ensure_consistent!(is_valid, "an order of market {id} is invalid: {order:?}");
            let (column, unit_amount) =
                if order.get_side() == BUY { (2, order.price) } else { (1, market.lot_size) };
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
            let deadline = seat.get_cancel_deadline();
            ensure_consistent!(
                seat.is_base_frozen | seat.is_quote_frozen <= 1
                    && (deadline.value != 0 || !deadline.is_timed),
                "seat {index} of market {id} is invalid: {seat:?}"
            );
            // A snapshot does not have the time of its block.
            let may_be_suspended = deadline.is_timed || (1..=self.slot).contains(&deadline.value);
            ensure_invariant!(
                5,
                !seat.is_frozen() || seat.get_order_count() == 0 || may_be_suspended,
                "frozen seat {index} of market {id} has orders, and is not suspended"
            );
            let actual: [u128; 3] =
                [seat.get_order_count().into(), seat.base.locked.into(), seat.quote.locked.into()];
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
            |side| iter_live_orders().filter(move |order| order.get_side() == side).map(|order| order.price);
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
                && policy.flags <= Policy::REQUIRES_ACCEPTANCE | Policy::IS_REGISTRAR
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

    fn visit_limits(&mut self, records: impl Iterator<Item = Limits>) -> Result<(), SnapshotError> {
        for limits in records {
            self.limits_count += 1;
            let is_valid =
                limits.capacity.is_in_range() && limits.is_opening_restricted <= 1 && limits.pad == [0; 3];
            ensure_consistent!(
                is_valid && self.limits_count == 1,
                "{limits:?} is invalid, or not the only limits record"
            );
        }
        Ok(())
    }

    fn visit_hold_terms(&mut self, records: impl Iterator<Item = HoldTerms>) -> Result<(), SnapshotError> {
        for terms in records.filter(|terms| !is_vacant(terms)) {
            ensure_consistent!(terms.pad == [0; 8], "{terms:?} is invalid");
            self.terms_owners.push(terms.hold);
        }
        Ok(())
    }

    fn visit_temporary_sequences(
        &mut self,
        sequences: impl Iterator<Item = TemporarySequence>,
    ) -> Result<(), SnapshotError> {
        for sequence in sequences.filter(|sequence| !is_vacant(sequence)) {
            ensure_consistent!(
                sequence.wallet < self.wallet_count && sequence.get_nonce() > 0,
                "{sequence:?} is invalid"
            );
            self.sequence_keys.push((sequence.wallet, sequence.name));
        }
        Ok(())
    }

    fn visit_payment_logs(&mut self, logs: impl Iterator<Item = PaymentLog>) -> Result<(), SnapshotError> {
        for log in logs {
            ensure_consistent!(log.wallet < self.wallet_count, "{log:?} has an unknown wallet");
            self.log_owners.insert(log.wallet, self.wallet_count);
            self.add_funds(0, log.deposit.into())?;
            self.logs.visit_log(log)?;
        }
        Ok(())
    }

    /// `table` is one of the extension tables.
    pub fn visit_extension(&mut self, table: Table, bytes: &[u8]) -> Result<(), SnapshotError> {
        match table {
            Table::Limits => self.visit_limits(decode_records(bytes)?),
            Table::HoldTerms => self.visit_hold_terms(decode_records(bytes)?),
            Table::TemporarySequences => self.visit_temporary_sequences(decode_records(bytes)?),
            Table::PaymentLogs => self.visit_payment_logs(decode_records(bytes)?),
            Table::PaymentPages => decode_records(bytes)?.try_for_each(|page| self.logs.visit_page(page)),
            Table::PaymentRecords => decode_records(bytes)
                .map(|records| records.for_each(|record| self.logs.visit_record(&record))),
            _ => panic!("{table:?} is no extension table"),
        }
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
        let duplicate = find_duplicate(self.sequence_keys);
        ensure_consistent!(duplicate.is_none(), "two temporary sequences have wallet and name {duplicate:?}");
        let duplicate = self.log_owners.find_duplicate();
        ensure_consistent!(duplicate.is_none(), "two payment logs have wallet {duplicate:?}");
        self.logs.check_chains()?;
        self.terms_owners.sort_unstable();
        ensure_invariant!(
            14,
            self.terms_owners == self.holds_with_terms,
            "the terms records do not name each hold with has_terms once"
        );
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
