//! Builds the tables of a genesis state.

use anyhow::ensure;
use mesa_crypto::SigningKey;
use mesa_types::state::{Account, Asset, Global, Market, MarketTables, Seat, StateTables, Wallet};
use mesa_types::{AccountId, AssetId, Hash, PublicKey, WalletId};
use rayon::prelude::*;

use crate::StateLayout;

/// The wallets of the demo state, by id.
pub const DEMO_WALLET_NAMES: [&str; 4] = ["operator", "alice", "bob", "carol"];
/// The symbol, the decimals and each wallet's balance in minor units.
const DEMO_ASSETS: [(&str, u8, u64); 3] =
    [("USD", 2, 100_000_000), ("EUR", 2, 100_000_000), ("ACME", 0, 10_000)];
const OPERATOR: WalletId = WalletId(0);

/// The ledger's state at the genesis of a test network. Wallet 0 is the operator and issues every asset.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum InitialState {
    /// [`DEMO_WALLET_NAMES`], each with 1,000,000 USD, 1,000,000 EUR and 10,000 ACME, and the market ACME/USD.
    /// The account of wallet `w` in asset `a` has id `3 * w + a`. The minimum fee is 1.
    Demo,
    /// The state of a built-in workload. The minimum fee is 1.
    Workload(StateLayout),
    /// The state of a trace. The minimum fee is 0.
    Trace(StateLayout),
}

impl InitialState {
    /// Returns the minimum fee unless the chain's parameters override it.
    pub fn get_default_min_fee(&self) -> u64 {
        u64::from(!matches!(self, Self::Trace(_)))
    }

    /// Builds the tables on all cores. `seed` determines the demo wallets' keys.
    pub fn build_tables(&self, seed: &str, min_fee: u64, block_cost_limit: u64) -> StateTables {
        let global = build_global(min_fee, block_cost_limit);
        match self {
            Self::Demo => build_demo_tables(global, seed),
            Self::Workload(layout) | Self::Trace(layout) => build_benchmark_tables(global, layout),
        }
    }
}

/// Derives the key of a benchmark wallet. Anyone can do so, so the key protects nothing.
pub fn derive_wallet_key(wallet: WalletId) -> SigningKey {
    derive_key("benchmark-wallet", "", wallet.0)
}

pub(crate) fn derive_demo_key(seed: &str, wallet: WalletId) -> SigningKey {
    derive_key("demo-wallet", seed, wallet.0)
}

pub(crate) fn derive_key(purpose: &str, seed: &str, index: u32) -> SigningKey {
    SigningKey::from_seed(
        Hash::digest(&[b"mesa-", purpose.as_bytes(), &index.to_le_bytes(), seed.as_bytes()]).0,
    )
}

pub(crate) fn build_global(min_fee: u64, block_cost_limit: u64) -> Global {
    Global { operator: OPERATOR, treasury: AccountId(0), min_fee, block_cost_limit }
}

pub(crate) fn build_asset(symbol: &str, decimals: u8, supply: u64) -> anyhow::Result<Asset> {
    let is_valid_byte = |byte: u8| byte.is_ascii_uppercase() || byte.is_ascii_digit();
    ensure!(
        (1..=16).contains(&symbol.len()) && symbol.bytes().all(is_valid_byte),
        "symbol is {symbol:?}, expected 1 to 16 characters of A-Z and 0-9"
    );
    ensure!(decimals <= 18, "decimals is {decimals}, expected at most 18");
    let mut asset = Asset { issuer: OPERATOR, decimals, supply, ..Asset::default() };
    asset.symbol[..symbol.len()].copy_from_slice(symbol.as_bytes());
    Ok(asset)
}

/// Appends a wallet with one account per item of `balances`.
pub(crate) fn append_wallet(
    tables: &mut StateTables,
    key: PublicKey,
    balances: impl IntoIterator<Item = (AssetId, u64)>,
) {
    let wallet = WalletId(tables.wallets.len() as u32);
    let mut last_account = AccountId::NONE;
    for (asset, balance) in balances {
        tables.accounts.push(Account::new(wallet, asset, balance, last_account));
        tables.assets[asset.to_index()].supply += balance;
        last_account = AccountId(tables.accounts.len() as u32 - 1);
    }
    tables.wallets.push(Wallet { key, last_account, ..Wallet::default() });
}

fn build_market(base_asset: AssetId, seats: Vec<Seat>) -> MarketTables {
    let market =
        Market { base_asset, quote_asset: AssetId::FEE, tick_size: 1, lot_size: 1, ..Market::default() };
    MarketTables { market, seats, orders: Vec::new() }
}

fn build_demo_tables(global: Global, seed: &str) -> StateTables {
    let assets = DEMO_ASSETS
        .map(|(symbol, decimals, _)| build_asset(symbol, decimals, 0).expect("the asset is valid"));
    let markets = vec![build_market(AssetId(2), Vec::new())];
    let mut tables = StateTables { global, assets: assets.into(), markets, ..StateTables::default() };
    for wallet in (0..DEMO_WALLET_NAMES.len() as u32).map(WalletId) {
        let balances = (0..).map(AssetId).zip(DEMO_ASSETS.map(|(_, _, balance)| balance));
        append_wallet(&mut tables, derive_demo_key(seed, wallet).get_public_key(), balances);
    }
    tables
}

