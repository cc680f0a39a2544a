//! The shape of a benchmark state. Every id follows from the header of a trace by arithmetic, so a load
//! generator needs no table of accounts.

use anyhow::ensure;
use mesa_types::{AccountId, AssetId, WalletId};
use serde::{Deserialize, Serialize};

/// The trace format version.
pub const TRACE_VERSION: u32 = 1;
/// The markets of a built-in workload, unless it needs more.
pub const DEFAULT_MARKET_COUNT: u32 = 12;
const MAX_ASSET_COUNT: u32 = 1024;
const MAX_ACCOUNT_COUNT: u64 = 1 << 31;
/// More wallets start with a tenth of the balance, because the supply of an asset must fit in a `u64`.
const MAX_FULLY_FUNDED_WALLET_COUNT: u32 = 179_000_000;

/// The header of a trace, which fixes the genesis state. `docs/benchmarking.md` defines the fields.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs, reason = "docs/benchmarking.md defines each field under the same name")]
pub struct StateLayout {
    pub trace_version: u32,
    pub wallet_count: u32,
    pub account_count: u64,
    pub asset_count: u32,
    pub market_count: u32,
    pub market_maker_count: u32,
    pub initial_balance: u64,
    pub market_maker_balance: u64,
}

impl StateLayout {
    /// Builds the layout of the built-in workloads: 13 assets, 12 markets and up to 40 market makers.
    pub fn new(wallet_count: u32, account_count: u64) -> anyhow::Result<Self> {
        Self::new_with_markets(wallet_count, account_count, DEFAULT_MARKET_COUNT)
    }

    /// Like [`Self::new`], with `market_count` markets and a base asset for each.
    pub fn new_with_markets(
        wallet_count: u32,
        account_count: u64,
        market_count: u32,
    ) -> anyhow::Result<Self> {
        let layout = Self {
            trace_version: TRACE_VERSION,
            wallet_count,
            account_count,
            asset_count: market_count.saturating_add(1),
            market_count,
            market_maker_count: (wallet_count / 2).min(40),
            initial_balance: match wallet_count {
                ..=MAX_FULLY_FUNDED_WALLET_COUNT => 100_000_000_000,
                _ => 10_000_000_000,
            },
            // Each market holds a deposit of asset 0, whose supply must fit in a `u64`.
            market_maker_balance: match market_count {
                ..=DEFAULT_MARKET_COUNT => 1_000_000_000_000_000,
                _ => 10_000_000_000_000,
            },
        };
        layout.check_values()?;
        Ok(layout)
    }

    /// Checks that the layout describes a valid state. The other methods assume it.
    pub fn check_values(&self) -> anyhow::Result<()> {
        let check_range = |field: &str, actual: u64, minimum: u64, maximum: u64| {
            ensure!(
                (minimum..=maximum).contains(&actual),
                "{field} is {actual}, expected {minimum} to {maximum}"
            );
            Ok(())
        };
        let (wallet_count, asset_count) = (u64::from(self.wallet_count), u64::from(self.asset_count));
        let version = self.trace_version;
        ensure!(version == TRACE_VERSION, "trace_version is {version}, expected {TRACE_VERSION}");
        check_range("wallet_count", wallet_count, 1, MAX_ACCOUNT_COUNT / 2)?;
        check_range("asset_count", asset_count, 2, MAX_ASSET_COUNT.into())?;
        check_range("market_count", self.market_count.into(), 0, asset_count - 1)?;
        check_range("market_maker_count", self.market_maker_count.into(), 0, wallet_count)?;
        check_range("account_count", self.account_count, 2 * wallet_count, asset_count * wallet_count)?;
        let total_count = self.count_accounts_before(self.wallet_count);
        check_range("account_count including market makers' accounts", total_count, 2, MAX_ACCOUNT_COUNT)?;
        let maker_count = u128::from(self.market_maker_count);
        let supply = (u128::from(wallet_count) - maker_count) * u128::from(self.initial_balance)
            + maker_count * u128::from(1 + self.market_count) * u128::from(self.market_maker_balance);
        ensure!(
            supply <= u64::MAX.into(),
            "initial_balance and market_maker_balance give asset 0 a supply of {supply}, expected at most {}",
            u64::MAX
        );
        Ok(())
    }

