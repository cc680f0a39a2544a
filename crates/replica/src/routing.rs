//! Maps a validator's traffic to frames and channels, in both directions.

use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::{Input, LeaderView, Message, Proposal, Protocol, window};
use mesa_network::Channel;
use mesa_network::dissemination::OutgoingProposal;
use mesa_overlay::{Action, Event as OverlayEvent, RecentLeaders};
use mesa_types::{ChainId, Slot, ValidatorId};
use parking_lot::RwLock;

use crate::Topology;
use crate::receipts::is_receipt_frame;

/// Shards are collected for windows this close to the current one.
const MAX_WINDOW_DISTANCE: u64 = 16;

/// What this validator sends, before it is encoded.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
pub enum Outbound {
    /// A message for one peer.
    Message { to: ValidatorId, message: Message },
    /// Messages for every other validator.
    Broadcast(Vec<Message>),
    /// Our own proposal, for every other validator.
    Disseminate(Proposal),
    /// A requested proposal from memory.
    Proposal { to: ValidatorId, proposal: Proposal },
    /// A requested proposal in the encoding of the log.
    StoredProposal { to: ValidatorId, bytes: Bytes },
    /// A frame of the mempool for an upcoming leader.
    Transactions { leader: ValidatorId, payload: Bytes },
}

/// The component that handles something next.
#[derive(Clone, Debug)]
#[allow(missing_docs, reason = "the variants' comments describe their fields")]
#[allow(clippy::large_enum_variant, reason = "a route is consumed by the caller at once")]
pub enum Route {
    /// The transport sends `frame` to one peer.
    Send { to: ValidatorId, channel: Channel, frame: Bytes },
    /// The transport sends `frame` to every peer.
    Broadcast { channel: Channel, frame: Bytes },
    /// The disseminator of a mesh sends our proposal.
    Disseminate(OutgoingProposal),
    /// The disseminator of a mesh receives `frame`. Its proposals go to [`Router::route_proposal`].
    ShardFrame { from: ValidatorId, frame: Bytes },
    /// The overlay handles the event. Its actions go to [`Router::route_overlay_action`].
    Overlay(OverlayEvent),
    /// The event queue receives `inputs`, within the limits of `from`.
    PeerInputs { from: ValidatorId, inputs: Vec<Input> },
    /// The event queue receives an input that must not be dropped.
    LocalInput(Input),
    /// The mempool receives the `payload` that `origin` forwarded.
    Transactions { origin: ValidatorId, payload: Bytes },
    /// The receipt exchange receives `frame`.
    ReceiptFrame { from: ValidatorId, frame: Bytes },
    /// State sync receives `frame`.
    SyncFrame { from: ValidatorId, frame: Bytes },
}

/// Encodes, decodes and addresses. Any thread may call it, and clones share the leader predictions.
#[derive(Clone)]
pub struct Router {
    chain_id: ChainId,
    topology: Topology,
    leaders: Arc<RwLock<RecentLeaders>>,
}

impl Router {
    /// Builds the router of a starting validator.
    pub fn new(protocol: Arc<Protocol>, topology: Topology) -> Self {
        let chain_id = protocol.get_chain_id();
        let leaders = Arc::new(RwLock::new(RecentLeaders::new(protocol, MAX_WINDOW_DISTANCE)));
        Self { chain_id, topology, leaders }
    }

    /// Follows the core's latest view.
    pub fn route_view(&self, view: &LeaderView) -> Option<Route> {
        match self.topology {
            Topology::Mesh => {
                self.leaders.write().record_view(view);
                None
            }
            Topology::Overlay(_) => Some(Route::Overlay(OverlayEvent::ViewChanged(view.clone()))),
        }
    }

    /// Whether a mesh collects the shards of `leader` for `slot`.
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
            (Outbound::Broadcast(messages), Topology::Mesh) => {
                Route::Broadcast { channel: Channel::Consensus, frame: Message::encode_list(&messages) }
            }
            (Outbound::Disseminate(proposal), Topology::Mesh) => {
                // The next leader waits for a window's last block, so it is served first.
                let slot = proposal.block.get_header().slot;
                let next_leader = self.get_predicted_leader(window::get_window(slot) + 1);
                let next_leader = next_leader.filter(|_| window::is_last_slot(slot));
                Route::Disseminate(OutgoingProposal { slot, bytes: proposal.encode(), next_leader })
            }
            (Outbound::Transactions { leader, payload }, Topology::Mesh) => {
                Route::Send { to: leader, channel: Channel::Transaction, frame: payload }
            }
            (Outbound::Message { to, message }, Topology::Overlay(_)) => {
                Route::Overlay(OverlayEvent::Send { to, message })
            }
            (Outbound::Broadcast(messages), Topology::Overlay(_)) => {
                Route::Overlay(OverlayEvent::Broadcast(messages))
            }
            (Outbound::Disseminate(proposal), Topology::Overlay(_)) => {
                Route::Overlay(OverlayEvent::Disseminate(proposal))
            }
            (Outbound::Transactions { leader, payload }, Topology::Overlay(_)) => {
                Route::Overlay(OverlayEvent::ForwardTransactions { leader, payload })
            }
        }
    }

    /// Decodes a frame of the authenticated peer `from`. Returns `None` if it is malformed.
    pub fn route_frame(&self, from: ValidatorId, channel: Channel, frame: Bytes) -> Option<Route> {
        match (channel, self.topology) {
            (Channel::Repair, _) => self.route_proposal(from, frame),
            (Channel::Sync, _) if is_receipt_frame(&frame) => Some(Route::ReceiptFrame { from, frame }),
            (Channel::Sync, _) => Some(Route::SyncFrame { from, frame }),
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

    /// Decodes a proposal that `from` served or disseminated, which hashes its payload. Returns `None` if it is malformed.
    pub fn route_proposal(&self, from: ValidatorId, bytes: Bytes) -> Option<Route> {
        let proposal = Proposal::decode(&self.chain_id, bytes)
            .inspect_err(|error| tracing::debug!(%from, %error, "proposal discarded"))
            .ok()?;
        Some(Route::PeerInputs { from, inputs: vec![Input::Proposal { from, proposal }] })
    }

    /// Addresses an action of the overlay.
    pub fn route_overlay_action(action: Action) -> Route {
        match action {
            Action::Send { to, channel, frame } => Route::Send { to, channel, frame },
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
