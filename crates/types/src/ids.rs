//! Hashes and integer identifiers.

use crate::encoding::define_bytes;

define_bytes!(
    /// A BLAKE3 hash.
    Hash, 32
);
define_bytes!(
    /// The hash of a genesis. It keys every signed digest, so a signature is valid on one chain only.
    ChainId, 32
);
define_bytes!(
    /// The keyed hash of a block header.
    BlockId, 32
);
define_bytes!(
    /// The keyed hash of a transaction body. Signatures are not part of it.
    TransactionId, 32
);

impl Hash {
    /// Hashes the concatenation of `parts`.
    pub fn digest(parts: &[&[u8]]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }
}

impl ChainId {
    /// Computes `K(bytes)`: BLAKE3 keyed with this chain id.
    pub fn hash_keyed(&self, bytes: &[u8]) -> [u8; 32] {
        blake3::keyed_hash(&self.0, bytes).into()
    }
}

macro_rules! define_integer {
    ($(#[$attribute:meta])* $name:ident, $integer:ty) => {
        $(#[$attribute])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(borsh::BorshSerialize, borsh::BorshDeserialize, serde::Serialize, serde::Deserialize)]
        #[derive(bytemuck::Pod, bytemuck::Zeroable, schemars::JsonSchema)]
        #[repr(transparent)]
        pub struct $name(pub $integer);

        impl $name {
            /// Converts the value to a table index.
            pub const fn to_index(self) -> usize {
                self.0 as usize
            }
        }

        impl std::fmt::Display for $name {
            fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl std::str::FromStr for $name {
            type Err = std::num::ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    };
}

define_integer!(
    /// A position in the leader schedule. A slot has at most one certified block.
    Slot, u64
);
define_integer!(
    /// An index into the wallet table.
    WalletId, u32
);
define_integer!(
    /// An index into the account table.
    AccountId, u32
);
define_integer!(
    /// An index into the asset table.
    AssetId, u32
);
define_integer!(
    /// An index into the market table.
    MarketId, u32
);
define_integer!(
    /// An index into a validator set.
    ValidatorId, u16
);

impl Slot {
    /// The number of slots in a leader window.
    pub const PER_WINDOW: u64 = 4;
    /// The slot of the genesis block, which ends window 0.
    pub const GENESIS: Self = Self(Self::PER_WINDOW - 1);
}

impl AccountId {
    /// Ends a wallet's account list.
    pub const NONE: Self = Self(u32::MAX);
}

impl AssetId {
    /// The asset in which fees are paid.
    pub const FEE: Self = Self(0);
}
