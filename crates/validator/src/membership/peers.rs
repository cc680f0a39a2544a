//! Derives the transport's peers from the validator sets.
//!
//! The peers are the members of the latest known set, and of the previous one until 512 slots of the latest are
//! finalized. While a validator lacks history, it also accepts removed validators that still have their id.
//!
//! A dial tries the peer's latest address and then the one before, each on all addresses of its name, 100 ms apart. A
//! malformed address on the ledger is skipped.

use mesa_crypto::{Committee, SetHistory};
use mesa_network::{PeerEntry, PeerRole, PeerTable};
use mesa_replica::Topology;
use mesa_types::validator_set::{Member, is_peer_address};
use mesa_types::{Slot, ValidatorId};

use crate::identity::Identity;

/// A member listens on its latest address, or until it has moved on the one before.
const MAX_ADDRESSES_PER_PEER: usize = 2;

/// Which validators without stake in the latest set remain peers.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FormerPeers {
    /// The members of the previous set stay connected.
    pub includes_previous_set: bool,
    /// Any removed validator that still has its id may connect, to supply history.
    pub accepts_removed: bool,
}

impl FormerPeers {
    /// Applies from a start until the first check of the handover.
    pub const INITIAL: Self = Self { includes_previous_set: true, accepts_removed: false };
}

/// Lists the members of the latest set, and the `former` ones.
pub(crate) fn build_peer_table(identity: &Identity, former: FormerPeers) -> PeerTable {
    let latest = identity.sets.get_latest();
    let role = if former.accepts_removed { PeerRole::OnDemand } else { PeerRole::Retired };
    let build_entry = |(id, member): (ValidatorId, &Member)| {
        let addresses = list_addresses(&identity.sets, id, &identity.peer_addresses);
        PeerEntry { key: member.info.key, addresses, role }
    };
    let mut entries: Vec<_> =
        (0..=u16::MAX).map(ValidatorId).zip(&latest.get_set().members).map(build_entry).collect();
    let previous = former.includes_previous_set.then(|| identity.get_previous_committee());
    let topology = Topology::from_protocol(&identity.build_protocol());
    for id in previous.into_iter().chain([latest]).flat_map(|committee| list_members(&committee)) {
        entries[id.to_index()].role = match topology {
            Topology::Overlay(grid) if !grid.are_neighbors(id, identity.validator) => PeerRole::OnDemand,
            _ => PeerRole::Neighbor,
        };
    }
    PeerTable(entries)
}

/// Lists the last distinct addresses of the key that has `id` in the latest set, newest first. The ledger accepts any
/// bytes as an address, so malformed ones are omitted. A genesis key without one has its `configured_addresses` entry.
pub(super) fn list_addresses(
    sets: &SetHistory,
    id: ValidatorId,
    configured_addresses: &[String],
) -> Vec<String> {
    let (key, proofs, genesis) =
        (sets.get_latest().get_key(id), sets.list_proofs(1), sets.get_committee(Slot(0)));
    let configured = configured_addresses.get(id.to_index()).filter(|_| genesis.get_key(id) == key);
    let members = proofs.iter().rev().map(|proof| &proof.set).chain([genesis.get_set()]);
    let members =
        members.map_while(|set| set.members.get(id.to_index()).filter(|member| Some(member.info.key) == key));
    let mut addresses = Vec::new();
    for member in members {
        let address = match configured {
            Some(configured) if member.address.is_empty() => configured.clone(),
            _ if is_peer_address(&member.address) => String::from_utf8_lossy(&member.address).into_owned(),
            _ => continue,
        };
        if !addresses.contains(&address) && addresses.len() < MAX_ADDRESSES_PER_PEER {
            addresses.push(address);
        }
    }
    addresses
}

/// Lists the validators that have stake.
pub(crate) fn list_members(committee: &Committee) -> Vec<ValidatorId> {
    let ids = (0..committee.get_validator_count() as u16).map(ValidatorId);
    ids.filter(|id| committee.get_stake(*id) > 0).collect()
}
