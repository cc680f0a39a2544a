//! Assigns wallets to load machines.

use std::str::FromStr;

use mesa_types::WalletId;

/// The part of a workload that one load machine sends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct Shard {
    /// From 0 to `count - 1`.
    pub index: usize,
    /// The number of load machines.
    pub count: usize,
}

impl Shard {
    /// The whole workload.
    pub const WHOLE: Self = Self { index: 0, count: 1 };

    /// Whether this shard sends the transactions of `wallet`.
    pub fn contains(&self, wallet: WalletId) -> bool {
        wallet.to_index() % self.count == self.index
    }
}

impl FromStr for Shard {
    type Err = String;

    fn from_str(text: &str) -> Result<Self, String> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        (text.split_once('/').and_then(parse).filter(|shard| shard.index < shard.count))
            .ok_or_else(|| format!("shard is {text:?}, expected I/N with I from 0 to N - 1"))
    }
}
