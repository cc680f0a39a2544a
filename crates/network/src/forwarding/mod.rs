//! Sends frames through other validators of a mesh that spans several sites (`docs/network.md`).
//!
//! An **envelope** carries any frames to one **relay**, which passes it on to its **targets** at once. It has two uses:
//!
//! - A lane's batch goes to one relay in each site, and so crosses each link between sites once.
//! - A **detour** replaces a connection that is cut, or slower than the route through a relay.
//!
//! Each target authenticates the origin, and acknowledges the envelope with its arrival time. The layers above therefore
//! see only frames of the origin, and the origin replaces a relay that drops or delays them. Every pair of validators
//! exchanges **reports** on its connection, which carry the keys, the round trips and most acknowledgements. A peer
//! that sends no report gets plain frames.
//!
//! [`Forwarder`] does no I/O. The transport connects it to the sockets, and the simulator to its network.

mod budget;
mod deliveries;
mod link;
mod peer;
mod selection;
mod session;
mod wire;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use mesa_types::{PublicKey, ValidatorId};
use serde::Serialize;

use self::budget::RelayBudget;
use self::deliveries::{Delivery, DeliveryKind};
use self::link::{MAX_REPORT_INTERVAL, MIN_REPORT_INTERVAL};
use self::peer::Peer;
use self::selection::Site;
use self::wire::{
    Content, Envelope, Header, LinkState, MAX_ENCLOSED_FRAMES, MAX_HEADER_BYTES, Report, Secret, Target,
};
pub use self::wire::{is_forwarding_frame, list_enclosed_frames, read_envelope_origin};
use crate::Channel;

/// Routes are selected again by the first send after this interval. Consensus sends at least every 60 ms.
const MAINTENANCE_INTERVAL: Duration = Duration::from_millis(20);
/// The time constant of the lane's measured rate.
const RATE_PERIOD: Duration = Duration::from_millis(250);
/// A relay passes a longer envelope on in the channel of the lanes, where it cannot displace the relay's own votes.
const MAX_URGENT_ENVELOPE_BYTES: usize = 32 << 10;
/// A trial has the highest load of the direct routes, on which a relayed batch goes to one relay and two leaders.
const TRIAL_COPIES_PER_SITE: usize = 3;

/// When a [`Forwarder`] uses relays.
#[derive(Clone, Copy, Debug)]
pub struct ForwardingOptions {
    /// Whether detours replace cut and slow connections.
    pub uses_detours: bool,
    /// A lane with fewer bytes per second is sent directly, because a relay adds a hop.
    pub min_relayed_rate: usize,
    /// A lane with more bytes per second alternates between all relays of a site, and also uses those of its own.
    pub min_spread_rate: usize,
}

impl Default for ForwardingOptions {
    /// The rates are about 1,000 and 25,000 transfers a second.
    fn default() -> Self {
        Self { uses_detours: true, min_relayed_rate: 160 << 10, min_spread_rate: 4 << 20 }
    }
}

/// What consensus has measured about a validator.
#[derive(Clone, Copy, Debug)]
pub struct PeerLocation {
    /// Equal for the validators of one site.
    pub site: ValidatorId,
    /// Whether it is neither silent nor unhealthy.
    pub is_available: bool,
    /// Whether its build may lack forwarding. It then gets no report, which it would discard as malformed.
    pub is_outdated: bool,
}

/// A frame with its receiver, or with its origin.
pub type PeerFrame = (ValidatorId, Channel, Bytes);

/// The routes in use, and totals since the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ForwardingStatistics {
    /// The peers that are reached through a detour now.
    pub detoured_peer_count: usize,
    /// The peers that got the last batch through a relay in their site.
    pub relayed_peer_count: usize,
    /// The bytes of the frames for peers in other sites.
    pub inter_site_byte_count: u64,
    /// The bytes that were passed on for other validators.
    pub relayed_byte_count: u64,
    /// The times that a detour started or ended.
    pub route_change_count: u64,
    /// The times that a relay was penalized for one target.
    pub relay_failure_count: u64,
    /// The copies that were not passed on because of a limit, and the envelopes with an invalid MAC.
    pub refused_envelope_count: u64,
}

/// A decoded report or envelope. Decoding hashes the frames, so it is separate from [`Forwarder::receive_frame`].
pub struct ForwardingFrame {
    header: Header,
    frame: Bytes,
    body: Bytes,
    body_hash: blake3::Hash,
}

