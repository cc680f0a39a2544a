//! Maps a validator's traffic to frames and channels, in both directions.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::{Input, LeaderView, Message, PeerStatus, Proposal, Protocol, window};
use mesa_mempool::{Destination, Layout, Mempool, PackedBlock, is_lane_frame};
use mesa_network::Channel;
use mesa_network::dissemination::{OutgoingProposal, is_shard_frame};
use mesa_network::forwarding::PeerLocation;
use mesa_overlay::{Action, Event as OverlayEvent, RecentLeaders};
use mesa_types::{Block, BlockId, ChainId, SetProof, Slot, ValidatorId};
use parking_lot::{Mutex, RwLock};

use crate::Topology;
use crate::receipts::is_receipt_frame;

/// Shards are collected for windows this close to the current one.
const MAX_WINDOW_DISTANCE: u64 = 16;
/// A leader signs its blocks one at a time, so a window of layouts includes every block that may still be sent.
const MAX_LAYOUT_COUNT: usize = Slot::PER_WINDOW as usize;
/// A further deferred message is broadcast at once.
const MAX_DEFERRED_MESSAGES: usize = 8;
/// This many upcoming leaders get each batch without a relay.
const NEXT_LEADER_COUNT: usize = 2;

/// What this validator sends, before it is encoded.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Outbound {
    /// A message for one peer.
    Message { to: ValidatorId, message: Message },
    /// Messages for every other validator. The deferred ones precede them.
    Broadcast(Vec<Message>),
    /// A message for every other validator that waits for the next broadcast of messages or of a lane's batch.
    DeferredBroadcast(Message),
    /// The deferred messages, if more than the last `recent_count` are unsent.
    FlushDeferred { recent_count: usize },
    /// Our own proposal, for every other validator.
    Disseminate(Proposal),
    /// A requested proposal from memory.
    Proposal { to: ValidatorId, proposal: Proposal },
    /// A requested proposal in the encoding of the log.
    StoredProposal { to: ValidatorId, bytes: Bytes },
    /// A frame of the mempool.
    Transactions(Destination, Bytes),
}

/// The component that handles something next.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
#[allow(clippy::large_enum_variant, reason = "a route is consumed by the caller at once")]
pub enum Route {
    /// Any number of routes, in order.
    Sequence(Vec<Route>),
    /// The transport sends `frame` to one peer.
    Send { to: ValidatorId, channel: Channel, frame: Bytes },
    /// The transport sends `frames` to every peer in one write, and to `last_peers` after the others.
    /// A lane's batch has the upcoming `leaders`, and may reach the other peers through relays.
    Broadcast {
        frames: Vec<(Channel, Bytes)>,
        last_peers: Vec<ValidatorId>,
        leaders: Option<Vec<ValidatorId>>,
    },
    /// The disseminator sends our proposal.
    Disseminate(OutgoingProposal),
    /// The disseminator receives `frame`. Its proposals go to [`Router::route_disseminated`].
    ShardFrame { from: ValidatorId, frame: Bytes },
    /// The overlay handles the event. Its actions go to [`Router::route_overlay_action`].
    Overlay(OverlayEvent),
    /// The event queue receives `inputs`, within the limits of `from`.
    PeerInputs { from: ValidatorId, inputs: Vec<Input> },
    /// The event queue receives an input that must not be dropped.
    LocalInput(Input),
    /// The mempool receives the frame `payload` from `origin`.
    Transactions { origin: ValidatorId, payload: Bytes },
    /// The mempool rebuilds the proposal that `bytes` describe. The result goes to [`Router::route_proposal`].
    CompactProposal { leader: ValidatorId, bytes: Bytes },
    /// The receipt exchange receives `frame`.
    ReceiptFrame { from: ValidatorId, frame: Bytes },
    /// State sync receives `frame`.
    SyncFrame { from: ValidatorId, frame: Bytes },
}

fn encode_messages(messages: Vec<Message>) -> Vec<(Channel, Bytes)> {
    Vec::from_iter((!messages.is_empty()).then(|| (Channel::Consensus, Message::encode_list(&messages))))
}

