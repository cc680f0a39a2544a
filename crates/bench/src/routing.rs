//! Assigns wallets to load machines and to validators.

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
        select_index(wallet, Purpose::Shard, self.count) == self.index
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

/// Makes the selections for one wallet independent of each other.
#[derive(Clone, Copy)]
pub(crate) enum Purpose {
    Shard,
    Home,
    Failover,
}

/// Maps `wallet` to an index below `count`, uniformly and identically on every machine (SplitMix64).
pub(crate) fn select_index(wallet: WalletId, purpose: Purpose, count: usize) -> usize {
    let mut value = (u64::from(wallet.0) << 2 | purpose as u64).wrapping_add(0x9E37_79B9_7F4A_7C15);
    value = (value ^ (value >> 30)).wrapping_mul(0xBF58_476D_1CE4_E5B9);
    value = (value ^ (value >> 27)).wrapping_mul(0x94D0_49BB_1331_11EB);
    ((u128::from(value) * count as u128) >> 64) as usize
}
