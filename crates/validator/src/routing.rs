//! Maps the validator's traffic to transport channels, in both directions.

use std::net::TcpListener;
use std::sync::Arc;

use anyhow::Context;
use bytes::Bytes;
use mesa_consensus::{Input, LeaderView, Message, Proposal, window};
use mesa_network::dissemination::{DisseminationConfig, ReceivedProposal};
use mesa_network::{Channel, Disseminator, NetworkHandle, RunningTransport, Transport, TransportConfig};
use mesa_types::{ChainId, Slot, ValidatorId};
use parking_lot::RwLock;

use crate::Config;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::mempool_service::MempoolHandle;

/// Shards are collected for slots this close to the next one. Consensus repairs any other block.
const MAX_SLOT_DISTANCE: u64 = 64;

/// Sends to other validators from any thread, without blocking.
#[derive(Clone)]
pub(crate) struct Router {
    pub network: NetworkHandle,
    disseminator: Disseminator,
    view: Arc<RwLock<LeaderView>>,
}

fn deliver_proposal(inbox: &Inbox, chain_id: &ChainId, from: ValidatorId, bytes: Bytes) {
    match Proposal::decode(chain_id, bytes) {
        Ok(proposal) => inbox.post_from_peer(from, [Input::Proposal { from, proposal }]),
        Err(error) => tracing::debug!(%from, %error, "proposal discarded"),
    }
}

impl Router {
    /// Listens for peers and starts delivering their frames.
    pub fn start(
        config: &Config,
        identity: &Identity,
        inbox: Inbox,
        mempool: MempoolHandle,
    ) -> anyhow::Result<(Self, RunningTransport)> {
        let (chain_id, own_id) = (identity.chain_id, identity.validator);
        let listener = TcpListener::bind(config.peer_listen)
            .with_context(|| format!("cannot bind peer_listen {}", config.peer_listen))?;
        let mut options = config.tuning.transport.clone();
        if options.io_thread_count == 0 {
            options.io_thread_count = (config.tuning.get_core_count() / 2).clamp(1, 4);
        }
        let transport_config = TransportConfig {
            chain_id,
            own_id,
            key_seed: identity.keys.signing_key().seed(),
            validator_keys: identity.genesis.validators.iter().map(|validator| validator.key).collect(),
            addresses: identity.peer_addresses.clone(),
            neighbors: None,
            options,
        };
        let transport = Transport::new(transport_config, listener)?;
        let network = transport.get_handle();
        let view = Arc::new(RwLock::new(LeaderView::default()));
        let dissemination_config = DisseminationConfig {
            committee: identity.committee.clone(),
            own_id,
            key: identity.keys.signing_key().clone(),
            options: config.tuning.dissemination.clone(),
        };
        let (shard_view, shard_inbox) = (view.clone(), inbox.clone());
        let disseminator = Disseminator::start(
            dissemination_config,
            network.clone(),
            move |_, slot: Slot| slot.0.abs_diff(shard_view.read().next_slot.0) <= MAX_SLOT_DISTANCE,
            move |ReceivedProposal { leader, bytes, .. }| {
                deliver_proposal(&shard_inbox, &chain_id, leader, bytes)
            },
        )?;
        let router = Self { network, disseminator: disseminator.clone(), view };
        let running = transport.start(move |from, channel, frame| match channel {
            Channel::Consensus => match Message::decode_list(&frame) {
                Ok(messages) => inbox.post_from_peer(
                    from,
                    messages.into_iter().map(|message| Input::Message { from, message }),
                ),
                Err(error) => tracing::debug!(%from, %error, "consensus frame discarded"),
            },
            Channel::Shard => disseminator.handle_frame(from, frame),
            Channel::Repair => deliver_proposal(&inbox, &chain_id, from, frame),
            Channel::Transaction => mempool.receive_forwarded(from, frame),
            Channel::Sync => {}
        })?;
        Ok((router, running))
    }

    pub fn update_view(&self, view: &LeaderView) {
        self.view.write().clone_from(view);
    }

    pub fn send_message(&self, to: ValidatorId, message: Message) {
        self.network.send(to, Channel::Consensus, Message::encode_list(&[message]));
    }

    pub fn broadcast_messages(&self, messages: Vec<Message>) {
        self.network.broadcast(Channel::Consensus, Message::encode_list(&messages));
    }

    /// Sends our own proposal to everyone. The next leader waits for a window's last block, so it is served first.
    pub fn disseminate_proposal(&self, proposal: &Proposal) {
        let slot = proposal.block.header().slot;
        let next_window = window::get_window(slot) + 1;
        let next_leader = self
            .view
            .read()
            .leaders
            .iter()
            .find(|(window, _)| *window == next_window)
            .map(|(_, leader)| *leader);
        self.disseminator.disseminate(
            slot,
            proposal.encode(),
            next_leader.filter(|_| window::is_last_slot(slot)),
        );
    }

    pub fn send_proposal(&self, to: ValidatorId, encoded_proposal: Bytes) {
        self.network.send(to, Channel::Repair, encoded_proposal);
    }

    pub fn forward_transactions(&self, leader: ValidatorId, frame: Bytes) {
        self.network.send(leader, Channel::Transaction, frame);
    }
}