impl ForwardingFrame {
    /// Returns `None` if `frame` is malformed.
    pub fn decode(frame: Bytes) -> Option<Self> {
        let (header, body) = Header::decode_frame(&frame)?;
        Some(Self { header, frame, body_hash: blake3::hash(&body), body })
    }
}

/// The targets of one envelope, by its relay and by whether it takes a detour.
type RelayGroups = BTreeMap<(ValidatorId, bool), Vec<ValidatorId>>;

/// One validator's routes. Times are monotonic, from any origin. Methods append the frames to send to `output`.
pub struct Forwarder {
    own_id: ValidatorId,
    secret: Secret,
    options: ForwardingOptions,
    /// Indexed by id. Only neighbors are present.
    peers: Vec<Option<Peer>>,
    /// Indexed by id. It may lack the latest validators.
    locations: Vec<PeerLocation>,
    sites: Vec<Site>,
    /// Until when a site gets no relayed batches, by its first member.
    suspension_ends: BTreeMap<ValidatorId, Duration>,
    budget: RelayBudget,
    /// What our reports claim, as of the last maintenance.
    link_states: Vec<LinkState>,
    maintenance_time: Duration,
    /// The bytes of our batches, which decay with [`RATE_PERIOD`].
    recent_lane_bytes: f64,
    batch_count: usize,
    statistics: ForwardingStatistics,
}

impl Forwarder {
    /// Builds a forwarder without peers. `secret` must be random, and new for each process.
    pub fn new(own_id: ValidatorId, secret: [u8; 32], options: ForwardingOptions) -> Self {
        Self {
            own_id,
            secret,
            options,
            peers: Vec::new(),
            locations: Vec::new(),
            sites: Vec::new(),
            suspension_ends: BTreeMap::new(),
            budget: RelayBudget::default(),
            link_states: Vec::new(),
            maintenance_time: Duration::ZERO,
            recent_lane_bytes: 0.0,
            batch_count: 0,
            statistics: ForwardingStatistics::default(),
        }
    }

    /// Replaces the neighbors. `keys` has one item per id, which is `None` for any other validator.
    pub fn set_neighbors(&mut self, keys: impl IntoIterator<Item = Option<PublicKey>>) {
        let mut previous_peers = std::mem::take(&mut self.peers).into_iter();
        for (index, key) in keys.into_iter().enumerate() {
            let previous = previous_peers.next().flatten().filter(|peer| Some(peer.key) == key);
            let key = key.filter(|_| index != self.own_id.to_index());
            self.peers.push(previous.or_else(|| Some(Peer::new(&self.secret, key?))));
        }
        self.group_sites();
    }

    /// Replaces the sites and the health of the validators. `locations` is indexed by id.
    pub fn set_locations(&mut self, locations: Vec<PeerLocation>) {
        self.locations = locations;
        self.group_sites();
        self.select_site_relays(self.maintenance_time);
    }

    /// Whether a neighbor is in another site. Otherwise the caller should send all frames directly.
    pub fn has_several_sites(&self) -> bool {
        self.sites.len() > 1
    }

    /// Whether most peers can get our batches through a relay in their site.
    pub fn has_site_relays(&self) -> bool {
        let sites = self.sites.iter().filter(|site| !site.relays.is_empty());
        self.has_several_sites() && 2 * sites.map(|site| site.members.len()).sum::<usize>() > self.peers.len()
    }

    /// Whether frames for `peer` take a detour.
    pub fn has_detour(&self, peer: ValidatorId) -> bool {
        self.get_peer(peer).is_some_and(|peer| peer.link.detour.is_some())
    }

    /// Returns the routes in use and the totals.
    pub fn get_statistics(&self) -> ForwardingStatistics {
        let detoured_peer_count =
            self.peers.iter().flatten().filter(|peer| peer.link.detour.is_some()).count();
        ForwardingStatistics { detoured_peer_count, ..self.statistics }
    }

    fn get_peer(&self, id: ValidatorId) -> Option<&Peer> {
        self.peers.get(id.to_index())?.as_ref()
    }

    fn get_peer_mut(&mut self, id: ValidatorId) -> Option<&mut Peer> {
        self.peers.get_mut(id.to_index())?.as_mut()
    }

    fn get_location(&self, id: ValidatorId) -> PeerLocation {
        self.locations.get(id.to_index()).copied().unwrap_or(PeerLocation {
            site: id,
            is_available: true,
            is_outdated: true,
        })
    }

