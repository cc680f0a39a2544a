//! Wallet addresses: a wallet id with its chain and a checksum (`docs/addresses.md`). Methods take only ids.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32, Hrp};
use mesa_types::predecessor::InheritedWallets;
use mesa_types::{ChainId, WalletId};

const HUMAN_READABLE_PART: Hrp = Hrp::parse_unchecked("mesa");
/// The human-readable part and Bech32's separator.
const TEXT_PREFIX: &str = "mesa1";
const TEXT_LENGTH: usize = 27;
const FORMAT_VERSION: u8 = 0;
const CHAIN_PREFIX_BYTES: usize = 5;

/// Why a text names no wallet of a chain.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message describes its variant")]
pub enum AddressError {
    #[error("wallet is {0:?}, expected a wallet id such as 42 or an address that starts with {TEXT_PREFIX}")]
    Prefix(String),
    #[error("address {0:?} has {count} characters, expected {TEXT_LENGTH}", count = .0.chars().count())]
    Length(String),
    #[error("address {0:?} is mistyped: its checksum does not match")]
    Checksum(String),
    #[error("address {text:?} has version {version}, expected {FORMAT_VERSION}")]
    Version { text: String, version: u8 },
    #[error("address {address} belongs to another chain, whose id starts with {}, expected chain {chain_id}", hex::encode(address.chain_prefix))]
    Chain { address: WalletAddress, chain_id: ChainId },
    #[error(
        "wallet id {0} may have been someone else's before this chain was restored; use the wallet's address"
    )]
    ReusedId(WalletId),
}

/// The address of a wallet on one chain.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WalletAddress {
    chain_prefix: [u8; CHAIN_PREFIX_BYTES],
    wallet: WalletId,
}

impl WalletAddress {
    /// Returns the address of `wallet`, which need not exist.
    pub fn new(chain_id: &ChainId, wallet: WalletId) -> Self {
        Self { chain_prefix: *chain_id.0.first_chunk().expect("a chain id has 32 bytes"), wallet }
    }

    /// Returns the wallet's id, unless the address belongs to another chain.
    pub fn resolve_wallet(self, chain_id: &ChainId) -> Result<WalletId, AddressError> {
        if self != Self::new(chain_id, self.wallet) {
            return Err(AddressError::Chain { address: self, chain_id: *chain_id });
        }
        Ok(self.wallet)
    }
}

impl fmt::Display for WalletAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let payload = [&[FORMAT_VERSION][..], &self.chain_prefix, &self.wallet.0.to_be_bytes()].concat();
        formatter.pad(&bech32::encode::<Bech32>(HUMAN_READABLE_PART, &payload).expect("the payload is short"))
    }
}

impl FromStr for WalletAddress {
    type Err = AddressError;

    /// Ignores letter case and surrounding whitespace.
    fn from_str(text: &str) -> Result<Self, AddressError> {
        let lowercase = text.trim().to_ascii_lowercase();
        if !lowercase.starts_with(TEXT_PREFIX) {
            return Err(AddressError::Prefix(text.into()));
        }
        // Bech32 alone can miss an inserted or deleted character.
        if lowercase.chars().count() != TEXT_LENGTH {
            return Err(AddressError::Length(lowercase));
        }
        let checked = CheckedHrpstring::new::<Bech32>(&lowercase).ok();
        let Some(checked) = checked.filter(|checked| checked.hrp() == HUMAN_READABLE_PART) else {
            return Err(AddressError::Checksum(lowercase));
        };
        let payload: Vec<_> = checked.byte_iter().collect();
        let (version, fields) = (payload[0], &payload[1..]);
        if version != FORMAT_VERSION {
            return Err(AddressError::Version { text: lowercase, version });
        }
        let (chain_prefix, wallet) =
            fields.first_chunk().zip(fields.last_chunk()).expect("the length is fixed");
        Ok(Self { chain_prefix: *chain_prefix, wallet: WalletId(u32::from_be_bytes(*wallet)) })
    }
}

impl serde::Serialize for WalletAddress {
    fn serialize<S: serde::Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_str(self)
    }
}

/// A wallet as a user writes it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WalletName {
    /// A decimal id, which is valid on every chain and has no checksum.
    Id(WalletId),
    /// An address.
    Address(WalletAddress),
}

impl WalletName {
    /// Returns the wallet's id, unless this is an address of another chain.
    pub fn resolve_wallet(self, chain_id: &ChainId) -> Result<WalletId, AddressError> {
        match self {
            Self::Id(wallet) => Ok(wallet),
            Self::Address(address) => address.resolve_wallet(chain_id),
        }
    }
}

