//! Changes of a workload's rate over time, and the light clients beside it.

use std::ops::Range;
use std::str::FromStr;

use mesa_testnet::StateLayout;

/// The light wallets are this fraction of all.
const WALLETS_PER_LIGHT_WALLET: u32 = 16;
/// The last wallets have special roles.
const RESERVED_WALLET_COUNT: u32 = 4;

/// The rate from a time on.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct RateStep {
    start_us: u64,
    rate: u64,
}

impl FromStr for RateStep {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse_step = |(second, rate): (&str, &str)| {
            let start = std::time::Duration::try_from_secs_f64(second.parse().ok()?).ok()?;
            Some(Self { start_us: start.as_micros().try_into().ok()?, rate: rate.parse().ok()? })
        };
        (text.split_once(':').and_then(parse_step).filter(|step| step.rate > 0))
            .ok_or_else(|| format!("the step is {text:?}, expected SECOND:RATE with a rate of at least 1"))
    }
}

/// What changes a workload's constant rate.
#[derive(Clone, Debug, Default, PartialEq, clap::Args)]
pub struct LoadShape {
    /// Changes the rate at these times. Example for 30 s of overload: 10:400000,40:100000
    #[arg(long, value_name = "SECOND:RATE", value_delimiter = ',', conflicts_with = "trace")]
    pub rate_steps: Vec<RateStep>,
    /// Adds this many uniformly distributed payments a second, summed over all shards, from separate wallets and
    /// clients. The report lists them as light_clients.
    #[arg(long, value_name = "RATE", default_value_t = 0, conflicts_with = "trace")]
    pub light_rate: u64,
}

impl LoadShape {
    /// Returns the rate of the latest step that has started at `time_us`.
    pub(super) fn find_rate(&self, time_us: u64) -> Option<u64> {
        let steps = self.rate_steps.iter().filter(|step| step.start_us <= time_us);
        steps.max_by_key(|step| step.start_us).map(|step| step.rate)
    }

    /// Returns the highest of `first_rate` and the steps' rates.
    pub fn find_max_rate(&self, first_rate: u64) -> u64 {
        self.rate_steps.iter().map(|step| step.rate).fold(first_rate, u64::max)
    }

    /// Returns the wallets that send only the light clients' payments.
    pub fn list_light_wallets(&self, layout: &StateLayout) -> Range<u32> {
        let end = layout.wallet_count.saturating_sub(RESERVED_WALLET_COUNT);
        if self.light_rate == 0 { 0..0 } else { end - layout.wallet_count / WALLETS_PER_LIGHT_WALLET..end }
    }
}

impl std::fmt::Display for LoadShape {
    /// Writes a suffix for the workload's description.
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        for RateStep { start_us, rate } in &self.rate_steps {
            write!(formatter, ", {rate} tx/s from {} s", *start_us as f64 / 1e6)?;
        }
        if self.light_rate > 0 {
            write!(formatter, ", {} tx/s of light clients", self.light_rate)?;
        }
        Ok(())
    }
}
