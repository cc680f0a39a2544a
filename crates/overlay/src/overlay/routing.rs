//! Messages for one validator. Any two validators have two common neighbors, and the origin signs the
//! message, so a relay can only drop it.

use std::time::Duration;

use bytes::Bytes;
use mesa_consensus::{Message, StartupReply};
use mesa_network::Channel;
use mesa_types::{Signature, SignerSet, SigningDomain, ValidatorId};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{Action, Overlay};
use crate::wire::{Body, Broadcast, Envelope, Item, Relay, Routed};

/// A relay that is connected to neither common neighbor picks a random one. With a third of the validators down,
/// that can repeat several times.
const MAX_RELAYS: usize = 12;
/// Relays that were heard within this many slots count as equally alive, so that a faulty one cannot attract every batch.
const RECENT_ARRIVAL_SLOTS: u32 = 4;
const READ_RETRY_SLOTS: u32 = 3;
const MAX_READ_RETRIES: u32 = 12;

/// A read-barrier round that lacks its quorum. The core sends its request only once.
struct ReadRound {
    request: Envelope,
    nonce: u64,
    replied: SignerSet,
    retry_count: u32,
    retry_at: Duration,
}

#[derive(Default)]
pub(super) struct Routes {
    /// The relays that each origin's unanswered request passed. They are known to work, so the reply uses them.
    return_routes: FxHashMap<ValidatorId, Vec<ValidatorId>>,
    read_round: Option<ReadRound>,
    /// When each peer's last item arrived.
    pub arrival_times: FxHashMap<ValidatorId, Duration>,
}

impl Overlay {
    fn seal_envelope(&self, recipient: Option<ValidatorId>, body: Body) -> Envelope {
        let mut envelope =
            Envelope { origin: self.config.own_id, recipient, body, signature: Signature::ZERO };
        let digest = envelope.compute_digest(&self.config.committee.get_chain_id());
        envelope.signature = self.config.key.sign_digest(SigningDomain::Reply, &digest);
        envelope
    }

    /// Delivers the body and returns true, if the envelope is for us and its signature is valid.
    pub(super) fn open_envelope(&mut self, mut relays: Vec<ValidatorId>, envelope: Envelope) -> bool {
        let (committee, origin) = (&self.config.committee, envelope.origin);
        let digest = envelope.compute_digest(&committee.get_chain_id());
        let is_valid = envelope.recipient.is_none_or(|recipient| recipient == self.config.own_id)
            && committee.verify_signature(origin, SigningDomain::Reply, &digest, &envelope.signature);
        match envelope.body {
            _ if !is_valid || !self.is_peer(origin) => {}
            // A neighbor's reply must show that it accepts this process (R2), which one through a shortcut does not.
            Body::Message(Message::StartupReply(_))
                if self.grid.are_neighbors(origin, self.config.own_id) && self.links.is_isolated() => {}
            Body::Transactions(payload) => {
                self.deliveries.push_back(Action::ReceiveTransactions { origin, payload })
            }
            Body::Message(message) => {
                if matches!(message, Message::StartupRequest { .. } | Message::RootRequest { .. }) {
                    relays.retain(|relay| *relay != origin);
                    self.routes.return_routes.insert(origin, relays);
                }
                self.deliver_message(origin, message);
            }
        }
        is_valid
    }

    pub(super) fn send_message(&mut self, to: ValidatorId, message: Message) {
        let is_reply = matches!(message, Message::StartupReply(_) | Message::RootReply { .. });
        let return_route = if is_reply { self.routes.return_routes.remove(&to) } else { None };
        // R2: the inverted nonce tells a distant validator that we cannot reach its neighbors either.
        if let Message::StartupReply(reply) = &message
            && !self.grid.are_neighbors(to, self.config.own_id)
            && !self.list_common_neighbors(to).into_iter().any(&self.links.is_connected)
        {
            let report = StartupReply { nonce: !reply.nonce, ..StartupReply::clone(reply) };
            self.send_on_route(to, return_route.clone(), Message::StartupReply(report.into()));
        }
        self.send_on_route(to, return_route, message);
    }

