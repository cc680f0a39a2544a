//! The part of a successor chain's genesis that names the chain which it continues (`docs/recovery.md`).

use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

use crate::encoding::define_bytes;
use crate::{BlockId, ChainId, Hash, PublicKey, Slot, ValidatorSet};

define_bytes!(
    /// The first bytes of a chain id, which a wallet address contains.
    ChainPrefix, 5
);

impl From<ChainId> for ChainPrefix {
    fn from(chain_id: ChainId) -> Self {
        Self(*chain_id.0.first_chunk().expect("a chain id has 32 bytes"))
    }
}

/// The chain that a successor continues, and its last block.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Predecessor {
    /// The predecessor's chain id.
    pub chain_id: ChainId,
    /// The height of its last block.
    pub height: u64,
    /// That block's slot.
    pub slot: Slot,
    /// That block's id.
    pub block_id: BlockId,
    /// That block's result hash, which covers every earlier block and receipt.
    pub result_hash: Hash,
    /// That block's time in Unix milliseconds, or 0 if no chain has had a block.
    pub block_time_ms: u64,
    /// The wallets of every earlier chain, oldest chain first.
    pub inherited_wallets: Vec<InheritedWallets>,
    /// The stake that must retire earlier chains before the successor starts.
    pub retirement_quorums: Vec<RetirementQuorum>,
    /// The keys of which the operators have declared every copy destroyed. They count as retired.
    pub destroyed_keys: Vec<PublicKey>,
}

impl Predecessor {
    /// Whether `chain_id` is the predecessor, or a successor of it that this one supersedes.
    pub fn retires_chain(&self, chain_id: ChainId) -> bool {
        self.retirement_quorums.iter().any(|quorum| quorum.chain_id == chain_id)
    }
}

/// The wallets that a chain had when it ended. Their addresses stay valid on its successors.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct InheritedWallets {
    /// The start of that chain's id.
    pub chain_prefix: ChainPrefix,
    /// The number of its wallets.
    pub wallet_count: u32,
}

/// A validator set that could still finalize blocks of an earlier chain, and the stake of it that must retire.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct RetirementQuorum {
    /// The predecessor, or a superseded successor of it.
    pub chain_id: ChainId,
    /// The least stake of `members` that must sign a retirement or be destroyed.
    pub required_stake: u64,
    /// The set's members that have stake.
    pub members: Vec<StakedKey>,
}

/// A member of a [`RetirementQuorum`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize, schemars::JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct StakedKey {
    /// The member's voting weight.
    pub stake: u64,
    /// Its validator key.
    pub key: PublicKey,
}

impl StakedKey {
    /// Lists the members of `set` that have stake.
    pub fn list_members(set: &ValidatorSet) -> Vec<Self> {
        let members = set.members.iter().filter(|member| member.info.stake > 0);
        members.map(|member| Self { stake: member.info.stake, key: member.info.key }).collect()
    }

    /// Sums the stakes of `members`, without overflow.
    pub fn sum_stakes<'a>(members: impl IntoIterator<Item = &'a Self>) -> u64 {
        members.into_iter().fold(0, |sum, member| sum.saturating_add(member.stake))
    }
}

/// What both genesis versions state about the predecessor.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct PredecessorTip {
    /// The predecessor's chain id.
    pub chain_id: ChainId,
    /// The height of its last block.
    pub height: u64,
    /// That block's result hash.
    pub result_hash: Hash,
}

/// Reads the `name` of a version 1 genesis. That of a restored chain has the form
/// `NAME, with the addresses of PREFIX:COUNT ..., after height H of chain ID with result HASH under rules version N`.
pub(crate) mod version_1_name {
    use super::{InheritedWallets, PredecessorTip};

    pub(crate) fn parse_rules_version(name: &str) -> Option<u8> {
        name.rsplit_once(" under rules version ")?.1.parse().ok()
    }

    pub(crate) fn parse_tip(name: &str) -> Option<PredecessorTip> {
        let (before, after) = name.rsplit_once(" of chain ")?;
        let (chain_id, after) = after.split_once(" with result ")?;
        Some(PredecessorTip {
            chain_id: chain_id.parse().ok()?,
            height: before.rsplit_once(" after height ")?.1.parse().ok()?,
            result_hash: after.split(' ').next()?.parse().ok()?,
        })
    }

    pub(crate) fn parse_inherited_wallets(name: &str) -> Option<Vec<InheritedWallets>> {
        let parse_entry = |entry: &str| {
            let (prefix, count) = entry.split_once(':')?;
            Some(InheritedWallets { chain_prefix: prefix.parse().ok()?, wallet_count: count.parse().ok()? })
        };
        name.rsplit_once(", with the addresses of ")?
            .1
            .split_once(',')?
            .0
            .split(' ')
            .map(parse_entry)
            .collect()
    }
}