    /// Whether `wallet` is a market maker.
    pub fn is_market_maker(&self, wallet: WalletId) -> bool {
        wallet.0 < self.market_maker_count
    }

    /// Counts the accounts of the wallets `0..wallet_index`, which is the id of that wallet's first account.
    pub fn count_accounts_before(&self, wallet_index: u32) -> u64 {
        let (wallet_index, wallet_count) = (u64::from(wallet_index), u64::from(self.wallet_count));
        let maker_count = wallet_index.min(self.market_maker_count.into());
        let extra_count = wallet_index.min(self.account_count % wallet_count).saturating_sub(maker_count);
        maker_count * u64::from(self.asset_count)
            + (wallet_index - maker_count) * (self.account_count / wallet_count)
            + extra_count
    }

    /// Counts the accounts of `wallet`.
    pub fn count_accounts(&self, wallet: WalletId) -> u32 {
        (self.count_accounts_before(wallet.0 + 1) - self.count_accounts_before(wallet.0)) as u32
    }

    /// Returns the asset of the account at `position` among the accounts of `wallet`.
    pub fn get_asset(&self, wallet: WalletId, position: u32) -> AssetId {
        if position == 0 || self.is_market_maker(wallet) {
            return AssetId(position);
        }
        AssetId(1 + (wallet.0 + position - 1) % (self.asset_count - 1))
    }

    /// Returns the account of `wallet` in asset 0.
    pub fn get_fee_account(&self, wallet: WalletId) -> AccountId {
        AccountId(self.count_accounts_before(wallet.0) as u32)
    }

    /// Returns the account of `wallet` in `asset`, if the wallet, the asset and the account exist.
    pub fn find_account(&self, wallet: WalletId, asset: AssetId) -> Option<AccountId> {
        if wallet.0 >= self.wallet_count || asset.0 >= self.asset_count {
            return None;
        }
        let position = if asset == AssetId::FEE || self.is_market_maker(wallet) {
            asset.0
        } else {
            let modulus = self.asset_count - 1;
            1 + (asset.0 - 1 + modulus - wallet.0 % modulus) % modulus
        };
        (position < self.count_accounts(wallet)).then(|| AccountId(self.get_fee_account(wallet).0 + position))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_supply_fits_with_any_wallet_count_and_market_count() {
        for wallet_count in [MAX_FULLY_FUNDED_WALLET_COUNT, 200_000_000, 1_000_000_000] {
            for market_count in [DEFAULT_MARKET_COUNT, MAX_ASSET_COUNT - 1] {
                let layout =
                    StateLayout::new_with_markets(wallet_count, 2 * u64::from(wallet_count), market_count);
                assert!(layout.is_ok(), "{layout:?}");
            }
        }
    }

    #[test]
    fn account_ids_match_an_enumeration_of_the_documented_rule() {
        for account_count in [200, 203, 667, 1299, 1300] {
            let layout = StateLayout::new(100, account_count).unwrap();
            let mut next_id = 0;
            for wallet in 0..100 {
                let count = account_count / 100 + u64::from(u64::from(wallet) < account_count % 100);
                let assets: Vec<u32> = if wallet < 40 {
                    (0..13).collect()
                } else {
                    std::iter::once(0).chain((0..count as u32 - 1).map(|j| 1 + (wallet + j) % 12)).collect()
                };
                for asset in 0..14 {
                    let position = assets.iter().position(|owned| *owned == asset);
                    let expected = position.map(|position| AccountId(next_id + position as u32));
                    assert_eq!(layout.find_account(WalletId(wallet), AssetId(asset)), expected);
                    if let Some(position) = position {
                        assert_eq!(layout.get_asset(WalletId(wallet), position as u32), AssetId(asset));
                    }
                }
                next_id += assets.len() as u32;
            }
            assert_eq!(layout.count_accounts_before(100), u64::from(next_id));
        }
    }

    #[test]
    fn out_of_range_fields_are_refused_with_their_limits() {
        let error = StateLayout::new(100, 199).unwrap_err();
        assert_eq!(error.to_string(), "account_count is 199, expected 200 to 1300");
        let layout = StateLayout { initial_balance: u64::MAX, ..StateLayout::new(100, 200).unwrap() };
        assert!(layout.check_values().unwrap_err().to_string().contains("supply"));
    }
}