    /// Iterates over the neighbors from our successor, so that no peer is always served last.
    fn iter_neighbors(&self) -> impl Iterator<Item = ValidatorId> {
        let (count, own_index) = (self.peers.len(), self.own_id.to_index());
        let ids = (1..count).map(move |offset| ValidatorId(((own_index + offset) % count) as u16));
        ids.filter(|id| self.get_peer(*id).is_some())
    }

    /// Sends `frame` to `to`, on its connection or on a detour.
    pub fn send_frame(
        &mut self,
        now: Duration,
        to: ValidatorId,
        channel: Channel,
        frame: Bytes,
        output: &mut Vec<PeerFrame>,
    ) {
        self.maintain_routes(now, output);
        self.send_frames(now, &[(channel, frame)], &[to], &RelayGroups::new(), output);
    }

    /// Sends `frames` to every neighbor, on its connection or on a detour.
    pub fn broadcast_frames(
        &mut self,
        now: Duration,
        frames: &[(Channel, Bytes)],
        output: &mut Vec<PeerFrame>,
    ) {
        self.maintain_routes(now, output);
        self.send_frames(now, frames, &Vec::from_iter(self.iter_neighbors()), &RelayGroups::new(), output);
    }

    /// Like [`Self::broadcast_frames`] for a lane's batch, with one copy for each site. The upcoming `leaders` get their
    /// own, because a batch that they lack holds back its wallets' later nonces.
    pub fn broadcast_batch(
        &mut self,
        now: Duration,
        frames: &[(Channel, Bytes)],
        leaders: &[ValidatorId],
        output: &mut Vec<PeerFrame>,
    ) {
        self.maintain_routes(now, output);
        self.recent_lane_bytes += frames.iter().map(|(_, frame)| frame.len()).sum::<usize>() as f64;
        self.batch_count += 1;
        let rate = (self.recent_lane_bytes / RATE_PERIOD.as_secs_f64()) as usize;
        let is_spread = rate >= self.options.min_spread_rate;
        let mut groups = RelayGroups::new();
        for Site { members, relays } in &self.sites {
            if rate < self.options.min_relayed_rate || (!is_spread && members.contains(&self.own_id)) {
                continue;
            }
            let index = if is_spread { self.batch_count % relays.len().max(1) } else { 0 };
            let Some(&relay) = relays.get(index) else { continue };
            let is_served =
                |id: &ValidatorId| !leaders.contains(id) && self.can_relay_in_site(now, relay, *id);
            if members.iter().any(is_served) {
                let targets = members.iter().copied().filter(|id| *id == relay || is_served(id));
                groups.insert((relay, false), targets.collect());
            }
        }
        self.statistics.relayed_peer_count = groups.values().map(|targets| targets.len() - 1).sum();
        self.send_frames(now, frames, &Vec::from_iter(self.iter_neighbors()), &groups, output);
    }