/// Encodes, decodes and addresses. Any thread may call it, and clones share the leader predictions.
#[derive(Clone)]
pub struct Router {
    chain_id: ChainId,
    topology: Topology,
    leaders: Arc<RwLock<RecentLeaders>>,
    /// The layouts of our latest blocks, newest first.
    layouts: Arc<RwLock<VecDeque<(BlockId, Layout)>>>,
    deferred_messages: Arc<Mutex<Vec<Message>>>,
    /// The leaders that may pack a batch that is sent now.
    next_leaders: Arc<Mutex<Vec<ValidatorId>>>,
}

impl Router {
    /// Builds the router of a starting validator.
    pub fn new(protocol: Arc<Protocol>, topology: Topology) -> Self {
        let chain_id = protocol.get_chain_id();
        let leaders = Arc::new(RwLock::new(RecentLeaders::new(protocol, MAX_WINDOW_DISTANCE)));
        let (layouts, deferred_messages, next_leaders) = Default::default();
        Self { chain_id, topology, leaders, layouts, deferred_messages, next_leaders }
    }

    /// Returns the block of `packed`, and keeps its layout for when consensus disseminates it.
    pub fn record_packed(&self, PackedBlock { block, layout }: PackedBlock) -> Block {
        if let Some(layout) = layout {
            let mut layouts = self.layouts.write();
            layouts.truncate(MAX_LAYOUT_COUNT - 1);
            layouts.push_front((block.get_id(), layout));
        }
        block
    }

    /// Follows the core's latest view.
    pub fn route_view(&self, view: &LeaderView) -> Option<Route> {
        self.leaders.write().record_view(view);
        *self.next_leaders.lock() =
            view.leaders.iter().take(NEXT_LEADER_COUNT).map(|(_, leader)| *leader).collect();
        self.topology.get_grid().map(|_| Route::Overlay(OverlayEvent::ViewChanged(view.clone())))
    }

    /// Follows an [`Effect::SetAdopted`](crate::Effect::SetAdopted).
    pub fn route_set_proof(&self, proof: &Arc<SetProof>) -> Option<Route> {
        self.leaders.write().adopt_set(proof);
        matches!(self.topology, Topology::Overlay(_))
            .then(|| Route::Overlay(OverlayEvent::SetAdopted(proof.clone())))
    }

    /// Returns what the transport needs of an [`Effect::PeersChanged`](crate::Effect::PeersChanged).
    pub fn list_peer_locations(statuses: &[PeerStatus]) -> Vec<PeerLocation> {
        let convert_status = |status: &PeerStatus| PeerLocation {
            site: status.site,
            is_available: status.is_available(),
            is_outdated: status.is_outdated,
        };
        statuses.iter().map(convert_status).collect()
    }

    /// Whether the disseminator collects the shards of `leader` for `slot`.
    pub fn is_plausible_leader(&self, leader: ValidatorId, slot: Slot) -> bool {
        self.leaders.read().is_plausible(leader, slot)
    }

    /// Returns the leader that the core of a mesh has predicted for `window`.
    pub fn get_predicted_leader(&self, window: window::Window) -> Option<ValidatorId> {
        self.leaders.read().get_predicted_leader(window)
    }

