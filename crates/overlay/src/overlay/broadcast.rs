//! Gets requests and short proposals to everyone in two hops: along the origin's row, then down each column.
//!
//! A long proposal goes as shards instead. Before rules version 5, or if most relays are down, it goes whole and takes a
//! third hop within the column, because a relay's copies for a whole column would take longer than a slot.
//!
//! A column whose relay is disconnected is reached through another row. A validator that a faulty relay has
//! left out learns of the block from an ACK or a certificate, and requests it from that message's sender.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use mesa_consensus::{Message, Proposal};
use mesa_network::Channel;
use mesa_network::dissemination::{MAX_PROPOSAL_PREFIX_BYTES, OutgoingProposal};
use mesa_types::{Block, BlockId, Slot, ValidatorId};
use rand::Rng;
use rustc_hash::FxHashMap;

use super::{Action, Overlay};
use crate::wire::{Body, Broadcast, Envelope, Item, Relay};

/// How often the search for a row with a connection into a column may move on.
const MAX_BRIDGE_HOPS: u8 = 4;
/// The columns for which one validator bridges one broadcast.
const MAX_BRIDGES: u8 = 4;
const MAX_VERSIONS_PER_SLOT: usize = 2;
/// Proposals are relayed if their window is at most this far from ours.
pub(super) const MAX_WINDOW_DISTANCE: u64 = 4;
const MAX_KNOWN_BLOCKS: usize = 64;
const MAX_PENDING_PULLS: usize = 256;
/// A relay divides its column into groups if a copy for each member would exceed this total.
const MAX_COLUMN_BYTES: usize = 1 << 20;
/// Every build that supports this rules version reads [`Relay::Group`].
const FIRST_GROUP_RULES_VERSION: u8 = 3;
/// Every build that supports this rules version relays shards in a grid.
const FIRST_SHARD_RULES_VERSION: u8 = 5;

/// What we have done for one broadcast, so that repeating it amplifies nothing.
#[derive(Default)]
struct RelayRecord {
    has_covered_column: bool,
    has_covered_group: bool,
    bridge_count: u8,
}

impl RelayRecord {
    /// Returns `relay` if it is still allowed.
    fn admit_relay(&mut self, relay: Relay) -> Relay {
        match relay {
            Relay::Column if !std::mem::replace(&mut self.has_covered_column, true) => relay,
            Relay::Group if !std::mem::replace(&mut self.has_covered_group, true) => relay,
            Relay::Bridge { .. } if self.bridge_count < MAX_BRIDGES => {
                self.bridge_count += 1;
                relay
            }
            _ => Relay::None,
        }
    }
}

#[derive(Default)]
pub(super) struct Broadcasts {
    proposals: BTreeMap<(Slot, BlockId), RelayRecord>,
    /// For each origin, the end of its current rate-limit interval and what was relayed in it.
    requests: FxHashMap<ValidatorId, (Duration, RelayRecord)>,
    known_blocks: VecDeque<BlockId>,
    /// When to request which block from whom, earliest first.
    pulls: VecDeque<(Duration, ValidatorId, BlockId)>,
}

impl Broadcasts {
    pub fn has_block(&self, block_id: BlockId) -> bool {
        self.known_blocks.contains(&block_id)
    }

    pub fn record_block(&mut self, block_id: BlockId) {
        if !self.known_blocks.contains(&block_id) {
            self.known_blocks.truncate(MAX_KNOWN_BLOCKS - 1);
            self.known_blocks.push_front(block_id);
            self.pulls.retain(|(_, _, pulled_id)| *pulled_id != block_id);
        }
    }
}

impl Overlay {
    pub(super) fn broadcast_proposal(&mut self, proposal: Proposal) {
        self.broadcasts.record_block(proposal.block.get_id());
        let (bytes, group_size) = (proposal.encode(), self.compute_group_size(&proposal));
        if group_size > 1 && self.can_send_shards(&proposal.block, bytes.len()) {
            let slot = proposal.block.get_header().slot;
            self.deliveries.push_back(Action::SendShards(OutgoingProposal {
                slot,
                bytes,
                next_leader: None,
            }));
        } else {
            self.start_broadcast(&Broadcast::Proposal(bytes), group_size);
        }
    }

