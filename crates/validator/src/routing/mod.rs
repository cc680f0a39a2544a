//! Maps the validator's traffic to transport channels, in both directions.

mod mesh;
mod overlay;

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use mesa_consensus::{Authenticator, Input, LeaderView, Message, Proposal};
use mesa_network::{Channel, NetworkHandle, RunningTransport, Transport, TransportConfig};
use mesa_overlay::{Event, Grid, MAX_FULL_MESH_VALIDATORS, configure_core};
use mesa_types::{ChainId, ValidatorId};

use crate::Config;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::mempool_service::MempoolHandle;
use crate::receipt_exchange::{self, ReceiptHandle, is_receipt_frame};
use crate::state_sync::SyncHandle;
use mesh::Mesh;
use overlay::OverlayHandle;

/// How consensus messages, proposals and transactions travel. Repair and state sync always go directly.
#[derive(Clone)]
enum Topology {
    Mesh(Mesh),
    Overlay(OverlayHandle),
}

/// Sends to other validators from any thread, without blocking.
#[derive(Clone)]
pub(crate) struct Router {
    pub network: NetworkHandle,
    topology: Topology,
}

fn deliver_proposal(inbox: &Inbox, chain_id: &ChainId, from: ValidatorId, bytes: Bytes) {
    match Proposal::decode(chain_id, bytes) {
        Ok(proposal) => inbox.post_from_peer(from, [Input::Proposal { from, proposal }]),
        Err(error) => tracing::debug!(%from, %error, "proposal discarded"),
    }
}

fn bind_transport(config: &Config, identity: &Identity, grid: Option<Grid>) -> anyhow::Result<Transport> {
    let listener = TcpListener::bind(config.peer_listen)
        .with_context(|| format!("cannot bind peer_listen {}", config.peer_listen))?;
    let mut options = config.tuning.transport.clone();
    if options.io_thread_count == 0 {
        options.io_thread_count =
            if grid.is_some() { 1 } else { (config.tuning.get_core_count() / 2).clamp(1, 4) };
    }
    let transport_config = TransportConfig {
        chain_id: identity.chain_id,
        own_id: identity.validator,
        key_seed: identity.keys.get_signing_key().get_seed(),
        validator_keys: identity.genesis.validators.iter().map(|validator| validator.key).collect(),
        addresses: identity.peer_addresses.clone(),
        neighbors: grid.map(|grid| grid.list_neighbors(identity.validator)),
        options,
    };
    Ok(Transport::new(transport_config, listener)?)
}

impl Router {
    /// Listens for peers and starts delivering their frames. It adapts `core_config` to the topology.
    pub fn start(
        config: &Config,
        identity: &Identity,
        core_config: &mut mesa_consensus::Config,
        authenticator: Arc<dyn Authenticator>,
        inbox: Inbox,
        mempool: MempoolHandle,
        (sync, receipts): (SyncHandle, ReceiptHandle),
    ) -> anyhow::Result<(Self, RunningTransport)> {
        let (chain_id, validator_count) = (identity.chain_id, identity.genesis.validators.len());
        let grid = (validator_count > MAX_FULL_MESH_VALIDATORS).then(|| Grid::new(validator_count));
        let transport = bind_transport(config, identity, grid)?;
        let network = transport.get_handle();
        let topology = if let Some(grid) = grid {
            let overlay_config = overlay::build_config(identity, core_config.protocol.clone(), authenticator);
            configure_core(core_config, &grid, overlay_config.slot_duration);
            Topology::Overlay(OverlayHandle::start(overlay_config, network.clone(), inbox.clone(), mempool)?)
        } else {
            Topology::Mesh(Mesh::start(
                config,
                identity,
                core_config.protocol.clone(),
                network.clone(),
                inbox.clone(),
                mempool,
            )?)
        };
        let router = Self { network, topology: topology.clone() };
        let running = transport.start(move |from, channel, frame| match (channel, &topology) {
            (Channel::Repair, _) => deliver_proposal(&inbox, &chain_id, from, frame),
            (Channel::Sync, _) if is_receipt_frame(&frame) => {
                receipts.post_event(receipt_exchange::Event::Frame(from, frame))
            }
            (Channel::Sync, _) => sync.handle_frame(from, &frame),
            (_, Topology::Mesh(mesh)) => mesh.handle_frame(from, channel, frame),
            (_, Topology::Overlay(overlay)) => overlay.post_frame(from, frame),
        })?;
        Ok((router, running))
    }

    pub fn update_view(&self, view: &LeaderView) {
        match &self.topology {
            Topology::Mesh(mesh) => mesh.update_view(view),
            Topology::Overlay(overlay) => overlay.post_event(Event::ViewChanged(view.clone())),
        }
    }

    pub fn send_message(&self, to: ValidatorId, message: Message) {
        match &self.topology {
            Topology::Mesh(_) => {
                self.network.send_frame(to, Channel::Consensus, Message::encode_list(&[message]))
            }
            Topology::Overlay(overlay) => overlay.post_event(Event::Send { to, message }),
        }
    }

    pub fn broadcast_messages(&self, messages: Vec<Message>) {
        match &self.topology {
            Topology::Mesh(_) => {
                self.network.broadcast_frame(Channel::Consensus, Message::encode_list(&messages))
            }
            Topology::Overlay(overlay) => overlay.post_event(Event::Broadcast(messages)),
        }
    }

    pub fn disseminate_proposal(&self, proposal: &Proposal) {
        match &self.topology {
            Topology::Mesh(mesh) => mesh.disseminate_proposal(proposal),
            Topology::Overlay(overlay) => overlay.post_event(Event::Disseminate(proposal.clone())),
        }
    }

    pub fn send_proposal(&self, to: ValidatorId, encoded_proposal: Bytes) {
        self.network.send_frame(to, Channel::Repair, encoded_proposal);
    }

    pub fn forward_transactions(&self, leader: ValidatorId, payload: Bytes) {
        match &self.topology {
            Topology::Mesh(_) => self.network.send_frame(leader, Channel::Transaction, payload),
            Topology::Overlay(overlay) => overlay.post_event(Event::ForwardTransactions { leader, payload }),
        }
    }
}