impl FromStr for WalletName {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        text.trim().parse().map(Self::Id).or_else(|_| text.parse().map(Self::Address))
    }
}

/// Returns the chain from which `genesis` was restored.
pub fn parse_predecessor(genesis: &mesa_types::Genesis) -> Option<ChainId> {
    genesis.get_predecessor_tip().map(|tip| tip.chain_id)
}

/// The wallets that a restored chain took over from its predecessors, whose addresses stay valid.
///
/// The genesis lists each predecessor's chain prefix and its wallet count at the restore. A higher id was opened
/// in a block that the restore lost, and may now be someone else's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct InheritedAddresses(Vec<InheritedWallets>);

impl InheritedAddresses {
    /// Reads the list in `genesis`.
    pub fn from_genesis(genesis: &mesa_types::Genesis) -> Self {
        Self(genesis.list_inherited_wallets())
    }

    /// Adds the first `wallet_count` wallets of `chain_id` to the list.
    pub fn with_chain(mut self, chain_id: ChainId, wallet_count: u32) -> Self {
        self.0.push(InheritedWallets { chain_prefix: chain_id.into(), wallet_count });
        self
    }

    /// Like [`WalletName::resolve_wallet`], and also accepts an inherited address. It refuses a plain id that a restore may have given to another wallet.
    pub fn resolve_wallet(&self, chain_id: &ChainId, name: WalletName) -> Result<WalletId, AddressError> {
        match name {
            WalletName::Address(WalletAddress { chain_prefix, wallet })
                if self
                    .0
                    .iter()
                    .any(|chain| chain.chain_prefix.0 == chain_prefix && wallet.0 < chain.wallet_count) =>
            {
                Ok(wallet)
            }
            WalletName::Id(wallet) if self.0.iter().any(|chain| wallet.0 >= chain.wallet_count) => {
                Err(AddressError::ReusedId(wallet))
            }
            _ => name.resolve_wallet(chain_id),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn two_restores_keep_only_the_addresses_of_archived_wallets() {
        let chains = [1, 2, 3, 4].map(|byte| ChainId([byte; 32]));
        let inherited = InheritedAddresses::default().with_chain(chains[0], 5).with_chain(chains[1], 8);
        let count_accepted = |chain_id| {
            let names = (0..10).map(|id| WalletName::Address(WalletAddress::new(&chain_id, WalletId(id))));
            names.flat_map(|address| inherited.resolve_wallet(&chains[2], address)).count()
        };
        assert_eq!(chains.map(count_accepted), [5, 8, 10, 0]);
        let resolve_id = |id| inherited.resolve_wallet(&chains[2], WalletName::Id(WalletId(id)));
        assert_eq!([4, 5].map(resolve_id), [Ok(WalletId(4)), Err(AddressError::ReusedId(WalletId(5)))]);
    }

    #[test]
    fn published_vectors_hold() {
        let vectors: serde_json::Value =
            serde_json::from_str(include_str!("../../../docs/address-vectors.json")).unwrap();
        let cases = ["addresses", "accepted", "refused"].map(|key| vectors[key].as_array().unwrap());
        for case in cases.into_iter().flatten() {
            let chain_id: ChainId = case["chain_id"].as_str().unwrap().parse().unwrap();
            let text = case["text"].as_str().unwrap();
            let result = text.parse().and_then(|name: WalletName| name.resolve_wallet(&chain_id));
            match case["error"].as_str() {
                Some(cause) => assert!(result.unwrap_err().to_string().contains(cause), "{case}"),
                None => assert_eq!(case["wallet"], result.unwrap().0),
            }
            if cases[0].contains(case) {
                let wallet = WalletId(case["wallet"].as_u64().unwrap() as u32);
                assert_eq!(WalletAddress::new(&chain_id, wallet).to_string(), text);
            }
        }
    }

    #[test]
    fn every_single_typo_is_refused() {
        let address = WalletAddress::new(&ChainId([7; 32]), WalletId(203)).to_string();
        for index in 0..address.len() {
            let (before, after) = address.split_at(index);
            let mut typos = vec![format!("{before}{}", &after[1..])];
            for character in ('0'..='9').chain('a'..='z').chain(['é']) {
                typos.extend([
                    format!("{before}{character}{after}"),
                    format!("{before}{character}{}", &after[1..]),
                ]);
            }
            typos.extend(
                after.get(..2).map(|pair| format!("{before}{}{}{}", &pair[1..], &pair[..1], &after[2..])),
            );
            for typo in typos.into_iter().filter(|typo| *typo != address) {
                assert!(typo.parse::<WalletName>().is_err(), "{typo}");
            }
        }
    }
}