    /// Sends `frames` to `receivers`, some of which `site_groups` serve.
    fn send_frames(
        &mut self,
        now: Duration,
        frames: &[(Channel, Bytes)],
        receivers: &[ValidatorId],
        site_groups: &RelayGroups,
        output: &mut Vec<PeerFrame>,
    ) {
        let byte_count: usize = frames.iter().map(|(_, frame)| frame.len()).sum();
        let outer_channel = frames.iter().map(|(channel, _)| *channel).max().unwrap_or(Channel::Consensus);
        // State sync and receipts choose among the connected peers by themselves.
        let fits_envelope = outer_channel != Channel::Sync
            && frames.len() <= MAX_ENCLOSED_FRAMES
            && byte_count + MAX_HEADER_BYTES <= outer_channel.get_frame_limit();
        let mut groups = if fits_envelope { site_groups.clone() } else { RelayGroups::new() };
        let mut direct_receivers = Vec::new();
        for &id in receivers {
            match self.get_peer(id).and_then(|peer| peer.link.detour).filter(|_| fits_envelope) {
                Some(detour) => groups.entry((detour.relay, true)).or_default().push(id),
                None if groups.values().any(|targets| targets.contains(&id)) => {}
                None => direct_receivers.push(id),
            }
        }
        if !groups.is_empty() {
            let mut hasher = blake3::Hasher::new();
            frames.iter().for_each(|(_, frame)| _ = hasher.update(frame));
            let (body_hash, mut trial_sites) = (hasher.finalize(), Vec::new());
            for ((relay, is_detour), targets) in groups {
                let parts =
                    frames.iter().map(|(channel, frame)| (*channel as u8, frame.len() as u32)).collect();
                let content =
                    Content { origin: self.own_id, relay, is_detour, acknowledgements: Vec::new(), parts };
                let envelope = self.build_envelope(content, &targets, &body_hash);
                let sequences =
                    Vec::from_iter(envelope.targets.iter().map(|target| (target.validator, target.sequence)));
                let frame = Header::Envelope(envelope).encode_frame(frames);
                self.write_frame(now, (relay, outer_channel, frame.clone()), output);
                for (target, sequence) in sequences.into_iter().filter(|(target, _)| *target != relay) {
                    let site = self.get_location(target).site;
                    let Peer { link, deliveries, .. } = self.get_peer_mut(target).expect("it has a session");
                    let kind = match link.detour {
                        Some(detour) => DeliveryKind::Detour(detour.round_trip),
                        None => DeliveryKind::InSite(outer_channel, frame.clone()),
                    };
                    deliveries.record_sent(Delivery { sequence, relay, send_time: now, kind });
                    let copy_count = trial_sites.iter().filter(|other| **other == site).count();
                    if link.is_on_trial() && (site_groups.is_empty() || copy_count < TRIAL_COPIES_PER_SITE) {
                        trial_sites.push(site);
                        self.write_frame(now, (target, outer_channel, frame.clone()), output);
                    }
                }
            }
        }
        for id in direct_receivers {
            frames
                .iter()
                .for_each(|(channel, frame)| self.write_frame(now, (id, *channel, frame.clone()), output));
        }
    }

    /// Addresses `content` to those of `targets` that have a session.
    fn build_envelope(
        &mut self,
        content: Content,
        targets: &[ValidatorId],
        body_hash: &blake3::Hash,
    ) -> Envelope {
        let digest = content.compute_digest(body_hash);
        let build_target = |&validator: &ValidatorId| {
            let peer = self.get_peer_mut(validator)?;
            peer.next_sequence += 1;
            let tag = peer.session.as_ref()?.sign_envelope(peer.next_sequence, &digest);
            Some(Target { validator, sequence: peer.next_sequence, tag })
        };
        Envelope { targets: targets.iter().filter_map(build_target).collect(), content }
    }

    /// Appends a frame for a connection, and the report that can share its write.
    fn write_frame(&mut self, now: Duration, (to, channel, frame): PeerFrame, output: &mut Vec<PeerFrame>) {
        if self.get_location(to).site != self.get_location(self.own_id).site {
            self.statistics.inter_site_byte_count += frame.len() as u64;
        }
        output.push((to, channel, frame));
        self.send_report_after(now, to, MIN_REPORT_INTERVAL, output);
    }

    /// Sends `to` a report and the acknowledgements of its detours, if the last report is at least `interval` old.
    fn send_report_after(
        &mut self,
        now: Duration,
        to: ValidatorId,
        interval: Duration,
        output: &mut Vec<PeerFrame>,
    ) {
        if self.get_location(to).is_outdated {
            return;
        }
        let peer = self.peers.get_mut(to.to_index()).and_then(Option::as_mut);
        let Some(peer) = peer.filter(|peer| peer.last_report_time + interval <= now) else { return };
        let frame = Header::Report(peer.build_report(now, self.link_states.clone())).encode_frame(&[]);
        self.write_frame(now, (to, Channel::Consensus, frame), output);
        while let Some(peer) = self.get_peer_mut(to)
            && let Some(relay) = peer.find_unacknowledged_detour()
        {
            let acknowledgements = peer.take_acknowledgements(now, Some(relay));
            let content =
                Content { origin: self.own_id, relay, is_detour: true, acknowledgements, parts: Vec::new() };
            let frame =
                Header::Envelope(self.build_envelope(content, &[to], &blake3::hash(&[]))).encode_frame(&[]);
            self.write_frame(now, (relay, Channel::Consensus, frame), output);
        }
    }

