//! Selects the relay of each site, and the relay of each detour.

use std::collections::BTreeMap;
use std::hash::BuildHasher;
use std::time::Duration;

use mesa_types::ValidatorId;
use rustc_hash::FxBuildHasher;

use super::Forwarder;
use super::link::{DETOUR_MARGIN, Detour};
use super::peer::Peer;
use super::wire::LinkState;

/// A relay within a site must claim a shorter round trip to its target.
const MAX_SITE_ROUND_TRIP: Duration = Duration::from_millis(25);
/// This many relays of one site that fail within [`FAILURE_PERIOD`] indicate packet loss. A lost packet then delays the
/// whole site, while after a direct send another member supplies the batch.
const MAX_FAILED_RELAYS: usize = 3;
const FAILURE_PERIOD: Duration = Duration::from_secs(3);
/// That site then gets direct copies for this long.
const SUSPENSION_DURATION: Duration = Duration::from_secs(20);

/// The validators that consensus has measured to be in one site.
pub(super) struct Site {
    /// It includes this validator in its own site.
    pub members: Vec<ValidatorId>,
    /// The members that can relay to most others, from the preferred one.
    pub relays: Vec<ValidatorId>,
}

fn compute_median<T: Ord + Copy>(mut values: Vec<T>) -> Option<T> {
    values.sort_unstable();
    values.get(values.len() / 2).copied()
}

impl Forwarder {
    /// Groups the neighbors by site. Their relays follow with the next maintenance.
    pub(super) fn group_sites(&mut self) {
        let mut sites = BTreeMap::<_, Vec<_>>::new();
        let ids = (0..self.peers.len() as u16).map(ValidatorId);
        for id in ids.filter(|id| *id == self.own_id || self.get_peer(*id).is_some()) {
            sites.entry(self.get_location(id).site).or_default().push(id);
        }
        self.sites = sites.into_values().map(|members| Site { members, relays: Vec::new() }).collect();
    }

    /// Orders the `members` of a site, so that the origins divide among them evenly. So do the first ones of all sites.
    fn compute_rank(&self, members: &[ValidatorId], relay: ValidatorId) -> (bool, u64) {
        let own_site_index = self.sites.iter().position(|site| site.members.contains(&self.own_id));
        let index = (self.own_id.to_index() + own_site_index.unwrap_or(0)) % members.len();
        (relay != members[index], FxBuildHasher.hash_one((self.own_id, relay)))
    }

    /// Whether `relay` may pass a batch to `target` in their site, which we could also reach directly.
    pub(super) fn can_relay_in_site(&self, now: Duration, relay: ValidatorId, target: ValidatorId) -> bool {
        let (Some(relay_peer), Some(target_peer)) = (self.get_peer(relay), self.get_peer(target)) else {
            return false;
        };
        [relay_peer, target_peer].iter().all(|peer| peer.link.get_usable_round_trip(now).is_some())
            && relay_peer
                .get_link_state(target)
                .get_round_trip()
                .is_some_and(|time| time <= MAX_SITE_ROUND_TRIP)
            && target_peer.deliveries.get_penalty_end(relay) <= now
    }

    pub(super) fn select_site_relays(&mut self, now: Duration) {
        for index in 0..self.sites.len() {
            let members = self.sites[index].members.clone();
            let has_failed = |relay: &&ValidatorId| {
                let targets = members.iter().filter_map(|id| self.get_peer(*id));
                let failures = targets
                    .filter(|target| target.deliveries.has_recent_failure(now, **relay, FAILURE_PERIOD));
                2 * failures.count() > members.len()
            };
            if members.iter().filter(has_failed).count() >= MAX_FAILED_RELAYS {
                self.suspension_ends.insert(members[0], now + SUSPENSION_DURATION);
            }
            let is_suspended = self.suspension_ends.get(&members[0]).is_some_and(|end_time| now < *end_time);
            self.sites[index].relays =
                if is_suspended { Vec::new() } else { self.list_site_relays(now, &members) };
        }
    }

