//! Derives the transport's peers from the validator sets.

use mesa_crypto::Committee;
use mesa_network::{PeerEntry, PeerRole, PeerTable};
use mesa_replica::Topology;
use mesa_types::validator_set::Member;
use mesa_types::{ValidatorId, ValidatorSet};

use crate::identity::Identity;

/// Lists the members of the latest set, and with `includes_previous_set` also those that it removes.
pub(crate) fn build_peer_table(identity: &Identity, includes_previous_set: bool) -> PeerTable {
    let latest = identity.sets.get_latest();
    let set = latest.get_set();
    let build_entry = |(id, member): (ValidatorId, &Member)| {
        let address = get_address(set, id, &identity.peer_addresses);
        PeerEntry { key: member.info.key, address, role: PeerRole::Retired }
    };
    let mut entries: Vec<_> = (0..=u16::MAX).map(ValidatorId).zip(&set.members).map(build_entry).collect();
    let previous = includes_previous_set.then(|| identity.get_previous_committee());
    let topology = Topology::from_protocol(&identity.build_protocol());
    for id in previous.into_iter().chain([latest]).flat_map(|committee| list_members(&committee)) {
        entries[id.to_index()].role = match topology {
            Topology::Overlay(grid) if !grid.are_neighbors(id, identity.validator) => PeerRole::OnDemand,
            _ => PeerRole::Neighbor,
        };
    }
    PeerTable(entries)
}

/// Returns the address of `id` in `set`, or else in `configured_addresses`.
pub(super) fn get_address(set: &ValidatorSet, id: ValidatorId, configured_addresses: &[String]) -> String {
    match (&set.members[id.to_index()].address[..], configured_addresses.get(id.to_index())) {
        ([], Some(configured)) => configured.clone(),
        (address, _) => String::from_utf8_lossy(address).into_owned(),
    }
}

/// Lists the validators that have stake.
pub(crate) fn list_members(committee: &Committee) -> Vec<ValidatorId> {
    let ids = (0..committee.get_validator_count() as u16).map(ValidatorId);
    ids.filter(|id| committee.get_stake(*id) > 0).collect()
}