    /// Selects the routes and sends the overdue reports, if that is due.
    fn maintain_routes(&mut self, now: Duration, output: &mut Vec<PeerFrame>) {
        let elapsed = now.saturating_sub(self.maintenance_time);
        if elapsed < MAINTENANCE_INTERVAL {
            return;
        }
        self.maintenance_time = now;
        self.recent_lane_bytes *= (-elapsed.div_duration_f64(RATE_PERIOD)).exp();
        let neighbors = Vec::from_iter(self.iter_neighbors());
        for &id in &neighbors {
            let best = self.options.uses_detours.then(|| self.select_detour(now, id)).flatten();
            let is_site_ready = self.get_peer(id).is_some_and(|peer| peer.link.is_trial_due(now))
                && self.is_site_ready(now, id);
            let Peer { link, deliveries, .. } = self.get_peer_mut(id).expect("it is a neighbor");
            let had_detour = link.detour.is_some();
            link.update_route(now, best, is_site_ready);
            deliveries.remove_expired(now);
            let (has_changed, failure_count) =
                (had_detour != link.detour.is_some(), std::mem::take(&mut deliveries.failure_count));
            self.statistics.route_change_count += u64::from(has_changed);
            self.statistics.relay_failure_count += failure_count;
        }
        self.select_site_relays(now);
        let get_state =
            |peer: &Option<Peer>| peer.as_ref().map_or(LinkState::UNUSABLE, |peer| peer.link.get_state(now));
        self.link_states = self.peers.iter().map(get_state).collect();
        neighbors.into_iter().for_each(|id| self.send_report_after(now, id, MAX_REPORT_INTERVAL, output));
    }

    /// Handles a frame from the connection of `from`, and returns the frames that it has for us, with their origin.
    pub fn receive_frame(
        &mut self,
        now: Duration,
        from: ValidatorId,
        channel: Channel,
        ForwardingFrame { header, frame, body, body_hash }: ForwardingFrame,
        output: &mut Vec<PeerFrame>,
    ) -> Vec<PeerFrame> {
        match header {
            Header::Report(report) => self.receive_report(now, from, report, output),
            Header::Envelope(envelope) if self.get_peer(from).is_some() => {
                if (envelope.content.origin, envelope.content.relay) == (from, self.own_id) {
                    self.relay_envelope(now, &envelope, channel, &frame, output);
                }
                return self.open_envelope(now, &envelope, body, &body_hash).unwrap_or_default();
            }
            Header::Envelope(_) => {}
        }
        Vec::new()
    }

    fn receive_report(
        &mut self,
        now: Duration,
        from: ValidatorId,
        report: Report,
        output: &mut Vec<PeerFrame>,
    ) {
        let Some(peer) = self.get_peer_mut(from) else { return };
        for (channel, frame) in peer.handle_report(now, report) {
            self.write_frame(now, (from, channel, frame), output);
        }
    }

    fn relay_envelope(
        &mut self,
        now: Duration,
        Envelope { targets, content }: &Envelope,
        channel: Channel,
        frame: &Bytes,
        output: &mut Vec<PeerFrame>,
    ) {
        let is_bulk =
            frame.len() > MAX_URGENT_ENVELOPE_BYTES && frame.len() <= Channel::Transaction.get_frame_limit();
        let channel = if is_bulk { channel.max(Channel::Transaction) } else { channel };
        for Target { validator, .. } in targets {
            if *validator == content.origin || self.get_peer(*validator).is_none() {
                continue;
            }
            if self.budget.try_charge_copy(now, content.origin, *validator, frame.len()) {
                self.statistics.relayed_byte_count += frame.len() as u64;
                self.write_frame(now, (*validator, channel, frame.clone()), output);
            } else {
                self.statistics.refused_envelope_count += 1;
            }
        }
    }

    fn open_envelope(
        &mut self,
        now: Duration,
        Envelope { targets, content }: &Envelope,
        body: Bytes,
        body_hash: &blake3::Hash,
    ) -> Option<Vec<PeerFrame>> {
        let &Target { sequence, tag, .. } = targets.iter().find(|target| target.validator == self.own_id)?;
        let has_other_relay = self.get_peer(content.relay).is_some();
        let peer = self.get_peer_mut(content.origin)?;
        let session = peer.session.as_mut()?;
        if !session.verify_envelope(sequence, &content.compute_digest(body_hash), tag) {
            self.statistics.refused_envelope_count += 1;
            return None;
        }
        session.record_sequence(sequence).then_some(())?;
        peer.deliveries.handle_detour_acknowledgements(now, &content.acknowledgements);
        if !content.parts.is_empty() && has_other_relay {
            peer.record_arrival(now, sequence, content.is_detour.then_some(content.relay));
        }
        let frames = content.split_body(body)?.into_iter();
        Some(frames.map(|(channel, frame)| (content.origin, channel, frame)).collect())
    }
}