    fn can_send_shards(&self, block: &Block, proposal_length: usize) -> bool {
        let relays = self.grid.list_shard_relays(self.config.own_id, block.get_header().slot);
        let connected_count = relays.iter().filter(|relay| (self.links.is_connected)(**relay)).count();
        block.get_header().rules_version >= FIRST_SHARD_RULES_VERSION
            && 2 * connected_count > relays.len()
            && proposal_length <= block.get_payload().len() + MAX_PROPOSAL_PREFIX_BYTES
    }

    /// Returns the number of our column's members that one copy of `proposal` serves.
    fn compute_group_size(&self, Proposal { block, .. }: &Proposal) -> usize {
        if block.get_header().rules_version < FIRST_GROUP_RULES_VERSION {
            return 1;
        }
        let member_count = self.links.column_peers.len() + 1;
        (member_count * block.get_payload().len()).div_ceil(MAX_COLUMN_BYTES).clamp(1, member_count.isqrt())
    }

    pub(super) fn start_broadcast(&mut self, broadcast: &Broadcast, group_size: usize) {
        let own_column = self.grid.get_column(self.config.own_id);
        let mut relays = Vec::new();
        for column in (0..self.grid.get_width()).filter(|column| *column != own_column) {
            match self.find_connected_row_peer(column) {
                Some(relay) => relays.push(relay),
                None => self.bridge_column(column, MAX_BRIDGE_HOPS, broadcast),
            }
        }
        self.send_broadcast(&relays, Relay::Column, broadcast);
        self.relay_broadcast(Relay::Column, broadcast, group_size);
    }

    fn find_connected_row_peer(&self, column: usize) -> Option<ValidatorId> {
        self.grid
            .get_validator(self.grid.get_row(self.config.own_id), column)
            .filter(|peer| (self.links.is_connected)(*peer))
    }

    /// Asks a column peer to reach `column` through its row.
    fn bridge_column(&mut self, column: usize, hops_left: u8, broadcast: &Broadcast) {
        let (grid, column_peers) = (self.grid, self.links.column_peers.clone());
        let candidates = column_peers
            .iter()
            .copied()
            .filter(|peer| grid.get_validator(grid.get_row(*peer), column).is_some());
        if let (Some(peer), Some(hops_left)) =
            (self.links.choose_connected(candidates), hops_left.checked_sub(1))
        {
            self.send_broadcast(&[peer], Relay::Bridge { column: column as u16, hops_left }, broadcast);
        }
    }

    /// Returns peers whose groups cover our connected column peers. The start is random, so that the validators of
    /// one host do not choose their relays on the same hosts.
    fn choose_group_relays(&mut self, group_size: usize) -> Vec<ValidatorId> {
        let own_id = self.config.own_id;
        let mut column = [&[own_id], &*self.links.column_peers].concat();
        let start_index = self.links.random.random_range(0..column.len());
        column.rotate_left(start_index);
        let (mut members, mut relays) = (column.into_iter(), Vec::new());
        while let Some(relay) = members.find(|member| (self.links.is_connected)(*member)) {
            relays.push(relay);
            members.by_ref().take(group_size - 1).for_each(drop);
        }
        relays
    }

    fn relay_broadcast(&mut self, relay: Relay, broadcast: &Broadcast, group_size: usize) {
        let column_peers = self.links.column_peers.clone();
        match relay {
            Relay::None => {}
            Relay::Column if group_size == 1 => self.send_broadcast(&column_peers, Relay::None, broadcast),
            Relay::Column => {
                let relays = self.choose_group_relays(group_size);
                self.send_broadcast(&relays, Relay::Group, broadcast);
            }
            Relay::Group => self.send_broadcast(&column_peers[..group_size - 1], Relay::None, broadcast),
            Relay::Bridge { column, hops_left } => match self.find_connected_row_peer(column.into()) {
                Some(peer) => self.send_broadcast(&[peer], Relay::Column, broadcast),
                None => self.bridge_column(column.into(), hops_left.min(MAX_BRIDGE_HOPS), broadcast),
            },
        }
    }