    /// Encodes and addresses what this validator sends.
    pub fn route_outbound(&self, outbound: Outbound) -> Route {
        match (outbound, self.topology) {
            (Outbound::Proposal { to, proposal }, _) => {
                Route::Send { to, channel: Channel::Repair, frame: proposal.encode() }
            }
            (Outbound::StoredProposal { to, bytes }, _) => {
                Route::Send { to, channel: Channel::Repair, frame: bytes }
            }
            (Outbound::Message { to, message }, Topology::Mesh) => {
                Route::Send { to, channel: Channel::Consensus, frame: Message::encode_list(&[message]) }
            }
            (Outbound::Broadcast(messages), _) => self.route_broadcast(messages),
            (Outbound::DeferredBroadcast(message), _) => {
                if self.deferred_messages.lock().len() >= MAX_DEFERRED_MESSAGES {
                    return self.route_broadcast(vec![message]);
                }
                self.deferred_messages.lock().push(message);
                Route::Sequence(Vec::new())
            }
            (Outbound::FlushDeferred { recent_count }, _) => {
                let is_due = self.deferred_messages.lock().len() > recent_count;
                if is_due { self.route_broadcast(Vec::new()) } else { Route::Sequence(Vec::new()) }
            }
            (Outbound::Disseminate(proposal), Topology::Mesh) => {
                // The next leader waits for a window's last block, so it is served first.
                let slot = proposal.block.get_header().slot;
                let next_leader = self.get_predicted_leader(window::get_window(slot) + 1);
                let next_leader = next_leader.filter(|_| window::is_last_slot(slot));
                let layouts = self.layouts.read();
                let bytes = match layouts.iter().find(|(block_id, _)| *block_id == proposal.block.get_id()) {
                    Some((_, layout)) => layout.encode_proposal(&proposal),
                    None => proposal.encode(),
                };
                Route::Disseminate(OutgoingProposal { slot, bytes, next_leader })
            }
            (Outbound::Transactions(Destination::Leader(leader), payload), Topology::Overlay(_)) => {
                Route::Overlay(OverlayEvent::ForwardTransactions { leader, payload })
            }
            (Outbound::Transactions(destination, frame), _) => match destination {
                Destination::Leader(to) | Destination::Peer(to) => {
                    Route::Send { to, channel: Channel::Transaction, frame }
                }
                Destination::UrgentPeer(to) => Route::Send { to, channel: Channel::Repair, frame },
                Destination::AllPeersLeadersLast(leaders) => {
                    self.route_lane_broadcast(frame, leaders.to_vec())
                }
                Destination::AllPeers => self.route_lane_broadcast(frame, Vec::new()),
            },
            (Outbound::Message { to, message }, Topology::Overlay(_)) => {
                Route::Overlay(OverlayEvent::Send { to, message })
            }
            (Outbound::Disseminate(proposal), Topology::Overlay(_)) => {
                Route::Overlay(OverlayEvent::Disseminate(proposal))
            }
        }
    }

    /// Adds the deferred messages to `frame`, because a write costs more than its bytes.
    fn route_lane_broadcast(&self, frame: Bytes, mut last_peers: Vec<ValidatorId>) -> Route {
        let messages = std::mem::take(&mut *self.deferred_messages.lock());
        let mut frames = encode_messages(messages);
        let leaders = (!Mempool::is_urgent_frame(&frame)).then(|| self.next_leaders.lock().clone());
        frames.push((Channel::Transaction, frame));
        last_peers.dedup();
        Route::Broadcast { frames, last_peers, leaders }
    }

    fn route_broadcast(&self, new_messages: Vec<Message>) -> Route {
        let mut messages = std::mem::take(&mut *self.deferred_messages.lock());
        messages.extend(new_messages);
        match self.topology {
            _ if messages.is_empty() => Route::Sequence(Vec::new()),
            Topology::Mesh => {
                Route::Broadcast { frames: encode_messages(messages), last_peers: Vec::new(), leaders: None }
            }
            Topology::Overlay(_) => Route::Overlay(OverlayEvent::Broadcast(messages)),
        }
    }

    /// Decodes a frame of the authenticated peer `from`. Returns `None` if it is malformed.
    pub fn route_frame(&self, from: ValidatorId, channel: Channel, frame: Bytes) -> Option<Route> {
        match (channel, self.topology) {
            (Channel::Repair, Topology::Mesh) if is_lane_frame(&frame) => {
                Some(Route::Transactions { origin: from, payload: frame })
            }
            (Channel::Repair, _) => self.route_proposal(from, frame),
            (Channel::Sync, _) if is_receipt_frame(&frame) => Some(Route::ReceiptFrame { from, frame }),
            (Channel::Sync, _) => Some(Route::SyncFrame { from, frame }),
            (Channel::Shard, _) if is_shard_frame(&frame) => Some(Route::ShardFrame { from, frame }),
            (_, Topology::Overlay(_)) => Some(Route::Overlay(OverlayEvent::Frame { from, frame })),
            (Channel::Shard, Topology::Mesh) => Some(Route::ShardFrame { from, frame }),
            (Channel::Transaction, Topology::Mesh) => {
                Some(Route::Transactions { origin: from, payload: frame })
            }
            (Channel::Consensus, Topology::Mesh) => {
                let messages = Message::decode_list(&frame)
                    .inspect_err(|error| tracing::debug!(%from, %error, "consensus frame discarded"))
                    .ok()?;
                let inputs = messages.into_iter().map(|message| Input::Message { from, message }).collect();
                Some(Route::PeerInputs { from, inputs })
            }
        }
    }