    fn send_on_route(&mut self, to: ValidatorId, return_route: Option<Vec<ValidatorId>>, message: Message) {
        // The blocks come back directly anyway, and the requester may have no running neighbor to relay for it.
        let is_block_request = matches!(message, Message::BlockRequest(_) | Message::RangeRequest(_));
        if is_block_request
            || return_route.as_ref().map_or(self.grid.are_neighbors(to, self.config.own_id), Vec::is_empty)
        {
            let mut peers = vec![to];
            if matches!(message, Message::BlockRequest(_)) && self.shortcuts.is_in_use(self.now) {
                peers.extend(self.shortcuts.list_peers());
            }
            return self.links.send_item(&peers, Channel::Consensus, &Item::Direct(message));
        }
        // The core addresses a request to a distant validator only to repeat it.
        let route = return_route.unwrap_or_else(|| self.choose_detour());
        self.start_route(to, route, self.seal_envelope(Some(to), Body::Message(message)));
    }

    pub(super) fn forward_transactions(&mut self, leader: ValidatorId, payload: Bytes) {
        let route = Vec::from_iter(self.choose_live_relay(leader));
        self.start_route(leader, route, self.seal_envelope(Some(leader), Body::Transactions(payload)));
    }

    /// Returns the connected common neighbor that was heard last, if `leader` needs a relay. A machine that has lost
    /// power stays connected until the transport's idle timeout, and a lost batch waits for the next leader.
    fn choose_live_relay(&mut self, leader: ValidatorId) -> Option<ValidatorId> {
        if self.grid.are_neighbors(leader, self.config.own_id) || (self.links.is_connected)(leader) {
            return None;
        }
        let recent_time = self.now.saturating_sub(self.config.slot_duration * RECENT_ARRIVAL_SLOTS);
        let get_arrival_time =
            |relay: &ValidatorId| self.routes.arrival_times.get(relay).map(|time| recent_time.min(*time));
        let mut relays = self.list_common_neighbors(leader);
        relays.retain(|relay| (self.links.is_connected)(*relay));
        let latest_time = relays.iter().map(get_arrival_time).max()?;
        relays.retain(|relay| get_arrival_time(relay) == latest_time);
        self.links.choose_connected(relays)
    }

    fn start_route(&mut self, destination: ValidatorId, route: Vec<ValidatorId>, envelope: Envelope) {
        let mut routed = Routed { destination, route, visited: Vec::new(), envelope };
        let hop = self.take_next_hop(&mut routed);
        self.links.send_item(hop.as_slice(), Channel::Transaction, &Item::Routed(routed));
    }

    /// Returns a route for a repeated request. It varies, because both common neighbors may be faulty.
    fn choose_detour(&mut self) -> Vec<ValidatorId> {
        let relay = match self.links.random.random_range(0..4) {
            0 => self.links.choose_neighbor(|_| true),
            1 => self.refresh_shortcut(),
            _ => None,
        };
        Vec::from_iter(relay)
    }

    fn take_next_hop(&mut self, routed: &mut Routed) -> Option<ValidatorId> {
        let (grid, own_id, destination) = (self.grid, self.config.own_id, routed.destination);
        if let Some(relay) = routed.route.pop() {
            return Some(relay).filter(|relay| self.is_peer(*relay));
        }
        if grid.are_neighbors(destination, own_id) || (self.links.is_connected)(destination) {
            return Some(destination);
        }
        let common_neighbors = self.list_common_neighbors(destination);
        let is_unvisited =
            |peer: &ValidatorId| *peer != routed.envelope.origin && !routed.visited.contains(peer);
        let hop = self.links.choose_connected(common_neighbors.into_iter().filter(is_unvisited));
        (hop.or_else(|| self.links.choose_neighbor(is_unvisited)))
            .or_else(|| (routed.envelope.origin == own_id).then(|| self.refresh_shortcut()).flatten())
    }

