//! Decides whether the last blocks, which no surviving confirmation covers, can conflict with a lost confirmed block.
//!
//! Such a block may have cancelled their payments, or opened other wallets with the same ids.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use mesa_consensus::EvidenceVerifier;
use mesa_types::predecessor::StakedKey;
use mesa_types::{BlockId, PublicKey, Slot, Transaction, ValidatorSet};
use mesa_validator::retirement::LogOwners;

use crate::index::{Index, has_entries};
use crate::scan::Source;

/// The operator's decision about last blocks that may be confirmed, or may conflict with a confirmed block.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnconfirmedBlocks {
    /// Their transactions apply, even those that a lost block has cancelled.
    Keep,
    /// Their transactions never apply, even those that a client saw confirmed.
    Drop,
    /// The blocks up to this height are kept, and the later ones are dropped.
    KeepThrough(u64),
}

impl std::str::FromStr for UnconfirmedBlocks {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "keep" => Ok(Self::Keep),
            "drop" => Ok(Self::Drop),
            _ => (text.strip_prefix("keep-through=").and_then(|height| height.parse().ok()))
                .map(Self::KeepThrough)
                .ok_or("expected keep, drop or keep-through=HEIGHT"),
        }
    }
}

/// A block of the linked chain.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Position {
    pub height: u64,
    pub slot: Slot,
    pub block_id: BlockId,
}

/// Returns the highest block of the linked chain that is a confirmed block, or an ancestor of one.
pub(crate) fn find_last_confirmed_block(index: &Index) -> Result<Position> {
    let mut last = Position { height: 0, slot: Slot::GENESIS, block_id: BlockId(index.chain_id.0) };
    index.visited.clear()?;
    for entry in index.certificates.iter_blocks_from(Slot(u64::MAX)) {
        let (slot, block_id, confirmation) = entry?;
        if slot <= last.slot {
            break;
        }
        for block_id in confirmation.into_iter().flat_map(|proof| [block_id, proof.vote.root_id]) {
            for ancestor in index.iter_ancestors(block_id) {
                let (block_id, header) = ancestor?;
                if header.slot <= last.slot || index.visited.contains(block_id)? {
                    break;
                }
                index.visited.insert(block_id, &())?;
                if index.is_on_chain(block_id)? {
                    last = Position { height: header.height, slot: header.slot, block_id };
                }
            }
        }
    }
    Ok(last)
}

/// For each of `sets`, lists the members whose logs exclude that a confirmed block conflicts with the linked chain, whose
/// highest certificate is of `certified_slot`. Returns `None` if they have too little stake.
///
/// A quorum voted for each confirmed block, and each voter logged a certificate of that block or of a descendant. So
/// final logs with over 1/3 of the stake of each set have such a certificate, if their sources are truthful.
/// A source may be an old copy of a disk whose validator voted later. Only step 3 on that validator excludes it, so the
/// logs of `omitted_keys` do not count, and the returned stake must retire.
pub(crate) fn find_log_owners(
    sources: &[Source],
    verifier: &EvidenceVerifier,
    sets: &[ValidatorSet],
    omitted_keys: &[PublicKey],
    confirmed_slot: Slot,
    certified_slot: Slot,
) -> Option<Vec<LogOwners>> {
    let get_key = |source: &Source| {
        let is_usable = source.certified.is_none_or(|(slot, _)| slot <= certified_slot);
        source
            .find_complete_log_owner(verifier, confirmed_slot)
            .filter(|key| is_usable && !omitted_keys.contains(key))
    };
    let keys = BTreeSet::from_iter(sources.iter().filter_map(get_key));
    let select_owners = |mut members: Vec<StakedKey>| {
        let required_stake = StakedKey::sum_stakes(&members) / 3 + 1;
        members.retain(|member| keys.contains(&member.key));
        (StakedKey::sum_stakes(&members) >= required_stake).then_some(LogOwners { required_stake, members })
    };
    sets.iter().map(StakedKey::list_members).map(select_owners).collect()
}

/// Describes each entry of the linked chain's blocks above `confirmed_height`, and pairs it with its height.
pub(crate) fn describe_transactions(index: &Index, confirmed_height: u64) -> Result<Vec<(u64, String)>> {
    let mut lines = Vec::new();
    for height in confirmed_height + 1.. {
        let Some(entry) = index.chain.get(height)? else { break };
        if !has_entries(&entry.header) {
            continue;
        }
        let block = index.read_block(&entry.header)?.context("a replayable block has no payload")?;
        let descriptions = block.iter_entries().map(|bytes| match Transaction::decode(bytes) {
            Ok(transaction) => format!(
                "height {height}: transaction {} of wallet {} with nonce {}",
                transaction.compute_id(&index.chain_id),
                transaction.body.envelope.wallet,
                transaction.body.envelope.nonce
            ),
            Err(_) => format!("height {height}: an entry that is not a wallet's transaction"),
        });
        lines.extend(descriptions.map(|description| (height, description)));
    }
    Ok(lines)
}