    pub(super) fn send_broadcast(&mut self, peers: &[ValidatorId], relay: Relay, broadcast: &Broadcast) {
        self.links.send_item(peers, Channel::Shard, &Item::Broadcast { relay, broadcast: broadcast.clone() });
    }

    pub(super) fn handle_broadcast(&mut self, from: ValidatorId, relay: Relay, broadcast: Broadcast) {
        let mut group_size = 1;
        let admitted_relay = match &broadcast {
            Broadcast::Proposal(bytes) => {
                Proposal::decode(&self.config.committee.get_chain_id(), bytes.clone())
                    .ok()
                    .inspect(|proposal| group_size = self.compute_group_size(proposal))
                    .and_then(|proposal| self.handle_proposal(from, relay, proposal))
            }
            Broadcast::Request(envelope) => self.handle_request(from, relay, envelope),
        };
        match admitted_relay {
            Some(relay) => self.relay_broadcast(relay, &broadcast, group_size),
            None => self.record_fault(from),
        }
    }

    /// Returns how to relay the proposal, or `None` if it is invalid.
    fn handle_proposal(&mut self, from: ValidatorId, relay: Relay, proposal: Proposal) -> Option<Relay> {
        let (slot, block_id, leader) =
            (proposal.block.get_header().slot, proposal.block.get_id(), proposal.leader);
        if !self.config.authenticator.verify_proposal(leader, block_id, &proposal.signature) {
            return None;
        }
        self.deliveries.push_back(Action::DeliverProposal { from, proposal });

        if !self.leaders.is_plausible(leader, slot) {
            return Some(Relay::None);
        }
        self.broadcasts.record_block(block_id);
        let proposals = &mut self.broadcasts.proposals;
        proposals.retain(|(slot, _), _| self.leaders.is_recent(*slot));
        let other_versions =
            proposals.keys().filter(|(other_slot, other_id)| *other_slot == slot && *other_id != block_id);
        if other_versions.count() >= MAX_VERSIONS_PER_SLOT {
            return Some(Relay::None);
        }
        Some(proposals.entry((slot, block_id)).or_default().admit_relay(relay))
    }

    /// Returns how to relay the request, or `None` if it is invalid.
    fn handle_request(&mut self, from: ValidatorId, relay: Relay, envelope: &Envelope) -> Option<Relay> {
        let is_request = matches!(
            envelope.body,
            Body::Message(Message::StartupRequest { .. } | Message::RootRequest { .. })
        );
        if !is_request || envelope.recipient.is_some() || !self.open_envelope(vec![from], envelope.clone()) {
            return None;
        }
        if relay == Relay::None {
            return Some(relay);
        }
        let (interval_end, record) = self.broadcasts.requests.entry(envelope.origin).or_default();
        if *interval_end <= self.now {
            (*interval_end, *record) = (self.now + self.config.slot_duration, RelayRecord::default());
        }
        Some(record.admit_relay(relay))
    }

    /// Notes that `peer` knows of `block_id`. If the block does not arrive soon, it is requested from there.
    pub(super) fn schedule_pull(&mut self, peer: ValidatorId, block_id: BlockId) {
        let Broadcasts { known_blocks, pulls, .. } = &mut self.broadcasts;
        let is_pending =
            || pulls.iter().any(|(_, pulled_peer, pulled_id)| *pulled_peer == peer || *pulled_id == block_id);
        if !known_blocks.contains(&block_id) && !is_pending() && pulls.len() < MAX_PENDING_PULLS {
            pulls.push_back((self.now + self.round.get_duration() / 3, peer, block_id));
        }
    }

    pub(super) fn advance_pulls(&mut self) -> Option<Duration> {
        while let Some((_, peer, block_id)) =
            self.broadcasts.pulls.pop_front_if(|(due_at, ..)| *due_at <= self.now)
        {
            self.counters.pull_count += 1;
            self.links.send_item(&[peer], Channel::Consensus, &Item::Direct(Message::BlockRequest(block_id)));
        }
        self.broadcasts.pulls.front().map(|(due_at, ..)| *due_at)
    }
}
