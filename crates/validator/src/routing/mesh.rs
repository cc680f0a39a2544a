//! The topology of a small network, in which every validator is connected to every other.

use std::sync::Arc;

use bytes::Bytes;
use mesa_consensus::{Input, LeaderView, Message, Proposal, Protocol, window};
use mesa_network::dissemination::{DisseminationConfig, ReceivedProposal};
use mesa_network::{Channel, Disseminator, NetworkHandle};
use mesa_overlay::RecentLeaders;
use mesa_types::ValidatorId;
use parking_lot::RwLock;

use super::deliver_proposal;
use crate::Config;
use crate::identity::Identity;
use crate::inbox::Inbox;
use crate::mempool_service::MempoolHandle;

/// Shards are collected for windows this close to the current one.
const MAX_WINDOW_DISTANCE: u64 = 16;

#[derive(Clone)]
pub(super) struct Mesh {
    disseminator: Disseminator,
    leaders: Arc<RwLock<RecentLeaders>>,
    inbox: Inbox,
    mempool: MempoolHandle,
}

impl Mesh {
    pub fn start(
        config: &Config,
        identity: &Identity,
        protocol: Arc<Protocol>,
        network: NetworkHandle,
        inbox: Inbox,
        mempool: MempoolHandle,
    ) -> std::io::Result<Self> {
        let leaders = Arc::new(RwLock::new(RecentLeaders::new(protocol, MAX_WINDOW_DISTANCE)));
        let dissemination_config = DisseminationConfig {
            committee: identity.committee.clone(),
            own_id: identity.validator,
            key: identity.keys.get_signing_key().clone(),
            options: config.tuning.dissemination.clone(),
        };
        let (shard_leaders, shard_inbox, chain_id) = (leaders.clone(), inbox.clone(), identity.chain_id);
        let disseminator = Disseminator::start(
            dissemination_config,
            network,
            move |leader, slot| shard_leaders.read().is_plausible(leader, slot),
            move |ReceivedProposal { leader, bytes, .. }| {
                deliver_proposal(&shard_inbox, &chain_id, leader, bytes)
            },
        )?;
        Ok(Self { disseminator, leaders, inbox, mempool })
    }

    pub fn handle_frame(&self, from: ValidatorId, channel: Channel, frame: Bytes) {
        match channel {
            Channel::Shard => self.disseminator.handle_frame(from, frame),
            Channel::Transaction => self.mempool.receive_forwarded(from, frame),
            _ => match Message::decode_list(&frame) {
                Ok(messages) => self.inbox.post_from_peer(
                    from,
                    messages.into_iter().map(|message| Input::Message { from, message }),
                ),
                Err(error) => tracing::debug!(%from, %error, "consensus frame discarded"),
            },
        }
    }

    pub fn update_view(&self, view: &LeaderView) {
        self.leaders.write().record_view(view);
    }

    /// Sends our own proposal to everyone. The next leader waits for a window's last block, so it is served first.
    pub fn disseminate_proposal(&self, proposal: &Proposal) {
        let slot = proposal.block.get_header().slot;
        let next_leader = self.leaders.read().get_predicted_leader(window::get_window(slot) + 1);
        self.disseminator.disseminate_proposal(
            slot,
            proposal.encode(),
            next_leader.filter(|_| window::is_last_slot(slot)),
        );
    }
}