    /// Addresses a proposal that the disseminator has received from the scheduled `leader`.
    pub fn route_disseminated(&self, leader: ValidatorId, bytes: Bytes) -> Option<Route> {
        if is_lane_frame(&bytes) && self.topology.get_grid().is_none() {
            Some(Route::CompactProposal { leader, bytes })
        } else {
            self.route_proposal(leader, bytes)
        }
    }

    /// Decodes a proposal that `from` served or disseminated, which hashes its payload. Returns `None` if it is malformed.
    pub fn route_proposal(&self, from: ValidatorId, bytes: Bytes) -> Option<Route> {
        let proposal = Proposal::decode(&self.chain_id, bytes)
            .inspect_err(|error| tracing::debug!(%from, %error, "proposal discarded"))
            .ok()?;
        let arrival = Route::Overlay(OverlayEvent::BlockReceived { from, block_id: proposal.block.get_id() });
        let delivery = Route::PeerInputs { from, inputs: vec![Input::Proposal { from, proposal }] };
        Some(match self.topology {
            Topology::Mesh => delivery,
            Topology::Overlay(_) => Route::Sequence(vec![delivery, arrival]),
        })
    }

    /// Addresses an action of the overlay.
    pub fn route_overlay_action(action: Action) -> Route {
        match action {
            Action::Send { to, channel, frame } => Route::Send { to, channel, frame },
            Action::SendShards(proposal) => Route::Disseminate(proposal),
            Action::ReceiveTransactions { origin, payload } => Route::Transactions { origin, payload },
            Action::DeliverCertificate { message, .. } => Route::LocalInput(Input::Certificate(message)),
            Action::DeliverMessage { from, message } => {
                Route::PeerInputs { from, inputs: vec![Input::Message { from, message }] }
            }
            Action::DeliverProposal { from, proposal } => {
                Route::PeerInputs { from, inputs: vec![Input::Proposal { from, proposal }] }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use mesa_crypto::ValidatorKeys;
    use mesa_types::genesis::SignatureScheme;
    use mesa_types::{Genesis, Hash};

    use super::*;

    fn list_frames(route: Route) -> Vec<Bytes> {
        match route {
            Route::Sequence(routes) if routes.is_empty() => Vec::new(),
            Route::Broadcast { frames, .. } => frames.into_iter().map(|(_, frame)| frame).collect(),
            _ => panic!("the route is {route:?}, expected a broadcast"),
        }
    }

    #[test]
    fn deferred_message_leaves_once_with_the_next_batch_or_broadcast() {
        let scheme = SignatureScheme::Ed25519;
        let genesis = Genesis {
            version: 1,
            rules_version: None,
            predecessor: None,
            name: "routing".into(),
            state_hash: Hash::ZERO,
            scheme,
            slot_duration_ms: 10,
            window_timeout_ms: 200,
            epoch_length_windows: 1_000,
            max_block_bytes: 1 << 20,
            validators: vec![ValidatorKeys::from_seed([1; 32]).to_validator_info(1, scheme)],
        };
        let router = Router::new(Arc::new(Protocol::new(&genesis)), Topology::Mesh);
        let send_outbound = |outbound| list_frames(router.route_outbound(outbound));
        let build_message = |nonce| Message::RootRequest { nonce };
        let batch = Bytes::from_static(b"batch");

        assert!(send_outbound(Outbound::DeferredBroadcast(build_message(1))).is_empty());
        let frames = send_outbound(Outbound::Transactions(Destination::AllPeers, batch.clone()));
        assert_eq!(frames, [Message::encode_list(&[build_message(1)]), batch]);
        assert!(send_outbound(Outbound::Broadcast(Vec::new())).is_empty());

        // The deadline of a message that left with a batch does not send a later one.
        send_outbound(Outbound::DeferredBroadcast(build_message(5)));
        assert!(send_outbound(Outbound::FlushDeferred { recent_count: 1 }).is_empty());
        let frames = send_outbound(Outbound::FlushDeferred { recent_count: 0 });
        assert_eq!(frames, [Message::encode_list(&[build_message(5)])]);

        send_outbound(Outbound::DeferredBroadcast(build_message(2)));
        let frames = send_outbound(Outbound::Broadcast(vec![build_message(3)]));
        assert_eq!(frames, [Message::encode_list(&[2, 3].map(build_message))]);
    }
}
