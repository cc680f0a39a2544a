//! Selects routes by the measured sites and health of the peers.
//!
//! A lost packet delays one connection for a round trip between two sites. The other validators of the receiver's site
//! get each batch on their own connections, so they can supply it within the site's round trip (`journal/packet-loss.md`).
//!
//! An origin that finds itself unhealthy sends each batch to the next two leaders last, so a pause during its broadcast
//! delays no block.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use mesa_consensus::PeerStatus;
use mesa_types::ValidatorId;

use crate::BATCH_BYTES;

/// Per slot, a peer is served a mean block divided by this, or `BATCH_BYTES` if that is more.
const SERVED_BLOCK_DIVISOR: usize = 4;
/// It may use the limits of this many slots at once.
const BURST_SLOT_COUNT: usize = 4;

pub(super) struct SiteRoutes {
    validator: ValidatorId,
    /// Indexed by id. It may lack the latest validators.
    statuses: Arc<[PeerStatus]>,
    /// The bytes that were served to each peer, and that later slots have yet to pay for.
    served_bytes: BTreeMap<ValidatorId, usize>,
    bytes_per_slot: usize,
    /// Rotates the peers that are asked for batches.
    request_count: usize,
    /// Rotates the relays, each of which limits its work per lane.
    relayed_batch_count: usize,
}

impl SiteRoutes {
    pub fn new(validator: ValidatorId) -> Self {
        let (statuses, served_bytes) = Default::default();
        Self {
            validator,
            statuses,
            served_bytes,
            bytes_per_slot: BATCH_BYTES,
            request_count: validator.to_index(),
            relayed_batch_count: validator.to_index(),
        }
    }

    pub fn set_statuses(&mut self, statuses: Arc<[PeerStatus]>) {
        self.statuses = statuses;
    }

    pub fn get_status(&self, validator: ValidatorId) -> PeerStatus {
        self.statuses.get(validator.to_index()).copied().unwrap_or(PeerStatus::new(validator))
    }

    /// Returns our round trip to `peer`, or zero until it is measured.
    pub fn get_round_trip(&self, peer: ValidatorId) -> Duration {
        self.get_status(peer).round_trip.unwrap_or_default()
    }

    pub fn is_in_own_site(&self, peer: ValidatorId) -> bool {
        self.get_status(peer).site == self.get_status(self.validator).site
    }

    /// Returns the next available peer of our site, other than `leader`, who counts a request against the origin. A
    /// network of one site has none, because a retransmission is as fast there.
    pub fn choose_supplier(&mut self, leader: ValidatorId) -> Option<ValidatorId> {
        self.request_count += 1;
        let validators = (0..self.statuses.len() as u16).map(ValidatorId);
        let (mut peers, remote_peers): (Vec<_>, Vec<_>) = validators
            .filter(|id| self.get_status(*id).is_available())
            .partition(|id| self.is_in_own_site(*id));
        peers.retain(|peer| ![self.validator, leader].contains(peer) && !remote_peers.is_empty());
        Some(peers[self.request_count.checked_rem(peers.len())?])
    }

    /// Divides `peers` into groups of up to `group_size`, each starting with its relay. A group stays within one site, so
    /// that a batch travels between sites only once. The peers that are alone in their sites form groups together.
    pub fn build_relay_groups(&mut self, peers: &[ValidatorId], group_size: usize) -> Vec<Vec<ValidatorId>> {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        for peer in peers {
            let site = self.get_status(*peer).site;
            let is_shared = self.statuses.iter().filter(|status| status.site == site).count() > 1;
            sites.entry(is_shared.then_some(site)).or_default().push(*peer);
        }
        let mut groups = Vec::new();
        self.relayed_batch_count += 1;
        for peers in sites.into_values() {
            let group_count = peers.len().div_ceil(group_size);
            let (mut peers, unavailable_peers): (Vec<_>, Vec<_>) =
                peers.into_iter().partition(|peer| self.get_status(*peer).is_available());
            let offset = self.relayed_batch_count % peers.len().max(1);
            peers.rotate_left(offset);
            peers.extend(unavailable_peers);
            groups.extend(
                (0..group_count).map(|index| peers[index..].iter().copied().step_by(group_count).collect()),
            );
        }
        groups
    }

    pub fn start_slot(&mut self, mean_block_bytes: usize) {
        self.bytes_per_slot = (mean_block_bytes / SERVED_BLOCK_DIVISOR).max(BATCH_BYTES);
        self.served_bytes.values_mut().for_each(|bytes| *bytes = bytes.saturating_sub(self.bytes_per_slot));
    }

    /// Charges a reply of `byte_count` bytes to `peer`, unless it is in another site or over its limit.
    pub fn try_charge_reply(&mut self, peer: ValidatorId, byte_count: usize) -> bool {
        let is_in_own_site = self.is_in_own_site(peer);
        let served_bytes = self.served_bytes.entry(peer).or_default();
        let is_allowed = is_in_own_site && *served_bytes <= BURST_SLOT_COUNT * self.bytes_per_slot;
        *served_bytes += if is_allowed { byte_count } else { 0 };
        is_allowed
    }
}