fn build_benchmark_tables(global: Global, layout: &StateLayout) -> StateTables {
    let mut tables = build_small_tables(global, layout);
    tables.wallets = vec![Wallet::default(); layout.wallet_count as usize];
    tables.accounts = vec![Account::default(); layout.count_accounts_before(layout.wallet_count) as usize];
    fill_wallets(layout, 0, &mut tables.wallets);
    fill_accounts(layout, 0, &mut tables.accounts);
    tables
}

/// Derives the wallets from `first_id` on, on all cores.
pub(crate) fn fill_wallets(layout: &StateLayout, first_id: u32, wallets: &mut [Wallet]) {
    wallets.par_iter_mut().enumerate().with_min_len(64).for_each(|(index, record)| {
        let wallet = WalletId(first_id + index as u32);
        let last_account = AccountId(layout.count_accounts_before(wallet.0 + 1) as u32 - 1);
        *record =
            Wallet { key: derive_wallet_key(wallet).get_public_key(), last_account, ..Wallet::default() };
    });
}

fn iter_accounts(layout: &StateLayout, wallet: WalletId) -> impl Iterator<Item = Account> {
    let balance =
        if layout.is_market_maker(wallet) { layout.market_maker_balance } else { layout.initial_balance };
    let first_id = layout.get_fee_account(wallet).0;
    (0..layout.count_accounts(wallet)).map(move |position| {
        let previous_account =
            if position == 0 { AccountId::NONE } else { AccountId(first_id + position - 1) };
        Account::new(wallet, layout.get_asset(wallet, position), balance, previous_account)
    })
}

/// Derives the accounts from `first_id` on.
pub(crate) fn fill_accounts(layout: &StateLayout, first_id: u32, accounts: &mut [Account]) {
    let mut owners = 0..layout.wallet_count;
    while owners.len() > 1 {
        let middle = owners.start.midpoint(owners.end);
        *if layout.count_accounts_before(middle) <= first_id.into() {
            &mut owners.start
        } else {
            &mut owners.end
        } = middle;
    }
    let records =
        (owners.start..layout.wallet_count).flat_map(|wallet| iter_accounts(layout, WalletId(wallet)));
    let skipped_count = first_id - layout.get_fee_account(WalletId(owners.start)).0;
    accounts
        .iter_mut()
        .zip(records.skip(skipped_count as usize))
        .for_each(|(target, record)| *target = record);
}

/// Builds the tables of `layout` other than the wallets and the accounts.
pub(crate) fn build_small_tables(global: Global, layout: &StateLayout) -> StateTables {
    let mut tables = StateTables { global, ..StateTables::default() };
    tables.assets.push(build_asset("USD", 2, 0).expect("the asset is valid"));
    for index in 1..layout.asset_count {
        tables.assets.push(build_asset(&format!("ASSET{index}"), 0, 0).expect("the asset is valid"));
    }
    let add_balances = |mut sums: Vec<u64>, wallet| {
        iter_accounts(layout, WalletId(wallet))
            .for_each(|account| sums[account.asset.to_index()] += account.balance);
        sums
    };
    let partial_sums =
        (0..layout.wallet_count).into_par_iter().fold(|| vec![0; layout.asset_count as usize], add_balances);
    for sums in partial_sums.collect::<Vec<_>>() {
        tables.assets.iter_mut().zip(sums).for_each(|(asset, sum)| asset.supply += sum);
    }
    let deposit = layout.market_maker_balance;
    for base_asset in (1..=layout.market_count).map(AssetId) {
        let seats = (0..layout.market_maker_count).map(|index| Seat {
            wallet: WalletId(index),
            base_free: deposit,
            quote_free: deposit,
            ..Seat::default()
        });
        tables.markets.push(build_market(base_asset, seats.collect()));
        for asset in [base_asset, AssetId::FEE] {
            tables.assets[asset.to_index()].supply += deposit * u64::from(layout.market_maker_count);
        }
    }
    tables
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn benchmark_tables_match_the_layout_and_conserve_each_asset() {
        let layout = StateLayout::new(200, 1333).unwrap();
        let tables = InitialState::Trace(layout).build_tables("", 0, 1);
        let mut totals = [0; 13];
        for (id, account) in (0..).map(AccountId).zip(&tables.accounts) {
            assert_eq!(layout.find_account(account.wallet, account.asset), Some(id));
            totals[account.asset.to_index()] += account.balance;
        }
        for MarketTables { market, seats, .. } in &tables.markets {
            assert_eq!(seats.len(), 40);
            totals[market.base_asset.to_index()] += seats.iter().map(|seat| seat.base_free).sum::<u64>();
            totals[0] += seats.iter().map(|seat| seat.quote_free).sum::<u64>();
        }
        assert_eq!(tables.assets.iter().map(|asset| asset.supply).collect::<Vec<_>>(), totals);
        for first_id in [1, 13, 519, 520, 1000] {
            let mut accounts = [Account::default(); 30];
            fill_accounts(&layout, first_id, &mut accounts);
            assert_eq!(accounts, tables.accounts[first_id as usize..][..30]);
        }
        assert_eq!(tables.wallets[199].key, derive_wallet_key(WalletId(199)).get_public_key());
    }
}