    /// A relay that has failed comes last, so an origin stays with its replacement until that fails too.
    fn list_site_relays(&self, now: Duration, members: &[ValidatorId]) -> Vec<ValidatorId> {
        let is_usable = |peer: &&Peer| peer.link.get_usable_round_trip(now).is_some();
        let targets = Vec::from_iter(members.iter().filter_map(|id| self.get_peer(*id)).filter(is_usable));
        let rank_relay = |&relay: &ValidatorId| {
            let served_count = members.iter().filter(|id| self.can_relay_in_site(now, relay, **id)).count();
            (self.get_location(relay).is_available && served_count >= (targets.len() / 2).max(1)).then(|| {
                let penalty_ends = targets.iter().map(|target| target.deliveries.get_penalty_end(relay));
                (compute_median(penalty_ends.collect()), self.compute_rank(members, relay), relay)
            })
        };
        let mut relays = Vec::from_iter(members.iter().filter_map(rank_relay));
        relays.sort_unstable();
        relays.into_iter().map(|(.., relay)| relay).collect()
    }

    fn list_site_members(&self, validator: ValidatorId) -> &[ValidatorId] {
        self.sites.iter().find(|site| site.members.contains(&validator)).map_or(&[], |site| &site.members)
    }

    /// Whether at least half of the connections from our site to that of `target` are in use, or ready for a trial.
    pub(super) fn is_site_ready(&self, now: Duration, target: ValidatorId) -> bool {
        let (mut ready_count, mut total_count) = (0, 0);
        let peers = self.list_site_members(self.own_id).iter().filter_map(|id| self.get_peer(*id));
        let peers = Vec::from_iter(peers.filter(|peer| peer.link.get_usable_round_trip(now).is_some()));
        for &id in self.list_site_members(target) {
            let Some(Peer { link, .. }) = self.get_peer(id) else { continue };
            // A validator that has failed does not count.
            if link.detour.is_some() || link.get_usable_round_trip(now).is_some() {
                let states = peers.iter().map(|peer| peer.get_link_state(id)).chain([link.get_state(now)]);
                ready_count += states.filter(|state| *state != LinkState::UNUSABLE).count();
                total_count += peers.len() + 1;
            }
        }
        2 * ready_count >= total_count
    }

    fn compute_detour_round_trip(
        &self,
        now: Duration,
        relay: ValidatorId,
        target: ValidatorId,
    ) -> Option<Duration> {
        let peer = self.get_peer(relay).filter(|_| relay != target)?;
        Some(peer.link.get_usable_round_trip(now)? + peer.get_link_state(target).get_round_trip()?)
    }

    /// Returns the detour to `target` that would be used now, unless none can replace the connection.
    ///
    /// A relay's round trip is that of its site's median member, so a false claim attracts no traffic.
    pub(super) fn select_detour(&self, now: Duration, target: ValidatorId) -> Option<Detour> {
        let Peer { link, deliveries, .. } = self.get_peer(target)?;
        let direct_round_trip = link.get_round_trip(now)?;
        let is_faster = |relay| {
            self.compute_detour_round_trip(now, relay, target)
                .is_some_and(|time| time + DETOUR_MARGIN / 2 < direct_round_trip)
        };
        if link.detour.is_none() && !self.iter_neighbors().any(is_faster) {
            return None;
        }
        let mut candidates = Vec::new();
        for Site { members, .. } in &self.sites {
            let measure_relay =
                |id: &ValidatorId| Some((*id, self.compute_detour_round_trip(now, *id, target)?));
            let relays = Vec::from_iter(members.iter().filter_map(measure_relay));
            let median = compute_median(relays.iter().map(|(_, round_trip)| *round_trip).collect());
            candidates.extend(relays.into_iter().map(|(relay, round_trip)| {
                let round_trip = median.unwrap_or_default().max(round_trip.saturating_sub(DETOUR_MARGIN / 2));
                (Detour { relay, round_trip }, members)
            }));
        }
        let best = candidates.into_iter().min_by_key(|(Detour { relay, round_trip }, members)| {
            let is_current = link.detour.is_some_and(|detour| detour.relay == *relay);
            let penalty_end = deliveries.get_penalty_end(*relay);
            let round_trip = *round_trip + if is_current { Duration::ZERO } else { DETOUR_MARGIN / 2 };
            let is_available = self.get_location(*relay).is_available;
            (penalty_end.max(now), !is_available, round_trip, penalty_end, self.compute_rank(members, *relay))
        });
        best.map(|(detour, _)| detour)
    }
}