    /// Lists our neighbors in the row and in the column of the distant validator `peer`.
    fn list_common_neighbors(&self, peer: ValidatorId) -> Vec<ValidatorId> {
        let (grid, own_id) = (self.grid, self.config.own_id);
        let find_crossing = |(left, right)| grid.get_validator(grid.get_row(left), grid.get_column(right));
        [(own_id, peer), (peer, own_id)].into_iter().filter_map(find_crossing).collect()
    }

    pub(super) fn handle_routed(&mut self, from: ValidatorId, mut routed: Routed) {
        if routed.visited.len() + routed.route.len() > MAX_RELAYS || !self.is_peer(routed.envelope.origin) {
            return;
        }
        if routed.destination == self.config.own_id {
            // Relays do not verify what they forward, so the sender is not blamed. The reply goes to it first,
            // whatever it claims to have visited.
            routed.visited.pop();
            routed.visited.push(from);
            self.counters.invalid_item_count +=
                u64::from(!self.open_envelope(routed.visited, routed.envelope));
            return;
        }
        let hop = if self.is_peer(routed.destination) { self.take_next_hop(&mut routed) } else { None };
        // A route that a peer chose must not make us open connections.
        let Some(hop) = hop.filter(|hop| (self.links.is_connected)(*hop)) else { return };
        routed.visited.push(self.config.own_id);
        if matches!(routed.envelope.body, Body::Transactions(_)) {
            self.links.send_item(&[hop], Channel::Transaction, &Item::Routed(routed));
        } else {
            // A whole column's replies then reach the requester in a few frames.
            let deadline = self.now + self.config.slot_duration / 16;
            self.links.defer_item(hop, Channel::Transaction, &Item::Routed(routed), deadline);
        }
    }

    pub(super) fn broadcast_request(&mut self, message: Message) {
        let nonce = if let Message::RootRequest { nonce } = message { Some(nonce) } else { None };
        let request = self.seal_envelope(None, Body::Message(message));
        let broadcast = Broadcast::Request(request.clone());
        self.start_broadcast(&broadcast, 1);
        if self.links.is_isolated() {
            let shortcut = self.refresh_shortcut();
            self.send_broadcast(shortcut.as_slice(), Relay::Column, &broadcast);
        }
        if let (Some(nonce), None) = (nonce, &self.routes.read_round) {
            let mut replied = SignerSet::new(self.grid.get_validator_count());
            replied.insert(self.config.own_id);
            let retry_at = self.now + self.config.slot_duration * READ_RETRY_SLOTS;
            self.routes.read_round = Some(ReadRound { request, nonce, replied, retry_count: 0, retry_at });
        }
    }

    pub(super) fn record_read_reply(&mut self, from: ValidatorId, message: &Message) {
        if let (Message::RootReply { nonce, .. }, Some(round)) = (message, &mut self.routes.read_round)
            && *nonce == round.nonce
        {
            round.replied.insert(from);
        }
    }

    /// Repeats the oldest open read request to each validator that has not replied.
    pub(super) fn advance_read_retry(&mut self) -> Option<Duration> {
        if let Some(mut round) = self.routes.read_round.take_if(|round| round.retry_at <= self.now) {
            let stakes = self.config.protocol.get_stakes(self.certificates.get_window());
            if round.retry_count == MAX_READ_RETRIES
                || stakes.is_quorum(stakes.sum_stake(round.replied.iter()))
            {
                return None;
            }
            let validators = (0..=u16::MAX).take(self.grid.get_validator_count()).map(ValidatorId);
            for destination in validators.filter(|validator| !round.replied.contains(*validator)) {
                let route = self.choose_detour();
                self.start_route(destination, route, round.request.clone());
            }
            round.retry_count += 1;
            round.retry_at = self.now + self.config.slot_duration * READ_RETRY_SLOTS;
            self.routes.read_round = Some(round);
        }
        self.routes.read_round.as_ref().map(|round| round.retry_at)
    }
}
