//! Arguments that the `genesis`, `cluster` and `bench` commands share.

use std::path::PathBuf;

use mesa_testnet::{
    ChainParameters, DEFAULT_MARKET_COUNT, InitialState, JsonLinesReader, StateLayout, TestNetwork,
    parse_tuning,
};

const DEFAULT_WALLET_COUNT: u32 = 100_000;
/// The reference load has 20 million accounts for 3 million wallets.
const REFERENCE_ACCOUNTS: u64 = 20;
const REFERENCE_WALLETS: u64 = 3;

/// Selects a benchmark state.
#[derive(clap::Args, Default, PartialEq)]
pub struct StateArguments {
    /// Wallets in the state of a built-in workload [default: 3 per 20 accounts].
    #[arg(long, value_name = "COUNT")]
    pub wallets: Option<u32>,
    /// Accounts in the state of a built-in workload [default: 20 per 3 wallets].
    #[arg(long, value_name = "COUNT")]
    pub accounts: Option<u64>,
    /// Markets in the state of a built-in workload [default: 12; in `mesa bench`, 1000 for many-markets and national].
    #[arg(long, value_name = "COUNT", value_parser = clap::value_parser!(u32).range(2..=1023))]
    pub markets: Option<u32>,
    /// A trace, whose header fixes the state.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["wallets", "accounts", "markets"])]
    pub trace: Option<PathBuf>,
}

impl StateArguments {
    /// Returns the layout that `--wallets`, `--accounts` and `--markets` select.
    pub fn build_layout(&self, default_market_count: u32) -> anyhow::Result<StateLayout> {
        let derive_wallet_count = |account_count: u64| {
            u32::try_from(account_count.saturating_mul(REFERENCE_WALLETS) / REFERENCE_ACCOUNTS)
                .unwrap_or(u32::MAX)
        };
        let wallet_count =
            self.wallets.or(self.accounts.map(derive_wallet_count)).unwrap_or(DEFAULT_WALLET_COUNT);
        let account_count =
            self.accounts.unwrap_or(u64::from(wallet_count) * REFERENCE_ACCOUNTS / REFERENCE_WALLETS);
        StateLayout::new_with_markets(
            wallet_count,
            account_count,
            self.markets.unwrap_or(default_market_count),
        )
    }

    /// Returns the selected state, or the demo state if no argument is given.
    pub fn build_state(&self) -> anyhow::Result<InitialState> {
        Ok(match &self.trace {
            Some(path) => InitialState::Trace(JsonLinesReader::open(path, StateLayout::check_values)?.0),
            None if *self == Self::default() => InitialState::Demo,
            None => InitialState::Workload(self.build_layout(DEFAULT_MARKET_COUNT)?),
        })
    }
}

/// Overrides the defaults of a new network.
#[derive(clap::Args, Default, PartialEq)]
pub struct OverrideArguments {
    /// Sets a chain parameter: name, scheme, slot_duration_ms, window_timeout_ms, epoch_length_windows,
    /// max_block_bytes, min_fee or block_cost_limit. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    pub chain: Vec<String>,
    /// Sets a key of the [tuning] table in every validator's configuration. May be repeated.
    #[arg(long, value_name = "KEY=VALUE")]
    pub tuning: Vec<String>,
}

impl OverrideArguments {
    /// Describes `validator_count` validators on this machine, with the overrides applied.
    pub fn build_network(&self, validator_count: usize) -> anyhow::Result<TestNetwork> {
        Ok(TestNetwork {
            parameters: ChainParameters::parse(&self.chain)?,
            tuning: parse_tuning(&self.tuning)?,
            ..TestNetwork::new_local(validator_count)
        })
    }
}
